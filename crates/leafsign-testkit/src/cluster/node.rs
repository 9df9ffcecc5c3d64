//! One node's process and data directory.

use std::fs::OpenOptions;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::wait_until;

/// A ledger replica or a signer. Dropping it kills its process.
pub struct Node {
    pub name: String,
    pub address: SocketAddr,
    pub metrics_address: SocketAddr,
    pub config_path: PathBuf,
    pub data_dir: PathBuf,
    binary: PathBuf,
    log_path: PathBuf,
    child: Mutex<Option<Child>>,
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
            log_path: directory.join(format!("{name}.log")),
            child: Mutex::default(),
        }
    }

    /// Returns a signer's base URL.
    pub fn endpoint(&self) -> String {
        format!("https://{}", self.address)
    }

    /// Starts the process, without waiting for it to be ready.
    pub fn start(&self) {
        assert!(!self.is_running(), "{} is already running", self.name);
        let log = OpenOptions::new().create(true).append(true).open(&self.log_path).unwrap();
        let (role, _) = self.name.split_once('-').expect("a name starts with its role");
        let mut command = Command::new(&self.binary);
        command.args([role, "--config"]).arg(&self.config_path);
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        *self.child.lock() = Some(command.spawn().expect("the binary starts"));
    }

    /// Sends SIGKILL, if the process runs, and waits for it to end.
    pub fn kill(&self) {
        if let Some(mut child) = self.child.lock().take() {
            child.kill().and_then(|()| child.wait()).expect("a child can be killed");
        }
    }

    /// Sends SIGTERM, and waits for the process to end.
    pub fn terminate(&self) -> ExitStatus {
        self.send_signal(Signal::TERM);
        self.wait_for_exit()
    }

    /// Freezes the process with SIGSTOP.
    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
    }

    /// Kills and starts the process.
    pub fn restart(&self) {
        self.kill();
        self.start();
    }

    pub fn wait_for_exit(&self) -> ExitStatus {
        wait_until(&format!("{} exits", self.name), || self.get_exit_status())
    }

    /// Returns how the process ended, unless it runs or [`Self::kill`] ended it.
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().as_mut()?.try_wait().unwrap()
    }

    pub fn is_running(&self) -> bool {
        self.get_pid().is_some()
    }

    pub fn get_pid(&self) -> Option<u32> {
        get_running_pid(&mut self.child.lock())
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

    /// Deletes the stopped node's data directory.
    pub fn wipe_data(&self) {
        assert!(!self.is_running(), "stop {} before replacing its data", self.name);
        if self.data_dir.exists() {
            std::fs::remove_dir_all(&self.data_dir).unwrap();
        }
    }

    /// Returns the output of all its processes so far.
    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.log_path).unwrap_or_default()).into_owned()
    }

    /// Returns the directory that [`Self::copy_data`] fills for `label`.
    pub fn get_copy_path(&self, label: &str) -> PathBuf {
        self.data_dir.with_file_name(format!("{}@{label}", self.name))
    }

    fn send_signal(&self, signal: Signal) {
        // The lock keeps the process from being reaped, so its ID cannot name another.
        let mut child = self.child.lock();
        let pid = get_running_pid(&mut child).and_then(|pid| Pid::from_raw(pid as i32));
        kill_process(pid.unwrap_or_else(|| panic!("{} is not running", self.name)), signal)
            .unwrap();
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let log = self.read_log();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(40)..].join("\n");
            eprintln!("--- end of the log of {} ---\n{tail}", self.name);
        }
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

fn get_running_pid(child: &mut Option<Child>) -> Option<u32> {
    let child = child.as_mut()?;
    child.try_wait().unwrap().is_none().then(|| child.id())
}
