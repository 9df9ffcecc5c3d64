"""A cluster on loopback, its processes and its disks, controlled only as the docs describe."""

import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import BinaryIO
from urllib.parse import urlsplit

from client import Service, Token
from history import Finding, History
from postgres import PostgresServer, PostgresStore
from relay import Relay
from stores import Store, create_store_environment

LOOPBACK_ADDRESS = "127.0.0.1"
PORT_COUNT = 20
# The default exceeds the disk of an emulated machine.
MIN_FREE_BYTES = 64 << 20
READY_TIMEOUT_S = 45
# Of the UDP packets that pass a relay, unless a step sets another rate.
BASE_LOSS_RATE = 0.01


@dataclass
class Node:
    name: str
    data_dir: Path
    command: list[str]
    port: int | None = None
    # A pidfd, unlike a PID, never refers to a later process.
    pidfd: int | None = None
    process: subprocess.Popen[bytes] | None = None
    command_prefix: list[str] = field(default_factory=list)

    def has_exited(self, timeout_s: float = 0) -> bool:
        return self.pidfd is None or bool(select.select([self.pidfd], [], [], timeout_s)[0])


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = READY_TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.1)


def send_signal(nodes: Iterable[Node], number: signal.Signals) -> None:
    for node in nodes:
        if node.pidfd is not None:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(node.pidfd, number)


def copy_directory(source: Path, destination: Path) -> None:
    """Replaces `destination`. Files that a running node deletes during the copy are left out."""
    shutil.rmtree(destination, ignore_errors=True)
    destination.mkdir(mode=0o700, parents=True)
    for path in source.iterdir():
        with suppress(FileNotFoundError):
            if path.is_dir():
                copy_directory(path, destination / path.name)
            else:
                shutil.copy2(path, destination)


def empty_directory(directory: Path) -> None:
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def reserve_ports() -> tuple[int, socket.socket]:
    """Returns the first port of a free range, and a socket on its last port that keeps other scenarios out."""
    while True:
        base_port = random.SystemRandom().randrange(10_000, 29_000, PORT_COUNT)
        with suppress(OSError), ExitStack() as stack:
            sockets = [stack.enter_context(socket.socket()) for _ in range(PORT_COUNT)]
            for offset, probe in enumerate(sockets):
                probe.bind(("127.0.0.1", base_port + offset))
            return base_port, sockets[-1].dup()


