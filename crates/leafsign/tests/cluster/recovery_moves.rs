//! Moves to other reservation stores: whole, interrupted, and followed by a restore on the old ones.

use std::time::Duration;

use http::{Method, StatusCode};
use leafsign_protocol::operator::{HeadStatus, StoreState, StoreStatus};
use leafsign_testkit::cluster::{Node, copy_directory, wait_until};
use leafsign_testkit::s3::{FaultProxy, StoreFault};

use crate::recovery::STORE_MOVE;
use crate::recovery_fixture::{
    RecordedCluster, Runbook, format_generation_command, list_directory_stores,
};
use crate::recovery_stores::Stores;
use crate::signing_fixture::create_builder;

const MOVE: &str = "leafsign cluster move-stores spec.toml";
const INIT: &str = "leafsign cluster init spec.toml --output-directory .";
const REFUSES_WRITES: StoreFault =
    StoreFault::Refuses(Method::PUT, StatusCode::FORBIDDEN, "AccessDenied");

#[test]
fn moves_to_other_stores_under_load_and_refuses_a_restore_on_the_old_one() {
    let stores = Stores::start(3);
    let mut recorded = RecordedCluster::start();
    recorded.copy_all_data("old");
    let (epoch, old_urls) = (recorded.get_epoch(), set_spec_stores(&mut recorded, &stores.urls));
    let mut runbook = Runbook::open(STORE_MOVE);
    let command = recorded.fixture.cluster.spawn_command(MOVE.split(' ').skip(1));
    // No request fails, and no replica is restarted.
    while command.is_running() {
        recorded.sign_round();
    }
    assert!(command.wait_for_exit().success(), "{}", command.read_log());
    runbook.run_step(&recorded, "");
    recorded.wait_for_status("ready", "the configuration of ledger-0 names other stores");
    runbook.run_step(&recorded, "");
    restart_replicas(&recorded);
    assert!(!recorded.wait_for_status("ready", "").contains("warning"));
    recorded.assert_resumed(epoch);

    assert_restore_refused(&recorded, &old_urls);
    // The same stores, reached with another credentials file.
    let old_path = stores.server.get_credentials_path();
    let new_path = recorded.fixture.cluster.directory().join("credentials");
    std::fs::copy(&old_path, &new_path).unwrap();
    let [old_path, new_path] = [old_path, new_path].map(|path| path.display().to_string());
    let urls = Vec::from_iter(stores.urls.iter().map(|url| url.replace(&old_path, &new_path)));
    restore_with_stores(&recorded, &urls);
    recorded.recover_restored();
    recorded.assert_restored(1);
}

#[test]
fn generation_needs_no_credentials_of_the_old_stores() {
    let (mut stores, directory) = (Stores::start(0), tempfile::tempdir().unwrap());
    // A `FaultProxy` accepts any credentials.
    stores.urls = ["a", "b", "c"].map(|prefix| stores.server.get_store_url(prefix)).into();
    let mut recorded = stores.start_cluster();
    recorded.copy_all_data("old");
    recorded.sign_round();
    let paths = [stores.server.get_credentials_path(), directory.path().join("credentials")];
    std::fs::copy(&paths[0], &paths[1]).unwrap();
    stores.server.write_client_credentials("revoked");
    let [old_path, new_path] = paths.map(|path| path.display().to_string());
    let urls = Vec::from_iter(stores.urls.iter().map(|url| url.replace(&old_path, &new_path)));
    restore_with_stores(&recorded, &list_directory_stores(directory.path()));

    recorded.run_shell(&format_generation_command(1));
    recorded.assert_generation_started(1, 1);
    assert_old_stores_reuse_no_leaf(&mut recorded, &urls);
}

#[test]
fn old_stores_that_were_empty_during_a_generation_reuse_no_leaf_when_they_return() {
    let [old_directory, new_directory, other_directory] =
        [(); 3].map(|()| tempfile::tempdir().unwrap());
    let mut stores = Stores::start(0);
    stores.urls = list_directory_stores(old_directory.path());
    let mut recorded = stores.start_cluster();
    recorded.copy_all_data("old");
    restore_with_stores(&recorded, &list_directory_stores(new_directory.path()));
    for entry in std::fs::read_dir(old_directory.path()).unwrap().collect::<Vec<_>>() {
        let path = entry.unwrap().path();
        std::fs::rename(&path, other_directory.path().join(path.file_name().unwrap())).unwrap();
        std::fs::create_dir_all(path).unwrap();
    }
    recorded.start_generation(1);
    copy_directory(other_directory.path(), old_directory.path());
    assert_old_stores_reuse_no_leaf(&mut recorded, &stores.urls);
}

