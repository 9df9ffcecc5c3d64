//! Links and servers over loopback.

mod control_streams;
mod handshakes;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{Address, Priority, Slot};
use leafsign_transport::authority::{Authority, CertifiedPem};
use leafsign_transport::{CertificateInfo, Credentials, Link, Role, Server, TlsFiles};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(30);
const DAY: Duration = Duration::from_secs(86_400);
const REPLICA_0: Role = Role::Replica(Slot(0));

struct TestAuthority {
    directory: tempfile::TempDir,
    pem: CertifiedPem,
    authority: Authority,
}

impl TestAuthority {
    fn new() -> Self {
        Self::from_pem(Authority::generate_pem().unwrap())
    }

    fn from_pem(pem: CertifiedPem) -> Self {
        let authority = Authority::from_pem(&pem).unwrap();
        let fixture = Self { directory: tempfile::tempdir().unwrap(), pem, authority };
        fixture.revoke_certificates(&[]);
        fixture
    }

    fn issue_files(&self, role: Role, validity: Duration) -> TlsFiles {
        let pem = self.authority.issue_certificate(role, &role.to_string(), &[], validity).unwrap();
        let path = self.directory.path();
        let files = TlsFiles {
            ca_file: path.join("ca.pem"),
            certificate_file: path.join(format!("{role}.pem")),
            key_file: path.join(format!("{role}.key")),
        };
        std::fs::write(&files.certificate_file, &pem.certificate).unwrap();
        std::fs::write(&files.key_file, &pem.key).unwrap();
        files
    }

    fn load_credentials(&self, role: Role) -> Arc<Credentials> {
        Credentials::load(&self.issue_files(role, DAY)).unwrap()
    }

    fn revoke_certificates(&self, roles: &[Role]) {
        let read_serial_number = |role| {
            let path = self.directory.path().join(format!("{role}.pem"));
            let certificate = CertificateDer::from_pem_file(path).unwrap();
            CertificateInfo::parse(&certificate).unwrap().serial_number
        };
        let serial_numbers: Vec<_> = roles.iter().map(read_serial_number).collect();
        let list = self.authority.issue_revocation_list(&serial_numbers).unwrap();
        let contents = format!("{}{list}", self.pem.certificate);
        std::fs::write(self.directory.path().join("ca.pem"), contents).unwrap();
    }
}

fn start_server(
    credentials: Arc<Credentials>,
) -> (Server, mpsc::UnboundedReceiver<(Address, Bytes)>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let on_frame = move |from, frame| drop(sender.send((from, frame)));
    (Server::bind("127.0.0.1:0", credentials, on_frame).unwrap(), receiver)
}

fn start_link(
    address: SocketAddr,
    credentials: Arc<Credentials>,
) -> (Link, mpsc::UnboundedReceiver<Bytes>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let on_frame = move |frame| drop(sender.send(frame));
    (Link::connect(address.to_string(), Slot(0), credentials, on_frame), receiver)
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let polling = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, polling).await.expect("the condition stayed false");
}

async fn wait_for_error(link: &Link, expected: &str) {
    wait_until(|| link.get_last_error().is_some_and(|error| error.contains(expected))).await;
}

/// Other errors are allowed, since an attempt to connect can time out on a slow machine.
#[track_caller]
fn assert_no_silence_timeout(link: &Link) {
    let error = link.get_last_error().unwrap_or_default();
    assert!(!error.contains("sent nothing"), "{error}");
}

