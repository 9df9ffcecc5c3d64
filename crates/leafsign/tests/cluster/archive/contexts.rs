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

/// Accepts the loss of a context, and asserts that its binding lacks only its annotations.
fn assert_binding_is_exported(loses_index: bool) {
    let recorded = super::lost_records::start_cluster();
    let signature = lose_context(&recorded, loses_index);
    super::lost_records::accept_placeholders(&recorded);
    recorded.wait_for_status("ready", "");
    assert_eq!(sign_file(&recorded, "first", COMMIT), signature);
    let export = wait_until("the export passes the gap", || {
        let command = "leafsign audit export --output log.jsonl >&2 && cat log.jsonl || true";
        Some(recorded.run_shell(command)).filter(|export| !export.is_empty())
    });
    let find_line = |text: &str| export.lines().find(|line| line.contains(text)).expect(text);
    assert!(!find_line("\"request_id\":\"first\"").contains("annotations"), "{export}");
    assert!(find_line("\"request_id\":\"other\"").contains("intact-commit"), "{export}");
    assert_eq!(export.matches("{\"gap\":").count(), 1, "{export}");
    recorded.assert_failure("leafsign audit verify log.jsonl", "states the loss of");
    let output = recorded.run_shell("leafsign audit search --request-id first 2>&1");
    assert!(output.contains("first") && output.contains("may be incomplete"), "{output}");
}

#[test]
fn exports_the_bindings_of_a_context_whose_loss_is_accepted() {
    assert_binding_is_exported(false);
}

#[test]
fn exports_the_bindings_of_a_context_that_was_lost_with_its_index() {
    assert_binding_is_exported(true);
}
