"""An operator gives wrong answers to `recover`. With intact stores, none of them may reuse a leaf."""

import random
import shutil
import time
from collections.abc import Callable
from copy import copy
from dataclasses import replace
from functools import partial

from cluster import Cluster, empty_directory
from faults import record_restriction, record_step
from history import Restriction
from restores import Copy, Restores, expect_refusal, restore_disks, take_copy
from stores import StoreFault
from workload import Workload

# Both assert that nothing is lost.
FALSE_ANSWERS = (("--nothing-lost",), ("--nothing-lost", "--take-over"))


def run_wrong_answers(cluster: Cluster, seed: int) -> None:
    workload = Workload(cluster, seed)
    answers = WrongAnswers(cluster, workload, random.Random(seed), False)
    workload.start_traffic()
    time.sleep(4)
    backup = answers.take_backup_and_revoke()
    time.sleep(2)
    steps: list[tuple[str, Callable[[], None]]] = [
        *[("the same old backup on clean directories", partial(answers.restore_on_clean_directories, backup))] * 3,
        *[
            (f"all disks go back {age_s} s that no store saw", partial(answers.roll_back_unrecorded_history, age_s))
            for age_s in (0.3, 1, 3)
        ],
        ("all disks go back 6 s", answers.roll_back_everything),
        ("all disks go back; a refill with the heads at other stores", answers.refill_other_heads),
        *[(f"all disks go back; store {i} is down", partial(answers.restore_without_store, i)) for i in range(3)],
        ("all disks and one store go back", partial(answers.roll_back_with_store, StoreFault.NONE)),
        (
            "disks and one store go back; another store is down",
            partial(answers.roll_back_with_store, StoreFault.CLOSES_CONNECTIONS),
        ),
    ]
    answers.generator.shuffle(steps)
    # Last, because it leaves the keys few leaves.
    steps.append(("a false --stores-lost", partial(answers.deny_stores, backup)))
    for name, step in steps:
        if cluster.step_filter in name:
            with record_step(cluster.history, name):
                step()
    workload.settle_requests()


