//! One node's files.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;

use leafsign_process::config::load_toml;

use super::{Process, wait_until};

/// A ledger replica or a signer. Dropping it kills its process.
pub struct Node {
    pub name: String,
    pub address: SocketAddr,
    pub metrics_address: SocketAddr,
    pub config_path: PathBuf,
    pub data_dir: PathBuf,
    pub(super) binary: PathBuf,
    hosts_path: Option<PathBuf>,
    /// Empty for the cores of the caller.
    cores: Vec<usize>,
    process: Process,
}

impl Node {
    /// Describes a stopped node of the `cluster init` output in `directory`. `name` starts with
    /// `ledger-` or `signer-`.
    pub fn new(binary: &Path, directory: &Path, name: &str, ports: [u16; 2]) -> Self {
        let [address, metrics_address] = ports.map(|port| ([127, 0, 0, 1], port).into());
        Self {
            name: name.to_owned(),
            address,
            metrics_address,
            config_path: directory.join(name).join("config.toml"),
            data_dir: directory.join("data").join(name),
            binary: binary.to_owned(),
            hosts_path: None,
            cores: Vec::new(),
            process: Process::new(name, directory.join(format!("{name}.log"))),
        }
    }

    /// Returns a signer's base URL.
    pub fn get_endpoint(&self) -> String {
        format!("https://{}", self.address)
    }

    /// Sets top-level fields of the node's configuration file.
    pub fn edit_config<const N: usize>(&self, settings: [(&str, toml::Value); N]) {
        let mut config: toml::Table = load_toml(&self.config_path).unwrap();
        config.extend(settings.map(|(field, value)| (field.to_owned(), value)));
        std::fs::write(&self.config_path, config.to_string()).unwrap();
    }

    /// Makes later processes see `hosts` as /etc/hosts, in a mount namespace of their own.
    pub fn set_hosts(&mut self, hosts: &str) {
        let path = self.hosts_path.insert(self.config_path.with_file_name("hosts"));
        std::fs::write(path, hosts).unwrap();
    }

    /// Makes later processes run only on `cores`.
    pub fn set_cores(&mut self, cores: &[usize]) {
        self.cores = cores.to_vec();
    }

    /// Starts the process, without waiting for it to be ready.
    pub fn start(&self) {
        self.spawn(&mut self.create_command());
    }

    /// Returns the command that [`Self::start`] runs.
    pub fn create_command(&self) -> Command {
        let (role, _) = self.name.split_once('-').expect("a name starts with its role");
        let mut words: Vec<OsString> = Vec::new();
        if let Some(hosts_path) = &self.hosts_path {
            let script = r#"mount --bind "$0" /etc/hosts && exec "$@""#;
            words.extend(["unshare", "--mount", "sh", "-c", script].map(OsString::from));
            words.push(hosts_path.into());
        }
        if !self.cores.is_empty() {
            let cores: Vec<_> = self.cores.iter().map(usize::to_string).collect();
            words.extend(["taskset", "--cpu-list", &cores.join(",")].map(OsString::from));
        }
        words.push(self.binary.clone().into());
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).args([role, "--config"]).arg(&self.config_path);
        command
    }

    /// The counterpart of [`Self::start`]; see [`Process::kill`].
    pub fn kill(&self) {
        self.process.kill();
    }

    /// Kills and starts the process.
    pub fn restart(&self) {
        self.kill();
        self.start();
    }

    /// Saves the data directory under `label`. A running process is frozen meanwhile, so that the
    /// copy is what a disk snapshot would hold.
    pub fn copy_data(&self, label: &str) {
        let is_running = self.is_running();
        if is_running {
            self.pause();
        }
        copy_directory(&self.data_dir, &self.get_copy_path(label));
        if is_running {
            self.resume();
        }
    }

    /// Replaces the stopped node's data directory with the copy named `label`.
    pub fn restore_data(&self, label: &str) {
        self.wipe_data();
        copy_directory(&self.get_copy_path(label), &self.data_dir);
    }

    /// Waits until the replica's checkpoint file covers every entry that it has applied so far.
    pub fn wait_for_checkpoint(&self) {
        let read_file = || std::fs::read(self.data_dir.join("checkpoint")).ok();
        // The first new checkpoint may have been encoded before this call.
        for _ in 0..2 {
            let earlier = read_file();
            wait_until("a checkpoint is saved", || (read_file() != earlier).then_some(()));
        }
    }

    /// Deletes the stopped node's data directory.
    pub fn wipe_data(&self) {
        assert!(!self.is_running(), "stop {} before replacing its data", self.name);
        if self.data_dir.exists() {
            std::fs::remove_dir_all(&self.data_dir).unwrap();
        }
    }

    /// Returns the directory that [`Self::copy_data`] fills for `label`.
    pub fn get_copy_path(&self, label: &str) -> PathBuf {
        self.data_dir.with_file_name(format!("{}@{label}", self.name))
    }
}

impl Deref for Node {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

/// Copies `source` recursively, with file modes, over anything at `target`.
pub fn copy_directory(source: &Path, target: &Path) {
    if target.exists() {
        std::fs::remove_dir_all(target).unwrap();
    }
    let status = Command::new("cp").arg("-Rp").args([source, target]).status().unwrap();
    assert!(status.success(), "cannot copy {} to {}", source.display(), target.display());
}
