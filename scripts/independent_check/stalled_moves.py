"""Second failures, restores and take-overs while a move is stalled in the transfer of one head."""

import random
import re
import time
from copy import copy
from dataclasses import replace
from functools import partial

from cluster import Cluster, empty_directory, wait_until
from faults import confirm_restarted_replicas, expect_liveness, record_step, run_step
from restores import expect_refusal, take_copy
from store_moves import StoreMoves
from stores import UNLIMITED, Store, StoreFault
from workload import Workload
from wrong_answers import WrongAnswers, create_second_cluster

# By the number of writes of the head that its new store accepts.
STALL_POINTS = {0: "before the reservation", 1: "after the release"}
FAULT_DURATION_S = 5


def run_stalled_moves(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)
    moves = StalledMoves(cluster, workload, generator, False)
    workload.revoke_token(workload.client, moves.revoked_token)
    workload.start_traffic()
    time.sleep(2)
    steps = [
        (f"{name}, {point}", partial(step, write_count))
        for write_count, point in STALL_POINTS.items()
        for name, step in (
            ("no further fault", moves.resume_move),
            ("the head's replica is killed", moves.kill_moving_replica),
            ("another replica loses its disk", moves.empty_other_disk),
            ("all replicas crash", moves.crash_replicas),
            ("all disks go back", moves.restore_during_move),
        )
    ]
    steps = generator.sample(steps, len(steps))
    # `take_copy` copies this slot last, so it has the highest log, and coordinates the restore.
    steps.append(("the coordinator's head moves", partial(moves.restore_during_move, 0, 2)))
    for name, step in steps:
        if cluster.step_filter in name:
            run_step(workload, name, step)
    workload.settle_requests()


def run_take_over_during_moves(production: Cluster, seed: int) -> None:
    """Each cluster in turn stalls in a move, and the other one takes over. Clients send to both throughout."""
    second = create_second_cluster(production)
    workload = Workload(production, seed)
    workload.service = replace(production.service, ports=production.service.ports | second.service.ports)
    serving = StalledMoves(production, workload, random.Random(seed), False)
    recovering = copy(serving)
    recovering.cluster = second
    workload.start_traffic()
    time.sleep(4)
    backup = serving.take_backup_and_revoke()
    copy_time = backup.time
    recovering.start_from_backup(backup)
    for round_index, write_count in enumerate((1, 0, 0, 1)):
        with record_step(production.history, f"--take-over {STALL_POINTS[write_count]}"):
            recovering.cluster.wait_until_sealed()
            # Odd rounds stall the coordinator's head. In the first round, only the coordinator has a log.
            coordinator = find_highest_log(recovering.cluster)
            serving.stall_move(write_count, coordinator if round_index % 2 else (coordinator + 1) % 3)
            # This cluster's configuration still names the old stores.
            expect_refusal(recovering.cluster, "--restored", "--take-over", "--stores-intact", "--yes")
            recovering.configure_stores(serving.cluster.stores)
            recovering.restart_nodes(recovering.cluster.ledgers)
            recovering.cluster.wait_until_sealed()
            expect_refusal(recovering.cluster, "--restored", "--yes")
            recovering.slot = serving.slot
            if round_index:
                serving.sealed.end = time.monotonic()
            copy_time = recovering.take_over(serving.cluster, copy_time) - 1e-6
            recovering.expect_finished_move(serving.old_stores)
        recovering, serving = serving, recovering
    workload.settle_requests()


