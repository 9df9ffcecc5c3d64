//! Access keys from AWS's shared credentials file, which `object_store` does not read.

use std::collections::BTreeMap;
use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};

use crate::store_url::Bucket;

/// One section of a credentials file. Each request reads it, so a new key needs no restart.
#[derive(Clone, Debug)]
pub(crate) struct AwsProfile {
    path: PathBuf,
    name: String,
    /// Whether the URL or `AWS_PROFILE` names it.
    is_explicit: bool,
}

impl AwsProfile {
    /// Follows the AWS CLI's precedence: the URL's profile, the environment's credentials, then the
    /// file's profile. `None` leaves the choice to `object_store`.
    pub fn select(bucket: &Bucket, has_environment_credentials: bool) -> Option<Self> {
        let url_path = bucket.get_parameter("credentials_file");
        let url_name = bucket.get_parameter("profile");
        let path = (url_path.map(PathBuf::from))
            .or_else(|| env::var_os("AWS_SHARED_CREDENTIALS_FILE").map(PathBuf::from))
            .unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".aws/credentials"));
        let is_in_url = url_path.or(url_name).is_some();
        let explicit_name =
            if is_in_url { url_name.map(String::from) } else { env::var("AWS_PROFILE").ok() };
        let is_explicit = is_in_url || explicit_name.is_some();
        let name = explicit_name.unwrap_or_else(|| "default".into());
        (is_in_url || !has_environment_credentials).then_some(Self { path, name, is_explicit })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the profile's provider, unless it is the default one and has no keys now.
    pub fn find_provider(&self) -> Option<AwsCredentialProvider> {
        (self.is_explicit || self.read_credential().is_ok()).then(|| Arc::new(self.clone()) as _)
    }

    fn read_credential(&self) -> Result<AwsCredential, String> {
        let Self { path, name, .. } = self;
        let text = std::fs::read_to_string(path)
            .map_err(|error| format!("cannot read {}: {error}", path.display()))?;
        let mut fields = parse_section(&text, name);
        let token = fields.remove("aws_session_token");
        let mut take_field = |field| {
            let value = fields.remove(field);
            value.ok_or_else(|| format!("{} has no {field} under [{name}]", path.display()))
        };
        let key_id = take_field("aws_access_key_id")?;
        Ok(AwsCredential { key_id, secret_key: take_field("aws_secret_access_key")?, token })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for AwsProfile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let fail =
            |problem: String| object_store::Error::Generic { store: "S3", source: problem.into() };
        self.read_credential().map(Arc::new).map_err(fail)
    }
}

/// Returns the fields of the INI section `section_name`, with their names in lower case.
fn parse_section(text: &str, section_name: &str) -> BTreeMap<String, String> {
    let mut fields = BTreeMap::new();
    let mut is_in_section = false;
    for line in text.trim_start_matches('\u{feff}').lines().map(str::trim) {
        if let Some((name, _)) = line.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
            is_in_section = name.trim() == section_name;
        } else if is_in_section && let Some((name, value)) = line.split_once('=') {
            fields.insert(name.trim().to_lowercase(), value.trim().to_owned());
        }
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_one_section_of_a_windows_file() {
        let text = "\u{feff}[west] # site\r\n\r\nAWS_ACCESS_KEY_ID = a\r\n# aws_access_key_id = b\r\n\
                    aws_session_token=c==\r\n[default]\r\naws_access_key_id = d\r\n";
        let fields = parse_section(text, "west");
        assert_eq!((&*fields["aws_access_key_id"], &*fields["aws_session_token"]), ("a", "c=="));
        assert!(parse_section(text, "east").is_empty());
    }
}
