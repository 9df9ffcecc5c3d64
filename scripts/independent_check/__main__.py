"""Checks leafsign's promises from the clients' side, on loopback clusters that fail under load.

    python scripts/independent_check target/release/leafsign SEED

Needs Linux, Python 3.11, pyhsslms, cryptography and curl. Takes about seven minutes on 32 cores, and exits with 1 on any finding.
SEED fixes the traffic and the faults, not the operating system's scheduling.
"""

import argparse
import os
import pickle
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

from approvals import run_approvals
from audit_stream import run_audit_stream
from campaigns import run_campaigns
from changes import run_changes
from checker import check_history
from cluster import Cluster
from control import CONTROL_RULES, OPTIONAL_CONTROL_RULES, run_control
from faults import Faults, run_faults
from first_release import run_return_to_first_release
from history import Finding, History
from interface import run_interface
from key_losses import run_key_losses
from key_rotation import run_key_rotation
from kubernetes_chart import run_kubernetes
from leader_changes import LeaderChanges
from leaf_hashes import run_leaf_hashes
from link_faults import LinkFaults
from liveness import LivenessFaults
from logins import LEDGER_SETTINGS, run_logins
from members import run_member_changes
from mixed import run_mixed_scenario
from mutants import check_generation_mutants, check_mutants, check_overload_mutants, check_restore_mutants
from overload import check_phases, describe_phases, run_overload
from partial_copies import run_partial_copies
from postgres import PostgresServer
from request_races import run_request_races
from restores import run_restores
from short import run_short_scenario
from six_replicas import DoubleFaults
from snapshots import PARTIAL_REVERTS, run_snapshots
from stalled_moves import run_stalled_moves, run_take_over_during_moves
from store_faults import StoreFaults
from store_moves import run_store_moves
from upgrade import run_interrupted_upgrade, run_upgrade
from wrong_answers import run_take_over, run_wrong_answers

FULL_SET = (
    "dev-a", "dev-b", "three-a", "three-b", "five-a", "five-b", "stores", "links", "restores", "stores-lost",
    "leaders", "liveness-3", "liveness-5", "moves-a", "moves-b", "key-losses", "wrong-answers", "take-over",
    "overload-3", "overload-5", "interface", "control", "moves-stalled", "moves-take-over", "changes",
    "members", "members-faults", "partial", "leaves-damage", "leaves-restores", "six-a", "six-b", "six-double",
    "races", "logins", "approvals", "campaigns", "audit-stream", "key-rotation",
)  # fmt: skip
SNAPSHOT_SET = ("criu", "qemu", *PARTIAL_REVERTS)
UPGRADE_SET = (
    "upgrade", "upgrade-crash-1", "upgrade-crash-2", "upgrade-members", "upgrade-members-faults", "upgrade-leaves",
)  # fmt: skip
PREVIOUS_RELEASE_SET = (*UPGRADE_SET, "upgrade-members-short")
SCENARIOS = (*FULL_SET, *SNAPSHOT_SET, *PREVIOUS_RELEASE_SET, "first-release", "kubernetes", "short", "mixed")
MUTANT_CHECKS = {
    "dev-a": check_mutants,
    "races": check_mutants,
    "six-double": check_mutants,
    "restores": check_restore_mutants,
    "stores-lost": check_generation_mutants,
    "overload-3": check_overload_mutants,
}
SCENARIO_TIMEOUT_S = 600


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument(
        "--scenario",
        action="append",
        choices=SCENARIOS,
        help="default: all but `*short`, `mixed`, `first-release`, `kubernetes`, `criu` and `qemu*`, in parallel",
    )
    parser.add_argument(
        "--previous-binary", type=Path, help="the previous release, which adds the scenarios `upgrade*`"
    )
    parser.add_argument("--first-binary", type=Path, help="release 0.1.0, for the scenario `first-release`")
    parser.add_argument("--duplicate-head-writes", action="store_true", help="set `duplicate_head_writes` in the spec")
    parser.add_argument("--step", default="", metavar="TEXT", help="run only the steps whose names contain TEXT")
    parser.add_argument("--postgres", action="store_true", help="use PostgreSQL stores in place of mock buckets")
    parser.add_argument("--keep-output", action="store_true", help="keep logs and histories of a run that passes too")
    arguments = parser.parse_args()
    names = arguments.scenario or (*FULL_SET, *(UPGRADE_SET if arguments.previous_binary else ()))
    if set(PREVIOUS_RELEASE_SET) & set(names) and not arguments.previous_binary:
        parser.error("the scenarios `upgrade*` need --previous-binary")
    if "first-release" in names and not arguments.first_binary:
        parser.error("the scenario `first-release` needs --first-binary")
    output_directory = Path(tempfile.mkdtemp(prefix="independent-check-"))
    with ProcessPoolExecutor(min(len(names), len(os.sched_getaffinity(0)))) as pool:
        runs = [pool.submit(check_scenario, name, arguments, output_directory / name) for name in names]
    finding_count = sum(run.result() for run in runs)
    if finding_count:
        print(
            f"FAILED: {finding_count} findings with seed {arguments.seed}; logs and histories are in {output_directory}"
        )
        return 1
    if arguments.keep_output:
        print(f"logs and histories are in {output_directory}")
    else:
        shutil.rmtree(output_directory)
    print(f"passed with seed {arguments.seed}")
    return 0


