//! No copy of the authority, and no old or damaged disk, makes a revoked certificate valid again.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use leafsign_protocol::operator::ReplicaStatus;
use leafsign_protocol::signer::{
    HeartbeatReply, Readiness, ReplicaFrame, ReplicaMessage, SignerMessage,
};
use leafsign_protocol::{Address, Priority, Slot, decode, encode};
use leafsign_testkit::cluster::{Cluster, Node, copy_directory, expect_success, wait_until};
use leafsign_transport::{Credentials, Server, TlsFiles};

use crate::signing_fixture::create_builder;

const INIT: &str = "leafsign cluster init spec.toml --output-directory";
const REPLACE: &str = "leafsign cluster replace spec.toml --node operator";

#[test]
fn authority_restored_on_a_new_machine_revokes_every_earlier_certificate() {
    let cluster = create_builder().create_files();
    run_shell(&cluster, "mkdir restored && cp -Rp authority restored");
    // The copy of the authority knows the first of these certificates, and not the second.
    for name in ["first", "second"] {
        save_operator(&cluster, name);
        run_shell(&cluster, REPLACE);
    }
    let output = run_shell(&cluster, &format!("{INIT} restored"));
    assert!(output.contains("every earlier certificate is revoked"), "{output}");
    let output = run_shell(&cluster, &format!("{INIT} restored"));
    assert!(!output.contains("revoked") && !output.contains("new certificate"), "{output}");

    // These nodes have never run, so they remember nothing.
    run_shell(&cluster, "cp -Rp restored/ledger-* restored/signer-* restored/operator .");
    cluster.list_nodes().for_each(Node::start);
    cluster.run_command(["cluster", "bootstrap"]);
    cluster.wait_for_replicas();
    wait_until_refused(&cluster, "first");
    wait_until_refused(&cluster, "second");
}

#[test]
fn running_cluster_takes_the_files_of_a_restored_authority() {
    let cluster = create_builder().start();
    save_operator(&cluster, "earlier");
    run_shell(&cluster, &format!("mkdir restored && cp -Rp authority restored && {INIT} restored"));
    let assert_advice = |directory: &str, expected: &str| {
        let script = format!("leafsign cluster status --operator-config {directory}/operator.toml");
        let status = run_shell(&cluster, &format!("{script} || true"));
        assert!(status.starts_with(&format!("unavailable: {expected}")), "{status}");
    };
    assert_advice("restored", "replicas present revoked certificates");
    for names in ["certificate.pem private.key", "ca.pem"] {
        let reload_counts: Vec<_> = cluster.list_nodes().map(count_reloads).collect();
        let script = format!("for name in {names}; do cp --parents */$name ..; done");
        run_shell(&cluster, &format!("cd restored && rm -rf authority && {script}"));
        for (node, reload_count) in cluster.list_nodes().zip(reload_counts) {
            wait_for_reload(node, reload_count);
        }
    }
    wait_until_refused(&cluster, "earlier");
    assert_advice("earlier", "the certificate of this command is revoked");
    cluster.wait_until_ready();
    wait_for_token_revocation(&cluster, cluster.admin_token());
    replace_client_token(&cluster);
    cluster.run_command(["key", "create", "key", "--params", "h5w8"]);
}

#[test]
fn authority_restored_in_its_output_directory_keeps_the_revocations() {
    let mut cluster = create_builder().create_files();
    let authority = cluster.directory().join("authority");
    copy_directory(&authority, &authority.with_extension("copy"));
    let removed = cluster.signers.pop().unwrap();
    cluster.write_spec();
    run_shell(&cluster, &format!("{INIT} ."));

    copy_directory(&authority.with_extension("copy"), &authority);
    cluster.signers.push(removed);
    cluster.write_spec();
    let output = run_shell(&cluster, &format!("{INIT} ."));
    let renewed: Vec<_> = output.lines().filter(|line| line.contains("new certificate")).collect();
    assert!(matches!(renewed[..], [line] if line.contains("signer-1")), "{output}");

    // The copy does not know signer-1's new certificate, so it could not revoke it by number.
    copy_directory(&authority.with_extension("copy"), &authority);
    let output = run_shell(&cluster, &format!("{INIT} ."));
    assert!(output.contains("every earlier certificate is revoked"), "{output}");
}

