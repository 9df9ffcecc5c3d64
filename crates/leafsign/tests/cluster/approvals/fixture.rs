//! A cluster with a release pipeline, its approvers, and a key that needs two of them.

use std::ops::Deref;

use leafsign_testkit::cluster::{ClusterBuilder, Node, wait_until};
use serde_json::Value;

use super::provider::Provider;
use crate::signing_fixture::{Fixture, create_builder};

/// The team `boot` has a grant of the key `key`, and the people of the team `security` approve.
pub struct ReleaseCluster {
    fixture: Fixture,
    pub provider: Provider,
}

impl Deref for ReleaseCluster {
    type Target = Fixture;

    fn deref(&self) -> &Fixture {
        &self.fixture
    }
}

impl ReleaseCluster {
    /// The key requires no approvals yet.
    pub fn start() -> Self {
        Self::start_with(create_builder())
    }

    pub fn start_with(builder: ClusterBuilder<'_>) -> Self {
        let (fixture, provider) = (Fixture::start_with(builder, "h10w4"), Provider::start());
        let config = fixture.load_config();
        let fields =
            format!("endpoints = {:?}\nca_file = {:?}\n", config.endpoints, config.ca_file);
        fixture.write_file("no-token.toml", fields);
        fixture.run_shell(&format!(
            "echo a > a; echo b > b; leafsign team create boot --key key; leafsign team create security
            leafsign login-rule create ci --team boot --issuer {0} --claim repository=acme/boot
            leafsign login-rule create approvers --team security --role approver --issuer {0} --claim groups=security
            leafsign login-rule create managers --team admin --role manager --issuer {0} --claim groups=platform",
            provider.url
        ));
        Self { fixture, provider }
    }

    pub fn require_approvals(&self) {
        self.run_json("key update key --require-approvals 2 --approver-team security");
    }

    /// Returns the start of a command that logs in with `id_token`.
    pub fn format_command(id_token: &str) -> String {
        format!("LEAFSIGN_ID_TOKEN={id_token} leafsign --config no-token.toml")
    }

    /// Returns the start of a command of a CI job that builds a tag.
    pub fn format_job_command(&self) -> String {
        Self::format_command(&self.provider.issue_job_token("refs/tags/v1"))
    }

    /// Returns the start of a command of the person `name`, who is in `group`.
    pub fn format_person_command(&self, name: &str, group: &str) -> String {
        Self::format_command(&self.provider.issue_person_token(name, &["staff", group]))
    }

    /// Runs `command`, which must await an approval, and returns that approval's ID.
    #[track_caller]
    pub fn expect_pending(&self, command: &str) -> String {
        let error = self.find_error(command).unwrap_or_else(|| panic!("`{command}` succeeded"));
        assert!(error.contains("HTTP 409"), "{error}");
        error.split_once("approval ").unwrap_or_else(|| panic!("{error}")).1[..32].into()
    }

    pub fn approve(&self, id: &str, names: &[&str]) {
        for name in names {
            self.run_shell(&format!(
                "{} approval approve {id}",
                self.format_person_command(name, "security")
            ));
        }
    }

    pub fn get_approval(&self, id: &str) -> Value {
        self.run_json(&format!("approval show {id}"))
    }

    /// Copies the signers first, so that none knows an entry that the replicas' copies lack.
    pub fn copy_data(&self, label: &str) {
        // A restore keeps only the entries that a later one shows to be committed.
        let token = self.runtime.block_on(self.client.create_token("admin", None)).unwrap();
        self.runtime.block_on(self.client.revoke_token("admin", &token.id)).unwrap();
        self.cluster
            .signers
            .iter()
            .chain(&self.cluster.ledgers)
            .for_each(|node| node.copy_data(label));
    }

    /// Restores the copies named `label`, and resumes the teams.
    pub fn restore_data(&self, label: &str) {
        self.restore_data_with_options(label, "");
    }

    /// Like [`Self::restore_data`], with further `options` for `leafsign recover`.
    pub fn restore_data_with_options(&self, label: &str, options: &str) {
        self.cluster.list_nodes().for_each(Node::kill);
        self.cluster.list_nodes().for_each(|node| node.restore_data(label));
        self.cluster.list_nodes().for_each(Node::start);
        let command = &format!("leafsign recover --restored --yes {options}");
        wait_until(command, || {
            self.find_error(command).inspect(|error| eprintln!("{error}")).is_none().then_some(())
        });
        self.cluster.wait_until_ready();
        self.run_json("team resume --all");
    }
}
