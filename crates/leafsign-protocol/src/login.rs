//! OIDC login: the rules that map a verified ID token to a team.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use url::{Host, Url};
use utoipa::ToSchema;

use crate::limits::check_name;
use crate::people::{MAX_DISPLAY_NAME_LEN, PERSON_CLAIM, TokenRole, has_verified_email};
use crate::{Attributes, Refusal, TokenHash};

/// The audience of a rule, and of a client, that names none.
pub const DEFAULT_AUDIENCE: &str = "leafsign";
/// How long the token of a login lasts.
pub const LOGIN_LIFETIME_MS: u64 = 3_600_000;
/// With the longest annotations, this many bytes of claims fit into an archive record.
pub const MAX_RECORDED_CLAIM_BYTES: usize = 1700;
/// The difference between an issuer's clock and a node's that an ID token's times may have.
pub const CLOCK_TOLERANCE_SECONDS: u64 = 60;
/// Follows the name of a claim that is an array. Its value has one line per string of the array.
pub const ARRAY_SUFFIX: &str = "[]";
const MAX_RULE_CLAIM_COUNT: usize = 16;
/// Of an issuer, an audience, a claim's name or a pattern.
const MAX_TEXT_LEN: usize = 256;

/// Claims that name the project which runs a job, or its owner. `job_workflow_ref` is not one: it
/// names a reusable workflow, which another owner's repository can call.
const OWNER_CLAIMS: [&str; 18] = [
    // GitHub Actions
    "repository",
    "repository_id",
    "repository_owner",
    "repository_owner_id",
    "workflow_ref",
    // GitLab CI
    "project_path",
    "project_id",
    "namespace_path",
    "namespace_id",
    "job_project_path",
    "job_project_id",
    "job_namespace_path",
    "job_namespace_id",
    // Buildkite, CircleCI and Bitbucket Pipelines
    "organization_slug",
    "organization_id",
    "oidc.circleci.com/project-id",
    "repositoryUuid",
    "workspaceUuid",
];
/// A repository on GitHub chooses which claims form its `sub`, as `NAME:VALUE:NAME:VALUE`. Any
/// repository can get a `sub` that has only claims with these prefixes.
const OWNERLESS_SUBJECT_PREFIXES: [&str; 11] = [
    "job_workflow_",
    "workflow",
    "environment",
    "ref",
    "sha",
    "head_ref",
    "base_ref",
    "event_name",
    "pull_request",
    "repository_visibility",
    "runner_environment",
];
/// Claims of GitHub Actions and GitLab CI that are recorded even if the rule does not name them.
const DESCRIPTIVE_CLAIMS: [&str; 10] = [
    "repository",
    "project_path",
    "ref",
    "sha",
    "run_id",
    "pipeline_id",
    "job_id",
    "actor",
    "user_login",
    "workflow_ref",
];

/// By claim name, a value or a prefix with a final `*`.
pub type ClaimPatterns = BTreeMap<String, String>;

/// Whoever has an ID token with this issuer, this audience and these claims may act as `team`.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct LoginRule {
    pub name: String,
    pub team: String,
    /// The exact `iss` of the ID tokens: an HTTPS URL, or an HTTP one on loopback.
    pub issuer: String,
    /// `leafsign` by default.
    #[serde(default = "get_default_audience")]
    pub audience: String,
    /// The values that must all match. One that ends in `*` is a prefix.
    #[serde(deserialize_with = "serde_with::rust::maps_duplicate_key_is_error::deserialize")]
    pub claims: BTreeMap<String, String>,
    /// With a role the rule admits people instead of CI jobs. `audience` is then the OAuth client ID,
    /// and a claim also matches an element of an array, such as `groups`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<TokenRole>,
}

/// An ID token whose signature and lifetime a signer has verified, and the token that it asks for.
#[derive(Clone, Debug, Eq, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Login {
    pub audiences: Vec<String>,
    /// Its strings, numbers, booleans and [arrays](ARRAY_SUFFIX), with `iss` and `sub`.
    pub claims: Attributes,
    /// Needed only if rules of several teams match.
    pub team: Option<String>,
    pub token_hash: TokenHash,
    /// Needed only if rules with several roles match.
    pub role: Option<TokenRole>,
}

impl Login {
    /// Returns a hash that all jobs of one project and `sub` share. It is the hash of no token.
    pub fn hash_subject(&self) -> TokenHash {
        let names = ["iss", "sub"].iter().chain(&OWNER_CLAIMS);
        let values = Vec::from_iter(names.map(|name| self.claims.get(name)));
        TokenHash(Sha256::digest(crate::encode(&("login subject", values, &self.team))).into())
    }

