//! Latency, failures and gaps: in total, per label, per fault and per second.

use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;

use super::Fault;
use crate::history::Header;
use crate::report::{Figures, Report, Second};

/// A fault also delays the requests that are in flight when it starts, so its window starts earlier.
const WINDOW_LEAD_US: i64 = 250_000;

/// Accumulates requests by their scheduled time. All times are Unix microseconds.
pub struct LatencyTables {
    origin_us: i64,
    labels: BTreeMap<String, LabelTable>,
    /// A fault's window lasts until the next fault starts.
    windows: Vec<(String, Range<i64>, Tally)>,
    start_delays: Tally,
}

#[derive(Default)]
struct LabelTable {
    /// The disjoint intervals in which load was offered.
    spans: Vec<Range<i64>>,
    total: Tally,
    seconds: BTreeMap<i64, SecondTable>,
}

struct SecondTable {
    tally: Tally,
    /// Bit `n` is set if a signature arrived in millisecond `n` of this second.
    success_bits: [u64; 16],
    received_count: u64,
}

#[derive(Clone)]
struct Tally {
    latencies_us: Histogram<u32>,
    failed_count: u64,
    extra_attempt_count: u64,
}

impl LatencyTables {
    pub fn new(headers: &[&Header], faults: &[Fault]) -> Self {
        let headers = headers.iter().filter(|header| !header.is_probe);
        let labels =
            headers.clone().map(|header| (header.label.clone(), LabelTable::default())).collect();
        let origin_us = headers.map(|header| header.start_time_us).min().unwrap_or(0);
        let mut starts: Vec<_> = faults
            .iter()
            .map(|fault| (fault.start_ms * 1000 - WINDOW_LEAD_US, fault.name.as_str()))
            .collect();
        starts.sort();
        if starts.first().is_some_and(|(start_us, _)| *start_us > origin_us) {
            starts.insert(0, (origin_us, "before any fault"));
        }
        let ends = starts.iter().skip(1).map(|(start_us, _)| *start_us).chain([i64::MAX]);
        let windows = starts
            .iter()
            .zip(ends)
            .map(|((start_us, name), end_us)| {
                (name.to_string(), *start_us..end_us, Tally::default())
            })
            .collect();
        Self { origin_us, labels, windows, start_delays: Tally::default() }
    }

    /// Adds the interval in which one history offered load.
    pub fn add_span(&mut self, label: &str, mut span: Range<i64>) {
        let spans = &mut self.labels.get_mut(label).expect("`new` saw every history's label").spans;
        spans.retain(|other| {
            let is_disjoint = other.end < span.start || span.end < other.start;
            if !is_disjoint {
                span = span.start.min(other.start)..span.end.max(other.end);
            }
            is_disjoint
        });
        spans.push(span);
    }

    /// Adds a request. A failed one counts with its time until the failure.
    pub fn add_request(
        &mut self,
        label: &str,
        scheduled_us: i64,
        latency_us: u32,
        attempt_count: usize,
        is_signed: bool,
    ) {
        let table = self.labels.get_mut(label).expect("`new` saw every history's label");
        if is_signed {
            let end_ms = (scheduled_us + i64::from(latency_us) - self.origin_us).div_euclid(1000);
            let bit = end_ms.rem_euclid(1000) as usize;
            let second = table.seconds.entry(end_ms.div_euclid(1000)).or_default();
            second.success_bits[bit / 64] |= 1 << (bit % 64);
            second.received_count += 1;
        }
        let second = (scheduled_us - self.origin_us).div_euclid(1_000_000);
        let second = &mut table.seconds.entry(second).or_default().tally;
        let window = self.windows.iter_mut().find(|(_, range, _)| range.contains(&scheduled_us));
        for tally in
            [&mut table.total, second].into_iter().chain(window.map(|window| &mut window.2))
        {
            tally.latencies_us.record(latency_us.into()).expect("the histogram resizes itself");
            tally.failed_count += u64::from(!is_signed);
            tally.extra_attempt_count += attempt_count.saturating_sub(1) as u64;
        }
    }

    /// Adds the time from a request's scheduled time to its first attempt.
    pub fn add_start_delay(&mut self, delay_us: u32) {
        self.start_delays
            .latencies_us
            .record(delay_us.into())
            .expect("the histogram resizes itself");
    }

