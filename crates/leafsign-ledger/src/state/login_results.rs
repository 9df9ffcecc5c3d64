//! What the reply to a login needs from the state.
//!
//! Any other change is answered from a snapshot, by a job. At thousands of logins a second there would
//! always be a live snapshot, so each login would copy a path of every persistent map.

use leafsign_protocol::admin::TokenStatus;
use leafsign_protocol::signer::TokenOwner;
use leafsign_protocol::{TokenHash, format_token_id};

use super::{AdminEvent, ControlEvent, LedgerState, LoginTicket, Token};

#[derive(Clone, Debug)]
pub struct LoginResult {
    pub token_hash: TokenHash,
    pub status: TokenStatus,
    pub owner: TokenOwner,
    /// Of a cached login, with the salt of its tag.
    pub ticket: Option<(u128, LoginTicket)>,
}

impl AdminEvent {
    pub fn find_created_token(&self) -> Option<TokenHash> {
        match self {
            Self::CreateToken { token_hash, .. } => Some(*token_hash),
            Self::CreateProfiledToken(creation) => Some(creation.token_hash),
            Self::Control(ControlEvent::CacheLogin(login)) => Some(login.token_hash),
            _ => None,
        }
    }
}

impl LedgerState {
    pub fn describe_login(&self, token_hash: TokenHash) -> Option<LoginResult> {
        let token = self.tokens.get(&token_hash)?;
        Some(LoginResult {
            token_hash,
            status: self.describe_token(token),
            owner: TokenOwner { team_id: token.team_id, role: token.role },
            ticket: self.tokens.login_cache.find_salt().zip(token.create_ticket()),
        })
    }

    pub fn describe_token(&self, token: &Token) -> TokenStatus {
        TokenStatus {
            id: format_token_id(token.credential_id),
            team: self.teams.get(token.team_id).name.to_string(),
            created_at_ms: token.created_at_ms,
            expires_at_ms: token.expires_at_ms,
            role: token.role,
            login_rule: token.login.as_ref().map(|login| login.rule_name.clone()),
            label: token.profile.as_ref().and_then(|profile| profile.label.clone()),
            owner: token.find_owner().map(|owner| owner.name.clone()),
        }
    }
}
