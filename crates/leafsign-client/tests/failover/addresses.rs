//! One host name with several addresses, which change.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use leafsign_client::policy::{CallOptions, RetryPolicy, Step};
use leafsign_client::{BatchPipeline, BatchRequest, Client, ClientConfig, Error};
use leafsign_protocol::ErrorCode;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};

use crate::mock::{Action, HOST_NAME, MockSigners, Received};
use crate::send_burst;

const TIMEOUT: Duration = Duration::from_secs(120);

/// Mocks on one port of several loopback addresses, and the name that lists some of them.
struct NamedSigners {
    mocks: MockSigners,
    config: ClientConfig,
    listed_indexes: Arc<Mutex<Vec<u8>>>,
}

fn get_ip(signer_index: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, signer_index + 1)
}

/// Each reply is the index of its signer.
fn reply_with_index(request: &Received) -> Action {
    Action::Reply(vec![request.signer_index as u8])
}

fn hang_on_post(request: &Received) -> Action {
    if request.method == http::Method::GET { Action::ReplyEmpty(200) } else { Action::Hang }
}

impl NamedSigners {
    async fn start(signer_count: u8, script: fn(&Received) -> Action) -> Self {
        let (listeners, port) = loop {
            let first = TcpListener::bind((get_ip(0), 0)).await.unwrap();
            let port = first.local_addr().unwrap().port();
            let others = (1..signer_count).map(|index| TcpListener::bind((get_ip(index), port)));
            let listeners = [Ok(first)].into_iter().chain(join_all(others).await);
            if let Ok(listeners) = listeners.collect() {
                break (listeners, port);
            }
        };
        let mocks = MockSigners::start_on(listeners, script);
        let endpoints = vec![format!("https://{HOST_NAME}:{port}")];
        let config = ClientConfig { endpoints, ignore_proxy: true, ..mocks.config.clone() };
        Self { mocks, config, listed_indexes: Arc::new(Mutex::new((0..signer_count).collect())) }
    }

    fn list_signers(&self, indexes: &[u8]) {
        *self.listed_indexes.lock() = indexes.into();
    }

    fn create_client(&self) -> Client {
        let indexes = self.listed_indexes.clone();
        let look_up = move |host: &str| {
            assert_eq!(host, HOST_NAME);
            match &indexes.lock()[..] {
                [] => Err(std::io::Error::new(std::io::ErrorKind::NotFound, "no such name")),
                indexes => {
                    Ok(indexes.iter().map(|&it| SocketAddr::from((get_ip(it), 0))).collect())
                }
            }
        };
        Client::with_lookup(self.config.clone(), Arc::new(look_up)).unwrap().with_timeout(TIMEOUT)
    }
}

/// Returns the signers that answer `call_count` concurrent calls of each of `clients`, all of which must succeed.
async fn list_answering_signers(clients: &[Client], call_count: usize) -> BTreeSet<u8> {
    let bursts = join_all(clients.iter().map(|client| send_burst(client, call_count, 4096))).await;
    let replies = bursts.into_iter().flatten();
    let replies =
        replies.inspect(|it| assert!(it.attempts.iter().all(|it| it.endpoint_index == 0)));
    replies.map(|reply| reply.result.unwrap()[0]).collect()
}

async fn wait_for_signers(clients: &[Client], call_count: usize, expected: &[u8]) {
    let wait = async {
        while !list_answering_signers(clients, call_count).await.iter().eq(expected) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, wait).await;
    assert!(result.is_ok(), "the calls do not go to the signers {expected:?}");
}

#[tokio::test]
async fn concurrent_calls_follow_the_addresses_of_a_name() {
    let signers = NamedSigners::start(6, reply_with_index).await;
    signers.list_signers(&[0, 1, 2]);
    let clients = [signers.create_client()];
    for indexes in [&[0, 1, 2][..], &[0, 1, 2, 3, 4, 5], &[4], &[0, 1]] {
        signers.list_signers(indexes);
        wait_for_signers(&clients, 12, indexes).await;
    }
}

#[tokio::test]
async fn clients_with_one_call_at_a_time_spread_and_move_to_new_addresses() {
    let signers = NamedSigners::start(3, reply_with_index).await;
    signers.list_signers(&[0, 1]);
    // One of three signers then has no client with a probability of 10^-10.
    let clients = Vec::from_iter((0..60).map(|_| signers.create_client()));
    assert_eq!(list_answering_signers(&clients, 1).await, [0, 1].into());
    signers.list_signers(&[0, 1, 2]);
    wait_for_signers(&clients, 1, &[0, 1, 2]).await;
}

#[tokio::test]
async fn calls_pass_silent_unready_and_closed_addresses() {
    let script = |request: &Received| match request.signer_index {
        0 => Action::Hang,
        1 => Action::Refuse(ErrorCode::Unavailable),
        _ => reply_with_index(request),
    };
    let signers = NamedSigners::start(3, script).await;
    signers.list_signers(&[0, 1, 2, 3]);
    let clients = Vec::from_iter((0..12).map(|_| signers.create_client()));
    assert_eq!(list_answering_signers(&clients, 1).await, [2].into());
}

