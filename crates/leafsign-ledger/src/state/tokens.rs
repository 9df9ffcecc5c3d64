//! Bearer tokens, and the authorization of requests.

mod cached_calls;
mod login_cache;
mod login_guards;
mod sweeps;

use std::ops::Bound;
use std::sync::Arc;

use foldhash::fast::FixedState;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::operation::derive_id;
use leafsign_protocol::people::{PERSON_CLAIM, Person};
use leafsign_protocol::{Attributes, Refusal, TeamId, TokenHash, format_token_id};
use rpds::{HashTrieMapSync, RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

pub use self::login_cache::LoginTicket;
use self::login_cache::{LoginCache, create_tombstone_hash};
use self::login_guards::LoginGuards;
use self::sweeps::Sweeps;
use super::LedgerState;
use super::check::{CheckFailure, ensure};
use super::decision::access::{TokenCreation, TokenProfile};
use super::decision::{KeyIndex, TokenLogin};
use super::teams::ADMIN_TEAM_ID;

/// The lifetime of each token that a login issues.
pub const LOGIN_LIFETIME_MS: u64 = leafsign_protocol::login::LOGIN_LIFETIME_MS;

/// A lookup passes 3 or 4 levels, where a tree of tokens has 18. Nothing may depend on its order.
type HashTrie<K, V> = HashTrieMapSync<K, V, FixedState>;

/// Persistent maps, so that neither a clone nor a change copies all tokens.
#[derive(Clone, Debug, Default)]
pub struct Tokens {
    tokens: HashTrie<TokenHash, Token>,
    /// Every token by its credential ID, except the tombstones, which apply only to their teams.
    ids: HashTrie<u64, SmallVec<[TokenHash; 1]>>,
    /// The IDs of several tokens, which only a leader of release 0.3.0 or earlier admits. For them,
    /// `hashes_by_id` and `logins` depend on the order of the insertions.
    shared_ids: RedBlackTreeSetSync<u64>,
    hashes_by_id: RedBlackTreeMapSync<(TeamId, u64), TokenHash>,
    /// By team and credential ID, with the owner among the claims. It is empty unless tokens have
    /// logins or owners, so a lookup then costs nothing.
    logins: HashTrie<(TeamId, u64), Arc<TokenLogin>>,
    counts: RedBlackTreeMapSync<(TeamId, TokenKind), usize>,
    /// The tokens of all teams that are a [`TokenKind::JobLogin`] or a [`TokenKind::RevokedLogin`].
    total_login_count: usize,
    /// The tokens that are a [`TokenKind::PersonLogin`], by team and by each of [`list_person_ids`].
    person_counts: RedBlackTreeMapSync<(TeamId, u128), usize>,
    pub login_cache: LoginCache,
    pub guards: LoginGuards,
    sweeps: Sweeps,
    /// Whether the log has revoked the operator of the bootstrap, so that the admin tokens without a
    /// login must end.
    pub is_bootstrap_revoked: bool,
    /// By credential ID, the token that has replaced a rotated one, from cluster version 6 on.
    successors: RedBlackTreeMapSync<u64, TokenHash>,
    /// By [`Token::cache_sequence`].
    cached_hashes: RedBlackTreeMapSync<u64, TokenHash>,
    /// By their expiry, the tokens that are removed some time after it.
    expiries: RedBlackTreeSetSync<(u64, TokenHash)>,
}

/// The encoding of [`Tokens`] before cluster version 5, which has no profiles.
pub struct Version4Tokens(pub Tokens);

/// The encoding of [`Tokens`] at cluster version 5, which has only the tokens and the cache.
pub struct Version5Tokens(pub Tokens);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Token {
    /// See [`TokenHash::to_credential_id`].
    pub credential_id: u64,
    pub team_id: TeamId,
    pub role: TokenRole,
    pub created_at_ms: u64,
    pub expires_at_ms: Option<u64>,
    /// A revoked token is kept, so that neither a reused secret nor a signer that resumes from a
    /// snapshot can create it again.
    pub is_revoked: bool,
    pub login: Option<Arc<TokenLogin>>,
    /// [`Tokens`] encodes it, like the next field.
    #[serde(skip)]
    pub profile: Option<Arc<TokenProfile>>,
    /// The position of a cached login in the order of eviction.
    #[serde(skip)]
    pub cache_sequence: Option<u64>,
}

/// Each kind has its own limit.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum TokenKind {
    /// No OIDC login has issued it.
    Static,
    PersonLogin(TokenRole),
    /// A job's login that is neither cached nor revoked.
    JobLogin,
    RevokedLogin,
    CachedLogin,
}

