//! No later line of `sign-batch` takes the leaf or the request ID of an earlier one.

use serde_json::json;

use crate::signing_fixture::{Fixture, create_builder};

/// Concurrent groups overtake each other only now and then.
const TRIAL_COUNT: usize = 4;
const USABLE_COUNT: usize = 700;

fn start_cluster() -> Fixture {
    let fixture = Fixture::new(create_builder().signer_count(3).start());
    fixture.run_shell("leafsign key create key --params h10w2/h5w2 --max-rate 100000");
    fixture
}

/// Returns the command that signs `lines` into a new output.
fn prepare_batch(
    fixture: &Fixture,
    key: &str,
    lines: impl Iterator<Item = (usize, usize)>,
) -> String {
    let format_line = |(id, text): (usize, usize)| {
        format!("{}\n", json!({ "request_id": id.to_string(), "text": text.to_string() }))
    };
    fixture.write_file("in.jsonl", String::from_iter(lines.map(format_line)));
    fixture.write_file("out.jsonl", "");
    format!("leafsign sign-batch --key {key} in.jsonl --output out.jsonl")
}

/// `set_up` leaves [`USABLE_COUNT`] leaves of the key NAME to the team NAME.
fn assert_first_lines_get_the_leaves(set_up: &str) {
    let fixture = start_cluster();
    for index in 0..TRIAL_COUNT {
        let name = format!("trial-{index}");
        fixture.run_shell(&set_up.replace("NAME", &name));
        let command = prepare_batch(&fixture, &name, (0..3000).map(|index| (index, index)));
        let command = format!("LEAFSIGN_TOKEN=$(leafsign token create {name}) {command}");
        fixture.assert_failure(&command, 1, &format!("cannot sign line {} of", USABLE_COUNT + 1));
        assert_eq!(fixture.run_json(&format!("key status {name}"))["spent"], USABLE_COUNT);
    }
}

#[test]
fn first_lines_get_the_last_leaves_of_a_key() {
    assert_first_lines_get_the_leaves(
        "leafsign key create NAME --params h10w2 --max-rate 100000 --recovery-leaves 128 --held-leaves 196
        leafsign team create NAME --key NAME",
    );
}

#[test]
fn first_lines_get_the_quota_of_a_team() {
    assert_first_lines_get_the_leaves(
        "leafsign key create NAME --params h10w2/h5w2 --max-rate 100000
        leafsign team create NAME --key NAME --leaf-quota 700",
    );
}

#[test]
fn first_lines_get_the_quota_of_a_grant_despite_a_rate_limit() {
    assert_first_lines_get_the_leaves(
        "leafsign key create NAME --params h10w2/h5w2 --max-rate 100000
        leafsign team create NAME --key NAME --rate-limit 300; leafsign team update NAME --grant-quota NAME=700",
    );
}

#[test]
fn first_line_keeps_a_request_id_that_a_later_group_repeats() {
    let fixture = start_cluster();
    for first_id in (0..TRIAL_COUNT).map(|index| index * 1000) {
        let get_id = |index| first_id + if index == 500 { 499 } else { index };
        let command = prepare_batch(&fixture, "key", (0..750).map(|index| (get_id(index), index)));
        fixture.assert_failure(&command, 1, "cannot sign line 501 of");
    }
}

#[test]
fn corrected_line_still_has_its_leaf_in_the_first_group_and_after_replays() {
    const LEAF_COUNT: usize = 158;
    let fixture = start_cluster();
    for (team, replay_count) in [("first", 0), ("second", 500)] {
        let first_id = replay_count * 10;
        let quota = replay_count + LEAF_COUNT;
        fixture.run_shell(&format!(
            "leafsign team create {team} --key key --leaf-quota {quota}; leafsign token create {team} > token"
        ));
        let prepare_command = |line_count, wrong_index| {
            let get_id =
                |index| first_id + if Some(index) == wrong_index { index - 1 } else { index };
            let lines = (0..line_count).map(|index| (get_id(index), index));
            format!("LEAFSIGN_TOKEN=$(cat token) {}", prepare_batch(&fixture, "key", lines))
        };
        fixture.run_shell(&prepare_command(replay_count, None));
        for (wrong_index, line_number) in
            [(Some(replay_count + 4), replay_count + 5), (None, quota + 1)]
        {
            let command = prepare_command(replay_count + 250, wrong_index);
            fixture.assert_failure(&command, 1, &format!("cannot sign line {line_number} of"));
        }
    }
}
