//! Where the requests of a run spend their time, from the nodes' `leafsign_step_duration_seconds`.

use std::collections::BTreeMap;
use std::fmt::Write;

use crate::cluster::Node;

const PREFIX: &str = "leafsign_step_duration_seconds_";

/// The value of each series, by its name and labels.
pub struct StepSample(BTreeMap<String, f64>);

impl StepSample {
    pub fn fetch(node: &Node) -> Self {
        let client = reqwest::blocking::Client::builder().tls_certs_only([]).no_proxy().build();
        let response =
            client.unwrap().get(format!("http://{}/metrics", node.metrics_address)).send();
        let text = response.and_then(|response| response.text()).unwrap();
        let parse_line = |line: &str| {
            let (series, value) = line.strip_prefix(PREFIX)?.split_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        };
        Self(text.lines().filter_map(parse_line).collect())
    }

    /// Returns each step's mean since `earlier`, and the bound of the bucket with its p99, in ms.
    pub fn describe_since(&self, earlier: &Self) -> String {
        let get_increase = |series: &str| self.0[series] - earlier.0.get(series).unwrap_or(&0.0);
        let mut text = String::new();
        for series in self.0.keys() {
            let Some(labels) = series.strip_prefix("count{") else { continue };
            let (label, count) = (labels.trim_end_matches('}'), get_increase(series));
            let parse_bound = |bucket: &String| -> Option<f64> {
                let bound = bucket.strip_prefix("bucket{le=\"")?.strip_suffix(labels)?;
                bound
                    .strip_suffix("\",")?
                    .parse()
                    .ok()
                    .filter(|_| get_increase(bucket) >= 0.99 * count)
            };
            if count > 0.0 {
                let mean_ms = 1e3 * get_increase(&format!("sum{{{labels}")) / count;
                let p99_ms =
                    1e3 * self.0.keys().filter_map(parse_bound).fold(f64::INFINITY, f64::min);
                let step = label.trim_start_matches("step=").trim_matches('"');
                write!(text, " {step} {mean_ms:.1}/{p99_ms}").unwrap();
            }
        }
        text
    }
}