#[tokio::test]
async fn takes_the_role_from_the_certificate() {
    let authority = TestAuthority::new();
    let (server, mut frames) = start_server(authority.load_credentials(REPLICA_0));
    for role in [Role::Replica(Slot(2)), Role::Signer, Role::Operator] {
        let (link, mut replies) =
            start_link(server.get_local_address(), authority.load_credentials(role));
        wait_until(|| link.is_connected()).await;
        link.send(Bytes::from("request"), Priority::Log);
        let (from, frame) = timeout(TIMEOUT, frames.recv()).await.unwrap().unwrap();
        let actual_role = match from {
            Address::Replica(slot) => Role::Replica(slot),
            Address::Signer(_) => Role::Signer,
            Address::Operator(_) => Role::Operator,
        };
        assert_eq!((actual_role, frame), (role, Bytes::from("request")));
        // After a slow handshake, a replica's address can briefly name a parallel attempt.
        wait_until(|| {
            server.send(from, Bytes::from("reply"), Priority::Log);
            replies.try_recv().is_ok_and(|reply| reply == "reply")
        })
        .await;
    }
}

#[tokio::test]
async fn delivers_frames_of_every_size_in_order() {
    let authority = TestAuthority::new();
    let (server, mut frames) = start_server(authority.load_credentials(REPLICA_0));
    let credentials = authority.load_credentials(Role::Replica(Slot(1)));
    let (link, _) = start_link(server.get_local_address(), credentials);
    wait_until(|| link.is_connected()).await;
    let sent = [0, 1, 16_380, 16_384, 3, 1 << 20, 5, leafsign_transport::MAX_REPLICA_FRAME_LEN]
        .map(|len| (0..len).map(|index| (index % 251) as u8).collect::<Bytes>());
    sent.iter().for_each(|frame| link.send(frame.clone(), Priority::Log));
    for expected in sent {
        let (_, frame) = timeout(TIMEOUT, frames.recv()).await.unwrap().unwrap();
        assert!(frame == expected, "the frame of {} bytes differs", expected.len());
    }
}

#[tokio::test]
async fn delivers_an_operators_receipt_as_long_as_a_log_record() {
    const RECEIPT_LEN: usize = 32 << 20;
    let authority = TestAuthority::new();
    let (server, mut frames) = start_server(authority.load_credentials(REPLICA_0));
    let (link, _) =
        start_link(server.get_local_address(), authority.load_credentials(Role::Operator));
    wait_until(|| link.is_connected()).await;
    link.send(vec![0; RECEIPT_LEN].into(), Priority::Log);
    assert_eq!(timeout(TIMEOUT, frames.recv()).await.unwrap().unwrap().1.len(), RECEIPT_LEN);
}

#[tokio::test]
async fn refuses_a_server_with_another_slot_or_role() {
    let authority = TestAuthority::new();
    for role in [Role::Replica(Slot(1)), Role::Signer] {
        let (server, _) = start_server(authority.load_credentials(role));
        let credentials = authority.load_credentials(Role::Operator);
        let (link, _) = start_link(server.get_local_address(), credentials);
        wait_for_error(&link, "not valid for name \"ledger-0.leafsign.invalid\"").await;
        assert!(!link.is_connected());
    }
}

#[tokio::test]
async fn refuses_a_client_of_another_cluster() {
    let (authority, other) = (TestAuthority::new(), TestAuthority::new());
    let (server, mut frames) = start_server(authority.load_credentials(REPLICA_0));
    // The client trusts both authorities, so only the server can refuse.
    let files = other.issue_files(Role::Operator, DAY);
    let roots = format!("{}{}", other.pem.certificate, authority.pem.certificate);
    std::fs::write(&files.ca_file, roots).unwrap();
    let (link, _) = start_link(server.get_local_address(), Credentials::load(&files).unwrap());
    wait_until(|| {
        link.send(Bytes::from("request"), Priority::Log);
        link.get_last_error().is_some()
    })
    .await;
    assert!(frames.try_recv().is_err());
    assert_eq!(server.get_connection_count(), 0);
}

