//! Raft's state machine: applies entries to the table, flushes it, and tells the leader what changed.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::{Stream, TryStreamExt};
use openraft::alias::SnapshotOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot};
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use redb::{
    Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition, WriteTransaction,
};
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::backup::asked_decision;
use tidewell_catalog_state::{
    Duty, NodeRecord, Op, Outcome, RowChange, apply, duties_beyond, likely_keys, read,
};
use tidewell_core::{DatabaseId, Format, NodeName};
use tidewell_wire::catalog::Applied;
use tidewell_wire::keyring::{RenewLeases, Renewal};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;

use super::revoked::Revoked;
use super::table::{Changes, Draft, FileTable, Layers};
use super::verdicts::{EntrysVerdicts, VERDICTS, Verdicts};
use super::{Image, OrIo, Transfer, cause};
use crate::entries::{Batch, Entry, LogId, Membership, SnapshotMeta, Types};

pub(super) type KeyValues<'a> = TableDefinition<'a, &'static [u8], &'static [u8]>;
pub(super) const STATE: KeyValues = TableDefinition::new("state");
const PROGRESS: TableDefinition<(), &[u8]> = TableDefinition::new("progress");
/// A flush copies every page that it changes, and the file keeps the room, so flushes must stay small beside the file.
/// But the larger they are, the more changes share a page or undo each other.
const FLUSH_AT_SCATTERED_KEYS: RangeInclusive<usize> = 4096..=24_576;
const BLOCKS_FOR_A_SCATTERED_KEY: usize = 32;
const FLUSH_AT_KEYS: usize = 32_768;
/// Applying waits for a flush once this many changed keys are in memory. In a rush one begins at half as many.
const RECENT_KEYS_MAX: usize = 524_288;
const SCATTERED_KEYS_MAX: usize = 131_072;
/// Entries of this size show that commands queue. Flushes then wait, since they cost more than applying does, and the
/// same rows tend to change again.
const RUSH_OPS: usize = 256;
const RUSH_LINGERS: Duration = Duration::from_secs(1);
/// From this size on, a batch is worth a thread that unpacks its blocks ahead of it.
const READ_AHEAD_OPS: usize = 64;
const DEPARTURES_MAX: usize = 8192;

/// Hears of each op once readers can see it, and before its sender does.
pub trait Watcher: Send + Sync {
    fn applied(self: Arc<Self>, rows: Vec<RowChange>, nodes: Vec<NodeRecord>);
}

/// How far the table has got.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress(SnapshotMeta);

impl Format for Progress {
    const NAME: &'static str = "catalog progress";
    const MAGIC: [u8; 4] = *b"TWpr";
    const VERSION: u16 = 1;
}

struct Current {
    layers: Layers,
    applied: SnapshotMeta,
    /// Under the same lock, so that no reader sees a revocation which it lacks.
    revoked: Revoked,
}

#[derive(Default)]
struct Audience {
    watcher: Option<Weak<dyn Watcher>>,
    /// The latest computes and page servers that rows stopped naming. The last leader may not have told them.
    departures: VecDeque<(NodeName, DatabaseId)>,
}

pub(super) struct Shared {
    pub database: Database,
    /// The memory for cached values. The file's cache of packed blocks has as much.
    values_bytes: usize,
    current: RwLock<Current>,
    /// Locked before `current`, and held while an entry is applied.
    audience: Mutex<Audience>,
    /// What the file holds. Locked while the file's table is being changed.
    flushed: Mutex<Option<LogId>>,
    verdicts: Verdicts,
    rushed_at: Mutex<Option<Instant>>,
    pub flush_wanted: Notify,
    pub receiving: Mutex<Option<Transfer>>,
}

#[derive(Clone)]
pub struct State(pub(super) Arc<Shared>);

impl State {
    pub fn open(folder: &Path, cache_bytes: usize) -> io::Result<Self> {
        let values_bytes = cache_bytes / 4 * 3;
        let database = super::open(folder, "state.redb", cache_bytes - values_bytes)?;
        write(&database, |transaction| {
            transaction.open_table(STATE)?;
            transaction.open_table(PROGRESS)?;
            transaction.open_table(VERDICTS)?;
            super::snapshot::drop_unfinished(transaction)
        })?;
        let (file, applied) = read_file(&database)?;
        Ok(Self(Arc::new(Shared {
            verdicts: Verdicts::load(&database)?,
            database,
            values_bytes,
            flushed: Mutex::new(applied.last_log_id),
            current: RwLock::new(Current {
                layers: Layers::new(file, values_bytes),
                applied,
                revoked: Revoked::new(),
            }),
            audience: Mutex::default(),
            rushed_at: Mutex::default(),
            flush_wanted: Notify::new(),
            receiving: Mutex::default(),
        })))
    }

    /// Applying waits while `read` runs, so it should be brief.
    pub fn read<T>(&self, read: impl FnOnce(&Layers) -> T) -> T {
        read(&self.0.current.read().layers)
    }

    pub fn renew_leases(&self, request: RenewLeases) -> Renewal {
        self.0.current.read().revoked.renew(request)
    }

