//! The cluster spec: hosts by region, and settings for all nodes or for one.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use leafsign_ledger::reservations::StoreLayout;
use leafsign_process::config::load_toml;
use leafsign_protocol::limits::check_name;
use leafsign_protocol::{MAX_REPLICA_COUNT, Slot, SlotSet};
use leafsign_store::StoreUrl;
use leafsign_transport::Role;
use serde::Deserialize;
use toml::{Table, Value};

use super::heads::HeadPlacement;
use super::slots::{LedgerEntry, assign_first_slots, keep_slots};
use crate::node::{HEADS_FIELD, STORES_FIELD, check_head_stores, parse_store_urls};

const DEFAULT_LEDGER_PORT: u16 = 7100;
const DEFAULT_SIGNER_PORT: u16 = 7101;
const DEFAULT_CERTIFICATE_DAYS: u16 = 365;
const DEFAULT_DATA_ROOT: &str = "/var/lib/leafsign";

/// A checked spec.
pub struct Spec {
    pub path: PathBuf,
    pub certificate_validity: Duration,
    pub reservation_stores: Vec<StoreUrl>,
    /// By slot, the index of the store that holds its head.
    pub head_stores: Vec<usize>,
    /// In slot order.
    pub ledgers: Vec<Node>,
    pub signers: Vec<Node>,
    pub regions: Vec<Region>,
    /// By slot, as in a configuration's `ledgers`.
    ledger_addresses: Vec<String>,
    file: SpecFile,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub region: String,
    /// `host:port`, as other machines reach it.
    pub address: String,
    /// The names in the node's certificate that HTTPS clients check.
    pub certificate_hosts: Vec<String>,
    /// Fields of the node's configuration file.
    pub settings: Table,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    /// The regions that this region's clients fail over to first.
    #[serde(default)]
    pub near: Vec<String>,
    #[serde(default)]
    ledgers: Vec<Value>,
    #[serde(default)]
    signers: Vec<Value>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct SpecFile {
    #[serde(default)]
    reservation_stores: Vec<String>,
    /// In the order of the ledgers in the file.
    head_stores: Option<Vec<usize>>,
    certificate_days: Option<NonZeroU16>,
    data_root: Option<PathBuf>,
    #[serde(default)]
    ledger: Table,
    #[serde(default)]
    signer: Table,
    regions: Vec<Region>,
}

/// The `[ledger]` or `[signer]` table, overridden by one node's own fields.
#[derive(Deserialize)]
struct NodeFields {
    host: String,
    port: Option<NonZeroU16>,
    metrics_port: Option<NonZeroU16>,
    name: Option<String>,
    slot: Option<Slot>,
    listen: Option<SocketAddr>,
    #[serde(default)]
    extra_hosts: Vec<String>,
    #[serde(flatten)]
    settings: Table,
}

impl Spec {
    /// Gives the ledgers the slots of a new cluster.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file: SpecFile = load_toml(path)?;
        let addresses = file.list_ledger_entries().and_then(|entries| assign_first_slots(&entries));
        let spec = addresses.and_then(|addresses| Self::from_file(path, file, addresses));
        spec.with_context(|| path.display().to_string())
    }

    /// Gives the ledgers the slots that `assign_slots` returns for them and `previous_addresses`.
    pub fn with_slots(
        &self,
        assign_slots: impl FnOnce(&[LedgerEntry], &[String]) -> anyhow::Result<Vec<String>>,
        previous_addresses: &[String],
    ) -> anyhow::Result<Self> {
        let addresses = assign_slots(&self.file.list_ledger_entries()?, previous_addresses)?;
        Self::from_file(&self.path, self.file.clone(), addresses)
    }

    /// Gives the ledgers the slots of `previous_addresses`. A new address takes a slot of its region in `previous`.
    pub fn with_present_slots(
        &self,
        previous_addresses: &[String],
        previous: &HeadPlacement,
    ) -> anyhow::Result<Self> {
        let regions = self.regions.iter().flat_map(|it| vec![it.name.as_str(); it.ledgers.len()]);
        let (regions, find_region) =
            (Vec::from_iter(regions), |slot| previous.find_slot_region(slot));
        self.with_slots(
            |entries, it| keep_slots(entries, &regions, it, find_region),
            previous_addresses,
        )
    }

    /// Returns whether the file leaves it open which store holds which head.
    pub(super) fn needs_head_placement(&self) -> bool {
        self.file.head_stores.is_none() && self.reservation_stores.len() > 1
    }

