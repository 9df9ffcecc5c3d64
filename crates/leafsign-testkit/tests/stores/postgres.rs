//! The PostgreSQL store, on a real server.

use std::net::SocketAddr;
use std::time::Duration;

use leafsign_store::ObjectName;
use leafsign_testkit::cluster::wait_until;
use leafsign_testkit::firewall::Firewall;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use leafsign_testkit::pgbouncer::PgBouncer;
use leafsign_testkit::postgres::{PASSWORD, PostgresServer};
use leafsign_testkit::self_signed::SelfSigned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{HEAD, assert_conflict, assert_read_error, contract, open_store, write_object};

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract() {
    let server = PostgresServer::start();
    contract::check_compare_and_swap(&server.create_store("swap")).await;
    contract::check_concurrent_writers(&server.create_store("writers"), 50).await;
    contract::check_concurrent_probes(&server.create_store("probes")).await;
    let url = server.create_store("firewall");
    contract::check_dropped_connections(&Firewall::start(server.address), &url).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn head_writes_use_one_connection_and_do_not_grow_the_table() {
    let server = PostgresServer::start();
    let firewall = Firewall::start(server.address);
    let store = open_store(&firewall.redirect_url(&server.create_store("store")));
    // An automatic ANALYZE would hold a snapshot, and so delay the pruning.
    server.reload_setting("autovacuum", "off");
    let mut head = None;
    for index in 0..500 {
        head = Some(write_object(&store, HEAD, &format!("{index:200}"), head.as_ref()).await);
    }
    assert_eq!(firewall.server.get_connection_count(), 1);
    assert_eq!(server.run_sql("store", &["SELECT pg_relation_size('leafsign_objects')"]), "8192");
}

/// Forwards the bytes to `target` at up to 100 kB/s, and its responses at once.
fn start_slow_proxy(target: SocketAddr) -> MockServer {
    MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |mut client| async move {
        let mut server = TcpStream::connect(target).await?;
        let ((mut requests, mut to_client), (mut responses, mut to_server)) =
            (client.split(), server.split());
        let forward_requests = async {
            let mut buffer = [0; 2000];
            while let len @ 1.. = requests.read(&mut buffer).await? {
                to_server.write_all(&buffer[..len]).await?;
                tokio::time::sleep(Duration::from_micros(10 * len as u64)).await;
            }
            Ok(0)
        };
        tokio::select! {
            result = forward_requests => result,
            result = tokio::io::copy(&mut responses, &mut to_client) => result,
        }
    })
}

