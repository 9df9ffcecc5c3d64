"""Changes through the CLI and the API while their copies are delayed. They must be linearizable.

Each update sets another `leaf_quota`, so the audit log shows in which order the calls took effect.
"""

import itertools
import random
import re
import secrets
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

from client import UNKNOWN_OUTCOME, Client
from cluster import Cluster, send_signal
from faults import pause_nodes, record_step
from history import Finding

# More than the 1,024 changes that release 0.3.0 remembers.
OTHER_CHANGE_COUNT = 1100
# Time for a link to deliver its delayed frames.
DELIVERY_TIME_S = 2


@dataclass(frozen=True)
class Call:
    """An update to `quota`, or a read that returned it. `status` is None for an unknown outcome."""

    team: str
    quota: int | None
    start: float
    end: float
    status: int | None


def check_changes(updates: list[Call], reads: list[Call], log: list[int]) -> Iterator[str]:
    """`log` has the quotas in the order of the audit log, which must be a linearization of the calls."""
    counts: Counter[int | None] = Counter(log)
    indexes: dict[int | None, int] = {quota: index for index, quota in enumerate(log)}
    for update in updates:
        if counts[update.quota] not in {200: (1,), None: (0, 1)}.get(update.status, (0,)):
            yield f"{update} took effect {counts[update.quota]} times"
    by_team: dict[str, list[Call]] = {}
    for call in [update for update in updates if update.quota in indexes] + reads:
        by_team.setdefault(call.team, []).append(call)
    for calls in by_team.values():
        for first, second in itertools.permutations(calls, 2):
            is_earlier = first.status == 200 and first.end < second.start
            if is_earlier and indexes.get(first.quota, -1) > indexes.get(second.quota, -1):
                yield f"{second} is ordered before {first}"


