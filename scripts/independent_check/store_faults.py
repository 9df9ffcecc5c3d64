"""Faults of the three reservation stores: one may fail, two stop signing, and neither costs a leaf."""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from cluster import copy_directory, send_signal, wait_until
from faults import Faults, confirm_restarted_replicas, expect_liveness, get_old_copy, pause_nodes, record_restriction
from stores import Store, StoreFault

# Longer than any timeout that a replica applies to a store.
FAULT_DURATION_S = 10


class StoreFaults(Faults):
    def list_steps(self) -> dict[str, Callable[[], None]]:
        faults = [fault for fault in StoreFault if fault != StoreFault.NONE]
        return {
            **{f"one store: {fault.name}": partial(self.fail_one_store, fault) for fault in faults},
            "one store is emptied, and refilled": self.empty_one_store,
            "one store is rolled back": self.roll_back_one_store,
            "one region is rolled back while another is down": self.roll_back_one_region,
            **{
                f"two stores: {first.name} and {second.name}": partial(self.fail_majority, first, second)
                for first, second in (
                    (StoreFault.CLOSES_CONNECTIONS, StoreFault.CLOSES_CONNECTIONS),
                    (StoreFault.REFUSES_WRITES, StoreFault.REFUSES_WRITES),
                    (StoreFault.REFUSES_WRITES, StoreFault.NEVER_ANSWERS),
                )
            },
            "three stores: NEVER_ANSWERS": partial(self.fail_majority, *[StoreFault.NEVER_ANSWERS] * 3),
            "three stores: DELAYS_WRITES": partial(self.impair_majority, *[StoreFault.DELAYS_WRITES] * 3),
            "three stores: LOSES_WRITE_RESPONSES": partial(
                self.impair_majority, *[StoreFault.LOSES_WRITE_RESPONSES] * 3
            ),
            "two stores: STALE_READS and NEVER_ANSWERS": partial(
                self.impair_majority, StoreFault.STALE_READS, StoreFault.NEVER_ANSWERS
            ),
            "two stores are emptied, and their objects return": self.empty_majority,
            "the leader's store never answers; the leader is killed": self.kill_leader_without_store,
            "one store is stale; all replicas are killed": self.kill_replicas_with_stale_store,
            "the leader is killed while two stores are down": self.kill_leader_without_majority,
        }

    @contextmanager
    def inject_faults(self, *faults: StoreFault) -> Iterator[None]:
        """The first fault hits the store with the leader's head."""
        stores = self.generator.sample(self.cluster.stores, len(self.cluster.stores))
        leader_store = self.cluster.stores[self.cluster.ledgers.index(self.cluster.find_leader())]
        stores.sort(key=lambda store: store is not leader_store)
        for store, fault in zip(stores, faults, strict=False):
            store.set_fault(fault)
        yield
        for store in stores:
            store.set_fault(StoreFault.NONE)

    def expect_signing(self, name: str) -> None:
        with expect_liveness(self.cluster.history, name):
            time.sleep(FAULT_DURATION_S)
        self.workload.wait_until_signing()

    def expect_no_signing(self) -> None:
        with record_restriction(self.cluster.history, "no_stores"):
            time.sleep(4)

    def fail_one_store(self, fault: StoreFault) -> None:
        with self.inject_faults(fault):
            self.expect_signing(f"one store: {fault.name}")

    def fail_majority(self, *faults: StoreFault) -> None:
        """Signing must stop at once, and resume without an operator."""
        with self.inject_faults(*faults):
            self.expect_no_signing()

    def impair_majority(self, *faults: StoreFault) -> None:
        """A majority's writes still take effect, so signing may go on."""
        with self.inject_faults(*faults):
            time.sleep(FAULT_DURATION_S)

    def empty_one_store(self) -> None:
        store = self.generator.choice(self.cluster.stores)
        store.replace_objects({})
        self.expect_signing("one store is empty")
        self.refill_stores([store])

    def empty_majority(self) -> None:
        """The scenario `key-losses` covers the permanent loss, which needs a generation."""
        stores = self.generator.sample(self.cluster.stores, 2)
        # No write may fall between the read and the deletion, or the return would be a rollback.
        for store in stores:
            store.set_fault(StoreFault.REFUSES_WRITES)
        time.sleep(1)
        contents = [store.read_objects() for store in stores]
        for store in stores:
            store.replace_objects({})
            store.set_fault(StoreFault.NONE)
        self.expect_no_signing()
        self.cluster.run_operator_command(1, "cluster", "refill-stores", "--timeout", 3)
        for store, objects in zip(stores, contents, strict=True):
            self.cluster.history.expect_equal("objects of an emptied store (S9)", store.read_objects(), {})
            store.replace_objects(objects)

    def refill_stores(self, stores: list[Store]) -> None:
        expect_equal = self.cluster.history.expect_equal
        expect_equal("records before refill-stores (S9)", any(store.read_objects() for store in stores), False)
        self.cluster.run_operator_command(0, "cluster", "refill-stores")
        expect_equal("records after refill-stores", all(store.read_objects() for store in stores), True)

    def roll_back_one_store(self) -> None:
        store = self.generator.choice(self.cluster.stores)
        old_objects = store.read_objects()
        time.sleep(3)
        store.replace_objects(old_objects)
        self.expect_signing("one store is rolled back")
        wait_until("write to the rolled-back store", lambda: store.read_objects() != old_objects)

    def roll_back_one_region(self) -> None:
        """The reverted replica and a lagging one form a majority. Only the signers' marks show what they lack."""
        cluster, leader = self.cluster, self.cluster.find_leader()
        lagging, complete = (node for node in cluster.ledgers if node is not leader)
        store = cluster.stores[cluster.ledgers.index(leader)]
        cluster.kill_nodes([lagging])
        pause_nodes([leader])
        copy_directory(leader.data_dir, get_old_copy(cluster, leader))
        old_objects = store.read_objects()
        send_signal([leader], signal.SIGCONT)
        self.workload.wait_until_signing()
        time.sleep(1)
        cluster.kill_nodes([leader, complete])
        self.restore_old_disk(leader)
        store.replace_objects(old_objects)
        cluster.start_nodes([leader, lagging])
        with record_restriction(cluster.history, "no_majority"):
            time.sleep(5)
        cluster.start_nodes([complete])
        # Two heads are behind a known commit, as after a rollback of two stores. The checker still accepts no loss.
        if not cluster.is_ready(5):
            status = cluster.run_operator_command(None, "cluster", "status").stdout
            cluster.history.expect_equal(f"the advice in {status!r}", "--nothing-lost" in status, True)
            cluster.run_operator_command(0, "recover", "--nothing-lost")

    def kill_leader_without_store(self) -> None:
        with self.inject_faults(StoreFault.NEVER_ANSWERS):
            self.restart_minority(lambda node: None)

    def kill_replicas_with_stale_store(self) -> None:
        leader = self.cluster.find_leader()
        with self.inject_faults(StoreFault.STALE_READS):
            time.sleep(3)
            self.restart_ledgers(len(self.cluster.ledgers))
            confirm_restarted_replicas(self.cluster, leader)
            self.workload.wait_until_signing()

    def kill_leader_without_majority(self) -> None:
        leader = self.cluster.find_leader()
        with self.inject_faults(StoreFault.CLOSES_CONNECTIONS, StoreFault.NEVER_ANSWERS):
            self.cluster.kill_nodes([leader])
            self.expect_no_signing()
        self.workload.wait_until_signing()
        self.cluster.start_nodes([leader])
