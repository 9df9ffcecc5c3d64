//! Reading TOML configuration files.

use std::convert::Infallible;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use leafsign_protocol::{MAX_REPLICA_COUNT, REMOVED_ADDRESS, SlotSet};
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// How often a running process reads a file again, to apply its changes.
pub const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

/// A mistake in a configuration file. It never quotes a whole line, which may hold a secret.
#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", path.display())]
pub struct ConfigError {
    pub path: PathBuf,
    pub message: String,
}

impl ConfigError {
    /// Reports an invalid `field`; `problem` says what is wrong and how to fix it.
    pub fn for_field(path: &Path, field: &str, problem: impl std::fmt::Display) -> Self {
        Self { path: path.to_owned(), message: format!("field `{field}`: {problem}") }
    }
}

/// Reads a UTF-8 text file, without its byte order mark. The path `-` is standard input, which is
/// read once and kept, since a process may read its configuration again.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    let fail = |message| ConfigError { path: path.to_owned(), message };
    static STANDARD_INPUT: LazyLock<Result<Vec<u8>, String>> = LazyLock::new(|| {
        let mut bytes = Vec::new();
        std::io::stdin().read_to_end(&mut bytes).map(|_| bytes).map_err(|error| error.to_string())
    });
    let bytes = match path == Path::new("-") {
        true => STANDARD_INPUT.clone(),
        false => std::fs::read(path).map_err(|error| error.to_string()),
    };
    let bytes = bytes.map_err(|error| fail(format!("cannot read it: {error}")))?;
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    let mut text = text.ok_or_else(|| fail("it is not UTF-8 text; save it as UTF-8".into()))?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Reads and parses a TOML file. An error names the file, the line and the field.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text(path)?;
    let fail = |error: &toml::de::Error, field: Option<String>| {
        let offset = error.span().filter(|span| span.end > 0).map(|span| span.start);
        let line = offset.map(|offset| text.bytes().take(offset).filter(|&b| b == b'\n').count());
        let line = line.map(|index| format!("line {}: ", index + 1)).unwrap_or_default();
        let field = field.map(|field| format!("field `{field}`: ")).unwrap_or_default();
        ConfigError { path: path.to_owned(), message: format!("{line}{field}{}", error.message()) }
    };
    let deserializer = toml::Deserializer::parse(&text).map_err(|error| fail(&error, None))?;
    serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let field = error.path().iter().next().map(|_| error.path().to_string());
        fail(error.inner(), field)
    })
}

/// Makes `path`, which was read from `config_path`, relative to that file's directory.
pub fn resolve_path(config_path: &Path, path: &mut PathBuf) {
    *path = config_path.parent().unwrap_or(Path::new("")).join(&*path);
}

/// Checks that `addresses`, the `ledgers` field of `config_path`, lists `host:port` for 1 to 7
/// slots, and [`REMOVED_ADDRESS`] for the others.
pub fn check_ledger_addresses(config_path: &Path, addresses: &[String]) -> Result<(), ConfigError> {
    let fail = |problem| Err(ConfigError::for_field(config_path, "ledgers", problem));
    let count = SlotSet::from_addresses(addresses).len();
    if !(1..=MAX_REPLICA_COUNT).contains(&count) {
        return fail(format!(
            "it has {count} addresses; list 1 to {MAX_REPLICA_COUNT}, in slot order"
        ));
    }
    for (index, address) in addresses.iter().enumerate().filter(|(_, it)| *it != REMOVED_ADDRESS) {
        let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<u16>().is_ok()
        });
        if !is_valid {
            return fail(format!("{address:?} is not an address; write \"host:port\""));
        }
        if addresses[..index].contains(address) {
            return fail(format!("{address:?} appears twice; give each replica its own address"));
        }
    }
    Ok(())
}

/// Calls `on_addresses` periodically with the `ledgers` field of `config_path`, so that a replica can
/// move to another machine without a restart of the other nodes.
pub async fn follow_ledger_addresses(
    config_path: &Path,
    on_addresses: impl Fn(&[String]),
) -> Infallible {
    #[derive(Deserialize)]
    struct AddressFields {
        ledgers: Vec<String>,
    }
    let mut has_warned = false;
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let path = config_path.to_owned();
        let load = move || {
            let AddressFields { ledgers } = load_toml(&path)?;
            check_ledger_addresses(&path, &ledgers).map(|()| ledgers)
        };
        match tokio::task::spawn_blocking(load).await {
            Ok(Ok(addresses)) => {
                has_warned = false;
                on_addresses(&addresses);
            }
            Ok(Err(error)) if !has_warned => {
                has_warned = true;
                tracing::warn!(%error, "keeping the previous ledger addresses");
            }
            _ => {}
        }
    }
}