#[test]
fn generation_needs_no_write_access_to_the_old_stores() {
    let (stores, directory) = (Stores::start(3), tempfile::tempdir().unwrap());
    let mut recorded = stores.start_cluster();
    recorded.copy_all_data("old");
    recorded.sign_round();
    restore_with_stores(&recorded, &list_directory_stores(directory.path()));
    let command = format_generation_command(1);
    recorded.run_shell(&format!("{command} --dry-run"));
    stores.proxies[0].set_fault(REFUSES_WRITES);
    recorded.run_shell(&command);
    recorded.assert_generation_started(1, 1);
    stores.proxies[0].set_fault(StoreFault::None);
    assert_old_stores_reuse_no_leaf(&mut recorded, &stores.urls);
}

#[test]
fn replaces_one_failed_store_of_three() {
    let stores = Stores::start(3);
    let mut recorded = stores.start_cluster();
    stores.proxies[2].set_fault(StoreFault::Unreachable);
    let mut urls = stores.urls.clone();
    urls[2] = stores.server.get_store_url("d");
    set_spec_stores(&mut recorded, &urls);
    // A replica that gets the new configuration early still uses the stores that its log names.
    recorded.run_shell(INIT);
    recorded.fixture.cluster.get_ledger(2).restart();
    let status = recorded.wait_for_status("degraded", "the configuration of ledger-2 names other");
    assert!(!status.contains("refill-stores"), "{status}");
    recorded.run_shell(MOVE);
    // The new store is now part of every majority.
    stores.proxies[0].set_fault(StoreFault::Unreachable);
    recorded.assert_nothing_lost();
}

#[test]
fn move_does_not_finish_without_a_majority_of_the_old_stores() {
    let (stores, directory) = (Stores::start(3), tempfile::tempdir().unwrap());
    let mut recorded = start_with_old_copy(&stores);
    set_spec_stores(&mut recorded, &list_directory_stores(directory.path()));
    recorded.run_shell(INIT);
    recorded.fixture.cluster.get_ledger(1).restart();
    recorded.run_shell("leafsign cluster status --wait");
    set_faults(&stores.proxies[1..], StoreFault::RefusesRecordWrites);
    for _ in 0..2 {
        recorded.assert_failure(&format!("{MOVE} --timeout 3"), "run the command again");
    }
    let count_stores =
        || recorded.fixture.cluster.get_cluster_status()["stores"].as_array().map(Vec::len);
    assert_eq!(count_stores(), Some(6));

    set_faults(&stores.proxies, StoreFault::None);
    recorded.run_shell(MOVE);
    assert_eq!(count_stores(), Some(3));
    recorded.assert_nothing_lost();
    assert_restore_refused(&recorded, &stores.urls);
    recorded.run_shell(&format_generation_command(1));
    recorded.assert_generation_started(1, 1);
}

