//! The migration fences every store that the data or the operator names (M3).

use super::disks::{shorten_log, wait_for_current_version};
use super::fixture::Fixture;
use super::test_releases;

/// In the fixture `replaced`.
pub const FORMER_STORE: usize = 2;

pub fn format_store_url(index: usize) -> String {
    format!("file:///proc/self/cwd/stores/{index}")
}

fn fail_store(fixture: &Fixture, index: usize) {
    fixture.run_shell(&format!("mv stores/{index} failed-{index}; touch stores/{index}"));
}

/// Migrates with `options` and signs. Then puts the disks and store 0 back to before the move, and
/// restores them on the former set of stores. Returns the refusal, or whether a leaf signed twice.
fn restore_on_former_stores(release: &str, options: &str) -> Result<bool, String> {
    let fixture = Fixture::extract(release, "replaced");
    let dev = fixture.start_dev("--migrate", "sealed");
    fixture.run(format!("recover --nothing-lost {options}").trim_end());
    fixture.check_tokens_and_retries(&fixture.manifest);
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), fixture.create_client("admin"));
    let signatures =
        (0..100).map(|_| runtime.block_on(client.sign("unused", None, b"first".to_vec())));
    let leaves = Vec::from_iter(signatures.map(|signature| signature.unwrap().leaf_index));
    assert!(dev.terminate().success());

    fixture.run_shell(
        "rm -r cluster stores/0; cp -Rp killed/cluster .; cp -Rp killed/stores/0 stores",
    );
    fail_store(&fixture, 1);
    let _dev = fixture.start_dev("--migrate", "sealed");
    let args = format!(
        "recover --restored --stores-intact --yes --timeout 15 --destroyed-store {}",
        format_store_url(1)
    );
    let output = fixture.create_command(&args).output().unwrap();
    if !output.status.success() {
        return Err(String::from_utf8(output.stderr).unwrap());
    }
    let signature =
        runtime.block_on(fixture.create_client("admin").sign("unused", None, b"second".to_vec()));
    Ok(leaves.contains(&signature.unwrap().leaf_index))
}

test_releases!(replaced_store_forms_no_majority_with_one_that_went_back: release_0_2 = "0.2.0", release_0_3 = "0.3.0");
fn replaced_store_forms_no_majority_with_one_that_went_back(release: &str) {
    let options = format!("--former-store {}", format_store_url(FORMER_STORE));
    let error = restore_on_former_stores(release, &options).unwrap_err();
    assert!(error.contains("moved to other stores") && error.contains("stores/3"), "{error}");
}

#[test]
fn shows_limit_of_a_former_store_that_nothing_names() {
    assert_eq!(restore_on_former_stores("0.3.0", ""), Ok(true));
}

test_releases!(unreachable_store_blocks_until_it_is_declared_destroyed: release_0_2 = "0.2.0", release_0_3 = "0.3.0");
fn unreachable_store_blocks_until_it_is_declared_destroyed(release: &str) {
    let fixture = Fixture::extract(release, "replaced");
    let [former_url, used_url] = [FORMER_STORE, 3].map(format_store_url);
    [FORMER_STORE, 3].into_iter().for_each(|index| fail_store(&fixture, index));
    let _dev = fixture.start_dev("--migrate", "sealed");
    let hash_records = || fixture.run_shell("sha256sum stores/[01]/record");
    let (hashes, mut args) =
        (hash_records(), format!("recover --nothing-lost --former-store {former_url}"));
    for url in [former_url, used_url] {
        let error = fixture.run_failing(&args);
        assert!(
            error.contains(&format!(" {url}: ")) && error.contains("--destroyed-store"),
            "{error}"
        );
        assert_eq!(hash_records(), hashes);
        args += &format!(" --destroyed-store {url}");
    }
    fixture.run(&args);
    fixture.check_tokens_and_retries(&fixture.manifest);
    fixture.check_new_leaves(&["wide"]);
}

/// Without the signer's mark, only the stores show the lost entries.
#[test]
fn refuses_logs_that_lack_a_head_s_mark() {
    let fixture = Fixture::extract("0.3.0", "killed");
    (0..3).for_each(|slot| drop(shorten_log(&fixture, slot)));
    fixture.run_shell("rm cluster/data/signer-0/signer.state");
    let dev = fixture.start_dev("--nothing-lost", "sealed");
    assert!(dev.read_log().contains("rolled back"), "{}", dev.read_log());
}

#[test]
fn refuses_logs_that_lack_the_record_s_mark() {
    let fixture = Fixture::extract("0.2.0", "killed");
    for _ in 0..5 {
        (0..3).for_each(|slot| drop(shorten_log(&fixture, slot)));
    }
    fixture.run_shell("rm cluster/data/signer-0/signer.state");
    let dev = fixture.start_dev("--nothing-lost", "sealed");
    assert!(dev.read_log().contains("holds a committed entry"), "{}", dev.read_log());
}

test_releases!(refuses_empty_stores: release_0_2 = "0.2.0", release_0_3 = "0.3.0");
fn refuses_empty_stores(release: &str) {
    let fixture = Fixture::extract(release, "killed");
    fixture.run_shell("rm stores/[01]/*");
    let dev = fixture.start_dev("--nothing-lost", "sealed");
    assert!(dev.read_log().contains("--stores-lost"), "{}", dev.read_log());
}

#[test]
fn finishes_an_interrupted_move_and_fences_its_source() {
    for is_destination_filled in [true, false] {
        let fixture = Fixture::extract("0.3.0", "moving");
        if !is_destination_filled {
            fixture.run_shell("rm stores/[45]/record");
        }
        let dev = fixture.start_dev("--nothing-lost", "ready");
        fixture.check_replicas_agree();
        wait_for_current_version(&fixture);
        assert_eq!(fixture.get_key("wide")["skipped"], 0);
        assert!(dev.terminate().success());

        fixture.run_shell("mkdir former; mv stores/[012] former");
        let dev = fixture.start_dev("--nothing-lost", "ready");
        fixture.check_tokens_and_retries(&fixture.manifest);
        fixture.check_new_leaves(&["wide"]);
        assert!(dev.terminate().success());

        fixture.run_shell(
            "rm -rf stores/[012]; mv former/* stores; rm -r cluster; cp -Rp killed/cluster .",
        );
        let _dev = fixture.start_dev("--migrate", "sealed");
        let error = fixture.run_failing("recover --restored --stores-intact --yes");
        assert!(error.contains("moved to other stores"), "{error}");
    }
}

#[test]
fn refuses_records_that_lack_the_accepted_mark() {
    let fixture = Fixture::extract("0.2.0", "replaced");
    // The set of stores 0, 1 and 2 is as it was before the move, and the disks are not.
    fixture.run_shell("rm -r stores; cp -Rp killed/stores .; cp killed/cluster/dev.toml cluster");
    let _dev = fixture.start_dev("--migrate", "sealed");
    for assertion in ["--nothing-lost", "--restored --stores-intact --yes"] {
        let error = fixture.run_failing(&format!("recover {assertion}"));
        assert!(error.contains("stores were rolled back"), "{error}");
    }
}