class Changes:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.quotas = itertools.count(1)
        self.updates: list[Call] = []
        self.reads: list[Call] = []
        self.stop = threading.Event()

    def create_client(self) -> Client:
        return Client(self.cluster.service, self.cluster.history, timeout_s=1)

    def update_by_command(self, team: str, quota: int) -> int | None:
        result = self.cluster.run_command(None, "team", "update", team, "--leaf-quota", quota)
        return 200 if result.returncode == 0 else 404 if "HTTP 404" in result.stderr else None

    def update_by_api(self, client: Client, signers: list[str], team: str, quota: int) -> int | None:
        """Makes at most one attempt on each of `signers`. A call with several needs an identity."""
        headers = {}
        if len(signers) > 1:
            reply = client.send_request(client.choose_signer(), "GET", "/v1/time", None)
            if reply.status != 200:
                return None
            headers["Leafsign-Operation"] = f"{reply.parse_json()['time_ms']}:{secrets.token_hex(16)}"
        for signer in signers:
            path, body = f"/v1/teams/{team}", {"leaf_quota": quota}
            status = client.send_request(signer, "PATCH", path, client.service.admin, body, headers).status
            if status not in UNKNOWN_OUTCOME:
                return status
        return None

    def send_updates(self, send_update: Callable[[str, int], int | None]) -> None:
        """Updates a shared team, and new teams before and after their creation."""
        client = self.create_client()

        def record_update(team: str) -> None:
            quota, start = next(self.quotas), time.monotonic()
            status = send_update(team, quota)
            self.updates.append(Call(team, quota, start, time.monotonic(), status))

        while not self.stop.wait(0.05):
            new_team = f"team-{next(self.quotas)}"
            record_update(new_team)
            client.call_admin("POST", "/v1/teams", {"name": new_team})
            for team in (new_team, "shared"):
                record_update(team)
                start = time.monotonic()
                quota = client.call_admin("GET", f"/v1/teams/{team}")[0].parse_json()["leaf_quota"]
                self.reads.append(Call(team, quota, start, time.monotonic(), 200))

    def delay_copies(self) -> None:
        cluster = self.cluster
        for node in cluster.nodes:
            pause_nodes([node])
            time.sleep(self.generator.uniform(0.4, 1.5))
            send_signal([node], signal.SIGCONT)
            time.sleep(0.5)
        for ledger in cluster.ledgers * 2:
            self.cut_signer_links(ledger.name)
            time.sleep(0.6)
            cluster.relay.heal_links()
            time.sleep(0.6)

    def cut_signer_links(self, replica: str) -> None:
        self.cluster.relay.cut_links(lambda sender, receiver: "signer" in sender and receiver == replica)

    def freeze_after_hedged_unfreeze(self, client: Client) -> None:
        """The command's attempts wait on signers without links, until one reaches the last signer."""
        admin = client.service.admin
        self.cluster.relay.cut_links(lambda sender, _: sender in client.signers[:-1])
        self.cluster.run_command(0, "key", "unfreeze", "firmware")
        status = client.send_request(client.signers[-1], "POST", "/v1/keys/firmware/freeze", admin).status
        self.cluster.history.expect_equal("the freeze", status, 200)
        self.cluster.relay.heal_links()
        time.sleep(DELIVERY_TIME_S)
        self.expect_frozen(client, "a hedged `key unfreeze`")

    def repeat_unfreeze_after_other_changes(self, client: Client) -> None:
        def send_unfreeze(identity: str) -> int:
            path, headers = "/v1/keys/firmware/unfreeze", {"Leafsign-Operation": identity}
            return client.send_request(client.choose_signer(), "POST", path, client.service.admin, None, headers).status

        def send_freezes(count: int) -> None:
            own_client = self.create_client()
            for _ in range(count):
                own_client.call_admin("POST", "/v1/keys/firmware/freeze")

        expect_equal, now_ms = self.cluster.history.expect_equal, int(time.time() * 1000)
        expect_equal("the first attempt", send_unfreeze(f"{now_ms}:nonce"), 200)
        with ThreadPoolExecutor(20) as pool:
            list(pool.map(send_freezes, [OTHER_CHANGE_COUNT // 20] * 20))
        expect_equal("a late attempt", send_unfreeze(f"{now_ms}:nonce"), 200)
        expect_equal("an expired attempt", send_unfreeze(f"{now_ms - 121_000}:nonce"), 503)
        expect_equal("an invalid identity", send_unfreeze("nonce"), 400)
        self.expect_frozen(client, "late attempts of an unfreeze")

    def expect_frozen(self, client: Client, cause: str) -> None:
        state = client.call_admin("GET", "/v1/keys/firmware")[0].parse_json()["state"]
        self.cluster.history.expect_equal(f"the key's state after {cause}", state, "frozen")

    def check_log(self, client: Client) -> None:
        log: list[int] = []
        cursor = 0
        while cursor is not None:
            reply = client.call_admin("GET", f"/v1/audit?cursor={cursor}")[0]
            log += map(int, re.findall(rb'"update team [^"]*leaf_quota (\d+)', reply.body))
            cursor = reply.parse_json()["next_cursor"]
        history = self.cluster.history
        history.findings += [Finding("linearizability", text) for text in check_changes(self.updates, self.reads, log)]
        statuses = {update.status for update in self.updates} - {None}
        history.expect_equal("the statuses of the updates", statuses, {200, 404})
        confirmed = [update for update in self.updates if (update.team, update.status) == ("shared", 200)]
        last = confirmed[-1]
        for name, edited in {
            "a repeated update": check_changes(confirmed, [], log * 2),
            "a lost update": check_changes(confirmed, [], []),
            "an applied refusal": check_changes([replace(last, status=404)], [], log),
            "a wrong order": check_changes(confirmed, [], log[::-1]),
            "a stale read": check_changes([last], [replace(last, quota=None, start=last.end + 1)], log),
        }.items():
            history.expect_equal(f"the checker's rejection of {name}", any(edited), True)


def run_changes(cluster: Cluster, seed: int) -> None:
    changes, client = Changes(cluster, seed), Client(cluster.service, cluster.history)
    cluster.run_command(0, "key", "create", "firmware", "--params", "h5w8")
    cluster.run_command(0, "team", "create", "shared")
    cluster.run_command(0, "team", "update", "shared", "--leaf-quota", 0)
    with record_step(cluster.history, "a freeze after a hedged unfreeze"):
        changes.freeze_after_hedged_unfreeze(client)
    with record_step(cluster.history, "late attempts of an unfreeze"):
        changes.repeat_unfreeze_after_other_changes(client)
    senders: list[Callable[[str, int], int | None]] = [changes.update_by_command]
    for signers in (client.signers, *([signer] for signer in client.signers)):
        senders.append(partial(changes.update_by_api, changes.create_client(), signers))
    with record_step(cluster.history, "updates during pauses and cuts"), ThreadPoolExecutor(len(senders)) as pool:
        runs = [pool.submit(changes.send_updates, sender) for sender in senders]
        try:
            changes.delay_copies()
        finally:
            changes.stop.set()
        for run in runs:
            run.result()
    time.sleep(DELIVERY_TIME_S)
    changes.check_log(client)
