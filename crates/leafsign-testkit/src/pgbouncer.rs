//! PgBouncer in transaction mode, in front of a [`PostgresServer`].

use std::net::{Ipv4Addr, SocketAddr, TcpStream};

use crate::cluster::{PortBlock, Process, wait_until};
use crate::postgres::{PASSWORD, PostgresServer, create_unprivileged_command};

/// Dropping it ends the process.
pub struct PgBouncer {
    pub address: SocketAddr,
    process: Process,
    _port_block: PortBlock,
}

impl PgBouncer {
    /// Returns once it takes connections of the role `store`, with TLS and a password. It uses its
    /// two sessions in turns, so a client's consecutive statements run in different ones.
    pub fn start(server: &PostgresServer) -> Self {
        let port_block = PortBlock::reserve(1);
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port_block.ports.start));
        let (server_port, port) = (server.address.port(), address.port());
        let config = format!(
            "[databases]\n* = host=127.0.0.1 port={server_port}\n[pgbouncer]\n\
             listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n\
             pool_mode = transaction\ndefault_pool_size = 2\nmin_pool_size = 2\n\
             server_round_robin = 1\nauth_type = scram-sha-256\nauth_file = users.txt\n\
             client_tls_sslmode = require\nclient_tls_cert_file = server.crt\n\
             client_tls_key_file = server.key\nserver_tls_sslmode = require\n"
        );
        std::fs::write(server.get_path("pgbouncer.ini"), config).unwrap();
        std::fs::write(server.get_path("users.txt"), format!("\"store\" \"{PASSWORD}\"\n"))
            .unwrap();
        let process = Process::new("pgbouncer", server.get_path("pgbouncer.log"));
        let mut command = create_unprivileged_command("pgbouncer");
        process.spawn(command.arg("pgbouncer.ini").current_dir(server.get_path("")));
        let pooler = Self { address, process, _port_block: port_block };
        wait_until("PgBouncer takes connections", || {
            assert!(pooler.process.is_running(), "pgbouncer exited");
            TcpStream::connect(address).ok()
        });
        pooler
    }

    /// Returns `url`, of `server`, with the pooler's address.
    pub fn redirect_url(&self, server: &PostgresServer, url: &str) -> String {
        url.replace(&server.address.to_string(), &self.address.to_string())
    }
}
