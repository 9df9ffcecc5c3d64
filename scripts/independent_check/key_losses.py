"""Recoveries that must not ignore evidence, and must not cost a key unless the operator has accepted that by name."""

import random
import time

from cluster import Cluster
from faults import record_step
from history import Request
from restores import Copy, Restores, restore_disks, take_copy
from workload import Workload

# The leaves of a key with the parameters `h10w4`, by generation.
SMALL_KEY_SECTORS = (896, 64, 32)


def run_key_losses(cluster: Cluster, seed: int) -> None:
    workload = Workload(cluster, seed)
    losses = KeyLosses(cluster, workload, random.Random(seed), False)
    workload.revoke_token(workload.client, losses.revoked_token)
    workload.client.create_key("unused", params="h10w4")
    workload.start_traffic()
    for name, step in (
        ("refused requests, a restart and a restore", losses.restore_after_refusals),
        ("two stores are emptied, and the replicas restart", losses.restart_with_empty_stores),
        ("a key is missing from the restored disks", losses.restore_without_key),
        ("disks and stores go back 3 s; the signers keep their state", losses.roll_back_with_stores),
    ):
        if cluster.step_filter in name:
            with record_step(cluster.history, name):
                step()
    workload.settle_requests()


class KeyLosses(Restores):
    def get_remaining_count(self, key: str) -> int:
        self.workload.wait_until_signing()
        sample = self.workload.client.sample_status(self.workload.client.choose_signer(), key)
        return sample.remaining + sample.leased - sample.recovery_leaves if sample else 0

    def expect_unused_key(self) -> None:
        """Only a new generation may cost it a leaf."""
        expected_count = SMALL_KEY_SECTORS[self.history.get_generation()]
        self.history.expect_equal("leaves of the key `unused`", self.get_remaining_count("unused"), expected_count)

    def restore_after_refusals(self) -> None:
        """The checker bounds the skip by the requests that were admitted."""
        client = self.workload.client
        client.create_key("small", params="h10w4")
        token = self.workload.tokens["five"] = client.create_team("five", ["small"], leaf_quota=5)
        self.history.quotas["five"] = 5
        self.workload.wait_until_signing()
        requests = [Request("five", "small", f"request-{index}", b"small") for index in range(1000)]
        attempts = client.sign_batch(client.choose_signer(), token, requests)
        self.history.expect_equal("signatures with leaf_quota 5", sum(a.status == 200 for a in attempts), 5)
        time.sleep(15)
        copy = take_copy(self.cluster, "old")
        self.cluster.kill_nodes(self.cluster.ledgers[:2])
        self.cluster.start_nodes(self.cluster.ledgers[:2])
        self.history.expect_equal("leaves after a restart", self.get_remaining_count("small"), SMALL_KEY_SECTORS[0] - 5)
        self.restore_everything(copy)
        self.get_remaining_count("small")
        self.expect_unused_key()

    def expect_generation_advice(self) -> None:
        cluster = self.cluster
        advice = cluster.run_operator_command(None, "cluster", "status").stdout.split("\n\n")[0]
        self.history.expect_equal(f"the healthy store in {advice!r}", cluster.stores[0].url in advice, False)
        for text in ("leads to the right server", "--stores-lost --generation N"):
            self.history.expect_equal(f"`{text}` in {advice!r}", text in advice, True)

    def restart_with_empty_stores(self) -> None:
        """The disks are intact and the signers survive, so the checker accepts no lost binding."""
        for store in self.cluster.stores[1:]:
            store.replace_objects({})
        time.sleep(6)
        self.expect_generation_advice()
        self.cluster.kill_nodes(self.cluster.ledgers)
        self.cluster.start_nodes(self.cluster.ledgers)
        time.sleep(6)
        self.expect_generation_advice()
        self.cluster.run_operator_command(1, "cluster", "refill-stores")
        self.loses_stores = True
        self.record_restore(Copy(self.cluster.directory, time.monotonic(), is_backup=True))
        self.recover_ledger()
        self.loses_stores = False
        self.expect_unused_key()

    def restore_without_key(self) -> None:
        """The missing key never signed, so it has needed no ceiling."""
        copy = take_copy(self.cluster, "old")
        self.cluster.run_command(0, "key", "create", "missing", "--params", "h10w4")
        self.take_backup()
        self.roll_back(self.cluster.nodes, copy)
        self.cluster.wait_until_sealed()
        self.sealed.end = time.monotonic()
        for options in ((), ("--accept-key-loss", "unused")):
            result = self.cluster.run_operator_command(1, "recover", "--restored", "--yes", *options)
            self.history.expect_equal(f"the key's name in {result.stderr!r}", "missing" in result.stderr, True)
        if self.cluster.get_state() == "sealed":
            self.cluster.run_operator_command(0, "recover", "--restored", "--yes", "--accept-key-loss", "missing")
        self.resume_teams()
        self.expect_unused_key()

    def roll_back_with_stores(self) -> None:
        """Only the signers' marks show that the stores went back."""
        self.workload.client.create_key("tiny", params="h5w4")
        copy = take_copy(self.cluster, "old")
        contents = [store.read_objects() for store in self.cluster.stores]
        # Less than the clocks' margin, so that no time stamp shows the rollback.
        time.sleep(3)
        self.cluster.kill_nodes(self.cluster.nodes)
        self.loses_stores = True
        self.record_restore(copy)
        restore_disks(self.cluster.ledgers, copy)
        for store, objects in zip(self.cluster.stores, contents, strict=True):
            store.replace_objects(objects)
        self.cluster.start_nodes(self.cluster.nodes)
        self.refuse_recovery("--nothing-lost")
        self.refuse_recovery("--restored", "--stores-intact", "--yes")
        # The key `tiny` has no leaf in a later generation, which the operator has not accepted yet.
        options = ("--restored", "--stores-lost", "--generation", self.history.get_generation(), "--yes")
        result = self.cluster.run_operator_command(1, "recover", *options)
        self.history.expect_equal(f"the key's name in {result.stderr!r}", "Key tiny can never" in result.stderr, True)
        self.run_recover(0)
        self.resume_teams()
        self.expect_unused_key()
