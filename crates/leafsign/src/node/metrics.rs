//! A replica's Prometheus metrics; docs/operating/monitoring.md describes them.

use std::sync::atomic::AtomicU64;
use std::time::UNIX_EPOCH;

use leafsign_ledger::work::Metrics;
use leafsign_protocol::admin::{KeyState, KeyStatus};
use leafsign_protocol::operator::{Role, SignerStatus, StoreState, StoreStatus};
use leafsign_protocol::signer::Readiness;
use leafsign_protocol::{RELEASE, WIRE_VERSION};
use leafsign_transport::{Credentials, LinkCollector};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::SystemHost;

type KeyGauges = Family<[(&'static str, String); 1], Gauge<u64, AtomicU64>>;
/// A metric's name, its help text, and how to read it.
type KeyMetric = (&'static str, &'static str, fn(&KeyStatus) -> Option<u64>);

const KEY_METRICS: [KeyMetric; 17] = [
    ("capacity_leaves", "Leaves of the key", |key| Some(key.capacity)),
    ("spent_leaves", "Leaves bound to a message", |key| Some(key.spent)),
    ("skipped_leaves", "Leaves that will never be used", |key| Some(key.skipped)),
    ("leased_leaves", "Unspent leaves that signers hold", |key| {
        Some(key.leased - key.recovery_leaves)
    }),
    ("recovery_leaves", "Leaves set aside for later generations", |key| Some(key.recovery_leaves)),
    ("remaining_leaves", "Leaves not spent, skipped or leased", |key| Some(key.remaining)),
    ("held_leaves", "Last leaves, which sign only after a release", |key| Some(key.held_leaves)),
    ("reserved_leaves", "Unspent leaves that a restore would skip", |key| Some(key.reserved)),
    ("built_leaves", "Unspent leaves in built trees", |key| Some(key.built_leaves)),
    ("prebuilt_leaves", "Unspent leaves to keep built", |key| Some(key.prebuilt_leaves)),
    ("peak_rate", "Leaves of the busiest second in 35 days", |key| {
        Some(key.peak_leaves_per_second)
    }),
    ("tree_waits", "Requests that have waited for a tree", |key| Some(key.tree_waits)),
    ("max_rate", "Most leaves per second", |key| Some(key.max_rate)),
    ("ready", "1 if no request would wait for a tree", |key| Some(key.ready.into())),
    ("active", "1 unless frozen or exhausted", |key| Some((key.state == KeyState::Active).into())),
    ("backed_up", "1 if a finished backup holds the key", |key| Some(key.backed_up.into())),
    ("exhaustion_timestamp_seconds", "When the recent rate exhausts the key", |key| {
        key.exhaustion_forecast_ms.map(|time_ms| time_ms / 1000)
    }),
];

/// Returns the OpenMetrics text. A figure that the replica cannot confirm is left out.
pub fn render_metrics(metrics: &Metrics, host: &SystemHost, credentials: &Credentials) -> String {
    let Metrics { status, keys, .. } = metrics;
    let is_ready = status.readiness == Readiness::Ready;
    let is_sealed = matches!(status.readiness, Readiness::Sealed(_));
    let count_signers = |is_counted: fn(&&SignerStatus) -> bool| {
        status.signers.iter().filter(is_counted).count() as u64
    };
    let expiry = credentials.get_expiry().duration_since(UNIX_EPOCH).unwrap_or_default();

    let mut registry = Registry::with_prefix("leafsign");
    let mut add_gauge = |name: &str, help: &str, value: u64| {
        registry.register(format!("ledger_{name}"), help, ConstGauge::new(value));
    };
    add_gauge("ready", "1 if this replica votes and serves", is_ready.into());
    add_gauge("sealed", "1 if the ledger is sealed", is_sealed.into());
    add_gauge("leader", "1 if this replica leads", (status.role == Role::Leader).into());
    let replica_count = status.membership.0.as_ref().map_or(0, |it| it.replicas.slots.len());
    add_gauge("replicas", "Replicas of the cluster", replica_count as u64);
    let links = host.links.list_links();
    add_gauge("voting_replicas", "Voters that it hears", status.voting_replicas.len() as u64);
    let paths = links.iter().filter_map(|link| Some(link.get_status()?.path));
    let fallback_count =
        paths.filter(|path| *path == leafsign_transport::Path::FallbackStream).count();
    add_gauge("udp_blocked_links", "Links to replicas without UDP replies", fallback_count as u64);
    add_gauge("connections", "Authenticated incoming links", host.get_connection_count() as u64);
    add_gauge("connected_signers", "Signers that it hears", count_signers(|s| s.is_connected));
    add_gauge("archive_bytes", "Size of the archive records", status.archive_len);
    add_gauge(
        "cluster_version",
        "Version of the log's format and checks",
        status.cluster_version.into(),
    );
    add_gauge(
        "max_cluster_version",
        "Highest that this build supports",
        status.version.max_cluster_version.into(),
    );
    if let Some(head) = &status.head.0 {
        add_gauge("head_usable", "1 if it can write its head", head.error.is_none().into());
        let latency_us = head.latency_us.unwrap_or(0);
        add_gauge("head_write_microseconds", "Smoothed time of a write of its head", latency_us);
    }
    add_gauge("diverged", "1 while its state differs from a peer's", status.is_diverged.into());
    add_gauge(
        "last_refused_index",
        "Last entry with a refused decision, or 0",
        status.last_refused_index.unwrap_or(0),
    );
    let skewed_count =
        status.clock_offsets_ms.len() as u64 + count_signers(|s| s.clock_offset_ms.is_some());
    add_gauge("skewed_nodes", "Nodes whose clocks differ too much from its own", skewed_count);
    add_gauge("omitted_keys", "Keys that have no series here", metrics.omitted_key_count);
    if let Some(filter_bytes) = metrics.filter_bytes {
        add_gauge("archive_filter_bytes", "Memory of the request filters", filter_bytes);
    }
    let is_damaged = status.damaged_archive_offset.is_some();
    add_gauge(
        "archive_damaged",
        "1 while an archive record waits for a peer's copy",
        is_damaged.into(),
    );
    let is_unverified =
        status.archive_verification.0.as_ref().is_some_and(|it| !it.is_copy_verified);
    add_gauge(
        "archive_unverified",
        "1 while the archive records from before release 0.4.0 are unverified",
        is_unverified.into(),
    );
    if let Some(space) = status.disk_space {
        let available_bytes = space.free_bytes.saturating_sub(space.min_free_bytes);
        add_gauge("disk_available_bytes", "Free space above min_free_bytes", available_bytes);
    }
    if let Some(mark) = status.applied {
        add_gauge("applied_index", "Index of the last applied entry", mark.position.index);
        add_gauge("term", "Raft term of that entry, within its epoch", mark.position.term.number);
    }
    if is_ready {
        add_gauge("sessions", "Open signer sessions", count_signers(|s| s.has_session));
        let backup_time = status.last_backup_time_ms.unwrap_or(0) / 1000;
        add_gauge("backup_timestamp_seconds", "End of the latest backup, or 0", backup_time);
    }
    let help = "Unix time at which the node's certificate expires";
    registry.register(
        "certificate_expiry_timestamp_seconds",
        help,
        ConstGauge::new(expiry.as_secs()),
    );
    for (name, help, get_value) in KEY_METRICS {
        let gauges = KeyGauges::default();
        for key in keys {
            if let Some(value) = get_value(key) {
                gauges.get_or_create(&[("key", key.name.clone())]).set(value);
            }
        }
        registry.register(format!("key_{name}"), help, gauges);
    }
    // A sealed replica has no `keys`, but must report the suspect ones.
    let suspects = KeyGauges::default();
    let names = keys
        .iter()
        .map(|key| (&key.name, 0))
        .chain(status.suspect_keys.iter().map(|name| (name, 1)));
    names.for_each(|(name, value)| _ = suspects.get_or_create(&[("key", name.clone())]).set(value));
    registry.register("key_reuse_suspected", "1 if two histories may have used a leaf", suspects);
    let build = [("release", RELEASE.to_owned()), ("wire_version", WIRE_VERSION.to_string())];
    registry.register("build", "The node's release", Info::new(build));
    let (stages, steps) = (metrics.stages.clone(), metrics.steps.clone());
    registry.register_collector(Box::new(leafsign_signer::StageCollector { stages, steps }));
    registry.register_collector(Box::new(LinkCollector::new(&links)));
    register_stores(&mut registry, &status.stores);
    let unretired_stores = Family::<[(&str, String); 2], Gauge>::default();
    for store in status.list_old_stores() {
        let labels = [create_store_label(&store.url), ("denied", store.is_denied.to_string())];
        unretired_stores.get_or_create(&labels).set(1);
    }
    registry.register(
        "store_unretired",
        "1 for an old store that is not retired yet",
        unretired_stores,
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string cannot fail");
    text
}

/// Escapes `url`, which the encoder does not.
fn create_store_label(url: &str) -> (&'static str, String) {
    ("store", url.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"))
}

fn register_stores(registry: &mut Registry, stores: &[StoreStatus]) {
    let states = Family::<[(&str, String); 2], Gauge>::default();
    let [read_times, written_times] =
        [(); 2].map(|()| Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default());
    for store in stores {
        let label = create_store_label(&store.url);
        for state in StoreState::ALL {
            let labels = [label.clone(), ("state", state.get_name().into())];
            states.get_or_create(&labels).set((state == store.state).into());
        }
        let labels = [label];
        if let Some(latency_us) = store.latency_us {
            read_times.get_or_create(&labels).set(latency_us as f64 / 1e6);
        }
        if let Some(time_ms) = store.written_at_ms {
            written_times.get_or_create(&labels).set(time_ms as f64 / 1e3);
        }
    }
    let expiry_times = Family::<[(&str, String); 1], Gauge>::default();
    for (host, time) in leafsign_store::list_certificate_expiry_times() {
        expiry_times.get_or_create(&[("host", host)]).set(time);
    }
    let help = "Unix time at which the first of the current certificates of a store's host expires";
    registry.register("store_certificate_expiry_timestamp_seconds", help, expiry_times);
    registry.register("store_state", "1 for the state of the reservation store", states);
    registry.register("store_read_seconds", "Smoothed time of a read", read_times);
    registry.register(
        "store_written_timestamp_seconds",
        "Unix time at which the store record was written",
        written_times,
    );
}
