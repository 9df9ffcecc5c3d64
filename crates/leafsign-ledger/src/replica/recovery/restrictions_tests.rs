//! What a restore repeats and announces of the entries that it drops.

use leafsign_protocol::TeamId;
use leafsign_protocol::operator::DroppedEntries;

use super::kept_history::KeptHistory;
use super::restrictions::list_restrictions;
use crate::consensus::Log;
use crate::reservations::{RecordedControls, RecordedKey, StoreRecord};
use crate::state::tests::fixture::*;
use crate::state::*;

const TEAM: TeamId = TeamId(1);
const QUORUM: Quorum = Quorum { count: 2, approver_team: Some(ADMIN_TEAM_ID) };

/// The key has a lease, and is granted to [`TEAM`].
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::with_lease(100);
    let change =
        TeamChange { granted_keys: vec![KEY], rate_limit: Some(50), ..TeamChange::default() };
    fixture.apply_valid([
        Decision::RaiseVersion { cluster_version: 5 },
        create_change(AdminEvent::CreateTeam { name: "boot".into(), change }),
    ]);
    fixture
}

/// Restores `fixture` from a log that ends with `decisions`, and applies the restrictions.
fn drop_decisions(
    fixture: &mut Fixture,
    record: &StoreRecord,
    decisions: Vec<Decision>,
) -> DroppedEntries {
    let mut log = Log::new(Some(fixture.get_mark()), Default::default());
    let mut lost = Fixture::replay(&fixture.entries);
    lost.apply(decisions);
    log.append(lost.entries.pop().unwrap());
    let kept_count = log.get_first_index();
    let kept = KeptHistory::new(fixture.state.clone(), &log, kept_count, CLUSTER_VERSION).unwrap();
    let changes = list_restrictions(&kept.state, record, &kept.dropped_changes);
    let dropped = kept.describe_dropped_entries(&changes, |id| record.find_key(id).is_some());
    fixture.apply_valid(changes.into_iter().map(|change| Decision::Change(Box::new(change))));
    dropped
}

fn drop_events(
    fixture: &mut Fixture,
    events: impl IntoIterator<Item = AdminEvent>,
) -> DroppedEntries {
    drop_decisions(
        fixture,
        &StoreRecord::default(),
        events.into_iter().map(create_change).collect(),
    )
}

fn create_quorum_event(quorum: Quorum) -> AdminEvent {
    AdminEvent::Control(ControlEvent::SetQuorum { key_index: KEY, quorum: Some(quorum) })
}

fn create_claims_event(name: &str, pattern: &str) -> AdminEvent {
    let claims = [(name.into(), pattern.into())].into();
    AdminEvent::Control(ControlEvent::SetGrantClaims { team_id: TEAM, key_index: KEY, claims })
}

#[test]
fn announces_dropped_bindings_changes_and_keys() {
    let mut fixture = create_fixture();
    let items = vec![create_item("new", Verdict::Bind(0)), create_item("old", Verdict::Replay)];
    let mut decisions = vec![fixture.create_sign_batch(SESSION, items)];
    decisions.extend(create_key("dropped", 8, "h5w8", 1));
    decisions.extend(create_key("recorded", 9, "h5w8", 1));
    let mut record = StoreRecord::default();
    record.merge_keys([RecordedKey::from_public_key(b"recorded", 0)]);
    let expected = DroppedEntries {
        entry_count: 1,
        binding_count: 1,
        key_names: vec!["dropped".into()],
        changes: vec!["change".into()],
        restrictions: Vec::new(),
    };
    assert_eq!(drop_decisions(&mut fixture, &record, decisions), expected);
}

#[test]
fn repeats_only_the_lower_limits_of_successive_changes() {
    let mut fixture = create_fixture();
    let update_team = |rate_limit, leaf_quota, grant_quota| {
        let grant_quotas = vec![(KEY, grant_quota)];
        let change = TeamChange { rate_limit, leaf_quota, grant_quotas, ..TeamChange::default() };
        AdminEvent::UpdateTeam { team_id: TEAM, change }
    };
    let set_rate = |max_rate| AdminEvent::SetKeyRate { key_index: KEY, max_rate, burst: 1024 };
    let hold = |held_leaves| AdminEvent::SetKeyPolicy {
        key_index: KEY,
        policy: KeyPolicy { held_leaves, profile: None },
    };
    let updates = [update_team(Some(7), None, Some(5)), update_team(None, Some(9), None)];
    drop_events(
        &mut fixture,
        updates.into_iter().chain([set_rate(3), set_rate(500), hold(8), hold(0)]),
    );
    let (team, key) = (fixture.state.teams.get(TEAM), fixture.get_key());
    assert_eq!((team.rate_limit, team.leaf_quota), (Some(7), Some(9)));
    assert_eq!(key.grant_quotas[&TEAM].leaf_quota, 5);
    assert_eq!((key.leaves.pacing.rate, key.policy.held_leaves), (3, 8));
}

