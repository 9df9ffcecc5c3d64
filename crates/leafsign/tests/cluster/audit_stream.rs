//! `audit tail`, and exports that continue one another.

use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use leafsign_testkit::cluster::{Process, wait_until};

use crate::recovery_fixture::RecordedCluster;
use crate::signing_fixture::Fixture;

const TAIL: &str = "leafsign audit tail --cursor-file tail.cursor";

/// Returns the lines of a full export, without its head.
fn export_records(fixture: &Fixture) -> Vec<String> {
    let mut lines =
        Vec::from_iter(fixture.run_shell("leafsign audit export").lines().map(String::from));
    lines.pop();
    lines
}

fn read_lines(fixture: &Fixture, name: &str) -> Vec<String> {
    let text = std::fs::read_to_string(fixture.get_path(name)).unwrap_or_default();
    text.lines().map(String::from).collect()
}

fn start_follower(fixture: &Fixture) -> Process {
    let process = Process::new("audit tail", fixture.get_path("tail.log"));
    process.spawn(&mut fixture.create_shell(&format!("exec {TAIL} --follow >> tail.jsonl")));
    process
}

fn wait_for_all_records(fixture: &Fixture) {
    let expected = export_records(fixture);
    wait_until("the stream has every record once", || {
        (read_lines(fixture, "tail.jsonl") == expected).then_some(())
    });
}

#[test]
fn stream_has_every_record_once_across_restarts_and_failovers() {
    let mut recorded = RecordedCluster::start();
    let follower = start_follower(&recorded.fixture);
    wait_for_all_records(&recorded.fixture);
    recorded.fixture.assert_failure(TAIL, 1, "another process uses the cursor file");

    let cluster = &recorded.fixture.cluster;
    let leader = cluster.wait_for_leader();
    cluster.get_ledger(leader).restart();
    cluster.signers.iter().for_each(|node| node.restart());
    cluster.wait_until_ready();
    recorded.sign_round();
    assert!(follower.terminate().success());
    recorded.sign_round();

    let fixture = &recorded.fixture;
    // A reader that takes no record leaves the cursor where it is.
    fixture.assert_failure(&format!("{TAIL} > /dev/full"), 1, "cannot write to standard output");
    fixture.run_shell(&format!("{TAIL} >> tail.jsonl"));
    assert_eq!(read_lines(fixture, "tail.jsonl"), export_records(fixture));
    assert_eq!(fixture.run_shell(TAIL), "");

    let from_end = "leafsign audit tail --from-end --cursor-file end.cursor";
    assert_eq!(fixture.run_shell(from_end), "");
    let token = fixture.run_shell("leafsign team create boot >&2; leafsign token create boot");
    assert_eq!(fixture.run_shell(from_end).lines().count(), 2);
    let script = format!("LEAFSIGN_TOKEN={} {TAIL}", token.trim());
    fixture.assert_failure(&script, 1, "needs a token of the team admin");
    fixture.assert_failure(&format!("echo 17 > tail.cursor; {TAIL}"), 1, "it is no cursor");
}

#[test]
fn stream_and_exports_stop_at_a_restore_that_lost_their_records() {
    let mut recorded = RecordedCluster::start();
    let export =
        |name: &str| format!("leafsign audit export --cursor-file export.cursor -o {name}");
    recorded
        .fixture
        .run_shell(&format!("{}; {TAIL} >> tail.jsonl; cp tail.cursor early.cursor", export("0")));
    recorded.sign_round();
    let fixture = &recorded.fixture;
    fixture.assert_failure(&export("0"), 1, "give it a new name");
    fixture.run_shell(&export("1"));
    let kept = export_records(fixture);
    assert_eq!(fixture.run_json("audit verify 0 1")["record_count"], kept.len());
    fixture.assert_failure("leafsign audit verify 1", 1, "--start-hash");
    let start_hash = fixture.run_json("audit verify 0")["hash"].clone();
    assert_eq!(
        fixture.run_json(&format!("audit verify 1 --start-hash {start_hash}"))["binding_count"],
        50
    );

    recorded.run_shell("leafsign cluster backup --output-directory backup");
    recorded.sign_round();
    let fixture = &recorded.fixture;
    let follower = start_follower(fixture);
    wait_for_all_records(fixture);
    fixture.run_shell(&export("2"));
    for node in &fixture.cluster.ledgers {
        node.kill();
        node.wipe_data();
    }
    recorded.run_shell(
        "env -u LEAFSIGN_OPERATOR_CONFIG leafsign cluster restore --backup backup --data-dir data/ledger-0",
    );
    fixture.cluster.ledgers.iter().for_each(|node| node.start());
    recorded.run_shell("leafsign recover --restored --stores-intact --yes");

    // A round has 50 signatures and 2 admin actions.
    assert_eq!(follower.wait_for_exit().code(), Some(1));
    let expected = format!("keeps the first {} records", kept.len());
    let log = follower.read_log();
    assert!(log.contains(&expected) && log.contains("has lost the 52 that were read"), "{log}");
    assert_eq!(read_lines(fixture, "tail.jsonl").len(), kept.len() + 52);
    recorded.assert_restored(2);

    let fixture = &recorded.fixture;
    let records = export_records(fixture);
    fixture.assert_failure(&export("3"), 1, &expected);
    fixture.run_shell(&format!("{} --accept-restore", export("3")));
    assert_eq!(fixture.run_json("audit verify 0 1 3")["record_count"], records.len());
    let output = fixture.run_shell(&format!("{TAIL} --accept-restore"));
    assert_eq!(Vec::from_iter(output.lines()), records[kept.len()..]);
    // This reader has no record that the restore lost.
    let output = fixture.run_shell("leafsign audit tail --cursor-file early.cursor");
    assert_eq!(Vec::from_iter(output.lines()), records[kept.len() - 52..]);

    // A team learns of the restore, but not the head of all teams' records.
    let config = fixture.load_config();
    let restores = fixture.run_shell(&format!(
        "leafsign team create reader >&2
        curl -sf --retry 20 --cacert {:?} -H \"Authorization: Bearer $(leafsign token create reader)\" {}/v1/audit |
            jq -c '[.history.restores[].head.record_count]'",
        config.ca_file, config.endpoints[0]
    ));
    assert_eq!(restores, "[0]\n");
}

