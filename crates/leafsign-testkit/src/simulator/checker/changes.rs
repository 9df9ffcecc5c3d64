//! Checks that changes are linearizable, in the order of the committed log.
//!
//! Each call that updates a team sets another leaf quota. So the log shows which call an entry comes
//! from, without the operation IDs that are under test.

use leafsign_ledger::state::{AdminEvent, Decision, TeamChange};
use leafsign_protocol::admin::{AdminReply, AdminRequest, TeamStatus};
use leafsign_protocol::{Epoch, ErrorCode, Mark};

use super::Checker;
use crate::simulator::call::{Answer, Call, Request};
use crate::simulator::report::{Property, Violation, ensure};

#[derive(Default)]
pub(super) struct Update {
    team: String,
    /// The latest restore at the first attempt. A later one can lose the call's outcome.
    last_restore: Option<Epoch>,
    /// The committed entries that apply it, each in another history.
    marks: Vec<Mark>,
    /// The restores that have dropped its entry, and have repeated its lower quota (H6).
    repeating_marks: Vec<Mark>,
    /// The time and the entry of each reply that confirms it.
    confirmations: Vec<(u64, Mark)>,
    /// The latest commit at each refusal that must be final.
    refusals: Vec<Mark>,
    /// The latest commit when the call first got a definite answer.
    answered_at: Option<Mark>,
    /// Whether it was sent or answered beside a second cluster, which cannot know the first's answer.
    has_two_ledgers: bool,
}

impl Checker {
    pub(super) fn record_update(&mut self, call: &Call) {
        let Some((team, quota)) = parse_update(call) else { return };
        let mark = self.last_commit.expect("clients start after the bootstrap");
        let last_restore = self.history.get_outline(mark).last_restore;
        let update = Update { team: team.into(), last_restore, ..Update::default() };
        self.updates.entry(quota).or_insert(update).has_two_ledgers |=
            self.causes.has_second_cluster;
    }

    pub(super) fn check_committed_change(
        &mut self,
        mark: Mark,
        event: &AdminEvent,
    ) -> Result<(), Violation> {
        let AdminEvent::UpdateTeam { change: TeamChange { leaf_quota: Some(quota), .. }, .. } =
            *event
        else {
            return Ok(());
        };
        let decisions = &self.history.get_entry(mark).decisions;
        if decisions.iter().any(|decision| matches!(decision, Decision::StartEpoch(_))) {
            self.count_event("repeated_updates");
            self.get_update(quota).repeating_marks.push(mark);
            return Ok(());
        }
        ensure(self.find_update(quota, mark).is_none(), Property::Linearizability, || {
            format!("the update to quota {quota} was applied again at {}", mark.position)
        })?;
        let last_restore = self.history.get_outline(mark).last_restore;
        let update = self.get_update(quota);
        let is_late = !update.has_two_ledgers
            && update
                .answered_at
                .is_some_and(|answered_at| Some(answered_at.epoch()) < last_restore);
        ensure(!is_late, Property::Linearizability, || {
            format!("the answered update to quota {quota} was applied after a restore")
        })?;
        self.get_update(quota).marks.push(mark);
        self.check_refusal(quota)
    }

    pub(super) fn check_update_answer(
        &mut self,
        now_ms: u64,
        call: &Call,
        answer: &Answer,
    ) -> Result<(), Violation> {
        if let Answer::Admin(AdminReply::Team(status), mark) = answer {
            self.check_team_status(status, *mark, call.started_at_ms)?;
        }
        let Some((_, quota)) = parse_update(call) else { return Ok(()) };
        self.get_update(quota).has_two_ledgers |= self.causes.has_second_cluster;
        match answer {
            Answer::Admin(_, mark) => {
                self.count_event("confirmed_updates");
                let last_commit = self.last_commit.expect("clients start after the bootstrap");
                self.get_update(quota).answered_at.get_or_insert(last_commit);
                self.get_update(quota).confirmations.push((now_ms, *mark));
                ensure(self.find_update(quota, *mark).is_some(), Property::Linearizability, || {
                    format!("the update to quota {quota} was confirmed, but not applied")
                })
            }
            Answer::Refusal(problem) if problem.code == ErrorCode::NotFound => {
                self.count_event("refused_updates");
                let mark = self.last_commit.expect("clients start after the bootstrap");
                let last_restore = self.history.get_outline(mark).last_restore;
                let is_in_history = self.find_update(quota, mark).is_some();
                let update = self.get_update(quota);
                update.answered_at.get_or_insert(mark);
                if update.last_restore != last_restore && !is_in_history {
                    // A restore has dropped any entry that applied it, so the refusal is true.
                    return Ok(());
                }
                update.refusals.extend((!update.has_two_ledgers).then_some(mark));
                self.check_refusal(quota)
            }
            _ => Ok(()),
        }
    }

