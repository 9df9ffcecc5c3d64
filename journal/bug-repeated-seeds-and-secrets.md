# A reverted VM repeated master seeds and token secrets

Found by model-made tests of snapshots and reverts on release 0.3.0, in QEMU guests without a VM generation ID.

**How it showed.** Until the guest's kernel reseeds, a reverted VM draws the bytes that it drew before the revert.

- Two keys got one public key, and each signed another message with leaf 0.
- A team's new token was an existing admin token.
- A CI job's token, which the ledger had forgotten with its rule, became an admin token.

**Cause.** Seeds and secrets were the kernel's bytes, unchanged. The leader compared a new key only by its separately drawn ID.

**Fix.** Random bytes give secrecy; the request gives uniqueness.

| value | now also depends on |
|---|---|
| A master seed and its identifier `I` | the key's name and parameters, and the mark of an entry committed after the request (HKDF-SHA-384) |
| A key's ID, and the nonce that wraps its seed | the public key alone |
| A secret that a signer or the client library draws | the caller's credential, the route, the team, role and lifetime, and the clock in nanoseconds |
| An operator's token, and the key-encryption key | the command line and the clock |

The leader refuses a key whose identifier a live key has, which covers a replica that still runs 0.3.0, and as before a key that only the stores know.
When the cluster version rises to 4, it freezes all keys that already share an identifier.

Refusing repeats in the ledger alone was rejected: it forgets ended tokens, and the stores hold only a hash of each public key, so one seed with other parameters would pass.
Requiring a VM generation ID was rejected, because nothing can check that the hypervisor changes it.

**What remains.** Two secrets for the same caller, team, role and lifetime coincide if the clock repeats to the nanosecond too. The ledger then refuses the second, unless the first has ended.
TLS draws its keys and nonces inside its library.

**A lost twin.** A model-made test of this fix found that a backup with only one of two keys that 0.3.0 made from one seed restored that key unfrozen. If their heights differed, it repeated the other's leaves.
The record now ends with the start of each key's `I`, which 0.3.0 ignores. A restore of data from before cluster version 4 freezes each key whose `I` a lost or kept key has too.
If only 0.3.0 recorded a lost key, its `I` is unknown, and the restore freezes every key. Recomputing the lost key from each kept seed was rejected: the record lacks its parameters, and a tall tree takes hours.

If the stores are lost too, or 0.3.0 did the restore, nothing is frozen. In the first case, the backup and the empty stores are the same bytes whether or not the twin was ever created.

**Cost.** None measured; each derivation is one hash. The record grows by 9 bytes a key.

**Tests.** `repeated_random` runs real processes with a `getrandom` that always returns the same bytes, also 0.3.0, which creates two keys with one seed before its upgrade, or before a restore that loses one.
`shares_nothing_between_keys_whose_origin_or_random_bytes_differ` varies each input. In the simulator, every key build of a process draws the same bytes,
a resumed replica repeats its entropy, and the checker refuses two names for one public key.