#[test]
fn move_continues_after_a_crash_of_every_replica_in_each_step() {
    let (old, new) = (Stores::start(3), Stores::start(3));
    let mut recorded = start_with_old_copy(&old);
    let epoch = recorded.get_epoch();
    set_spec_stores(&mut recorded, &new.urls);
    let cluster = &recorded.fixture.cluster;
    let crash_replicas = || {
        cluster.ledgers.iter().for_each(Node::kill);
        cluster.ledgers.iter().for_each(Node::start);
    };
    let wait_for_head = |description, is_expected: &dyn Fn(HeadStatus) -> bool| {
        wait_until(description, || {
            let mut heads = cluster.get_statuses().into_iter().filter_map(|status| status?.head.0);
            heads.any(is_expected).then_some(())
        })
    };

    set_faults(&old.proxies[1..], StoreFault::RefusesRecordWrites);
    let command = cluster.spawn_command(MOVE.split(' ').skip(1));
    wait_for_head("the joint membership is logged", &|head| head.destination_urls.is_some());
    drop(command);
    crash_replicas();

    // The new stores hold the joint membership, and most of them refuse the final one.
    let wait_for_stores = |description, is_expected: &dyn Fn(&[StoreStatus]) -> bool| {
        wait_until(description, || {
            cluster.get_statuses().into_iter().flatten().find(|status| is_expected(&status.stores))
        })
    };
    wait_for_stores("the new stores hold the joint membership", &|stores| {
        let is_current = |url: &String| {
            stores.iter().any(|it| it.url == *url && it.state == StoreState::Current)
        };
        new.urls.iter().all(is_current)
    });
    set_faults(&new.proxies[1..], StoreFault::RefusesRecordChanges);
    set_faults(&old.proxies, StoreFault::None);
    wait_for_stores("the final membership is logged", &|stores| {
        stores.iter().map(|store| &store.url).eq(&new.urls)
    });
    crash_replicas();

    // No head moves while most new stores lack the record.
    recorded.assert_failure(&format!("{MOVE} --timeout 10"), "run the command again");
    let heads = cluster.get_statuses().into_iter().map(|status| status.unwrap().head.0.unwrap());
    assert_eq!(Vec::from_iter(heads.map(|head| head.url)), old.urls);

    set_faults(&new.proxies, StoreFault::Slow(Duration::from_millis(50)));
    wait_for_head("a head moves", &|head| new.urls.contains(&head.url));
    crash_replicas();
    set_faults(&new.proxies, StoreFault::None);

    recorded.run_shell(MOVE);
    recorded.assert_resumed(epoch);
    assert_restore_refused(&recorded, &old.urls);
    recorded.run_shell(&format_generation_command(1));
    recorded.assert_generation_started(1, 1);
}

#[test]
fn returns_to_the_old_stores_if_the_destination_fails_during_a_move() {
    let (old, new) = (Stores::start(3), Stores::start(3));
    let mut recorded = old.start_cluster();
    let epoch = recorded.get_epoch();
    set_spec_stores(&mut recorded, &new.urls);
    set_faults(&old.proxies[1..], StoreFault::RefusesRecordWrites);
    let cluster = &recorded.fixture.cluster;
    let command = cluster.spawn_command(MOVE.split(' ').skip(1));
    wait_until("the joint membership is logged", || {
        cluster.get_statuses().into_iter().find_map(|status| status?.head.0?.destination_urls)
    });
    drop(command);
    // A new leader counts no earlier acknowledgement.
    set_faults(&new.proxies, StoreFault::Unreachable);
    cluster.ledgers.iter().for_each(Node::kill);
    set_faults(&old.proxies, StoreFault::None);
    cluster.ledgers.iter().for_each(Node::start);
    wait_until("every replica votes", || {
        let mut statuses = cluster.get_statuses().into_iter();
        statuses.all(|it| it.is_some_and(|it| it.voting_replicas.len() == 3)).then_some(())
    });

    set_spec_stores(&mut recorded, &old.urls);
    recorded.run_shell("leafsign cluster apply spec.toml");
    // Its answer waits for a write of the records.
    recorded.fixture.run_json("key create second --params h5w8");
    recorded.assert_resumed(epoch);
}

#[test]
fn moves_back_to_former_stores_and_refuses_those_of_another_cluster() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut recorded = RecordedCluster::start_with_directories(directories[0].path());
    recorded.copy_all_data("old");
    let (epoch, first_urls) = (recorded.get_epoch(), list_directory_stores(directories[0].path()));
    let other = create_builder().signer_count(1).start();
    set_spec_stores(&mut recorded, &other.reservation_stores);
    recorded.assert_failure(MOVE, "nothing was moved");
    recorded.run_shell("leafsign cluster status --wait");
    drop(other);

    let second_urls = list_directory_stores(directories[1].path());
    for urls in [&second_urls, &first_urls] {
        set_spec_stores(&mut recorded, urls);
        recorded.run_shell(MOVE);
        recorded.assert_resumed(epoch);
    }
    assert_restore_refused(&recorded, &second_urls);
    restore_with_stores(&recorded, &first_urls);
    recorded.assert_rolled_back();
    recorded.recover_restored();
    recorded.assert_restored(1);
}