impl Token {
    /// Returns a token with its team's default role.
    pub fn new(
        token_hash: &TokenHash,
        team_id: TeamId,
        created_at_ms: u64,
        expires_at_ms: Option<u64>,
    ) -> Self {
        let credential_id = token_hash.to_credential_id();
        let role = Self::get_default_role(team_id);
        Self {
            credential_id,
            team_id,
            role,
            created_at_ms,
            expires_at_ms,
            is_revoked: false,
            login: None,
            profile: None,
            cache_sequence: None,
        }
    }

    pub fn get_kind(&self) -> TokenKind {
        match self {
            _ if !self.is_login() => TokenKind::Static,
            _ if self.find_owner().is_some() => TokenKind::PersonLogin(self.role),
            Self { is_revoked: true, .. } => TokenKind::RevokedLogin,
            Self { cache_sequence: Some(_), .. } => TokenKind::CachedLogin,
            _ => TokenKind::JobLogin,
        }
    }

    pub fn find_owner(&self) -> Option<&Person> {
        self.profile.as_ref()?.owner.as_ref()
    }

    /// Returns whether an OIDC login has created this token, or the admin token that has created it.
    pub fn has_oidc_login(&self) -> bool {
        self.login.as_ref().is_some_and(|login| !login.is_from_operator())
    }

    /// Returns whether an OIDC login has issued this token. An admin token that a person has created
    /// has that person's login too, and counts as one only if it has a login's lifetime.
    pub fn is_login(&self) -> bool {
        let login_expiry_ms = self.created_at_ms.saturating_add(LOGIN_LIFETIME_MS);
        self.has_oidc_login()
            && (self.find_owner().is_none() || self.expires_at_ms == Some(login_expiry_ms))
    }

    /// Returns the token's ID, and after a space the name of its owner if it has one.
    pub fn format_actor(&self) -> String {
        let id = format_token_id(self.credential_id);
        self.find_owner().map_or(id.clone(), |owner| format!("{id} {}", owner.name))
    }

    /// Returns the login whose claims the token's bindings record.
    fn create_recorded_login(&self) -> Option<Arc<TokenLogin>> {
        let Some(owner) = self.find_owner() else { return self.login.clone() };
        let mut login = self.login.as_deref().cloned().unwrap_or_default();
        login.claims = login.claims.merge(&Attributes::from_iter([(PERSON_CLAIM, &owner.name)]));
        Some(Arc::new(login))
    }

    pub fn get_default_role(team_id: TeamId) -> TokenRole {
        if team_id == ADMIN_TEAM_ID { TokenRole::Admin } else { TokenRole::Signer }
    }

    fn check_role(&self, roles: &[TokenRole], action: &str) -> Result<&Self, Refusal> {
        match self.role {
            role if roles.contains(&role) => Ok(self),
            TokenRole::Signer | TokenRole::Maintainer => {
                Err(Refusal::Forbidden("this request needs an admin token".into()))
            }
            role => Err(Refusal::Forbidden(format!(
                "a token with the role {} cannot {action}",
                role.as_str()
            ))),
        }
    }
}

impl Tokens {
    /// Returns the token, even if it is expired or revoked.
    pub fn get(&self, token_hash: &TokenHash) -> Option<&Token> {
        self.tokens.get(token_hash).filter(|token| !self.sweeps.has_ended(token))
    }

    /// Returns the token whose public ID is `id`, even if it is expired or revoked.
    pub fn find_by_id(&self, team_id: TeamId, id: &str) -> Option<(&TokenHash, &Token)> {
        let credential_id = u64::from_be_bytes(hex::FromHex::from_hex(id).ok()?);
        let token_hash = self.hashes_by_id.get(&(team_id, credential_id))?;
        Some((token_hash, self.get(token_hash)?))
    }

