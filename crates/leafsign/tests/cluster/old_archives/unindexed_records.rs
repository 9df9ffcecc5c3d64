//! Disks below cluster version 4 that have all damaged one recent binding. Those releases saved no
//! index of their latest records, so any request can be in it.

use super::*;

test_releases!(migrates_disks_that_all_lack_a_recent_binding: release_0_2 = "0.2.0", release_0_3 = "0.3.0");
fn migrates_disks_that_all_lack_a_recent_binding(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    let records = read_records(fixture.get_data_directory(0));
    let Misplacement { target, request_id, .. } = list_misplacements(&records).remove(0);
    for slot in 0..3 {
        change_records(&fixture, slot, |records| records[target.end - 1] ^= 1);
    }
    let _dev = fixture.start_dev("--migrate", "sealed");
    fixture.run("recover --nothing-lost");

    let spent_count = fixture.get_key("wide")["spent"].clone();
    let accept_loss = format!("accept-lost-records --byte-count {}", target.len());
    for command in [&accept_loss, "accept-archive"] {
        wait_until("the status advises an acceptance, which succeeds", || {
            let name = command.split(' ').next().unwrap();
            get_status(&fixture)["advice"].as_str().filter(|advice| advice.contains(name))?;
            let output = fixture.create_command(&format!("cluster {command}")).output().unwrap();
            output.status.success().then_some(())
        });
    }
    wait_for_anchor(&fixture);
    fixture.run("team resume suspended");
    fixture
        .check_retries(fixture.manifest.requests.iter().filter(|it| it.request_id != request_id));
    assert_eq!(fixture.get_key("wide")["spent"], spent_count);
    fixture.sign_with_new_leaves(&KEYS);
}
