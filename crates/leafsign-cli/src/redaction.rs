//! Keeps secrets from the command line out of error messages.

use std::path::Path;

use leafsign_protocol::{MIN_SECRET_DIGIT_COUNT, TOKEN_PREFIX};

/// Removes from `text` each token or secret that is on the command line. Other tokens stay: the error
/// of a restore can hold the only copy of the new admin token.
///
/// A secret without [`TOKEN_PREFIX`] has the format of a digest, so its first digits stay. All of them
/// stay if they are part of an argument that is an existing path.
pub fn redact_token_arguments(mut text: String) -> String {
    const KEPT_DIGIT_COUNT: usize = 8;
    let arguments = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let runs = arguments.iter().flat_map(|it| it.split(|it: char| !it.is_ascii_hexdigit()));
    for digits in runs.filter(|digits| digits.len() >= MIN_SECRET_DIGIT_COUNT) {
        if !text.contains(digits) {
            continue;
        }
        let token = format!("{TOKEN_PREFIX}{digits}");
        if arguments.iter().any(|argument| argument.contains(&token)) {
            text = text.replace(digits, "[redacted]");
        } else if !arguments.iter().any(|it| it.contains(digits) && Path::new(it).exists()) {
            text = text.replace(digits, &format!("{}[redacted]", &digits[..KEPT_DIGIT_COUNT]));
        }
    }
    text
}
