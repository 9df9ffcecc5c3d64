//! A real S3 server, MinIO.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::cluster::{PortBlock, Process, wait_until};

pub const BUCKET: &str = "reservations";
pub const ACCESS_KEY_ID: &str = "leafsign-test-key";
pub const SECRET_ACCESS_KEY: &str = "leafsign-test-secret";
const PROGRAM: &str = "minio";

/// A server with the one bucket [`BUCKET`]. Dropping it ends the process and removes its data.
pub struct S3Server {
    pub address: SocketAddr,
    process: Process,
    data_directory: PathBuf,
    directory: TempDir,
    _port_block: PortBlock,
}

impl S3Server {
    /// Returns once the server takes writes.
    pub fn start() -> Self {
        Self::start_in(None)
    }

    /// Like [`Self::start`], with the data below `parent_directory` if that is given.
    pub fn start_in(parent_directory: Option<&Path>) -> Self {
        let is_installed = Command::new(PROGRAM).arg("--version").output().is_ok();
        assert!(is_installed, "{PROGRAM} is not in PATH; run the tests with scripts/test");
        let directory = tempfile::Builder::new().prefix("leafsign-s3-").tempdir().unwrap();
        let data_directory = parent_directory.unwrap_or(directory.path()).join("data");
        std::fs::create_dir_all(data_directory.join(BUCKET)).unwrap();
        let port_block = PortBlock::reserve(1);
        let server = Self {
            address: (Ipv4Addr::LOCALHOST, port_block.ports.start).into(),
            process: Process::new(PROGRAM, directory.path().join("server.log")),
            data_directory,
            directory,
            _port_block: port_block,
        };
        server.write_client_credentials(SECRET_ACCESS_KEY);
        server.restart();
        server
    }

    /// Returns the URL of the store under `prefix`.
    pub fn get_store_url(&self, prefix: &str) -> String {
        format_store_url(self.address, &self.get_credentials_path(), prefix)
    }

    /// Deletes every object below `prefix` at once.
    pub fn empty_store(&self, prefix: &str) {
        let removed = tempfile::tempdir_in(self.data_directory.parent().unwrap()).unwrap();
        std::fs::rename(self.data_directory.join(BUCKET).join(prefix), removed.path()).unwrap();
    }

    pub fn get_credentials_path(&self) -> PathBuf {
        self.directory.path().join("credentials")
    }

    /// Sets the secret with which the clients of this server's URLs sign their next request.
    pub fn write_client_credentials(&self, secret_access_key: &str) {
        write_credentials(&self.get_credentials_path(), secret_access_key);
    }

    /// Sends SIGKILL; connections are then refused.
    pub fn kill(&self) {
        self.process.kill();
    }

    /// Kills the process if it runs, and starts it on the same data and port.
    pub fn restart(&self) {
        self.kill();
        let mut command = Command::new(PROGRAM);
        command
            .args(["server", "--quiet", "--address", &self.address.to_string()])
            .arg(&self.data_directory);
        command.current_dir(self.directory.path()).env("HOME", self.directory.path());
        command.env("MINIO_ROOT_USER", ACCESS_KEY_ID).env("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY);
        for feature in ["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"] {
            command.env(feature, "off");
        }
        self.process.spawn(&mut command);
        wait_until("the S3 server takes writes", || {
            assert!(self.process.is_running(), "{PROGRAM} exited");
            self.fetch_health().ok().filter(|response| response.starts_with("HTTP/1.0 200"))
        });
    }

    fn fetch_health(&self) -> std::io::Result<String> {
        let mut stream = TcpStream::connect(self.address)?;
        stream.write_all(b"GET /minio/health/cluster HTTP/1.0\r\nHost: localhost\r\n\r\n")?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response)
    }
}

/// Writes an AWS credentials file with the key [`ACCESS_KEY_ID`].
pub fn write_credentials(path: &Path, secret_access_key: &str) {
    let contents = format!(
        "[default]\naws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {secret_access_key}\n"
    );
    std::fs::write(path, contents).unwrap();
}

pub fn format_store_url(address: SocketAddr, credentials_path: &Path, prefix: &str) -> String {
    let path = credentials_path.display();
    format!("s3://{BUCKET}/{prefix}?endpoint=http://{address}&credentials_file={path}")
}
