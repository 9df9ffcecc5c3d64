"""Live clones and reverts of nodes' memory under load. With intact stores, none of them may reuse a leaf.

Clients send to every copy throughout. Unless an operator restores, the copies together must act as one ledger.
"""

import os
import random
import shutil
import threading
import time
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from client import Client
from cluster import LOOPBACK_ADDRESS, Cluster, wait_until
from faults import record_step
from guests import CriuGuest, Guest, QemuGuest, format_node_command
from history import Request
from restores import Copy, Restores
from sandbox import GUEST_ADDRESS, HOST_ADDRESS, Endpoint, Sandbox
from stores import StoreFault
from workload import KEYS, Workload

# How long the copies run before the check looks for one that serves.
OVERLAP_S = 3
UNCONFIRMED_SEAL = "nothing shows that its store was not rolled back"
# Both copies of a split clone may seal, but not in this many consecutive runs.
MAX_SEALED_RUN_COUNT = 3
FLOOD_KEY = "flood"
FLOOD_BATCH_COUNT = 20
# Trees that an emulated CPU builds in about a second.
EMULATED_KEY_FIELDS: dict[str, dict[str, object]] = {name: {"params": "h10w1/h5w2", "max_rate": 60} for name in KEYS}


@dataclass(frozen=True)
class Trial:
    is_clone: bool
    # From the snapshot to its resumption.
    age_s: float
    # Of all stores, from the snapshot until the end of `OVERLAP_S`.
    store_fault: StoreFault = StoreFault.NONE
    # The indexes of the stores that the original and the copy reach during `OVERLAP_S`.
    reachable_stores: tuple[tuple[int, ...], tuple[int, ...]] = ((0, 1, 2), (0, 1, 2))

    def __str__(self) -> str:
        kind = "clone" if self.is_clone else "revert"
        return f"{kind} after {self.age_s} s; stores {self.store_fault.name}, reachable {self.reachable_stores}"


CRIU_TRIALS = [
    *(Trial(is_clone, age_s) for is_clone in (True, False) for age_s in (0, 0.3, 2)),
    *(
        Trial(is_clone, 0.3, fault)
        for is_clone in (True, False)
        for fault in (StoreFault.REFUSES_WRITES, StoreFault.NEVER_ANSWERS, StoreFault.DELAYS_WRITES)
    ),
    Trial(True, 0, StoreFault.STALE_READS),
    Trial(True, 0, reachable_stores=((0, 1), (1, 2))),
    Trial(True, 0, reachable_stores=((0,), (1, 2))),
    Trial(True, 0, reachable_stores=((), (0, 1, 2))),
]
QEMU_TRIALS = [
    Trial(True, 0),
    Trial(True, 0, StoreFault.REFUSES_WRITES),
    Trial(True, 0, reachable_stores=((), (0, 1, 2))),
    Trial(False, 0.3),
    Trial(False, 30),
    Trial(False, 30, StoreFault.REFUSES_WRITES),
    Trial(False, 3, StoreFault.NEVER_ANSWERS),
]
# The nodes in the guest, the other nodes that are paused from the snapshot to the revert, and those paused after it.
PARTIAL_REVERTS = {
    "qemu-site": ("ledger-0 signer-0", "", "ledger-1 ledger-2 signer-1"),
    "qemu-majority": ("ledger-0 ledger-1 signer-0", "", "ledger-2 signer-1"),
    "qemu-replica": ("ledger-0", "ledger-2 signer-1", "ledger-1 signer-0"),
}


def run_snapshots(cluster: Cluster, seed: int, name: str) -> None:
    if name == "criu":
        snapshots, trials = Snapshots(cluster, seed, CriuGuest(), "ledger signer"), CRIU_TRIALS
    elif name == "qemu":
        snapshots, trials = Snapshots(cluster, seed, QemuGuest(cluster.directory), "ledger signer"), QEMU_TRIALS
    else:
        guest, (guest_names, *paused_names) = QemuGuest(cluster.directory), PARTIAL_REVERTS[name]
        snapshots, trials = Snapshots(cluster, seed, guest, guest_names), []
        with record_step(cluster.history, f"revert of {guest_names} after 5 s"):
            snapshots.revert_some_nodes(guest, *paused_names)
    for trial in random.Random(seed).sample(trials, len(trials)):
        if cluster.step_filter in str(trial):
            with record_step(cluster.history, str(trial)):
                if not any(snapshots.run_trial(trial) for _ in range(MAX_SEALED_RUN_COUNT)):
                    raise TimeoutError(f"both copies were sealed in {MAX_SEALED_RUN_COUNT} runs of `{trial}`")
    snapshots.restores.workload.settle_requests()


