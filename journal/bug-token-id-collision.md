# Two tokens with one ID could not both be revoked

Found by a model-made test of the clients, on release 0.3.0.

**How it showed.** A caller may choose its token's secret, and an ID has 64 bits, so a search of 5.5 minutes on 4 cores found two secrets with one ID.
One of the two tokens was unlisted, and survived `token revoke`, `admin-token revoke --all` and `login-rule delete`. Replicas that had restarted
applied the deletion differently, and with two restarts all three states differed.

**Cause.** The leader checked only the full hash, but two indexes have the ID as their key. A running replica kept the later token in them, and a restarted one the higher hash.

**Fix.** The leader refuses a token or login whose ID any team has, revoked or not. For a stored pair, its next maintenance removes all tokens but one by their full hashes,
and revokes that one, which keeps the ID taken. Release 0.3.0 applies both decisions in the same way, and its indexes are then the same whatever their order was. So the repair needs no new cluster version.

Keying the two indexes by the full hash was rejected: during an upgrade, the two builds would then apply a rule's deletion differently.

**Cost.** One more index entry per token. Both tokens of a stored pair end; nobody gets such a pair by accident.

**Tests.** `token_ids`, which also upgrades a real 0.3.0 that holds a pair, and `refuses_a_login_whose_token_id_is_taken`.
