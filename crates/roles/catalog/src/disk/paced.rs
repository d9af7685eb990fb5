//! The state's file, synced a little at a time.
//!
//! A flush in a storm changes thousands of scattered pages. Synced at once, they would fill the disk's queue, and every
//! sync of Raft's log, or of a log node on the same disk, would wait behind them. The folder's lock covers the file.
//!
//! Another thread makes those extra syncs, so that the disk works while the flush goes on writing.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};

use redb::{BackendError, StorageBackend};

const UNSYNCED_BYTES_MAX: usize = 256 << 10;

#[derive(Debug)]
pub struct PacedFile {
    file: File,
    /// Absent if the file needn't last.
    syncer: Option<SyncSender<()>>,
    unsynced_bytes: AtomicUsize,
}

impl PacedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        // Redb would take it for a new one.
        if file.metadata()?.len() == 0 {
            return Err(io::Error::other(format!("{} is empty", path.display())));
        }
        // Opened afresh, so that an error which it meets is still reported to the commit's own sync.
        let (other, (syncer, wanted)) = (File::open(path)?, sync_channel(1));
        std::thread::Builder::new()
            .name("catalog-sync".into())
            .spawn(move || wanted.iter().for_each(|()| drop(other.sync_data())))?;
        Ok(Self { file, syncer: Some(syncer), unsynced_bytes: 0.into() })
    }

    /// An empty file that is gone once it is closed, and so is never synced. It has this path only for a moment.
    pub fn unnamed(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        std::fs::remove_file(path)?;
        Ok(Self { file, syncer: None, unsynced_bytes: 0.into() })
    }
}

impl StorageBackend for PacedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.file.read_exact_at(out, offset)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.file.set_len(length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.unsynced_bytes.store(0, Relaxed);
        if self.syncer.is_some() { Ok(self.file.sync_data()?) } else { Ok(()) }
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.file.write_all_at(data, offset)?;
        if self.unsynced_bytes.fetch_add(data.len(), Relaxed) >= UNSYNCED_BYTES_MAX
            && let Some(syncer) = &self.syncer
        {
            self.unsynced_bytes.store(0, Relaxed);
            syncer.try_send(()).ok();
        }
        Ok(())
    }
}
