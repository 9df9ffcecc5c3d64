"""A rolling restart from the previous release, with faults while the builds are mixed, and restores of its data."""

import random
import signal
import time
from functools import partial
from pathlib import Path

from cluster import Cluster, Node, empty_directory
from faults import Faults, expect_liveness, record_step, run_step
from restores import Restores, recover_accepting_key_loss, restore_disks, take_copy
from workload import Workload

# A restore of 0.2.0's data voids the bindings of its "last second or two".
VOIDED_INTERVAL_S = 2


def has_heads(cluster: Cluster) -> bool:
    """Only release 0.2.0, which has none, may void bindings or need a cold start after a crash."""
    return cluster.run_command(0, "--version").stdout.split()[1] != "0.2.0"


def run_upgrade(cluster: Cluster, seed: int, binary: Path) -> None:
    """`cluster` runs the previous release, and is upgraded to `binary`."""
    workload, generator = Workload(cluster, seed), random.Random(seed)
    faults, restores = Faults(cluster, workload, generator), Restores(cluster, workload, generator, False)
    cluster.history.voided_interval_s = 0 if has_heads(cluster) else VOIDED_INTERVAL_S
    workload.start_traffic()
    time.sleep(3)
    backup, disks = restores.take_backup_and_revoke(), take_copy(cluster, "old")
    previous_binary, cluster.binary = cluster.binary, binary

    def replace_binary(node: Node) -> None:
        with expect_liveness(cluster.history, f"upgrade of {node.name}"):
            cluster.kill_nodes([node], signal.SIGTERM)
            node.command[0] = str(binary)
            cluster.start_nodes([node])
            time.sleep(3)

    nodes = generator.sample(cluster.ledgers, len(cluster.ledgers)) + cluster.signers
    for node in nodes:
        run_step(workload, f"{node.name} restarts on the new build", partial(replace_binary, node))
        if node in nodes[: len(cluster.ledgers)]:
            for name, step in (
                ("kill the leader", lambda: faults.restart_minority(lambda node: None)),
                ("empty disk on the leader", lambda: faults.restart_minority(lambda n: empty_directory(n.data_dir))),
                ("pause the leader", partial(faults.pause_minority, 1)),
            ):
                run_step(workload, f"mixed builds: {name}", step)
                time.sleep(1)
    run_step(workload, "kill all replicas", partial(faults.restart_ledgers, len(cluster.ledgers)))

    with record_step(cluster.history, "the previous release on its own disks"):
        restores.stop_history(cluster.nodes, disks)
        restore_disks(cluster.nodes, disks)
        for node in cluster.nodes:
            node.command[0] = str(previous_binary)
        cluster.start_nodes(cluster.nodes)
        time.sleep(3)
        for answer in (("--nothing-lost",), ("--restored", "--stores-intact", "--yes")):
            cluster.run_operator_command(1, "recover", "--timeout", 5, *answer)
        cluster.kill_nodes(cluster.nodes)
    with record_step(cluster.history, "the new build on the previous release's disks"):
        restore_disks(cluster.nodes, disks)
        for node in cluster.nodes:
            node.command[0] = str(binary)
        cluster.start_nodes(cluster.nodes)
        restores.refuse_recovery("--nothing-lost")
        restores.recover_ledger()
    with record_step(cluster.history, "the new build on the previous release's backup"):
        restores.restore_backup(backup)
    workload.settle_requests()


def run_interrupted_upgrade(cluster: Cluster, seed: int, binary: Path, upgraded_count: int) -> None:
    """All replicas crash once `upgraded_count` of them run `binary`. If signing stops, the operator finishes the upgrade."""
    workload = Workload(cluster, seed)
    nodes = random.Random(seed).sample(cluster.ledgers, len(cluster.ledgers)) + cluster.signers
    workload.start_traffic()
    workload.start_admin_changes()
    time.sleep(3)
    must_resume, cluster.binary = has_heads(cluster), binary

    def upgrade_nodes(selected: list[Node]) -> None:
        for node in selected:
            if node.command[0] != str(binary):
                cluster.kill_nodes([node], signal.SIGTERM)
                node.command[0] = str(binary)
                cluster.start_nodes([node])

    def restart_replicas() -> None:
        start = time.monotonic()
        cluster.kill_nodes(cluster.ledgers)
        cluster.start_nodes(cluster.ledgers)
        if must_resume:
            return
        if not cluster.is_ready(8):
            upgrade_nodes(cluster.ledgers)
            if not cluster.is_ready(4):
                # Its skip can exhaust a small key that is nearly spent.
                result = recover_accepting_key_loss(cluster, "--nothing-lost")
                cluster.history.expect_equal(f"exit status of {result.args} ({result.stderr})", result.returncode, 0)
        cluster.wait_until_ready()
        cluster.history.cold_starts.append((start, time.monotonic()))

    for index, node in enumerate(nodes):
        if index == upgraded_count:
            run_step(workload, "mixed builds: kill all replicas", restart_replicas)
        run_step(workload, f"{node.name} restarts on the new build", partial(upgrade_nodes, [node]))
        time.sleep(2)
    workload.settle_requests()