    /// Returns the tokens of all teams that have `credential_id`, even expired or revoked ones, in order.
    pub fn list_with_id(&self, credential_id: u64) -> impl Iterator<Item = TokenHash> {
        self.ids.get(&credential_id).into_iter().flatten().copied()
    }

    /// Returns whether any token, or a tombstone of `team_id`, has `credential_id`. A caller can choose
    /// its secret, and so find two with one ID.
    pub fn is_id_taken(&self, team_id: TeamId, credential_id: u64) -> bool {
        self.list_with_id(credential_id).next().is_some()
            || self.has_tombstone(team_id, credential_id)
    }

    pub fn list_shared_ids(&self) -> impl Iterator<Item = u64> {
        self.shared_ids.iter().copied()
    }

    /// Returns the team's tokens that are not revoked, in the order of their IDs, above the ID `after`.
    pub fn list_for_team(
        &self,
        team_id: TeamId,
        after: Option<u64>,
    ) -> impl Iterator<Item = (&TokenHash, &Token)> {
        self.list_with_revoked(team_id, after)
            .filter(|(_, token)| !token.is_revoked && !self.sweeps.has_ended(token))
    }

    /// Like [`Self::list_for_team`], with the revoked and the ended tokens, so that each item takes a bounded time.
    pub fn list_with_revoked(
        &self,
        team_id: TeamId,
        after: Option<u64>,
    ) -> impl Iterator<Item = (&TokenHash, &Token)> {
        let start =
            after.map_or(Bound::Included((team_id, 0)), |id| Bound::Excluded((team_id, id)));
        let hashes = self.hashes_by_id.range((start, Bound::Included((team_id, u64::MAX))));
        hashes.map(|(_, hash)| (hash, &self.tokens[hash]))
    }

    /// Returns the tokens that expired before `wall_time_ms`, oldest first.
    pub fn list_expired(&self, wall_time_ms: u64) -> impl Iterator<Item = TokenHash> {
        self.expiries
            .range(..(wall_time_ms, TokenHash::default()))
            .map(|(_, token_hash)| *token_hash)
    }

    pub fn find_login(&self, team_id: TeamId, credential_id: u64) -> Option<&TokenLogin> {
        self.logins.get(&(team_id, credential_id)).map(|login| &**login)
    }

    /// Includes the tokens that have expired, and are not removed yet.
    pub fn count_tokens(&self, team_id: TeamId, kind: TokenKind) -> usize {
        self.counts.get(&(team_id, kind)).copied().unwrap_or(0)
    }

    /// Counts the logins to `team_id` under the name or the subject of `person`, whichever has more.
    pub fn count_person_logins(&self, team_id: TeamId, person: &Person) -> usize {
        let counts =
            list_person_ids(person).filter_map(|id| self.person_counts.get(&(team_id, id)));
        counts.copied().max().unwrap_or(0)
    }

    /// It stays true after the removal of the successor.
    pub fn is_rotated(&self, credential_id: u64) -> bool {
        self.successors.contains_key(&credential_id)
    }

    /// Returns the token that has replaced `credential_id` in a rotation, even if it is revoked.
    pub fn find_successor(&self, credential_id: u64) -> Option<&Token> {
        self.get(self.successors.get(&credential_id)?)
    }

    /// Returns the unrevoked token into which rotations have turned `credential_id`.
    pub fn find_last_successor(&self, credential_id: u64) -> Option<&Token> {
        let find_next = |id| self.find_successor(id);
        let chain =
            std::iter::successors(find_next(credential_id), |it| find_next(it.credential_id));
        // A removed token's secret can be used again, so the chain may have a cycle.
        chain.take(self.successors.size()).find(|token| !token.is_revoked)
    }

    pub fn count_all_logins(&self) -> usize {
        self.total_login_count
    }

    /// Returns how the audit log names `credential_id`, if a token has it.
    pub(super) fn format_actor(&self, credential_id: u64) -> Option<String> {
        Some(self.tokens[&self.list_with_id(credential_id).next()?].format_actor())
    }

