"""Approvals, logins and trees built in advance, beside a partial copy, a change of the replicas, and faults.

It is for continuous integration, and so sets no limit on latency.
"""

import itertools
import random
import signal
from collections.abc import Callable
from functools import partial

from approvals import GUARDED_KEY, Approvals
from cluster import Cluster, send_signal, wait_until
from faults import pause_nodes, record_step, run_step
from logins import LEDGER_SETTINGS, start_logins
from member_faults import Fault, ReplicaFaults, restore_old_disk
from members import FIRST_LEDGER_COUNT, SIGNER_COUNT, Layout, MemberChanges
from partial_copies import FAST_COPY_SETTINGS, SLOW_COPY_SETTINGS, grow_archive, replace_disk, wait_for_partial_voter
from signer_pool import SignerPool
from workload import Workload

PREBUILT_KEY = "prebuilt"
# Each step announces this many further leaves.
PREBUILT_LEAF_COUNT = 1 << 14
# Slot 3 replaces slot 0.
LAYOUT: Layout = {"local": [1, 2, 3]}


def run_mixed_scenario(cluster: Cluster, seed: int) -> None:
    base_settings = cluster.ledger_settings + LEDGER_SETTINGS + "log_retention_len = 0\n"
    cluster.ledger_settings = base_settings + SLOW_COPY_SETTINGS
    cluster.stores = cluster.start_stores(FIRST_LEDGER_COUNT)
    cluster.create_configs(FIRST_LEDGER_COUNT, SIGNER_COUNT, tolerances_s=(10, 10))
    cluster.start_nodes(cluster.nodes)
    cluster.bootstrap_ledger()
    workload, generator, faults = Workload(cluster, seed), random.Random(seed), ReplicaFaults(cluster)
    nodes = [*cluster.ledgers, cluster.describe_node("ledger", FIRST_LEDGER_COUNT, None)]
    changes = MemberChanges(workload, generator, nodes, SignerPool(cluster, 0), None, True)
    workload.client.create_key(PREBUILT_KEY, params="h10w2/h10w1", hash="sha256-192", max_rate=2000)
    workload.key_weights[PREBUILT_KEY] = 10
    announced_counts = itertools.count(PREBUILT_LEAF_COUNT, PREBUILT_LEAF_COUNT)

    def announce_leaves() -> None:
        cluster.run_command(0, "key", "update", PREBUILT_KEY, "--prebuilt-leaves", next(announced_counts))

    def has_built_leaves() -> bool:
        status = workload.client.get_key_status(PREBUILT_KEY)
        return bool(status["built_leaves"] >= status["prebuilt_leaves"])

    grow_archive(cluster)
    approvals = Approvals(workload)
    workload.start_traffic()
    approvals.start_requests()
    logins = start_logins(workload)

    def wait_for_features() -> None:
        """Returns after a further approval that is used, and a further signature for a login."""
        attempts, messages, login_count = cluster.history.attempts, set(approvals.approvals), len(logins.logins)
        attempt_count = len(attempts)

        def has_new_signatures() -> bool:
            signed = [attempt for attempt in attempts[attempt_count:] if attempt.signature]
            token_ids = {login.token.id for login in logins.logins[login_count:]}
            is_approved = any(a.request.key == GUARDED_KEY and a.request.message not in messages for a in signed)
            return is_approved and any(attempt.token_id in token_ids for attempt in signed)

        wait_until("signatures for a new approval and a new login", has_new_signatures)

    def run_fault(name: str, fault: Callable[[], None]) -> None:
        announce_leaves()
        run_step(workload, name, fault)
        wait_for_features()

    wait_for_features()

    replaced = generator.choice(cluster.ledgers)
    with record_step(cluster.history, f"{replaced.name} votes as a partial copy"):
        replace_disk(cluster, replaced)
        wait_for_partial_voter(cluster, replaced)
    for node in (node for node in cluster.ledgers if node is not replaced):
        announce_leaves()
        with record_step(cluster.history, f"{node.name} is down, and {replaced.name} is partial"):
            cluster.kill_nodes([node])
            # Each entry needs the partial copy's vote now.
            workload.wait_until_signing()
            wait_for_features()
            cluster.start_nodes([node])
            wait_for_partial_voter(cluster, replaced)
    cluster.ledger_settings = base_settings + FAST_COPY_SETTINGS
    cluster.write_configs()
    run_fault("kill all replicas, and finish the copy", partial(faults.restart_replicas, cluster.ledgers))
    changes.copy_disks()
    run_fault("kill all signers", partial(restart_signers, cluster))
    run_fault("pause the leader until the others sign", partial(pause_leader, workload))

    restore_disk = partial(restore_old_disk, cluster)
    step_faults: list[Fault] = [
        ("kill the leader", lambda: faults.restart_replicas([faults.find_leader()])),
        ("old disk on the leader", lambda: faults.restart_replicas([faults.find_leader()], restore_disk)),
    ]
    run_fault("replace a replica", partial(changes.apply_layout, LAYOUT, itertools.cycle(step_faults)))

    approvals.stop_requests()
    logins.wait_for_evictions()
    wait_until("announced leaves", has_built_leaves)
    workload.settle_requests()
    approvals.check_attempts()
    logins.check_audit()


def restart_signers(cluster: Cluster) -> None:
    cluster.kill_nodes(cluster.signers)
    cluster.start_nodes(cluster.signers)


def pause_leader(workload: Workload) -> None:
    nodes = [workload.cluster.find_leader()]
    pause_nodes(nodes)
    workload.wait_until_signing()
    send_signal(nodes, signal.SIGCONT)
