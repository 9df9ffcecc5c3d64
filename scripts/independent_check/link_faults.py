"""Packet faults and partitions. None of them may seal the ledger or cost a leaf."""

import time
from collections.abc import Callable
from functools import partial

from cluster import BASE_LOSS_RATE
from faults import SESSION_TIMEOUT_S, Faults, expect_liveness, record_restriction

# Of the bytes on the links, the least share of the transport that is expected to carry the data.
MIN_TRANSPORT_SHARE = 0.8


class LinkFaults(Faults):
    def list_steps(self) -> dict[str, Callable[[], None]]:
        return {
            "5% loss": partial(self.drop_packets, 0.05, 0, "UDP"),
            "10% loss; 5% reordered, duplicated and corrupted": partial(self.drop_packets, 0.1, 0.05, "UDP"),
            "40% loss": partial(self.drop_packets, 0.4, 0, None),
            "UDP is blocked": partial(self.drop_packets, 1, 0, "TCP"),
            "UDP is blocked and unblocked repeatedly": self.toggle_udp,
            "10% loss; the leader is killed": partial(self.run_with_loss, self.restart_minority, lambda node: None),
            "10% loss; all replicas are killed": partial(self.run_with_loss, self.restart_ledgers, 3),
            "the leader is cut off from its peers": partial(self.isolate_leader, True, True),
            "the leader cannot send to its peers": partial(self.isolate_leader, True, False),
            "the leader cannot receive from its peers": partial(self.isolate_leader, False, True),
            "all replicas are cut off from each other": self.isolate_replicas,
            "a signer is cut off past its session": self.isolate_signer,
            "random one-way cuts": self.cut_random_links,
        }

    def expect_transport(self, expected: str) -> None:
        """Measures for 3 s which transport, `UDP` or `TCP`, carries the data from replicas and from signers."""
        starts = {role: self.cluster.relay.count_bytes(role) for role in ("ledger", "signer")}
        time.sleep(3)
        for role, (udp_start, tcp_start) in starts.items():
            udp_end, tcp_end = self.cluster.relay.count_bytes(role)
            byte_counts = {"UDP": udp_end - udp_start, "TCP": tcp_end - tcp_start}
            is_used = byte_counts[expected] > MIN_TRANSPORT_SHARE * sum(byte_counts.values())
            self.cluster.history.expect_equal(f"use of {expected} by each {role}, with {byte_counts}", is_used, True)

    def drop_packets(self, loss_rate: float, disorder_rate: float, expected_transport: str | None) -> None:
        self.cluster.relay.set_packet_faults(loss_rate, disorder_rate)
        with expect_liveness(self.cluster.history, f"loss rate {loss_rate}"):
            time.sleep(3 if expected_transport else 6)
            if expected_transport:
                self.expect_transport(expected_transport)
        self.workload.wait_until_signing()
        self.cluster.relay.set_packet_faults(BASE_LOSS_RATE)

    def toggle_udp(self) -> None:
        for loss_rate in (1, BASE_LOSS_RATE) * 6:
            self.cluster.relay.set_packet_faults(loss_rate)
            time.sleep(self.generator.choice((0.1, 0.5, 1.5)))

    def run_with_loss(self, step: Callable[..., None], *arguments: object) -> None:
        self.cluster.relay.set_packet_faults(0.1, 0.02)
        step(*arguments)
        self.cluster.wait_until_ready()
        self.cluster.relay.set_packet_faults(BASE_LOSS_RATE)

    def isolate_leader(self, cuts_sending: bool, cuts_receiving: bool) -> None:
        """Signers still reach the old leader, and all of them must sign through the other replicas."""
        leader = self.cluster.find_leader().name
        self.cluster.relay.cut_links(
            lambda sender, receiver: (
                (cuts_sending and sender == leader and "ledger" in receiver)
                or (cuts_receiving and receiver == leader and "ledger" in sender)
            )
        )
        with expect_liveness(self.cluster.history, f"{leader} is cut off"):
            time.sleep(4)
        self.workload.wait_until_signing()
        self.cluster.relay.heal_links()

    def isolate_replicas(self) -> None:
        self.cluster.relay.cut_links(lambda sender, receiver: "ledger" in sender and "ledger" in receiver)
        with record_restriction(self.cluster.history, "no_majority"):
            time.sleep(12)
        self.cluster.relay.heal_links()

    def isolate_signer(self) -> None:
        signer = self.generator.choice(self.cluster.signers).name
        self.cluster.relay.cut_links(lambda *pair: signer in pair)
        with record_restriction(self.cluster.history, "no_majority", signer):
            time.sleep(SESSION_TIMEOUT_S + 2)
        self.cluster.relay.heal_links()

    def cut_random_links(self) -> None:
        for _ in range(20):
            self.cluster.relay.cut_links(lambda *pair: self.generator.random() < 0.3)
            time.sleep(self.generator.choice((0.05, 0.2, 0.5, 1.5)))
        self.cluster.relay.heal_links()
