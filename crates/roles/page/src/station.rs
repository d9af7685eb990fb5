//! What a database's keeper asks of the rest of its server, and of the catalog.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tidewell_core::{Generation, NodeName, PinId, Position, Signposts, Timestamp, TreeShape};
use tidewell_layer_reader::{Head, Store};
use tidewell_layer_writer::{Backlog, Lesson};
use tidewell_node::Catalog;
use tidewell_wire::catalog::{Answer, Applied, Command, ReadBorrowed, ReadPins};
use tidewell_wire::compute::ReadOldestSnapshot;
use tidewell_wire::page::PageError;
use tidewell_wire::rebuild::{AwaitBackup, ReadEra};
use tidewell_wire::row::{Pin, Row};
use tidewell_wire::version::Version;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::database::Database;
use crate::failure::RETRY_PAUSE;
use crate::lessons;
use crate::loans;
use crate::schedule::{self, Demands};
use crate::server::Server;
use crate::survey::{self, Surveying};

/// How long an upload waits to hear of its computes' snapshots.
const SNAPSHOTS_TIME: Duration = Duration::from_millis(250);
/// A transaction may sit idle for a minute, and its snapshot must last.
const AWAKE_HISTORY_MS: u64 = 75_000;

/// What is the same for all of a server's databases.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub node: &'a NodeName,
    pub store: &'a Store,
    pub scratch: &'a Path,
    pub shape: Option<TreeShape>,
    pub grace_ms: u64,
    pub upload_age_ms: u64,
    /// While a database is awake its history is at least this long.
    pub awake_history_ms: u64,
    /// How long after a deleted database's objects are gone its keys are listed for the last time.
    pub last_look_ms: u64,
    /// As for an [`Upload`](tidewell_layer_writer::Upload).
    pub is_past_0_3: bool,
    pub is_past_0_4: bool,
}

pub enum Event {
    /// A chore has ended, and failed for this reason if any. `failures` counts those in a row.
    ChoreEnded { failure: Option<PageError>, failures: u32 },
    /// The catalog has recorded an upload that began at this time.
    Uploaded { began: Timestamp, backlog: Backlog },
    /// A lesson that was due has been recorded, or given up.
    Learned,
    /// So many objects.
    Deleted(usize),
    /// History has expired, so a branch may use less of its ancestors.
    Expired,
}

pub struct Station {
    pub server: Arc<Server>,
    pub database: Arc<Database>,
    pub surveying: tokio::sync::Mutex<Option<Surveying>>,
    /// When its loans may next be looked at. `Timestamp(u64::MAX)` if it has none.
    pub loans_due: Arc<parking_lot::Mutex<Timestamp>>,
    pub has_shown_deletion: AtomicBool,
}

impl Station {
    fn give_back(&self) {
        let (now, mut due) = (Timestamp::now(), self.loans_due.lock());
        // The last upload before it sleeps always counts.
        if *due == Timestamp(u64::MAX) || (now < *due && self.row().owner.is_some()) {
            return;
        }
        *due = Timestamp(now.0 + loans::GIVE_BACK_EVERY.as_millis() as u64);
        let (server, id, due) = (self.server.clone(), self.database.id, self.loans_due.clone());
        tokio::spawn(async move {
            match loans::give_back(server, id).await {
                Ok(true) => {}
                Ok(false) => *due.lock() = Timestamp(u64::MAX),
                Err(error) => {
                    tracing::info!(database = %id, %error, "can't give back what it has borrowed yet")
                }
            }
        });
    }

    /// Whether the database has borrowed more than this head uses. If so, it begins to give that back.
    pub async fn owes_loans(&self, head: &Head) -> anyhow::Result<bool> {
        let borrowed = self.server.node.catalog.call(&ReadBorrowed(self.database.id)).await?;
        let owes = !borrowed.is_empty()
            && match tidewell_layer_writer::loans(head).await {
                // Nothing can be given back until that history has expired.
                Err(error) if error.is_damage() => false,
                used => loans::exceed(&borrowed, &used?),
            };
        if owes {
            *self.loans_due.lock() = Timestamp(0);
            self.give_back();
        }
        Ok(owes)
    }

