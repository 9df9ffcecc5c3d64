"""The record of one scenario: what clients sent and received, and what the operator did.

All times are from `time.monotonic`.
"""

from bisect import bisect_right
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf

# How long after a reply the leader may still not know that its entry is committed.
COMMIT_LAG_S = 0.25
LEDGER_STOPS = ("no_majority", "no_stores", "sealed")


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
    signer: str
    start: float
    end: float
    state: str
    capacity: int
    spent: int
    skipped: int
    leased: int
    remaining: int
    # Part of `leased`.
    recovery_leaves: int


@dataclass(frozen=True)
class Key:
    params: str
    hash: str
    public_key: bytes
    max_rate: int
    burst: int
    creation_start: float
    # The field of the key's creation, if it had one.
    recovery_leaves: int | None


@dataclass
class Restriction:
    """A condition that forbids signing.

    It certainly holds from `start` to `end`, and can hold from `earliest` to `latest`.
    `kind` is `revoked`, `frozen`, `retired`, `approvals`, `suspended`, or one of `LEDGER_STOPS`,
    whose `subject` is a prefix of signers' names.
    """

    kind: str
    subject: str
    earliest: float
    start: float = inf
    end: float = inf
    latest: float = inf


@dataclass(frozen=True)
class Restore:
    """At `time` no replica ran; afterwards they had the state of `copy_time` or later.

    A restore drops the entries that it does not know to be committed, and keeps all that were answered before `kept_until`.
    """

    time: float
    copy_time: float
    kept_until: float
    # The one in which the ledger goes on.
    generation: int = 0


@dataclass(frozen=True)
class LivenessInterval:
    """From `start` to `end` a connected majority had working stores, so signing may pause only briefly."""

    name: str
    start: float
    end: float


@dataclass(frozen=True)
class AuditBinding:
    team: str
    key: str
    request_id: str
    leaf_index: int
    digest: str


@dataclass(frozen=True)
class LoadPhase:
    """An interval of an overload scenario. `kind` selects its limits in `overload.LIMITS`."""

    kind: str
    name: str
    start: float
    end: float


@dataclass(frozen=True)
class Finding:
    rule: str
    detail: str
    # When a client saw the violation, if the rule knows.
    time: float = inf


@dataclass
class History:
    keys: dict[str, Key] = field(default_factory=dict)
    quotas: dict[str, int] = field(default_factory=dict)
    attempts: list[Attempt] = field(default_factory=list)
    samples: list[StatusSample] = field(default_factory=list)
    restrictions: list[Restriction] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    liveness_intervals: list[LivenessInterval] = field(default_factory=list)
    steps: list[tuple[str, float, float]] = field(default_factory=list)
    load_phases: list[LoadPhase] = field(default_factory=list)
    # Both are read after every request has been settled.
    audit: list[AuditBinding] | None = None
    final_samples: dict[str, StatusSample] = field(default_factory=dict)
    # Expectations that failed while the scenario ran.
    findings: list[Finding] = field(default_factory=list)
    expectation_count: int = 0
    # How often a scenario showed that one of its own rules can fail.
    control_count: int = 0

    def expect_equal(self, description: str, actual: object, expected: object) -> None:
        self.expectation_count += 1
        if actual != expected:
            detail = f"{description}: got {actual!r:.400}, expected {expected!r:.400}"
            self.findings.append(Finding("interface", detail))

    def add_restore(self, time: float, copy_time: float, is_backup: bool, starts_generation: bool = False) -> None:
        """A backup holds only committed entries. A disk knows an entry to be committed from a later one that it holds."""
        kept_until = copy_time
        if not is_backup:
            starts = (a.start for a in self.attempts if a.status == 200 and a.end < copy_time)
            kept_until = max(starts, default=-inf) - COMMIT_LAG_S
        self.restores.append(Restore(time, copy_time, kept_until, self.get_generation() + starts_generation))

    def get_generation(self, time: float = inf) -> int:
        return max((restore.generation for restore in self.restores if restore.time <= time), default=0)

    def find_longest_gap(self, start: float, end: float) -> float:
        """Returns the longest time from `start` to `end` in which no client received a signature."""
        times = [start, *sorted(a.end for a in self.attempts if a.status == 200 and start < a.end < end), end]
        return max(later - earlier for earlier, later in pairwise(times))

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
            restore = self.restores[branch - 1]
            branch, cutoff = self.count_restores(restore.copy_time), restore.kept_until
        return branch == earlier_branch and earlier.end < cutoff
