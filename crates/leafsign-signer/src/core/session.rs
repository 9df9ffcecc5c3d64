//! The signer's session with the ledger: opening, reopening and closing.

use std::time::Duration;

use leafsign_protocol::{FencingToken, SessionId};

/// Pause before asking again whether an open session has become active.
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Pause before an unanswered `OpenSession` or `CloseSession` is sent again.
const RESEND_INTERVAL: Duration = Duration::from_millis(400);
/// How long the home must deny the session before it is reopened; the home may merely lag.
const DENIAL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct Session {
    pub id: SessionId,
    state: State,
    /// When the command of the `Opening` or `Closing` state is next sent.
    send_at: Duration,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum State {
    Opening,
    Active { fencing_token: FencingToken, denied_since: Option<Duration> },
    Closing,
    Closed,
}

/// The command that the session needs the ledger to apply.
#[derive(Clone, Copy, Debug)]
pub(super) enum SessionCommand {
    Open,
    Close,
}

impl Session {
    pub fn new(id: SessionId) -> Self {
        Self { id, state: State::Opening, send_at: Duration::ZERO }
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

    /// Returns when [`Self::take_due_command`] next returns a command.
    pub fn get_deadline(&self) -> Option<Duration> {
        matches!(self.state, State::Opening | State::Closing).then_some(self.send_at)
    }

    pub fn needs(&self, command: SessionCommand) -> bool {
        match command {
            SessionCommand::Open => self.state == State::Opening,
            SessionCommand::Close => self.state == State::Closing,
        }
    }

    pub fn take_due_command(&mut self, now: Duration) -> Option<SessionCommand> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        self.send_at = now + RESEND_INTERVAL;
        Some(if self.state == State::Opening {
            SessionCommand::Open
        } else {
            SessionCommand::Close
        })
    }

    pub fn handle_opened(&mut self, now: Duration, fencing_token: FencingToken, is_active: bool) {
        if self.state != State::Opening {
            return;
        }
        if is_active {
            self.state = State::Active { fencing_token, denied_since: None };
        } else {
            self.send_at = now + ACTIVATION_POLL_INTERVAL;
        }
    }

    /// Opens the session again, unless `refused_token` has already been replaced.
    pub fn reopen(&mut self, at: Duration, refused_token: FencingToken) {
        if self.get_fencing_token() == Some(refused_token) {
            self.state = State::Opening;
            self.send_at = at;
        }
    }

    /// Reopens after a pause, because the ledger said that the session cannot bind yet.
    pub fn await_activation(&mut self, now: Duration, refused_token: FencingToken) {
        self.reopen(now + ACTIVATION_POLL_INTERVAL, refused_token);
    }

    /// Applies the home replica's opinion of whether the session is open.
    pub fn handle_hint(&mut self, now: Duration, is_open: bool) {
        let State::Active { fencing_token, denied_since } = &mut self.state else { return };
        if is_open {
            *denied_since = None;
        } else if now >= *denied_since.get_or_insert(now) + DENIAL_TIMEOUT {
            let fencing_token = *fencing_token;
            self.reopen(now, fencing_token);
        }
    }

    pub fn begin_closing(&mut self, now: Duration) {
        if !matches!(self.state, State::Closing | State::Closed) {
            self.state = State::Closing;
            self.send_at = now;
        }
    }

    pub fn handle_closed(&mut self) {
        if self.state == State::Closing {
            self.state = State::Closed;
        }
    }
}
