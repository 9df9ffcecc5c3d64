"""Lasting faults that leave a connected majority with working stores. Signing must resume while the fault lasts."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from cluster import Node
from faults import Faults, confirm_restarted_replicas, expect_liveness
from history import LivenessInterval
from store_faults import FAULT_DURATION_S
from stores import StoreFault


class LivenessFaults(Faults):
    def list_steps(self) -> dict[str, Callable[[], None]]:
        faults = (StoreFault.CLOSES_CONNECTIONS, StoreFault.NEVER_ANSWERS, StoreFault.REFUSES_WRITES)
        return {
            **{f"only the leader's stores: {f.name}": partial(self.fail_stores_of_leader, f) for f in faults},
            **{f"restart; the highest log's stores: {f.name}": partial(self.restart_without_stores, f) for f in faults},
            "restart; the highest log sends, but does not receive": partial(self.restart_with_cut_links, 1),
            "restart; the highest log receives, but does not send": partial(self.restart_with_cut_links, 0),
            "the signers are cut off for 7 s, and the replicas restart": self.restart_without_signers,
        }

    @contextmanager
    def fail_stores(self, node: Node, fault: StoreFault) -> Iterator[None]:
        for store in self.cluster.stores:
            store.set_fault(fault, node.name)
        yield
        for store in self.cluster.stores:
            store.set_fault(StoreFault.NONE)

    def expect_signing(self, name: str) -> None:
        with expect_liveness(self.cluster.history, name):
            time.sleep(FAULT_DURATION_S)

    def expect_signing_after_restart(self, absent: Node, name: str, is_disconnected: bool = False) -> None:
        """The limit on pauses applies from now, or from the operator's confirmation if the ledger asks for one."""
        start = time.monotonic()
        if confirm_restarted_replicas(self.cluster, absent, is_disconnected):
            start = time.monotonic()
        time.sleep(FAULT_DURATION_S)
        self.cluster.history.liveness_intervals.append(LivenessInterval(name, start, time.monotonic()))

    def kill_leader_last(self) -> Node:
        """Kills all replicas, and returns the one with the highest log."""
        leader = self.cluster.find_leader()
        self.cluster.kill_nodes([node for node in self.cluster.ledgers if node is not leader])
        time.sleep(0.1)
        self.cluster.kill_nodes([leader])
        return leader

    def fail_stores_of_leader(self, fault: StoreFault) -> None:
        with self.fail_stores(self.cluster.find_leader(), fault):
            self.expect_signing(f"the leader's stores: {fault.name}")

    def restart_without_stores(self, fault: StoreFault) -> None:
        leader = self.kill_leader_last()
        with self.fail_stores(leader, fault):
            self.cluster.start_nodes(self.cluster.ledgers)
            self.expect_signing_after_restart(leader, f"the highest log's stores: {fault.name}")

    def restart_with_cut_links(self, pair_index: int) -> None:
        """Cuts the replicas' links whose sender (`pair_index` 0) or receiver (1) has the highest log."""
        leader = self.kill_leader_last()
        name = leader.name
        self.cluster.start_nodes(self.cluster.ledgers)
        # A link that is cut from its start completes no handshake, and so carries nothing in either direction.
        time.sleep(0.25)
        self.cluster.relay.cut_links(lambda *pair: pair[pair_index] == name and all("ledger" in node for node in pair))
        self.expect_signing_after_restart(leader, f"one-way links of {name}", is_disconnected=True)
        self.cluster.relay.heal_links()

    def restart_without_signers(self) -> None:
        self.cluster.relay.cut_links(lambda *pair: any("signer" in node for node in pair))
        time.sleep(7)
        self.cluster.kill_nodes(self.cluster.ledgers)
        self.cluster.start_nodes(self.cluster.ledgers)
        self.cluster.relay.heal_links()
        self.expect_signing("the signers are back")
