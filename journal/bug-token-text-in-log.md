# A live token was written to every Raft log

**Found by** a model-made test of the API, which put a token's text in place of its ID in `DELETE /v1/teams/{team}/tokens/{id}`, and then found that text in each replica's log.

**Cause.** The refusal quoted the ID, and refusals are logged.

**Fix.** The leader parses the ID first, with an error that does not quote it. A check in the signer's route would miss signers of the earlier release. **Cost:** an invalid ID gets 400, not 404.

**Elsewhere.** A secret is also a valid name of a key, a team or a rule, and a whole token was quoted as an invalid one. So the leader removes every run of 48 or more hexadecimal digits from a refusal before it logs it.
Request IDs, annotations and login rules are stored as sent, since the caller asks for that. The signer logs no path or header.

**Tests.** `refusal_of_a_revocation_does_not_quote_a_token`, `logged_refusals_do_not_quote_a_token_that_is_sent_as_a_name`.

## Clients' errors

A model-made test of the clients found live tokens in error messages, which CI logs keep.

| how it showed | cause | fix | test |
|---|---|---|---|
| The Python example printed a token that ended in a newline. | The exception of `http.client` quotes an invalid header. | Both examples trim and check the token. | `examples_accept_a_line_ending_and_a_trailing_slash_and_print_no_token` |
| `token list TOKEN` printed 56 of its digits, and a usage error all. | Only logged refusals were redacted. | So are invalid names, 403 and 404. The CLI removes every token on its command line from its error. | `errors_do_not_quote_a_token_that_is_passed_as_another_argument` |
| A secret without its prefix was quoted as a file name or in a usage error (found by reading). | It has the format of a digest. | The CLI keeps its first 8 digits, or all if it is part of an existing path. | The same, and `errors_identify_a_file_whose_name_is_a_digest` |
| A signer quoted it for an unknown path, and an invalid query or body. | Only the ledger's refusals were redacted. | So are the signer's. | `parse_errors_do_not_quote_a_secret` |

**Cost.** An error abbreviates the digest in the name of a missing file.
