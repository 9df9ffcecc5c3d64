//! TLS streams to endpoints: direct, or through the proxy that the environment names.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use http::Uri;
use http::uri::{Authority, Scheme};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::{GaiAddrs, GaiResolver, Name};
use hyper_util::client::legacy::connect::proxy::{SocksV4, SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tower::{BoxError, Service, ServiceExt};

use crate::cork::Cork;
use crate::error::TransportError;
use crate::tls::{create_tls_config, load_system_roots};
use crate::{ClientConfig, Error};

pub(crate) const HTTP2_PROTOCOL: &[u8] = b"h2";
const HTTP1_PROTOCOL: &[u8] = b"http/1.1";
const DEFAULT_PROXY_PORT: u16 = 1080;
/// rustls alone reads 4 KiB per system call, which is about one signature.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// By default a socket accepts megabytes, which then leave without any visible progress.
#[cfg(target_os = "linux")]
const MAX_UNSENT_LEN: u32 = 32 << 10;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens the streams of all endpoints of a client.
pub(crate) struct Dialer {
    tls_connector: TlsConnector,
    proxies: Matcher,
}

impl Dialer {
    pub fn new(config: &ClientConfig) -> Result<Self, Error> {
        let mut tls_config = create_tls_config(&config.ca_file)?;
        tls_config.alpn_protocols = vec![HTTP2_PROTOCOL.into(), HTTP1_PROTOCOL.into()];
        let proxies =
            if config.ignore_proxy { Matcher::builder().build_lossy() } else { read_proxies()? };
        Ok(Self { tls_connector: Arc::new(tls_config).into(), proxies })
    }

    /// Returns the host name of `authority`, unless it is an IP address or a proxy resolves it.
    pub fn find_resolved_name<'a>(&self, authority: &'a Authority) -> Option<&'a str> {
        let host = get_host(authority);
        let is_direct =
            self.proxies.intercept(&create_uri(Scheme::HTTPS, authority, 443)).is_none();
        (is_direct && host.parse::<std::net::IpAddr>().is_err()).then_some(host)
    }

    /// `addresses` are those of [`Self::find_resolved_name`]. Starts at the one at `address_offset`,
    /// or at that address of the proxy, modulo their count.
    pub async fn connect(
        &self,
        authority: &Authority,
        addresses: Vec<SocketAddr>,
        address_offset: usize,
    ) -> Result<TlsStream<Cork<Box<dyn Stream>>>, TransportError> {
        let server_name = ServerName::try_from(get_host(authority).to_owned())
            .map_err(|error| TransportError::Certificate(error.to_string()))?;
        let target = create_uri(Scheme::HTTPS, authority, 443);
        let stream = match self.proxies.intercept(&target) {
            None => {
                let addresses = rotate_addresses(addresses, address_offset);
                let resolver = tower::service_fn(move |_| ready(io::Result::Ok(addresses.clone())));
                open_stream(create_tcp_connector(resolver), target).await.map_err(format_causes)
            }
            Some(proxy) => (self.open_tunnel(&proxy, target, address_offset).await)
                .map_err(|error| format!("proxy {}: {}", proxy.uri(), format_causes(error))),
        };
        let stream = Cork::new(stream.map_err(TransportError::Connect)?);
        let mut stream =
            self.tls_connector.connect(server_name, stream).await.map_err(|error| {
                match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                    Some(rustls::Error::InvalidCertificate(_)) => {
                        TransportError::Certificate(error.to_string())
                    }
                    _ => TransportError::Connect(error.to_string()),
                }
            })?;
        stream.get_mut().0.end_handshake();
        Ok(stream)
    }

    async fn open_tunnel(
        &self,
        proxy: &Intercept,
        target: Uri,
        address_offset: usize,
    ) -> Result<Box<dyn Stream>, BoxError> {
        let scheme = proxy.uri().scheme().expect("the matcher sets a scheme");
        let authority = proxy.uri().authority().expect("the matcher requires an authority");
        let default_port = if *scheme == Scheme::HTTPS { 443 } else { DEFAULT_PROXY_PORT };
        let address = create_uri(scheme.clone(), authority, default_port);
        let rotate = move |all: GaiAddrs| rotate_addresses(all.collect(), address_offset);
        let connector = create_tcp_connector(GaiResolver::new().map_response(rotate));
        match scheme.as_str() {
            "socks4" | "socks4a" => {
                open_stream(SocksV4::new(address, connector).local_dns(scheme == "socks4"), target)
                    .await
            }
            "socks5" | "socks5h" => {
                let socks = SocksV5::new(address, connector).local_dns(scheme == "socks5");
                let Some((user, password)) = proxy.raw_auth() else {
                    return open_stream(socks, target).await;
                };
                // `SocksV5` offers one authentication method per connection; curl offers both.
                let authenticated_socks = socks.clone().with_auth(user.into(), password.into());
                match open_stream(authenticated_socks, target.clone()).await {
                    Ok(stream) => Ok(stream),
                    Err(first_error) => open_stream(socks, target).await.map_err(|error| {
                        format!("{first_error}; without credentials: {error}").into()
                    }),
                }
            }
            "https" => {
                let connector = HttpsConnector::from((connector, load_system_roots()?));
                open_stream(add_credentials(Tunnel::new(address, connector), proxy), target).await
            }
            _ => open_stream(add_credentials(Tunnel::new(address, connector), proxy), target).await,
        }
    }
}

