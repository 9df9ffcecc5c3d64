//! Key, team and token requests. The status types are also the JSON of the HTTP API.

pub mod approvals;
pub mod key_import;
mod layouts;

use std::collections::BTreeMap;

use leafsign_lms::KeyParams;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::approvals::{ApprovalId, ApprovalSpec, ApprovalState, ApprovalStatus};
use self::key_import::KeyImport;
use crate::audit::{AuditPage, AuditQuery};
use crate::login::{ClaimPatterns, Login, LoginRule};
use crate::people::IdentityProvider;
pub use crate::people::TokenRole;
use crate::{Appended, DeviceProfile, Refusal, TokenHash};

/// The waiting period of a retirement that names none.
pub const DEFAULT_RETIREMENT_SECONDS: u64 = 30 * 86_400;
pub const MAX_RETIREMENT_SECONDS: u64 = 3650 * 86_400;

/// Every request other than signing. Reads go through the log too, so they are linearizable.
///
/// Any token may send `GetKey`, `ListKeys` and `SearchAudit`, and sees its own team's keys and
/// records. The other requests need a [`TokenRole`] that allows them.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Answered with `Key` once the trees are built, which takes minutes for a height of 25.
    /// The key can sign once [`KeyStatus::ready`] is set.
    CreateKey(KeySpec),
    GetKey {
        name: String,
    },
    ListKeys {
        after: Option<String>,
        limit: u32,
    },
    SetKeyFrozen {
        name: String,
        is_frozen: bool,
    },
    CreateTeam(TeamSpec),
    GetTeam {
        name: String,
    },
    /// Without a `page`, which release 0.2.0 ignores, the reply has the whole list.
    ListTeams {
        page: Appended<Option<PageRequest>>,
    },
    UpdateTeam {
        name: String,
        update: TeamUpdate,
    },
    /// Answered with `Teams`. Without a `name`, applies to every team but `admin`, and the reply is
    /// their first page.
    SetTeamSuspended {
        name: Option<String>,
        is_suspended: bool,
    },
    /// The signer generates the token; the ledger sees only its hash.
    CreateToken {
        team: String,
        token_hash: TokenHash,
        expires_in_seconds: Option<u64>,
        role: Option<TokenRole>,
    },
    ListTokens {
        team: String,
        page: Appended<Option<PageRequest>>,
    },
    /// Answered with the revoked `Token`.
    RevokeToken {
        team: String,
        id: String,
    },
    SearchAudit(AuditQuery),
    UpdateKey {
        name: String,
        update: KeyUpdate,
    },
    /// Answered with `LoginRules`: this one. Creating an identical rule again succeeds.
    CreateLoginRule(LoginRule),
    ListLoginRules,
    /// Answered with empty `LoginRules`. It also removes the tokens that the rule has issued.
    DeleteLoginRule {
        name: String,
    },
    /// Needs no token. Answered with empty `LoginRules` if a rule names `issuer`, and otherwise
    /// refused as unauthenticated.
    CheckIssuer {
        issuer: String,
    },
    /// Needs no token: the ledger trusts the signer's verification. Answered with `Token`.
    LogIn(Login),
    /// `CreateToken` with a label. Since cluster version 5, like all requests below.
    CreateLabeledToken {
        team: String,
        token_hash: TokenHash,
        expires_in_seconds: Option<u64>,
        role: Option<TokenRole>,
        label: String,
    },
    /// Answered with `Token`, like the next two.
    GetOwnToken,
    RotateOwnToken {
        token_hash: TokenHash,
    },
    RevokeOwnToken,
    /// Needs no token.
    ListIdentityProviders,
    /// Answered with `Approval`, like the next three.
    RequestApproval(ApprovalSpec),
    GetApproval(ApprovalId),
    Approve(ApprovalId),
    Reject(ApprovalId),
    ListApprovals {
        state: Option<ApprovalState>,
        page: PageRequest,
    },
    /// Answered with `Key`, like the next one.
    RetireKey {
        name: String,
        after_seconds: u64,
    },
    CancelRetirement {
        name: String,
    },
    /// Answered with empty `Teams`.
    DeleteTeam {
        name: String,
    },
    /// Caches the caller's evicted token again. Answered with `Token`.
    ResumeLogin {
        ticket: Vec<u8>,
    },
}

