//! The real binaries of earlier releases, which `scripts/test` builds.

use std::path::PathBuf;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Release {
    V0_2,
    V0_3,
}

impl Release {
    pub fn get_binary(self) -> PathBuf {
        let variable = match self {
            Self::V0_2 => "LEAFSIGN_PREVIOUS_BINARY",
            Self::V0_3 => "LEAFSIGN_0_3_BINARY",
        };
        let path = std::env::var_os(variable);
        path.unwrap_or_else(|| panic!("{variable} must name {self:?}'s binary, as in scripts/test"))
            .into()
    }
}

/// Returns the binary of release 0.4.0. A test that calls it is ignored by default, and has
/// `previous_release` in its path, by which `scripts/test` selects it.
pub fn get_previous_binary() -> PathBuf {
    let path = std::env::var_os("LEAFSIGN_PREVIOUS_BINARY");
    path.expect("LEAFSIGN_PREVIOUS_BINARY must name the binary of release 0.4.0, as in .ci/run")
        .into()
}
