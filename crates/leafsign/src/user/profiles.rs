//! Key parameters that device verifiers accept.

use leafsign_protocol::http::{CreateKeyBody, DEFAULT_PARAMS};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum DeviceProfile {
    /// HSS with equal levels and SHA-256; h15w8/h15w8 by default
    Wolfboot,
    /// One tree, h15w4 with SHA-256/192
    Caliptra,
    /// One tree, h10w8 with SHA-256
    Mbedtls,
}

impl DeviceProfile {
    /// Fills in the `params` and `hash` that `body` lacks, and checks those that it has.
    pub fn apply_to(self, body: &mut CreateKeyBody) -> Result<(), String> {
        let (device, default_params, expected_hash) = match self {
            Self::Wolfboot => ("wolfBoot", DEFAULT_PARAMS, "sha256"),
            Self::Caliptra => ("Caliptra", "h15w4", "sha256-192"),
            Self::Mbedtls => ("Mbed TLS", "h10w8", "sha256"),
        };
        let hash = body.hash.get_or_insert_with(|| expected_hash.into());
        if !hash.eq_ignore_ascii_case(expected_hash) {
            return Err(format!("--hash is {hash:?}, but {device} accepts only {expected_hash}"));
        }
        let params = body.params.get_or_insert_with(|| default_params.into()).to_ascii_lowercase();
        let (is_accepted, expected_params) = match self {
            Self::Wolfboot => (
                is_wolfboot_params(&params),
                "one or two equal levels of h5 to h20 with w2, w4 or w8",
            ),
            Self::Caliptra | Self::Mbedtls => (params == default_params, default_params),
        };
        if !is_accepted {
            return Err(format!(
                "--params is {params:?}, but {device} accepts only {expected_params}"
            ));
        }
        Ok(())
    }

    /// Returns the commands that produce the device's public key and signatures.
    pub fn format_next_steps(self, key: &str) -> String {
        let (format, sign_arguments) = match self {
            Self::Wolfboot => ("raw", "IMAGE_DIGEST"),
            Self::Caliptra => ("lms", "--format lms --prehash sha384 MANIFEST_HEADER"),
            Self::Mbedtls => ("lms", "--format lms FILE"),
        };
        format!(
            "Next:\n  leafsign key public {key} --format {format} --output {key}.pub\n  \
             leafsign sign --key {key} {sign_arguments}"
        )
    }
}

fn is_wolfboot_params(params: &str) -> bool {
    let (top, lower) = params.split_once('/').unwrap_or((params, params));
    top == lower
        && matches!(top.split_once('w'), Some(("h5" | "h10" | "h15" | "h20", "2" | "4" | "8")))
}
