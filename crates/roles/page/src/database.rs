//! One assignment of a database to this server: what its tasks and its readers share.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, PinId, Position};
use tidewell_layer_format::Point;
use tidewell_layer_reader::GroupRoom;
use tidewell_layer_writer::Timeline;
use tidewell_log_client::Follower;
use tidewell_wire::page::PageError;
use tidewell_wire::row::{History, Row};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::memory::Share;
use crate::open_groups::OpenGroups;
use crate::pupil::Pupil;
use crate::schedule::Demands;
use crate::verdict::Verdict;

/// A read of an old position holds it for at least this long, and at most twice as long.
const HOLD_TIME: Duration = Duration::from_secs(60);
const FILL_PAUSE_MAX: Duration = Duration::from_secs(2);

/// A database's pages, and the log that feeds them.
#[derive(Clone)]
pub struct Loaded {
    pub timeline: Arc<Timeline>,
    pub follower: Follower,
}

#[derive(Default)]
pub struct Progress {
    pub loaded: Option<Loaded>,
    pub applied: Position,
    /// Why the load, or the next record, last failed.
    pub failure: Option<PageError>,
}

/// The rehearsal of a restore. It has a task of its own, so that one which outlasts its call goes on until the caller asks again.
pub struct Rehearsal {
    pub task: AbortOnDropHandle<Result<Point, PageError>>,
    pub reads: Arc<AtomicU64>,
}

pub struct Database {
    pub id: DatabaseId,
    /// That of its pages. Its last row, which takes it away, may have another.
    pub history: History,
    /// It is only [read](crate::guests) here.
    pub is_guest: bool,
    pub row: watch::Sender<Arc<Row>>,
    pub progress: watch::Sender<Progress>,
    pub detached: CancellationToken,
    pub keeper_has_news: Notify,
    pub ingest_is_awaited: Notify,
    pub load_is_awaited: Notify,
    pub share: Share,
    pub pupil: Pupil,
    pub verdict: Verdict,
    /// Those that have outlasted a call, by their restores' pins.
    pub rehearsals: Mutex<HashMap<PinId, Rehearsal>>,
    /// How many pages its prefetches have asked for, while those last.
    pub prefetching: AtomicUsize,
    /// Its turn at the server's room, once that has been too many.
    pub group_room: OnceLock<Arc<GroupRoom>>,
    /// Its turn at the room for fills.
    pub fill_room: OnceLock<GroupRoom>,
    pub open_groups: OnceLock<Arc<OpenGroups>>,
    notes: Mutex<Notes>,
}

struct Notes {
    demands: Demands,
    /// The highest position that anyone has waited for.
    wanted: Position,
    /// The oldest position read in this period of `HOLD_TIME`, and in the one before.
    holds: [Option<Position>; 2],
    period_began: Instant,
    upload_failure: Option<PageError>,
    filled_at: Option<Instant>,
}

impl Notes {
    fn age_holds(&mut self) {
        let age = self.period_began.elapsed();
        if age >= HOLD_TIME {
            self.holds = [None, self.holds[0].filter(|_| age < 2 * HOLD_TIME)];
            self.period_began = Instant::now();
        }
    }
}

impl Database {
    pub fn new(row: Row, is_guest: bool, share: Share, pupil: Pupil, verdict: Verdict) -> Arc<Self> {
        let (demands, wanted, holds, upload_failure) = Default::default();
        Arc::new(Self {
            id: row.id,
            history: row.history(),
            is_guest,
            row: watch::Sender::new(Arc::new(row)),
            progress: watch::Sender::default(),
            detached: CancellationToken::new(),
            keeper_has_news: Notify::new(),
            ingest_is_awaited: Notify::new(),
            load_is_awaited: Notify::new(),
            share,
            pupil,
            verdict,
            rehearsals: Default::default(),
            prefetching: AtomicUsize::new(0),
            group_room: OnceLock::new(),
            fill_room: OnceLock::new(),
            open_groups: OnceLock::new(),
            notes: Mutex::new(Notes {
                demands,
                wanted,
                holds,
                period_began: Instant::now(),
                upload_failure,
                filled_at: None,
            }),
        })
    }

