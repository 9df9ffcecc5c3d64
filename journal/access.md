# Who signed, and who may sign

The audit log named only the team, one admin token had to be permanent, one glob exhausted an `mbedtls` key, and every
pipeline needed a stored secret. The fixes were not to slow the binding of leaves.

## Cost

`scripts/ledger-throughput run --steps 100000 --duration 14 --warm-up 1 --params h15w2/h15w8`, release builds, 1.48 million
bindings per run without annotations or logins, alternating. The machine had a load average of 115 to 195 on 32 cores, the CPU
time includes creating 16 keys, and the later build also has other changes of that half hour. So these runs exclude only a large cost.

| run | build | CPU time of 3 replicas | data directory | p50 |
|---|---|---|---|---|
| 1 | before | no result within 70 s | | |
| 2 | after | 93.4 s | 301 MiB | 17.4 ms |
| 3 | before | 89.4 s | 284 MiB | 18.4 ms |
| 4 | after | 86.0 s | 301 MiB | 18.0 ms |
| 5 | before | 83.0 s | 283 MiB | 17.0 ms |
| 6 | after | 81.0 s | 302 MiB | 21.0 ms |

A binding takes about 13 more bytes of disk, of which 10 are in its record. In the log and on the wire, empty annotations take 1 byte.

## Decisions

The rejected options were reasoned about, not built.

| question | choice | rejected |
|---|---|---|
| How the hash chain covers the new fields | They follow the old encoding, and only if one is set. Old hashes stay valid. | A new record variant: programs that look for `binding` would miss new records. |
| How claims reach a binding's record | The applier copies them from the token, so they enter the log once per login. | In each log item: hundreds of bytes per binding between regions. Only in the login's record: a search by file would not show them. |
| What a login returns | A random token for one hour. Signing is authorized as before. | The ID token as the bearer token: over 1 KB per request, and a lifetime that the issuer chooses and a long upload can exceed. |
| Who verifies an ID token | The signer, after the ledger has confirmed that a rule names the issuer. The leader matches the rules. | The replicas: the machines that hold master seeds would fetch and parse documents from the internet. The price is that a signer can act as any team with a rule. |
| Where a grant's count lives | With the key, which a binding copies anyway, and only while the grant has a quota. | A count for every grant: a map update per binding. The price is that a quota ignores earlier leaves. |
| How `sign` learns the profile | It reads the key's status first, unless the pinned public key rules a profile's defaults out. | Always: a second round trip for every pinned key. |
| When `sign` checks for a low key | After signing, and only for a leaf in the key's second half, which the signature shows. | A count in every reply: bytes on the hot path. |

## What failed

`oidc-provider-mock` 0.3.4 starts with Authlib 1.10, but its authorization endpoint then answers 500. The tests pin Authlib 1.6.5.

## Release 0.3.0: what a stolen credential can do

A review of 0.2.0 found three ways to sign without permission, and one way to sign the wrong bytes. The rejected options were reasoned about, not built.

| problem | choice | rejected |
|---|---|---|
| The backup machine held the operator's certificate, which issues admin tokens | A role `backup-operator`. The replica allows it a list of requests, so a new request is refused until it is listed. | A check in the command: a thief does not run our command. A bearer token for backups: they must work while signers are down. |
| Tokens outlived their revoked certificate | The token's login record names the certificate, as TLS verified it. The leader compares it with its own revocation list. The state's format is unchanged. | `cluster replace` sends a revocation: the thief can still issue tokens until the replicas have the new `ca.pem`, and a restore would bring the tokens back. |
| Tokens that those tokens created | Admin tokens inherit the certificate. Teams' tokens do not. | All descendants: the manual has admins work with such tokens, so one lost laptop would stop every pipeline, and a thief could still leave a login rule. |
| A rule for a self-hosted issuer needed no owner | One list of owner claims for all issuers, checked again at each login, so stored rules are covered. | Deleting stored rules at the upgrade: the admin could not see what to recreate. |
| `key update --profile caliptra` made a digest pipeline hash twice | The ledger refuses a change of `sign`'s defaults once the key has signed. For keys that 0.2.0 has changed already, `sign` refuses a 48-byte input without `--prehash`. | A warning: pipelines do not read it. Ignoring profiles in `sign`: that silently changes what 0.2.0's commands sign. |

GitHub's page on OIDC with reusable workflows says that `job_workflow_ref` names the called workflow, and the other claims the caller. It also lets a repository put that claim
into its own `sub`, so an exact `sub` counts as an owner only if it does not consist of such claims.

The token from `cluster bootstrap` or `recover --replace-admin-tokens` records no certificate. A thief can run neither against a serving ledger.

Key sets: RFC 7518 forbids a leading zero byte in `n`, but says that libraries produce one, and bug reports show it and the standard Base64 alphabet in published sets.
The signer now normalizes both, and reads only the members that it needs.
