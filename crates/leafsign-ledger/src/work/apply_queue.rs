//! The order in which the applier runs its tasks.

use std::collections::VecDeque;

use super::applier::{ApplyTask, Read};

/// Lookups wait for a longer backlog of entries. The leader would otherwise go on deciding for the
/// followers' signers faster than it applies, and only its own signers would wait.
const MAX_OVERTAKEN_COUNT: usize = 8;

/// A request passes the applier up to four times: for its lookup, its entry, and its signer's
/// fetches of a tree and of leaves. Only its entry must wait for the earlier entries.
///
/// The other three overtake waiting entries, and no other task. They then see the state that they
/// would have seen if those entries had been committed later.
///
/// A status overtakes any backlog, since a lagging replica must still be observable.
#[derive(Debug, Default)]
pub struct ApplyQueue {
    tasks: VecDeque<ApplyTask>,
    /// The tasks at the front that none may overtake, so that a flood of reads starves no entry.
    ordered_count: usize,
}

impl ApplyQueue {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn push_task(&mut self, task: ApplyTask) {
        if matches!(task, ApplyTask::Read(Read::Status { .. })) {
            return self.tasks.insert(self.ordered_count, task);
        }
        let overtakes_entries = matches!(
            task,
            ApplyTask::LookUp { .. } | ApplyTask::Read(Read::Tree { .. } | Read::Leaves { .. })
        );
        let overtaken = self.tasks.range(self.ordered_count..).rev().take(MAX_OVERTAKEN_COUNT);
        let overtaken =
            overtaken.take_while(|task| overtakes_entries && matches!(task, ApplyTask::Apply(_)));
        self.tasks.insert(self.tasks.len() - overtaken.count(), task);
    }

    pub fn pop_task(&mut self) -> Option<ApplyTask> {
        if self.ordered_count == 0 {
            let entry_index =
                self.tasks.iter().position(|task| matches!(task, ApplyTask::Apply(_)));
            self.ordered_count = entry_index.map_or(0, |index| index + 1);
        }
        self.ordered_count = self.ordered_count.saturating_sub(1);
        self.tasks.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_tasks(queue: &mut ApplyQueue, letters: &str) {
        for letter in letters.chars() {
            queue.push_task(match letter {
                'a' => ApplyTask::Apply(Vec::new()),
                's' => ApplyTask::TakeSnapshot,
                _ => {
                    let round = letter.to_digit(10).unwrap().into();
                    ApplyTask::LookUp { round, batches: Vec::new() }
                }
            });
        }
    }

    fn pop_tasks(queue: &mut ApplyQueue, task_count: usize) -> String {
        let format_task = |task| match task {
            ApplyTask::Apply(_) => "a".into(),
            ApplyTask::LookUp { round, .. } => round.to_string(),
            _ => "s".into(),
        };
        std::iter::from_fn(|| queue.pop_task()).take(task_count).map(format_task).collect()
    }

    #[test]
    fn lets_lookups_overtake_only_entries() {
        let mut queue = ApplyQueue::default();
        push_tasks(&mut queue, "aa1a2sa3");
        assert_eq!(pop_tasks(&mut queue, 9), "12aaas3a");
    }

    #[test]
    fn makes_lookups_wait_for_a_long_backlog() {
        let (mut queue, overtaken) = (ApplyQueue::default(), "a".repeat(MAX_OVERTAKEN_COUNT));
        push_tasks(&mut queue, &format!("aa{overtaken}1a2"));
        assert_eq!(pop_tasks(&mut queue, usize::MAX), format!("aa1a2{overtaken}"));
    }

    #[test]
    fn applies_entries_between_continuous_lookups() {
        let mut queue = ApplyQueue::default();
        push_tasks(&mut queue, "aa1");
        assert_eq!(pop_tasks(&mut queue, 1), "1");
        push_tasks(&mut queue, "23");
        assert_eq!(pop_tasks(&mut queue, 9), "a23a");
    }
}