    /// Builds a watcher from the table and the latest departures. It hears of every op after those.
    pub fn watch<W: Watcher + 'static>(
        &self,
        build: impl FnOnce(&Layers, &VecDeque<(NodeName, DatabaseId)>) -> Arc<W>,
    ) -> Arc<W> {
        let mut audience = self.0.audience.lock();
        let watcher = self.read(|table| build(table, &audience.departures));
        audience.watcher = Some(Arc::downgrade(&watcher) as Weak<dyn Watcher>);
        watcher
    }

    pub fn applied_index(&self) -> u64 {
        self.applied_id().map_or(0, |applied| applied.index)
    }

    pub fn applied_id(&self) -> Option<LogId> {
        self.0.current.read().applied.last_log_id
    }

    pub async fn until_flush_is_wanted(&self) {
        self.0.flush_wanted.notified().await
    }

    pub fn is_rushed(&self) -> bool {
        self.0.rushed_at.lock().is_some_and(|at| at.elapsed() < RUSH_LINGERS)
    }

    pub async fn flush(&self) -> io::Result<()> {
        let state = self.clone();
        spawn_blocking(move || state.flush_now(())).await?
    }

    /// Returns once a flush has taken the recent changes. If it fails, so does the next one.
    async fn begin_flush(&self) {
        let (state, (taken, is_taken)) = (self.clone(), oneshot::channel::<()>());
        spawn_blocking(move || {
            state.flush_now(taken).inspect_err(|error| tracing::error!(%error, "can't flush"))
        });
        is_taken.await.ok();
    }

    /// Drops `taken` when it has taken the recent changes.
    fn flush_now(&self, taken: impl Sized) -> io::Result<()> {
        let mut flushed = self.0.flushed.lock();
        let mut current = self.0.current.write();
        if current.applied.last_log_id == *flushed {
            return Ok(());
        }
        if !current.layers.flushing.is_empty() {
            return Err(io::Error::other("an earlier flush failed"));
        }
        let (changes, applied) = (current.layers.start_flush(), current.applied.clone());
        drop((current, taken));
        let edits = super::blocks::repack(&read_file(&self.0.database)?.0, &changes)?;
        let [first, end] = [*flushed, applied.last_log_id].map(|last| last.map_or(0, |it| it.index + 1));
        write(&self.0.database, |transaction| {
            super::blocks::write(&mut transaction.open_table(STATE)?, &edits)?;
            self.0.verdicts.flush(transaction, first..end)?;
            save_progress(transaction, &applied)
        })?;
        *flushed = applied.last_log_id;
        let file = read_file(&self.0.database)?.0;
        let unpacked = self.0.current.write().layers.flushed(file);
        drop(unpacked);
        Ok(())
    }

    /// The state as of the last flush. Nothing is copied until someone reads it.
    pub fn snapshot(&self) -> io::Result<SnapshotOf<Types, Image>> {
        let (file, meta) = read_file(&self.0.database)?;
        Ok(Snapshot { meta, snapshot: Image::Flushed(file) })
    }

    fn install(&self, meta: SnapshotMeta, image: Image) -> io::Result<()> {
        let mut flushed = self.0.flushed.lock();
        write(&self.0.database, |transaction| {
            image.replace_state(transaction)?;
            save_progress(transaction, &meta)
        })?;
        *flushed = meta.last_log_id;
        *self.0.current.write() = Current {
            layers: Layers::new(read_file(&self.0.database)?.0, self.0.values_bytes),
            applied: meta,
            revoked: Revoked::new(),
        };
        Ok(())
    }

    pub fn verdicts(&self) -> &Verdicts {
        &self.0.verdicts
    }

    fn apply_entry(&self, entry: Entry) -> Vec<Applied> {
        let mut audience = self.0.audience.lock();
        let current = self.0.current.upgradable_read();
        let identity = |current: &Current| {
            let era = read::backup(&current.layers).map(|backup| backup.era);
            (era, *current.applied.last_membership.log_id())
        };
        let before = identity(&current);
        let (mut identifies, mut membership, mut verdicts) = (false, None, EntrysVerdicts::default());
        let mut draft = Draft { below: &current.layers, changes: Changes::new() };
        let outcomes: Vec<_> = match entry.payload {
            EntryPayload::Normal(batch) => {
                identifies = batch.ops.iter().any(|op| matches!(op, Op::Identify(_)));
                apply_batch(&mut draft, batch, &mut verdicts)
            }
            EntryPayload::Membership(members) => {
                membership = Some(Membership::new(Some(entry.log_id), members));
                Vec::new()
            }
            EntryPayload::Blank => Vec::new(),
        };
        self.0.verdicts.record(entry.log_id.index, verdicts);
        let revoked = read::revoked_between(draft.below, &draft, draft.changes.keys().map(|key| &key[..]));
        let (revoked, changes) = (revoked.collect(), draft.changes);
        let mut current = RwLockUpgradableReadGuard::upgrade(current);
        current.revoked.note(revoked);
        changes.into_iter().for_each(|(key, value)| current.layers.change(key, value));
        current.applied.last_log_id = Some(entry.log_id);
        if let Some(membership) = membership {
            current.applied.last_membership = membership;
        }
        // A member that starts reads these from the file, before Raft has replayed its log.
        if identifies || identity(&current) != before || outcomes.iter().any(|outcome| outcome.node.is_some())
        {
            self.0.flush_wanted.notify_one();
        }
        drop(current);
        let (mut rows, mut nodes) = (Vec::with_capacity(outcomes.len()), Vec::new());
        let split = |mut outcome: Outcome| {
            rows.append(&mut outcome.rows);
            nodes.extend(outcome.node);
            outcome.applied
        };
        let answers = outcomes.into_iter().map(split).collect();
        audience.tell(rows, nodes);
        answers
    }
}

