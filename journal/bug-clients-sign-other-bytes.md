# Clients signed other bytes than the caller meant, or misreported the outcome

**Found by** model-made tests of the clients, of the API and of the standards, on real processes of release 0.5.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| A wrong `Content-Digest` was ignored by `sign-batch`, and in a trailer. | Only the handler of `sign` read the header, and HTTP/2 dropped trailers. | The reader of every body checks the header and the trailer. | `checks_the_content_digest_of_every_body_in_a_header_and_in_a_trailer` |
| A call got 503, committed later, and its retry got 401. The client said that no leaf was spent. | The client took a signer's own 503 for a definite answer. In a batch, a retry overwrote an item's 503. | `AttemptHistory` follows each request, and classifies every error code. A refusal that precedes the lookup of the request ID is final only if no attempt may be bound. | `unanswered_attempts::*` |
| `certificate self-sign` signed `C=Größe`, and kept the quotes of `CN="Root"`. | `x509-cert` checks neither string types nor escapes. | The commands check both before they sign. `issue` also checks the types in a request. | `name::tests::*` |
| A CMS signature had an invalid copy of a certificate. | It encoded the parsed certificate, which turned a GeneralizedTime into UTCTime. | It embeds the file's bytes. | `embeds_a_certificate_with_its_original_bytes` |
| `--public-key` took a JSON file whose PEM `certificate` had another key. | The PEM parser got the JSON text, failed on its escapes, and so found no certificate. | JSON is parsed first. | `refuses_a_public_key_beside_the_certificate_of_another_key` |
| Python ignored a profile that a key got after a refused call. | It cached the profile at the first call. | It caches a profile only from a status that shows a spent leaf. | `test_follows_a_profile_that_the_key_gets_after_a_refused_call` |
| Python's `verify` refused a CMS signature. | It had its own parser. | It uses the command's. | `test_verifies_a_cms_signature` |
| The manual's `curl` command signed the empty message for a missing file. | curl 7.88 only warns for `--data-binary @FILE`. | The command uses `--upload-file`. | |

A batch also fetched its public key beside its requests, so a refusal of that fetch could hide their leaves. The fetch now comes first.

To make every refusal after a 503 unknown would be simpler. But a frozen key or a quota is refused after the lookup, so it proves that no leaf was spent, and an overloaded signer sends many 503s.
To cache Python's profile after its own first signature would keep a profile that had changed between the read and that signature.

**Cost.** A batch without a pinned key takes one more round trip, once. Python reads a key's status once more after the key's first signature. Subjects that were accepted with a stray space or quote are refused; an escape gives the earlier bytes.
