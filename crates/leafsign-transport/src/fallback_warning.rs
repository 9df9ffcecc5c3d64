//! Decides when a client warns that its link's UDP packets are dropped.

use std::time::Duration;

use leafsign_protocol::links::Path;

/// A session starts on TCP, and returns to it for about a second if its peer stalls.
const MIN_FALLBACK_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct FallbackWarning {
    /// When the present use of the fallback was first seen.
    start_time: Option<Duration>,
    is_logged: bool,
}

impl FallbackWarning {
    /// Records the `path` in use. Returns true at most once, if the stream `has_progress` after a fallback
    /// that has lasted. Without progress, the peer may be down.
    pub fn record_path(&mut self, now: Duration, path: Path, has_progress: bool) -> bool {
        if path != Path::FallbackStream {
            self.start_time = None;
            return false;
        }
        has_progress
            && now >= *self.start_time.get_or_insert(now) + MIN_FALLBACK_DURATION
            && !std::mem::replace(&mut self.is_logged, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_state` returns the path and the stream's progress in each second.
    fn list_warning_seconds(get_state: impl Fn(u64) -> (Path, bool)) -> Vec<u64> {
        let mut warning = FallbackWarning::default();
        Vec::from_iter((0..60).filter(|second| {
            let (path, has_progress) = get_state(*second);
            warning.record_path(Duration::from_secs(*second), path, has_progress)
        }))
    }

    #[test]
    fn warns_once_of_a_lasting_fallback() {
        assert_eq!(list_warning_seconds(|_| (Path::FallbackStream, true)), [3]);
        let get_path = |second| if second < 20 { Path::Datagrams } else { Path::FallbackStream };
        assert_eq!(list_warning_seconds(|second| (get_path(second), true)), [23]);
    }

    #[test]
    fn does_not_warn_of_short_fallbacks_or_of_a_silent_peer() {
        let get_path =
            |second| if second % 10 < 2 { Path::FallbackStream } else { Path::Datagrams };
        assert_eq!(list_warning_seconds(|second| (get_path(second), true)), [0; 0]);
        assert_eq!(list_warning_seconds(|second| (Path::FallbackStream, second >= 58)), [0; 0]);
    }
}