    /// Checks `nbf` and `exp` against the ledger's clock. The signer has checked `exp` against its own,
    /// which is behind after it resumes from a snapshot.
    pub fn check_validity_period(&self, wall_time_ms: u64) -> Result<(), Refusal> {
        let get_seconds = |name| self.claims.get(name)?.parse::<f64>().ok();
        let (now, tolerance) = (wall_time_ms as f64 / 1000.0, CLOCK_TOLERANCE_SECONDS as f64);
        let is_valid = get_seconds("exp").is_none_or(|end| now <= end + tolerance)
            && get_seconds("nbf").is_none_or(|start| now >= start - tolerance);
        is_valid.then_some(()).ok_or(Refusal::Unauthenticated)
    }
}

impl LoginRule {
    /// Checks everything but the team's existence.
    pub fn check_fields(&self) -> Result<(), Refusal> {
        let refuse = |detail| Err(Refusal::InvalidRequest(detail));
        check_name("login rule", &self.name)?;
        if !(1..=MAX_RULE_CLAIM_COUNT).contains(&self.claims.len()) {
            let count = self.claims.len();
            return refuse(format!("the rule has {count} claims: use 1 to {MAX_RULE_CLAIM_COUNT}"));
        }
        check_claim_patterns(&self.claims)?;
        check_text("issuer", &self.issuer)?;
        check_text("audience", &self.audience)?;
        let url = parse_issuer_url(&self.issuer).map_err(Refusal::InvalidRequest)?;
        if url.query().or(url.fragment()).is_some() {
            return refuse(format!("issuer {:?} has a query or a fragment", self.issuer));
        }
        if !self.names_owner() {
            return refuse(format!(
                "any project of {} could match this rule, so it needs a claim with a whole owner, such as \
                 repository=OWNER/NAME, project_path=GROUP/*, or the exact sub of the job",
                self.issuer
            ));
        }
        Ok(())
    }

    /// Returns whether a claim limits the rule to one owner's jobs. Release 0.2.0 stored rules that
    /// lack one, and these admit no login. A rule for people admits no job.
    pub fn names_owner(&self) -> bool {
        self.role.is_some()
            || self.claims.iter().any(|(name, pattern)| match name.as_str() {
                "sub" => is_owner_subject(pattern),
                name => is_owner_claim(name, pattern),
            })
    }

    pub fn matches(&self, login: &Login) -> bool {
        let (claims, admits_people) = (&login.claims, self.role.is_some());
        let matches_claim = |(name, pattern): (&String, &String)| {
            let is_trusted = !admits_people || name != "email" || has_verified_email(claims);
            let array =
                admits_people.then(|| claims.get(&format!("{name}{ARRAY_SUFFIX}"))).flatten();
            let mut values =
                claims.get(name).into_iter().chain(array.into_iter().flat_map(str::lines));
            is_trusted && values.any(|value| matches_pattern(pattern, value))
        };
        claims.get("iss") == Some(&self.issuer)
            && login.audiences.contains(&self.audience)
            && self.claims.iter().all(matches_claim)
    }

    /// Returns the role of the rule's tokens.
    pub fn get_role(&self) -> TokenRole {
        self.role.unwrap_or(TokenRole::Signer)
    }

    pub fn admits_approvers(&self) -> bool {
        self.role == Some(TokenRole::Approver)
    }

