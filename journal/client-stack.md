# The client: networks, start-up and wide inputs

Figures are from 2027-01-08, on a shared 32-vCPU AMD EPYC VM with a load average of 20 to 100. Old and new commands ran alternately against one
cluster of ef22d01 with two signers. Times are medians of three runs unless stated, with the range in parentheses.

## Which HTTP stack
The client spoke only HTTP/2 over a direct connection, and trusted only `ca_file`.

| option | result |
|---|---|
| reqwest, or hyper-util's pooled client | Rejected after reading the pool's source; not measured. Until ALPN has answered, each concurrent request opens a connection of its own, so a failover under load would start hundreds of handshakes. Neither reports whether a connection is open, which the attempt timeout needs. |
| hyper-util's connectors and proxy matcher under our shared handshake | Chosen. Tunnels, SOCKS, `NO_PROXY` and address racing are library code. The list of idle HTTP/1.1 connections is ours. |

`sign` of one small file takes 14.7 ms, against 14.6 before (101 runs). The CPU time of `bench` at 5,000 requests/s was 4.9, 5.2, 5.0 s against 4.8, 4.6, 4.8,
and with the order reversed and a shorter run 2.4, 2.0, 3.6 s against 2.0, 2.2, 3.4: a cost of a few percent is neither shown nor excluded. Loading the system's trust store takes 6 ms.
Besides the tests' Python servers, it was run through HAProxy 2.6 (HTTP/1.1 only, and HTTP/2) and tinyproxy 1.11.

Found on the way:
- The client could always resolve IPv6-only names. The fault was in `cluster init`, which made a node with a DNS name listen on `0.0.0.0`.
- `openssl req -x509` marks its certificate as a CA. curl accepts it as a server's certificate if it is trusted; webpki does not, so `tls.rs` adds that case.

In 0.2.0 a call never had two attempts on one endpoint, so it waited for a lone load balancer whose back end hung. It took a gateway's 404 as final, and waited 10 s for a name's silent first address.
One mechanism now covers all three: a repeated attempt replaces the connection, at most once in 500 ms, and starts at the name's next address. A connect timeout per address was rejected, since it misses an address
that accepts TCP and then hangs.

## One round trip for `sign`
`sign` needs the key's profile before it can choose the message, and the public key to verify, so 0.2.0 read the key's status first.

| option | result |
|---|---|
| Fetch the status beside the request | Two requests and two ledger entries, and a wrong guess spends a leaf. Rejected. |
| A cache of profiles in the signer | A cold signer still needs the round trip, and a restore can replace a key. Rejected. |
| Guess "no profile", and let the ledger check it | Chosen. The guess travels as a reserved expected key, so no message changed, and a ledger of 0.2.0 refuses it, which sends the client down the old path. The reply carries the public key on request. |

With a TCP relay that adds an 80 ms round trip between one signer and the replicas, `sign` of a small file took 95 ms (92-97), against 179 (177-181) for the CLI of 0879095:
31 alternating runs on one cluster, at a load average of 27 on 32 vCPUs.

A `caliptra` or `mbedtls` key now takes three round trips without `--public-key`, instead of two; such a key signs at most 32,768 times. Above 512 KiB, and for a pipe, `sign` still asks first.
HTTP/1.1 would save the signer part of a connection's cost, but the probe of a slow signer would then be a second handshake, so the CLI stays on HTTP/2.

## Start-up without an environment variable
AWS-LC seeds its generator from CPU jitter unless it is built with `AWS_LC_SYS_NO_JITTER_ENTROPY`, and `cargo install --git` does not read `.cargo/config.toml`.
It has no Cargo feature and no run-time switch for this, and aws-lc-rs cannot derive an ML-KEM key from a seed.

| `key status`, 31 runs | ms |
|---|---|
| built with the variable | 11.8 |
| without it: our X25519MLKEM768 group (`ml-kem`, OS randomness), before rustls's default groups | 66.5 |
| without it: the same, with X25519 as the first classical group | 11.9 |

The first attempt gained nothing, because rustls also offers a share of the first classical group, which was P-384. A test now checks the ClientHello.
Nodes and operator commands sign with a client certificate, so they still seed the generator once per process; a checkout keeps the variable for them.
A model reviewed the group for 0.3.0 against rustls's own: the order of the shares and secrets, the length checks, the rejection of small-order points and the hybrid component agree, and the tests run it against that implementation.
It stays, because the library's group would add the 55 ms above to every command.
Dropping the post-quantum exchange, and overriding AWS-LC's entropy symbols at link time, were rejected without a trial.

## Wide inputs
"Far" is a TCP relay that adds an 80 ms round trip. It hides TCP's window, but not HTTP/2's.

