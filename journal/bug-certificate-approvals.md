# A key that requires approvals could not make certificates

**Found by** a model-made test of approvals with each way to sign, on real processes of release 0.5.0.

## Steps

```sh
leafsign key create root --params h5w8
leafsign key update root --require-approvals 1
leafsign certificate self-sign --key root --subject CN=Root
```

The command gets 409 `approval_pending`. The manual says to request the approval by the message's SHA-256. The message is the to-be-signed DER, and no output or option has it or its digest.
`self-sign`, `request` and `issue` each failed in 3 of 3 runs. All three succeed without the requirement.

## Cause

`run` in `crates/leafsign-cli/src/commands/certificate.rs` passes the refusal on. By reading, the SPSDK provider has the same gap, and `caliptra sign` needs the SHA-256 of the header's SHA-384, which the manual does not say.

## Fix

The `certificate` commands and `caliptra sign` request the approval as `sign` does, with `--wait` and `--reason`. `--unsigned` writes the to-be-signed DER, so that `approval approve ID FILE` can check it. Printing only the digest would have let approvers vote, but not see what they allow.
The SPSDK provider's error has the `approval request` command with its digest. A caller of Python has the message, and so its digest.

**Test.** `certificate_commands_request_an_approval_that_approvers_can_check`

## `sign --wait` ignored another approval

If an approval of more files covered those of the command, the command requested its own and polled only that. Each poll now also lists the approvals, and the command signs once the complete ones of its team and key cover all its messages.
A used approval counts too, since another job can use it between two polls, and the command then gets replays. If it was used under another request ID, the command gets 409 and waits again, without that approval.
Signing at every poll would have been simpler, but uploads the files each time. The command's own approval stays pending, since another job may share it. The cost is one more read every 5 s.

**Test.** `stops_waiting_once_another_approval_covers_the_files`
