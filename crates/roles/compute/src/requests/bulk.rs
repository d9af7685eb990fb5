//! Makes a request with many parts pay for them before it is parsed.
//!
//! A step can take twelve bytes to send, and forty times that to parse and answer. So such requests wait, unparsed, until
//! their team's share of the compute's buffers has room. A request keeps its room while it waits for a write lock, so the
//! streams that hold one have a share of their own. So do other held streams, which can't be idle for long. A request that
//! gives up its lock and waits for it again moves from the first of those to the second.

use std::cell::RefCell;
use std::time::Duration;

use tidewell_core::TeamId;
use tidewell_hrana::{baton_of, code, json_parts};
use tidewell_shares::{Permit, Shares};
use tidewell_wire::compute::{ComputeError, Sql};
use tokio::time::timeout;

use super::INLINE_BYTES_MAX;
use crate::context::Context;
use crate::failure;
use crate::host::Host;
use crate::streams::Holding;

/// Fewer are bounded by the number of requests.
const PARTS_FEW: usize = 1024;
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
}

fn look<T>(sql: &Sql, read: impl FnOnce(&[u8]) -> T) -> T {
    if sql.body.len() > INLINE_BYTES_MAX {
        tidewell_executor::block_in_place(|| read(&sql.body))
    } else {
        read(&sql.body)
    }
}

pub async fn pay(host: &Host, sql: &Sql) -> Result<Paid, ComputeError> {
    let too_many =
        |why| failure::invalid(400, code::PROTOCOL_ERROR, format_args!("the body is not valid: {why}"));
    match look(sql, json_parts).map_err(too_many)? {
        ..=PARTS_FEW => Ok(Paid(None)),
        parts => Box::pin(wait_for_room(host, sql, parts)).await,
    }
}

async fn wait_for_room(host: &Host, sql: &Sql, parts: usize) -> Result<Paid, ComputeError> {
    let (context, target) = (&host.context, &sql.target);
    let baton = look(sql, baton_of).and_then(|baton| context.batons.read(&baton));
    let holding =
        baton.and_then(|baton| host.awake(target.database).find_map(|it| it.streams.holding(baton.stream)));
    let placed = || Some(TeamId::of(Some(target.placement.as_ref()?.row.team.as_ref()?)));
    let team = host.group(target).or_else(placed).unwrap_or(TeamId::alone(target.database));
    Ok(Paid(Some(Room::take(context, holding, Size { team, parts }, WAIT_MAX).await?)))
}

/// For the running request, when it waits for a write lock. It must stop waiting if this fails.
pub async fn step_aside(context: &Context) -> Result<(), ComputeError> {
    let among_holders = |paid: &RefCell<Option<Box<Room>>>| {
        paid.borrow().as_ref().filter(|room| room.holding == Some(Holding::WriteLock)).map(|room| room.size)
    };
    if let Ok(Some(size)) = PAID.try_with(among_holders) {
        let room =
            Box::pin(Room::take(context, Some(Holding::Connection), size, STEP_ASIDE_TIME_MAX)).await?;
        PAID.with(|paid| paid.replace(Some(room)));
    }
    Ok(())
}

impl Room {
    async fn take(
        context: &Context,
        holding: Option<Holding>,
        size: Size,
        patience: Duration,
    ) -> Result<Box<Self>, ComputeError> {
        let lane = match holding {
            None => &context.bulk.nothing,
            Some(Holding::Connection) => &context.bulk.connection,
            Some(Holding::WriteLock) => &context.bulk.write_lock,
        };
        let (share, units) = (lane.of(size.team), (size.parts / PARTS_A_UNIT).min(context.bulk.team_max));
        let refusal = |_| {
            failure::overloaded("the team has too many requests of many statements or values in progress")
        };
        let permit = timeout(patience, share.take(units)).await.map_err(refusal)?;
        Ok(Box::new(Self { holding, size, _permit: permit }))
    }
}