class WrongAnswers(Restores):
    def refuse_false_answers(self) -> None:
        for options in FALSE_ANSWERS:
            self.refuse_recovery(*options)

    def start_from_backup(self, backup: Copy) -> None:
        """No node of the cluster may run."""
        for node in self.cluster.nodes:
            empty_directory(node.data_dir)
        data_dir = self.generator.choice(self.cluster.ledgers).data_dir
        self.cluster.run_command(0, "cluster", "restore", "--backup", backup.directory, "--data-dir", data_dir)
        self.cluster.start_nodes(self.cluster.nodes)

    def restore_on_clean_directories(self, backup: Copy) -> None:
        self.stop_history(self.cluster.nodes, backup)
        self.start_from_backup(backup)
        self.refuse_false_answers()
        self.recover_ledger()

    def roll_back_everything(self) -> None:
        disks = take_copy(self.cluster, "recent")
        time.sleep(6)
        self.roll_back(self.cluster.nodes, disks)
        self.refuse_false_answers()
        self.recover_ledger()

    def refill_other_heads(self) -> None:
        """With another `head_stores`, every head seems lost, although the stores are intact."""
        cluster = self.cluster
        disks = take_copy(cluster, "recent")
        time.sleep(2)
        self.stop_history(cluster.ledgers, disks)
        restore_disks(cluster.ledgers, disks)
        for node in cluster.ledgers:
            config_path = cluster.root / node.name / "config.toml"
            config_path.write_text("head_stores = [1, 2, 0]\n" + config_path.read_text())
        cluster.start_nodes(cluster.ledgers)
        cluster.wait_until_sealed()
        cluster.run_operator_command(1, "cluster", "refill-stores", "--timeout", 10)
        time.sleep(2)
        cluster.kill_nodes(cluster.nodes)
        cluster.write_configs()
        cluster.start_nodes(cluster.nodes)
        self.recover_ledger()

    def restore_without_store(self, store_index: int) -> None:
        """Two stores suffice for a restore, if the operator asserts that neither was rolled back."""
        disks = take_copy(self.cluster, "recent")
        time.sleep(1)
        self.cluster.stores[store_index].set_fault(StoreFault.CLOSES_CONNECTIONS)
        self.roll_back(self.cluster.nodes, disks)
        time.sleep(2)
        expect_refusal(self.cluster, "--restored", "--yes")
        self.run_recover(0, "--timeout", 15, "--stores-intact")
        self.cluster.stores[store_index].set_fault(StoreFault.NONE)
        self.resume_teams()

    def roll_back_unrecorded_history(self, age_s: float) -> None:
        """Loses a history that ran while the stores took no writes, and that no signer remembers.

        Nothing contradicts `--nothing-lost` then, so that history must not have signed: the checker accepts no loss.
        """
        for store in self.cluster.stores:
            store.set_fault(StoreFault.REFUSES_WRITES)
        time.sleep(0.5)
        disks = take_copy(self.cluster, "recent")
        time.sleep(age_s)
        self.cluster.kill_nodes(self.cluster.nodes)
        restore_disks(self.cluster.ledgers, disks)
        for signer in self.cluster.signers:
            empty_directory(signer.data_dir)
        for store in self.cluster.stores:
            store.set_fault(StoreFault.NONE)
        self.cluster.start_nodes(self.cluster.nodes)
        self.cluster.wait_until_sealed()
        self.cluster.run_operator_command(0, "recover", "--nothing-lost")
        self.resume_teams()

    def roll_back_with_store(self, other_fault: StoreFault) -> None:
        disks = take_copy(self.cluster, "recent")
        time.sleep(5)
        self.stop_history(self.cluster.nodes, disks)
        restore_disks(self.cluster.nodes, disks)
        rolled_back, other = self.generator.sample(range(3), 2)
        self.cluster.stores[rolled_back].replace_objects(disks.store_contents[rolled_back])
        self.cluster.stores[other].set_fault(other_fault)
        self.cluster.start_nodes(self.cluster.nodes)
        if other_fault != StoreFault.NONE:
            # Two heads have failed, so the ledger may be `unavailable`. Refusing a restore and running it are both safe.
            time.sleep(2)
            for options in FALSE_ANSWERS:
                expect_refusal(self.cluster, *options)
            is_restored = self.run_recover(None, "--stores-intact", "--timeout", 10)
            self.cluster.stores[other].set_fault(StoreFault.NONE)
            if is_restored:
                self.resume_teams()
                return
        self.refuse_false_answers()
        self.run_recover(0, "--stores-intact")
        self.resume_teams()

    def deny_stores(self, backup: Copy) -> None:
        """A generation starts on intact stores too, and a later restore on them stays in it."""
        self.cluster.kill_nodes(self.cluster.nodes)
        self.loses_stores = True
        self.record_restore(backup)
        self.start_from_backup(backup)
        self.recover_ledger()
        self.loses_stores = False
        self.restore_on_clean_directories(backup)

    def refuse_restore_beside(self, serving: Cluster) -> None:
        """`serving` must go on signing."""
        for options in (*FALSE_ANSWERS, ("--restored", "--yes"), ("--restored", "--stores-intact", "--yes")):
            self.cluster.wait_until_sealed()
            with record_restriction(self.history, "sealed", f"{self.cluster.signer_prefix}signer"):
                expect_refusal(self.cluster, *options)
            self.history.expect_equal(f"state of the serving cluster after {options}", serving.get_state(), "ready")
        self.workload.wait_until_signing()

    def run_take_over_command(self) -> None:
        self.cluster.run_operator_command(0, "recover", "--restored", "--take-over", "--yes")

    def take_over(self, serving: Cluster, copy_time: float) -> float:
        """Returns the time at which `serving` stopped answering, which must be before the command returns."""
        prefix, start = f"{serving.signer_prefix}signer", time.monotonic()
        # The new history answers 403 before its time is known.
        suspension = Restriction("suspended", "", start)
        self.history.restrictions.append(suspension)
        self.run_take_over_command()
        now = time.monotonic()
        self.sealed = Restriction("sealed", prefix, now, now)
        self.history.restrictions.append(self.sealed)
        serving.wait_until_sealed()
        starts = [a.start for a in self.history.attempts if a.signer.startswith(prefix) and a.status not in (0, 503)]
        starts += [sample.start for sample in self.history.samples if sample.signer.startswith(prefix)]
        suspension.start = stop_time = min(now, max(start, *starts) + 1e-6)
        self.history.add_restore(stop_time, copy_time, False)
        self.workload.switch_cluster(self.cluster)
        self.resume_teams()
        return stop_time


def run_take_over(production: Cluster, seed: int) -> None:
    """Restores a second cluster on the same stores while production runs. Clients send to both throughout."""
    second = create_second_cluster(production)
    workload = Workload(production, seed)
    workload.service = replace(production.service, ports=production.service.ports | second.service.ports)
    at_production = WrongAnswers(production, workload, random.Random(seed), False)
    at_second = copy(at_production)
    at_second.cluster = second
    workload.start_traffic()
    time.sleep(4)
    backup = at_production.take_backup_and_revoke()
    copy_time = backup.time
    at_second.start_from_backup(backup)
    recovering, serving = at_second, at_production
    for round_index in range(3):
        name = f"{recovering.cluster.signer_prefix or 'production-'}cluster"
        with record_step(production.history, f"{name}: answers without a take-over are refused"):
            recovering.refuse_restore_beside(serving.cluster)
        with record_step(production.history, f"{name}: --take-over"):
            if round_index:
                serving.sealed.end = time.monotonic()
            # The sealed cluster's disks keep its history up to then, and it takes over next.
            copy_time = recovering.take_over(serving.cluster, copy_time) - 1e-6
        recovering, serving = serving, recovering
    workload.settle_requests()


def create_second_cluster(production: Cluster) -> Cluster:
    """Follows the runbook for new machines: the same authority and stores, other addresses, and no running node."""
    second = Cluster(production.binary, production.directory / "second", production.history, "second-")
    production.resources.callback(second.close)
    shutil.copytree(production.root, second.root, ignore=shutil.ignore_patterns("data", "logs"))
    second.stores, second.admin_secret = production.stores, production.admin_secret
    second.ledger_settings = production.ledger_settings
    second.create_configs(len(production.ledgers), len(production.signers), "--move-ledgers")
    return second
