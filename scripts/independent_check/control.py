"""A negative control: a throwaway cluster is taken past a documented limit, and the checker must report it."""

from client import Client
from cluster import Cluster, empty_directory
from faults import record_restriction
from history import Request
from restores import restore_disks, take_copy
from stores import StoreFault
from workload import export_audit_bindings

CONTROL_RULES = ("P1-reuse", "P2-unrecorded", "P3-different", "P4-final", "P5-signed")
# Reported only if a lost request happens to get its old leaf again.
OPTIONAL_CONTROL_RULES = ("P3-replayed-flag",)


def run_control(cluster: Cluster) -> None:
    """Rolls back all disks and all stores, and answers `--stores-intact`. The history is not told of the restore."""
    client = Client(cluster.service, cluster.history)

    def sign_requests(prefix: str) -> None:
        for index in range(100):
            request = Request("admin", "control", f"{prefix}-{index}", f"{prefix}-{index}".encode())
            client.sign_request(client.choose_signer(), cluster.service.admin, request)

    client.create_key("control", params="h5w4/h5w4", max_rate=10_000)
    copy = take_copy(cluster, "old")
    # The ledger notices stores that are older than its disks, so these are read after the copy.
    contents = [store.read_objects() for store in cluster.stores]
    # Two stores still work, so the claim that signing must stop is false.
    cluster.stores[0].set_fault(StoreFault.CLOSES_CONNECTIONS)
    with record_restriction(cluster.history, "no_stores"):
        sign_requests("first")
    cluster.stores[0].set_fault(StoreFault.NONE)

    cluster.kill_nodes(cluster.nodes)
    restore_disks(cluster.ledgers, copy)
    for signer in cluster.signers:
        empty_directory(signer.data_dir)
    for store, objects in zip(cluster.stores, contents, strict=True):
        store.replace_objects(objects)
    cluster.start_nodes(cluster.nodes)
    cluster.run_operator_command(0, "recover", "--restored", "--stores-intact", "--yes")
    cluster.wait_until_ready()
    client = Client(cluster.service, cluster.history)
    sign_requests("second")
    sign_requests("first")
    cluster.history.audit = export_audit_bindings(cluster)