#[test]
fn stream_ends_a_partial_line_before_it_repeats_that_record() {
    let recorded = RecordedCluster::start();
    let fixture = &recorded.fixture;
    let mut expected = export_records(fixture);
    expected.insert(0, expected[0][..20].to_owned());
    std::fs::write(fixture.get_path("tail.jsonl"), &expected[0]).unwrap();
    fixture.run_shell(&format!("{TAIL} >> tail.jsonl; {TAIL} >> tail.jsonl"));
    assert_eq!(read_lines(fixture, "tail.jsonl"), expected);
}

#[test]
fn stream_saves_no_cursor_for_a_renamed_or_deleted_file() {
    let recorded = RecordedCluster::start();
    let fixture = &recorded.fixture;
    for (index, rotation) in ["mv tail.jsonl rotated", "rm tail.jsonl"].into_iter().enumerate() {
        let follower = start_follower(fixture);
        wait_for_all_records(fixture);
        fixture.run_shell(&format!("{rotation}; leafsign team create team-{index}"));
        assert_eq!(follower.wait_for_exit().code(), Some(1));
        assert!(follower.read_log().contains("renamed or deleted"), "{}", follower.read_log());
        let repeated = fixture.run_shell(&format!("{TAIL}; rm tail.cursor"));
        assert!(repeated.contains(&format!("team-{index}")), "{repeated}");
    }
}

#[test]
fn stream_saves_no_cursor_for_records_that_are_still_in_a_pipe() {
    let recorded = RecordedCluster::start();
    let fixture = &recorded.fixture;
    let count = export_records(fixture).len();
    fixture.run_shell(&format!("{TAIL} > /dev/null; leafsign team create unread"));
    fixture.run_shell(&format!("{{ {TAIL} || true; }} | dd bs=1 count=1 of=/dev/null"));
    let repeated = fixture.run_shell(TAIL);
    assert_eq!(Vec::from_iter(repeated.lines()), export_records(fixture)[count..]);
}

#[test]
fn export_saves_no_cursor_for_records_that_are_still_in_a_pipe() {
    let fixture = Fixture::start("h5w4");
    let export = "leafsign audit export --cursor-file export.cursor";
    fixture.run_shell(&format!(
        "{{ {export} || true; }} | dd bs=1 count=1 of=/dev/null
        test ! -s export.cursor
        mkfifo pipe; dd if=pipe bs=1 count=1 of=/dev/null & {export} --output pipe || true
        test ! -s export.cursor
        {export} | leafsign audit verify -
        test -s export.cursor"
    ));
}

#[test]
fn stream_saves_its_cursor_only_for_records_that_were_read_from_a_socket() {
    let recorded = RecordedCluster::start();
    let fixture = &recorded.fixture;
    fixture.run_shell(&format!("{TAIL} > /dev/null; leafsign team create unread"));
    let start_tail = || {
        let (reader, writer) = UnixStream::pair().unwrap();
        (reader, fixture.create_shell(TAIL).stdout(OwnedFd::from(writer)).spawn().unwrap())
    };
    let (mut reader, mut tail) = start_tail();
    reader.read_exact(&mut [0]).unwrap();
    drop(reader);
    assert_eq!(tail.wait().unwrap().code(), Some(1));
    let (reader, mut tail) = start_tail();
    assert!(std::io::read_to_string(reader).unwrap().contains("unread"));
    assert!(tail.wait().unwrap().success());
    assert_eq!(fixture.run_shell(TAIL), "");
}

#[test]
fn refuses_an_empty_file_among_continued_exports() {
    let fixture = Fixture::start("h5w4");
    let command = "leafsign audit verify january february";
    fixture.run_shell(&format!(
        "for name in january february; do
            leafsign team create $name; leafsign audit export --cursor-file cursor --output $name
        done; {command}"
    ));
    fixture.write_file("february", "");
    assert!(!fixture.is_successful(command), "an empty export is valid");
}

#[test]
fn repeats_an_export_that_has_not_saved_its_cursor() {
    let fixture = Fixture::start("h5w4");
    let command = "leafsign audit export --cursor-file cursor --output";
    // A kill between the renames of the export and of the cursor file leaves these files.
    fixture.run_shell(&format!(
        "{command} january; leafsign team create boot
        cp cursor old-cursor; {command} february; mv old-cursor cursor"
    ));
    let error = fixture.find_error(&format!("{command} february"));
    fixture.run_shell(&format!("{command} march"));
    assert!(
        fixture.is_successful("leafsign audit verify january february march"),
        "the interrupted export cannot be repeated: {error:?}"
    );
}
