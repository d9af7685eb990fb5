//! The copy on disk of the [pledges](super::pledges) that a member holds for others.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_node::{read_label, write_atomically};

use super::pledges::{Pledge, Pledges};

#[derive(Serialize, Deserialize)]
struct Stored(Vec<Pledge>);

impl Format for Stored {
    const NAME: &'static str = "list of pledges";
    const MAGIC: [u8; 4] = *b"TWpl";
    const VERSION: u16 = 1;
}

pub struct PledgeFile {
    path: PathBuf,
    /// What the file is known to hold. It is empty after a write has failed.
    saved: Arc<tokio::sync::Mutex<Vec<u8>>>,
}

impl PledgeFile {
    pub fn load(folder: &Path) -> io::Result<(Self, Pledges)> {
        let path = folder.join("pledges");
        let stored = read_label(&path)?.unwrap_or(Stored(Vec::new()));
        let saved = Arc::new(stored.encode().into());
        Ok((Self { path, saved }, Pledges::found_on_disk(stored.0)))
    }

    /// Returns once the disk has them as they are now.
    pub async fn save(&self, pledges: &Mutex<Pledges>) -> io::Result<()> {
        let mut saved = self.saved.clone().lock_owned().await;
        let all = {
            let pledges = pledges.lock();
            [pledges.held(), pledges.found()].concat()
        };
        let (path, bytes) = (self.path.clone(), Stored(all).encode());
        if *saved == bytes {
            return Ok(());
        }
        // The lock goes with the write, which can't be cancelled, so that no older list lands after a newer one.
        let write = move || {
            saved.clear();
            write_atomically(&path, &bytes).map(|()| *saved = bytes)
        };
        tokio::task::spawn_blocking(write).await?
    }
}
