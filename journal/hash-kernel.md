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

The sections from here to "Around the kernels" describe the first tuning. "Second tuning" replaces its vector SHA-256 kernels.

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

## Second tuning

The first tuning left W4 below its goals: tree building 4.1x (goal 4.5x), build + sign + verify 2.9x (3x), one verification 2.2x (2.5x).
The profile put 95% of tree building in the kernels, so seed copies, zeroization and allocation could not close the gap.

**Method.** Old and new copies of the crate were linked into one binary, and run alternately while it moved over all vCPUs. Each sample is divided by the time of an
adjacent chain of multiplications, which gives cycles whatever the clock (about 2.8 GHz that day). Figures are the fastest percentile or half percentile.
Microbenchmarks give the floors: 4 vector operations per cycle, so 738 cycles for the 2,950 of a 32-lane step; one `sha256rnds2` per 2 cycles, so 60 per step and stream.

**The speed depended on the code address.** Two copies of *identical* source differed by 15% in one W4 verification. The unrolled 32-lane kernel (24 KB in its loop) took
884 cycles per step in most links and 1,300 to 1,500 in others; a one-step call took about 1,900. Linking one object file at six offsets confirmed it:
an 18 KB kernel took 840 cycles at five offsets and 2,444 at the sixth. Our explanation, unverified for lack of counters: after a miss in the micro-op cache, the CPU stays on its slower decoders until
the next taken branch. A jump to the next instruction after every second round removed the dependence at all six offsets. This may have been part of the bimodal rate above.

| 32-lane kernel | Cycles per step | One-step call | Note |
|---|---|---|---|
| First tuning | 884 | 1,900 | |
| Schedule 8 rounds ahead, unrolled | 893 | 2,000 | |
| the same, with ordered barriers after each round | 857 | 1,900 | +4%; the compiler had undone the lead |
| the same, middle rounds in a loop | 872 | 1,900 | |
| the same, with a critical path of 3 in rounds that compute no schedule word | 858 | 1,800 | +1.6% |
| the same, with a lead of 16 / 12 / 4 | 880 / 851 / 836 to 851 | 1,170 to 1,900 | by address |
| Lead 4, first 16 extending rounds outside the loop | 840 | 1,170 to 1,850 | 875 without the barriers |
| the same, all extending rounds in the loop (less code, no constant folding) | 857 | 1,180 | stable without jumps, but slower |
| Schedule in a 64-word array, loop of 8 rounds | 879 to 896 | 1,240 to 1,630 | dropped |
| **Lead 4, first 16 outside the loop, jumps** | **826** | **1,165** | 89% of the floor |
| the same, fully unrolled | 823 | 1,190 to 1,690 | dropped |

The same code takes the 16-lane kernel from 542 to 513 cycles, and gains 5% on AVX2. Only Zen 5 was measured.

| Failed attempt | Result |
|---|---|
| SHA-NI: streams skewed by 4, 8 or 16 rounds, with ordered barriers | 287 to 282-288 cycles for 4 streams; no gain in tree building |
| SHA-NI: hand-ordered assembly, schedule in memory, 2 / 3 / 4 streams | 89 / 77 / 71 cycles per block; the compiled kernel takes 72 |
| SHA-NI: a store and a load instead of `pshufd` | **-7%** |
| No bounds check per lane in `hash_inputs` | 0% |

Wrong guesses:
- That constant schedule words were left to exploit. The disassembly has 88 of the 96 sigma functions: the compiler had removed all 8 constant ones.
- That SHA-NI lost to spills or stream order. With the schedule instructions deleted, the assembly still takes 67 cycles; with only the rounds, 61.
- That purecrypto uses SHA-NI. Its profile shows a 16-lane AVX-512 kernel, so the `sha-ni` ratios are against a peer with AVX-512.

Not tried: SHA-NI streams inside a vector kernel. They have only the legacy SSE encoding, and Intel CPUs penalize mixing it with wide registers.
Heap trimming did not recur in these benchmarks (at most 632 page faults per process), so allocation is unchanged.

## Against the goals

Thousands of cycles per leaf or signature, and ratios to purecrypto, with an idle sibling hyperthread. Building and signing are timed on 32 leaves.
docs/reference/library.md has the benchmark's medians.

| | Goal | W8 before | W8 | W4 before | W4 |
|---|---|---|---|---|---|
| Tree building, AVX-512 | 4.5x | 238 | 225 (5.5x) | 32.6 | 29.9 (4.6x) |
| Tree building, SHA-NI | 2x | 625 | 629 (**1.97x** to 2.02x) | 80.7 | 80.6 (**1.7x**) |
| Build + sign + verify | 4x, 3x | 388 | 365 (5.1x) | 61.7 | 57.7 (3.7x) |
| One verification | 2.5x | 171 | 165 (4.2x) | 30.2 | 28.3 (2.7x) |

The earlier kernel had a favorable address in this binary. With a busy sibling, W4 falls to about 3.3x in tree building and 2.2x in one verification.

