//! Turns a signer's leaf hashes into the upload of a slice. That costs one SHA-256 per leaf, which
//! would be a tenth of the leader's time per binding.

use bytes::Bytes;
use leafsign_protocol::encode;
use leafsign_protocol::signer::TreeJobId;

use super::jobs::{Job, JobOutput, JobQueueKind};
use crate::state::{SliceLayout, TreeUpload};

/// A builder's result for one slice. `nodes` has the length that `layout` requires.
pub struct BuiltNodes {
    pub job_id: TreeJobId,
    pub layout: SliceLayout,
    pub identifier: [u8; 16],
    pub slice_index: u32,
    pub nodes: Bytes,
}

impl BuiltNodes {
    pub fn create_job(self) -> Job {
        let Self { job_id, layout, identifier, slice_index, nodes } = self;
        Job::new(JobQueueKind::Slice, move |_| {
            let slices = vec![layout.create_slice(identifier, slice_index, nodes)];
            let upload = encode(&TreeUpload { top_summary_nodes: Bytes::new(), slices });
            Ok(JobOutput::SliceCreated { job_id, upload })
        })
    }
}
