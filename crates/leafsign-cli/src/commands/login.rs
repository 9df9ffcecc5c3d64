//! `leafsign login` and `leafsign login-rule`: OIDC login for CI jobs.

use std::collections::BTreeMap;
use std::process::ExitCode;

use leafsign_client::Client;
use leafsign_protocol::http::LoginRuleList;
use leafsign_protocol::login::{DEFAULT_AUDIENCE, LoginRule};
use serde_json::json;

use crate::connection::{load_client_config, run_on_runtime};
use crate::input::parse_pair;
use crate::login::log_in;
use crate::output::{format_table_with_header, print_result};
use crate::{GlobalOptions, UsageError};

#[derive(clap::Subcommand)]
pub enum RuleAction {
    /// Let the CI jobs whose ID tokens match act as a team
    Create {
        name: String,
        #[arg(long)]
        team: String,
        /// Such as https://token.actions.githubusercontent.com or https://gitlab.com
        #[arg(long, value_name = "URL")]
        issuer: String,
        #[arg(long, default_value = DEFAULT_AUDIENCE)]
        audience: String,
        /// A claim that must match, such as repository=acme/boot; a VALUE that ends in * is a prefix
        #[arg(long = "claim", required = true, value_name = "NAME=VALUE", value_parser = parse_pair)]
        claims: Vec<(String, String)>,
    },
    /// List all rules
    List,
    /// Delete a rule and the tokens that it has issued
    Delete { name: String },
}

pub fn run_login(options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    run_on_runtime(async {
        let (_, token) = log_in(load_client_config(options)?).await?;
        print_result(options, &token, |token| token.token.clone())
    })
}

pub async fn run_rule_action(
    client: &Client,
    action: RuleAction,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    match action {
        RuleAction::Create { name, team, issuer, audience, claims: pairs } => {
            let claims = BTreeMap::from_iter(pairs.clone());
            if claims.len() < pairs.len() {
                return Err(UsageError(
                    "--claim names a claim twice: create one rule per value".into(),
                )
                .into());
            }
            let rule = client
                .create_login_rule(&LoginRule { name, team, issuer, audience, claims })
                .await?;
            print_result(options, &rule, |rule| format_rules(std::slice::from_ref(rule)))
        }
        RuleAction::List => {
            let list = LoginRuleList { rules: client.list_login_rules().await? };
            for rule in list.rules.iter().filter(|rule| !rule.names_owner()) {
                eprintln!(
                    "warning: rule {} admits no login, because it names no owner; delete it, and create it \
                     again with a claim such as project_path=GROUP/NAME",
                    rule.name
                );
            }
            print_result(options, &list, |list| format_rules(&list.rules))
        }
        RuleAction::Delete { name } => {
            client.delete_login_rule(&name).await?;
            print_result(options, &json!({ "name": name, "deleted": true }), |_| {
                format!("deleted login rule {name}")
            })
        }
    }
}

fn format_rules(rules: &[LoginRule]) -> String {
    let rows = rules.iter().cloned().map(|LoginRule { name, team, issuer, audience, claims }| {
        let claims: Vec<_> = claims.iter().map(|(name, value)| format!("{name}={value}")).collect();
        [name, team, issuer, audience, claims.join(" ")]
    });
    format_table_with_header(["RULE", "TEAM", "ISSUER", "AUDIENCE", "CLAIMS"], rows)
}
