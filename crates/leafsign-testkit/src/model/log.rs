//! Logs, marks and heads, packed so that states are cheap to copy and to hash.

use std::fmt;

const MAX_LOG_LEN: usize = 7;
const LEN_SHIFT: usize = 8 * MAX_LOG_LEN;
const FIELD_LIMIT: u8 = 8;

/// The rank of a ballot among those of one trace.
pub type Ballot = u8;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Payload {
    /// Binds the frontier to a request. The value tells the entries of two forks apart.
    Binding(u8),
    /// The last slice of a lower tree. The value stands for the root.
    Slice(u8),
    /// The first entry of a restore, which skips to this ceiling.
    Restore(u8),
    /// A step of a change to the voters or the stores.
    Change(u8),
}

/// A log, or the mark of its last entry: a mark's hash identifies every entry up to it.
///
/// Each entry is one byte, and the highest byte is the length.
#[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Log(u64);

/// What a replica has promised and acknowledged.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Head {
    pub vote: Ballot,
    pub mark: Log,
}

impl Log {
    pub const EMPTY: Self = Self(0);

    pub const fn get_len(self) -> usize {
        (self.0 >> LEN_SHIFT) as usize
    }

    /// Returns the ballot of the last entry, or 0 for an empty log.
    pub fn get_ballot(self) -> Ballot {
        self.get_len().checked_sub(1).map_or(0, |index| self.get_byte(index) >> 5)
    }

    pub const fn append_entry(self, ballot: Ballot, payload: Payload) -> Self {
        let (kind, value) = match payload {
            Payload::Binding(value) => (0, value),
            Payload::Slice(value) => (1, value),
            Payload::Restore(value) => (2, value),
            Payload::Change(value) => (3, value),
        };
        let fits = self.get_len() < MAX_LOG_LEN && ballot < FIELD_LIMIT && value < FIELD_LIMIT;
        assert!(fits, "the bounds allow an entry that a packed log cannot hold");
        let byte = (ballot << 5 | kind << 3 | value) as u64;
        Self(self.0 + (byte << (8 * self.get_len())) + (1 << LEN_SHIFT))
    }

    pub fn get_prefix(self, len: usize) -> Self {
        let len = len.min(self.get_len());
        Self(self.0 & ((1 << (8 * len)) - 1) | (len as u64) << LEN_SHIFT)
    }

    /// Returns every prefix, from the empty log to `self`.
    pub fn list_prefixes(self) -> impl DoubleEndedIterator<Item = Self> {
        (0..=self.get_len()).map(move |len| self.get_prefix(len))
    }

    pub fn list_payloads(self) -> impl DoubleEndedIterator<Item = Payload> {
        (0..self.get_len()).map(move |index| {
            let byte = self.get_byte(index);
            let value = byte % FIELD_LIMIT;
            match byte >> 3 & 0b11 {
                0 => Payload::Binding(value),
                1 => Payload::Slice(value),
                2 => Payload::Restore(value),
                _ => Payload::Change(value),
            }
        })
    }

    pub fn contains(self, mark: Self) -> bool {
        self.get_prefix(mark.get_len()) == mark
    }

    /// Returns whether the log contains `mark` or ends in a higher ballot.
    pub fn covers_mark(self, mark: Self) -> bool {
        self.contains(mark) || self.get_ballot() > mark.get_ballot()
    }

    pub fn get_common_prefix(self, other: Self) -> Self {
        self.list_prefixes().rfind(|prefix| other.contains(*prefix)).unwrap_or_default()
    }

    /// Returns the lowest leaf that the log has neither bound nor skipped.
    pub fn get_frontier(self) -> u8 {
        self.list_payloads().fold(0, |frontier, payload| match payload {
            Payload::Binding(_) => frontier + 1,
            Payload::Restore(ceiling) => frontier.max(ceiling),
            Payload::Slice(_) | Payload::Change(_) => frontier,
        })
    }

    /// Returns whether an entry after the prefix that it shares with `other` is a restore.
    pub fn has_restore_since(self, other: Self) -> bool {
        let mut payloads = self.list_payloads().skip(self.get_common_prefix(other).get_len());
        payloads.any(|payload| matches!(payload, Payload::Restore(_)))
    }

    fn get_byte(self, index: usize) -> u8 {
        self.0.to_le_bytes()[index]
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut list = formatter.debug_list();
        for (prefix, payload) in self.list_prefixes().skip(1).zip(self.list_payloads()) {
            list.entry(&format_args!("{}:{payload:?}", prefix.get_ballot()));
        }
        list.finish()
    }
}
