"""What the scenarios of single features share: one fault of each kind, and controls."""

import random
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from cluster import empty_directory
from faults import run_step
from history import Finding, History
from leader_changes import LeaderChanges
from mutants import list_undetected
from workload import Workload


def list_common_faults(workload: Workload, generator: random.Random) -> list[tuple[str, Callable[[], None]]]:
    """None of them loses a committed entry."""
    faults = LeaderChanges(workload.cluster, workload, generator)
    faults.repetition_count = 3
    steps: list[tuple[str, Callable[[], None]]] = [
        ("kill the leader", partial(faults.restart_minority, lambda node: None)),
        ("old disk on the leader", partial(faults.restart_minority, faults.restore_old_disk)),
        ("empty disk on the leader", partial(faults.restart_minority, lambda node: empty_directory(node.data_dir))),
        ("the leader is paused for 1 s, repeatedly", partial(faults.pause_leaders, 1)),
        ("the leader is cut off from its peers, repeatedly", faults.isolate_leaders),
        ("kill all signers", faults.restart_signers),
        ("kill all replicas", partial(faults.restart_ledgers, len(workload.cluster.ledgers))),
    ]
    faults.copy_disks()
    return generator.sample(steps, len(steps))


def run_common_faults(workload: Workload, generator: random.Random) -> None:
    for name, step in list_common_faults(workload, generator):
        time.sleep(2)
        run_step(workload, name, step)


def record_checks(
    history: History, findings: Iterable[Finding], controls: Sequence[tuple[str, Iterable[Finding]]]
) -> None:
    """Each of `controls` is a rule, and the findings for an edited record that violates it."""
    history.findings += [*findings, *list_undetected(controls)]
    history.control_count += len(controls)
