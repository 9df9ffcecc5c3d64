"""Moves to other stores under load, interrupted and rerun. Afterwards no copy of the ledger may sign on the old stores."""

import random
import re
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster, Node, copy_directory, empty_directory
from faults import record_restriction, record_step, run_step
from restores import Copy, Restores, expect_refusal, restore_disks, take_copy
from stores import Store, StoreFault
from workload import Workload

MOVE_TIMEOUT_S = 20
MAX_RUN_COUNT = 3
# From the command's start to an interruption.
INTERRUPTION_DELAYS_S = (0.05, 0.1, 0.2, 0.4, 0.8, 1.5)


def run_store_moves(cluster: Cluster, seed: int, part: int) -> None:
    """Runs every second step, from index `part`."""
    workload = Workload(cluster, seed)
    moves = StoreMoves(cluster, workload, random.Random(seed), False)
    workload.revoke_token(workload.client, moves.revoked_token)
    workload.start_traffic()
    time.sleep(2)
    first_copy = take_copy(cluster, "first")
    for name, step in list(moves.list_steps().items())[part::2]:
        if cluster.step_filter in name:
            old_stores, old_copy = cluster.stores, take_copy(cluster, "old")
            run_step(workload, name, step)
            time.sleep(2)
            # If a majority of the stores stayed, the old configuration still finds the current ceilings.
            if not set(old_stores) & set(cluster.stores):
                run_step(workload, "old disks on the old stores", partial(moves.start_old_ledger, old_copy, old_stores))
    with record_step(cluster.history, "disks from before the first move, on the current stores"):
        moves.restore_everything(first_copy)
    workload.settle_requests()


