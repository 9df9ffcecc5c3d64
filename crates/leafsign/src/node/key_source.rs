//! Reads the key-encryption keys from a file, or from the output of a command that asks a KMS.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use leafsign_ledger::KeyEncryptionKey;
use leafsign_process::config::read_text;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;
use zeroize::Zeroizing;

pub const KEY_FILE_FIELD: &str = "key_encryption_key_file";
pub const KEY_COMMAND_FIELD: &str = "key_encryption_key_command";

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a command that has failed may keep its standard error open.
const STDERR_TIMEOUT: Duration = Duration::from_secs(2);
/// Their text fits into a socket's buffer; see [`LoadedKeys::pass_to_command`].
const MAX_KEY_COUNT: usize = 1000;
const MAX_OUTPUT_LEN: usize = 128 << 10;
const MAX_QUOTED_LEN: usize = 1000;
/// Is set for a process that replaces this one, and that has the keys on its standard input.
const INHERITED_KEYS_VARIABLE: &str = "LEAFSIGN_INHERITED_KEYS";
/// systemd sets it for the processes of a unit.
const SYSTEMD_VARIABLE: &str = "INVOCATION_ID";
const SYSTEMD_HINT: &str = "; if it works in a shell, check the systemd unit: ProtectHome hides the \
                            home directories, and MemoryDenyWriteExecute stops a client with a JIT \
                            compiler, such as Java or Node";

#[derive(Clone, Debug)]
pub enum KeySource {
    File(PathBuf),
    /// A program and its arguments. No shell interprets them.
    Command {
        arguments: Vec<String>,
        working_directory: PathBuf,
    },
}

/// The keys of one cluster, oldest first. There is at least one, and none repeats.
#[derive(Eq, PartialEq)]
pub struct KeyList(Zeroizing<Vec<[u8; 32]>>);

/// The keys of a running replica. It reads its source only at its start, and when an operator asks.
pub struct LoadedKeys {
    source: KeySource,
    key: KeyEncryptionKey,
    list: Mutex<KeyList>,
}

impl KeySource {
    pub async fn read_keys(&self) -> anyhow::Result<KeyList> {
        match self {
            Self::File(path) => read_key_file(path),
            Self::Command { arguments, working_directory } => {
                let output = run_command(arguments, working_directory).await;
                let keys = output.and_then(|text| KeyList::parse(&text).context("its output"));
                keys.with_context(|| format!("the command {:?}", arguments[0]))
            }
        }
    }

    fn get_field(&self) -> String {
        match self {
            Self::File(_) => format!("field `{KEY_FILE_FIELD}`"),
            Self::Command { .. } => format!("field `{KEY_COMMAND_FIELD}`"),
        }
    }
}

impl KeyList {
    /// Parses one key per line. No error quotes `text`.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let mut keys = Zeroizing::new(Vec::with_capacity(MAX_KEY_COUNT));
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
        for (line_number, line) in lines.filter(|(_, line)| !line.is_empty()) {
            let mut key = Zeroizing::new([0; 32]);
            ensure!(
                hex::decode_to_slice(line, &mut *key).is_ok(),
                "each line must hold 64 hexadecimal digits, but line {line_number} has {} characters{}",
                line.chars().count(),
                if line.bytes().all(|it| it.is_ascii_hexdigit()) { "" } else { ", not all digits" }
            );
            ensure!(!keys.contains(&*key), "line {line_number} repeats an earlier key");
            ensure!(keys.len() < MAX_KEY_COUNT, "it has more than {MAX_KEY_COUNT} keys");
            keys.push(*key);
        }
        ensure!(!keys.is_empty(), "it is empty, but must hold 64 hexadecimal digits");
        Ok(Self(keys))
    }

    pub fn format_text(&self) -> Zeroizing<String> {
        let mut text = Zeroizing::new(String::with_capacity(65 * self.0.len()));
        for key in self.0.iter() {
            text.extend([Zeroizing::new(hex::encode(key)).as_str(), "\n"]);
        }
        text
    }

    pub fn starts_with(&self, prefix: &Self) -> bool {
        self.0.starts_with(&prefix.0)
    }

    pub fn create_key(&self) -> KeyEncryptionKey {
        KeyEncryptionKey::from_keys(&self.0)
    }
}

