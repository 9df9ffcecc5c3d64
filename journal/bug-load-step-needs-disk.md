# A step of the load failed on an old ledger

**Found by** a model-made test of the limits, on emulated regions with a disk whose reads were limited.

## How it showed

An old ledger had a light load since its start. The load then stepped to four times the disk's rate of reads, and about 70% of the requests timed out, although all filters fitted in memory.

## Cause

A key got its filter only once its recent lookups had paid for the build, however much memory was free. An ordinary day therefore built none, and a restart or 10 idle minutes lost the others. The step then needed the disk for its lookups and for the builds at once.

## Options

- **Save the filters.** A saved filter must be verified and tied to the runs, since a false negative gives a retry a second leaf. A build reads only 2 to 6 times the filter's bytes, so files would save little. Not built.
- **Build only for keys with a recent peak.** A key that is idle for five weeks would still fail its release day. The peaks now only order the keys.
- **Pause after each read for as long as it took.** That needs no setting, but it slows the build most when lookups saturate the disk, which is when the filter is needed. The rate is fixed instead.

## Fix

- Every key that is not exhausted competes for the memory from the start on. Its weight is its recent lookups plus a sixteenth of its peak rate. The runs' filters are loaded in advance too, since their absence costs up to twelve reads per request.
- `max_filter_read_rate` bounds the bytes and the count of those reads. Counting every read as 64 KiB would have made a restart with 10,000 small keys take 100 s (computed), although their filters share a few pages. So a key counts at most 16 times its own bytes.
- A replica reports how many keys of its first review still lack filters, and `cluster status --wait` waits for 0. Later reviews do not count, since keys that compete for memory can cause builds for ever.
  The first version kept the timeout of 60 s, and a model-made test showed the runbooks failing on a healthy ledger above 2 billion bindings. Without `--timeout`, the command now waits while the build advances.
- The review visits every key, so it runs on a worker, and outside the lock that lookups take.

Two more mistakes were nearby:

- **A rebuild dropped the filter first,** after each new full run and at each change of its size. At the peak that repeats the outage every nine hours. A long filter now has 16 shards, which are replaced one at a time.
- **A filter from a source's partitions outlived the partial copy.** The replica rebuilt the partitions to drop their errors, and kept the filter that repeated them. The archive now stays partial until such filters are replaced.

## Measurements

Release builds on a busy shared machine, one run. With 4 x 10^8 indexed requests, 600 reads a second and a step from 60 to 2,400 requests a second, none of 108,434 requests failed, and no second's p99 exceeded 140 ms. Release 0.5.0 failed 76,772 and 73,607 in two runs. The disk was limited only from the step on.

## Cost

An idle replica of an old ledger uses up to `max_filter_len` of memory, and reads 2 to 6 times as many bytes after each start. A rolling restart waits for that.

## Remaining

Filters that do not fit still cost reads, as [sizing](../docs/operating/sizing.md#memory) says. Each key is built by itself, with at least one read per partition.

## Tests

`status_waits_for_the_filters_of_a_restarted_replica`, `idle_keys_get_their_filters_after_a_start_and_keep_them`, `reports_the_keys_whose_filters_wait_for_the_read_rate_and_stops_at_once`, `partly_rebuilt_filter_hides_no_binding_and_spares_the_reads` and `does_not_keep_a_filter_of_partitions_that_lack_requests`.
In the simulator, `catches_a_key_filter_that_lacks_requests` shows that a false negative is detected as a second signature.
