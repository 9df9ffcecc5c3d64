//! Name lookups that outlive their callers.
//!
//! The system's resolver waits 5 s for a silent name server before it asks the next one, which
//! exceeds the timeout of an attempt to connect. So each name has at most one lookup, on a thread of
//! its own, and a later attempt gets the result. While lookups are slow or fail, the name keeps its
//! last addresses. The answer that it has none ends that, since another server may have them now.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType};
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The least time between two lookups of one name.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(400);
/// From the start of a lookup until callers get the name's last addresses instead.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);
/// A request gets this long before it is repeated at the name's next address.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

static NAMES: Mutex<BTreeMap<String, Arc<HostName>>> = Mutex::new(BTreeMap::new());

/// Returns the addresses of a host, with port 0, and may block. An error of the kind
/// [`io::ErrorKind::NotFound`] is the answer that the name has no address.
pub type Lookup = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

/// One name and its latest lookup. Unlike [`resolve_host`], it shares nothing with the rest of the
/// process, so one that is created after a fork waits for no thread of the parent.
pub struct HostName {
    host: String,
    look_up: Lookup,
    state: Mutex<Option<watch::Sender<NameState>>>,
}

#[derive(Clone)]
struct NameState {
    /// The last addresses, or the last error while the name has none.
    result: Result<Vec<SocketAddr>, String>,
    started_at: Instant,
    /// `None` while the lookup runs.
    finished_at: Option<Instant>,
}

/// Returns the addresses of `host`, with port 0, in the system's order of preference.
pub async fn resolve_host(host: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, 0).into()]);
    }
    let create_name = || Arc::new(HostName::new(host, Arc::new(look_up_host)));
    let name = NAMES.lock().entry(host.to_owned()).or_insert_with(create_name).clone();
    name.resolve().await
}

/// Like [`resolve_host`], for `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| io::Error::other(format!("{address:?} is not HOST:PORT")))?;
    let mut addresses = resolve_host(host).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

/// Returns the first success of `request(None)` and its later copies at the other addresses of `host`,
/// or else its own error. So one faulty address fails no request. `request` must be idempotent.
pub async fn hedge_request<T, E, F: Future<Output = Result<T, E>>>(
    host: &str,
    request: impl Fn(Option<SocketAddr>) -> F,
) -> Result<T, E> {
    let request = &request;
    let send_copy = |(index, address)| async move {
        tokio::time::sleep(HEDGE_DELAY * index).await;
        request(Some(address)).await
    };
    let copies = async {
        tokio::time::sleep(HEDGE_DELAY).await;
        let addresses = resolve_host(host).await.unwrap_or_default();
        let mut copies =
            FuturesUnordered::from_iter((0..).zip(addresses.into_iter().skip(1)).map(send_copy));
        loop {
            if let Ok(value) = copies.next().await? {
                return Some(value);
            }
        }
    };
    match select(pin!(request(None)), pin!(copies)).await {
        Either::Left((Ok(value), _)) | Either::Right((Some(value), _)) => Ok(value),
        Either::Left((Err(error), copies)) => copies.await.ok_or(error),
        Either::Right((None, original)) => original.await,
    }
}

/// The system's [`Lookup`]. The standard library reports "no such name" and a failed name server
/// with one kind of error.
pub fn look_up_host(host: &str) -> io::Result<Vec<SocketAddr>> {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    let entries = dns_lookup::getaddrinfo(Some(host), None, Some(hints)).map_err(|error| {
        let kind = match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => io::ErrorKind::NotFound,
            _ => io::ErrorKind::Other,
        };
        io::Error::new(kind, io::Error::from(error))
    })?;
    entries.map(|entry| Ok(entry?.sockaddr)).collect()
}

impl HostName {
    pub fn new(host: &str, look_up: Lookup) -> Self {
        Self { host: host.to_owned(), look_up, state: Mutex::default() }
    }

