#!/usr/bin/env python3
"""Signs the SHA-256 digest of a file through the HTTP API, with failover, and writes FILE.sig.

Needs Python 3.11 and, for verification, `pip install pyhsslms`.
"""

import argparse
import email.message
import hashlib
import http.client
import os
import re
import ssl
import sys
import time
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import pyhsslms

ATTEMPT_TIMEOUT_SECONDS = 2
ROUND_COUNT = 5


def post_message(
    url: str, message: bytes, token: str, context: ssl.SSLContext
) -> tuple[int, email.message.Message, bytes]:
    """Returns the status, headers and body of any reply."""
    request = urllib.request.Request(url, message)
    request.add_unredirected_header("Authorization", f"Bearer {token}")
    try:
        response = urllib.request.urlopen(request, timeout=ATTEMPT_TIMEOUT_SECONDS, context=context)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


def request_signature(config_path: Path, key: str, message: bytes) -> bytes:
    """Tries each endpoint in turn. The request ID derives from `message`, so retries are safe."""
    config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
    ca_file = config_path.parent / config["ca_file"] if "ca_file" in config else None
    context = ssl.create_default_context(cafile=ca_file)
    token = (os.environ.get("LEAFSIGN_TOKEN") or config.get("token", "")).strip()
    # The exception of `http.client` for an invalid header value would quote the token.
    if not re.fullmatch("[!-~]+", token):
        sys.exit("LEAFSIGN_TOKEN or the client file's `token` must be set, and contain only visible ASCII")
    last_error = ""
    for _ in range(ROUND_COUNT):
        retry_after_seconds = 1
        for endpoint in config["endpoints"]:
            url = f"{endpoint.rstrip('/')}/v1/keys/{urllib.parse.quote(key, safe='')}/sign"
            try:
                status, headers, body = post_message(url, message, token, context)
            except (OSError, http.client.HTTPException) as error:
                last_error = f"{endpoint}: {error}"
                continue
            if status == 200 and headers.get_content_type() == "application/octet-stream" and body:
                return body
            last_error = f"{endpoint}: HTTP {status} {body.decode(errors='replace')}"
            # Any other type of reply comes from a gateway, so another endpoint may work.
            if headers.get_content_type() == "application/problem+json":
                if status not in (429, 503) or b'"quota_exceeded"' in body:
                    sys.exit(f"refused: {last_error}")
                retry_after_seconds = int(headers.get("Retry-After", "1"))
        time.sleep(retry_after_seconds)
    sys.exit(f"no signer completed the request: {last_error}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the client file")
    parser.add_argument("--key", required=True)
    parser.add_argument("--public-key", type=Path, required=True, help="the raw HSS public key")
    parser.add_argument("file", type=Path)
    args = parser.parse_args()

    public_key = pyhsslms.HssPublicKey.deserialize(args.public_key.read_bytes())
    with args.file.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").digest()
    signature = request_signature(args.config, args.key, digest)
    if not public_key.verify(digest, signature):
        sys.exit(f"the signature does not verify against {args.public_key}")
    Path(f"{args.file}.sig").write_bytes(signature)


if __name__ == "__main__":
    main()
