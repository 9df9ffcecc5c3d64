//! Regions, and the latency of requests in simulated time.

use leafsign_protocol::Slot;
use leafsign_protocol::admin::AdminRequest;

use super::call::{Answer, Request};
use super::network::NodeId;
use super::report::Violation;
use super::workload::MAIN_KEY;
use super::world::World;

/// Between central, west and europe, in this order.
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[2, 65, 80], [65, 2, 140], [80, 140, 2]];
const PROBE_INTERVAL_MS: u64 = 10;
const PROBE_TIMEOUT_MS: u64 = 5000;

impl World {
    /// With `has_regions`, assigns the replicas, the signers and the stores to central, west and europe in turn.
    pub fn place_in_regions(&mut self) {
        if !self.settings.has_regions {
            return;
        }
        let get_region = |node| match node {
            NodeId::Replica(slot) | NodeId::ReplicaCopy(slot) => {
                usize::from(slot.0) % ROUND_TRIPS_MS.len()
            }
            NodeId::Signer(index) | NodeId::Store(index) => index % ROUND_TRIPS_MS.len(),
        };
        for from in self.list_endpoints() {
            for to in self.list_endpoints() {
                let round_trip_ms = ROUND_TRIPS_MS[get_region(from)][get_region(to)];
                // A frame leaves at the end of its step.
                let latency_ms = (round_trip_ms / 2).saturating_sub(self.settings.step_ms);
                self.network.set_latency(from, to, latency_ms);
            }
        }
    }

    /// Sets the one-way latency of a link, as a standing queue does. [`Self::place_in_regions`] undoes it.
    pub fn set_latency(&mut self, from: NodeId, to: NodeId, latency_ms: u64) {
        self.network.set_latency(from, to, latency_ms);
    }

    /// Delays only the bulk channel of a link, as a backlog in that channel does.
    pub fn set_bulk_delay(&mut self, from: NodeId, to: NodeId, delay_ms: u64) {
        self.network.set_bulk_delay(from, to, delay_ms);
    }

    /// Delays each fsync of `slot` until its process ends.
    pub fn set_disk_delay(&mut self, slot: Slot, delay_ms: u64) {
        let process = self.get_replica(NodeId::Replica(slot)).process.as_mut();
        process.expect("only a running replica has a disk delay").workers.disk_delay_ms = delay_ms;
    }

    /// Reads a key's status through the log on each of `signers` during `duration_ms`, and returns
    /// the longest latency of each. A refusal counts as `PROBE_TIMEOUT_MS`.
    pub fn measure_max_latencies(
        &mut self,
        signers: &[usize],
        duration_ms: u64,
    ) -> Result<Vec<u64>, Violation> {
        self.run_probes(signers, duration_ms, |_| {
            Request::Admin(AdminRequest::GetKey { name: MAIN_KEY.into() })
        })
    }

    /// Like [`Self::measure_max_latencies`], with a new request to sign as each probe.
    pub fn measure_max_sign_latencies(
        &mut self,
        signers: &[usize],
        duration_ms: u64,
    ) -> Result<Vec<u64>, Violation> {
        self.run_probes(signers, duration_ms, |world| world.create_sign_request(MAIN_KEY))
    }

    fn run_probes(
        &mut self,
        signers: &[usize],
        duration_ms: u64,
        create_request: fn(&mut Self) -> Request,
    ) -> Result<Vec<u64>, Violation> {
        let (mut next_probe_ms, end_ms) = (self.now_ms, self.now_ms + duration_ms);
        let mut max_latencies_ms = vec![0; signers.len()];
        let mut probes = Vec::new();
        while self.now_ms < end_ms || !probes.is_empty() {
            if (next_probe_ms..end_ms).contains(&self.now_ms) {
                next_probe_ms += PROBE_INTERVAL_MS;
                for (index, signer) in signers.iter().enumerate() {
                    let request = create_request(self);
                    let call_id = self.send_request(*signer, request);
                    self.workload.awaited_answers.insert(call_id, None);
                    probes.push((index, call_id, self.now_ms));
                }
            }
            self.run_for(self.settings.step_ms)?;
            probes.retain(|(index, call_id, sent_ms)| {
                let latency_ms = match self.workload.awaited_answers[call_id] {
                    Some(Answer::Admin(..) | Answer::Signature(..)) => self.now_ms - sent_ms,
                    None if self.now_ms < sent_ms + PROBE_TIMEOUT_MS => return true,
                    _ => PROBE_TIMEOUT_MS,
                };
                max_latencies_ms[*index] = latency_ms.max(max_latencies_ms[*index]);
                self.workload.awaited_answers.remove(call_id);
                false
            });
        }
        Ok(max_latencies_ms)
    }
}
