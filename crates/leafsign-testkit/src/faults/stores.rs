//! The reservation stores of a run.

use std::net::SocketAddr;

use super::network::Network;
use super::{REGIONS, get_round_trip};
use crate::cluster::{Cluster, ClusterBuilder};
use crate::mock_server::ANY_LOOPBACK_PORT;
use crate::postgres::PostgresServer;
use crate::s3::{
    S3Mock, S3Server, SECRET_ACCESS_KEY, ServiceClass, format_store_url, write_credentials,
};

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum StoreKind {
    /// A PostgreSQL server in each region, which needs `initdb` in PATH
    Postgres,
    /// An S3 server in each region, which needs `minio` in PATH
    S3,
    /// A mock in each region, with the service times of S3 Standard
    S3Standard,
    /// One directory, which no fault affects
    Directory,
    /// For a binary from before reservation stores
    None,
}

/// The servers `store-0`, `store-1` and so on, if the run has any. Dropping it ends them.
pub(super) struct Stores {
    kind: StoreKind,
    servers: Vec<Server>,
}

struct Server {
    name: String,
    address: SocketAddr,
    url: String,
    _process: Box<dyn Send + Sync>,
}

impl Stores {
    pub fn start(kind: StoreKind, replica_count: usize) -> Self {
        let start_server = |index| {
            let (address, url, process): (_, _, Box<dyn Send + Sync>) = match kind {
                StoreKind::Postgres => {
                    let server = PostgresServer::start();
                    (server.address, server.create_store("run"), Box::new(server))
                }
                StoreKind::S3 => {
                    let server = S3Server::start();
                    (server.address, server.get_store_url("run"), Box::new(server))
                }
                StoreKind::S3Standard => {
                    let mock = S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Standard);
                    let credentials = tempfile::NamedTempFile::new().unwrap();
                    write_credentials(credentials.path(), SECRET_ACCESS_KEY);
                    let url = format_store_url(mock.server.address, credentials.path(), "run");
                    (mock.server.address, url, Box::new((mock, credentials)))
                }
                StoreKind::Directory | StoreKind::None => return None,
            };
            Some(Server { name: format!("store-{index}"), address, url, _process: process })
        };
        let count = if replica_count == 2 * REGIONS.len() { replica_count } else { REGIONS.len() };
        Self { kind, servers: (0..count).filter_map(start_server).collect() }
    }

    pub fn configure_cluster<'a>(&self, builder: ClusterBuilder<'a>) -> ClusterBuilder<'a> {
        let get_url =
            |server: &Server| server.url.replace(&server.address.ip().to_string(), &server.name);
        match self.kind {
            StoreKind::Directory => builder,
            _ => builder.reservation_stores(self.servers.iter().map(get_url).collect()),
        }
    }

    /// A store's URL must be the same on all replicas, so each resolves its host to its own link.
    pub fn link_replicas(&self, cluster: &mut Cluster, network: &Network) {
        for ledger in cluster.ledgers.iter_mut().filter(|_| !self.servers.is_empty()) {
            let format_line = |Server { name, address, .. }: &Server| {
                let round_trip = get_round_trip(&ledger.name, name);
                let address = network.add_link(&ledger.name, name, *address, round_trip);
                format!("{} {name}\n", address.ip())
            };
            let hosts: String = self.servers.iter().map(format_line).collect();
            ledger.set_hosts(&hosts);
        }
    }
}
