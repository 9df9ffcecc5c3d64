//! Clocks, randomness, signals and process limits.

use std::io;
use std::time::{Duration, SystemTime};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::signal::unix::{SignalKind, signal};

/// They take 1 MiB of the kernel's memory.
const PREALLOCATED_DESCRIPTOR_COUNT: usize = 1 << 17;

/// The operating system's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl SystemClock {
    /// Returns the Unix time in milliseconds, or 0 before 1970.
    pub fn get_wall_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    /// Returns the time since boot. Unlike `Instant`, it includes suspension.
    pub fn get_monotonic_time(&self) -> Duration {
        #[cfg(target_os = "linux")]
        let time = clock_gettime(ClockId::Boottime);
        // On macOS, CLOCK_MONOTONIC advances during sleep.
        #[cfg(not(target_os = "linux"))]
        let time = clock_gettime(ClockId::Monotonic);
        time.try_into().expect("the time since boot is not negative")
    }
}

/// Fills `output` from the kernel. A generator in this process would repeat its output after a
/// memory snapshot is resumed.
pub fn fill_random(output: &mut [u8]) {
    getrandom::fill(output).expect("the operating system provides random bytes");
}

/// Installs handlers for SIGTERM and SIGINT at once; the result completes on the first of them.
///
/// # Panics
/// Outside a tokio runtime.
pub fn wait_for_termination() -> impl Future<Output = ()> + Send + 'static {
    let mut terminate = signal(SignalKind::terminate()).expect("SIGTERM can have a handler");
    let mut interrupt = signal(SignalKind::interrupt()).expect("SIGINT can have a handler");
    async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

/// Returns the most descriptors that this process may open.
pub fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Prepares a process that holds seeds: disables core dumps, makes new files private, and raises
/// the open file limit to its maximum.
pub fn prepare_node_process() -> io::Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // The kernel ignores RLIMIT_CORE when `core_pattern` is a pipe, but not this flag.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    prepare_descriptor_table()
}

/// Raises the open file limit to its maximum, and allocates the table for a burst of connections.
pub fn prepare_descriptor_table() -> io::Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, and refuses a limit above OPEN_MAX.
    setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum })?;
    grow_descriptor_table();
    Ok(())
}

/// Linux doubles the table on demand, and with several threads then waits tens of milliseconds for
/// RCU. That would stop the thread that accepts a burst of connections, and all its requests.
fn grow_descriptor_table() {
    let last_descriptor = get_descriptor_limit().min(PREALLOCATED_DESCRIPTOR_COUNT) - 1;
    // After a failure the table still grows on demand.
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last_descriptor as i32);
}
