//! Copies the authority's key-encryption keys to the replicas that read them from a file.

use std::path::{Path, PathBuf};

use anyhow::ensure;

use super::registry::{AUTHORITY_DIRECTORY, KEY_ENCRYPTION_KEY_FILE};
use super::spec::{Node, Spec};
use crate::files::{SECRET_MODE, replace_file};
use crate::node::{KEY_COMMAND_FIELD, KeyList, read_key_file};

/// The authority's keys, which continue those of every replica's file. `None` if no replica needs one.
pub struct KeyFiles(Option<KeyList>);

pub fn uses_key_file(node: &Node) -> bool {
    node.find_slot().is_some() && !node.settings.contains_key(KEY_COMMAND_FIELD)
}

impl KeyFiles {
    /// A replica that gets other keys than the authority's fails only at its next start, and its file
    /// may be their only copy. So this refuses before anything is written.
    pub fn open(spec: &Spec, output_directory: &Path) -> anyhow::Result<Self> {
        let nodes = Vec::from_iter(spec.ledgers.iter().filter(|node| uses_key_file(node)));
        let Some(first_node) = nodes.first() else { return Ok(Self(None)) };
        let authority_path = get_key_path(output_directory, AUTHORITY_DIRECTORY);
        ensure!(
            authority_path.exists(),
            "{} has no `{KEY_COMMAND_FIELD}`, and {} does not exist; set that field for every ledger, \
             or put the cluster's key-encryption keys into that file",
            first_node.name,
            authority_path.display()
        );
        let keys = read_key_file(&authority_path)?;
        let paths = nodes.iter().map(|node| get_key_path(output_directory, &node.name));
        for path in paths.filter(|path| path.exists()) {
            let own_keys = read_key_file(&path)?;
            ensure!(
                keys.starts_with(&own_keys) || !own_keys.starts_with(&keys),
                "{} has later keys than {}, which is a copy from before a rotation; copy the former \
                 file over it",
                path.display(),
                authority_path.display()
            );
            ensure!(
                keys.starts_with(&own_keys),
                "{} differs from the key-encryption key in authority/, so they belong to different \
                 clusters; put this cluster's authority/ into an empty directory, and run the command there. \
                 For a rotation, append the new key to the authority's file, and keep its other lines",
                path.display()
            );
        }
        Ok(Self(Some(keys)))
    }

    pub fn write_file(&self, output_directory: &Path, node: &Node) -> anyhow::Result<()> {
        let Some(keys) = self.0.as_ref().filter(|_| uses_key_file(node)) else { return Ok(()) };
        replace_file(&get_key_path(output_directory, &node.name), &keys.format_text(), SECRET_MODE)
    }
}

fn get_key_path(output_directory: &Path, name: &str) -> PathBuf {
    output_directory.join(name).join(KEY_ENCRYPTION_KEY_FILE)
}
