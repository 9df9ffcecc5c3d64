"""Kills, pauses, partitions and old disks, for a cluster whose replicas and signers are changing."""

import json
import random
import signal
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from cluster import Cluster, Node, copy_directory, empty_directory, send_signal, wait_until
from faults import SESSION_TIMEOUT_S, get_old_copy, pause_nodes
from partitions import POOL_NAME
from relay import Relay
from signer_pool import SignerPool

PARTITION_DURATION_S = SESSION_TIMEOUT_S + 2

Fault = tuple[str, Callable[[], None]]


def restore_old_disk(cluster: Cluster, node: Node) -> None:
    """A replica that is too new for a copy gets the disk that it started with."""
    if (copy := get_old_copy(cluster, node) / "data").exists():
        copy_directory(copy, node.data_dir)
    else:
        empty_directory(node.data_dir)


class ReplicaFaults:
    """The faults that need neither a relay nor a pool of signers."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def find_leader(self) -> Node:
        """Returns the first replica during an election."""
        rows = self._get_status()["replicas"]
        names = [row["name"] for row in rows if (row["status"] or {}).get("role") == "leader"]
        return next((node for node in self.cluster.ledgers if node.name in names), self.cluster.ledgers[0])

    def restart_replicas(self, nodes: list[Node], change_disk: Callable[[Node], None] = lambda _: None) -> None:
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            change_disk(node)
        self.cluster.start_nodes(nodes)
        wait_until("a ready replica", lambda: self.cluster.get_state() in ("ready", "degraded"))

    def pause_processes(self, nodes: list[Node]) -> None:
        pause_nodes(nodes)
        time.sleep(max(self.cluster.max_pause_s, SESSION_TIMEOUT_S) + 1)
        send_signal(nodes, signal.SIGCONT)

    def _get_status(self) -> Any:
        return json.loads(self.cluster.run_operator_command(None, "--json", "cluster", "status").stdout)


class MemberFaults(ReplicaFaults):
    def __init__(self, cluster: Cluster, pool: SignerPool, relay: Relay, generator: random.Random) -> None:
        super().__init__(cluster)
        self.pool = pool
        self.relay = relay
        self.generator = generator
        self._kill_indexes = generator.sample(range(3), 3)

    def generate_replica_faults(self, kill_command: Callable[[], None] | None = None) -> Iterator[Fault]:
        """Yields a kill, a pause, a partition and an old disk in a random order, then an empty disk, and so on.

        The three changes that have a `kill_command` each get another kind of kill.
        """
        ledgers, restore_disk = self.cluster.ledgers, partial(restore_old_disk, self.cluster)

        def kill_command_and_leader() -> None:
            assert kill_command, "this change has no command"
            kill_command()
            self.restart_replicas([self.find_leader()])

        kills: list[Fault] = [
            ("kill the leader", lambda: self.restart_replicas([self.find_leader()])),
            ("kill all replicas", lambda: self.restart_replicas(ledgers)),
            ("kill the command and the leader", kill_command_and_leader),
        ]
        kill = kills[self._kill_indexes.pop() if kill_command else 0]
        while True:
            yield from self._shuffle_faults(
                kill,
                ("pause the leader", lambda: self.pause_processes([self.find_leader()])),
                ("cut the leader off", self.isolate_leader),
                ("old disk on the leader", lambda: self.restart_replicas([self.find_leader()], restore_disk)),
            )
            yield (
                "empty disk on the newest replica",
                lambda: self.restart_replicas(ledgers[-1:], lambda node: empty_directory(node.data_dir)),
            )

    def list_pool_faults(self) -> list[Fault]:
        """Returns one fault of each kind."""
        return self._shuffle_faults(
            ("kill instances", lambda: self.restart_instances(self._choose_instances())),
            ("pause instances", lambda: self.pause_processes(self._choose_instances())),
            ("cut instances off", self.isolate_pool),
            ("old disk under the pool", self.revert_pool_disk),
        )

    def isolate_leader(self) -> None:
        """The signers and the operator still reach it."""
        name = self.find_leader().name
        self.relay.cut_links(lambda *pair: name in pair and all(it.startswith("ledger") for it in pair))
        time.sleep(PARTITION_DURATION_S)
        statuses = [row["status"] for row in self._get_status()["replicas"] if row["name"] == name and row["status"]]
        has_peers = any(len(status["missing_replicas"]) < 2 for status in statuses)
        self.cluster.history.expect_equal(f"contact of the isolated {name} with its peers", has_peers, False)
        self.relay.heal_links()

    def isolate_pool(self) -> None:
        self.relay.cut_links(lambda *pair: POOL_NAME in pair)
        time.sleep(PARTITION_DURATION_S)
        connected_count = sum(row["is_connected"] for row in self._get_status()["signers"])
        direct_instances = [node for node in self.pool.list_running() if not node.command_prefix]
        expected_count = len(self.cluster.signers) + len(direct_instances)
        self.cluster.history.expect_equal("signers beside a partition", connected_count, expected_count)
        self.relay.heal_links()

    def restart_instances(self, nodes: list[Node]) -> None:
        self.cluster.kill_nodes(nodes)
        self.cluster.start_nodes(nodes)

    def revert_pool_disk(self) -> None:
        nodes, copy = self.pool.list_running(), self.cluster.directory / "old" / "pool-data"
        copy_directory(self.pool.data_dir, copy)
        time.sleep(2)
        self.cluster.kill_nodes(nodes)
        copy_directory(copy, self.pool.data_dir)
        self.cluster.start_nodes(nodes)

    def _choose_instances(self) -> list[Node]:
        nodes = self.pool.list_running()
        return self.generator.sample(nodes, len(nodes) // 2)

    def _shuffle_faults(self, *faults: Fault) -> list[Fault]:
        return self.generator.sample(faults, len(faults))
