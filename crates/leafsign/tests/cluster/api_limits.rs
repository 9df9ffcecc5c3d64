//! Large, slow and numerous requests, and the signer's start and end.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use leafsign_lms::{HssVerifier, verify_hss};
use leafsign_testkit::cluster::{WAIT_TIMEOUT, wait_until};
use reqwest::Version;
use reqwest::blocking::Body;
use serde_json::json;

use crate::api_fixture::*;

/// Once this is written to a body's pipe, the request is under way.
static BEYOND_PIPE_BUFFER: [u8; 200_000] = [1; 200_000];
const UNAVAILABLE_SERIES: &str =
    r#"leafsign_signer_requests_total{operation="sign",code="unavailable"}"#;

#[test]
fn signs_messages_up_to_the_limit_and_refuses_longer_ones() {
    const MAX_LEN: usize = 3 << 20;
    let (cluster, admin) = start_cluster(&format!("max_message_len = {MAX_LEN}"));
    let public_key = admin.get_public_key("k");
    let message = (0..=MAX_LEN).map(|index| (index % 251) as u8).collect::<Vec<_>>();
    let lens = [16 << 10, (16 << 10) + 1, 256 << 10, (256 << 10) + 1, MAX_LEN];
    for version in VERSIONS {
        let api = Api::connect(&cluster, version);
        let sign_without_len =
            |len| api.sign("k", "").body(Body::new(io::Cursor::new(message[..len].to_vec())));
        for len in lens {
            let signature = expect_bytes(api.sign("k", &message[..len]));
            verify_hss(&public_key, &message[..len], &signature).unwrap();
            assert_eq!(expect_bytes(sign_without_len(len)), signature);
        }
        let detail = expect_problem(api.sign("k", &message), 413, "message_too_large");
        assert!(detail.contains(&format!("max_message_len is {MAX_LEN}")), "{detail}");
        expect_problem(sign_without_len(MAX_LEN + 1), 413, "message_too_large");
        expect_problem(
            api.with_token("wrong").sign("k", &message[..MAX_LEN]),
            401,
            "unauthenticated",
        );
        expect_problem(api.post("/v1/teams").body(message.clone()), 413, "message_too_large");
    }
    assert_eq!(admin.get_spent("k"), lens.len() as u64);
    let files = std::fs::read_dir(&cluster.get_signer(0).data_dir).unwrap();
    assert!(
        files
            .map(|file| file.unwrap().file_name())
            .all(|name| name.to_string_lossy().starts_with("signer."))
    );
}

#[test]
#[cfg(target_os = "linux")]
fn signs_a_large_message_in_fixed_memory() {
    const CHUNK_COUNT: u64 = 256;
    let (cluster, api) = start_cluster("threads = 2");
    let body = Body::sized(io::repeat(7).take(CHUNK_COUNT << 20), CHUNK_COUNT << 20);
    let signature = expect_bytes(api.sign("k", "").body(body));
    let public_key = api.get_public_key("k");
    let mut verifier = HssVerifier::new(&public_key, &signature).unwrap();
    (0..CHUNK_COUNT).for_each(|_| verifier.update(&vec![7; 1 << 20]));
    verifier.finish().unwrap();

    let status = std::fs::read_to_string(format!(
        "/proc/{}/status",
        cluster.get_signer(0).get_pid().unwrap()
    ))
    .unwrap();
    let peak_kibibytes = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak_kibibytes.parse::<u64>().unwrap() < 96 << 10, "VmHWM is {peak_kibibytes} KiB");
}

#[test]
fn one_teams_uploads_leave_disk_space_for_another() {
    let (cluster, admin) = start_cluster("max_message_len = 1000000\nmax_spool_len = 2000000");
    let [greedy, other] =
        ["greedy", "other"].map(|name| admin.create_team(json!({"name": name, "keys": ["k"]})));
    expect_bytes(greedy.sign("k", "makes the team known"));
    std::thread::scope(|scope| {
        let greedy = &greedy;
        let uploads = [(); 2].map(|()| {
            let (reader, writer) = io::pipe().unwrap();
            let body = Body::sized(reader, 800_000);
            (
                writer,
                scope.spawn(|| greedy.sign("k", "").body(body).send().unwrap().status().as_u16()),
            )
        });
        wait_until("one upload is refused", || read_metric(&cluster, UNAVAILABLE_SERIES));
        expect_bytes(other.sign("k", vec![0; 300_000]));
        // The refused upload may have stopped reading.
        let mut statuses = uploads.map(|(mut writer, upload)| {
            let _ = writer.write_all(&vec![0; 800_000]);
            upload.join().unwrap()
        });
        statuses.sort_unstable();
        assert_eq!(statuses, [200, 503]);
    });
}

