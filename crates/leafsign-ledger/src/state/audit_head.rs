//! The head of the audit log's hash chain, which another thread can compute.
//!
//! A binding with a login's claims is ten blocks of SHA-256, and each hash needs the previous one. That
//! takes as long as all the applier's other work. Only checkpoints and queries read the head.

mod bindings;

use std::sync::{Arc, OnceLock, mpsc};

use leafsign_protocol::audit::AuditHead;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

pub(super) use self::bindings::{BatchBindings, BindingSubject, BoundBatch};

/// Fewer records take less time to hash than another thread takes to wake.
const MIN_TASK_RECORD_COUNT: usize = 32;
/// The applier waits while this many entries do.
const MAX_QUEUED_TASK_COUNT: usize = 32;

/// It has the encoding of an [`AuditHead`], whose value no thread's timing changes.
#[derive(Clone, Debug)]
pub struct PendingAuditHead {
    /// The head before `records`.
    head: Arc<OnceLock<AuditHead>>,
    records: UnhashedRecords,
    hasher: Option<AuditHasher>,
}

/// The handle of a thread, which ends with the last handle.
#[derive(Clone, Debug)]
pub struct AuditHasher(mpsc::SyncSender<HashTask>);

#[derive(Clone, Debug, Default)]
struct UnhashedRecords(Vec<RecordGroup>);

#[derive(Clone, Debug)]
enum RecordGroup {
    /// One record.
    Encoded(Vec<u8>),
    Bindings(BoundBatch),
}

/// `previous` is set, or is the result of an earlier task.
struct HashTask {
    previous: Arc<OnceLock<AuditHead>>,
    records: UnhashedRecords,
    result: Arc<OnceLock<AuditHead>>,
}

impl PendingAuditHead {
    /// Returns the head after all appended records.
    pub fn wait_for_head(&self) -> AuditHead {
        self.records.extend_chain(*self.head.wait())
    }

    pub fn set_hasher(&mut self, hasher: Option<AuditHasher>) {
        self.hasher = hasher;
    }

    /// Appends the record whose encoding `write_record` appends to its argument.
    pub(super) fn append_record(&mut self, write_record: impl FnOnce(&mut Vec<u8>)) {
        let mut encoding = Vec::new();
        write_record(&mut encoding);
        self.records.0.push(RecordGroup::Encoded(encoding));
    }

    pub(super) fn append_bindings(&mut self, batch: BoundBatch) {
        if !batch.bindings.indexes.is_empty() {
            self.records.0.push(RecordGroup::Bindings(batch));
        }
    }

    /// Hashes the appended records, or passes them to the thread. Call it after each entry.
    pub(super) fn start_hashing(&mut self) {
        let record_count = self.records.count_records();
        if record_count == 0 {
            return;
        }
        let is_short = record_count < MIN_TASK_RECORD_COUNT && self.head.get().is_some();
        match self.hasher.as_ref().filter(|_| !is_short) {
            Some(AuditHasher(sender)) => {
                let previous = std::mem::take(&mut self.head);
                let records = std::mem::take(&mut self.records);
                let task = HashTask { previous, records, result: self.head.clone() };
                sender.send(task).expect("the thread runs while it has a handle");
            }
            None => {
                self.head = Arc::new(self.wait_for_head().into());
                self.records = UnhashedRecords::default();
            }
        }
    }
}

impl AuditHasher {
    pub fn start() -> Self {
        let (sender, tasks) = mpsc::sync_channel(MAX_QUEUED_TASK_COUNT);
        let run_tasks = move || {
            for HashTask { previous, records, result } in tasks {
                result.get_or_init(|| records.extend_chain(*previous.wait()));
            }
        };
        let thread = std::thread::Builder::new().name("audit".into()).spawn(run_tasks);
        thread.expect("the replica's threads can be started");
        Self(sender)
    }
}

impl UnhashedRecords {
    fn count_records(&self) -> usize {
        let counts = self.0.iter().map(|group| match group {
            RecordGroup::Encoded(_) => 1,
            RecordGroup::Bindings(batch) => batch.bindings.indexes.len(),
        });
        counts.sum()
    }

    /// Does what [`AuditHead::append_record`] does for each record.
    fn extend_chain(&self, AuditHead { record_count, mut hash }: AuditHead) -> AuditHead {
        let mut hash_record = |record: &[u8]| {
            hash = Sha256::new_with_prefix(hash).chain_update(record).finalize().into();
        };
        for group in &self.0 {
            match group {
                RecordGroup::Encoded(record) => hash_record(record),
                RecordGroup::Bindings(batch) => batch.visit_encodings(&mut hash_record),
            }
        }
        AuditHead { record_count: record_count + self.count_records() as u64, hash }
    }
}

impl From<AuditHead> for PendingAuditHead {
    fn from(head: AuditHead) -> Self {
        Self { head: Arc::new(head.into()), records: UnhashedRecords::default(), hasher: None }
    }
}

impl Default for PendingAuditHead {
    fn default() -> Self {
        AuditHead::default().into()
    }
}

impl Serialize for PendingAuditHead {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.wait_for_head().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PendingAuditHead {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        AuditHead::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use leafsign_protocol::audit::AuditRecord;
    use leafsign_protocol::encode;

    use super::*;

    #[test]
    fn every_clone_has_the_head_of_its_own_records() {
        for hasher in [None, Some(AuditHasher::start())] {
            let (mut pending, mut expected) = (PendingAuditHead::default(), AuditHead::default());
            pending.set_hasher(hasher);
            let mut clones = Vec::new();
            for index in 0..10 * MAX_QUEUED_TASK_COUNT {
                for action in (0..index % 3 * MIN_TASK_RECORD_COUNT).map(|it| it.to_string()) {
                    let record = AuditRecord::Admin { time_ms: 1, actor: "ledger".into(), action };
                    expected.append_record(&record);
                    pending.append_record(|output| output.extend_from_slice(&encode(&record)));
                }
                if index % 4 != 0 {
                    pending.start_hashing();
                }
                clones.push((pending.clone(), expected));
            }
            for (clone, expected) in clones.into_iter().rev() {
                assert_eq!(encode(&clone), encode(&expected));
            }
        }
    }
}
