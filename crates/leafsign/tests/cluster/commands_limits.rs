//! Commands over slow links, and under the limits of a signer or a team.

use std::sync::Arc;
use std::time::Duration;

use leafsign_client::ClientConfig;
use leafsign_testkit::mock_server::{ANY_LOOPBACK_PORT, MockServer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Mutex;

use crate::signing_fixture::{Fixture, create_builder};

/// Copies at most `bytes_per_ms`, which all users of `link` share.
async fn copy_slowly(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    link: &Mutex<()>,
    bytes_per_ms: u32,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 8000];
    while let len @ 1.. = reader.read(&mut buffer).await? {
        let _guard = link.lock().await;
        tokio::time::sleep(Duration::from_millis(len as u64) / bytes_per_ms).await;
        writer.write_all(&buffer[..len]).await?;
    }
    Ok(())
}

/// Starts a proxy to the first signer with a slow link, and writes its client file `slow.toml`.
fn start_slow_link(fixture: &Fixture, bytes_per_ms: u32) -> MockServer {
    let address = fixture.cluster.get_signer(0).address;
    let links = Arc::<[Mutex<()>; 2]>::default();
    let proxy = MockServer::serve_tcp(ANY_LOOPBACK_PORT, move |client| {
        let links = links.clone();
        async move {
            let (client_reader, client_writer) = client.into_split();
            let (signer_reader, signer_writer) = TcpStream::connect(address).await?.into_split();
            tokio::try_join!(
                copy_slowly(client_reader, signer_writer, &links[0], bytes_per_ms),
                copy_slowly(signer_reader, client_writer, &links[1], bytes_per_ms)
            )
        }
    });
    write_config(fixture, "slow.toml", format!("https://{}", proxy.address), 5000);
    proxy
}

fn write_config(fixture: &Fixture, name: &str, endpoint: String, timeout_ms: u64) {
    let cluster = &fixture.cluster;
    let config = ClientConfig::new(vec![endpoint], cluster.get_ca_path(), cluster.admin_token());
    fixture.write_file(name, toml::to_string(&ClientConfig { timeout_ms, ..config }).unwrap());
}

fn write_small_files(fixture: &Fixture, file_count: usize) {
    (0..file_count)
        .for_each(|index| fixture.write_file(&format!("dist/{index}"), index.to_string()));
}

#[test]
fn sign_uploads_many_files_over_a_slow_uplink() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h10w4");
    let _proxy = start_slow_link(&fixture, 400);
    // One file takes 1.5 s.
    (0..16).for_each(|index| fixture.write_file(&format!("dist/{index}"), vec![index; 600_000]));
    fixture.run_shell("leafsign --config slow.toml sign --key key dist/*");
}

#[test]
fn sign_uploads_a_file_for_longer_than_the_ping_timeout() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w4");
    let _proxy = start_slow_link(&fixture, 80);
    // It fits into the socket's send buffer, and takes 26 s.
    fixture.write_file("image", vec![1; 2 << 20]);
    fixture.run_shell("leafsign --config slow.toml sign --key key image");
}

#[test]
fn sign_receives_a_long_reply_over_a_slow_downlink() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h5w1/h5w1");
    let _proxy = start_slow_link(&fixture, 400);
    // The reply has 4.7 MB, and takes 12 s.
    write_small_files(&fixture, 200);
    fixture.run_shell("leafsign --config slow.toml sign --key key dist/*");
}

#[test]
fn sign_continues_while_the_rate_limit_admits_any_file() {
    let fixture = Fixture::start_with(create_builder().signer_count(1), "h15w1");
    write_config(&fixture, "short.toml", fixture.cluster.get_signer(0).get_endpoint(), 3000);
    // Eight batches compete, and one of them can use a whole second of the limit.
    write_small_files(&fixture, 2048);
    fixture.run_shell(
        "leafsign team create boot --key key --rate-limit 200
        LEAFSIGN_TOKEN=$(leafsign token create boot) leafsign --config short.toml sign --key key dist/*",
    );
    assert_eq!(fixture.get_status().spent, 2048);
}

#[test]
fn caliptra_key_signs_a_file_above_max_message_len() {
    let builder = create_builder().signer_count(1).signer_toml("max_message_len = 65536");
    let fixture = Fixture::start_with_key(builder, "--profile caliptra");
    fixture.write_file("image", vec![0; 300 << 10]);
    fixture.run_shell("leafsign sign --key key image");
}

#[test]
fn refuses_a_filter_that_is_too_long_for_a_url() {
    let command = format!("leafsign audit search --request-id {}", "x".repeat(70_000));
    Fixture::start("h5w4").assert_failure(&command, 1, "the filters give a URL of 700");
}
