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
