//! The login to a server, as libpq does it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::JoinHandle;
use tokio_postgres::Client;
use tokio_postgres::config::{ChannelBinding, SslMode, SslNegotiation};

use super::authentication::{AllowedMethods, MethodFilter};
use super::password_file::find_password;
use super::settings::Settings;
use super::socket::{Address, Socket, find_tcp_host, get_port, list_addresses, open_socket};
use super::tls::TlsConfig;
use super::tls_stream::TlsConnector;
use crate::connections::REQUEST_TIMEOUT;
use crate::error::describe_error;
use crate::libpq_parameters::parse_methods;
use crate::object::BackendResult;
use crate::progress::TransferProgress;
use crate::store_url::{Database, is_socket_directory};

/// The default of the parameter `connect_timeout`; it covers eight round trips between continents.
const CONNECT_TIMEOUT: Duration = REQUEST_TIMEOUT.saturating_mul(2);
/// An address gets this long before the next one is tried beside it (RFC 8305, section 5).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Loaded for each connection, so a new password or certificate needs no restart.
pub(super) struct Login {
    settings: Settings,
    config: tokio_postgres::Config,
    tls: TlsConfig,
    allowed_methods: AllowedMethods,
    /// Why `config` has no password. The server may not require one.
    missing_password_cause: Option<String>,
    /// Gets the bytes that its sessions move.
    pub progress: Arc<TransferProgress>,
}

/// A client, and the task that serves its socket.
pub(super) struct Session {
    pub client: Client,
    task: AbortOnDrop,
}

/// Closes the socket, on which the task would otherwise wait for a lost response forever.
struct AbortOnDrop(JoinHandle<Result<(), tokio_postgres::Error>>);

impl Login {
    pub fn load(database: &Database) -> Result<Self, String> {
        let (settings, mut config) = (Settings::load(database)?, tokio_postgres::Config::new());
        let system_user = || uzers::get_effective_username()?.into_string().ok();
        let user = settings.get_text("user").map(String::from).or_else(system_user);
        let user = user.ok_or("the URL names no user, and this process's user has no name")?;
        let database_name = settings.get_text("dbname").unwrap_or(&user);
        let names = ["application_name", "fallback_application_name"];
        let application = names.into_iter().find_map(|name| settings.get_text(name));
        config
            .user(&user)
            .dbname(database_name)
            .application_name(application.unwrap_or("leafsign"));
        if let Some(options) = settings.get_text("options") {
            config.options(options);
        }
        if settings.get_text("sslnegotiation") == Some("direct") {
            config.ssl_negotiation(SslNegotiation::Direct);
        }
        config.channel_binding(match settings.get_text("channel_binding") {
            Some("disable") => ChannelBinding::Disable,
            Some("require") => ChannelBinding::Require,
            _ => ChannelBinding::Prefer,
        });
        let password = load_password(&settings, database_name, &user);
        if let Ok(password) = &password {
            config.password(password);
        }
        Ok(Self {
            config,
            tls: TlsConfig::load(&settings)?,
            allowed_methods: settings.get_text("require_auth").map(parse_methods).transpose()?,
            missing_password_cause: password.err(),
            progress: Arc::default(),
            settings,
        })
    }

    /// Returns the host and the port of a server that can have a certificate.
    pub fn find_tls_server(&self) -> Option<(String, u16)> {
        Some((self.get_server_name()?, get_port(&self.settings)))
    }