#[test]
fn refuses_a_move_to_a_second_url_of_a_new_or_current_store() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [current, new] = [0, 1].map(|index| directories[index].path());
    let mut recorded = RecordedCluster::start_with_directories(current);
    set_spec_stores(&mut recorded, &list_directory_stores(new));
    std::fs::create_dir(new.join("1")).unwrap();
    for target in [current.join("0"), new.join("1")] {
        std::os::unix::fs::symlink(target, new.join("2")).unwrap();
        recorded.assert_failure(MOVE, "both URLs may name one store");
        std::fs::remove_file(new.join("2")).unwrap();
    }
    std::fs::remove_dir_all(new.join("1")).unwrap();
    recorded.run_shell(MOVE);
    recorded.assert_nothing_lost();
}

#[test]
fn generation_starts_between_a_move_and_its_rolling_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start();
    set_spec_stores(&mut recorded, &list_directory_stores(directory.path()));
    recorded.run_shell(MOVE);
    recorded.fixture.cluster.wait_until_ready();
    let replicas = &recorded.fixture.cluster.ledgers;
    replicas.iter().for_each(|node| node.pause());
    recorded.run_shell(&format!("rm '{}'/*/*", directory.path().display()));
    replicas.iter().for_each(|node| node.resume());
    assert_eq!(recorded.fixture.post_message(0, "key", "empty", b"empty").status, 503);
    start_generation_on_spec_stores(&mut recorded);
    assert!(directory.path().join("2/head-2").exists());
}

#[test]
fn refill_and_generation_follow_a_move_that_replaced_a_failed_store() {
    check_store_losses_after_moves(
        "mv 2 failed; until [ -f 2 ]; do rm -rf 2 || true; touch 2; done",
        &[[0, 1, 3]],
        "",
    );
}

#[test]
fn refill_and_generation_follow_a_move_whose_old_store_was_emptied() {
    check_store_losses_after_moves("", &[[0, 1, 3]], "rm 2/*");
}

#[test]
fn refill_and_generation_follow_two_moves() {
    check_store_losses_after_moves("", &[[3, 4, 5], [6, 7, 8]], "");
}

#[test]
fn generation_follows_an_unfinished_move() {
    let directory = tempfile::tempdir().unwrap();
    let parent = directory.path().display();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    set_spec_stores(&mut recorded, &[0, 1, 3].map(|index| format!("file://{parent}/{index}")));
    let cluster = &recorded.fixture.cluster;
    cluster.get_ledger(2).kill();
    let command = cluster.spawn_command(MOVE.split(' ').skip(1));
    let find_last_index = || {
        let status = cluster.get_statuses().swap_remove(0)?;
        let is_filled =
            status.stores.iter().map(|store| &store.url).eq(&cluster.reservation_stores)
                && status.stores.iter().all(|store| store.state == StoreState::Current);
        is_filled.then_some(status.applied?.position.index)
    };
    let filled_index = wait_until("the new stores hold the record", find_last_index);
    wait_until("the log ends the fill", || find_last_index().filter(|it| *it > filled_index + 1));
    drop(command);

    cluster.ledgers[..2].iter().for_each(|node| node.pause());
    recorded.run_shell(&format!("cd '{parent}'; rm 0/* 1/* 2/*"));
    cluster.ledgers[..2].iter().for_each(|node| node.resume());
    cluster.get_ledger(2).start();
    start_generation_on_spec_stores(&mut recorded);
}

