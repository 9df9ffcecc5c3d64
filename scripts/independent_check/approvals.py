"""Approvals and a key's retirement under faults, and after restores of data that lacks them."""

import hashlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from math import inf

from client import Client, Token
from cluster import Cluster, wait_until
from faults import record_step
from features import record_checks, run_common_faults
from history import Attempt, Finding, Request, Restriction
from restores import Restores, take_copy
from workload import Workload

GUARDED_KEY = "guarded"
RETIRED_KEY = "retired"


@dataclass(frozen=True)
class Approval:
    """The vote of the second person was sent at `start`, and answered at `end`."""

    start: float
    end: float


def check_approvals(approvals: dict[bytes, Approval], attempts: list[Attempt], ended_at: float) -> Iterator[Finding]:
    """`approvals` has the approved messages. A restore at `ended_at` has ended every approval."""
    request_ids: dict[bytes, set[str]] = {}
    for attempt in attempts:
        request = attempt.request
        if attempt.status == 200:
            request_ids.setdefault(request.message, set()).add(request.request_id)
            if request.message not in approvals or attempt.end < approvals[request.message].start:
                yield Finding("approval-missing", f"request {request.request_id} was signed at {attempt.end:.3f}")
    for message, signed_ids in request_ids.items():
        if len(signed_ids) > 1:
            yield Finding("approval-reused", f"message {message.hex()} was signed for requests {signed_ids}")
    for attempt in attempts:
        message = attempt.request.message
        is_unused = message in approvals and message not in request_ids
        if is_unused and attempt.status == 409 and approvals[message].end < attempt.start and attempt.end < ended_at:
            yield Finding("approval-ignored", f"request {attempt.request.request_id} was refused at {attempt.end:.3f}")


class Approvals:
    def __init__(self, workload: Workload) -> None:
        self.workload, self.history = workload, workload.history
        workload.client.create_key(GUARDED_KEY, params="h10w2/h5w2", max_rate=100)
        workload.tokens["release"] = workload.client.create_team("release", [GUARDED_KEY])
        workload.client.create_team("security", [])
        self.approvals: dict[bytes, Approval] = {}
        # The first person has two tokens, which must count as one vote.
        self.approvers = [self.create_approver(owner) for owner in ("alice@test", "ALICE@test", "bob@test")]
        self.requests_stop = threading.Event()
        self.requests_stopped = threading.Event()

    def create_approver(self, owner: str) -> Token:
        words = ("cluster", "admin-token", "create", "--role", "approver", "--owner", owner)
        return Token(owner, self.workload.cluster.run_operator_command(0, *words).stdout.strip())

    def sign_concurrently(self, client: Client, message: bytes) -> list[Attempt]:
        """Each signer gets another request ID."""
        requests = [Request("release", GUARDED_KEY, f"{s}-{time.monotonic_ns()}", message) for s in client.signers]
        tokens = [self.workload.tokens["release"]] * len(requests)
        with ThreadPoolExecutor(len(requests)) as pool:
            return list(pool.map(client.sign_request, client.signers, tokens, requests))

    def request_approval(self, client: Client, message: bytes, is_rejected: bool) -> None:
        body = {"key": GUARDED_KEY, "messages": [{"digest": hashlib.sha256(message).hexdigest()}]}
        reply = client.retry_request("POST", "/v1/approvals", self.workload.tokens["release"], body)[0]
        path = f"/v1/approvals/{reply.parse_json()['id']}"
        for token in self.approvers[:2]:
            client.retry_request("POST", f"{path}/approve", token)
        self.sign_concurrently(client, message)
        if is_rejected:
            client.retry_request("POST", f"{path}/reject", self.approvers[0])
        start = time.monotonic()
        reply = client.retry_request("POST", f"{path}/approve", self.approvers[2])[0]
        if not is_rejected:
            self.history.expect_equal("state after the second vote", reply.parse_json().get("state"), "approved")
            self.approvals[message] = Approval(start, time.monotonic())

    def request_approvals(self, client: Client, generator: random.Random) -> None:
        try:
            while not self.requests_stop.wait(0.05):
                message = generator.randbytes(16)
                self.request_approval(client, message, generator.random() < 0.25)
                for _ in range(2):
                    self.sign_concurrently(client, message)
        finally:
            self.requests_stopped.set()

    def start_requests(self) -> None:
        """`GUARDED_KEY` requires two approvals from now on."""
        self.history.restrictions.append(Restriction("approvals", GUARDED_KEY, time.monotonic()))
        options = ("--require-approvals", 2, "--approver-team", "security")
        self.workload.cluster.run_command(0, "key", "update", GUARDED_KEY, *options)
        self.workload.start_thread(self.request_approvals, 3)

    def stop_requests(self) -> None:
        self.requests_stop.set()
        self.requests_stopped.wait()

    def retire_key(self) -> None:
        client, start = self.workload.client, time.monotonic()
        self.workload.cluster.run_command(0, "key", "retire", RETIRED_KEY, "--after", "2s")
        self.history.restrictions += [
            Restriction(kind, RETIRED_KEY, start, time.monotonic()) for kind in ("frozen", "retired")
        ]
        wait_until("retirement", lambda: client.get_key_status(RETIRED_KEY).get("retired"))

    def expect_retirement(self) -> None:
        cluster, request = self.workload.cluster, Request("admin", RETIRED_KEY, f"new-{time.monotonic_ns()}", b"new")
        cluster.run_command(1, "key", "unfreeze", RETIRED_KEY)
        cluster.run_command(1, "key", "retire", RETIRED_KEY, "--cancel")
        self.workload.settle_batch([request])
        attempt = next(a for a in reversed(self.history.attempts) if a.request == request)
        self.history.expect_equal("new request for a retired key", attempt.code, "key_retired")

    def check_attempts(self) -> None:
        attempts = [attempt for attempt in self.history.attempts if attempt.request.key == GUARDED_KEY]
        approvals, ended_at = self.approvals, min((restore.time for restore in self.history.restores), default=inf)
        signed = next(attempt for attempt in attempts if attempt.status == 200)
        message = signed.request.message
        second = replace(signed, request=replace(signed.request, request_id="control"))
        controls = [
            ("approval-missing", check_approvals(approvals | {message: Approval(inf, inf)}, attempts, ended_at)),
            ("approval-reused", check_approvals(approvals, [*attempts, second], ended_at)),
            ("approval-ignored", check_approvals(approvals, [replace(signed, status=409)], ended_at)),
        ]
        record_checks(self.history, check_approvals(approvals, attempts, ended_at), controls)


def run_approvals(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)
    client, restores = workload.client, Restores(cluster, workload, generator, False)
    client.create_key(RETIRED_KEY, params="h10w2/h5w2", max_rate=100)
    workload.key_weights[RETIRED_KEY] = 10
    approvals = Approvals(workload)
    workload.start_traffic()
    unprotected = restores.take_backup_and_revoke()
    approvals.start_requests()
    run_common_faults(workload, generator)
    approvals.stop_requests()

    approvals.request_approval(client, b"used", False)
    approved = take_copy(cluster, "approved")
    approvals.sign_concurrently(client, b"used")
    approvals.retire_key()
    approvals.expect_retirement()
    for name, restore in (
        ("disks with an unused approval", partial(restores.restore_everything, approved)),
        ("a backup from before the requirement", partial(restores.restore_backup, unprotected)),
    ):
        with record_step(cluster.history, f"restore of {name}"):
            restore()
            for message in (b"used", b"unapproved"):
                approvals.sign_concurrently(client, message)
            approvals.expect_retirement()
    workload.settle_requests()
    approvals.check_attempts()