    /// Unless the file has `head_stores`, keeps each store in the region that `previous` shows for it.
    /// Call it after [`Self::with_slots`].
    pub fn with_heads(mut self, previous: &HeadPlacement) -> anyhow::Result<Self> {
        let find_ledger = |(address, _): &LedgerEntry| {
            let node = self.ledgers.iter().find(|node| node.address == *address)?;
            Some((node.find_slot()?, node.region.as_str()))
        };
        let ledgers =
            Vec::from_iter(self.file.list_ledger_entries()?.iter().filter_map(find_ledger));
        let stores = previous.place_heads(&ledgers, &self.get_store_layout().record_urls);
        let stores = stores.filter(|_| self.file.head_stores.is_none());
        for ((slot, _), store) in ledgers.iter().zip(stores.into_iter().flatten()) {
            self.head_stores[usize::from(slot.0)] = store;
        }
        check_head_stores(&self.reservation_stores, &self.head_stores, self.get_slots())?;
        Ok(self)
    }

    /// Returns whether the file gives each ledger its `slot`.
    pub fn has_stated_slots(&self) -> bool {
        self.file.list_ledger_entries().iter().flatten().any(|(_, slot)| slot.is_some())
    }

    /// Returns whether release 0.4.0 runs this count of replicas and stores. It refuses `regions`.
    pub fn has_version_4_layout(&self) -> bool {
        [3, 5].contains(&self.ledgers.len()) && [1, 3].contains(&self.reservation_stores.len())
    }

    pub fn get_slots(&self) -> SlotSet {
        SlotSet::from_addresses(&self.ledger_addresses)
    }

    pub fn get_store_layout(&self) -> StoreLayout {
        let urls = Vec::from_iter(self.reservation_stores.iter().map(ToString::to_string));
        StoreLayout::new(&urls, &self.head_stores, self.get_slots())
    }

    pub(super) fn get_head_placement(&self) -> HeadPlacement {
        HeadPlacement::from_urls(
            self.get_store_layout().head_urls.iter(),
            &self.list_ledger_regions(),
        )
        .with_store_order(self.get_store_layout().record_urls)
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        self.ledgers.iter().chain(&self.signers)
    }

    /// Returns the region of each slot, which is empty for a removed one.
    pub fn list_ledger_regions(&self) -> Vec<String> {
        let find_region = |address: &String| {
            let node = self.ledgers.iter().find(|node| node.address == *address);
            node.map(|node| node.region.clone()).unwrap_or_default()
        };
        self.ledger_addresses.iter().map(find_region).collect()
    }

    pub fn list_ledger_addresses(&self) -> Vec<String> {
        self.ledger_addresses.clone()
    }

    fn from_file(
        path: &Path,
        file: SpecFile,
        ledger_addresses: Vec<String>,
    ) -> anyhow::Result<Self> {
        let find_index =
            |(address, _): &LedgerEntry| ledger_addresses.iter().position(|it| it == address);
        let entries = file.list_ledger_entries()?;
        let slot_indexes =
            Vec::from_iter(entries.iter().map(|it| find_index(it).expect("each has a slot")));
        let (ledger_count, slots) = (entries.len(), SlotSet::from_addresses(&ledger_addresses));
        let data_root = file.data_root.clone().unwrap_or_else(|| DEFAULT_DATA_ROOT.into());
        let (mut ledgers, mut signers) = (Vec::new(), Vec::new());
        for (region_index, region) in file.regions.iter().enumerate() {
            check_region(region, &file.regions)
                .with_context(|| format!("field `regions[{region_index}]`"))?;
            for (index, entry) in region.ledgers.iter().enumerate() {
                let role = Role::Replica(Slot(slot_indexes[ledgers.len()] as u8));
                let node = Node::from_entry(entry, &file.ledger, role, region, &data_root);
                let field = || format!("field `regions[{region_index}].ledgers[{index}]`");
                ledgers.push(node.with_context(field)?);
            }
            for (index, entry) in region.signers.iter().enumerate() {
                let node = Node::from_entry(entry, &file.signer, Role::Signer, region, &data_root);
                let field = || format!("field `regions[{region_index}].signers[{index}]`");
                signers.push(node.with_context(field)?);
            }
        }
        ensure!(!signers.is_empty(), "field `regions.signers`: list at least one signer");
        let days = file.certificate_days.map_or(DEFAULT_CERTIFICATE_DAYS, NonZeroU16::get);
        let certificate_validity = Duration::from_secs(u64::from(days) * 86_400);
        let reservation_stores = parse_stores(&file.reservation_stores, &ledgers)
            .with_context(|| format!("field `{STORES_FIELD}`"))?;
        let listed_stores = file.head_stores.clone().unwrap_or_else(|| {
            let regions = file.regions.iter().enumerate();
            let indexes = regions.flat_map(|(index, region)| vec![index; region.ledgers.len()]);
            match file.regions.len() == reservation_stores.len() {
                true => indexes.collect(),
                false => (0..ledger_count).map(|slot| slot % reservation_stores.len()).collect(),
            }
        });
        check_head_stores(
            &reservation_stores,
            &listed_stores,
            SlotSet::from_count(ledger_count as u8),
        )
        .with_context(|| format!("field `{HEADS_FIELD}`"))?;
        let mut head_stores =
            Vec::from_iter((0..slots.get_end()).map(|it| it % reservation_stores.len()));
        slot_indexes
            .iter()
            .zip(listed_stores)
            .for_each(|(index, store)| head_stores[*index] = store);
        ledgers.sort_by_key(Node::find_slot);
        let spec = Self {
            reservation_stores,
            head_stores,
            path: path.into(),
            certificate_validity,
            ledgers,
            signers,
            regions: file.regions.clone(),
            ledger_addresses,
            file,
        };
        let (mut addresses, mut names) = (BTreeSet::new(), BTreeSet::new());
        for Node { address, name, .. } in spec.list_nodes() {
            ensure!(
                addresses.insert(address),
                "field `regions`: two nodes have the address {address}; give one another `port`"
            );
            ensure!(
                names.insert(name.to_lowercase()),
                "field `regions`: two signers have the name {name}; give one another `name`"
            );
        }
        Ok(spec)
    }
}

