//! Fair admission: no client can fill the signer's queues or take another client's share.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use foldhash::HashMap;
use leafsign_protocol::admin::TokenRole;
use leafsign_protocol::{TeamId, TokenHash};
use lru::LruCache;

use super::Call;

/// How long after its last use the ledger's acceptance of a token is remembered.
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);
/// Most tokens remembered. Only tokens that the ledger accepted enter the table, and each
/// displaces the one that it accepted longest ago.
const MAX_TOKEN_COUNT: NonZeroUsize = NonZeroUsize::new(65_536).unwrap();
/// The requests that light clients share.
pub(super) const MAX_LIGHT_COUNT: usize = 16;
/// A load balancer's connection carries the unknown tokens of many teams. They form up to this many
/// clients, so that a new token does not queue behind another's burst.
const MAX_GROUP_COUNT: u8 = 4;

/// The unit of fairness. It never decides authorization: the ledger checks every request's token.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Client {
    Team(TeamId),
    /// A token whose team is unknown, or irrelevant.
    Token(TokenHash),
    /// Tokens that the ledger has not accepted recently: their connection, and the index of their group.
    Connection(u64, u8),
    /// In the pool, the requests of all teams that a stall of the ledger has delayed.
    Delayed,
}

/// A bounded resource of which no client may hold more than remains free (Choudhury and Hahne's
/// dynamic threshold). One client gets at most half, and `n` greedy ones leave `1 / (n + 1)` free.
#[derive(Clone, Debug)]
pub struct FairBudget {
    free: u64,
    /// Nothing depends on its order.
    held: HashMap<Client, u64>,
}

impl FairBudget {
    pub fn new(capacity: u64) -> Self {
        Self { free: capacity, held: HashMap::default() }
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
            self.acquire_amount(client, amount);
        }
        has_room
    }

    fn acquire_amount(&mut self, client: Client, amount: u64) {
        self.free -= amount;
        *self.held.entry(client).or_default() += amount;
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
    /// In the order of [`KnownToken::accepted_at`].
    tokens: LruCache<TokenHash, KnownToken>,
    /// Requests with unknown tokens have their own budget, so a flood of them displaces no team.
    known_budget: FairBudget,
    unknown_budget: FairBudget,
    /// The requests in `unknown_budget`, by client and token.
    unknown_counts: BTreeMap<Client, BTreeMap<TokenHash, usize>>,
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
            tokens: LruCache::sparse(MAX_TOKEN_COUNT),
            known_budget: FairBudget::new(capacity),
            unknown_budget: FairBudget::new(capacity),
            unknown_counts: BTreeMap::new(),
            admitted_count: 0,
        }
    }

    /// Returns the client of a token that the ledger accepted recently.
    pub fn find_client(&self, token_hash: &TokenHash) -> Option<Client> {
        let token = self.tokens.peek(token_hash)?;
        Some(token.team_id.map_or(Client::Token(*token_hash), Client::Team))
    }

    pub fn find_role(&self, token_hash: &TokenHash) -> Option<TokenRole> {
        self.tokens.peek(token_hash)?.role
    }

    /// `client` is from [`Self::find_client`].
    pub fn has_room(&self, client: Client) -> bool {
        self.known_budget.has_room(client, 1)
    }

    /// Returns the group of an unknown token that has requests on this connection.
    pub fn find_group(&self, connection_id: u64, token_hash: &TokenHash) -> Option<Client> {
        list_groups(connection_id).find(|group| {
            self.unknown_counts.get(group).is_some_and(|counts| counts.contains_key(token_hash))
        })
    }

    /// An unknown token stays in its group while it has requests. Otherwise it joins the first group
    /// without a burst, or else the one with the shortest.
    pub fn identify_client(&self, connection_id: u64, token_hash: &TokenHash) -> Client {
        let rank_group = |client: &Client| {
            let Some(counts) = self.unknown_counts.get(client) else { return (true, 0) };
            let burst_count = self.unknown_budget.held[client] as usize - counts.len();
            (!counts.contains_key(token_hash), burst_count.saturating_sub(MAX_LIGHT_COUNT))
        };
        let client = self
            .find_client(token_hash)
            .or_else(|| list_groups(connection_id).min_by_key(rank_group));
        client.expect("MAX_GROUP_COUNT is positive")
    }

    pub fn try_admit(&mut self, call: &Call) -> bool {
        let is_admitted = match call.client {
            Client::Connection(connection_id, _) => {
                self.try_admit_unknown_token(connection_id, call)
            }
            client => self.known_budget.try_acquire(client, 1),
        };
        self.admitted_count += usize::from(is_admitted);
        is_admitted
    }

    pub fn release(&mut self, call: &Call) {
        self.admitted_count -= 1;
        if !matches!(call.client, Client::Connection(..)) {
            return self.known_budget.release(call.client, 1);
        }
        self.unknown_budget.release(call.client, 1);
        let counts = self.unknown_counts.get_mut(&call.client).expect("call was admitted");
        let count = counts.get_mut(&call.token_hash).expect("call was admitted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&call.token_hash);
        }
        if counts.is_empty() {
            self.unknown_counts.remove(&call.client);
        }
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
        } else {
            self.tokens.put(hash, KnownToken { team_id, role, accepted_at: now });
        }
    }

    pub fn forget_token(&mut self, token_hash: &TokenHash) {
        self.tokens.pop(token_hash);
    }

    pub fn expire_tokens(&mut self, now: Duration) {
        while self.tokens.peek_lru().is_some_and(|(_, it)| now >= it.accepted_at + TOKEN_LIFETIME) {
            self.tokens.pop_lru();
        }
    }

    /// Each of a connection's `n` tokens may hold `1 / n` of what remains free. So the bursts of `n`
    /// tokens, one after the other, leave `1 / (n + 1)` of the budget for the next token.
    fn try_admit_unknown_token(&mut self, connection_id: u64, call: &Call) -> bool {
        let counts = self.unknown_counts.get(&call.client);
        let held_count =
            counts.and_then(|counts| counts.get(&call.token_hash).copied()).unwrap_or(0);
        let groups =
            list_groups(connection_id).filter_map(|client| self.unknown_counts.get(&client));
        let token_count = groups.map(BTreeMap::len).sum::<usize>() + usize::from(held_count == 0);
        let has_room = (((held_count + 1) * token_count) as u64) < self.unknown_budget.free;
        if has_room {
            self.unknown_budget.acquire_amount(call.client, 1);
            let counts = self.unknown_counts.entry(call.client).or_default();
            counts.insert(call.token_hash, held_count + 1);
        }
        has_room
    }
}

fn list_groups(connection_id: u64) -> impl Iterator<Item = Client> {
    (0..MAX_GROUP_COUNT).map(move |group_index| Client::Connection(connection_id, group_index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remembers_a_new_token_and_a_used_one_in_a_full_table() {
        let mut admission = Admission::new(8);
        let create_hash = |number: usize| TokenHash::from_token(&number.to_string());
        for number in (0..MAX_TOKEN_COUNT.get()).chain([0, MAX_TOKEN_COUNT.get()]) {
            admission.remember_token(Duration::ZERO, create_hash(number), Some(TeamId(1)), None);
        }
        let is_known = |number| admission.find_client(&create_hash(number)).is_some();
        assert_eq!([0, 1, 2, MAX_TOKEN_COUNT.get()].map(is_known), [true, false, true, true]);
    }
}