#[test]
fn restored_authority_notices_a_certificate_whose_directory_is_gone() {
    let mut cluster = create_builder().create_files();
    let signer = cluster.signers.pop().unwrap();
    cluster.write_spec();
    run_shell(&cluster, &format!("{INIT} output && cp -Rp output/authority copy"));
    cluster.signers.push(signer);
    cluster.write_spec();
    run_shell(&cluster, &format!("{INIT} output && rm -r output/signer-1 output/authority"));

    cluster.signers.pop();
    cluster.write_spec();
    let output = run_shell(&cluster, &format!("mv copy output/authority && {INIT} output"));
    assert!(output.contains("every earlier certificate is revoked"), "{output}");
}

#[test]
fn old_output_directory_revokes_the_certificates_that_it_does_not_know() {
    let cluster = create_builder().signer_count(1).start();
    run_shell(&cluster, "mkdir old && cp -Rp authority operator operator.toml old");
    run_shell(&cluster, &format!("{INIT} . --renew"));
    save_operator(&cluster, "renewed");
    let token = run_shell(&cluster, "leafsign cluster admin-token create");
    expect_success(cluster.create_command(["key", "list"]).env("LEAFSIGN_TOKEN", token.trim()));

    run_shell(&cluster, &format!("{REPLACE} --operator-config old/operator.toml"));
    run_shell(&cluster, "cd old && cp --parents ledger-*/ca.pem ..");
    wait_until_refused(&cluster, "renewed");
    assert!(list_status_errors(&cluster, "old").is_empty());
    wait_for_token_revocation(&cluster, token.trim());
}

fn wait_for_token_revocation(cluster: &Cluster, token: &str) {
    wait_until("the certificate's token is revoked", || {
        let mut command = cluster.create_command(["key", "list"]);
        let output = command.env("LEAFSIGN_TOKEN", token).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("revoked").then_some(())
    });
}

#[test]
fn rerun_repairs_a_renewal_that_stopped_between_a_key_and_its_certificate() {
    let cluster = create_builder().create_files();
    run_shell(&cluster, &format!("cp ledger-1/certificate.pem old.pem && {INIT} . --renew"));
    let output = run_shell(&cluster, &format!("cp old.pem ledger-1/certificate.pem && {INIT} ."));
    let renewed: Vec<_> = output.lines().filter(|line| line.contains("new certificate")).collect();
    assert!(matches!(renewed[..], [line] if line.contains("ledger-1")), "{output}");
}

#[test]
fn nodes_keep_a_revocation_that_their_ca_file_loses() {
    let cluster = create_builder().start();
    save_operator(&cluster, "revoked");
    assert!(list_status_errors(&cluster, "revoked").is_empty());
    run_shell(&cluster, REPLACE);
    wait_until_refused(&cluster, "revoked");

    for node in &cluster.ledgers {
        wait_for_reload(node, 0);
        let reload_count = count_reloads(node);
        let ca_path = node.config_path.with_file_name("ca.pem");
        std::fs::copy(cluster.directory().join("revoked/operator/ca.pem"), ca_path).unwrap();
        wait_for_reload(node, reload_count);
    }
    wait_until_refused(&cluster, "revoked");
    cluster.get_ledger(0).restart();
    cluster.wait_until_ready();
    wait_until_refused(&cluster, "revoked");
}

#[test]
fn replica_on_an_old_disk_refuses_a_revoked_operator() {
    let cluster = create_builder().signer_count(1).start();
    let follower = cluster.get_ledger((cluster.wait_for_leader() + 1) % 3);
    follower.copy_data("old");
    revoke_operator(&cluster);
    follower.kill();
    follower.restore_data("old");
    run_shell(&cluster, &format!("cp revoked/operator/ca.pem {}", follower.name));
    follower.start();
    cluster.wait_until_ready();

    let arguments =
        "cluster admin-token create --operator-config revoked/operator.toml --timeout 30";
    let output = cluster.create_command(arguments.split(' ')).output().unwrap();
    assert!(!output.status.success(), "a replica on an old disk accepts a revoked operator");
    wait_until_refused(&cluster, "revoked");
}

