//! The state of the sessions model and its transitions.

use super::ledger::{ALL_LEAVES, Ledger, MAX_REQUEST_COUNT, Mark, Segment};
use super::{Action, Bounds, Limit, Mutant, SessionsModel, Source, Timing, UncommittedEntry};

const MAX_SESSION_COUNT: usize = 8;

/// Fields named `*_sessions`, `*_leaves` and `*_epochs` are bit sets.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct State {
    pub(super) ledger: Ledger,
    signers: Vec<Signer>,
    disk_copies: Vec<DiskCopy>,
    attempt: Option<Attempt>,
    vouched_sessions: u8,
    last_segment: Segment,
    session_count: u8,
    used_epochs: u8,
    pub(super) remaining: Bounds,

    // The remaining fields are for the checker only.
    /// Sorted.
    pub(super) signatures: Vec<Signature>,
    /// Requests are interchangeable, so a new one always takes the next number.
    pub(super) bound_request_count: u8,
    ever_leased_leaves: u8,
    /// Per session, the segments in which a silence or a restore closed it.
    closing_segments: [u32; MAX_SESSION_COUNT],
    copied_sessions: u8,
    shut_down_sessions: u8,
    pub(super) has_stale_binding: bool,
    pub(super) is_vouched_after_shutdown: bool,
}

