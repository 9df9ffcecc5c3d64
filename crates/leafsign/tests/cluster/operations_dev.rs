//! `leafsign dev`.

use std::path::Path;
use std::process::Command;

use leafsign_process::config::load_toml;
use leafsign_testkit::cluster::{
    PortBlock, Process, copy_directory, expect_failure, expect_success, wait_until,
};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

#[test]
fn dev_signs_survives_a_node_and_starts_sealed_on_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(11);
    let dev_args =
        format!("dev --data-dir cluster --signers 2 --base-port {}", port_block.ports.start);
    let dev = start_dev(path, &dev_args, "ready");
    let nodes = read_nodes(path);
    let names: Vec<_> = nodes.iter().map(|node| node["name"].as_str().unwrap()).collect();
    assert_eq!(names, ["ledger-0", "ledger-1", "ledger-2", "signer-0", "signer-1"]);
    assert_eq!(nodes[3]["endpoint"], format!("https://127.0.0.1:{}", port_block.ports.start + 1));
    assert!(
        expect_failure(&mut create_command(path, &dev_args), 1).contains("another `leafsign dev`")
    );

    let suggestions = dev.read_log();
    let script: Vec<_> = suggestions.lines().filter(|line| line.starts_with("  ")).collect();
    let output =
        expect_success(Command::new("bash").args(["-ec", &script.join("\n")]).current_dir(path));
    assert!(output.contains("ledger-2"), "{output}");
    let signature = std::fs::read(path.join("hello.txt.sig")).unwrap();

    // `dev` has not reaped its child before this signal, so the ID is still that node's.
    kill_process(get_pid(&nodes[0]), Signal::KILL).unwrap();
    wait_until("dev reports the exit", || dev.read_log().contains("ledger-0 exited").then_some(()));
    let words: Vec<String> = serde_json::from_value(nodes[0]["command"].clone()).unwrap();
    let restarted = Process::new("ledger-0", path.join("restarted.log"));
    restarted.spawn(Command::new(&words[0]).args(&words[1..]));
    expect_success(&mut create_command(path, "cluster status --wait"));
    drop(restarted);
    assert!(dev.terminate().success());
    assert!(nodes.iter().all(|node| test_kill_process(get_pid(node)).is_err()));

    let dev = start_dev(path, "dev --data-dir cluster", "sealed");
    let log = dev.read_log();
    assert!(
        log.contains("cluster/operator.toml --nothing-lost") && !log.contains("\nready"),
        "{log}"
    );
    expect_success(&mut create_command(path, "recover --nothing-lost"));
    wait_for_line(&dev, "ready");
    assert!(dev.terminate().success());

    let dev = start_dev(path, "dev --data-dir cluster --nothing-lost", "ready");
    std::fs::remove_file(path.join("hello.txt.sig")).unwrap();
    expect_success(&mut create_command(path, "sign --key demo hello.txt"));
    assert_eq!(std::fs::read(path.join("hello.txt.sig")).unwrap(), signature);
    assert!(dev.terminate().success());

    std::fs::remove_dir_all(path.join("cluster/data")).unwrap();
    let dev = start_dev(path, "dev --data-dir cluster", "sealed");
    assert!(dev.read_log().contains("no replica that answers holds a history"));
}

#[test]
fn dev_finishes_an_interrupted_first_run_with_its_stores_in_any_order() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(9);
    let format_args = |names: [&str; 3]| {
        let stores =
            names.map(|name| format!("--reservation-store file://{}/{name}", path.display()));
        let base_port = port_block.ports.start;
        format!(
            "dev --data-dir cluster --signers 1 --base-port {base_port} --nothing-lost {}",
            stores.join(" ")
        )
    };
    assert!(
        start_dev(path, &format_args(["a", "b", "c"]), "creating the key").terminate().success()
    );
    // As if it had ended just before the reply to its bootstrap.
    let settings_path = path.join("cluster/dev.toml");
    let settings = std::fs::read_to_string(&settings_path).unwrap();
    std::fs::write(settings_path, settings.replace("bootstrapped = true", "bootstrapped = false"))
        .unwrap();
    for names in [["a", "b", "c"], ["c", "a", "b"]] {
        let dev = start_dev(path, &format_args(names), "ready");
        expect_success(&mut create_command(path, "key status demo"));
        assert!(dev.terminate().success());
    }
}

#[test]
fn dev_names_a_port_that_is_taken() {
    let directory = tempfile::tempdir().unwrap();
    let port_block = PortBlock::reserve(13);
    let taken_port = port_block.ports.start + 4;
    let _listener = std::net::TcpListener::bind(("127.0.0.1", taken_port)).unwrap();
    let args = format!("dev --base-port {}", port_block.ports.start);
    let error = expect_failure(&mut create_command(directory.path(), &args), 1);
    assert!(
        error.contains(&format!("port {taken_port}")) && error.contains("--base-port"),
        "{error}"
    );
}

