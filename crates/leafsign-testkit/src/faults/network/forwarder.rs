//! One TUN device, and the thread that delays and drops its packets.
//!
//! Device `d` carries 10.`2d`.0.0/15. The dialling end of a link sends to the link's address in the
//! lower half, and the listening end sees it as the address in the upper half.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::path::{MTU, Path};
use super::run_ip;

/// How soon an idle thread notices that its forwarder was dropped.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
/// Packets to read before those that are due are delivered.
const MAX_READ_COUNT: usize = 64;
const TCP_PROTOCOL: u8 = 6;
const UDP_PROTOCOL: u8 = 17;

/// The two directions of each link.
type Links = Mutex<Vec<[Path; 2]>>;

pub(super) struct Forwarder {
    index: u8,
    links: Arc<Links>,
}

impl Forwarder {
    pub fn start(index: u8) -> Self {
        let name = format!("wan{index}");
        let device = DeviceBuilder::new().name(&name).build_sync();
        let device = device.expect("the fault runner needs access to /dev/net/tun");
        device.set_nonblocking(true).unwrap();
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{name}/route_localnet"), "1").unwrap();
        run_ip(&format!("link set {name} mtu {MTU} txqueuelen 10000 up"));
        run_ip(&format!("route add 10.{}.0.0/15 dev {name} src 127.0.0.1", 2 * index));
        let links = Arc::default();
        let weak_links = Arc::downgrade(&links);
        std::thread::spawn(move || forward_packets(&device, &weak_links));
        Self { index, links }
    }

    /// Returns the address to which the sender of `paths[0]` connects.
    pub fn add_link(&self, paths: [Path; 2]) -> Ipv4Addr {
        let mut links = self.links.lock();
        links.push(paths);
        let [high, low] = u16::try_from(links.len()).unwrap().to_be_bytes();
        Ipv4Addr::new(10, 2 * self.index, high, low)
    }

    pub fn count_links(&self) -> usize {
        self.links.lock().len()
    }

    pub fn visit_paths(&self, visit: impl FnMut(&mut Path)) {
        self.links.lock().iter_mut().flatten().for_each(visit);
    }
}

fn forward_packets(device: &SyncDevice, links: &Weak<Links>) {
    // By arrival time, then by the order of reading.
    let mut delayed = BinaryHeap::<Reverse<(Instant, u64, Vec<u8>)>>::new();
    let mut read_count = 0;
    let mut buffer = [0; MTU];
    while let Some(links) = links.upgrade() {
        for _ in 0..MAX_READ_COUNT {
            let packet = match device.recv(&mut buffer) {
                Ok(len) => &mut buffer[..len],
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => panic!("cannot read from the TUN device: {error}"),
            };
            read_count += 1;
            if let Some(arrival_time) = route_packet(&mut links.lock(), packet) {
                delayed.push(Reverse((arrival_time, read_count, packet.to_vec())));
            }
        }
        let now = Instant::now();
        while let Some(Reverse((arrival_time, _, packet))) = delayed.peek()
            && *arrival_time <= now
        {
            device.send(packet).expect("the TUN device accepts a packet");
            delayed.pop();
        }
        let timeout = delayed.peek().map_or(IDLE_TIMEOUT, |Reverse((arrival_time, ..))| {
            arrival_time.saturating_duration_since(Instant::now())
        });
        let _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout.try_into().unwrap()));
    }
}

/// Rewrites the addresses of `packet` for its return to the kernel, and returns its arrival time.
fn route_packet(links: &mut [[Path; 2]], packet: &mut [u8]) -> Option<Instant> {
    // The kernel also sends IPv6 router solicitations.
    if packet[0] >> 4 != 4 {
        return None;
    }
    let destination = u32::from_be_bytes(packet[16..20].try_into().unwrap());
    // The two addresses differ by +1 and -1 in their 16-bit words, so all checksums stay valid.
    let direction = (destination >> 16 & 1) as usize;
    let source = if direction == 0 { destination + 0xffff } else { destination - 0xffff };
    let link_index = (usize::from(destination as u16) + direction).checked_sub(1)?;
    packet.copy_within(12..16, 16);
    packet[12..16].copy_from_slice(&source.to_be_bytes());
    let path = &mut links.get_mut(link_index)?[direction];
    if packet[9] == TCP_PROTOCOL {
        let segment = &mut packet[20..];
        let is_syn = segment[13] & 0x02 != 0;
        if !path.track_connection(*segment.first_chunk()?, is_syn) {
            return None;
        }
        if path.conditions.clamps_mss && is_syn {
            clamp_mss(segment, path.conditions.mtu as u16 - 40);
        }
    }
    path.schedule_packet(Instant::now(), packet.len(), packet[9] == UDP_PROTOCOL)
}

/// Lowers the MSS option of a SYN, which Linux sends first, and updates the checksum (RFC 1624).
fn clamp_mss(segment: &mut [u8], max_mss: u16) {
    if segment.get(20..22) != Some(&[2, 4]) {
        return;
    }
    let read_word = |index: usize| u16::from_be_bytes([segment[index], segment[index + 1]]);
    let (checksum, mss) = (read_word(16), read_word(22));
    let (sum, has_carry) = checksum.overflowing_add(mss.saturating_sub(max_mss));
    segment[16..18].copy_from_slice(&(sum + u16::from(has_carry)).to_be_bytes());
    segment[22..24].copy_from_slice(&mss.min(max_mss).to_be_bytes());
}
