//! The time that a link's data waits behind other data of the same link.

use std::time::Duration;

/// Compares the transit times of a link's data frames and of its control frames, which overtake
/// them. Distance, another flow's queue, a busy receiver and the offset of the clocks are in both,
/// so the difference is the backlog that the link's senders have caused.
///
/// ```
/// # use leafsign_flow::LinkBacklog;
/// let mut backlog = LinkBacklog::default();
/// backlog.record_control_frame(9000, 8700);
/// backlog.record_data_frame(9100, 8750);
/// assert_eq!(backlog.get_delay().as_millis(), 50);
/// backlog.record_control_frame(9200, 8800);
/// assert_eq!(backlog.get_delay().as_millis(), 0);
/// ```
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkBacklog {
    /// Of the latest frame of each kind: the receiver's wall time minus the sender's.
    control_transit_ms: Option<i64>,
    data_transit_ms: Option<i64>,
}

impl LinkBacklog {
    pub fn record_control_frame(&mut self, received_ms: u64, sent_ms: u64) {
        self.control_transit_ms = Some(received_ms.wrapping_sub(sent_ms) as i64);
    }

    pub fn record_data_frame(&mut self, received_ms: u64, sent_ms: u64) {
        self.data_transit_ms = Some(received_ms.wrapping_sub(sent_ms) as i64);
    }

    pub fn get_delay(&self) -> Duration {
        let transits_ms = self.data_transit_ms.zip(self.control_transit_ms);
        let delay_ms =
            transits_ms.map_or(0, |(data_ms, control_ms)| data_ms.saturating_sub(control_ms));
        Duration::from_millis(delay_ms.clamp(0, u32::MAX.into()) as u64)
    }
}
