//! Fair admission: no client can fill the signer's queues or take another client's share.

use std::collections::BTreeMap;
use std::time::Duration;

use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::{TeamId, TokenHash};

/// How long after its last use the ledger's acceptance of a token is remembered.
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);
/// Most tokens remembered. Only tokens that the ledger accepted enter the table.
const MAX_TOKEN_COUNT: usize = 65_536;

/// The unit of fairness. It never decides authorization: the ledger checks every request's token.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Client {
    Team(TeamId),
    /// A token that the ledger accepted, without naming its team, as release 0.3.0 does.
    Token(TokenHash),
    /// The connection of a token that the ledger has not accepted recently.
    Connection(u64),
}

/// A bounded resource of which no client may hold more than remains free (Choudhury and Hahne's
/// dynamic threshold). One client gets at most half, and `n` greedy ones leave `1 / (n + 1)` free.
#[derive(Clone, Debug)]
pub struct FairBudget {
    free: u64,
    held: BTreeMap<Client, u64>,
}

impl FairBudget {
    pub fn new(capacity: u64) -> Self {
        Self { free: capacity, held: BTreeMap::new() }
    }

    /// Returns whether `client` could take `amount`.
    pub fn has_room(&self, client: Client, amount: u64) -> bool {
        let held = self.held.get(&client).copied().unwrap_or(0);
        self.free.checked_sub(amount).is_some_and(|free| held + amount <= free)
    }

    /// Takes `amount` for `client`, or returns false and takes nothing.
    pub fn try_acquire(&mut self, client: Client, amount: u64) -> bool {
        let has_room = self.has_room(client, amount);
        if has_room && amount > 0 {
            self.free -= amount;
            *self.held.entry(client).or_default() += amount;
        }
        has_room
    }

    /// Returns `amount`, which `client` acquired earlier.
    pub fn release(&mut self, client: Client, amount: u64) {
        if amount == 0 {
            return;
        }
        let held = self.held.get_mut(&client).expect("client holds the amount that it releases");
        *held -= amount;
        if *held == 0 {
            self.held.remove(&client);
        }
        self.free += amount;
    }
}

#[derive(Clone, Debug)]
pub(super) struct Admission {
    tokens: BTreeMap<TokenHash, KnownToken>,
    /// Requests with unknown tokens have their own budget, so a flood of them displaces no team.
    known_budget: FairBudget,
    unknown_budget: FairBudget,
    admitted_count: usize,
}

#[derive(Clone, Copy, Debug)]
struct KnownToken {
    team_id: Option<TeamId>,
    role: Option<TokenRole>,
    accepted_at: Duration,
}

impl Admission {
    pub fn new(capacity: u64) -> Self {
        Self {
            tokens: BTreeMap::new(),
            known_budget: FairBudget::new(capacity),
            unknown_budget: FairBudget::new(capacity),
            admitted_count: 0,
        }
    }

    /// Returns the client of a token that the ledger accepted recently.
    pub fn find_client(&self, token_hash: &TokenHash) -> Option<Client> {
        let token = self.tokens.get(token_hash)?;
        Some(token.team_id.map_or(Client::Token(*token_hash), Client::Team))
    }

    pub fn find_role(&self, token_hash: &TokenHash) -> Option<TokenRole> {
        self.tokens.get(token_hash)?.role
    }

    /// `client` is from [`Self::find_client`].
    pub fn has_room(&self, client: Client) -> bool {
        self.known_budget.has_room(client, 1)
    }

    pub fn try_admit(&mut self, client: Client) -> bool {
        let is_admitted = self.get_budget(client).try_acquire(client, 1);
        self.admitted_count += usize::from(is_admitted);
        is_admitted
    }

    pub fn release(&mut self, client: Client) {
        self.get_budget(client).release(client, 1);
        self.admitted_count -= 1;
    }

    /// Returns the number of admitted requests that are not finished.
    pub fn get_admitted_count(&self) -> usize {
        self.admitted_count
    }

    /// Returns whether `client` has one such request, or at most an equal share of `total_count`.
    pub fn is_within_share(&self, client: Client, total_count: usize) -> bool {
        let (known, unknown) = (&self.known_budget.held, &self.unknown_budget.held);
        let count = known.get(&client).or(unknown.get(&client)).map_or(0, |&count| count as usize);
        count <= 1 || count * (known.len() + unknown.len()) <= total_count
    }

    pub fn remember_token(
        &mut self,
        now: Duration,
        hash: TokenHash,
        team_id: Option<TeamId>,
        role: Option<TokenRole>,
    ) {
        if let Some(token) = self.tokens.get_mut(&hash) {
            let (team_id, role) = (team_id.or(token.team_id), role.or(token.role));
            *token = KnownToken { team_id, role, accepted_at: now };
        } else if self.tokens.len() < MAX_TOKEN_COUNT {
            self.tokens.insert(hash, KnownToken { team_id, role, accepted_at: now });
        }
    }

    pub fn forget_token(&mut self, token_hash: &TokenHash) {
        self.tokens.remove(token_hash);
    }

    pub fn expire_tokens(&mut self, now: Duration) {
        self.tokens.retain(|_, token| now < token.accepted_at + TOKEN_LIFETIME);
    }

    fn get_budget(&mut self, client: Client) -> &mut FairBudget {
        match client {
            Client::Connection(_) => &mut self.unknown_budget,
            Client::Team(_) | Client::Token(_) => &mut self.known_budget,
        }
    }
}
