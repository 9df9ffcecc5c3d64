# Commands failed, or waited too long, in plain use

Found by model-made tests of the clients, the signers and the operator's tools, on release 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a `caliptra` key, `sign` got 413 for a small file. | It first signs as if the key had no profile, and only 412 made it ask. | So does 413. | `caliptra_key_signs_a_file_above_max_message_len` |
| `sign` spent a leaf, and then failed on a bind-mounted output. | A mount point cannot be renamed over. | It is overwritten, which is not atomic. A read-only one is refused before signing. | `sign_overwrites_a_mounted_output_and_spends_no_leaf_on_a_read_only_one` |
| With that fix, `sign` overwrote an input or another signature through a mount, and spent a leaf on another user's mounted file. | The checks compared paths, and assumed a rename. | A mounted output must open for writing, and is compared by inode; other files by their directory's inode and their name. Only a mount point that `statx` reports is overwritten. | `sign_refuses_a_mounted_output_that_is_an_input_or_shared_or_unwritable` |
| A request that waited for a tree got its 503 after up to 66 s, not 30 s. | Each probe renewed its expiry. | An expired request is no probe. | `refuses_a_held_request_in_time_if_each_probe_is_slow` |
| A 403 of GitHub's token service failed the job. | It counted as final. | It is retried, so a lasting one takes `timeout_ms` to report. | the login tests' token service |
| `--json` printed no document for a usage error, no `code` for `verify`, and invalid JSON if a later page of `audit search` failed. | These paths bypassed the error document. | They print it. A search adds `error` and `code` after its records. | `every_failure_prints_one_json_document`, `audit_search_ends_its_json_document_after_a_failed_page` |
| A model-made test of that fix found no `error` or `code` in a failed `cluster status` or `bench`. | They printed their usual report. | The report gets both fields. | `stays_sealed_after_a_full_restart_until_nothing_lost` |
| After Ctrl-C during its first run, `dev --data-dir` never started again, or lacked the key `demo`. It also refused its own stores in another order. | Only `dev.toml` told whether the ledger was bootstrapped. | It also asks the replicas, creates `demo` if there is no key, and compares the stores as sets. | `dev_finishes_an_interrupted_first_run_with_its_stores_in_any_order` |
| The examples got 404 if an endpoint ended in `/`. | They appended the path to it. | They remove the slash. | `examples_accept_a_line_ending_and_a_trailing_slash_and_print_no_token` |
| A replaced output of mode 0600 became 0644. | The new file's mode came from the umask alone. | The old mode limits it too. Its owner is still the caller, so root's replacement of a user's private file is root's alone. | `replacing_an_output_does_not_widen_its_mode` |
| `verify` refused a PEM key with blank lines. | The parser took the lines before the first blank one for headers. | Blank lines are removed first. | `reads_pem_with_blank_lines` |

## `sign` spent a leaf on an output that it could not replace

**Found by** a model's reading of the code. In a sticky directory such as `/tmp`, the check of the outputs passed, and the rename over another user's file then failed.

**Fix.** The check applies the kernel's rule for sticky directories. **Cost:** a rerun is refused even if that file already has the same signature.

**Test.** `sign_spends_no_leaf_on_another_user_s_output_in_a_sticky_directory`.