#[test]
fn copy_of_a_dev_directory_uses_the_store_of_its_original() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(9);
    let args = format!("dev --data-dir cluster --signers 1 --base-port {}", port_block.ports.start);
    assert!(start_dev(path, &args, "ready").terminate().success());
    let store = read_store_url(path);
    assert!(store.starts_with(&format!("file://{}/state/leafsign/", path.display())), "{store}");

    // The copy runs with another XDG_STATE_HOME.
    let other_directory = tempfile::tempdir().unwrap();
    let other_path = other_directory.path();
    copy_directory(&path.join("cluster"), &other_path.join("cluster"));
    assert!(start_dev(other_path, &args, "sealed").terminate().success());
    assert_eq!(read_store_url(other_path), store);

    // Settings of version 1 name no store, and every copy derives the same one.
    let settings = "version = 1\nledgers = 3\nsigners = 1\nbase_port = 1\nis_bootstrapped = true\n";
    std::fs::write(other_path.join("cluster/dev.toml"), settings).unwrap();
    let copy_args = args.replace("cluster", &format!("{}/cluster", other_path.display()));
    assert!(start_dev(path, &copy_args, "sealed").terminate().success());
    assert_eq!(read_store_url(other_path), store);
}

#[test]
fn copy_of_a_dev_directory_reuses_no_leaf() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(9);
    let args = format!("dev --data-dir cluster --signers 1 --base-port {}", port_block.ports.start);
    let sign_message = |message: &str| {
        std::fs::write(path.join(message), message).unwrap();
        expect_success(&mut create_command(path, &format!("sign --key demo {message}")));
        let search = format!("audit search --json --file {message}");
        let page: Value =
            serde_json::from_str(&expect_success(&mut create_command(path, &search))).unwrap();
        page["records"][0]["binding"]["leaf_index"].as_u64().unwrap()
    };
    assert!(start_dev(path, &args, "ready").terminate().success());
    copy_directory(&path.join("cluster"), &path.join("copy"));
    let args = format!("{args} --nothing-lost");
    let dev = start_dev(path, &args, "ready");
    let lost_leaf_index = sign_message("first");
    assert!(dev.terminate().success());

    copy_directory(&path.join("copy"), &path.join("cluster"));
    let dev = start_dev(path, &args, "sealed");
    assert!(dev.read_log().contains("the ledger was rolled back"));
    expect_success(&mut create_command(path, "recover --restored --yes"));
    wait_for_line(&dev, "ready");
    assert!(sign_message("second") > lost_leaf_index);
}

#[test]
fn dev_refuses_a_store_inside_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(13);
    std::os::unix::fs::symlink("cluster", path.join("link")).unwrap();
    for options in [
        "--data-dir state".to_owned(),
        format!("--data-dir cluster --reservation-store file://{}/link/store", path.display()),
    ] {
        let args = format!("dev {options} --base-port {}", port_block.ports.start);
        let error = expect_failure(&mut create_command(path, &args), 1);
        assert!(error.contains("is inside the data directory"), "{options}: {error}");
    }
}

#[test]
fn dev_refuses_another_store_than_that_of_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(9);
    let args = format!("dev --data-dir cluster --signers 1 --base-port {}", port_block.ports.start);
    assert!(start_dev(path, &args, "ready").terminate().success());
    let store = read_store_url(path);
    let dev = Process::new("dev", path.join("refused.log")).with_graceful_drop();
    dev.spawn(&mut create_command(path, &format!("{args} --reservation-store {store}-other")));
    assert_eq!(dev.wait_for_exit().code(), Some(1));
    assert!(dev.read_log().contains("leave --reservation-store out"));
    assert!(
        start_dev(path, &format!("{args} --reservation-store {store}"), "sealed")
            .terminate()
            .success()
    );
}

#[test]
fn temporary_cluster_removes_its_store() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let port_block = PortBlock::reserve(9);
    let args = format!("dev --signers 1 --base-port {}", port_block.ports.start);
    let dev = start_dev(path, &args, "reservations");
    assert!(dev.read_log().contains(&format!("reservations: file://{}/", path.display())));
    assert!(dev.terminate().success());
    let names: Vec<_> = path.read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names, ["dev.log"]);
}

fn read_store_url(directory: &Path) -> String {
    let config: toml::Table = load_toml(&directory.join("cluster/ledger-0/config.toml")).unwrap();
    config["reservation_stores"][0].as_str().unwrap().to_owned()
}

pub fn create_command(directory: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_leafsign"));
    command.args(args.split(' ')).current_dir(directory).env_remove("LEAFSIGN_TOKEN");
    command.env("XDG_STATE_HOME", directory.join("state")).env("TMPDIR", directory);
    command.env("LEAFSIGN_CONFIG", "cluster/client.toml");
    command.env("LEAFSIGN_OPERATOR_CONFIG", "cluster/operator.toml");
    command
}

pub fn start_dev(directory: &Path, args: &str, expected_prefix: &str) -> Process {
    spawn_dev(directory, &mut create_command(directory, args), expected_prefix)
}

pub fn spawn_dev(directory: &Path, command: &mut Command, expected_prefix: &str) -> Process {
    let log_path = directory.join("dev.log");
    std::fs::write(&log_path, "").unwrap();
    let dev = Process::new("dev", log_path).with_graceful_drop();
    dev.spawn(command);
    wait_for_line(&dev, expected_prefix);
    dev
}

pub fn wait_for_line(dev: &Process, prefix: &str) {
    wait_until(&format!("dev prints {prefix:?}"), || {
        assert!(dev.is_running(), "dev exited");
        dev.read_log().lines().any(|line| line.starts_with(prefix)).then_some(())
    });
}

fn read_nodes(directory: &Path) -> Vec<Value> {
    serde_json::from_slice(&std::fs::read(directory.join("cluster/nodes.json")).unwrap()).unwrap()
}

fn get_pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}
