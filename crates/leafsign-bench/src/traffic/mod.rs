//! What every load generator sends: uneven [`keys`], the [`requests`] of the CLI in CI, and the
//! [`jobs`] whose logins give those their tokens.

mod jobs;
mod keys;
mod requests;

use std::num::NonZeroU32;

pub use self::jobs::{Job, Jobs, create_claims, create_login_rule, generate_commit};
pub use self::keys::{DEFAULT_SKEW, KeyDistribution, list_teams_of_key};
pub use self::requests::{RequestStyle, find_request_name};

/// The content of the requests, and the origin of their tokens.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TrafficOptions {
    /// The IDs and annotations of the requests
    #[arg(long, value_enum, value_name = "STYLE", default_value = "cli")]
    pub request_style: RequestStyle,
    /// Signatures after which a team logs in again, as a new CI job does
    #[arg(long, value_name = "COUNT", default_value = "100")]
    pub files_per_login: NonZeroU32,
    /// Use one token per team, instead of OIDC logins
    #[arg(long = "static-tokens", conflicts_with = "files_per_login")]
    pub has_static_tokens: bool,
}

impl TrafficOptions {
    /// The shortest records, and no call but those that sign.
    pub const MINIMAL: Self = Self {
        request_style: RequestStyle::Minimal,
        files_per_login: NonZeroU32::MAX,
        has_static_tokens: true,
    };
}