/// Runs `change_files` on the running cluster and `restore_files` on the stopped one. Only ledger-0
/// keeps its data, from before both.
fn roll_back_ledger(cluster: &Cluster, change_files: fn(&Cluster), restore_files: &str) {
    cluster.get_ledger(0).copy_data("old");
    change_files(cluster);
    cluster.run_command(["team", "create", "lost"]);
    cluster.ledgers.iter().for_each(Node::kill);
    cluster.ledgers[1..].iter().for_each(|it| std::fs::remove_dir_all(&it.data_dir).unwrap());
    cluster.get_ledger(0).restore_data("old");
    run_shell(cluster, restore_files);
    cluster.ledgers.iter().for_each(Node::start);
    wait_until("the ledger is sealed", || {
        (cluster.get_cluster_status()["state"] == "sealed").then_some(())
    });
}

#[test]
fn backup_with_a_revoked_certificate_names_the_revocation() {
    let cluster = create_builder().signer_count(1).start();
    revoke_operator(&cluster);
    let arguments =
        "cluster backup --output backup --operator-config revoked/operator.toml --timeout 2";
    let output = cluster.create_command(arguments.split(' ')).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("no replica is ready") && error.contains("Revoked"), "{error}");
}

#[test]
fn coordinator_on_an_old_disk_refuses_an_operator_that_its_peers_have_revoked() {
    let cluster = create_builder().signer_count(1).start();
    assert_coordinator_refuses_operator(&cluster, revoke_operator);
}

fn assert_coordinator_refuses_operator(cluster: &Cluster, revoke_certificate: fn(&Cluster)) {
    roll_back_ledger(cluster, revoke_certificate, "cp revoked/operator/ca.pem ledger-0");
    let arguments = "recover --restored --yes --operator-config revoked/operator.toml --timeout 5";
    let output = cluster.create_command(arguments.split(' ')).output().unwrap();
    assert!(!output.status.success(), "a revoked operator has restored the ledger");
    wait_until_refused(cluster, "revoked");
    cluster.run_command(["recover", "--restored", "--yes"]);
}

#[test]
fn restore_revives_no_admin_token_that_only_the_coordinator_s_peers_have_revoked() {
    let cluster = create_builder().signer_count(1).start();
    let token = run_shell(&cluster, "leafsign cluster admin-token create");
    // A restore drops a snapshot's last entries, so a checkpoint must follow the token.
    run_shell(&cluster, "leafsign cluster backup --output backup && leafsign team create kept");
    roll_back_ledger(&cluster, revoke_operator, "cp revoked/operator/ca.pem ledger-0");
    cluster.run_command(["recover", "--restored", "--yes"]);
    for token in [token.trim(), cluster.admin_token()] {
        let mut command = cluster.create_command(["key", "list"]);
        let output = command.env("LEAFSIGN_TOKEN", token).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("revoked"), "{output:?}");
    }
    replace_client_token(&cluster);
    // A peer logs its revocations only once it serves requests, so the token must end before that.
    let records = run_shell(&cluster, "leafsign audit search");
    let earlier_records = records.split("serial numbers of certificates").next().unwrap();
    assert!(earlier_records.contains("whose operator certificate is revoked"), "{records}");
}

#[test]
fn revocation_ends_the_admin_token_of_a_restore() {
    let cluster = create_builder().signer_count(1).start();
    roll_back_ledger(&cluster, |_| {}, "true");
    let restore = "leafsign recover --restored --yes --stores-intact --replace-admin-tokens";
    let output = run_shell(&cluster, restore);
    let token = output.split_whitespace().last().unwrap();
    cluster.wait_until_ready();
    expect_success(cluster.create_command(["key", "list"]).env("LEAFSIGN_TOKEN", token));
    revoke_operator(&cluster);
    wait_for_token_revocation(&cluster, token);
}

