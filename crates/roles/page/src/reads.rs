//! The calls that computes and gateways make about a database's positions.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{Position, Timestamp};
use tidewell_layer_format::{Error, Point};
use tidewell_layer_reader::View;
use tidewell_layer_writer::wants_survey;
use tidewell_wire::log::ReadFollowed;
use tidewell_wire::page::{Describe, Description, Flush, IsLost, IsWorking, Newest, PageError};
use tidewell_wire::row::Row;
use tokio::time::{sleep, timeout};

use crate::context::within;
use crate::damage;
use crate::database::{Database, Loaded};
use crate::failure::{PATIENCE, RETRY_PAUSE};
use crate::server::Server;

/// One reply's worth of pages. Other requests get the thread between two. With their numbers they fit one frame, which
/// spares the receiver a copy.
pub const REPLY_BYTES_MAX: usize = 124 << 10;
/// Prefetches pause while a compute has this much unread, so that a page which a statement needs isn't behind it.
pub const UNSENT_BYTES_MAX: usize = 1 << 20;
pub const UNSENT_PAUSE: Duration = Duration::from_millis(1);
/// A checkpoint is stuck if no bytes go to or from the store for this long.
const STILL_TIME_MAX: Duration = Duration::from_secs(3);

/// Runs a read on the database at some position in a range.
pub async fn with_view<T, F: Future<Output = Result<T, Error>>>(
    server: &Arc<Server>,
    database: &Database,
    positions: RangeInclusive<Position>,
    read: impl Fn(View) -> F,
) -> Result<T, PageError> {
    let timeline = database.applied(*positions.start()).await?;
    if *positions.end() < timeline.applied().position {
        database.hold(*positions.end());
    }
    let head = timeline.head();
    match async { read(timeline.view(positions).await?).await }.await {
        Ok(answer) => Ok(answer),
        Err(error) => Err(damage::judge(server, database, damage::object_of(head), error).await),
    }
}

pub fn description(point: Point) -> Description {
    Description { page_count: point.page_count, timestamp: point.timestamp }
}

pub async fn describe(server: Arc<Server>, request: Describe) -> Result<Description, PageError> {
    let work = async {
        let database = server.find_to_read(request.database, Some(request.history)).await?;
        let describe = |view: View| async move { Ok(description(view.point())) };
        with_view(&server, &database, request.position..=request.position, describe).await
    };
    within(PATIENCE, &server, work).await
}

pub async fn newest(server: Arc<Server>, request: Newest) -> Result<(Position, Description), PageError> {
    let work = async {
        let database = server.find_to_read(request.database, Some(request.history)).await?;
        let point = database.applied(request.at_least).await?.applied();
        database.hold(point.position);
        Ok((point.position, description(point)))
    };
    within(PATIENCE, &server, work).await
}

pub async fn flush(server: Arc<Server>, request: Flush) -> Result<Row, PageError> {
    let database = server.find(request.database).await?;
    let work = async {
        database.demand(|demands| demands.flush = demands.flush.max(request.position));
        let mut rows = database.row.subscribe();
        let uploaded = async {
            database.applied(request.position).await?;
            database
                .detached
                .run_until_cancelled(rows.wait_for(|row| row.uploaded() >= request.position))
                .await;
            Ok(())
        };
        let ended = uploaded.await;
        // The swap that covers the position may be the one that releases the database.
        let row = database.row();
        if row.uploaded() >= request.position {
            Ok(Row::clone(&row))
        } else {
            ended.and(Err(PageError::NotHere))
        }
    };
    let outcome = within(PATIENCE, &server, work).await;
    let Err(PageError::Unavailable(_)) = outcome else { return outcome };
    let loaded = database.progress.borrow().loaded.clone();
    match (server.turns.outage().map(PageError::Unavailable).or(database.upload_failure()), loaded) {
        (Some(found @ PageError::Damaged(_)), Some(Loaded { timeline, .. })) => {
            Err(damage::confirm(&server, &database, damage::object_of(timeline.head()), found).await)
        }
        (Some(cause @ PageError::Unavailable(_)), _) => Err(cause),
        _ => outcome,
    }
}

pub async fn is_lost(server: Arc<Server>, request: IsLost) -> Result<bool, PageError> {
    let database = server.find_in(request.database, request.history).await?;
    // A head that the last load missed may have been put back since.
    let mut progress = database.progress.subscribe();
    database.hurry_load();
    timeout(3 * RETRY_PAUSE, progress.wait_for(|progress| progress.loaded.is_some())).await.ok();
    within(PATIENCE, &server, database.applied(request.position.previous())).await?;
    let loaded = database.progress.borrow().loaded.clone().ok_or(PageError::NotHere)?;
    let silence = "a log node that may have the commit doesn't answer: start it again or, if its disk is \
                   lost for good, retire it";
    let lacks = timeout(PATIENCE, loaded.follower.lacks(request.position));
    lacks.await.map_err(|_| PageError::Unavailable(silence.into()))
}

pub async fn is_working(server: Arc<Server>, IsWorking(id): IsWorking) -> bool {
    let Some(database) = server.attached(id).filter(|it| it.upload_failure().is_none()) else { return false };
    let Some(Loaded { timeline, .. }) = database.progress.borrow().loaded.clone() else { return false };
    // A slow store can be silent for longer than a checkpoint is given. The store's client ends a read that is stuck.
    if !database.verdict.awaited_checks.is_empty() {
        return true;
    }
    let backlog = timeline.backlog();
    if backlog.checkpoint_waiting.is_none() {
        return backlog.settled && timeline.head().is_some_and(|head| wants_survey(&head));
    }
    let moved = || server.store.counters().progress();
    let before = moved();
    let moving = async {
        while moved() == before && database.verdict.awaited_checks.is_empty() {
            sleep(STILL_TIME_MAX / 30).await;
        }
    };
    timeout(STILL_TIME_MAX, moving).await.is_ok()
}

pub async fn followed(server: Arc<Server>, asked: ReadFollowed) -> Option<Position> {
    let database = server.attached(asked.database)?;
    // Before the row, since it follows a later term's records only once it has that term's row.
    let applied = database.progress.borrow().applied;
    let row = database.row();
    let followed = (row.generation == asked.generation && row.term <= asked.term).then_some(applied)?;
    if followed > asked.end {
        database.demand(|demands| demands.press(Timestamp::now()));
    }
    Some(followed)
}
