# Unsealing on call, and public keys while sealed

**Problem.** After a full power cycle the ledger waits for `recover --nothing-lost`. That needed the operator's certificate, which also issues admin tokens, and every read failed meanwhile.

**The certificate.** `unseal-operator` may read the status and send that one request. The same request migrates old data, with options that give up keys and replicas, so it is refused for such data.

**Public keys.**

| option | result |
|---|---|
| Signers cache the keys and tokens that they have seen | Rejected on paper: after a power cycle the cache is empty. |
| Serve them without a token | Rejected: a key's name and its existence are not public today. |
| Any sealed replica answers from its applied state | Rejected: the one that lags most would accept the most revoked tokens. |
| The replica with the highest log answers, or any whose log holds the seal | Kept. |

A sealed state's time stands still, so the replica also compares a token's expiry with its own clock.
A name can mean two keys only across a restore that lost the first. So a replica that knows of a later epoch than its data's answers nothing.