    /// Fills in the figures of `report`. `skips` has the time and size of each increase of `skipped`.
    pub fn fill_report(&self, skips: &[(i64, u64)], report: &mut Report) {
        let all_labels: Vec<_> = self.labels.values().collect();
        let compute_figures =
            |name: &str, tally: &Tally, tables: &[&LabelTable], range: Range<i64>| {
                let clipped: Vec<_> = tables.iter().map(|table| table.clip_spans(&range)).collect();
                let durations = clipped
                    .iter()
                    .map(|spans| spans.iter().map(|span| span.end - span.start).sum());
                let duration_us: i64 = durations.max().unwrap_or(0);
                let gaps = tables.iter().zip(&clipped).flat_map(|(table, spans)| {
                    spans.iter().map(|span| table.find_longest_gap_ms(self.origin_us, span))
                });
                let skips = skips.iter().filter(|(time_us, _)| range.contains(time_us));
                let signed_count = tally.latencies_us.len() - tally.failed_count;
                Figures {
                    name: name.to_owned(),
                    request_count: tally.latencies_us.len(),
                    failed_count: tally.failed_count,
                    extra_attempt_count: tally.extra_attempt_count,
                    signatures_per_second: signed_count as f64 * 1e6 / duration_us.max(1) as f64,
                    p50_ms: tally.get_quantile_ms(0.5),
                    p99_ms: tally.get_quantile_ms(0.99),
                    p999_ms: tally.get_quantile_ms(0.999),
                    max_ms: tally.get_quantile_ms(1.0),
                    longest_gap_ms: gaps.max().unwrap_or(0),
                    skipped_leaves: skips.map(|(_, count)| count).sum(),
                }
            };
        let mut total = Tally::default();
        for (label, table) in &self.labels {
            total.latencies_us += &table.total.latencies_us;
            total.failed_count += table.total.failed_count;
            total.extra_attempt_count += table.total.extra_attempt_count;
            report.labels.push(compute_figures(label, &table.total, &[table], i64::MIN..i64::MAX));
            let seconds = table.seconds.iter().map(|(second, table)| table.to_second(*second));
            let seconds = seconds.filter(|second| second.request_count > 0);
            report.seconds.insert(label.clone(), seconds.collect());
        }
        report.start_time_ms = self.origin_us / 1000;
        report.start_delay_p99_ms = self.start_delays.get_quantile_ms(0.99);
        report.total = compute_figures("total", &total, &all_labels, i64::MIN..i64::MAX);
        for (name, range, tally) in &self.windows {
            report.fault_windows.push(compute_figures(name, tally, &all_labels, range.clone()));
        }
    }
}

impl LabelTable {
    fn clip_spans(&self, range: &Range<i64>) -> Vec<Range<i64>> {
        let spans =
            self.spans.iter().map(|span| span.start.max(range.start)..span.end.min(range.end));
        spans.filter(|span| !span.is_empty()).collect()
    }

    fn find_longest_gap_ms(&self, origin_us: i64, span: &Range<i64>) -> u64 {
        let (mut gap_ms, mut longest_ms) = (0, 0);
        for time_ms in (span.start - origin_us) / 1000..(span.end - origin_us) / 1000 {
            let bit = (time_ms % 1000) as usize;
            let second = self.seconds.get(&(time_ms / 1000));
            let has_success =
                second.is_some_and(|table| table.success_bits[bit / 64] >> (bit % 64) & 1 == 1);
            gap_ms = if has_success { 0 } else { gap_ms + 1 };
            longest_ms = longest_ms.max(gap_ms);
        }
        longest_ms
    }
}

impl SecondTable {
    fn to_second(&self, second: i64) -> Second {
        Second {
            second,
            request_count: self.tally.latencies_us.len(),
            failed_count: self.tally.failed_count,
            received_count: self.received_count,
            p50_ms: self.tally.get_quantile_ms(0.5),
            p99_ms: self.tally.get_quantile_ms(0.99),
            max_ms: self.tally.get_quantile_ms(1.0),
        }
    }
}

impl Default for SecondTable {
    fn default() -> Self {
        Self { tally: Tally::new(2), success_bits: [0; 16], received_count: 0 }
    }
}

impl Tally {
    fn new(significant_digits: u8) -> Self {
        let latencies_us = Histogram::new(significant_digits).expect("at most 5 digits");
        Self { latencies_us, failed_count: 0, extra_attempt_count: 0 }
    }

    fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.latencies_us.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self::new(3)
    }
}
