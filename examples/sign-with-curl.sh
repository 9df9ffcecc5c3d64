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
if [[ ! $LEAFSIGN_TOKEN =~ ^[[:space:]]*([[:graph:]]+)[[:space:]]*$ ]]; then
    echo "LEAFSIGN_TOKEN must contain only visible ASCII" >&2
    exit 1
fi
token=${BASH_REMATCH[1]}

directory=$(mktemp -d)
trap 'rm -rf -- "$directory"' EXIT
openssl dgst -sha256 -binary <"$file" >"$directory/digest"
: >"$directory/reply"

# Without an Idempotency-Key the request ID derives from the message, as it does for `leafsign sign`,
# so a retry spends no leaf. The token goes through a pipe, so `ps` does not show it.
# Any other status or type than a signer's comes from a gateway, such as a redirect to a login page.
if ! outcome=$(curl --silent --show-error --fail-with-body --max-time 10 --retry 5 --retry-connrefused \
    --cacert "$LEAFSIGN_CA_FILE" \
    --header @<(printf 'Authorization: Bearer %s\n' "$token") \
    --data-binary @"$directory/digest" --output "$directory/reply" --write-out '%{http_code} %{content_type}' \
    "${LEAFSIGN_URL%/}/v1/keys/$key/sign") ||
    [ "$outcome" != "200 application/octet-stream" ] || [ ! -s "$directory/reply" ]; then
    echo "the reply is no signature (HTTP $outcome)" >&2
    cat -- "$directory/reply" >&2
    exit 1
fi
cat -- "$directory/reply" >"$file.sig"