    /// Returns the elements of the array `name` that match this rule's pattern for that claim.
    fn list_matching_elements<'a>(&self, login: &'a Login, name: &str) -> Vec<&'a str> {
        let Some(pattern) = self.claims.get(name).filter(|_| self.role.is_some()) else {
            return Vec::new();
        };
        let array = login.claims.get(&format!("{name}{ARRAY_SUFFIX}")).unwrap_or_default();
        array.lines().filter(|value| matches_pattern(pattern, value)).collect()
    }

    /// Returns `iss`, `sub` and the rule's claims. As far as they fit, it adds the claims of
    /// `other_rules`, which match `login` too, and the descriptive ones.
    ///
    /// Of an array it records the first matching element. If several match, it also records those
    /// under the name with [`ARRAY_SUFFIX`].
    pub fn select_recorded_claims(
        &self,
        login: &Login,
        other_rules: &[&Self],
    ) -> Result<Attributes, Refusal> {
        let list_elements = |name: &str| {
            let rules = [self].into_iter().chain(other_rules.iter().copied());
            Vec::from_iter(rules.flat_map(|rule| rule.list_matching_elements(login, name)))
        };
        let claims = Vec::from_iter(login.claims.list_pairs());
        let find_claim = |name: &str| {
            let value = match claims.iter().find(|claim| claim.0 == name.as_bytes()) {
                Some((_, value)) => str::from_utf8(value).ok()?,
                None => list_elements(name).first()?,
            };
            Some((name.to_owned(), value.to_owned()))
        };
        let required = ["iss", "sub"].into_iter().chain(self.claims.keys().map(String::as_str));
        let mut selected = BTreeMap::from_iter(required.filter_map(find_claim));
        let mut byte_count: usize =
            selected.iter().map(|(name, value)| Attributes::count_pair_bytes(name, value)).sum();
        // A binding's record adds the person's name.
        let name_bytes = self.role.map_or(0, |_| PERSON_CLAIM.len() + MAX_DISPLAY_NAME_LEN + 4);
        let max_bytes = MAX_RECORDED_CLAIM_BYTES - name_bytes;
        if byte_count > max_bytes {
            return Err(Refusal::InvalidRequest(format!(
                "iss, sub and the claims of rule {:?} exceed the limit of {max_bytes} bytes",
                self.name
            )));
        }
        let rules = other_rules.iter().copied().chain([self]);
        let names =
            BTreeSet::from_iter(rules.flat_map(|rule| rule.claims.keys().map(String::as_str)));
        let arrays = names.iter().filter_map(|name| {
            let elements = Vec::from_iter(BTreeSet::from_iter(list_elements(name)));
            (elements.len() > 1).then(|| (format!("{name}{ARRAY_SUFFIX}"), elements.join("\n")))
        });
        let optional = names.iter().copied().filter_map(find_claim).chain(arrays);
        for (name, value) in optional.chain(DESCRIPTIVE_CLAIMS.into_iter().filter_map(find_claim)) {
            let extended_count = byte_count + Attributes::count_pair_bytes(&name, &value);
            if extended_count <= max_bytes && selected.insert(name, value).is_none() {
                byte_count = extended_count;
            }
        }
        Ok(selected.into_iter().collect())
    }
}

/// Checks the claims of a rule or of a grant.
pub fn check_claim_patterns(claims: &ClaimPatterns) -> Result<(), Refusal> {
    if claims.len() > MAX_RULE_CLAIM_COUNT {
        let cause = format!("{} claims exceed the limit of {MAX_RULE_CLAIM_COUNT}", claims.len());
        return Err(Refusal::InvalidRequest(cause));
    }
    for (name, pattern) in claims {
        check_text("a claim's name", name)?;
        check_text("a claim's value", pattern)?;
        let prefix = pattern.strip_suffix('*').unwrap_or(pattern);
        if prefix.is_empty() || prefix.contains('*') {
            return Err(Refusal::InvalidRequest(format!(
                "claim {name:?} is {pattern:?}: use a value, or a prefix and a final `*`"
            )));
        }
    }
    Ok(())
}

pub fn matches_pattern(pattern: &str, value: &str) -> bool {
    pattern.strip_suffix('*').map_or(value == pattern, |prefix| value.starts_with(prefix))
}

fn check_text(field: &str, text: &str) -> Result<(), Refusal> {
    if (1..=MAX_TEXT_LEN).contains(&text.len())
        && !text.contains(char::is_control)
        && text.trim() == text
    {
        return Ok(());
    }
    Err(Refusal::InvalidRequest(format!(
        "{field} is invalid: use 1 to {MAX_TEXT_LEN} bytes, without control characters or surrounding spaces"
    )))
}

/// The prefix `acme` would match the owner `acme-other` too, so a prefix must include the `/`.
fn is_owner_claim(name: &str, pattern: &str) -> bool {
    OWNER_CLAIMS.contains(&name) && (!pattern.ends_with('*') || pattern.contains('/'))
}

fn is_owner_subject(pattern: &str) -> bool {
    let parts: Vec<_> = pattern.split(':').collect();
    let has_owner_claim = parts.chunks_exact(2).any(|pair| {
        is_owner_claim(if pair[0] == "repo" { "repository" } else { pair[0] }, pair[1])
    });
    let is_ownerless = parts.len() > 1
        && OWNERLESS_SUBJECT_PREFIXES.iter().any(|prefix| pattern.starts_with(prefix));
    has_owner_claim || !(is_ownerless || pattern.ends_with('*'))
}