class StalledMoves(StoreMoves, WrongAnswers):
    def stall_move(self, write_count: int, slot: int | None = None) -> None:
        """Starts a move in which the new store of `self.slot` accepts `write_count` writes of its head."""
        self.old_stores, new_stores = self.cluster.stores, self.cluster.start_stores(3)
        self.slot = self.generator.randrange(3) if slot is None else slot
        new_stores[self.slot].limit_head_writes(write_count)
        self.configure_stores(new_stores)
        with expect_liveness(self.history, f"the move of head {self.slot} stalls {STALL_POINTS[write_count]}"):
            self.history.expect_equal("success of a stalled move", self.run_move(FAULT_DURATION_S), False)
            wait_until("refused write of a head", new_stores[self.slot].has_refused_head_write)

    def repair_new_stores(self) -> None:
        for store in self.cluster.stores:
            store.limit_head_writes(UNLIMITED)

    def run_take_over_command(self) -> None:
        options = ("--restored", "--take-over", "--yes", "--timeout", 15)
        self.cluster.run_operator_command(0, "recover", *options)

    def resume_teams(self) -> None:
        """A restore precedes this call, and so runs while the move is stalled."""
        self.repair_new_stores()
        super().resume_teams()

    def expect_finished_move(self, old_stores: list[Store]) -> None:
        """The command is not repeated. Once all heads advance in the new stores, the old ones may fail."""
        self.repair_new_stores()
        for slot, store in enumerate(self.cluster.stores):
            wait_until(f"write of head {slot} to its new store", partial(is_head_advancing, store))
        self.cluster.wait_until_ready()
        for store in old_stores:
            store.set_fault(StoreFault.CLOSES_CONNECTIONS)
        with expect_liveness(self.history, "the old stores are down"):
            time.sleep(FAULT_DURATION_S)
        self.cluster.wait_until_ready()
        for store in old_stores:
            store.set_fault(StoreFault.NONE)

    def resume_move(self, write_count: int) -> None:
        self.stall_move(write_count)
        self.expect_finished_move(self.old_stores)

    def kill_moving_replica(self, write_count: int) -> None:
        self.stall_move(write_count)
        node = self.cluster.ledgers[self.slot]
        self.cluster.kill_nodes([node])
        with expect_liveness(self.history, f"{node.name} is down during the move of its head"):
            time.sleep(FAULT_DURATION_S)
        empty_directory(node.data_dir)
        self.cluster.start_nodes([node])
        self.expect_finished_move(self.old_stores)

    def empty_other_disk(self, write_count: int) -> None:
        """With two of three replicas failed, signing may stop until the new store is repaired."""
        self.stall_move(write_count)
        node = self.cluster.ledgers[(self.slot + self.generator.choice((1, 2))) % 3]
        self.cluster.kill_nodes([node])
        empty_directory(node.data_dir)
        self.cluster.start_nodes([node])
        time.sleep(FAULT_DURATION_S)
        self.expect_finished_move(self.old_stores)

    def crash_replicas(self, write_count: int) -> None:
        self.stall_move(write_count)
        self.restart_nodes(self.cluster.ledgers)
        # A released head cannot vote, so the restarted replicas wait for it or for the operator.
        if write_count:
            has_waited = confirm_restarted_replicas(self.cluster, self.cluster.ledgers[self.slot])
            self.history.expect_equal("the wait for a released head", has_waited, True)
        with expect_liveness(self.history, "all replicas restart during a move"):
            time.sleep(FAULT_DURATION_S)
        self.expect_finished_move(self.old_stores)

    def restore_during_move(self, write_count: int, slot: int | None = None) -> None:
        """The restored logs end before the move's first entry."""
        disks = take_copy(self.cluster, "old")
        self.stall_move(write_count, slot)
        self.roll_back(self.cluster.nodes, disks)
        self.refuse_recovery("--nothing-lost")
        time.sleep(1.5)
        self.run_recover(0, "--timeout", 15)
        self.resume_teams()
        self.expect_finished_move(self.old_stores)


def find_highest_log(cluster: Cluster) -> int:
    """Returns the slot of a sealed cluster's highest log; in a tie, the lowest one."""
    status = cluster.run_operator_command(None, "cluster", "status").stdout
    logs = re.findall(r"(?m)^ledger-(\d) .*epoch (\S+) term (\d+) index (\d+)", status)
    return int(max(logs, key=lambda log: (log[1], int(log[2]), int(log[3])))[0])


def is_head_advancing(store: Store) -> bool:
    """A transfer writes twice, so three changes show a head in use."""
    heads = set()
    for _ in range(4):
        heads.add(tuple(content for name, content in store.read_objects().items() if "head-" in name))
        time.sleep(0.2)
    return len(heads) == 4