class Cluster:
    def __init__(self, binary: Path, directory: Path, history: History, signer_prefix: str = "") -> None:
        """`signer_prefix` tells the signers of two clusters apart in one `history`."""
        self.signer_prefix = signer_prefix
        self.binary = binary
        self.directory = directory
        self.history = history
        self.root = directory / "cluster"
        self.base_port, self._port_reservation = reserve_ports()
        self.max_pause_s = 10
        self.max_clock_error_s = 10
        self.ledgers: list[Node] = []
        self.signers: list[Node] = []
        self.admin_secret = ""
        self.dev: subprocess.Popen[bytes] | None = None
        self.traffic_stop = threading.Event()
        self.stores: list[Store] = []
        self._relay: Relay | None = None
        self.resources = ExitStack()
        # If set, it holds the stores in place of mock buckets.
        self.postgres: PostgresServer | None = None
        # Scenarios of independent steps run only those whose names contain this text.
        self.step_filter = ""
        # Release 0.1.0 has no stores, and gets its default settings.
        self.is_first_release = False
        # Further lines of the spec's table `[ledger]`.
        self.ledger_settings = ""
        # Precedes the arguments of every process, for example to enter a namespace.
        self.command_prefix: list[str] = []
        # The address of each node that is not at `LOOPBACK_ADDRESS`.
        self.node_addresses: dict[str, str] = {}
        # Whether the spec gives the replicas the host name `localhost`.
        self.has_named_ledgers = False
        # The regions get equal shares of the replicas and of the signers, in their order.
        self.region_count = 1

    @property
    def nodes(self) -> list[Node]:
        return self.ledgers + self.signers

    @property
    def relay(self) -> Relay:
        assert self._relay is not None, "the cluster was started without a relay"
        return self._relay

    @property
    def service(self) -> Service:
        ports = {self.signer_prefix + node.name: node.port for node in self.signers if node.port}
        return Service(ports, self.root / "ca.pem", Token("admin", self.admin_secret), not self.node_addresses)

    def start_dev(self, *options: str, expected_output: str = "\nready") -> None:
        """Starts `leafsign dev`, and returns once it has printed `expected_output`."""
        output_path = self.directory / "dev.log"
        command = [str(self.binary), "dev", "--data-dir", str(self.root), "--base-port", str(self.base_port), *options]
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory / "state")}
        with output_path.open("wb") as output:
            self.dev = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment
            )
        wait_until(f"{expected_output!r} from dev", lambda: expected_output in "\n" + output_path.read_text(), 90)
        self.ledgers, self.signers = [], []
        for entry in json.loads((self.root / "nodes.json").read_text()):
            port = urlsplit(entry["endpoint"]).port if entry["endpoint"] else None
            node = Node(entry["name"], Path(entry["data_dir"]), entry["command"], port, os.pidfd_open(entry["pid"]))
            {"ledger": self.ledgers, "signer": self.signers}[entry["role"]].append(node)
        self.admin_secret = tomllib.loads((self.root / "client.toml").read_text())["token"]

    def stop_dev(self) -> None:
        assert self.dev is not None, "dev was not started"
        self.history.expect_equal("exit status of dev before the interrupt", self.dev.poll(), None)
        self.dev.send_signal(signal.SIGINT)
        self.history.expect_equal("exit status of dev after the interrupt", self.dev.wait(60), 0)
        running = [node.name for node in self.nodes if not node.has_exited()]
        self.history.expect_equal("nodes that outlive dev", running, [])

    def start_from_spec(
        self, ledger_count: int, signer_count: int, edit_config: Callable[[int, Path], None] | None = None
    ) -> None:
        """`edit_config` receives each replica's slot and configuration file before the replica starts."""
        self.create_configs(ledger_count, signer_count)
        if edit_config:
            for slot, node in enumerate(self.ledgers):
                edit_config(slot, self.root / node.name / "config.toml")
        self._start_and_bootstrap()

    def start_with_relay(self, ledger_count: int, seed: int, store_count: int = 3) -> None:
        """Starts three signers and the bucket stores. All links between nodes pass a relay, and so use UDP."""
        self.stores = self.start_stores(store_count)
        self.create_configs(ledger_count, 3)
        ports = {node.name: self.base_port + slot for slot, node in enumerate(self.ledgers)}
        self._relay = self.resources.enter_context(closing(Relay(ports, [node.name for node in self.signers], seed)))
        self.relay.set_packet_faults(BASE_LOSS_RATE)
        self.write_configs()
        self._start_and_bootstrap()

    def start_stores(self, store_count: int, url_host: str = LOOPBACK_ADDRESS) -> list[Store]:
        create_store = partial(PostgresStore, self.postgres) if self.postgres else Store
        return [self.resources.enter_context(closing(create_store(url_host))) for _ in range(store_count)]

    def create_configs(
        self, ledger_count: int, signer_count: int, *init_options: str, tolerances_s: tuple[int, int] = (4, 2)
    ) -> None:
        """By default with lower clock tolerances than the service's: they shorten pauses and a restore's margin."""
        self.max_pause_s, self.max_clock_error_s = tolerances_s
        self.ledgers = [self.describe_node("ledger", index, None) for index in range(ledger_count)]
        first_port = self.base_port + ledger_count
        self.signers = [self.describe_node("signer", index, first_port + index) for index in range(signer_count)]
        self.write_configs(*init_options)
        (self.root / "logs").mkdir()
        for node in self.nodes:
            node.data_dir.mkdir(mode=0o700, parents=True)

    def write_configs(self, *init_options: str) -> None:
        """Writes spec.toml for the current `stores`, and runs `cluster init`."""
        store_urls = [store.url for store in self.stores] or [(self.directory / "reservation-store").as_uri()]
        hosts = [self.node_addresses.get(node.name, LOOPBACK_ADDRESS) for node in self.nodes]
        ledgers = [self.format_ledger(hosts[slot], self.base_port + slot) for slot in range(len(self.ledgers))]
        signers = [
            f'{{ host = "{host}", port = {node.port}, name = "{node.name}" }}'
            for host, node in zip(hosts[len(ledgers) :], self.signers, strict=True)
        ]
        tolerances = [
            f"max_pause_ms = {self.max_pause_s * 1000}",
            f"max_clock_error_ms = {self.max_clock_error_s * 1000}",
        ]
        spec = self.directory / "spec.toml"
        settings = (
            f"reservation_stores = {json.dumps(store_urls)}\n"
            f"[ledger]\nmin_free_bytes = {MIN_FREE_BYTES}\n{self.ledger_settings}"
            f"timing = {{ {', '.join(tolerances)}, checkpoint_interval_ms = 3000 }}\n"
            f"[signer]\nthreads = 2\n{tolerances[0]}\n{tolerances[1]}\n"
        )
        text = f'data_root = "{self.root}/data"\n{"" if self.is_first_release else settings}'
        for index in range(self.region_count):
            text += f'[[regions]]\nname = "{f"region-{index}" if index else "local"}"\n'
            for name, entries in (("ledgers", ledgers), ("signers", signers)):
                count = len(entries) // self.region_count
                text += f"{name} = [{', '.join(entries[index * count : (index + 1) * count])}]\n"
        spec.write_text(text)
        self.run_command(0, "cluster", "init", spec, "--output-directory", self.root, *init_options)
        for node in self.nodes if self._relay else ():
            self.relay.redirect_node(node.name, self.root / node.name / "config.toml")

    def format_ledger(self, host: str, port: int) -> str:
        address = f'"{host}:{port}"'
        return f'{{ host = "localhost:{port}", listen = {address} }}' if self.has_named_ledgers else address

    def _start_and_bootstrap(self) -> None:
        self.start_nodes(self.nodes)
        self.bootstrap_ledger()

    def bootstrap_ledger(self) -> None:
        self.admin_secret = self.run_operator_command(0, "cluster", "bootstrap", "--timeout", 90).stdout.strip()
        self.wait_until_ready()
        self.run_operator_command(1, "cluster", "bootstrap")

    def start_nodes(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            assert node.pidfd is None, f"{node.name} is running"
            with (self.root / "logs" / f"{node.name}.log").open("ab") as log:
                node.process = subprocess.Popen(
                    self.command_prefix + node.command_prefix + node.command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=create_store_environment(node.name),
                )
            node.pidfd = os.pidfd_open(node.process.pid)

    def kill_nodes(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        self.report_exited_nodes(nodes)
        send_signal(nodes, number)
        for node in nodes:
            if not node.has_exited(READY_TIMEOUT_S):
                raise TimeoutError(f"{node.name} still runs {READY_TIMEOUT_S} s after {number.name}")
            if node.process:
                node.process.wait()
            if node.pidfd is not None:
                os.close(node.pidfd)
            node.pidfd = node.process = None

    def report_exited_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.pidfd is not None and node.has_exited():
                log = (self.root / "logs" / f"{node.name}.log").read_text()
                status = node.process.poll() if node.process else "in dev.log"
                self.history.findings.append(Finding("crash", f"{node.name} exited with status {status}: {log[-500:]}"))

    def close(self) -> None:
        self.traffic_stop.set()
        send_signal(self.nodes, signal.SIGKILL)
        if self.dev:
            self.dev.terminate()
            self.dev.wait()
        self.resources.close()

    def run_command(
        self, expected_status: int | None, *arguments: object, token: str | None = None
    ) -> subprocess.CompletedProcess[str]:
        words = [str(argument) for argument in arguments]
        result = subprocess.run(
            [*self.command_prefix, str(self.binary), *words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=120,
            env=self.create_environment(token),
            cwd=self.directory,
            check=False,
        )
        with (self.directory / "commands.log").open("a") as log:
            if words[:3] != ["--json", "cluster", "status"]:
                log.write(
                    f"{time.strftime('%T')} {' '.join(words)} -> {result.returncode}\n{result.stdout}{result.stderr}"
                )
        if expected_status is not None:
            description = f"exit status of `{' '.join(words)}` ({result.stderr[-400:].strip()})"
            self.history.expect_equal(description, result.returncode, expected_status)
        return result

    def start_command(self, *arguments: object, output: BinaryIO | None = None) -> subprocess.Popen[bytes]:
        """Runs a command in the background, at most until the cluster closes."""
        with (self.directory / "commands.log").open("ab") as log:
            process = subprocess.Popen(
                [*self.command_prefix, str(self.binary), *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=output or log,
                stderr=log,
                env=self.create_environment(),
                cwd=self.directory,
            )
        self.resources.callback(process.kill)
        return process

    def create_environment(self, token: str | None = None) -> dict[str, str]:
        client = {"LEAFSIGN_CONFIG": str(self.root / "client.toml"), "LEAFSIGN_TOKEN": token or self.admin_secret}
        return client | create_store_environment("operator")

    def run_operator_command(self, expected_status: int | None, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.run_command(expected_status, *arguments, "--operator-config", self.root / "operator.toml")

    def get_state(self) -> str:
        return str(json.loads(self.run_operator_command(None, "--json", "cluster", "status").stdout).get("state"))

    def find_leader(self) -> Node:
        """Returns the first replica during an election."""
        replicas = json.loads(self.run_operator_command(None, "--json", "cluster", "status").stdout)["replicas"]
        roles = [(replica["status"] or {}).get("role") for replica in replicas]
        return self.ledgers[roles.index("leader") if "leader" in roles else 0]

    def is_ready(self, timeout_s: int) -> bool:
        return self.run_operator_command(None, "cluster", "status", "--wait", "--timeout", timeout_s).returncode == 0

    def wait_until_ready(self) -> None:
        is_ready = self.is_ready(READY_TIMEOUT_S)
        self.report_exited_nodes(self.nodes)
        if not is_ready:
            status = self.run_operator_command(None, "cluster", "status").stdout
            raise TimeoutError(f"the cluster is not ready after {READY_TIMEOUT_S} s: {status}")

    def wait_until_sealed(self) -> None:
        try:
            wait_until("sealed state", lambda: self.get_state() == "sealed")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {self.run_operator_command(None, 'cluster', 'status').stdout}") from None

    def describe_node(self, role: str, index: int, port: int | None) -> Node:
        name = f"{role}-{index}"
        command = [str(self.binary), role, "--config", str(self.root / name / "config.toml")]
        return Node(name, self.root / "data" / name, command, port)
