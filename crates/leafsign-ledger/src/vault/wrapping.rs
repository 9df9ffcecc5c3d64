//! Wraps and unwraps seeds with a list of key-encryption keys, to which a rotation appends one.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use leafsign_lms::KeyParams;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::KeyEncryptionKey;
use crate::ReplicaError;
use crate::state::{Batch, Decision, Header, KeyIdentity, LedgerState, WrappingKeyId};

pub(super) struct WrappingKey {
    cipher: LessSafeKey,
    fingerprint: [u8; 32],
}

/// The public values of the key that a seed belongs to. The wrapping authenticates them.
pub(crate) type PublicValues<'a> = (KeyParams, &'a [u8]);

impl WrappingKey {
    pub(super) fn new(key_bytes: &[u8; 32], previous: Option<&Self>) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, key_bytes).expect("AES-256 takes 32 bytes");
        let fingerprint = Sha256::new_with_prefix("leafsign key-encryption key")
            .chain_update(previous.map_or(&[][..], |previous| &previous.fingerprint))
            .chain_update(key_bytes);
        Self { cipher: LessSafeKey::new(key), fingerprint: fingerprint.finalize().into() }
    }

    /// The result depends only on the arguments, so every replica can check a leader's.
    pub(super) fn wrap_secret(&self, values: PublicValues<'_>, secret: &[u8]) -> Bytes {
        // The nonce is as unique as the public key.
        let nonce: [u8; NONCE_LEN] =
            *hash_public_key(values.1).last_chunk().expect("a digest has 32 bytes");
        let mut ciphertext = Zeroizing::new(secret.to_vec());
        let tag = (self.cipher)
            .seal_in_place_separate_tag(
                Nonce::assume_unique_for_key(nonce),
                bind_public_values(values),
                &mut ciphertext,
            )
            .expect("48 bytes are within the cipher's limit");
        [&nonce[..], &ciphertext, tag.as_ref()].concat().into()
    }

    fn unwrap_secret(
        &self,
        values: PublicValues<'_>,
        wrapped_seed: &[u8],
    ) -> Option<Zeroizing<Vec<u8>>> {
        let (nonce, ciphertext) = wrapped_seed.split_first_chunk()?;
        let (nonce, aad) = (Nonce::assume_unique_for_key(*nonce), bind_public_values(values));
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
        let secret_len = self.cipher.open_in_place(nonce, aad, &mut buffer).ok()?.len();
        buffer.truncate(secret_len);
        Some(buffer)
    }
}

impl KeyEncryptionKey {
    /// Makes this key and its clones hold `keys`. Returns false, and changes nothing, unless `keys`
    /// start with all that it holds.
    #[must_use]
    pub fn extend_keys(&self, keys: &[[u8; 32]]) -> bool {
        let mut extended: Vec<WrappingKey> = Vec::with_capacity(keys.len());
        keys.iter().for_each(|key| extended.push(WrappingKey::new(key, extended.last())));
        let mut current = self.wrapping_keys.write();
        let last_index = current.len() - 1;
        let is_extension = (extended.get(last_index))
            .is_some_and(|key| key.fingerprint == current[last_index].fingerprint);
        if is_extension {
            *current = extended;
        }
        is_extension
    }

    pub fn get_newest_id(&self) -> WrappingKeyId {
        let keys = self.wrapping_keys.read();
        WrappingKeyId { number: keys.len() as u32, fingerprint: keys[keys.len() - 1].fingerprint }
    }

    /// Returns the fingerprint of the first key, which identifies the cluster's secret permanently.
    pub(crate) fn get_fingerprint(&self) -> [u8; 32] {
        self.wrapping_keys.read()[0].fingerprint
    }

    /// Fails unless this holds every key that may wrap a seed of the state with `header`.
    pub(crate) fn check_header(&self, header: &Header) -> Result<(), ReplicaError> {
        if header.key_fingerprint.is_some_and(|expected| expected != self.get_fingerprint()) {
            return Err(ReplicaError::WrongKeyEncryptionKey);
        }
        header.key_rotation.map_or(Ok(()), |rotation| self.check_id(rotation.target))
    }

    /// Returns `wrapped_seed` under the key `target`.
    pub(crate) fn rewrap_seed(
        &self,
        target: WrappingKeyId,
        values: PublicValues<'_>,
        wrapped_seed: &[u8],
    ) -> Result<Bytes, ReplicaError> {
        self.check_id(target)?;
        let secret = self.unwrap_secret(values, wrapped_seed)?;
        Ok(self.wrapping_keys.read()[target.number as usize - 1].wrap_secret(values, &secret))
    }

    /// Empties each rewrapping in `batch` whose seeds are not those of `state`, so that it fails its
    /// check (D1). The state has no key to check them with, and a wrong one would destroy a signing key.
    pub(crate) fn empty_wrong_rewrappings(
        &self,
        state: &LedgerState,
        batch: &mut Batch,
    ) -> Result<(), ReplicaError> {
        for decision in &mut batch.decisions {
            let Decision::RewrapSeeds(rewrapping) = decision else { continue };
            self.check_id(rewrapping.target)?;
            let is_correct = |(index, seed): (usize, &Bytes)| {
                index < state.keys.len()
                    && (self.rewrap_key(rewrapping.target, &state.keys[index].identity))
                        .is_ok_and(|expected| expected == seed)
            };
            let indexes = rewrapping.first_key_index.0 as usize..;
            if !indexes.zip(&rewrapping.wrapped_seeds).all(is_correct) {
                rewrapping.wrapped_seeds.clear();
            }
        }
        Ok(())
    }

