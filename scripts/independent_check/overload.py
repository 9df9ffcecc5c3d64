"""One team floods a ledger whose links are too slow for it, while a quiet team signs and replicas fail."""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import replace
from functools import partial
from itertools import pairwise
from math import inf

from client import Client
from cluster import Cluster, empty_directory
from faults import record_step
from history import Finding, History, LoadPhase, Request
from proxy import ReplicaLinks
from workload import Workload

KEY = "shared"
BANDWIDTH_BYTES_PER_S = 100_000
# Long IDs fill the links with few signatures, all of which Python must verify.
REQUEST_ID_LENGTH = 250
# An upper bound, since each request's ID and digest must cross a link.
LINK_REQUESTS_PER_S = BANDWIDTH_BYTES_PER_S / (REQUEST_ID_LENGTH + 32)
BATCH_THREAD_COUNT, BATCH_SIZE, BATCH_INTERVAL_S = 24, 100, 2
SINGLE_THREAD_COUNT, QUIET_THREAD_COUNT = 24, 6
GOODPUT_WINDOW_S = 5
# Per kind of phase: the quiet team's longest call, retries included, and the flood's lowest goodput.
LIMITS = {
    "normal": (1.0, 0.7 * BATCH_THREAD_COUNT * BATCH_SIZE / BATCH_INTERVAL_S),
    "one-link": (3.0, 0.5 * BATCH_THREAD_COUNT * BATCH_SIZE / BATCH_INTERVAL_S),
    "congested": (3.0, 0.4 * LINK_REQUESTS_PER_S),
    "changing": (8.0, 0.1 * LINK_REQUESTS_PER_S),
}


def run_overload(cluster: Cluster, seed: int, replica_count: int) -> None:
    with closing(ReplicaLinks([cluster.base_port + slot for slot in range(replica_count)])) as links:
        cluster.start_from_spec(replica_count, 3, links.redirect_replica)
        workload = Workload(cluster, seed)
        start_flood(workload)
        run_phases(cluster, links, random.Random(seed))
        workload.settle_requests()


def start_flood(workload: Workload) -> None:
    workload.client.create_key(KEY, params="h10w4/h10w4", hash="sha256-192", max_rate=20_000)
    for team in ("flood", "quiet"):
        workload.tokens[team] = workload.client.create_team(team, [KEY])
    for team, thread_count, batch_size, interval_s, timeout_s in (
        ("flood", BATCH_THREAD_COUNT, BATCH_SIZE, BATCH_INTERVAL_S, 2),
        ("flood", SINGLE_THREAD_COUNT, 1, 0.25, 0.5),
        ("quiet", QUIET_THREAD_COUNT, 1, 0.5, 1),
    ):
        for _ in range(thread_count):
            workload.start_thread(partial(send_calls, workload, team, batch_size, interval_s), timeout_s)
    workload.start_thread(workload.sample_statuses, 5)
    workload.start_thread(workload.create_tokens, 0.2)
    workload.key_weights = {KEY: 1}


