//! A UDP socket that carries the datagrams of one or many connections.
//!
//! A datagram is authenticated in the receive buffer, so only the peer's take any memory.

use std::collections::{HashMap, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::task::AbortHandle;

use crate::cipher::{DatagramId, Opener};

/// The most that one call sends or receives per buffer, with segmentation offload.
const MAX_BATCH_BYTES: usize = 65_000;
const RECEIVE_BUFFER_COUNT: usize = 8;
/// Requested for each direction; the kernel grants up to its own limit.
const SOCKET_BUFFER_LEN: usize = 4 << 20;
/// Bytes that may await one connection; more are dropped, as in a full socket buffer.
const MAX_QUEUED_LEN: usize = 2 * SOCKET_BUFFER_LEN;

/// Dropping it stops the reception.
pub(crate) struct Endpoint {
    shared: Arc<Shared>,
    task: AbortHandle,
}

struct Shared {
    socket: UdpSocket,
    state: UdpSocketState,
    inboxes: RwLock<HashMap<DatagramId, Arc<Inbox>>>,
}

struct Inbox {
    opener: Opener,
    queue: Mutex<PacketQueue>,
}

#[derive(Default)]
struct PacketQueue {
    packets: VecDeque<Packet>,
    memory_len: usize,
    waker: Option<Waker>,
}

/// One connection's share of an [`Endpoint`].
pub(crate) struct Port {
    inbox: Arc<Inbox>,
    endpoint: Arc<Endpoint>,
}

/// The contents of an authenticated datagram.
pub(crate) struct Packet {
    pub number: u64,
    pub bytes: Bytes,
    pub addresses: Addresses,
}

#[derive(Clone, Copy)]
pub(crate) struct Addresses {
    pub remote: SocketAddr,
    /// A reply must come from the address that the peer used, if this host has several.
    pub local_ip: Option<IpAddr>,
}

impl Endpoint {
    pub fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_LEN)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_LEN)?;
        let socket = UdpSocket::from_std(socket.into())?;
        let shared = Arc::new(Shared { socket, state, inboxes: RwLock::default() });
        let task = tokio::spawn(shared.clone().receive_datagrams()).abort_handle();
        Ok(Arc::new(Self { shared, task }))
    }

    /// Starts to collect the datagrams that `opener` accepts.
    pub fn open_port(self: &Arc<Self>, opener: Opener) -> Port {
        let inbox = Arc::new(Inbox { opener, queue: Mutex::default() });
        self.shared.inboxes.write().insert(inbox.opener.id, inbox.clone());
        Port { inbox, endpoint: self.clone() }
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Packet {
    fn get_memory_len(&self) -> usize {
        2 * size_of::<Self>() + self.bytes.len()
    }
}

impl Inbox {
    fn add_datagram(&self, datagram: &mut [u8], addresses: Addresses) {
        let Some((number, bytes)) = self.opener.open_datagram(datagram) else { return };
        let packet = Packet { number, bytes: Bytes::copy_from_slice(bytes), addresses };
        let mut queue = self.queue.lock();
        if queue.memory_len + packet.get_memory_len() <= MAX_QUEUED_LEN {
            queue.memory_len += packet.get_memory_len();
            queue.packets.push_back(packet);
            queue.waker.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl Port {
    /// Moves up to `max_count` packets to `output`. If there is none, the next wakes `waker`.
    pub fn take_packets(&self, waker: &Waker, max_count: usize, output: &mut Vec<Packet>) {
        let queue = &mut *self.inbox.queue.lock();
        if queue.packets.is_empty() {
            queue.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
        }
        for packet in queue.packets.drain(..max_count.min(queue.packets.len())) {
            queue.memory_len -= packet.get_memory_len();
            output.push(packet);
        }
    }

    /// Sends `bytes`, which are datagrams of the lengths `lens`. One that fails counts as lost.
    pub fn send_datagrams(&self, addresses: Addresses, mut bytes: &[u8], mut lens: &[usize]) {
        let Shared { socket, state, .. } = &*self.endpoint.shared;
        while let Some(&segment_len) = lens.first() {
            // One call takes equally long datagrams, and a shorter last one.
            let max_count =
                lens.len().min(state.max_gso_segments()).min(MAX_BATCH_BYTES / segment_len);
            let mut count = lens[..max_count].iter().take_while(|len| **len == segment_len).count();
            count += usize::from(count < max_count && lens[count] < segment_len);
            let (batch_lens, contents);
            (batch_lens, lens) = lens.split_at(count);
            (contents, bytes) = bytes.split_at(batch_lens.iter().sum());
            let transmit = Transmit {
                destination: addresses.remote,
                ecn: None,
                contents,
                segment_size: Some(segment_len),
                src_ip: addresses.local_ip,
            };
            if let Err(error) = state.try_send(socket.into(), &transmit) {
                tracing::trace!(%error, remote_address = %addresses.remote, "cannot send datagrams");
            }
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.endpoint.shared.inboxes.write().remove(&self.inbox.opener.id);
    }
}

impl Shared {
    async fn receive_datagrams(self: Arc<Self>) {
        let mut storage = vec![0; RECEIVE_BUFFER_COUNT << 16];
        let mut buffers: Vec<_> = storage.chunks_mut(1 << 16).map(IoSliceMut::new).collect();
        let mut metadata = [RecvMeta::default(); RECEIVE_BUFFER_COUNT];
        loop {
            let mut count = 0;
            let receive = || {
                count = self.state.recv((&self.socket).into(), &mut buffers, &mut metadata)?;
                // A short batch has emptied the socket, so a second call would only confirm that.
                if count < RECEIVE_BUFFER_COUNT.min(quinn_udp::BATCH_SIZE) {
                    Err(io::ErrorKind::WouldBlock.into())
                } else {
                    Ok(())
                }
            };
            tokio::task::coop::consume_budget().await;
            let _ = self.socket.readable().await;
            // Any other error concerns one earlier datagram, which the session treats as lost.
            let _ = self.socket.try_io(Interest::READABLE, receive);
            let inboxes = self.inboxes.read();
            for (buffer, meta) in buffers.iter_mut().zip(&metadata[..count]) {
                let addresses = Addresses { remote: meta.addr, local_ip: meta.dst_ip };
                for datagram in buffer[..meta.len].chunks_mut(meta.stride.max(1)) {
                    if let Some(inbox) = datagram.first_chunk().and_then(|id| inboxes.get(id)) {
                        inbox.add_datagram(datagram, addresses);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cipher::create_ciphers;

    #[test]
    fn queues_no_forged_datagram_and_a_bounded_length_of_replays() {
        let [(sealer, _), (_, opener)] = [true, false].map(|end| create_ciphers(&[7; 72], end));
        let inbox = Inbox { opener, queue: Mutex::default() };
        let addresses = Addresses { remote: ([127, 0, 0, 1], 1).into(), local_ip: None };
        let mut datagram = Vec::new();
        sealer.seal_packet(&mut datagram, |output| {
            output.resize(60_000, 0);
            Some(1)
        });
        inbox.add_datagram(&mut datagram[..50_000].to_vec(), addresses);
        assert_eq!(inbox.queue.lock().packets.len(), 0);
        (0..200).for_each(|_| inbox.add_datagram(&mut datagram.clone(), addresses));
        assert_eq!(inbox.queue.lock().packets.len(), MAX_QUEUED_LEN / 60_100);
    }
}
