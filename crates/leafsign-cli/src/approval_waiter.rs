//! Waits until the messages of an approval can be signed, under that approval or under others.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, bail};
use leafsign_client::{Client, Error};
use leafsign_protocol::ErrorCode;
use leafsign_protocol::admin::approvals::{ApprovalState, ApprovalStatus};

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// What one command has learned of its team's other approvals.
#[derive(Default)]
pub struct ApprovalWaiter {
    /// The digests of each complete approval, by its ID. A list has only the first few.
    digests: HashMap<String, Vec<String>>,
    /// For each awaited approval, the complete ones that have already ended a wait for it. They may have been
    /// used under another request ID, which only an attempt to sign shows.
    tried_ids: HashMap<String, HashSet<String>>,
}

impl ApprovalWaiter {
    /// Returns once approval `id` is approved, or other approvals cover its messages. It outlasts an outage.
    pub async fn wait_for_approval(&mut self, client: &Client, id: &str) -> anyhow::Result<()> {
        eprintln!("waiting for approval {id}; approvers run `leafsign approval approve {id}`");
        let mut interval = FIRST_POLL_INTERVAL;
        loop {
            match self.poll_approval(client, id).await {
                Ok(approval) => match approval.state {
                    ApprovalState::Pending => {}
                    // If it is used, another job has signed the same messages, so this one gets replays.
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

    /// Returns approval `id`, as approved if it is pending and others cover it.
    async fn poll_approval(&mut self, client: &Client, id: &str) -> Result<ApprovalStatus, Error> {
        let mut approval = client.get_approval(id).await?;
        if approval.state == ApprovalState::Pending
            && self.is_covered_by_others(client, &approval).await?
        {
            approval.state = ApprovalState::Approved;
        }
        Ok(approval)
    }

    async fn is_covered_by_others(
        &mut self,
        client: &Client,
        approval: &ApprovalStatus,
    ) -> Result<bool, Error> {
        let mut others = client.list_approvals(None).await?;
        others.retain(|it| {
            it.key == approval.key
                && it.team == approval.team
                && matches!(it.state, ApprovalState::Approved | ApprovalState::Used)
        });
        let complete_ids = HashSet::<String>::from_iter(others.into_iter().map(|it| it.id));
        self.digests.retain(|id, _| complete_ids.contains(id));
        for id in &complete_ids {
            if !self.digests.contains_key(id) {
                let messages = match client.get_approval(id).await {
                    // A new approval has displaced it.
                    Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Vec::new(),
                    result => result?.messages,
                };
                self.digests.insert(id.clone(), messages.into_iter().map(|it| it.digest).collect());
            }
        }
        // One that has lost a vote counts anew once it is complete again.
        let tried_ids = self.tried_ids.entry(approval.id.clone()).or_default();
        tried_ids.retain(|id| complete_ids.contains(id));
        let untried = self.digests.iter().filter(|(id, _)| !tried_ids.contains(*id));
        let digests = HashSet::<&String>::from_iter(untried.flat_map(|(_, digests)| digests));
        let is_covered = approval.messages.iter().all(|it| digests.contains(&it.digest));
        if is_covered {
            *tried_ids = complete_ids;
        }
        Ok(is_covered)
    }
}
