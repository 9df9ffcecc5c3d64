"""Repeated and out-of-order restores under load, with intact stores or with stores that are lost too."""

import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from math import inf
from pathlib import Path

from cluster import Cluster, Node, copy_directory, empty_directory, send_signal, wait_until
from faults import pause_nodes, record_restriction, record_step
from history import Restriction
from stores import Objects
from workload import Workload

# The steps start up to 14 generations. `default` has leaves in 15, and the other keys run out earlier.
MANY_GENERATIONS_KEY_FIELDS: dict[str, dict[str, object]] = {
    "default": {"recovery_leaves": 1 << 29},
    "hot": {"recovery_leaves": 1 << 14},
    "paced": {"recovery_leaves": 1 << 14},
}


@dataclass(frozen=True)
class Copy:
    directory: Path
    time: float
    store_contents: tuple[Objects, ...] = ()
    is_backup: bool = False


def run_restores(cluster: Cluster, seed: int, loses_stores: bool) -> None:
    workload = Workload(cluster, seed, MANY_GENERATIONS_KEY_FIELDS if loses_stores else None)
    Restores(cluster, workload, random.Random(seed), loses_stores).run_steps()
    workload.settle_requests()


def take_copy(cluster: Cluster, name: str) -> Copy:
    """Snapshots each running node's disk atomically, each at another instant."""
    copy = Copy(cluster.directory / name, time.monotonic(), tuple(store.read_objects() for store in cluster.stores))
    shutil.rmtree(copy.directory, ignore_errors=True)
    copy.directory.mkdir()
    for node in cluster.nodes:
        pause_nodes([node])
        # Unlike a copy in this busy process, `cp` keeps the pause far below `max_pause_ms`.
        subprocess.run(["cp", "-a", node.data_dir, copy.directory / node.name], check=True)
        send_signal([node], signal.SIGCONT)
    return copy


def restore_disks(nodes: list[Node], copy: Copy) -> None:
    for node in nodes:
        copy_directory(copy.directory / node.name, node.data_dir)


def recover_accepting_key_loss(cluster: Cluster, *options: object) -> subprocess.CompletedProcess[str]:
    """Runs `recover`, and again with the keys that it asks the operator to give up."""
    result = cluster.run_operator_command(None, "recover", *options)
    if result.returncode and (names := re.search(r"--accept-key-loss ([\w,@-]+)", result.stderr)):
        return cluster.run_operator_command(None, "recover", *options, "--accept-key-loss", names[1])
    return result


def expect_refusal(cluster: Cluster, *options: object) -> None:
    """The timeout leaves `recover` time to wait until the heads are idle."""
    result = recover_accepting_key_loss(cluster, "--timeout", 10, *options)
    cluster.history.expect_equal(f"exit status of {result.args} ({result.stderr[-400:]})", result.returncode, 1)


