//! The timer of an HTTP/2 connection's pings. A ping or its reply waits behind the connection's
//! data, so its timeout counts from the connection's last progress.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use hyper::rt::{Sleep, Timer};

use crate::progress::Progress;

/// Each of its sleeps restarts when the connection makes progress.
pub(crate) struct PingTimer(pub Progress);

struct PingSleep {
    sleep: Pin<Box<tokio::time::Sleep>>,
    duration: Duration,
    progress: Progress,
}

impl Timer for PingTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        let sleep = Box::pin(tokio::time::sleep(duration));
        Box::pin(PingSleep { sleep, duration, progress: self.0.clone() })
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        self.sleep(deadline.saturating_duration_since(Instant::now()))
    }
}

impl Sleep for PingSleep {}

impl Future for PingSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.sleep.as_mut().poll(context));
            let Some(time) = self.progress.take_time() else { return Poll::Ready(()) };
            let deadline = time + self.duration;
            self.sleep.as_mut().reset(deadline.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn sleep_ends_one_duration_after_the_last_progress() {
        let (timer, duration) = (PingTimer(Progress::default()), Duration::from_millis(100));
        let sleep = timer.sleep(duration);
        tokio::time::sleep(duration).await;
        let progress_at = Instant::now();
        timer.0.record_now();
        sleep.await;
        assert!(progress_at.elapsed() >= duration);
    }
}
