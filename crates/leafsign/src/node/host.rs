//! The production [`Host`]: system clocks, kernel randomness and TLS links.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use leafsign_ledger::{Driver, Host};
use leafsign_process::SystemClock;
use leafsign_protocol::operator::OperatorCertificate;
use leafsign_protocol::{Address, Priority, Slot};
use leafsign_transport::{CertificateInfo, Credentials, Link, Role, Server};

use super::LedgerConfig;

/// Frames to a replica use this node's own links to it, and frames from it arrive at the server.
pub struct SystemHost {
    server: Server,
    /// The links to the other replicas.
    pub links: Vec<Link>,
    replica: Arc<OnceLock<Driver>>,
}

impl SystemHost {
    /// Opens the port and dials the peers. Frames are dropped until [`Self::attach_replica`].
    pub fn start(config: &LedgerConfig, credentials: &Arc<Credentials>) -> std::io::Result<Self> {
        let replica = Arc::new(OnceLock::<Driver>::new());
        let receiver = replica.clone();
        let on_frame = move |from, peer: &CertificateInfo, frame: Bytes| {
            let get_certificate = || OperatorCertificate {
                id: peer.get_id(),
                is_backup_only: peer.role != Role::Operator,
            };
            if let Some(replica) = receiver.get() {
                replica.handle_frame(from, get_certificate, &frame);
            }
        };
        let server = Server::bind_with_resets(config.listen, credentials.clone(), on_frame, drop)?;
        let peers = (0..).map(Slot).zip(&config.ledgers).filter(|(slot, _)| *slot != config.slot);
        let connect = |(slot, address): (Slot, &String)| {
            Link::connect(address.clone(), slot, credentials.clone(), drop)
        };
        Ok(Self { server, links: peers.map(connect).collect(), replica })
    }

    pub fn attach_replica(&self, replica: Driver) {
        assert!(self.replica.set(replica).is_ok(), "a host runs one replica");
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.server.get_local_address()
    }

    pub fn get_connection_count(&self) -> usize {
        self.server.get_connection_count()
    }
}

impl Host for SystemHost {
    fn get_wall_time_ms(&self) -> u64 {
        SystemClock.get_wall_time_ms()
    }

    fn get_monotonic_time(&self) -> Duration {
        SystemClock.get_monotonic_time()
    }

    fn fill_random(&self, output: &mut [u8]) {
        leafsign_process::fill_random(output);
    }

    fn send_frame(&self, to: Address, priority: Priority, frame: Bytes) {
        match self.links.iter().find(|link| to == Address::Replica(link.get_slot())) {
            Some(link) => link.send(frame, priority),
            None => self.server.send(to, frame, priority),
        }
    }

    fn get_connection_number(&self, peer: Slot) -> Option<u64> {
        self.links.iter().find(|link| link.get_slot() == peer)?.get_connection_number()
    }
}
