//! Random bytes against the decoder of every frame type between nodes, and of log entries.

use leafsign_protocol::operator::{OperatorFrame, OperatorReplyFrame};
use leafsign_protocol::signer::{ReplicaFrame, SignerMessage};
use leafsign_protocol::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::messages::PeerFrame;
use crate::state::Decision;

const CASE_COUNT: u64 = 100_000;
const MAX_FRAME_LEN: usize = 512;

#[test]
fn decodes_or_rejects_random_frames() {
    check_random_frames::<SignerMessage>();
    check_random_frames::<ReplicaFrame>();
    check_random_frames::<OperatorFrame>();
    check_random_frames::<OperatorReplyFrame>();
    check_random_frames::<PeerFrame>();
    check_random_frames::<Decision>();
}

/// Checks that decoding never panics, that an accepted frame round-trips, and that a truncated
/// frame is rejected, unless it only lacks appended fields.
fn check_random_frames<T: Serialize + DeserializeOwned>() {
    let type_name = std::any::type_name::<T>();
    let mut accepted_count = 0;
    for seed in 0..CASE_COUNT {
        let mut rng = fastrand::Rng::with_seed(seed);
        let Ok(message) = decode::<T>(&generate_frame(&mut rng)) else { continue };
        accepted_count += 1;
        let frame = encode(&message);
        let round_trip = decode::<T>(&frame).ok().map(|message| encode(&message));
        assert_eq!(round_trip.as_ref(), Some(&frame), "{type_name}, seed {seed}");
        let prefix = &frame[..rng.usize(..frame.len())];
        if let Ok(truncated) = decode::<T>(prefix) {
            // An `Appended` field that is cut off decodes as its default, which is zero bytes.
            let truncated = encode(&truncated);
            let kept_len = truncated.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
            let has_lost_only_defaults = prefix.starts_with(&truncated[..kept_len]);
            assert!(has_lost_only_defaults, "{type_name}, seed {seed}: {prefix:?} was accepted");
        }
    }
    assert!(
        (CASE_COUNT / 20..CASE_COUNT).contains(&accepted_count),
        "{accepted_count} of {CASE_COUNT} frames decoded as {type_name}; expected both outcomes"
    );
}

/// Small bytes are valid variant indexes and lengths, so they reach nested fields. Runs of 0xff are
/// lengths far beyond the frame.
fn generate_frame(rng: &mut fastrand::Rng) -> Vec<u8> {
    let len = rng.usize(..MAX_FRAME_LEN);
    let mut frame = Vec::new();
    while frame.len() < len {
        match rng.u8(..32) {
            0 => frame.extend(std::iter::repeat_n(0xff, rng.usize(1..10))),
            1 => frame.push(rng.u8(..)),
            2..10 => frame.push(rng.u8(..16)),
            _ => frame.push(rng.u8(..2)),
        }
    }
    frame
}
