//! Does a database's chores, one at a time: uploads, head swaps and deletions. Only a large checkpoint has company:
//! records go up beside it, so that the log is trimmed meanwhile. An upload that waits for reads gives way to them, and
//! a sweep that waits for its listing gives way to any chore.
//!
//! A failure delays only this database, unless the store itself is down. Nothing is trimmed or deleted on the word of a head that the catalog
//! hasn't recorded.

mod checks;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::FutureExt;
use futures::future::{Either, select};
use tidewell_core::{Generation, HeadRef, Position, Signposts, Timestamp};
use tidewell_layer_format::{Error, Retention};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{
    Depth, Lesson, Listing, Timeline, Upload, delete_database, wants_survey, with_signposts,
};
use tidewell_wire::catalog::{Applied, Command, Premises};
use tidewell_wire::page::PageError;
use tidewell_wire::row::{Pin, PinPurpose, Row};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::failure::{RETRY_PAUSE, chore_error};
use crate::schedule::{self, Chore, Standing};
use crate::station::{Event, Station, Terms};

/// How long a chore's reads may keep records waiting.
const READS_TIME_MAX: Duration = Duration::from_secs(3);
const RETRY_PAUSES_MAX: u32 = 6;
/// A checkpoint may upload a great deal before it meets damage again, so its pause doubles, up to this.
const DAMAGE_PAUSE_MAX: Duration = Duration::from_secs(120);
/// A deleted database's objects are listed after this long, and again after a failure.
const PURGE_PAUSE: Duration = Duration::from_secs(2);

pub struct Keeper<'a> {
    station: &'a Station,
    timeline: &'a Timeline,
    generation: Generation,
    /// A sweep's listing, which goes on while other chores are done.
    listing: tokio::sync::Mutex<Option<AbortOnDropHandle<Result<Listing, Error>>>>,
}

impl<'a> Keeper<'a> {
    pub fn new(station: &'a Station, timeline: &'a Timeline) -> Self {
        Self { station, timeline, generation: station.row().generation, listing: None.into() }
    }

    fn standing(&self, row: &Row) -> Standing {
        let head = self.timeline.head();
        let head = head.as_ref().map(|head| &head.reference().object);
        schedule::standing(row, self.station.terms().node, self.generation, head)
    }

