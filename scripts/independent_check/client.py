"""An HTTP/1.1 client of the public API that records every signing attempt and status read."""

import base64
import hashlib
import http.client
import json
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from history import Attempt, Finding, History, Key, Request, StatusSample

ERROR_CODES = {
    400: {"invalid_request"},
    401: {"unauthenticated"},
    403: {"forbidden"},
    404: {"not_found"},
    405: {"invalid_request"},
    409: {"already_exists", "key_frozen", "approval_pending"},
    410: {"key_exhausted", "key_retired"},
    413: {"message_too_large"},
    422: {"request_id_conflict"},
    429: {"rate_limited", "quota_exceeded"},
    503: {"unavailable", "ledger_sealed"},
}
UNKNOWN_OUTCOME = (0, 503)
COUNTERS = ("capacity", "spent", "skipped", "leased", "remaining")
RETRY_TIMEOUT_S = 90


@dataclass(frozen=True)
class Token:
    id: str
    secret: str


@dataclass(frozen=True)
class Service:
    ports: dict[str, int]
    ca_file: Path
    admin: Token
    # False if the ports are forwarded to signers that have other addresses.
    checks_hostname: bool = True


@dataclass(frozen=True)
class Reply:
    status: int
    headers: dict[str, str]
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)

    @property
    def code(self) -> str:
        is_problem = self.headers.get("content-type") == "application/problem+json"
        return str(self.parse_json().get("code")) if is_problem else ""


def derive_request_id(message: bytes) -> str:
    return "sha256:" + hashlib.sha256(message).hexdigest()


