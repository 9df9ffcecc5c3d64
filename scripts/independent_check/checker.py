"""Checks a history against the promises. Signatures are parsed and verified by pyhsslms."""

import hashlib
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cache
from math import inf

import pyhsslms

from client import ERROR_CODES, UNKNOWN_OUTCOME
from history import LEDGER_STOPS, Attempt, AuditBinding, Finding, History, Key, Request, StatusSample

# RFC 8554 section 4.1 and 5.1, RFC 9858 section 4: type codes follow this order.
HASH_FAMILIES = ("sha256", "sha256-192", "shake256", "shake256-192")
# A reserve is at most this fraction of a key, plus what waiting requests need.
RESERVE_DIVISOR = 256
# How long a request can wait in the service after its client has given up.
MAX_WAIT_S = 5
# Under any fault that leaves a connected majority with working stores.
MAX_PAUSE_S = 3


@dataclass(frozen=True)
class ParsedSignature:
    leaf_index: int
    # Per level: the tree's identifier, the leaf, and a hash of the message and its one-time signature.
    leaf_uses: tuple[tuple[bytes, int, bytes], ...]


def check_history(history: History) -> list[Finding]:
    checker = Checker(history)
    return [
        *history.findings,
        *checker.check_signatures(),
        *checker.check_sectors(),
        *checker.check_retries(),
        *checker.check_counters(),
        *checker.check_restrictions(),
        *checker.check_refusals(),
        *checker.check_audit(),
        *checker.check_liveness(),
    ]


def parse_levels(params: str) -> list[tuple[int, int]]:
    return [(int(height), int(width)) for height, width in re.findall(r"h(\d+)w(\d)", params)]


def compute_capacity(key: Key) -> int:
    return 1 << sum(height for height, _ in parse_levels(key.params))


