//! The state machine behind its lock, the writing of its batches, and its timer.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tidewell_core::DatabaseId;
use tidewell_log_state::{DiskRead, LogNode, Output};
use tidewell_net::Link;
use tidewell_node::Node;
use tidewell_node::metrics::Histogram;
use tidewell_wire::log::CopySegment;
use tidewell_wire::rebuild::Uploaded;
use tokio::sync::{Notify, Semaphore, mpsc, watch};

use crate::disk::{Disk, Folder};
use crate::notes::Notes;
use crate::stamp_file::StampFile;
use crate::upkeep;

/// Reads from disk at once. More would take the disk from commits.
const READS_RUNNING_MAX: usize = 8;
const READS_WAITING_MAX: usize = 4096;

/// A small batch for a quick disk is written by the thread that received it. That spares a wake-up as long as the
/// sync itself, and holds up confirmations and reads by no more than this.
const INLINE_TIME_MAX: Duration = Duration::from_micros(700);
const INLINE_BYTES_MAX: u64 = 256 << 10;
/// A sync costs as much CPU as tens of appends, here and at each compute that it answers. So while this many writers
/// commit in `CROWD_GAP`, syncs start that far apart. A few writers, however fast, never wait for that.
const CROWD_WRITERS: f64 = 20.0;
const CROWD_GAP: Duration = Duration::from_millis(1);
/// A larger batch doesn't wait for the gap.
const CROWD_BYTES_MAX: u64 = 64 << 10;

struct Shared {
    state: LogNode<Link>,
    batches_taken: u64,
    last_sync: Duration,
    /// When the last batch was taken, and a running mean of the writers that commit in a gap.
    taken_at: Duration,
    crowd: f64,
    /// When the timer will next tick.
    alarm: Duration,
}

impl Shared {
    /// Whether a batch waits that is not for the executor to write.
    fn has_slow_batch(&self) -> bool {
        self.state.has_batch()
            && (self.state.unsynced_bytes() > INLINE_BYTES_MAX
                || self.last_sync >= INLINE_TIME_MAX
                || self.is_crowded())
    }

    fn is_crowded(&self) -> bool {
        self.crowd >= CROWD_WRITERS
    }
}

pub struct Server {
    pub node: Arc<Node>,
    pub folder: Folder,
    pub notes: Arc<Notes>,
    pub stamp_file: StampFile,
    started: Instant,
    shared: Mutex<Shared>,
    slow_batch: Condvar,
    /// Held from taking a batch until it is acknowledged, and locked before `shared`.
    disk: Mutex<Disk>,
    sync_seconds: Histogram,
    quick_batch: Notify,
    batches_synced: watch::Sender<u64>,
    alarm_moved: Notify,
    stamps_hurried: Notify,
    reads_running: Semaphore,
    reads_waiting: Arc<Semaphore>,
    /// Held while the catalog is being asked, so that a slow one gets no second question.
    pub polling: Arc<Semaphore>,
    /// Segments that the node lacks records of, for the copier.
    pub short: mpsc::Sender<CopySegment>,
}

impl Server {
    pub fn start(
        node: Arc<Node>,
        folder: Folder,
        state: LogNode<Link>,
        notes: Arc<Notes>,
        stamp_file: StampFile,
        short: mpsc::Sender<CopySegment>,
    ) -> io::Result<Arc<Self>> {
        let disk = Disk::open(folder.clone())?;
        let server = Arc::new(Self {
            sync_seconds: node.metrics.seconds("log_sync_seconds", "The time to make one batch durable"),
            node,
            folder,
            notes,
            stamp_file,
            started: Instant::now(),
            shared: Mutex::new(Shared {
                state,
                batches_taken: 0,
                last_sync: Duration::ZERO,
                taken_at: Duration::ZERO,
                crowd: 0.0,
                alarm: Duration::ZERO,
            }),
            slow_batch: Condvar::new(),
            disk: Mutex::new(disk),
            quick_batch: Notify::new(),
            batches_synced: watch::Sender::new(0),
            alarm_moved: Notify::new(),
            stamps_hurried: Notify::new(),
            reads_running: Semaphore::new(READS_RUNNING_MAX),
            reads_waiting: Arc::new(Semaphore::new(READS_WAITING_MAX)),
            polling: Arc::new(Semaphore::new(1)),
            short,
        });
        let (writer, runtime) = (server.clone(), tokio::runtime::Handle::current());
        std::thread::Builder::new().name("log-disk".into()).spawn(move || {
            let _context = runtime.enter();
            writer.write_in_background()
        })?;
        server.node.network.executor().spawn_patient(server.clone().write_inline());
        tokio::spawn(server.clone().keep_time());
        Ok(server)
    }

