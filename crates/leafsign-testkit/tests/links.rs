//! Real links on the emulated network, where they use UDP; on loopback they never do.

use std::sync::mpsc::channel;
use std::time::Duration;

use bytes::Bytes;
use leafsign_protocol::{Address, Priority, Slot};
use leafsign_testkit::cluster::{WAIT_TIMEOUT, wait_until};
use leafsign_testkit::faults::network::{Loss, Network};
use leafsign_testkit::link_credentials::{issue_certificates, load_credentials};
use leafsign_transport::{Link, Path, Server};

const PRIORITIES: [Priority; 3] = [Priority::Control, Priority::Log, Priority::Bulk];
const FRAME_COUNT: usize = 40;

fn create_frame(priority: Priority, index: usize) -> Bytes {
    let body = (0..index * 997 % 9000).map(|offset| (offset + index) as u8);
    [priority as u8].into_iter().chain(body).collect()
}

#[test]
fn delivers_every_frame_in_order_while_loss_and_a_firewall_come_and_go() {
    let network = Network::enter_namespace();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let directory = tempfile::tempdir().unwrap();
    issue_certificates(directory.path()).unwrap();
    let [server_credentials, link_credentials] =
        [0, 1].map(|slot| load_credentials(directory.path(), slot).unwrap());
    let ((request_sender, requests), (reply_sender, replies)) = (channel(), channel());
    // An IPv4 peer of an IPv6 socket, as with a replica that has a DNS name.
    let on_request = move |_, frame| drop(request_sender.send(frame));
    let server = Server::bind("[::]:0", server_credentials, on_request).unwrap();
    let target = ([127, 0, 0, 1], server.get_local_address().port()).into();
    let address = network.add_link("a", "b", target, Duration::from_millis(40));
    let on_reply = move |frame| drop(reply_sender.send(frame));
    let link = Link::connect(address.to_string(), Slot(0), link_credentials, on_reply);
    let peer = Address::Replica(Slot(1));
    wait_until("the link is up", || link.get_connection_number());

    let lossy = Loss { loss_percent: 10.0, reorder_percent: 10.0, ..Loss::default() };
    let firewall = Loss { block_udp: true, ..Loss::default() };
    for (loss, expected_path) in
        [(&lossy, Path::Datagrams), (&firewall, Path::FallbackStream), (&lossy, Path::Datagrams)]
    {
        network.update_conditions(|_, _, conditions| conditions.loss = loss.clone());
        let send_frames = |indexes: std::ops::Range<usize>| {
            for (index, priority) in indexes.flat_map(|index| PRIORITIES.map(|p| (index, p))) {
                link.send(create_frame(priority, index), priority);
                server.send(peer, create_frame(priority, index), priority);
            }
        };
        send_frames(0..FRAME_COUNT / 2);
        wait_until("both ends use the expected path", || {
            let statuses = [link.get_status()?, server.get_status(peer)?];
            statuses.iter().all(|status| status.path == expected_path).then_some(())
        });
        send_frames(FRAME_COUNT / 2..FRAME_COUNT);
        for frames in [&requests, &replies] {
            let mut counts = [0; PRIORITIES.len()];
            while counts != [FRAME_COUNT; PRIORITIES.len()] {
                let frame = frames.recv_timeout(WAIT_TIMEOUT).unwrap();
                let channel = usize::from(frame[0]);
                assert_eq!(frame, create_frame(PRIORITIES[channel], counts[channel]));
                counts[channel] += 1;
            }
        }
    }
}
