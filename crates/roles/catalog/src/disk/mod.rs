//! A member's two files: `raft.log`, synced for every entry, and `state.redb`, synced every few seconds.
//!
//! A restart checks both whole, and replays the log from the state's last flush.

mod blocks;
mod checked;
mod log;
mod log_file;
mod paced;
mod revoked;
mod scratch;
mod snapshot;
mod state;
mod table;
#[cfg(test)]
mod tests;
mod verdicts;

use std::io;
use std::path::Path;
use std::time::Duration;

use redb::Database;
use tidewell_catalog_state::Backup;

pub use blocks::Block;
pub use log::LogStore;
pub use scratch::Scratch;
pub use snapshot::{Image, Pairs, Transfer};
pub use state::{State, Watcher};
pub use table::Layers;

/// It also keeps up to this much for a backup that lags. One that has lost its entries saves nothing until it has a new base.
pub(crate) const LOG_HELD_BYTES_MAX: u64 = 128 << 20;
/// A member applies so much in about half a second.
const UNAPPLIED_BYTES_MAX: u64 = 2 << 20;

fn open(folder: &Path, name: &str, cache_bytes: usize) -> io::Result<Database> {
    let path = folder.join(name);
    tidewell_node::create_atomically(&path, |draft| Database::create(draft).map(drop).map_err(cause))?;
    // The check below follows the tree a page at a time, which from a cold disk is several times slower than this.
    io::copy(&mut io::BufReader::with_capacity(1 << 20, std::fs::File::open(&path)?), &mut io::sink())?;
    let file = checked::CheckedFile::new(paced::PacedFile::open(&path)?);
    let mut builder = Database::builder();
    builder
        .set_cache_size(cache_bytes)
        .set_check_integrity_on_open(true)
        .create_with_backend(file)
        .map_err(cause)
}

/// Keeps the disk's own error as it is, by which a fault that may pass is told from damage.
fn cause(error: impl Into<redb::Error>) -> io::Error {
    match error.into() {
        redb::Error::Io(fault) => fault,
        other => io::Error::other(other),
    }
}

/// Raft's storage traits speak in `io::Error`.
trait OrIo<T> {
    fn or_io(self) -> io::Result<T>;
}

impl<T, E: std::error::Error + Send + Sync + 'static> OrIo<T> for Result<T, E> {
    fn or_io(self) -> io::Result<T> {
        self.map_err(io::Error::other)
    }
}

/// Where to cut the log, if not to hold it for the backup. A cut rewrites all that stays while commands wait, so a long log
/// is cut once and not at every stretch.
pub(crate) fn cut_at(
    log: &LogStore,
    backup: Option<Backup>,
    wanted: u64,
    held_bytes_max: u64,
) -> Option<u64> {
    let saved = backup.map_or(wanted, |backup| backup.through.unwrap_or(0));
    let keeps_up = || log.index_after_bytes(saved + 1, held_bytes_max / 2).is_none();
    if saved >= wanted {
        return Some(wanted);
    }
    log.index_after_bytes(0, held_bytes_max).map(|_| if keeps_up() { saved } else { wanted })
}

/// For so long a leader keeps its log for a member that is behind. A large table's snapshot takes longer to send than a
/// busy log's stretch lasts, so one would follow another.
pub(crate) fn is_cheaper_than_a_snapshot(log: &LogStore, backup: Option<Backup>) -> bool {
    backup.is_some_and(|backup| log.index_after_bytes(0, backup.base_bytes.min(LOG_HELD_BYTES_MAX)).is_none())
}

/// Waits until little of the log up to `committed` is left to apply. A follower does so before it answers for new entries.
/// A faster leader would otherwise leave it ever further behind, and it couldn't take over until it had caught up.
pub async fn nearly_applied(log: &LogStore, state: &State, committed: u64) {
    while log
        .index_after_bytes(state.applied_index() + 1, UNAPPLIED_BYTES_MAX)
        .is_some_and(|it| it <= committed)
    {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
