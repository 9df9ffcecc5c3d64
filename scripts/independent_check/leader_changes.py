"""Many leader changes in a row. Requests are then forwarded twice, and a refusal must still spend no leaf."""

import signal
import time
from collections.abc import Callable
from functools import partial

from cluster import send_signal
from faults import Faults, expect_liveness, pause_nodes


class LeaderChanges(Faults):
    repetition_count = 15

    def list_steps(self) -> dict[str, Callable[[], None]]:
        return {
            "the leader is paused for 0.2 s, repeatedly": partial(self.pause_leaders, 0.2),
            "the leader is paused for 1 s, repeatedly": partial(self.pause_leaders, 1),
            "the leader is cut off from its peers, repeatedly": self.isolate_leaders,
            "the leader is restarted with SIGTERM, repeatedly": self.restart_leaders,
            "the leader is killed while a follower lags, repeatedly": self.kill_leaders_with_lagging_follower,
        }

    def pause_leaders(self, duration_s: float) -> None:
        for _ in range(self.repetition_count):
            nodes = [self.cluster.find_leader()]
            pause_nodes(nodes)
            time.sleep(duration_s)
            send_signal(nodes, signal.SIGCONT)
            time.sleep(self.generator.uniform(0.3, 2.5))

    def isolate_leaders(self) -> None:
        for _ in range(self.repetition_count):
            self.cut_peer_links(self.cluster.find_leader().name)
            time.sleep(self.generator.uniform(0.2, 1))
            self.cluster.relay.heal_links()
            time.sleep(self.generator.uniform(0.3, 2.5))

    def cut_peer_links(self, name: str) -> None:
        self.cluster.relay.cut_links(lambda *pair: name in pair and all("ledger" in node for node in pair))

    def kill_leaders_with_lagging_follower(self) -> None:
        """If that follower is the successor, only the other one has the last committed entries."""
        for _ in range(self.repetition_count):
            leader = self.cluster.find_leader()
            follower = self.generator.choice([node for node in self.cluster.ledgers if node is not leader])
            self.cut_one_link(leader.name, follower.name)
            time.sleep(self.generator.choice((0.03, 0.06, 0.1, 0.5)))
            self.cluster.kill_nodes([leader])
            with expect_liveness(self.cluster.history, f"{leader.name} is killed while {follower.name} lags"):
                self.workload.wait_until_signing()
            self.cluster.relay.heal_links()
            self.cluster.start_nodes([leader])
            self.cluster.wait_until_ready()

    def cut_one_link(self, sender: str, receiver: str) -> None:
        self.cluster.relay.cut_links(lambda *pair: pair == (sender, receiver))

    def restart_leaders(self) -> None:
        for _ in range(self.repetition_count):
            nodes = [self.cluster.find_leader()]
            self.cluster.kill_nodes(nodes, signal.SIGTERM)
            self.cluster.start_nodes(nodes)
            self.cluster.wait_until_ready()
