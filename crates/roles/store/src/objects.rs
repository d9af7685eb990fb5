//! Objects on disk: an index from each key to a reference-counted blob.
//!
//! A copy adds one index entry and touches no bytes. Small blobs live in the index, and large ones in a file
//! each, which is synced before the index names it. One thread applies every waiting change in one transaction,
//! so they share its fsync. A crash can leave a file that nothing names; the next start removes it.

use std::fs::{self, File};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, Table, TableDefinition};
use tokio::sync::{mpsc, oneshot};

/// Key to blob, size and modification time.
const KEYS: TableDefinition<&[u8], (u64, u64, i64)> = TableDefinition::new("keys-v1");
/// Blob to the number of keys that name it.
const REFERENCES: TableDefinition<u64, u64> = TableDefinition::new("references-v1");
const INLINE: TableDefinition<u64, &[u8]> = TableDefinition::new("inline-v1");
const TOTALS: TableDefinition<&str, u64> = TableDefinition::new("totals-v1");

pub const INLINE_BYTES_MAX: u64 = 32 << 10;
const BATCH_CHANGES_MAX: usize = 4096;
const INDEX_CACHE_BYTES: usize = 512 << 20;
/// A blob's id holds the number of the start that made it above this bit, so ids never repeat.
const START_SHIFT: u32 = 40;

#[derive(Clone, Copy)]
pub struct Object {
    pub blob: u64,
    pub size: u64,
    pub modified_ms: i64,
}

impl From<(u64, u64, i64)> for Object {
    fn from((blob, size, modified_ms): (u64, u64, i64)) -> Self {
        Self { blob, size, modified_ms }
    }
}

pub enum Content {
    Inline(Vec<u8>),
    File(File),
}

/// What a key must hold for a PUT to replace it.
#[derive(Clone, Copy)]
pub enum Condition {
    Any,
    Absent,
    Blob(u64),
}

pub enum Change {
    /// Without `inline`, the blob's file is already synced.
    Put {
        key: String,
        blob: u64,
        size: u64,
        inline: Option<Vec<u8>>,
        condition: Condition,
    },
    Copy {
        from: String,
        to: String,
    },
    Delete {
        keys: Vec<String>,
    },
}

pub enum Outcome {
    Stored(Object),
    Deleted,
    NoSuchKey,
    ConditionFailed,
}

type Queued = (Change, oneshot::Sender<Outcome>);

pub struct Objects {
    disk: Arc<Disk>,
    changes: mpsc::Sender<Queued>,
    next_blob: AtomicU64,
}

struct Disk {
    index: Database,
    blobs: PathBuf,
}

/// Keeps the disk's own error as it is, by which a fault that may pass is told from damage.
fn cause(error: impl Into<redb::Error>) -> anyhow::Error {
    match error.into() {
        redb::Error::Io(fault) => fault.into(),
        other => other.into(),
    }
}

impl Objects {
    pub fn open(dir: &Path) -> Result<Self> {
        let blobs = dir.join("blobs");
        fs::create_dir_all(&blobs)?;
        let path = dir.join("index.redb");
        let fill = |draft: &Path| Database::create(draft).map(drop).map_err(std::io::Error::other);
        tidewell_node::create_atomically(&path, fill)?;
        let index = Database::builder().set_cache_size(INDEX_CACHE_BYTES).open(path).map_err(cause)?;
        let transaction = index.begin_write().map_err(cause)?;
        let start = Tables::open(&transaction)?.add("starts", 1)?;
        transaction.commit().map_err(cause)?;

        let disk = Arc::new(Disk { index, blobs });
        let (changes, mut queue) = mpsc::channel::<Queued>(BATCH_CHANGES_MAX);
        let (writer, sweeper) = (disk.clone(), disk.clone());
        std::thread::spawn(move || {
            let mut batch = Vec::new();
            while queue.blocking_recv_many(&mut batch, BATCH_CHANGES_MAX) > 0 {
                // After a failed write, only recovery knows what the disk holds.
                if let Err(error) = writer.commit(std::mem::take(&mut batch)) {
                    tidewell_node::recover_from(error);
                }
            }
        });
        std::thread::spawn(move || {
            if let Err(error) = sweeper.remove_unnamed_blobs(start << START_SHIFT) {
                tracing::warn!(%error, "unfinished uploads were not removed");
            }
        });
        Ok(Self { disk, changes, next_blob: AtomicU64::new(start << START_SHIFT) })
    }

