//! Moves that the real binary of release 0.4.0 has left between its two sets of stores.

use std::path::Path;

use leafsign_ledger::state::CLUSTER_VERSION;
use leafsign_testkit::cluster::{ClusterBuilder, Node, get_previous_binary, wait_until};
use leafsign_testkit::s3::{FaultProxy, StoreFault};

use super::list_cluster_versions;
use crate::recovery_fixture::RecordedCluster;
use crate::recovery_stores::Stores;

const MOVE: &str = "leafsign cluster move-stores spec.toml";

/// Its old stores are retired, and the new ones have only their stub records. Each node has a copy `old`.
struct StalledMove {
    recorded: RecordedCluster,
    old: Stores,
    new: Stores,
}

fn set_faults(proxies: &[FaultProxy], fault: StoreFault) {
    proxies.iter().for_each(|proxy| proxy.set_fault(fault.clone()));
}

impl StalledMove {
    /// Leaves two old stores refusing the retirement.
    fn start() -> Self {
        let (old, new) = (Stores::start(3), Stores::start(3));
        let builder = ClusterBuilder::new(get_previous_binary()).signer_toml("threads = 1");
        let mut recorded =
            RecordedCluster::start_with(builder.reservation_stores(old.urls.clone()));
        recorded.copy_all_data("old");
        recorded.fixture.cluster.wait_until_ready();
        recorded.sign_round();
        let cluster = &mut recorded.fixture.cluster;
        cluster.reservation_stores.clone_from(&new.urls);
        cluster.write_spec();
        set_faults(&old.proxies[1..], StoreFault::RefusesRecordWrites);
        let command = cluster.spawn_command(MOVE.split(' ').skip(1));
        wait_until("the retirement starts", || {
            cluster.get_statuses().into_iter().find_map(|status| status?.head.0?.destination_urls)
        });
        drop(command);
        cluster.set_binary(Path::new(env!("CARGO_BIN_EXE_leafsign")));
        Self { recorded, old, new }
    }

    /// Lets the retirement finish, while the new stores refuse the fill.
    fn retire_old_stores(&self) {
        set_faults(&self.new.proxies, StoreFault::RefusesRecordWrites);
        set_faults(&self.old.proxies, StoreFault::None);
        wait_until("the fill starts", || {
            let mut statuses = self.recorded.fixture.cluster.get_statuses().into_iter();
            statuses
                .all(|it| it.is_some_and(|it| it.stores[0].url == self.new.urls[0]))
                .then_some(())
        });
    }
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn finishes_a_move_of_the_previous_release_before_the_version_rises() {
    let mut stalled = StalledMove::start();
    let cluster = &stalled.recorded.fixture.cluster;
    let epoch = stalled.recorded.get_epoch();
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers.iter().for_each(Node::start);
    stalled.retire_old_stores();
    assert_eq!(list_cluster_versions(cluster), [4; 3]);

    set_faults(&stalled.new.proxies, StoreFault::None);
    wait_until("the cluster version rises", || {
        (list_cluster_versions(cluster) == [CLUSTER_VERSION; 3]).then_some(())
    });
    stalled.recorded.run_shell(MOVE);
    set_faults(&stalled.old.proxies, StoreFault::Unreachable);
    stalled.recorded.assert_resumed(epoch);
}

#[test]
#[ignore = "needs release 0.4.0: run .ci/run, or set LEAFSIGN_PREVIOUS_BINARY"]
fn restores_in_the_middle_of_a_move_of_the_previous_release() {
    let mut stalled = StalledMove::start();
    stalled.retire_old_stores();
    let recorded = &mut stalled.recorded;
    recorded.fixture.cluster.list_nodes().for_each(Node::kill);
    set_faults(&stalled.new.proxies, StoreFault::None);
    recorded.restore_all_nodes("old");
    let restore = "leafsign recover --restored --stores-intact --yes";
    recorded.assert_failure(restore, "has moved to other stores");

    recorded.run_shell("leafsign cluster init spec.toml --output-directory .");
    recorded.restore_all_nodes("old");
    recorded.run_shell(restore);
    recorded.assert_restored(1);
}