#[tokio::test]
async fn connects_over_a_path_that_drops_long_segments() {
    let authority = TestAuthority::new();
    let (server, _frames) = start_server(authority.load_credentials(REPLICA_0));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (link, _) =
        start_link(listener.local_addr().unwrap(), authority.load_credentials(Role::Signer));
    let target = server.get_local_address();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                if socket2::SockRef::from(&client).tcp_mss()? > 1220 {
                    std::future::pending::<()>().await;
                }
                let mut server = tokio::net::TcpStream::connect(target).await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    wait_until(|| link.is_connected()).await;
}

#[tokio::test]
async fn disconnects_a_revoked_peer() {
    let authority = TestAuthority::new();
    let (server, _) = start_server(authority.load_credentials(REPLICA_0));
    let (link, _) =
        start_link(server.get_local_address(), authority.load_credentials(Role::Signer));
    wait_until(|| link.is_connected()).await;
    authority.revoke_certificates(&[Role::Signer]);
    wait_for_error(&link, "CertificateRevoked").await;
    wait_until(|| server.get_connection_count() == 0).await;
}

#[tokio::test]
async fn disconnects_a_peer_whose_certificate_expires() {
    let authority = TestAuthority::new();
    let (server, _) = start_server(authority.load_credentials(REPLICA_0));
    // On a slow machine, a short-lived certificate expires before the link is up.
    for seconds in [2, 8, 24] {
        let files = authority.issue_files(Role::Signer, Duration::from_secs(seconds));
        let Ok(credentials) = Credentials::load(&files) else { continue };
        let (link, _) = start_link(server.get_local_address(), credentials);
        wait_until(|| link.is_connected() || link.get_last_error().is_some()).await;
        if link.is_connected() {
            wait_for_error(&link, "CertificateExpired").await;
            return wait_until(|| server.get_connection_count() == 0).await;
        }
    }
    panic!("no link was up before its certificate expired");
}

#[tokio::test]
async fn reloads_a_renewed_certificate() {
    let authority = TestAuthority::new();
    let credentials = authority.load_credentials(Role::Signer);
    let expiry = credentials.get_expiry();
    authority.issue_files(Role::Signer, 10 * DAY);
    wait_until(|| credentials.get_expiry() >= expiry + 9 * DAY).await;
}

#[test]
fn refuses_to_issue_a_role_as_a_host_name() {
    let hosts = ["Ledger-0.LEAFSIGN.invalid".to_owned()];
    let result = TestAuthority::new().authority.issue_certificate(Role::Signer, "s", &hosts, DAY);
    assert!(result.err().unwrap().to_string().contains("reserved domain"));
}

#[tokio::test]
async fn replaces_a_connection_that_goes_silent() {
    let authority = TestAuthority::new();
    let (server, mut frames) = start_server(authority.load_credentials(REPLICA_0));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy_address, target) = (proxy.local_addr().unwrap(), server.get_local_address());
    let (partition, receiver) = watch::channel(());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut receiver = receiver.clone();
            receiver.mark_unchanged();
            tokio::spawn(async move {
                let mut upstream = TcpStream::connect(target).await.unwrap();
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut client, &mut upstream) => {}
                    // Both sockets stay open, as after a power loss.
                    _ = receiver.changed() => std::future::pending().await,
                }
            });
        }
    });
    let (link, _) = start_link(proxy_address, authority.load_credentials(Role::Signer));
    wait_until(|| link.is_connected()).await;
    let first_number = link.get_connection_number();
    partition.send(()).unwrap();
    wait_until(|| link.get_connection_number() > first_number).await;
    wait_until(|| {
        link.send(Bytes::from("request"), Priority::Log);
        frames.try_recv().is_ok()
    })
    .await;
    assert_no_silence_timeout(&link);
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_the_connection_to_a_peer_that_stalls() {
    let authority = TestAuthority::new();
    let credentials = authority.load_credentials(REPLICA_0);
    let server_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let started = server_runtime.spawn(async { start_server(credentials) });
    let (server, mut frames) = started.await.unwrap();
    let (link, _) =
        start_link(server.get_local_address(), authority.load_credentials(Role::Signer));
    wait_until(|| link.is_connected()).await;
    let stall = server_runtime.spawn(async { std::thread::sleep(Duration::from_secs(2)) });
    let mut sent_count = 0;
    while !stall.is_finished() {
        link.send(Bytes::from("request"), Priority::Log);
        sent_count += 1;
        sleep(Duration::from_millis(20)).await;
    }
    for _ in 0..sent_count {
        timeout(TIMEOUT, frames.recv()).await.unwrap();
    }
    assert_eq!(link.get_connection_number(), Some(1));
    server_runtime.shutdown_background();
}

