//! How databases leave a compute that is drained, overloaded or told to end, without failing the requests that they have in hand.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewell_wire::balance::{AskHeir, MoveLog};
use tidewell_wire::catalog::{Command, Placement};
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::fleet::{NodeState, Role, UNSETTLED_ROUTE_LASTS};
use tokio::time::{Instant, sleep, timeout};

use crate::database::Database;
use crate::failure;
use crate::host::Host;
use crate::ownership::{Event, Phase};
use crate::requests::Desk;
use crate::supervisor::TRANSACTION_GRACE;

const POLL_EVERY: Duration = Duration::from_millis(10);
const STEP: Duration = Duration::from_millis(250);
const ELECTION_TIME_MAX: Duration = Duration::from_secs(3);
/// More than a suspend gives the requests in progress.
const REQUESTS_TIME_MAX: Duration = Duration::from_secs(7);
/// For a line of writers that keeps moving.
const BACKLOG_TIME_MAX: Duration = Duration::from_secs(4);

/// Waits until something is so, and gives up after `patience`. That begins afresh whenever the count of `in_hand` falls while writers are in line.
/// Gives whether it did.
async fn while_writers_advance(
    database: &Database,
    in_hand: &Weak<()>,
    patience: Duration,
    mut is_so: impl FnMut() -> bool,
) -> Result<bool, ComputeError> {
    let (started, mut left, mut has_line) = (Instant::now(), in_hand.strong_count(), false);
    let mut advanced = None;
    while !is_so() {
        has_line |= database.writer_waits();
        if in_hand.strong_count() < left && std::mem::take(&mut has_line) {
            advanced = Some(Instant::now());
        }
        left = in_hand.strong_count();
        if advanced.unwrap_or(started).elapsed() >= patience
            || started.elapsed() >= patience.max(BACKLOG_TIME_MAX)
        {
            return Err(failure::unavailable("the database has a long request or a kept stream"));
        }
        sleep(POLL_EVERY).await;
    }
    Ok(advanced.is_some())
}

fn is_idle(database: &Database) -> bool {
    database.activity.lock().idle_since().is_some()
}

pub enum Cause {
    /// The database must go, even if that ends its kept streams.
    Drain,
    /// Another could go instead, so it stays unless it can go quickly and lose nothing. It passes straight to
    /// the placement's compute.
    Balance(Box<Placement>),
}

impl Cause {
    /// The longest that one try waits for what is under way, and then the longest that it holds new requests back.
    /// On a crowded compute or behind a backlog every request is slow, and those that are held back would be no quicker if they ran.
    fn patience(&self, is_slow: bool) -> [Duration; 2] {
        match self {
            Self::Drain => [4000, 5000],
            Self::Balance(_) if is_slow => [3000, 2500],
            Self::Balance(_) => [1000, 500],
        }
        .map(Duration::from_millis)
    }
}

