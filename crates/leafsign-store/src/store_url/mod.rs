//! The URL of a store.

mod database;
mod parameters;

use std::fmt;
use std::path::{Path, PathBuf};

use url::Url;

pub(crate) use self::database::{DEFAULT_PORT, Database, is_local, is_socket_directory};
pub(crate) use self::parameters::Parameters;
use self::parameters::{NO_CREDENTIALS, has_user_info, parse_parameters};
use crate::error::StoreError;

const FORMS: &str = "write postgres://user@host:port/database, s3://bucket/prefix, \
                     gs://bucket/prefix, az://container/prefix or file:///absolute/directory";

/// A checked URL, which contains no credentials.
///
/// | form | query parameters |
/// |---|---|
/// | `postgres://user@host:port/database` | libpq's, such as `sslmode`, `sslrootcert` and `passfile` |
/// | `s3://bucket/prefix` | `endpoint`, `ca_file`, `region`, `credentials_file`, `profile` |
/// | `gs://bucket/prefix` | `endpoint`, `ca_file`, `credentials_file` |
/// | `az://container/prefix` | `endpoint`, `ca_file`, `account` |
/// | `file:///directory` | none |
#[derive(Clone, Debug)]
pub struct StoreUrl {
    text: String,
    pub(crate) location: Location,
}

#[derive(Clone, Debug)]
pub(crate) enum Location {
    Bucket(Bucket),
    Database(Database),
    Directory(PathBuf),
}

#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    pub provider: Provider,
    pub name: String,
    pub prefix: object_store::path::Path,
    parameters: Parameters,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Provider {
    S3,
    Google,
    Azure,
}

impl StoreUrl {
    pub fn parse(text: &str) -> Result<Self, StoreError> {
        let text = text.trim();
        let location =
            parse_location(text).map_err(|problem| StoreError::InvalidUrl { problem })?;
        Ok(Self { text: text.to_owned(), location })
    }

    /// Returns the `file://` URL of `directory`, which must be absolute.
    pub fn from_directory(directory: &Path) -> Result<Self, StoreError> {
        let url = Url::from_file_path(directory).map_err(|()| StoreError::InvalidUrl {
            problem: format!("{} is not an absolute path", directory.display()),
        })?;
        Self::parse(url.as_str())
    }

    /// Returns the directory of a `file://` URL.
    pub fn get_directory(&self) -> Option<&Path> {
        match &self.location {
            Location::Directory(directory) => Some(directory),
            Location::Bucket(_) | Location::Database(_) => None,
        }
    }

    /// Returns whether each write of the record, and each read of a change, sends it whole over a network.
    pub fn transfers_whole_record(&self) -> bool {
        matches!(self.location, Location::Bucket(_))
    }

