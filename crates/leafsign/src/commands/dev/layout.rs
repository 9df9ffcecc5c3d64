//! The directory of a local cluster: its size, ports and files.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use leafsign_client::ClientConfig;
use leafsign_process::config::load_toml;
use serde::{Deserialize, Serialize};

use super::Args;
use super::store::get_default_store;
use crate::UsageError;
use crate::commands::migrate::{find_unmigrated_version, migrate_directory};
use crate::deployment::{CLIENT_FILE, Changes, OPERATOR_FILE, Spec, write_deployment};
use crate::files::{PUBLIC_MODE, SECRET_MODE, replace_file};
use crate::node::{STORES_FIELD, check_stores_outside, parse_store_urls};
use crate::secrets::generate_token;

const SETTINGS_FILE: &str = "dev.toml";
const SPEC_FILE: &str = "spec.toml";
const DATA_DIRECTORY: &str = "data";
/// Version 1 has no `reservation_stores`.
const SETTINGS_VERSION: u32 = 2;

/// A prepared directory, locked against a second `dev`. Paths in its files are relative, so it can
/// be copied or moved; only the reservation store stays where it is.
pub struct Layout {
    pub directory: PathBuf,
    pub spec: Spec,
    pub client_config: ClientConfig,
    settings: Settings,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    version: u32,
    ledgers: u16,
    signers: u16,
    base_port: u16,
    #[serde(default)]
    reservation_stores: Vec<String>,
    /// Once set, missing data never leads to a new bootstrap.
    is_bootstrapped: bool,
}

impl Layout {
    /// `state_directory` stands in for `$XDG_STATE_HOME`.
    pub fn prepare(
        directory: &Path,
        state_directory: Option<&Path>,
        args: &Args,
    ) -> anyhow::Result<Self> {
        let describe = || format!("cannot use --data-dir {}", directory.display());
        std::fs::create_dir_all(directory).with_context(describe)?;
        let directory = directory.canonicalize().with_context(describe)?;
        let lock = File::create(directory.join("dev.lock")).with_context(describe)?;
        lock.try_lock().context("another `leafsign dev` runs there").with_context(describe)?;
        let mut settings = Settings::load(&directory, args)?;
        settings.check_ports()?;
        if settings.reservation_stores.is_empty() {
            settings.reservation_stores.push(get_default_store(&directory, state_directory)?);
        }
        parse_store_urls(&settings.reservation_stores)
            .and_then(|stores| check_stores_outside(&stores, &directory))
            .context("--reservation-store")?;
        migrate_replicas(&directory, settings.ledgers, args)?;
        settings.save(&directory)?;
        replace_file(&directory.join(SPEC_FILE), &settings.format_spec(), PUBLIC_MODE)?;
        let spec = Spec::load(&directory.join(SPEC_FILE))?;
        write_deployment(
            &spec,
            &directory,
            &Changes { may_move_ledgers: true, ..Changes::default() },
        )?;

        let client_path = directory.join(CLIENT_FILE);
        let mut client_config: ClientConfig = load_toml(&client_path)?;
        if client_config.token.is_empty() && !settings.is_bootstrapped {
            client_config.token = generate_token();
            replace_file(&client_path, &toml::to_string(&client_config)?, SECRET_MODE)?;
        }
        client_config.ca_file = directory.join(&client_config.ca_file);
        client_config.ignore_proxy = true;
        Ok(Self { directory, spec, client_config, settings, _lock: lock })
    }

    pub fn is_bootstrapped(&self) -> bool {
        self.settings.is_bootstrapped
    }

    pub fn record_bootstrap(&mut self) -> anyhow::Result<()> {
        self.settings.is_bootstrapped = true;
        self.settings.save(&self.directory)
    }

    pub fn get_reservation_stores(&self) -> &[String] {
        &self.settings.reservation_stores
    }

    pub fn get_data_dir(&self, node_name: &str) -> PathBuf {
        self.directory.join(DATA_DIRECTORY).join(node_name)
    }
}

/// Runs before any file is rewritten, so that after a refusal the earlier release still starts.
fn migrate_replicas(directory: &Path, replica_count: u16, args: &Args) -> anyhow::Result<()> {
    for slot in 0..replica_count {
        let data_dir = directory.join(DATA_DIRECTORY).join(format!("ledger-{slot}"));
        let Some(version) = find_unmigrated_version(&data_dir) else { continue };
        ensure!(
            args.nothing_lost || args.migrate,
            "{} has cluster version {version}, and nothing was changed. --nothing-lost migrates it, after \
             which no earlier release opens it. If it was restored from a copy, pass --migrate instead, \
             and run `leafsign recover --restored`",
            directory.display()
        );
        migrate_directory(&data_dir)
            .with_context(|| format!("cannot migrate {}", data_dir.display()))?;
    }
    Ok(())
}

