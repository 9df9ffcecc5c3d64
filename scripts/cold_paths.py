"""Times the cold paths on `leafsign dev`, and counts the leaves that crashes and restores skip.

Usage: [ROUND_COUNT=7] taskset -c 0-7 python3 scripts/cold_paths.py BINARY [BASE_PORT]
"""

import http.client
import json
import os
import select
import shutil
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections import defaultdict
from pathlib import Path
from typing import Any

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "7"))
# Long enough for the signers to build a new key's next tree, so that the cores are idle again.
IDLE_SECONDS = 3
START_TIMEOUT_SECONDS = 30
BUSY_RATE = 6000
SMALL_KEYS = {"unused-h10": "h10w8", "used-h10": "h10w8", "used-h5-h5": "h5w8/h5w8"}
USED_SMALL_KEYS = ["used-h10", "used-h5-h5"]


class Cluster:
    """A client of a running `leafsign dev`, which collects durations by name."""

    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.config_path = directory / "client.toml"
        lines = self.config_path.read_text().splitlines()
        fields = {
            line.split()[0]: line.split('"')[1] for line in lines if ' = "' in line
        }
        self.token = fields["token"]
        self.context = ssl.create_default_context(cafile=directory / fields["ca_file"])
        nodes = json.loads((directory / "nodes.json").read_text())
        self.signers = [node for node in nodes if node["role"] == "signer"]
        self.ledgers = [node for node in nodes if node["role"] == "ledger"]
        self.operator_options = ["--operator-config", str(directory / "operator.toml")]
        self.restarted: dict[str, subprocess.Popen[bytes]] = {}
        self.losses: dict[str, list[float]] = defaultdict(list)
        self.durations: dict[str, list[float]] = defaultdict(list)

    def create_command(self, *arguments: str) -> list[str]:
        return [self.binary, "--config", str(self.config_path), "--json", *arguments]

    def run_command(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output(self.create_command(*arguments)))

    def open_connection(self, signer_index: int) -> http.client.HTTPSConnection:
        address = self.signers[signer_index]["endpoint"].removeprefix("https://")
        return http.client.HTTPSConnection(address, context=self.context, timeout=10)

    def sign_request(
        self, connection: http.client.HTTPSConnection, key: str, request_id: str
    ) -> bytes:
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Idempotency-Key": request_id,
        }
        connection.request("POST", f"/v1/keys/{key}/sign", request_id.encode(), headers)
        response = connection.getresponse()
        body = response.read()
        if response.status != 200:
            raise ConnectionError(f"status {response.status}: {body!r}")
        return body

    def record_duration(self, name: str, start_time: float) -> None:
        self.durations[name].append((time.monotonic() - start_time) * 1000)

    def measure_key(self, key: str) -> None:
        start_time = time.monotonic()
        self.run_command("key", "create", key)
        self.record_duration("key create", start_time)
        time.sleep(IDLE_SECONDS)
        first, second = self.open_connection(0), self.open_connection(1)
        for connection in first, second:
            self.sign_request(connection, "demo", uuid.uuid4().hex)
        signatures = []
        for name, connection, request_id in [
            ("first signature on a key", first, "a"),
            ("second signature", first, "b"),
            ("retry on a signer that never saw the key", second, "a"),
        ]:
            start_time = time.monotonic()
            signatures.append(self.sign_request(connection, key, request_id))
            self.record_duration(name, start_time)
        assert signatures[0] == signatures[2], "the retry returned other bytes"

    def measure_signer_starts(self) -> None:
        signer = self.signers[2]
        self.kill_nodes([signer])
        for _ in range(ROUND_COUNT):
            time.sleep(1)
            shutil.rmtree(signer["data_dir"])
            start_time = time.monotonic()
            with subprocess.Popen(signer["command"], stderr=subprocess.DEVNULL) as node:
                try:
                    self.wait_for_signature(2, start_time + START_TIMEOUT_SECONDS)
                    self.record_duration("new signer's first signature", start_time)
                finally:
                    node.terminate()

    def measure_small_keys(self) -> None:
        connection = self.open_connection(0)
        for key, params in SMALL_KEYS.items():
            self.run_command("key", "create", key, "--params", params)
        time.sleep(IDLE_SECONDS)
        self.sign_request(connection, "demo", uuid.uuid4().hex)
        for key in USED_SMALL_KEYS:
            for _ in range(ROUND_COUNT):
                start_time = time.monotonic()
                self.sign_request(connection, key, uuid.uuid4().hex)
                self.record_duration("a signature of a 1,024-leaf key", start_time)
                time.sleep(0.1)

    def kill_nodes(self, nodes: list[Any]) -> None:
        for node in nodes:
            if process := self.restarted.pop(node["name"], None):
                process.kill()
                process.wait()
            else:
                # The process holds its directory's lock until it has exited.
                descriptor = os.pidfd_open(node["pid"])
                os.kill(node["pid"], signal.SIGKILL)
                select.select([descriptor], [], [])
                os.close(descriptor)
        time.sleep(0.5)

    def start_nodes(self, nodes: list[Any]) -> None:
        for node in nodes:
            process = subprocess.Popen(node["command"], stderr=subprocess.DEVNULL)
            self.restarted[node["name"]] = process

    def get_skipped_shares(self) -> dict[str, float]:
        keys = self.run_command("key", "list")["keys"]
        return {key["name"]: key["skipped"] / key["capacity"] for key in keys}

    def run_load(self) -> None:
        options = (
            f"--rate {BUSY_RATE} --duration 3 --keys 1 --teams 1 --name-prefix busy"
        )
        self.run_command("bench", *options.split())

    def measure_crashes(self, name: str, nodes: list[Any]) -> None:
        """Kills `nodes` directly after a load, while its key's reserve is large."""
        for _ in range(ROUND_COUNT):
            self.run_load()
            earlier_shares = self.get_skipped_shares()
            request_id = uuid.uuid4().hex
            signature = self.sign_request(self.open_connection(0), "demo", request_id)
            self.kill_nodes(nodes)
            start_time = time.monotonic()
            self.start_nodes(nodes)
            if all(signer in nodes for signer in self.signers):
                self.run_command("recover", "--nothing-lost", *self.operator_options)
            self.wait_for_signature(0, start_time + START_TIMEOUT_SECONDS)
            self.record_duration(f"signing after a restart of {name}", start_time)
            retry = self.sign_request(self.open_connection(0), "demo", request_id)
            assert retry == signature, f"a retry differs after a restart of {name}"
            for key, share in self.get_skipped_shares().items():
                self.losses[f"crash, {key}"].append(share - earlier_shares[key])
            self.run_command("cluster", "status", "--wait", *self.operator_options)

    def measure_restore(self, backup_path: Path) -> None:
        """Counts what a restore skips beyond the leaves that the lost history spent."""
        backup = ["cluster", "backup", "--output-directory", str(backup_path)]
        self.run_command(*backup, *self.operator_options)
        self.run_load()
        # The small keys go past the end of a lower tree of height 5.
        connection = self.open_connection(0)
        for key in USED_SMALL_KEYS * 40:
            self.sign_request(connection, key, uuid.uuid4().hex)
        keys = {key["name"]: key for key in self.run_command("key", "list")["keys"]}
        self.kill_nodes(self.ledgers)
        for node in self.ledgers:
            shutil.rmtree(node["data_dir"])
        restore = ["cluster", "restore", "--backup", str(backup_path)]
        self.run_command(*restore, "--data-dir", self.ledgers[0]["data_dir"])
        self.start_nodes(self.ledgers)
        plan = self.run_command(
            "recover", "--restored", "--yes", *self.operator_options
        )
        for loss in plan["losses"]:
            key = keys[loss["name"]]
            lost_count = key["remaining"] + key["leased"] - key["recovery_leaves"] - loss["remaining_after"]
            self.losses[f"restore, {loss['name']}"].append(lost_count / key["capacity"])

    def wait_for_signature(self, signer_index: int, deadline: float) -> None:
        while True:
            try:
                connection = self.open_connection(signer_index)
                self.sign_request(connection, "demo", uuid.uuid4().hex)
                return
            except ConnectionError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.005)


