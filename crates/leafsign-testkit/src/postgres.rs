//! A real PostgreSQL server on loopback, set up as the manual describes.
//!
//! Over TCP it requires TLS and a password. The superuser connects through a Unix socket.

use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::cluster::{PortBlock, Process, expect_success, wait_until};
use crate::self_signed::SelfSigned;

pub const PASSWORD: &str = "leafsign-test:password";
const SETUP_SCRIPT: &str = include_str!("../../../deploy/postgres/create-store.sql");
/// PostgreSQL does not run as root.
const NOBODY_ID: u32 = 65_534;

/// Dropping it ends the server's processes and removes its files.
pub struct PostgresServer {
    pub address: SocketAddr,
    process: Process,
    data_directory: PathBuf,
    directory: TempDir,
    _port_block: PortBlock,
}

impl PostgresServer {
    /// Returns once the server takes connections.
    pub fn start() -> Self {
        Self::start_in(None)
    }

    /// Like [`Self::start`], with the data below `parent_directory` if that is given.
    pub fn start_in(parent_directory: Option<&Path>) -> Self {
        let is_installed = Command::new("initdb").arg("--version").output().is_ok();
        assert!(is_installed, "initdb is not in PATH; run the tests with scripts/test");
        let directory = tempfile::Builder::new().prefix("leafsign-postgres-").tempdir().unwrap();
        let port_block = PortBlock::reserve(1);
        let server = Self {
            address: (Ipv4Addr::LOCALHOST, port_block.ports.start).into(),
            process: Process::new("postgres", directory.path().join("server.log")),
            data_directory: parent_directory.unwrap_or(directory.path()).join("data"),
            directory,
            _port_block: port_block,
        };
        server.create_files();
        server.restart();
        server
    }

    /// Creates the database and the role `name` with the manual's script, and returns its URL.
    pub fn create_store(&self, name: &str) -> String {
        let mut command = self.create_psql_command("postgres");
        command.args(["--set", &format!("name={name}"), "--file", "create-store.sql"]);
        expect_success(command.env("STORE_PASSWORD", PASSWORD));
        self.get_store_url(name)
    }

    /// The URL verifies the certificate but not the host name, which a test may therefore replace.
    pub fn get_store_url(&self, name: &str) -> String {
        let [root, passwords] = ["server.crt", "passwords"].map(|name| self.get_path(name));
        let (address, root, passwords) = (self.address, root.display(), passwords.display());
        format!(
            "postgres://{name}@{address}/{name}?sslmode=verify-ca&sslrootcert={root}&passfile={passwords}"
        )
    }

    /// Returns the path of a file such as `server.crt` or `passwords`, or of the socket's directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs `statements` as the superuser, and returns their rows, with `|` between the columns.
    #[track_caller]
    pub fn run_sql(&self, database: &str, statements: &[&str]) -> String {
        let mut command = self.create_psql_command(database);
        command.args(statements.iter().flat_map(|statement| ["--command", statement]));
        expect_success(&mut command).trim().to_owned()
    }

    /// Changes a setting of the running server, and waits until it applies.
    pub fn reload_setting(&self, name: &str, value: &str) {
        self.run_sql(
            "postgres",
            &[&format!("ALTER SYSTEM SET {name} = '{value}'"), "SELECT pg_reload_conf()"],
        );
        wait_until(&format!("{name} is {value}"), || {
            (self.run_sql("postgres", &[&format!("SHOW {name}")]) == value).then_some(())
        });
    }

    /// Ends all of the server's processes as a crash does: nothing is flushed.
    pub fn kill(&self) {
        // After SIGKILL, the children would keep the shared memory and prevent a restart.
        if let Some(pid) = self.process.get_pid().and_then(|pid| Pid::from_raw(pid as i32)) {
            kill_process(pid, Signal::QUIT).unwrap();
            self.process.wait_for_exit();
        }
    }

