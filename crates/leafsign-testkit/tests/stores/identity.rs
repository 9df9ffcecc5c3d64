//! A URL that leads to the wrong server. Each object here starts with the name of its store.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leafsign_store::object_store::ObjectStore;
use leafsign_store::{ObjectName, ObjectOwner, ReservationStore, WriteOutcome, open_bucket};
use leafsign_testkit::cluster::WAIT_TIMEOUT;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::S3Server;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::{HEAD, assert_read_error, open_store, write_object, write_record};

/// One address, whose new connections lead to the current target.
struct Router {
    server: MockServer,
    target: Arc<Mutex<SocketAddr>>,
    close_signal: watch::Sender<()>,
}

impl Router {
    fn start(target: SocketAddr) -> Self {
        let (target, close_signal) = (Arc::new(Mutex::new(target)), watch::Sender::new(()));
        let (shared_target, sender) = (target.clone(), close_signal.clone());
        let server = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut client| {
            let (target, mut receiver) = (*shared_target.lock(), sender.subscribe());
            async move {
                let mut server = TcpStream::connect(target).await?;
                tokio::select! {
                    biased;
                    _ = receiver.changed() => Ok(()),
                    result = tokio::io::copy_bidirectional(&mut client, &mut server) => result.map(drop),
                }
            }
        });
        Self { server, target, close_signal }
    }

    fn set_target(&self, target: SocketAddr) {
        *self.target.lock() = target;
    }

    /// Closes the open connections too, as the restart of a server does.
    async fn replace_server(&self, target: SocketAddr) {
        self.set_target(target);
        self.close_signal.send_replace(());
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn open_west_store(url: &str) -> ReservationStore {
    let find_owner = |_, bytes: &[u8]| match &bytes[..4] {
        b"west" => ObjectOwner::ThisStore,
        b"east" => ObjectOwner::OtherStore,
        _ => ObjectOwner::Unknown,
    };
    ReservationStore::open_with_identity(url, find_owner).unwrap()
}

/// Repeats the read of `HEAD` until its result is `expected`.
async fn wait_for_head(store: &ReservationStore, expected: Option<&str>) {
    let start_time = Instant::now();
    loop {
        let result = store.read(HEAD).await.map(|head| head.map(|head| head.bytes));
        if result == Ok(expected.map(|text| text.to_owned().into())) {
            return;
        }
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "{result:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Each server has its address and its URL. `list_objects` describes the second one's contents.
async fn check_wrong_server(
    [(west_address, west_url), (other_address, other_url)]: [(SocketAddr, String); 2],
    list_objects: impl AsyncFn() -> String,
) {
    let router = Router::start(west_address);
    let url = west_url.replace(&west_address.to_string(), &router.server.address.to_string());
    let store = open_west_store(&url);
    store.check_conditions().await.unwrap();
    write_record(&store, "west", None).await;
    let head = write_object(&store, HEAD, "west head", None).await;

    // A server without objects looks like an emptied store, until its address leads back.
    router.replace_server(other_address).await;
    wait_for_head(&store, None).await;
    router.set_target(west_address);
    wait_for_head(&store, Some("west head")).await;

    let (other_store, mut other_record) = (open_store(&other_url), None);
    for (text, expected) in [("east", "another store"), ("other cluster", "key-encryption key")] {
        other_record = Some(write_record(&other_store, text, other_record.as_ref()).await);
        let objects = list_objects().await;
        router.replace_server(other_address).await;
        for store in [&store, &open_west_store(&url)] {
            assert_read_error(store, expected).await;
            let error = store.write(HEAD, "west new".into(), None).await.unwrap_err();
            assert!(error.to_string().contains(expected) && error.is_denial(), "{error}");
            match store.find_unauthentic_object(ObjectName::Record).await {
                Ok(record) => assert_eq!((text, record), ("other cluster", other_record.clone())),
                Err(error) => {
                    assert!(error.to_string().contains("another store"), "{error}");
                    store.read(ObjectName::Record).await.unwrap_err();
                    store.check_conditions().await.unwrap_err();
                }
            }
        }
        let outcome = store.write(HEAD, "west next".into(), Some(&head.version)).await;
        assert!(!matches!(outcome, Ok(WriteOutcome::Written { .. })));
        assert_eq!(list_objects().await, objects);
        router.set_target(west_address);
        wait_for_head(&store, Some("west head")).await;
    }

    // The record shows that another store's head is a copy.
    let (direct_store, name) = (open_store(&west_url), ObjectName::Head(2));
    let copy = write_object(&direct_store, name, "east head", None).await;
    assert_eq!(store.read(name).await, Ok(Some(copy)));

    // A head identifies its store although the record is damaged.
    let record = direct_store.read(ObjectName::Record).await.unwrap();
    write_record(&direct_store, "damaged", record.as_ref()).await;
    let store = open_west_store(&url);
    assert_eq!(store.find_unauthentic_object(HEAD).await, Ok(None));
    write_object(&store, HEAD, "west next", Some(&head)).await;
    store.read(name).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_database_server_is_unavailable_and_unchanged() {
    let servers = [(); 2].map(|()| PostgresServer::start());
    let locations = servers.each_ref().map(|server| {
        let url = server.create_store("store");
        let passwords = server.get_path("passwords");
        let (base, _) = url.split_once('?').unwrap();
        (server.address, format!("{base}?sslmode=require&passfile={}", passwords.display()))
    });
    let query = "SELECT name, version FROM leafsign_objects ORDER BY 1";
    check_wrong_server(locations, async || servers[1].run_sql("store", &[query])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_bucket_server_is_unavailable_and_unchanged() {
    let servers = [(); 2].map(|()| S3Server::start());
    let locations =
        servers.each_ref().map(|server| (server.address, server.get_store_url("store")));
    let (client, prefix) = open_bucket(&locations[1].1).unwrap();
    let list_objects =
        async || format!("{:?}", client.list_with_delimiter(Some(&prefix)).await.unwrap().objects);
    check_wrong_server(locations, list_objects).await;
}