/// Suspends a database at a moment when it has no request in progress. It fails, and leaves the database serving,
/// if there is no such moment soon.
pub async fn hand_on(desk: Arc<Desk>, target: Target, cause: Cause) -> Result<(), ComputeError> {
    let Desk { host, cut_gateways, .. } = &*desk;
    let database = host.find(&target).await?;
    let is_crowded = database.tenant.is_crowded();
    let [wait_max, _] = cause.patience(is_crowded);
    let is_optional = matches!(cause, Cause::Balance(_));
    if is_optional && cut_gateways.are_in_use() {
        return Err(failure::unavailable("a gateway that is cut from the catalog couldn't follow it"));
    }
    let _hurry = database.tenant.hurry();
    // New requests aren't held back for as long as an old one runs, or a stream that must be spared lasts.
    let earlier = database.activity.lock().present_requests();
    let mut spared = if is_optional { database.streams.held() } else { Vec::new() };
    let have_ended = || {
        spared.retain(|stream| database.streams.holds(*stream));
        earlier.strong_count() == 0 && spared.is_empty()
    };
    let has_advanced = while_writers_advance(&database, &earlier, wait_max, have_ended).await?;
    database.ownership().note(Event::PauseAsked);
    let started = Instant::now();
    let is_behind = has_advanced && database.activity.lock().has_backlog();
    let [_, pause_max] = cause.patience(is_crowded || is_behind);
    let in_hand = if is_behind { database.activity.lock().present_requests() } else { Weak::new() };
    let idle_since = || database.activity.lock().idle_since();
    let is_quiet = || match cause {
        Cause::Drain => {
            // The move ends kept streams anyway, and their requests could keep it busy for ever.
            if started.elapsed() > TRANSACTION_GRACE {
                database.streams.discard_all();
            }
            is_idle(&database)
        }
        // A request that came in between may have ended one transaction, and be about to begin the next.
        Cause::Balance(_) => idle_since()
            .is_some_and(|since| database.streams.held().is_empty() && idle_since() == Some(since)),
    };
    let mut paused = while_writers_advance(&database, &in_hand, pause_max, is_quiet).await.map(drop);
    if let (Ok(()), Cause::Balance(heir)) = (&paused, cause) {
        paused = appoint(&database, heir).await;
    }
    database.ownership().note(if paused.is_ok() { Event::SuspendAsked } else { Event::Resumed });
    paused?;
    host.suspend(target).await
}

/// The last moment at which a move can be called off. So the heir shows here that it, and the catalog, still answer.
async fn appoint(database: &Database, heir: Box<Placement>) -> Result<(), ComputeError> {
    let answer = database.context().node.link(&heir.compute).call(&AskHeir(Placement::clone(&heir)));
    timeout(STEP, answer).await.map_err(failure::unavailable)?.map_err(failure::unavailable)??;
    if heir.row.term != database.claim().row().term || !database.ownership().is(|it| *it == Phase::Paused) {
        return Err(ComputeError::NotHere);
    }
    *database.heir.lock() = Some(heir);
    Ok(())
}

pub fn move_log(host: &Host, MoveLog { database, from, to }: MoveLog) -> bool {
    host.awake(database)
        .any(|it| it.primary().is_some_and(|primary| primary.writer.replace_member(&from, &to)))
}

/// Hands every database on, so that a planned restart leaves no commit's outcome unknown. If that makes no progress, as
/// when the whole cluster is stopping, it waits only for the requests in hand: ending at any moment is safe.
pub async fn leave(host: &Host) {
    let is_drained = drain(host).await;
    host.stop_waking();
    let started = Instant::now();
    let (mut fewest, mut progressed) = (usize::MAX, started);
    while fewest > 0 {
        let left = host.suspend_all();
        if left < fewest {
            (fewest, progressed) = (left, Instant::now());
        }
        let is_busy = started.elapsed() < REQUESTS_TIME_MAX && !host.all_awake().iter().all(|it| is_idle(it));
        if !is_busy && (!is_drained || progressed.elapsed() >= 4 * STEP) {
            break;
        }
        sleep(STEP / 5).await;
    }
    host.announce_end();
    // Answers are written out, and gateways stop using their routes to here. Until then it refuses what they send.
    sleep(2 * UNSETTLED_ROUTE_LASTS).await;
}

/// Has the catalog send new work elsewhere. It waits out an election only while clients keep coming.
async fn drain(host: &Host) -> bool {
    let node = &host.context.node;
    let is_other = |other: &NodeState| {
        other.info.role == Role::Compute && other.info.name != node.info.name && other.takes_work()
    };
    let started = Instant::now();
    while node.fleet().nodes.values().any(is_other) && started.elapsed() < ELECTION_TIME_MAX {
        let (asked, seen) = (Instant::now(), node.fleet().version.changes);
        let drain = Command::Drain { node: node.info.name.clone(), seen, draining: true };
        if node.catalog.call_within(STEP, &drain).await.is_ok() {
            return true;
        }
        sleep(STEP.saturating_sub(asked.elapsed())).await;
        let is_unused =
            |database: &Arc<Database>| database.activity.lock().idle_since().is_some_and(|at| at < asked);
        if host.all_awake().iter().all(is_unused) {
            break;
        }
    }
    false
}