    /// Changes the state and carries out its outputs. What it queued for the disk waits for [`Self::start_batch`].
    pub fn apply<T>(self: &Arc<Self>, change: impl FnOnce(&mut LogNode<Link>, Duration) -> T) -> T {
        let (result, outputs) = self.step(change);
        for output in outputs {
            match output {
                Output::Reply(link, reply) => drop(link.notify(&reply)),
                Output::Read(link, read) => self.start_read(link, read),
                Output::Poll(databases) => upkeep::poll(self, databases),
            }
        }
        result
    }

    /// As [`Self::apply`], and starts the disk.
    pub fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut LogNode<Link>, Duration) -> T) -> T {
        let result = self.apply(change);
        self.start_batch();
        result
    }

    /// Due before a trim for these uploads. It returns once there is a note of each that the node has records under.
    ///
    /// Each comes with the lineage that wrote its head. A note names a later one only if records of that go, since a
    /// rebuild doubts every lineage that a note reaches.
    pub async fn note_uploads(&self, uploads: Vec<(DatabaseId, Uploaded, u64)>) {
        let due = Vec::from_iter(uploads.into_iter().filter_map(|(database, uploaded, writer)| {
            let dropped = self.shared.lock().state.last_lineage_under(database, uploaded)?;
            Some((database, Uploaded { lineage: writer.max(dropped), ..uploaded }))
        }));
        if !due.is_empty() {
            self.notes.add_uploads(due).await;
        }
    }

    fn step<T>(&self, change: impl FnOnce(&mut LogNode<Link>, Duration) -> T) -> (T, Vec<Output<Link>>) {
        let mut shared = self.shared.lock();
        let now = self.started.elapsed();
        let result = change(&mut shared.state, now);
        if shared.state.stamps.is_hurried(now) {
            self.stamps_hurried.notify_one();
        }
        let deadline = shared.state.deadline();
        if deadline < shared.alarm {
            shared.alarm = deadline;
            self.alarm_moved.notify_one();
        }
        (result, shared.state.outputs())
    }

    /// Has what is queued written, once every connection that has something to say has been read.
    pub fn start_batch(&self) {
        let shared = self.shared.lock();
        if shared.has_slow_batch() {
            self.slow_batch.notify_one();
        } else if shared.state.has_batch() {
            self.quick_batch.notify_one();
        }
    }

    pub fn are_stamps_hurried(&self) -> bool {
        self.shared.lock().state.stamps.is_hurried(self.started.elapsed())
    }

    pub async fn until_stamps_are_hurried(&self) {
        while !self.are_stamps_hurried() {
            self.stamps_hurried.notified().await;
        }
    }

    /// Changes after each batch.
    pub fn watch_syncs(&self) -> watch::Receiver<u64> {
        self.batches_synced.subscribe()
    }

    /// Waits until everything queued so far is on disk.
    pub async fn durable(&self) {
        let last = {
            let shared = self.shared.lock();
            shared.batches_taken + u64::from(shared.state.has_batch())
        };
        self.batches_synced
            .subscribe()
            .wait_for(|synced| *synced >= last)
            .await
            .expect("the sender lives here");
    }

    /// Each of the two writers looks again after its batch, so one that finds the disk taken may leave it at that.
    async fn write_inline(self: Arc<Self>) {
        loop {
            self.quick_batch.notified().await;
            let Some(mut disk) = self.disk.try_lock() else { continue };
            if !self.shared.lock().has_slow_batch() {
                // Replies that are ready leave first.
                self.node.network.flush_after(|| ());
                self.write_batch(&mut disk);
            }
            drop(disk);
            self.start_batch();
        }
    }

    fn write_in_background(self: &Arc<Self>) {
        loop {
            let mut shared = self.shared.lock();
            self.slow_batch.wait_while(&mut shared, |shared| !shared.has_slow_batch());
            let turn = (shared.is_crowded() && shared.state.unsynced_bytes() <= CROWD_BYTES_MAX)
                .then(|| shared.taken_at + CROWD_GAP);
            drop(shared);
            turn.inspect(|turn| std::thread::sleep(turn.saturating_sub(self.started.elapsed())));
            self.write_batch(&mut self.disk.lock());
            self.start_batch();
        }
    }

    fn write_batch(self: &Arc<Self>, disk: &mut Disk) {
        let mut shared = self.shared.lock();
        let Some(batch) = shared.state.take_batch() else { return };
        shared.batches_taken += 1;
        let now = self.started.elapsed();
        let gaps = (now - std::mem::replace(&mut shared.taken_at, now)).div_duration_f64(CROWD_GAP);
        // A few writers that each commit several times in a gap are no crowd, so a short gap counts as half of one.
        let writers = batch.writers() as f64;
        shared.crowd += ((writers / gaps.max(0.5)).min(4.0 * CROWD_WRITERS) - shared.crowd) / 16.0;
        self.node.network.executor().allow_spinning(!shared.is_crowded());
        drop(shared);
        let started = Instant::now();
        if let Err(error) = batch.ops.iter().try_for_each(|op| self.stamp_file.around(op, || disk.apply(op)))
        {
            tidewell_node::recover_from(format_args!("can't write the log in {}: {error}", self.folder));
        }
        let took = started.elapsed();
        self.node.network.flush_after(|| self.apply(|state, now| state.synced(now, &batch)));
        self.shared.lock().last_sync = took;
        self.batches_synced.send_modify(|synced| *synced += 1);
        self.sync_seconds.observe(took.as_secs_f64());
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            self.update(|state, now| state.tick(now));
            let alarm = {
                let mut shared = self.shared.lock();
                if self.started.elapsed() > shared.taken_at + 100 * CROWD_GAP {
                    shared.crowd = 0.0;
                    self.node.network.executor().allow_spinning(true);
                }
                shared.alarm = shared.state.deadline();
                shared.alarm
            };
            tokio::time::timeout_at((self.started + alarm).into(), self.alarm_moved.notified()).await.ok();
        }
    }

    fn start_read(self: &Arc<Self>, link: Link, read: DiskRead) {
        let Ok(waiting) = self.reads_waiting.clone().try_acquire_owned() else {
            link.notify(&read.decline());
            return;
        };
        let server = self.clone();
        tokio::spawn(async move {
            let _turn = (waiting, server.reads_running.acquire().await);
            let reader = server.clone();
            tokio::task::spawn_blocking(move || reader.read(&link, read)).await.ok();
        });
    }

    fn read(self: &Arc<Self>, link: &Link, read: DiskRead) {
        // Running out of descriptors or memory says nothing about the file.
        let mut hindered = false;
        let (reply, damage) = read.run(|file, offset, bytes| {
            self.folder.read(file, offset, bytes).unwrap_or_else(|error| {
                hindered = error.kind() != io::ErrorKind::NotFound;
                Bytes::new()
            })
        });
        if let Some(damage) = damage.filter(|_| !hindered)
            && self.update(|state, _| state.damaged(damage))
        {
            tracing::error!(?damage, "a record is damaged, and counts as missing here");
        }
        link.notify(&reply);
    }
}
