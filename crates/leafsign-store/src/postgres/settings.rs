//! libpq's parameters, and their values from the URL, a service file and the environment.

use std::env;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use crate::store_url::{Database, Parameters};

/// The values of a parameter that this client supports.
#[derive(Clone, Copy)]
enum Values {
    Any,
    Integer,
    OneOf(&'static [&'static str]),
}

use Values::{Any, Integer, OneOf};

const TLS_VERSIONS: Values = OneOf(&["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"]);

/// Each parameter's name, its environment variable, and its values.
const PARAMETERS: [(&str, &str, Values); 47] = [
    ("host", "PGHOST", Any),
    ("hostaddr", "PGHOSTADDR", Any),
    ("port", "PGPORT", Integer),
    ("dbname", "PGDATABASE", Any),
    ("user", "PGUSER", Any),
    ("password", "PGPASSWORD", Any),
    ("passfile", "PGPASSFILE", Any),
    ("service", "PGSERVICE", Any),
    ("options", "PGOPTIONS", Any),
    ("application_name", "PGAPPNAME", Any),
    ("fallback_application_name", "", Any),
    ("connect_timeout", "PGCONNECT_TIMEOUT", Integer),
    ("keepalives", "", Integer),
    ("keepalives_idle", "", Integer),
    ("keepalives_interval", "", Integer),
    ("keepalives_count", "", Integer),
    ("tcp_user_timeout", "", Integer),
    ("requirepeer", "PGREQUIREPEER", Any),
    ("require_auth", "PGREQUIREAUTH", Any),
    ("channel_binding", "PGCHANNELBINDING", OneOf(&["disable", "prefer", "require"])),
    (
        "sslmode",
        "PGSSLMODE",
        OneOf(&["disable", "allow", "prefer", "require", "verify-ca", "verify-full"]),
    ),
    ("sslnegotiation", "PGSSLNEGOTIATION", OneOf(&["postgres", "direct"])),
    ("sslrootcert", "PGSSLROOTCERT", Any),
    ("sslcrl", "PGSSLCRL", Any),
    ("sslcrldir", "PGSSLCRLDIR", Any),
    ("sslcert", "PGSSLCERT", Any),
    ("sslkey", "PGSSLKEY", Any),
    ("sslcertmode", "PGSSLCERTMODE", OneOf(&["disable", "allow", "require"])),
    ("sslsni", "PGSSLSNI", Integer),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", TLS_VERSIONS),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", OneOf(&["TLSv1.2", "TLSv1.3"])),
    // The others have no effect with these values. A standby is refused in any case.
    (
        "target_session_attrs",
        "PGTARGETSESSIONATTRS",
        OneOf(&["any", "read-write", "primary", "prefer-standby"]),
    ),
    ("gssencmode", "PGGSSENCMODE", OneOf(&["disable", "prefer"])),
    ("replication", "", OneOf(&["0", "off", "false", "no"])),
    ("min_protocol_version", "", OneOf(&["3.0"])),
    ("max_protocol_version", "", OneOf(&["3.0", "3.2", "latest"])),
    ("load_balance_hosts", "", OneOf(&["disable", "random"])),
    ("client_encoding", "", Any),
    ("sslcompression", "", Any),
    ("sslkeylogfile", "", Any),
    ("sslpassword", "", Any),
    ("krbsrvname", "", Any),
    ("gsslib", "", Any),
    ("gssdelegation", "", Any),
    ("oauth_issuer", "", Any),
    ("oauth_client_id", "", Any),
    ("oauth_scope", "", Any),
];
/// Where Debian's and Red Hat's builds of libpq look for `pg_service.conf`.
const SYSTEM_DIRECTORIES: [&str; 2] = ["/etc/postgresql-common", "/etc/sysconfig/pgsql"];

/// The parameters of one connection. They can contain a password.
#[derive(Clone)]
pub(super) struct Settings(Parameters);

