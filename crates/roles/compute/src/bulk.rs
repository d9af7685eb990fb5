//! Makes a request with many parts pay for them before it is parsed.
//!
//! A step can take twelve bytes to send, and forty times that to parse and answer. So such requests wait, unparsed, until
//! their team's share of the compute's buffers has room. A request keeps its room while it waits for a write lock, so the
//! streams that hold one have a share of their own. So do other held streams, which can't be idle for long. A request that
//! gives up its lock and waits for it again moves from the first of those to the second.

use std::cell::RefCell;
use std::time::Duration;

use tidewell_core::TeamId;
use tidewell_shares::{Permit, Shares};
use tidewell_wire::compute::ComputeError;
use tokio::time::timeout;

use crate::failure;

/// A part takes about a quarter of this: parsed, in the results, and in their JSON.
const UNIT_BYTES: usize = 1024;
const PARTS_A_UNIT: usize = 4;
const WAIT_MAX: Duration = Duration::from_secs(20);
/// The lock's next holder may be waiting for the room, and counts as idle meanwhile.
const STEP_ASIDE_TIME_MAX: Duration = Duration::from_secs(2);

tokio::task_local! {
    /// The engine asks for the write lock in the request's own task.
    static PAID: RefCell<Option<Box<Room>>>;
}

/// The most that a held stream keeps between its requests.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Holding {
    Connection,
    WriteLock,
}

/// Room in units, by what a request's stream holds.
pub struct Bulk {
    team_max: usize,
    nothing: Shares,
    connection: Shares,
    write_lock: Shares,
}

/// A request of few parts has no room.
pub struct Paid(Option<Box<Room>>);

struct Room {
    holding: Option<Holding>,
    size: Size,
    _permit: Permit,
}

#[derive(Clone, Copy)]
struct Size {
    team: TeamId,
    parts: usize,
}

impl Paid {
    pub const NOTHING: Self = Self(None);

    /// Keeps the room for as long as `work` has the parsed request.
    pub fn over<T>(self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        PAID.scope(RefCell::new(self.0), work)
    }
}

impl Bulk {
    pub fn new(buffer_bytes: usize) -> Self {
        let team_max = (buffer_bytes / UNIT_BYTES / 2).max(1);
        let lane = || Shares::new(2 * team_max, team_max);
        Self { team_max, nothing: lane(), connection: lane(), write_lock: lane() }
    }

    pub async fn pay(
        &self,
        holding: Option<Holding>,
        team: TeamId,
        parts: usize,
    ) -> Result<Paid, ComputeError> {
        Ok(Paid(Some(Room::take(self, holding, Size { team, parts }, WAIT_MAX).await?)))
    }
}

/// For the running request, when it waits for a write lock. It must stop waiting if this fails.
pub async fn step_aside(bulk: &Bulk) -> Result<(), ComputeError> {
    let among_holders = |paid: &RefCell<Option<Box<Room>>>| {
        paid.borrow().as_ref().filter(|room| room.holding == Some(Holding::WriteLock)).map(|room| room.size)
    };
    if let Ok(Some(size)) = PAID.try_with(among_holders) {
        let room = Box::pin(Room::take(bulk, Some(Holding::Connection), size, STEP_ASIDE_TIME_MAX)).await?;
        PAID.with(|paid| paid.replace(Some(room)));
    }
    Ok(())
}

impl Room {
    async fn take(
        bulk: &Bulk,
        holding: Option<Holding>,
        size: Size,
        patience: Duration,
    ) -> Result<Box<Self>, ComputeError> {
        let lane = match holding {
            None => &bulk.nothing,
            Some(Holding::Connection) => &bulk.connection,
            Some(Holding::WriteLock) => &bulk.write_lock,
        };
        let (share, units) = (lane.of(size.team), (size.parts / PARTS_A_UNIT).min(bulk.team_max));
        let refusal = |_| {
            failure::overloaded("the team has too many requests of many statements or values in progress")
        };
        let permit = timeout(patience, share.take(units)).await.map_err(refusal)?;
        Ok(Box::new(Self { holding, size, _permit: permit }))
    }
}
