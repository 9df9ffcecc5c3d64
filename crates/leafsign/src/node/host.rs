//! The production [`Host`]: system clocks, kernel randomness and TLS links.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use leafsign_ledger::backup::BackupStore;
use leafsign_ledger::{Driver, Host};
use leafsign_process::SystemClock;
use leafsign_protocol::operator::{
    OperatorCertificate, OperatorError, OperatorFrame, OperatorReply, OperatorReplyFrame,
    OperatorRequest, OperatorRights, RevokedCertificates,
};
use leafsign_protocol::{Address, Priority, ReplicaSet, Slot, decode, encode};
use leafsign_transport::{CertificateInfo, Credentials, Link, ReplicaLinks, Server};

use super::LedgerConfig;

/// Reads the key-encryption keys again, or returns why it cannot.
pub type KeyReloader = Box<dyn Fn() -> BoxFuture<'static, Result<(), String>> + Send + Sync>;
/// Opens a backup for reading, by its directory or URL. It runs within the runtime.
pub type BackupOpener = fn(&str) -> anyhow::Result<Arc<dyn BackupStore>>;

/// Frames to a replica use this node's own links to it, and frames from it arrive at the server.
pub struct SystemHost {
    server: Server,
    credentials: Arc<Credentials>,
    /// The links to the other replicas.
    pub links: ReplicaLinks,
    recipients: Arc<OnceLock<(Driver, Weak<SystemHost>)>>,
    reload_keys: KeyReloader,
    open_backup: BackupOpener,
    runtime: tokio::runtime::Handle,
}

impl SystemHost {
    /// Opens the port and dials the peers. Frames are dropped until [`Self::attach_replica`].
    pub fn start(
        config: &LedgerConfig,
        credentials: &Arc<Credentials>,
        reload_keys: KeyReloader,
        open_backup: BackupOpener,
    ) -> std::io::Result<Self> {
        let recipients = Arc::new(OnceLock::<(Driver, Weak<Self>)>::new());
        let receiver = recipients.clone();
        let on_frame = move |from, peer: &CertificateInfo, frame: Bytes| {
            let Some((replica, host)) = receiver.get() else { return };
            let get_certificate = || OperatorCertificate {
                id: peer.get_id(),
                issue_time_ms: peer.issue_time_ms,
                // A signer's frames are no operator's requests, so its rights are never read.
                rights: peer.role.find_operator_rights().unwrap_or(OperatorRights::Backup),
                wire_version: match from {
                    Address::Signer(_) => None,
                    _ => host.upgrade().and_then(|host| host.server.get_wire_version(from)),
                },
            };
            if !host.upgrade().is_some_and(|host| host.answer_node_request(from, peer, &frame)) {
                replica.handle_frame(from, get_certificate, &frame);
            }
        };
        let server = Server::bind_with_resets(config.listen, credentials.clone(), on_frame, drop)?;
        let (link_recipients, link_credentials) = (recipients.clone(), credentials.clone());
        let connect = move |slot: Slot, address: String| {
            let receiver = link_recipients.clone();
            let on_reset = move || {
                if let Some((replica, _)) = receiver.get() {
                    replica.handle_link_reset(slot);
                }
            };
            Link::connect_with_resets(address, slot, link_credentials.clone(), drop, on_reset)
        };
        Ok(Self {
            server,
            credentials: credentials.clone(),
            links: ReplicaLinks::new(&config.ledgers, Some(config.slot), connect),
            recipients,
            reload_keys,
            open_backup,
            runtime: tokio::runtime::Handle::current(),
        })
    }

    pub fn attach_replica(self: &Arc<Self>, replica: Driver) {
        // Precedes every frame, since the replica needs the authority to apply the log's revocations.
        replica.set_revocations(self.credentials.get_revocations());
        let result = self.recipients.set((replica.clone(), Arc::downgrade(self)));
        assert!(result.is_ok(), "a host runs one replica");
        // A link may have come up between the replica's start and now.
        self.links.list_links().iter().for_each(|link| replica.handle_link_reset(link.get_slot()));
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.server.get_local_address()
    }

    pub fn get_connection_count(&self) -> usize {
        self.server.get_connection_count()
    }

    /// Answers `frame` if it is an operator's request to this node itself, and returns whether it was.
    fn answer_node_request(
        self: Arc<Self>,
        from: Address,
        peer: &CertificateInfo,
        frame: &[u8],
    ) -> bool {
        let Address::Operator(_) = from else { return false };
        let Ok(OperatorFrame { sequence, request }) = decode(frame) else { return false };
        let send_reply = move |host: &Self, result| {
            host.server.send(from, encode(&OperatorReplyFrame { sequence, result }), Priority::Log)
        };
        match request {
            OperatorRequest::GetLinks => {
                let replica_links =
                    self.links.list_links().into_iter().filter_map(|link| link.get_link_status());
                let links = replica_links.chain(self.server.list_signer_links()).collect();
                send_reply(&self, Ok(OperatorReply::Links(links)));
            }
            // The replica refuses the request of any other certificate.
            OperatorRequest::ReloadKeyEncryptionKey
                if peer.role.find_operator_rights() == Some(OperatorRights::All) =>
            {
                tokio::spawn(async move {
                    let result = (self.reload_keys)().await.map_err(OperatorError::Refused);
                    send_reply(&self, result.map(|()| OperatorReply::Done));
                });
            }
            _ => return false,
        }
        true
    }
}

impl Host for SystemHost {
    fn open_backup(&self, location: &str) -> Result<Arc<dyn BackupStore>, String> {
        let _guard = self.runtime.enter();
        (self.open_backup)(location).map_err(|error| format!("{error:#}"))
    }

    fn get_wall_time_ms(&self) -> u64 {
        SystemClock.get_wall_time_ms()
    }

    fn get_monotonic_time(&self) -> Duration {
        SystemClock.get_monotonic_time()
    }

    fn fill_random(&self, output: &mut [u8]) {
        leafsign_process::fill_random(output);
    }

    fn refuse_certificates(&self, logged: &Arc<[RevokedCertificates]>) {
        self.credentials.set_logged_revocations(logged.clone());
    }

    fn connect_replicas(&self, replicas: &ReplicaSet) {
        self.links.set_replicas(replicas);
    }

    fn send_frame(&self, to: Address, priority: Priority, frame: Bytes) {
        match to {
            Address::Replica(slot) => {
                _ = self.links.find_link(slot).map(|link| link.send(frame, priority))
            }
            _ => self.server.send(to, frame, priority),
        }
    }
}