    pub(crate) fn rewrap_key(
        &self,
        target: WrappingKeyId,
        key: &KeyIdentity,
    ) -> Result<Bytes, ReplicaError> {
        self.rewrap_seed(target, (key.params, &key.public_key), &key.wrapped_seed)
    }

    /// Lets a test see what a retired key opens.
    #[cfg(feature = "simulation")]
    pub fn can_unwrap(&self, key: &KeyIdentity) -> bool {
        self.unwrap_top_secret(key).is_ok()
    }

    /// Tries the newest key first. Only the key that wrapped the seed passes the authentication.
    pub(super) fn unwrap_secret(
        &self,
        values: PublicValues<'_>,
        wrapped_seed: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, ReplicaError> {
        let keys = self.wrapping_keys.read();
        let secret = keys.iter().rev().find_map(|key| key.unwrap_secret(values, wrapped_seed));
        secret.ok_or(ReplicaError::WrongKeyEncryptionKey)
    }

    fn check_id(&self, id: WrappingKeyId) -> Result<(), ReplicaError> {
        let keys = self.wrapping_keys.read();
        match (id.number as usize).checked_sub(1).and_then(|index| keys.get(index)) {
            Some(key) if key.fingerprint == id.fingerprint => Ok(()),
            _ => Err(ReplicaError::InvalidConfig(format!(
                "the ledger was rotated to key-encryption key {}, which is not among the {} keys of this \
                 secret, or follows other keys there; use the latest secret, with every key in its \
                 original order",
                id.number,
                keys.len()
            ))),
        }
    }
}

pub(super) fn hash_public_key(public_key: &[u8]) -> [u8; 32] {
    Sha256::new_with_prefix("leafsign key ID").chain_update(public_key).finalize().into()
}

fn bind_public_values((params, public_key): PublicValues<'_>) -> Aad<Vec<u8>> {
    Aad::from([params.to_string().as_bytes(), public_key].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::fixture::{Fixture, KEY};
    use crate::state::{KeyIndex, SeedRewrapping};

    const KEYS: [[u8; 32]; 3] = [[1; 32], [2; 32], [3; 32]];
    const SECRET: [u8; 48] = [9; 48];

    fn wrap_with_first_key(values: PublicValues<'_>) -> Bytes {
        WrappingKey::new(&KEYS[0], None).wrap_secret(values, &SECRET)
    }

    #[test]
    fn only_the_target_key_opens_a_rewrapped_seed() {
        let values = (KeyParams::parse("h5w1", Default::default()).unwrap(), &b"public key"[..]);
        let (original, all) = (wrap_with_first_key(values), KeyEncryptionKey::from_keys(&KEYS));
        let rewrapped = all.rewrap_seed(all.get_newest_id(), values, &original).unwrap();
        for wrapped_seed in [&original, &rewrapped] {
            assert_eq!(*all.unwrap_secret(values, wrapped_seed).unwrap(), SECRET);
        }
        assert!(KeyEncryptionKey::from_keys(&KEYS[..2]).unwrap_secret(values, &rewrapped).is_err());
    }

    #[test]
    fn accepts_only_keys_that_continue_the_loaded_ones() {
        let key = KeyEncryptionKey::from_keys(&KEYS[..2]);
        let [first, second, third] = KEYS;
        for keys in [&[first][..], &[second], &[third, second], &[first, third], &[]] {
            assert!(!key.extend_keys(keys), "{keys:?}");
        }
        assert!(key.clone().extend_keys(&KEYS));
        assert_eq!(key.get_newest_id().number, 3);
    }

    #[test]
    fn state_refuses_a_rewrapping_that_would_destroy_a_seed() {
        let key = KeyEncryptionKey::from_keys(&KEYS);
        let (mut fixture, target) = (Fixture::new("h5w8/h5w8", 100), key.get_newest_id());
        fixture.apply_valid([Decision::RaiseVersion { cluster_version: 5 }]);
        let identity = &mut crate::state::SharedKey::make_mut(&mut fixture.state.keys[0]).identity;
        identity.wrapped_seed = wrap_with_first_key((identity.params, &identity.public_key));
        let (original, correct) =
            (identity.wrapped_seed.clone(), key.rewrap_key(target, identity).unwrap());
        let check_seeds = |fixture: &Fixture, wrapped_seeds: Vec<Bytes>| {
            let rewrapping = SeedRewrapping { target, first_key_index: KeyIndex(0), wrapped_seeds };
            let decisions = vec![Decision::RewrapSeeds(rewrapping.into())];
            let mut batch = Batch { decisions, ..Batch::default() };
            key.empty_wrong_rewrappings(&fixture.state, &mut batch).unwrap();
            batch.decisions
        };
        let mut flipped = correct.to_vec();
        flipped[20] ^= 1;
        for seeds in [
            vec![flipped.into()],
            vec![original.clone()],
            vec![Bytes::new()],
            vec![correct.clone(); 2],
            vec![],
        ] {
            fixture.assert_refused(check_seeds(&fixture, seeds));
            assert_eq!(fixture.state.get_key(KEY).identity.wrapped_seed, original);
        }
        fixture.apply_valid(check_seeds(&fixture, vec![correct.clone()]));
        assert_eq!(fixture.state.get_key(KEY).identity.wrapped_seed, correct);
        // The rotation has finished, so a copy is refused.
        fixture.assert_refused(check_seeds(&fixture, vec![correct]));
    }
}
