//! The encoding of the admin types that have gained fields since wire version 5.
//!
//! While every added field has its default, a value keeps the bytes of wire version 5. So release 0.4.0
//! decodes it, and its signers derive the same operation ID. Any other value starts with a marker that
//! the first field cannot have, and that release fails to decode it. JSON always has every field.
//!
//! To add a field, add it to its struct and to the `added` list below.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::DeviceProfile;
use crate::admin::{KeySpec, KeyStatus, KeyUpdate, TeamStatus, TeamUpdate, TokenStatus};
use crate::login::{Login, LoginRule};

/// The first field of a struct, which has a spare encoding for the marker.
trait FirstField: Sized {
    type Marker: Serialize;
    const MARKER: Self::Marker;

    /// Returns `None` for the marker.
    fn read_field<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Option<Self>, A::Error>;
}

impl FirstField for String {
    type Marker = &'static [u8];
    /// No UTF-8 text has this byte.
    const MARKER: Self::Marker = &[0xff];

    fn read_field<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Option<Self>, A::Error> {
        match read_element::<Vec<u8>, A>(fields)? {
            bytes if bytes == Self::MARKER => Ok(None),
            bytes => Self::from_utf8(bytes).map(Some).map_err(de::Error::custom),
        }
    }
}

impl FirstField for Vec<String> {
    type Marker = &'static [&'static [u8]];
    const MARKER: Self::Marker = &[String::MARKER];

    fn read_field<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Option<Self>, A::Error> {
        match read_element::<Vec<Vec<u8>>, A>(fields)? {
            texts if texts == Self::MARKER => Ok(None),
            texts => {
                let texts = texts.into_iter().map(String::from_utf8);
                texts.collect::<Result<_, _>>().map(Some).map_err(de::Error::custom)
            }
        }
    }
}

impl FirstField for Option<DeviceProfile> {
    type Marker = u8;
    /// An option starts with 0 or 1.
    const MARKER: u8 = 2;

    fn read_field<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Option<Self>, A::Error> {
        match read_element::<u8, A>(fields)? {
            0 => Ok(Some(None)),
            1 => Ok(Some(Some(read_element(fields)?))),
            Self::MARKER => Ok(None),
            tag => Err(de::Error::custom(format!("option has tag {tag}, expected 0, 1 or 2"))),
        }
    }
}

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("a field is missing"))
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

struct LayoutVisitor<T>(PhantomData<T>);

/// Implements both traits for a struct that derives them with `#[serde(remote = "Self")]`.
macro_rules! define_layout {
    ($name:ident { $first:ident: $first_type:ty, $($field:ident),* } added { $($added:ident),* }) => {
        impl $name {
            /// Returns whether a node of wire version 5 cannot decode this value.
            pub fn has_added_fields(&self) -> bool {
                $(!is_default(&self.$added))||*
            }

            /// Resets the fields that a node of wire version 5 does not know.
            pub fn clear_added_fields(&mut self) {
                $(self.$added = Default::default();)*
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return Self::serialize(self, serializer);
                }
                let Self { $first, $($field,)* $($added,)* } = self;
                let mut fields = serializer.serialize_tuple(usize::MAX)?;
                if self.has_added_fields() {
                    fields.serialize_element(&<$first_type>::MARKER)?;
                    $(fields.serialize_element($added)?;)*
                }
                fields.serialize_element($first)?;
                $(fields.serialize_element($field)?;)*
                fields.end()
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                match deserializer.is_human_readable() {
                    true => Self::deserialize(deserializer),
                    false => deserializer.deserialize_tuple(usize::MAX, LayoutVisitor::<Self>(PhantomData)),
                }
            }
        }

        impl<'de> Visitor<'de> for LayoutVisitor<$name> {
            type Value = $name;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(stringify!($name))
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<$name, A::Error> {
                let first = <$first_type>::read_field(&mut fields)?;
                $(let $added = match first {
                    Some(_) => Default::default(),
                    None => read_element(&mut fields)?,
                };)*
                let $first = first.map_or_else(|| read_element(&mut fields), Ok)?;
                $(let $field = read_element(&mut fields)?;)*
                Ok($name { $first, $($field,)* $($added,)* })
            }
        }
    };
}

