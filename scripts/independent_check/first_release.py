"""Release 0.1.0 signs after an upgrade, unseen by the stores. So the keys of its backup must never sign."""

import shutil
import signal
import time
from pathlib import Path

from client import Client
from cluster import Cluster, empty_directory, wait_until
from faults import record_step
from history import Request
from restores import expect_refusal, recover_accepting_key_loss, restore_disks, take_copy

KEY = "legacy"
REQUEST_COUNT = 300


def run_return_to_first_release(cluster: Cluster, binary: Path) -> None:
    """`cluster` runs release 0.1.0, and is upgraded to `binary`."""
    history, first_binary = cluster.history, cluster.binary
    cluster.stores = cluster.start_stores(3)
    cluster.is_first_release = True
    cluster.create_configs(3, 2, tolerances_s=(10, 10))
    first_configs = cluster.directory / "first-configs"
    shutil.copytree(cluster.root, first_configs, ignore=shutil.ignore_patterns("data", "logs", "authority"))
    leaf_indexes = [-1]

    def start_release(release_binary: Path) -> None:
        cluster.binary, cluster.is_first_release = release_binary, release_binary == first_binary
        if cluster.is_first_release:
            shutil.copytree(first_configs, cluster.root, dirs_exist_ok=True)
        else:
            cluster.write_configs()
            for node in cluster.ledgers:
                cluster.run_command(0, "migrate", "--config", cluster.root / node.name / "config.toml")
        for node in cluster.nodes:
            node.command[0] = str(release_binary)
        cluster.start_nodes(cluster.nodes)

    def sign_requests() -> None:
        """Every leaf must be above those of all earlier calls."""
        cluster.wait_until_ready()
        client, highest_index = Client(cluster.service, history), max(leaf_indexes)

        def sign_request() -> bool:
            request = Request("admin", KEY, f"request-{len(history.attempts)}", str(len(history.attempts)).encode())
            leaf_index = client.sign_request(client.choose_signer(), cluster.service.admin, request).leaf_index
            leaf_indexes.extend(() if leaf_index is None else (leaf_index,))
            return leaf_index is not None

        for _ in range(REQUEST_COUNT):
            wait_until("signature", sign_request)
        lowest_index = min(leaf_indexes[-REQUEST_COUNT:])
        history.expect_equal(f"leaf {lowest_index} is above {highest_index}", lowest_index > highest_index, True)

    with record_step(history, "0.1.0 signs"):
        start_release(first_binary)
        cluster.bootstrap_ledger()
        Client(cluster.service, history).create_key(KEY, params="h10w4/h10w4", max_rate=200)
        sign_requests()
        backup_time = time.monotonic()
        cluster.run_operator_command(0, "cluster", "backup", "--output-directory", "backup")
        disks = take_copy(cluster, "old")
    with record_step(history, "the upgrade"):
        cluster.kill_nodes(cluster.signers, signal.SIGTERM)
        cluster.kill_nodes(cluster.ledgers, signal.SIGTERM)
        start_release(binary)
        cluster.wait_until_sealed()
        cluster.run_operator_command(0, "recover", "--nothing-lost")
        sign_requests()
    with record_step(history, "0.1.0 restores its disks, and signs"):
        cluster.kill_nodes(cluster.nodes)
        history.add_restore(time.monotonic(), disks.time, False)
        restore_disks(cluster.nodes, disks)
        start_release(first_binary)
        cluster.wait_until_sealed()
        options = ("--restored", "--no-earlier-restore", "--receipt-output", "first.json", "--yes")
        cluster.run_operator_command(0, "recover", *options)
        sign_requests()
    with record_step(history, "the new build on the backup of 0.1.0"):
        cluster.kill_nodes(cluster.nodes)
        history.add_restore(time.monotonic(), backup_time, True, True)
        for node in cluster.nodes:
            empty_directory(node.data_dir)
        cluster.binary = binary
        cluster.run_command(0, "cluster", "restore", "--backup", "backup", "--data-dir", cluster.ledgers[0].data_dir)
        start_release(binary)
        cluster.wait_until_sealed()
        for answer in (("--nothing-lost",), ("--restored", "--yes"), ("--restored", "--stores-intact", "--yes")):
            expect_refusal(cluster, *answer)
        result = recover_accepting_key_loss(cluster, "--restored", "--stores-lost", "--generation", 1, "--yes")
        history.expect_equal(f"exit status of {result.args} ({result.stderr})", result.returncode, 0)
        cluster.wait_until_ready()
        result = cluster.run_command(1, "sign", "--key", KEY, "spec.toml")
        history.expect_equal(f"whether {result.stderr!r} reports an exhausted key", "HTTP 410" in result.stderr, True)