impl AdminRequest {
    /// Returns the cluster version from which every replica decodes this request.
    pub fn get_min_cluster_version(&self) -> u32 {
        match self {
            Self::CreateKey(KeySpec { profile: Some(profile), .. })
            | Self::UpdateKey { update: KeyUpdate { profile: Some(profile), .. }, .. }
                if profile.needs_version_5() =>
            {
                5
            }
            Self::CreateKey(spec) if spec.has_added_fields() => 5,
            Self::UpdateKey { update, .. } if update.has_added_fields() => 5,
            Self::UpdateTeam { update, .. } if update.has_added_fields() => 5,
            Self::CreateLoginRule(rule) if rule.has_added_fields() => 5,
            Self::LogIn(login) if login.has_added_fields() => 5,
            Self::CreateToken { role: Some(role), .. } if role.needs_version_5() => 5,
            Self::CreateLabeledToken { .. }
            | Self::GetOwnToken
            | Self::RotateOwnToken { .. }
            | Self::RevokeOwnToken
            | Self::ListIdentityProviders
            | Self::RequestApproval(_)
            | Self::GetApproval(_)
            | Self::Approve(_)
            | Self::Reject(_)
            | Self::ListApprovals { .. }
            | Self::RetireKey { .. }
            | Self::CancelRetirement { .. }
            | Self::ResumeLogin { .. }
            | Self::DeleteTeam { .. } => 5,
            _ => 0,
        }
    }

    /// Returns whether it only adds a token, for a caller that has no valid one.
    pub fn is_login(&self) -> bool {
        matches!(self, Self::LogIn(_) | Self::ResumeLogin { .. })
    }

    /// Returns the token that the caller's token creates by this request.
    pub fn find_created_token(&self) -> Option<TokenHash> {
        match self {
            Self::CreateToken { token_hash, .. }
            | Self::CreateLabeledToken { token_hash, .. }
            | Self::RotateOwnToken { token_hash } => Some(*token_hash),
            _ => None,
        }
    }

    /// Returns whether a token without the role admin or manager may make this change.
    pub fn is_self_service(&self) -> bool {
        self.find_created_token().is_some()
            || matches!(
                self,
                Self::RevokeToken { .. }
                    | Self::RevokeOwnToken
                    | Self::RequestApproval(_)
                    | Self::Approve(_)
                    | Self::Reject(_)
            )
    }

    /// Returns whether the leader decides it. A key's creation first passes a barrier, like a read.
    pub fn is_change(&self) -> bool {
        match self {
            Self::SetKeyFrozen { .. }
            | Self::UpdateKey { .. }
            | Self::CreateLoginRule(_)
            | Self::DeleteLoginRule { .. }
            | Self::LogIn(_)
            | Self::CreateTeam(_)
            | Self::UpdateTeam { .. }
            | Self::SetTeamSuspended { .. }
            | Self::CreateToken { .. }
            | Self::RevokeToken { .. }
            | Self::CreateLabeledToken { .. }
            | Self::RotateOwnToken { .. }
            | Self::RevokeOwnToken
            | Self::RequestApproval(_)
            | Self::Approve(_)
            | Self::Reject(_)
            | Self::RetireKey { .. }
            | Self::CancelRetirement { .. }
            | Self::ResumeLogin { .. }
            | Self::DeleteTeam { .. } => true,
            Self::CreateKey(_)
            | Self::GetKey { .. }
            | Self::ListKeys { .. }
            | Self::GetTeam { .. }
            | Self::ListTeams { .. }
            | Self::ListLoginRules
            | Self::CheckIssuer { .. }
            | Self::ListTokens { .. }
            | Self::GetOwnToken
            | Self::ListIdentityProviders
            | Self::GetApproval(_)
            | Self::ListApprovals { .. }
            | Self::SearchAudit(_) => false,
        }
    }
}

