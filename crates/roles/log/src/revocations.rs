//! How far the catalog's backup must reach to have every revocation, so that a rebuild can tell if the store has lost one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_node::{read_label, write_atomically};
use tidewell_wire::fleet::Progress;

#[derive(Serialize, Deserialize)]
struct Stored(Progress);

impl Format for Stored {
    const NAME: &'static str = "note of a revocation";
    const MAGIC: [u8; 4] = *b"TWrv";
    const VERSION: u16 = 1;
}

pub struct Revocations {
    path: PathBuf,
    /// What the file holds.
    latest: Mutex<Progress>,
    writing: Mutex<()>,
}

impl Revocations {
    pub fn open(folder: &Path) -> io::Result<Arc<Self>> {
        let path = folder.join("revoked");
        let latest = read_label(&path)?.map(|Stored(latest)| latest).unwrap_or_default();
        Ok(Arc::new(Self { path, latest: Mutex::new(latest), writing: Mutex::default() }))
    }

    pub fn latest(&self) -> Progress {
        *self.latest.lock()
    }

    /// Returns once this, or a later one, is on disk.
    pub async fn note(self: Arc<Self>, backup: Progress) -> Result<(), String> {
        let written = tokio::task::spawn_blocking(move || self.write(backup)).await;
        written.unwrap_or_else(|error| Err(error.into())).map_err(|error| error.to_string())
    }

    fn write(&self, backup: Progress) -> io::Result<()> {
        let _writing = self.writing.lock();
        if backup > self.latest() {
            write_atomically(&self.path, &Stored(backup).encode())?;
            *self.latest.lock() = backup;
        }
        Ok(())
    }
}

#[test]
fn a_late_note_does_not_replace_a_later_one_and_the_first_version_is_read() {
    let (folder, latest) = (tempfile::tempdir().unwrap(), Progress { era: 2, index: 300 });
    std::fs::write(folder.path().join("revoked"), b"TWrv\x01\0\x03\0\0\0\x02\xac\x02\x63\x12\x3a\x8e")
        .unwrap();
    Revocations::open(folder.path()).unwrap().write(Progress { era: 1, index: 900 }).unwrap();
    assert_eq!(Revocations::open(folder.path()).unwrap().latest(), latest);
}
