//! Kernels for x86-64.

/// Defines inlined trait methods whose bodies are register-only intrinsics.
macro_rules! define_vector_methods {
    ($(fn $name:ident($this:ident $(, $argument:ident: $type:ty)*) -> $output:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name($this $(, $argument: $type)*) -> $output {
            // SAFETY: the first value of a vector type is made in a function that enables the
            // type's CPU features, and all others are made from it. The body uses no pointer.
            unsafe { $body }
        }
    )*};
}

/// One stage of a transposition: replaces rows `i` and `i + distance`, for each `i` without that
/// bit, by two shuffles of them.
macro_rules! shuffle_pairs {
    ($rows:ident, $distance:literal, $first:expr, $second:expr) => {
        for pair in 0..$rows.len() / 2 {
            let index = pair + (pair & !($distance - 1));
            let (left, right) = ($rows[index].0, $rows[index + $distance].0);
            $rows[index].0 = $first(left, right);
            $rows[index + $distance].0 = $second(left, right);
        }
    };
}

mod avx2;
mod avx512;
mod sha256;
mod sha_ni;

use std::is_x86_feature_detected;

use super::{Kernel, portable};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(in crate::backend) enum Extension {
    Avx512,
    ShaNi,
    Avx2,
}

impl Extension {
    pub(super) fn is_supported(self) -> bool {
        match self {
            Self::Avx512 => {
                is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
            }
            Self::ShaNi => is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3"),
            Self::Avx2 => is_x86_feature_detected!("avx2"),
        }
    }

    pub(super) fn as_str(self) -> &'static str {
        match self {
            Self::Avx512 => "avx512",
            Self::ShaNi => "sha-ni",
            Self::Avx2 => "avx2",
        }
    }

    /// Returns the kernels for `N`-byte values, narrowest first. `self` must be supported.
    pub(super) fn list_kernels<const N: usize>(self, is_shake: bool) -> &'static [Kernel] {
        macro_rules! list {
            ($($kernel:expr),*) => { const { &[$($kernel),*] } };
        }
        match (self, is_shake) {
            (Self::Avx512, false) if Self::ShaNi.is_supported() => list![
                sha_ni::make_kernel::<1, N>(),
                sha_ni::make_kernel::<2, N>(),
                sha_ni::make_kernel::<4, N>(),
                avx512::make_sha256_kernel::<N>(),
                avx512::make_interleaved_sha256_kernel::<N>()
            ],
            (Self::Avx512, false) => {
                list![
                    avx512::make_sha256_kernel::<N>(),
                    avx512::make_interleaved_sha256_kernel::<N>()
                ]
            }
            (Self::ShaNi, false) => list![
                sha_ni::make_kernel::<1, N>(),
                sha_ni::make_kernel::<2, N>(),
                sha_ni::make_kernel::<4, N>()
            ],
            (Self::Avx2, false) => {
                list![portable::make_sha256_kernel::<N>(), avx2::make_sha256_kernel::<N>()]
            }
            (Self::Avx512, true) => list![avx512::make_shake_kernel::<N>()],
            (_, true) if Self::Avx2.is_supported() => {
                list![portable::make_shake_kernel::<N>(), avx2::make_shake_kernel::<N>()]
            }
            (_, true) => list![portable::make_shake_kernel::<N>()],
        }
    }
}