/// The result of an [`AdminRequest`].
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    Key(Box<KeyStatus>),
    Keys(KeyPage),
    Team(TeamStatus),
    Teams(Page<TeamStatus>),
    Token(TokenStatus),
    Tokens(Page<TokenStatus>),
    Audit(AuditPage),
    LoginRules(Vec<LoginRule>),
    /// Only a signer's core creates it, while the ledger is sealed.
    PublicKey(PublicKeyInfo),
    IdentityProviders(Vec<IdentityProvider>),
    Approval(Box<ApprovalStatus>),
    Approvals(Page<ApprovalStatus>),
    /// Answers a login that the ledger only caches. Its token must carry `ticket`.
    CachedLogin {
        status: TokenStatus,
        ticket: Vec<u8>,
    },
}

/// The part of a [`KeyStatus`] that never changes, and so needs no commit.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct PublicKeyInfo {
    /// The raw HSS public key.
    pub public_key: Vec<u8>,
    pub profile: Option<DeviceProfile>,
}

impl AdminReply {
    /// Removes what a signer of wire version 5 cannot decode. Refuses the status of a single key whose
    /// profile it lacks, since a client would then sign in the wrong format.
    pub fn convert_to_wire_version_5(mut self) -> Result<Self, Refusal> {
        let convert_token = |token: &mut TokenStatus| {
            token.clear_added_fields();
            token.role = token.role.convert_to_wire_version_5();
        };
        match &mut self {
            Self::Token(token) => convert_token(token),
            Self::Tokens(page) if page.items.iter().any(|it| it.role.needs_version_5()) => {
                let cause = "this signer's release cannot list the tokens of maintainers and approvers; \
                             upgrade the signer";
                return Err(Refusal::InvalidRequest(cause.into()));
            }
            Self::Tokens(page) => page.items.iter_mut().for_each(convert_token),
            Self::CachedLogin { .. } => {
                let cause =
                    "the team has reached this signer's limit of logins; upgrade the signer";
                return Err(Refusal::Forbidden(cause.into()));
            }
            Self::Team(team) => team.clear_added_fields(),
            Self::Teams(page) => page.items.iter_mut().for_each(TeamStatus::clear_added_fields),
            Self::LoginRules(rules) if rules.iter().any(LoginRule::has_added_fields) => {
                let cause = "this signer's release cannot list the login rules of people; upgrade the signer";
                return Err(Refusal::InvalidRequest(cause.into()));
            }
            _ => {}
        }
        let (keys, is_single_key) = match &mut self {
            Self::Key(status) => (std::slice::from_mut(&mut **status), true),
            Self::Keys(page) => (&mut page.keys[..], false),
            Self::Audit(AuditPage { gap: Some(gap), .. }) => {
                return Err(Refusal::InvalidRequest(format!(
                    "this signer's release cannot report the loss of {gap}; upgrade the signer"
                )));
            }
            Self::Audit(page) => {
                page.history = None;
                return Ok(self);
            }
            _ => return Ok(self),
        };
        for key in keys {
            key.clear_added_fields();
            if let Some(profile) = key.profile.take_if(|profile| profile.needs_version_5())
                && is_single_key
            {
                return Err(Refusal::InvalidRequest(format!(
                    "key {:?} has the profile {}, which this signer's release lacks; upgrade the signer",
                    key.name,
                    profile.as_str()
                )));
            }
        }
        Ok(self)
    }
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct PageRequest {
    /// [`Page::next`] of the previous page.
    pub after: Option<String>,
    pub limit: u32,
}

/// Teams in name order, or tokens in the order of their IDs.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// `None` on the last page.
    pub next: Appended<Option<String>>,
}

/// The properties of a new key.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct KeySpec {
    pub name: String,
    pub params: KeyParams,
    pub max_rate: Option<u64>,
    pub profile: Option<DeviceProfile>,
    pub held_leaves: Option<u64>,
    pub recovery_leaves: Option<u64>,
    pub prebuilt_leaves: Option<u64>,
    /// Without it the ledger generates the seed.
    pub import: Option<Box<KeyImport>>,
}

