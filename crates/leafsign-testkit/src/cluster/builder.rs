//! Sets a cluster up with `cluster init` and `cluster bootstrap`, as a user would.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use leafsign_client::ClientConfig;
use leafsign_process::config::load_toml;
use leafsign_store::StoreUrl;
use leafsign_transport::authority::{Authority, CertifiedPem};
use leafsign_transport::{Role, TlsFiles};

use super::{Cluster, Node, PortBlock, STORE_DIRECTORY};

/// Ports that a test can give to nodes that it adds.
const SPARE_PORT_COUNT: u16 = 8;
const VALIDITY: Duration = Duration::from_secs(365 * 86_400);

type AddressMap<'a> = Box<dyn FnMut(&str, usize, SocketAddr) -> SocketAddr + 'a>;

/// Describes a [`Cluster`]: by default 3 replicas and 2 signers.
pub struct ClusterBuilder<'a> {
    binary: PathBuf,
    ledger_count: usize,
    signer_count: usize,
    region_count: usize,
    ledger_toml: String,
    signer_toml: String,
    reservation_stores: Option<Vec<String>>,
    address_map: Option<AddressMap<'a>>,
}

impl<'a> ClusterBuilder<'a> {
    /// `binary` is the path of `leafsign`.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: std::path::absolute(binary.into()).unwrap(),
            ledger_count: 3,
            signer_count: 2,
            region_count: 1,
            ledger_toml: String::new(),
            signer_toml: String::new(),
            reservation_stores: None,
            address_map: None,
        }
    }

    pub fn ledger_count(self, ledger_count: usize) -> Self {
        Self { ledger_count, ..self }
    }

    pub fn signer_count(self, signer_count: usize) -> Self {
        Self { signer_count, ..self }
    }

    /// Gives each region the same count of consecutive slots. All signers are in the first.
    pub fn region_count(self, region_count: usize) -> Self {
        Self { region_count, ..self }
    }

    /// Adds lines such as `timing.max_pause_ms = 2000` to every replica's configuration.
    pub fn ledger_toml(self, lines: &str) -> Self {
        Self { ledger_toml: format!("{}{lines}\n", self.ledger_toml), ..self }
    }

    /// Adds lines such as `threads = 2` to every signer's configuration.
    pub fn signer_toml(self, lines: &str) -> Self {
        Self { signer_toml: format!("{}{lines}\n", self.signer_toml), ..self }
    }

    /// Replaces the default, [`Cluster::get_store_directory`]. An empty list leaves the field out
    /// of the spec, as a binary from before reservation stores requires.
    pub fn reservation_stores(self, urls: Vec<String>) -> Self {
        Self { reservation_stores: Some(urls), ..self }
    }

    /// Makes each node dial each other replica at `map(node_name, slot, real_address)`.
    pub fn map_address(self, map: impl FnMut(&str, usize, SocketAddr) -> SocketAddr + 'a) -> Self {
        Self { address_map: Some(Box::new(map)), ..self }
    }

    /// Returns a bootstrapped cluster whose nodes are all ready.
    pub fn start(self) -> Cluster {
        let mut cluster = self.create_files();
        cluster.bootstrap();
        cluster
    }

    /// Returns a cluster that has its files, but no process and no history.
    pub fn create_files(self) -> Cluster {
        let directory = tempfile::Builder::new().prefix("leafsign-test-").tempdir().unwrap();
        let node_count = (self.ledger_count + self.signer_count) as u16;
        let port_block = PortBlock::reserve(2 * node_count + SPARE_PORT_COUNT);
        let mut ports = port_block.ports.clone();
        let mut create_nodes = |role: &str, count: usize| -> Vec<Node> {
            let create_node = |index| {
                let ports = [ports.next().unwrap(), ports.next().unwrap()];
                Node::new(&self.binary, directory.path(), &format!("{role}-{index}"), ports)
            };
            (0..count).map(create_node).collect()
        };
        let default_store = StoreUrl::from_directory(&directory.path().join(STORE_DIRECTORY));
        let default_stores = vec![default_store.unwrap().to_string()];
        let cluster = Cluster {
            reservation_stores: self.reservation_stores.unwrap_or(default_stores),
            signers: create_nodes("signer", self.signer_count),
            ledgers: create_nodes("ledger", self.ledger_count),
            region_count: self.region_count,
            spare_ports: ports,
            settings: format!("[ledger]\n{}[signer]\n{}", self.ledger_toml, self.signer_toml),
            admin_token: String::new(),
            binary: self.binary,
            directory,
            _port_block: port_block,
        };
        cluster.write_spec();
        cluster.run_command(["cluster", "init", "spec.toml", "--output-directory", "."]);
        if let Some(map) = self.address_map {
            redirect_links(&cluster, map);
        }
        cluster
    }
}

impl Cluster {
    /// Starts the nodes of [`ClusterBuilder::create_files`], and waits until all are ready.
    pub fn bootstrap(&mut self) {
        self.list_nodes().for_each(Node::start);
        self.set_admin_token(self.run_operator_command(["cluster", "bootstrap"]).trim());
        self.wait_until_ready();
    }

    /// Gives the files of [`ClusterBuilder::create_files`] the key-encryption key and the admin
    /// token of `original`, so that they can run a restore of its backup.
    pub fn copy_secrets(&mut self, original: &Cluster) {
        let get_key_path = |node: &Node| node.config_path.with_file_name("key-encryption.key");
        for node in &self.ledgers {
            std::fs::copy(get_key_path(original.get_ledger(0)), get_key_path(node)).unwrap();
        }
        self.set_admin_token(original.admin_token());
    }

    fn set_admin_token(&mut self, token: &str) {
        self.admin_token = token.into();
        let mut config: ClientConfig = load_toml(&self.get_client_config_path()).unwrap();
        config.token = token.into();
        std::fs::write(self.get_client_config_path(), toml::to_string(&config).unwrap()).unwrap();
    }

    /// Reissues the certificate of `signer`, so that its clients may also reach it at `addresses`.
    pub fn add_signer_addresses(&self, signer: &Node, addresses: &[SocketAddr]) {
        let read_file = |name| std::fs::read_to_string(self.directory().join(name)).unwrap();
        let pem = CertifiedPem {
            certificate: read_file("ca.pem"),
            key: read_file("authority/ca.key").into(),
        };
        let hosts =
            addresses.iter().chain([&signer.address]).map(|address| address.ip().to_string());
        let pem = Authority::from_pem(&pem)
            .unwrap()
            .issue_certificate(Role::Signer, &signer.name, &hosts.collect::<Vec<_>>(), VALIDITY)
            .unwrap();
        let config: toml::Table = load_toml(&signer.config_path).unwrap();
        let mut files: TlsFiles = config["tls"].clone().try_into().unwrap();
        files.resolve_paths(&signer.config_path);
        std::fs::write(files.certificate_file, &pem.certificate).unwrap();
        std::fs::write(files.key_file, &pem.key).unwrap();
    }
}

fn redirect_links(cluster: &Cluster, mut map: AddressMap<'_>) {
    for node in cluster.list_nodes() {
        let get_address = |(slot, ledger): (usize, &Node)| match ledger.name == node.name {
            true => ledger.address.to_string(),
            false => map(&node.name, slot, ledger.address).to_string(),
        };
        let addresses: Vec<_> = cluster.ledgers.iter().enumerate().map(get_address).collect();
        node.edit_config([("ledgers", addresses.into())]);
    }
}
