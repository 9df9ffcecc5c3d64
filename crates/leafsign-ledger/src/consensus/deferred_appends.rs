//! The appends that a follower has received while its applier has a backlog.
//!
//! They are not acknowledged yet, so the leader's window slows the stream to the applier's rate. To drop
//! one would leave a gap, after which the leader sends its whole window again.

use std::collections::VecDeque;

use bytes::Bytes;
use leafsign_protocol::{Ballot, Mark};

/// Twice the leader's window, which does not count a forwarded append. A later append is dropped.
const MAX_DEFERRED_BYTES: usize = 32 << 20;

/// The fields of [`super::Message::Append`].
#[derive(Clone, Debug)]
pub(super) struct Append {
    pub ballot: Ballot,
    pub stream: u64,
    pub previous: Option<Mark>,
    pub entries: Vec<Bytes>,
    pub unmarked_count: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct DeferredAppends {
    pub has_backlog: bool,
    /// Of one stream, in the order of arrival.
    appends: VecDeque<Append>,
    byte_count: usize,
}

impl DeferredAppends {
    /// Returns `append` unless it must wait for the applier or for an earlier append.
    pub fn admit_append(&mut self, append: Append) -> Option<Append> {
        // A restarted stream repeats every entry that the log lacks.
        let is_superseded = |it: &Append| (it.ballot, it.stream) != (append.ballot, append.stream);
        if self.appends.back().is_some_and(is_superseded) {
            (self.appends, self.byte_count) = Default::default();
        }
        // Any later append reveals the same gap as a probe.
        self.appends.pop_back_if(|it| it.entries.is_empty());
        if !self.has_backlog && self.appends.is_empty() {
            return Some(append);
        }
        if self.byte_count < MAX_DEFERRED_BYTES {
            self.byte_count += append.count_bytes();
            self.appends.push_back(append);
        }
        None
    }

    /// Returns the oldest append, unless the applier still has a backlog.
    pub fn pop_append(&mut self) -> Option<Append> {
        let append = self.appends.pop_front_if(|_| !self.has_backlog)?;
        self.byte_count -= append.count_bytes();
        Some(append)
    }
}

impl Append {
    fn count_bytes(&self) -> usize {
        self.entries.iter().map(|bytes| bytes.len() + size_of::<Self>()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn defer_append(deferred: &mut DeferredAppends, stream: u64, entries: &[Bytes]) {
        let (ballot, previous, unmarked_count) = Default::default();
        let append = Append { ballot, stream, previous, entries: entries.into(), unmarked_count };
        deferred.has_backlog = true;
        assert!(deferred.admit_append(append).is_none() && deferred.pop_append().is_none());
    }

    /// Returns the stream and the entry count of each append.
    fn drain_appends(deferred: &mut DeferredAppends) -> Vec<(u64, usize)> {
        deferred.has_backlog = false;
        let appends = std::iter::from_fn(|| deferred.pop_append());
        appends.map(|append| (append.stream, append.entries.len())).collect()
    }

    #[test]
    fn bounds_the_bytes_and_the_probes() {
        let (mut deferred, entries) = (DeferredAppends::default(), [vec![0; 1 << 20].into()]);
        (0..100).for_each(|_| defer_append(&mut deferred, 1, &entries));
        assert_eq!(drain_appends(&mut deferred).len(), MAX_DEFERRED_BYTES >> 20);
        (0..100).for_each(|_| defer_append(&mut deferred, 1, &[]));
        assert_eq!((drain_appends(&mut deferred), deferred.byte_count), (vec![(1, 0)], 0));
    }

    #[test]
    fn drops_the_appends_of_a_stream_that_has_restarted() {
        let (mut deferred, entries) = (DeferredAppends::default(), [vec![0].into()]);
        for stream in [1, 1, 2, 2] {
            defer_append(&mut deferred, stream, &entries);
        }
        assert_eq!(drain_appends(&mut deferred), [(2, 1); 2]);
    }
}