/// A binding in a reply, and once a signer has used it, a signature that a client holds.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(super) struct Signature {
    pub request: u8,
    /// A bit set of one leaf.
    pub leaf: u8,
    pub mark: Mark,
    pub session_id: u8,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Signer {
    session_id: u8,
    fencing_token: Option<Segment>,
    mark: Mark,
    min_epoch: u8,
    reply_in_flight: Option<Signature>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct DiskCopy {
    committed: Ledger,
    /// The state at the end of the log.
    last: Ledger,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct Attempt {
    source: Source,
    epoch: u8,
}

impl State {
    pub(super) fn new(model: &SessionsModel) -> Self {
        Self {
            ledger: Ledger::new(),
            signers: (0..model.signer_count)
                .map(|session_id| Signer { session_id, ..Signer::default() })
                .collect(),
            session_count: model.signer_count,
            remaining: model.bounds,
            ..Self::default()
        }
    }

    pub(super) fn has_signature_pair(
        &self,
        is_match: impl Fn(&Signature, &Signature) -> bool,
    ) -> bool {
        self.signatures.iter().any(|left| self.signatures.iter().any(|right| is_match(left, right)))
    }

    pub(super) fn is_lost_by_restore(&self, signature: &Signature) -> bool {
        self.ledger.lost_segments & (1 << signature.mark.segment) != 0
    }

    pub(super) fn is_copied(&self, session_id: u8) -> bool {
        self.copied_sessions & (1 << session_id) != 0
    }

    pub(super) fn list_actions(&self, model: &SessionsModel, actions: &mut Vec<Action>) {
        let is_serving = !self.ledger.is_sealed
            && self.attempt.is_none_or(|attempt| {
                model.timing == Timing::OldGroupOutlivesVouches && attempt.source != Source::Current
            });
        for signer in 0..self.signers.len() {
            self.list_process_actions(signer, actions);
            if is_serving {
                self.list_submissions(signer, actions);
            }
        }
        if is_serving {
            self.list_ledger_actions(model, actions);
        }
        self.list_recovery_actions(model, actions);
    }

    /// Returns `None` if a guard refuses `action`, or if it passes a limit that `model` exempts.
    pub(super) fn apply_action(&mut self, model: &SessionsModel, action: Action) -> Option<()> {
        match action {
            Action::OpenSession { signer } => self.open_session(model, signer)?,
            Action::Heartbeat { signer } => {
                let Signer { session_id, mark, .. } = self.signers[signer];
                if self.ledger.accepts(mark) || model.has_mutant(Mutant::AdoptsUnrelatedMark) {
                    self.signers[signer].raise_mark(self.ledger.mark, model)?;
                }
                self.ledger.witness_mark(session_id, self.signers[signer].mark, model.mutant);
            }
            Action::Submit { signer, request } => self.submit_request(model, signer, request)?,
            Action::ReceiveReply { signer, submitter } => {
                self.receive_reply(model, signer, submitter)?
            }
            Action::Expire { session_id, is_silent } => {
                self.remaining.expiries -= 1;
                self.closing_segments[usize::from(session_id)] |=
                    u32::from(is_silent) << self.ledger.mark.segment;
                self.ledger.close_session(session_id, model.mutant);
            }
            Action::Restart { signer } => {
                self.remaining.restarts -= 1;
                let keeps_session = model.has_mutant(Mutant::NamesSessionBySigner);
                let session_id = if keeps_session {
                    self.signers[signer].session_id
                } else {
                    self.create_session_id()
                };
                self.signers[signer] = Signer { session_id, ..Signer::default() };
            }
            Action::ShutDown { signer } => {
                self.remaining.shutdowns -= 1;
                let session_id = self.signers.remove(signer).session_id;
                self.shut_down_sessions |= 1 << session_id;
                if !model.has_mutant(Mutant::ShutdownLeavesSessionOpen) {
                    self.ledger.close_session(session_id, model.mutant);
                }
            }
            Action::CloneSigner { signer, sees_clock_gap } => {
                self.remaining.clones -= 1;
                let mut clone = self.signers[signer];
                if !sees_clock_gap {
                    self.copied_sessions |= 1 << clone.session_id;
                } else if !model.has_mutant(Mutant::IgnoresClockGap) {
                    let reply_in_flight = clone
                        .reply_in_flight
                        .filter(|_| model.has_mutant(Mutant::KeepsRepliesAfterClockGap));
                    clone = Signer {
                        session_id: self.create_session_id(),
                        fencing_token: None,
                        reply_in_flight,
                        ..clone
                    };
                }
                self.signers.push(clone);
            }
            Action::CopyDisks { uncommitted } => self.copy_disks(model, uncommitted),
            Action::BeginColdStart { source, epoch } => {
                self.remaining.cold_starts -= 1;
                self.used_epochs |= 1 << epoch;
                self.attempt = Some(Attempt { source, epoch });
                if !model.has_mutant(Mutant::ReusesVouch) {
                    self.vouched_sessions = 0;
                }
            }
            Action::Vouch { signer } => self.give_vouch(model, signer)?,
            Action::FoundEpoch => self.found_vouched_epoch(model)?,
            Action::RecoverNothingLost { source, epoch } => {
                self.remaining.recoveries -= 1;
                self.start_epoch(source, epoch);
            }
            Action::RecoverRestored { source, epoch } => {
                self.remaining.recoveries -= 1;
                self.start_epoch(source, epoch);
                self.skip_lost_histories();
            }
        }
        Some(())
    }

    fn list_process_actions(&self, signer: usize, actions: &mut Vec<Action>) {
        let own = &self.signers[signer];
        for (submitter, other) in self.signers.iter().enumerate() {
            if own.reply_in_flight.is_some()
                && other.reply_in_flight.is_some()
                && own.session_id == other.session_id
            {
                actions.push(Action::ReceiveReply { signer, submitter });
            }
        }
        if self.remaining.restarts > 0 && own.fencing_token.is_some() {
            actions.push(Action::Restart { signer });
        }
        if self.remaining.clones > 0 {
            actions.extend(
                [false, true].map(|sees_clock_gap| Action::CloneSigner { signer, sees_clock_gap }),
            );
        }
        if self.attempt.is_some() {
            actions.push(Action::Vouch { signer });
        }
    }

    fn list_submissions(&self, signer: usize, actions: &mut Vec<Action>) {
        actions.extend([Action::OpenSession { signer }, Action::Heartbeat { signer }]);
        if self.signers[signer].fencing_token.is_none() {
            return;
        }
        if self.remaining.submissions > 0 {
            let request_count = (self.bound_request_count + 1).min(MAX_REQUEST_COUNT as u8);
            actions.extend((0..request_count).map(|request| Action::Submit { signer, request }));
        }
        if self.remaining.shutdowns > 0 {
            actions.push(Action::ShutDown { signer });
        }
    }

    fn list_ledger_actions(&self, model: &SessionsModel, actions: &mut Vec<Action>) {
        let session_ids = || self.ledger.sessions.iter().map(|session| session.id);
        if self.remaining.expiries > 0 {
            actions.extend(
                session_ids().map(|session_id| Action::Expire { session_id, is_silent: true }),
            );
            if model.has_mutant(Mutant::KeepsSessionTimers) && self.ledger.mark.epoch > 0 {
                actions.extend(
                    session_ids().map(|session_id| Action::Expire { session_id, is_silent: false }),
                );
            }
        }
        if self.remaining.disk_copies == 0 {
            return;
        }
        actions.push(Action::CopyDisks { uncommitted: None });
        if model.has_uncommitted_entries {
            let openings = (0..self.signers.len())
                .filter(|signer| {
                    self.ledger.get_session(self.signers[*signer].session_id).is_none()
                })
                .map(|signer| UncommittedEntry::Opening { signer });
            let expiries = session_ids().map(|session_id| UncommittedEntry::Expiry { session_id });
            actions.extend(
                openings
                    .chain(expiries)
                    .map(|entry| Action::CopyDisks { uncommitted: Some(entry) }),
            );
        }
    }

    fn list_recovery_actions(&self, model: &SessionsModel, actions: &mut Vec<Action>) {
        if self.attempt.is_some() {
            actions.push(Action::FoundEpoch);
        }
        for source in (0..self.disk_copies.len()).map(Source::DiskCopy).chain([Source::Current]) {
            let (_, last) = self.get_chosen_states(source);
            let epoch_count = if model.timing == Timing::InvertedEpochs { usize::MAX } else { 1 };
            let epochs = last.mark.epoch + 1..=model.bounds.cold_starts + model.bounds.recoveries;
            for epoch in
                epochs.filter(|epoch| self.used_epochs & (1 << epoch) == 0).take(epoch_count)
            {
                if self.remaining.cold_starts > 0 && !last.sessions.is_empty() {
                    actions.push(Action::BeginColdStart { source, epoch });
                }
                if self.remaining.recoveries > 0 {
                    actions.push(Action::RecoverRestored { source, epoch });
                    if source == Source::Current
                        || model.passed_limit == Some(Limit::FalseAssertion)
                    {
                        actions.push(Action::RecoverNothingLost { source, epoch });
                    }
                }
            }
        }
    }

    /// The reply does not raise the signer's mark here, which only weakens the evidence.
    fn open_session(&mut self, model: &SessionsModel, signer: usize) -> Option<()> {
        let session_id = self.signers[signer].session_id;
        if self.ledger.get_session(session_id).is_none() {
            self.remaining.openings = self.remaining.openings.checked_sub(1)?;
            let segment = self.create_segment();
            self.ledger.open_session(session_id, segment, model.mutant);
        }
        self.signers[signer].fencing_token =
            Some(self.ledger.get_session(session_id)?.opened_segment);
        Some(())
    }

    fn submit_request(&mut self, model: &SessionsModel, signer: usize, request: u8) -> Option<()> {
        let Signer { session_id, fencing_token, mark, .. } = self.signers[signer];
        let mut ledger = self.ledger.clone();
        ledger.witness_mark(session_id, mark, model.mutant);
        let leaf = ledger.bind_request(session_id, fencing_token?, request, model.mutant)?;
        self.remaining.submissions -= 1;
        self.signers[signer].reply_in_flight =
            Some(Signature { request, leaf, mark: ledger.mark, session_id });
        self.has_stale_binding |= !ledger.is_token_current(session_id, fencing_token?);
        self.bound_request_count = self.bound_request_count.max(request + 1);
        self.ever_leased_leaves |= ALL_LEAVES & !ledger.free_leaves;
        if !model.has_mutant(Mutant::RepliesBeforeCommit) {
            self.ledger = ledger;
        }
        Some(())
    }

    /// A process and its clone are assumed to have the same sequence numbers.
    fn receive_reply(
        &mut self,
        model: &SessionsModel,
        signer: usize,
        submitter: usize,
    ) -> Option<()> {
        let reply = self.signers[submitter].reply_in_flight?;
        let own = &mut self.signers[signer];
        let request = own.reply_in_flight.take()?.request;
        let mark_before = own.mark;
        own.raise_mark(reply.mark, model)?;
        if model.has_mutant(Mutant::SignsBeforeRaisingMark) {
            own.mark = mark_before;
        }
        if reply.request != request && !model.has_mutant(Mutant::MatchesReplyBySequence) {
            return None;
        }
        self.signatures.push(Signature { request, ..reply });
        self.signatures.sort_unstable();
        self.signatures.dedup();
        Some(())
    }

    fn copy_disks(&mut self, model: &SessionsModel, uncommitted: Option<UncommittedEntry>) {
        self.remaining.disk_copies -= 1;
        let mut last = self.ledger.clone();
        match uncommitted {
            Some(UncommittedEntry::Opening { signer }) => {
                last.open_session(
                    self.signers[signer].session_id,
                    self.create_segment(),
                    model.mutant,
                );
            }
            Some(UncommittedEntry::Expiry { session_id }) => {
                last.close_session(session_id, model.mutant)
            }
            None => {}
        }
        self.disk_copies.push(DiskCopy { committed: self.ledger.clone(), last });
        let segment = self.create_segment();
        self.ledger.begin_segment(segment);
    }

    fn give_vouch(&mut self, model: &SessionsModel, signer: usize) -> Option<()> {
        let Attempt { source, epoch } = self.attempt?;
        let own = self.signers[signer];
        self.get_chosen_states(source).1.accepts(own.mark).then_some(())?;
        self.vouched_sessions |= 1 << own.session_id;
        if !model.has_mutant(Mutant::KeepsRepliesAfterVouch) {
            self.signers[signer].reply_in_flight = None;
        }
        if !model.has_mutant(Mutant::AcceptsLowerEpochAfterVouch) {
            self.signers[signer].min_epoch = own.min_epoch.max(epoch);
        }
        Some(())
    }

    fn found_vouched_epoch(&mut self, model: &SessionsModel) -> Option<()> {
        let Attempt { source, epoch } = self.attempt?;
        let (committed, last) = self.get_chosen_states(source);
        let get_open_sessions = |ledger: &Ledger| {
            ledger.sessions.iter().fold(0u8, |set, session| set | 1 << session.id)
        };
        let (committed_sessions, last_sessions) =
            (get_open_sessions(committed), get_open_sessions(last));
        let excuses_expired = model.has_mutant(Mutant::TrustsUncommittedExpiry);
        let required_sessions =
            if excuses_expired { last_sessions } else { committed_sessions | last_sessions };
        let vouchers = required_sessions & self.vouched_sessions;
        let has_all = vouchers == required_sessions || model.has_mutant(Mutant::NeedsOneVoucher);
        let has_committed = vouchers & committed_sessions & last_sessions != 0
            || model.has_mutant(Mutant::NeedsNoCommittedVoucher);
        if vouchers == 0 || !has_all || !has_committed || last.is_sealed {
            return None;
        }
        if source != Source::Current {
            let is_cut_off =
                |id: u8| self.closing_segments[usize::from(id)] & !committed.history_segments != 0;
            let is_fleet_cut_off = committed_sessions != 0
                && committed.sessions.iter().all(|session| is_cut_off(session.id));
            let limits = [
                (Limit::CutOffFleet, is_fleet_cut_off),
                (Limit::CopiedVoucher, vouchers & self.copied_sessions != 0),
            ];
            if limits
                .into_iter()
                .any(|(limit, is_passed)| is_passed && model.passed_limit != Some(limit))
            {
                return None;
            }
        }
        self.is_vouched_after_shutdown |= source == Source::Current && self.shut_down_sessions != 0;
        self.start_epoch(source, epoch);
        if model.has_mutant(Mutant::ColdStartClosesSessions) {
            self.ledger.close_all_sessions();
        }
        for session in &mut self.ledger.sessions {
            session.is_awaited_voucher = !model.has_mutant(Mutant::ServesBeforeAcknowledgement);
        }
        Some(())
    }

    fn start_epoch(&mut self, source: Source, epoch: u8) {
        let segment = self.create_segment();
        self.ledger = self.get_chosen_states(source).1.clone();
        self.ledger.mark.epoch = epoch;
        self.ledger.begin_segment(segment);
        self.ledger.epoch_start_segment = segment;
        self.used_epochs |= 1 << epoch;
        self.attempt = None;
    }

    fn skip_lost_histories(&mut self) {
        let ledger = &mut self.ledger;
        ledger.close_all_sessions();
        ledger.skipped_leaves |= ledger.free_leaves & self.ever_leased_leaves;
        ledger.free_leaves &= !self.ever_leased_leaves;
        ledger.lost_segments = ((1 << ledger.mark.segment) - 1) & !ledger.history_segments;
        ledger.forgiven_below_epoch = ledger.mark.epoch;
        ledger.is_sealed = false;
        for closing_segments in &mut self.closing_segments[..usize::from(self.session_count)] {
            *closing_segments |= 1 << ledger.mark.segment;
        }
    }

    /// Returns the states at the known commit index and at the end of the log.
    fn get_chosen_states(&self, source: Source) -> (&Ledger, &Ledger) {
        match source {
            Source::Current => (&self.ledger, &self.ledger),
            Source::DiskCopy(index) => {
                (&self.disk_copies[index].committed, &self.disk_copies[index].last)
            }
        }
    }

    fn create_segment(&mut self) -> Segment {
        self.last_segment += 1;
        self.last_segment
    }

    fn create_session_id(&mut self) -> u8 {
        self.session_count += 1;
        self.session_count - 1
    }
}

impl Signer {
    /// Returns `None` if the signer refuses the epoch of `mark`.
    fn raise_mark(&mut self, mark: Mark, model: &SessionsModel) -> Option<()> {
        let is_below_own_mark =
            mark.epoch < self.mark.epoch && !model.has_mutant(Mutant::AcceptsReplyBelowOwnMark);
        (mark.epoch >= self.min_epoch && !is_below_own_mark)
            .then(|| self.mark = self.mark.max(mark))
    }
}
