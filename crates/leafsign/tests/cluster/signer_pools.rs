//! Many instances that start from one signer's files, behind one host name.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use leafsign_client::{Client, ClientConfig};
use leafsign_testkit::cluster::{Node, wait_until};
use serde_json::Value;

use crate::operations::read_metric;
use crate::signer_instances::assert_stays_sealed;
use crate::signing_fixture::{Fixture, collect_distinct_leaves, create_builder};

const HOST_NAME: &str = "pool.invalid";
const POOL_NAME: &str = "signer-pool";

/// A cluster with `signer-0`, and a pool that a rerun of `cluster init` has added.
struct Pool {
    fixture: Fixture,
    /// Never started; it has the pool's files and ports.
    template: Node,
}

impl Pool {
    fn start() -> Self {
        let builder = create_builder().signer_count(1);
        let mut fixture = Fixture::start_with(builder, "h10w4/h10w4");
        let template = fixture.cluster.create_node(POOL_NAME);
        let pool = Self { fixture, template };
        let port = pool.template.address.port();
        let entry = format!(r#"{{ host = "{HOST_NAME}:{port}", name = "{POOL_NAME}" }},"#);
        pool.run_shell(&format!(
            "sed '/^signers = /a {entry}' spec.toml > pool.toml
            leafsign cluster init pool.toml --output-directory ."
        ));
        pool
    }

    /// Runs `script` in the output directory of `cluster init`.
    fn run_shell(&self, script: &str) -> String {
        self.fixture.run_shell(&format!("cd {:?}; {script}", self.fixture.cluster.directory()))
    }

    /// The instances differ only in their IP address, and share the `data_dir`.
    fn start_instance(&self, number: u8) -> Node {
        let (cluster, ip) = (&self.fixture.cluster, Ipv4Addr::new(127, 0, 1, number));
        let name = format!("{POOL_NAME}-{number}");
        let mut node = Node::new(cluster.binary(), cluster.directory(), &name, [0; 2]);
        node.config_path.clone_from(&self.template.config_path);
        node.address = (ip, self.template.address.port()).into();
        node.metrics_address = (ip, self.template.metrics_address.port()).into();
        let mut command = node.create_command();
        command.args(["--listen", &node.address.to_string()]);
        node.spawn(command.args(["--metrics-listen", &node.metrics_address.to_string()]));
        wait_until("the instance listens", || {
            node.read_log().contains("signer started").then_some(())
        });
        node
    }

    fn create_config(&self) -> ClientConfig {
        let endpoints = vec![format!("https://{HOST_NAME}:{}", self.template.address.port())];
        ClientConfig { endpoints, regions: [].into(), ..self.fixture.load_config() }
    }

    /// Waits until the pool's rows in the status are exactly `instances`, each with a session.
    #[track_caller]
    fn wait_for_rows(&self, instances: &[Node]) {
        let expected = instances.iter().map(|node| (node.address.to_string().into(), true.into()));
        let expected: Vec<(Value, Value)> = expected.collect();
        wait_until(&format!("the pool's rows are {expected:?}"), || {
            let status = self.fixture.cluster.get_cluster_status();
            let rows = status["signers"].as_array()?.iter().filter(|row| row["name"] == POOL_NAME);
            let rows = rows.map(|row| (row["address"].clone(), row["has_session"].clone()));
            (status["state"] == "ready" && Vec::from_iter(rows) == expected).then_some(())
        });
    }
}

fn count_signatures(instance: &Node) -> f64 {
    read_metric(instance, "leafsign_signer_signatures_total").unwrap_or_default()
}

#[test]
fn pool_grows_and_shrinks_under_one_client_without_a_failed_request() {
    let pool = Pool::start();
    let listed_addresses = Arc::new(Mutex::new(Vec::<SocketAddr>::new()));
    let publish_instances = |instances: &[Node]| {
        *listed_addresses.lock().unwrap() = instances.iter().map(|node| node.address).collect();
    };
    let wait_for_signatures = |instances: &[Node]| {
        for instance in instances {
            wait_until("the instance signs", || (count_signatures(instance) >= 20.0).then_some(()));
        }
    };
    let mut instances = Vec::from_iter((1..=2).map(|number| pool.start_instance(number)));
    pool.wait_for_rows(&instances);
    publish_instances(&instances);

    let addresses = listed_addresses.clone();
    let look_up = Arc::new(move |_: &str| Ok(addresses.lock().unwrap().clone()));
    let client = Client::with_lookup(pool.create_config(), look_up).unwrap();
    let is_stopped = Arc::new(AtomicBool::new(false));
    let stop_flag = is_stopped.clone();
    let load = pool.fixture.runtime.spawn(async move {
        let mut signatures = Vec::new();
        while !stop_flag.load(Ordering::Relaxed) {
            let ids = Vec::from_iter((signatures.len()..).take(12).map(|it| it.to_string()));
            let calls = ids.iter().map(|id| client.sign("key", Some(id), id.as_bytes()));
            signatures.extend(join_all(calls).await.into_iter().map(Result::unwrap));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        signatures
    });
    wait_for_signatures(&instances);

    instances.extend((3..=5).map(|number| pool.start_instance(number)));
    publish_instances(&instances);
    pool.wait_for_rows(&instances);
    wait_for_signatures(&instances);
    let data_dir = &pool.template.data_dir;
    wait_until("each instance has saved its own mark", || {
        let names = ["", "instance-1", "instance-2", "instance-3", "instance-4"];
        names.iter().all(|name| data_dir.join(name).join("signer.state").exists()).then_some(())
    });

    // The name still lists the instances that stop.
    assert!(instances.remove(0).terminate().success());
    instances.remove(0).kill();
    pool.wait_for_rows(&instances);
    let last_instance = [pool.start_instance(6)];
    publish_instances(&last_instance);
    wait_for_signatures(&last_instance);
    instances.iter().for_each(|instance| assert!(instance.terminate().success()));
    pool.wait_for_rows(&last_instance);

    is_stopped.store(true, Ordering::Relaxed);
    let signatures = pool.fixture.runtime.block_on(load).expect("every request succeeds");
    collect_distinct_leaves(&pool.fixture.get_public_key("key"), &signatures);
    let status = pool.fixture.get_status();
    assert_eq!((status.spent, status.skipped), (signatures.len() as u64, 0));
    assert!(!data_dir.join("instance-5").exists());
}

#[test]
fn sign_batch_uses_every_address_of_a_name() {
    let pool = Pool::start();
    let instances = [1, 2, 3].map(|number| pool.start_instance(number));
    pool.wait_for_rows(&instances);
    let fixture = &pool.fixture;
    let format_entry = |node: &Node| format!("{} {HOST_NAME}\n", node.address.ip());
    fixture.write_file("hosts", String::from_iter(instances.iter().map(format_entry)));
    fixture.write_file("client.toml", toml::to_string(&pool.create_config()).unwrap());
    fixture.write_file(
        "input",
        String::from_iter((0..3000).map(|it| format!("{{\"text\":\"{it}\"}}\n"))),
    );
    // The first window of each address holds 500 lines, which are sent before any is answered.
    fixture.run_shell(
        "unshare --map-root-user --mount bash -ec 'mount --bind hosts /etc/hosts
        leafsign --config client.toml sign-batch --key key input --output output'",
    );
    let counts = instances.each_ref().map(count_signatures);
    println!("signatures by instance: {counts:?}");
    assert!(counts.iter().all(|count| *count > 0.0), "{counts:?}");
}

#[test]
fn pool_is_renewed_and_revoked_as_one_signer() {
    let pool = Pool::start();
    let mut instances = vec![pool.start_instance(1)];
    pool.wait_for_rows(&instances);
    let read_expiry =
        |node: &Node| read_metric(node, "leafsign_certificate_expiry_timestamp_seconds");
    let first_expiry = read_expiry(&instances[0]).unwrap();
    pool.run_shell(
        "sed -i '1i certificate_days = 400' pool.toml
        leafsign cluster init pool.toml --output-directory . --renew",
    );
    instances.push(pool.start_instance(2));
    pool.wait_for_rows(&instances);
    wait_until("every instance has the new certificate", || {
        instances.iter().all(|node| read_expiry(node) > Some(first_expiry)).then_some(())
    });

    let report = pool.run_shell("leafsign cluster init spec.toml --output-directory .");
    assert!(report.contains("revoked the earlier certificates of signer-pool"), "{report}");
    pool.wait_for_rows(&[]);
    // Its files and its empty directory know of no revocation.
    let late_instance = pool.start_instance(3);
    wait_until("the replicas refuse a new instance", || {
        late_instance.read_log().to_lowercase().contains("revoked").then_some(())
    });
    pool.wait_for_rows(&[]);
    pool.fixture.sign_on(0, "other-signer").unwrap();
}

/// An autoscaler starts instances at any time, and one without a past knows nothing of a rollback.
#[test]
fn new_instances_do_not_unseal_a_ledger_that_has_restarted() {
    let pool = Pool::start();
    let cluster = &pool.fixture.cluster;
    cluster.list_nodes().for_each(Node::kill);
    let _instances = [1, 2].map(|number| pool.start_instance(number));
    cluster.ledgers.iter().for_each(Node::start);
    wait_until("the sealed ledger hears both instances", || {
        let status = cluster.get_cluster_status();
        assert!(status["state"] == "sealed" || status["state"] == "unavailable", "{status}");
        let rows = status["signers"].as_array()?.iter().filter(|row| row["is_connected"] == true);
        (status["state"] == "sealed" && rows.count() == 2).then_some(())
    });
    assert_stays_sealed(cluster);
}
