"""Every signer gets the same new request IDs at the same instant, while the leader changes."""

import random
from concurrent.futures import ThreadPoolExecutor

from client import Client
from cluster import Cluster
from faults import run_step
from features import run_common_faults
from history import Request
from leader_changes import LeaderChanges
from workload import Workload

NEW_REQUEST_COUNT = 6
CONFLICT_RATE = 0.2


def run_request_races(cluster: Cluster, seed: int) -> None:
    workload, generator = Workload(cluster, seed), random.Random(seed)

    def race_requests(client: Client, generator: random.Random) -> None:
        """Each batch repeats the new IDs of the one before, whose entry may not be applied yet."""
        clients = [Client(client.service, client.history, 2) for _ in client.signers]
        batch: list[Request] = []

        def copy_request(request: Request) -> Request:
            return Request(*request.scope, generator.randbytes(8)) if generator.random() < CONFLICT_RATE else request

        with ThreadPoolExecutor(len(clients)) as pool:
            while not cluster.traffic_stop.wait(0.1):
                request_ids = [generator.randbytes(8).hex() for _ in range(NEW_REQUEST_COUNT)]
                batch = [*batch[-NEW_REQUEST_COUNT:], *(Request("large", "races", i, b"") for i in request_ids)]
                copies = [[copy_request(r) for r in generator.sample(batch, len(batch))] for _ in clients]
                tokens = [workload.tokens["large"]] * len(clients)
                list(pool.map(Client.sign_batch, clients, client.signers, tokens, copies))

    workload.client.create_key("races", params="h10w2/h10w1", hash="sha256-192", max_rate=10_000)
    workload.client.call_admin("PATCH", "/v1/teams/large", {"grant_keys": ["races"]})
    workload.start_traffic()
    for _ in range(2):
        workload.start_thread(race_requests, 2)
    run_common_faults(workload, generator)
    faults = LeaderChanges(cluster, workload, generator)
    run_step(workload, "the leader is paused for 0.2 s, repeatedly", lambda: faults.pause_leaders(0.2))
    workload.settle_requests()
