//! Revokes certificates, and in steps all admin tokens, or those of revoked operator certificates.
//!
//! One admin token can create any number of others. Each step therefore visits a bounded count, so
//! that its entry fits a log record, and the leader misses no heartbeat.

use std::collections::BTreeMap;
use std::sync::Arc;

use leafsign_protocol::operator::RevokedCertificates;
use leafsign_protocol::{Refusal, TokenHash};

use super::entry::EntryBuilder;
use super::operations::{find_outcome, record_outcome};
use crate::replica::messages::Request;
use crate::state::{ADMIN_TEAM_ID, AdminEvent, Answer, LedgerState, OperationKey, Origin, Token};

pub const REVOKED_CERTIFICATE: &str =
    "this certificate is revoked; use the files of the latest `leafsign cluster init` or `replace`";
pub(super) const STEP_TOKEN_COUNT: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct Revocations {
    /// With the scan for their tokens, until it has finished.
    certificates: Option<(Arc<RevokedCertificates>, Option<TokenScan>)>,
    /// Whether the scan of `certificates` also selects the tokens that name no certificate.
    is_bootstrap_revoked: bool,
    has_finished_first_scan: bool,
    /// The unfinished requests to revoke all admin tokens, by operation ID.
    requests: BTreeMap<u128, (Vec<Origin>, TokenScan)>,
}

/// Visits each admin token that exists when the scan finishes.
#[derive(Clone, Debug, Default)]
struct TokenScan {
    last_credential_id: Option<u64>,
    /// The tokens that were created since the last step, which `last_credential_id` may have passed.
    created_hashes: Vec<TokenHash>,
    is_finished: bool,
}

impl Revocations {
    /// Answers `origin` once no admin token is left.
    pub fn revoke_all_tokens(
        &mut self,
        entry: &mut EntryBuilder,
        origin: Origin,
        operation_id: u128,
    ) {
        let key = OperationKey { operation_id, credential_id: 0 };
        if let Some(result) = find_outcome(entry.get_state(), key) {
            return answer_request(entry, origin, operation_id, result);
        }
        self.requests.entry(operation_id).or_default().0.push(origin);
        self.advance_first_request(entry);
    }

    /// Call it for each request by which a token may create another.
    pub fn record_token_creation(&mut self, token_hash: TokenHash) {
        let certificate_scan = self.certificates.as_mut().and_then(|(_, scan)| scan.as_mut());
        for scan in self.requests.values_mut().map(|(_, scan)| scan).chain(certificate_scan) {
            scan.created_hashes.push(token_hash);
        }
    }

    /// Returns whether this leader has checked the certificate of every admin token.
    pub fn has_finished_first_scan(&self) -> bool {
        self.has_finished_first_scan
    }

    pub fn run_step(&mut self, entry: &mut EntryBuilder, revoked: &Arc<RevokedCertificates>) {
        self.advance_first_request(entry);
        let state = entry.get_state();
        self.certificates.take_if(|(scanned, _)| {
            !Arc::ptr_eq(scanned, revoked)
                || (state.tokens.is_bootstrap_revoked && !self.is_bootstrap_revoked)
        });
        let (_, unfinished_scan) = self.certificates.get_or_insert_with(|| {
            // A restored log can lack a new series. Later on, one replica's files with such a series only
            // cut that replica off. Any other revocation in them will be logged.
            let unlogged = state.revocations.find_missing(revoked);
            let unlogged = unlogged.filter(|it| it.series == 0 || !self.has_finished_first_scan);
            self.is_bootstrap_revoked = state.tokens.is_bootstrap_revoked
                || unlogged.is_some_and(|unlogged| state.revokes_bootstrap(&unlogged));
            let needs_scan = self.is_bootstrap_revoked || !revoked.is_empty();
            (revoked.clone(), needs_scan.then(TokenScan::default))
        });
        if let Some(scan) = unfinished_scan {
            let token_hashes = scan.select_next_tokens(state, |token| match &token.login {
                Some(login) => login.has_revoked_certificate(revoked),
                None => self.is_bootstrap_revoked,
            });
            unfinished_scan.take_if(|scan| scan.is_finished);
            decide_step(entry, token_hashes, "whose operator certificate is revoked");
        }
        self.has_finished_first_scan |= unfinished_scan.is_none();
    }

