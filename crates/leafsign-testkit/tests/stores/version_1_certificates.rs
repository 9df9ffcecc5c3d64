//! PostgreSQL with certificates of X.509 version 1, which OpenSSL created by default before 3.2.

use std::process::Command;

use leafsign_testkit::cluster::expect_success;
use leafsign_testkit::postgres::PostgresServer;

use crate::{HEAD, open_store};

const CREATE_CERTIFICATES: &str = "
    create() { name=$1; shift; openssl req -noenc -keyout $name.key -out $name.crt \"$@\"; }
    create root -x509 -subj /CN=root
    create impostor -x509 -subj /CN=root
    create constrained -x509 -subj /CN=root -key root.key -addext nameConstraints=permitted\\;DNS:other.test
    create leaf -x509v1 -config /dev/null -subj /CN=localhost -CA root.crt -CAkey root.key
    openssl x509 -in leaf.crt -text | grep 'Version: 1'
    cat leaf.crt root.crt > server.crt
    cat leaf.key > server.key";

#[tokio::test(flavor = "multi_thread")]
async fn verifies_the_issuer_and_the_name() {
    let server = PostgresServer::start();
    server.create_store("store");
    server.create_store("certified");
    let directory = server.get_path("");
    expect_success(Command::new("sh").args(["-ec", CREATE_CERTIFICATES]).current_dir(&directory));
    let directory = directory.to_str().unwrap();
    server.restart();
    for protocol in ["TLSv1.2", "TLSv1.3"] {
        server.reload_setting("ssl_max_protocol_version", protocol);
        for (query, expected_error) in [
            ("sslmode=require", None),
            ("sslmode=verify-ca&sslrootcert=$root.crt&channel_binding=require", None),
            ("sslmode=verify-full&sslrootcert=$root.crt&host=localhost", None),
            ("user=certified&dbname=certified&sslcert=$leaf.crt&sslkey=$leaf.key", None),
            ("sslmode=verify-full&sslrootcert=$root.crt", Some("NotValidForName")),
            ("sslmode=verify-ca&sslrootcert=$impostor.crt", Some("UnknownIssuer")),
            ("sslmode=verify-ca&sslrootcert=$constrained.crt", Some("UnknownIssuer")),
        ] {
            let query = format!("passfile=$passwords&{query}").replace('$', directory);
            let store = open_store(&format!("postgres://store@{}/store?{query}", server.address));
            match (store.read(HEAD).await.map_err(|error| error.to_string()), expected_error) {
                (Ok(None), None) => {}
                (Err(message), Some(expected)) if message.contains(expected) => {}
                (result, _) => panic!("{protocol}, {query}: {result:?}"),
            }
        }
    }
}
