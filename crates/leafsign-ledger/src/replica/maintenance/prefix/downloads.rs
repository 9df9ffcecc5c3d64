//! Exchanges hashes and blocks with the peers. Everything received is compared with a digest or a hash.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::operator::{OperatorReply, OperatorReplyFrame};

use super::{Digest, PrefixEvent, PrefixRequest, PrefixVerification, PrefixView, RETRY_INTERVAL};
use crate::storage::BlockHashes;

/// Bytes of hashes in one reply.
const MAX_REPLY_LEN: usize = 1 << 20;
/// A replica whose copy differs in more bytes leaves a candidate's check to its peers.
const MAX_SUBSTITUTES_LEN: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub(super) enum Download {
    Partial(Vec<u8>),
    Complete(BlockHashes),
}

impl PrefixVerification {
    /// Returns the reply to a peer's [`PrefixRequest::Hashes`].
    pub fn read_hashes(&self, digest: &Digest, position: u64) -> Option<Bytes> {
        let bytes = self.find_hashes(digest)?.as_bytes();
        let start = usize::try_from(position).ok().filter(|start| *start < bytes.len())?;
        Some(bytes.slice(start..bytes.len().min(start + MAX_REPLY_LEN)))
    }

    pub fn awaits_reply(&self, frame: &OperatorReplyFrame) -> bool {
        self.timeout.is_unanswered(frame.sequence)
    }

    pub fn handle_reply(&mut self, now: Duration, frame: OperatorReplyFrame) {
        let Some(request) = self.timeout.record_reply(now, frame.sequence) else { return };
        let is_awaited = self.awaited_request.take_if(|it| it.0 == frame.sequence).is_some();
        let Ok(OperatorReply::Chunk(bytes)) = frame.result else {
            self.next_request_at = now + RETRY_INTERVAL;
            return;
        };
        match request {
            PrefixRequest::Hashes { digest, position } => self.add_hashes(digest, position, &bytes),
            PrefixRequest::Blocks { offset } => {
                self.add_substitutes(now, offset, &bytes, is_awaited)
            }
            PrefixRequest::ProvenRecords { .. } => {
                unreachable!("only the scrub sends this request")
            }
        }
    }

    /// Returns the blocks in which `candidate` differs from the local copy, and that no peer has sent.
    pub(super) fn list_missing_blocks(&mut self, candidate: &BlockHashes) -> Vec<u64> {
        if self.substitutes.0 != candidate.get_digest() {
            self.substitutes = (candidate.get_digest(), BTreeMap::new());
        }
        let own = self.get_reported_hashes().map_or(&[][..], BlockHashes::as_slice);
        let differing =
            (0..).zip(candidate.as_slice().iter().zip(own)).filter(|(_, (new, old))| new != old);
        differing
            .map(|(index, _)| index)
            .filter(|index| !self.substitutes.1.contains_key(index))
            .collect()
    }

    pub(super) fn request_hashes(
        &mut self,
        now: Duration,
        view: &PrefixView,
        digest: Digest,
    ) -> Option<PrefixEvent> {
        let position = match self.downloads.get(&digest) {
            Some(Download::Partial(bytes)) => bytes.len() as u64,
            _ => 0,
        };
        let request = PrefixRequest::Hashes { digest, position };
        self.send_request(now, view, request, |_, reported_digest| *reported_digest == digest)
    }

    pub(super) fn request_block(
        &mut self,
        now: Duration,
        view: &PrefixView,
        candidate: &BlockHashes,
        index: u64,
    ) -> Option<PrefixEvent> {
        let range = self.layout.locate_bytes(index..index + 1);
        if self.substitutes.1.len() as u64 * (range.end - range.start) >= MAX_SUBSTITUTES_LEN {
            let cause = format!(
                "over {MAX_SUBSTITUTES_LEN} bytes of this replica's copy differ from its peers'"
            );
            self.record_verdict(now, candidate.get_digest(), Err(cause));
            return None;
        }
        let get_hash = |hashes: &BlockHashes| hashes.as_slice()[index as usize];
        self.send_request(
            now,
            view,
            PrefixRequest::Blocks { offset: range.start },
            |own, digest| own.find_hashes(digest).map(get_hash) == Some(get_hash(candidate)),
        )
    }

    /// Asks the peers in turn whose reported digest passes `is_source`.
    fn send_request(
        &mut self,
        now: Duration,
        view: &PrefixView,
        request: PrefixRequest,
        is_source: impl Fn(&Self, &Digest) -> bool,
    ) -> Option<PrefixEvent> {
        if self.awaited_request.is_some() || now < self.next_request_at {
            return None;
        }
        let sources =
            view.peers.iter().filter(|(_, it)| it.is_some_and(|it| is_source(self, &it.digest)));
        let sources = Vec::from_iter(sources.map(|(slot, _)| *slot));
        let sequence = self.next_sequence;
        let peer = sources[sequence.checked_rem(sources.len() as u64)? as usize];
        self.next_sequence = sequence.wrapping_add(1);
        self.awaited_request = Some((sequence, now));
        self.timeout.record_request(now, sequence, request);
        Some(PrefixEvent::Request { peer, sequence, request })
    }

    /// A download that lacks its digest starts again.
    fn add_hashes(&mut self, digest: Digest, position: u64, received: &[u8]) {
        let mut bytes = match self.downloads.remove(&digest) {
            Some(Download::Partial(bytes)) => bytes,
            // This is the late reply to a request that was repeated.
            Some(complete) => {
                self.downloads.insert(digest, complete);
                return;
            }
            None => Vec::new(),
        };
        if bytes.len() as u64 == position {
            bytes.extend(received);
        }
        let download = match bytes.len() < self.layout.get_hashes_len() {
            true => Some(Download::Partial(bytes)),
            false => BlockHashes::from_bytes(self.layout, bytes.into())
                .filter(|hashes| hashes.get_digest() == digest)
                .map(Download::Complete),
        };
        self.downloads.extend(download.map(|download| (digest, download)));
    }

    /// A late reply can be for an earlier candidate, so only one that `is_awaited` can fail the present one.
    fn add_substitutes(&mut self, now: Duration, offset: u64, blocks: &[u8], is_awaited: bool) {
        let Some(candidate) = self.find_hashes(&self.substitutes.0).cloned() else { return };
        let missing_indexes = self.list_missing_blocks(&candidate);
        let first_index = self.layout.locate_blocks(offset..offset + 1).start;
        for (index, block) in self.layout.split_blocks(first_index, blocks) {
            if missing_indexes.binary_search(&index).is_ok()
                && candidate.matches_block(index, block)
            {
                self.substitutes.1.insert(index, Bytes::copy_from_slice(block));
            }
        }
        if is_awaited
            && missing_indexes.contains(&first_index)
            && !self.substitutes.1.contains_key(&first_index)
        {
            let cause = format!("a peer no longer has its block at offset {offset}");
            self.record_verdict(now, candidate.get_digest(), Err(cause));
        }
    }
}
