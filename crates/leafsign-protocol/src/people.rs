//! People: the roles and the owners of tokens, and the providers at which they log in.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::operation::derive_id;
use crate::{Attributes, Refusal, redact_secrets};

/// Most bytes of a person's name and of a token's label.
pub const MAX_DISPLAY_NAME_LEN: usize = 128;
/// The claim under which a binding's audit record names the owner of its token.
pub const PERSON_CLAIM: &str = "person";

/// What a token may do. Only the team `admin` has `admin`, `manager` and `auditor`, and only the
/// other teams have `signer` and `maintainer`.
#[derive(
    Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum TokenRole {
    /// Signs with its team's keys, and reads those keys and its team's audit records.
    #[default]
    Signer,
    /// Reads and changes everything, and signs with every key.
    Admin,
    /// Reads and changes everything, but cannot sign or create a token with the role `admin`.
    Manager,
    /// Reads everything.
    Auditor,
    /// A signer that also lists, creates and revokes its team's tokens.
    Maintainer,
    /// A person who approves for the keys whose `approver_team` is the token's team, and reads those
    /// keys. In the team `admin` it reads everything. It cannot sign.
    Approver,
}

impl TokenRole {
    pub fn needs_version_5(self) -> bool {
        self != self.convert_to_wire_version_5()
    }

    /// Returns the most similar role that release 0.4.0 has.
    pub fn convert_to_wire_version_5(self) -> Self {
        match self {
            Self::Maintainer => Self::Signer,
            Self::Approver => Self::Auditor,
            role => role,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Signer => "signer",
            Self::Admin => "admin",
            Self::Manager => "manager",
            Self::Auditor => "auditor",
            Self::Maintainer => "maintainer",
            Self::Approver => "approver",
        }
    }
}

/// The owner of a token.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Person {
    pub name: String,
    /// A hash of `iss` and `sub`. It is `None` if the operator has named the person.
    pub subject: Option<u128>,
}

/// Where the people whom a login rule admits log in.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize, ToSchema)]
pub struct IdentityProvider {
    pub issuer: String,
    /// The rule's `audience`.
    pub client_id: String,
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdentityProviderList {
    pub providers: Vec<IdentityProvider>,
}

#[derive(Clone, Default, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RotateTokenBody {
    /// 32 random bytes in hexadecimal, which become the new token; by default the signer draws them.
    pub secret: Option<String>,
}

impl Person {
    pub fn from_name(name: &str) -> Result<Self, Refusal> {
        check_display_name("owner", name).map(|()| Self { name: name.into(), subject: None })
    }

    /// The name is `email`, or else `preferred_username`. The ID tokens of CI jobs have neither.
    /// An empty claim counts as absent.
    pub fn from_claims(claims: &Attributes) -> Result<Self, Refusal> {
        let email = claims.get("email").filter(|_| has_verified_email(claims));
        let mut names = email.into_iter().chain(claims.get("preferred_username"));
        let name = names.find(|name| !name.is_empty()).ok_or_else(|| {
            Refusal::Forbidden(
                "the ID token names no person: it needs a verified `email` or a `preferred_username`"
                    .into(),
            )
        })?;
        let subject = derive_id(&("person", claims.get("iss"), claims.get("sub")));
        Ok(Self { subject: Some(subject), ..Self::from_name(name)? })
    }

    /// One person can change the name at a provider, or have it at several providers.
    pub fn is_same_person(&self, other: &Self) -> bool {
        self.name.to_lowercase() == other.name.to_lowercase()
            || (self.subject.is_some() && self.subject == other.subject)
    }
}

/// A provider that manages its users' addresses may omit `email_verified`.
pub(crate) fn has_verified_email(claims: &Attributes) -> bool {
    claims.get("email_verified").is_none_or(|value| value == "true")
}

/// Checks a person's name or a token's label; `field` says which.
pub fn check_display_name(field: &str, text: &str) -> Result<(), Refusal> {
    let cause = if !(1..=MAX_DISPLAY_NAME_LEN).contains(&text.len())
        || text.contains(char::is_control)
        || text.trim() != text
    {
        format!(
            "use 1 to {MAX_DISPLAY_NAME_LEN} bytes, without control characters or surrounding spaces"
        )
    } else if redact_secrets(text) != text {
        "it may contain a token's secret, and would enter the audit log".into()
    } else {
        return Ok(());
    };
    Err(Refusal::InvalidRequest(format!("{field} is invalid: {cause}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_person(claims: &[(&str, &str)]) -> Result<Person, Refusal> {
        Person::from_claims(&claims.iter().copied().collect())
    }

    #[test]
    fn counts_an_equal_name_or_subject_as_one_person() {
        let alice = create_person(&[("iss", "a"), ("sub", "1"), ("email", "alice@acme")]).unwrap();
        for (issuer, subject, email, expected) in [
            ("a", "1", "renamed@acme", true),
            ("b", "7", "Alice@ACME", true),
            ("b", "1", "bob@acme", false),
        ] {
            let other = create_person(&[("iss", issuer), ("sub", subject), ("email", email)]);
            assert_eq!(alice.is_same_person(&other.unwrap()), expected, "{email}");
        }
        let [named, other] = ["alice@acme", "bob"].map(|name| Person::from_name(name).unwrap());
        assert!(named.is_same_person(&alice) && !named.is_same_person(&other));
    }

    #[test]
    fn takes_the_user_name_if_the_email_is_empty() {
        let person = create_person(&[("email", ""), ("preferred_username", "alice")]);
        assert_eq!(person.unwrap().name, "alice");
    }

    #[test]
    fn takes_no_name_from_a_job_or_an_unverified_email() {
        assert!(create_person(&[("sub", "repo:acme/boot"), ("actor", "alice")]).is_err());
        assert!(create_person(&[("email", "alice@acme"), ("email_verified", "false")]).is_err());
        assert!(create_person(&[("email", "alice@acme\nbob@acme")]).is_err());
    }
}
