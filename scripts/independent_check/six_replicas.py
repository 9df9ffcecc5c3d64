"""Six replicas with six stores in three regions keep signing through two faults at once."""

import time
from collections.abc import Callable

from cluster import Node
from faults import Faults, expect_liveness, record_restriction
from restores import restore_disks, take_copy
from stores import StoreFault


class DoubleFaults(Faults):
    def list_steps(self) -> dict[str, Callable[[], None]]:
        return {
            "each replica restarts while a store is down": self.restart_without_store,
            "each replica restarts while the leader's region is down": self.restart_without_region,
            "the disks and stores of the leader's region are rolled back": self.roll_back_region,
        }

    def list_leader_region(self) -> list[int]:
        first_slot = self.cluster.ledgers.index(self.cluster.find_leader()) // 2 * 2
        return [first_slot, first_slot + 1]

    def restart_in_turn(self, nodes: list[Node]) -> None:
        for node in self.generator.sample(nodes, len(nodes)):
            with expect_liveness(self.cluster.history, f"restart of {node.name}"):
                self.cluster.kill_nodes([node])
                self.cluster.start_nodes([node])
                self.workload.wait_until_signing()
                time.sleep(2)

    def restart_without_store(self) -> None:
        store = self.generator.choice(self.cluster.stores)
        store.set_fault(StoreFault.CLOSES_CONNECTIONS)
        self.restart_in_turn(self.cluster.ledgers)
        store.set_fault(StoreFault.NONE)

    def restart_without_region(self) -> None:
        slots = self.list_leader_region()
        nodes = [self.cluster.ledgers[slot] for slot in slots]
        with expect_liveness(self.cluster.history, f"loss of slots {slots}"):
            self.cluster.kill_nodes(nodes)
            self.set_store_faults(slots, StoreFault.NEVER_ANSWERS)
            self.workload.wait_until_signing()
        survivors = [node for node in self.cluster.ledgers if node not in nodes]
        self.restart_in_turn(survivors)
        # Three replicas are no quorum, unless the head of a fourth one votes.
        third = self.generator.choice(survivors)
        slots.append(self.cluster.ledgers.index(third))
        self.cluster.kill_nodes([third])
        self.set_store_faults(slots, StoreFault.NEVER_ANSWERS)
        with record_restriction(self.cluster.history, "no_majority"):
            time.sleep(2)
        self.set_store_faults(slots, StoreFault.NONE)
        self.cluster.start_nodes([*nodes, third])

    def set_store_faults(self, slots: list[int], fault: StoreFault) -> None:
        for slot in slots:
            self.cluster.stores[slot].set_fault(fault)

    def roll_back_region(self) -> None:
        """No restore is recorded, so the checker accepts no loss."""
        copy = take_copy(self.cluster, "region")
        time.sleep(3)
        slots = self.list_leader_region()
        nodes = [self.cluster.ledgers[slot] for slot in slots]
        with expect_liveness(self.cluster.history, f"rollback of slots {slots}"):
            self.cluster.kill_nodes(nodes)
            restore_disks(nodes, copy)
            for slot in slots:
                self.cluster.stores[slot].replace_objects(copy.store_contents[slot])
            self.cluster.start_nodes(nodes)
            self.workload.wait_until_signing()
            time.sleep(3)
