//! When a connection whose data makes no progress is replaced or closed.

use std::io;
use std::time::Duration;

use crate::session::{IDLE_INTERVAL, KEEPALIVE_INTERVAL};

/// A connection without progress for this long is silent, and its client dials a replacement.
const NO_PROGRESS_THRESHOLD: Duration = KEEPALIVE_INTERVAL.saturating_mul(3);
/// A silent connection is closed once its peer has been heard for this long. Its heartbeats would
/// otherwise prevent a failover, while its log does not arrive.
const STALL_TIMEOUT: Duration = NO_PROGRESS_THRESHOLD.saturating_mul(2);
/// A connection whose peer is not heard may only be slow, so it is closed only once even an unused
/// stream was due a keepalive.
const IDLE_TIMEOUT: Duration = IDLE_INTERVAL;

#[derive(Default)]
pub(crate) struct Liveness {
    /// When the peer was first heard during the current silence.
    stall_start_time: Option<Duration>,
}

impl Liveness {
    /// Returns whether the connection is silent, and when to check again. It worked both ways until
    /// `progress_time`, and anything last arrived at `receive_time`.
    pub fn check_progress(
        &mut self,
        now: Duration,
        progress_time: Duration,
        receive_time: Duration,
    ) -> io::Result<(bool, Duration)> {
        let threshold_time = progress_time + NO_PROGRESS_THRESHOLD;
        if now < threshold_time {
            self.stall_start_time = None;
            return Ok((false, threshold_time));
        }
        let create_error = |message| io::Error::new(io::ErrorKind::TimedOut, message);
        if receive_time >= threshold_time
            && receive_time >= *self.stall_start_time.get_or_insert(receive_time) + STALL_TIMEOUT
        {
            let duration = now - progress_time;
            return Err(create_error(format!(
                "the peer is heard, but no data has passed for {duration:.1?}; check the path's MTU"
            )));
        }
        if now >= receive_time + IDLE_TIMEOUT {
            return Err(create_error(format!("the peer sent nothing for {IDLE_TIMEOUT:?}")));
        }
        Ok((true, receive_time + IDLE_TIMEOUT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(liveness: &mut Liveness, [now, progress, receive]: [u64; 3]) -> io::Result<bool> {
        let [now, progress, receive] = [now, progress, receive].map(Duration::from_millis);
        Ok(liveness.check_progress(now, progress, receive)?.0)
    }

    #[test]
    fn closes_a_connection_whose_peer_is_heard_while_no_data_passes() {
        let mut liveness = Liveness::default();
        assert!(!check(&mut liveness, [500, 0, 500]).unwrap());
        assert!(check(&mut liveness, [700, 0, 700]).unwrap());
        let error = check(&mut liveness, [1900, 0, 1900]).unwrap_err();
        assert!(error.to_string().contains("no data has passed for 1.9s"), "{error}");
    }

    #[test]
    fn keeps_a_connection_whose_paused_peer_resumes_on_one_path_first() {
        let mut liveness = Liveness::default();
        assert!(check(&mut liveness, [8000, 0, 0]).unwrap());
        assert!(check(&mut liveness, [9000, 0, 9000]).unwrap());
        assert!(!check(&mut liveness, [9100, 9100, 9100]).unwrap());
        assert!(check(&mut liveness, [19_100, 9100, 9100]).is_err());
    }
}