def send_calls(
    workload: Workload, team: str, batch_size: int, interval_s: float, client: Client, generator: random.Random
) -> None:
    """Starts a call every `interval_s` at most, and retries it with no budget and no regard for `Retry-After`."""
    token, stopping = workload.tokens[team], workload.cluster.traffic_stop
    next_start = time.monotonic() + generator.uniform(0, interval_s)
    while not stopping.wait(max(0, next_start - time.monotonic())):
        next_start = time.monotonic() + interval_s
        ids = [generator.randbytes(REQUEST_ID_LENGTH // 2).hex() for _ in range(batch_size)]
        requests = [Request(team, KEY, request_id, generator.randbytes(32)) for request_id in ids]
        while requests:
            signer = generator.choice(client.signers)
            if batch_size == 1:
                attempts = [client.sign_request(signer, token, requests[0])]
            else:
                attempts = client.sign_batch(signer, token, requests)
            requests = [attempt.request for attempt in attempts if attempt.status != 200]
            if requests and stopping.wait(0.02):
                return


def run_phases(cluster: Cluster, links: ReplicaLinks, generator: random.Random) -> None:
    def run_phase(kind: str, name: str, duration_s: float, action: Callable[[], object] = lambda: None) -> None:
        start = time.monotonic()
        with record_step(cluster.history, name):
            action()
            time.sleep(max(0, start + duration_s - time.monotonic()))
        cluster.history.load_phases.append(LoadPhase(kind, name, start, time.monotonic()))

    def choose_slots() -> tuple[int, int]:
        """Returns the leader and a running follower."""
        leader = cluster.ledgers.index(cluster.find_leader())
        followers = [slot for slot, node in enumerate(cluster.ledgers) if slot != leader and not node.has_exited()]
        return leader, generator.choice(followers)

    def cut_link() -> None:
        slots = set(choose_slots())
        links.limit_bandwidth(0, lambda pair: pair == slots)

    def slow_follower() -> None:
        follower = choose_slots()[1]
        links.limit_bandwidth(BANDWIDTH_BYTES_PER_S, lambda pair: follower in pair)

    def refill_replica() -> None:
        """With 3 replicas, only the killed leader may lose its disk: the other two are the majority."""
        node = leader if len(cluster.ledgers) == 3 else cluster.ledgers[choose_slots()[1]]
        cluster.kill_nodes([node])
        empty_directory(node.data_dir)
        cluster.start_nodes(node for node in cluster.ledgers if node.pidfd is None)

    def end_limit() -> None:
        links.limit_bandwidth(inf)
        cluster.wait_until_ready()

    time.sleep(BATCH_INTERVAL_S)
    run_phase("normal", "no limit", 5)
    run_phase("one-link", "the link between the leader and one follower is cut", 5, cut_link)
    run_phase("changing", "the cut ends", 5, end_limit)
    run_phase("one-link", "one follower's links are slow", 10, slow_follower)
    run_phase("changing", "the follower's limit ends", 5, end_limit)
    run_phase("changing", "all links become slow", 10, partial(links.limit_bandwidth, BANDWIDTH_BYTES_PER_S))
    backup = partial(cluster.run_operator_command, 0, "cluster", "backup", "--output-directory", "backup")
    run_phase("congested", "slow links and a backup", 10, backup)
    leader = cluster.find_leader()
    run_phase("changing", "slow links; the leader is killed", 10, partial(cluster.kill_nodes, [leader]))
    run_phase("changing", "slow links; an empty replica starts", 5, refill_replica)
    run_phase("congested", "slow links; the empty replica catches up", 15)
    run_phase("changing", "the limit ends", 5, end_limit)
    run_phase("normal", "after the overload", 5)


def measure_phase(history: History, phase: LoadPhase) -> tuple[float, float, float, int]:
    """Returns the quiet team's longest call, the flood's lowest and mean goodput, and the count of failed attempts."""
    starts: dict[Request, float] = {}
    ends: dict[Request, float] = {}
    failure_count = 0
    for attempt in history.attempts:
        starts[attempt.request] = min(attempt.start, starts.get(attempt.request, inf))
        if attempt.status == 200:
            ends[attempt.request] = min(attempt.end, ends.get(attempt.request, inf))
        elif phase.start < attempt.start and attempt.end < phase.end:
            failure_count += 1
    # Only the part of a call within the phase counts against the phase's limit.
    quiet_calls = [
        min(ends.get(request, inf), phase.end) - max(start, phase.start)
        for request, start in starts.items()
        if request.team == "quiet" and start < phase.end and ends.get(request, inf) > phase.start
    ]
    flood_ends = [end for request, end in ends.items() if request.team == "flood"]
    duration_s = phase.end - phase.start
    window_count = max(1, int(duration_s / GOODPUT_WINDOW_S))
    bounds = [phase.start + duration_s * index / window_count for index in range(window_count + 1)]
    rates = [sum(low <= end < high for end in flood_ends) / (high - low) for low, high in pairwise(bounds)]
    return max(quiet_calls, default=inf), min(rates), sum(rates) / window_count, failure_count


def check_phases(history: History) -> Iterator[Finding]:
    for phase in history.load_phases:
        longest_call_s, lowest_goodput, mean_goodput, failure_count = measure_phase(history, phase)
        call_limit_s, goodput_limit = LIMITS[phase.kind]
        if longest_call_s > call_limit_s:
            yield Finding("starved", f"{phase}: a quiet call took {longest_call_s:.1f} s, limit {call_limit_s} s")
        if lowest_goodput < goodput_limit:
            yield Finding("collapse", f"{phase}: goodput {lowest_goodput:.0f}/s, limit {goodput_limit:.0f}/s")
        if phase.kind == "normal" and failure_count:
            yield Finding("not-recovered", f"{phase}: {failure_count} attempts failed")
        if phase.kind == "congested" and mean_goodput > 1.5 * LINK_REQUESTS_PER_S:
            yield Finding("checker", f"{phase}: goodput {mean_goodput:.0f}/s shows that the links were not limited")


def describe_phases(history: History) -> Iterator[str]:
    for phase in history.load_phases:
        longest_call_s, lowest_goodput, mean_goodput, failure_count = measure_phase(history, phase)
        yield (
            f"  longest quiet call {longest_call_s:4.1f} s, goodput {mean_goodput:4.0f}/s "
            f"(lowest {lowest_goodput:4.0f}), {failure_count:5} failed attempts: {phase.name}"
        )


def create_overload_mutants(history: History) -> Iterator[tuple[str, History]]:
    def fail_attempts(team: str, kind: str) -> History:
        phase = next(phase for phase in history.load_phases if phase.kind == kind)
        attempts = [
            replace(a, status=503) if a.request.team == team and phase.start < a.end < phase.end else a
            for a in history.attempts
        ]
        return replace(history, attempts=attempts, load_phases=[phase])

    yield "starved", fail_attempts("quiet", "congested")
    yield "collapse", fail_attempts("flood", "congested")
    yield "not-recovered", fail_attempts("quiet", "normal")