#[test]
fn raises_a_quorum_or_freezes_the_key_if_its_approvers_changed() {
    let mut fixture = create_fixture();
    drop_events(&mut fixture, [QUORUM, Quorum { count: 1, ..QUORUM }].map(create_quorum_event));
    assert_eq!(
        (fixture.get_key().find_quorum(), fixture.get_key().is_frozen),
        (Some(QUORUM), false)
    );
    let event = create_quorum_event(Quorum { count: 2, approver_team: Some(TEAM) });
    let dropped =
        drop_events(&mut fixture, [AdminEvent::Control(ControlEvent::ApplyApproved(vec![event]))]);
    assert_eq!(
        (fixture.get_key().find_quorum(), fixture.get_key().is_frozen),
        (Some(QUORUM), true)
    );
    assert_eq!(
        dropped.restrictions,
        ["restore: freeze key firmware because of this change: change"]
    );
}

/// The start of the epoch then requires the operator's approvers, and would refuse any others.
#[test]
fn leaves_a_quorum_to_the_record_or_freezes_the_key_if_that_has_a_lower_one() {
    for (max_required_approvals, is_frozen) in [(2, false), (1, true)] {
        let (mut fixture, mut record) = (create_fixture(), StoreRecord::default());
        let quorum_revision = Some((fixture.state.header.epoch, u64::MAX));
        let controls =
            RecordedControls { max_required_approvals, quorum_revision, ..Default::default() };
        let key = fixture.get_key().identity.to_recorded_key(0);
        record.merge_keys([RecordedKey { controls: Some(controls.into()), ..key }]);
        drop_decisions(&mut fixture, &record, vec![create_change(create_quorum_event(QUORUM))]);
        assert_eq!(
            (fixture.get_key().find_quorum(), fixture.get_key().is_frozen),
            (None, is_frozen)
        );
    }
}

#[test]
fn adds_required_claims_or_revokes_the_grant_if_a_pattern_changed() {
    let mut fixture = create_fixture();
    drop_events(
        &mut fixture,
        [create_claims_event("ref", "main"), create_claims_event("job", "release")],
    );
    assert_eq!(fixture.get_key().find_grant_claims(TEAM).unwrap().len(), 2);
    assert!(fixture.state.teams.is_granted(TEAM, KEY));
    drop_events(&mut fixture, [create_claims_event("ref", "stable")]);
    assert!(!fixture.state.teams.is_granted(TEAM, KEY));
    assert_eq!(fixture.state.teams.get(TEAM).rate_limit, Some(50));
}

#[test]
fn neither_retires_a_key_nor_deletes_a_team() {
    let mut fixture = create_fixture();
    let retirement = ControlEvent::ScheduleRetirement { key_index: KEY, delay_seconds: 0 };
    drop_events(
        &mut fixture,
        [retirement, ControlEvent::DeleteTeam(TEAM)].map(AdminEvent::Control),
    );
    assert!(fixture.get_key().is_frozen && fixture.get_key().check_not_retiring().is_ok());
    assert_eq!(fixture.state.teams.get(TEAM).suspension, Some(Suspension::Named));
}

#[test]
fn skips_the_keys_and_teams_that_only_a_dropped_entry_has() {
    let (key_index, team_id) = (KeyIndex(1), TeamId(2));
    let change = TeamChange {
        revoked_keys: vec![key_index],
        grant_quotas: vec![(key_index, Some(1))],
        ..TeamChange::default()
    };
    let events = [
        AdminEvent::SetKeyFrozen { key_index, is_frozen: true },
        AdminEvent::SetKeyRate { key_index, max_rate: 1, burst: 1 },
        AdminEvent::UpdateTeam { team_id: TEAM, change: change.clone() },
        AdminEvent::UpdateTeam { team_id, change },
        AdminEvent::Control(ControlEvent::SetQuorum { key_index, quorum: Some(QUORUM) }),
        AdminEvent::Control(ControlEvent::DeleteTeam(team_id)),
    ];
    assert_eq!(drop_events(&mut create_fixture(), events).restrictions, [""; 0]);
}
