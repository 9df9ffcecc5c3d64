"""Instances from one signer's files, and the load balancer that an orchestrator keeps up to date."""

import json
import random
import signal
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

from client import Client, Service
from cluster import LOOPBACK_ADDRESS, PORT_COUNT, Cluster, Node, copy_directory, reserve_ports, wait_until


class SignerPool:
    def __init__(self, cluster: Cluster, instance_count: int) -> None:
        """Copies the first signer's files as they are now. The instances never get newer ones, and share a disk."""
        self.cluster = cluster
        self.config_path = cluster.directory / "pool" / "config.toml"
        self.data_dir = cluster.directory / "pool-data"
        copy_directory(cluster.root / cluster.signers[0].name, self.config_path.parent)
        ports: list[int] = []
        while len(ports) < instance_count:
            base_port, reservation = reserve_ports()
            cluster.resources.enter_context(reservation)
            ports += range(base_port, base_port + PORT_COUNT - 1)
        self.instances = [self._describe_instance(index, ports[index]) for index in range(instance_count)]
        self._balanced_names = [node.name for node in cluster.signers]
        self._request_counts: Counter[str] = Counter()
        self._lock = threading.Condition()
        cluster.resources.callback(lambda: cluster.kill_nodes(self.list_running()))

    @property
    def service(self) -> Service:
        ports = {node.name: node.port for node in self.instances if node.port}
        return replace(self.cluster.service, ports=self.cluster.service.ports | ports)

    def list_running(self) -> list[Node]:
        return [node for node in self.instances if node.pidfd is not None]

    def find_process_id(self, name: str) -> int | None:
        process = next(node.process for node in self.cluster.signers + self.instances if node.name == name)
        return process.pid if process else None

    @contextmanager
    def choose_signer(self, generator: random.Random) -> Iterator[str]:
        """Yields one of the signers and instances that the load balancer has."""
        with self._lock:
            name = generator.choice(self._balanced_names)
            self._request_counts[name] += 1
        try:
            yield name
        finally:
            with self._lock:
                self._request_counts[name] -= 1
                self._lock.notify_all()

    def start_signers(self, nodes: list[Node]) -> None:
        """Gives each to the load balancer as soon as it reports that it is ready."""
        for node in nodes:
            node.command[0] = str(self.cluster.binary)
        self.cluster.start_nodes(nodes)
        client = Client(self.service, self.cluster.history, 1)

        def is_ready(node: Node) -> bool:
            return client.send_request(node.name, "GET", "/readyz", None).status == 200

        for node in nodes:
            wait_until(f"readiness of {node.name}", partial(is_ready, node))
            with self._lock:
                self._balanced_names.append(node.name)

    def stop_signers(self, nodes: list[Node]) -> None:
        names, processes = [node.name for node in nodes], [node.process for node in nodes]
        with self._lock:
            self._balanced_names = [name for name in self._balanced_names if name not in names]
            self._lock.wait_for(lambda: not any(self._request_counts[name] for name in names))
        self.cluster.kill_nodes(nodes, signal.SIGTERM)
        statuses = [process and process.returncode for process in processes]
        self.cluster.history.expect_equal(f"exit statuses of {names}", statuses, [0] * len(nodes))

    def wait_for_rows(self) -> None:
        """Waits until the status has one row with a session for each running process, and no other."""
        expected = sorted((f"{LOOPBACK_ADDRESS}:{n.port}", True) for n in self.cluster.signers + self.list_running())

        def has_expected_rows() -> bool:
            rows = json.loads(self.cluster.run_operator_command(None, "--json", "cluster", "status").stdout)["signers"]
            return sorted((row["address"] or "", row["has_session"]) for row in rows) == expected

        wait_until(f"status with the signers {expected}", has_expected_rows)

    def _describe_instance(self, index: int, port: int) -> Node:
        options = f"--config={self.config_path}", f"--data-dir={self.data_dir}", f"--listen={LOOPBACK_ADDRESS}:{port}"
        return Node(f"instance-{index}", self.data_dir, [str(self.cluster.binary), "signer", *options], port)
