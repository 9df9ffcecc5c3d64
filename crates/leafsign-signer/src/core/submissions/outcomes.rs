//! The ledger's answers to submissions.

use std::collections::VecDeque;

use leafsign_protocol::admin::{AdminReply, AdminRequest};
use leafsign_protocol::http::Problem;
use leafsign_protocol::signer::{MarkTag, Outcome, Readiness, SignResult, TokenOwner};
use leafsign_protocol::{ErrorCode, Mark, Refusal, Slot, TokenHash, is_mutant};

use super::{InFlight, Payload, PendingRequest};
use crate::core::evidence::MarkRaised;
use crate::core::{
    Action, Binding, Call, Context, Core, Service, create_discontinuity_problem,
    create_refused_copy_problem,
};

impl Core {
    pub(in crate::core) fn handle_applied(
        &mut self,
        slot: Slot,
        sequence: u64,
        mark: Mark,
        mark_tag: Option<MarkTag>,
        outcome: Outcome,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        let Some(entry) = self.submissions.in_flight.remove(&sequence) else { return };
        if let Outcome::Sealed(reason) = outcome {
            for call in entry.payload.list_calls() {
                self.refuse(call, Problem::new(ErrorCode::LedgerSealed, &reason), context);
            }
            if let Payload::Sign { permit, .. } = entry.payload {
                self.submissions.stage.window.cancel(permit);
            }
            return self.set_readiness(slot, Readiness::Sealed(reason));
        }
        // The mark rises before any binding exists, so the evidence covers every signature.
        let earlier_state = self.evidence.saved;
        let mark_raised = entry.sent_mark.and_then(|sent_mark| {
            self.evidence.raise_mark(context.time.wall_ms, mark, mark_tag, sent_mark)
        });
        if is_mutant!(BindsBeforeRaisingMark) {
            self.evidence.saved = earlier_state;
        }
        let Some(mark_raised) = mark_raised else { return self.submissions.add_entry(entry) };

        let has_other_copies = entry.copy_count > 1
            || matches!(outcome, Outcome::Signed { has_other_copies: true, .. });
        match (entry.payload, outcome) {
            (Payload::Sign { mut requests, fencing_token, permit }, outcome) => {
                let backlog = self.replicas.get_backlog_delay(slot).max(entry.max_backlog);
                self.submissions.record_answer(now, permit, backlog);
                requests.iter_mut().for_each(|pending| pending.may_be_bound |= has_other_copies);
                match outcome {
                    Outcome::Signed { results, leases, .. } => {
                        self.handle_sign_results(slot, requests, &results, &mark_raised, context);
                        return self.trees.handle_lease_hints(now, leases);
                    }
                    Outcome::StaleFencingToken => self.session.reopen(fencing_token),
                    _ => requests.iter_mut().for_each(|pending| pending.may_be_bound = true),
                }
                requests.into_iter().for_each(|pending| self.submissions.queue_request(pending));
            }
            (
                payload @ Payload::Admin { .. },
                Outcome::Admin { result: Err(Refusal::TreeNotReady), .. },
            ) => self.submissions.add_entry(InFlight { payload, ..entry }),
            (
                Payload::Admin { call, operation_id, token_hash, request, .. },
                Outcome::Admin { operation_id: answered_id, result, token_owner },
            ) if answered_id == operation_id => {
                if let (AdminRequest::LogIn(login), Ok(_)) = (&*request, &result) {
                    self.record_token_status(login.token_hash, None, token_owner.0, context);
                }
                self.handle_admin_result(call, token_hash, result, token_owner.0, context);
            }
            (Payload::Session(_), Outcome::SessionOpen { session_id, fencing_token })
                if session_id == self.session.id =>
            {
                self.session.handle_opened(fencing_token);
            }
            (Payload::Session(_), Outcome::SessionClosed) => self.session.handle_closed(),
            (Payload::Session(_), _) => {}
            // This answers a clone's submission, so this one's answer is still to come.
            (payload, _) => {
                _ = self.submissions.in_flight.insert(sequence, InFlight { payload, ..entry })
            }
        }
    }

