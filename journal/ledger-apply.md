# The ledger's apply task

Applying entries is serial, so it bounds the binding rate. A profile at about 500,000 bindings/s (3 replicas of 8 cores
on separate machines, 60 stand-in signers) was flat: SHA-256 for the entry and audit chains 6%, the request ID index 10%,
decoding and encoding about 6%, and the rest mostly the kernel and page faults.

Bindings per second in three alternating runs of 10 s:

| version | runs | leader's RSS |
|---|---|---|
| everything on the apply task | 545,000, 562,000, 508,000 | 220 MB |
| large entries hashed and decoded ahead, and their replies encoded, on other threads | 605,000, 583,000, 537,000 | 220 MB |
| the same with mimalloc | 568,000, 571,000, 426,000 | 320 MB |

The second is kept: 4% to 11% more. Entries under 32 KiB stay on the apply task, so low load pays no hand-off. mimalloc
gained nothing. The leader wrote about 690 entries a second throughout.