    pub(super) fn revoke_role(&mut self, role: TokenRole) {
        let tokens = self.list_sorted().into_iter().filter(|(_, token)| token.role == role);
        Vec::from_iter(tokens.map(|(hash, _)| *hash)).iter().for_each(|hash| self.revoke(hash));
    }

    pub(super) fn remove_team(&mut self, team_id: TeamId, has_version_6: bool) {
        if has_version_6 {
            return self.start_sweep(team_id, None);
        }
        let tokens = self.list_with_revoked(team_id, None);
        Vec::from_iter(tokens.map(|(hash, _)| *hash)).iter().for_each(|hash| self.remove(hash));
    }

    pub(super) fn remove_logins(&mut self, team_id: TeamId, rule_name: &str, has_version_6: bool) {
        self.login_cache.record_rule_deletion(rule_name);
        if has_version_6 {
            return self.start_sweep(team_id, Some(rule_name));
        }
        let has_rule = |id| self.logins.get(id).is_some_and(|login| login.rule_name == rule_name);
        let tokens = self.hashes_by_id.range((team_id, 0)..=(team_id, u64::MAX));
        let token_hashes = Vec::from_iter(tokens.filter(|it| has_rule(it.0)).map(|it| *it.1));
        token_hashes.iter().for_each(|token_hash| self.remove(token_hash));
    }

    pub fn insert(&mut self, token_hash: TokenHash, token: Token) {
        self.remove_indexed(&token_hash);
        self.hashes_by_id.insert_mut((token.team_id, token.credential_id), token_hash);
        // A job may revoke its login when it ends, and that must not grow the state.
        let is_removable = !token.is_revoked || token.has_oidc_login();
        if let Some(expires_at_ms) = token.expires_at_ms.filter(|_| is_removable) {
            self.expiries.insert_mut((expires_at_ms, token_hash));
        }
        if let Some(login) = token.create_recorded_login() {
            self.logins.insert_mut((token.team_id, token.credential_id), login);
        }
        token
            .cache_sequence
            .into_iter()
            .for_each(|it| self.cached_hashes.insert_mut(it, token_hash));
        if token_hash != create_tombstone_hash(token.team_id, token.credential_id) {
            self.update_id(token.credential_id, |hashes| hashes.push(token_hash));
        }
        self.update_counts(&token, |count| count + 1);
        self.tokens.insert_mut(token_hash, token);
    }

    pub(super) fn revoke(&mut self, token_hash: &TokenHash) {
        if let Some(token) = self.get(token_hash).cloned() {
            self.insert(*token_hash, Token { is_revoked: true, cache_sequence: None, ..token });
        }
    }

    pub(super) fn remove(&mut self, token_hash: &TokenHash) {
        if let Some(token) = self.tokens.get(token_hash) {
            self.successors.remove_mut(&token.credential_id);
        }
        self.remove_indexed(token_hash);
    }

    fn remove_indexed(&mut self, token_hash: &TokenHash) {
        if let Some(token) = self.tokens.get(token_hash).cloned() {
            self.hashes_by_id.remove_mut(&(token.team_id, token.credential_id));
            self.logins.remove_mut(&(token.team_id, token.credential_id));
            token.cache_sequence.iter().for_each(|it| _ = self.cached_hashes.remove_mut(it));
            self.update_id(token.credential_id, |hashes| hashes.retain(|it| it != token_hash));
            self.update_counts(&token, |count| count - 1);
            self.expiries.remove_mut(&(token.expires_at_ms.unwrap_or_default(), *token_hash));
            self.tokens.remove_mut(token_hash);
        }
    }

    fn list_sorted(&self) -> Vec<(&TokenHash, &Token)> {
        // The copied prefix saves each comparison two cache misses.
        let mut tokens = Vec::from_iter(self.tokens.iter().map(|it| (it.0.get_prefix(), it)));
        tokens.sort_unstable_by_key(|(prefix, (hash, _))| (*prefix, *hash));
        tokens.into_iter().map(|(_, entry)| entry).collect()
    }