def check_scenario(name: str, arguments: argparse.Namespace, directory: Path) -> int:
    """Prints the scenario's report, and returns its number of findings."""
    directory.mkdir()
    history = History()
    binary = arguments.binary.resolve(strict=True)
    initial_binaries = dict.fromkeys(PREVIOUS_RELEASE_SET, arguments.previous_binary)
    initial_binaries["first-release"] = arguments.first_binary
    cluster = Cluster(initial_binaries.get(name, binary).resolve(strict=True), directory, history)
    cluster.ledger_settings = "duplicate_head_writes = true\n" if arguments.duplicate_head_writes else ""
    cluster.step_filter = arguments.step
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.alarm(SCENARIO_TIMEOUT_S)
    try:
        if arguments.postgres:
            cluster.postgres = cluster.resources.enter_context(closing(PostgresServer()))
        run_scenario(name, cluster, arguments.seed, binary)
    except (Exception, KeyboardInterrupt):  # noqa: BLE001
        history.findings.append(Finding("aborted", traceback.format_exc()))
    finally:
        signal.alarm(0)
        cluster.close()
    findings = [*check_history(history), *check_phases(history)]
    lines = [f"== {name}", *summarize_history(history, findings), *describe_phases(history)]
    if name == "control":
        rule_counts = Counter(finding.rule for finding in findings)
        lines.append(f"expected violations: {', '.join(f'{rule} {rule_counts[rule]}' for rule in CONTROL_RULES)}")
        findings = [finding for finding in findings if finding.rule not in CONTROL_RULES + OPTIONAL_CONTROL_RULES]
        findings += [Finding("checker", f"no {rule} was detected") for rule in CONTROL_RULES if not rule_counts[rule]]
    elif name in MUTANT_CHECKS and not findings:
        mutant_count, findings = MUTANT_CHECKS[name](history)
        lines.append(f"edited histories that the checker rejects: {mutant_count - len(findings)} of {mutant_count}")
    for rule, count in Counter(finding.rule for finding in findings).items():
        details = [finding.detail for finding in findings if finding.rule == rule]
        lines += [
            f"FINDING {rule} ({count}): {detail}" for detail in details[: 20 if rule in ("interface", "pause") else 3]
        ]
    print("\n".join(lines), flush=True)
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    return len(findings)