#[test]
fn revocation_of_only_the_operator_ends_the_token_of_the_bootstrap_and_its_descendants() {
    let cluster = create_builder().signer_count(1).start();
    let tokens = [cluster.admin_token().into(), run_shell(&cluster, "leafsign token create admin")];
    run_shell(&cluster, "leafsign cluster replace spec.toml --node backup-operator");
    wait_until("the ledger has logged the revocation", || {
        run_shell(&cluster, "leafsign audit search").contains("serial numbers").then_some(())
    });
    cluster.run_command(["key", "list"]);
    revoke_operator(&cluster);
    tokens.iter().for_each(|token| wait_for_token_revocation(&cluster, token.trim()));
    cluster.run_command(["key", "list"]);
}

/// No node learns of these revocations, so the signer goes on serving with its old certificate.
#[test]
fn client_refuses_a_signer_that_its_own_ca_file_revokes() {
    let cluster = create_builder().signer_count(1).start();
    let copy_files = "cp -Rp authority operator* ledger-* signer-*";
    let replace = "leafsign cluster replace spec.toml --node";
    run_shell(
        &cluster,
        &format!(
            "cp ca.pem original.pem; mkdir replaced unrelated restored; cp -Rp authority restored
            {copy_files} replaced; {replace} signer-0 --operator-config replaced/operator.toml
            {copy_files} unrelated; {replace} backup-operator --operator-config unrelated/operator.toml
            {INIT} restored; {INIT} first; mkdir other; cp -Rp first/authority other; {INIT} other"
        ),
    );
    for (ca_files, is_revoked) in [
        ("replaced/ca.pem", true),
        ("restored/ca.pem", true),
        ("unrelated/ca.pem", false),
        ("other/ca.pem original.pem", false),
    ] {
        run_shell(&cluster, &format!("grep -q CRL {ca_files}; cat {ca_files} > ca.pem"));
        let output = cluster.create_command(["key", "list"]).output().unwrap();
        assert_eq!(output.status.success(), !is_revoked, "{ca_files}: {output:?}");
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("Revoked"), is_revoked);
    }
}

/// Revokes ledger-2 in the files of ledger-0 alone, and restarts it on its old certificate.
fn revoke_replica(cluster: &Cluster) {
    run_shell(cluster, "mkdir output && cp -Rp authority operator* ledger-* signer-* output");
    cluster.get_ledger(2).kill();
    let replace = "leafsign cluster replace spec.toml --node ledger-2";
    run_shell(cluster, &format!("{replace} --operator-config output/operator.toml"));
    run_shell(cluster, "cp output/ledger-0/ca.pem ledger-0");
    cluster.get_ledger(2).start();
}

fn has_refused_replica(node: &Node) -> bool {
    let is_refusal = |line: &str| line.contains("ledger-2") && line.contains("revoked");
    node.read_log().to_lowercase().lines().any(is_refusal)
}

#[test]
fn signer_refuses_a_replica_that_only_the_ledger_has_revoked() {
    let cluster = create_builder().signer_count(1).start();
    revoke_replica(&cluster);
    wait_until("the signer refuses ledger-2", || {
        has_refused_replica(cluster.get_signer(0)).then_some(())
    });
    cluster.run_command(["key", "create", "key", "--params", "h5w8"]);
}

/// Serves as ledger-2 with its files, calls itself ready, and counts the signer's frames.
struct ReadyReplicaStub {
    heartbeat_count: Arc<AtomicUsize>,
    other_frame_count: Arc<AtomicUsize>,
    _runtime: tokio::runtime::Runtime,
}

