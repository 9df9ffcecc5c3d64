"""Faults that lose no acknowledged state on a majority: no leaf is skipped, and every retry must match."""

import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from cluster import Cluster, Node, copy_directory, empty_directory, send_signal, wait_until
from history import History, LivenessInterval, Restriction
from workload import Workload

SESSION_TIMEOUT_S = 5


def run_faults(cluster: Cluster, seed: int, faults_class: type["Faults"], part: int = 0, part_count: int = 1) -> None:
    """Runs every `part_count`-th step of the seed's order, from index `part`."""
    workload = Workload(cluster, seed + part)
    faults = faults_class(cluster, workload, random.Random(f"{seed}-{part}"))
    steps = list(faults.list_steps().items())
    random.Random(seed).shuffle(steps)
    workload.start_traffic()
    workload.start_admin_changes()
    time.sleep(2)
    faults.copy_disks()
    for name, step in steps[part::part_count]:
        if cluster.step_filter not in name:
            continue
        run_step(workload, name, step)
        time.sleep(0.7)
    workload.settle_requests()


def run_step(workload: Workload, name: str, step: Callable[[], None]) -> None:
    """Returns once the cluster is ready again, and every signer signs."""
    with record_step(workload.history, name):
        step()
        workload.cluster.wait_until_ready()
        workload.wait_until_signing()


@contextmanager
def expect_liveness(history: History, name: str) -> Iterator[None]:
    """The checker bounds each pause of signing within the block."""
    start = time.monotonic()
    try:
        yield
    finally:
        history.liveness_intervals.append(LivenessInterval(name, start, time.monotonic()))


@contextmanager
def record_step(history: History, name: str) -> Iterator[None]:
    start = time.monotonic()
    try:
        yield
    finally:
        history.steps.append((name, start, time.monotonic()))


@contextmanager
def record_restriction(history: History, kind: str, signer_prefix: str = "") -> Iterator[None]:
    restriction = Restriction(kind, signer_prefix, time.monotonic(), time.monotonic())
    history.restrictions.append(restriction)
    yield
    restriction.end = time.monotonic()


def get_old_copy(cluster: Cluster, node: Node) -> Path:
    return cluster.directory / "old" / node.name


def pause_nodes(nodes: list[Node]) -> None:
    """Returns once every thread of `nodes` has stopped; the signal alone is asynchronous."""
    send_signal(nodes, signal.SIGSTOP)
    wait_until("stop of all threads", lambda: all(map(is_stopped, nodes)))


def is_stopped(node: Node) -> bool:
    pid = Path(f"/proc/self/fdinfo/{node.pidfd}").read_text().split("Pid:")[1].split()[0]
    # One subprocess, since each read of a file here would wait for the clients' threads to release the GIL.
    stats = subprocess.run(f"cat /proc/{int(pid)}/task/*/stat", shell=True, capture_output=True, text=True, check=False)
    return not stats.returncode and all(line.rsplit(")", 1)[1].split()[0] in "TZ" for line in stats.stdout.splitlines())


def confirm_restarted_replicas(cluster: Cluster, absent: Node, is_disconnected: bool = False) -> bool:
    """Returns whether the ledger was sealed. Then the status must name `absent`, and `--nothing-lost` must pass."""
    wait_until("election or seal", lambda: cluster.get_state() in ("ready", "degraded", "sealed"))
    status = cluster.run_operator_command(None, "cluster", "status").stdout
    if is_sealed := status.startswith("sealed"):
        is_silent = is_disconnected or absent.has_exited()
        expected = f"Start or reconnect {absent.name} on its own disk" if is_silent else f"{absent.name} runs, but"
        if expected not in status:
            raise RuntimeError(f"the status lacks {expected!r}: {status}")
        cluster.run_operator_command(0, "recover", "--nothing-lost")
    return is_sealed


