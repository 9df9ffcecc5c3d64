//! The node processes of a local cluster.

use std::fs::OpenOptions;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use leafsign_transport::Role;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::layout::Layout;
use crate::deployment::{Node, get_config_path};
use crate::files::{PUBLIC_MODE, replace_file};

/// Time that each role gets to stop after SIGTERM, before SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Processes {
    signers: Group,
    ledgers: Group,
}

/// The processes of one role, each owned by the task that reaps it.
#[derive(Default)]
struct Group {
    tasks: JoinSet<()>,
    is_stopping: watch::Sender<bool>,
}

/// One element of nodes.json.
#[derive(Serialize)]
struct NodeRecord {
    name: String,
    role: &'static str,
    pid: u32,
    data_dir: PathBuf,
    command: [PathBuf; 4],
    endpoint: Option<String>,
}

impl Processes {
    /// Starts every node and writes nodes.json. After an error, call [`Self::stop_nodes`] too.
    pub fn start_nodes(&mut self, layout: &Layout) -> anyhow::Result<()> {
        std::fs::create_dir_all(layout.directory.join("logs"))?;
        let mut records = Vec::new();
        for node in layout.spec.list_nodes() {
            let record = self.start_node(layout, node);
            records.push(record.with_context(|| format!("cannot start {}", node.name))?);
        }
        let contents = serde_json::to_string_pretty(&records)? + "\n";
        replace_file(&layout.directory.join("nodes.json"), &contents, PUBLIC_MODE)
    }

    /// Signers stop first, so that they can close their sessions.
    pub async fn stop_nodes(self) {
        for group in [self.signers, self.ledgers] {
            group.is_stopping.send_replace(true);
            group.tasks.join_all().await;
        }
    }

    fn start_node(&mut self, layout: &Layout, node: &Node) -> anyhow::Result<NodeRecord> {
        let (role, group, endpoint) = match node.role {
            Role::Signer => ("signer", &mut self.signers, Some(node.get_endpoint())),
            _ => ("ledger", &mut self.ledgers, None),
        };
        let config_path = get_config_path(&layout.directory, node);
        let command = [std::env::current_exe()?, role.into(), "--config".into(), config_path];
        let log_path = layout.directory.join("logs").join(format!("{}.log", node.name));
        let log = OpenOptions::new().create(true).append(true).open(&log_path)?;
        let child = Command::new(&command[0])
            .args(&command[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()?;
        let pid = child.id().expect("a child has an ID until it is reaped");
        let is_stopping = group.is_stopping.subscribe();
        group.tasks.spawn(supervise_child(child, node.name.clone(), log_path, is_stopping));
        let data_dir = layout.get_data_dir(&node.name);
        Ok(NodeRecord { name: node.name.clone(), role, pid, data_dir, command, endpoint })
    }
}

async fn supervise_child(
    mut child: Child,
    name: String,
    log_path: PathBuf,
    mut is_stopping: watch::Receiver<bool>,
) {
    tokio::select! {
        Ok(status) = child.wait() => {
            if !status.success() {
                eprintln!("{name} exited ({status}); see {}", log_path.display());
            }
            return;
        }
        _ = is_stopping.changed() => {}
    }
    // The child is not reaped yet, so its ID cannot name another process.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    if tokio::time::timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        let _ = child.kill().await;
    }
}