impl ReadyReplicaStub {
    fn start(cluster: &Cluster) -> Self {
        let directory = cluster.directory().join("ledger-2");
        let files = TlsFiles {
            ca_file: directory.join("ca.pem"),
            certificate_file: directory.join("certificate.pem"),
            key_file: directory.join("private.key"),
        };
        let (heartbeat_count, other_frame_count) =
            <(Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
        let (heartbeats, other_frames) = (heartbeat_count.clone(), other_frame_count.clone());
        let (runtime, address) =
            (tokio::runtime::Runtime::new().unwrap(), cluster.get_ledger(2).address);
        runtime.spawn(async move {
            let (sender, mut frames) = tokio::sync::mpsc::unbounded_channel();
            let on_frame = move |from, frame| _ = sender.send((from, frame));
            let server =
                Server::bind(address, Credentials::load(&files).unwrap(), on_frame).unwrap();
            while let Some((from, frame)) = frames.recv().await {
                let Address::Signer(_) = from else { continue };
                let Ok(SignerMessage::Heartbeat(heartbeat)) = decode(&frame) else {
                    other_frames.fetch_add(1, Relaxed);
                    continue;
                };
                let reply = HeartbeatReply {
                    replicas: Default::default(),
                    counter: heartbeat.counter,
                    readiness: Readiness::Ready,
                    ..HeartbeatReply::default()
                };
                let wall_time_ms = heartbeat.evidence.wall_time_ms;
                let frame =
                    ReplicaFrame { wall_time_ms, message: ReplicaMessage::Heartbeat(reply) };
                server.send(from, encode(&frame), Priority::Control);
                heartbeats.fetch_add(1, Relaxed);
            }
        });
        Self { heartbeat_count, other_frame_count, _runtime: runtime }
    }
}

#[test]
fn signer_refuses_a_revoked_replica_before_it_reaches_another() {
    let cluster = create_builder().signer_count(1).start();
    let signer = cluster.get_signer(0);
    signer.kill();
    revoke_replica(&cluster);
    wait_until("the revocation is logged", || {
        has_refused_replica(cluster.get_ledger(1)).then_some(())
    });
    cluster.ledgers[..2].iter().for_each(|replica| replica.pause());
    cluster.get_ledger(2).kill();
    let stub = ReadyReplicaStub::start(&cluster);
    signer.start();
    wait_until("the revoked replica has answered 10 heartbeats", || {
        (stub.heartbeat_count.load(Relaxed) >= 10).then_some(())
    });
    assert_eq!(stub.other_frame_count.load(Relaxed), 0, "the signer trusts the revoked replica");

    // This reply completes a majority, of which only the revoked replica is ready.
    cluster.get_ledger(1).resume();
    wait_until("the signer refuses ledger-2", || has_refused_replica(signer).then_some(()));
    cluster.get_ledger(0).resume();
    cluster.run_command(["key", "create", "key", "--params", "h5w8"]);
    assert_eq!(stub.other_frame_count.load(Relaxed), 0, "the signer trusts the revoked replica");
}

#[test]
fn replica_starts_with_a_damaged_revocations_file() {
    let cluster = create_builder().signer_count(1).start();
    revoke_operator(&cluster);
    let replica = cluster.get_ledger(2);
    let path = replica.data_dir.join("tls/revocations.toml");
    let saved = wait_until("the revocation is saved", || std::fs::read_to_string(&path).ok());
    let mut invalid_text = saved.clone().into_bytes();
    invalid_text[0] ^= 0x80;
    // The second file is valid TOML, and revokes every certificate.
    for bytes in [invalid_text, saved.replace("generation = 0", "generation = 8").into_bytes()] {
        replica.kill();
        std::fs::write(&path, bytes).unwrap();
        run_shell(&cluster, "cp revoked/operator/ca.pem ledger-2");
        replica.start();
        cluster.wait_until_ready();
        wait_until_refused(&cluster, "revoked");
        wait_until("the file is repaired", || {
            (std::fs::read(&path).ok()? == saved.as_bytes()).then_some(())
        });
    }
}

#[test]
fn backup_keeps_a_revocation_that_only_one_follower_had_in_its_files() {
    let cluster = create_builder().signer_count(1).start();
    let follower = cluster.get_ledger((cluster.wait_for_leader() + 1) % 3);
    save_operator(&cluster, "revoked");
    run_shell(&cluster, "mkdir output && cp -Rp authority operator operator.toml output");
    run_shell(&cluster, &format!("{REPLACE} --operator-config output/operator.toml"));
    run_shell(
        &cluster,
        &format!("cp -Rp output/operator . && cp output/operator/ca.pem {}", follower.name),
    );
    wait_until_refused(&cluster, "revoked");

    run_shell(&cluster, "leafsign cluster backup --output backup");
    run_shell(&cluster, &format!("cp revoked/operator/ca.pem {}", follower.name));
    for replica in &cluster.ledgers {
        replica.kill();
    }
    for replica in &cluster.ledgers {
        let data_dir = replica.data_dir.display();
        run_shell(
            &cluster,
            &format!(
                "rm -r {data_dir} && env -u LEAFSIGN_OPERATOR_CONFIG \"$0\" cluster restore --backup backup --data-dir {data_dir}"
            ),
        );
    }
    cluster.ledgers.iter().for_each(Node::start);
    wait_until_refused(&cluster, "revoked");
}

#[test]
fn files_that_revoke_the_other_replicas_cut_off_only_the_replica_that_has_them() {
    let cluster = create_builder().signer_count(1).start();
    let leader_slot = cluster.wait_for_leader();
    let leader = cluster.get_ledger(leader_slot);
    run_shell(&cluster, &format!("mkdir restored && cp -Rp authority restored && {INIT} restored"));
    run_shell(&cluster, &format!("cp -Rp restored/{} .", leader.name));
    wait_for_reload(leader, 0);
    let wait_for_isolation = || {
        wait_until("the other replicas serve, and miss only that one", || {
            let mut statuses = cluster.get_statuses();
            statuses.remove(leader_slot);
            let misses_leader = |status: ReplicaStatus| {
                status.readiness == Readiness::Ready
                    && status.missing_replicas == [Slot(leader_slot as u8)]
            };
            statuses.into_iter().all(|status| status.is_some_and(misses_leader)).then_some(())
        })
    };
    wait_for_isolation();
    // A revocation that spreads would reach the others meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(5));
    wait_for_isolation();
    cluster.run_command(["key", "create", "key", "--params", "h5w8"]);
}

/// Leaves the operator's revoked files in the directory `revoked`.
fn revoke_operator(cluster: &Cluster) {
    save_operator(cluster, "revoked");
    run_shell(cluster, REPLACE);
    wait_until_refused(cluster, "revoked");
    replace_client_token(cluster);
}

/// Call it after a revocation of the operator, which ends the token of the bootstrap.
fn replace_client_token(cluster: &Cluster) {
    let path = cluster.get_client_config_path();
    let old_token = leafsign_client::ClientConfig::load(&path).unwrap().token;
    let token = run_shell(cluster, "leafsign cluster admin-token create");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replace(&old_token, token.trim())).unwrap();
}

