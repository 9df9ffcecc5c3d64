"""The key-encryption key is rotated during each fault, and earlier data is restored afterwards."""

import random
import re
import secrets
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import Cluster
from faults import expect_liveness, record_step, run_step
from features import list_common_faults
from restores import Restores
from workload import Workload

SECRET_NAME = "key-encryption.key"
ROTATE_COMMAND = ("cluster", "rotate-key-encryption-key")


def rotate_key(cluster: Cluster, generator: random.Random, fault: Callable[[], None]) -> None:
    """`fault` begins within the first run of the command, and a second run must finish the rotation."""
    path = cluster.root / "authority" / SECRET_NAME
    with path.open("a") as secret:
        secret.write(secrets.token_hex(32) + "\n")
    cluster.write_configs()
    process = cluster.start_command(*ROTATE_COMMAND, "--operator-config", cluster.root / "operator.toml")
    time.sleep(generator.uniform(0, 0.5))
    fault()
    process.kill()
    process.wait()
    cluster.wait_until_ready()
    expect_rotation(cluster)


def expect_rotation(cluster: Cluster) -> None:
    key_count = len((cluster.root / "authority" / SECRET_NAME).read_text().split())
    output = cluster.run_operator_command(0, *ROTATE_COMMAND).stdout
    key_numbers = re.findall(r"key (\d+) (?:already )?wraps every seed", output)
    cluster.history.expect_equal(f"key number in {output!r}", key_numbers, [str(key_count)])


def verify_backup(cluster: Cluster, expected_status: int, directory: Path, secret_path: Path) -> None:
    options = ("--backup", directory, "--key-encryption-key-command", f"cat {secret_path}")
    cluster.run_command(expected_status, "cluster", "verify-backup", *options)


def run_key_rotation(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)
    restores = Restores(cluster, workload, generator, False)
    secret_path, first_secret_path = cluster.root / "authority" / SECRET_NAME, cluster.directory / SECRET_NAME
    first_secret_path.write_text(secret_path.read_text())
    workload.start_traffic()
    first_backup = restores.take_backup_and_revoke()
    faults = list_common_faults(workload, generator)
    with expect_liveness(cluster.history, "rotation without a fault"):
        run_step(workload, "rotation", partial(rotate_key, cluster, generator, lambda: time.sleep(2)))
    for name, fault in faults:
        run_step(workload, f"rotation: {name}", partial(rotate_key, cluster, generator, fault))

    last_backup = cluster.directory / "last-backup"
    cluster.run_operator_command(0, "cluster", "backup", "--output-directory", last_backup)
    verify_backup(cluster, 0, last_backup, secret_path)
    verify_backup(cluster, 1, last_backup, first_secret_path)
    # The control: the retired key still opens a backup from before the rotations.
    verify_backup(cluster, 0, first_backup.directory, first_secret_path)
    cluster.history.control_count += 1
    with record_step(cluster.history, "restore of a backup from before the rotations"):
        restores.restore_backup(first_backup)
        expect_rotation(cluster)
    workload.settle_requests()
