//! Hashes many public inputs: one-time public keys and Merkle nodes.

use alloc::vec::Vec;

use super::kernel::{Kernels, MAX_LANE_COUNT, append_padding};
use crate::hash::{Node, PREFIX_LEN, append_bytes};
use crate::{Backend, HashFamily};

/// Collects hash inputs, and hashes consecutive inputs of equal length in one kernel call.
pub(crate) struct HashBatch {
    kernels: Kernels,
    /// The padded inputs that wait for a kernel call, each `padded_len` bytes long.
    inputs: Vec<u8>,
    padded_len: usize,
    input_count: usize,
    outputs: Vec<Node>,
}

impl HashBatch {
    pub(crate) fn new(backend: Backend, family: HashFamily) -> Self {
        let (kernels, inputs) = (Kernels::new(backend, family), Vec::with_capacity(4096));
        Self { kernels, inputs, padded_len: 0, input_count: 0, outputs: Vec::new() }
    }

    /// Adds the input that consists of `prefix` and `parts`.
    #[inline]
    pub(crate) fn push<'a>(
        &mut self,
        prefix: &[u8; PREFIX_LEN],
        parts: impl IntoIterator<Item = &'a [u8]>,
    ) {
        let start = self.inputs.len();
        self.inputs.extend_from_slice(prefix);
        parts.into_iter().for_each(|part| append_bytes(&mut self.inputs, part));
        append_padding(self.kernels.family, &mut self.inputs, start);
        let padded_len = self.inputs.len() - start;
        if padded_len != self.padded_len {
            self.flush_inputs();
            self.padded_len = padded_len;
        }
        self.input_count += 1;
        if self.input_count == self.kernels.select(MAX_LANE_COUNT).lane_count() {
            self.flush_inputs();
        }
    }

    /// Returns the hashes of the inputs since the last call, in order.
    pub(crate) fn finish(&mut self) -> alloc::vec::Drain<'_, Node> {
        self.flush_inputs();
        self.outputs.drain(..)
    }

    fn flush_inputs(&mut self) {
        let input_count = core::mem::take(&mut self.input_count);
        if input_count == 0 {
            return;
        }
        let kernel = self.kernels.select(input_count);
        let (first_output, inputs_len) = (self.outputs.len(), input_count * self.padded_len);
        self.outputs.resize(first_output + kernel.lane_count(), [0; 32]);
        kernel.hash_inputs(
            &self.inputs[..inputs_len],
            self.padded_len,
            &mut self.outputs[first_output..],
        );
        self.outputs.truncate(first_output + input_count);
        if self.kernels.family.output_len() == 24 {
            self.outputs[first_output..].iter_mut().for_each(|node| node[24..].fill(0));
        }
        self.inputs.drain(..inputs_len);
    }
}
