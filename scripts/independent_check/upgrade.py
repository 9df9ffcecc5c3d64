"""A rolling restart from the previous release, with faults while the builds are mixed, and restores of its data."""

import json
import random
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

from cluster import Cluster, Node, empty_directory, wait_until
from faults import Faults, expect_liveness, record_step, run_step
from restores import Restores, restore_disks, take_copy
from workload import Workload


def list_cluster_versions(cluster: Cluster) -> list[int | None]:
    replicas = json.loads(cluster.run_operator_command(None, "--json", "cluster", "status").stdout)["replicas"]
    return [(replica["status"] or {}).get("cluster_version") for replica in replicas]


def wait_for_next_version(cluster: Cluster, previous_versions: list[int | None]) -> None:
    """Waits for the cluster version that `cluster.binary` prints last, which must exceed `previous_versions`."""
    build_version = int(subprocess.check_output([cluster.binary, "--version"], text=True).split()[-1])
    is_raise = all(version is None or version < build_version for version in previous_versions)
    cluster.history.expect_equal(f"cluster version {build_version} exceeds {previous_versions}", is_raise, True)
    expected = [version and build_version for version in previous_versions]
    wait_until(f"cluster versions {expected}", lambda: list_cluster_versions(cluster) == expected)


def run_upgrade(cluster: Cluster, seed: int, binary: Path) -> None:
    """`cluster` runs the previous release, and is upgraded to `binary`."""
    workload, generator = Workload(cluster, seed), random.Random(seed)
    faults, restores = Faults(cluster, workload, generator), Restores(cluster, workload, generator, False)
    previous_versions = list_cluster_versions(cluster)
    workload.start_traffic()
    time.sleep(3)
    backup, disks = restores.take_backup_and_revoke(), take_copy(cluster, "old")
    previous_binary, cluster.binary = cluster.binary, binary

    def replace_binary(node: Node, new_binary: Path = binary) -> None:
        with expect_liveness(cluster.history, f"restart of {node.name} on {new_binary}"):
            cluster.kill_nodes([node], signal.SIGTERM)
            node.command[0] = str(new_binary)
            cluster.start_nodes([node])
            time.sleep(3)

    nodes = generator.sample(cluster.ledgers, len(cluster.ledgers)) + cluster.signers
    for name, new_binary in (("restarts on the new build", binary), ("returns to the old build", previous_binary)):
        for node in nodes[1 : len(cluster.ledgers) + 1]:
            run_step(workload, f"{node.name} {name}", partial(replace_binary, node, new_binary))
    cluster.history.expect_equal("cluster versions after a return", list_cluster_versions(cluster), previous_versions)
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
    wait_for_next_version(cluster, previous_versions)
    run_step(workload, "kill all replicas", partial(faults.restart_ledgers, len(cluster.ledgers)))

    with record_step(cluster.history, "the previous release on its own disks"):
        restores.stop_history(cluster.nodes, disks)
        restore_disks(cluster.nodes, disks)
        for node in cluster.nodes:
            node.command[0] = str(previous_binary)
        cluster.start_nodes(cluster.nodes)
        time.sleep(3)
        cluster.run_operator_command(1, "recover", "--timeout", 5, "--nothing-lost")
        # From cluster version 5 on, the previous release reads the stores' records, and so can restore safely.
        if 4 in previous_versions:
            cluster.run_operator_command(1, "recover", "--timeout", 5, "--restored", "--stores-intact", "--yes")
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
    """All replicas crash once `upgraded_count` of them run `binary`. Signing resumes without an operator."""
    workload = Workload(cluster, seed)
    nodes = random.Random(seed).sample(cluster.ledgers, len(cluster.ledgers)) + cluster.signers
    workload.start_traffic()
    workload.start_admin_changes()
    time.sleep(3)
    previous_versions, cluster.binary = list_cluster_versions(cluster), binary

    def upgrade_nodes(selected: list[Node]) -> None:
        for node in selected:
            if node.command[0] != str(binary):
                cluster.kill_nodes([node], signal.SIGTERM)
                node.command[0] = str(binary)
                cluster.start_nodes([node])

    def restart_replicas() -> None:
        cluster.kill_nodes(cluster.ledgers)
        cluster.start_nodes(cluster.ledgers)

    for index, node in enumerate(nodes):
        if index == upgraded_count:
            run_step(workload, "mixed builds: kill all replicas", restart_replicas)
        run_step(workload, f"{node.name} restarts on the new build", partial(upgrade_nodes, [node]))
        time.sleep(2)
    wait_for_next_version(cluster, previous_versions)
    workload.settle_requests()