#[test]
fn issues_p256_keys() {
    let authority = TestAuthority::new();
    let issued = authority.authority.issue_certificate(Role::Signer, "s", &[], DAY).unwrap();
    for pem in [&authority.pem, &issued] {
        let key = rcgen::KeyPair::from_pem(&pem.key).unwrap();
        assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
}

/// Version 0.1.0 generated P-384 keys for the authority and for the nodes.
#[tokio::test]
async fn connects_p384_and_p256_nodes_of_a_p384_authority() {
    let generate_key = || rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let (authority_key, node_key) = (generate_key(), generate_key());
    let mut params = rcgen::CertificateParams::default();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    let certificate = params.self_signed(&authority_key).unwrap().pem();
    let pem = CertifiedPem { certificate, key: authority_key.serialize_pem().into() };
    let authority = TestAuthority::from_pem(pem);
    let files = authority.issue_files(REPLICA_0, DAY);
    let node = rcgen::CertificateParams::new(["ledger-0.leafsign.invalid".to_owned()]).unwrap();
    let certificate = node.signed_by(&node_key, &rcgen::Issuer::new(params, authority_key));
    std::fs::write(&files.certificate_file, certificate.unwrap().pem()).unwrap();
    std::fs::write(&files.key_file, node_key.serialize_pem()).unwrap();
    let (server, _) = start_server(Credentials::load(&files).unwrap());
    let (link, _) =
        start_link(server.get_local_address(), authority.load_credentials(Role::Signer));
    wait_until(|| link.is_connected()).await;
}

#[tokio::test]
async fn reports_a_reset_at_both_ends_instead_of_dropping_a_frame() {
    let authority = TestAuthority::new();
    let (server_sender, mut server_resets) = mpsc::unbounded_channel();
    let on_reset = move |peer| _ = server_sender.send(peer);
    let credentials = authority.load_credentials(REPLICA_0);
    let server =
        Server::bind_with_resets("127.0.0.1:0", credentials, |_, _, _| {}, on_reset).unwrap();
    let (link_sender, mut link_resets) = mpsc::unbounded_channel();
    let on_reset = move || _ = link_sender.send(());
    let (address, peer) = (server.get_local_address().to_string(), Address::Replica(Slot(1)));
    let credentials = authority.load_credentials(Role::Replica(Slot(1)));
    let link = Link::connect_with_resets(address, Slot(0), credentials, drop, on_reset);
    wait_until(|| link.is_connected()).await;
    let first_number = server.get_connection_number(peer).unwrap();

    // The runtime has one thread, so nothing is sent meanwhile.
    let frame = Bytes::from(vec![0; 1 << 20]);
    (0..65).for_each(|_| link.send(frame.clone(), Priority::Bulk));
    assert_eq!(link.get_status().unwrap().get_queued_len(Priority::Bulk), 64 << 20);
    wait_for_error(&link, "Bulk queued_len 67108864 exceeds max_queued_len").await;
    // The first connection begins and ends, and the second begins.
    for _ in 0..3 {
        timeout(TIMEOUT, link_resets.recv()).await.unwrap();
        assert_eq!(timeout(TIMEOUT, server_resets.recv()).await.unwrap(), Some(peer));
    }
    assert_eq!(link.get_connection_number(), Some(2));
    wait_until(|| server.get_connection_number(peer) > Some(first_number)).await;
}
