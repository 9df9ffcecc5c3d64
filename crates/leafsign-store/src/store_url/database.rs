//! The parts of a `postgres://` URL.
//!
//! libpq's syntax is not that of the `url` crate: the host can be empty after a user, and `+` and
//! `#` are ordinary characters.

use std::net::IpAddr;

use percent_encoding::percent_decode_str;

use super::parameters::Parameters;
use crate::libpq_parameters::check_parameter;

pub(crate) const DEFAULT_PORT: u16 = 5432;
const FORM: &str = "write postgres://USER@HOST:PORT/DATABASE";
const SECRET_PARAMETERS: [&str; 5] =
    ["password", "sslpassword", "scram_client_key", "scram_server_key", "oauth_client_secret"];

/// libpq's parameters, with the other parts of the URL under their names. The environment and a
/// service file complete them for each connection.
#[derive(Clone, Debug)]
pub(crate) struct Database {
    pub parameters: Parameters,
}

impl Database {
    /// `text` follows the scheme's `://`.
    pub fn parse(text: &str) -> Result<Self, String> {
        let (text, query) = text.split_once('?').unwrap_or((text, ""));
        let (authority, path) = text.split_once('/').unwrap_or((text, ""));
        let (user_info, server) = authority.rsplit_once('@').unwrap_or(("", authority));
        let (user, password) = user_info.split_once(':').unwrap_or((user_info, ""));
        let (host, port) = split_server(server)?;
        let parts = [
            ("user", user),
            ("password", password),
            ("host", &host),
            ("port", port),
            ("dbname", path.trim_matches('/')),
        ];
        let mut pairs = Vec::from_iter(parts.into_iter().filter(|(_, value)| !value.is_empty()));
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            pairs.push(pair.split_once('=').ok_or("a parameter has no `=`")?);
        }
        // A parameter overrides an earlier one, and the corresponding part of the URL.
        let mut parameters = Parameters::new();
        for (name, value) in pairs {
            let (name, value) = (decode_part(name)?, decode_part(value)?);
            let (name, value) = match (&*name, &*value) {
                ("ssl", "true") | ("requiressl", "1") => ("sslmode".into(), "require".into()),
                ("requiressl", "0") => ("sslmode".into(), "prefer".into()),
                _ => (name, value),
            };
            if SECRET_PARAMETERS.contains(&&*name) && !value.is_empty() {
                return Err(format!(
                    "it has a {name}, but URLs appear in logs and in the status; put a password in \
                     a password file or in PGPASSWORD"
                ));
            }
            check_parameter(&name, &value)?;
            parameters.insert(name, value);
        }
        Ok(Self { parameters })
    }

    /// Returns the host, the port and the database. Every machine must get the same text, so it does
    /// not depend on the environment.
    pub fn get_identity(&self) -> String {
        let host = match self.get_parameter("host").or(self.get_parameter("hostaddr")) {
            Some(directory) if is_socket_directory(directory) => directory.to_owned(),
            Some(host) => host.to_lowercase(),
            None => self.get_parameter("service").map_or(String::new(), |it| format!("[{it}]")),
        };
        let port = self.get_parameter("port").and_then(|port| port.trim().parse().ok());
        let name = self.get_parameter("dbname").or(self.get_parameter("user")).unwrap_or_default();
        format!("{host} {} {name}", port.unwrap_or(DEFAULT_PORT))
    }

    /// Returns whether the connection leaves the machine, and the URL turns TLS off.
    pub fn is_unverified(&self) -> bool {
        !is_local(self.get_parameter("host"), self.get_parameter("hostaddr"))
            && self.get_parameter("sslmode") == Some("disable")
    }

    fn get_parameter(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }
}

/// Returns whether a connection with these parameters stays on this machine.
pub(crate) fn is_local(host: Option<&str>, hostaddr: Option<&str>) -> bool {
    hostaddr.or(host).is_none_or(|host| {
        is_socket_directory(host)
            || host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

/// `@` starts a name in Linux's abstract namespace.
pub(crate) fn is_socket_directory(host: &str) -> bool {
    host.starts_with(['/', '@'])
}

/// Returns the host and the port of `server`, which are still percent-encoded.
fn split_server(server: &str) -> Result<(String, &str), String> {
    if server.contains(',') {
        return Ok((server.to_owned(), ""));
    }
    let Some(rest) = server.strip_prefix('[') else {
        let (host, port) = server.split_once(':').unwrap_or((server, ""));
        return Ok((host.to_owned(), port));
    };
    let parts = rest.split_once(']').filter(|(_, rest)| rest.is_empty() || rest.starts_with(':'));
    let (address, rest) = parts.ok_or_else(|| format!("its IPv6 address is invalid; {FORM}"))?;
    // The store's identity has the shortest form of an address.
    let host = url::Host::parse(&format!("[{address}]")).map(|host| host.to_string());
    let host = host.as_deref().unwrap_or(address).trim_matches(['[', ']']);
    Ok((host.to_owned(), rest.trim_start_matches(':')))
}

fn decode_part(part: &str) -> Result<String, String> {
    let text = percent_decode_str(part).decode_utf8().ok().filter(|text| !text.contains('\0'));
    Ok(text.ok_or("a percent-encoded part is not UTF-8, or contains %00")?.into_owned())
}
