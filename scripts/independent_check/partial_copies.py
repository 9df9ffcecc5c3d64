"""A replica that votes before the old history has arrived: it is needed for every signature, and fails itself."""

import json
import random
import time
from functools import partial
from typing import Any

from cluster import Cluster, Node, empty_directory, wait_until
from faults import record_step, run_step
from workload import Workload

# Each adds 1.1 MB of leaf hashes, so that the first requests end up two segments before the archive's end.
FILLER_KEY_COUNT = 66
SLOW_COPY_SETTINGS = "max_catch_up_len = 0\nmax_history_rate = 1000\n"
FAST_COPY_SETTINGS = "max_catch_up_len = 0\n"


def run_partial_copies(cluster: Cluster, seed: int) -> None:
    base_settings = cluster.ledger_settings
    cluster.ledger_settings = base_settings + SLOW_COPY_SETTINGS + "log_retention_len = 0\n"
    cluster.start_with_relay(3, seed)
    workload, generator = Workload(cluster, seed), random.Random(seed)
    workload.start_traffic()
    grow_archive(cluster)
    replaced, *full_copies = generator.sample(cluster.ledgers, len(cluster.ledgers))
    with record_step(cluster.history, "an empty replica votes"):
        cluster.kill_nodes([replaced])
        empty_directory(replaced.data_dir)
        cluster.start_nodes([replaced])
        wait_for_partial_voter(cluster, replaced)
        cluster.history.expect_equal("`cluster status --wait` beside a partial copy", cluster.is_ready(1), False)
    for node in (*full_copies, replaced, *full_copies):
        with record_step(cluster.history, f"{node.name} is down, and {replaced.name} is partial"):
            cluster.kill_nodes([node])
            workload.wait_until_signing()
            time.sleep(generator.uniform(2, 4))
            cluster.start_nodes([node])
            wait_for_partial_voter(cluster, replaced)
    cluster.ledger_settings = base_settings + FAST_COPY_SETTINGS
    cluster.write_configs()
    run_step(workload, "the copy ends through restarts", partial(restart_repeatedly, cluster, replaced, generator))
    cluster.history.expect_equal("full copies at the end", get_status(cluster)["full_copy_count"], 3)
    # The final retries and the audit export then depend on the fetched records alone.
    for node in full_copies:
        run_step(workload, f"{node.name} gets an empty disk", partial(replace_disk, cluster, node))
    workload.settle_requests()


def grow_archive(cluster: Cluster) -> None:
    with record_step(cluster.history, "the archive grows"):
        time.sleep(3)
        for index in range(FILLER_KEY_COUNT):
            cluster.run_command(0, "key", "create", f"filler-{index}", "--params", "h5w1/h15w1")
        # The next checkpoint covers these keys.
        time.sleep(4)


def get_status(cluster: Cluster) -> dict[str, Any]:
    return dict(json.loads(cluster.run_operator_command(None, "--json", "cluster", "status").stdout))


def wait_for_partial_voter(cluster: Cluster, node: Node) -> None:
    def is_only_fault() -> bool:
        status = get_status(cluster)
        advice = status["advice"] or ""
        return advice.startswith(f"not a full copy yet: {node.name}.") and status["full_copy_count"] == 2

    wait_until(f"status that names {node.name} as a voter without the history", is_only_fault)


def restart_repeatedly(cluster: Cluster, node: Node, generator: random.Random) -> None:
    for _ in range(5):
        cluster.kill_nodes([node])
        cluster.start_nodes([node])
        time.sleep(generator.uniform(0.3, 2.5))


def replace_disk(cluster: Cluster, node: Node) -> None:
    cluster.kill_nodes([node])
    empty_directory(node.data_dir)
    cluster.start_nodes([node])