    /// Fails if the store cannot take the hundreds of writes per second that a head receives.
    pub fn can_hold_heads(&self) -> Result<(), StoreError> {
        match &self.location {
            Location::Bucket(bucket) if bucket.provider == Provider::Google => {
                Err(StoreError::CannotHoldHeads { store: self.to_string() })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether this is a remote database whose URL does not verify the server's certificate.
    pub fn is_unverified_database(&self) -> bool {
        matches!(&self.location, Location::Database(database) if database.is_unverified())
    }

    /// Returns whether both URLs name the same record, whatever their credentials.
    pub fn is_same_store(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }

    /// Returns the parts of the URL that locate the record. Stored records depend on this text.
    pub fn get_identity(&self) -> String {
        let bucket = match &self.location {
            Location::Directory(directory) => {
                return format!("file {}", directory.components().collect::<PathBuf>().display());
            }
            Location::Database(database) => {
                return format!("postgres {}", database.get_identity());
            }
            Location::Bucket(bucket) => bucket,
        };
        let scheme = match bucket.provider {
            Provider::S3 => "s3",
            Provider::Google => "gs",
            Provider::Azure => "az",
        };
        let [endpoint, account] = ["endpoint", "account"]
            .map(|name| bucket.get_parameter(name).unwrap_or_default().trim_end_matches('/'));
        format!("{scheme} {endpoint} {account} {}/{}", bucket.name, bucket.prefix)
    }
}

impl fmt::Display for StoreUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl Bucket {
    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(String::as_str)
    }
}

impl Provider {
    fn list_parameters(self) -> &'static [&'static str] {
        match self {
            Self::S3 => &["endpoint", "ca_file", "region", "credentials_file", "profile"],
            Self::Google => &["endpoint", "ca_file", "credentials_file"],
            Self::Azure => &["endpoint", "ca_file", "account"],
        }
    }
}

fn parse_location(text: &str) -> Result<Location, String> {
    if let Some((scheme, rest)) = text.split_once("://")
        && ["postgres", "postgresql"].contains(&&*scheme.to_lowercase())
    {
        return Database::parse(rest).map(Location::Database);
    }
    let url = Url::parse(text).map_err(|error| format!("{error}; {FORMS}"))?;
    if url.fragment().is_some() {
        return Err("it has a fragment; write a `#` in a name as %23".into());
    }
    let provider = match url.scheme() {
        "postgres" | "postgresql" => return Err(format!("`//` must follow the scheme; {FORMS}")),
        "file" | "s3" | "gs" | "az" if has_user_info(&url) => {
            return Err(format!("it has a user name or password; {NO_CREDENTIALS}"));
        }
        "file" => return parse_directory(text, &url).map(Location::Directory),
        "s3" => Provider::S3,
        "gs" => Provider::Google,
        "az" => Provider::Azure,
        scheme => return Err(format!("the scheme {scheme:?} is unknown; {FORMS}")),
    };
    if url.port().is_some() {
        return Err("the bucket's name has a port; add ?endpoint=https://HOST:PORT instead".into());
    }
    let name = url.host_str().ok_or_else(|| format!("it names no bucket; {FORMS}"))?.to_owned();
    let prefix = object_store::path::Path::from_url_path(url.path())
        .map_err(|error| format!("the prefix is invalid: {error}"))?;
    let parameters = parse_parameters(&url, provider.list_parameters())?;
    Ok(Location::Bucket(Bucket { provider, name, prefix, parameters }))
}

fn parse_directory(text: &str, url: &Url) -> Result<PathBuf, String> {
    if url.query().is_some() {
        return Err("a file:// URL takes no parameters; write a `?` in a name as %3F".into());
    }
    // The parser would read `file:store` as `/store`.
    let is_absolute = text.split_once(':').is_some_and(|(_, path)| path.starts_with('/'));
    let directory = url.to_file_path().ok().filter(|_| is_absolute);
    directory.ok_or_else(|| "the path is not absolute; write file:///absolute/directory".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_invalid_urls_without_quoting_secrets() {
        for (text, expected) in [
            ("", "s3://bucket/prefix"),
            ("/var/lib/store", "file:///absolute/directory"),
            ("file://store/x", "not absolute"),
            ("file:store", "not absolute"),
            ("file:///store?x=SECRET", "no parameters"),
            ("https://bucket/prefix", "scheme \"https\""),
            ("s3:///prefix", "names no bucket"),
            ("s3://host:9000/bucket", "endpoint="),
            ("s3://key:SECRET@bucket", "password"),
            ("s3://bucket/a//b", "prefix"),
            ("s3://bucket/a#SECRET", "fragment"),
            ("s3://bucket?secret_access_key=SECRET", "\"secret_access_key\" is not one of"),
            ("s3://bucket?endpoint=host:9000", "https://HOST:PORT"),
            ("s3://bucket?endpoint=https://key:SECRET@host", "https://HOST:PORT"),
            ("s3://bucket?region=a&region=b", "twice"),
            ("s3://bucket?region=", "empty"),
            ("s3://bucket?credentials_file=keys", "absolute path"),
            ("postgres://user:SECRET@host/db", "PGPASSWORD"),
            ("postgres://user@host/db?password=SECRET", "PGPASSWORD"),
            ("postgres://user@host/db?sslpassword=SECRET", "it has a sslpassword"),
            ("postgres://user:SECRET/1@host/db", "\"port\" is not a number"),
            ("postgres://user@host/db?secret=SECRET", "\"secret\" is not one of"),
            ("postgres://user@host/db?SECRET", "has no `=`"),
            ("postgres://user@[::1/db", "IPv6"),
            ("postgres://user@host/db?require_auth=md5,!none", "require_auth"),
            ("postgres://user@one,two/db", "several hosts"),
            ("postgres://user@host/db?port=65536", "\"port\" is not a number"),
            ("postgres://user@host/db?sslmode=on", "verify-full"),
            ("postgres://user@host/db?connect_timeout=soon", "connect_timeout"),
            ("gs://bucket?region=a", "\"region\" is not one of"),
            ("az://container?sig=SECRET", "\"sig\" is not one of"),
        ] {
            let message = StoreUrl::parse(text).unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("SECRET"), "{text}: {message}");
        }
    }

    #[test]
    fn compares_stores_by_location() {
        for (first, second, is_same) in [
            ("s3://bucket/a", " S3://bucket/a/?region=x&profile=y", true),
            ("s3://b?endpoint=https://host", "s3://b?endpoint=https://HOST:443/", true),
            ("file:///a/b", "file:///a/b/", true),
            ("postgres://a@host/db", "postgresql://b@HOST:5432/d%62?sslmode=require", true),
            ("postgres://db@[::1]:1", "postgres:///?host=::1&port=1&dbname=db", true),
            ("postgres://a@host/db", "postgres://a@host:5433/db", false),
            ("postgres://a@host/db", "postgres://a@host/DB", false),
            ("postgres:///?service=west", "postgres:///?service=east", false),
            ("postgres:///db?hostaddr=192.0.2.1", "postgres:///db?hostaddr=192.0.2.2", false),
            ("s3://bucket/a", "s3://bucket/b", false),
            ("s3://bucket/a", "gs://bucket/a", false),
            ("s3://b?endpoint=https://one", "s3://b?endpoint=https://two", false),
            ("az://container?account=one", "az://container?account=two", false),
        ] {
            let [first, second] = [first, second].map(|text| StoreUrl::parse(text).unwrap());
            assert_eq!(first.is_same_store(&second), is_same, "{first} and {second}");
        }
    }

    /// Stored records depend on these texts.
    #[test]
    fn identity_of_a_database_is_that_of_earlier_releases() {
        for (location, expected) in [
            ("user@Host.Example/d%62/", "host.example 5432 db"),
            ("user@host:05433", "host 5433 user"),
            ("user@server@host/db?hostaddr=192.0.2.1", "host 5432 db"),
            ("user@[0:0::FFFF:127.0.0.1]:1/db", "::ffff:7f00:1 1 db"),
            ("user@%2FRun%2Fdb/db", "/Run/db 5432 db"),
            ("a@b:1/c?user=d&host=E&port=2&dbname=f", "e 2 f"),
        ] {
            let url = StoreUrl::parse(&format!("postgres://{location}")).unwrap();
            assert_eq!(url.get_identity(), format!("postgres {expected}"));
        }
    }

    #[test]
    fn reports_a_remote_database_without_a_verified_certificate() {
        for (location, is_unverified) in [
            ("host/db", false),
            ("host/db?sslmode=disable", true),
            ("localhost/db?sslmode=disable&hostaddr=192.0.2.1", true),
            ("127.0.0.1/db?sslmode=disable", false),
            ("%2Frun%2Fpostgresql/db?sslmode=disable", false),
        ] {
            let url = StoreUrl::parse(&format!("postgres://user@{location}")).unwrap();
            assert_eq!(url.is_unverified_database(), is_unverified, "{url}");
        }
    }

    #[test]
    fn directory_with_reserved_characters_round_trips() {
        let directory = Path::new("/a b/100%/#1?/é");
        assert_eq!(StoreUrl::from_directory(directory).unwrap().get_directory(), Some(directory));
    }
}
