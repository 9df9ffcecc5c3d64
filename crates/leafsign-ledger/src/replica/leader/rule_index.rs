//! Finds the login rules that may match an ID token, without visiting every rule.

use std::collections::{BTreeMap, BTreeSet};

use leafsign_protocol::Attributes;
use leafsign_protocol::login::{ARRAY_SUFFIX, LoginRule};

use crate::state::LoginRules;

/// Lists each rule under one of its claims: the one that the fewest rules share.
#[derive(Clone, Debug, Default)]
pub(super) struct RuleIndex {
    rules: LoginRules,
    /// By the claim's name. Nothing depends on its order.
    claims: foldhash::HashMap<Vec<u8>, ClaimIndex>,
}

#[derive(Clone, Debug, Default)]
struct ClaimIndex {
    /// By the pattern without its `*`, which every matching value starts with.
    rule_names: BTreeMap<Vec<u8>, Vec<String>>,
    prefix_lens: BTreeSet<usize>,
}

impl RuleIndex {
    /// Builds the index again if `rules` has changed.
    pub fn update_rules(&mut self, rules: &LoginRules) {
        if self.rules.ptr_eq(rules) {
            return;
        }
        let mut rule_counts = BTreeMap::<_, usize>::new();
        for claim in rules.values().flat_map(|rule| &rule.claims) {
            *rule_counts.entry(claim).or_default() += 1;
        }
        *self = Self { rules: rules.clone(), claims: Default::default() };
        for rule in rules.values() {
            let rarest = rule.claims.iter().min_by_key(|claim| rule_counts[claim]);
            let (name, pattern) = rarest.expect("a rule has a claim");
            let prefix = pattern.strip_suffix('*').unwrap_or(pattern);
            let claim = self.claims.entry(name.clone().into()).or_default();
            claim.prefix_lens.insert(prefix.len());
            claim.rule_names.entry(prefix.into()).or_default().push(rule.name.clone());
        }
    }

    /// Returns a superset of the rules that match `claims`, in name order.
    pub fn list_candidates(&self, claims: &Attributes) -> impl Iterator<Item = &LoginRule> {
        let mut names = BTreeSet::new();
        for (name, value) in claims.list_pairs() {
            let array = name.strip_suffix(ARRAY_SUFFIX.as_bytes()).into_iter();
            let elements = array.flat_map(|name| {
                let lines = str::from_utf8(value).expect("attributes hold UTF-8").lines();
                lines.map(move |line| (name, line.as_bytes()))
            });
            for (name, value) in elements.chain([(name, value)]) {
                let Some(claim) = self.claims.get(name) else { continue };
                for len in claim.prefix_lens.range(..=value.len()) {
                    names.extend(claim.rule_names.get(&value[..*len]).into_iter().flatten());
                }
            }
        }
        names.into_iter().map(|name| &self.rules[name])
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::TokenHash;
    use leafsign_protocol::login::Login;
    use proptest::prelude::*;

    use super::*;

    fn create_rules(claims: impl IntoIterator<Item = BTreeMap<String, String>>) -> LoginRules {
        let create_rule = |(index, claims)| {
            let (name, team) = (format!("rule-{index}"), "team".into());
            let (issuer, audience) = ("issuer".into(), "audience".into());
            (name.clone(), LoginRule { name, team, issuer, audience, claims, role: None })
        };
        claims.into_iter().enumerate().map(create_rule).collect()
    }

    #[test]
    fn visits_one_of_many_rules_that_share_a_branch() {
        let create_claims = |number| {
            [("ref".into(), "main".into()), ("repository".into(), format!("org-{number}/*"))].into()
        };
        let mut index = RuleIndex::default();
        index.update_rules(&create_rules((0..3000).map(create_claims)));
        let claims = [("ref", "main"), ("repository", "org-17/boot")].into_iter().collect();
        assert!(index.list_candidates(&claims).map(|rule| &rule.name).eq(["rule-17"]));
    }

    proptest! {
        #[test]
        fn finds_the_same_rules_as_a_scan(
            rule_claims in prop::collection::vec(
                prop::collection::btree_map("[xyz]", "[aé]{1,2}\\*?", 1..3),
                0..20,
            ),
            claims in prop::collection::btree_map("[xyz]", "[aé]{0,3}", 0..4),
        ) {
            let claims = claims.iter().map(|(name, value)| (name.as_str(), value.as_str()));
            let login = Login {
                audiences: vec!["audience".into()],
                claims: claims.chain([("iss", "issuer")]).collect(),
                team: None,
                token_hash: TokenHash::default(),
                role: None,
            };
            let (rules, mut index) = (create_rules(rule_claims), RuleIndex::default());
            index.update_rules(&rules);
            let found = index.list_candidates(&login.claims).filter(|rule| rule.matches(&login));
            prop_assert!(found.eq(rules.values().filter(|rule| rule.matches(&login))));
        }
    }
}