    fn check_refusal(&mut self, quota: u64) -> Result<(), Violation> {
        let Update { last_restore, marks, refusals, .. } = &self.updates[&quota];
        let marks = marks
            .iter()
            .filter(|mark| self.history.get_outline(**mark).last_restore == *last_restore);
        let conflicts = Vec::from_iter(marks.map(|mark| (*mark, ())));
        refusals.clone().into_iter().try_for_each(|refusal| {
            let conflict = self.find_unexplained_conflict(refusal, conflicts.clone());
            ensure(conflict.is_none(), Property::Linearizability, || {
                format!("the update to quota {quota} was both refused and applied")
            })
        })
    }

    /// A status has the latest update of its history, which has every one confirmed before the call.
    fn check_team_status(
        &mut self,
        status: &TeamStatus,
        mark: Mark,
        started_at_ms: u64,
    ) -> Result<(), Violation> {
        let (mut latest, mut conflicts) = (None, Vec::new());
        for (&quota, update) in self.updates.iter().filter(|(_, it)| it.team == status.name) {
            let applied = self.find_update(quota, mark);
            latest = latest.max(self.find_last_effect_index(quota, mark));
            let missing = update.confirmations.iter().filter(|&&(time_ms, confirmation)| {
                applied.is_none()
                    && time_ms < started_at_ms
                    && !self.is_separated_by_restore(confirmation, mark)
            });
            conflicts.extend(missing.map(|(_, confirmation)| (*confirmation, quota)));
        }
        if let Some(quota) = self.find_unexplained_conflict(mark, conflicts) {
            let description = format!("{status:?} lacks the confirmed update to quota {quota}");
            return Err(Violation { property: Property::Linearizability, description });
        }
        let shown = status.leaf_quota.and_then(|quota| self.find_last_effect_index(quota, mark));
        ensure(shown == latest, Property::Linearizability, || {
            format!("{status:?} lacks the update of entry {latest:?}")
        })
    }

    /// Returns the entry that applied the update in the history that ends at `last`.
    fn find_update(&self, quota: u64, last: Mark) -> Option<Mark> {
        let mut marks = self.updates.get(&quota)?.marks.iter().copied();
        marks.find(|mark| self.history.is_ancestor(*mark, last))
    }

    /// Like [`Self::find_update`], but a restore's repetition counts too.
    fn find_last_effect_index(&self, quota: u64, last: Mark) -> Option<u64> {
        let Update { marks, repeating_marks, .. } = self.updates.get(&quota)?;
        let marks =
            marks.iter().chain(repeating_marks).filter(|it| self.history.is_ancestor(**it, last));
        marks.map(|mark| mark.position.index).max()
    }

    fn get_update(&mut self, quota: u64) -> &mut Update {
        self.updates.get_mut(&quota).expect("a client has sent the update")
    }
}

/// Returns the team and the leaf quota that `call` sets.
fn parse_update(call: &Call) -> Option<(&str, u64)> {
    let (Request::Admin(request) | Request::Attempt(request, _)) = &call.request else {
        return None;
    };
    let AdminRequest::UpdateTeam { name, update } = request else { return None };
    Some((name, update.leaf_quota?))
}
