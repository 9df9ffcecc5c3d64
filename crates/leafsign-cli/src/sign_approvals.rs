//! Requests one approval for the messages of a command that need it.

use std::collections::BTreeMap;

use anyhow::Context;
use leafsign_client::{Client, Error, Signature};
use leafsign_protocol::admin::approvals::{
    ApprovalSpec, ApprovalStatus, MAX_APPROVAL_MESSAGE_COUNT, MAX_MESSAGE_NAME_LEN, MessageSpec,
};
use leafsign_protocol::{ErrorCode, MessageDigest};

use crate::approval_waiter::ApprovalWaiter;
use crate::sign_jobs::{FileJob, FileResult};

#[derive(clap::Args)]
pub struct ApprovalArgs {
    /// If the key requires approvals, wait until they are given; the request is made in any case
    #[arg(long)]
    pub wait: bool,
    /// For the approvers, if the key requires approvals
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
}

/// Requests approvals for the jobs whose result is `approval_pending`, names them in those results, and
/// returns their IDs.
pub async fn request_approvals(
    client: &Client,
    key: &str,
    args: &ApprovalArgs,
    jobs: &[FileJob],
    results: &mut [FileResult],
) -> anyhow::Result<Vec<String>> {
    // Equal files have one request ID, and so need one signature.
    let mut messages = BTreeMap::<MessageDigest, _>::new();
    for (job, error) in
        jobs.iter().zip(results).filter_map(|(job, it)| Some((job, it.as_mut().err()?)))
    {
        if let Some(digest) = error.unapproved_digest {
            let message = create_message_spec(digest, &job.input.to_string_lossy());
            messages.entry(digest).or_insert((message, Vec::new())).1.push(error);
        }
    }
    let mut messages = Vec::from_iter(messages.into_values());
    messages.sort_by(|first, second| first.0.name.cmp(&second.0.name));
    let mut ids = Vec::new();
    for group in messages.chunks_mut(MAX_APPROVAL_MESSAGE_COUNT) {
        let messages = group.iter().map(|(message, _)| message.clone()).collect();
        let approval = request_approval(client, key, args, messages).await?;
        for error in group.iter_mut().flat_map(|(_, errors)| errors) {
            error.text = format!("{} (HTTP 409)", describe_pending_approval(&approval));
            error.approval_id = Some(approval.id.clone());
        }
        ids.push(approval.id);
    }
    Ok(ids)
}

/// Signs one `message`. If that needs an approval, requests it under `name`, and waits if `args` says so.
pub async fn sign_with_approval(
    client: &Client,
    key: &str,
    message: &[u8],
    name: &str,
    args: &ApprovalArgs,
) -> anyhow::Result<Signature> {
    let mut waiter = ApprovalWaiter::default();
    loop {
        let mut problem = match client.sign(key, None, message).await {
            Err(Error::Refused(problem)) if problem.code == ErrorCode::ApprovalPending => problem,
            result => return Ok(result?),
        };
        let messages = vec![create_message_spec(MessageDigest::from_message(message), name)];
        let approval = request_approval(client, key, args, messages).await?;
        if !args.wait {
            problem.detail = describe_pending_approval(&approval);
            return Err(Error::Refused(problem).into());
        }
        waiter.wait_for_approval(client, &approval.id).await?;
    }
}

fn create_message_spec(digest: MessageDigest, name: &str) -> MessageSpec {
    let start = name.ceil_char_boundary(name.len().saturating_sub(MAX_MESSAGE_NAME_LEN));
    MessageSpec { digest: hex::encode(digest.0), name: name[start..].into() }
}

async fn request_approval(
    client: &Client,
    key: &str,
    args: &ApprovalArgs,
    messages: Vec<MessageSpec>,
) -> anyhow::Result<ApprovalStatus> {
    let reason = args.reason.clone().unwrap_or_default();
    let spec = ApprovalSpec { key: key.into(), messages, reason, expires_in_seconds: None };
    client.request_approval(&spec).await.context("cannot request an approval")
}

fn describe_pending_approval(approval: &ApprovalStatus) -> String {
    format!(
        "approval {} has {} of {} votes; repeat the command once it is approved, or pass --wait",
        approval.id,
        approval.approvals.len(),
        approval.required_approvals
    )
}
