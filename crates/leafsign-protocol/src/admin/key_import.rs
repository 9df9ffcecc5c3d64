//! The request to continue a key that another signer has generated (G4).

use std::fmt;

use bytes::Bytes;
use leafsign_lms::{HssPublicKey, KeyParams};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zeroize::Zeroizing;

use super::KeySpec;
use crate::limits::check_name;
use crate::{DeviceProfile, Refusal};

/// A key of another signer. Its one-time keys must derive from the seed as in RFC 8554, Appendix A.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportKeyBody {
    /// One or two levels, top first, such as `h15w8/h10w8`. The hash is that of `public_key`.
    pub params: String,
    /// The top tree's seed in hexadecimal.
    #[schema(value_type = String)]
    pub seed: Zeroizing<String>,
    /// The RFC 8554 HSS public key in hexadecimal.
    pub public_key: String,
    /// No leaf from this index on has signed. With two levels it is rounded up to a whole lower tree,
    /// whose top leaf must be unused.
    pub first_leaf: u64,
    /// Leaves per second; by default the capacity divided by 40,000, and at least 1.
    pub max_rate: Option<u64>,
    /// The device that verifies; it must accept the key's parameters.
    pub profile: Option<DeviceProfile>,
    /// The last leaves, which sign nothing until an admin releases them; the default of a new key.
    pub held_leaves: Option<u64>,
}

/// The secret and the state of an imported key. It crosses only links, and is in no log entry.
#[derive(Clone, Eq, PartialEq, Serialize, Deserialize)]
pub struct KeyImport {
    /// With a 24-byte hash the last 8 bytes are zero.
    pub seed: Zeroizing<[u8; 32]>,
    /// The HSS public key that the seed must yield. It has the top tree's identifier.
    pub public_key: Bytes,
    /// As the caller states it, before any rounding.
    pub first_leaf: u64,
}

impl ImportKeyBody {
    /// Returns the request for the key `name`. No error quotes a field, which a caller can have
    /// swapped with the seed.
    pub fn to_spec(&self, name: &str) -> Result<KeySpec, Refusal> {
        check_name("key", name)?;
        let public_key = hex::decode(&self.public_key)
            .map_err(|_| Refusal::InvalidRequest("public_key is not hexadecimal".into()))?;
        let hash = parse_public_key(&public_key)?.top().params().hash();
        let params = KeyParams::parse(&self.params, hash).map_err(|error| {
            Refusal::InvalidRequest(crate::redact_secrets(&format!("params is invalid: {error}")))
        })?;
        let mut seed = Zeroizing::new([0; 32]);
        hex::decode_to_slice(&*self.seed, &mut seed[..hash.output_len()]).map_err(|_| {
            let digit_count = 2 * hash.output_len();
            Refusal::InvalidRequest(format!(
                "seed is invalid: use {digit_count} hexadecimal digits"
            ))
        })?;
        let import = KeyImport { seed, public_key: public_key.into(), first_leaf: self.first_leaf };
        import.parse_identifier(params)?;
        let Self { max_rate, profile, held_leaves, .. } = *self;
        Ok(KeySpec {
            name: name.into(),
            params,
            max_rate,
            profile,
            held_leaves,
            recovery_leaves: None,
            prebuilt_leaves: None,
            import: Some(Box::new(import)),
        })
    }
}

impl KeyImport {
    /// Returns the top tree's identifier, if the public key has `params`.
    pub fn parse_identifier(&self, params: KeyParams) -> Result<[u8; 16], Refusal> {
        let public_key = parse_public_key(&self.public_key)?;
        let (level_count, top) = (public_key.level_count(), public_key.top().params());
        if (level_count, top) != (params.level_count(), params.top()) {
            return Err(Refusal::InvalidRequest(format!(
                "the public key does not match the private key, whose parameters are {params} ({}): it \
                 has level count {level_count} and the top tree h{}w{} ({})",
                params.hash(),
                top.height(),
                top.w(),
                top.hash()
            )));
        }
        Ok(public_key.top().identifier())
    }
}

impl fmt::Debug for KeyImport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("KeyImport");
        fields.field("first_leaf", &self.first_leaf).finish_non_exhaustive()
    }
}

fn parse_public_key(bytes: &[u8]) -> Result<HssPublicKey<'_>, Refusal> {
    HssPublicKey::parse(bytes)
        .map_err(|_| Refusal::InvalidRequest("public_key is not a raw HSS public key".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_body() -> ImportKeyBody {
        ImportKeyBody {
            params: "h5w8/h10w2".into(),
            seed: "c7".repeat(32).into(),
            public_key: format!("000000020000000500000004{}", "01".repeat(48)),
            first_leaf: 3,
            max_rate: None,
            profile: None,
            held_leaves: None,
        }
    }

    #[test]
    fn omits_the_seed_from_the_debug_text() {
        let spec = create_body().to_spec("key").unwrap();
        assert_eq!(*spec.import.as_ref().unwrap().seed, [199; 32]);
        let text = format!("{spec:?}");
        assert!(text.contains("first_leaf: 3") && !text.contains("199") && !text.contains("c7"));
    }

    #[test]
    fn names_the_invalid_field_without_quoting_the_seed() {
        let (body, seed) = (create_body(), "c7".repeat(32));
        for (body, expected) in [
            (ImportKeyBody { seed: "c7".repeat(24).into(), ..body.clone() }, "64 hexadecimal"),
            (ImportKeyBody { public_key: seed.clone(), ..body.clone() }, "not a raw HSS"),
            (ImportKeyBody { params: seed, ..body.clone() }, "params is invalid"),
            (ImportKeyBody { params: "h5w8/h5w8/h5w8".into(), ..body.clone() }, "level count 3"),
            (ImportKeyBody { params: "h5w8".into(), ..body.clone() }, "has level count 2"),
            (ImportKeyBody { params: "h5w4/h5w8".into(), ..body }, "top tree h5w8"),
        ] {
            let error = body.to_spec("key").unwrap_err().to_string();
            assert!(error.contains(expected) && !error.contains("c7"), "{error}");
        }
    }
}
