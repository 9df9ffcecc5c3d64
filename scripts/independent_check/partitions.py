"""Partitions between nodes that learn each other's addresses from the log, so that no file can redirect them."""

from contextlib import closing

from cluster import Cluster, Node
from relay import Relay

POOL_NAME = "pool"


class NamedRelay:
    """The replicas' host is `localhost`. Each node resolves it to an address of its own, at which a relay listens."""

    def __init__(self, cluster: Cluster, replica_ports: dict[str, int], seed: int) -> None:
        self._directory = cluster.directory / "hosts"
        self._directory.mkdir()
        signer_names = [*(node.name for node in cluster.signers), POOL_NAME]
        hosts = {name: f"127.0.2.{index + 1}" for index, name in enumerate([*replica_ports, *signer_names])}
        for name, host in hosts.items():
            (self._directory / name).write_text(f"{host} localhost\n")
        self.relay = cluster.resources.enter_context(closing(Relay(replica_ports, signer_names, seed, hosts)))

    def redirect_node(self, node: Node, name: str) -> None:
        """Gives the node's later processes the /etc/hosts of `name`, in a mount namespace of their own."""
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        node.command_prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, f"{self._directory}/{name}"]
