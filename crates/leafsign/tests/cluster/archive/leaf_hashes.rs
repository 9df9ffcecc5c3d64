//! The deletion of the leaf hashes of a spent tree, and of a retired key.

use leafsign_client::{BatchRequest, Client};
use tokio::runtime::Runtime;

use super::*;

const TREE_LEN: usize = 1024;

/// Returns the indexes of the trees that have a file on `node`.
fn list_tree_indexes(node: &Node) -> Vec<u32> {
    let names = std::fs::read_dir(&node.data_dir).unwrap().map(|it| it.unwrap().file_name());
    let parse_name = |name: &str| name.strip_prefix("leaves-")?.split_once('-')?.1.parse().ok();
    names.filter_map(|name| parse_name(name.to_str()?)).collect()
}

/// Returns the signatures of the messages from 0 to `message_count`.
fn sign_numbers(runtime: &Runtime, client: &Client, message_count: usize) -> Vec<bytes::Bytes> {
    let create_request =
        |number| BatchRequest { request_id: None, message: format!("{number}").into() };
    let requests = Vec::from_iter((0..message_count).map(create_request));
    let sign_batch = |batch| runtime.block_on(client.sign_batch("key", batch)).unwrap();
    requests.chunks(200).flat_map(sign_batch).map(|it| it.unwrap().bytes).collect()
}

#[test]
fn retry_in_a_spent_tree_has_the_same_bytes_without_its_leaf_hashes() {
    let cluster = create_builder().signer_count(1).start();
    cluster.run_command("key create key --params h5w2/h10w2 --max-rate 100000".split(' '));
    let (client, runtime) = (cluster.create_client(), Runtime::new().unwrap());
    let sign_all = || sign_numbers(&runtime, &client, 2 * TREE_LEN + 100);
    let signatures = sign_all();
    for node in &cluster.ledgers {
        wait_until("only the trees with unspent leaves have a file", || {
            (list_tree_indexes(node).into_iter().min() == Some(2)).then_some(())
        });
    }
    let bytes = std::fs::read(get_segment_path(&cluster.ledgers[0])).unwrap();
    let records = parse_records_at(&bytes[SEGMENT_HEADER_LEN..], 0).flatten();
    let leaves_kind = leafsign_ledger::state::BlobKind::Leaves as u8;
    let stored = records
        .filter(|it| matches!(it.1, ArchiveRecord::Blob { kind, .. } if kind == leaves_kind));
    assert_eq!(stored.count(), TREE_LEN / 32, "only the first tree has its hashes in the archive");

    cluster.get_signer(0).restart();
    cluster.wait_until_ready();
    assert!(sign_all() == signatures);
}

#[test]
fn retired_key_keeps_no_file_and_answers_retries_with_the_same_bytes() {
    let cluster = create_builder().signer_count(1).start();
    cluster.run_command("key create key --params h5w2/h10w2 --max-rate 100000".split(' '));
    let (client, runtime) = (cluster.create_client(), Runtime::new().unwrap());
    let signatures = sign_numbers(&runtime, &client, TREE_LEN + 100);
    cluster.run_command("key update key --prebuilt-leaves 8192".split(' '));
    for node in &cluster.ledgers {
        wait_until("trees are built in advance", || {
            (list_tree_indexes(node).into_iter().max() >= Some(7)).then_some(())
        });
    }
    cluster.run_command("key retire key --after 1s".split(' '));
    for node in &cluster.ledgers {
        wait_until("the retired key has no file", || {
            list_tree_indexes(node).is_empty().then_some(())
        });
    }

    cluster.get_signer(0).restart();
    cluster.wait_until_ready();
    assert!(sign_numbers(&runtime, &client, TREE_LEN + 100) == signatures);
}

#[test]
fn waits_for_the_leaf_hashes_of_a_new_disk_unless_no_replica_has_them() {
    const TREE_COUNT: usize = 300;
    let cluster = create_builder().signer_count(1).start();
    let leaf_count = 32 * (TREE_COUNT + 1);
    cluster.run_command(
        format!("key create key --params h10w2/h5w2 --prebuilt-leaves {leaf_count}").split(' '),
    );
    let has_all_trees = |node| list_tree_indexes(node).len() >= TREE_COUNT;
    wait_until("trees are built in advance", || {
        cluster.ledgers.iter().all(has_all_trees).then_some(())
    });
    // A backup causes a checkpoint. After a restart, the log then has none of the hashes.
    let backup = cluster.directory().join("backup");
    cluster.run_command(["cluster", "backup", "--output-directory", backup.to_str().unwrap()]);
    let restart_each = |change_disk: &dyn Fn(&Node)| {
        for node in &cluster.ledgers {
            node.kill();
            change_disk(node);
            node.start();
            cluster.run_command(["cluster", "status", "--wait"]);
            assert!(has_all_trees(node), "{} files", list_tree_indexes(node).len());
        }
    };
    restart_each(&|_| {});
    restart_each(&Node::wipe_data);

    for node in &cluster.ledgers {
        node.kill();
        let paths = std::fs::read_dir(&node.data_dir).unwrap().map(|it| it.unwrap().path());
        let files =
            paths.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("leaves-"));
        files.for_each(|path| std::fs::remove_file(path).unwrap());
    }
    cluster.ledgers.iter().for_each(Node::start);
    cluster.run_command(["cluster", "status", "--wait"]);
}
