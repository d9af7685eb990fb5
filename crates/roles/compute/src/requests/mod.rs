//! Clients' requests, from their JSON to their answers.
//!
//! The engine runs a request without waiting for the log. Its answer is then held back until everything that it
//! saw is committed, and until the log nodes have confirmed that this compute was still the writer after the
//! request arrived. A commit of the request's own is such a confirmation.

mod abandoned;
mod arrival;
mod body;
mod cursor;
mod cut_gateways;
mod desk;
mod exchange;
mod lone_commit;
mod parts;
mod pipeline;
mod repeats;
mod resume;

use std::sync::Arc;

use tidewell_core::{Position, TeamId};
use tidewell_executor::Place;
use tidewell_net::Link;
use tidewell_sqlite::crash::blamed;
use tidewell_wire::compute::{ComputeError, Endpoint, Restore, Sql, SqlOnce};

pub use self::arrival::Arrival;
pub use self::desk::Desk;
use self::parts::Reply;
use crate::host::Host;
use crate::permit::Permit;
use crate::spending::Stage;

/// A larger body stays unparsed until its turn in the line.
const EARLY_BYTES_MAX: usize = 16 << 10;

/// One database's writers run one at a time anyway. In a line they run back to back on one core, each from its JSON
/// to its record, and never meet at the lock. Other requests leave the line as soon as they are known for what they are.
/// A busy line keeps only the engine's part of each request. Teams take turns for the threads.
pub fn place(host: &Host, sql: &Sql) -> Place {
    let line = (!sql.read_only && !sql.target.replica).then_some(sql.target.database.0 as u64);
    Place { line, may_start_beside: sql.body.len() < EARLY_BYTES_MAX, group: host.group(&sql.target) }
}

pub async fn sql(desk: Arc<Desk>, mut arrival: Arrival, call: Box<SqlOnce>, gateway: Link) -> Reply {
    arrival.note_start();
    let sql = &call.sql;
    gateway.executor().note_request(sql.target.database.0 as u64);
    let host = &desk.host;
    desk.cut_gateways.note_request(&host.context.node.fleet(), &gateway);
    if !host.may_wake(&sql.target) {
        return answer(desk, arrival, call, gateway).await;
    }
    // Opening a database takes as long as thirty commits, so it has threads of its own, and no commit queues behind it.
    // Teams take turns there too, since one's first requests may be hundreds of long queries.
    let team = sql.target.placement.as_ref().and_then(|placement| placement.row.team.as_deref());
    let (wakes, group) =
        (host.context.wakes.executor().clone(), TeamId::of_database(team, sql.target.database));
    Box::pin(wakes.run_in_group(group, answer(desk, arrival, call, gateway))).await
}

async fn answer(desk: Arc<Desk>, arrival: Arrival, call: Box<SqlOnce>, gateway: Link) -> Reply {
    let database = call.sql.target.database;
    let reply = match (body::pay(&desk, &call.sql).await, call.sql.endpoint) {
        (Ok(paid), Endpoint::Pipeline) => {
            paid.over(blamed(database, pipeline::answer(&desk, arrival, call, gateway))).await
        }
        (Ok(paid), Endpoint::Cursor) => {
            blamed(database, Box::pin(cursor::answer(&desk, arrival, call, gateway, paid))).await
        }
        (Err(refusal), _) => Err(refusal),
    };
    desk.host.context.metrics.requests.inc();
    if let Err(ComputeError::Overloaded { .. } | ComputeError::Unavailable { .. } | ComputeError::StoreDown) =
        reply
    {
        desk.host.context.metrics.refusals.inc();
    }
    reply
}

pub async fn restore(
    desk: Arc<Desk>,
    call: Restore,
    gateway: Link,
) -> Result<Option<Position>, ComputeError> {
    let Restore { id, target, position, token } = call;
    let visit = desk.host.visit(&target, None, Stage::New).await?;
    let work = visit.restore(position, || desk.abandoned.has(id) || gateway.is_closed());
    Permit::new(id, token, visit.clone(), Stage::New).over(blamed(target.database, work)).await?
}
