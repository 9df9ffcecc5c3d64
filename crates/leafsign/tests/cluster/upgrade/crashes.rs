//! The migration can be repeated after a crash at each of its writes.

use leafsign_testkit::cluster::{Process, wait_until};

use super::disks::wait_for_current_version;
use super::fixture::Fixture;
use super::stores::{FORMER_STORE, format_store_url};
use crate::operations_dev::wait_for_line;

const LIBRARY_SOURCE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/upgrade/crash_library.rs");

/// Defines a test for each write, after which the replica that has made it crashes.
macro_rules! test_crashes {
    ($release:ident, $version:literal, $fixture:literal: $($name:ident = $path:literal),+ $(,)?) => {
        mod $release {
            $(
                #[test]
                fn $name() {
                    super::check_crash($version, $fixture, $path);
                }
            )+
        }
    };
}

test_crashes! {
    release_0_1, "0.1.0", "killed":
    after_a_head = "/head-1", after_the_record = "/record", after_the_first_entry = "/log-",
}

test_crashes! {
    release_0_2, "0.2.0", "replaced":
    after_the_former_record = "stores/2/record", after_a_head = "stores/1/head-1",
    after_a_record = "stores/0/record", after_the_first_entry = "/log-",
}

test_crashes! {
    release_0_3, "0.3.0", "replaced":
    after_the_former_head = "stores/2/head-2", after_the_former_record = "stores/2/record",
    after_a_head = "stores/0/head-0", after_a_record = "stores/3/record",
    after_the_first_entry = "/log-", after_the_first_checkpoint = "/checkpoint",
}

test_crashes! {
    release_0_3_during_a_move, "0.3.0", "moving":
    after_a_former_head = "stores/2/head-2", after_a_transfer = "stores/5/head-2",
    after_a_record = "stores/4/record",
}

fn check_crash(release: &str, name: &str, crash_path: &str) {
    let fixture = Fixture::extract(release, name);
    fixture.run_shell(&format!(
        "rustc --edition=2024 --crate-type=cdylib -o crash.so '{LIBRARY_SOURCE}'"
    ));
    let dev = Process::new("dev", fixture.get_path().join("crash.log")).with_graceful_drop();
    let mut command = fixture.create_command(&fixture.format_dev_args("--migrate"));
    dev.spawn(command.env("LD_PRELOAD", fixture.get_path().join("crash.so")));
    wait_for_line(&dev, "sealed");

    let mut recover = "recover --nothing-lost".to_owned();
    if name == "replaced" {
        recover += &format!(" --former-store {}", format_store_url(FORMER_STORE));
    }
    std::fs::write(fixture.get_path().join("crash-path"), crash_path).unwrap();
    let attempt = Process::new("recover", fixture.get_path().join("recover.log"));
    attempt.spawn(&mut fixture.create_command(&recover));
    wait_until("a replica crashes", || dev.read_log().contains("(SIGKILL)").then_some(()));
    attempt.kill();
    assert!(dev.terminate().success());

    let _dev = fixture.start_dev("", "sealed");
    fixture.run(&recover);
    fixture.check_replicas_agree();
    wait_for_current_version(&fixture);
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["two-level", "one-level", "wide"]);
}
