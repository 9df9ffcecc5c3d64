# A long job failed when its login ended

**Found by** a model-made test of the clients, on real processes of release 0.5.0. It set the cluster's clock so that each login ended after 40 s. All four jobs failed with 401: `sign` of many files, `sign-batch`, a Python stream, and `sign --wait` with the token that the GitHub Action exports.
So any approval that took over an hour failed a release job.

## Cause

The command line renewed a login only when a command asked for a new client. `sign` asked once per pass, the pipeline once per queued group, and Python before it read thousands of messages. A token in `LEAFSIGN_TOKEN` was never renewed.

That code also held a mutex during each login. With `timeout_ms = 2000` and no signer, the last of 16 Python threads failed after 32 s. A signal handler that signed during a login waited for ever, since its own thread held the mutex.

## Fix

Each call takes its token from a session that the clones of a client share (`credentials.rs`). A login is one spawned task, whose result all waiting calls get. It starts in the background after 57 minutes, and a failure keeps the present token.
After a 401, the client reads the ledger's time. If the login is 57 minutes old by that clock, it logs in and repeats the call. A change is repeated only if no attempt can have taken effect. A batch also repeats single requests that got 401.

A first version trusted the job's clock for the 57 minutes. A model-made test set that an hour ahead: a revoked token was replaced, and `token revoke-self` revoked the new login. The ledger's time now confirms the age first, and a call about the token itself uses the exported one.

## Options

The cluster answers 401 alike for an expired and a revoked token, and a later command has only the token's text.

| option | why not |
|---|---|
| Log in after any 401 | A revocation would no longer stop a running job. A revoked static token would silently become a login, perhaps of another team. |
| Ask `/v1/me` at each start | It costs a read per command, and fails for a command that starts after the expiry. |
| Export a second variable from the Action | The manual's own `export LEAFSIGN_TOKEN=$(leafsign login)` would lack it. |
| **Put the start time into the secret** | Chosen. The client chooses a login's secret anyway. |

The last 8 bytes of a job's secret are the ledger's time in seconds, and a checksum that covers the requested team (`job_token.rs`). The cluster reads neither, so earlier signers accept it.

**Cost.** Such a secret has 192 random bits instead of 256. A login takes one more round trip, for the time. After an exported token has expired, each command logs in by itself.

## Smaller bugs of the same test

| bug | cause | fix |
|---|---|---|
| After `os.chdir`, a Python client failed at its login and in a forked child. | Both read the relative `ca_file` again. | A login uses the client's connections, and the path is made absolute. |
| The GitHub Action discarded the job's `LEAFSIGN_TEAM`. | The step set it to the empty input. | It sets the variable only from an input, and then also for later steps. |
| `key list` of release 0.4.0 failed once a key had the profile `nxp-ahab`. | That release parses a closed enum. | The list omits that profile for its `User-Agent`. A single key's status keeps it, since the old `sign` would otherwise sign the unhashed file. |

**Tests.** `job_logs_in_again_after_the_expiry_of_its_token_but_not_after_a_revocation`, `crates/leafsign-client/tests/failover/job_logins.rs`, `test_signal_handler_signs_during_a_login`, `test_signs_after_a_change_of_the_working_directory`, `test_github_action_asks_for_the_team_of_its_input_or_of_the_job`, `lists_no_profile_that_the_callers_release_cannot_parse`
