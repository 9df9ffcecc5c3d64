//! The task of one established connection: it runs a [`Session`] on TLS streams and a UDP port.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use rustls::pki_types::CertificateDer;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};
use tokio_rustls::TlsStream;

use crate::cipher::{OVERHEAD_LEN, Sealer, export_ciphers};
use crate::endpoint::{Addresses, Endpoint, Packet, Port};
use crate::fallback_warning::FallbackWarning;
use crate::liveness::Liveness;
use crate::queue::{SendQueue, get_max_frame_len};
use crate::session::{Session, StreamKind, create_data_error};
use crate::socket::{BBR_RESTART_INTERVAL, restart_bbr};
use crate::stream::{BATCH_BYTES, PairingToken, Stream};
use crate::{Credentials, Role, versions};

/// Time allowed for the TCP and TLS handshakes and the server's first record together.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Datagrams to take before the other work gets a turn.
const BATCH_DATAGRAM_COUNT: usize = 32;
/// Of the 128 units after which Tokio makes a task yield. A long frame then holds the thread for
/// about 200 KiB at a time, and not for 2 MiB.
const ITERATION_BUDGET_COST: usize = 8;
const MAX_DATAGRAM_LEN: usize = 16 << 10;

pub(crate) struct Connection {
    /// The main stream, and then the control stream once there is one. An error on either ends the
    /// connection.
    streams: Vec<(StreamKind, Stream)>,
    /// Delivers the control stream, while it is expected.
    control_receiver: Option<oneshot::Receiver<TlsStream<TcpStream>>>,
    peer: Role,
    wire_version: u32,
    session: Session,
    liveness: Liveness,
    start_time: Instant,
    sealer: Sealer,
    port: Port,
    /// Where datagrams go: the source of the highest packet, and at first the stream's server.
    addresses: Option<Addresses>,
    /// Only a client has one.
    fallback_warning: Option<FallbackWarning>,
    bbr_restart_time: Duration,
    packets: Vec<Packet>,
    datagrams: Vec<u8>,
    datagram_lens: Vec<usize>,
}

impl Connection {
    /// Continues after the handshake of `stream`, with its datagrams on `endpoint`.
    pub fn new(
        stream: TlsStream<TcpStream>,
        peer: Role,
        endpoint: &Arc<Endpoint>,
    ) -> io::Result<Self> {
        let (socket, tls) = stream.get_ref();
        let wire_version = versions::get_negotiated_version(tls)
            .ok_or_else(|| create_data_error("the peer named no wire version"))?;
        let ((sealer, opener), addresses) = match &stream {
            TlsStream::Client(stream) => {
                let addresses = Addresses { remote: socket.peer_addr()?, local_ip: None };
                (export_ciphers(stream.get_ref().1, true), Some(addresses))
            }
            TlsStream::Server(stream) => (export_ciphers(stream.get_ref().1, false), None),
        };
        // A UDP header is shorter than a TCP header, so a datagram of this length should pass too.
        let datagram_len = MAX_DATAGRAM_LEN.min(socket2::SockRef::from(socket).tcp_mss()? as usize);
        let max_packet_len = datagram_len.saturating_sub(OVERHEAD_LEN);
        Ok(Self {
            session: Session::new(addresses.is_some(), get_max_frame_len(peer), max_packet_len),
            liveness: Liveness::default(),
            start_time: Instant::now(),
            port: endpoint.open_port(opener),
            fallback_warning: addresses.map(|_| FallbackWarning::default()),
            datagrams: Vec::new(),
            datagram_lens: Vec::new(),
            streams: vec![(StreamKind::Main, Stream::new(stream))],
            control_receiver: None,
            peer,
            wire_version,
            sealer,
            packets: Vec::new(),
            bbr_restart_time: Duration::ZERO,
            addresses,
        })
    }

    pub fn create_queue(&self, credentials: &Credentials, number: u64) -> Arc<SendQueue> {
        Arc::new(SendQueue::new(credentials.get_role(), self.peer, number, self.wire_version))
    }

    /// Waits for the server's first bytes. A TLS 1.3 client ends its handshake before the server has
    /// accepted it, so only these show that the connection works.
    pub async fn wait_for_server(&mut self) -> io::Result<()> {
        poll_fn(|context| self.streams[0].1.poll_input(context)).await
    }

    pub fn get_local_ip(&self) -> Option<std::net::IpAddr> {
        Some(self.streams[0].1.tls.get_ref().0.local_addr().ok()?.ip())
    }