fn scattered_keys_to_flush(table: &Layers) -> usize {
    let (least, most) = FLUSH_AT_SCATTERED_KEYS.into_inner();
    (table.file.len().unwrap_or(0) as usize / BLOCKS_FOR_A_SCATTERED_KEY).clamp(least, most)
}

fn apply_batch(draft: &mut Draft, Batch { now, ops }: Batch, verdicts: &mut EntrysVerdicts) -> Vec<Outcome> {
    std::thread::scope(|scope| {
        if ops.len() >= READ_AHEAD_OPS {
            // The first ops will have been applied by the time that it runs.
            let keys: Vec<_> = ops.iter().skip(READ_AHEAD_OPS / 8).flat_map(likely_keys).collect();
            let table = draft.below;
            scope.spawn(move || keys.iter().for_each(|key| table.read_ahead(key)));
        }
        let judge = |(place, op)| {
            let (asked, outcome) = (asked_decision(&op), apply(draft, now, op));
            verdicts.add(place, asked, &outcome);
            outcome
        };
        (0..).zip(ops).map(judge).collect()
    })
}

impl Audience {
    fn tell(&mut self, rows: Vec<RowChange>, nodes: Vec<NodeRecord>) {
        for change in &rows {
            let Some(after) = &change.after else { continue };
            let left = duties_beyond(change.before.as_ref(), Some(after)).into_iter();
            self.departures
                .extend(left.filter(|it| it.1 != Duty::Log).map(|it| (it.0.clone(), after.row.id)));
        }
        self.departures.drain(..self.departures.len().saturating_sub(DEPARTURES_MAX));
        if let Some(watcher) = self.watcher.as_ref().and_then(Weak::upgrade) {
            watcher.applied(rows, nodes);
        }
    }
}

/// Commits durably, with what redb needs to reopen after a crash without walking the whole file.
pub(super) fn write(
    database: &Database,
    change: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error>,
) -> io::Result<()> {
    let mut transaction = database.begin_write().or_io()?;
    transaction.set_quick_repair(true);
    change(&transaction).map_err(cause)?;
    transaction.commit().map_err(cause)
}

fn save_progress(transaction: &WriteTransaction, applied: &SnapshotMeta) -> Result<(), redb::Error> {
    transaction.open_table(PROGRESS)?.insert((), &Progress(applied.clone()).encode()[..])?;
    Ok(())
}

fn read_file(database: &Database) -> io::Result<(FileTable, SnapshotMeta)> {
    let transaction = database.begin_read().or_io()?;
    let progress = transaction.open_table(PROGRESS).or_io()?;
    let progress =
        progress.get(()).or_io()?.map(|bytes| Progress::decode(bytes.value())).transpose().or_io()?;
    Ok((transaction.open_table(STATE).or_io()?, progress.unwrap_or_default().0))
}

impl RaftSnapshotBuilder<Types> for State {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Image>> {
        self.flush().await?;
        self.snapshot()
    }
}

impl RaftStateMachine<Types> for State {
    type SnapshotData = Image;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let applied = self.0.current.read().applied.clone();
        Ok((applied.last_log_id, applied.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let results = self.apply_entry(entry);
            let ops = results.len();
            if let Some(responder) = responder {
                responder.send(results);
            }
            if ops >= RUSH_OPS {
                *self.0.rushed_at.lock() = Some(Instant::now());
            }
            match self.read(|table| (table.recent.len(), table.scattered)) {
                (RECENT_KEYS_MAX.., _) | (_, SCATTERED_KEYS_MAX..) => self.begin_flush().await,
                (keys, scattered)
                    if self.is_rushed()
                        && keys < RECENT_KEYS_MAX / 2
                        && scattered < SCATTERED_KEYS_MAX / 2 => {}
                (keys, scattered)
                    if keys >= FLUSH_AT_KEYS || scattered >= self.read(scattered_keys_to_flush) =>
                {
                    self.0.flush_wanted.notify_waiters();
                }
                _ => {}
            }
            // The entry's senders are woken on this thread, and mustn't wait for the next.
            if ops >= READ_AHEAD_OPS {
                tokio::task::yield_now().await
            } else {
                tokio::task::consume_budget().await
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let (state, meta) = (self.clone(), meta.clone());
        spawn_blocking(move || state.install(meta, image)).await?
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Image>>> {
        Ok(Some(self.snapshot()?).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}