    /// Returns the first success of `prepare` at one of the host's addresses, or else every failure.
    /// As in libpq, `connect_timeout` applies to each address, and not to the name's lookup.
    pub async fn race_addresses<T, F: Future<Output = BackendResult<T>>>(
        &self,
        prepare: impl Fn(Session) -> F,
    ) -> BackendResult<T> {
        let seconds = self.settings.get_number("connect_timeout").filter(|seconds| *seconds > 0);
        let timeout = seconds.map_or(CONNECT_TIMEOUT, Duration::from_secs);
        let prepare = &prepare;
        let connect = |address| async move { prepare(self.open_session(&address).await?).await };
        let mut addresses = list_addresses(&self.settings).await?.into_iter();
        let (mut attempts, mut problems) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            attempts.extend(addresses.next().map(|it| tokio::time::timeout(timeout, connect(it))));
            let result = tokio::select! {
                result = attempts.next() => result,
                () = tokio::time::sleep(ATTEMPT_DELAY), if addresses.len() > 0 => continue,
            };
            problems.insert(match result {
                Some(Ok(Ok(value))) => return Ok(value),
                Some(Ok(Err(error))) => describe_error(&*error),
                Some(Err(_)) => format!("connecting timed out after {timeout:?}"),
                None => return Err(Vec::from_iter(problems).join("; ").into()),
            });
        }
    }

    /// With `sslmode=prefer`, a server on this machine that refuses the login gets another without TLS.
    async fn open_session(&self, address: &Address) -> BackendResult<Session> {
        let socket = open_socket(address, &self.settings, self.progress.clone()).await?;
        let error = match self.log_in(socket, self.tls.mode).await {
            Ok(session) => return Ok(session),
            Err(error) => self.describe_failure(&*error),
        };
        if self.tls.mode == SslMode::Prefer
            && let Ok(socket) = open_socket(address, &self.settings, self.progress.clone()).await
            && let Ok(session) = self.log_in(socket, SslMode::Disable).await
        {
            return Ok(session);
        }
        Err(error.into())
    }

    async fn log_in(&self, socket: Socket, mode: SslMode) -> BackendResult<Session> {
        let server_name = self.get_server_name().unwrap_or_default();
        let tls = TlsConnector { config: self.tls.client.clone().into(), server_name };
        let socket = MethodFilter::new(socket, self.allowed_methods.clone());
        let tls = MethodFilter::new(tls, self.allowed_methods.clone());
        let mut config = self.config.clone();
        let (client, connection) = config.ssl_mode(mode).connect_raw(socket, tls).await?;
        let is_certificate_sent = mode != SslMode::Disable && self.tls.client_certificate.is_sent();
        if self.settings.get_text("sslcertmode") == Some("require") && !is_certificate_sent {
            return Err("sslcertmode is require, but the login used no client certificate".into());
        }
        Ok(Session { client, task: AbortOnDrop(tokio::spawn(connection)) })
    }

    /// A certificate names an IPv6 address without its zone.
    fn get_server_name(&self) -> Option<String> {
        Some(find_tcp_host(&self.settings)?.split('%').next()?.to_lowercase())
    }

    fn describe_failure(&self, error: &dyn std::error::Error) -> String {
        match (describe_error(error), &self.missing_password_cause) {
            (text, Some(cause)) if text.contains("password") => format!("{text} ({cause})"),
            (text, _) if text.contains("UnknownIssuer") => {
                format!("{text} (sslrootcert must have the server's certificate or its CA)")
            }
            (text, _) if text.contains("HandshakeFailure") => format!(
                "{text} (the server's key type or ciphers are unsupported: its key must be RSA, \
                 ECDSA or Ed25519, not RSA-PSS)"
            ),
            (text, _) if text.contains("did not use channel binding") => format!(
                "{text} (channel_binding=require needs TLS, SCRAM, and a server certificate whose \
                 signature algorithm has a hash function, unlike Ed25519)"
            ),
            (text, _) if text.contains("SCRAM iteration count") => format!(
                "{text} (the limit is 100000; run `SET scram_iterations = 100000` on the server, and \
                 then set the role's password again in that session)"
            ),
            (text, _) => text,
        }
    }
}

impl Session {
    /// Logs out, so that the server does not report a broken connection.
    pub async fn close(self) -> BackendResult<()> {
        let Self { client, mut task } = self;
        drop(client);
        Ok((&mut task.0).await??)
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn load_password(settings: &Settings, database_name: &str, user: &str) -> Result<Vec<u8>, String> {
    if let Some(password) = settings.get_text("password") {
        return Ok(password.into());
    }
    let host = settings.get_text("host").or(settings.get_text("hostaddr")).unwrap_or("localhost");
    // libpq uses `localhost` for the socket directory of its own build, which is unknown here.
    let other_host = if is_socket_directory(host) { "localhost" } else { &host.to_lowercase() };
    let (path, port) = (settings.get_path("passfile", ".pgpass"), get_port(settings).to_string());
    find_password(&path, [host, &port, database_name, user])
        .or_else(|_| find_password(&path, [other_host, &port, database_name, user]))
        .map_err(|problem| format!("PGPASSWORD is not set, and {}: {problem}", path.display()))
}
