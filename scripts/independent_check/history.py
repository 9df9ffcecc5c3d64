"""The record of one scenario: what clients sent and received, and what the operator did.

All times are from `time.monotonic`.
"""

from bisect import bisect_right
from dataclasses import dataclass, field
from math import inf

# The docs let a restore void the bindings of a copy's last "0.2 s or so".
VOIDED_INTERVAL_S = 1.0


@dataclass(frozen=True)
class Request:
    team: str
    key: str
    request_id: str
    message: bytes

    @property
    def scope(self) -> tuple[str, str, str]:
        return self.team, self.key, self.request_id


@dataclass(frozen=True)
class Attempt:
    """One transmission of a request. `status` is 0 if no reply arrived."""

    request: Request
    token_id: str
    signer: str
    start: float
    end: float
    status: int
    code: str = ""
    signature: bytes = b""
    leaf_index: int | None = None
    replayed: bool | None = None


@dataclass(frozen=True)
class StatusSample:
    key: str
    start: float
    end: float
    state: str
    capacity: int
    spent: int
    skipped: int
    leased: int
    remaining: int


@dataclass(frozen=True)
class Key:
    params: str
    hash: str
    public_key: bytes
    max_rate: int
    burst: int
    creation_start: float


@dataclass
class Restriction:
    """A condition that forbids signing.

    It certainly holds from `start` to `end`, and can hold from `earliest` to `latest`.
    `kind` is `no_majority`, `sealed`, `revoked`, `frozen` or `suspended`.
    """

    kind: str
    subject: str
    earliest: float
    start: float = inf
    end: float = inf
    latest: float = inf


@dataclass(frozen=True)
class Restore:
    """At `time` no replica ran; afterwards they had the state of `copy_time` or later."""

    time: float
    copy_time: float


@dataclass(frozen=True)
class AuditBinding:
    team: str
    key: str
    request_id: str
    leaf_index: int
    digest: str
    # Whether it is among the last records before a restore.
    is_voidable: bool = field(default=False, compare=False)


@dataclass(frozen=True)
class Finding:
    rule: str
    detail: str


@dataclass
class History:
    keys: dict[str, Key] = field(default_factory=dict)
    quotas: dict[str, int] = field(default_factory=dict)
    attempts: list[Attempt] = field(default_factory=list)
    samples: list[StatusSample] = field(default_factory=list)
    restrictions: list[Restriction] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    steps: list[tuple[str, float, float]] = field(default_factory=list)
    # Both are read after every request has been settled.
    audit: list[AuditBinding] | None = None
    final_samples: dict[str, StatusSample] = field(default_factory=dict)
    # Expectations that failed while the scenario ran.
    findings: list[Finding] = field(default_factory=list)
    expectation_count: int = 0

    def expect_equal(self, description: str, actual: object, expected: object) -> None:
        self.expectation_count += 1
        if actual != expected:
            detail = f"{description}: got {actual!r:.400}, expected {expected!r:.400}"
            self.findings.append(Finding("interface", detail))

    def count_restores(self, time: float) -> int:
        return bisect_right([restore.time for restore in self.restores], time)

    def is_retained(self, earlier: Attempt | StatusSample, start: float, end: float) -> bool:
        """Whether what `earlier` saw must be in the ledger that served from `start` to `end`."""
        branch = self.count_restores(end)
        earlier_branch = self.count_restores(earlier.end)
        if (self.count_restores(start), self.count_restores(earlier.start)) != (branch, earlier_branch):
            return False
        cutoff = inf
        while branch > earlier_branch:
            copy_time = self.restores[branch - 1].copy_time
            branch, cutoff = self.count_restores(copy_time), copy_time - VOIDED_INTERVAL_S
        return branch == earlier_branch and earlier.end < cutoff
