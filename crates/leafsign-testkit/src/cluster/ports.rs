//! Loopback ports that no other test uses.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORTS: Range<u16> = 10_000..30_000;
const BLOCK_LEN: u16 = 200;

/// Consecutive free ports, reserved against other test processes by a file lock.
pub struct PortBlock {
    pub ports: Range<u16>,
    _lock: File,
}

impl PortBlock {
    /// Reserves `port_count` ports, at most 200.
    pub fn reserve(port_count: u16) -> Self {
        assert!(port_count <= BLOCK_LEN, "port_count {port_count} exceeds {BLOCK_LEN}");
        let user_id = rustix::process::getuid().as_raw();
        let directory = std::env::temp_dir().join(format!("leafsign-test-ports-{user_id}"));
        std::fs::create_dir_all(&directory).expect("the temporary directory is writable");
        let try_reserve = |first_port: u16| {
            let lock = File::create(directory.join(first_port.to_string())).ok()?;
            lock.try_lock().ok()?;
            let ports = first_port..first_port + port_count;
            let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
            ports.clone().all(is_free).then_some(Self { ports, _lock: lock })
        };
        let mut first_ports: Vec<_> = PORTS.step_by(BLOCK_LEN.into()).collect();
        let offset = std::process::id() as usize % first_ports.len();
        first_ports.rotate_left(offset);
        first_ports.into_iter().find_map(try_reserve).expect("a block of ports is free")
    }
}
