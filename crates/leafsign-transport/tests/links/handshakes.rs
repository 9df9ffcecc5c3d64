//! Peers with another key exchange or other wire versions.

use leafsign_protocol::{MIN_WIRE_VERSION, WIRE_VERSION};
use rustls::crypto::aws_lc_rs::{self, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::client::TlsStream;

use super::*;

/// Returns the configuration of a peer that is built differently from this crate.
fn create_client_config(
    files: &TlsFiles,
    kx_group: &'static dyn SupportedKxGroup,
    protocol_names: &[&str],
) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&files.ca_file).unwrap()).unwrap();
    let provider = CryptoProvider { kx_groups: vec![kx_group], ..aws_lc_rs::default_provider() };
    let certificate = CertificateDer::from_pem_file(&files.certificate_file).unwrap();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(
            vec![certificate],
            PemObject::from_pem_file(&files.key_file).unwrap(),
        )
        .unwrap();
    config.alpn_protocols = protocol_names.iter().map(|name| name.as_bytes().into()).collect();
    config
}

async fn perform_handshake(
    server: &Server,
    config: ClientConfig,
) -> std::io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(server.get_local_address()).await?;
    let name = "ledger-0.leafsign.invalid".try_into().unwrap();
    tokio_rustls::TlsConnector::from(Arc::new(config)).connect(name, socket).await
}

#[tokio::test]
async fn requires_the_post_quantum_key_exchange() {
    let authority = TestAuthority::new();
    let (server, _) = start_server(authority.load_credentials(REPLICA_0));
    let files = authority.issue_files(Role::Signer, DAY);
    let name = format!("leafsign/{WIRE_VERSION}");
    let config = create_client_config(&files, kx_group::X25519MLKEM768, &[&name]);
    perform_handshake(&server, config).await.unwrap();
    let config = create_client_config(&files, kx_group::X25519, &[&name]);
    let error = perform_handshake(&server, config).await.unwrap_err();
    assert_eq!(error.to_string(), "received fatal alert: HandshakeFailure");
}

#[tokio::test]
async fn two_nodes_negotiate_the_suite_that_tolerates_repeated_nonces() {
    let authority = TestAuthority::new();
    let (server, _) = start_server(authority.load_credentials(REPLICA_0));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _link = start_link(proxy.local_addr().unwrap(), authority.load_credentials(Role::Signer));
    let (mut client, _) = proxy.accept().await.unwrap();
    let upstream = TcpStream::connect(server.get_local_address()).await.unwrap();
    let (mut reader, mut writer) = upstream.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut client, &mut writer).await });
    // The ServerHello's two headers, version, random and session ID precede its cipher suite.
    let mut hello = [0; 5 + 4 + 2 + 32 + 33 + 2];
    timeout(TIMEOUT, reader.read_exact(&mut hello)).await.unwrap().unwrap();
    assert_eq!(hello.last_chunk(), Some(&[0xff, 0x01]));
}

/// Collects the log of the process.
#[derive(Clone, Default)]
struct Log(Arc<parking_lot::Mutex<Vec<u8>>>);

impl std::io::Write for Log {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        std::io::Write::write(&mut *self.0.lock(), bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn format_mismatch(peer_versions: &[u32]) -> String {
    let own_versions: Vec<_> = (MIN_WIRE_VERSION..=WIRE_VERSION).collect();
    format!(
        "wire version mismatch: this process supports {own_versions:?} and the peer {peer_versions:?}"
    )
}

#[tokio::test]
async fn server_logs_both_sides_of_a_version_mismatch() {
    let log = Log::default();
    let writer = log.clone();
    let subscriber = tracing_subscriber::fmt().with_writer(move || writer.clone()).finish();
    // Another test's thread would disable the event for a subscriber of this thread alone.
    tracing::subscriber::set_global_default(subscriber).unwrap();
    let authority = TestAuthority::new();
    let (server, _) = start_server(authority.load_credentials(REPLICA_0));
    let files = authority.issue_files(Role::Signer, DAY);
    let config = create_client_config(&files, kx_group::X25519MLKEM768, &["leafsign/2"]);
    let error = perform_handshake(&server, config).await.unwrap_err();
    assert_eq!(error.to_string(), "received fatal alert: NoApplicationProtocol");
    let is_expected = |line: &str| {
        line.contains("rejected a connection") && line.contains(&format_mismatch(&[2]))
    };
    wait_until(|| String::from_utf8_lossy(&log.0.lock()).lines().any(is_expected)).await;
}

/// Starts a TLS server that supports `versions`, prefers the first, and sends one keepalive.
async fn start_other_server(files: &TlsFiles, versions: &[u32]) -> SocketAddr {
    let certificate = CertificateDer::from_pem_file(&files.certificate_file).unwrap();
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate], PemObject::from_pem_file(&files.key_file).unwrap())
        .unwrap();
    config.alpn_protocols =
        versions.iter().map(|version| format!("leafsign/{version}").into()).collect();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let mut streams = Vec::new();
        while let Ok((socket, _)) = listener.accept().await {
            if let Ok(mut stream) = acceptor.accept(socket).await {
                let _ = stream.write_all(&[0, 0, 0, 1, 0]).await;
                streams.push(stream);
            }
        }
    });
    address
}

#[tokio::test]
async fn link_names_both_sides_of_a_version_mismatch() {
    let authority = TestAuthority::new();
    let files = authority.issue_files(REPLICA_0, DAY);
    for mut versions in [vec![2], vec![WIRE_VERSION + 2, WIRE_VERSION + 1]] {
        let address = start_other_server(&files, &versions).await;
        let (link, _) = start_link(address, authority.load_credentials(Role::Signer));
        versions.reverse();
        wait_for_error(&link, &format_mismatch(&versions)).await;
        assert_eq!(link.get_wire_version(), None);
    }
}

#[tokio::test]
async fn uses_the_highest_common_version() {
    let authority = TestAuthority::new();
    let files = authority.issue_files(REPLICA_0, DAY);
    let address = start_other_server(&files, &[WIRE_VERSION + 1, WIRE_VERSION, 2]).await;
    let (link, _) = start_link(address, authority.load_credentials(Role::Signer));
    wait_until(|| link.get_wire_version() == Some(WIRE_VERSION)).await;

    let (server, _) = start_server(Credentials::load(&files).unwrap());
    let names = [2, WIRE_VERSION, WIRE_VERSION + 1].map(|version| format!("leafsign/{version}"));
    let files = authority.issue_files(Role::Replica(Slot(1)), DAY);
    let config = create_client_config(
        &files,
        kx_group::X25519MLKEM768,
        &names.each_ref().map(String::as_str),
    );
    let _stream = perform_handshake(&server, config).await.unwrap();
    wait_until(|| server.get_wire_version(Address::Replica(Slot(1))) == Some(WIRE_VERSION)).await;
}