/// Changes to a key; absent fields stay as they are.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct KeyUpdate {
    /// The device that verifies; it must accept the key's parameters.
    pub profile: Option<DeviceProfile>,
    /// The last leaves, which sign nothing; 0 releases them all.
    pub held_leaves: Option<u64>,
    /// Leaves per second. It also sets the `burst`.
    // Release 0.4.0 refuses an unknown field, even if it is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_rate: Option<u64>,
    /// How many unspent leaves to keep built, such as for a campaign.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prebuilt_leaves: Option<u64>,
    /// Whether `prebuilt_leaves` follows the key's busiest recent day again.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reset_prebuilt_leaves: bool,
    /// How many people must approve each signature, up to 16. A lower value needs their approval too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub required_approvals: Option<u32>,
    /// The team whose tokens with the role `approver` approve; `admin` by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub approver_team: Option<String>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeyState {
    Active,
    Frozen,
    Exhausted,
}

/// A key and its leaf counters: `capacity = spent + skipped + leased + remaining`.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct KeyStatus {
    pub name: String,
    /// Levels, top first, such as `h15w8/h15w8`.
    pub params: String,
    pub hash: String,
    pub state: KeyState,
    /// Leaves per second.
    pub max_rate: u64,
    /// Leaves that the key can spend at once after an idle period.
    pub burst: u64,
    pub capacity: u64,
    pub spent: u64,
    pub skipped: u64,
    pub leased: u64,
    pub remaining: u64,
    /// The part of `skipped` that restores and upgrades passed over.
    pub skipped_by_restore: u64,
    /// The part of `skipped` that a faulty signer built wrongly.
    pub skipped_by_faulty_tree: u64,
    /// Unspent leaves below the ceiling in the reservation stores, which a restore would skip.
    #[serde(default)]
    pub reserved: u64,
    /// Whether two histories of the ledger may have used one of its leaves.
    #[serde(default)]
    pub reuse_suspected: bool,
    /// The RFC 8554 HSS public key in hexadecimal.
    pub public_key: String,
    /// Whether no request would have to wait for a tree.
    pub ready: bool,
    /// Unspent leaves in trees that are already built.
    pub built_leaves: u64,
    /// How often a request had to wait because the next tree was not built yet.
    pub tree_waits: u64,
    /// Leaves spent per hour, averaged over the last minutes.
    pub recent_leaves_per_hour: u64,
    /// Unix time in milliseconds at which the recent rate exhausts the key.
    pub exhaustion_forecast_ms: Option<u64>,
    /// Whether a finished backup holds this key.
    pub backed_up: bool,
    /// Unspent leaves that a restore would skip, from a backup of any age, with intact stores.
    pub hour_old_restore_cost: u64,
    /// Unix time in milliseconds.
    pub created_at_ms: u64,
    #[serde(default)]
    pub profile: Option<DeviceProfile>,
    /// New requests are refused once `leased + remaining` has fallen to this.
    #[serde(default)]
    pub held_leaves: u64,
    /// The part of `leased` that is set aside for later generations.
    #[serde(default)]
    pub recovery_leaves: u64,
    /// The part of `skipped` that precedes the first leaf of an imported key.
    #[serde(default)]
    pub skipped_by_import: u64,
    /// How many unspent leaves idle signers keep built: an admin's setting, or else the count of the
    /// busiest of the last 35 days, as far as the cluster's budget allows.
    #[serde(default)]
    pub prebuilt_leaves: u64,
    /// Whether an admin has set `prebuilt_leaves`.
    #[serde(default)]
    pub prebuilt_leaves_fixed: bool,
    /// Leaves spent in the busiest second of the last 35 days.
    #[serde(default)]
    pub peak_leaves_per_second: u64,
    /// How many people must approve each signature.
    #[serde(default = "get_unknown_count", skip_serializing_if = "is_unknown_count")]
    #[schema(default = 0)]
    pub required_approvals: u32,
    /// The team of those people. After a restore it can be null, and then only the approvers that
    /// the operator issues count.
    #[serde(default)]
    pub approver_team: Option<String>,
    /// The earliest Unix time in milliseconds at which a scheduled retirement becomes final.
    #[serde(default)]
    pub retires_at_ms: Option<u64>,
    /// Whether the key is frozen for good. It still answers retries.
    #[serde(default)]
    pub retired: bool,
}

