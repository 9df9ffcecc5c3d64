# Two stores that exchanged addresses sealed the ledger

Found by a model-made test on release 0.4.0, and reproduced on three PostgreSQL 18 servers. Two servers with one password restarted on each other's addresses, and their names followed 5 s later.
Within 3 s the status said that most stores had lost their heads, and advised `--stores-lost`.

Three faults combined:

1. The resolver kept a name's addresses after any failed lookup, also after "no such name", which a cluster's DNS answers while a server restarts.
2. A record that named another store counted as a copy, and so as empty. A head that was absent on the wrong server counted as lost.
3. Nothing failed, so the connections to the wrong servers stayed open for ever.

## Options

| option | verdict |
|---|---|
| Require `verify-full` | It does not help with a shared certificate, with an address in the URL, or with a bucket behind one gateway. |
| PostgreSQL's `system_identifier` | Buckets have none, a restarted replica does not know the expected value, and a reinstalled server must stay refillable. |
| A new object `identity` | A store of 0.4.0 lacks it. Writing it on first contact would label a wrong server for good, so the record must be checked anyway. |
| **The store ID that each record and head already has** | It is authenticated, needs no write and no new format, and works on the first connection to a store of any release. |

The store crate does not know the formats, so the ledger passes it a function from an object's bytes to its owner. An ID that also hashes a nonce changes only that function.

An object that exists identifies its server by itself, except that another store's head beside this store's record is only a copy. An absence and a creation are checked by reading the record on the same connection, and PostgreSQL also reads it when it connects.
That lets a name with a stale and a current address reach the right server. A conditional update needs no check, since no other store has the expected version.
The probe writes, so it waits until the first read has shown that the object is not another cluster's.

A server without any record cannot be told from an emptied store. For it, only the third fault can be removed.
Discarding the connections at intervals would do that, but a connection between continents takes 1.1 s, and the shortest timeout is 1 s, so a bootstrap on distant empty stores would keep failing.
Instead a second connection reads the record every 2 s, and the kept ones are discarded only if it finds the record, or fails. An absence is reported only if such a check is at most 10 s old.

The check only turns answers into errors, which the simulator already injects, so the simulator keeps the weaker rule that a copy is empty.

## Cost

Ordinary reads and writes make no additional request. A changed object is authenticated twice. Each new PostgreSQL connection transfers the record once.
A copy of a store under a new URL must now be emptied before it is used. A directory has no address, so its copy still counts as empty, unless it is that of a configured store.

## Tests

`resumes_after_two_stores_exchange_addresses`, `resumes_after_a_store_exchanges_addresses_with_an_empty_server`, `resumes_after_an_exchange_during_the_upgrade_from_the_previous_release`,
`wrong_database_server_is_unavailable_and_unchanged`,
`wrong_bucket_server_is_unavailable_and_unchanged` and `name_that_no_longer_exists_has_no_address`.