class Site:
    """One of two sets of forwarded ports, and the sandbox that currently serves them."""

    def __init__(self, cluster: Cluster, index: int) -> None:
        self._ports = {node.name: node.port or 0 for node in cluster.signers}
        self.cluster = copy(cluster)
        self.cluster.signer_prefix = f"site-{index}-"
        self.cluster.signers = [
            replace(n, port=self._ports[n.name] + index * len(self._ports)) for n in cluster.signers
        ]

    def open_sandbox(self, guest: Guest, state_directory: Path) -> None:
        self.sandbox = Sandbox(state_directory, self.cluster.root / "data")
        self.cluster.resources.callback(self.sandbox.close)
        self.cluster.command_prefix = self.sandbox.command_prefix
        guest.create_network(self.sandbox)
        for node in self.cluster.signers:
            target = Endpoint(self.sandbox.pid, self.cluster.node_addresses[node.name], self._ports[node.name])
            self.sandbox.set_route(node.name, (Endpoint(os.getpid(), LOOPBACK_ADDRESS, node.port or 0), target))
        self.connect_stores()

    def connect_stores(self, indexes: tuple[int, ...] = (0, 1, 2)) -> None:
        for index, store in enumerate(self.cluster.stores):
            source = Endpoint(self.sandbox.pid, HOST_ADDRESS, store.port)
            route = source, Endpoint(os.getpid(), LOOPBACK_ADDRESS, store.port)
            self.sandbox.set_route(store.url, route if index in indexes else None)

    def is_signing(self) -> bool:
        client = Client(self.cluster.service, self.cluster.history, 2)
        request = Request("admin", "default", f"probe-{time.monotonic_ns()}", b"probe")
        return any(client.sign_request(signer, client.service.admin, request).signature for signer in client.signers)