    /// Stops its tasks wherever they are. Whatever they leave half done is as harmless as after a crash.
    pub fn detach(&self) {
        self.detached.cancel();
    }

    pub fn row(&self) -> Arc<Row> {
        self.row.borrow().clone()
    }

    pub fn row_changed(&self, row: Row) {
        self.row.send_replace(Arc::new(row.clone()));
        // Those who wait for a lost commit hear of that.
        self.progress.send_if_modified(|_| row.extras.lost.is_some());
        let loaded = self.progress.borrow().loaded.clone();
        loaded.inspect(|loaded| loaded.follower.row_changed(row));
        self.keeper_has_news.notify_one();
        self.hurry_ingest();
    }

    pub fn hurry_load(&self) {
        self.load_is_awaited.notify_one();
    }

    pub fn hurry_ingest(&self) {
        self.ingest_is_awaited.notify_one();
    }

    /// Waits until a committed position is applied, or until that is known to be failing.
    pub async fn applied(&self, position: Position) -> Result<Arc<Timeline>, PageError> {
        let mut progress = self.progress.subscribe();
        loop {
            let (loaded, applied, failure) = {
                let progress = progress.borrow_and_update();
                (progress.loaded.clone(), progress.applied, progress.failure.clone())
            };
            if loaded.is_none() {
                self.hurry_load();
            }
            match (loaded, failure) {
                (Some(loaded), _) if applied >= position => return Ok(loaded.timeline),
                (_, Some(failure)) => return Err(failure),
                (Some(_), None) if let Some(damage) = self.hole(applied, position) => return Err(damage),
                (Some(loaded), None) => {
                    let mut notes = self.notes.lock();
                    notes.wanted = notes.wanted.max(position);
                    drop(notes);
                    loaded.follower.want(position);
                    self.hurry_ingest();
                }
                (None, None) => {}
            }
            self.detached.run_until_cancelled(progress.changed()).await.ok_or(PageError::NotHere)?.ok();
        }
    }

    /// Why it can't get from `applied` to `position`, if the commit that the row marks as lost lies between.
    fn hole(&self, applied: Position, position: Position) -> Option<PageError> {
        let row = self.row();
        row.extras.lost.filter(|lost| applied < *lost && *lost <= position)?;
        row.damage().map(PageError::Damaged)
    }

    pub fn wanted(&self) -> Position {
        self.notes.lock().wanted
    }

    pub fn demands(&self) -> Demands {
        self.notes.lock().demands
    }

    /// Changes the demands without waking the keeper.
    pub fn amend(&self, change: impl FnOnce(&mut Demands)) {
        change(&mut self.notes.lock().demands);
    }

    pub fn demand(&self, change: impl FnOnce(&mut Demands)) {
        self.amend(change);
        self.keeper_has_news.notify_one();
    }

    /// Its claim on a turn at the store: whether someone waits, and then how much an upload would free.
    pub fn weight(&self) -> usize {
        let demands = self.demands();
        if demands.flush > self.row().uploaded() {
            return usize::MAX;
        }
        self.share.unuploaded_bytes() + if demands.memory_pressure { self.share.held_bytes() } else { 0 }
    }

    /// Keeps the history floor at or below a position that an open snapshot reads.
    pub fn hold(&self, position: Position) {
        let mut notes = self.notes.lock();
        notes.age_holds();
        notes.holds[0] = Some(notes.holds[0].map_or(position, |held| held.min(position)));
    }

    pub fn held(&self) -> Option<Position> {
        let mut notes = self.notes.lock();
        notes.age_holds();
        notes.holds.into_iter().flatten().min()
    }

    pub fn note_fill(&self) {
        self.notes.lock().filled_at = Some(Instant::now());
    }

    /// Whether its compute has lately asked for part of a fill.
    pub fn is_being_filled(&self) -> bool {
        self.notes.lock().filled_at.is_some_and(|at| at.elapsed() < FILL_PAUSE_MAX)
    }

    pub fn note_upload_failure(&self, failure: Option<PageError>) {
        self.notes.lock().upload_failure = failure;
    }

    pub fn upload_failure(&self) -> Option<PageError> {
        self.notes.lock().upload_failure.clone()
    }
}
