# Signer pools, and clients that use every address

**Problem.** A user's trial of 0.4.0 found that copies of one signer's directory already signed correctly, but that three of them behind one name got 11,875, 0 and 0 requests.
The client kept one connection per URL, to the resolver's first address. Nothing supported an autoscaler: processes with one `data_dir` overwrote each other's marks, and there was no image or chart.

## A pool is a signer

| option | outcome |
|---|---|
| A field `signer_pools` in the spec, with its own role | Rejected. The ledger keys everything by session, so it would duplicate issuing, renewal and revocation, and change no behaviour. |
| A certificate per instance, from an online intermediate CA | Rejected. Whoever can ask for one gets the seeds anyway, and the cluster would gain a service that must be up. |
| **Chosen:** any signer's files start any number of processes | Revocation is by pool. Files that 0.4.0 wrote work as they are. |

With a shared `data_dir`, each process locks the first free numbered directory. A directory per process ID or host name would grow without bound, and never be read again.
One shared mark would need merging across epochs, which can erase the evidence of a rollback. A failed lock stops no signer, since losing the mark is safe.

## The client

| option | outcome |
|---|---|
| A random first address | It spreads processes, but one `sign-batch` still uses one signer, and nothing moves when instances are added. |
| Several connections inside one endpoint | One frozen instance would share its health with the others, and the selection would exist twice. |
| **Chosen:** each address is an endpoint of the retry policy | Least-loaded selection, probes and failover apply unchanged. |

- An IPv4 and an IPv6 address form one endpoint, so a network with one broken family still costs no attempt.
- A client with one call at a time never has a loaded endpoint, and preferred the one that had answered. So a change of the addresses probes all of them, and a random priority breaks ties: a new address wins its share of such clients.
- That showed an older flaw. Ties were broken by a scan from a random index of all regions, so with three equal regions over two thirds of new clients chose their region's first signer, by calculation. Each region now has its own order.
- `sign-batch` filled the windows in order, so a new address got work only once the others overflowed. It now takes the least loaded address of a name.
- A TCP load balancer hides its instances. A connection to a name is therefore renewed after 30 to 60 s, and the old one serves until the new one is open. A limit on the server would also move other clients, but closing an HTTP/1.1 connection races with its next request.

Signatures per instance, with three one-thread instances in `/etc/hosts`, on loopback, on a shared machine. The two clients ran alternately, three times each, against the same servers.

| | 0.4.0 | now |
|---|---|---|
| 150 processes of `sign` | 150, 0, 0 in each run | 40, 52, 58; 49, 48, 53; 63, 42, 45 |
| One `sign` of 3,000 files, in batches | 3,000, 0, 0 in each run | 184, 1,536, 1,280; 440, 1,792, 768; 1,536, 256, 1,208 |

One running `sign-batch`, in 2 s, from 3 s after each change of the name (one run):

| addresses | signatures per instance |
|---|---|
| 3 | 34,732; 42,482; 30,000 |
| 6 | 21,403; 21,370; 13,028; 11,672; 17,292; 16,622 |
| 2 | 47,229; 49,375; 0 for the four others, which still ran |

The total did not grow with the instances, since one client process on a busy machine was the limit.

## The chart

It runs signers only. A replica needs a disk that no snapshot reverts, and an operator for its changes, so an orchestrator adds little.
Liveness does not depend on the ledger, since restarting every signer during an outage would remove the witnesses that let the replicas resume. Both probes use the metrics port, because an overloaded signer sheds new connections to its API, and would otherwise leave the Service when it is needed most.

## Partitions during a change of the replicas

The independent check's relay redirects links by rewriting each node's `ledgers`, but nodes learn an added replica's address from the log.
The first attempt pointed `ledgers` at silent ports for the duration of a fault. Every promise held, and only an added check of the status showed why: a changed address ends no established link, so nothing had been cut.
Now the spec names the replicas `localhost`, and each node has its own `/etc/hosts` with an address of the relay. With all 27 instances on the relay, their rows took 39 s to return after a partition; with a quarter of them, about 1 s.
