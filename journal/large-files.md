# Large files, and the other commands on wide inputs

**Problem.** `sign` of 1 GiB took 4.1 s, where one SHA-256 pass takes 0.7 s, or 0.9 s with reading. This continues [the client](client-stack.md#wide-inputs-in-030).

**Method.** `leafsign dev` with its files in memory, on a 32-vCPU Zen 3 VM without AVX-512. The phases are from `perf` and the signer's I/O counters.

## The least that `sign` must do

Three passes follow each other, which is 2.2 s:

1. The upload, with the digest that the ledger binds.
2. The signer's hash, which starts with the leaf, and so needs the binding.
3. The client's verification, whose hash starts with the signature's randomizer.

| Phase, under `perf` | Before | With long reads |
|---|---|---|
| Upload | 2.2 s | 1.9 s |
| The signer's three hashes, side by side | 1.4 s | 1.3 s |
| The client's hash | not separated | 0.8 s |

No phase kept its threads busy: the three hashers used 1.5 cores. The time goes into hand-offs between threads, and `perf` put 0.7 s of the upload in wake-ups.

- rustls reads 4 KiB per system call, so a busy socket is now read in blocks of 64 KiB. The spool file is read in chunks of 1 MiB instead of 512 KiB.
- An upload's chunks gather for up to 2 ms, so that one turn of the two threads takes 2 MiB instead of 128 KiB. This was not timed alone.

With both, and mimalloc, two alternating rounds of two runs took **3.4 to 3.7 s**, against 3.9 to 4.3 for 7f0b35d. In a third round the host was busy: 8.9 s, against 7.6 and 8.6. **The floor is not reached.**

Not built:

| Option | Gain, by reasoning | Why not |
|---|---|---|
| Send the randomizer once the binding is committed, so that passes 2 and 3 overlap | 0.8 s | hyper's HTTP/2 client drops informational responses, so it needs a streamed reply or a second request. |
| Bind a digest that the client states, and hash the upload as it arrives, without a spool | 0.5 s | A wrong digest or a broken upload would spend a leaf. |
| Interleave the signer's three hashes on one core | 0.3 s, and a core | A new kernel with `unsafe` code |

## Other commands

One run, before the gathering, while the host was somewhat busy. The files of each row have 1 GiB in all, except the 50,000 of 64 bytes.

| Command | s | Bound |
|---|---|---|
| `sign`: 8 files; 205; 3,496 | 2.1; 1.9; 3.5 | The upload; a spool file for each above 256 KiB |
| `verify` of the same | 0.14; 0.11; 0.25 | Hashing on all cores |
| `sign` of 50,000 files; again; `verify` | 4.4; 2.9; 0.9 | Signing, verifying and file creation |
| `sign` from a pipe | 8.5, against 4.1 and 6.3 from a file | A temporary copy on disk, since the message is read twice |
| `verify --prehash sha384`; `audit search --file` | 2.4; 2.4 | OpenSSL's SHA-384 takes 2.0. |
| `verify` with the wrong `--prehash` | 3.7 | The failed pass, then SHA-384 |
| `key create`: default; `h20w4`; SHAKE | 0.8; 1.9; 3.9 | Building trees |
| Lists of 1,000 keys and 300 teams; `cluster status` | 0.05 or less; 0.1 | |
| Eight other commands on one key, team or token | 0.01 to 0.03 | |

A failed `verify` tried the two other values of `--prehash` in turn, and now tries them side by side, which saves one SHA-256 pass.
AWS-LC's SHA-384 was no faster than that of `sha2` (4.9 to 5.1 s of CPU time against 4.3 to 4.6, on a busy machine), and was dropped.
