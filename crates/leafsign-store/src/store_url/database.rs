//! The parts of a `postgres://` URL.

use std::net::IpAddr;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use url::Url;

use super::parameters::{Parameters, parse_parameters};
use crate::error::describe_error;

pub(crate) const SSL_MODES: [&str; 6] =
    ["disable", "allow", "prefer", "require", "verify-ca", "verify-full"];
const FORM: &str = "write postgres://USER@HOST:PORT/DATABASE";
const DEFAULT_PORT: u16 = 5432;
/// Parameters that this crate interprets.
const OWN_PARAMETERS: [&str; 10] = [
    "host",
    "port",
    "dbname",
    "user",
    "passfile",
    "sslmode",
    "sslrootcert",
    "sslcert",
    "sslkey",
    "keepalives_count",
];
/// Parameters that `tokio-postgres` interprets.
const DRIVER_PARAMETERS: [&str; 11] = [
    "hostaddr",
    "application_name",
    "options",
    "channel_binding",
    "sslnegotiation",
    "connect_timeout",
    "keepalives",
    "keepalives_idle",
    "keepalives_interval",
    "tcp_user_timeout",
    "target_session_attrs",
];
/// Shorter than a firewall's idle timeout; the driver's default is two hours.
const KEEPALIVE_IDLE_SECONDS: &str = "30";

#[derive(Clone, Debug)]
pub(crate) struct Database {
    /// A host name in lower case, an address, or the directory of a Unix socket.
    pub host: String,
    pub port: u16,
    pub name: String,
    pub parameters: Parameters,
    /// Lacks the password and the TLS mode.
    pub config: Box<tokio_postgres::Config>,
}

impl Database {
    pub fn parse(url: &Url) -> Result<Self, String> {
        if url.password().is_some() || url.query_pairs().any(|(name, _)| name == "password") {
            return Err("it has a password; put that in a password file or in PGPASSWORD".into());
        }
        let parameters =
            parse_parameters(url, &[&OWN_PARAMETERS[..], &DRIVER_PARAMETERS].concat())?;
        // As in libpq, a parameter overrides the corresponding part of the URL.
        let get_part = |name: &str, part: &str| {
            let part = percent_decode_str(part).decode_utf8_lossy().into_owned();
            parameters.get(name).cloned().or(Some(part)).filter(|part| !part.is_empty())
        };
        let host = get_part("host", url.host_str().unwrap_or_default().trim_matches(['[', ']']));
        let host = match host.ok_or_else(|| format!("it names no host; {FORM}"))? {
            host if host.contains(',') => {
                return Err("it names several hosts; a store is one server".into());
            }
            host if host.starts_with('/') => host,
            host => host.to_lowercase(),
        };
        let port = parse_number(&parameters, "port")?.or(url.port()).unwrap_or(DEFAULT_PORT);
        let user = get_part("user", url.username());
        let name = get_part("dbname", url.path().trim_matches('/')).or_else(|| user.clone());
        let name = name.ok_or_else(|| format!("it names no database; {FORM}"))?;
        if parameters.get("sslmode").is_some_and(|mode| !SSL_MODES.contains(&&**mode)) {
            return Err(format!(
                "the parameter \"sslmode\" is not one of {}",
                SSL_MODES.join(", ")
            ));
        }
        let mut config = Box::new(parse_driver_parameters(&parameters)?);
        config.host(&host).port(port).dbname(&name);
        if let Some(user) = user {
            config.user(user);
        }
        Ok(Self { host, port, name, parameters, config })
    }

    pub fn is_unix_socket(&self) -> bool {
        self.host.starts_with('/')
    }

    /// Returns whether the connection stays on this machine.
    pub fn is_local(&self) -> bool {
        match self.config.get_hostaddrs() {
            [] => {
                self.is_unix_socket()
                    || self.host == "localhost"
                    || self.host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
            }
            addresses => addresses.iter().all(IpAddr::is_loopback),
        }
    }

    /// Returns whether the connection leaves the machine, and the URL turns TLS off.
    pub fn is_unverified(&self) -> bool {
        !self.is_local() && self.parameters.get("sslmode").is_some_and(|mode| mode == "disable")
    }
}

fn parse_driver_parameters(parameters: &Parameters) -> Result<tokio_postgres::Config, String> {
    let mut text = format!("application_name=leafsign keepalives_idle={KEEPALIVE_IDLE_SECONDS}");
    for (name, value) in parameters.iter().filter(|(name, _)| DRIVER_PARAMETERS.contains(&&***name))
    {
        text += &format!(" {name}='{}'", value.replace('\\', r"\\").replace('\'', r"\'"));
    }
    let mut config: tokio_postgres::Config =
        text.parse().map_err(|error| describe_error(&error))?;
    // The driver has another name for the first of these, and another unit for the second.
    if let Some(count) = parse_number(parameters, "keepalives_count")? {
        config.keepalives_retries(count);
    }
    if let Some(timeout_ms) = parse_number(parameters, "tcp_user_timeout")? {
        config.tcp_user_timeout(Duration::from_millis(timeout_ms));
    }
    Ok(config)
}

fn parse_number<T: std::str::FromStr>(
    parameters: &Parameters,
    name: &str,
) -> Result<Option<T>, String> {
    let result = parameters.get(name).map(|value| value.parse()).transpose();
    result.map_err(|_| format!("the parameter {name:?} is not a number in its range"))
}