@cache
def compute_sector(key: Key, step: int) -> range:
    """Returns the leaves of the generation that is `step` after the one that created `key`, as the manual states them."""
    capacity, levels = compute_capacity(key), parse_levels(key.params)
    if step == 0:
        default_count = capacity // 8 if capacity >= 1024 else 0
        return range(capacity - (default_count if key.recovery_leaves is None else key.recovery_leaves))
    start, unit = compute_sector(key, step - 1).stop, 1 << levels[1][0] if len(levels) == 2 else 1
    return range(start, start + ((capacity - start) // unit + 1) // 2 * unit)


@cache
def verify_level(public_key: bytes, message: bytes, signature: bytes) -> bool:
    return bool(pyhsslms.LmsPublicKey.deserialize(public_key).verify(message, signature))


@cache
def verify_signature(key: Key, message: bytes, signature: bytes) -> ParsedSignature | None:
    """Returns None unless `signature` is valid and has the parameters that `key` was created with."""
    levels = parse_levels(key.params)
    try:
        parsed = pyhsslms.HssSignature.deserialize(signature)
    except ValueError:
        return None
    if not parsed.levels == len(levels) == int.from_bytes(key.public_key[:4]):
        return None
    public_keys = [key.public_key[4:], *(public_key.serialize() for public_key in parsed.pub)]
    family = HASH_FAMILIES.index(key.hash)
    leaf_index, leaf_uses = 0, []
    for (height, width), public_key, signed, level in zip(
        levels, public_keys, [*public_keys[1:], message], [*parsed.sig, parsed.lms_sig], strict=True
    ):
        type_codes = (4 + 5 * family + height // 5).to_bytes(4) + (4 * family + width.bit_length()).to_bytes(4)
        if public_key[:8] != type_codes or not verify_level(public_key, signed, level.serialize()):
            return None
        leaf_index = leaf_index << height | level.q
        leaf_uses.append((public_key[8:24], level.q, hashlib.sha256(level.serialize() + signed).digest()))
    return ParsedSignature(leaf_index, tuple(leaf_uses))


def describe_attempt(attempt: Attempt) -> str:
    return (
        f"{'/'.join(attempt.request.scope)} at {attempt.signer}, {attempt.start:.3f} to {attempt.end:.3f}: "
        f"{attempt.status} {attempt.code} leaf_index={attempt.leaf_index}"
    )


class Checker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.by_scope: dict[tuple[str, str, str], list[Attempt]] = defaultdict(list)
        self.by_key: dict[str, list[Attempt]] = defaultdict(list)
        self.signed: list[tuple[Attempt, ParsedSignature]] = []
        self.invalid: list[Attempt] = []
        # Per key and leaf, the attempt that returned it first.
        self.first_returns: dict[str, dict[int, Attempt]] = defaultdict(dict)
        # Per request, the start of its first attempt that can have spent a leaf.
        self.first_starts: dict[Request, float] = {}
        for attempt in sorted(history.attempts, key=lambda attempt: attempt.end):
            request = attempt.request
            self.by_scope[request.scope].append(attempt)
            self.by_key[request.key].append(attempt)
            if attempt.status == 200 or attempt.status in UNKNOWN_OUTCOME:
                self.first_starts[request] = min(attempt.start, self.first_starts.get(request, inf))
            if attempt.status != 200:
                continue
            if parsed := verify_signature(history.keys[request.key], request.message, attempt.signature):
                self.signed.append((attempt, parsed))
                self.first_returns[request.key].setdefault(parsed.leaf_index, attempt)
            else:
                self.invalid.append(attempt)

    def check_signatures(self) -> Iterator[Finding]:
        for attempt in self.invalid:
            yield Finding("P2-invalid", describe_attempt(attempt))
        uses: dict[tuple[bytes, int], tuple[bytes, Attempt]] = {}
        reused_leaves: set[tuple[bytes, int]] = set()
        for attempt, parsed in self.signed:
            if attempt.leaf_index not in (None, parsed.leaf_index):
                yield Finding("leaf-index", f"{describe_attempt(attempt)}, but the signature has {parsed.leaf_index}")
            for level, (tree, leaf, content) in enumerate(parsed.leaf_uses):
                first_content, first = uses.setdefault((tree, leaf), (content, attempt))
                if content != first_content and (tree, leaf) not in reused_leaves:
                    reused_leaves.add((tree, leaf))
                    detail = f"level {level}: {describe_attempt(first)}; {describe_attempt(attempt)}"
                    yield Finding("P1-reuse", detail, attempt.end)
            key = self.history.keys[attempt.request.key]
            ceiling = key.burst + key.max_rate * (attempt.end - key.creation_start)
            if parsed.leaf_index > ceiling and self.history.count_restores(attempt.end) == 0:
                yield Finding("pacing", f"{describe_attempt(attempt)}, above the ceiling {ceiling:.0f}")

    def check_sectors(self) -> Iterator[Finding]:
        """A leaf belongs to a generation that ran between its request's first attempt and the reply."""
        get_generation = self.history.get_generation
        # Without a later generation, an earlier release may have used the whole key.
        for attempt, parsed in self.signed if get_generation() else ():
            generations = range(get_generation(self.first_starts[attempt.request]), get_generation(attempt.end) + 1)
            if not any(parsed.leaf_index in self._get_sector(attempt.request.key, g) for g in generations):
                yield Finding("P1-sector", f"{describe_attempt(attempt)}, outside the sectors of {generations}")

    def check_retries(self) -> Iterator[Finding]:
        is_retained = self.history.is_retained
        for attempts in self.by_scope.values():
            successes = [attempt for attempt in attempts if attempt.status == 200]
            for later in attempts:
                for earlier in successes:
                    if earlier is later or not is_retained(earlier, later.start, later.end):
                        continue
                    if rule := self._compare_retry(earlier, later):
                        yield Finding(rule, f"{describe_attempt(earlier)}; {describe_attempt(later)}")
                        break

    def check_counters(self) -> Iterator[Finding]:
        by_key: dict[str, list[StatusSample]] = defaultdict(list)
        for sample in sorted(self.history.samples, key=lambda sample: sample.end):
            by_key[sample.key].append(sample)
        scope_starts: dict[str, dict[tuple[str, str, str], float]] = defaultdict(dict)
        signed_requests = {attempt.request for attempt, _ in self.signed}
        for request, start in self.first_starts.items():
            if request in signed_requests or self._is_incomplete():
                scope_starts[request.key][request.scope] = min(start, scope_starts[request.key].get(request.scope, inf))
        for key, samples in by_key.items():
            yield from self._check_key_counters(key, samples, sorted(scope_starts[key].values()))

    def check_restrictions(self) -> Iterator[Finding]:
        for restriction in self.history.restrictions:
            kind, subject = restriction.kind, restriction.subject
            stops_ledger = kind in LEDGER_STOPS
            for attempt, _ in self.signed:
                if (
                    restriction.start < attempt.start
                    and attempt.end < restriction.end
                    and (
                        (stops_ledger and attempt.signer.startswith(subject))
                        or (kind == "revoked" and attempt.token_id == subject)
                        or (kind == "suspended" and attempt.request.team != "admin")
                        or (
                            kind == "frozen"
                            and attempt.request.key == subject
                            and self._is_new(attempt, restriction.start)
                        )
                    )
                ):
                    yield Finding(
                        "P5-signed" if stops_ledger else kind, f"{describe_attempt(attempt)} in {restriction}"
                    )
            for sample in self.history.samples if stops_ledger else ():
                if (
                    restriction.start < sample.start
                    and sample.end < restriction.end
                    and sample.signer.startswith(subject)
                ):
                    yield Finding("P4-unconfirmed", f"{sample} in {restriction}")

    def check_refusals(self) -> Iterator[Finding]:
        team_counts = Counter(a.request.team for leaves in self.first_returns.values() for a in leaves.values())
        for team, quota in self.history.quotas.items():
            if team_counts[team] > quota and not self.history.restores:
                yield Finding("quota", f"team {team} has {team_counts[team]} signatures with leaf_quota {quota}")
        for attempt in self.history.attempts:
            if attempt.status not in (0, 200) and not self._has_cause(attempt, team_counts):
                yield Finding("refusal-without-cause", describe_attempt(attempt))

    def check_audit(self) -> Iterator[Finding]:
        if self.history.audit is None:
            return
        bindings = [binding for binding in self.history.audit if binding.key in self.history.keys]
        for (key, leaf_index), count in Counter((b.key, b.leaf_index) for b in bindings).items():
            if count > 1:
                yield Finding("audit-reuse", f"key {key} has {count} records for leaf {leaf_index}")
        digests = {request: hashlib.sha256(request.message).hexdigest() for request in self.first_starts}
        possible = {(*request.scope, digest) for request, digest in digests.items()}
        for binding in bindings:
            if (binding.team, binding.key, binding.request_id, binding.digest) not in possible:
                yield Finding("refusal-spent", f"{binding} matches no request that was not refused")
        recorded = set(bindings)
        for attempt, parsed in self.signed:
            binding = AuditBinding(*attempt.request.scope, parsed.leaf_index, digests[attempt.request])
            if binding not in recorded and self.history.is_retained(attempt, inf, inf):
                yield Finding("P2-unrecorded", describe_attempt(attempt))
        last_bindings = {(b.team, b.key, b.request_id): b for b in bindings}
        rebound = [b for b in bindings if b is not last_bindings[b.team, b.key, b.request_id]]
        yield from (Finding("P3-rebound", str(binding)) for binding in rebound)
        for key in self.history.keys:
            request_count = sum(b.key == key for b in last_bindings.values())
            sample, signature_count = self.history.final_samples.get(key), len(self.first_returns[key])
            if not (
                sample and sample.spent == request_count and (self.history.restores or sample.spent == signature_count)
            ):
                yield Finding("P4-final", f"{sample}: {request_count} recorded requests, {signature_count} signatures")

    def check_liveness(self) -> Iterator[Finding]:
        for interval in self.history.liveness_intervals:
            if (gap := self.history.find_longest_gap(interval.start, interval.end)) > MAX_PAUSE_S:
                yield Finding("pause", f"no signature for {gap:.1f} s in {interval}")

    @staticmethod
    def _compare_retry(earlier: Attempt, later: Attempt) -> str | None:
        is_same = earlier.request == later.request
        is_after = earlier.end < later.start
        if later.status == 200:
            if not is_same or later.signature != earlier.signature:
                return "P3-different"
            if later.replayed is False and (is_after or earlier.replayed is False):
                return "P3-replayed-flag"
        elif is_after and (later.status in (409, 410, 429) or (later.status == 422 and is_same)):
            return "P3-refused"
        return None

    def _check_key_counters(self, key: str, samples: list[StatusSample], starts: list[float]) -> Iterator[Finding]:
        returns = list(self.first_returns[key].values())
        return_ends = [attempt.end for attempt in returns]
        sample_ends = [sample.end for sample in samples]
        for sample in samples:
            counters = (sample.spent, sample.skipped, sample.leased, sample.remaining)
            if min(*counters, sample.leased - sample.recovery_leaves) < 0 or not sum(
                counters
            ) == sample.capacity == compute_capacity(self.history.keys[key]):
                yield Finding("P4-sum", str(sample))
            usable_count = sample.leased - sample.recovery_leaves + sample.remaining
            if sample.state != "frozen" and (sample.state == "exhausted") != (usable_count == 0):
                yield Finding("P4-state", str(sample))
            # Leaves of lost histories count too: they are spent or skipped, never available.
            return_count = bisect_left(return_ends, sample.start)
            if sample.spent + sample.skipped < return_count:
                yield Finding("P4-overstated", f"{sample} after {return_count} signatures")
            if self.history.count_restores(sample.end) == 0:
                if sample.spent > bisect_left(starts, sample.end):
                    yield Finding("P3-spent", f"{sample} after {bisect_left(starts, sample.end)} request IDs")
            elif sample.spent < len(
                {
                    a.request.scope
                    for a in returns[:return_count]
                    if self.history.is_retained(a, sample.start, sample.end)
                }
            ):
                yield Finding("P4-spent-lost", str(sample))
            if earlier_count := bisect_left(sample_ends, sample.start):
                earlier = samples[earlier_count - 1]
                is_lower = sample.spent < earlier.spent or sample.skipped < earlier.skipped
                if is_lower and self.history.is_retained(earlier, sample.start, sample.end):
                    yield Finding("P4-stale", f"{earlier}, then {sample}")
            else:
                creation_start = self.history.keys[key].creation_start
                earlier = replace(sample, start=creation_start, end=creation_start, spent=0, skipped=0)
            yield from self._check_skip(earlier, sample)

    def _check_skip(self, earlier: StatusSample, later: StatusSample) -> Iterator[Finding]:
        """Only a restore skips leaves, and no more than its documented cost."""
        history = self.history
        restores = [r for r in history.restores if earlier.start < r.time < later.end]
        if not restores:
            if later.skipped > earlier.skipped:
                yield Finding("P4-skipped", f"{earlier}, then {later} without a restore")
        else:
            levels = parse_levels(history.keys[later.key].params)
            tree_size = 1 << levels[1][0] if len(levels) == 2 else 0
            # Each of these attempts can have spent one leaf, or added one to the reserve while it waited.
            attempt_count = len(self._list_attempts(earlier, later))
            reserve = later.capacity // RESERVE_DIVISOR
            limit = attempt_count + len(restores) * (reserve + tree_size)
            if (generation := history.get_generation(later.end)) > history.get_generation(earlier.start):
                limit += max(0, self._get_sector(later.key, generation).start - earlier.spent - earlier.skipped)
            if later.spent + later.skipped - earlier.spent - earlier.skipped > limit:
                yield Finding("P4-skip-cost", f"{earlier}, then {later}: more than {limit} leaves are gone")

    def _get_sector(self, name: str, generation: int) -> range:
        key = self.history.keys[name]
        step = generation - self.history.get_generation(key.creation_start)
        return compute_sector(key, step) if step >= 0 else range(0)

    def _list_attempts(self, earlier: StatusSample, later: StatusSample) -> list[Attempt]:
        """Returns the attempts that the ledger can have admitted between two samples of their key."""
        return [
            a
            for a in self.by_key[later.key]
            if (a.status == 200 or a.status in UNKNOWN_OUTCOME)
            and a.start < later.end
            and a.end + (MAX_WAIT_S if a.status != 200 else 0) > earlier.start
        ]

    def _is_new(self, attempt: Attempt, time: float) -> bool:
        """Whether the request cannot have been bound before `time`."""
        return attempt.replayed is False or self.first_starts[attempt.request] > time

    def _has_cause(self, attempt: Attempt, team_counts: Counter[str]) -> bool:
        request, history = attempt.request, self.history

        def is_restricted(kind: str, subject: str) -> bool:
            return any(
                (r.kind, r.subject) == (kind, subject) and r.earliest < attempt.end and attempt.start < r.latest
                for r in history.restrictions
            )

        if attempt.code not in ERROR_CODES.get(attempt.status, ()):
            return False
        match attempt.code:
            case "unavailable" | "ledger_sealed" | "rate_limited":
                return True
            case "unauthenticated":
                return is_restricted("revoked", attempt.token_id)
            case "forbidden":
                return request.team != "admin" and is_restricted("suspended", "")
            case "key_frozen":
                return is_restricted("frozen", request.key)
            case "key_retired":
                return is_restricted("retired", request.key)
            case "approval_pending":
                return is_restricted("approvals", request.key)
            case "not_found":
                return any(r.kept_until < history.keys[request.key].creation_start < r.time for r in history.restores)
            case "request_id_conflict":
                others = (other.request for other in self.by_scope[request.scope] if other.request != request)
                return any(self.first_starts.get(other, inf) < attempt.end for other in others)
            case "quota_exceeded":
                quota = history.quotas.get(request.team, inf)
                return team_counts[request.team] >= quota or (quota < inf and self._is_incomplete())
            case "key_exhausted":
                # Every leaf that was not skipped must have gone to a request that was sent before this reply.
                returns = self.first_returns[request.key].values()
                bound_count = sum(self.first_starts[other.request] < attempt.end for other in returns)
                final = history.final_samples.get(request.key)
                return self._is_incomplete() or (
                    final is not None and bound_count + final.skipped + final.recovery_leaves == final.capacity
                )
        return False

    def _is_incomplete(self) -> bool:
        """Whether leaves can be gone without a client having seen their signatures."""
        return self.history.audit is None or bool(self.history.restores)
