# Importing keys of other signers

A fleet whose LMS key is in ROM could not move to leafsign. The cryptography already matched hash-sigs, so the work was in the state: where the key starts, and what stops a second import.

## Decisions

| question | options | choice |
|---|---|---|
| Who reads the file | The signer, or the command | The command. The API takes a seed, parameters, a public key and a first leaf, so it serves any signer that follows Appendix A of RFC 8554, and pyhsslms's lower seed never leaves the machine. |
| The route | `POST /v1/keys/import`, or `/v1/keys/{key}/import` | The second. The first is a static path, and would hide a key named `import` from `GET`. |
| The request | A new kind, or a field of `KeySpec` | A field. An import then shares the build's progress, cancellation, hedging and retries with `key create`. |
| The first lower tree | Built with the top tree, or by the signers | By the signers, as after a restore. Its index depends on the generation, which only the leader's state knows. |
| The ceiling | The first leaf, or 0 | 0. A restore refuses records whose ceiling is below the data's. With the first leaf as its ceiling, a restore between the commit and the record's write would have reported a rollback of the stores, and cost a generation. |
| What shows a second import | The records as last read, or the state | The state, with the keys that restores have lost. A leader writes a key to the records before its entry commits, so the records would refuse the retry of an import that never happened. |
| A lost key | Import it again above its recorded ceiling, or refuse | Refuse. The remedy is a backup that holds the key, so the manual takes one before `key unfreeze`. |

A key that has already used seven eighths of its leaves is refused. Its sectors may depend only on its parameters, and in those generation 0 has no leaf left.

No command raises the first leaf later, so the first draft of the manual told the operator to compare it with the newest signature afterwards, when nothing could be done. `--last-signature` makes that comparison before the import.

## Wrong guesses

- **pyhsslms 1.** Its file layout was easy to read, and the first version accepted it. A key of the real 1.1.1 then failed the check of the public key: that version numbers its chains from 1, where Appendix A starts at 0. Such files now get their own error.
- **pyhsslms's counter.** A two-level key that has signed nothing has already used top leaf 0, since its generation certifies a random lower tree. So the first leaf comes from the top tree's counter, not from the count of signatures.
- **The simulator's accounting** expected a lost history's leaves in `skipped_by_restore`. After a second import in a later generation they are in `skipped_by_import`, so the check now counts the part of that beyond the former signer's leaves.

## A reused top leaf

A model-made review found that two imports of one public key can count their leaves differently: a public key does not state the lower tree's height, and the API takes any.
Generation 0 imported a key as `h5w1/h10w1`, and generation 1 as `h5w1/h5w1`. A restore of the first backup on generation 1's stores read a ceiling near 900 as a leaf of top leaf 0. Top leaf 28 then certified a second tree, on real processes.

The recorded sectors show the other height, since they differ by a factor of at least 32. The restore now skips the whole sector, which needs `--accept-key-loss`.
Converting the ceiling would keep the key, and was rejected on paper: a claim merges its ceiling into a record by the maximum, so it could hide a concurrent raise in the smaller unit.

## The run against hash-sigs

The committed tests use files of hash-sigs, but not the program. One run used its `demo` at commit 7768828, with 40 signatures per key and step. Its verifier accepted all 320 new signatures, and no two steps shared a top leaf.

| step | top leaves of `h15w4` | top leaves of `h10w8/h5w4` |
|---|---|---|
| hash-sigs | 0 to 39 | 0 to 1 |
| After the import | 40 to 79 | 2 to 3 |
| After a restore of the backup from the import | 208 to 247 | 6 to 7 |
| A second import in generation 1 | 28,672 to 28,711 | 896 to 897 |
| Generation 2, from that backup | 30,720 to 30,759 | 960 to 961 |

After a restore of a backup from before the import, a second import was refused. A key `h20w2/h10w4` of hash-sigs, and a two-level key of pyhsslms 2.0.0, each signed a message that its own verifier accepted.
