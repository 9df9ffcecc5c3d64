"""An OIDC issuer with a self-signed certificate, which publishes one RSA key in several forms.

Writes certificate.pem, and output.json with its URL and one ID token per form, to a directory.
"""

import base64
import json
import os
import ssl
import subprocess
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


def run_openssl(arguments: str, stdin: bytes = b"") -> bytes:
    command = ["openssl", *arguments.split()]
    return subprocess.run(command, input=stdin, capture_output=True, check=True).stdout


def encode_base64_url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def create_id_token(issuer: str, key_id: str) -> str:
    header = {"alg": "RS256", "kid": key_id, "x5t": "unused"}
    claims = {"iss": issuer, "aud": "leafsign", "sub": "job", "project_path": "acme/boot"}
    parts = [header, {**claims, "nbf": int(time.time()), "exp": int(time.time()) + 3600}]
    text = ".".join(encode_base64_url(json.dumps(part).encode()) for part in parts)
    return f"{text}.{encode_base64_url(run_openssl('dgst -sha256 -sign key.pem', text.encode()))}"


def main() -> None:
    os.chdir(sys.argv[1])
    run_openssl(
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        " -not_before 20200101000000Z -keyout key.pem -out certificate.pem"
    )
    modulus = bytes.fromhex(run_openssl("rsa -in key.pem -noout -modulus").decode().split("=")[1])
    forms: dict[str, dict[str, object]] = {
        "plain": {"n": encode_base64_url(modulus), "alg": "RS256", "use": "sig"},
        "leading-zero": {"n": encode_base64_url(b"\0" + modulus)},
        "standard-base64": {"n": base64.b64encode(modulus).decode()},
        "empty-members": {"n": encode_base64_url(modulus), "alg": "", "x5c": "", "x5t": None},
    }
    keys = [{"kty": "RSA", "e": "AQAB", "kid": name, **form} for name, form in forms.items()]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(302 if self.path == "/moved" else 200)
            document = {"issuer": issuer, "jwks_uri": f"{issuer}/moved"}
            body = json.dumps({"keys": [{"kty": "?"}, *keys]} if self.path == "/keys" else document)
            self.send_header("Location", "/keys")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("certificate.pem", "key.pem")
    server.socket = context.wrap_socket(server.socket, server_side=True)
    issuer = f"https://127.0.0.1:{server.server_port}"
    tokens = {name: create_id_token(issuer, name) for name in forms}
    Path("output.json").write_text(json.dumps({"issuer": issuer, "tokens": tokens}))
    server.serve_forever()


if __name__ == "__main__":
    main()