    pub fn terms(&self) -> Terms<'_> {
        let Context { node, store, shape, options, .. } = &**self.server;
        Terms {
            node: &node.info.name,
            store,
            scratch: &node.args.data_dir,
            shape: Some(*shape),
            grace_ms: options.grace_ms,
            upload_age_ms: options.upload_age_ms,
            awake_history_ms: AWAKE_HISTORY_MS,
            last_look_ms: options.last_look_ms(),
            is_past_0_3: node.versions().may_use(Version::RELEASE_0_4),
            is_past_0_4: node.versions().may_use(Version::RELEASE_0_5),
        }
    }

    /// The newest copy of the row that the server has seen.
    pub fn row(&self) -> Arc<Row> {
        self.database.row()
    }

    pub fn demands(&self) -> Demands {
        let Terms { upload_age_ms, grace_ms, .. } = self.terms();
        self.amend(|demands| demands.follow_clock(Timestamp::now(), upload_age_ms, grace_ms));
        self.database.demands()
    }

    pub fn amend(&self, change: impl FnOnce(&mut Demands)) {
        self.database.amend(change);
    }

    /// A position that no open snapshot is below. A compute that doesn't answer may have one anywhere.
    pub async fn held(&self) -> Option<Position> {
        let (row, node) = (self.row(), &self.server.node);
        let computes = row
            .owner
            .iter()
            .map(|owner| &owner.process)
            .chain(row.replicas.iter().map(|replica| &replica.process));
        let answers = computes.map(|compute| {
            timeout(SNAPSHOTS_TIME, node.link(&compute.node).call(&ReadOldestSnapshot(row.id)))
        });
        let answers = join_all(Vec::from_iter(answers)).await;
        let oldest = answers
            .into_iter()
            .filter_map(|answer| if let Ok(Ok(oldest)) = answer { oldest } else { Some(row.floor()) });
        oldest.chain(self.database.held()).min()
    }

    /// Takes what this wake has read, if that is worth an upload.
    pub fn lesson(&self) -> Option<Lesson> {
        lessons::take(&self.server, &self.database)
    }

    pub fn report(&self, event: Event) {
        let (database, metrics) = (&self.database, &self.server.metrics);
        match event {
            Event::ChoreEnded { failure, failures } => {
                if let Some(error) = &failure {
                    metrics.upload_failures.inc();
                    self.server.turns.doubt();
                    if failures == 1 {
                        tracing::warn!(database = %database.id, %error, "a chore failed, and will be tried again");
                    }
                }
                let is_held_up = failure.is_some() || database.demands().checkpoint_after.is_some();
                database.share.set_stuck(is_held_up);
                // An upload of records doesn't show that the damage has gone.
                if failure.is_some() || !is_held_up {
                    database.note_upload_failure(failure);
                }
            }
            Event::Uploaded { began, backlog } => {
                database.share.set(&backlog);
                database.hurry_ingest();
                metrics.upload_seconds.observe(Timestamp::now().0.saturating_sub(began.0) as f64 / 1e3);
            }
            Event::Learned => database.pupil.taught.send_replace(()),
            Event::Expired => self.give_back(),
            Event::Deleted(count) => drop(metrics.objects_deleted.inc_by(count as u64)),
        }
    }

    /// Passes on a row from the catalog, or word that it is gone. This may end the keeper.
    pub fn learn(&self, row: Option<Row>) {
        match row {
            Some(row) => self.server.learn(row),
            None => self.server.forget(self.database.id),
        }
    }

    /// Waits until something changes, or at most until that time.
    pub async fn news(&self, until: Option<Timestamp>) {
        let left = |until: Timestamp| Duration::from_millis(until.0.saturating_sub(Timestamp::now().0));
        timeout(until.map_or(Duration::MAX, left), self.database.keeper_has_news.notified()).await.ok();
    }

    /// Waits for `length` times a number drawn from `spread`, so that databases that fail together don't retry together.
    pub async fn pause(&self, length: Duration, spread: RangeInclusive<f64>) {
        sleep(length.mul_f64(rand::random_range(spread))).await;
    }

    /// Has a compute make signposts. Gives them with the surveyed head's [`Head::images_written`], or `None` if that
    /// failed. If the future is dropped the survey goes on, and the next call joins it.
    pub async fn survey(&self, head: &Head) -> Option<(Option<Signposts>, u64)> {
        let mut surveying = self.surveying.lock().await;
        let outcome = surveying.get_or_insert_with(|| survey::begin(&self.server, &self.row(), head)).await;
        *surveying = None;
        let warn = |error: &_| tracing::warn!(database = %self.database.id, %error, "its survey failed");
        outcome.ok()?.inspect_err(warn).ok()
    }

    /// Rows name a server only by its name. So one that has been replaced under that would share its successor's generations.
    async fn until_the_name_is_its_own(&self) {
        let node = &self.server.node;
        while node
            .fleet()
            .nodes
            .get(&node.info.name)
            .is_some_and(|it| it.info.disk != node.present_info().disk)
        {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Waits for a turn at the store, which lasts until the result is dropped.
    pub async fn turn(&self) -> impl Sized {
        self.until_the_name_is_its_own().await;
        let mut turn = self.server.turns.join(self.database.weight());
        loop {
            // The keeper looks at everything again after its chore, so it doesn't miss the news taken here.
            tokio::select! {
                biased;
                () = turn.called() => return turn,
                () = self.database.keeper_has_news.notified() => turn.reweigh(self.database.weight()),
            }
        }
    }

    pub async fn pins(&self) -> Answer<Vec<Pin>> {
        self.server.node.catalog.call(&ReadPins(self.database.id)).await
    }

    /// No client waits for a tombstone's chores.
    fn catalog(&self) -> Catalog {
        let catalog = &self.server.node.catalog;
        if self.row().deleted { catalog.at_leisure() } else { catalog.clone() }
    }

    /// The row as the catalog has it now.
    pub async fn read_row(&self) -> Answer<Option<Row>> {
        self.catalog().row(self.database.id).await
    }

    /// Those of these uploads that went without a pin, and may be or become a commit that no head holds yet.
    pub async fn live_uploads(&self, uploads: impl Iterator<Item = PinId>) -> Answer<Vec<PinId>> {
        let mut uploads: Vec<_> = uploads.filter(|upload| upload.position().is_some()).collect();
        if !uploads.is_empty()
            && let Some(row) = self.read_row().await?
        {
            uploads.retain(|upload| upload.position().is_some_and(|at| schedule::may_need_upload(&row, at)));
        }
        Ok(uploads)
    }

    pub async fn apply(&self, command: &Command) -> Answer<Applied> {
        self.until_the_name_is_its_own().await;
        self.catalog().call(command).await
    }

    /// Whether the catalog's backup has the database's deletion. Until then a rebuild would bring it back.
    pub async fn deletion_is_backed_up(&self) -> Answer<bool> {
        let catalog = self.catalog();
        let era = catalog.call(&ReadEra).await?;
        let (generation, row) = (self.row().generation, self.read_row().await?);
        // A catalog that was rebuilt meanwhile hasn't asked for this erasure, and may be holding the objects.
        if !row.as_ref().is_some_and(|row| row.deleted && row.generation == generation) {
            self.learn(row);
            return Ok(false);
        }
        if !self.has_shown_deletion.load(Ordering::Relaxed) {
            self.show_deletion().await?;
        }
        catalog.call(&AwaitBackup { era }).await
    }

    /// Beyond a gap in the backup, a deletion looks the same whether or not it was refused. A `Trimmed` shows that it
    /// wasn't, so one must be there before any object goes. Under a generation that no page server has, it changes nothing.
    async fn show_deletion(&self) -> Answer<()> {
        let (database, generation) = (self.database.id, Generation(0));
        self.apply(&Command::Trimmed { database, generation, changes: 0, stored_bytes: None }).await?;
        self.has_shown_deletion.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Tries once to read the row, and learns from it.
    pub async fn reread(&self) {
        self.server.reread(self.database.id).await.ok();
    }
}
