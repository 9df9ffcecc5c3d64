//! Which errors of real servers are denials, and which a lost store causes too.

use leafsign_store::{ObjectName, ReservationStore, StoreError};
use leafsign_testkit::postgres::PostgresServer;
use leafsign_testkit::s3::{S3Server, format_store_url, write_credentials};

async fn assert_denial(url: &str, is_denial: bool) {
    let check = async { ReservationStore::open(url)?.check_conditions().await };
    let error = check.await.unwrap_err();
    assert_eq!(error.is_denial(), is_denial, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn distinguishes_a_denial_from_a_missing_database() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    for (query, is_denial) in [
        ("passfile=$/absent", true),
        ("passfile=$/passwords&user=dropped", true),
        ("passfile=$/passwords&sslmode=disable", true),
        ("passfile=$/passwords&sslrootcert=system", true),
        ("passfile=$/passwords&sslmode=verify-ca&sslrootcert=$/absent.crt", true),
        ("passfile=$/passwords&dbname=absent", false),
    ] {
        let query = query.replace('$', server.get_path("").to_str().unwrap());
        assert_denial(&format!("postgres://store@{}/store?{query}", server.address), is_denial)
            .await;
    }
    server.run_sql("store", &["REVOKE ALL ON leafsign_objects FROM store"]);
    assert_denial(&url, true).await;
    let closed_url = server.create_store("closed");
    server.run_sql("store", &["ALTER DATABASE closed ALLOW_CONNECTIONS false"]);
    assert_denial(&closed_url, true).await;
    server.kill();
    assert_denial(&url, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn distinguishes_a_denial_from_a_missing_bucket() {
    let server = S3Server::start();
    let (url, path) = (server.get_store_url("store"), server.get_credentials_path());
    assert_denial(&url.replace("s3://", "s3://absent-"), false).await;
    assert_denial(&format_store_url("127.0.0.1:1".parse().unwrap(), &path, "store"), false).await;
    write_credentials(&path, "revoked");
    assert_denial(&url, true).await;
    std::fs::remove_file(&path).unwrap();
    assert_denial(&url, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn distinguishes_a_denial_from_a_missing_directory() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let url = format!("file://{}/store", file.path().display());
    assert_denial(&url, false).await;
    // EPERM, ENOENT, EACCES and EROFS. File permissions do not apply to a test that runs as root.
    for (code, is_denial) in [(1, true), (2, false), (13, true), (30, true)] {
        let problem = std::io::Error::from_raw_os_error(code).to_string();
        let error = StoreError::Request { store: url.clone(), problem };
        assert_eq!(error.is_denial(), is_denial, "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn zeroed_probe_does_not_make_an_intact_record_count_as_lost() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("file://{}", directory.path().display());
    let open_store = || ReservationStore::open(&url).unwrap();
    open_store().write(ObjectName::Record, "content".into(), None).await.unwrap();
    std::fs::write(directory.path().join("probe"), [0; 64]).unwrap();
    let error = open_store().check_conditions().await.unwrap_err();
    assert!(error.is_denial() && error.to_string().contains("/probe "), "{error}");
}

#[tokio::test]
async fn distinguishes_a_denial_from_a_zeroed_file() {
    for name in [ObjectName::Record, ObjectName::Head(0)] {
        for keeps_header in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let url = format!("file://{}", directory.path().display());
            let open_store = || ReservationStore::open(&url).unwrap();
            open_store().write(name, "content".into(), None).await.unwrap();
            let path = directory.path().join(name.to_string());
            let mut bytes = std::fs::read(&path).unwrap();
            let header_len = bytes.iter().position(|byte| *byte == b'\n').unwrap() + 1;
            bytes[if keeps_header { header_len } else { 0 }..].fill(0);
            std::fs::write(&path, bytes).unwrap();
            match open_store().read(name).await {
                Err(error) => assert!(!error.is_denial(), "{error}"),
                // Only the ledger checks the content of a record.
                Ok(_) => assert!(keeps_header && name == ObjectName::Record),
            }
        }
    }
}