impl SpecFile {
    fn list_ledger_entries(&self) -> anyhow::Result<Vec<LedgerEntry>> {
        let mut entries = Vec::new();
        for (region_index, region) in self.regions.iter().enumerate() {
            for (index, entry) in region.ledgers.iter().enumerate() {
                let read_entry = |fields: NodeFields| {
                    let (host, port) = fields.parse_endpoint(DEFAULT_LEDGER_PORT)?;
                    Ok((format_address(&host, port), fields.slot))
                };
                let entry = NodeFields::parse(entry, &self.ledger).and_then(read_entry);
                let field = || format!("field `regions[{region_index}].ledgers[{index}]`");
                entries.push(entry.with_context(field)?);
            }
        }
        ensure!(
            (1..=MAX_REPLICA_COUNT).contains(&entries.len()),
            "field `regions.ledgers`: the regions list {} ledgers; list 1 to {MAX_REPLICA_COUNT} in total",
            entries.len()
        );
        Ok(entries)
    }
}

impl NodeFields {
    fn parse(entry: &Value, defaults: &Table) -> anyhow::Result<Self> {
        let mut table = defaults.clone();
        match entry {
            Value::String(host) => table.extend([("host".into(), host.as_str().into())]),
            Value::Table(fields) => table.extend(fields.clone()),
            _ => bail!("write \"HOST\", \"HOST:PORT\" or {{ host = \"HOST\", port = PORT }}"),
        }
        for field in ["ledgers", "regions"] {
            ensure!(!table.contains_key(field), "`{field}` follows from the spec; remove it");
        }
        if let Some(field) =
            [STORES_FIELD, HEADS_FIELD].into_iter().find(|field| table.contains_key(*field))
        {
            bail!("`{field}` is a top-level field; move it to the first line of the spec");
        }
        table.try_into().map_err(super::flatten_error)
    }

    fn parse_endpoint(&self, default_port: u16) -> anyhow::Result<(String, u16)> {
        let (host, own_port) = parse_host(&self.host)?;
        Ok((host, own_port.or(self.port).map_or(default_port, NonZeroU16::get)))
    }
}

impl Node {
    pub fn find_slot(&self) -> Option<Slot> {
        match self.role {
            Role::Replica(slot) => Some(slot),
            _ => None,
        }
    }

    /// Returns the base URL of a signer.
    pub fn get_endpoint(&self) -> String {
        format!("https://{}", self.address)
    }