    /// Returns the addresses, with port 0, in the order of the lookup.
    pub async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        let mut receiver = self.start_lookup()?;
        let NameState { result, started_at, .. } = receiver.borrow().clone();
        let lookup = async { _ = receiver.wait_for(|state| state.finished_at.is_some()).await };
        match result {
            Ok(_) => {
                _ = tokio::time::timeout(
                    REFRESH_TIMEOUT.saturating_sub(started_at.elapsed()),
                    lookup,
                )
                .await
            }
            Err(_) => lookup.await,
        }
        receiver.borrow().result.clone().map_err(io::Error::other)
    }

    /// Starts no lookup if one runs, or has just finished.
    fn start_lookup(&self) -> io::Result<watch::Receiver<NameState>> {
        let mut latest = self.state.lock();
        let result = match latest.as_ref().map(|sender| (sender, sender.borrow().clone())) {
            Some((sender, state))
                if state.finished_at.is_none_or(|time| time.elapsed() < LOOKUP_INTERVAL) =>
            {
                return Ok(sender.subscribe());
            }
            Some((_, state)) => state.result,
            None => Err(String::new()),
        };
        let (sender, receiver) =
            watch::channel(NameState { result, started_at: Instant::now(), finished_at: None });
        let (host, look_up, thread_sender) =
            (self.host.clone(), self.look_up.clone(), sender.clone());
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let result = look_up(&host);
            let is_answer =
                result.as_ref().err().is_none_or(|it| it.kind() == io::ErrorKind::NotFound);
            thread_sender.send_modify(|state| {
                if is_answer || state.result.is_err() {
                    state.result = result.map_err(|error| error.to_string());
                }
                state.finished_at = Some(Instant::now());
            });
        })?;
        *latest = Some(sender);
        Ok(receiver)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn slow_lookup_runs_once_and_serves_later_attempts() {
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        let look_up = |_: &str| {
            let index = LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed);
            std::thread::sleep(Duration::from_secs(if index == 0 { 1 } else { 3600 }));
            Ok(vec![([127, 0, 0, 1], index).into()])
        };
        let name = HostName::new("slow", Arc::new(look_up));
        let attempt = || timeout(Duration::from_millis(300), name.resolve());
        while attempt().await.is_err() {}
        for _ in 0..3 {
            sleep(LOOKUP_INTERVAL).await;
            assert_eq!(attempt().await.unwrap().unwrap()[0].port(), 0);
        }
        assert_eq!(LOOKUP_COUNT.load(Ordering::Relaxed), 2);
    }

    #[tokio::test]
    async fn hedged_request_passes_a_silent_and_a_refusing_address() {
        let addresses = [1, 2, 3].map(|index| SocketAddr::from(([127, 0, 0, index], 0)));
        let name = HostName::new("hedged", Arc::new(move |_| Ok(addresses.into())));
        NAMES.lock().insert("hedged".into(), name.into());
        let request = |address| async move {
            match address {
                None => std::future::pending().await,
                Some(address) => (address != addresses[1]).then_some(address).ok_or("refused"),
            }
        };
        let result = timeout(Duration::from_secs(60), hedge_request("hedged", request)).await;
        assert_eq!(result, Ok(Ok(addresses[2])));

        let fail_first = |address: Option<_>| async move { address.ok_or("closed") };
        assert_eq!(hedge_request("hedged", fail_first).await, Ok(addresses[1]));
        let fail_all = |address| async move { Err::<(), _>(address) };
        assert_eq!(hedge_request("hedged", fail_all).await, Err(None));
    }

    #[tokio::test]
    async fn name_keeps_its_addresses_until_a_lookup_returns_others_or_none() {
        type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;
        let fail: LookupFunction = |_| Err(io::Error::other("no answer"));
        let mut name = HostName::new("moved", Arc::new(fail));
        let mut resolve_port = async |look_up: LookupFunction| {
            sleep(LOOKUP_INTERVAL).await;
            name.look_up = Arc::new(look_up);
            let mut receiver = name.start_lookup().unwrap();
            receiver.wait_for(|state| state.finished_at.is_some()).await.unwrap();
            name.resolve().await.map(|addresses| addresses[0].port())
        };
        assert_eq!(resolve_port(fail).await.unwrap_err().to_string(), "no answer");
        assert_eq!(resolve_port(|_| Ok(vec![([127, 0, 0, 1], 1).into()])).await.unwrap(), 1);
        assert_eq!(resolve_port(fail).await.unwrap(), 1);
        assert_eq!(resolve_port(|_| Ok(vec![([127, 0, 0, 1], 2).into()])).await.unwrap(), 2);
        let deny: LookupFunction = |_| Err(io::Error::new(io::ErrorKind::NotFound, "no such name"));
        assert_eq!(resolve_port(deny).await.unwrap_err().to_string(), "no such name");
        assert_eq!(resolve_port(fail).await.unwrap_err().to_string(), "no answer");
        assert_eq!(resolve_port(|_| Ok(vec![([127, 0, 0, 1], 3).into()])).await.unwrap(), 3);
    }
}
