# Devices: do real verifiers accept our signatures?

## Problem
pyhsslms shows that a signature follows RFC 8554. It does not show that a user who follows a bootloader's own steps gets an image that
boots: the key encoding, the message and the build options must all fit. So two device verifiers were run once, outside this
repository, on 2027-01-07, against `leafsign dev` and a release build.

## wolfBoot
wolfBoot 2.9.0 (commit 5c07c379) with the wolfSSL commit that it pins (5418d6cf, 5.9.2), on its `sim` target, with two levels, H15 and W8.
The key came from `key create --profile wolfboot`, and the steps are those of docs/using/devices.md. The image was wolfBoot's test application.

| image | the bootloader's output |
|---|---|
| signed through `--sha-only`, `leafsign sign`, `--manual-sign` | `wc_LmsKey_Verify returned OK`; the application starts and prints version 1 |
| one bit of the lower signature flipped | `wc_LmsKey_Verify returned -229`, `Boot failed: Hdr 1, Hash 1, Sig 0` |
| one bit of the firmware flipped | `Boot failed: Hdr 1, Hash 0, Sig 0` |

What the run added to the docs:
- The first build failed. With `IMAGE_HEADER_SIZE=8192`, wolfBoot refuses the example's 4 KiB sectors; 8 KiB sectors work.
  A smaller header was not tried. A device with small sectors may need a smaller key.
- Its Makefile makes the keystore depend on a private key file, and generates one if it is missing. `PRIVATE_KEY=boot.pub` avoids that.
- Its key tools read the `LMS_` values from the environment.
- The header holds the image file's `st_ctime` (read in `sign.c`). A rebuilt but identical image therefore has a new digest and costs a new leaf,
  and touching the file between the two phases invalidates the signature.

## Mbed TLS
conda-forge's 3.6.3.1, with the key compiled in from `key public --format c-lms`, and a 1.3 MB file.

| input | `mbedtls_lms_verify` |
|---|---|
| the file and its `--format lms` signature | 0 |
| another file | -21 |
| the same leaf's HSS signature, 4 bytes longer | -21 |

## Caliptra
Until 0.4.0 the recipe was never run against Caliptra. It signed the whole header with the vendor's key, and left out ECDSA. The tests compared with pyhsslms, which
shows only that the signature matches the bytes that we chose. Caliptra's vendor digest ends before `owner_data`: 120 of 160 bytes in 2.x, and 116 of 156 in 1.x.

Options:
- Correct the recipe with `head -c`. The offsets differ between the versions, the ECDSA scalars need a swap of each word, and a mistake still passes `leafsign verify`.
- Let `sign` refuse a 160-byte input for this profile. The owner's key rightly signs those bytes, and a key does not know its role.
- A command that reads the bundle (chosen). The bundle names the LMS key of each role, so the wrong role or key is refused before a leaf is spent.

The check used Caliptra's `caliptra-image-app` and its `ImageVerifier` with its LMS driver, on software hashes and a software ECDSA, for an unprovisioned device.
The ECDSA signatures came from Vault 2.0.1, by the commands of docs/using/devices.md.

| bundle | 79b296e16 (2.x) | rom-1.2.1 |
|---|---|---|
| unsigned | rejected | rejected |
| signed by both roles with `caliptra sign` | accepted | accepted |
| the old recipe's vendor signature | `VENDOR_LMS_SIGNATURE_INVALID` | not run |
| one bit of the owner's LMS signature flipped | not run | rejected |

For 1.2.1 two lines of the scratch copy were changed: its RustCrypto backend could not read a public key, and its LMS driver reads a hardware register.
The manifests of the tags rom-1.0.3 to rom-2.2.0 declare the same header fields within each major version (read, not run).

## The other verifiers
Each got signatures of 28 keys: the four hashes, with h5w1, h5w2, h10w4, h10w8, h15w8, h5w8/h5w8 and h10w4/h5w2.

| verifier | accepted |
|---|---|
| pyhsslms 2.0.1 | all 28 |
| OpenJDK 25; Bouncy Castle 1.72 | the 7 with `sha256` |
| OpenSSL 4.2.0-dev | the 20 with one level, with a PEM or DER key, and never with the bare LMS key that the manual had named |
| Mbed TLS 4.1 | only h10w8 with `sha256` |

wolfBoot was not run again. At its commit 0d115271, the verifier still takes the image's digest as the message and a key of 60 bytes.

## Decisions
- A profile only chooses and checks `params` and `hash`. Storing it with the key would let `sign` choose the format, but the same command would
  then write different encodings for different keys, and the ledger would need to know about devices. `key create` prints the next commands instead.
- DER was first built without an ASN.1 library, since a key has only four valid encodings. The `der` and `spki` crates replaced that, because certificates need them too.
- A C array was first read by removing `0x` and commas. Comments were refused, and decimal elements were misread as hexadecimal. A lexer replaced that; its test compares with the C compiler.
- `verify` tells bare LMS from HSS by length, which differs by 4 bytes for a one-level key. `--format` makes it strict.