    /// An unused id, and where its file belongs if it is too large for the index.
    pub fn new_blob(&self) -> (u64, PathBuf) {
        let blob = self.next_blob.fetch_add(1, Ordering::Relaxed);
        (blob, self.disk.path(blob))
    }

    /// Returns once the change is durable.
    pub async fn apply(&self, change: Change) -> Result<Outcome> {
        let (reply, outcome) = oneshot::channel();
        self.changes.send((change, reply)).await.ok().context("the index has stopped")?;
        Ok(outcome.await?)
    }

    pub fn get(&self, key: &str) -> Result<Option<(Object, Content)>> {
        let mut vanished = None;
        loop {
            let transaction = self.disk.index.begin_read()?;
            let Some(entry) = transaction.open_table(KEYS)?.get(key.as_bytes())?.map(|e| e.value()) else {
                return Ok(None);
            };
            let object = Object::from(entry);
            if object.size <= INLINE_BYTES_MAX {
                let inline = transaction.open_table(INLINE)?;
                let bytes = inline.get(object.blob)?.context("the index lacks a blob")?;
                return Ok(Some((object, Content::Inline(bytes.value().to_vec()))));
            }
            match File::open(self.disk.path(object.blob)) {
                Ok(file) => return Ok(Some((object, Content::File(file)))),
                Err(error) if vanished == Some(object.blob) => return Err(error.into()),
                // The key may have been deleted or replaced since it was looked up.
                Err(_) => vanished = Some(object.blob),
            }
        }
    }

    /// Visits, in order, the keys with this prefix that sort after `after`, while `visit` returns true.
    pub fn scan(&self, prefix: &str, after: &str, mut visit: impl FnMut(&str, Object) -> bool) -> Result<()> {
        let keys = self.disk.index.begin_read()?.open_table(KEYS)?;
        let from = if after < prefix {
            Bound::Included(prefix.as_bytes())
        } else {
            Bound::Excluded(after.as_bytes())
        };
        for entry in keys.range((from, Bound::Unbounded))? {
            let (key, object) = entry?;
            let key = str::from_utf8(key.value())?;
            if !key.starts_with(prefix) || !visit(key, object.value().into()) {
                break;
            }
        }
        Ok(())
    }

    /// The number of objects, the sum of their sizes, and the sum with shared bytes counted once.
    pub fn totals(&self) -> Result<[u64; 3]> {
        let transaction = self.disk.index.begin_read()?;
        let totals = transaction.open_table(TOTALS)?;
        let total = |name| anyhow::Ok(totals.get(name)?.map_or(0, |total| total.value()));
        Ok([transaction.open_table(KEYS)?.len()?, total("stored_bytes")?, total("disk_bytes")?])
    }
}

impl Disk {
    fn path(&self, blob: u64) -> PathBuf {
        self.blobs.join(format!("{blob:016x}"))
    }

    fn commit(&self, batch: Vec<Queued>) -> Result<()> {
        if batch.iter().any(|(change, _)| matches!(change, Change::Put { inline: None, .. })) {
            File::open(&self.blobs)?.sync_all()?;
        }
        let transaction = self.index.begin_write()?;
        let mut tables = Tables::open(&transaction)?;
        let mut replies = Vec::with_capacity(batch.len());
        for (change, reply) in batch {
            replies.push((reply, tables.apply(change)?));
        }
        let unnamed = tables.finish()?;
        transaction.commit()?;
        for (reply, outcome) in replies {
            let _ = reply.send(outcome);
        }
        for blob in unnamed {
            let _ = fs::remove_file(self.path(blob));
        }
        Ok(())
    }

