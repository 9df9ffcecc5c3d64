"""Uneven traffic with retries, conflicts, batches, status reads and admin changes."""

import itertools
import json
import random
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable
from math import inf

from client import UNKNOWN_OUTCOME, Client, Token, derive_request_id
from cluster import Cluster, wait_until
from history import AuditBinding, Finding, Request, Restriction

# Fields and share of the traffic. Lower trees of 32 leaves put many tree boundaries into each fault.
KEYS: dict[str, tuple[dict[str, object], int]] = {
    "hot": ({"params": "h10w4/h5w2", "max_rate": 60}, 40),
    "default": ({}, 10),
    "short": ({"params": "h10w2/h10w4", "hash": "sha256-192", "max_rate": 200}, 10),
    "shake": ({"params": "h10w1/h5w4", "hash": "shake256", "max_rate": 20}, 4),
    "shake-short": ({"params": "h10w4", "hash": "shake256-192"}, 2),
    # `_saturate_key` keeps this one at its ceiling, where a restore's skip has the least slack.
    "paced": ({"params": "h15w2", "hash": "sha256-192", "max_rate": 40}, 1),
}
TEAM_WEIGHTS = {"large": 12, "small": 3, "limited": 2, "admin": 1}
LEAF_QUOTA = 300
BINDING_FIELDS = ("team", "key", "request_id", "leaf_index", "digest")
# Most clients give up during a long fault; the others wait for replies that a pause delayed.
CLIENT_TIMEOUTS_S = (0.5, 0.5, 1, 1, 2, 2, 3, 6, 20, 20)


def export_audit_bindings(cluster: Cluster) -> list[AuditBinding]:
    head = json.loads(cluster.run_command(0, "--json", "audit", "export", "--output", "audit.jsonl").stdout)
    cluster.run_command(0, "audit", "verify", "audit.jsonl", "--expected-hash", head["hash"])
    records = map(json.loads, (cluster.directory / "audit.jsonl").read_text().splitlines())
    bindings = (record["binding"] for record in records if "binding" in record)
    return [AuditBinding(**{name: binding[name] for name in BINDING_FIELDS}) for binding in bindings]