fn count_reloads(node: &Node) -> usize {
    node.read_log().matches("reloaded the TLS files").count()
}

fn wait_for_reload(node: &Node, previous_count: usize) {
    wait_until("the node reloads", || (count_reloads(node) > previous_count).then_some(()));
}

fn run_shell(cluster: &Cluster, script: &str) -> String {
    let mut command = Command::new("bash");
    command.args(["-ec", &format!("leafsign() {{ \"$0\" \"$@\"; }}; {script}")]);
    cluster.set_environment(command.arg(cluster.binary()));
    expect_success(&mut command)
}

/// Copies the operator's current certificate and files to the directory `name`.
fn save_operator(cluster: &Cluster, name: &str) {
    run_shell(cluster, &format!("mkdir {name} && cp -Rp operator operator.toml {name}"));
}

/// Returns the error of each replica that does not answer the operator in the directory `name`.
fn list_status_errors(cluster: &Cluster, name: &str) -> Vec<String> {
    let mut command = cluster.create_command(["cluster", "status", "--json", "--operator-config"]);
    let output = command.arg(Path::new(name).join("operator.toml")).output().unwrap();
    let document: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let replicas = document["replicas"].as_array().unwrap().iter();
    replicas.filter(|row| row["status"].is_null()).map(ToString::to_string).collect()
}

fn wait_until_refused(cluster: &Cluster, name: &str) {
    wait_until("every replica refuses the certificate as revoked", || {
        let errors = list_status_errors(cluster, name);
        let refusals = errors.iter().filter(|error| error.to_lowercase().contains("revoked"));
        (refusals.count() == cluster.ledgers.len()).then_some(())
    });
}
