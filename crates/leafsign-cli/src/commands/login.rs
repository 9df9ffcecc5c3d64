//! `leafsign login` and `leafsign login-rule`: OIDC login for CI jobs and people.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, bail};
use leafsign_client::{Client, ClientConfig};
use leafsign_protocol::http::LoginRuleList;
use leafsign_protocol::login::{DEFAULT_AUDIENCE, LoginRule};
use leafsign_protocol::people::IdentityProvider;
use serde_json::json;

use crate::connection::{load_client_config, run_on_runtime};
use crate::device_login::fetch_id_token;
use crate::input::parse_pair;
use crate::login::{LoginChoice, exchange_id_token, log_in};
use crate::output::{format_table_with_header, print_result};
use crate::tokens::RoleName;
use crate::{GlobalOptions, UsageError};

#[derive(clap::Args)]
pub struct LoginArgs {
    /// Log in as a person, who confirms a code in a browser
    #[arg(long)]
    device: bool,
    /// For --device, if the cluster's login rules name several providers
    #[arg(long, value_name = "URL", requires = "device")]
    issuer: Option<String>,
    /// For --device, if they name several audiences of that provider
    #[arg(long, value_name = "ID", requires = "device")]
    client_id: Option<String>,
    /// If rules of several teams match [default: LEAFSIGN_TEAM]
    #[arg(long)]
    team: Option<String>,
    /// If rules with several roles match
    #[arg(long, ignore_case = true)]
    role: Option<RoleName>,
}

#[derive(clap::Subcommand)]
pub enum RuleAction {
    /// Let the CI jobs whose ID tokens match act as a team, or with --role the people
    Create {
        name: String,
        #[arg(long)]
        team: String,
        /// Such as https://token.actions.githubusercontent.com or https://gitlab.com
        #[arg(long, value_name = "URL")]
        issuer: String,
        /// For people, the OAuth client ID at their provider
        #[arg(long, default_value = DEFAULT_AUDIENCE)]
        audience: String,
        /// Admit people, with this role; a claim then also matches an element of an array, as in groups=security
        #[arg(long, ignore_case = true)]
        role: Option<RoleName>,
        /// A claim that must match, such as repository=acme/boot; a VALUE that ends in * is a prefix
        #[arg(long = "claim", required = true, value_name = "NAME=VALUE", value_parser = parse_pair)]
        claims: Vec<(String, String)>,
    },
    /// List all rules
    List,
    /// Delete a rule and the tokens that it has issued
    Delete { name: String },
}

pub fn run_login(args: LoginArgs, options: &GlobalOptions) -> anyhow::Result<ExitCode> {
    let config = load_client_config(options)?;
    let choice = LoginChoice { team: args.team.clone(), role: args.role.map(Into::into) };
    run_on_runtime(async {
        let (_, token) = if args.device {
            let client = Client::new(ClientConfig { token: "anonymous".into(), ..config })?;
            let provider = select_provider(client.list_identity_providers().await?, &args)?;
            let id_token = fetch_id_token(&provider).await;
            let id_token =
                id_token.with_context(|| format!("cannot log in at {}", provider.issuer))?;
            exchange_id_token(&client.with_token(&id_token)?, choice).await?
        } else {
            log_in(config, choice).await?
        };
        print_result(options, &token, |token| token.token.clone())
    })
}

fn select_provider(
    mut providers: Vec<IdentityProvider>,
    args: &LoginArgs,
) -> anyhow::Result<IdentityProvider> {
    providers.retain(|provider| {
        args.issuer.as_ref().is_none_or(|issuer| *issuer == provider.issuer)
            && args.client_id.as_ref().is_none_or(|id| *id == provider.client_id)
    });
    let choices =
        providers.iter().map(|it| format!("--issuer {} --client-id {:?}", it.issuer, it.client_id));
    match providers.len() {
        0 => bail!(
            "no such login rule admits people; an admin can run `leafsign login-rule create --role ROLE`"
        ),
        1 => Ok(providers.remove(0)),
        _ => bail!(
            "people log in at several providers: pass {}",
            Vec::from_iter(choices).join(", or ")
        ),
    }
}

pub async fn run_rule_action(
    client: &Client,
    action: RuleAction,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    match action {
        RuleAction::Create { name, team, issuer, audience, role, claims: pairs } => {
            let claims = BTreeMap::from_iter(pairs.clone());
            if claims.len() < pairs.len() {
                return Err(UsageError(
                    "--claim names a claim twice: create one rule per value".into(),
                )
                .into());
            }
            let rule = client
                .create_login_rule(&LoginRule {
                    name,
                    team,
                    issuer,
                    audience,
                    claims,
                    role: role.map(Into::into),
                })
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
    let rows =
        rules.iter().cloned().map(|LoginRule { name, team, issuer, audience, claims, role }| {
            let claims: Vec<_> =
                claims.iter().map(|(name, value)| format!("{name}={value}")).collect();
            let role = role.map(|role| role.as_str().into()).unwrap_or_default();
            [name, team, issuer, audience, claims.join(" "), role]
        });
    format_table_with_header(
        ["RULE", "TEAM", "ISSUER", "AUDIENCE", "CLAIMS", "ROLE OF PEOPLE"],
        rows,
    )
}