class Faults:
    def __init__(self, cluster: Cluster, workload: Workload, generator: random.Random) -> None:
        self.cluster = cluster
        self.workload = workload
        self.generator = generator
        self.minority_count = (len(cluster.ledgers) - 1) // 2

    def list_steps(self) -> dict[str, Callable[[], None]]:
        long_pause_s = self.cluster.max_pause_s + 1.5
        short_pause_s = self.cluster.max_pause_s / 3
        return {
            "kill a minority with the leader": partial(self.restart_minority, lambda node: None),
            "old disks on a minority": partial(self.restart_minority, self.restore_old_disk),
            "empty disks on a minority": partial(self.restart_minority, lambda node: empty_directory(node.data_dir)),
            "corrupt disk on a replica": self.corrupt_replica,
            "short pause of a minority with the leader": partial(self.pause_minority, short_pause_s),
            "long pause of a minority with the leader": partial(self.pause_minority, long_pause_s),
            "short pause of a majority": partial(self.pause_majority, short_pause_s),
            "long pause of a majority": partial(self.pause_majority, long_pause_s),
            "pause of a signer past its session": partial(self.pause_signer, SESSION_TIMEOUT_S + 1),
            "long pause of a signer": partial(self.pause_signer, long_pause_s),
            "kill all signers; own, old and empty disks": self.restart_signers,
            "kill a majority": partial(self.restart_ledgers, self.minority_count + 1),
            "kill all replicas": partial(self.restart_ledgers, len(self.cluster.ledgers)),
            "kill all replicas; one returns late on an old disk": self.restart_without_one_replica,
            "kill all replicas; one disk is empty": self.restart_with_empty_disk,
            "kill everything": self.restart_everything,
            "long pause of everything": partial(self.pause_everything, long_pause_s),
            "rolling restart with SIGTERM": self.restart_gracefully,
            "overlapping kills and pauses": self.overlap_faults,
            "overlapping faults while an empty replica catches up": self.overlap_catch_up,
        }

    def choose_minority(self) -> list[Node]:
        leader = self.cluster.find_leader()
        followers = [node for node in self.cluster.ledgers if node is not leader]
        return [leader, *self.generator.sample(followers, self.minority_count - 1)]

    def copy_disks(self) -> None:
        for node in self.cluster.nodes:
            copy_directory(node.data_dir, get_old_copy(self.cluster, node))

    def restore_old_disk(self, node: Node) -> None:
        copy_directory(get_old_copy(self.cluster, node), node.data_dir)

    def restart_minority(self, change_disk: Callable[[Node], None]) -> None:
        nodes = self.choose_minority()
        self.cluster.kill_nodes(nodes)
        self.workload.wait_until_signing()
        for node in nodes:
            change_disk(node)
        self.cluster.start_nodes(nodes)

    def corrupt_replica(self) -> None:
        node = self.generator.choice(self.cluster.ledgers)
        patterns = ["metadata", "checkpoint", "log-manifest", "log-watermark", "log-*-*"]
        for pattern in [*self.generator.sample(patterns, 3), "archive-0*"]:
            self.cluster.kill_nodes([node])
            path = self.generator.choice(sorted(node.data_dir.glob(pattern)))
            content = bytearray(path.read_bytes())
            damage = self.generator.choice(("flip", "flip", "truncate", "delete"))
            if damage == "delete" or not content:
                path.unlink()
            elif damage == "truncate":
                path.write_bytes(content[: self.generator.randrange(len(content))])
            else:
                for _ in range(1 + len(content) // 5000):
                    content[self.generator.randrange(len(content))] ^= 1
                path.write_bytes(content)
            self.cluster.start_nodes([node])
            self.cluster.wait_until_ready()
            time.sleep(1)
        time.sleep(2)
        # Unread damage in the archive would turn a later fault of a minority into one of a majority.
        self.cluster.kill_nodes([node])
        empty_directory(node.data_dir)
        self.cluster.start_nodes([node])

    def pause_minority(self, duration_s: float) -> None:
        nodes = self.choose_minority()
        pause_nodes(nodes)
        end = time.monotonic() + duration_s
        if duration_s > self.cluster.max_pause_s:
            self.workload.wait_until_signing()
        time.sleep(max(0, end - time.monotonic()))
        send_signal(nodes, signal.SIGCONT)
        # A replica that gives up its ID on waking may report `ready` for a moment.
        time.sleep(0.5)

    def pause_majority(self, duration_s: float) -> None:
        nodes = self.generator.sample(self.cluster.ledgers, self.minority_count + 1)
        pause_nodes(nodes)
        with record_restriction(self.cluster.history, "no_majority"):
            time.sleep(duration_s)
        send_signal(nodes, signal.SIGCONT)

    def pause_signer(self, duration_s: float) -> None:
        nodes = [self.generator.choice(self.cluster.signers)]
        pause_nodes(nodes)
        time.sleep(duration_s)
        send_signal(nodes, signal.SIGCONT)

    def restart_signers(self) -> None:
        self.cluster.kill_nodes(self.cluster.signers)
        first, second = self.generator.sample(self.cluster.signers, 2)
        self.restore_old_disk(first)
        empty_directory(second.data_dir)
        self.cluster.start_nodes(self.cluster.signers)

    def kill_majority(self, nodes: list[Node]) -> None:
        self.cluster.kill_nodes(nodes)
        with record_restriction(self.cluster.history, "no_majority"):
            time.sleep(self.generator.uniform(0.5, 3))

    def restart_ledgers(self, count: int) -> None:
        nodes = self.generator.sample(self.cluster.ledgers, count)
        self.kill_majority(nodes)
        self.cluster.start_nodes(nodes)

    def restart_without_one_replica(self) -> None:
        late = self.cluster.find_leader()
        self.kill_majority(self.cluster.ledgers)
        self.cluster.start_nodes(node for node in self.cluster.ledgers if node is not late)
        confirm_restarted_replicas(self.cluster, late)
        self.workload.wait_until_signing()
        self.restore_old_disk(late)
        self.cluster.start_nodes([late])

    def restart_with_empty_disk(self) -> None:
        leader = self.cluster.find_leader()
        self.kill_majority(self.cluster.ledgers)
        empty_directory(leader.data_dir)
        self.cluster.start_nodes(self.cluster.ledgers)
        # The leader's head can name an entry that only its disk had.
        if not self.cluster.is_ready(10):
            confirm_restarted_replicas(self.cluster, leader)
        self.cluster.wait_until_ready()
        # Once the others have committed without a replica, their logs pass its mark, and no operator is needed.
        leader = self.cluster.find_leader()
        self.cluster.kill_nodes([leader])
        self.workload.wait_until_signing()
        self.cluster.kill_nodes([node for node in self.cluster.ledgers if node is not leader])
        empty_directory(leader.data_dir)
        self.cluster.start_nodes(self.cluster.ledgers)

    def restart_everything(self) -> None:
        self.cluster.kill_nodes(self.cluster.nodes)
        self.cluster.start_nodes(self.cluster.nodes)
        self.unseal_ledger()

    def pause_everything(self, duration_s: float) -> None:
        pause_nodes(self.cluster.nodes)
        time.sleep(duration_s)
        send_signal(self.cluster.nodes, signal.SIGCONT)
        self.unseal_ledger()

    def unseal_ledger(self) -> None:
        with record_restriction(self.cluster.history, "sealed"):
            self.cluster.wait_until_sealed()
            time.sleep(2)
        self.cluster.run_operator_command(0, "recover", "--nothing-lost")

    def restart_gracefully(self) -> None:
        for node in self.generator.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.cluster.kill_nodes([node], signal.SIGTERM)
            self.cluster.start_nodes([node])
            self.cluster.wait_until_ready()

    def overlap_catch_up(self) -> None:
        node = self.generator.choice(self.cluster.ledgers)
        self.cluster.kill_nodes([node])
        empty_directory(node.data_dir)
        for number in (signal.SIGTERM, signal.SIGKILL) * 2:
            self.cluster.start_nodes([node])
            time.sleep(self.generator.uniform(0.05, 0.5))
            self.cluster.kill_nodes([node], number)
        self.overlap_faults()

    def overlap_faults(self) -> None:
        """Hits nodes during elections, joins and catch-ups, and changes no disk."""
        paused: list[Node] = []
        for _ in range(40):
            node = self.generator.choice(self.cluster.ledgers + self.cluster.nodes)
            if node.pidfd is None:
                self.cluster.start_nodes([node])
            elif node in paused:
                paused.remove(node)
                send_signal([node], signal.SIGCONT)
            elif self.generator.random() < 0.3:
                paused.append(node)
                send_signal([node], signal.SIGSTOP)
            else:
                self.cluster.kill_nodes([node])
                if self.generator.random() < 0.7:
                    self.cluster.start_nodes([node])
            time.sleep(self.generator.choice((0.01, 0.05, 0.2, 0.8)))
        send_signal(paused, signal.SIGCONT)
        self.cluster.start_nodes([node for node in self.cluster.nodes if node.pidfd is None])
        if not self.cluster.is_ready(4) and self.cluster.get_state() == "sealed":
            self.cluster.run_operator_command(0, "recover", "--nothing-lost")
