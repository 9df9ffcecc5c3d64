# Ordinary outside programs and files were refused

**Finder.** Model-made tests of release 0.5.0 against the manuals of the services and formats that it uses, and against public reports about them.

| symptom | cause | fix | test |
|---|---|---|---|
| `channel_binding=require` failed with 8 of 8 uncommon certificates that psql accepts. | `tokio-postgres-rustls` knows six signature algorithms. | The store uses `tokio-rustls` directly, and computes the binding. | `binds_the_login_to_a_certificate_with_any_hash_function` |
| A key command that left an agent timed out after 30 s. | The replica waited for the end of its standard error. | It waits for the exit and the standard output, and goes on draining the standard error. | `waits_for_no_agent_that_holds_the_standard_error_open` |
| One failed poll ended `login --device`. | Only timeouts and failed connects were retried. | So are all transport errors, 408, 429 and 5xx, until the code expires. | `polls_again_after_a_gateway_error_and_a_closed_connection` |
| It failed if PKCE was required, or a number was a string. | It sent no challenge, and had one type per member. | It sends one if the metadata lists S256, and names a member that it cannot read. | `logs_in_with_pkce_and_numbers_in_strings` |
| An empty `email` blocked a login. | It was taken for the name. | It counts as absent. | `takes_the_user_name_if_the_email_is_empty` |
| `certificate issue` refused P-521, SHA-512 and most salts of PSS. | `x509-parser` maps few algorithms, and `aws-lc-rs` has one salt length. | An own table for `aws-lc-rs`, and the crate `rsa` for PSS. | `verifies_the_requests_of_every_listed_algorithm_and_names_any_other` |
| `verify` called CMS in BER a DER value. | It decoded only DER. | It decodes BER, and encodes the signed attributes in DER, as RFC 5652 requires. | `verifies_a_cms_signature_with_indefinite_lengths` |
| A range past the end of a backup's object was an error (found by reading). | A bucket answers 416. | It reads the whole object, as a store does. | `reads_fewer_bytes_of_a_range_that_passes_the_end_of_a_buckets_object` |

A wrong guess: the first table of bindings had SHA-512/256. PostgreSQL 18.6 then fails the login, which worked without a binding. So those functions have none.

## What stays refused

Each now has an error that names its cause, and a line in the manual.

- **More than 100,000 SCRAM iterations.** The driver's constant keeps a server from occupying its client. Lifting it needs a fork, or a second implementation of the login, which would need a bound too. create-store.sql now stays within it. Test: `creates_a_role_within_the_limit_of_scram_iterations_and_names_that_limit`.
- **A KMS client with a JIT compiler, under the unchanged systemd unit.** Removing `MemoryDenyWriteExecute` would weaken every replica for the few that need it, and a drop-in is needed for the client's variables anyway. Test: `names_the_restrictions_of_the_systemd_unit_when_the_command_fails_in_one`.
- **An agent that keeps the key command's standard output open.** It cannot be told from a child that has more keys to print.
- **Requests with Brainpool keys,** which `aws-lc-rs` lacks.

**Cost.** `rsa` and its integer crates enter the client. A login to PostgreSQL is now bound wherever psql's is, so it also fails where psql's does.
