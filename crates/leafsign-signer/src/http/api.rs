//! The state behind the routes.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use super::budgets::BodyBudgets;
use super::id_tokens::IssuerKeys;
use super::refusal_log::RefusalLog;
use crate::SignerConfig;
use crate::engine::Engine;
use crate::metrics::Metrics;

/// What every handler shares.
pub(crate) struct Api {
    pub(super) engine: Arc<Engine>,
    pub(super) metrics: Arc<Metrics>,
    pub(super) budgets: BodyBudgets,
    /// Names of the keys known to have one level, which `format=lms` requires.
    pub(super) one_level_keys: Mutex<HashSet<String>>,
    /// The SHA-256 of the public keys with which a client of release 0.4.0 signs correctly.
    pub(super) old_client_key_digests: Mutex<HashSet<[u8; 32]>>,
    pub(super) issuer_keys: IssuerKeys,
    pub(super) is_draining: AtomicBool,
    pub refusal_log: RefusalLog,
}

impl Api {
    pub fn new(config: &SignerConfig, engine: Arc<Engine>, metrics: Arc<Metrics>) -> Self {
        Self {
            engine,
            metrics,
            budgets: BodyBudgets::new(config),
            one_level_keys: Mutex::default(),
            old_client_key_digests: Mutex::default(),
            issuer_keys: IssuerKeys::new(config.oidc_ca_file.clone()),
            is_draining: AtomicBool::new(false),
            refusal_log: RefusalLog::default(),
        }
    }
}
