# `verify` accepted an unsigned file that quoted a certificate

**Found by** a model-made test of the clients, on release 0.5.0 (ACCESS-1).

**How it showed.** A YAML file with the root certificate as its trust anchor had no `FILE.sig`, and `verify` printed `valid signature`. So did a JSON document with a member `certificate`, and a script that ended with a request.
A certificate followed by another key's `PUBLIC KEY` block verified against the root, and then served as that other key.

**Cause.** Without `FILE.sig`, `verify` looked for a document with the reader that `--public-key` and `--csr` use. That reader is lenient on purpose: it ignores the text around a PEM block, other blocks, and other JSON members. The verdict was about a part of the file, but named the file.

**Options.**

| option | result |
|---|---|
| Require an option such as `--certificate` | It breaks the manual's commands, and the option would still need a strict reader. |
| Make the shared reader strict | It refuses the files that `openssl x509 -text` writes as `--public-key` and `--issuer`, where the text is harmless. |
| **A second, strict reader for this one use** | Chosen. |

**Fix.** `decode_whole_document` takes DER, or one PEM block with only white space around it. It refuses PEM headers, a label that is not the document's, and the odd last byte of UTF-16, since each can carry unsigned content.
The verdict says `inside this certificate`. A dangling link `FILE.sig` no longer selects the fallback, and `--prehash` is refused for a document. `parse_public_key` refuses a key beside the certificate of another one, which also covers `sign --public-key` and Python. Python's `verify` always takes a signature, so it had no fallback.

**Cost.** A certificate with explanatory text, or in bare Base64, must be saved by itself before `verify` checks it.

**Tests.** `verify_documents::*`. All three fail on the binary of 0.5.0.
