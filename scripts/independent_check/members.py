"""`cluster apply` under load: three replicas become six, a region is replaced, and three remain."""

import json
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from client import Client
from cluster import LOOPBACK_ADDRESS, Cluster, Node, copy_directory, empty_directory, send_signal, wait_until
from faults import expect_liveness, pause_nodes, record_step, run_step
from history import Finding, Request
from restores import Restores
from upgrade import list_cluster_versions, wait_for_next_version
from workload import Workload

# The slots of each region. A new ledger gets the next slot in the spec's order.
Layout = dict[str, list[int]]
LAYOUTS: dict[str, Layout] = {
    "grow to six": {"west": [0, 3], "central": [1, 4], "europe": [2, 5]},
    "replace a region": {"west": [0, 3], "central": [1, 4], "asia": [6, 7]},
    "shrink to three": {"west": [3], "central": [1], "asia": [7]},
}
FIRST_LEDGER_COUNT = 3
SIGNER_COUNT = 3
APPLY_TIMEOUT_S = 20
MAX_RUN_COUNT = 12
STEADY_KEY = "steady"
STEP_LINE = re.compile("move to |add ledger-|remove ledger-")

Command = subprocess.Popen[str]


def run_member_changes(cluster: Cluster, seed: int, binary: Path, has_faults: bool) -> None:
    """`cluster` may run the previous release, and is then upgraded to `binary` first."""
    cluster.stores = cluster.start_stores(FIRST_LEDGER_COUNT)
    cluster.start_from_spec(FIRST_LEDGER_COUNT, SIGNER_COUNT)
    workload = Workload(cluster, seed)
    changes = MemberChanges(cluster, workload, random.Random(seed))
    workload.client.create_key(STEADY_KEY, params="h10w4/h10w4", max_rate=1000)
    workload.start_traffic()
    workload.start_thread(changes.sign_steadily, 20)
    time.sleep(2)
    if cluster.binary != binary:
        run_step(workload, "upgrade", partial(changes.upgrade_nodes, binary))
    backup = changes.take_backup_and_revoke()
    changes.copy_disks()
    for name, layout in LAYOUTS.items():
        run_step(workload, name, partial(changes.apply_layout, layout, has_faults))
    run_step(workload, "the first replicas return on their first disks", changes.revert_first_replicas)
    with record_step(cluster.history, "backup from before the changes, onto the present replicas"):
        changes.restore_backup(backup)
    workload.settle_requests()


