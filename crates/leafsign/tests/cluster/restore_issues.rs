//! What the commands of a restore tell the operator.

use crate::generations::fixture::{ONE_LEVEL, SignatureChecker, Site};
use crate::recovery_fixture::{ROLLED_BACK, RecordedCluster};

#[test]
fn shows_the_generation_of_a_skipped_restore_point() {
    let (site, mut checker) = (Site::start(), SignatureChecker::default());
    checker.create_key(&site, 0, "key", ONE_LEVEL);
    checker.sign_round(&site, 0, &["key"]);
    let backup = site.take_backup("backup");
    site.lose_stores();
    site.restart_from_backup(&backup);
    site.start_generation(1, "");
    checker.sign_round(&site, 1, &["key"]);
    site.take_backup("backup");
    site.lose_stores();

    let output = site.run_shell(&format!(
        "rm \"$(ls {backup:?}/archive-* | tail -n 1)\"
        leafsign cluster verify-backup --backup {backup:?} 2>&1 || true"
    ));
    assert!(output.contains("restore point 2"), "{output}");
    assert!(output.contains("generation 1"), "{output}");
}

#[test]
fn advises_a_later_backup_before_a_restore_from_old_disks() {
    let mut recorded = RecordedCluster::start();
    recorded.fixture.cluster.ledgers.iter().for_each(|node| node.copy_data("old"));
    recorded.sign_round();
    recorded.run_shell("leafsign cluster backup --output-directory backup");
    RecordedCluster::restore_nodes(&recorded.fixture.cluster.ledgers, "old");
    let status = recorded.wait_for_status("sealed", ROLLED_BACK);
    let plan = recorded.run_shell("leafsign recover --restored --dry-run 2>&1");
    assert!(
        status.lines().take(1).chain(plan.lines()).any(|line| line.contains("backup")),
        "{status}\n{plan}"
    );
}
