//! The file that holds the signer's [`SavedState`]. No failure here stops the signer.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::core::SavedState;

pub(crate) struct StateFile {
    path: PathBuf,
    authority: String,
    /// What the file is known to hold.
    saved: SavedState,
    is_failing: bool,
}

impl StateFile {
    /// Reads the file in `data_dir`; one that is missing, damaged or of another `authority` gives
    /// the empty state.
    pub fn open(data_dir: &Path, authority: String) -> Self {
        let path = data_dir.join("signer.state");
        let read_state =
            || SavedState::decode(&fs::read(&path)?, &authority).map_err(io::Error::other);
        let saved = read_state().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "ignoring the saved mark");
            }
            SavedState::default()
        });
        Self { path, authority, saved, is_failing: false }
    }

    pub fn get_state(&self) -> SavedState {
        self.saved
    }

    /// Replaces the file atomically if `state` has changed. Blocks until it is synced.
    pub fn save_state(&mut self, state: SavedState) {
        if state == self.saved {
            return;
        }
        let result = self.replace_file(&state.encode(&self.authority));
        match &result {
            Ok(()) => self.saved = state,
            Err(error) if !self.is_failing => {
                tracing::warn!(path = %self.path.display(), %error, "cannot save the mark");
            }
            Err(_) => {}
        }
        self.is_failing = result.is_err();
    }

    fn replace_file(&self, contents: &[u8]) -> io::Result<()> {
        let data_dir = self.path.parent().expect("path was joined to data_dir");
        fs::create_dir_all(data_dir)?;
        let temporary_path = self.path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(contents)?;
        file.sync_data()?;
        fs::rename(temporary_path, &self.path)?;
        File::open(data_dir)?.sync_all()
    }
}