    fn handle_sign_results(
        &mut self,
        slot: Slot,
        requests: Vec<PendingRequest>,
        results: &[SignResult],
        mark_raised: &MarkRaised,
        context: &mut Context<'_>,
    ) {
        let now = context.time.monotonic;
        // Each result answers one request, since those of equal requests differ in `is_replayed`.
        // Indexes do not correspond: the answered copy may include requests that were removed since.
        let mut unused_results = VecDeque::from_iter(results);
        for mut pending in requests {
            // The leader may defer every copy whose pinned mark precedes a refusal.
            let is_stale = (pending.find_pinned_mark(self.discontinuity_count))
                .is_some_and(|mark| self.replicas.may_defer_for_mark(slot, mark))
                && now >= pending.deadline;
            let request = &pending.request;
            let first_match = unused_results.iter().enumerate().find_map(|(index, result)| {
                Some((index, Binding::from_result(request, result, mark_raised)?))
            });
            let Some((result_index, answer)) = first_match else {
                pending.may_be_bound = true;
                match is_stale {
                    true => self.refuse(pending.call, create_discontinuity_problem(), context),
                    false => self.submissions.queue_request(pending),
                }
                continue;
            };
            unused_results.remove(result_index);
            // A signer that leaves service builds no tree, so it sends waiting callers elsewhere.
            let must_hold = self.service == Service::Serving
                && !is_stale
                && matches!(answer, Err(Refusal::TreeNotReady));
            let is_ended_probe = !must_hold && self.submissions.held.end_probe(&pending);
            let ends_hold = is_ended_probe
                || answer.as_ref().is_ok_and(|binding| !binding.get_leaf().is_replayed);
            if ends_hold {
                for released in self.submissions.held.release_requests(now, &request.key_name) {
                    self.submissions.queue_request(released);
                }
            }
            match answer {
                Ok(binding) => {
                    let team_id = Some(binding.get_leaf().team_id);
                    self.admission.remember_token(now, request.token_hash, team_id, None);
                    self.accept_binding(pending, binding, context);
                }
                Err(_) if must_hold => self.submissions.held.hold_request(pending),
                Err(Refusal::TreeNotReady) if is_stale => {
                    self.refuse(pending.call, create_discontinuity_problem(), context)
                }
                Err(refusal) => self.refuse_sign_request(&pending, &refusal, context),
            }
        }
    }

    /// A 4xx status promises that the request spent no leaf. If another copy may still bind, or has
    /// bound, only a refusal that every copy gets keeps that promise.
    fn refuse_sign_request(
        &mut self,
        pending: &PendingRequest,
        refusal: &Refusal,
        context: &mut Context<'_>,
    ) {
        self.record_token_status(pending.request.token_hash, Some(refusal), None, context);
        let is_permanent = matches!(
            refusal,
            Refusal::InvalidRequest(_)
                | Refusal::RequestIdConflict
                | Refusal::PublicKeyMismatch
                | Refusal::KeyExhausted
        );
        let problem = if pending.may_be_bound && !is_permanent {
            create_refused_copy_problem(refusal)
        } else {
            Problem::from(refusal.clone())
        };
        self.refuse(pending.call, problem, context);
    }

    fn handle_admin_result(
        &mut self,
        call: Call,
        token_hash: TokenHash,
        result: Result<AdminReply, Refusal>,
        owner: Option<TokenOwner>,
        context: &mut Context<'_>,
    ) {
        // The ledger lists the providers for any token.
        if !matches!(result, Ok(AdminReply::IdentityProviders(_))) {
            self.record_token_status(token_hash, result.as_ref().err(), owner, context);
        }
        match result {
            Ok(reply) => {
                self.admission.release(&call);
                self.submissions.end_admin_call(call.id);
                context.actions.push(Action::Reply { call_id: call.id, reply });
            }
            Err(refusal) => {
                self.refuse(call, refusal.into(), context);
            }
        }
    }

    fn record_token_status(
        &mut self,
        token_hash: TokenHash,
        refusal: Option<&Refusal>,
        owner: Option<TokenOwner>,
        context: &Context<'_>,
    ) {
        match refusal {
            Some(Refusal::Unauthenticated) => self.admission.forget_token(&token_hash),
            // The ledger may reject these before it looks at the token.
            Some(Refusal::InvalidRequest(_) | Refusal::OperationExpired) => {}
            // Without its team, each refused token would get a share of its own.
            Some(_) if owner.is_none() && self.find_client(&token_hash).is_none() => {}
            _ => {
                let (team_id, role) = owner.map(|owner| (owner.team_id, owner.role)).unzip();
                self.admission.remember_token(context.time.monotonic, token_hash, team_id, role);
            }
        }
    }
}
