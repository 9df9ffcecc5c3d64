//! The signer's session with the ledger: opening, reopening and closing.

use std::time::Duration;

use leafsign_protocol::{FencingToken, SessionId};

use super::HEARTBEAT_INTERVAL;

/// How long the home must deny the session before it is reopened; the home may merely lag.
const DENIAL_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(5);

#[derive(Clone, Debug)]
pub(super) struct Session {
    pub id: SessionId,
    state: State,
    has_opened: bool,
    /// Whether this process has submitted a command for it.
    pub is_requested: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum State {
    Opening,
    Active { fencing_token: FencingToken, denied_since: Option<Duration> },
    Closing,
    Closed,
}

/// The command that the session needs the ledger to apply.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum SessionCommand {
    Open,
    Close,
}

impl Session {
    pub fn new(id: SessionId) -> Self {
        Self { id, state: State::Opening, has_opened: false, is_requested: false }
    }

    /// Returns whether the ledger has ever opened this session, even if it has expired since.
    pub fn has_opened(&self) -> bool {
        self.has_opened
    }

    /// Returns the token of an active session.
    pub fn get_fencing_token(&self) -> Option<FencingToken> {
        match self.state {
            State::Active { fencing_token, .. } => Some(fencing_token),
            _ => None,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.state == State::Closed
    }

    pub fn get_needed_command(&self) -> Option<SessionCommand> {
        match self.state {
            State::Opening => Some(SessionCommand::Open),
            State::Closing => Some(SessionCommand::Close),
            State::Active { .. } | State::Closed => None,
        }
    }

    pub fn handle_opened(&mut self, fencing_token: FencingToken) {
        if self.state == State::Opening {
            self.state = State::Active { fencing_token, denied_since: None };
            self.has_opened = true;
        }
    }

    /// Opens the session again, unless `refused_token` has already been replaced.
    pub fn reopen(&mut self, refused_token: FencingToken) {
        if self.get_fencing_token() == Some(refused_token) {
            self.state = State::Opening;
        }
    }

    /// Applies the home replica's opinion of whether the session is open.
    pub fn handle_hint(&mut self, now: Duration, is_open: bool) {
        let State::Active { denied_since, .. } = &mut self.state else { return };
        if is_open {
            *denied_since = None;
        } else if now >= *denied_since.get_or_insert(now) + DENIAL_TIMEOUT {
            self.state = State::Opening;
        }
    }

    pub fn begin_closing(&mut self) {
        if self.state != State::Closed {
            self.state = State::Closing;
        }
    }

    pub fn handle_closed(&mut self) {
        if self.state == State::Closing {
            self.state = State::Closed;
        }
    }
}
