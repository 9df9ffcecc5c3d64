"""CI jobs log in during faults. The ledger's table is small, so most tokens are evicted and need their tickets."""

import base64
import json
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from client import UNKNOWN_OUTCOME, Client, Token
from cluster import LOOPBACK_ADDRESS, Cluster, wait_until
from features import record_checks, run_common_faults
from history import Finding, Request
from workload import Workload

# The cache has a third of this length.
TABLE_LENGTH = 90
LEDGER_SETTINGS = f"login_table_len = {TABLE_LENGTH}\n"
TEAMS = ("large", "small")


def encode_base64(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


class Issuer:
    """An OIDC provider on loopback."""

    def __init__(self) -> None:
        self._key = Ed25519PrivateKey.generate()
        documents: dict[str, object] = {}

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(documents[self.path]).encode())

        self._server = ThreadingHTTPServer((LOOPBACK_ADDRESS, 0), Handler)
        self.url = f"http://{LOOPBACK_ADDRESS}:{self._server.server_port}"
        public_key = encode_base64(self._key.public_key().public_bytes_raw())
        documents["/.well-known/openid-configuration"] = {"issuer": self.url, "jwks_uri": f"{self.url}/keys"}
        documents["/keys"] = {"keys": [{"kty": "OKP", "crv": "Ed25519", "alg": "EdDSA", "kid": "1", "x": public_key}]}
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def create_id_token(self, team: str, run_id: str) -> Token:
        claims = {"iss": self.url, "aud": "leafsign", "sub": team, "repository": f"test/{team}", "run_id": run_id}
        parts = ({"alg": "EdDSA", "kid": "1"}, claims | {"exp": int(time.time()) + 600})
        content = ".".join(encode_base64(json.dumps(part).encode()) for part in parts)
        return Token(run_id, f"{content}.{encode_base64(self._key.sign(content.encode()))}")

    def close(self) -> None:
        self._server.shutdown()


@dataclass(frozen=True)
class Login:
    team: str
    run_id: str
    token: Token


def check_logins(logins: list[Login], bindings: list[dict[str, Any]]) -> Iterator[Finding]:
    """A login's requests have IDs that start with its `run_id`. Their audit records must name that login."""
    by_run_id = {login.run_id: login for login in logins}
    for binding in bindings:
        if login := by_run_id.get(binding["request_id"].split("-")[0]):
            actual = (binding["team"], binding["credential"], binding.get("claims", {}).get("run_id"))
            if actual != (login.team, login.token.id, login.run_id):
                yield Finding("login-identity", f"{binding} was requested by run {login.run_id} of team {login.team}")


class Logins:
    def __init__(self, workload: Workload, issuer: Issuer) -> None:
        self.workload, self.history, self.issuer = workload, workload.history, issuer
        self.logins: list[Login] = []

    def log_in(self, client: Client, generator: random.Random) -> Login | None:
        """Sends one login to every signer at once. All answers must name the same token."""
        team, run_id, secret = generator.choice(TEAMS), generator.randbytes(6).hex(), generator.randbytes(32).hex()
        id_token = self.issuer.create_id_token(team, run_id)
        with ThreadPoolExecutor(len(client.signers)) as pool:
            arguments = ("POST", "/v1/login", id_token, {"secret": secret})
            replies = [pool.submit(client.send_request, signer, *arguments) for signer in client.signers]
        results = [reply.result().parse_json() for reply in replies if reply.result().status not in UNKNOWN_OUTCOME]
        for result in results:
            actual = (result.get("id"), result.get("token", str(result)).split(".")[0])
            self.history.expect_equal("answer to a login", actual, (results[0].get("id"), f"leafsign_{secret}"))
        if not results:
            return None
        result = generator.choice(results)
        return Login(team, run_id, Token(result["id"], result["token"]))

    def run_jobs(self, client: Client, generator: random.Random) -> None:
        revocable: list[Login] = []
        while not self.workload.cluster.traffic_stop.wait(0.1):
            if not (login := self.log_in(client, generator)):
                continue
            self.logins.append(login)
            revocable += [login] if login.team == "large" else []
            if revocable and generator.random() < 0.15:
                self.workload.revoke_token(client, revocable.pop(generator.randrange(len(revocable))).token)
            for job in (login, *generator.choices(self.logins, k=3)):
                request = Request(job.team, "short", f"{job.run_id}-{generator.randbytes(4).hex()}", b"job")
                client.sign_request(generator.choice(client.signers), job.token, request)

    def wait_for_evictions(self) -> None:
        wait_until("evicted tickets", lambda: sum("." in it.token.secret for it in self.logins) > 2 * TABLE_LENGTH, 120)

    def check_audit(self) -> None:
        """The last retries use the teams' own tokens, so only requests that a login got signed are compared."""
        token_ids = {login.token.id for login in self.logins}
        signed = {a.request.request_id for a in self.history.attempts if a.status == 200 and a.token_id in token_ids}
        records = map(json.loads, (self.workload.cluster.directory / "audit.jsonl").read_text().splitlines())
        bindings = [r["binding"] for r in records if "binding" in r and r["binding"]["request_id"] in signed]
        other_logins = [replace(login, token=Token("control", "")) for login in self.logins]
        controls = [("login-identity", check_logins(other_logins, bindings))]
        record_checks(self.history, check_logins(self.logins, bindings), controls)


def start_logins(workload: Workload) -> Logins:
    """Starts the issuer, and the threads of the jobs. The cluster needs `LEDGER_SETTINGS`."""
    issuer = Issuer()
    workload.cluster.resources.callback(issuer.close)
    for team in TEAMS:
        options = ("--team", team, "--issuer", issuer.url, "--claim", f"repository=test/{team}")
        workload.cluster.run_command(0, "login-rule", "create", team, *options)
    logins = Logins(workload, issuer)
    for timeout_s in (1, 3, 8):
        workload.start_thread(logins.run_jobs, timeout_s)
    return logins


def run_logins(cluster: Cluster, seed: int) -> None:
    workload = Workload(cluster, seed)
    workload.start_traffic()
    logins = start_logins(workload)
    run_common_faults(workload, random.Random(seed))
    logins.wait_for_evictions()
    workload.settle_requests()
    logins.check_audit()
