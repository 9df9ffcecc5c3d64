//! Requests and responses between replicas, over one-way frames.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use leafsign_protocol::{ReplicaId, Slot};
use tokio::sync::oneshot;

use super::{Node, PeerMessage, Request, Response};

pub struct Calls {
    /// Starts at a random value, so that a response to an earlier process matches nothing.
    next_call_id: u64,
    waiting: BTreeMap<(Slot, u64), oneshot::Sender<Option<Response>>>,
}

/// Removes a call that timed out or was cancelled.
struct Registration {
    node: Arc<Node>,
    key: (Slot, u64),
}

impl Calls {
    pub fn new(first_call_id: u64) -> Self {
        Self { next_call_id: first_call_id, waiting: BTreeMap::new() }
    }

    pub fn complete_call(&mut self, from: Slot, call_id: u64, response: Option<Response>) {
        if let Some(sender) = self.waiting.remove(&(from, call_id)) {
            let _ = sender.send(response);
        }
    }
}

impl Node {
    /// Sends `request` at once under `id`. The future gives `None` after a refusal or `timeout`.
    pub fn call_peer(
        self: &Arc<Self>,
        id: ReplicaId,
        to: Slot,
        request: Request,
        timeout: Duration,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let call_id = {
            let mut calls = self.calls.lock();
            calls.next_call_id = calls.next_call_id.wrapping_add(1);
            let call_id = calls.next_call_id;
            calls.waiting.insert((to, call_id), sender);
            call_id
        };
        let registration = Registration { node: self.clone(), key: (to, call_id) };
        self.send_to_peer(id, to, PeerMessage::Request { call_id, request });
        let response = tokio::time::timeout(timeout, receiver);
        async move {
            let _registration = registration;
            response.await.ok()?.ok()?
        }
    }

    pub fn send_response(&self, id: ReplicaId, to: Slot, call_id: u64, response: Option<Response>) {
        self.send_to_peer(id, to, PeerMessage::Response { call_id, response });
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.node.calls.lock().waiting.remove(&self.key);
    }
}
