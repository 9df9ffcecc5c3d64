"""Many trees are spent while the files of their leaf hashes are damaged, and replicas fail, upgrade and are restored."""

import hashlib
import random
import signal
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from client import Client
from cluster import Cluster, Node, empty_directory, wait_until
from faults import record_step, run_step
from history import Request
from restores import Restores, restore_disks, take_copy
from upgrade import list_cluster_versions, wait_for_next_version
from workload import Workload

# Per key: its fields, its lower trees' leaf count, and the size of its batches. Only `sliced` has several slices per tree.
TREE_KEYS: dict[str, tuple[dict[str, object], int, int]] = {
    "subtree": ({"params": "h10w2/h5w2", "hash": "sha256-192"}, 1 << 5, 12),
    "slice": ({"params": "h10w2/h10w2", "hash": "sha256-192"}, 1 << 10, 120),
    "sliced": ({"params": "h5w2/h15w2", "hash": "sha256-192"}, 1 << 15, 10),
}
MAX_BATCH_LEN = 500
DELETION_TIMEOUT_S = 90


def list_leaf_files(node: Node) -> list[Path]:
    return sorted(node.data_dir.glob("leaves-*"))


def delete_files(paths: list[Path], _generator: random.Random) -> None:
    for path in paths:
        path.unlink(missing_ok=True)


def edit_files(edit: Callable[[bytes, random.Random], bytes], paths: list[Path], generator: random.Random) -> None:
    """Keeps each inode. A running replica can delete a file at any time."""
    for path in paths:
        try:
            with path.open("r+b") as file:
                content = edit(file.read(), generator)
                file.seek(0)
                file.write(content)
                file.truncate()
        except FileNotFoundError:
            continue