class Snapshots:
    def __init__(self, cluster: Cluster, seed: int, guest: Guest, guest_names: str) -> None:
        """`guest_names` has the prefixes of the names of the nodes that run in `guest`."""
        self.guest, self.directory, self.stores = guest, cluster.directory, cluster.start_stores(3, HOST_ADDRESS)
        cluster.stores = self.stores
        for name in ("ledger-0", "ledger-1", "ledger-2", "signer-0", "signer-1"):
            cluster.node_addresses[name] = (
                GUEST_ADDRESS if name.startswith(tuple(guest_names.split())) else HOST_ADDRESS
            )
        # No clock check may stop a resumed node: only the stores are to prevent a reuse.
        cluster.create_configs(3, 2, tolerances_s=(10, 60))
        self.sandbox_count = 0
        self.serving, self.spare = Site(cluster, 0), Site(cluster, 1)
        self.serving.open_sandbox(guest, self.copy_state(cluster.root / "data"))
        guest_nodes = [node for node in cluster.nodes if cluster.node_addresses[node.name] == GUEST_ADDRESS]
        guest.start_nodes(self.serving.sandbox, guest_nodes)
        for node in cluster.nodes:
            if node not in guest_nodes:
                command = format_node_command(node)
                self.serving.sandbox.start_script(f"echo $$ >{node.data_dir}.pid; exec env {command}")
        self.serving.cluster.bootstrap_ledger()
        self.spare.cluster.admin_secret = self.serving.cluster.admin_secret

        is_emulated = isinstance(guest, QemuGuest)
        workload = Workload(self.serving.cluster, seed, EMULATED_KEY_FIELDS if is_emulated else None)
        workload.service = replace(workload.service, ports=workload.service.ports | self.spare.cluster.service.ports)
        params = "h10w2/h10w2" if is_emulated else "h10w4/h10w4"
        workload.client.create_key(FLOOD_KEY, params=params, hash="sha256-192", max_rate=5000)
        self.restores = Restores(self.serving.cluster, workload, random.Random(seed), False)
        workload.revoke_token(workload.client, self.restores.revoked_token)
        self.flood_enabled = threading.Event()
        self.flood_interval_s = 0.4 if is_emulated else 0.04
        workload.start_traffic()
        for signer in workload.service.ports:
            workload.start_thread(partial(self.flood_signer, signer), 1)
        time.sleep(2)

    def flood_signer(self, signer: str, client: Client, generator: random.Random) -> None:
        """The two signers of a native cluster get up to 1,000 requests per second in total."""
        while not self.serving.cluster.traffic_stop.wait(self.flood_interval_s):
            if self.flood_enabled.is_set():
                messages = [generator.randbytes(8) for _ in range(FLOOD_BATCH_COUNT)]
                client.sign_batch(
                    signer, client.service.admin, [Request("admin", FLOOD_KEY, m.hex(), m) for m in messages]
                )

    def copy_state(self, source: Path) -> Path:
        self.sandbox_count += 1
        return Path(shutil.copytree(source, self.directory / f"sandbox-{self.sandbox_count}"))

    def save_snapshot(self) -> Copy:
        self.flood_enabled.set()
        time.sleep(1)
        shutil.rmtree(self.directory / "snapshot", ignore_errors=True)
        snapshot = Copy(self.directory / "snapshot", time.monotonic())
        snapshot.directory.mkdir()
        self.guest.save_snapshot(self.serving.sandbox, snapshot.directory)
        return snapshot

    def set_store_fault(self, fault: StoreFault) -> None:
        for store in self.stores:
            store.set_fault(fault)

    def run_trial(self, trial: Trial) -> bool:
        """Returns false if both copies of a clone were sealed."""
        original, resumed, is_unsealed = self.serving, self.spare, True
        snapshot = self.save_snapshot()
        self.set_store_fault(trial.store_fault)
        original.connect_stores(trial.reachable_stores[0])
        time.sleep(trial.age_s)
        if not trial.is_clone:
            original.sandbox.close()
        resumed.open_sandbox(self.guest, self.copy_state(snapshot.directory / "state"))
        resumed.connect_stores(trial.reachable_stores[1])
        self.guest.resume_snapshot(resumed.sandbox, snapshot.directory)
        time.sleep(OVERLAP_S)
        self.set_store_fault(StoreFault.NONE)
        self.flood_enabled.clear()
        resumed.connect_stores()
        if not trial.is_clone:
            self.switch_site(resumed)
            self.recover_unless_signing(snapshot)
        else:
            original.connect_stores()
            is_unsealed = self.keep_one_copy(trial)
        self.serving.cluster.wait_until_ready()
        self.restores.workload.wait_until_signing()
        self.restores.workload.client.sample_status(self.restores.workload.client.choose_signer(), FLOOD_KEY)
        return is_unsealed

    def keep_one_copy(self, trial: Trial) -> bool:
        """Returns whether one copy signs by itself. It must, unless each reached a store that the other did not."""
        sites = [self.spare, self.serving]
        try:
            wait_until("signature from either copy", lambda: any(site.is_signing() for site in sites))
        except TimeoutError:
            # To one copy, that looks like a commit of the other and the rollback of one store (H10).
            first_stores, second_stores = map(set, trial.reachable_stores)
            statuses = [site.cluster.run_operator_command(None, "cluster", "status").stdout for site in sites]
            waiting_sites = [site for site, status in zip(sites, statuses, strict=True) if UNCONFIRMED_SEAL in status]
            is_split = first_stores - second_stores and second_stores - first_stores
            if not (is_split and waiting_sites and all(status.startswith("sealed") for status in statuses)):
                raise
            print(f"both copies are sealed after `{trial}`; one must resume by `--nothing-lost`")
            self.switch_site(waiting_sites[0])
            self.spare.sandbox.close()
            self.serving.cluster.run_operator_command(0, "recover", "--nothing-lost")
            return False
        self.switch_site(sites[0] if sites[0].is_signing() else sites[1])
        self.spare.sandbox.close()
        return True

    def revert_some_nodes(self, guest: QemuGuest, paused_before: str, paused_after: str) -> None:
        """The reverted nodes first reach only nodes that missed the lost history, or none."""
        sandbox = self.serving.sandbox

        def send_signal(names: str, signal_name: str) -> None:
            for name in names.split():
                sandbox.run_script(f"kill -{signal_name} $(cat {sandbox.state_directory}/{name}.pid)")

        snapshot = self.save_snapshot()
        send_signal(paused_before, "STOP")
        time.sleep(5)
        guest.kill_machine(sandbox)
        send_signal(paused_after, "STOP")
        guest.resume_snapshot(sandbox, snapshot.directory)
        send_signal(paused_before, "CONT")
        time.sleep(OVERLAP_S)
        send_signal(paused_after, "CONT")
        self.recover_unless_signing(snapshot)
        time.sleep(10)

    def switch_site(self, site: Site) -> None:
        if site is not self.serving:
            self.serving, self.spare = site, self.serving
        self.restores.cluster = site.cluster
        self.restores.workload.switch_cluster(site.cluster)

    def recover_unless_signing(self, snapshot: Copy) -> None:
        """Gives the wrong answer first. Unless a restore is needed, the checker accepts no loss."""
        cluster = self.serving.cluster

        def is_settled() -> bool:
            if self.serving.is_signing():
                return True
            if cluster.get_state() != "sealed":
                return False
            cluster.run_operator_command(None, "recover", "--nothing-lost", "--timeout", 5)
            if cluster.get_state() == "sealed":
                self.restores.record_restore(snapshot)
                self.restores.recover_ledger()
            return False

        wait_until("signature after the revert", is_settled, 90)