    fn remove_unnamed_blobs(&self, below: u64) -> Result<()> {
        for entry in fs::read_dir(&self.blobs)? {
            let entry = entry?;
            let blob = u64::from_str_radix(&entry.file_name().to_string_lossy(), 16)?;
            if blob < below && self.index.begin_read()?.open_table(REFERENCES)?.get(blob)?.is_none() {
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

/// The index during one write transaction.
struct Tables<'a> {
    keys: Table<'a, &'static [u8], (u64, u64, i64)>,
    references: Table<'a, u64, u64>,
    inline: Table<'a, u64, &'static [u8]>,
    totals: Table<'a, &'static str, u64>,
    stored_bytes_added: i64,
    disk_bytes_added: i64,
    unnamed_files: Vec<u64>,
    now_ms: i64,
}

impl<'a> Tables<'a> {
    fn open(transaction: &'a redb::WriteTransaction) -> Result<Self> {
        Ok(Self {
            keys: transaction.open_table(KEYS)?,
            references: transaction.open_table(REFERENCES)?,
            inline: transaction.open_table(INLINE)?,
            totals: transaction.open_table(TOTALS)?,
            stored_bytes_added: 0,
            disk_bytes_added: 0,
            unnamed_files: Vec::new(),
            now_ms: jiff::Timestamp::now().as_millisecond(),
        })
    }

    fn apply(&mut self, change: Change) -> Result<Outcome> {
        match change {
            Change::Put { key, blob, size, inline, condition } => {
                let allowed = match condition {
                    Condition::Any => true,
                    Condition::Absent => self.find(&key)?.is_none(),
                    Condition::Blob(expected) => self.find(&key)?.is_some_and(|old| old.blob == expected),
                };
                if !allowed {
                    self.unnamed_files.extend(inline.is_none().then_some(blob));
                    return Ok(Outcome::ConditionFailed);
                }
                if let Some(bytes) = inline {
                    self.inline.insert(blob, &bytes[..])?;
                }
                self.disk_bytes_added += size as i64;
                self.name(&key, blob, size)
            }
            Change::Copy { from, to } => match self.find(&from)? {
                Some(source) => self.name(&to, source.blob, source.size),
                None => Ok(Outcome::NoSuchKey),
            },
            Change::Delete { keys } => {
                for key in keys {
                    let old = self.keys.remove(key.as_bytes())?.map(|old| old.value().into());
                    self.release(old)?;
                }
                Ok(Outcome::Deleted)
            }
        }
    }

    fn find(&self, key: &str) -> Result<Option<Object>> {
        Ok(self.keys.get(key.as_bytes())?.map(|entry| entry.value().into()))
    }

    fn reference_count(&self, blob: u64) -> Result<u64> {
        Ok(self.references.get(blob)?.map_or(0, |count| count.value()))
    }

    fn name(&mut self, key: &str, blob: u64, size: u64) -> Result<Outcome> {
        self.references.insert(blob, self.reference_count(blob)? + 1)?;
        self.stored_bytes_added += size as i64;
        let entry = (blob, size, self.now_ms);
        let old = self.keys.insert(key.as_bytes(), entry)?.map(|old| old.value().into());
        self.release(old)?;
        Ok(Outcome::Stored(entry.into()))
    }

    fn release(&mut self, object: Option<Object>) -> Result<()> {
        let Some(Object { blob, size, .. }) = object else { return Ok(()) };
        self.stored_bytes_added -= size as i64;
        match self.reference_count(blob)? - 1 {
            0 => {
                self.references.remove(blob)?;
                self.disk_bytes_added -= size as i64;
                if self.inline.remove(blob)?.is_none() {
                    self.unnamed_files.push(blob);
                }
            }
            left => drop(self.references.insert(blob, left)?),
        }
        Ok(())
    }

    fn add(&mut self, name: &str, amount: i64) -> Result<u64> {
        let total = self.totals.get(name)?.map_or(0, |total| total.value()).strict_add_signed(amount);
        self.totals.insert(name, total)?;
        Ok(total)
    }

    /// Gives the files to remove once the transaction has committed.
    fn finish(mut self) -> Result<Vec<u64>> {
        self.add("stored_bytes", self.stored_bytes_added)?;
        self.add("disk_bytes", self.disk_bytes_added)?;
        Ok(self.unnamed_files)
    }
}