#[tokio::test]
async fn name_without_addresses_fails_only_a_new_client() {
    let signers = NamedSigners::start(2, reply_with_index).await;
    let client = signers.create_client();
    while client.probe_endpoints().await < 2 {}
    signers.list_signers(&[]);
    let new_client = signers.create_client().with_timeout(Duration::from_secs(3));
    let error = new_client.sign_unverified("key", None, vec![0]).await.result.unwrap_err();
    assert!(error.to_string().contains("no such name"), "{error}");
    while client.probe_endpoints().await < 2 {}
    wait_for_signers(&[client], 4, &[0, 1]).await;
}

#[tokio::test]
async fn call_fails_at_once_if_no_address_has_a_valid_certificate() {
    let mut signers = NamedSigners::start(3, reply_with_index).await;
    let untrusted = MockSigners::start(1, reply_with_index).await;
    signers.config.ca_file = untrusted.config.ca_file.clone();
    let reply = signers.create_client().sign_unverified("key", None, vec![0]).await;
    assert!(matches!(reply.result, Err(Error::Config(_))), "{:?}", reply.result);
    assert!(reply.attempts.len() >= 3);
}

#[tokio::test]
async fn pipeline_fills_a_window_at_each_address() {
    let signers = NamedSigners::start(3, hang_on_post).await;
    let client = signers.create_client().with_public_key("key", bytes::Bytes::new());
    while client.probe_endpoints().await < 3 {}
    let (mut pipeline, mut request_count) =
        (BatchPipeline::new("key", [0]).assume_unlimited_leaves().assume_unlimited_link(), 0);
    while !pipeline.is_full() {
        let request = BatchRequest { request_id: None, message: vec![0].into() };
        pipeline.push(&client, request, Default::default());
        request_count += 1;
    }
    // Two groups at each address, and one that waits.
    assert_eq!(request_count, (3 * 2 + 1) * 250);
    while BTreeSet::from_iter(signers.mocks.get_posts().iter().map(|it| it.signer_index)).len() < 3
    {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Otherwise a new instance would get work only once the others' windows overflow.
#[tokio::test]
async fn pipeline_prefers_the_least_loaded_address() {
    let signers = NamedSigners::start(8, hang_on_post).await;
    let client = signers.create_client().with_public_key("key", bytes::Bytes::new());
    while client.probe_endpoints().await < 8 {}
    let (mut pipeline, mut signer_indexes) =
        (BatchPipeline::new("key", [0]).assume_unlimited_leaves(), Vec::new());
    for id in ["first-group", "second-group"] {
        let request = BatchRequest { request_id: Some(id.into()), message: vec![0].into() };
        pipeline.push(&client, request, Default::default());
        pipeline.flush(&client);
        let has_id = |post: &Received| String::from_utf8_lossy(&post.body).contains(id);
        signer_indexes.push(loop {
            match signers.mocks.get_posts().into_iter().find(has_id) {
                Some(post) => break post.signer_index,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        });
    }
    assert_ne!(signer_indexes[0], signer_indexes[1]);
}

#[tokio::test]
async fn old_connection_moves_to_a_new_signer_behind_a_tcp_balancer() {
    let mut signers = NamedSigners::start(2, reply_with_index).await;
    let listener = TcpListener::bind((get_ip(0), 0)).await.unwrap();
    let port = listener.local_addr().unwrap().port();
    signers.config.endpoints = vec![format!("https://{HOST_NAME}:{port}")];
    signers.list_signers(&[0]);
    let (urls, chosen_index) =
        (signers.mocks.config.endpoints.clone(), Arc::new(AtomicUsize::new(0)));
    let index = chosen_index.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let address = urls[index.load(Ordering::Relaxed)].replace("https://", "");
            let mut signer = TcpStream::connect(address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut signer).await },
            );
        }
    });
    let clients = [signers.create_client()];
    wait_for_signers(&clients, 1, &[0]).await;
    chosen_index.store(1, Ordering::Relaxed);
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(60)).await;
    tokio::time::resume();
    wait_for_signers(&clients, 1, &[1]).await;
}

#[test]
fn first_calls_of_new_clients_spread_evenly_over_the_nearest_region() {
    let mut counts = [0; 3];
    for seed in 0..3000 {
        let mut policy = RetryPolicy::new(Duration::ZERO, &[0, 0, 0, 3, 3, 3, 6, 6, 6], seed);
        let options = CallOptions { timeout: TIMEOUT, ..CallOptions::default() };
        let mut call = policy.start_call(Duration::ZERO, options);
        match policy.poll_call(Duration::ZERO, &mut call, |_| false) {
            Step::Send { endpoint_index } => counts[endpoint_index] += 1,
            step => panic!("{step:?}"),
        }
    }
    assert!(counts.iter().all(|count| (900..1100).contains(count)), "{counts:?}");
}

#[test]
fn removed_endpoint_is_reused_once_its_attempts_have_ended() {
    let mut policy = RetryPolicy::new(Duration::ZERO, &[0], 0);
    let options = CallOptions { timeout: TIMEOUT, ..CallOptions::default() };
    let mut call = policy.start_call(Duration::ZERO, options);
    policy.poll_call(Duration::ZERO, &mut call, |_| true);
    policy.remove_endpoint(0);
    assert_eq!(policy.add_endpoint(0), 1);
    policy.end_call(&call);
    assert_eq!(policy.get_tick_interval(), None);
    assert_eq!([policy.add_endpoint(0), policy.add_endpoint(0)], [0, 2]);
}
