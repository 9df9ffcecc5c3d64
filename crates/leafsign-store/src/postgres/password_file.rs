//! libpq's password file, whose lines are `HOST:PORT:DATABASE:USER:PASSWORD`.
//!
//! `tokio-postgres` does not read it.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Returns the password of the first line that matches `key`: host, port, database and user.
pub(super) fn find_password(path: &Path, key: [&str; 4]) -> io::Result<Vec<u8>> {
    if path.metadata()?.permissions().mode() & 0o077 != 0 {
        return Err(io::Error::other("its group or others have access; set its mode to 0600"));
    }
    // libpq assumes no encoding, so a password or a comment need not be UTF-8.
    let bytes = std::fs::read(path)?;
    let password = bytes.split(|byte| *byte == b'\n').find_map(|line| match_line(line, key));
    password.ok_or_else(|| io::Error::other(format!("no line matches {}", key.join(":"))))
}

fn match_line(mut line: &[u8], key: [&str; 4]) -> Option<Vec<u8>> {
    while let Some(rest) = line.strip_suffix(b"\r") {
        line = rest;
    }
    for expected in key {
        line = match line.strip_prefix(b"*:") {
            Some(rest) => rest,
            None => strip_field(line, expected)?,
        };
    }
    let (mut password, mut bytes) = (Vec::new(), line.iter().copied());
    while let Some(byte) = bytes.next().filter(|byte| *byte != b':') {
        password.push(if byte == b'\\' { bytes.next().unwrap_or(byte) } else { byte });
    }
    Some(password)
}

/// Returns the text after the field `expected` and its colon. A colon within the field, as in an
/// IPv6 address, needs no backslash.
fn strip_field<'a>(mut line: &'a [u8], expected: &str) -> Option<&'a [u8]> {
    for byte in expected.bytes() {
        line = line.strip_prefix(b"\\").unwrap_or(line).strip_prefix(&[byte])?;
    }
    line.strip_prefix(b":")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_wildcards_and_escapes_as_libpq_does() {
        for (line, expected) in [
            (r"\:\:1:5432:db:user:a\:b\\ c", Some(r"a:b\ c")),
            ("::1:5432:db:user:plain\r\r", Some("plain")),
            ("*:*:*:*:any:ignored", Some("any")),
            ("*:5433:db:user:other port", None),
            (r"*:*:\*:user:literal star", None),
            ("#*:*:*:*:comment", None),
            ("*:*:db:user", None),
        ] {
            assert_eq!(
                match_line(line.as_bytes(), ["::1", "5432", "db", "user"]).as_deref(),
                expected.map(str::as_bytes),
                "{line}"
            );
        }
    }
}
