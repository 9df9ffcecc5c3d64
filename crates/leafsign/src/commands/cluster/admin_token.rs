//! `leafsign cluster admin-token`: the operator issues and revokes tokens of the team `admin`.

use anyhow::Context;
use leafsign_cli::tokens::{RoleName, resolve_token_id};
use leafsign_protocol::TokenHash;
use leafsign_protocol::operator::{AdminTokenChange, OperatorRequest};
use serde_json::json;

use crate::GlobalOptions;
use crate::operator::OperatorOptions;
use crate::output::print_result;
use crate::secrets::generate_token;
use crate::time::parse_duration_seconds;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Create an admin token and print it, once
    Create {
        #[arg(long, default_value = "admin", ignore_case = true)]
        role: RoleName,
        /// The person who gets the token, as the audit log names them; an approver's token needs one
        #[arg(long, value_name = "NAME", required_if_eq("role", "approver"))]
        owner: Option<String>,
        /// What the token is for
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
        /// Lifetime such as 30m or 90d
        #[arg(long, default_value = "12h", value_name = "DURATION", value_parser = parse_duration_seconds)]
        expires_in: u64,
        #[command(flatten)]
        operator: OperatorOptions,
    },
    /// Revoke an admin token, or all of them, on every signer
    Revoke {
        /// The ID from `token list admin`, or the token itself; - reads it from standard input
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        id: Option<String>,
        /// Every token of the team `admin`, of any role
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        operator: OperatorOptions,
    },
}

pub async fn run(action: Action, options: &GlobalOptions) -> anyhow::Result<()> {
    match action {
        Action::Create { role, owner, label, expires_in, operator } => {
            let token = generate_token();
            let token_hash = TokenHash::from_token(&token);
            let (role, expires_in_seconds) = (role.into(), Some(expires_in));
            let id = token_hash.to_token_id();
            let change = match (&owner, &label) {
                (None, None) => AdminTokenChange::Create { token_hash, role, expires_in_seconds },
                _ => AdminTokenChange::CreateProfiled {
                    token_hash,
                    role,
                    expires_in_seconds,
                    label,
                    owner,
                },
            };
            send_change(&operator, change)
                .await
                .with_context(|| format!("cannot create token {id}"))?;
            eprintln!(
                "created token {id} with the role {}; it expires in {expires_in} s",
                role.as_str()
            );
            print_result(options, &json!({ "id": id, "token": token }), |_| token)?;
        }
        Action::Revoke { id, all, operator } => {
            let id = id.as_deref().map(resolve_token_id).transpose()?;
            let change = id
                .clone()
                .map_or(AdminTokenChange::RevokeAll, |id| AdminTokenChange::Revoke { id });
            send_change(&operator, change).await?;
            print_result(options, &json!({ "id": id, "all": all, "revoked": true }), |_| {
                id.map_or("revoked all admin tokens".into(), |id| format!("revoked token {id}"))
            })?;
        }
    }
    Ok(())
}

async fn send_change(options: &OperatorOptions, change: AdminTokenChange) -> anyhow::Result<()> {
    let operator = options.connect().await?;
    let operation_id = operator.create_operation_id(&change).await?;
    if change.needs_version_5() {
        // A replica of release 0.4.0 cannot decode the request.
        let mut statuses = operator.get_statuses().await.into_iter().flatten();
        anyhow::ensure!(
            statuses.any(|status| status.cluster_version >= 5),
            "this role, --owner and --label need cluster version 5; finish the upgrade"
        );
    }
    let create_request =
        || OperatorRequest::ChangeAdminTokens { operation_id, change: change.clone() };
    operator.call_cluster(create_request).await.map(drop)
}
