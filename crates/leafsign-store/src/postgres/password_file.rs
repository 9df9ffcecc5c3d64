//! libpq's password file, whose lines are `HOST:PORT:DATABASE:USER:PASSWORD`.
//!
//! `tokio-postgres` does not read it.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Returns the password of the first line that matches `key`: host, port, database and user.
pub(super) fn find_password(path: &Path, key: [&str; 4]) -> io::Result<String> {
    if path.metadata()?.permissions().mode() & 0o077 != 0 {
        return Err(io::Error::other("its group or others have access; set its mode to 0600"));
    }
    let text = std::fs::read_to_string(path)?;
    let password = text.lines().find_map(|line| match_line(line, key));
    password.ok_or_else(|| io::Error::other(format!("no line matches {}", key.join(":"))))
}

fn match_line(mut line: &str, key: [&str; 4]) -> Option<String> {
    for expected in key {
        line = match line.strip_prefix("*:") {
            Some(rest) => rest,
            None => match split_field(line) {
                (field, rest) if field == expected => rest?,
                _ => return None,
            },
        };
    }
    Some(split_field(line).0)
}

/// Returns the first field without its backslash escapes, and the text after its colon.
fn split_field(text: &str) -> (String, Option<&str>) {
    let (mut field, mut characters) = (String::new(), text.chars());
    while let Some(character) = characters.next() {
        match character {
            ':' => return (field, Some(characters.as_str())),
            '\\' => field.push(characters.next().unwrap_or('\\')),
            _ => field.push(character),
        }
    }
    (field, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_wildcards_and_escapes_as_libpq_does() {
        for (line, expected) in [
            (r"\:\:1:5432:db:user:a\:b\\ c", Some(r"a:b\ c")),
            ("*:*:*:*:any:ignored", Some("any")),
            ("*:5433:db:user:other port", None),
            (r"*:*:\*:user:literal star", None),
            ("#*:*:*:*:comment", None),
            ("*:*:db:user", None),
        ] {
            assert_eq!(
                match_line(line, ["::1", "5432", "db", "user"]).as_deref(),
                expected,
                "{line}"
            );
        }
    }
}