define_layout!(KeySpec { name: String, params, max_rate, profile, held_leaves } added { recovery_leaves, import, prebuilt_leaves });
define_layout!(KeyUpdate { profile: Option<DeviceProfile>, held_leaves } added {
    max_rate, prebuilt_leaves, reset_prebuilt_leaves, required_approvals, approver_team
});
define_layout!(KeyStatus {
    name: String, params, hash, state, max_rate, burst, capacity, spent, skipped, leased, remaining,
    skipped_by_restore, skipped_by_faulty_tree, reserved, reuse_suspected, public_key, ready,
    built_leaves, tree_waits, recent_leaves_per_hour, exhaustion_forecast_ms, backed_up,
    hour_old_restore_cost, created_at_ms, profile, held_leaves
} added {
    recovery_leaves, skipped_by_import, prebuilt_leaves, prebuilt_leaves_fixed, peak_leaves_per_second,
    required_approvals, approver_team, retires_at_ms, retired
});
define_layout!(TeamUpdate {
    grant_keys: Vec<String>, revoke_keys, rate_limit, leaf_quota, remove_rate_limit, remove_leaf_quota,
    grant_quotas, remove_grant_quotas
} added { grant_claims });
define_layout!(TeamStatus { name: String, keys, suspended, rate_limit, leaf_quota, spent, grant_quotas } added { grant_claims });
define_layout!(TokenStatus { id: String, team, created_at_ms, expires_at_ms, role, login_rule } added { label, owner });
define_layout!(LoginRule { name: String, team, issuer, audience, claims } added { role });
define_layout!(Login { audiences: Vec<String>, claims, team, token_hash } added { role });

#[cfg(test)]
mod tests {
    use leafsign_lms::{HashFamily, KeyParams};

    use super::*;
    use crate::{decode, encode};

    #[test]
    fn encodes_an_update_in_the_old_layout_unless_it_has_an_added_field() {
        for profile in [None, Some(DeviceProfile::Caliptra)] {
            let old = KeyUpdate { profile, held_leaves: Some(5), ..KeyUpdate::default() };
            assert_eq!(encode(&old), encode(&(profile, Some(5u64))));
            let new = KeyUpdate { max_rate: Some(7), ..old.clone() };
            assert!(decode::<(Option<DeviceProfile>, Option<u64>)>(&encode(&new)).is_err());
            let updates = vec![new.clone(), old, new];
            assert_eq!(decode::<Vec<KeyUpdate>>(&encode(&updates)).unwrap(), updates);
        }
    }

    #[test]
    fn encodes_a_login_in_the_old_layout_unless_it_has_a_role() {
        let fields = (vec!["\u{ff}"], crate::Attributes::default(), Some("team"), [7u8; 32]);
        let old: Login = decode(&encode(&fields)).unwrap();
        assert_eq!((encode(&old), old.role), (encode(&fields), None));
        let new = Login { role: Some(crate::admin::TokenRole::Approver), ..old.clone() };
        assert!(decode::<Vec<String>>(&encode(&new)).is_err());
        let logins = vec![new.clone(), old, new];
        assert_eq!(decode::<Vec<Login>>(&encode(&logins)).unwrap(), logins);
    }

    #[test]
    fn encodes_a_spec_in_the_old_layout_unless_it_has_an_added_field() {
        let params = KeyParams::parse("h5w8", HashFamily::Sha256).unwrap();
        let old_bytes = encode(&("\u{ff}", params, Some(3u64), None::<DeviceProfile>, Some(4u64)));
        let old: KeySpec = decode(&old_bytes).unwrap();
        assert_eq!((old.max_rate, old.held_leaves, old.recovery_leaves), (Some(3), Some(4), None));
        assert_eq!(encode(&old), old_bytes);
        let new = KeySpec { recovery_leaves: Some(0), ..old.clone() };
        assert!(decode::<String>(&encode(&new)).is_err());
        let specs = vec![new.clone(), old, new];
        assert_eq!(decode::<Vec<KeySpec>>(&encode(&specs)).unwrap(), specs);
    }
}