/// A signer of release 0.4.0 omits `required_approvals`, and 0 would deny them.
fn get_unknown_count() -> u32 {
    u32::MAX
}

fn is_unknown_count(count: &u32) -> bool {
    *count == get_unknown_count()
}

impl KeyStatus {
    /// The fields that a signer of release 0.4.0 omits.
    pub const ADDED_FIELD_NAMES: [&str; 9] = [
        "recovery_leaves",
        "skipped_by_import",
        "prebuilt_leaves",
        "prebuilt_leaves_fixed",
        "peak_leaves_per_second",
        "required_approvals",
        "approver_team",
        "retires_at_ms",
        "retired",
    ];

    /// Returns false if the values of [`Self::ADDED_FIELD_NAMES`] are unknown.
    pub fn is_complete(&self) -> bool {
        !is_unknown_count(&self.required_approvals)
    }

    /// Returns how many new messages the key can sign without a release or a new generation.
    pub fn count_usable_leaves(&self) -> u64 {
        let unusable_count = self.recovery_leaves + self.held_leaves;
        if self.retired { 0 } else { (self.leased + self.remaining).saturating_sub(unusable_count) }
    }
}

/// Keys in name order.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyPage {
    pub keys: Vec<KeyStatus>,
    /// The `after` parameter for the next page; null on the last page.
    pub next: Option<String>,
}

/// A new team.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TeamSpec {
    pub name: String,
    /// Names of the keys that the team may sign with.
    #[serde(default)]
    pub keys: Vec<String>,
    /// New leaves per second, across the cluster.
    pub rate_limit: Option<u64>,
    /// Leaves that the team may spend in total.
    pub leaf_quota: Option<u64>,
    /// By key name, the leaves of that key that the team may spend.
    #[serde(default)]
    #[serde(deserialize_with = "serde_with::rust::maps_duplicate_key_is_error::deserialize")]
    pub grant_quotas: BTreeMap<String, u64>,
}

/// Changes to a team; absent fields stay as they are.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct TeamUpdate {
    pub grant_keys: Vec<String>,
    pub revoke_keys: Vec<String>,
    pub rate_limit: Option<u64>,
    pub leaf_quota: Option<u64>,
    pub remove_rate_limit: bool,
    pub remove_leaf_quota: bool,
    /// By key name, the leaves of that key that the team may spend, counted from when the grant
    /// got a quota.
    #[serde(deserialize_with = "serde_with::rust::maps_duplicate_key_is_error::deserialize")]
    pub grant_quotas: BTreeMap<String, u64>,
    /// Names of keys.
    pub remove_grant_quotas: Vec<String>,
    /// By key name, the claims that a token's login needs to sign with that key. A value that ends
    /// in `*` is a prefix. They replace the key's earlier ones, so `{}` removes those.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(deserialize_with = "serde_with::rust::maps_duplicate_key_is_error::deserialize")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, String>>)]
    pub grant_claims: BTreeMap<String, ClaimPatterns>,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct TeamStatus {
    pub name: String,
    /// Granted keys; empty for `admin`, which may use every key.
    pub keys: Vec<String>,
    pub suspended: bool,
    pub rate_limit: Option<u64>,
    pub leaf_quota: Option<u64>,
    pub spent: u64,
    /// By key name.
    #[serde(default)]
    pub grant_quotas: BTreeMap<String, GrantQuota>,
    /// By key name, the claims that a token's login needs to sign with that key.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, String>>)]
    pub grant_claims: BTreeMap<String, ClaimPatterns>,
}

/// The leaves of one key that one team may spend.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantQuota {
    pub leaf_quota: u64,
    /// Since the grant got a quota.
    pub spent: u64,
}

/// A token without its secret. Times are Unix milliseconds.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct TokenStatus {
    pub id: String,
    pub team: String,
    pub created_at_ms: u64,
    pub expires_at_ms: Option<u64>,
    #[serde(default)]
    pub role: TokenRole,
    /// The rule by which an OIDC login created it.
    #[serde(default)]
    pub login_rule: Option<String>,
    #[serde(default)]
    pub label: Option<String>,
    /// The person who has logged in, or who owns the token that has created this one.
    #[serde(default)]
    pub owner: Option<String>,
}