    fn advance_first_request(&mut self, entry: &mut EntryBuilder) {
        let Some(mut request) = self.requests.first_entry() else { return };
        let (_, scan) = request.get_mut();
        let token_hashes = scan.select_next_tokens(entry.get_state(), |_| true);
        if !scan.is_finished {
            return decide_step(entry, token_hashes, "as a part of all its tokens");
        }
        // Only the last step has the operation ID, so a later leader repeats an unfinished request.
        let (operation_id, (origins, _)) = request.remove_entry();
        let description = format!("revoke all {} tokens of team admin", token_hashes.len());
        entry.decide_change(
            operation_id,
            None,
            (AdminEvent::RevokeTokens { token_hashes }, description),
        );
        record_outcome(entry, OperationKey { operation_id, credential_id: 0 }, &Ok(()));
        origins.into_iter().for_each(|origin| answer_request(entry, origin, operation_id, Ok(())));
    }
}

impl TokenScan {
    /// Returns the unrevoked tokens of the next step that `is_selected` accepts.
    fn select_next_tokens(
        &mut self,
        state: &LedgerState,
        is_selected: impl Fn(&Token) -> bool,
    ) -> Vec<TokenHash> {
        let mut token_hashes = std::mem::take(&mut self.created_hashes);
        token_hashes.retain(|hash| Some(hash.to_credential_id()) <= self.last_credential_id);
        let mut tokens = state.tokens.list_with_revoked(ADMIN_TEAM_ID, self.last_credential_id);
        for (token_hash, token) in tokens.by_ref().take(STEP_TOKEN_COUNT) {
            self.last_credential_id = Some(token.credential_id);
            token_hashes.push(*token_hash);
        }
        self.is_finished = tokens.next().is_none();
        token_hashes.retain(|hash| {
            let token = state.tokens.get(hash).filter(|token| token.team_id == ADMIN_TEAM_ID);
            token.is_some_and(|token| !token.is_revoked && is_selected(token))
        });
        token_hashes
    }
}

pub(super) fn is_sender_revoked(
    state: &LedgerState,
    local: &RevokedCertificates,
    request: &Request,
) -> bool {
    let logged = &state.revocations;
    match request {
        Request::Signer { certificate, .. } => logged.is_revoked(local, certificate),
        _ => request.get_operator_id().is_some_and(|id| logged.is_operator_revoked(local, &id)),
    }
}

/// The origin passes this answer to an operator, and declines a signer's submission.
pub(super) fn refuse_sender(entry: &mut EntryBuilder, origin: Origin) {
    entry.answer(origin, Answer::Operator(Err(REVOKED_CERTIFICATE.into())));
}

pub(super) fn decide_certificate_revocation(
    entry: &mut EntryBuilder,
    origin: Origin,
    revoked: &RevokedCertificates,
) {
    if let Some(missing) = entry.get_state().revocations.find_missing(revoked) {
        let RevokedCertificates { series, serial_numbers, .. } = &missing;
        let mut description =
            format!("revoke {} serial numbers of certificates", serial_numbers.len());
        if *series > 0 {
            description += &format!(", and every certificate before certificate series {series}");
        }
        let event = (AdminEvent::RevokeCertificates(missing), description);
        entry.decide_change(entry.get_now().entropy.into(), None, event);
    }
    entry.answer(origin, Answer::Operator(Ok(())));
}

fn decide_step(entry: &mut EntryBuilder, token_hashes: Vec<TokenHash>, cause: &str) {
    if !token_hashes.is_empty() {
        let description = format!("revoke {} tokens of team admin, {cause}", token_hashes.len());
        let event = (AdminEvent::RevokeTokens { token_hashes }, description);
        entry.decide_change(entry.get_now().entropy.into(), None, event);
    }
}

fn answer_request(
    entry: &mut EntryBuilder,
    origin: Origin,
    operation_id: u128,
    result: Result<(), Refusal>,
) {
    entry.answer(origin, Answer::Admin { operation_id, result, is_protective: true });
}
