//! Commands that fail, or report a failure wrongly, in plain use.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use leafsign_client::ClientConfig;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::signing_fixture::{Fixture, create_builder};

/// Starts a proxy to the first signer. Its connections share an uplink of at most 400 kB/s.
fn start_slow_uplink(fixture: &Fixture) -> MockServer {
    let (address, uplink) =
        (fixture.cluster.get_signer(0).address, Arc::new(tokio::sync::Mutex::new(())));
    MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |client| {
        let uplink = uplink.clone();
        async move {
            let (mut client_reader, mut client_writer) = client.into_split();
            let (mut signer_reader, mut signer_writer) =
                TcpStream::connect(address).await?.into_split();
            tokio::spawn(
                async move { tokio::io::copy(&mut signer_reader, &mut client_writer).await },
            );
            let mut buffer = vec![0; 8000];
            while let len @ 1.. = client_reader.read(&mut buffer).await? {
                let _guard = uplink.lock().await;
                tokio::time::sleep(Duration::from_millis(len as u64) / 400).await;
                signer_writer.write_all(&buffer[..len]).await?;
            }
            std::io::Result::Ok(())
        }
    })
}

#[test]
#[should_panic(expected = "known issue: concurrent uploads time out together")]
fn known_issue_sign_uploads_many_files_over_a_slow_uplink() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h10w4");
    let proxy = start_slow_uplink(&fixture);
    let (cluster, endpoints) = (&fixture.cluster, vec![format!("https://{}", proxy.address)]);
    let mut config = ClientConfig::new(endpoints, cluster.get_ca_path(), cluster.admin_token());
    config.timeout_ms = 5000;
    fixture.write_file("slow.toml", toml::to_string(&config).unwrap());
    // One file takes 1.5 s.
    (0..16).for_each(|index| fixture.write_file(&format!("dist/{index}"), vec![index; 600_000]));
    let error = fixture.find_error("leafsign --config slow.toml sign --key key dist/*");
    let has_unsigned_files =
        error.as_ref().is_some_and(|error| error.contains("files are unsigned"));
    assert!(!has_unsigned_files, "known issue: concurrent uploads time out together: {error:?}");
    assert_eq!(error, None);
}

#[test]
#[should_panic(expected = "known issue: sign uploads a file whose hash suffices")]
fn known_issue_caliptra_key_signs_a_file_above_max_message_len() {
    let builder = create_builder().signer_count(1).signer_toml("max_message_len = 65536");
    let fixture = Fixture::start_with_key(builder, "--profile caliptra");
    fixture.write_file("image", vec![0; 300 << 10]);
    let error = fixture.find_error("leafsign sign --key key image");
    let is_too_large = error.as_ref().is_some_and(|error| error.contains("max_message_len"));
    assert!(!is_too_large, "known issue: sign uploads a file whose hash suffices");
    assert_eq!(error, None);
}

#[test]
#[should_panic(expected = "known issue: a usage error prints no JSON document")]
fn known_issue_usage_error_prints_a_json_document() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_leafsign"));
    let output = command.args("--json verify image".split(' ')).output().unwrap();
    assert!(!output.status.success());
    let document = serde_json::from_slice::<serde_json::Value>(&output.stdout);
    assert!(document.is_ok(), "known issue: a usage error prints no JSON document");
}