#[test]
fn cuts_off_a_silent_connection_and_a_stalled_body() {
    let (cluster, api) = start_cluster("");
    let mut silent_socket = TcpStream::connect(cluster.get_signer(0).address).unwrap();
    silent_socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();

    let (reader, writer) = io::pipe().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| api.sign("k", "").body(Body::new(reader)).send());
        wait_until("the stalled request is refused", || read_metric(&cluster, UNAVAILABLE_SERIES));
        drop(writer);
    });
    assert_eq!(silent_socket.read(&mut [0]).unwrap(), 0);
    assert_eq!(api.get_spent("k"), 0);

    let api = Api::connect(&cluster, Version::HTTP_11);
    let response = api.get("/healthz").header("padding", "x".repeat(200_000)).send();
    assert!(response.map_or(true, |response| response.status() == 431));
}

#[test]
fn a_flood_of_connections_displaces_neither_a_client_nor_a_new_one() {
    let (cluster, api) = start_cluster("max_connections = 16");
    let (reader, mut writer) = io::pipe().unwrap();
    std::thread::scope(|scope| {
        let upload = scope.spawn(|| expect_bytes(api.sign("k", "").body(Body::new(reader))));
        writer.write_all(&BEYOND_PIPE_BUFFER).unwrap();
        let connect = |_| TcpStream::connect(cluster.get_signer(0).address).unwrap();
        let sockets = (0..200).map(connect).collect::<Vec<_>>();
        expect_bytes(Api::connect(&cluster, Version::HTTP_11).sign("k", "new client"));
        let is_open = |mut socket: &TcpStream| {
            socket.set_nonblocking(true).unwrap();
            socket.read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        wait_until("the excess is closed", || {
            (sockets.iter().filter(|socket| is_open(socket)).count() < 16).then_some(())
        });
        drop(writer);
        upload.join().unwrap();
    });
}

#[test]
fn a_flooding_team_is_refused_while_another_is_served() {
    let (_cluster, admin) = start_cluster("threads = 1\nqueue_capacity = 400");
    admin.create_key(json!({"name": "hot", "params": "h15w2/h10w2", "max_rate": 1_000_000}));
    let [flooding, other] =
        ["flooding", "other"].map(|name| admin.create_team(json!({"name": name, "keys": ["hot"]})));
    let (is_done, was_refused) = (AtomicBool::new(false), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for (thread_index, api) in
            [flooding.clone(), flooding.clone(), flooding.with_token("wrong")]
                .into_iter()
                .enumerate()
        {
            let (is_done, was_refused) = (&is_done, &was_refused);
            scope.spawn(move || {
                for round in (0..500).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                    let create_item = |index| json!({"message": BASE64.encode(format!("{thread_index} {round} {index}"))});
                    let body = json!({"requests": (0..300).map(create_item).collect::<Vec<_>>()});
                    let text = api.post("/v1/keys/hot/sign-batch").json(&body).send().unwrap().text().unwrap();
                    was_refused.fetch_or(text.contains("queue_capacity of 400"), Ordering::Relaxed);
                }
            });
        }
        expect_bytes(other.sign("hot", "first"));
        wait_until("the flood is refused", || was_refused.load(Ordering::Relaxed).then_some(()));
        (0..30).for_each(|byte| drop(expect_bytes(other.sign("hot", [byte]))));
        is_done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn sigterm_finishes_open_requests_and_returns_the_lease() {
    let (cluster, admin) = start_cluster("min_lease_len = 100");
    let signer = cluster.get_signer(0);
    for version in VERSIONS {
        let api = Api::connect(&cluster, version);
        expect_bytes(api.sign("k", format!("{version:?}")));
        assert!(expect_json(api.get("/v1/keys/k"), 200)["leased"].as_u64() >= Some(100));
        let (reader, mut writer) = io::pipe().unwrap();
        std::thread::scope(|scope| {
            let upload = scope.spawn(|| expect_bytes(api.sign("k", "").body(Body::new(reader))));
            writer.write_all(&BEYOND_PIPE_BUFFER).unwrap();
            let termination = scope.spawn(|| signer.terminate());
            wait_until("the port is closed", || TcpStream::connect(signer.address).err());
            std::thread::sleep(std::time::Duration::from_millis(500));
            drop(writer);
            upload.join().unwrap();
            assert!(termination.join().unwrap().success());
        });
        signer.start();
        cluster.wait_until_ready();
        assert_eq!(expect_json(admin.get("/v1/keys/k"), 200)["leased"], 0);
    }
    assert!(!signer.read_log().contains("did not confirm"));
}

#[test]
fn serves_with_a_damaged_or_unwritable_state_file() {
    let (cluster, api) = start_cluster("");
    let signer = cluster.get_signer(0);
    assert!(signer.terminate().success());
    let path = signer.data_dir.join("signer.state");
    assert!(std::fs::metadata(&path).unwrap().len() < 200);
    std::fs::write(&path, "damaged").unwrap();
    std::fs::create_dir(path.with_extension("new")).unwrap();

    signer.start();
    cluster.wait_until_ready();
    wait_until("a save fails", || signer.read_log().contains("cannot save the mark").then_some(()));
    assert!(signer.read_log().contains("ignoring the saved mark"));
    expect_bytes(api.sign("k", "m"));
}
