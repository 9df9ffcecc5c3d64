# The hash kernel

**Problem.** A W8 signature costs about 17,500 SHA-256 compressions, and nearly nothing else. One chain is serial, and the sha2 crate
runs it at about 20 million per second. The first version (2865f71) did just that. But chains are independent of each other.

**Measurement.** One vCPU of a shared Zen 5 VM, with a load average of 20 to 120 on 32 vCPUs and no performance counters. The clock
varied by 20%, and the vector kernels lost up to half of their rate at times, presumably to a busy sibling hyperthread. So kernel times below
are the fastest samples over many vCPUs, scaled to a run in which the sha2 crate takes 47.7 ns per block. Library rates are the fastest
32-signature batch of a 2-second run. Differences under 2% are noise.

## Design

A kernel has two functions: advance L chains by k steps, and hash L inputs of equal length. A chain is its own next hash input, 64 bytes in memory.
The kernel transposes on entry and exit, and keeps the words transposed in between. Everything else (tree building, checkpoints, scheduling) is written
once, without generics, over a table of such kernels. The derivation of a chain's start from the seed has step number 255, so with a counter that
wraps it is just one more step.

Chains of unequal length are sorted longest first; a lane that finishes takes the next chain; the last few move to narrower kernels.
So a single verification also fills the lanes, and no request waits for a batch.

## Roofline

The compiler moves rounds 0 to 4 out of the step loop by itself, since the identifier and the leaf index are loop invariants; no hand-written
precomputation was needed. A step is then 1,497 vector operations per 16 lanes (counted in the disassembly), or 374 cycles on 4 pipes. At an estimated 3.6 GHz
that is 154 M compressions/s. The kernel reaches 134 M/s, 87%. It takes 95% of the profile of W8 build + sign + verify.

## Kernels

| Kernel | ns per step | M/s | Note |
|---|---|---|---|
| sha2 crate | 47.7 | 21 | |
| SHA-NI, 1 / 2 / 4 streams | 39 / 45 / 77 | 26 / 44 / 52 | |
| AVX2, 8 lanes, plain | 285 | 28 | |
| AVX2, 2 x 8 lanes | 621 | 26 | spills; removed (87b8aaf has it) |
| **AVX2, 8 lanes, short critical path** | 260 | 31 | +10% |
| AVX-512, 16 lanes, plain | 203 | 79 | latency-bound: the compiler reassociates the sums badly |
| the same, with barriers that fix the usual order of the sums | 170 | 94 | +19% |
| **the same, with one more operation and a critical path of 3** | 145 | 110 | +39%; used for 5 to 16 chains |
| AVX-512, 2 x 16, interleaved by round | 247 | 130 | a one-step call took 520 ns |
| the same, with either kind of barrier | | | no gain |
| AVX-512, 2 x 16 as one vector type, rounds 16 to 63 in a loop | 251 | 127 | |
| **the same, unrolled** | 238 | 134 | +5%; a one-step call takes 301 ns |
| Keccak: scalar / AVX2 x 4 / AVX-512 x 8 | 270 / 397 / 242 | 3.7 / 10 / 33 | not tuned further |

Unrolling gained nothing on the 16-lane and 8-lane kernels. On the loaded machine, the 16-lane and 32-lane kernels had nearly the same mean rate
(76 and 79 M/s): a busy sibling hides latency as well as interleaving does.

The first interleaved kernel looped over an array of groups. That left a `memset` call and array copies around the step loop, and
the crate took 43 to 84 s to compile. Making the pair a vector type, and dropping the AVX2 pair, brought that to under 10 s.

## Around the kernels

| Change | Gain by itself |
|---|---|
| Less scalar work, as one change: a table for `p` instead of divisions, digit splitting per `w`, a bit set of finished lanes, no zeroizing in verification | one W4 verification: 84,000 to 98,000/s |
| Stack frames aligned to 64 bytes; the compiler had spilled with unaligned moves | 2 to 3% |
| Lockstep waves instead of refills in large batches, to make fewer kernel calls | **-2%**; dropped |
| 16 lanes instead of 32 for one W4 verification | +5% in one trial, +1% in the next; dropped |
| Exact preallocation of the hash input buffer | 11% fewer page faults, the same rate, and one verification 13% slower; dropped |

Wrong guesses:
- The rate was bimodal, and the unaligned spills looked like the cause. After the alignment it was still bimodal.
- Refills put lanes out of phase, so that nearly every step is a kernel call; by the one-step figure that should cost W4 verification 15%. Removing those
  calls gained nothing.
- Page faults: in a fresh process, glibc trims the heap after each W4 batch, and the rate is 31,000/s. After one freed 4 MiB block has raised its
  thresholds, it is 48,000/s. The benchmark does not show this (2.9x with default and with raised thresholds). The fix belongs to the process's allocator.

## Against the goals

Ratios to purecrypto in undisturbed invocations; docs/library.md has the rates and the worst invocations.

| | Goal | W8 | W4 |
|---|---|---|---|
| Tree building, AVX-512 | 4.5x | 5.2x | **4.1x** |
| Tree building, SHA-NI | 2x | 2.0x | **1.7x** |
| Build + sign + verify | 4x, 3x | 4.6x | **2.9x** |
| One verification | 2.5x | 4.0x | **2.2x** |

Per compression, purecrypto is 14% faster on W4 than on W8, and we are 9% slower. In W4 tree building 96% of the time is in the kernels,
so 4.5x needs a kernel at about 95% of the roofline; hand-scheduled assembly was not tried. In one W4 verification, 58 blocks are
inherently serial (the digest, the one-time public key and the path), and the chains average 7.5 steps, so the 63 ns per kernel call counts.

## Constant time

In the disassembly, the step loops of the SHA-256 kernels branch only on loop counters. By construction, schedules and checkpoint addresses depend
only on the digits of the message digest. No statistical timing test was run.