    pub fn get_peer_certificate(&self) -> &CertificateDer<'static> {
        let certificates = self.streams[0].1.tls.get_ref().1.peer_certificates();
        &certificates.expect("links use mutual TLS")[0]
    }

    pub fn export_pairing_token(&self) -> PairingToken {
        self.streams[0].1.export_pairing_token()
    }

    /// Returns where to deliver the control stream. Until then, the main stream carries all frames.
    pub fn expect_control_stream(&mut self) -> oneshot::Sender<TlsStream<TcpStream>> {
        let (sender, receiver) = oneshot::channel();
        self.control_receiver = Some(receiver);
        sender
    }

    /// Moves the control channel to `stream`, whose [`PairingToken`] has been written or read.
    pub fn add_control_stream(&mut self, stream: TlsStream<TcpStream>) {
        self.streams.push((StreamKind::Control, Stream::new(stream)));
        self.session.add_control_stream(self.start_time.elapsed());
    }

    /// Exchanges frames until the connection fails, and returns the cause. `on_silence` gets `true`
    /// when data stops in either direction, and `false` when it passes again.
    pub async fn run(
        mut self,
        credentials: &Credentials,
        queue: &SendQueue,
        mut on_frame: impl FnMut(Bytes),
        on_silence: impl Fn(bool),
    ) -> io::Error {
        let certificate = self.get_peer_certificate().clone();
        let (mut timer, mut was_silent) = (pin!(sleep(Duration::ZERO)), false);
        let mut last_path = self.session.get_path();
        let exchange = poll_fn(|context| -> Poll<io::Result<Infallible>> {
            loop {
                // Sending need not wait for a socket, so only this makes a busy task yield.
                let budget = ready!(tokio::task::coop::poll_proceed(context));
                self.receive_control_stream(context);
                let mut has_progress = self.receive(context, &mut on_frame)?;
                queue.exchange(&mut self.session, None)?;
                has_progress |= self.send_datagrams();
                let record_time = self.send_records(context, &mut has_progress)?;
                if has_progress || queue.exchange(&mut self.session, Some(context.waker()))? {
                    budget.made_progress();
                    for _ in 1..ITERATION_BUDGET_COST {
                        ready!(tokio::task::coop::poll_proceed(context)).made_progress();
                    }
                    continue;
                }
                let (is_silent, silence_deadline) = self.liveness.check_progress(
                    self.start_time.elapsed(),
                    self.session.get_progress_time(),
                    self.session.get_last_receive_time(),
                )?;
                if std::mem::replace(&mut was_silent, is_silent) != is_silent {
                    on_silence(is_silent);
                }
                let path = self.session.get_path();
                if std::mem::replace(&mut last_path, path) != path {
                    tracing::debug!(peer = %self.peer, ?path, "link changed its path");
                }
                let times = [record_time, self.session.get_packet_time()];
                let deadline = times.into_iter().flatten().fold(silence_deadline, Duration::min);
                ready!(poll_timer(timer.as_mut(), self.start_time + deadline, context));
            }
        });
        tokio::select! {
            biased;
            Err(error) = exchange => error,
            error = credentials.wait_for_rejection(&certificate) => create_data_error(error),
        }
    }

    fn receive_control_stream(&mut self, context: &mut Context<'_>) {
        if let Some(receiver) = &mut self.control_receiver
            && let Poll::Ready(result) = Pin::new(receiver).poll(context)
        {
            self.control_receiver = None;
            if let Ok(stream) = result {
                self.add_control_stream(stream);
            }
        }
    }

    /// Takes one batch from each path, and returns whether there was any.
    fn receive(
        &mut self,
        context: &mut Context<'_>,
        on_frame: &mut impl FnMut(Bytes),
    ) -> io::Result<bool> {
        let (now, mut has_progress) = (self.start_time.elapsed(), false);
        for (kind, stream) in &mut self.streams {
            if stream.poll_input(context)?.is_ready() {
                has_progress = true;
                self.session.handle_stream_bytes(now, *kind, stream.take_input(), on_frame)?;
            }
        }
        self.warn_of_fallback(now, has_progress);
        self.port.take_packets(context.waker(), BATCH_DATAGRAM_COUNT, &mut self.packets);
        for Packet { number, bytes, addresses } in self.packets.drain(..) {
            has_progress = true;
            if self.session.handle_packet(now, number, &bytes, on_frame)? {
                self.addresses = Some(addresses);
            }
        }
        Ok(has_progress)
    }

    fn warn_of_fallback(&mut self, now: Duration, has_progress: bool) {
        if let Some(warning) = &mut self.fallback_warning
            && warning.record_path(now, self.session.get_path(), has_progress)
        {
            tracing::warn!(
                peer = %self.peer,
                "UDP packets are dropped, so the link uses TCP, which is slow between regions; \
                 open the replica's port for UDP, without a rate limit"
            );
        }
    }

    /// Sends one batch of the packets that are due, and returns whether there was any.
    fn send_datagrams(&mut self) -> bool {
        let Some(addresses) = self.addresses else { return false };
        let now = self.start_time.elapsed();
        self.datagrams.clear();
        self.datagram_lens.clear();
        let mut start = 0;
        while start < BATCH_BYTES
            && self
                .sealer
                .seal_packet(&mut self.datagrams, |output| self.session.poll_packet(now, output))
        {
            self.datagram_lens.push(self.datagrams.len() - start);
            start = self.datagrams.len();
        }
        self.port.send_datagrams(addresses, &self.datagrams, &self.datagram_lens);
        start > 0
    }

    /// Writes one batch to each stream, and returns when a writable one has its next record.
    fn send_records(
        &mut self,
        context: &mut Context<'_>,
        has_progress: &mut bool,
    ) -> io::Result<Option<Duration>> {
        let (now, mut next_time) = (self.start_time.elapsed(), None);
        if now >= self.bbr_restart_time {
            self.bbr_restart_time = now + BBR_RESTART_INTERVAL;
            self.streams.iter().try_for_each(|(_, stream)| restart_bbr(stream.tls.get_ref().0))?;
        }
        for (kind, stream) in self.streams.iter_mut().rev() {
            let append_record = |output: &mut _| self.session.poll_record(now, *kind, output);
            if stream.poll_write(context, has_progress, append_record)?.is_ready() {
                next_time =
                    next_time.into_iter().chain([self.session.get_record_time(*kind)]).min();
            }
        }
        Ok(next_time)
    }
}

/// Waits until `deadline` or earlier. Most deadlines move later before they pass, and a timer that
/// fires early costs less than one that is reset for every packet.
fn poll_timer(
    mut timer: Pin<&mut Sleep>,
    deadline: Instant,
    context: &mut Context<'_>,
) -> Poll<()> {
    if timer.is_elapsed() || deadline < timer.deadline() {
        timer.as_mut().reset(deadline);
    }
    timer.poll(context)
}
