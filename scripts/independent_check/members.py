"""Changes under load: three replicas become six, 3 signers become 30, a region is replaced, and all shrink again."""

import json
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from client import UNKNOWN_OUTCOME, Client
from cluster import LOOPBACK_ADDRESS, Cluster, Node, copy_directory, send_signal, wait_until
from faults import expect_liveness, get_old_copy, pause_nodes, record_step, run_step
from history import Finding, Request
from member_faults import Fault, MemberFaults, restore_old_disk
from partitions import POOL_NAME, NamedRelay
from restores import Restores
from signer_pool import SignerPool
from upgrade import list_cluster_versions, wait_for_next_version
from workload import Workload

# The slots of each region. A new ledger gets the next slot in the spec's order.
Layout = dict[str, list[int]]
SIX_REPLICAS: Layout = {"west": [0, 3], "central": [1, 4], "europe": [2, 5]}
OTHER_REGION: Layout = {"west": [0, 3], "central": [1, 4], "asia": [6, 7]}
THREE_REPLICAS: Layout = {"west": [3], "central": [1], "asia": [7]}
FIRST_LEDGER_COUNT = 3
SLOT_COUNT = 8
SIGNER_COUNT = 3
INSTANCE_COUNT = 27
SHORT_INSTANCE_COUNT = 3
APPLY_TIMEOUT_S = 20
SHORT_APPLY_TIMEOUT_S = 90
MAX_RUN_COUNT = 12
STEADY_KEY = "steady"
STEADY_THREAD_COUNT = 4
# The default `timeout_ms` of a client file.
REQUEST_TIMEOUT_S = 20
STEP_LINE = re.compile("move to |add ledger-|remove ledger-")


def run_member_changes(cluster: Cluster, seed: int, binary: Path, has_faults: bool, is_short: bool) -> None:
    """`cluster` may run the previous release, and is then upgraded to `binary` first.

    Without faults, no attempt may fail. If `is_short`, nothing depends on the machine's speed: a request may be retried.
    """
    cluster.stores = cluster.start_stores(FIRST_LEDGER_COUNT)
    cluster.has_named_ledgers = has_faults
    cluster.create_configs(FIRST_LEDGER_COUNT, SIGNER_COUNT, tolerances_s=(10, 10) if is_short else (4, 2))
    ledgers = cluster.ledgers + [
        cluster.describe_node("ledger", slot, None) for slot in range(FIRST_LEDGER_COUNT, SLOT_COUNT)
    ]
    pool, faults = SignerPool(cluster, SHORT_INSTANCE_COUNT if is_short else INSTANCE_COUNT), None
    if has_faults:
        network = NamedRelay(cluster, {node.name: get_port(cluster, slot) for slot, node in enumerate(ledgers)}, seed)
        # The relay's one core cannot carry all instances.
        for node in ledgers + cluster.signers + pool.instances[::4]:
            network.redirect_node(node, POOL_NAME if node in pool.instances else node.name)
        faults = MemberFaults(cluster, pool, network.relay, random.Random(seed))
    cluster.start_nodes(cluster.nodes)
    cluster.bootstrap_ledger()
    workload = Workload(cluster, seed)
    changes = MemberChanges(workload, random.Random(seed), ledgers, pool, faults, is_short)
    workload.client.create_key(STEADY_KEY, params="h10w4/h10w4", max_rate=1000)
    workload.start_traffic()
    for _ in range(1 if is_short else STEADY_THREAD_COUNT):
        workload.start_thread(changes.sign_steadily, 2 if has_faults else REQUEST_TIMEOUT_S)
    time.sleep(2)
    start, is_strict = time.monotonic(), not has_faults and not is_short
    with expect_liveness(cluster.history, "the changes") if is_strict else nullcontext():
        if cluster.binary != binary:
            run_step(workload, "upgrade", partial(changes.upgrade_nodes, binary))
        backup = changes.take_backup_and_revoke()
        changes.copy_disks()
        for name, step in (
            ("grow to six replicas", partial(changes.apply_layout, SIX_REPLICAS)),
            ("add signers", changes.add_signers),
            ("replace a region", partial(changes.apply_layout, OTHER_REGION)),
            ("shrink to three replicas", partial(changes.apply_layout, THREE_REPLICAS)),
            ("remove signers", changes.remove_signers),
        ):
            run_step(workload, name, step)
    if not has_faults:
        changes.expect_no_failure(start, is_strict)
    if not is_short:
        run_step(workload, "the first replicas return on their first disks", changes.revert_first_replicas)
        with record_step(cluster.history, "backup from before the changes, onto the present replicas"):
            changes.restore_backup(backup)
    workload.settle_requests()


def get_port(cluster: Cluster, slot: int) -> int:
    return cluster.base_port + slot + (SIGNER_COUNT if slot >= FIRST_LEDGER_COUNT else 0)


