//! `leafsign approval`: request, inspect, approve and reject.

use std::collections::HashSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use leafsign_client::Client;
use leafsign_protocol::admin::approvals::{
    ApprovalList, ApprovalSpec, ApprovalStatus, MessageSpec,
};

use crate::GlobalOptions;
use crate::audit_search::SearchedFile;
use crate::output::{format_table, format_table_with_header, print_result};
use crate::time::{format_time, parse_duration_seconds};

/// Of a change's description, in a list.
const MAX_SUBJECT_CHAR_COUNT: usize = 60;

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the open approvals that the token can see
    List {
        /// Also those that are used, rejected or expired
        #[arg(long)]
        all: bool,
    },
    /// Show an approval, with its requester and all its messages
    Show { id: String },
    /// Add your approval
    Approve {
        id: String,
        /// Your own copies of the files; refuses unless they cover every message of the approval
        #[arg(value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// End an approval, even one that is approved
    Reject { id: String },
    /// Request an approval by digests; `sign` requests one for its files by itself
    Request {
        #[arg(long, value_name = "NAME")]
        key: String,
        /// The SHA-256 of the exact bytes to sign, and optionally a name for the approvers
        #[arg(required = true, value_name = "SHA256[=NAME]")]
        digests: Vec<String>,
        /// For the approvers
        #[arg(long, value_name = "TEXT")]
        reason: Option<String>,
        /// Lifetime from now, up to 30d [default: 1d]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
        expires_in: Option<u64>,
    },
}

pub async fn run(
    client: &Client,
    action: Action,
    options: &GlobalOptions,
) -> anyhow::Result<ExitCode> {
    let approval = match action {
        Action::List { all } => {
            let mut approvals = client.list_approvals(None).await?;
            approvals.retain(|approval| all || approval.state.is_open());
            return print_result(options, &ApprovalList { approvals, next: None }, format_list);
        }
        Action::Show { id } => client.get_approval(&id).await?,
        Action::Approve { id, files } => {
            if !files.is_empty() {
                check_files(&client.get_approval(&id).await?, &files)?;
            }
            client.approve(&id).await?
        }
        Action::Reject { id } => client.reject(&id).await?,
        Action::Request { key, digests, reason, expires_in } => {
            let create_message = |text: &String| {
                let (digest, name) = text.split_once('=').unwrap_or((text, ""));
                MessageSpec {
                    digest: digest.trim_start_matches("sha256:").into(),
                    name: name.into(),
                }
            };
            let spec = ApprovalSpec {
                key,
                messages: digests.iter().map(create_message).collect(),
                reason: reason.unwrap_or_default(),
                expires_in_seconds: expires_in,
            };
            client.request_approval(&spec).await?
        }
    };
    print_result(options, &approval, format_approval)
}

/// A file covers a message that is its bytes, or one of its prehashes.
fn check_files(approval: &ApprovalStatus, files: &[PathBuf]) -> anyhow::Result<()> {
    ensure!(approval.change.is_none(), "this approval is of a change, and has no files");
    let mut digests = HashSet::new();
    for path in files {
        digests.extend(SearchedFile::read(path)?.list_record_digests());
    }
    let mut unknown = approval.messages.iter().filter(|message| !digests.contains(&message.digest));
    match unknown.next() {
        None => Ok(()),
        Some(first) => anyhow::bail!(
            "not approved: {} of {} messages match none of these files, such as {} {:?}",
            1 + unknown.count(),
            approval.message_count,
            first.digest,
            first.name
        ),
    }
}

fn format_list(list: &ApprovalList) -> String {
    let rows = list.approvals.iter().map(|approval| {
        let subject = match (&approval.key, &approval.change) {
            (Some(key), _) => format!("sign {} messages with key {key}", approval.message_count),
            (_, change) => {
                change.iter().flat_map(|it| it.chars()).take(MAX_SUBJECT_CHAR_COUNT).collect()
            }
        };
        [
            approval.id.clone(),
            approval.state.as_str().into(),
            format!("{}/{}", approval.approvals.len(), approval.required_approvals),
            approval.team.clone(),
            format_time(approval.expires_at_ms),
            subject,
        ]
    });
    format_table_with_header(["APPROVAL", "STATE", "VOTES", "TEAM", "EXPIRES", "SUBJECT"], rows)
}

/// Callers' text is quoted, so that it cannot forge a line or a terminal's escape sequence.
fn format_approval(approval: &ApprovalStatus) -> String {
    let requester = &approval.requester;
    let approvers = approval.approver_team.as_ref();
    let approvers = approvers.map_or("the operator's approvers".into(), |it| format!("team {it}"));
    let (vote_count, required_count) = (approval.approvals.len(), approval.required_approvals);
    let mut rows = vec![
        ("approval", approval.id.clone()),
        (
            "state",
            format!("{}, {vote_count} of {required_count} by {approvers}", approval.state.as_str()),
        ),
        ("requester", format!("token {} of team {}", requester.token_id, approval.team)),
    ];
    rows.extend(requester.person.iter().map(|name| ("  person", format!("{name:?}"))));
    rows.extend(
        requester
            .claims
            .iter()
            .map(|(name, value)| ("  claim", format!("{}={value:?}", name.escape_debug()))),
    );
    rows.extend(
        (!approval.reason.is_empty()).then(|| ("reason", format!("{:?}", approval.reason))),
    );
    rows.push(("requested", format_time(approval.created_at_ms)));
    rows.push(("expires", format_time(approval.expires_at_ms)));
    let votes = approval.approvals.iter();
    rows.extend(
        votes.map(|it| ("approved by", format!("{:?} at {}", it.person, format_time(it.time_ms)))),
    );
    rows.extend(approval.rejected_by.iter().map(|actor| ("rejected by", format!("{actor:?}"))));
    rows.extend(approval.change.iter().map(|change| ("change", change.clone())));
    rows.extend(approval.key.iter().map(|key| ("key", key.clone())));
    rows.extend(approval.messages.iter().map(|message| {
        let suffix = if message.signed { " (signed)" } else { "" };
        ("message", format!("{} {:?}{suffix}", message.digest, message.name))
    }));
    format_table(rows.into_iter().map(|(label, value)| [label.into(), value]))
}
