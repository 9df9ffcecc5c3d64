//! Stores whose host name has a silent first address, or no longer exists.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;
use std::time::{Duration, Instant};

use leafsign_testkit::cluster::{WAIT_TIMEOUT, expect_success};
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::{
    S3Mock, SECRET_ACCESS_KEY, ServiceClass, format_store_url, write_credentials,
};
use tokio::net::TcpStream;

use crate::bucket_access::URL_VARIABLE;
use crate::{HEAD, assert_read_error, open_store};

/// Set in a child process, to the file that it sees as /etc/hosts.
const HOSTS_VARIABLE: &str = "LEAFSIGN_TEST_HOSTS_FILE";

#[tokio::test]
async fn reaches_a_store_at_the_second_address_of_its_name() {
    if let Ok(url) = std::env::var(URL_VARIABLE) {
        let store = open_store(&url);
        // A bucket's first request finds out that the address is silent.
        let _ = store.read(HEAD).await;
        return assert_eq!(store.check_conditions().await, Ok(()));
    }
    let (database, directory) = (PostgresServer::start(), tempfile::tempdir().unwrap());
    let bucket = S3Mock::start(ANY_LOOPBACK_PORT, ServiceClass::Instant);
    let [hosts_path, credentials_path] =
        ["hosts", "credentials"].map(|name| directory.path().join(name));
    std::fs::write(&hosts_path, "127.0.0.1 store.test\n127.0.0.2 store.test\n").unwrap();
    write_credentials(&credentials_path, SECRET_ACCESS_KEY);
    for (target, url) in [
        (database.address, database.create_store("store")),
        (
            bucket.server.address,
            format_store_url(bucket.server.address, &credentials_path, "store"),
        ),
    ] {
        let silent_server = MockServer::serve_tcp(ANY_LOOPBACK_PORT, async |_stream| {
            std::future::pending::<()>().await
        });
        let port = silent_server.address.port();
        let address = SocketAddr::from((Ipv4Addr::new(127, 0, 0, 2), port));
        let _proxy = MockServer::serve_tcp(address, move |mut client| async move {
            tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await?).await
        });
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", r#"mount --bind "$0" /etc/hosts; exec "$@""#]);
        command.arg(&hosts_path).arg(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]);
        command.env(URL_VARIABLE, url.replace(&target.to_string(), &format!("store.test:{port}")));
        assert!(expect_success(command.env("no_proxy", "store.test")).contains("1 passed"));
        assert!(silent_server.get_connection_count() > 0, "the first address was not tried");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn name_that_no_longer_exists_has_no_address() {
    if let Ok(url) = std::env::var(URL_VARIABLE) {
        assert_eq!(open_store(&url).read(HEAD).await, Ok(None));
        std::fs::write(std::env::var(HOSTS_VARIABLE).unwrap(), "").unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        let start_time = Instant::now();
        // A lookup that takes long leaves the last addresses to its first callers.
        while open_store(&url).read(HEAD).await.is_ok() {
            assert!(start_time.elapsed() < WAIT_TIMEOUT, "the name has kept its address");
        }
        return assert_read_error(&open_store(&url), "failed to lookup address").await;
    }
    let server = PostgresServer::start();
    let url = server.create_store("store").replace("@127.0.0.1", "@store.test");
    let [hosts_path, sources_path] = ["hosts", "nsswitch.conf"].map(|name| server.get_path(name));
    std::fs::write(&hosts_path, "127.0.0.1 store.test\n").unwrap();
    // No name server is asked.
    std::fs::write(&sources_path, "hosts: files\n").unwrap();
    let script =
        r#"mount --bind "$0" /etc/hosts; mount --bind "$1" /etc/nsswitch.conf; shift; exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", script]).args([&hosts_path, &sources_path]);
    command.arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap()]);
    command.env(URL_VARIABLE, url).env(HOSTS_VARIABLE, hosts_path);
    assert!(expect_success(&mut command).contains("1 passed"));
}
