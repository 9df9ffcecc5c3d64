# A live token was written to every Raft log

**Found by** a model-made test of the API, which put a token's text in place of its ID in `DELETE /v1/teams/{team}/tokens/{id}`, and then found that text in each replica's log.

**Cause.** The refusal quoted the ID, and refusals are logged.

**Fix.** The leader parses the ID first, with an error that does not quote it. A check in the signer's route would miss signers of the earlier release. **Cost:** an invalid ID gets 400, not 404.

**Test.** `refusal_of_a_revocation_does_not_quote_a_token`.