class Workload:
    def __init__(self, cluster: Cluster, seed: int, key_fields: dict[str, dict[str, object]] | None = None) -> None:
        """`key_fields` replaces fields of `KEYS`, by key name."""
        self.cluster = cluster
        self.history = cluster.history
        self.client = Client(cluster.service, self.history)
        # The signers that the traffic goes to.
        self.service = cluster.service
        self.tokens = {"admin": cluster.service.admin}
        self.key_weights = {name: weight for name, (_, weight) in KEYS.items()}
        # Further tokens of the team `large`, most of them revoked.
        self.extra_tokens: list[Token] = []
        self._seed = seed
        self._sent: list[Request] = []
        self._stopping = cluster.traffic_stop
        self._threads: list[threading.Thread] = []
        for name, (fields, _) in KEYS.items():
            self.client.create_key(name, **fields | (key_fields or {}).get(name, {}))
        self.tokens["large"] = self.client.create_team("large", list(KEYS))
        self.tokens["small"] = self.client.create_team("small", list(KEYS))
        self.tokens["limited"] = self.client.create_team("limited", list(KEYS), leaf_quota=LEAF_QUOTA)
        self.history.quotas["limited"] = LEAF_QUOTA

    def switch_cluster(self, cluster: Cluster) -> None:
        """Sends probes, admin calls and the final retries to `cluster`."""
        self.cluster, self.client = cluster, Client(cluster.service, self.history)

    def start_traffic(self) -> None:
        for timeout_s in CLIENT_TIMEOUTS_S:
            self.start_thread(self._send_requests, timeout_s)
        for timeout_s in (1, 20):
            self.start_thread(self.sample_statuses, timeout_s)
        self.start_thread(self._saturate_key, 3)

    def start_admin_changes(self) -> None:
        """Not for scenarios with restores, which undo such changes."""
        for task in (self._revoke_tokens, self._freeze_keys, self._exhaust_keys):
            self.start_thread(task, 8)
        self.start_thread(self.create_tokens, 0.2)

    def create_tokens(self, client: Client, generator: random.Random) -> None:
        """However many attempts carry one secret, they must create one token, which that secret authenticates."""
        retry_client = Client(self.cluster.service, self.history, 8)
        retry_client.call_admin("POST", "/v1/teams", {"name": "tokens"})
        path, secrets = "/v1/teams/tokens/tokens", []
        while not self._stopping.wait(0.5):
            secrets.append(generator.randbytes(32).hex())
            body = {"secret": secrets[-1]}
            status = client.send_request(client.choose_signer(), "POST", path, client.service.admin, body).status
            reply = retry_client.call_admin("POST", path, body)[0]
            if status not in UNKNOWN_OUTCOME:
                self.history.expect_equal("token creation and its retry", (status, reply.status), (201, 409))
            elif reply.status != 409:
                self.history.expect_equal("retry of a token creation", reply.status, 201)
        token_count = len(retry_client.call_admin("GET", path)[0].parse_json()["tokens"])
        self.history.expect_equal("tokens of the team `tokens`", token_count, len(secrets))
        for secret in secrets:
            token = Token("", f"leafsign_{secret}")
            reply = retry_client.send_request(client.choose_signer(), "GET", "/v1/keys", token)
            self.history.expect_equal("listing keys with a token from a chosen secret", reply.status, 200)

    def revoke_token(self, client: Client, token: Token) -> None:
        restriction = Restriction("revoked", token.id, time.monotonic())
        self.history.restrictions.append(restriction)
        reply, is_ambiguous = client.call_admin("DELETE", f"/v1/teams/large/tokens/{token.id}")
        restriction.start = time.monotonic()
        if not (is_ambiguous and reply.status == 404):
            self.history.expect_equal("token revocation", reply.status, 204)

    def wait_until_signing(self) -> None:
        """Waits for a new signature from every signer."""
        for signer in self.client.signers:
            self.wait_for_signature(signer)

    def wait_for_signature(self, signer: str) -> None:
        request = Request("admin", "default", f"probe-{time.monotonic_ns()}", b"probe")
        wait_until(
            f"signature from {signer}",
            lambda: self.client.sign_request(signer, self.tokens["admin"], request).signature,
        )

    def stop_traffic(self) -> None:
        self._stopping.set()
        for thread in self._threads:
            thread.join()

    def settle_requests(self) -> None:
        """Retries every request of the run to a known outcome, then reads the counters and the audit log."""
        self.stop_traffic()
        refused = {attempt.request for attempt in self.history.attempts}
        refused -= {a.request for a in self.history.attempts if a.status == 200 or a.status in UNKNOWN_OUTCOME}
        groups: dict[tuple[str, str], list[Request]] = defaultdict(list)
        for request in dict.fromkeys(attempt.request for attempt in self.history.attempts):
            # Refused requests are left alone, so that a leaf which one of them spent shows in the counters.
            if request not in refused:
                groups[request.team, request.key].append(request)
        for requests in groups.values():
            for offset in range(0, len(requests), 500):
                self.settle_batch(requests[offset : offset + 500])
        for key in self.history.keys:
            for signer in self.client.signers:
                if sample := self.client.sample_status(signer, key):
                    self.history.final_samples[key] = sample
        self.history.audit = export_audit_bindings(self.cluster)

    def settle_batch(self, requests: list[Request]) -> None:
        def retry_requests() -> bool:
            attempts = self.client.sign_batch(self.client.choose_signer(), self.tokens[requests[0].team], requests)
            requests[:] = [attempt.request for attempt in attempts if attempt.status in UNKNOWN_OUTCOME]
            return not requests

        wait_until(f"known outcome of a batch for key {requests[0].key}", retry_requests)

    def start_thread(self, task: Callable[[Client, random.Random], None], timeout_s: float) -> None:
        generator = random.Random(f"{self._seed}-{len(self._threads)}")

        def run_task() -> None:
            try:
                task(Client(self.service, self.history, timeout_s), generator)
            except Exception:  # noqa: BLE001
                self.history.findings.append(Finding("aborted", traceback.format_exc()))

        self._threads.append(threading.Thread(target=run_task, daemon=True))
        self._threads[-1].start()

    def _create_request(self, generator: random.Random, team: str, key: str) -> Request:
        length = generator.choices((0, 32, 1000, 20_000, 300_000), (10, 900, 80, 8, 2))[0]
        message = generator.randbytes(length)
        request_id = derive_request_id(message) if generator.random() < 0.2 else generator.randbytes(8).hex()
        return Request(team, key, request_id, message)

    def _choose_request(self, generator: random.Random) -> Request:
        team = generator.choices(list(TEAM_WEIGHTS), list(TEAM_WEIGHTS.values()))[0]
        weights = dict(self.key_weights)
        key = generator.choices(list(weights), list(weights.values()))[0]
        draw = generator.random()
        if draw < 0.6 or not self._sent:
            request = self._create_request(generator, team if key in KEYS else "admin", key)
            # It is listed before it is sent, so that other threads race with its first attempt.
            self._sent.append(request)
            return request
        earlier = generator.choice(self._sent[-generator.choice((1, 10, 200, len(self._sent))) :])
        if draw < 0.9:
            return earlier
        if draw < 0.96:
            return Request(earlier.team, earlier.key, earlier.request_id, generator.randbytes(32))
        # The same ID in another scope is another request.
        return Request(team if key in KEYS else "admin", key, earlier.request_id, earlier.message)

    def _send_requests(self, client: Client, generator: random.Random) -> None:
        while not self._stopping.wait(generator.expovariate(1 / 0.08)):
            request = self._choose_request(generator)
            token = self.tokens[request.team]
            if request.team == "large" and self.extra_tokens and generator.random() < 0.25:
                token = generator.choice(self.extra_tokens[-generator.choice((1, 2, 100)) :])
            if generator.random() < 0.05:
                batch = [
                    self._create_request(generator, request.team, request.key) for _ in range(generator.randint(1, 12))
                ]
                conflict = Request(*batch[0].scope, b"conflict")
                client.sign_batch(generator.choice(client.signers), token, [request, *batch, batch[-1], conflict])
                continue
            for signer in generator.sample(client.signers, 2):
                if client.sign_request(signer, token, request, generator.random() < 0.7).status not in UNKNOWN_OUTCOME:
                    break

    def sample_statuses(self, client: Client, generator: random.Random) -> None:
        while not self._stopping.wait(0.05):
            client.sample_status(generator.choice(client.signers), generator.choice(list(self.key_weights)))

    def _saturate_key(self, client: Client, generator: random.Random) -> None:
        batch_size = 400
        while not self._stopping.wait(0.3):
            batch = [Request("admin", "paced", generator.randbytes(8).hex(), b"paced") for _ in range(batch_size)]
            attempts = client.sign_batch(generator.choice(client.signers), self.tokens["admin"], batch)
            batch_size = 400 if attempts[-1].status == 200 else 20

    def _revoke_tokens(self, client: Client, generator: random.Random) -> None:
        while not self._stopping.is_set():
            self.extra_tokens.append(client.create_token("large"))
            self._stopping.wait(generator.uniform(0.5, 2))
            self.revoke_token(client, self.extra_tokens[-1])
            for signer in client.signers:
                client.sign_request(signer, self.extra_tokens[-1], self._create_request(generator, "large", "hot"))

    def _freeze_keys(self, client: Client, generator: random.Random) -> None:
        """Freezes each key once: an attempt with an unknown outcome can take effect at any later time."""
        for key in (f"frozen-{index}" for index in itertools.count()):
            client.create_key(key, params="h5w2/h5w2")
            self.key_weights[key] = 8
            self._stopping.wait(generator.uniform(0.5, 2))
            restriction = Restriction("frozen", key, time.monotonic())
            self.history.restrictions.append(restriction)
            reply, is_ambiguous = client.call_admin("POST", f"/v1/keys/{key}/freeze")
            restriction.start = time.monotonic()
            self.history.expect_equal(f"state of {key} after its freeze", reply.parse_json().get("state"), "frozen")
            self._stopping.wait(generator.uniform(1, 4))
            restriction.end = time.monotonic()
            self.history.expect_equal(
                f"unfreeze of {key}", client.call_admin("POST", f"/v1/keys/{key}/unfreeze")[0].status, 200
            )
            restriction.latest = inf if is_ambiguous else time.monotonic()
            if self._stopping.wait(1):
                return
            del self.key_weights[key]

    def _exhaust_keys(self, client: Client, generator: random.Random) -> None:
        for index in itertools.count():
            key = f"tiny-{index}"
            params, batch_size = ("h5w2/h5w1", 25) if index % 8 == 3 else ("h5w8", 1)
            client.create_key(key, params=params)
            self.key_weights[key] = 3
            is_exhausted = False
            while not is_exhausted:
                if self._stopping.wait(0.1):
                    return
                batch = [Request("admin", key, generator.randbytes(8).hex(), b"tiny") for _ in range(batch_size)]
                attempts = client.sign_batch(generator.choice(client.signers), self.tokens["admin"], batch)
                is_exhausted = any(attempt.status == 410 for attempt in attempts)
            del self.key_weights[key]
