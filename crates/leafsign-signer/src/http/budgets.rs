//! The limits on what request bodies may hold.

use std::sync::Arc;

use crate::SignerConfig;
use crate::budget::SharedBudget;
use crate::spool::Spool;

/// The HTTP/2 receive window of a connection once a team has allocated it for a long body.
pub(super) const WIDE_WINDOW_BYTES: u32 = 4 << 20;

pub(super) struct BodyBudgets {
    pub max_message_len: u64,
    /// For the bodies and batch replies of accepted tokens, and for those of unknown tokens.
    pub known_memory: SharedBudget,
    pub unknown_memory: SharedBudget,
    /// For the wide receive windows. A connection without one is only slower.
    pub window_memory: SharedBudget,
    pub spool: Arc<Spool>,
}

impl BodyBudgets {
    pub fn new(config: &SignerConfig) -> Self {
        Self {
            max_message_len: config.get_max_message_len(),
            known_memory: SharedBudget::new(256 << 20),
            unknown_memory: SharedBudget::new(32 << 20),
            window_memory: SharedBudget::new(256 << 20),
            spool: Spool::new(config).into(),
        }
    }
}
