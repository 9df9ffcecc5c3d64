# Devices: do real verifiers accept our signatures?

## Problem
pyhsslms shows that a signature follows RFC 8554. It does not show that a user who follows a bootloader's own steps gets an image that
boots: the key encoding, the message and the build options must all fit. So two device verifiers were run once, outside this
repository, on 2027-01-07, against `leafsign dev` and a release build.

## wolfBoot
wolfBoot 2.9.0 (commit 5c07c379) with the wolfSSL commit that it pins (5418d6cf, 5.9.2), on its `sim` target, with two levels, H15 and W8.
The key came from `key create --profile wolfboot`, and the steps are those of docs/devices.md. The image was wolfBoot's test application.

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
Not run. The tests check only the type codes, the lengths (48 and 1,620 bytes) and pyhsslms's verdict on the SHA-384 digest.

## Decisions
- A profile only chooses and checks `params` and `hash`. Storing it with the key would let `sign` choose the format, but the same command would
  then write different encodings for different keys, and the ledger would need to know about devices. `key create` prints the next commands instead.
- DER is built and checked without an ASN.1 library: there are four valid encodings (two key lengths, RFC 9708 and RFC 8708), and a value is accepted only if
  encoding its last bytes reproduces it. `openssl asn1parse` reads the output in the tests.
- `verify` tells bare LMS from HSS by length, which differs by 4 bytes for a one-level key. `--format` makes it strict.
