//! Raft's log and vote. All of it is in memory, since it is cut every few MiB unless the backup lags, and the file is read only at a start.
//!
//! One thread makes every write, in order, and syncs whatever has queued up at once. An entry can be read as soon
//! as it is queued, so the leader's sync overlaps with its followers'. Other changes show once they are synced.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};
use parking_lot::Mutex;
use tidewell_core::format::append_postcard;
use tokio::sync::{Notify, oneshot};

use super::OrIo;
use super::log_file::{LogFile, Write};
use crate::entries::{Entry, LogId, Types, Vote};
use crate::timings::{Recent, Span};

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone, Default)]
struct Log {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Bytes>,
    written_bytes: u64,
}

impl Log {
    fn apply(&mut self, write: &Write) {
        match write {
            Write::Entry(index, entry) => {
                self.written_bytes += entry.len() as u64;
                self.entries.insert(*index, entry.clone());
            }
            Write::TruncateFrom(index) => drop(self.entries.split_off(index)),
            Write::Vote(vote) => self.vote = Some(*vote),
            Write::Purge(through) => {
                self.purged = Some(*through);
                self.entries = self.entries.split_off(&(through.index + 1));
            }
        }
    }

    fn as_writes(&self) -> Vec<Write> {
        let entries = self.entries.iter().map(|(index, entry)| Write::Entry(*index, entry.clone()));
        self.vote.map(Write::Vote).into_iter().chain(self.purged.map(Write::Purge)).chain(entries).collect()
    }
}

#[derive(Clone)]
pub struct LogStore {
    log: Arc<Mutex<Log>>,
    /// Raft's own limits on entries in flight bound this queue.
    writes: mpsc::Sender<(Vec<Write>, Done)>,
    grown: Arc<Notify>,
    syncs: Arc<Mutex<Syncs>>,
}

#[derive(Default)]
struct Syncs {
    took: Recent,
    under_way_since: Option<Instant>,
}

impl LogStore {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let (path, mut log) = (folder.join("raft.log"), Log::default());
        LogFile::read(&path)?.iter().for_each(|write| log.apply(write));
        // What was read may not have been synced, and a torn frame must not outlast its place being written again.
        let file = LogFile::create(&path, log.as_writes())?;
        let ((writes, queue), synced) = (mpsc::channel(), log.clone());
        let syncs = Arc::<Mutex<Syncs>>::default();
        let timed = syncs.clone();
        std::thread::Builder::new()
            .name("catalog-log".into())
            .spawn(move || write_all(file, synced, &queue, &timed))?;
        Ok(Self { log: Arc::new(Mutex::new(log)), writes, grown: Arc::default(), syncs })
    }

    pub fn sync_time(&self) -> Span {
        let syncs = self.syncs.lock();
        syncs.took.span(syncs.under_way_since.map(|since| since.elapsed()).unwrap_or_default())
    }

    /// What the log held at the start, and all that has been added since.
    pub fn written_bytes(&self) -> u64 {
        self.log.lock().written_bytes
    }

    /// The entry with which those from `first` on come to this many bytes, if they do.
    pub fn index_after_bytes(&self, first: u64, bytes: u64) -> Option<u64> {
        let mut sum = 0;
        self.log.lock().entries.range(first..).find_map(|(index, entry)| {
            sum += entry.len() as u64;
            (sum >= bytes).then_some(*index)
        })
    }

    /// Waits until it has an entry at `index` or beyond.
    pub async fn reaches(&self, index: u64) {
        loop {
            let grown = self.grown.notified();
            if self.log.lock().entries.last_key_value().is_some_and(|(last, _)| *last >= index) {
                return;
            }
            grown.await;
        }
    }

    fn queue(&self, writes: Vec<Write>, done: Done) -> io::Result<()> {
        self.writes.send((writes, done)).map_err(|_| io::Error::other("the log's thread has ended"))
    }

    async fn sync(&self, writes: Vec<Write>) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.queue(writes, Box::new(|result| drop(done.send(result))))?;
        result.await.or_io()?
    }

    async fn write(&self, write: Write) -> io::Result<()> {
        self.sync(vec![write.clone()]).await?;
        self.log.lock().apply(&write);
        Ok(())
    }

    /// Gives the disk's own error if a write has failed, of which Raft keeps only the text.
    pub async fn check(&self) -> io::Result<()> {
        self.sync(Vec::new()).await
    }
}

/// Stops at the first failure, since what the file then holds is unknown.
fn write_all(
    mut file: LogFile,
    mut synced: Log,
    queue: &mpsc::Receiver<(Vec<Write>, Done)>,
    syncs: &Mutex<Syncs>,
) {
    while let Ok(first) = queue.recv() {
        let (writes, done): (Vec<_>, Vec<_>) = [first].into_iter().chain(queue.try_iter()).unzip();
        let writes: Vec<_> = writes.into_iter().flatten().collect();
        writes.iter().for_each(|write| synced.apply(write));
        let purges = writes.iter().any(|write| matches!(write, Write::Purge(_)));
        let began = *syncs.lock().under_way_since.insert(Instant::now());
        let result = if purges { file.replace(synced.as_writes()) } else { file.append(writes) };
        {
            let syncs = &mut *syncs.lock();
            syncs.took.note(began.elapsed());
            syncs.under_way_since = None;
        }
        if let Err(fault) = result {
            let later = queue.iter().map(|(_, done)| done);
            return done.into_iter().chain(later).for_each(|done| done(Err(copy_of(&fault))));
        }
        done.into_iter().for_each(|done| done(Ok(())));
    }
}

/// Keeps what tells a fault that may pass from damage.
fn copy_of(fault: &io::Error) -> io::Error {
    fault
        .raw_os_error()
        .map_or_else(|| io::Error::new(fault.kind(), fault.to_string()), io::Error::from_raw_os_error)
}

fn decode(entry: &Bytes) -> io::Result<Entry> {
    postcard::from_bytes(entry).or_io()
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let entries: Vec<_> = {
            let log = self.log.lock();
            let from = log.entries.range((range.start_bound(), Bound::Unbounded));
            from.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect()
        };
        entries.iter().map(decode).collect()
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.log.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.log.lock();
        let last = log.entries.values().next_back().map(decode).transpose()?.map(|entry| entry.log_id);
        Ok(LogState { last_purged_log_id: log.purged, last_log_id: last.or(log.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(Write::Vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let encode = |entry: Entry| {
            let encoded = append_postcard(&entry, Vec::new());
            Write::Entry(entry.log_id.index, encoded.into_boxed_slice().into())
        };
        let writes: Vec<_> = entries.into_iter().map(encode).collect();
        writes.iter().for_each(|write| self.log.lock().apply(write));
        self.grown.notify_waiters();
        self.queue(writes, Box::new(|result| flushed.io_completed(result)))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Write::TruncateFrom(last.map_or(0, |last| last.index + 1))).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.write(Write::Purge(through)).await
    }
}
