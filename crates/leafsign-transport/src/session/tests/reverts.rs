//! One end resumes from a memory snapshot, while the other keeps its state.

use super::*;

const CLIENT: usize = 0;
const SERVER: usize = 1;

/// Returns a run in which end `index` has lost the 100 ms in which the client sent a frame of
/// `lost_len` bytes. The client then sends `new_frame`, while a partition lasts until the
/// reverted clock has passed every earlier packet number.
fn run_revert(index: usize, lost_len: usize, new_frame: Vec<u8>) -> Harness {
    let [mut harness, snapshot] = [(); 2].map(|()| Harness::start(Conditions::new(20), 40));
    harness.send_frame(CLIENT, Log, lost_len);
    harness.run_load(100, IDLE);
    assert_eq!(harness.ends[SERVER].received_counts[Log as usize], 1);
    harness.revert_end(index, snapshot);
    harness.conditions.is_cut = true;
    harness.ends[CLIENT].session.push_frame(new_frame.into(), Log);
    harness.run_load(150, IDLE);
    harness.conditions.is_cut = false;
    harness
}

#[track_caller]
fn assert_session_ends(mut harness: Harness, load: Load, expected_message: &str) {
    harness.run_load(600, load);
    let message = harness.failure.expect("the session continues").to_string();
    assert!(message.contains(expected_message), "{message}");
}

#[test]
fn ends_when_a_reverted_receiver_lacks_acknowledged_bytes() {
    for load in [IDLE, RELEASE_DAY] {
        assert_session_ends(run_revert(SERVER, 100, vec![0; 100]), load, "acknowledged_sequence");
    }
}

#[test]
fn ends_when_the_frame_of_a_reverted_sender_is_dropped_as_a_duplicate() {
    for new_len in [50, 100] {
        assert_session_ends(run_revert(CLIENT, 100, vec![0; new_len]), IDLE, "the peer received");
    }
}

#[test]
fn ends_when_the_payload_of_a_reverted_sender_is_read_as_a_header() {
    // The lost frame covers the new one and the next header, so the length is read as 65,793.
    let mut harness = run_revert(CLIENT, 17, vec![0; 9]);
    harness.ends[CLIENT].session.push_frame([&[0][..], &[1; 100]].concat().into(), Log);
    assert_session_ends(harness, IDLE, "the peer received");
}

#[test]
fn delivers_no_frame_of_a_reverted_sender_after_one_of_its_lost_history() {
    let mut harness = run_revert(CLIENT, 100, vec![0; 100]);
    harness.ends[CLIENT].sent_counts[Log as usize] = 1;
    harness.send_frame(CLIENT, Log, 100);
    harness.run_load(600, IDLE);
    assert_eq!(harness.ends[SERVER].received_counts[Log as usize], 1);
    assert!(harness.failure.is_some());
}

#[test]
fn ends_after_any_revert_that_loses_frames() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let conditions = Conditions { loss: 0.05, ..Conditions::new(rng.u32(6..140)) };
        let [mut harness, snapshot] = [(); 2].map(|()| Harness::start(conditions.clone(), seed));
        let mut draw_load = || Load([(); 3].map(|()| rng.choice([0, 20_000, 900_000]).unwrap()));
        let (lost_load, new_load) = (draw_load(), draw_load());
        harness.send_frame(CLIENT, Control, 100);
        harness.run_load(300, lost_load);
        harness.revert_end(rng.usize(..2), snapshot);
        harness.conditions.is_cut = true;
        harness.run_load(rng.u32(..400), new_load);
        harness.conditions.is_cut = false;
        harness.run_load(1000, new_load);
        assert!(harness.failure.is_some(), "seed {seed}");
    }
}
