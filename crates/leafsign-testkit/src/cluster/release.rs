//! The real binaries of the previous releases, which `.ci/run` builds.
//!
//! A test that needs one is ignored by default, and has `previous_release` in its path, by which
//! `scripts/test` selects it.

use std::path::PathBuf;

/// Returns the binary of release 0.4.0, the oldest one that upgrades by a rolling restart.
pub fn get_previous_binary() -> PathBuf {
    get_binary("LEAFSIGN_PREVIOUS_BINARY", "0.4.0")
}

pub fn get_release_0_5_binary() -> PathBuf {
    get_binary("LEAFSIGN_RELEASE_0_5_BINARY", "0.5.0")
}

fn get_binary(variable: &str, release: &str) -> PathBuf {
    let path = std::env::var_os(variable);
    path.unwrap_or_else(|| {
        panic!("{variable} must name the binary of release {release}, as in .ci/run")
    })
    .into()
}
