"""Shows that the checker can fail: each edit of a clean history must be reported under its own rule."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from math import inf

from checker import MAX_PAUSE_S, Checker, check_history
from history import Attempt, Finding, History, LivenessInterval, Request, Restore, Restriction, StatusSample
from overload import check_phases, create_overload_mutants


def check_mutants(history: History) -> tuple[int, list[Finding]]:
    """Returns the number of edited histories, and a finding for each one that the checker accepts."""
    mutants = list(create_mutants(history))
    return len(mutants), list_undetected((rule, check_history(mutant)) for rule, mutant in mutants)


def check_restore_mutants(history: History) -> tuple[int, list[Finding]]:
    """Like `check_mutants`, with edits of the last moments that the last restore must keep."""
    kept_until = history.restores[-1].kept_until
    signed = sorted((attempt for attempt in history.attempts if attempt.status == 200), key=lambda a: a.end)
    last = [attempt for attempt in signed if attempt.end < kept_until][-1]
    key, now = last.request.key, signed[-1].end + 1
    final = history.final_samples[key]
    audit = [b for b in history.audit or () if (b.team, b.key, b.request_id) != last.request.scope]
    retry = replace(last, start=now, end=now + 1, status=429, code="rate_limited")
    final_samples = {**history.final_samples, key: replace(final, spent=final.spent - 1)}
    checks: dict[str, Iterable[Finding]] = {
        "P2-unrecorded": Checker(replace(history, audit=audit)).check_audit(),
        "P3-refused": Checker(replace(history, attempts=[last, retry])).check_retries(),
        "P4-final": Checker(replace(history, final_samples=final_samples)).check_audit(),
    }
    return len(checks), list_undetected(checks.items())


def check_generation_mutants(history: History) -> tuple[int, list[Finding]]:
    """Like `check_mutants`, with each generation's number lowered by one, so that its leaves are another's."""
    restores = [replace(restore, generation=restore.generation - 1) for restore in history.restores]
    checker = Checker(replace(history, restores=restores))
    checks = {"P1-sector": checker.check_sectors(), "P4-skip-cost": checker.check_counters()}
    return len(checks), list_undetected(checks.items())


def check_overload_mutants(history: History) -> tuple[int, list[Finding]]:
    mutants = list(create_overload_mutants(history))
    return len(mutants), list_undetected((rule, check_phases(mutant)) for rule, mutant in mutants)


def list_undetected(checks: Iterable[tuple[str, Iterable[Finding]]]) -> list[Finding]:
    undetected = [rule for rule, findings in checks if all(finding.rule != rule for finding in findings)]
    return [Finding("checker", f"the edit for rule {rule} was not detected") for rule in undetected]


def create_mutants(history: History) -> Iterator[tuple[str, History]]:
    # One key keeps each check short.
    key = "short"
    history = replace(
        history,
        keys={key: history.keys[key]},
        attempts=[attempt for attempt in history.attempts if attempt.request.key == key],
        samples=[sample for sample in history.samples if sample.key == key],
        audit=[binding for binding in history.audit or () if binding.key == key],
        quotas={},
    )
    history.attempts = [attempt for attempt in history.attempts if attempt.code != "quota_exceeded"]
    assert history.audit and not check_history(history), "the unedited history must be clean"
    first = next(a for a in history.attempts if a.replayed is False and a.request.team == "large")
    other = next(a for a in history.attempts if a.signature and a.request.scope != first.request.scope)
    final = history.final_samples[key]
    now = final.end + 1
    retry = replace(first, start=now, end=now + 1, replayed=True)
    refusal = replace(retry, signature=b"", leaf_index=None, replayed=None)
    new_request = Request("large", key, "mutant", b"mutant")

    def add_attempt(attempt: Attempt) -> History:
        return replace(history, attempts=[*history.attempts, attempt])

    def add_sample(sample: StatusSample) -> History:
        return replace(history, samples=[*history.samples, replace(sample, start=now, end=now + 1)])

    def add_restriction(kind: str, subject: str) -> History:
        return replace(history, restrictions=[*history.restrictions, Restriction(kind, subject, -inf, -inf)])

    for offset in (100, len(first.signature) - 1):
        signature = bytearray(first.signature)
        signature[offset] ^= 1
        yield "P2-invalid", add_attempt(replace(retry, signature=bytes(signature)))
    yield "leaf-index", add_attempt(replace(retry, leaf_index=1 << 40))
    yield "pacing", replace(history, keys={key: replace(history.keys[key], burst=0, max_rate=0)})
    yield "P3-different", add_attempt(replace(other, request=Request(*first.request.scope, other.request.message)))
    yield "P3-replayed-flag", add_attempt(replace(retry, replayed=False))
    yield "P3-refused", add_attempt(replace(refusal, status=429, code="rate_limited"))
    yield "P3-spent", add_sample(replace(final, spent=final.spent + 1, remaining=final.remaining - 1))
    yield "P4-sum", add_sample(replace(final, remaining=final.remaining + 1))
    yield "P4-state", add_sample(replace(final, state="exhausted"))
    yield "P4-skipped", add_sample(replace(final, skipped=final.skipped + 1, remaining=final.remaining - 1))
    cost = final.capacity // 256 + 1024 + len(history.attempts) + 1
    large_skip = add_sample(replace(final, skipped=final.skipped + cost, remaining=final.remaining - cost))
    yield "P4-skip-cost", replace(large_skip, restores=[Restore(now - 0.5, final.end, final.end)])
    yield "pause", replace(history, liveness_intervals=[LivenessInterval("mutant", now, now + MAX_PAUSE_S + 1)])
    yield "P4-stale", add_sample(replace(final, spent=final.spent - 1, remaining=final.remaining + 1))
    remaining = final.remaining + final.skipped + 1
    yield "P4-overstated", add_sample(replace(final, spent=final.spent - 1, skipped=0, remaining=remaining))
    yield "P4-final", replace(history, final_samples={key: replace(final, spent=final.spent + 1)})
    yield "P4-unconfirmed", add_restriction("sealed", "")
    yield "P5-signed", add_restriction("no_majority", "")
    yield "revoked", add_restriction("revoked", first.token_id)
    yield "frozen", add_restriction("frozen", key)
    yield "suspended", add_restriction("suspended", "")
    yield "quota", replace(history, quotas={"large": 1})
    for status, code in ((403, "forbidden"), (409, "key_frozen"), (410, "key_exhausted"), (422, "request_id_conflict")):
        yield "refusal-without-cause", add_attempt(replace(refusal, request=new_request, status=status, code=code))
    yield "P2-unrecorded", replace(history, audit=history.audit[1:])
    yield "audit-reuse", replace(history, audit=[*history.audit, history.audit[0]])
    yield "P3-rebound", replace(history, audit=[*history.audit, replace(history.audit[0], leaf_index=1 << 40)])
    yield "refusal-spent", replace(history, audit=[*history.audit, replace(history.audit[0], request_id="mutant")])