/// Moves to each of `destinations` between the two scripts, which run in the stores' parent directory.
/// Then refills one emptied store at once, without a restart, and starts a generation without two.
fn check_store_losses_after_moves(
    first_script: &str,
    destinations: &[[usize; 3]],
    last_script: &str,
) {
    let directory = tempfile::tempdir().unwrap();
    let parent = directory.path().display();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    recorded.run_shell(&format!("cd '{parent}'\n{first_script}"));
    for indexes in destinations {
        set_spec_stores(&mut recorded, &indexes.map(|index| format!("file://{parent}/{index}")));
        recorded.run_shell(MOVE);
    }
    let (cluster, [first, second, _]) = (&recorded.fixture.cluster, destinations.last().unwrap());
    cluster.ledgers.iter().for_each(|node| node.pause());
    recorded.run_shell(&format!("cd '{parent}'\nrm {first}/*\n{last_script}"));
    cluster.ledgers.iter().for_each(|node| node.resume());
    // `--timeout` is below the 20 s after which a replica gives up an operator's proposal.
    let output = recorded.run_shell("leafsign cluster refill-stores --timeout 19");
    assert!(cluster.reservation_stores.iter().all(|url| output.contains(url)), "{output}");
    let status = recorded.run_shell("leafsign cluster status");
    assert!(!status.contains("not voting"), "{status}");
    recorded.assert_nothing_lost();

    let replicas = &recorded.fixture.cluster.ledgers;
    replicas.iter().for_each(|node| node.pause());
    recorded.run_shell(&format!("cd '{parent}'\nrm {first}/* {second}/*"));
    replicas.iter().for_each(|node| node.resume());
    start_generation_on_spec_stores(&mut recorded);
}

/// Restarts every node with the stores of spec.toml, and starts generation 1 on them.
fn start_generation_on_spec_stores(recorded: &mut RecordedCluster) {
    recorded.wait_for_status("", "--stores-lost");
    recorded.run_shell(INIT);
    recorded.restart_all_nodes();
    recorded.start_generation(1);
    let status = recorded.wait_for_status("ready", "");
    let urls = &recorded.fixture.cluster.reservation_stores;
    assert!(urls.iter().all(|url| status.contains(url)), "{status}");
}

#[test]
fn refills_one_store_after_another_without_a_pause() {
    let directory = tempfile::tempdir().unwrap();
    let mut recorded = RecordedCluster::start_with_directories(directory.path());
    let (epoch, parent) = (recorded.get_epoch(), directory.path().display());
    for index in [0, 1, 2, 0, 1, 2] {
        recorded.run_shell(&format!("mv '{parent}/{index}' \"$(mktemp -d -p '{parent}')\""));
        recorded.run_shell("leafsign cluster refill-stores");
    }
    recorded.assert_resumed(epoch);
}

/// The cluster is idle, so only the refill's own entry shows a replica that its head is gone.
#[test]
fn refill_returns_only_once_the_new_head_is_confirmed() {
    let stores = Stores::start(3);
    let recorded = stores.start_cluster();
    for (slot, prefix) in ["a", "b", "c"].into_iter().enumerate().cycle().take(6) {
        let get_status = || recorded.fixture.cluster.get_statuses().swap_remove(slot).unwrap();
        let earlier_id = get_status().id;
        set_faults(&stores.proxies, StoreFault::None);
        stores.proxies[slot].set_fault(StoreFault::Slow(Duration::from_millis(100)));
        stores.server.empty_store(prefix);
        recorded.run_shell("leafsign cluster refill-stores");
        let status = get_status();
        assert!(
            status.id != earlier_id && status.voting_replicas.contains(&status.id.slot),
            "{status:?}"
        );
    }
}

#[test]
fn moves_a_head_between_the_same_stores() {
    let directory = tempfile::tempdir().unwrap();
    let mut urls = list_directory_stores(directory.path());
    urls.push(format!("file://{}/spare", directory.path().display()));
    let mut recorded =
        RecordedCluster::start_with(create_builder().reservation_stores(urls.clone()));
    let epoch = recorded.get_epoch();
    let format_move = |heads| {
        format!("sed -i -e '1i head_stores = {heads}' -e '/^head_stores/d' spec.toml; {MOVE}")
    };
    // In one move, two heads could meet in one store.
    recorded.assert_failure(&format_move("[1, 2, 0]"), "holds most heads");
    let moves = ["[0, 1, 3]", "[0, 2, 3]", "[1, 2, 3]", "[1, 2, 0]"];
    let [.., output] = moves.map(|heads| recorded.run_shell(&format_move(heads)));
    // `config.toml` alone would lack the new `head_stores`.
    assert!(output.contains("whole directory"), "{output}");
    recorded.wait_for_status("ready", "whole directory");
    let statuses = recorded.fixture.cluster.get_statuses().into_iter();
    let head_urls = Vec::from_iter(statuses.map(|status| status.unwrap().head.0.unwrap().url));
    assert_eq!(head_urls, [1, 2, 0].map(|index| urls[index].as_str()));
    recorded.run_shell(INIT);
    restart_replicas(&recorded);
    assert!(!recorded.wait_for_status("ready", "").contains("warning"));
    recorded.assert_resumed(epoch);
}

