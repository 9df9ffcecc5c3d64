# The SPSDK providers failed for some hashes, and spent a leaf on a wrong key

**Found by** model-made tests with SPSDK 3.15 and release 0.5.0. The wrong key was known from [the provider's first tests](client-packages.md).

## Hashes

`nxpimage ahab certificate export` with SHA-384 or SHA-512 ended in an `AttributeError`. SPSDK passes one enum for an image, another for a certificate, and text for `;hash_alg=`. Each provider knew only some of these, and the Vault provider built the name `sha2-3_384` for SHA-3.

Both now parse the option in one function. The Vault provider has a table, and names a hash that Vault lacks.

## A wrong key

SPSDK compares the provider's key with the image's only after it has signed. But the signed part of a container without a certificate contains the selected public key. So the provider now refuses such data unless its own key is in it.

A certificate's signed part has only the certified key, and a container's certificate follows its signature. There the provider cannot know the right key, short of reading its caller's stack. The option `public_key` names it.

**Tests.** `test_wrong_key_fails_the_export`, `test_certificate_has_the_selected_hash_and_signs_only_with_the_expected_key`, `test_vault_signs_with_sha3_and_with_the_hash_of_its_configuration`
