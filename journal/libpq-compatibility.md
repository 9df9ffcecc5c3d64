# psql connected, and a replica did not

Operators test a store's URL with `psql`, and expect it to work. Release 0.4.0 refused a certificate with `subjectAltName=DNS:127.0.0.1` under `verify-full`.
Instead of that one case, tests now give each URL, certificate and file to both clients, and compare the outcomes, refusals too.

47 of the tests' cases differed from `psql` before this change.

| kind | what differed |
|---|---|
| URL syntax | The `url` crate refuses `user@/db`, reads `+` as a space and `#` as a fragment. Empty and repeated parameters were refused. |
| Parameters | More than half of libpq's were unknown, among them `sslcrl`, `require_auth`, `service` and `gssencmode`. Most `PG*` variables were ignored. |
| Defaults | The system's user name, `~/.postgresql/postgresql.crt`, and the second attempt without TLS of `sslmode=prefer`. |
| Names | libpq compares an address with DNS names, and uses the common name unless an alternative name is of the host's kind. |
| Chains | `openssl req -x509 -CA` makes a CA certificate, which webpki refuses for a server. A certificate of version 1 could have no intermediate. |
| Password file | A byte that is not UTF-8 failed the whole file. The host's case and a socket's directory did not match. |

## Options

Linking libpq and OpenSSL gives exact agreement, but adds C libraries to the build, and its calls block. So the store keeps `tokio-postgres` and rustls, and opens the socket itself.

A parameter that restricts the connection is enforced or refused, never ignored. `require_auth` needs the server's first message, which the driver does not expose, so a filter on the stream checks it before the driver answers.
The chains that webpki cannot parse are verified by `leafsign-trust`, which refuses name constraints and unknown critical extensions in them. libpq's wider rules for names apply only with an `sslrootcert`, and not to buckets.

A store's ID hashes its host, port and database. It still comes from the URL alone, so that all machines agree, and a test pins the texts of earlier releases. The one change is a `+` in the parameter `host`, `user` or `dbname`, which was a space.

Passwords in URLs and lists of hosts stay refused; [the manual](../docs/operating/stores.md#urls-and-certificates) has the reasons.

## Credential files

The buckets' client read three kinds of file only once: Google's application default credentials at their default path, the system's trusted certificates, and a `~/.aws/credentials` that is created after the start.
`credential_files.rs` of the store tests renews each kind of file under a running client, except AWS's web identity token, whose client requires an HTTPS issuer.