    /// Ends if the row has a head that the timeline wasn't made from.
    pub async fn run(self) {
        let (&Self { station, timeline, .. }, mut failures, mut damage_pause) = (&self, 0u32, RETRY_PAUSE);
        loop {
            let row = station.row();
            match self.standing(&row) {
                Standing::Holds => {}
                Standing::OtherHead => return,
                Standing::Lost => return std::future::pending().await,
            }
            let demands = station.demands();
            let chore = schedule::next_chore(&row, &timeline.backlog(), &demands, Timestamp::now());
            let fresh_start = demands.fresh_start;
            let outcome = match chore {
                Chore::Upload(depth) => {
                    let lesson = (depth == Depth::Settle).then(|| station.lesson()).flatten();
                    Box::pin(self.upload(&row, depth, lesson)).await
                }
                Chore::Checkpoint => Box::pin(self.checkpoint()).await,
                Chore::LogPointer => {
                    Box::pin(timeline.log_pointer(self.generation)).await.map_err(Into::into)
                }
                Chore::Tidy => Box::pin(self.tidy(&row)).await,
                Chore::Learn => Box::pin(self.learn(&row)).await,
                Chore::Wait(until) => {
                    station.news(until).await;
                    continue;
                }
            };
            match outcome.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(Error::Scratch(_)) => Box::pin(station.server.give_away(&row)).await,
                Some(error) => station.database.verdict.reliance().hear_of(error),
                None => {}
            }
            let failure = outcome.err().map(chore_error);
            // A commit that gets past the damage has come meanwhile, and mustn't wait for this failure's pause.
            if matches!(failure, Some(PageError::Damaged(_))) && fresh_start < station.demands().fresh_start {
                continue;
            }
            if matches!(chore, Chore::Checkpoint | Chore::Upload(Depth::Checkpoint | Depth::Settle)) {
                let is_damage = matches!(failure, Some(PageError::Damaged(_)));
                damage_pause = if is_damage { DAMAGE_PAUSE_MAX.min(2 * damage_pause) } else { RETRY_PAUSE };
                let after = Timestamp(Timestamp::now().0 + damage_pause.as_millis() as u64);
                station.amend(|demands| demands.checkpoint_after = is_damage.then_some(after));
            }
            match (chore, &failure) {
                (Chore::Upload(Depth::Checkpoint), Some(PageError::Unavailable(_))) => {
                    station.amend(|demands| demands.records_first = true);
                }
                (Chore::Checkpoint, None) => station.amend(|demands| demands.records_first = false),
                _ => {}
            }
            failures = if failure.is_some() { failures.saturating_add(1) } else { 0 };
            station.report(Event::ChoreEnded { failure, failures });
            if station.demands().checkpoint_after.is_some() {
                // No head settles while damage stops checkpoints, and there may be more of it.
                let late = self.until_records_wait(|| Some(station.row().uploaded()));
                Box::pin(self.check_recorded_seals(late)).await.ok();
            }
            if failures > 0 {
                Box::pin(self.delete_strays()).await.ok();
                // In an outage every database fails, and those that hold up nothing can wait longer.
                let demands = station.demands();
                let urgent = demands.log_pressure || demands.flush > row.uploaded();
                station
                    .pause(RETRY_PAUSE * failures.min(if urgent { 1 } else { RETRY_PAUSES_MAX }), 0.2..=1.5)
                    .await;
                // A zombie fails this way, on objects that its successor has deleted.
                if failures.is_power_of_two() {
                    station.reread().await;
                }
            }
        }
    }

    async fn pins(&self) -> anyhow::Result<Vec<Pin>> {
        self.station.pins().await.context("can't read the pins")
    }

    /// A catalog that was rebuilt meanwhile may have gone back to a head that this copy takes for garbage.
    async fn pins_to_delete_by(&self) -> anyhow::Result<Vec<Pin>> {
        let pins = self.pins().await?;
        let row = self.station.read_row().await.context("can't read the row")?;
        if row.as_ref().is_none_or(|row| row.generation != self.generation) {
            self.station.learn(row);
            bail!("the database is gone, or has a new generation");
        }
        Ok(pins)
    }

    /// By the newest row, since a turn at the store can be long in coming.
    async fn retention(&self, pins: &[Pin]) -> (Retention, Premises) {
        // History lasts by the store's clock too, in case the cluster's is fast.
        let lag_ms = self.station.terms().store.client().clock_lag_ms().await.unwrap_or(0);
        let held = self.station.held().await;
        let row = self.station.row();
        let premises = Premises::new(&row.settings, pins);
        let (awake, terms) = (row.owner.is_some() || !row.replicas.is_empty(), self.station.terms());
        let holds_all = pins.iter().any(|pin| pin.id == Pin::ALL_HISTORY);
        // Such a pin may last for years, in which a hold alone would have the head fall due again and again.
        let is_lasting =
            |pin: &Pin| pin.id == Pin::ALL_HISTORY && matches!(pin.purpose, PinPurpose::Doubt { .. });
        let least_ms = match awake {
            _ if pins.iter().any(is_lasting) => Timestamp::now().0,
            true => terms.awake_history_ms,
            false => 0,
        };
        let retention = Retention {
            now: Timestamp::now(),
            history_ms: premises.history_ms.max(least_ms).saturating_add(lag_ms),
            grace_ms: terms.grace_ms,
            hold: if holds_all { Some(row.floor()) } else { held.filter(|_| awake) },
            pins: Some(premises.positions.clone()),
        };
        (retention, premises)
    }

    fn plan<'b>(&'b self, depth: Depth, retention: &'b Retention, lesson: Option<Lesson>) -> Upload<'b> {
        let Terms { scratch, shape, is_past_0_3, is_past_0_4, .. } = self.station.terms();
        let log_bytes_max = schedule::log_bytes_max(&self.timeline.backlog(), &self.station.demands());
        let lesson = lesson.map(Arc::new);
        Upload {
            depth,
            log_bytes_max,
            generation: self.generation,
            retention,
            shape,
            lesson,
            scratch,
            is_past_0_3,
            is_past_0_4,
        }
    }

    async fn checkpoint(&self) -> anyhow::Result<()> {
        let Self { station, timeline, .. } = *self;
        let (turn, retention) = (station.turn().await, &self.retention(&[]).await.0);
        timeline.close_span();
        let mut making = pin!(async move {
            let _turn = turn;
            timeline.checkpoint(self.plan(Depth::Checkpoint, retention, None)).await
        });
        // After a failed upload the checkpoint is still worth finishing.
        let mut uploaded = Ok(());
        let made = loop {
            let (row, demands, now) = (station.row(), station.demands(), Timestamp::now());
            let due = self.standing(&row) == Standing::Holds
                && schedule::log_is_due(&timeline.backlog(), &demands, now);
            if due && uploaded.is_ok() {
                match select(pin!(self.upload(&row, Depth::Log, None)), making.as_mut()).await {
                    Either::Left((outcome, _)) => uploaded = outcome,
                    Either::Right((made, upload)) => {
                        uploaded = upload.await;
                        break made;
                    }
                }
            } else if let Either::Left((made, _)) =
                select(making.as_mut(), pin!(station.news(demands.next_look(now)))).await
            {
                break made;
            }
        };
        uploaded.and(made.map_err(Into::into))
    }

    /// Returns once a chore has lasted for a while, and records are due that come after what it `covers`.
    async fn until_records_wait(&self, covers: impl Fn() -> Option<Position>) {
        tokio::time::sleep(READS_TIME_MAX).await;
        loop {
            let (row, backlog, demands) =
                (self.station.row(), self.timeline.backlog(), self.station.demands());
            if covers().is_some_and(|position| position < backlog.applied)
                && schedule::records_may_go_first(&row, &backlog, &demands)
                && schedule::log_is_due(&backlog, &demands, Timestamp::now())
            {
                return;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn upload(&self, row: &Row, depth: Depth, lesson: Option<Lesson>) -> anyhow::Result<()> {
        let Self { station, timeline, .. } = *self;
        let upload_age_ms = station.terms().upload_age_ms;
        let turn = station.turn().await;
        let (began, pins) = (Timestamp::now(), self.pins_to_delete_by().await?);
        let (retention, premises) = self.retention(&pins).await;
        let (only_records, sent) = (depth == Depth::Log && lesson.is_none(), OnceLock::new());
        let upload = self.plan(depth, &retention, lesson);
        let (tell, forecast) = oneshot::channel();
        let send = async {
            let late = async {
                match only_records {
                    true => std::future::pending().await,
                    false => self.until_records_wait(|| Some(row.uploaded())).await,
                }
            };
            let head = timeline.upload_unless(upload, late, |forecast| _ = tell.send(forecast)).boxed();
            // The recorded head's garbage goes meanwhile. If that fails, it stays listed.
            let (head, _) = tokio::join!(head, self.delete_garbage(&pins));
            drop(turn);
            let head = head.ok_or(None)?.map_err(Some)?;
            sent.set(head.reference().position).ok();
            Ok::<_, Option<Error>>(head)
        };
        // A settled head may take the database away, and then nobody would save what its commits rest on.
        // One that later commits have passed takes nothing away.
        let vouch = async {
            if depth == Depth::Settle {
                let time = timeline.applied().timestamp;
                tokio::select! {
                    biased;
                    () = crate::vouching::cover(&station.server, &station.database, timeline, time) => {}
                    () = self.until_records_wait(|| sent.get().copied()) => {}
                }
            }
            Ok(())
        };
        let read_ahead = async {
            let Ok(forecast) = forecast.await else { return Ok(Ok(BTreeSet::new())) };
            Ok(Box::pin(self.read_seals_ahead(forecast)).await)
        };
        let (mut head, read_ahead) = match tokio::try_join!(send, vouch, read_ahead) {
            Ok((head, (), read_ahead)) => (head, read_ahead),
            Err(Some(error)) => return Err(error.into()),
            Err(None) => {
                station.amend(|demands| demands.records_first = true);
                return Ok(());
            }
        };

        let _awaited = station.database.verdict.awaited_checks.token();
        let checked = Box::pin(async { self.check_seals(&head, read_ahead?).await }).await;
        if station.database.verdict.covered.lock().position < head.reference().position {
            // It then gets another upload, or a check by the next server that loads it.
            head.is_rough |= checked.is_err();
            head.due_by(HeadRef::DUE_AT_ONCE);
        }

        let now = Timestamp::now().0;
        let sweep_soon = schedule::covers_an_upload(&pins, head.reference().position);
        let sweep_at =
            station.demands().sweep_at.or(sweep_soon.then_some(Timestamp(now + retention.grace_ms)));
        sweep_at.inspect(|&time| head.due_by(time));
        if depth == Depth::Settle && wants_survey(&head) {
            head.due_by(HeadRef::DUE_AT_ONCE);
        }
        let (before, (answer, bytes)) = (timeline.backlog(), self.swap(row, head, premises).await?);

        let backlog = timeline.backlog();
        let waiting = backlog.applied > backlog.uploaded || !backlog.settled;
        station.amend(|demands| {
            demands.upload_by = waiting.then_some(Timestamp(now + upload_age_ms));
            (demands.log_pressure, demands.sweep_at) = (false, sweep_at);
            demands.memory_pressure &= depth == Depth::Log && backlog.checkpointed == before.checkpointed;
            if station.server.options.ingest_bytes() >= schedule::GATHER_MEMORY_BYTES_MIN {
                demands.gather_after(bytes, Timestamp(now));
            }
            if depth == Depth::Log {
                demands.pace = schedule::paced(demands.pace, bytes, now.saturating_sub(began.0));
            }
        });
        // A batch that arrived just now saw the old deadline, and set none.
        if timeline.applied().position > backlog.applied {
            station.amend(|demands| demands.upload_by = Some(Timestamp(now + upload_age_ms)));
        }
        station.report(Event::Uploaded { began, backlog });
        if answer.floor() > row.floor() {
            station.report(Event::Expired);
        }
        // The catalog can't tell that a restore is uploaded until its database sleeps, and drops the pin then.
        for pin in timeline.spent_pins() {
            station.apply(&Command::Unpin { database: row.id, pin }).await.ok();
        }
        station.learn(Some(answer));
        Ok(checked?)
    }

    /// Has a head recorded, and gives the row and the bytes of records that are now uploaded. The caller passes the
    /// row on last, since it may detach the database.
    async fn swap(&self, row: &Row, head: Head, premises: Premises) -> anyhow::Result<(Row, usize)> {
        let command = schedule::swap(row, head.reference().clone(), premises);
        let Applied { verdict, row: answer } = until_answered(self.station, &command).await;
        let Some(answer) = answer else {
            self.station.learn(None);
            bail!("the database is gone");
        };
        let retimed_only = schedule::was_recorded(row, head.reference());
        if schedule::was_recorded(&answer, head.reference()) && (verdict.is_ok() || !retimed_only) {
            return Ok((answer, self.timeline.recorded(head)));
        }
        self.station.learn(Some(answer));
        verdict.context("the catalog refused the head")?;
        bail!("the catalog recorded another head")
    }

    async fn delete_garbage(&self, pins: &[Pin]) -> anyhow::Result<()> {
        let from = schedule::first_deletable(pins, self.generation);
        let count = self.timeline.delete_garbage(Timestamp::now(), from).await?;
        self.station.report(Event::Deleted(count));
        Ok(())
    }

    /// Deletes what failed uploads have left, and has a tidying look at that again.
    async fn delete_strays(&self) -> anyhow::Result<()> {
        let Self { station, timeline, .. } = *self;
        if !timeline.has_strays() {
            return Ok(());
        }
        let (_turn, grace_ms) = (station.turn().await, station.terms().grace_ms);
        let outcome = timeline.delete_strays(Timestamp::now(), grace_ms).await;
        if timeline.has_strays() {
            station.amend(|demands| {
                _ = demands.sweep_at.get_or_insert(Timestamp(Timestamp::now().0 + grace_ms))
            });
        }
        Ok(outcome?)
    }

    async fn learn(&self, row: &Row) -> anyhow::Result<()> {
        let backlog = self.timeline.backlog();
        let depth =
            if backlog.settled && backlog.applied == backlog.uploaded { Depth::Settle } else { Depth::Log };
        let outcome = match self.station.lesson() {
            Some(lesson) => self.upload(row, depth, Some(lesson)).await,
            None => Ok(()),
        };
        self.station.report(Event::Learned);
        outcome
    }

    async fn record_survey(
        &self,
        row: &Row,
        head: &Head,
        survey: (Option<Signposts>, u64),
    ) -> anyhow::Result<()> {
        let (retention, premises) = self.retention(&self.pins().await?).await;
        let is_past_0_4 = self.station.terms().is_past_0_4;
        let mut head =
            with_signposts(head, survey.0, survey.1, row.generation, &retention, is_past_0_4).await?;
        // The rest of the tidying is still to do.
        head.due_by(HeadRef::DUE_AT_ONCE);
        self.station.learn(Some(self.swap(row, head, premises).await?.0));
        Ok(())
    }

    /// Deletes garbage, and gives the database's keys with a turn at the store. A listing that is slow keeps neither
    /// the turn nor the keeper: this gives `None` once another chore is due, and the next call joins the same listing.
    async fn list(&self, row: &Row) -> anyhow::Result<Option<(Listing, impl Sized)>> {
        let (station, mut slot) = (self.station, self.listing.lock().await);
        if slot.is_none() {
            let (turn, store, id) = (station.turn().await, station.terms().store.clone(), row.id);
            let mut task =
                AbortOnDropHandle::new(tokio::spawn(async move { Listing::take(&store, id).await }));
            self.delete_garbage(&self.pins_to_delete_by().await?).await?;
            match tokio::time::timeout(READS_TIME_MAX, &mut task).await {
                Ok(listing) => return Ok(Some((listing??, turn))),
                Err(_) => *slot = Some(task),
            }
        }
        let listing = tokio::select! {
            biased;
            listing = slot.as_mut().expect("one has begun") => listing,
            () = self.until_another_chore_is_due() => return Ok(None),
        };
        *slot = None;
        Ok(Some((listing??, station.turn().await)))
    }

    async fn until_another_chore_is_due(&self) {
        loop {
            let (demands, now) = (self.station.demands(), Timestamp::now());
            if schedule::next_chore(&self.station.row(), &self.timeline.backlog(), &demands, now)
                != Chore::Tidy
            {
                return;
            }
            self.station.news(demands.next_look(now)).await;
        }
    }

    async fn tidy(&self, row: &Row) -> anyhow::Result<()> {
        let Self { station, timeline, .. } = *self;
        if let Some(head) = timeline.head().filter(|head| wants_survey(head) && timeline.backlog().settled) {
            // A survey can take minutes, and other chores don't wait for it.
            tokio::select! {
                biased;
                survey = station.survey(&head) => if let Some(survey) = survey {
                    return self.record_survey(row, &head, survey).await;
                },
                () = station.news(None) => return Ok(()),
            }
        }
        let was_overtaken = self.listing.lock().await.is_some();
        let Some((listing, turn)) = self.list(row).await? else { return Ok(()) };
        let pins = self.pins_to_delete_by().await?;
        // With no head, the catalog leaves it to this to drop the pins of abandoned uploads.
        let (uploads, lasting): (Vec<_>, _) = schedule::pin_ids(&pins)
            .into_iter()
            .partition(|pin| row.head.is_none() && row.owner.is_none() && pin.position().is_some());
        let mut pin_ids =
            [lasting, station.live_uploads(listing.uploads().chain(uploads.clone())).await?].concat();
        if pin_ids.contains(&Pin::HOLD) {
            pin_ids.extend(listing.uploads());
        }
        let before = if pin_ids.contains(&Pin::STRAYS) { Generation(0) } else { row.generation };
        let generations = schedule::first_deletable(&pins, self.generation)..before;
        let strays = listing.sweep(timeline.head().as_ref(), generations, &pin_ids, Timestamp::now()).await?;
        station.report(Event::Deleted(strays));
        if was_overtaken {
            // The listing may lack strays that other chores have left since.
            let again = Timestamp(Timestamp::now().0 + station.terms().grace_ms);
            station.amend(|demands| demands.sweep_at = Some(again));
            return Ok(());
        }
        station.amend(|demands| demands.sweep_at = None);
        drop(turn);
        self.delete_strays().await?;
        for pin in uploads {
            if pin_ids.contains(&pin) {
                station.news(Some(Timestamp(Timestamp::now().0 + station.terms().grace_ms))).await;
            } else {
                station.learn(station.apply(&Command::Unpin { database: row.id, pin }).await?.row);
            }
        }
        if !timeline.backlog().settled || row.head.is_none() {
            return Ok(());
        }
        let awaited = station.database.verdict.awaited_checks.token();
        if !self.check_recorded_seals(self.until_another_chore_is_due()).await? {
            return Ok(());
        }
        drop(awaited);
        let (retention, premises) = self.retention(&pins).await;
        match timeline.retimed(&retention).await? {
            Some(mut head) => {
                if station.owes_loans(&head).await? || timeline.has_strays() {
                    // By then the loans are back, unless this server has died.
                    head.due_by(Timestamp(
                        Timestamp::now().0 + retention.grace_ms + RETRY_PAUSE.as_millis() as u64,
                    ));
                }
                station.learn(Some(self.swap(row, head, premises).await?.0));
            }
            None => self.upload(row, Depth::Settle, None).await?,
        }
        Ok(())
    }
}

async fn until_answered(station: &Station, command: &Command) -> Applied {
    loop {
        match station.apply(command).await {
            Ok(applied) => return applied,
            Err(_) => station.pause(RETRY_PAUSE, 0.1..=1.0).await,
        }
    }
}

/// Deletes the objects of a tombstone, once nothing pins it. The catalog
/// assigns it once more, much later, in case an upload lands after this, and then drops its row.
pub async fn purge(station: &Station) {
    // An upload that was under way lands meanwhile, so one listing finds everything.
    station.pause(PURGE_PAUSE, 1.0..=1.1).await;
    while !matches!(station.deletion_is_backed_up().await, Ok(true)) {
        station.pause(RETRY_PAUSE, 0.5..=1.5).await;
    }
    let row = station.row();
    loop {
        let turn = station.turn().await;
        let deleted = delete_database(station.terms().store, row.id).await;
        drop(turn);
        match deleted {
            Ok(count) => {
                station.report(Event::Deleted(count));
                let again_ms = station.terms().last_look_ms;
                let purge = Command::Purge { database: row.id, generation: row.generation, again_ms };
                match until_answered(station, &purge).await.row {
                    Some(row) => station.learn(Some(row)),
                    None => return station.learn(None),
                }
            }
            Err(error) => {
                station.server.metrics.erasure_failures.inc();
                tracing::warn!(database = %row.id, %error, "can't delete its objects");
            }
        }
        station.pause(PURGE_PAUSE, 1.0..=1.1).await;
    }
}
