//! What a replica reports about its key-encryption keys.

use serde::{Deserialize, Serialize};

/// Keys are numbered from 1, in the order of their lines in the secret.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct KeyEncryptionStatus {
    /// The keys that the process has loaded.
    pub key_count: u32,
    /// Identifies those keys, and reveals nothing about them.
    pub fingerprint: [u8; 32],
    /// The key that wraps every seed of the applied state. `None` during a rotation.
    pub wrapping_key_number: Option<u32>,
    /// Whether the checkpoint and the log on its disk are known to hold no seed under an earlier key.
    pub is_disk_erased: bool,
    /// Whether it kept `damaged-*` files when it erased its log. They may hold such seeds.
    pub has_quarantined_files: bool,
}

impl KeyEncryptionStatus {
    /// Returns whether only the newest loaded key opens the seeds on the replica's disk.
    pub fn is_rotated(&self) -> bool {
        self.wrapping_key_number == Some(self.key_count) && self.is_disk_erased
    }
}