impl LoadedKeys {
    /// `is_first_start` is whether the replica has no data that would reveal a wrong key.
    pub async fn load(source: KeySource, is_first_start: bool) -> anyhow::Result<Self> {
        let read_keys = async || {
            if std::env::var_os(INHERITED_KEYS_VARIABLE).is_some() {
                return KeyList::parse(&Zeroizing::new(std::io::read_to_string(std::io::stdin())?));
            }
            let list = source.read_keys().await?;
            if is_first_start && matches!(source, KeySource::Command { .. }) {
                ensure!(
                    source.read_keys().await?.starts_with(&list),
                    "two runs of the command printed different keys, so no restart could read the \
                     seeds. The command must fetch or decrypt a stored key, not generate one"
                );
            }
            Ok(list)
        };
        let list = read_keys().await.with_context(|| source.get_field())?;
        Ok(Self { source, key: list.create_key(), list: Mutex::new(list) })
    }

    /// Returns a key that follows each reload.
    pub fn get_key(&self) -> KeyEncryptionKey {
        self.key.clone()
    }

    /// Adds the source's new keys. After an error the replica keeps the keys that it has.
    pub async fn reload_keys(&self) -> anyhow::Result<()> {
        let new_list = self.source.read_keys().await.with_context(|| self.source.get_field())?;
        let mut list = self.list.lock();
        ensure!(
            self.key.extend_keys(&new_list.0),
            "{}: the secret does not start with the {} loaded keys. Keep every line of it, and append \
             the new key as its last line",
            self.source.get_field(),
            list.0.len()
        );
        *list = new_list;
        Ok(())
    }

    /// Gives the keys to the process that replaces this one, so that it starts while the KMS is down.
    pub fn pass_to_command(&self, command: &mut Command) -> std::io::Result<()> {
        let (mut sender, receiver) = UnixStream::pair()?;
        sender.set_nonblocking(true)?;
        sender.write_all(self.list.lock().format_text().as_bytes())?;
        command.stdin(OwnedFd::from(receiver)).env(INHERITED_KEYS_VARIABLE, "1");
        Ok(())
    }
}

pub fn read_key_file(path: &Path) -> anyhow::Result<KeyList> {
    let keys = KeyList::parse(&Zeroizing::new(read_text(path)?))
        .with_context(|| path.display().to_string())?;
    let mode = path.metadata().map_or(0, |metadata| metadata.permissions().mode() & 0o777);
    if mode & 0o007 != 0 {
        tracing::warn!(?path, "the key-encryption key has mode {mode:o}; run `chmod 600` on it");
    }
    Ok(keys)
}

/// Returns the standard output of a command that succeeds.
///
/// A process that the command leaves behind can hold either pipe open. Only the end of the standard
/// output shows that the list of keys is whole, so that end is awaited, unlike that of the standard error.
async fn run_command(arguments: &[String], directory: &Path) -> anyhow::Result<Zeroizing<String>> {
    let mut child = tokio::process::Command::new(&arguments[0])
        .args(&arguments[1..])
        .current_dir(directory)
        .env_remove(INHERITED_KEYS_VARIABLE)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start it")?;
    let mut stdout = OutputReader::new(child.stdout.take().expect("it is piped"));
    let mut stderr = OutputReader::new(child.stderr.take().expect("it is piped"));
    let run = async {
        let wait_for_exit = async { Ok(child.wait().await?) };
        tokio::select! {
            result = async { tokio::try_join!(stdout.read_to_end(), wait_for_exit) } => result,
            Err(error) = stderr.read_to_end() => Err(error),
        }
    };
    let Ok(result) = timeout(COMMAND_TIMEOUT, run).await else {
        ensure!(
            child.try_wait()?.is_none(),
            "it has exited, but a process that it started kept its standard output open for \
             {COMMAND_TIMEOUT:?}; redirect the output of that process, as with `>/dev/null`"
        );
        bail!("it did not finish within {COMMAND_TIMEOUT:?}");
    };
    let ((), status) = result?;
    if !status.success() || stdout.bytes.is_empty() {
        let _ = timeout(STDERR_TIMEOUT, stderr.read_to_end()).await;
        let is_service = std::env::var_os(SYSTEMD_VARIABLE).is_some();
        // A pipeline can fail with status 0 and no output.
        ensure!(
            status.success() && stderr.bytes.is_empty(),
            "it gave no key ({status}): {}{}",
            redact_keys(&stderr.decode_text()),
            if is_service { SYSTEMD_HINT } else { "" }
        );
    }
    // A closed pipe would end an agent at its next message.
    tokio::spawn(async move { tokio::io::copy(&mut stderr.pipe, &mut tokio::io::sink()).await });
    Ok(stdout.decode_text())
}