    fn from_entry(
        entry: &Value,
        defaults: &Table,
        role: Role,
        region: &Region,
        data_root: &Path,
    ) -> anyhow::Result<Self> {
        let fields = NodeFields::parse(entry, defaults)?;
        ensure!(role != Role::Signer || fields.slot.is_none(), "a signer has no `slot`; remove it");
        let default_port =
            if role == Role::Signer { DEFAULT_SIGNER_PORT } else { DEFAULT_LEDGER_PORT };
        let (host, port) = fields.parse_endpoint(default_port)?;
        let name = match (role, fields.name) {
            (Role::Signer, Some(name)) => name,
            (Role::Signer, None) => derive_signer_name(&host, port),
            (_, Some(_)) => bail!("a ledger is named by its slot; remove `name`"),
            (_, None) => role.to_string(),
        };
        check_name("signer", &name)?;
        ensure!(
            role != Role::Signer || name.starts_with("signer-"),
            "`name` is {name:?}; start it with \"signer-\""
        );

        // A DNS name can resolve to either family, and `[::]` accepts both.
        let any_ip: IpAddr = if host.parse::<Ipv4Addr>().is_err() {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        let listen_ip = host.parse().ok().filter(IpAddr::is_loopback).unwrap_or(any_ip);
        let listen = fields.listen.unwrap_or(SocketAddr::new(listen_ip, port));
        let mut settings = Table::new();
        settings.insert("listen".into(), listen.to_string().into());
        settings.insert("data_dir".into(), Value::try_from(data_root.join(&name))?);
        if let Some(metrics_port) = fields.metrics_port {
            let metrics_listen = SocketAddr::new(listen.ip(), metrics_port.get());
            settings.insert("metrics_listen".into(), metrics_listen.to_string().into());
        }
        settings.extend(fields.settings);

        let address = format_address(&host, port);
        let mut certificate_hosts = Vec::new();
        if role == Role::Signer {
            certificate_hosts.push(host);
            for extra_host in &fields.extra_hosts {
                certificate_hosts.push(parse_host(extra_host)?.0);
            }
        }
        Ok(Self { name, role, region: region.name.clone(), address, certificate_hosts, settings })
    }
}

fn format_address(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

fn parse_stores(urls: &[String], ledgers: &[Node]) -> anyhow::Result<Vec<StoreUrl>> {
    let stores = parse_store_urls(urls)?;
    if let Some(store) = stores.iter().find(|store| store.get_directory().is_some()) {
        let mut machines = BTreeSet::new();
        for node in ledgers {
            let (host, _) = parse_host(&node.address)?;
            let is_loopback = host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
            machines.insert(if is_loopback { "localhost".to_owned() } else { host });
        }
        ensure!(
            machines.len() == 1,
            "{store} is a directory on one machine, but the ledgers are on {}; use PostgreSQL or a bucket",
            Vec::from_iter(machines).join(", ")
        );
    }
    Ok(stores)
}

fn check_region(region: &Region, regions: &[Region]) -> anyhow::Result<()> {
    check_name("region", &region.name)?;
    let is_same_name = |other: &&Region| other.name.eq_ignore_ascii_case(&region.name);
    ensure!(
        regions.iter().filter(is_same_name).count() == 1,
        "two regions have the name {:?}; merge them",
        region.name
    );
    match region.near.iter().find(|name| regions.iter().all(|other| other.name != **name)) {
        Some(name) => bail!("`near` lists {name:?}; use the `name` of another region"),
        None => Ok(()),
    }
}

/// The name depends only on the address, so adding or removing a signer renames no other.
fn derive_signer_name(host: &str, port: u16) -> String {
    let name = format!("signer-{}", host.replace(':', "-"));
    if port == DEFAULT_SIGNER_PORT { name } else { format!("{name}-{port}") }
}

/// Splits `HOST` or `HOST:PORT`, and returns the host in canonical form.
fn parse_host(text: &str) -> anyhow::Result<(String, Option<NonZeroU16>)> {
    let text = text.trim().to_lowercase();
    if let Ok(ip) = text.trim_start_matches('[').trim_end_matches(']').parse::<IpAddr>() {
        return Ok((ip.to_string(), None));
    }
    let describe = || {
        format!(
            "{text:?} is not a host; write a DNS name or an IP address, optionally with \":PORT\""
        )
    };
    let (host, port) = match text.rsplit_once(':') {
        Some((host, port)) => (host, Some(port.parse().ok().with_context(describe)?)),
        None => (text.as_str(), None),
    };
    if let Ok(address) = text.parse::<SocketAddr>() {
        return Ok((address.ip().to_string(), port));
    }
    rustls::pki_types::DnsName::try_from(host).ok().with_context(describe)?;
    Ok((host.to_owned(), port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_form_of_host() {
        for (text, host, port) in [
            (" Signer.Example.COM ", "signer.example.com", 0),
            ("example.com:8443", "example.com", 8443),
            ("192.0.2.1:1", "192.0.2.1", 1),
            ("2001:DB8:0::1", "2001:db8::1", 0),
            ("[2001:db8::1]:443", "2001:db8::1", 443),
        ] {
            assert_eq!(parse_host(text).unwrap(), (host.to_owned(), NonZeroU16::new(port)));
        }
        for text in ["", "a b", "https://example.com", "example.com:0", "a:70000", "../x", "1.2.3"]
        {
            assert!(parse_host(text).is_err(), "{text:?} was accepted");
        }
    }
}
