//! Ends the process while other threads still run.

use std::io::Write;
use std::process::ExitCode;

/// Runs no destructor of a C library. AWS-LC's frees the state of its random generator, and a thread
/// that still uses it then aborts the process, which replaces `exit_code`.
pub fn exit_process(exit_code: ExitCode) -> ! {
    // Each command has reported its own write errors.
    let _ = std::io::stdout().flush();
    let status = (0..=u8::MAX).find(|&status| ExitCode::from(status) == exit_code);
    signal_hook::low_level::exit(status.unwrap_or(1).into())
}
