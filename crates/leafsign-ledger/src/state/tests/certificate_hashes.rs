//! Each certificate keeps its hash, and the state keeps only the latest ones.

use leafsign_protocol::encode;

use super::fixture::*;
use crate::state::*;

const ARCHIVE_TREES: Decision = Decision::ArchiveTrees { key_index: KEY, tree_count: 2 };

fn raise_version(fixture: &mut Fixture, cluster_version: u32) {
    fixture.apply_valid([Decision::RaiseVersion { cluster_version }]);
}

/// Certifies and leases all leaves of the trees below `tree_count`.
fn use_trees(fixture: &mut Fixture, tree_count: u64) {
    fixture.certify_trees(32 * tree_count);
    fixture.advance_time(10_000);
    fixture.apply_valid([create_lease(fixture.get_key().leaves.frontier..32 * tree_count)]);
}

fn read_hash(fixture: &Fixture, tree_index: u32) -> Option<CertificateHash> {
    let location = fixture.state.locate_certificate_hash(KEY, tree_index);
    location.read_hash(&fixture.archive.create_reader()).unwrap()
}

fn hash_stored_certificate(fixture: &Fixture, tree_index: u32) -> CertificateHash {
    let location = fixture.state.locate_certified_tree(KEY, tree_index).unwrap();
    let tree = location.read_tree(&fixture.archive.create_reader()).unwrap().unwrap();
    CertificateHash::from_certificate(
        &fixture.archive.read_blob(tree.certificate_offset.unwrap()).unwrap(),
    )
}

fn create_supply(fixture: &Fixture, tree_indexes: std::ops::Range<u32>) -> Decision {
    let hashes = tree_indexes.clone().map(|index| (index, hash_stored_certificate(fixture, index)));
    Decision::SupplyCertificateHashes(HashedTrees {
        key_index: KEY,
        hashes: hashes.collect(),
        tree_indexes,
    })
}

#[test]
fn keeps_every_hash_in_a_state_of_constant_size() {
    let mut fixture = Fixture::new("h10w8/h5w8", 1000);
    raise_version(&mut fixture, CLUSTER_VERSION);
    let mut sizes = Vec::new();
    for tree_count in (4..40).step_by(2) {
        use_trees(&mut fixture, tree_count);
        fixture.apply_valid([ARCHIVE_TREES]);
        sizes.push(encode(&fixture.state.certificate_hashes).len());
    }
    assert!(sizes.iter().all(|size| *size == sizes[0]), "{sizes:?}");
    for index in 0..38 {
        assert_eq!(read_hash(&fixture, index), Some(hash_stored_certificate(&fixture, index)));
    }
    assert!(fixture.state.certificate_hashes.is_complete());
    assert_eq!(read_hash(&fixture, 38), None);
}

#[test]
fn takes_each_hash_from_before_version_5_once() {
    let mut fixture = Fixture::new("h10w8/h5w8", 1000);
    raise_version(&mut fixture, 4);
    use_trees(&mut fixture, 6);
    fixture.apply_valid([ARCHIVE_TREES]);
    fixture.assert_refused([create_supply(&fixture, 0..1)]);
    raise_version(&mut fixture, CLUSTER_VERSION);
    // This block has no hashes either.
    fixture.apply_valid([ARCHIVE_TREES]);
    use_trees(&mut fixture, 7);
    assert!((0..6).all(|index| read_hash(&fixture, index).is_none()));
    fixture.assert_refused([create_supply(&fixture, 5..7)]);
    fixture.apply_valid([create_supply(&fixture, 1..6)]);
    fixture.assert_refused([create_supply(&fixture, 0..2)]);
    assert_eq!(fixture.state.certificate_hashes.find_missing((KEY, 0)), Some((KEY, 0..1)));
    fixture.apply_valid([create_supply(&fixture, 0..1), ARCHIVE_TREES]);
    assert!(fixture.state.certificate_hashes.is_complete());
    for index in 0..7 {
        assert_eq!(read_hash(&fixture, index), Some(hash_stored_certificate(&fixture, index)));
    }
}