def flip_bits(content: bytes, generator: random.Random) -> bytes:
    damaged = bytearray(content)
    for _ in range(1 + len(content) // 2000 if content else 0):
        damaged[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
    return bytes(damaged)


def rotate_files(paths: list[Path], generator: random.Random) -> None:
    """Gives each file the content of the previous one."""
    previous = [b""]

    def exchange_content(content: bytes, _generator: random.Random) -> bytes:
        previous.append(content)
        return previous.pop(0)

    edit_files(exchange_content, paths, generator)


DAMAGES: dict[str, Callable[[list[Path], random.Random], None]] = {
    "deleted": delete_files,
    "truncated": partial(edit_files, lambda content, generator: content[: generator.randrange(len(content) + 1)]),
    "flipped": partial(edit_files, flip_bits),
    "swapped": rotate_files,
}


class LeafHashFaults:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.generator = cluster, random.Random(seed)
        self.workload = Workload(cluster, seed)
        self.requests: list[Request] = []
        for name, (fields, _, _) in TREE_KEYS.items():
            self.workload.client.create_key(name, max_rate=100_000, **fields)
            self.workload.key_weights[name] = 10
        # The traffic starts shortly before the first tree that has a file.
        for _ in range(TREE_KEYS["sliced"][1] // MAX_BATCH_LEN):
            self.workload.settle_batch(self._create_batch("sliced", MAX_BATCH_LEN, self.generator))
        self.workload.start_thread(self._spend_trees, 10)
        self.workload.start_thread(self._retry_requests, 10)
        self.workload.start_thread(self.workload.sample_statuses, 2)

    def run_damage_steps(self) -> None:
        for name, damage in DAMAGES.items():
            for is_global, restarts in ((False, False), (True, False), (True, True)):
                description = f"{name} files on {'all replicas' if is_global else 'the leader'}, restart: {restarts}"
                run_step(self.workload, description, partial(self._damage_files, damage, is_global, restarts))

    def run_disk_steps(self) -> None:
        cluster = self.cluster
        copy = take_copy(cluster, "old")
        for _ in range(2):
            run_step(self.workload, "kill the leader", partial(self._restart_leader, lambda node: None))
            run_step(
                self.workload,
                "old disk on the leader",
                partial(self._restart_leader, lambda n: restore_disks([n], copy)),
            )
        for node in cluster.ledgers:
            run_step(self.workload, f"empty disk on {node.name}", partial(self._replace_disk, node))

    def run_restore_steps(self) -> None:
        restores = Restores(self.cluster, self.workload, self.generator, False)
        time.sleep(10)
        backup, copy = restores.take_backup_and_revoke(), take_copy(self.cluster, "restored")
        self.cluster.history.expect_equal("leaf files in a backup", list(backup.directory.rglob("leaves-*")), [])
        time.sleep(10)
        with record_step(self.cluster.history, "restore of a backup"):
            restores.restore_backup(backup)
        time.sleep(10)
        with record_step(self.cluster.history, "restore of all disks"):
            restores.restore_everything(copy)
        time.sleep(10)

    def upgrade_nodes(self, nodes: list[Node], binary: Path) -> None:
        def replace_binary(node: Node) -> None:
            self.cluster.kill_nodes([node], signal.SIGTERM)
            node.command[0] = str(binary)
            self.cluster.start_nodes([node])

        self.cluster.binary = binary
        for node in nodes:
            run_step(self.workload, f"{node.name} restarts on the new build", partial(replace_binary, node))

    def check_end_state(self) -> None:
        """Waits for the deletion of the spent trees' files, then retries every request on signers without a cache."""
        cluster = self.cluster
        for key in ("subtree", "slice"):
            self._spend_stored_tree(key)
        self.workload.stop_traffic()
        with record_step(cluster.history, "the files of spent trees are deleted"):
            wait_until("deletion of the spent trees' files", self._has_only_unspent_files, DELETION_TIMEOUT_S)
        run_step(self.workload, "all signers restart", partial(self._restart_nodes, cluster.signers))
        with record_step(cluster.history, "every request is retried"):
            self.workload.settle_requests()

    def _list_stored_trees(self, key: str) -> set[int]:
        """Returns the indexes of the trees that have a file on any replica."""
        digest = hashlib.sha256(b"leafsign key ID" + self.cluster.history.keys[key].public_key).digest()
        pattern = f"leaves-{digest[:8][::-1].hex()}-*"
        paths = (path for node in self.cluster.ledgers for path in node.data_dir.glob(pattern))
        return {int(path.name.rpartition("-")[2]) for path in paths}

    def _list_spent_trees(self, key: str) -> set[int]:
        """Returns the indexes of the trees of which clients have received every leaf."""
        tree_len = TREE_KEYS[key][1]
        leaves = {attempt.leaf_index for attempt in self.cluster.history.attempts if attempt.request.key == key}
        leaf_counts = Counter(leaf // tree_len for leaf in leaves if leaf is not None)
        return {index for index, count in leaf_counts.items() if count == tree_len}

    def _spend_stored_tree(self, key: str) -> None:
        """Waits until a tree that had a file is spent, so that the check of the deletion can fail."""
        stored_trees: set[int] = set()

        def has_spent_tree() -> bool:
            time.sleep(1)
            stored_trees.update(self._list_stored_trees(key))
            return bool(stored_trees & self._list_spent_trees(key))

        wait_until(f"spent tree of key {key} that had a file", has_spent_tree, DELETION_TIMEOUT_S)

    def _has_only_unspent_files(self) -> bool:
        return not any(self._list_stored_trees(key) & self._list_spent_trees(key) for key in TREE_KEYS)

    def _damage_files(
        self, damage: Callable[[list[Path], random.Random], None], is_global: bool, restarts: bool
    ) -> None:
        cluster = self.cluster
        nodes = cluster.ledgers if is_global else [cluster.find_leader()]
        # Restarted signers have no cached hashes.
        stopped = (nodes if restarts else []) + cluster.signers[:1]
        cluster.kill_nodes(stopped)
        for node in nodes:
            damage(list_leaf_files(node), self.generator)
        cluster.start_nodes(stopped)
        time.sleep(3)

    def _restart_nodes(self, nodes: list[Node]) -> None:
        self.cluster.kill_nodes(nodes)
        self.cluster.start_nodes(nodes)

    def _restart_leader(self, edit_disk: Callable[[Node], None]) -> None:
        time.sleep(self.generator.uniform(0, 3))
        leader = self.cluster.find_leader()
        self.cluster.kill_nodes([leader])
        edit_disk(leader)
        self.cluster.start_nodes([leader])

    def _replace_disk(self, node: Node) -> None:
        self.cluster.kill_nodes([node])
        empty_directory(node.data_dir)
        self.cluster.start_nodes([node])

    def _create_batch(self, key: str, batch_len: int, generator: random.Random) -> list[Request]:
        batch = [Request("admin", key, generator.randbytes(8).hex(), generator.randbytes(8)) for _ in range(batch_len)]
        self.requests += batch
        return batch

    def _spend_trees(self, client: Client, generator: random.Random) -> None:
        while not self.cluster.traffic_stop.wait(0.3):
            for key, (_, _, batch_len) in TREE_KEYS.items():
                batch = self._create_batch(key, batch_len, generator)
                client.sign_batch(client.choose_signer(), client.service.admin, batch)

    def _retry_requests(self, client: Client, generator: random.Random) -> None:
        while not self.cluster.traffic_stop.wait(0.05):
            request = generator.choice(self.requests[-generator.choice((500, 5000, len(self.requests))) :])
            client.sign_request(generator.choice(client.signers), client.service.admin, request)


def run_leaf_hashes(cluster: Cluster, seed: int, name: str, binary: Path) -> None:
    # A replica that is behind then catches up from a checkpoint, which has no files of leaf hashes.
    cluster.ledger_settings += "log_retention_len = 0\n"
    cluster.start_from_spec(3, 2)
    faults = LeafHashFaults(cluster, seed)
    if name == "upgrade-leaves":
        previous_versions = list_cluster_versions(cluster)
        faults.upgrade_nodes(cluster.ledgers, binary)
        wait_for_next_version(cluster, previous_versions)
        # The signers stay on the previous release, which needs the replicas to compute deleted hashes.
        faults.run_disk_steps()
    elif name == "leaves-restores":
        faults.run_disk_steps()
        faults.run_restore_steps()
    else:
        faults.run_damage_steps()
    faults.check_end_state()
