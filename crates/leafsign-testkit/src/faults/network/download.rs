//! Another program's TCP flow, which takes as much of a bottleneck as CUBIC gives it.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use socket2::SockRef;

/// How long the sender may miss that its [`Download`] was dropped.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Download {
    received_len: Arc<AtomicU64>,
}

impl Download {
    /// `add_link` returns the address at which the sender reaches the given one.
    pub(super) fn start(add_link: impl FnOnce(SocketAddr) -> SocketAddr) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let mut sender = TcpStream::connect(add_link(listener.local_addr().unwrap())).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        SockRef::from(&sender).set_tcp_congestion(b"cubic").expect("the kernel has CUBIC");
        // Closing then discards the unsent bytes.
        SockRef::from(&sender).set_linger(Some(Duration::ZERO)).unwrap();
        sender.set_write_timeout(Some(WRITE_TIMEOUT)).unwrap();
        let received_len = Arc::<AtomicU64>::default();
        let [sender_handle, receiver_handle] = [(); 2].map(|()| Arc::downgrade(&received_len));
        std::thread::spawn(move || {
            let is_timeout = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
            while sender_handle.strong_count() > 0
                && sender.write(&[0; 1 << 16]).err().is_none_or(is_timeout)
            {}
        });
        std::thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(len @ 1..) = receiver.read(&mut buffer)
                && let Some(received_len) = receiver_handle.upgrade()
            {
                received_len.fetch_add(len as u64, Ordering::Relaxed);
            }
        });
        Self { received_len }
    }

    pub fn get_received_len(&self) -> u64 {
        self.received_len.load(Ordering::Relaxed)
    }
}
