//! The open HTTP/1.1 connections of each client address.
//!
//! A pool opens a connection for each attempt that finds none idle. During overload a further one
//! only adds refusals and delays the others, so the listener closes those of the largest pools.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// No count is 0.
#[derive(Clone, Default)]
pub(super) struct Http1Hosts(Arc<Mutex<HashMap<IpAddr, usize>>>);

/// Counts one connection until it is dropped.
pub(super) struct ConnectionGuard {
    hosts: Http1Hosts,
    host: IpAddr,
}

impl Http1Hosts {
    pub fn add_connection(&self, host: IpAddr) -> ConnectionGuard {
        *self.0.lock().entry(host).or_default() += 1;
        ConnectionGuard { hosts: self.clone(), host }
    }

    /// Returns whether `host` has connections, and at least an equal share of `shared_count`.
    pub fn has_share(&self, host: IpAddr, shared_count: usize) -> bool {
        let counts = self.0.lock();
        counts.get(&host).is_some_and(|count| count * counts.len() >= shared_count)
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        let counts = &mut *self.hosts.0.lock();
        let count = counts.get_mut(&self.host).expect("the guard counts its host");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_hosts_with_an_equal_part_of_the_count_have_their_share() {
        let (hosts, addresses) = (Http1Hosts::default(), [1, 2, 3].map(|it| [10, 0, 0, it].into()));
        let list_shares = || addresses.map(|address| hosts.has_share(address, 4));
        let mut guards = Vec::from([0; 3].map(|index| hosts.add_connection(addresses[index])));
        assert_eq!(list_shares(), [false; 3]);
        guards.push(hosts.add_connection(addresses[1]));
        assert_eq!(list_shares(), [true, false, false]);
        guards.push(hosts.add_connection(addresses[1]));
        assert_eq!(list_shares(), [true, true, false]);
        drop(guards);
        assert!(hosts.0.lock().is_empty());
    }
}