impl Settings {
    /// The URL overrides the service file, which overrides the environment.
    pub fn load(database: &Database) -> Result<Self, String> {
        let mut settings = Self(database.parameters.clone());
        let service = settings.0.get("service").cloned().or_else(|| env::var("PGSERVICE").ok());
        if let Some(service) = service.filter(|service| !service.is_empty()) {
            for (name, value) in load_service(&service)? {
                settings.add_default(&name, value, &format!("the service {service:?}"))?;
            }
        }
        for (name, variable, _) in PARAMETERS.iter().filter(|it| !it.1.is_empty()) {
            if let Ok(value) = env::var(variable) {
                settings.add_default(name, value, variable)?;
            }
        }
        Ok(settings)
    }

    /// An empty value stands for the default.
    pub fn get_text(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    /// A negative value stands for the default.
    pub fn get_number<T: FromStr>(&self, name: &str) -> Option<T> {
        self.get_text(name)?.trim().parse().ok()
    }

    /// Returns the path in the parameter `name`, or else `default_name` in the home directory.
    pub fn get_path(&self, name: &str, default_name: &str) -> PathBuf {
        self.get_text(name).map_or_else(|| get_home_path(default_name), PathBuf::from)
    }

    fn add_default(&mut self, name: &str, value: String, source: &str) -> Result<(), String> {
        if !self.0.contains_key(name) {
            check_parameter(name, &value).map_err(|problem| format!("in {source}, {problem}"))?;
            self.0.insert(name.to_owned(), value);
        }
        Ok(())
    }
}

/// The error does not quote `value`, which may be a misplaced secret.
pub(crate) fn check_parameter(name: &str, value: &str) -> Result<(), String> {
    let Some((_, _, values)) = PARAMETERS.iter().find(|(known_name, ..)| *known_name == name)
    else {
        return Err(format!("the parameter {name:?} is not one of libpq's"));
    };
    let number = value.trim().parse::<i32>();
    let problem = match (name, values) {
        _ if value.is_empty() => return Ok(()),
        ("host" | "hostaddr" | "port", _) if value.contains(',') => {
            "names several hosts; a store is one server, and a failover would roll it back".into()
        }
        ("port", _) if !matches!(number, Ok(1..=65_535)) => "is not a number in its range".into(),
        (_, Integer) if number.is_err() => "is not a number in its range".into(),
        (_, OneOf(values)) if !values.iter().any(|known| is_same_value(known, value)) => {
            format!("is not one of {}", values.join(", "))
        }
        ("require_auth", _) => return super::authentication::parse_methods(value).map(drop),
        _ => return Ok(()),
    };
    Err(format!("the parameter {name:?} {problem}"))
}

/// Only the names of TLS versions are case-insensitive.
fn is_same_value(known: &str, value: &str) -> bool {
    known == value || (known.starts_with("TLS") && known.eq_ignore_ascii_case(value))
}

/// Returns the parameters of `service`, from the user's service file or else the system's.
fn load_service(service: &str) -> Result<Vec<(String, String)>, String> {
    let user_path =
        env::var_os("PGSERVICEFILE").map_or_else(|| get_home_path(".pg_service.conf"), Into::into);
    let directories = env::var("PGSYSCONFDIR")
        .map_or_else(|_| SYSTEM_DIRECTORIES.map(String::from).into(), |path| vec![path]);
    let system_paths = directories.iter().map(|path| Path::new(path).join("pg_service.conf"));
    let header = format!("[{service}]");
    for path in [user_path.clone()].into_iter().chain(system_paths).filter(|path| path.exists()) {
        let bytes = std::fs::read(&path).map_err(|error| format!("{}: {error}", path.display()))?;
        let text = String::from_utf8_lossy(&bytes);
        let mut lines = text.lines().map(str::trim);
        if lines.any(|line| line.starts_with(&header)) {
            let lines = lines.take_while(|line| !line.starts_with('['));
            let pairs =
                lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(|line| {
                    line.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned()))
                });
            let pairs = pairs.collect::<Option<_>>();
            return pairs
                .ok_or_else(|| format!("{}: a line of {header} has no `=`", path.display()));
        }
    }
    Err(format!("neither {} nor the system's pg_service.conf has {header}", user_path.display()))
}

fn get_home_path(name: &str) -> PathBuf {
    env::home_dir().unwrap_or_default().join(name)
}