    fn update_id(
        &mut self,
        credential_id: u64,
        update: impl FnOnce(&mut SmallVec<[TokenHash; 1]>),
    ) {
        let mut hashes = self.list_with_id(credential_id).collect();
        update(&mut hashes);
        hashes.sort_unstable();
        match hashes.len() {
            2.. => self.shared_ids.insert_mut(credential_id),
            _ => _ = self.shared_ids.remove_mut(&credential_id),
        }
        match hashes.is_empty() {
            true => _ = self.ids.remove_mut(&credential_id),
            false => self.ids.insert_mut(credential_id, hashes),
        }
    }

    fn update_counts(&mut self, token: &Token, update: fn(usize) -> usize) {
        let (team_id, kind) = (token.team_id, token.get_kind());
        match update(self.count_tokens(team_id, kind)) {
            0 => _ = self.counts.remove_mut(&(team_id, kind)),
            count => self.counts.insert_mut((team_id, kind), count),
        }
        if let TokenKind::JobLogin | TokenKind::RevokedLogin = kind {
            self.total_login_count = update(self.total_login_count);
        }
        let person = token.find_owner().filter(|_| matches!(kind, TokenKind::PersonLogin(_)));
        for key in person.into_iter().flat_map(list_person_ids).map(|id| (team_id, id)) {
            match update(self.person_counts.get(&key).copied().unwrap_or(0)) {
                0 => _ = self.person_counts.remove_mut(&key),
                count => self.person_counts.insert_mut(key, count),
            }
        }
    }
}

/// Two people are the same if they share one of these; see [`Person::is_same_person`].
fn list_person_ids(person: &Person) -> impl Iterator<Item = u128> + use<> {
    [derive_id(&person.name.to_lowercase())].into_iter().chain(person.subject)
}

impl Serialize for Tokens {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { guards, successors, sweeps, is_bootstrap_revoked, .. } = self;
        (Version5Tokens(self.clone()), guards, successors, sweeps, is_bootstrap_revoked)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Tokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (Version5Tokens(tokens), guards, successors, sweeps, is_bootstrap_revoked) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { guards, successors, sweeps, is_bootstrap_revoked, ..tokens })
    }
}

impl Serialize for Version5Tokens {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tokens = self
            .0
            .list_sorted()
            .into_iter()
            .map(|(hash, token)| (hash, token, &token.profile, token.cache_sequence));
        (Vec::from_iter(tokens), &self.0.login_cache).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Version5Tokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (entries, login_cache): (Vec<(_, Token, _, _)>, _) =
            Deserialize::deserialize(deserializer)?;
        let mut tokens = Tokens { login_cache, ..Tokens::default() };
        for (token_hash, token, profile, cache_sequence) in entries {
            tokens.insert(token_hash, Token { profile, cache_sequence, ..token });
        }
        Ok(Self(tokens))
    }
}

impl Serialize for Version4Tokens {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.list_sorted())
    }
}

impl<'de> Deserialize<'de> for Version4Tokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut tokens = Tokens::default();
        for (token_hash, token) in Vec::deserialize(deserializer)? {
            tokens.insert(token_hash, token);
        }
        Ok(Self(tokens))
    }
}

impl LedgerState {
    pub(super) fn create_token(&mut self, creation: TokenCreation) -> Result<(), CheckFailure> {
        let TokenCreation { token_hash, team_id, expires_at_ms, role, login, profile } = creation;
        ensure(self.teams.contains(team_id), CheckFailure::UnknownSubject)?;
        ensure(self.tokens.get(&token_hash).is_none(), CheckFailure::DuplicateSubject)?;
        let token = Token {
            role,
            login: login.map(Arc::new),
            profile: (profile != TokenProfile::default()).then(|| Arc::new(profile)),
            ..Token::new(&token_hash, team_id, self.header.clock.wall_time_ms, expires_at_ms)
        };
        let is_valid = role != TokenRole::Approver || self.is_approver_source(&token);
        ensure(is_valid, CheckFailure::ForbiddenByControls)?;
        self.contexts.remove_credential(token.credential_id);
        self.tokens.sweeps.record_creation(&token);
        self.tokens.insert(token_hash, token);
        Ok(())
    }