class MemberChanges(Restores):
    def __init__(
        self,
        workload: Workload,
        generator: random.Random,
        nodes: list[Node],
        pool: SignerPool,
        faults: MemberFaults | None,
        is_short: bool,
    ) -> None:
        """`nodes` has the replica of each slot that the changes use."""
        cluster = workload.cluster
        super().__init__(cluster, workload, generator, False)
        self.nodes = nodes
        self.stores = dict(enumerate(cluster.stores))
        self.pool = pool
        self.faults = faults
        self.is_short = is_short
        self.command: subprocess.Popen[str] | None = None
        self.failed_requests: list[Request] = []
        cluster.resources.callback(lambda: send_signal(self.nodes, signal.SIGKILL))

    def sign_steadily(self, client: Client, generator: random.Random) -> None:
        """Sends requests that no limit refuses through the load balancer. A fifth repeats an earlier one."""
        requests: list[Request] = []
        process_ids: dict[str, int | None] = {}
        client.service = self.pool.service
        while not self.cluster.traffic_stop.wait(0.02):
            requests.append(Request("admin", STEADY_KEY, generator.randbytes(8).hex(), generator.randbytes(32)))
            request = generator.choice(requests) if generator.random() < 0.2 else requests[-1]
            deadline, status = time.monotonic() + REQUEST_TIMEOUT_S, 0
            while status in UNKNOWN_OUTCOME and time.monotonic() < deadline:
                with self.pool.choose_signer(generator) as signer:
                    # A load balancer keeps no connection to a process that it has removed.
                    process_id = self.pool.find_process_id(signer)
                    if process_ids.setdefault(signer, process_id) != process_id:
                        process_ids[signer] = process_id
                        client.close_connection(signer)
                    status = client.sign_request(signer, client.service.admin, request).status
                if status != 200 and self.cluster.traffic_stop.wait(0.05):
                    return
            if status != 200:
                self.failed_requests.append(request)

    def upgrade_nodes(self, binary: Path) -> None:
        cluster = self.cluster
        previous_versions, cluster.binary = list_cluster_versions(cluster), binary
        for node in self.nodes:
            node.command[0] = str(binary)
        for node in cluster.ledgers:
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
            cluster.wait_until_ready()
        for node in cluster.signers:
            self.pool.stop_signers([node])
            self.pool.start_signers([node])
        wait_for_next_version(cluster, previous_versions)

    def copy_disks(self) -> None:
        """Copies each replica's disk and files, unless it has a copy."""
        for node in self.cluster.ledgers:
            if not (copy := get_old_copy(self.cluster, node)).exists():
                copy.mkdir(parents=True)
                pause_nodes([node])
                subprocess.run(["cp", "-a", node.data_dir, copy / "data"], check=True)
                send_signal([node], signal.SIGCONT)
                copy_directory(self.cluster.root / node.name, copy / "files")

    def add_signers(self) -> None:
        self.scale_pool(self.pool.start_signers, self.pool.instances)
        names = {node.name for node in self.pool.instances}
        wait_until(
            "signature from every instance",
            lambda: names <= {attempt.signer for attempt in self.history.attempts if attempt.signature},
        )

    def remove_signers(self) -> None:
        self.scale_pool(self.pool.stop_signers, self.pool.instances[::-1])

    def scale_pool(self, change_signers: Callable[[list[Node]], None], nodes: list[Node]) -> None:
        """Changes `nodes` in groups, with a fault of the replicas during each and one of the pool after it."""
        faults = []
        if self.faults:
            faults = list(zip(self.faults.list_pool_faults(), self.faults.generate_replica_faults(), strict=False))
        *groups, last_group = (nodes[index :: len(faults) + 1] for index in range(len(faults) + 1))
        for group, (pool_fault, replica_fault) in zip(groups, faults, strict=True):
            with ThreadPoolExecutor(1) as executor:
                running_fault = executor.submit(self.run_fault, replica_fault)
                change_signers(group)
                running_fault.result()
            self.cluster.wait_until_ready()
            self.run_fault(pool_fault)
            self.pool.wait_for_rows()
        change_signers(last_group)
        self.pool.wait_for_rows()

    def run_fault(self, fault: Fault) -> None:
        with record_step(self.history, f"    {fault[0]}"):
            fault[1]()

    def write_spec(self, layout: Layout) -> None:
        """Each replica has a store of its own. The signers stay in the first region."""
        cluster, path = self.cluster, self.cluster.directory / "spec.toml"
        slots = [slot for region_slots in layout.values() for slot in region_slots]
        for slot in sorted(set(slots) - set(self.stores)):
            (self.stores[slot],) = cluster.start_stores(1)
        cluster.stores = [self.stores[slot] for slot in slots]
        text = path.read_text()
        signers = next(line for line in text.splitlines() if line.startswith("signers ="))
        urls = json.dumps([store.url for store in cluster.stores])
        text = re.sub("reservation_stores = .*", f"reservation_stores = {urls}", text.split("[[regions]]")[0])
        for index, (name, region_slots) in enumerate(layout.items()):
            addresses = ", ".join(
                cluster.format_ledger(LOOPBACK_ADDRESS, get_port(cluster, slot)) for slot in region_slots
            )
            text += f'[[regions]]\nname = "{name}"\nledgers = [{addresses}]\n{"" if index else signers}\n'
        path.write_text(text)

    def apply_layout(self, layout: Layout, faults: Iterator[Fault] | None = None) -> None:
        """Afterwards it stops the removed replicas, and restarts the others with their new files."""
        cluster = self.cluster
        self.write_spec(layout)
        if self.faults:
            faults = self.faults.generate_replica_faults(lambda: self.command.kill() if self.command else None)
        if faults:
            if not any(self.run_apply(faults) for _ in range(MAX_RUN_COUNT)):
                raise TimeoutError(f"`cluster apply` failed {MAX_RUN_COUNT} times")
        else:
            self.history.expect_equal("success of `cluster apply`", self.run_apply(None), True)
        remaining = [self.nodes[slot] for slot in sorted(slot for slots in layout.values() for slot in slots)]
        cluster.kill_nodes([node for node in cluster.ledgers if node not in remaining], signal.SIGTERM)
        cluster.ledgers = remaining
        status = json.loads(cluster.run_operator_command(None, "--json", "cluster", "status").stdout)
        names = [replica["name"] for replica in status["replicas"]]
        self.history.expect_equal("replicas in the status", names, [node.name for node in remaining])
        for node in remaining[:1] if self.is_short else remaining:
            cluster.wait_until_ready()
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
        cluster.wait_until_ready()
        self.copy_disks()

    def run_apply(self, faults: Iterator[Fault] | None) -> bool:
        """Runs the command once, starts the replicas that it names, and returns whether it succeeded.

        Each step gets its own fault, and the command runs beside it.
        """
        cluster = self.cluster
        cluster.wait_until_ready()
        timeout_s = SHORT_APPLY_TIMEOUT_S if self.is_short else APPLY_TIMEOUT_S
        arguments = f"cluster apply spec.toml --operator-config {cluster.root}/operator.toml --timeout {timeout_s}"
        running_fault: Future[None] | None = None
        with (
            (cluster.directory / "commands.log").open("a", buffering=1) as log,
            ThreadPoolExecutor(1) as executor,
            subprocess.Popen(
                [cluster.binary, *arguments.split()],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                cwd=cluster.directory,
                env=cluster.create_environment(),
            ) as self.command,
        ):
            for line in self.command.stdout or ():
                log.write(f"{time.strftime('%T')} {line}")
                if (slot := re.match(r"Copy \S+/ledger-(\d) to", line)) and self.nodes[int(slot[1])].pidfd is None:
                    cluster.ledgers.append(self.nodes[int(slot[1])])
                    cluster.start_nodes(cluster.ledgers[-1:])
                elif faults and STEP_LINE.match(line):
                    if running_fault:
                        self.command.send_signal(signal.SIGSTOP)
                        try:
                            running_fault.result()
                        finally:
                            self.command.send_signal(signal.SIGCONT)
                    time.sleep(self.generator.choice((0, 0.05, 0.2, 1.1)))
                    running_fault = executor.submit(self.run_fault, next(faults))
        if running_fault:
            running_fault.result()
        return self.command.returncode == 0

    def revert_first_replicas(self) -> None:
        """They are all the voters of their own logs, and their certificates are valid in their old files."""
        cluster, first_nodes = self.cluster, [self.nodes[slot] for slot in range(FIRST_LEDGER_COUNT)]
        cluster.kill_nodes([node for node in first_nodes if node in cluster.ledgers])
        for node in first_nodes:
            restore_old_disk(cluster, node)
            node.command[-1] = str(get_old_copy(cluster, node) / "files" / "config.toml")
        cluster.start_nodes(first_nodes)
        time.sleep(5)
        cluster.wait_until_ready()
        cluster.kill_nodes(first_nodes, signal.SIGTERM)
        for node in first_nodes:
            node.command[-1] = str(cluster.root / node.name / "config.toml")
        cluster.start_nodes(node for node in first_nodes if node in cluster.ledgers)

    def expect_no_failure(self, start: float, counts_attempts: bool) -> None:
        """Other keys reach their limits, and a refusal that crosses a change of the leader is a 503."""
        self.history.findings += [Finding("failed-request", str(request)) for request in self.failed_requests]
        attempts = [a for a in self.history.attempts if start <= a.start and a.request.key == STEADY_KEY]
        failed = [attempt for attempt in attempts if attempt.status != 200 and counts_attempts]
        self.history.findings += [Finding("failed-attempt", str(attempt)) for attempt in failed]
