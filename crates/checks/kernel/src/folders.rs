//! The names on a disk. A loss of power takes back the latest changes to them, in order, as a journal would.
//!
//! Only a sync of the folder itself makes a change durable. A new folder counts as durable at once.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;

/// A file system commits its journal now and then by itself.
const UNSYNCED_MAX: usize = 64;

/// What had the name `path` before a change.
pub struct Change {
    path: PathBuf,
    held: Option<File>,
    /// Where what now has it came from.
    moved_from: Option<PathBuf>,
}

#[derive(Default)]
pub struct Journal(Vec<Change>);

impl Change {
    /// Comes before a file is made, removed or renamed to `path`.
    pub fn prepare(path: &Path, moved_from: Option<&Path>) -> Self {
        Self { path: path.into(), held: File::open(path).ok(), moved_from: moved_from.map(Into::into) }
    }

    fn take_back(self) -> io::Result<()> {
        match &self.moved_from {
            Some(from) => _ = fs::rename(&self.path, from),
            None => _ = fs::remove_file(&self.path),
        }
        let Some(mut held) = self.held else { return Ok(()) };
        held.rewind()?;
        io::copy(&mut held, &mut File::create(&self.path)?).map(drop)
    }
}

impl Journal {
    pub fn add(&mut self, change: Change) {
        self.0.drain(..self.0.len().saturating_sub(UNSYNCED_MAX));
        self.0.push(change);
    }

    pub fn sync(&mut self, folder_inode: u64) {
        let is_in = |change: &Change| {
            change
                .path
                .parent()
                .and_then(|folder| folder.metadata().ok())
                .is_some_and(|it| it.ino() == folder_inode)
        };
        self.0.drain(..self.0.iter().rposition(is_in).map_or(0, |last| last + 1));
    }

    pub fn lose(self, rng: &mut Rng) {
        let kept = if rng.bool() { 0 } else { rng.usize(..=self.0.len()) };
        // Its folder may have gone since.
        self.0.into_iter().skip(kept).rev().for_each(|change| _ = change.take_back());
    }
}
