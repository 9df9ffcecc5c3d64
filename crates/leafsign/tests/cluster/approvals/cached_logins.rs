//! Logins beyond the ledger's table, which later ones evict.

use leafsign_testkit::cluster::wait_until;

use super::fixture::ReleaseCluster;
use crate::signing_fixture::{create_builder, verify_outside};

/// A team keeps one login in the table, and the cache has seven.
const SETTINGS: &str = "login_table_len = 20";

#[test]
fn an_evicted_login_signs_with_its_claims_until_it_is_revoked() {
    let cluster = ReleaseCluster::start_with(create_builder().ledger_toml(SETTINGS));
    let job = cluster.format_job_command();
    let log_in = |names: &str| {
        cluster.run_shell(&format!("for name in {names}; do {job} login > $name; done"))
    };
    let count_tokens = || cluster.run_json("token list boot")["tokens"].as_array().unwrap().len();
    let evict_logins = || {
        log_in("$(seq 8)");
        wait_until("the evicted logins are removed", || (count_tokens() <= 8).then_some(()));
    };
    let use_token = |name: &str| format!("LEAFSIGN_TOKEN=$(cat {name}) leafsign");
    let assert_ended = |name: &str| {
        cluster.assert_failure(&format!("{} key list", use_token(name)), 1, "HTTP 401")
    };
    cluster.run_shell("leafsign team update boot --require-claim 'key:ref=refs/tags/*'; head -c 300000 /dev/urandom > large");
    log_in("kept single batch spooled reader leaked own late");
    evict_logins();
    cluster.cluster.get_ledger(cluster.cluster.wait_for_leader()).restart();
    cluster.cluster.wait_until_ready();
    cluster.run_shell(&format!(
        "echo c > c; echo d > d; {} sign --key key a; {} sign --key key b c; {} sign --key key large; {} key list
        {} sign --key key d",
        use_token("single"), use_token("batch"), use_token("spooled"), use_token("reader"), use_token("kept")
    ));
    verify_outside(
        &cluster.get_public_key("key"),
        &cluster.read_file("large"),
        &cluster.read_file("large.sig"),
    );
    let records =
        cluster.run_json("audit search --team boot")["records"].as_array().unwrap().clone();
    assert_eq!(
        records.iter().filter(|it| it["binding"]["claims"]["ref"] == "refs/tags/v1").count(),
        5
    );

    // A ticket serves only its own token.
    cluster.run_shell("echo $(cut -d. -f1 leaked).$(cut -d. -f2 own) > forged");
    assert_ended("forged");
    cluster.run_shell(&format!(
        "leafsign token revoke boot - < leaked; {} token revoke-self",
        use_token("own")
    ));
    evict_logins();
    ["leaked", "own"].into_iter().for_each(assert_ended);

    cluster.run_shell(&format!(
        "leafsign login-rule delete ci
        leafsign login-rule create ci --team boot --issuer {} --claim repository=acme/boot",
        cluster.provider.url
    ));
    assert_ended("late");
    log_in("kept before-restore");
    evict_logins();
    cluster.copy_data("evicted");
    cluster.run_shell("leafsign token revoke boot - < before-restore");
    cluster.restore_data("evicted");
    assert_ended("before-restore");
}