def run_scenario(name: str, cluster: Cluster, seed: int, binary: Path) -> None:
    if name.startswith("overload"):
        run_overload(cluster, seed, int(name[-1]))
        return
    if name in SNAPSHOT_SET:
        run_snapshots(cluster, seed, name)
        return
    if "members" in name:
        run_member_changes(cluster, seed, binary, name.endswith("-faults"), name.endswith("-short"))
        return
    if name == "mixed":
        run_mixed_scenario(cluster, seed)
        return
    if name == "partial":
        run_partial_copies(cluster, seed)
        return
    if "leaves" in name:
        run_leaf_hashes(cluster, seed, name, binary)
        return
    if name == "first-release":
        run_return_to_first_release(cluster, binary)
        return
    if name in ("dev-a", "dev-b", "interface", "kubernetes"):
        cluster.start_dev()
    elif name.startswith("six"):
        cluster.region_count = 3
        cluster.start_with_relay(6, seed, 6)
    else:
        cluster.ledger_settings += LEDGER_SETTINGS if name == "logins" else ""
        cluster.start_with_relay(5 if name in ("five-a", "five-b", "liveness-5") else 3, seed)
    match name:
        case "interface":
            run_interface(cluster)
        case "kubernetes":
            run_kubernetes(cluster)
        case "changes":
            run_changes(cluster, seed)
        case "stores":
            run_faults(cluster, seed, StoreFaults)
        case "links":
            run_faults(cluster, seed, LinkFaults)
        case "leaders":
            run_faults(cluster, seed, LeaderChanges)
        case "liveness-3" | "liveness-5":
            run_faults(cluster, seed, LivenessFaults)
        case "moves-a" | "moves-b":
            run_store_moves(cluster, seed, "ab".index(name[-1]))
        case "moves-stalled":
            run_stalled_moves(cluster, seed)
        case "moves-take-over":
            run_take_over_during_moves(cluster, seed)
        case "key-losses":
            run_key_losses(cluster, seed)
        case "restores" | "stores-lost":
            run_restores(cluster, seed, name == "stores-lost")
        case "wrong-answers":
            run_wrong_answers(cluster, seed)
        case "take-over":
            run_take_over(cluster, seed)
        case "six-double":
            run_faults(cluster, seed, DoubleFaults)
        case "races":
            run_request_races(cluster, seed)
        case "logins":
            run_logins(cluster, seed)
        case "approvals":
            run_approvals(cluster, seed)
        case "campaigns":
            run_campaigns(cluster, seed)
        case "audit-stream":
            run_audit_stream(cluster, seed)
        case "key-rotation":
            run_key_rotation(cluster, seed)
        case "control":
            run_control(cluster)
        case "short":
            run_short_scenario(cluster, seed)
        case "upgrade":
            run_upgrade(cluster, seed, binary)
        case "upgrade-crash-1" | "upgrade-crash-2":
            run_interrupted_upgrade(cluster, seed, binary, int(name[-1]))
        case _:
            run_faults(cluster, seed, Faults, "ab".index(name[-1]), 2)


def summarize_history(history: History, findings: list[Finding]) -> list[str]:
    outcomes = Counter(attempt.code or ("ok" if attempt.status else "no_reply") for attempt in history.attempts)
    lines = [
        f"times are monotonic; add {time.time() - time.monotonic():.3f} for Unix time",
        f"{len(history.attempts)} attempts, {len({a.signature for a in history.attempts if a.signature})} distinct signatures",
        f"{len(history.keys)} keys, {len(history.samples)} status reads, {history.expectation_count} direct expectations",
        ", ".join(f"{code} {count}" for code, count in outcomes.most_common()),
        *([f"{history.control_count} controls of the scenario's own rules"] if history.control_count else []),
    ]
    for name, start, end in history.steps:
        gap = history.find_longest_gap(start, end)
        if reuse_count := sum(finding.rule == "P1-reuse" and start <= finding.time < end for finding in findings):
            name = f"{name}; {reuse_count} leaves reused"
        lines.append(f"  at {start:9.1f}, {end - start:4.1f} s, longest gap {gap:4.1f} s: {name}")
    return lines


if __name__ == "__main__":
    sys.exit(main())