/// Parses a URL from which a signer may take an issuer's keys.
pub fn parse_issuer_url(text: &str) -> Result<Url, String> {
    let is_loopback = |host| match host {
        Host::Ipv4(address) => address.is_loopback(),
        Host::Ipv6(address) => address.is_loopback(),
        Host::Domain(name) => name == "localhost",
    };
    match Url::parse(text) {
        Ok(url) if url.scheme() == "https" => Ok(url),
        Ok(url) if url.scheme() == "http" && url.host().is_some_and(is_loopback) => Ok(url),
        _ => Err(format!("{text:.256} is not an HTTPS URL, or an HTTP URL on loopback")),
    }
}

fn get_default_audience() -> String {
    DEFAULT_AUDIENCE.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rule(issuer: &str, name: &str, pattern: &str) -> LoginRule {
        let (issuer, claims) = (issuer.into(), [(name.into(), pattern.into())].into());
        LoginRule {
            name: "rule".into(),
            team: "team".into(),
            issuer,
            audience: "leafsign".into(),
            claims,
            role: None,
        }
    }

    #[test]
    fn only_a_rule_for_people_matches_an_array_and_needs_a_verified_email() {
        let claims = [
            ("iss", "i"),
            ("groups[]", "staff\nsecurity"),
            ("email", "alice@acme"),
            ("email_verified", "false"),
        ];
        let login = Login {
            audiences: vec!["leafsign".into()],
            claims: claims.into_iter().collect(),
            team: None,
            token_hash: TokenHash::default(),
            role: None,
        };
        for (name, pattern, role, expected) in [
            ("groups", "security", Some(TokenRole::Approver), true),
            ("groups", "sec*", Some(TokenRole::Approver), true),
            ("groups", "sec", Some(TokenRole::Approver), false),
            ("groups", "security", None, false),
            ("email", "alice@acme", Some(TokenRole::Approver), false),
        ] {
            let rule = LoginRule { role, ..create_rule("i", name, pattern) };
            assert_eq!(rule.matches(&login), expected, "{name}={pattern} with {role:?}");
        }
    }

    #[test]
    fn refuses_rules_that_strangers_could_match() {
        const ISSUER: &str = "https://ci.example";
        const WORKFLOW: &str = "acme/shared/.github/workflows/sign.yml@refs/heads/main";
        let workflow_subject = format!("job_workflow_ref:{WORKFLOW}");
        for (issuer, name, pattern, is_expected_valid) in [
            (ISSUER, "repository", "acme/boot", true),
            (ISSUER, "repository", "acme/*", true),
            (ISSUER, "repository", "acme*", false),
            (ISSUER, "repository", "*", false),
            (ISSUER, "repository", "a/*b", false),
            (ISSUER, "project_id", "17", true),
            (ISSUER, "project_id", "17*", false),
            (ISSUER, "ref", "main", false),
            (ISSUER, "workflow_ref", WORKFLOW, true),
            (ISSUER, "job_workflow_ref", WORKFLOW, false),
            (ISSUER, "sub", &workflow_subject, false),
            (ISSUER, "sub", &format!("{workflow_subject}:repo:acme/boot"), true),
            (ISSUER, "sub", "environment:production", false),
            (ISSUER, "sub", "repo:*", false),
            (ISSUER, "sub", "repo:acme*", false),
            (ISSUER, "sub", "repo:acme/*", true),
            (ISSUER, "sub", "repository_owner:acme:*", true),
            (ISSUER, "sub", "project_path:acme/boot:ref_type:tag:*", true),
            (ISSUER, "sub", "https://jenkins.example/*", false),
            (ISSUER, "sub", "https://jenkins.example/job/boot/", true),
            (ISSUER, "sub", "system:serviceaccount:boot:builder", true),
            ("http://ci.example", "sub", "job", false),
            ("http://127.0.0.1.example", "sub", "job", false),
            ("http://[::1]:9400", "sub", "job", true),
        ] {
            let result = create_rule(issuer, name, pattern).check_fields();
            assert_eq!(result.is_ok(), is_expected_valid, "{issuer} {name}={pattern}: {result:?}");
        }
    }

    #[test]
    fn bounds_the_recorded_claims() {
        let long = "a".repeat(MAX_RECORDED_CLAIM_BYTES);
        let claims = [("iss", "i"), ("sub", "s"), ("ref", &long), ("sha", "1"), ("email", "e")];
        let login = Login {
            audiences: vec![],
            claims: claims.into_iter().collect(),
            team: None,
            token_hash: TokenHash::default(),
            role: None,
        };
        let recorded = create_rule("i", "sub", "s").select_recorded_claims(&login, &[]).unwrap();
        assert!(recorded.iter().eq([("iss", "i"), ("sha", "1"), ("sub", "s")]));
        assert!(create_rule("i", "ref", "a*").select_recorded_claims(&login, &[]).is_err());
    }
}
