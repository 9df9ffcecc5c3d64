//! Signs any number of messages in concurrent batches, in order and in bounded memory.

use std::collections::VecDeque;

use leafsign_protocol::limits::MAX_BATCH_COUNT;
use tokio_util::task::AbortOnDropHandle;

use crate::{BatchRequest, Client, Error, Signature};

/// A full batch would delay the first results, and leave too few batches to spread over the signers.
const MAX_GROUP_COUNT: usize = MAX_BATCH_COUNT / 4;
/// A longer message is sent by itself, without Base64.
const MAX_GROUP_LEN: usize = 512 << 10;
const MAX_RUNNING_GROUP_COUNT: usize = 16;
/// A further group starts only below this, so that long messages do not slow each other on the link.
const MAX_RUNNING_LEN: usize = 2 << 20;

/// The outcomes of consecutive requests.
pub type GroupResults = Vec<Result<Signature, Error>>;

/// A queue of requests for one key. Dropping it cancels the running calls, which may spend their leaves.
pub struct BatchPipeline {
    key: String,
    open_group: Vec<BatchRequest>,
    open_len: usize,
    /// Each group's task and the length of its messages, oldest first.
    running_groups: VecDeque<(AbortOnDropHandle<GroupResults>, usize)>,
}

impl BatchPipeline {
    pub fn new(key: impl Into<String>) -> Self {
        let running_groups = VecDeque::new();
        Self { key: key.into(), open_group: Vec::new(), open_len: 0, running_groups }
    }

    /// Returns whether the caller should take results before it pushes another request.
    pub fn is_full(&self) -> bool {
        let running_len: usize = self.running_groups.iter().map(|(_, len)| len).sum();
        self.running_groups.len() >= MAX_RUNNING_GROUP_COUNT || running_len >= MAX_RUNNING_LEN
    }

    /// Adds `request`, and sends each complete group with `client`.
    pub fn push(&mut self, client: &Client, request: BatchRequest) {
        if self.open_len + request.message.len() > MAX_GROUP_LEN {
            self.flush(client);
        }
        self.open_len += request.message.len();
        self.open_group.push(request);
        if self.open_group.len() == MAX_GROUP_COUNT || self.open_len >= MAX_GROUP_LEN {
            self.flush(client);
        }
    }

    /// Sends the requests that are not sent yet.
    pub fn flush(&mut self, client: &Client) {
        if self.open_group.is_empty() {
            return;
        }
        let (client, key) = (client.clone(), self.key.clone());
        let requests = std::mem::take(&mut self.open_group);
        let task = tokio::spawn(async move {
            if let [BatchRequest { request_id, message }] = &requests[..] {
                return vec![client.sign(&key, request_id.as_deref(), message.clone()).await];
            }
            let reply = client.sign_batch(&key, &requests).await;
            reply.unwrap_or_else(|error| vec![Err(error); requests.len()])
        });
        let len = std::mem::take(&mut self.open_len);
        self.running_groups.push_back((AbortOnDropHandle::new(task), len));
    }

    /// Returns the verified results of the oldest group, or `None` if no group is running. A
    /// cancelled call loses no result.
    pub async fn take_results(&mut self) -> Option<GroupResults> {
        let (task, _) = self.running_groups.front_mut()?;
        let results = task.await.expect("signing neither panics nor is aborted");
        self.running_groups.pop_front();
        Some(results)
    }
}
