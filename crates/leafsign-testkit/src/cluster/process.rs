//! A child process with a log file.

use std::fs::OpenOptions;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::{POLL_INTERVAL, WAIT_TIMEOUT, wait_until};

/// Runs one command at a time. Dropping it ends the process and, during a panic, prints its log.
pub struct Process {
    name: String,
    log_path: PathBuf,
    child: Mutex<Option<Child>>,
    has_graceful_drop: bool,
}

impl Process {
    pub fn new(name: &str, log_path: PathBuf) -> Self {
        Self { name: name.to_owned(), log_path, child: Mutex::default(), has_graceful_drop: false }
    }

    /// Makes a drop send SIGTERM first, so that the process can stop children of its own.
    pub fn with_graceful_drop(mut self) -> Self {
        self.has_graceful_drop = true;
        self
    }

    /// Starts `command`, and appends its output to the log.
    pub fn spawn(&self, command: &mut Command) {
        assert!(!self.is_running(), "{} is already running", self.name);
        let log = OpenOptions::new().create(true).append(true).open(&self.log_path).unwrap();
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        *self.child.lock() = Some(command.spawn().expect("the command starts"));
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

    /// Freezes the process with SIGSTOP, and waits until all of its threads have stopped.
    pub fn pause(&self) {
        let pid = self.send_signal(Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(pid), options).expect("a child can be waited for");
    }

    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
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

    /// Returns the running process's resident memory in bytes.
    pub fn read_rss_len(&self) -> Result<u64> {
        Ok(self.read_stat_field(24)? * rustix::param::page_size() as u64)
    }

    /// Returns the running process's user and system time.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        let tick_count = self.read_stat_field(14)? + self.read_stat_field(15)?;
        Ok(Duration::from_millis(tick_count * 1000 / rustix::param::clock_ticks_per_second()))
    }

    /// `number` is that of proc_pid_stat(5), and at least 3.
    fn read_stat_field(&self, number: usize) -> Result<u64> {
        let pid = self.get_pid().with_context(|| format!("{} has stopped", self.name))?;
        let text = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let field = text.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(number - 3));
        Ok(field.with_context(|| format!("/proc/{pid}/stat has no field {number}"))?.parse()?)
    }

    /// Returns the output of all its processes so far.
    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.log_path).unwrap_or_default()).into_owned()
    }

    fn send_signal(&self, signal: Signal) -> Pid {
        // The lock keeps the process from being reaped, so its ID cannot name another.
        let mut child = self.child.lock();
        let pid = get_running_pid(&mut child).and_then(|pid| Pid::from_raw(pid as i32));
        let pid = pid.unwrap_or_else(|| panic!("{} is not running", self.name));
        kill_process(pid, signal).unwrap();
        pid
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.has_graceful_drop && self.is_running() {
            self.send_signal(Signal::TERM);
            let start_time = Instant::now();
            while self.is_running() && start_time.elapsed() < WAIT_TIMEOUT {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        self.kill();
        if std::thread::panicking() {
            let log = self.read_log();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(40)..].join("\n");
            eprintln!("--- end of the log of {} ---\n{tail}", self.name);
        }
    }
}

/// An abort runs no destructor, so the nodes would outlive this process. Their directory stays.
pub fn kill_children_on_panic() {
    if !cfg!(panic = "abort") {
        return;
    }
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let children =
                std::fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            for pid in
                children.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?))
            {
                let _ = kill_process(pid, Signal::KILL);
            }
        }
    }));
}

fn get_running_pid(child: &mut Option<Child>) -> Option<u32> {
    let child = child.as_mut()?;
    child.try_wait().unwrap().is_none().then(|| child.id())
}
