//! The addresses behind the host name of an endpoint, each of which may be another signer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use leafsign_resolver::HostName;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The longest time between two lookups of a name that is in use.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// At most one IPv4 and one IPv6 address, in the system's order of preference. A connection tries
/// both, so a network on which one family fails costs no attempt.
pub(crate) type AddressPair = Vec<SocketAddr>;

/// A host name that reports the result of each successful lookup.
pub(crate) struct FollowedName {
    name: HostName,
    handle_addresses: Box<dyn Fn(Vec<AddressPair>) + Send + Sync>,
    refresh_at: Mutex<Instant>,
}

impl FollowedName {
    pub fn new(
        name: HostName,
        handle_addresses: impl Fn(Vec<AddressPair>) + Send + Sync + 'static,
    ) -> Self {
        let refresh_at = Mutex::new(Instant::now() + REFRESH_INTERVAL);
        Self { name, handle_addresses: Box::new(handle_addresses), refresh_at }
    }

    /// A failure changes nothing: TLS authenticates whatever now answers at the last addresses.
    pub async fn refresh_addresses(&self) -> std::io::Result<()> {
        let addresses = self.name.resolve().await?;
        if addresses.is_empty() {
            return Err(std::io::Error::other("the name has no address"));
        }
        (self.handle_addresses)(pair_addresses(&addresses));
        Ok(())
    }

    pub fn start_refresh_if_due(self: &Arc<Self>, now: Instant) {
        let mut refresh_at = self.refresh_at.lock();
        if now >= *refresh_at {
            *refresh_at = now + REFRESH_INTERVAL;
            let name = self.clone();
            tokio::spawn(async move { name.refresh_addresses().await });
        }
    }
}

/// The pairs do not depend on the order within a family, which name servers rotate.
fn pair_addresses(addresses: &[SocketAddr]) -> Vec<AddressPair> {
    let is_preferred = |address: &SocketAddr| address.is_ipv4() == addresses[0].is_ipv4();
    let mut families: [Vec<_>; 2] = addresses.iter().copied().partition(is_preferred).into();
    for family in &mut families {
        family.sort_unstable();
        family.dedup();
    }
    let create_pair = |index| families.iter().filter_map(|it| it.get(index).copied()).collect();
    (0..families[0].len().max(families[1].len())).map(create_pair).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_addresses(text: &str) -> Vec<SocketAddr> {
        text.split(' ').map(|ip| SocketAddr::new(ip.parse().unwrap(), 0)).collect()
    }

    #[test]
    fn pairs_the_two_families_in_the_order_of_preference() {
        for (addresses, expected) in [
            ("127.0.0.2 127.0.0.1 127.0.0.2", &["127.0.0.1", "127.0.0.2"][..]),
            ("::1 127.0.0.1", &["::1 127.0.0.1"]),
            ("127.0.0.2 ::1 127.0.0.1", &["127.0.0.1 ::1", "127.0.0.2"]),
            ("::1 127.0.0.2 127.0.0.1", &["::1 127.0.0.1", "127.0.0.2"]),
        ] {
            let expected = Vec::from_iter(expected.iter().copied().map(parse_addresses));
            assert_eq!(pair_addresses(&parse_addresses(addresses)), expected);
        }
    }
}
