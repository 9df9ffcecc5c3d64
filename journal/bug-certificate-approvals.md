# A key that requires approvals cannot make certificates

**Found by** a model-made test of approvals with each way to sign, on real processes of release 0.5.0. **Open.**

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

## Proposed fix

Request the approval as `sign` does, and add the digest to Python's `RefusedError`. Approvers also need an option that writes the to-be-signed bytes, so that `approval approve ID FILE` can check them.

**Test.** `known_issue_names_what_to_approve_for_a_certificate`
