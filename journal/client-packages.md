# The client-only build, Python, and certificates

Each build team had to compile the servers to get the command, and it did not compile for Windows.

## The client-only binary

The client's commands moved into the crate `leafsign-cli`, which the binary and the Python package share.

| option | verdict |
|---|---|
| A second package with a binary named `leafsign` | Two binaries with one name overwrite each other in a workspace's target directory. |
| A binary with another name | Every command in the manual would need two forms. |
| The feature `server` of the one package | Chosen. It costs an `optional` on each server dependency. |

With the profile `client`, the static binary had 8.1 MB before the certificate commands. It links glibc statically, since no standard library for musl was available.
The check for Windows and macOS replaces AWS-LC's build script, whose C code needs each platform's SDK. Its first form set the bindings `universal`, which lack four constants; the platform's own bindings work.

## Python

The package is a PyO3 module on the stable ABI, so one wheel serves Python 3.10 and later. A client in pure Python would have been a second implementation of the retry policy and of the verifier.

- The command is a function of the same module, because maturin puts either a binary or a module into a wheel. So each start also pays for the interpreter.
- `sign` follows the key's profile, like the command. The Rust client returns the HSS signature of the given bytes, which for a Caliptra key would spend a scarce leaf on something that no device accepts.
- A batch is a pipeline of up to 16 groups of 250, which pulls from a Python iterator. Separate calls for large chunks would drain the pipeline between them.
- A `fork` copies the runtime without its threads, so a child that finds another process ID starts a new one.

SPSDK has no option that loads a provider from a file, so the provider for Vault is an entry point of the package, and not an example.
SPSDK compares the provider's key with the image's only after it has signed. A wrong key therefore fails the export, but costs one leaf.

## Certificates and CMS

A retry must spend no leaf, so nothing that is signed may depend on the time or on a random number:

| field | source |
|---|---|
| Serial number | A hash of the other fields |
| Validity | The issuer's, or the key's creation; options take only absolute times |
| CMS signing time | Omitted |

The CMS attributes depend only on the file's SHA-256, and not on the certificate. So `audit search --file` finds such a signature, and a renewed certificate spends no new leaf.
The builder of the `cms` crate needs a synchronous signer and RSA and AES dependencies, so only its types are used.