    /// Creates the token that replaces `old_id`, and so takes over its votes.
    pub(super) fn create_successor(
        &mut self,
        creation: TokenCreation,
        old_id: Option<u64>,
    ) -> Result<(), CheckFailure> {
        let (old_id, token_hash) =
            (old_id.ok_or(CheckFailure::UnknownSubject)?, creation.token_hash);
        self.create_token(creation)?;
        self.tokens.successors.insert_mut(old_id, token_hash);
        self.controls.approvals.transfer_votes(old_id, token_hash.to_credential_id());
        Ok(())
    }

    /// Returns whether the operator, or a rule for the approvers of its team, has issued `token`.
    fn is_approver_source(&self, token: &Token) -> bool {
        token.login.as_ref().is_some_and(|login| {
            let rule = self.login_rules.get(&login.rule_name).filter(|it| it.admits_approvers());
            login.is_from_operator()
                || rule.is_some_and(|rule| rule.team == self.teams.get(token.team_id).name)
        })
    }

    /// Returns a valid token of an active team.
    ///
    /// The lookup compares SHA-256 hashes, so its timing reveals nothing about any token's text.
    pub fn authenticate(&self, token_hash: &TokenHash) -> Result<&Token, Refusal> {
        let token = self.find_valid_token(token_hash).ok_or(Refusal::Unauthenticated)?;
        self.check_active(token.team_id).map(|()| token)
    }

    /// Returns a valid token, whose team may be suspended.
    pub fn find_valid_token(&self, token_hash: &TokenHash) -> Option<&Token> {
        let is_valid = |token: &&Token| {
            let wall_time_ms = self.get_expiry_time_ms();
            !token.is_revoked
                && !self.tokens.login_cache.is_evicted(token)
                && token.expires_at_ms.is_none_or(|expiry| wall_time_ms < expiry)
        };
        self.tokens.get(token_hash).filter(is_valid)
    }

    pub fn check_active(&self, team_id: TeamId) -> Result<(), Refusal> {
        let team = self.teams.get(team_id);
        if team.suspension.is_some() {
            return Err(Refusal::Forbidden(format!(
                "team {0:?} is suspended; an admin can run `leafsign team resume {0}`",
                team.name
            )));
        }
        Ok(())
    }

    /// Returns a token that may change keys, teams and tokens.
    pub fn authenticate_admin(&self, token_hash: &TokenHash) -> Result<&Token, Refusal> {
        let roles = [TokenRole::Admin, TokenRole::Manager];
        self.authenticate(token_hash)?.check_role(&roles, "change anything")
    }

    /// Returns a token that may read everything.
    pub fn authenticate_auditor(&self, token_hash: &TokenHash) -> Result<&Token, Refusal> {
        match self.authenticate(token_hash)? {
            token if token.team_id == ADMIN_TEAM_ID => Ok(token),
            token => token.check_role(&[], "read this"),
        }
    }

    /// Returns a token that may create and revoke the tokens of `team`.
    pub fn authenticate_maintainer(
        &self,
        token_hash: &TokenHash,
        team: &str,
    ) -> Result<&Token, Refusal> {
        match self.authenticate(token_hash)? {
            token if self.teams.get(token.team_id).name != team => {
                self.authenticate_admin(token_hash)
            }
            token if token.role == TokenRole::Maintainer => Ok(token),
            token if token.team_id == ADMIN_TEAM_ID => self.authenticate_admin(token_hash),
            _ => Err(Refusal::Forbidden(
                "this request needs an admin token, or one of this team with the role maintainer"
                    .into(),
            )),
        }
    }

    pub fn authenticate_signer(&self, token_hash: &TokenHash) -> Result<&Token, Refusal> {
        self.authenticate(token_hash)?
            .check_role(&[TokenRole::Signer, TokenRole::Maintainer, TokenRole::Admin], "sign")
    }

    pub fn find_granted_key(&self, team_id: TeamId, name: &str) -> Result<KeyIndex, Refusal> {
        let key_index = self.find_key(name)?;
        if !self.teams.is_granted(team_id, key_index) {
            let team_name = &self.teams.get(team_id).name;
            return Err(Refusal::Forbidden(format!(
                "team {team_name:?} has no grant for key {name:?}"
            )));
        }
        Ok(key_index)
    }
}