impl Settings {
    /// Options that are absent keep the values of the directory's previous run.
    fn load(directory: &Path, args: &Args) -> anyhow::Result<Self> {
        let path = directory.join(SETTINGS_FILE);
        let previous = if path.exists() {
            load_toml(&path)?
        } else {
            let names = [SPEC_FILE, OPERATOR_FILE, CLIENT_FILE, DATA_DIRECTORY];
            if let Some(name) = names.iter().find(|name| directory.join(name).exists()) {
                anyhow::bail!(
                    "{} has {name} but no {SETTINGS_FILE}, so `dev` did not create it; use an empty --data-dir",
                    directory.display()
                );
            }
            Self {
                version: SETTINGS_VERSION,
                ledgers: args.ledgers.unwrap_or(3),
                signers: 3,
                base_port: 7100,
                reservation_stores: Vec::new(),
                is_bootstrapped: false,
            }
        };
        ensure!(
            (1..=SETTINGS_VERSION).contains(&previous.version),
            "{} has version {}; expected 1 to {SETTINGS_VERSION}",
            path.display(),
            previous.version
        );
        ensure!(
            args.ledgers.is_none_or(|count| count == previous.ledgers),
            "this directory has {} ledgers; leave --ledgers out, or use a new --data-dir",
            previous.ledgers
        );
        let collect_set = |urls: &[String]| BTreeSet::from_iter(urls.iter().cloned());
        let has_new_stores = !args.reservation_stores.is_empty()
            && collect_set(&args.reservation_stores) != collect_set(&previous.reservation_stores);
        // The ledger's log names its stores, so it would ignore other ones.
        ensure!(
            !previous.is_bootstrapped || previous.reservation_stores.is_empty() || !has_new_stores,
            "this directory uses the reservation stores {:?}; leave --reservation-store out, or use a new --data-dir",
            previous.reservation_stores
        );
        let reservation_stores = match has_new_stores {
            true => args.reservation_stores.clone(),
            false => previous.reservation_stores,
        };
        Ok(Self {
            version: SETTINGS_VERSION,
            reservation_stores,
            signers: args.signers.unwrap_or(previous.signers),
            base_port: args.base_port.unwrap_or(previous.base_port),
            ..previous
        })
    }

    fn save(&self, directory: &Path) -> anyhow::Result<()> {
        replace_file(&directory.join(SETTINGS_FILE), &toml::to_string(self)?, PUBLIC_MODE)
    }

    fn check_ports(&self) -> anyhow::Result<()> {
        let port_count = 2 * (self.signers + self.ledgers);
        let last_port = self.base_port.checked_add(port_count).ok_or_else(|| {
            UsageError(format!(
                "--base-port {} leaves no room for {port_count} ports",
                self.base_port
            ))
        })?;
        for port in self.base_port + 1..=last_port {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
                format!(
                    "cannot listen on port {port}; stop what uses it, or choose another --base-port"
                )
            })?;
        }
        Ok(())
    }

    /// The ports after `base_port` go to the signers, the ledgers, and their metrics, in that order.
    fn format_spec(&self) -> String {
        let format_node = |offset: u16, fields: &str| {
            let port = self.base_port + 1 + offset;
            let metrics_port = port + self.signers + self.ledgers;
            format!("  {{ host = \"127.0.0.1:{port}\", metrics_port = {metrics_port}{fields} }},\n")
        };
        let ledgers: String =
            (0..self.ledgers).map(|slot| format_node(self.signers + slot, "")).collect();
        let signers: String = (0..self.signers)
            .map(|index| format_node(index, &format!(", name = \"signer-{index}\"")))
            .collect();
        let stores = toml::Value::from(self.reservation_stores.clone());
        format!(
            "{STORES_FIELD} = {stores}\n\
             data_root = \"../{DATA_DIRECTORY}\"\ncertificate_days = 3650\n\n[signer]\nextra_hosts = [\"localhost\"]\n\n\
             [[regions]]\nname = \"local\"\nledgers = [\n{ledgers}]\nsigners = [\n{signers}]\n"
        )
    }
}