class MemberChanges(Restores):
    def __init__(self, cluster: Cluster, workload: Workload, generator: random.Random) -> None:
        super().__init__(cluster, workload, generator, False)
        self.nodes = dict(enumerate(cluster.ledgers))
        self.stores = dict(enumerate(cluster.stores))
        self.faults: list[Callable[[Command], None]] = []
        cluster.resources.callback(lambda: send_signal(self.nodes.values(), signal.SIGKILL))

    def sign_steadily(self, client: Client, generator: random.Random) -> None:
        """Sends requests that no limit refuses, and retries none."""
        while not self.cluster.traffic_stop.wait(0.02):
            request = Request("admin", STEADY_KEY, generator.randbytes(8).hex(), generator.randbytes(32))
            client.sign_request(generator.choice(client.signers), self.cluster.service.admin, request)

    def upgrade_nodes(self, binary: Path) -> None:
        cluster = self.cluster
        previous_versions, cluster.binary = list_cluster_versions(cluster), binary
        for node in cluster.nodes:
            cluster.kill_nodes([node], signal.SIGTERM)
            node.command[0] = str(binary)
            cluster.start_nodes([node])
            cluster.wait_until_ready()
        wait_for_next_version(cluster, previous_versions)

    def copy_disks(self) -> None:
        """Copies each replica's disk and files, unless it has a copy."""
        for node in self.cluster.ledgers:
            if not self.get_copy(node).exists():
                pause_nodes([node])
                copy_directory(node.data_dir, self.get_copy(node) / "data")
                send_signal([node], signal.SIGCONT)
                copy_directory(self.cluster.root / node.name, self.get_copy(node) / "files")

    def get_copy(self, node: Node) -> Path:
        return self.cluster.directory / "old" / node.name

    def get_port(self, slot: int) -> int:
        return self.cluster.base_port + slot + (SIGNER_COUNT if slot >= FIRST_LEDGER_COUNT else 0)

    def write_spec(self, layout: Layout) -> None:
        """Each replica has a store of its own. The signers stay in the first region."""
        cluster, path = self.cluster, self.cluster.directory / "spec.toml"
        slots = [slot for region_slots in layout.values() for slot in region_slots]
        for slot in sorted(set(slots) - set(self.nodes)):
            self.nodes[slot] = cluster.describe_node("ledger", slot, None)
            (self.stores[slot],) = cluster.start_stores(1)
        cluster.stores = [self.stores[slot] for slot in slots]
        text = path.read_text()
        signers = next(line for line in text.splitlines() if line.startswith("signers ="))
        urls = json.dumps([store.url for store in cluster.stores])
        text = re.sub("reservation_stores = .*", f"reservation_stores = {urls}", text.split("[[regions]]")[0])
        for index, (name, region_slots) in enumerate(layout.items()):
            addresses = json.dumps([f"{LOOPBACK_ADDRESS}:{self.get_port(slot)}" for slot in region_slots])
            text += f'[[regions]]\nname = "{name}"\nledgers = {addresses}\n{"" if index else signers}\n'
        path.write_text(text)

    def apply_layout(self, layout: Layout, has_faults: bool) -> None:
        """Afterwards it stops the removed replicas, and restarts the others with their new files."""
        cluster = self.cluster
        self.write_spec(layout)
        if has_faults:
            if not any(self.run_apply(True) for _ in range(MAX_RUN_COUNT)):
                raise TimeoutError(f"`cluster apply` failed {MAX_RUN_COUNT} times")
        else:
            start = time.monotonic()
            with expect_liveness(self.history, "cluster apply"):
                self.history.expect_equal("success of `cluster apply`", self.run_apply(False), True)
            self.expect_no_failed_request(start)
        remaining = [self.nodes[slot] for slot in sorted(slot for slots in layout.values() for slot in slots)]
        cluster.kill_nodes([node for node in cluster.ledgers if node not in remaining], signal.SIGTERM)
        cluster.ledgers = remaining
        status = json.loads(cluster.run_operator_command(None, "--json", "cluster", "status").stdout)
        names = [replica["name"] for replica in status["replicas"]]
        self.history.expect_equal("replicas in the status", names, [node.name for node in remaining])
        for node in remaining:
            cluster.wait_until_ready()
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
        cluster.wait_until_ready()
        self.copy_disks()

    def run_apply(self, has_faults: bool) -> bool:
        """Runs the command once, starts the replicas that it names, and returns whether it succeeded."""
        cluster = self.cluster
        cluster.wait_until_ready()
        arguments = (
            f"cluster apply spec.toml --operator-config {cluster.root}/operator.toml --timeout {APPLY_TIMEOUT_S}"
        )
        with (
            (cluster.directory / "commands.log").open("a") as log,
            subprocess.Popen(
                [cluster.binary, *arguments.split()],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                cwd=cluster.directory,
                env=cluster.create_environment(),
            ) as command,
        ):
            for line in command.stdout or ():
                log.write(f"{time.strftime('%T')} {line}")
                if (slot := re.match(r"Copy \S+/ledger-(\d) to", line)) and self.nodes[int(slot[1])].pidfd is None:
                    cluster.ledgers.append(self.nodes[int(slot[1])])
                    cluster.start_nodes(cluster.ledgers[-1:])
                elif has_faults and STEP_LINE.match(line):
                    time.sleep(self.generator.choice((0, 0.05, 0.2, 1.1)))
                    self.take_fault()(command)
        return command.returncode == 0

    def take_fault(self) -> Callable[[Command], None]:
        """Returns every kind of fault once before any repeats."""
        if not self.faults:
            self.faults = [
                Command.kill,
                lambda _: self.restart_nodes([self.find_leader()]),
                lambda _: self.restart_nodes([self.find_leader()], self.restore_first_disk),
                lambda _: self.restart_nodes(self.cluster.ledgers[-1:], lambda node: empty_directory(node.data_dir)),
                lambda _: self.restart_nodes(self.cluster.ledgers),
                lambda _: self.pause_leader(),
            ]
            self.generator.shuffle(self.faults)
        return self.faults.pop()

    def find_leader(self) -> Node:
        """Returns the first replica during an election."""
        rows = json.loads(self.cluster.run_operator_command(None, "--json", "cluster", "status").stdout)["replicas"]
        names = [row["name"] for row in rows if (row["status"] or {}).get("role") == "leader"]
        return next((node for node in self.cluster.ledgers if node.name in names), self.cluster.ledgers[0])

    def restore_first_disk(self, node: Node) -> None:
        if self.get_copy(node).exists():
            copy_directory(self.get_copy(node) / "data", node.data_dir)

    def restart_nodes(self, nodes: list[Node], change_disk: Callable[[Node], None] = lambda _: None) -> None:
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            change_disk(node)
        self.cluster.start_nodes(nodes)
        wait_until("a ready replica", lambda: self.cluster.get_state() in ("ready", "degraded"))

    def pause_leader(self) -> None:
        node = self.find_leader()
        pause_nodes([node])
        time.sleep(self.cluster.max_pause_s + 1)
        send_signal([node], signal.SIGCONT)

    def revert_first_replicas(self) -> None:
        """They are all the voters of their own logs, and their certificates are valid in their old files."""
        cluster, first_nodes = self.cluster, [self.nodes[slot] for slot in range(FIRST_LEDGER_COUNT)]
        cluster.kill_nodes([node for node in first_nodes if node in cluster.ledgers])
        for node in first_nodes:
            self.restore_first_disk(node)
            node.command[-1] = str(self.get_copy(node) / "files" / "config.toml")
        cluster.start_nodes(first_nodes)
        time.sleep(5)
        cluster.wait_until_ready()
        cluster.kill_nodes(first_nodes, signal.SIGTERM)
        for node in first_nodes:
            node.command[-1] = str(cluster.root / node.name / "config.toml")
        cluster.start_nodes(node for node in first_nodes if node in cluster.ledgers)

    def expect_no_failed_request(self, start: float) -> None:
        """Other keys reach their limits, and a refusal that crosses a change of the leader is a 503."""
        self.workload.wait_until_signing()
        end = time.monotonic()
        attempts = [attempt for attempt in self.history.attempts if start <= attempt.start and attempt.end < end]
        failed = [attempt for attempt in attempts if attempt.request.key == STEADY_KEY and attempt.status != 200]
        self.history.findings += [Finding("failed-attempt", str(attempt)) for attempt in failed]