def main() -> None:
    binary, base_port = sys.argv[1], sys.argv[2] if len(sys.argv) > 2 else "21500"
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory() as store_directory,
    ):
        options = ["--json", "--data-dir", directory, "--base-port", base_port]
        options += ["--reservation-store", Path(store_directory).as_uri()]
        with subprocess.Popen([binary, "dev", *options], stdout=subprocess.PIPE) as dev:
            try:
                assert dev.stdout and dev.stdout.readline(), "dev did not start"
                cluster = Cluster(binary, Path(directory))
                try:
                    time.sleep(IDLE_SECONDS)
                    for index in range(ROUND_COUNT):
                        cluster.measure_key(f"key-{index}")
                    cluster.measure_small_keys()
                    majority = [*cluster.ledgers[:2], cluster.signers[1]]
                    cluster.measure_crashes("a majority", majority)
                    cluster.measure_crashes("all replicas", cluster.ledgers)
                    everything = cluster.ledgers + cluster.signers
                    cluster.measure_crashes("everything, with `recover`", everything)
                    cluster.measure_signer_starts()
                    cluster.measure_restore(Path(directory) / "backup")
                finally:
                    for process in cluster.restarted.values():
                        process.kill()
            finally:
                dev.terminate()
    for name, durations in cluster.durations.items():
        median = statistics.median(durations)
        print(f"{name}: median {median:.1f} ms, slowest {max(durations):.1f} ms")
    for name, shares in cluster.losses.items():
        if "key-" not in name or "key-0" in name:
            print(f"{name}: at most {max(shares):.4%} of the capacity")


if __name__ == "__main__":
    main()
