//! How databases leave a compute that is drained or told to end, without failing the requests that they have in hand.

use std::sync::Arc;
use std::time::Duration;

use tidewell_wire::catalog::Command;
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::fleet::{NodeState, Role, UNSETTLED_ROUTE_LASTS};
use tokio::time::{Instant, sleep, timeout};

use crate::database::Database;
use crate::failure;
use crate::host::Host;
use crate::ownership::Event;
use crate::supervisor::TRANSACTION_GRACE;

const POLL_EVERY: Duration = Duration::from_millis(10);
/// The longest that new requests are held back while those in progress end.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// The longest that one try waits for a long request, after which the catalog asks again.
const LONG_REQUEST_WAIT: Duration = Duration::from_secs(4);
const STEP: Duration = Duration::from_millis(250);
const ELECTION_TIME_MAX: Duration = Duration::from_secs(3);
/// More than a suspend gives the requests in progress.
const REQUESTS_TIME_MAX: Duration = Duration::from_secs(7);

async fn until(mut is_so: impl FnMut() -> bool) {
    while !is_so() {
        sleep(POLL_EVERY).await;
    }
}

fn is_idle(database: &Database) -> bool {
    database.activity.lock().idle_since().is_some()
}

/// Suspends a database at a moment when it has no request in progress. It fails, and leaves the database serving,
/// if there is no such moment soon.
pub async fn hand_on(host: Arc<Host>, target: Target) -> Result<(), ComputeError> {
    let database = host.find(&target).await?;
    let busy = |_| failure::unavailable("the database has a long request in progress");
    // New requests aren't held back for as long as an old one runs.
    let earlier = database.activity.lock().present_requests();
    timeout(LONG_REQUEST_WAIT, until(|| earlier.strong_count() == 0)).await.map_err(busy)?;
    database.ownership().note(Event::PauseAsked);
    let started = Instant::now();
    let is_quiet = || {
        // The move ends kept streams anyway, and their requests could keep it busy for ever.
        if started.elapsed() > TRANSACTION_GRACE {
            database.streams.discard_all();
        }
        is_idle(&database)
    };
    let paused = timeout(PAUSE_MAX, until(is_quiet)).await;
    database.ownership().note(if paused.is_ok() { Event::SuspendAsked } else { Event::Resumed });
    paused.map_err(busy)?;
    host.suspend(target).await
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
