//! Objects in a directory, shared by the processes of one machine.
//!
//! Writers take no lock, since a paused holder would stop every other process.

mod file_object;
mod log_file;
mod swap_file;

pub(crate) use self::log_file::LogFile;
pub(crate) use self::swap_file::SwapFile;
