//! Loads the memory that the next requests need into the CPU cache. It changes no result.
//!
//! Binding one request is a chain of dependent cache misses. Here each loop does one step of that
//! chain for many requests, so the CPU overlaps their misses.

use std::hint::black_box;

use leafsign_protocol::SessionId;
use leafsign_protocol::signer::{SignRequest, SignerCommand};

use super::{Command, LedgerState, Records};

/// The memory of this many requests fits the L2 cache.
const PREFETCHED_REQUEST_COUNT: usize = 256;

impl LedgerState {
    /// Prefetches for a non-empty prefix of `commands`, and returns its length.
    pub(super) fn prefetch_commands(&self, commands: &[Command], records: &dyn Records) -> usize {
        let mut requests = Vec::with_capacity(PREFETCHED_REQUEST_COUNT);
        let mut command_count = 0;
        while requests.len() < PREFETCHED_REQUEST_COUNT
            && let Some(command) = commands.get(command_count)
        {
            if let Command::Signer(submission) = command
                && let SignerCommand::Sign { session_id, requests: batch, .. } = &submission.command
            {
                requests.extend(batch.iter().map(|request| (*session_id, request)));
            }
            command_count += 1;
        }
        self.prefetch_requests(&requests, records);
        command_count
    }

    fn prefetch_requests(&self, requests: &[(SessionId, &SignRequest)], records: &dyn Records) {
        let mut resolved = Vec::with_capacity(requests.len());
        resolved.extend(requests.iter().filter_map(|(session_id, request)| {
            let team_id = self.teams.tokens.get(&request.token_hash)?.team_id;
            let key_id = *self.key_ids_by_name.get(&request.key_name)?;
            Some((team_id, key_id, session_id, request.request_id.as_str()))
        }));
        let keys: Vec<_> = resolved.iter().map(|(_, key_id, ..)| &self.keys[key_id]).collect();
        keys.iter().for_each(|key| key.prefetch_fields());
        for (key, (_, _, session_id, _)) in keys.iter().zip(&resolved) {
            key.leaves.prefetch_lease(**session_id);
        }
        for (team_id, key_id, ..) in &resolved {
            black_box(self.teams.is_granted(*team_id, *key_id));
        }
        records.prefetch_bindings(
            &mut resolved.iter().map(|(team_id, key_id, _, id)| (team_id.0, key_id.0, *id)),
        );
    }
}
