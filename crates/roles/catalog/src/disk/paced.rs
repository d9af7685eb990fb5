//! The state's file, synced a little at a time.
//!
//! A flush in a storm changes thousands of scattered pages. Synced at once, they would fill the disk's queue, and every
//! sync of Raft's log, or of a log node on the same disk, would wait behind them. The folder's lock covers the file.
//!
//! Those extra syncs get only a share of the time. Slow flushes would grow, and the file with them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

const UNSYNCED_BYTES_MAX: usize = 256 << 10;
/// They may take one part in this many, of a stretch that long.
const TIME_PARTS: u32 = 8;
const STRETCH: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct PacedFile {
    file: File,
    is_durable: bool,
    unsynced_bytes: AtomicUsize,
    /// When the extra syncs so far will have been no more than their share.
    repaid_at: Mutex<Instant>,
}

impl PacedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        // Redb would take it for a new one.
        if file.metadata()?.len() == 0 {
            return Err(io::Error::other(format!("{} is empty", path.display())));
        }
        Ok(Self::over(file, true))
    }

    /// An empty file that is gone once it is closed, and so is never synced. It has this path only for a moment.
    pub fn unnamed(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        std::fs::remove_file(path)?;
        Ok(Self::over(file, false))
    }

    fn over(file: File, is_durable: bool) -> Self {
        Self { file, is_durable, unsynced_bytes: 0.into(), repaid_at: Instant::now().into() }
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
        if self.is_durable { Ok(self.file.sync_data()?) } else { Ok(()) }
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.file.write_all_at(data, offset)?;
        let (mut repaid_at, now) = (self.repaid_at.lock(), Instant::now());
        let is_due = self.unsynced_bytes.fetch_add(data.len(), Relaxed) >= UNSYNCED_BYTES_MAX;
        if is_due && *repaid_at < now + STRETCH {
            self.sync_data()?;
            *repaid_at = now.max(*repaid_at) + now.elapsed() * TIME_PARTS;
        }
        Ok(())
    }
}
