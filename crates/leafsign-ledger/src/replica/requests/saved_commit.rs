//! The last commit that a disk shows. A reply waits for it, since a restore keeps only the entries whose
//! commit a disk, a signer or the heads show (H14).
//!
//! That is normally this replica's disk. Another voter's counts too, so that one slow disk delays a reply
//! only until that voter's next status.

use leafsign_protocol::Mark;

use crate::consensus::Log;

#[derive(Clone, Debug)]
pub struct SavedCommit {
    /// The last commit that the log writer has got.
    requested: Option<Mark>,
    saved: Option<Mark>,
    /// It is committed here too, so the log keeps it.
    saved_by_peer: Option<Mark>,
}

impl SavedCommit {
    /// The checkpoint or the log on the disk must show the commit of `saved`.
    pub fn new(saved: Option<Mark>) -> Self {
        Self { requested: saved, saved, saved_by_peer: None }
    }

    pub fn get_mark(&self) -> Option<Mark> {
        std::cmp::max_by_key(self.saved, self.saved_by_peer, |mark| get_index(*mark))
    }

    pub fn get_own_mark(&self) -> Option<Mark> {
        self.saved
    }

    pub fn is_saving(&self) -> bool {
        self.saved != self.requested
    }

    pub fn is_requested(&self, mark: Mark) -> bool {
        get_index(Some(mark)) <= get_index(self.requested)
    }

    /// Returns `commit` if the caller must pass it to the log writer.
    pub fn request_save(&mut self, commit: Option<Mark>) -> Option<Mark> {
        let commit = commit.filter(|mark| !self.is_requested(*mark))?;
        Some(*self.requested.insert(commit))
    }

    /// Ignores a `commit` that was requested before `log` was replaced.
    pub fn record_save(&mut self, log: &Log, commit: Mark) {
        let is_later = get_index(self.saved) < get_index(Some(commit));
        if is_later && self.is_requested(commit) && log.contains(&commit) != Some(false) {
            self.saved = Some(commit);
        }
    }

    /// This replica knows that the first `commit_count` entries of `log` are committed.
    pub fn record_peer_save(&mut self, log: &Log, commit_count: u64, commit: Mark) {
        if log.contains(&commit) == Some(true) {
            let mark = log.get_mark_before(commit_count.min(commit.position.index + 1));
            self.saved_by_peer =
                std::cmp::max_by_key(self.saved_by_peer, mark, |it| get_index(*it));
        }
    }
}

fn get_index(mark: Option<Mark>) -> Option<u64> {
    mark.map(|mark| mark.position.index)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixtures::*;

    #[test]
    fn requests_each_commit_once_and_counts_only_saves_of_its_own_log() {
        let (log, [first, second, third]) = (create_log(5), [1, 2, 3].map(create_logged_mark));
        let mut commit = SavedCommit::new(Some(first));
        assert_eq!(commit.request_save(Some(first)), None);
        assert_eq!([(); 2].map(|()| commit.request_save(Some(second))), [Some(second), None]);
        commit.record_save(&log, third);
        commit.record_save(&log, create_foreign_mark(create_ballot(ORIGIN, 1), 2));
        assert_eq!((commit.get_mark(), commit.is_saving()), (Some(first), true));
        commit.record_save(&log, second);
        assert_eq!((commit.get_mark(), commit.is_saving()), (Some(second), false));
    }

    #[test]
    fn counts_the_save_of_a_peer_up_to_its_own_commit_and_does_not_report_it() {
        let (log, mut commit) = (create_log(5), SavedCommit::new(None));
        commit.record_peer_save(&log, 5, create_foreign_mark(create_ballot(ORIGIN, 1), 4));
        commit.record_peer_save(&log, 3, create_logged_mark(4));
        commit.record_peer_save(&log, 5, create_logged_mark(1));
        assert_eq!((commit.get_mark(), commit.get_own_mark()), (Some(create_logged_mark(2)), None));
    }
}