/// Returns a cluster whose nodes have a copy `old`.
fn start_with_old_copy(stores: &Stores) -> RecordedCluster {
    let recorded = stores.start_cluster();
    recorded.copy_all_data("old");
    recorded
}

fn set_faults(proxies: &[FaultProxy], fault: StoreFault) {
    proxies.iter().for_each(|proxy| proxy.set_fault(fault.clone()));
}

/// Writes spec.toml with `urls`, and returns its earlier stores.
fn set_spec_stores(recorded: &mut RecordedCluster, urls: &[String]) -> Vec<String> {
    let cluster = &mut recorded.fixture.cluster;
    let earlier_urls = std::mem::replace(&mut cluster.reservation_stores, urls.to_vec());
    cluster.write_spec();
    earlier_urls
}

fn restart_replicas(recorded: &RecordedCluster) {
    for node in &recorded.fixture.cluster.ledgers {
        assert!(node.terminate().success());
        node.start();
        recorded.run_shell("leafsign cluster status --wait");
    }
}

/// Restarts every node on its copy `old`, with `urls` in the replicas' configuration.
fn restore_with_stores(recorded: &RecordedCluster, urls: &[String]) {
    for node in &recorded.fixture.cluster.ledgers {
        node.edit_config([("reservation_stores", urls.to_vec().into())]);
    }
    recorded.restore_all_nodes("old");
}

/// Restores the copies `old` on `old_urls`, which a later generation has left, and signs there.
fn assert_old_stores_reuse_no_leaf(recorded: &mut RecordedCluster, old_urls: &[String]) {
    restore_with_stores(recorded, old_urls);
    recorded.run_shell("leafsign recover --restored --stores-intact --yes");
    recorded.fixture.cluster.wait_until_ready();
    recorded.assert_retries_match(1);
    recorded.sign_round();
    assert_eq!(recorded.get_epoch().get_generation(), 0);
}

/// Asserts that the copies `old` cannot sign in generation 0 with the stores `former_urls`.
#[track_caller]
fn assert_restore_refused(recorded: &RecordedCluster, former_urls: &[String]) {
    restore_with_stores(recorded, former_urls);
    recorded.assert_rolled_back();
    for command in
        ["recover --restored --yes", "recover --restored --yes --stores-intact --take-over"]
    {
        recorded.assert_failure(&format!("leafsign {command}"), "has moved to other stores");
    }
    recorded.assert_failure("leafsign cluster refill-stores", "the ledger is sealed");
}

#[test]
fn status_names_the_restore_of_data_from_before_a_store_replacement() {
    let [old_parent, new_parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut recorded = RecordedCluster::start_with_directories(old_parent.path());
    let cluster = &recorded.fixture.cluster;
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    cluster.ledgers.iter().for_each(Node::kill);
    recorded.run_shell(&format!("cd {:?}; rm -r 0 1 2; touch 0 1 2", old_parent.path()));
    for ledger in &cluster.ledgers {
        ledger
            .edit_config([("reservation_stores", list_directory_stores(new_parent.path()).into())]);
        ledger.start();
    }
    recorded.start_generation(1);

    let cluster = &recorded.fixture.cluster;
    cluster.ledgers.iter().for_each(Node::kill);
    for ledger in &cluster.ledgers {
        ledger.wipe_data();
        let data_dir = &ledger.data_dir;
        recorded.run_shell(&format!(
            "leafsign cluster restore --backup backup --data-dir {data_dir:?}"
        ));
    }
    cluster.ledgers.iter().for_each(Node::start);
    let status = recorded.wait_for_status("sealed", "--restored");
    assert!(!status.contains("the configuration of ledger-0 names other stores"), "{status}");
    recorded.run_shell("leafsign recover --restored --yes");
    recorded.assert_restored(1);
}
