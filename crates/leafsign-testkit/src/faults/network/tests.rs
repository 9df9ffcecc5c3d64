use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Instant;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the arrival time of each of `count` packets of 1,000 bytes that are sent at once.
fn schedule_packets(conditions: Conditions, count: usize) -> Vec<Option<Duration>> {
    fastrand::seed(1);
    let (mut path, now) = (Path::new("a", "b", conditions), Instant::now());
    (0..count).map(|_| Some(path.schedule_packet(now, 1000, true)? - now)).collect()
}

#[test]
fn delays_tcp_and_cuts_it_silently() {
    let network = Network::enter_namespace();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let round_trip = Duration::from_millis(80);
    let address = network.add_link("a", "b", listener.local_addr().unwrap(), round_trip);
    let start = Instant::now();
    let mut client = TcpStream::connect(address).unwrap();
    assert!(start.elapsed() >= round_trip);
    let (mut server, _) = listener.accept().unwrap();

    network.set_cuts(|sender, _| sender == "a");
    client.write_all(&[7; 15_000]).unwrap();
    server.set_read_timeout(Some(2 * round_trip)).unwrap();
    assert_eq!(server.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    network.heal_links();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    server.read_exact(&mut [0; 15_000]).unwrap();
    let (packet_count, byte_count) = network.count_traffic(|sender, _| sender == "a");
    assert!(byte_count > 15_000 && byte_count <= 1500 * packet_count);
}

#[test]
fn carries_udp_in_both_directions_of_each_link() {
    let network = Network::enter_namespace();
    let [client, server] = [(); 2].map(|()| UdpSocket::bind("0.0.0.0:0").unwrap());
    let target = (Ipv4Addr::LOCALHOST, server.local_addr().unwrap().port()).into();
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    // More than 256 links on each device.
    for _ in 0..1100 {
        let address = network.add_link("a", "b", target, Duration::ZERO);
        client.send_to(&[1], address).unwrap();
        let (_, source) = server.recv_from(&mut [0; 8]).unwrap();
        server.send_to(&[2, 3], source).unwrap();
        assert_eq!(client.recv_from(&mut [0; 8]).unwrap(), (2, address));
    }
}

#[test]
fn loses_the_configured_share_in_bursts() {
    let loss = Loss { loss_percent: 1.0, extra_burst_packets: 9, ..Loss::default() };
    let arrivals = schedule_packets(Conditions { loss, ..Conditions::default() }, 1_000_000);
    let bursts: Vec<_> = arrivals.split(Option::is_some).filter(|run| !run.is_empty()).collect();
    assert!((900..1100).contains(&bursts.len()), "{} bursts", bursts.len());
    assert!(bursts.iter().all(|burst| burst.len() % 10 == 0));
}

#[test]
fn queues_at_the_bandwidth_and_drops_the_excess() {
    let arrivals =
        schedule_packets(Conditions { bandwidth: Some(10_000), ..Default::default() }, 4);
    let expected = [Some(100), Some(200), Some(300), None];
    assert_eq!(arrivals, expected.map(|ms| ms.map(Duration::from_millis)));
}

#[test]
fn reorders_only_on_request() {
    let conditions = Conditions { max_jitter: Duration::from_millis(5), ..Conditions::default() };
    assert!(schedule_packets(conditions.clone(), 1000).is_sorted());
    let loss = Loss { reorder_percent: 5.0, ..Loss::default() };
    assert!(!schedule_packets(Conditions { loss, ..conditions }, 1000).is_sorted());
}

#[test]
fn polices_only_udp() {
    let loss = Loss { udp_byte_rate: Some(100_000.0), ..Loss::default() };
    let conditions = Conditions { loss, ..Conditions::default() };
    assert_eq!(schedule_packets(conditions.clone(), 100).into_iter().flatten().count(), 6);
    let (mut path, now) = (Path::new("a", "b", conditions), Instant::now());
    assert!((0..100).all(|_| path.schedule_packet(now, 1000, false).is_some()));
}

#[test]
fn lower_mtu_stalls_an_old_connection_but_no_clamped_one() {
    let network = Network::enter_namespace();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = network.add_link("a", "b", listener.local_addr().unwrap(), Duration::ZERO);
    let connect = || (TcpStream::connect(address).unwrap(), listener.accept().unwrap().0);
    let old_pair = connect();
    network.update_conditions(|_, _, path| (path.mtu, path.clamps_mss) = (1400, true));
    for ((mut client, mut server), passes) in [(old_pair, false), (connect(), true)] {
        client.write_all(&[7; 3000]).unwrap();
        server.set_read_timeout(Some(if passes { TIMEOUT } else { TIMEOUT / 100 })).unwrap();
        assert_eq!(server.read_exact(&mut [0; 3000]).is_ok(), passes);
    }
}
