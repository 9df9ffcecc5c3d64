//! Damage to the record with the annotations that a job's bindings share.

use super::*;

/// Only the context of the job's bindings has these bytes.
const COMMIT: &str = "damaged-commit";

/// Returns the bytes of the signature.
fn sign_file(recorded: &RecordedCluster, name: &str, commit: &str) -> String {
    recorded.run_shell(&format!(
        "rm -f {name}.sig; echo {name} > {name}; leafsign sign --key key --request-id {name} \
         --annotation commit={commit} --output {name}.sig {name} >&2 && base64 {name}.sig"
    ))
}

#[test]
fn audit_search_waits_for_the_repair_of_a_context() {
    let recorded = RecordedCluster::start();
    let ledgers = &recorded.fixture.cluster.ledgers;
    ["first", "second"].into_iter().for_each(|name| _ = sign_file(&recorded, name, COMMIT));
    find_binding_offset(&ledgers[2], COMMIT);
    ledgers[..2].iter().for_each(|node| flip_binding_bit(node, COMMIT));
    let output = recorded.run_shell("leafsign audit search --request-id second --json");
    assert!(output.contains(COMMIT), "{output}");
    ledgers[..2].iter().for_each(|node| assert_repaired(node, &ledgers[2]));
}

/// Signs `first` in one job and `other` in another, and then damages the first job's context on every
/// replica. Returns the signature of `first`.
fn lose_context(recorded: &RecordedCluster, loses_index: bool) -> String {
    let signature = sign_file(recorded, "first", COMMIT);
    sign_file(recorded, "other", "intact-commit");
    super::lost_records::restart_with_damage(recorded, |node| {
        flip_binding_bit(node, COMMIT);
        if loses_index {
            std::fs::remove_file(node.data_dir.join("archive-index-tail")).unwrap();
        }
    });
    signature
}

#[test]
fn lost_context_costs_only_the_audit_records_of_its_job() {
    let recorded = super::lost_records::start_cluster();
    let signature = lose_context(&recorded, false);
    recorded.fixture.cluster.wait_until_ready();
    assert_eq!(sign_file(&recorded, "first", COMMIT), signature);
    sign_file(&recorded, "later", COMMIT);
    let output = recorded.run_shell("leafsign audit search --request-id other --json");
    assert!(output.contains("intact-commit"), "{output}");
    recorded.assert_failure("leafsign audit search --request-id first", "is damaged");
}

#[test]
fn audit_search_passes_the_bindings_of_a_context_whose_loss_is_accepted() {
    let recorded = super::lost_records::start_cluster();
    let signature = lose_context(&recorded, true);
    let status = recorded.wait_for_status("degraded", "accept-lost-records");
    let byte_count = status.split_once("--byte-count ").unwrap().1.split('`').next().unwrap();
    wait_until("the ledger accepts the loss", || {
        let command = format!("leafsign cluster accept-lost-records --byte-count {byte_count}");
        recorded.fixture.is_successful(&command).then_some(())
    });
    recorded.wait_for_status("ready", "");
    assert_eq!(sign_file(&recorded, "first", COMMIT), signature);
    wait_until("the search passes the gaps", || {
        let output = recorded.run_shell("leafsign audit search --key key --json || true");
        assert!(!output.contains("\"first\""), "a binding lacks its annotations: {output}");
        output.contains("intact-commit").then_some(())
    });
}