/// A pipe of the command, and the bytes that it has given so far.
struct OutputReader<R> {
    pipe: R,
    bytes: Zeroizing<Vec<u8>>,
}

impl<R: AsyncRead + Unpin> OutputReader<R> {
    fn new(pipe: R) -> Self {
        // The capacity avoids copies that nothing would zeroize.
        Self { pipe, bytes: Vec::with_capacity(MAX_OUTPUT_LEN).into() }
    }

    /// A cancellation loses no bytes.
    async fn read_to_end(&mut self) -> anyhow::Result<()> {
        while self.bytes.len() < MAX_OUTPUT_LEN {
            if self.pipe.read_buf(&mut *self.bytes).await? == 0 {
                return Ok(());
            }
        }
        bail!("it printed {MAX_OUTPUT_LEN} bytes or more")
    }

    fn decode_text(&self) -> Zeroizing<String> {
        String::from_utf8_lossy(&self.bytes).into_owned().into()
    }
}

/// Returns the start of `text` on one line, without the words that can encode a key, or a quarter of one
/// in hexadecimal.
fn redact_keys(text: &str) -> String {
    let has_long_run = |word: &str| {
        let is_separator = |it: char| !it.is_ascii_alphanumeric() && !"+/".contains(it);
        let is_hex = |run: &str| run.bytes().all(|it| it.is_ascii_hexdigit());
        word.split(is_separator).any(|run| run.len() >= if is_hex(run) { 16 } else { 43 })
    };
    let words = text.split_whitespace().map(|it| if has_long_run(it) { "[redacted]" } else { it });
    Vec::from_iter(words).join(" ").chars().take(MAX_QUOTED_LEN).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_source(script: &str) -> KeySource {
        let arguments = ["sh", "-c", script].map(String::from).into();
        KeySource::Command { arguments, working_directory: ".".into() }
    }

    #[test]
    fn parses_a_file_as_an_editor_saves_it() {
        let (first, second) = ("ab".repeat(32), "CD".repeat(32));
        let keys = KeyList::parse(&format!("\u{feff}{first} \r\n\r\n{second}")).unwrap();
        assert_eq!(*keys.0, [[0xab; 32], [0xcd; 32]]);
        assert!(KeyList::parse(&keys.format_text()).unwrap() == keys);
    }

    /// The agent lives until the test removes its directory.
    #[tokio::test]
    async fn waits_for_no_agent_that_holds_the_standard_error_open() {
        let directory = tempfile::tempdir().unwrap();
        let agent = format!("while [ -d {:?} ]; do sleep 0.1; done >/dev/null &", directory.path());
        let source = create_source(&format!("{agent} echo {}", "ab".repeat(32)));
        assert_eq!(*source.read_keys().await.unwrap().0, [[0xab; 32]]);
        let source = create_source(&format!("{agent} echo denied >&2; exit 2"));
        let error = format!("{:#}", source.read_keys().await.err().unwrap());
        assert!(error.contains("(exit status: 2): denied"), "{error}");
    }

    #[tokio::test]
    async fn waits_for_the_keys_that_a_child_prints_after_the_exit() {
        let script = format!("echo {}; (sleep 0.2; echo {}) &", "ab".repeat(32), "cd".repeat(32));
        assert_eq!(*create_source(&script).read_keys().await.unwrap().0, [[0xab; 32], [0xcd; 32]]);
    }

    #[tokio::test]
    async fn names_the_cause_and_never_the_key() {
        let key = "ab".repeat(32);
        for (script, expected) in [
            (format!("echo {key}{key}"), "line 1 has 128 characters"),
            (format!("echo {key}; echo {key}"), "line 2 repeats an earlier key"),
            (format!("echo {key}; echo key={key} denied >&2; exit 2"), "[redacted] denied"),
            (format!("echo {} denied >&2; exit 2", &key[..30]), "[redacted] denied"),
            ("echo refused >&2 | cat".into(), "it gave no key (exit status: 0): refused"),
            ("true".into(), "it is empty"),
            ("yes".into(), "it printed 131072 bytes or more"),
            ("od -An -N32 -w32 -tx1 /dev/urandom | tr -d ' '".into(), "printed different keys"),
        ] {
            let error = LoadedKeys::load(create_source(&script), true).await.err().unwrap();
            let error = format!("{error:#}");
            assert!(error.contains(expected) && !error.contains(&key), "{error}");
        }
    }
}
