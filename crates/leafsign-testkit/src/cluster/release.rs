//! The real binary of the previous release, which `.ci/run` builds.

use std::path::PathBuf;

/// Returns the binary of release 0.4.0. A test that calls it is ignored by default, and has
/// `previous_release` in its path, by which `scripts/test` selects it.
pub fn get_previous_binary() -> PathBuf {
    let path = std::env::var_os("LEAFSIGN_PREVIOUS_BINARY");
    path.expect("LEAFSIGN_PREVIOUS_BINARY must name the binary of release 0.4.0, as in .ci/run")
        .into()
}