| operation | before, s | after, s | change |
|---|---|---|---|
| `verify`, 10,000 files of 4 KiB | 49, scaled from 200 processes | 0.14 (0.13-0.15); 0.92 on one thread | Batches of 64 share SIMD lanes and upper levels. |
| `audit export`, 1,000,000 records | 3.3 (2.8-3.7) | 1.75 (1.6-1.9) | The next page is fetched while other threads decode. The rest is the cluster's 25 ms per page, and the transfer. |
| the same, far, one run | 14.2 | 6.0 | A 32 MiB window, by itself: a page of 4.4 MB took three round trips. |
| `audit verify`, 1,000,000 records | 1.3 (1.3-1.5) | 0.56 (0.38-0.77) | `const-hex` alone gave 1.0; the rest is parsing on other threads. |
| `sign --prehash`, 1,000 files of 100 kB, far | 5.8 (5.6-5.9) | 0.30 (0.29-0.31) | Digests of files above 64 KiB were sent one by one. |
| `sign`, the same files, far | 5.9 (5.7-6.1) | 3.5 (3.4-3.5) | Files up to 256 KiB are batched. The signer's 4 MiB window allows 2.7. |
| `sign --prehash`, 1 GiB from a pipe | 2.8 (2.3-2.9) | 1.4 (1.3-1.7), not alternated | No temporary copy. |
| `sign`, 1 GiB | 4.8 (3.9-7.4) | 4.7 (4.0-6.5) | **None.** |

More concurrent single uploads were considered instead of batching. Each attempt's timeout assumes 1 MB/s for itself, so more bytes in flight would cause duplicates on slow links.

`sign` of a large file cannot reach one hash pass (0.9 s). The ledger must bind the SHA-256 before the leaf is known; the LMS hash starts with the leaf and the randomizer; and the client can start
its verification only once it has the randomizer. Disclosing the randomizer before the upload would let a caller choose the message after seeing it. Two changes in the signer would reach about two passes:
hashing the upload on another thread than the one that spools it, and sending the leaf and the randomizer as soon as the binding is committed. Neither is built.

An export could fetch ranges of the log side by side, but a cursor is known only from the previous page.

## Wide inputs in 0.3.0
`scripts/time-commands`, with `TMPDIR` in memory, on an idle 32-vCPU AMD EPYC VM: medians and ranges of three alternating runs of 0879095 and 660b8e5, in seconds. `openssl dgst -sha256` of 1 GiB took 0.96.

| operation | 0879095 | 660b8e5 | change |
|---|---|---|---|
| `verify`, 1 GiB from a pipe | 2.70 (2.67-3.11) | 1.48 (1.37-1.52) | No temporary copy. Above 4 MiB, a failure no longer suggests another `--prehash`. |
| `audit search`, all of 1,000,000 records | 3.65 (3.60-3.73) | 2.29 (2.26-2.46) | It shares the export's pipeline. |
| `verify`, 1 GiB | 0.85 (0.83-0.85) | 0.73 (0.73-0.75) | A second thread reads ahead. |
| `sign --prehash`, 1 GiB | 0.85 (0.85-0.86) | 0.74 (0.73-0.75) | The same. |
| `sign`, one file, 100 times | 0.99 (0.92-1.01) | 0.82 (0.79-0.96) | One request; the ranges overlap. |
| `sign`, 10,000 files | 0.82 (0.81-0.84) | 0.87 (0.80-0.90) | None. |
| `verify`, 10,000 files | 0.20 (0.19-0.22) | 0.22 (0.19-0.26) | None. |
| `audit export` | 2.44 (2.43-2.55) | 2.39 (2.18-2.41) | None. Each page still waits for the previous one's cursor. |
| `sign`, 1 GiB | 3.84 (3.69-4.26) | **4.99** (4.92-5.05) | Slower: the signer's three hashes had moved into its pool, with a barrier after each 512 KiB, and used one core between them. |

Variants of the signer for that last row, on the same kind of VM, three runs each, in this order:

| variant | `sign`, 1 GiB, s |
|---|---|
| The barrier | 4.66 (4.60-5.26) |
| The barrier after each 4 MiB | 4.65 (4.43-4.74) |
| A queue of 4 chunks per hasher | 4.43 (4.31-4.78) |
| A queue of 12 | 4.31 (4.19-4.57); rejected, since one upload would hold most of the spool's memory |
| A queue of 4, and HTTP/2 frames of 64 KiB instead of 16: chosen | 4.12 (3.95-4.38) |

The guess that the barrier explained the whole loss was wrong. The result is still slower than 0879095, and four times one hash pass. The upload, the signer's pass and the client's pass
follow each other, so three passes (2.2 s) are the limit of this protocol; on the shared machine the upload took about 2 s, mostly in the kernel. The larger frame lets a connection buffer 48 KiB more.

## Searching by a file
A record holds the SHA-256 of the message, and with `--prehash` the message is a digest. The CLI therefore runs one query per form and merges them by time. Records stay unchanged, so old ones are found too.
A signature with two levels identifies its key through the upper level. One with a single level contains neither the key's identifier nor its root, so it needs the file or the key's name.

## A data disk under systemd
The suspect was `lost+found`, but the ledger already skips directories. `ProtectSystem=strict` makes every path outside the state directory read-only. On a read-only mount the ledger exits with
`Read-only file system`, and the unit restarts it. The units were checked with `systemd-analyze verify`, not under a running systemd.

`AWS_LC_SYS_NO_JITTER_ENTROPY` was removed from the workspace too. It also turns off AWS-LC's mixing of the CPU's generator into every call, so a process
that resumes from a memory snapshot would repeat its ephemeral keys. A node or an operator command starts about 50 ms later for that.
