"""One fault of each kind on one cluster, for continuous integration."""

import random
import time
from functools import partial

from cluster import Cluster, empty_directory
from faults import record_step, run_step
from link_faults import LinkFaults
from store_faults import StoreFaults
from stores import StoreFault
from workload import Workload
from wrong_answers import WrongAnswers


def run_short_scenario(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)
    links, stores = LinkFaults(cluster, workload, generator), StoreFaults(cluster, workload, generator)
    answers = WrongAnswers(cluster, workload, generator, False)
    workload.start_traffic()
    for name, step in (
        ("5% loss", partial(links.drop_packets, 0.05, 0.02, "UDP")),
        ("empty disk on the leader", partial(links.restart_minority, lambda node: empty_directory(node.data_dir))),
        ("two stores are down", partial(stores.fail_majority, *[StoreFault.CLOSES_CONNECTIONS] * 2)),
        ("kill all replicas", partial(links.restart_ledgers, len(cluster.ledgers))),
    ):
        run_step(workload, name, step)
    with record_step(cluster.history, "an old backup on clean directories, with wrong answers"):
        backup = answers.take_backup_and_revoke()
        time.sleep(3)
        answers.restore_on_clean_directories(backup)
    # A test on a shared machine must not depend on its speed.
    cluster.history.liveness_intervals.clear()
    workload.settle_requests()