fn get_host(authority: &Authority) -> &str {
    authority.host().trim_matches(['[', ']'])
}

fn rotate_addresses(
    mut addresses: Vec<SocketAddr>,
    offset: usize,
) -> std::vec::IntoIter<SocketAddr> {
    let first_index = offset % addresses.len().max(1);
    addresses.rotate_left(first_index);
    addresses.into_iter()
}

/// The connector tries a name's IPv6 and IPv4 addresses side by side (RFC 8305), and those of one
/// family in turn.
fn create_tcp_connector(
    resolver: impl Service<
        Name,
        Response = std::vec::IntoIter<SocketAddr>,
        Error = io::Error,
        Future: Send,
    > + Clone
    + Send
    + Sync
    + 'static,
) -> impl Service<
    Uri,
    Response = TokioIo<TcpStream>,
    Error: std::error::Error + Send + Sync,
    Future: Send,
> + Clone
+ Send
+ Sync {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.map_response(|stream: TokioIo<TcpStream>| {
        // A kernel without this option still transfers the data.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(stream.inner()).set_tcp_notsent_lowat(MAX_UNSENT_LEN);
        stream
    })
}

/// Reads the variables that curl reads, in its order of precedence. Errors quote no value, which
/// may hold a password.
fn read_proxies() -> Result<Matcher, Error> {
    let find_variable = |names: &[&'static str]| {
        let read = |name| Some((name, std::env::var(name).ok().filter(|value| !value.is_empty())?));
        names.iter().copied().find_map(read).unwrap_or_default()
    };
    let (name, proxy) = find_variable(&["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"]);
    let (_, exceptions) = find_variable(&["no_proxy", "NO_PROXY"]);
    let exceptions = exceptions.replace(char::is_whitespace, ",");
    Matcher::builder().https(normalize_proxy_url(&proxy)).no(exceptions).build_strict().map_err(|_| {
        Error::Config(format!(
            "{name} is invalid: use [SCHEME://][USER:PASSWORD@]HOST:PORT, where SCHEME is http, \
             https, socks4, socks4a, socks5 or socks5h, and USER and PASSWORD are percent-encoded"
        ))
    })
}

/// Unlike curl, `Matcher` needs a scheme before a path, a lowercase scheme, and no backslash.
fn normalize_proxy_url(url: &str) -> String {
    if url.is_empty() {
        return String::new();
    }
    let (scheme, remainder) = url.split_once("://").unwrap_or(("http", url));
    format!("{}://{}", scheme.to_ascii_lowercase(), remainder.replace('\\', "%5C"))
}

fn create_uri(scheme: Scheme, authority: &Authority, default_port: u16) -> Uri {
    let port = authority.port_u16().unwrap_or(default_port);
    format!("{scheme}://{}:{port}", authority.host()).parse().expect("all parts are parsed")
}

fn add_credentials<C>(tunnel: Tunnel<C>, proxy: &Intercept) -> Tunnel<C> {
    match proxy.basic_auth() {
        Some(credentials) => tunnel.with_auth(credentials.clone()),
        None => tunnel,
    }
}

async fn open_stream<C>(connector: C, target: Uri) -> Result<Box<dyn Stream>, BoxError>
where
    C: Service<Uri, Error: Into<BoxError>>,
    C::Response: hyper::rt::Read + hyper::rt::Write + Send + Unpin + 'static,
{
    let stream = TokioIo::new(connector.oneshot(target).await.map_err(Into::into)?);
    Ok(Box::new(BufReader::with_capacity(READ_BUFFER_BYTES, stream)))
}

fn format_causes(error: BoxError) -> String {
    let causes =
        std::iter::successors(Some(&*error as &dyn std::error::Error), |&error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
