"""Kills, pauses, partitions and old disks, for a cluster whose replicas and signers are changing."""

import json
import random
import re
import signal
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from cluster import LOOPBACK_ADDRESS, Cluster, Node, copy_directory, empty_directory, send_signal, wait_until
from faults import SESSION_TIMEOUT_S, get_old_copy, pause_nodes
from signer_pool import SignerPool

PARTITION_DURATION_S = SESSION_TIMEOUT_S + 2

Fault = tuple[str, Callable[[], None]]


class MemberFaults:
    def __init__(self, cluster: Cluster, pool: SignerPool, generator: random.Random) -> None:
        self.cluster = cluster
        self.pool = pool
        self.generator = generator

    def generate_replica_faults(self, kill_command: Callable[[], None]) -> Iterator[Fault]:
        """Yields a kill, a pause, a partition and an old disk in a random order, then the other faults, and so on."""
        ledgers = self.cluster.ledgers
        while True:
            yield from self._shuffle_faults(
                ("kill the leader", lambda: self.restart_replicas([self.find_leader()])),
                ("pause the leader", lambda: self.pause_processes([self.find_leader()])),
                ("cut the leader off", self.isolate_leader),
                ("old disk on the leader", lambda: self.restart_replicas([self.find_leader()], self.restore_old_disk)),
            )
            yield from self._shuffle_faults(
                ("kill the command", kill_command),
                ("kill all replicas", lambda: self.restart_replicas(ledgers)),
                (
                    "empty disk on the newest replica",
                    lambda: self.restart_replicas(ledgers[-1:], lambda node: empty_directory(node.data_dir)),
                ),
            )

    def list_pool_faults(self) -> list[Fault]:
        """Returns one fault of each kind."""
        return self._shuffle_faults(
            ("kill instances", lambda: self.restart_instances(self._choose_instances())),
            ("pause instances", lambda: self.pause_processes(self._choose_instances())),
            ("cut the pool off", self.isolate_pool),
            ("old disk under the pool", self.revert_pool_disk),
        )

    def find_leader(self) -> Node:
        """Returns the first replica during an election."""
        names = [row["name"] for row in self._list_rows() if (row["status"] or {}).get("role") == "leader"]
        return next((node for node in self.cluster.ledgers if node.name in names), self.cluster.ledgers[0])

    def restore_old_disk(self, node: Node) -> None:
        """A replica that is too new for a copy gets the disk that it started with."""
        if (copy := get_old_copy(self.cluster, node) / "data").exists():
            copy_directory(copy, node.data_dir)
        else:
            empty_directory(node.data_dir)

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

    def isolate_leader(self) -> None:
        """The signers and the operator still reach it."""
        leader, rows = self.find_leader(), self._list_rows()
        with ExitStack() as stack:
            for node in self.cluster.ledgers:
                names = {row["name"] for row in rows} - {leader.name} if node is leader else {leader.name}
                stack.enter_context(cut_links(Path(node.command[-1]), rows, names))
            time.sleep(PARTITION_DURATION_S)

    def isolate_pool(self) -> None:
        rows = self._list_rows()
        with cut_links(self.pool.config_path, rows, {row["name"] for row in rows}):
            time.sleep(PARTITION_DURATION_S)
            status = json.loads(self.cluster.run_operator_command(None, "--json", "cluster", "status").stdout)
            connected_count = sum(row["is_connected"] for row in status["signers"])
            self.cluster.history.expect_equal("signers beside a partition", connected_count, len(self.cluster.signers))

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

    def _list_rows(self) -> Any:
        return json.loads(self.cluster.run_operator_command(None, "--json", "cluster", "status").stdout)["replicas"]


@contextmanager
def cut_links(config_path: Path, rows: Any, names: set[str]) -> Iterator[None]:
    """Makes the processes of `config_path` dial silent ports for the replicas `names`, of the status's `rows`.

    A node reloads `ledgers` within a second, and prefers it to the addresses in the log.
    """
    with ExitStack() as stack:
        addresses = {int(row["name"].removeprefix("ledger-")): row["address"] for row in rows}
        for slot in addresses:
            if f"ledger-{slot}" in names:
                listener = stack.enter_context(socket.create_server((LOOPBACK_ADDRESS, 0)))
                addresses[slot] = f"{LOOPBACK_ADDRESS}:{listener.getsockname()[1]}"
        ledgers = json.dumps([addresses.get(slot, "removed") for slot in range(max(addresses) + 1)])
        original = config_path.read_text()
        edited, count = re.subn(r"(?m)^ledgers = \[[^]]*\]", f"ledgers = {ledgers}", original)
        assert count == 1, f"{config_path} has {count} `ledgers` settings, expected 1"
        config_path.write_text(edited)
        yield
        # `cluster apply` rewrites the replicas' files when it ends.
        if config_path.read_text() == edited:
            config_path.write_text(original)