    /// Kills the server if it runs, and starts it on the same data at [`Self::address`].
    pub fn restart(&self) {
        self.kill();
        let mut command = self.create_server_command("postgres");
        let [host, port] = [self.address.ip().to_string(), self.address.port().to_string()];
        command.args(["-h", &host, "-p", &port, "-k"]).arg(self.get_path(""));
        command.args([
            "-c",
            "ssl=on",
            "-c",
            "shared_buffers=16MB",
            "-c",
            "dynamic_shared_memory_type=mmap",
        ]);
        for (setting, name) in [
            ("ssl_cert_file", "server.crt"),
            ("ssl_ca_file", "server.crt"),
            ("ssl_key_file", "server.key"),
            ("hba_file", "hba.conf"),
        ] {
            command.args(["-c", &format!("{setting}={}", self.get_path(name).display())]);
        }
        self.process.spawn(&mut command);
        wait_until("PostgreSQL takes connections", || {
            assert!(self.process.is_running(), "postgres exited");
            let status = self
                .create_psql_command("postgres")
                .args(["--command", ""])
                .output()
                .unwrap()
                .status;
            status.success().then_some(())
        });
    }

    fn create_files(&self) {
        let certificate = SelfSigned::generate();
        let rules = "local all all trust\nhostssl all certified all cert map=any\n\
                     hostssl all all all scram-sha-256\n";
        let passwords = format!("*:*:*:*:{}\n", PASSWORD.replace(':', r"\:"));
        for (name, contents) in [
            ("server.crt", &*certificate.certificate_pem),
            ("server.key", &certificate.key_pem),
            ("hba.conf", rules),
            ("passwords", &passwords),
            ("create-store.sql", SETUP_SCRIPT),
        ] {
            fs::write(self.get_path(name), contents).unwrap();
            fs::set_permissions(self.get_path(name), Permissions::from_mode(0o600)).unwrap();
            transfer_ownership(&self.get_path(name));
        }
        fs::create_dir(&self.data_directory).unwrap();
        transfer_ownership(&self.data_directory);
        transfer_ownership(self.directory.path());
        let mut command = self.create_server_command("initdb");
        expect_success(command.args([
            "--username=postgres",
            "--auth=trust",
            "--no-locale",
            "--no-sync",
        ]));
        fs::write(self.data_directory.join("pg_ident.conf"), "any /.* certified\n").unwrap();
    }

    fn create_server_command(&self, program: &str) -> Command {
        let mut command = create_unprivileged_command(program);
        command.current_dir(self.directory.path()).arg("-D").arg(&self.data_directory);
        command
    }

    fn create_psql_command(&self, database: &str) -> Command {
        let mut command = Command::new("psql");
        command.args([
            "--no-psqlrc",
            "--quiet",
            "--tuples-only",
            "--no-align",
            "--set",
            "ON_ERROR_STOP=on",
        ]);
        command.args([
            "--username",
            "postgres",
            "--dbname",
            database,
            "--port",
            &self.address.port().to_string(),
        ]);
        command.arg("--host").arg(self.directory.path()).current_dir(self.directory.path());
        command
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Returns a command that does not run as root, and may use the server's files.
pub(crate) fn create_unprivileged_command(program: &str) -> Command {
    let mut command = Command::new(program);
    if is_system_root() {
        command.uid(NOBODY_ID).gid(NOBODY_ID);
    } else if geteuid().is_root() {
        // scripts/test maps an ordinary user to root, for the tests with network namespaces.
        command = Command::new("unshare");
        command.args([&format!("--map-user={NOBODY_ID}"), program]);
    }
    command
}

/// Returns false for the root of a user namespace, which has only one user.
fn is_system_root() -> bool {
    let user_map = fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    geteuid().is_root() && user_map.split_whitespace().nth(2) != Some("1")
}

fn transfer_ownership(path: &Path) {
    if is_system_root() {
        chown(path, Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
    }
}
