//! A restore: one more commit, which says that the database is again as it was at an earlier position.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{Body, PinId, Position};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{Describe, Description, RehearseRestore, Rehearsed};
use tokio::time::{Instant, sleep};

use super::Primary;
use super::large::Pinned;
use super::requester::Requester;
use crate::pages::server;

/// A rehearsal is stuck if it gets no further for this long.
const STILL_TIME_MAX: Duration = Duration::from_secs(45);
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Primary {
    /// `target` must be uploaded. Gives the new commit's position, or none if the rehearsal is stuck.
    ///
    /// A caller that has gone may write on, and the restore mustn't undo that. So it is given up then, and
    /// `is_abandoned` is asked for the last time with the write lock held. `with_lock` runs just before that.
    pub async fn restore<R: Requester>(
        self: &Arc<Self>,
        target: Position,
        is_abandoned: impl Fn() -> bool,
        with_lock: impl Future<Output = Result<(), ComputeError>>,
    ) -> Result<Option<Position>, ComputeError> {
        let _under_way = self.restores.read().await;
        let prepare = async {
            let pin = Pinned::for_restore(&self.pages.claim, target, self.term).await?;
            let Some(rehearsed) = self.rehearse(target, pin.id).await? else { return Ok(None) };
            let turn = self.take_turn::<R>().await?;
            with_lock.await.map(|()| Some((pin, rehearsed.page_count, turn)))
        };
        let abandoned = async {
            while !is_abandoned() {
                sleep(LOOK_EVERY).await;
            }
        };
        let prepared = tokio::select! {
            biased;
            prepared = prepare => prepared?.filter(|_| !is_abandoned()),
            () = abandoned => None,
        };
        let Some((pin, page_count, turn)) = prepared else { return Ok(None) };
        let from = self.pages.versions().tip().page_count;
        turn.resize(from, page_count).await?;
        let mut record = turn.blank_record(page_count);
        record.body = Body::Restore { target, pin: pin.id };
        turn.publish_pointer(&record, pin, 0, None).await?;
        let landed = self.catch_up() >= record.position;
        if landed { Ok(Some(record.position)) } else { Err(ComputeError::OutcomeUnknown) }
    }

    /// A migration hears of a restore by its pin, and must not visit the database before the commit.
    pub async fn await_restores(&self) {
        drop(self.restores.write().await);
    }

    /// Waits for as long as reads of the page server's rehearsal go on ending, or bringing bytes.
    async fn rehearse(&self, position: Position, pin: PinId) -> Result<Option<Description>, ComputeError> {
        let claim = &self.pages.claim;
        let rehearsal = RehearseRestore {
            target: Describe { database: claim.database(), history: claim.history, position },
            pin,
        };
        let (mut last, mut since) = (0, Instant::now());
        while since.elapsed() < STILL_TIME_MAX {
            match server::ask(&self.pages.paging, claim, &rehearsal).await? {
                Rehearsed::Whole(description) => return Ok(Some(description)),
                // Another page server counts from 0 again.
                Rehearsed::SoFar { reads } => {
                    since = if reads > last { Instant::now() } else { since };
                    last = reads;
                }
            }
        }
        Ok(None)
    }
}