class Restores:
    def __init__(self, cluster: Cluster, workload: Workload, generator: random.Random, loses_stores: bool) -> None:
        self.loses_stores = loses_stores
        self.cluster = cluster
        self.history = cluster.history
        self.workload = workload
        self.generator = generator
        self.revoked_token = workload.client.create_token("large")
        workload.extra_tokens.append(self.revoked_token)

    def run_steps(self) -> None:
        cluster, workload = self.cluster, self.workload
        workload.start_traffic()
        time.sleep(5)
        old = take_copy(cluster, "old")
        self.take_backup_and_revoke()
        workload.client.create_key("late", params="h15w1", hash="sha256-192", max_rate=10)
        workload.key_weights["late"] = 15
        time.sleep(5)
        backup = self.take_backup()
        time.sleep(5)
        newer = take_copy(cluster, "newer")
        time.sleep(3)

        with record_step(self.history, "old copy of the replicas; signers stay up"):
            self.roll_back(cluster.ledgers, old)
            self.refuse_recovery("--nothing-lost")
            self.recover_ledger()
        branch = take_copy(cluster, "branch")
        steps: list[tuple[str, Callable[[], None]]] = [
            ("newer copy of every node", lambda: self.restore_everything(newer)),
            ("old copy of every node", lambda: self.restore_everything(old)),
            ("copy from a restored branch", lambda: self.restore_branch(branch)),
            ("backup onto one replica", lambda: self.restore_backup(backup)),
            ("a copy of another age on each replica", lambda: self.restore_mixed_copies([old, newer, branch])),
            ("recent copy; signers restart on their own disks", self.restore_recent_copy),
            ("recent copy of a majority; one replica stays up", self.restore_majority),
            ("recent copy of a majority; one disk is intact", self.restore_beside_intact_disk),
            ("recent copy while the signers are paused", self.restore_during_signer_pause),
            ("replicas are killed during `recover`", lambda: self.interrupt_recovery(old, newer)),
        ]
        self.generator.shuffle(steps)
        if self.loses_stores:
            steps.insert(0, ("recent copy of every node; the stores are older", self.restore_with_older_stores))
        for name, step in steps:
            if cluster.step_filter in name:
                with record_step(self.history, name):
                    step()
        with record_step(self.history, "last restore, which brings back the key `late`"):
            self.restore_everything(newer)

    def take_backup(self) -> Copy:
        backup = Copy(self.cluster.directory / "backup", time.monotonic(), is_backup=True)
        self.cluster.run_operator_command(0, "cluster", "backup", "--output-directory", backup.directory)
        return backup

    def take_backup_and_revoke(self) -> Copy:
        """A restore of this backup undoes the revocation of a token, which `resume_teams` repeats."""
        backup = self.take_backup()
        self.workload.revoke_token(self.workload.client, self.revoked_token)
        return backup

    def restore_everything(self, copy: Copy) -> None:
        self.roll_back(self.cluster.nodes, copy)
        self.recover_ledger()

    def restore_branch(self, copy: Copy) -> None:
        """The signers remember the latest generation, so its number and each earlier one must be refused."""
        used_generation = self.history.get_generation()
        self.roll_back(self.cluster.ledgers, copy)
        for generation in {1, used_generation} if self.loses_stores else ():
            self.refuse_recovery("--restored", "--stores-lost", "--generation", generation, "--yes")
        self.recover_ledger()

    def restore_backup(self, backup: Copy) -> None:
        self.stop_history(self.cluster.nodes, backup)
        for node in self.cluster.nodes:
            empty_directory(node.data_dir)
        data_dir = self.generator.choice(self.cluster.ledgers).data_dir
        self.cluster.run_command(0, "cluster", "restore", "--backup", backup.directory, "--data-dir", data_dir)
        self.cluster.start_nodes(self.cluster.nodes)
        self.refuse_recovery("--nothing-lost")
        self.recover_ledger()

    def restore_mixed_copies(self, copies: list[Copy]) -> None:
        """`copies[0]` must be an ancestor of the others."""
        self.stop_history(self.cluster.ledgers, copies[0])
        for node, copy in zip(self.cluster.ledgers, self.generator.sample(copies, 3), strict=True):
            restore_disks([node], copy)
        self.cluster.start_nodes(self.cluster.ledgers)
        self.refuse_recovery("--nothing-lost")
        self.recover_ledger()

    def restore_recent_copy(self) -> None:
        copy = take_copy(self.cluster, "recent")
        time.sleep(3)
        self.stop_history(self.cluster.nodes, copy)
        restore_disks(self.cluster.ledgers, copy)
        self.cluster.start_nodes(self.cluster.nodes)
        self.refuse_recovery("--nothing-lost")
        self.recover_ledger()

    def restore_with_older_stores(self) -> None:
        """The logs hold committed entries that the heads lack, which proves that the stores went back."""
        contents = [store.read_objects() for store in self.cluster.stores]
        time.sleep(4)
        copy = take_copy(self.cluster, "recent")
        time.sleep(1.5)
        self.stop_history(self.cluster.nodes, copy)
        restore_disks(self.cluster.nodes, copy)
        for store, objects in zip(self.cluster.stores, contents, strict=True):
            store.replace_objects(objects)
        self.cluster.start_nodes(self.cluster.nodes)
        self.refuse_recovery("--nothing-lost")
        self.refuse_recovery("--restored", "--stores-intact", "--yes")
        self.recover_ledger()

    def restore_majority(self) -> None:
        """The survivor is a paused follower, so it lacks the latest signatures too."""
        copy = take_copy(self.cluster, "recent")
        leader = self.cluster.find_leader()
        survivor = self.generator.choice([node for node in self.cluster.ledgers if node is not leader])
        pause_nodes([survivor])
        time.sleep(1.5)
        majority = [node for node in self.cluster.ledgers if node is not survivor]
        self.cluster.kill_nodes(majority)
        restore_disks(majority, copy)
        self.lose_stores(copy)
        self.cluster.start_nodes(majority)
        send_signal([survivor], signal.SIGCONT)
        # The survivor may still read the lost entries from its sockets.
        self.recover_unless_ready(copy)

    def restore_beside_intact_disk(self) -> None:
        copy = take_copy(self.cluster, "recent")
        time.sleep(1.5)
        self.cluster.kill_nodes(self.cluster.ledgers)
        restore_disks(self.generator.sample(self.cluster.ledgers, 2), copy)
        self.lose_stores(copy)
        self.cluster.start_nodes(self.cluster.ledgers)
        self.recover_unless_ready(copy)

    def restore_during_signer_pause(self) -> None:
        """The signers hold the only evidence of the rollback, and reconnect only after `recover` has started."""
        copy = take_copy(self.cluster, "recent")
        time.sleep(1.5)
        pause_nodes(self.cluster.signers)
        self.roll_back(self.cluster.ledgers, copy)
        self.cluster.wait_until_sealed()
        timer = threading.Timer(0.5, send_signal, (self.cluster.signers, signal.SIGCONT))
        timer.start()
        self.refuse_recovery("--nothing-lost")
        timer.join()
        self.recover_ledger()

    def interrupt_recovery(self, first: Copy, second: Copy) -> None:
        """Kills the replicas once `recover` has claimed the stores."""
        self.roll_back(self.cluster.ledgers, first)
        self.cluster.wait_until_sealed()
        time.sleep(1.5)
        contents = {store: store.read_objects() for store in self.cluster.stores}
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.run_recover, None, "--timeout", 4)
            wait_until("claim of every store", lambda: all(s.read_objects() != old for s, old in contents.items()))
            time.sleep(self.generator.choice((0, 0.05, 0.3)))
            self.stop_history(self.cluster.ledgers, second)
        restore_disks(self.cluster.ledgers, second)
        self.cluster.start_nodes(self.cluster.ledgers)
        self.recover_ledger()

    def recover_unless_ready(self, copy: Copy) -> None:
        """If the ledger resumes by itself, no restore is recorded, so the checker accepts no loss."""
        if not self.cluster.is_ready(6):
            self.record_restore(copy)
            # One disk may hold every entry, and the command then asks about the stores.
            self.recover_ledger(*(() if self.loses_stores else ("--stores-intact",)))

    def stop_history(self, nodes: list[Node], copy: Copy) -> None:
        self.cluster.kill_nodes(nodes)
        self.lose_stores(copy)
        self.record_restore(copy)

    def lose_stores(self, copy: Copy) -> None:
        """Rolls the stores back only if a signer runs on: otherwise nothing can contradict `--nothing-lost`."""
        if not self.loses_stores:
            return
        is_rollback = copy.store_contents and not self.cluster.signers[0].has_exited() and self.generator.random() < 0.7
        for index, store in enumerate(self.cluster.stores):
            store.replace_objects(copy.store_contents[index] if is_rollback else {})

    def record_restore(self, copy: Copy) -> None:
        now = time.monotonic()
        self.history.add_restore(now, copy.time, copy.is_backup, self.loses_stores)
        self.sealed = Restriction("sealed", "", now, now)
        self.history.restrictions += [self.sealed, Restriction("suspended", "", now, now)]

    def roll_back(self, nodes: list[Node], copy: Copy) -> None:
        self.stop_history(nodes, copy)
        restore_disks(nodes, copy)
        self.cluster.start_nodes(nodes)

    def refuse_recovery(self, *options: object) -> None:
        self.cluster.wait_until_sealed()
        with record_restriction(self.history, "sealed"):
            expect_refusal(self.cluster, *options)

    def recover_ledger(self, *options: object) -> None:
        """Follows the runbook: restore, repeat the revocation, resume the teams."""
        self.cluster.wait_until_sealed()
        time.sleep(1.5)
        self.run_recover(0, *options)
        self.resume_teams()

    def resume_teams(self) -> None:
        cluster = self.cluster
        cluster.wait_until_ready()
        self.workload.wait_until_signing()
        self.workload.client.call_admin("DELETE", f"/v1/teams/large/tokens/{self.revoked_token.id}")
        suspensions = [r for r in self.history.restrictions if r.kind == "suspended" and r.end == inf]
        for suspension in suspensions:
            suspension.end = time.monotonic()
        cluster.run_command(0, "team", "resume", "--all")
        for suspension in suspensions:
            suspension.latest = time.monotonic()
        time.sleep(self.generator.uniform(2, 5))

    def run_recover(self, expected_status: int | None, *options: object) -> bool:
        """Returns whether the command succeeded."""
        result = self.run_recover_command(*options)
        if expected_status is not None:
            self.history.expect_equal(
                f"exit status of {result.args} ({result.stderr[-400:]})", result.returncode, expected_status
            )
        return result.returncode == 0

    def run_recover_command(self, *options: object) -> subprocess.CompletedProcess[str]:
        if self.loses_stores:
            options = ("--stores-lost", "--generation", self.history.get_generation(), *options)
        self.sealed.end = time.monotonic()
        # No receipt is beside the operator's file, so only the nodes and the stores show a used generation.
        receipt_path = self.cluster.directory / f"receipt-{time.monotonic_ns()}.json"
        options = ("--restored", "--receipt-output", receipt_path, "--yes", *options)
        return recover_accepting_key_loss(self.cluster, *options)
