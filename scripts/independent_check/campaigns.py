"""`leafsign sign-batch` is killed and resumed during faults, on a key whose trees were built in advance."""

import base64
import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from typing import Any

from client import Client
from cluster import Cluster, wait_until
from faults import record_step
from features import record_checks, run_common_faults
from history import Attempt, Finding, Request
from restores import Restores, take_copy
from workload import Workload

KEY = "campaign"
LINE_COUNT = 1500
# Far more than a restore may skip.
PREBUILT_LEAF_COUNT = 1 << 16


def check_output(requests: list[Request], earlier: list[bytes], lines: list[bytes], is_done: bool) -> Iterator[Finding]:
    """`lines` are the complete output lines after a run, and `earlier` those before it."""
    if lines[: len(earlier)] != earlier:
        yield Finding("batch-rewritten", f"a run changed some of the first {len(earlier)} lines")
    actual = [(result["line"], result["request_id"]) for result in map(json.loads, lines)]
    expected = [(index + 1, request.request_id) for index, request in enumerate(requests)]
    if actual != expected[: len(requests) if is_done else len(lines)]:
        yield Finding("batch-order", f"the {len(lines)} output lines do not follow the {len(requests)} input lines")


class Campaigns:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.history = cluster, cluster.history
        self.resumption_count = 0
        self.campaigns_stop = threading.Event()
        self.campaigns_stopped = threading.Event()

    def run_campaigns(self, client: Client, generator: random.Random) -> None:
        try:
            while not self.campaigns_stop.wait(1):
                self.run_campaign(generator)
        finally:
            self.campaigns_stopped.set()

    def run_campaign(self, generator: random.Random) -> None:
        """Adds each output line to the history, so that the checker applies every promise to it."""
        name, start = generator.randbytes(4).hex(), time.monotonic()
        requests = [Request("admin", KEY, f"{name}-{i}", generator.randbytes(20)) for i in range(LINE_COUNT)]
        input_path, output_path = (self.cluster.directory / f"{name}.{suffix}" for suffix in ("input", "output"))
        entries = ({"request_id": r.request_id, "message": base64.b64encode(r.message).decode()} for r in requests)
        input_path.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
        output_path.touch()
        self.history.attempts += [Attempt(request, "admin", "sign-batch", start, start, 0) for request in requests]
        lines: list[bytes] = []
        is_done, timeout_s = False, 0.2
        while not is_done and not self.cluster.traffic_stop.is_set():
            start, timeout_s = time.monotonic(), timeout_s * 1.3
            process = self.cluster.start_command("sign-batch", "--key", KEY, input_path, "--output", output_path)
            with suppress(subprocess.TimeoutExpired):
                process.wait(generator.uniform(0, timeout_s))
            process.kill()
            is_done, earlier = process.wait() == 0, lines
            if not is_done and generator.random() < 0.5:
                # A power loss can leave the last line incomplete.
                content = output_path.read_bytes()
                kept_length = sum(len(line) + 1 for line in earlier)
                output_path.write_bytes(content[: max(kept_length, len(content) - generator.randrange(1000))])
            lines = output_path.read_bytes().split(b"\n")[:-1]
            self.resumption_count += 0 < len(earlier) < len(lines)
            self.history.findings += check_output(requests, earlier, lines, is_done)
            for request, line in list(zip(requests, lines, strict=False))[len(earlier) :]:
                self.record_line(request, start, json.loads(line))
        controls = [
            ("batch-rewritten", check_output(requests, lines[1:], lines, True)),
            ("batch-order", check_output(requests, [], lines[:-1], True)),
        ]
        record_checks(self.history, [], controls)
        output_path.unlink()

    def record_line(self, request: Request, start: float, result: dict[str, Any]) -> None:
        signature = base64.b64decode(result["signature"], validate=True)
        attempt = Attempt(request, "admin", "sign-batch", start, time.monotonic(), 200, "", signature)
        self.history.attempts.append(replace(attempt, leaf_index=result["leaf_index"], replayed=result["replayed"]))


def run_campaigns(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)
    client, restores, campaigns = workload.client, Restores(cluster, workload, generator, False), Campaigns(cluster)
    client.create_key(KEY, params="h10w2/h10w1", hash="sha256-192", max_rate=2000)
    workload.key_weights[KEY] = 10

    def build_trees() -> None:
        leaf_count = client.get_key_status(KEY)["built_leaves"] + PREBUILT_LEAF_COUNT
        cluster.run_command(0, "key", "update", KEY, "--prebuilt-leaves", leaf_count + PREBUILT_LEAF_COUNT // 16)
        wait_until(f"{leaf_count} built leaves", lambda: client.get_key_status(KEY)["built_leaves"] >= leaf_count)

    workload.start_traffic()
    build_trees()
    workload.start_thread(campaigns.run_campaigns, 3)
    run_common_faults(workload, generator)
    campaigns.campaigns_stop.set()
    campaigns.campaigns_stopped.wait()
    cluster.history.expect_equal("a run continued a partial output", campaigns.resumption_count > 0, True)
    with record_step(cluster.history, "restore of disks that lack the last trees that were built"):
        copy = take_copy(cluster, "recent")
        workload.revoke_token(client, restores.revoked_token)
        build_trees()
        restores.restore_everything(copy)
        campaigns.run_campaign(generator)
    workload.settle_requests()
