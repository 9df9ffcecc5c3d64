#!/usr/bin/env bash
# Signs the SHA-256 digest of FILE with curl, and writes FILE.sig.
#
#   LEAFSIGN_URL=https://127.0.0.1:7101 LEAFSIGN_CA_FILE=ca.pem LEAFSIGN_TOKEN=... \
#     sign-with-curl.sh KEY FILE
#
# Check the result with `leafsign verify --prehash sha256`.
set -euo pipefail
key=${1:?usage: sign-with-curl.sh KEY FILE} file=${2:?usage: sign-with-curl.sh KEY FILE}
: "${LEAFSIGN_URL:?}" "${LEAFSIGN_CA_FILE:?}" "${LEAFSIGN_TOKEN:?}"

reply=$(mktemp)
trap 'rm -f -- "$reply"' EXIT
digest=$(openssl dgst -sha256 -r <"$file" | cut -d' ' -f1)

# The request ID makes retries safe. The token goes through a pipe, so `ps` does not show it.
if ! openssl dgst -sha256 -binary <"$file" |
    curl --silent --show-error --fail-with-body --max-time 10 --retry 5 --retry-connrefused \
        --cacert "$LEAFSIGN_CA_FILE" \
        --header @<(printf 'Authorization: Bearer %s\n' "$LEAFSIGN_TOKEN") \
        --header "Idempotency-Key: image-$digest" \
        --data-binary @- --output "$reply" \
        "$LEAFSIGN_URL/v1/keys/$key/sign"; then
    cat -- "$reply" >&2
    exit 1
fi
cat -- "$reply" >"$file.sig"
