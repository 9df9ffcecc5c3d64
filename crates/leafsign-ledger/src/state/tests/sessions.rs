use leafsign_protocol::signer::{Outcome, SignerCommand, Submission};
use leafsign_protocol::{ReplicaId, SessionId, encode};

use super::fixture::{Fixture, Signer, create_request};
use crate::state::{Command, EpochCause, Proposal};

fn is_pending(fixture: &mut Fixture, signer: Signer) -> bool {
    matches!(fixture.submit_batch(signer, vec![create_request("a")]), Outcome::SessionPending)
}

fn expire_session(fixture: &mut Fixture, signer: Signer) {
    fixture.apply_command(Command::ExpireSession {
        session_id: signer.session_id,
        fencing_token: signer.fencing_token,
    });
}

#[test]
fn rejects_stale_fencing_token() {
    let mut fixture = Fixture::new("h15w8/h15w8", None);
    let old = fixture.open_active_session(1);
    fixture.bind(old, create_request("a")).unwrap();
    expire_session(&mut fixture, old);
    assert_eq!((fixture.get_status().leased, fixture.get_status().skipped), (0, 0));

    let new = fixture.open_active_session(1);
    assert!(new.fencing_token > old.fencing_token);
    assert!(matches!(
        fixture.submit_batch(old, vec![create_request("b")]),
        Outcome::StaleFencingToken
    ));
    expire_session(&mut fixture, old);
    assert_eq!(fixture.bind(new, create_request("b")), Ok(1));
}

#[test]
fn binds_only_after_an_older_active_session_acknowledges_the_opening() {
    let mut fixture = Fixture::new("h10w8", None);
    let first = fixture.open_session(1);
    let earlier_mark = fixture.get_mark();
    let (second, third) = (fixture.open_session(2), fixture.open_session(3));
    fixture.acknowledge(first.session_id, earlier_mark);
    fixture.acknowledge(third.session_id, fixture.get_mark());
    assert!(is_pending(&mut fixture, second));

    expire_session(&mut fixture, first);
    assert!(!is_pending(&mut fixture, second));
    assert!(is_pending(&mut fixture, third));
    fixture.acknowledge(second.session_id, fixture.get_mark());
    assert!(!is_pending(&mut fixture, third));
}

#[test]
fn serves_a_vouched_epoch_once_every_voucher_acknowledges_it() {
    let mut fixture = Fixture::new("h10w8", None);
    let (first, second) = (fixture.open_active_session(1), fixture.open_active_session(2));
    fixture.start_epoch(EpochCause::Vouched {
        vouchers: [first.session_id, second.session_id].into(),
    });
    fixture.acknowledge(first.session_id, fixture.get_mark());
    assert!(is_pending(&mut fixture, first));
    fixture.acknowledge(second.session_id, fixture.get_mark());
    assert!(!is_pending(&mut fixture, first));
}

#[test]
fn seals_on_a_mark_with_the_same_position_and_another_hash() {
    let mut lost = Fixture::new("h10w8", None);
    let signer = lost.open_active_session(1);
    let mut reverted = Fixture::replay(&lost.entries);
    lost.bind(signer, create_request("a")).unwrap();
    reverted.advance_time(1);
    assert_eq!(lost.get_mark().position, reverted.get_mark().position);

    let Signer { session_id, fencing_token } = signer;
    let command =
        SignerCommand::Sign { session_id, fencing_token, requests: vec![create_request("b")] };
    assert!(matches!(reverted.submit(Some(lost.get_mark()), command.clone()), Outcome::Sealed(_)));
    reverted.start_epoch(EpochCause::NothingLost);
    assert!(matches!(reverted.submit(None, command), Outcome::Sealed(_)));
    assert_eq!(reverted.get_status().spent, 0);
}

#[test]
fn applies_a_forwarded_proposal_once() {
    let mut fixture = Fixture::new("h10w8", None);
    let submission = Submission {
        mark: None,
        command: SignerCommand::CloseSession { session_id: SessionId(1) },
    };
    let command = encode(&Command::Signer(Box::new(submission)));
    let create_proposal =
        |counter| Proposal { origin: ReplicaId::default(), counter, command: command.clone() };
    assert_eq!(fixture.apply_tick(0, [100, 100, 102, 101].map(create_proposal).into()).len(), 2);
}
