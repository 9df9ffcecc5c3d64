//! Requests one approval for the files of a `sign` command that need it, and waits for the approvers.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail};
use leafsign_client::{Client, Error};
use leafsign_protocol::MessageDigest;
use leafsign_protocol::admin::approvals::{
    ApprovalSpec, ApprovalState, MAX_APPROVAL_MESSAGE_COUNT, MAX_MESSAGE_NAME_LEN, MessageSpec,
};

use crate::sign_jobs::{FileJob, FileResult};

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Requests approvals for the jobs whose result is `approval_pending`, names them in those results, and
/// returns their IDs.
pub async fn request_approvals(
    client: &Client,
    key: &str,
    reason: &str,
    jobs: &[FileJob],
    results: &mut [FileResult],
) -> anyhow::Result<Vec<String>> {
    // Equal files have one request ID, and so need one signature.
    let mut messages = BTreeMap::<MessageDigest, _>::new();
    for (job, error) in
        jobs.iter().zip(results).filter_map(|(job, it)| Some((job, it.as_mut().err()?)))
    {
        if let Some(digest) = error.unapproved_digest {
            let mut name = job.input.to_string_lossy().into_owned();
            name.drain(..name.ceil_char_boundary(name.len().saturating_sub(MAX_MESSAGE_NAME_LEN)));
            let message = MessageSpec { digest: hex::encode(digest.0), name };
            messages.entry(digest).or_insert((message, Vec::new())).1.push(error);
        }
    }
    let mut messages = Vec::from_iter(messages.into_values());
    messages.sort_by(|first, second| first.0.name.cmp(&second.0.name));
    let mut ids = Vec::new();
    for group in messages.chunks_mut(MAX_APPROVAL_MESSAGE_COUNT) {
        let messages = group.iter().map(|(message, _)| message.clone()).collect();
        let spec = ApprovalSpec {
            key: key.into(),
            messages,
            reason: reason.into(),
            expires_in_seconds: None,
        };
        let approval =
            client.request_approval(&spec).await.context("cannot request an approval")?;
        for error in group.iter_mut().flat_map(|(_, errors)| errors) {
            error.text = format!(
                "approval {} has {} of {} votes; repeat the command once it is approved, or pass --wait (HTTP 409)",
                approval.id,
                approval.approvals.len(),
                approval.required_approvals
            );
            error.approval_id = Some(approval.id.clone());
        }
        ids.push(approval.id);
    }
    Ok(ids)
}

/// Returns once approval `id` is approved. It outlasts an outage, and the expiry of a job's login.
pub async fn wait_for_approval(client: &Client, id: &str) -> anyhow::Result<()> {
    eprintln!("waiting for approval {id}; approvers run `leafsign approval approve {id}`");
    let mut interval = FIRST_POLL_INTERVAL;
    loop {
        match client.get_approval(id).await {
            Ok(approval) => match approval.state {
                ApprovalState::Pending => {}
                // Another job has signed the same messages, so this one gets replays.
                ApprovalState::Approved | ApprovalState::Used => return Ok(()),
                ApprovalState::Expired => bail!("approval {id} has expired"),
                ApprovalState::Rejected => {
                    bail!(
                        "approval {id} was rejected by {:?}",
                        approval.rejected_by.unwrap_or_default()
                    )
                }
            },
            Err(error @ Error::Unavailable { .. }) => eprintln!("warning: {error}"),
            Err(error) => return Err(error).context(format!("cannot wait for approval {id}")),
        }
        tokio::time::sleep(interval).await;
        interval = (2 * interval).min(MAX_POLL_INTERVAL);
    }
}
