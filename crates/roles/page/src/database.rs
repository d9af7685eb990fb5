//! One assignment of a database to this server: what its tasks and its readers share.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, PinId, Position, ReadClass};
use tidewell_layer_format::Error;
use tidewell_layer_writer::Timeline;
use tidewell_log_client::Follower;
use tidewell_wire::page::PageError;
use tidewell_wire::row::{History, Row};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::damage;
use crate::history::Rehearsal;
use crate::keeper::{self, Keeper};
use crate::lessons::Pupil;
use crate::memory::Share;
use crate::schedule::Demands;
use crate::server::Server;
use crate::station::Station;
use crate::vouching::{self, Verdict};
use crate::{ingest, keeper::RETRY_PAUSE};

/// A read of an old position holds it for at least this long, and at most twice as long.
const HOLD_TIME: Duration = Duration::from_secs(60);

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

pub struct Database {
    pub id: DatabaseId,
    /// That of its pages. Its last row, which takes it away, may have another.
    pub history: History,
    pub row: watch::Sender<Arc<Row>>,
    pub progress: watch::Sender<Progress>,
    pub detached: CancellationToken,
    pub keeper_has_news: Notify,
    pub ingest_is_awaited: Notify,
    load_is_awaited: Notify,
    pub share: Share,
    pub pupil: Pupil,
    pub verdict: Verdict,
    /// Those that have outlasted a call, by their restores' pins.
    pub rehearsals: Mutex<HashMap<PinId, Rehearsal>>,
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
    pub fn attach(server: &Arc<Server>, row: Row) -> Arc<Self> {
        let (demands, wanted, holds, upload_failure) = Default::default();
        let verdict = server.vouching.first_verdict(row.id);
        let database = Arc::new(Self {
            id: row.id,
            history: row.history(),
            row: watch::Sender::new(Arc::new(row)),
            progress: watch::Sender::default(),
            detached: CancellationToken::new(),
            keeper_has_news: Notify::new(),
            ingest_is_awaited: Notify::new(),
            load_is_awaited: Notify::new(),
            share: server.memory.share(),
            pupil: server.lessons.pupil(),
            verdict,
            rehearsals: Default::default(),
            notes: Mutex::new(Notes { demands, wanted, holds, period_began: Instant::now(), upload_failure }),
        });
        tokio::spawn(
            database.detached.clone().run_until_cancelled_owned(database.clone().run(server.clone())),
        );
        database
    }

    /// Stops its tasks wherever they are. Whatever they leave half done is as harmless as after a crash.
    pub fn detach(&self) {
        self.detached.cancel();
    }

    async fn run(self: Arc<Self>, server: Arc<Server>) {
        let station = Station {
            server: server.clone(),
            database: self.clone(),
            surveying: Default::default(),
            loans_due: Default::default(),
            has_shown_deletion: Default::default(),
        };
        if self.row().deleted {
            Box::pin(crate::loans::trim(&station)).await;
            crate::absentees::note(&server, self.id).await;
            return Box::pin(keeper::purge(&station)).await;
        }
        loop {
            let head = self.row().head.as_ref().map(|head| head.object.clone());
            let mut is_awaited = false;
            match Box::pin(self.load(&server, &mut is_awaited)).await {
                Ok(loaded) => {
                    let ingest = ingest::run(server.clone(), self.clone(), loaded.clone());
                    let mut ingest = AbortOnDropHandle::new(tokio::spawn(ingest));
                    let keep = async {
                        server.node.until_clock_is_set().await;
                        Keeper::new(&station, &loaded.timeline).run().await;
                    };
                    // Each of these ends only if the row has a head that this copy wasn't made from.
                    tokio::select! {
                        _ = &mut ingest => {}
                        never = vouching::watch(&server, &self, &loaded.timeline) => never,
                        () = keep => {
                            ingest.abort();
                            ingest.await.ok();
                        }
                    }
                    self.progress.send_replace(Progress::default());
                }
                Err(error) => {
                    tracing::warn!(database = %self.id, %error, "can't load the head");
                    self.share.set(&Default::default());
                    let failure = damage::judge(&server, &self, head.clone(), error.clone()).await;
                    let found = match error {
                        Error::Unsure(loss) => damage::weigh(&server, &self, head, *loss).await,
                        _ => failure.clone(),
                    };
                    if let PageError::Damaged(_) = found {
                        vouching::note_unloadable(&server, &self).await;
                    }
                    // The head may be put back before anyone asks, and a client that hears of damage doesn't try again.
                    let is_told = is_awaited || !matches!(failure, PageError::Damaged(_));
                    self.progress.send_modify(|progress| progress.failure = is_told.then_some(failure));
                    tokio::select! {
                        biased;
                        () = self.load_is_awaited.notified(), if !is_told => self.hurry_load(),
                        () = sleep(RETRY_PAUSE.mul_f64(rand::random_range(0.5..1.5))) => {}
                    }
                    server.reread(self.id).await.ok();
                }
            }
        }
    }

    async fn load(&self, server: &Server, is_awaited: &mut bool) -> tidewell_layer_format::Result<Loaded> {
        let open = async |class| {
            let (row, _loading) = (self.row(), server.metrics.begin_load());
            let store =
                server.store_for(row.team.as_deref()).in_class(class).relying(self.verdict.reliance());
            let room = async |bytes| server.memory.reserve(&self.share, bytes).await;
            Timeline::open_in_turn(&store, self.id, row.page_size, row.head.as_ref(), room)
                .await
                .map(|it| (row, Arc::new(it)))
        };
        let unawaited = async {
            let _turn = server.unawaited_loads.acquire().await;
            Box::pin(open(ReadClass::Background)).await
        };
        // Whatever the first has begun to fetch, the second joins or finds in the cache.
        let (row, timeline) = tokio::select! {
            biased;
            () = self.load_is_awaited.notified() => {
                *is_awaited = true;
                open(ReadClass::Demand).await
            }
            opened = unawaited => opened,
        }?;
        if row.history() != self.history {
            // It is being detached.
            return std::future::pending().await;
        }
        timeline.head().inspect(|head| self.verdict.rely_on(head));
        let applied = timeline.applied().position;
        let loaded = Loaded { follower: server.log.follow(Row::clone(&row), applied), timeline };
        self.share.set(&loaded.timeline.backlog());
        self.progress.send_replace(Progress { loaded: Some(loaded.clone()), applied, failure: None });
        // The row may have changed before there was a follower to tell.
        loaded.follower.row_changed(Row::clone(&self.row()));
        Ok(loaded)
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

    pub fn note_upload_failure(&self, failure: Option<PageError>) {
        self.notes.lock().upload_failure = failure;
    }

    pub fn upload_failure(&self) -> Option<PageError> {
        self.notes.lock().upload_failure.clone()
    }
}