W4 on SHA-NI misses its goal: 2x means 62 cycles per block, and `sha256rnds2` alone takes 60. Against a copy of purecrypto with its AVX-512 path disabled,
which is what a CPU without AVX-512 runs, the ratios are 3.1x (W4) and 3.4x (W8).

**Signing from leaf hashes, then verifying** (H10 W8) takes about 8,750 compressions, or 202,000 cycles at the floor.

| Batch length | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| Thousands of cycles per signature, before | 336 | 270 | 259 | 253 | 245 |
| after | 323 | 254 | 245 | 239 | 232 |
| Floor / after | 63% | 80% | 82% | 85% | 87% |

A batch of 1 is bound by latency: signing and verification each have a chain of about 250 serial steps, which at 513 cycles makes 257,000.

## Constant time

In the disassembly, the step loops of the SHA-256 kernels branch only on loop counters. By construction, schedules and checkpoint addresses depend
only on the digits of the message digest. No statistical timing test was run.

## Other back ends, batches and hashes

`cargo bench -p leafsign-lms --bench rates`, on one vCPU of a shared AMD EPYC (Zen 5) VM, with `avx512`, SHA-256 and H10.
These are medians of 7 alternating runs, with the ratio to purecrypto 0.10.4.

| per second | W8 | W4 |
|---|---|---|
| Leaves built | 8,131 (5.0x) | 93,110 (4.6x) |
| Build, sign and verify; purecrypto does not verify | 6,559 (5.2x) | 48,779 (3.6x) |
| Verify one | 14,408 (4.0x) | 97,329 (2.7x) |

A busy sibling hyperthread takes up to half of these rates. The next table has the same command and machine. Rates are per second, and ratios are to purecrypto 0.10.4 in the same invocation.
The tables of hash families and of subtree options predate the second tuning.

| | purecrypto | `avx512` | `sha-ni` | `avx2` | `portable` | `avx512`, worst of 6 invocations |
|---|---|---|---|---|---|---|
| W8 leaves built | 1,641 | 5.0x | 1.9x | 1.3x | 0.9x | 3.5x |
| W8 build + sign + verify | 1,267 | 5.2x | 2.0x | 1.2x | 0.9x | 3.2x |
| W8 verify one | 3,629 | 4.0x | 1.9x | 1.2x | 0.9x | 3.4x |
| W8 verify in batches of 32 | 3,628 | 16,286 (4.5x) | 1.9x | 1.3x | 0.9x | 4.1x |
| W4 leaves built | 20,221 | 4.6x | 1.7x | 1.1x | 0.7x | 3.5x |
| W4 build + sign + verify | 13,503 | 3.6x | 1.5x | 1.0x | 0.7x | 2.8x |
| W4 verify one | 36,389 | 2.7x | 1.5x | 1.1x | 0.8x | 2.1x |
| W4 verify in batches of 32 | 36,085 | 143,363 (4.0x) | 1.7x | 1.1x | 0.8x | 2.7x |

purecrypto's signing figure has no verification. It uses AVX-512 in every column; with its AVX-512 path disabled, `sha-ni` builds trees
3.1 (W4) to 3.4 (W8) times as fast as it does. The main columns come from one invocation, whose W8 rows ran beside other load.
The vector kernels saturate a core, so a busy sibling hyperthread takes up to half of their rate.

Batching gains little, so a signer need not wait for a batch to fill (`-- batches`; H15 W8, AVX-512):

| Batch length | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| µs per signature: subtree from leaf hashes, sign, verify | 114 | 104 | 101 | 98 | 96 | 96 |

The table below (`-- families`) is from another invocation. Absolute rates vary by 20% or more between invocations.

| W8 build + sign + verify | `avx512` | `sha-ni` | `avx2` | `portable` |
|---|---|---|---|---|
| `sha256` | 8,018 | 3,210 | 1,917 | 1,324 |
| `sha256-192` | 10,406 | 4,171 | 2,506 | 1,725 |
| `shake256` | 2,036 | 637 | 640 | 227 |
| `shake256-192` | 2,631 | 822 | 826 | 288 |

| CPU time per signature in µs, verification included (H15, SHA-256, AVX-512) | W8, 32 leaves sign | W8, 1 leaf signs | W4, 32 leaves sign | W4, 1 leaf signs |
|---|---|---|---|---|
| Subtree recomputed, with checkpoints | 136 | 2,626 | 23 | 396 |
| Subtree from leaf hashes | 86 | 109 | 15 | 24 |
| Subtree in memory, with checkpoints | 51 | 65 | 11 | 16 |

The first build adds 82 µs (W8) or 11 µs (W4) per leaf. Command: `cargo bench -p leafsign-lms --bench rates -- work`.

The lanes for SHA-256 and SHAKE256 are 32 or 16 and 8 (`avx512`), up to 4 and 4 (`sha-ni`), 8 and 4 (`avx2`), and 1 (`portable`).
