//! The one task of an awake database. It keeps the database's time limits, reports its usage and suspends it.
//!
//! Requests don't signal it. It sleeps until the earliest moment at which anything could be due, and looks.

mod meter;
mod playbook;

use std::time::Duration;

use futures::future::OptionFuture;
use tidewell_log_client::End;
use tidewell_wire::balance::Inherit;
use tidewell_wire::catalog::Placement;
use tidewell_wire::row::Row;
use tokio::time::{Instant, sleep, timeout};

use crate::batches::Batches;
use crate::database::{Database, Side};
use crate::ownership::{Event, Phase};
use crate::permit::team;
use crate::replica::Replica;

const STREAM_CHECK_EVERY: Duration = Duration::from_millis(250);
/// A database that was taken over for no client waits this long for one.
const UNWANTED_STAY: Duration = Duration::from_secs(2);
/// How long a suspend waits for open transactions, and for requests in progress.
pub const TRANSACTION_GRACE: Duration = Duration::from_millis(500);
const REQUEST_GRACE: Duration = Duration::from_secs(5);
/// And then for those that it has stopped, so that their CPU time is counted.
const STOP_GRACE: Duration = Duration::from_millis(500);
/// After this long the database suspends without its heir, so that it can wake elsewhere.
const HEIR_TIME_MAX: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(5);

/// Serves until the database is suspended, which gives true, or taken away.
pub async fn supervise(database: &Database, batches: &Batches) -> bool {
    let life = async {
        tokio::select! {
            () = until_idle(database, batches) => {}
            () = database.ownership().closing() => Box::pin(wind_down(database)).await,
        }
    };
    let end = tokio::select! {
        () = life => Event::Drained,
        () = database.claim().ended() => Event::Superseded,
        () = follow_log(database) => Event::Superseded,
        never = meter::run(database) => never,
        never = playbook::follow(database) => match never {},
        never = team::follow(database) => never,
    };
    database.ownership().note(end);
    database.engine.stop();
    database.streams.discard_all();
    let suspended = Box::pin(give_up(database)).await;
    database.pages.versions().merge_all();
    suspended
}

/// Returns once the database is leaving, with no request in progress and no transaction open.
async fn until_idle(database: &Database, batches: &Batches) {
    let (mut rows, mut turn, mut has_turn) = (database.claim().watch_row(), None, false);
    loop {
        let census = database.streams.expire(database.writer_waits());
        let own_ms = rows.borrow_and_update().settings.idle_timeout_ms;
        let timeout = Duration::from_millis(own_ms.unwrap_or(database.context().options.idle_timeout_ms));
        let left = {
            let activity = database.activity.lock();
            // A request that ended after the census may have left a transaction open, so idleness counts until then.
            let since = activity.idle_since().filter(|_| census.transactions == 0);
            let idle = since.map_or(Duration::ZERO, |since| census.taken_at.saturating_duration_since(since));
            let is_wanted = database.ownership().is(|phase| *phase != Phase::Open { is_wanted: false });
            let stay = if is_wanted { timeout.max(POLL_EVERY) } else { UNWANTED_STAY };
            if idle >= stay && has_turn {
                // Under the lock, so that no request enters meanwhile.
                database.ownership().note(Event::Drained);
                return;
            }
            // The first request may shorten the stay to `timeout`.
            stay.saturating_sub(idle).min(timeout.max(POLL_EVERY))
        };
        has_turn = false;
        if left.is_zero() {
            turn.get_or_insert_with(|| batches.turn_to_suspend(timeout));
        }
        // It may be used again while it waits for its turn, and its streams' limits still hold then.
        let left = if left.is_zero() { Duration::MAX } else { left };
        let left = if census.streams > 0 { left.min(STREAM_CHECK_EVERY) } else { left };
        tokio::select! {
            () = sleep(left) => {}
            Some(_) = OptionFuture::from(turn.as_mut()) => (turn, has_turn) = (None, true),
            () = database.streams.needs_watching() => {}
            _ = rows.changed() => {}
        }
    }
}

/// Gives the requests in progress a moment to end.
async fn wind_down(database: &Database) {
    let started = Instant::now();
    while started.elapsed() < REQUEST_GRACE + STOP_GRACE {
        if started.elapsed() > REQUEST_GRACE {
            database.engine.stop();
        }
        let idle = database.activity.lock().idle_since().is_some();
        if started.elapsed() > TRANSACTION_GRACE {
            database.streams.discard_all();
        }
        if idle && database.streams.expire(false).transactions == 0 {
            break;
        }
        sleep(POLL_EVERY).await;
    }
}

/// Keeps the log's writer or follower supplied with rows. Returns if the writer is fenced.
async fn follow_log(database: &Database) {
    let mut rows = database.claim().watch_row();
    let forward = async {
        loop {
            let row = Row::clone(&rows.borrow_and_update());
            match &database.side {
                Side::Primary(primary) => primary.writer.row_changed(row),
                Side::Replica(replica) => replica.follower.row_changed(row),
            }
            rows.changed().await.expect("the claim outlives this");
        }
    };
    let run = async {
        match &database.side {
            Side::Primary(primary) => drop(primary.writer.ended().await),
            Side::Replica(replica) => Box::pin(replica.follow()).await,
        }
    };
    tokio::select! {
        () = run => {}
        () = forward => {}
    }
}

/// Takes this compute out of the row, unless it is lost. Gives whether it left on its own terms.
async fn give_up(database: &Database) -> bool {
    let claim = database.claim();
    let primary = match &database.side {
        Side::Primary(primary) => primary,
        Side::Replica(replica) => {
            // It reports a rewind that has lost what it read.
            replica.follower.row_changed(Row::clone(&claim.row()));
            Replica::unregister(&claim.context, claim.database(), claim.id, database.usage()).await;
            return claim.ownership.is(|phase| *phase == Phase::Leaving);
        }
    };
    let page_count = primary.stop();
    let is_leaving = claim.ownership.is(|phase| *phase == Phase::Leaving);
    if is_leaving {
        database.pages.end_trail().await;
    }
    primary.writer.row_changed(Row::clone(&claim.row()));
    let (usage, heir) = (primary.with_last_writes(database.usage()), database.heir.lock().take());
    let suspend = async {
        if let Some(heir) = heir.filter(|_| is_leaving)
            && let Some((row, suspend)) = primary.writer.bequeath(page_count, usage).await
        {
            let link = claim.context.node.link(&heir.compute);
            let inherited = link.call(&Inherit { placement: Placement { row, ..*heir }, suspend });
            if let Ok(Ok(Ok(row))) = timeout(HEIR_TIME_MAX, inherited).await {
                primary.writer.row_changed(row);
            }
        }
        primary.writer.suspend(page_count, usage).await
    };
    // Even when the row has gone, this is what ends the writer and so releases the requests that wait for it.
    let end = tokio::select! {
        end = suspend => end,
        () = follow_log(database) => Err(primary.writer.ended().await),
    };
    primary.catch_up();
    matches!(end, Ok(()) | Err(End::Suspended))
}
