//! Upgrades of the data that the real releases wrote; see `tests/golden/README.md`.

mod approvals;
mod backups;
mod contents;
mod crashes;
mod disks;
pub mod fixture;
mod stores;

/// Defines a test for each listed release, which calls `check` with its version.
macro_rules! test_releases {
    ($check:ident: $($name:ident = $release:literal),+ $(,)?) => {
        mod $check {
            $(
                #[test]
                fn $name() {
                    super::$check($release);
                }
            )+
        }
    };
    ($check:ident) => {
        crate::upgrade::test_releases!(
            $check: release_0_1 = "0.1.0", release_0_2 = "0.2.0", release_0_3 = "0.3.0", release_0_4 = "0.4.0",
            release_0_5 = "0.5.0"
        );
    };
    ($check:ident below version 4) => {
        crate::upgrade::test_releases!(
            $check: release_0_1 = "0.1.0", release_0_2 = "0.2.0", release_0_3 = "0.3.0"
        );
    };
}

pub(crate) use test_releases;
