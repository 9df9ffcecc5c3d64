# Where the time goes

**Problem.** The main job has two parts: release day on six signers, and a campaign of 40 million signatures on eighteen. Neither has run at its full size with a record of what each machine did meanwhile.

## Questions for separate machines

On 32 cores, the campaign's signers got 12 cores and reached 38,800 signatures a second; the job needs 36, and about 20 more for the commands that verify. One machine also [adds 40 to 110 ms](release-day.md#one-machine-cannot-show-it) to release day's median. So only more machines can answer these:

1. How long do 40 million signatures take on 18 two-core signers, beside release day and through the loss of a region, and what do the machines wait for?
   The smallest cluster has, per region, a replica, a store, six signers, one machine for release day's load, and two for the campaign's commands.
2. Which phase of a request makes release day miss the bare round trip, and what happens under the whole fault schedule, with 3 and 6 replicas, with MinIO, and with 1% and 5% loss?
   The smallest cluster has, per region, two replicas, a store, two signers and one machine for the load.
