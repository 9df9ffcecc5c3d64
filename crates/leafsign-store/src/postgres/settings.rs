//! The values of libpq's parameters, from the URL, a service file and the environment.

use std::env;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use crate::libpq_parameters::{PARAMETERS, check_parameter};
use crate::store_url::{Database, Parameters};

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
