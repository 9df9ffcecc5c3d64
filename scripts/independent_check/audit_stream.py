"""`audit tail --follow` misses no record through faults, its own restarts and a restore."""

import random
import signal
import subprocess
import time
from collections.abc import Iterator

from cluster import Cluster
from faults import record_step, run_step
from features import list_common_faults, record_checks
from history import Finding
from restores import Restores, take_copy
from workload import Workload


class Follower:
    def __init__(self, cluster: Cluster, stop_signal: signal.Signals) -> None:
        self.cluster, self.stop_signal = cluster, stop_signal
        self.output_path = cluster.directory / f"tail-{stop_signal.name}.jsonl"
        self.start_process("--follow")

    def start_process(self, *options: str) -> None:
        words = ("audit", "tail", "--cursor-file", self.output_path.with_suffix(".cursor"), *options)
        with self.output_path.open("ab") as output:
            self.process = self.cluster.start_command(*words, output=output)

    def restart_process(self) -> None:
        self.cluster.history.expect_equal("exit status of `audit tail --follow`", self.process.poll(), None)
        self.process.send_signal(self.stop_signal)
        self.process.wait(30)
        self.start_process("--follow")

    def expect_exit(self, description: str, expected_status: int) -> list[str]:
        """Returns the records that were printed since the previous call."""
        try:
            status = self.process.wait(60)
        except subprocess.TimeoutExpired:
            status = None
        self.cluster.history.expect_equal(f"exit status of `audit tail` {description}", status, expected_status)
        lines = self.output_path.read_text().splitlines()
        self.output_path.rename(self.output_path.with_suffix(f".{time.monotonic_ns()}"))
        # After SIGKILL, records may repeat.
        return lines if self.stop_signal == signal.SIGTERM else list(dict.fromkeys(lines))


def check_stream(before: list[str], after: list[str], export: list[str]) -> Iterator[Finding]:
    """`export` must be a prefix of the records from `before` a restore, followed by all those from `after` it."""
    kept_count = len(export) - len(after)
    if not (0 < kept_count < len(before) and before[:kept_count] + after == export):
        yield Finding("stream", f"{len(before)} and then {len(after)} records differ from the {len(export)} exported")
    elif export[kept_count] == before[kept_count]:
        yield Finding("stream", f"record {kept_count} was printed again, although the restore kept it")


def run_audit_stream(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)
    restores = Restores(cluster, workload, generator, False)
    followers = [Follower(cluster, number) for number in (signal.SIGTERM, signal.SIGKILL)]
    workload.start_traffic()
    for name, step in list_common_faults(workload, generator):
        run_step(workload, name, step)
        for follower in followers:
            time.sleep(generator.uniform(0.5, 1.5))
            follower.restart_process()
    with record_step(cluster.history, "a restore loses records that were printed"):
        copy = take_copy(cluster, "recent")
        workload.revoke_token(workload.client, restores.revoked_token)
        time.sleep(8)
        restores.restore_everything(copy)
    streams = [follower.expect_exit("after a restore", 1) for follower in followers]
    workload.settle_requests()
    export = (cluster.directory / "audit.jsonl").read_text().splitlines()[:-1]
    for follower, before in zip(followers, streams, strict=True):
        follower.start_process("--accept-restore")
        after = follower.expect_exit("with --accept-restore", 0)
        edits = [(before[1:], after), ([before[0], *before], after), (before, after[1:])]
        controls = [("stream", check_stream(*edit, export)) for edit in edits]
        record_checks(cluster.history, check_stream(before, after, export), controls)