class Client:
    """Holds one connection per signer, so each thread needs its own instance."""

    def __init__(self, service: Service, history: History, timeout_s: float = 30) -> None:
        self.service = service
        self.history = history
        self.signers = list(service.ports)
        self._timeout_s = timeout_s
        self._context = ssl.create_default_context(cafile=service.ca_file)
        self._context.check_hostname = service.checks_hostname
        self._connections: dict[str, http.client.HTTPSConnection] = {}
        self._call_count = 0

    def send_request(
        self,
        signer: str,
        method: str,
        path: str,
        token: Token | None,
        body: object = None,
        headers: dict[str, str] | None = None,
    ) -> Reply:
        """Sends one request, and checks the form of an error. A `body` other than bytes is sent as JSON."""
        headers = dict(headers or {})
        if token:
            headers["Authorization"] = f"Bearer {token.secret}"
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
            headers["Content-Type"] = "application/json"
        if signer not in self._connections:
            self._connections[signer] = http.client.HTTPSConnection(
                "127.0.0.1", self.service.ports[signer], timeout=self._timeout_s, context=self._context
            )
        connection = self._connections[signer]
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            reply = Reply(response.status, {k.lower(): v for k, v in response.getheaders()}, response.read())
        except (OSError, http.client.HTTPException):
            self.close_connection(signer)
            return Reply(0, {}, b"")
        if reply.status >= 300 and (
            reply.code not in ERROR_CODES.get(reply.status, ())
            or (reply.status in (429, 503) and not reply.headers.get("retry-after", "").isdigit())
        ):
            self.history.findings.append(Finding("error-format", f"{method} {path:.80}: {reply}"))
        return reply

    def close_connection(self, signer: str) -> None:
        if connection := self._connections.pop(signer, None):
            connection.close()

    def call_admin(self, method: str, path: str, body: object = None) -> tuple[Reply, bool]:
        return self.retry_request(method, path, self.service.admin, body)

    def retry_request(self, method: str, path: str, token: Token, body: object = None) -> tuple[Reply, bool]:
        """Retries until the outcome is known. Also returns whether an attempt's outcome stayed unknown."""
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        is_ambiguous = False
        while time.monotonic() < deadline:
            reply = self.send_request(self.choose_signer(), method, path, token, body)
            if reply.status not in UNKNOWN_OUTCOME:
                return reply, is_ambiguous
            is_ambiguous = True
            time.sleep(0.1)
        raise TimeoutError(f"{method} {path} had no definite reply within {RETRY_TIMEOUT_S} s")

    def choose_signer(self) -> str:
        self._call_count += 1
        return self.signers[self._call_count % len(self.signers)]

    def get_key_status(self, name: str) -> Any:
        return self.call_admin("GET", f"/v1/keys/{name}")[0].parse_json()

    def create_key(self, name: str, **fields: object) -> None:
        start = time.monotonic()
        reply, is_ambiguous = self.call_admin("POST", "/v1/keys", {"name": name, **fields})
        if not (is_ambiguous and reply.status == 409):
            self.history.expect_equal(f"creation of key {name}", reply.status, 201)
        status = self.get_key_status(name)
        expected = {"name": name, "params": "h15w8/h15w8", "hash": "sha256", **fields}
        self.history.expect_equal(f"status of key {name}", {k: status[k] for k in expected}, expected)
        public_key = self.call_admin("GET", f"/v1/keys/{name}/public-key")[0].body
        recovery_leaves = status["recovery_leaves"] if "recovery_leaves" in fields else None
        self.history.keys[name] = Key(
            status["params"], status["hash"], public_key, status["max_rate"], status["burst"], start, recovery_leaves
        )

    def create_team(self, name: str, keys: list[str], **fields: object) -> Token:
        reply, is_ambiguous = self.call_admin("POST", "/v1/teams", {"name": name, "keys": keys, **fields})
        if not (is_ambiguous and reply.status == 409):
            self.history.expect_equal(f"creation of team {name}", reply.status, 201)
        return self.create_token(name)

    def create_token(self, team: str) -> Token:
        reply = self.call_admin("POST", f"/v1/teams/{team}/tokens")[0]
        self.history.expect_equal(f"creation of a token of team {team}", reply.status, 201)
        return Token(reply.parse_json()["id"], reply.parse_json()["token"])

    def sample_status(self, signer: str, key: str) -> StatusSample | None:
        start = time.monotonic()
        reply = self.send_request(signer, "GET", f"/v1/keys/{key}", self.service.admin)
        if reply.status != 200:
            return None
        status = reply.parse_json()
        # Release 0.4.0 has no recovery leaves.
        counters = (*(status[name] for name in COUNTERS), status.get("recovery_leaves", 0))
        sample = StatusSample(key, signer, start, time.monotonic(), status["state"], *counters)
        self.history.samples.append(sample)
        return sample

    def sign_request(self, signer: str, token: Token, request: Request, accepts_json: bool = True) -> Attempt:
        headers = {"Accept": "application/json"} if accepts_json else {}
        if request.request_id != derive_request_id(request.message):
            headers["Idempotency-Key"] = request.request_id
        start = time.monotonic()
        reply = self.send_request(signer, "POST", f"/v1/keys/{request.key}/sign", token, request.message, headers)
        if reply.status == 200 and accepts_json:
            return self._record_result(request, token, signer, start, reply.parse_json())
        signature = reply.body if reply.status == 200 else b""
        attempt = Attempt(request, token.id, signer, start, time.monotonic(), reply.status, reply.code, signature)
        self.history.attempts.append(attempt)
        return attempt

    def sign_batch(self, signer: str, token: Token, requests: list[Request]) -> list[Attempt]:
        """`requests` must share one team and one key."""
        entries = [{"request_id": r.request_id, "message": base64.b64encode(r.message).decode()} for r in requests]
        start = time.monotonic()
        reply = self.send_request(
            signer, "POST", f"/v1/keys/{requests[0].key}/sign-batch", token, {"requests": entries}
        )
        error = {"error": {"status": reply.status, "code": reply.code}}
        results = reply.parse_json()["results"] if reply.status == 200 else [error] * len(requests)
        return [
            self._record_result(r, token, signer, start, result) for r, result in zip(requests, results, strict=True)
        ]

    def _record_result(self, request: Request, token: Token, signer: str, start: float, result: Any) -> Attempt:
        end = time.monotonic()
        if "error" in result:
            attempt = Attempt(request, token.id, signer, start, end, result["error"]["status"], result["error"]["code"])
        else:
            signature = base64.b64decode(result["signature"], validate=True)
            attempt = Attempt(
                request, token.id, signer, start, end, 200, "", signature, result["leaf_index"], result["replayed"]
            )
        self.history.attempts.append(attempt)
        return attempt
