"""The exact names, status codes and exit statuses of the HTTP API and the commands, on `leafsign dev`."""

import base64
import hashlib
import json
import socket
import ssl
import subprocess
import time
from dataclasses import replace
from typing import Any

import pyhsslms

from client import Client, Reply, Token, derive_request_id
from cluster import Cluster, wait_until
from history import Request

# RFC 9708: id-alg-hss-lms-hashsig, as a DER object identifier.
HSS_OID = bytes.fromhex("060b2a864886f70d0109100311")


def run_interface(cluster: Cluster) -> None:
    interface = Interface(cluster)
    interface.check_keys()
    interface.check_signing()
    interface.check_limits()
    interface.check_teams()
    interface.check_commands()
    interface.check_audit_commands()
    interface.check_dev_restart()


def is_valid(public_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        return bool(pyhsslms.HssPublicKey.deserialize(public_key).verify(message, signature))
    except ValueError:
        return False


class Interface:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.history = cluster.history
        self.client = Client(cluster.service, cluster.history)
        self.admin = cluster.service.admin
        self.expect_equal = cluster.history.expect_equal

    def expect_reply(
        self, outcome: str, route: str, token: Token | None, body: object = None, headers: dict[str, str] | None = None
    ) -> Reply:
        """`outcome` is a status and an error code, such as `404 not_found`; `route` is a method and a path."""
        method, path = route.split()
        reply = self.client.send_request(self.client.choose_signer(), method, path, token, body, headers)
        self.expect_equal(f"{route} {body!r:.80} {headers!r:.80}", f"{reply.status} {reply.code}".strip(), outcome)
        return reply

    def expect_signing(self, outcome: str, token: Token, request: Request) -> None:
        attempt = self.client.sign_request(self.client.choose_signer(), token, request)
        self.expect_equal(f"signing {request.scope}", f"{attempt.status} {attempt.code}".strip(), outcome)

    def get_spent(self, key: str) -> int:
        return int(self.expect_reply("200", f"GET /v1/keys/{key}", self.admin).parse_json()["spent"])

    def get_statuses(self) -> dict[str, Any]:
        return {key["name"]: key for key in self.expect_reply("200", "GET /v1/keys", self.admin).parse_json()["keys"]}

    def check_keys(self) -> None:
        admin = self.admin
        for path in ("/healthz", "/readyz"):
            self.expect_reply("200", f"GET {path}", None)
        paths = self.expect_reply("200", "GET /openapi.json", None).parse_json()["paths"]
        expected_paths = {"/v1/keys", "/v1/teams", "/v1/teams/{team}/tokens", "/v1/teams/{team}/tokens/{id}"}
        expected_paths |= {"/v1/keys/{key}" + suffix for suffix in ("", "/public-key", "/sign", "/sign-batch")}
        self.expect_equal("paths missing from /openapi.json", expected_paths - set(paths), set())
        status = self.expect_reply("201", "POST /v1/keys", admin, {"name": "plain"}).parse_json()
        expected = {"params": "h15w8/h15w8", "hash": "sha256", "state": "active", "capacity": 1 << 30, "spent": 0}
        expected["max_rate"] = (1 << 30) // 40_000
        self.expect_equal("default key", {name: status[name] for name in expected}, expected)
        self.expect_reply("409 already_exists", "POST /v1/keys", admin, {"name": "plain"})
        for body in (b"{", {}, {"name": "a/b"}, {"name": "k" * 65}):
            self.expect_reply("400 invalid_request", "POST /v1/keys", admin, body)
        for field, value in (
            ("params", "h6w8"), ("params", "h5w3"), ("params", "h5w8/h5w8/h5w8"), ("hash", "md5"), ("max_rate", 0), ("other", 1),
        ):  # fmt: skip
            self.expect_reply("400 invalid_request", "POST /v1/keys", admin, {"name": "bad", field: value})
        for family in ("sha256", "sha256-192", "shake256", "shake256-192"):
            for width in (1, 2, 4, 8):
                for name, params in (("one", f"h5w{width}"), ("two", f"h5w{8 // width}/h5w{width}")):
                    self.client.create_key(f"{name}-{family}-{width}", params=params, hash=family)
                    self.expect_signing("200", admin, Request("admin", f"{name}-{family}-{width}", "id", b"message"))
        names, page = [], self.expect_reply("200", "GET /v1/keys?limit=7", admin).parse_json()
        while page.get("next"):
            names += [key["name"] for key in page["keys"]]
            page = self.expect_reply("200", f"GET /v1/keys?limit=7&after={page['next']}", admin).parse_json()
        names += [key["name"] for key in page["keys"]]
        self.expect_equal("paged keys", sorted(names), sorted([*self.history.keys, "demo", "plain"]))
        raw = self.history.keys["one-sha256-8"].public_key
        route = "GET /v1/keys/one-sha256-8/public-key?format="
        lms, der, pem = (self.expect_reply("200", route + name, admin).body for name in ("lms", "der", "pem"))
        self.expect_equal("format=lms", lms, raw[4:])
        self.expect_equal("format=der", der, b"\x30\x4e\x30\x0d" + HSS_OID + b"\x03\x3d\x00" + raw)
        self.expect_equal("format=pem", base64.b64decode(b"".join(pem.splitlines()[1:-1])), der)
        self.expect_reply("400 invalid_request", route + "other", admin)
        for route in ("GET /v1/keys/x", "GET /v1/keys/x/public-key", "POST /v1/keys/x/sign", "GET /v1/other"):
            self.expect_reply("404 not_found", route, admin)
        for route in ("GET /v1/keys", "GET /v1/keys/demo", "GET /v1/keys/demo/public-key", "POST /v1/keys/demo/sign"):
            for token in (None, Token("", "unknown"), Token("", admin.secret[:-4] + "0000")):
                self.expect_reply("401 unauthenticated", route, token)

    def check_signing(self) -> None:
        admin, route = self.admin, "POST /v1/keys/plain/sign"
        public_key = self.expect_reply("200", "GET /v1/keys/plain/public-key", admin).body
        messages = (b"", b"\xef\xbb\xbf{ }\r\n", b"a=%41&b=+", bytes(20_000_000))
        content_types = ("text/plain", "application/json", "application/x-www-form-urlencoded", "image/png")
        for message, content_type in zip(messages, content_types, strict=True):
            signature = self.expect_reply("200", route, admin, message, {"Content-Type": content_type}).body
            self.expect_equal(f"validity with {content_type}", is_valid(public_key, message, signature), True)
            headers = {"Accept": "application/json", "Idempotency-Key": derive_request_id(message)}
            result = self.expect_reply("200", route, admin, message, headers).parse_json()
            self.expect_equal("fields of a JSON reply", sorted(result), ["leaf_index", "replayed", "signature"])
            self.expect_equal("retry", (result["replayed"], base64.b64decode(result["signature"])), (True, signature))
        for request_id in ("!", "~" * 255):
            self.expect_reply("200", route, admin, b"a", {"Idempotency-Key": request_id})
        self.expect_reply("422 request_id_conflict", route, admin, b"b", {"Idempotency-Key": "!"})
        for request_id in ("", "x" * 256, "a b", "\xe9"):
            self.expect_reply("400 invalid_request", route, admin, b"a", {"Idempotency-Key": request_id})
        self.expect_reply("400 invalid_request", route + "?format=lms", admin, b"two levels")
        self.expect_reply("405 invalid_request", "GET /v1/keys/plain/sign", admin)
        self.expect_equal("spent after refusals and retries", self.get_spent("plain"), 6)
        route = "POST /v1/keys/one-sha256-8/sign"
        hss, lms = (
            self.expect_reply("200", route + query, admin, b"message", {"Idempotency-Key": "id"}).body
            for query in ("", "?format=lms")
        )
        self.expect_equal("bare LMS signature", lms, hss[4:])
        for version in ("1.1", "2"):
            url = f"https://127.0.0.1:{self.cluster.signers[0].port}/v1/keys/plain/sign"
            command = ["curl", "-s", f"--http{version}", "--noproxy", "*", "--cacert", str(self.client.service.ca_file)]
            command += [
                "-H",
                f"Authorization: Bearer {admin.secret}",
                "-d",
                "curl",
                "-w",
                "%{stderr}%{http_version}",
                url,
            ]
            output = subprocess.run(command, capture_output=True, check=True, timeout=30)
            self.expect_equal(
                "curl", (output.stderr.decode(), is_valid(public_key, b"curl", output.stdout)), (version, True)
            )

    def check_limits(self) -> None:
        admin = self.admin
        context = ssl.create_default_context(cafile=self.client.service.ca_file)
        address = ("127.0.0.1", self.cluster.signers[0].port)
        head = f"POST /v1/keys/plain/sign HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {admin.secret}\r\n"
        spent = self.get_spent("plain")
        with context.wrap_socket(socket.create_connection(address, 30), server_hostname=address[0]) as stream:
            stream.sendall(f"{head}Content-Length: 100\r\n\r\ntruncated".encode())
        with context.wrap_socket(socket.create_connection(address, 30), server_hostname=address[0]) as stream:
            stream.sendall(f"{head}Content-Length: {(1 << 30) + 1}\r\n\r\n".encode())
            response = stream.recv(4096)
            self.expect_equal("message above 1 GiB", (response[9:12], b"message_too_large" in response), (b"413", True))
        entries = [{"request_id": f"r{index}", "message": ""} for index in range(1001)]
        self.expect_reply("400 invalid_request", "POST /v1/keys/plain/sign-batch", admin, {"requests": entries})
        self.expect_equal("spent after truncated and oversized requests", self.get_spent("plain"), spent)

        self.client.create_key("undivided", params="h5w2/h5w2", recovery_leaves=0)
        self.client.create_key("small", params="h5w2/h5w2")
        for key, leaf_count in (("undivided", 1024), ("small", 896)):
            requests = [Request("admin", key, f"r{index}", b"%d" % index) for index in range(leaf_count + 76)]
            statuses = [a.status for a in self.client.sign_batch("signer-0", admin, requests[:-100])]
            statuses += [
                self.client.sign_request(self.client.choose_signer(), admin, r).status for r in requests[-100:]
            ]
            self.expect_equal(f"statuses of {key} up to exhaustion", statuses, [200] * leaf_count + [410] * 76)
        self.expect_signing("200", admin, requests[0])
        self.expect_equal(
            "state", self.expect_reply("200", "GET /v1/keys/small", admin).parse_json()["state"], "exhausted"
        )

        self.expect_reply("201", "POST /v1/keys", admin, {"name": "slow", "params": "h10w1/h5w1", "max_rate": 1})
        for prefix in "ab":
            body = {"requests": [{"request_id": f"{prefix}{index}", "message": ""} for index in range(1000)]}
            self.expect_reply("200", "POST /v1/keys/slow/sign-batch", admin, body)
        self.expect_reply("200", "POST /v1/keys/slow/sign", admin, b"", {"Idempotency-Key": "a0"})
        replies = [
            self.client.send_request("signer-0", "POST", "/v1/keys/slow/sign", admin, b"%d" % i) for i in range(20)
        ]
        causes = {(reply.code, b"max_rate" in reply.body) for reply in replies if reply.status != 200}
        self.expect_equal("refusals above max_rate", causes, {("rate_limited", True)})

    def check_teams(self) -> None:
        admin, route = self.admin, "POST /v1/keys/plain/sign"
        token = self.client.create_team("team", ["plain"], leaf_quota=2)
        self.expect_reply("409 already_exists", "POST /v1/teams", admin, {"name": "team", "keys": ["plain"]})
        self.expect_reply("404 not_found", "POST /v1/teams/other/tokens", admin)
        second = self.client.create_token("team")
        for forbidden, body in (
            ("POST /v1/keys/demo/sign", b""), ("GET /v1/keys/demo", None), ("GET /v1/keys/demo/public-key", None),
            ("POST /v1/keys", {"name": "k"}), ("POST /v1/teams", {"name": "t"}), ("POST /v1/teams/admin/tokens", None),
            ("POST /v1/keys/plain/freeze", None), (f"DELETE /v1/teams/team/tokens/{token.id}", None),
        ):  # fmt: skip
            self.expect_reply("403 forbidden", forbidden, token, body)
        keys = self.expect_reply("200", "GET /v1/keys", token).parse_json()["keys"]
        self.expect_equal("keys that a team sees", [key["name"] for key in keys], ["plain"])
        signature = self.expect_reply("200", route, token, b"team", {"Idempotency-Key": "!"}).body
        self.expect_reply("200", route, token, b"second")
        self.expect_reply("429 quota_exceeded", route, token, b"third")
        records = self.expect_reply("200", "GET /v1/audit", token).body
        self.expect_equal(
            "audit records that a team sees", (records.count(b'"request_id"'), b'"admin"' in records), (2, False)
        )
        self.expect_reply("204", f"DELETE /v1/teams/team/tokens/{token.id}", admin)
        self.cluster.run_command(0, "key", "freeze", "plain")
        for _ in self.client.signers:
            self.expect_reply("401 unauthenticated", route, token, b"second")
            self.expect_reply("409 key_frozen", route, admin, b"frozen")
        retry = self.expect_reply("200", route, second, b"team", {"Idempotency-Key": "!"}).body
        self.expect_equal("retry with a new token, above the quota, on a frozen key", retry, signature)
        self.cluster.run_command(0, "key", "unfreeze", "plain")
        self.cluster.run_command(0, "team", "suspend", "team")
        self.expect_reply("403 forbidden", route, second, b"second")
        self.cluster.run_command(0, "team", "resume", "--all")
        self.expect_reply("403 forbidden", route, second, b"second")
        self.cluster.run_command(0, "team", "resume", "team")
        self.cluster.run_command(0, "team", "suspend", "--all")
        self.expect_reply("403 forbidden", route, second, b"second")
        self.cluster.run_command(0, "team", "resume", "--all")
        self.expect_reply("200", route, second, b"second")
        self.expect_reply("200", "PATCH /v1/teams/team", admin, {"revoke_keys": ["plain"]})
        self.expect_reply("403 forbidden", route, second, b"second")
        reply = self.expect_reply("201", "POST /v1/teams/team/tokens", admin, {"expires_in_seconds": 1}).parse_json()
        time.sleep(2)
        self.expect_reply("401 unauthenticated", "GET /v1/keys", replace(token, secret=reply["token"]))

    def check_commands(self) -> None:
        run, directory = self.cluster.run_command, self.cluster.directory
        content = b"firmware\r\n"
        (directory / "file").write_bytes(content)
        (directory / "other").write_bytes(b"other")
        run(0, "key", "create", "cli", "--params", "h5w4", "--hash", "sha256", "--max-rate", 5)
        run(1, "key", "create", "cli")
        run(0, "key", "create", "device", "--profile", "mbedtls")
        run(0, "key", "public", "cli", "--output", "key.raw")
        run(0, "key", "public", "cli", "--format", "pem", "--output", "key.pem")
        public_key = (directory / "key.raw").read_bytes()
        for options, message, prefix in (
            ((), content, b""),
            (("--prehash", "sha256"), hashlib.sha256(content).digest(), b""),
            (("--prehash", "sha384"), hashlib.sha384(content).digest(), b""),
            (("--format", "lms"), content, bytes(4)),
        ):
            run(0, "sign", "--key", "cli", "file", *options)
            self.expect_equal(
                f"sign {options}", is_valid(public_key, message, prefix + (directory / "file.sig").read_bytes()), True
            )
            run(0, "verify", "--public-key", "key.pem", "--signature", "file.sig", *options, "file")
            run(1, "verify", "--public-key", "key.raw", "--signature", "file.sig", *options, "other")
        self.expect_equal("spent after four runs on three messages", self.get_spent("cli"), 3)
        run(0, "sign", "--key", "cli", "file", "--request-id", "id", "--output", "named.sig")
        run(1, "sign", "--key", "cli", "other", "--request-id", "id")
        run(1, "sign", "--key", "cli", "absent", "other")
        self.expect_equal("spent after a run with a missing path", self.get_spent("cli"), 4)
        (directory / "unwritable").write_bytes(content)
        (directory / "unwritable.sig").mkdir()
        run(1, "sign", "--key", "cli", "unwritable", "other")
        self.expect_equal("signature beside an unwritable output", (directory / "other.sig").exists(), False)
        self.expect_equal("spent after a run with an unwritable output", self.get_spent("cli"), 4)
        (directory / "unwritable.sig").rmdir()
        # On a frozen key the retry of `file` succeeds, and `other` fails.
        (directory / "file.sig").unlink()
        run(0, "key", "freeze", "cli")
        run(1, "sign", "--key", "cli", "other", "file")
        run(0, "key", "unfreeze", "cli")
        self.expect_equal("signature beside a failed file", (directory / "file.sig").exists(), True)
        run(1, "key", "list", token="unknown")
        token_id = self.client.create_token("team").id
        operator = f"--operator-config {self.cluster.root}/operator.toml"
        for status, command in (
            (0, "key list"), (0, "key status cli"), (0, "key public cli"), (0, "key freeze cli"), (0, "key unfreeze cli"),
            (0, "team create cli"), (0, "team list"), (0, "team suspend --all"), (0, "team resume --all"),
            (0, "token create cli"), (0, "token list cli"), (0, f"token revoke team {token_id}"),
            (0, "sign --key cli file other"), (0, "verify --public-key key.raw --signature named.sig file"),
            (1, "verify --public-key key.raw --signature named.sig other"), (0, "audit search --key cli"),
            (0, f"cluster status {operator}"), (0, f"cluster backup --output-directory backup {operator}"),
            (1, "key status absent"), (1, "sign --key absent file"), (1, f"cluster bootstrap {operator}"),
            (1, f"cluster restore --backup backup --data-dir restored {operator}"),
            (1, f"recover --restored --receipt-output receipt --yes {operator}"),
        ):  # fmt: skip
            output = run(status, "--json", *command.split()).stdout
            try:
                json.loads(output)
            except ValueError:
                self.expect_equal(f"output of `--json {command}`", output, "one JSON document")
        for command in (
            "", "other", "sign file", "sign --key cli", "sign --key cli --prehash md5 file", "key create", "verify file",
            "sign --key cli file other --output both.sig", "key create k --params h6w8", "dev --ledgers 8",
            f"recover {operator}", f"recover {operator} --nothing-lost --restored",
            f"recover {operator} --restored --stores-lost", f"recover {operator} --nothing-lost --stores-intact",
            f"recover {operator} --restored --stores-intact --stores-lost --generation 1",
        ):  # fmt: skip
            run(2, *command.split())

    def check_audit_commands(self) -> None:
        run, directory = self.cluster.run_command, self.cluster.directory
        run(0, "audit", "export", "--output", "audit.jsonl")
        run(0, "audit", "verify", "audit.jsonl")
        lines = (directory / "audit.jsonl").read_text().splitlines()
        edited = [line.replace('"request_id":"r7"', '"request_id":"r8"') for line in lines]
        for variant in (edited, lines[:9] + lines[10:], lines[:-1], [lines[1], lines[0], *lines[2:]]):
            (directory / "edited.jsonl").write_text("\n".join(variant) + "\n")
            run(1, "audit", "verify", "edited.jsonl")

    def check_dev_restart(self) -> None:
        cluster, admin = self.cluster, self.admin
        entries = json.loads((cluster.root / "nodes.json").read_text())
        fields = {tuple(sorted(entry)) for entry in entries}
        self.expect_equal("fields of nodes.json", fields, {("command", "data_dir", "endpoint", "name", "pid", "role")})
        self.expect_equal(
            "node names", [n.name for n in cluster.nodes], [f"{r}-{i}" for r in ("ledger", "signer") for i in range(3)]
        )
        key_encryption_key = (cluster.root / "authority" / "key-encryption.key").read_text().strip()
        paths = [
            *(cluster.root / "logs").iterdir(),
            *(path for node in cluster.nodes for path in node.data_dir.rglob("*") if path.is_file()),
            *(path for path in (cluster.directory / "state").rglob("*") if path.is_file()),
        ]
        secrets = (admin.secret.encode(), key_encryption_key.encode(), bytes.fromhex(key_encryption_key))
        leaks = [path for path in paths if path.suffix != ".tmp" and any(s in path.read_bytes() for s in secrets)]
        self.expect_equal("logs, data files and stores that hold a secret", leaks, [])
        cluster.run_command(1, "dev", "--data-dir", cluster.root, "--base-port", cluster.base_port)

        self.client.create_key("unused", params="h5w4/h5w4")
        public_key_route = "GET /v1/keys/plain/public-key"
        public_key = self.expect_reply("200", public_key_route, admin).body
        cluster.stop_dev()
        cluster.start_dev(expected_output="--nothing-lost")
        self.client = Client(cluster.service, self.history)
        for signer in self.client.signers:
            self.wait_for_sealed_reply(signer)
        batch = {"requests": [{"request_id": "r0", "message": "MA=="}]}
        for route, body in (
            ("GET /v1/keys", None), ("GET /v1/keys/demo", None), ("GET /v1/keys/absent/public-key", None),
            ("POST /v1/keys/plain/sign", b""), ("POST /v1/keys/small/sign-batch", batch), ("GET /v1/audit", None),
            ("POST /v1/keys", {"name": "k"}), ("POST /v1/teams", {"name": "t"}), ("POST /v1/teams/team/tokens", None),
        ):  # fmt: skip
            self.expect_reply("503 ledger_sealed", route, admin, body)
        self.expect_equal("a sealed ledger's key", self.expect_reply("200", public_key_route, admin).body, public_key)
        self.expect_reply("503 ledger_sealed", public_key_route, Token("", "unknown"))
        self.expect_reply("200", "GET /healthz", None)
        self.expect_reply("503 ledger_sealed", "GET /readyz", None)
        self.expect_equal(
            "first word of the status", cluster.run_operator_command(None, "cluster", "status").stdout[:6], "sealed"
        )
        output = cluster.run_operator_command(0, "recover", "--nothing-lost").stdout
        self.expect_equal("`The ledger is unsealed` in the output of recover", "The ledger is unsealed" in output, True)
        self.retry_requests()
        skipped = {name: status["skipped"] for name, status in self.get_statuses().items()}
        self.expect_equal("skipped leaves after a restart", skipped, dict.fromkeys(skipped, 0))

        cluster.stop_dev()
        cluster.start_dev("--nothing-lost")
        self.retry_requests()
        cluster.kill_nodes(cluster.nodes)
        time.sleep(3)
        self.expect_equal("state with no replica running", cluster.get_state(), "unavailable")
        cluster.stop_dev()
        cluster.start_dev("--nothing-lost")
        self.retry_requests()
        cluster.stop_dev()

    def wait_for_sealed_reply(self, signer: str) -> None:
        wait_until(
            "503 ledger_sealed",
            lambda: self.client.send_request(signer, "GET", "/v1/keys", self.admin).code == "ledger_sealed",
        )

    def retry_requests(self) -> None:
        self.cluster.wait_until_ready()
        self.client = Client(self.cluster.service, self.history)
        for key, first in {attempt.request.key: attempt for attempt in reversed(self.history.attempts)}.items():
            self.expect_signing("200", self.admin, first.request)
            self.client.sample_status(self.client.choose_signer(), key)
        self.expect_signing("410 key_exhausted", self.admin, Request("admin", "small", "new", b"new"))