/// The record of 20,000 keys has about this length.
#[tokio::test(flavor = "multi_thread")]
async fn writes_a_long_record_over_a_slow_link() {
    let server = PostgresServer::start();
    let proxy = start_slow_proxy(server.address);
    let url = server.create_store("store");
    let store = open_store(&url.replace(&server.address.to_string(), &proxy.address.to_string()));
    let short = crate::write_record(&store, "short", None).await;
    crate::write_record(&store, &"x".repeat(900_000), Some(&short)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn head_and_client_survive_a_crash_of_the_server() {
    let server = PostgresServer::start();
    let store = open_store(&server.create_store("store"));
    let head = write_object(&store, HEAD, "first", None).await;
    server.kill();
    store.read(HEAD).await.unwrap_err();
    assert_read_error(&store, "Connection refused").await;
    server.restart();
    assert_eq!(store.read(HEAD).await, Ok(Some(head)));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_server_that_could_undo_a_write() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    let store = open_store(&url);
    let mut head = write_object(&store, HEAD, "first", None).await;
    let set_problem = |problem, is_present| match (problem, is_present) {
        ("unlogged", true) => {
            _ = server.run_sql("store", &["ALTER TABLE leafsign_objects SET UNLOGGED"])
        }
        ("unlogged", false) => {
            _ = server.run_sql("store", &["ALTER TABLE leafsign_objects SET LOGGED"])
        }
        ("zero_damaged_pages" | "ignore_checksum_failure", _) => {
            server.reload_setting(problem, if is_present { "on" } else { "off" })
        }
        (setting, _) => server.reload_setting(setting, if is_present { "off" } else { "on" }),
    };
    for problem in [
        "fsync",
        "synchronous_commit",
        "full_page_writes",
        "zero_damaged_pages",
        "ignore_checksum_failure",
        "unlogged",
    ] {
        // The store's connection is from before the change.
        set_problem(problem, true);
        let error = store.write(HEAD, "unsafe".into(), Some(&head.version)).await.unwrap_err();
        assert!(error.to_string().contains(problem), "{error}");
        assert_read_error(&open_store(&url), problem).await;
        set_problem(problem, false);
        head = write_object(&store, HEAD, problem, Some(&head)).await;
    }
    let session_url = format!("{url}&options=-c%20synchronous_commit%3Doff");
    assert_read_error(&open_store(&session_url), "synchronous_commit is off").await;

    // Only a restart changes these settings.
    for setting in ["data_sync_retry", "ignore_invalid_pages"] {
        server.run_sql(
            "postgres",
            &["ALTER SYSTEM RESET ALL", &format!("ALTER SYSTEM SET {setting} = on")],
        );
        server.restart();
        assert_read_error(&open_store(&url), &format!("{setting} is on")).await;
    }

    std::fs::write(server.get_path("data/standby.signal"), "").unwrap();
    server.restart();
    assert_read_error(&open_store(&url), "is a standby").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn creates_a_missing_table_only_with_the_privilege() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    let query = "SELECT has_table_privilege('store', 'leafsign_objects', 'DELETE, TRUNCATE')";
    assert_eq!(server.run_sql("store", &[query]), "f");
    let describe_table = || {
        server.run_sql(
            "store",
            &[
                r"\d+ leafsign_objects",
                "SELECT reloptions FROM pg_class WHERE relname = 'leafsign_objects'",
            ],
        )
    };
    let documented_table = describe_table();
    let head = write_object(&open_store(&url), HEAD, "first", None).await;
    server.run_sql("store", &["DROP TABLE leafsign_objects"]);
    assert_read_error(&open_store(&url), "run CREATE TABLE public.leafsign_objects").await;

    server.run_sql("store", &["ALTER DATABASE store OWNER TO store"]);
    contract::check_concurrent_probes(&url).await;
    assert_eq!(describe_table(), documented_table);
    let store = open_store(&url);
    assert_conflict(&store, HEAD, Some(&head)).await;
    write_object(&store, HEAD, "first", None).await;
    assert_conflict(&store, HEAD, Some(&head)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_write_leaves_no_process_on_the_server() {
    let server = PostgresServer::start();
    let store = open_store(&server.create_store("store"));
    let head = write_object(&store, HEAD, "first", None).await;
    server.run_sql("store", &["ALTER SYSTEM SET max_prepared_transactions = 1"]);
    server.restart();
    server.run_sql(
        "store",
        &["BEGIN", "SELECT FROM leafsign_objects FOR UPDATE", "PREPARE TRANSACTION 'lock'"],
    );
    assert_eq!(store.read(ObjectName::Record).await, Ok(None));
    store.write(HEAD, "blocked".into(), Some(&head.version)).await.unwrap_err();
    let query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'leafsign'";
    wait_until("the server's processes end", || {
        (server.run_sql("store", &[query]) == "0").then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn verifies_certificates_and_passwords_as_libpq_does() {
    let server = PostgresServer::start();
    server.create_store("store");
    server.create_store("certified");
    std::fs::write(server.get_path("other.crt"), SelfSigned::generate().certificate_pem).unwrap();
    for name in ["wrong-passwords", "public-passwords"] {
        std::fs::copy(server.get_path("passwords"), server.get_path(name)).unwrap();
    }
    std::fs::write(server.get_path("wrong-passwords"), "*:*:*:store:wrong").unwrap();
    let public_mode = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    std::fs::set_permissions(server.get_path("public-passwords"), public_mode).unwrap();
    for (query, expected_error) in [
        ("passfile=$/passwords", None),
        ("passfile=$/passwords&sslmode=require&channel_binding=require", None),
        (
            "passfile=$/passwords&sslmode=verify-full&sslrootcert=$/server.crt&sslnegotiation=direct",
            None,
        ),
        ("passfile=$/passwords&sslmode=verify-ca&sslrootcert=$/server.crt&host=localhost", None),
        ("passfile=$/passwords&connect_timeout=30&application_name=a'b&keepalives_count=3", None),
        ("host=$&sslmode=verify-full", None),
        ("user=certified&dbname=certified&sslcert=$/server.crt&sslkey=$/server.key", None),
        ("user=certified&dbname=certified", Some("requires a valid client certificate")),
        ("sslmode=verify-full&sslrootcert=$/server.crt&host=localhost", Some("not valid for name")),
        ("sslmode=require&sslrootcert=$/other.crt", Some("UnknownIssuer")),
        ("sslrootcert=system", Some("UnknownIssuer")),
        ("sslmode=verify-ca&sslrootcert=$/absent.crt", Some("absent.crt: No such file")),
        ("passfile=$/passwords&sslmode=disable", Some("no encryption")),
        ("passfile=$/wrong-passwords", Some("password authentication failed")),
        ("passfile=$/public-passwords", Some("set its mode to 0600")),
        ("passfile=$/passwords&dbname=absent", Some("\"absent\" does not exist")),
    ] {
        let query = query.replace('$', server.get_path("").to_str().unwrap());
        let store = open_store(&format!("postgres://store@{}/store?{query}", server.address));
        match (store.read(HEAD).await.map_err(|error| error.to_string()), expected_error) {
            (Ok(None), None) => {}
            (Err(message), Some(expected)) if message.contains(expected) => {
                assert!(!message.contains(PASSWORD), "{message}");
            }
            (result, _) => panic!("{query}: {result:?}"),
        }
    }
}

/// Restarts `server` with a new self-signed certificate, which `openssl req` creates with `options`.
fn replace_certificate(server: &PostgresServer, options: &str) {
    let arguments = format!(
        "req -x509 {options} -nodes -subj /CN=store -addext subjectAltName=IP:127.0.0.1 \
         -keyout server.key -out server.crt"
    );
    let mut command = std::process::Command::new("openssl");
    let output = command.args(arguments.split(' ')).current_dir(server.get_path("")).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    server.restart();
}

#[tokio::test(flavor = "multi_thread")]
async fn names_an_unsupported_key_type_of_the_server() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    replace_certificate(&server, "-newkey rsa-pss");
    assert_read_error(&open_store(&url), "RSA-PSS").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn binds_the_login_to_a_certificate_with_any_hash_function() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    let binding_url = format!("{url}&channel_binding=require");
    let ecdsa = "-newkey ec -pkeyopt ec_paramgen_curve:P-256";
    let pss = "-newkey rsa:2048 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest";
    for (key_options, hashes) in [
        (ecdsa, &["sha224", "sha384", "sha512", "sha3-224", "sha3-256"][..]),
        ("-newkey rsa:2048", &["sha224", "sha3-512"]),
        (pss, &["sha256", "sha384"]),
    ] {
        for hash in hashes {
            replace_certificate(&server, &format!("{key_options} -{hash}"));
            assert_eq!(
                open_store(&binding_url).read(HEAD).await,
                Ok(None),
                "{key_options} -{hash}"
            );
        }
    }
    for options in ["-newkey ed25519", "-newkey rsa:2048 -sha512-256"] {
        replace_certificate(&server, options);
        assert_eq!(open_store(&url).read(HEAD).await, Ok(None), "{options}");
        assert_read_error(&open_store(&binding_url), "unlike Ed25519").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn creates_a_role_within_the_limit_of_scram_iterations_and_names_that_limit() {
    let server = PostgresServer::start();
    server.reload_setting("scram_iterations", "100001");
    let url = server.create_store("store");
    let query = "SELECT split_part(rolpassword, ':', 1) FROM pg_authid WHERE rolname = 'store'";
    assert_eq!(server.run_sql("postgres", &[query]), "SCRAM-SHA-256$100000");
    server.run_sql("postgres", &[&format!("ALTER ROLE store PASSWORD '{PASSWORD}'")]);
    assert_read_error(&open_store(&url), "SET scram_iterations = 100000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_copy_does_not_hide_damage_to_the_record() {
    let server = PostgresServer::start();
    let damage_record =
        || _ = server.run_sql("store", &["UPDATE leafsign_objects SET bytes = 'damage'"]);
    contract::check_damaged_record(&server.create_store("store"), damage_record).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn meets_the_contract_behind_pgbouncer_in_transaction_mode() {
    let server = PostgresServer::start();
    let url = server.create_store("store");
    let pooler = PgBouncer::start(&server);
    let url = pooler.redirect_url(&server, &url);
    let empty_store = || server.run_sql("store", &["TRUNCATE leafsign_objects"]);
    contract::check_concurrent_probes(&url).await;
    contract::check_concurrent_writers(&url, 50).await;
    empty_store();
    contract::check_compare_and_swap(&url).await;

    // The pooler keeps a client's connection while it replaces the server's.
    let store = open_store(&url);
    store.read(HEAD).await.unwrap();
    server.reload_setting("fsync", "off");
    assert_read_error(&store, "fsync is off").await;
}