class StoreMoves(Restores):
    def list_steps(self) -> dict[str, Callable[[], None]]:
        return {
            "two old stores refuse writes during two commands": partial(self.move_with_faults, True),
            "one replica restarts with its new configuration first": self.move_after_restart,
            "all replicas crash during moves": partial(self.interrupt_moves, self.restart_replicas),
            "the command is killed during moves": partial(self.interrupt_moves, subprocess.Popen.kill),
            "one store is replaced; a replica restarts first": self.replace_one_store,
            "two new stores refuse writes during two commands": partial(self.move_with_faults, False),
            "the destination was used before": self.move_back,
            "the leader crashes during moves": partial(self.interrupt_moves, self.restart_leader),
            "the destination is a copy of the stores": self.move_to_copies,
        }

    def configure_stores(self, stores: list[Store]) -> None:
        self.cluster.stores = stores
        self.cluster.write_configs()

    def restart_nodes(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        self.cluster.kill_nodes(nodes, number)
        self.cluster.start_nodes(nodes)

    def restart_replicas(self, _command: object) -> None:
        self.restart_nodes(self.cluster.ledgers)

    def restart_leader(self, _command: object) -> None:
        self.restart_nodes([self.cluster.find_leader()])

    def run_move(self, timeout_s: int, interrupt: Callable[[subprocess.Popen[str]], None] | None = None) -> bool:
        """Runs the command once, restarts the replicas that it names, and returns whether it succeeded."""
        cluster = self.cluster
        arguments = (
            f"cluster move-stores spec.toml --operator-config {cluster.root}/operator.toml --timeout {timeout_s}"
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
            log.write(f"{time.strftime('%T')} {arguments}\n")
            if interrupt:
                time.sleep(self.generator.choice(INTERRUPTION_DELAYS_S))
                interrupt(command)
            for line in command.stdout or ():
                log.write(line)
                if slot := re.match(r"Restart ledger-(\d)", line):
                    self.restart_nodes([cluster.ledgers[int(slot[1])]], signal.SIGTERM)
        return command.returncode == 0

    def finish_move(self) -> None:
        if not any(self.run_move(MOVE_TIMEOUT_S) for _ in range(MAX_RUN_COUNT)):
            status = self.cluster.run_operator_command(None, "cluster", "status").stdout
            raise TimeoutError(f"`cluster move-stores` failed {MAX_RUN_COUNT} times: {status}")
        self.cluster.wait_until_ready()

    def move_with_faults(self, hits_old_stores: bool) -> None:
        old_stores, new_stores = self.cluster.stores, self.cluster.start_stores(3)
        self.configure_stores(new_stores)
        faulty_stores = self.generator.sample(old_stores if hits_old_stores else new_stores, 2)
        for store in faulty_stores:
            store.set_fault(StoreFault.REFUSES_WRITES)
        is_moved = self.run_move(4) or self.run_move(8)
        self.history.expect_equal("success of a move while two stores refuse writes", is_moved, False)
        for store in faulty_stores:
            store.set_fault(StoreFault.NONE)
        if not is_moved:
            self.finish_move()

    def move_after_restart(self, kept_count: int = 0) -> None:
        self.configure_stores(self.cluster.stores[:kept_count] + self.cluster.start_stores(3 - kept_count))
        self.restart_nodes([self.generator.choice(self.cluster.ledgers)], signal.SIGTERM)
        time.sleep(2)
        self.finish_move()

    def replace_one_store(self) -> None:
        self.move_after_restart(2)

    def interrupt_moves(self, interrupt: Callable[[subprocess.Popen[str]], None]) -> None:
        for _ in range(4):
            self.configure_stores(self.cluster.start_stores(3))
            self.run_move(MOVE_TIMEOUT_S, interrupt)
            self.finish_move()

    def move_back(self) -> None:
        for stores in (self.cluster.start_stores(3), self.cluster.stores):
            self.configure_stores(stores)
            self.finish_move()

    def move_to_copies(self) -> None:
        """Afterwards a follower starts empty with the old configuration, beside a replica that lags."""
        cluster, old_stores, new_stores = self.cluster, self.cluster.stores, self.cluster.start_stores(3)
        for old_store, new_store in zip(old_stores, new_stores, strict=True):
            new_store.replace_objects(old_store.read_objects())
        self.configure_stores(new_stores)
        self.history.expect_equal("success of a move to copies of the record", self.run_move(MOVE_TIMEOUT_S), False)
        log = (cluster.directory / "commands.log").read_text()
        self.history.expect_equal("the refusal of copies of the record", "the record of another URL" in log, True)
        for store in new_stores:
            store.replace_objects({name: content for name, content in store.read_objects().items() if "head-" in name})
        self.finish_move()
        leader = cluster.find_leader()
        lagging, emptied = (node for node in cluster.ledgers if node is not leader)
        cluster.kill_nodes([lagging])
        self.workload.wait_until_signing()
        time.sleep(1)
        # The signers forget their marks, so that only the heads show what the lagging replica lacks.
        cluster.kill_nodes([leader, emptied, *cluster.signers])
        for node in (emptied, *cluster.signers):
            empty_directory(node.data_dir)
        self.configure_stores(old_stores)
        cluster.start_nodes([lagging, emptied, *cluster.signers])
        time.sleep(2)
        expect_refusal(cluster, "--nothing-lost")
        time.sleep(2)
        self.configure_stores(new_stores)
        cluster.start_nodes([leader])
        if not cluster.is_ready(4):
            cluster.run_operator_command(0, "recover", "--nothing-lost")

    def start_old_ledger(self, old_copy: Copy, old_stores: list[Store]) -> None:
        """Runs the old disks with their old configuration, and then returns to the current ones."""
        cluster, current_stores = self.cluster, self.cluster.stores
        current_copy = Copy(cluster.directory / "current", time.monotonic())
        cluster.kill_nodes(cluster.nodes)
        with record_restriction(self.history, "sealed"):
            for node in cluster.nodes:
                copy_directory(node.data_dir, current_copy.directory / node.name)
            restore_disks(cluster.nodes, old_copy)
            self.configure_stores(old_stores)
            cluster.start_nodes(cluster.nodes)
            time.sleep(2)
            expect_refusal(cluster, "--nothing-lost")
            expect_refusal(
                cluster, "--restored", "--stores-intact", "--yes", "--receipt-output", f"{old_copy.time}.json"
            )
            time.sleep(2)
            cluster.kill_nodes(cluster.nodes)
        restore_disks(cluster.nodes, current_copy)
        self.configure_stores(current_stores)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_sealed()
        cluster.run_operator_command(0, "recover", "--nothing-lost")
