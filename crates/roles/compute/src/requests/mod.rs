//! Clients' requests, from their JSON to their answers.
//!
//! The engine runs a request without waiting for the log. Its answer is then held back until everything that it
//! saw is committed, and until the log nodes have confirmed that this compute was still the writer after the
//! request arrived. A commit of the request's own is such a confirmation.

mod abandoned;
mod bulk;
mod cursor;
mod exchange;
mod guess;
mod parts;
mod pipeline;
mod resume;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{DatabaseId, Position, TeamId};
use tidewell_engine::crash::{blamed, carry_blame};
use tidewell_executor::Place;
use tidewell_hrana::{Compact, code};
use tidewell_net::Link;
use tidewell_wire::compute::{ComputeError, Endpoint, Inspection, Sql, Target};
use tidewell_wire::row::Row;
use tokio::time::timeout;

pub use self::abandoned::Abandoned;
pub use self::bulk::{Bulk, step_aside};
pub use self::parts::Parts;
use self::parts::Reply;
use crate::database::Database;
use crate::failure;
use crate::host::Host;
use crate::pages::Snapshot;

/// How long an answer waits for the log before its request is refused, or its commit is called unknown.
pub const DURABLE_WAIT_MAX: Duration = Duration::from_secs(25);
/// A larger body is parsed on another thread, so that this one can serve other databases.
const INLINE_BYTES_MAX: usize = 1 << 20;
/// A larger body stays unparsed until its turn in the line.
const EARLY_BYTES_MAX: usize = 16 << 10;

/// One database's writers run one at a time anyway. In a line they run back to back on one core, each from its JSON
/// to its record, and never meet at the lock. Other requests leave the line as soon as they are known for what they are.
/// A busy line keeps only the engine's part of each request. Teams take turns for the threads.
pub fn place(host: &Host, sql: &Sql) -> Place {
    let line = (!sql.read_only && !sql.target.replica).then_some(sql.target.database.0 as u64);
    Place { line, may_start_beside: sql.body.len() < EARLY_BYTES_MAX, group: host.group(&sql.target) }
}

/// So that one database's readers can use many threads.
async fn leave_line_unless(is_writing: bool) {
    if !is_writing {
        tokio::task::yield_now().await;
    }
}

pub async fn sql(host: Arc<Host>, sql: Sql, gateway: Link) -> Reply {
    gateway.executor().note_request(sql.target.database.0 as u64);
    host.cut_gateways.note_request(&host.context.node.fleet(), &gateway);
    if !host.may_wake(&sql.target) {
        return answer(host, sql, gateway).await;
    }
    // Opening a database takes as long as thirty commits, so it has threads of its own, and no commit queues behind it.
    // Teams take turns there too, since one's first requests may be hundreds of long queries.
    let team = sql.target.placement.as_ref().and_then(|placement| placement.row.team.as_deref());
    let (wakes, group) = (host.context.wakes.executor().clone(), TeamId::of(team));
    Box::pin(wakes.run_in_group(group, answer(host, sql, gateway))).await
}

async fn answer(host: Arc<Host>, sql: Sql, gateway: Link) -> Reply {
    let database = sql.target.database;
    let reply = match (bulk::pay(&host, &sql).await, sql.endpoint) {
        (Ok(paid), Endpoint::Pipeline) => {
            paid.over(blamed(database, pipeline::answer(&host, sql, gateway))).await
        }
        (Ok(paid), Endpoint::Cursor) => {
            blamed(database, Box::pin(cursor::answer(&host, sql, gateway, paid))).await
        }
        (Err(refusal), _) => Err(refusal),
    };
    host.context.metrics.requests.inc();
    if let Err(ComputeError::Overloaded { .. } | ComputeError::Unavailable { .. } | ComputeError::StoreDown) =
        reply
    {
        host.context.metrics.refusals.inc();
    }
    reply
}

/// Reads a database's confirmed state, without keeping it awake.
pub async fn inspect(host: Arc<Host>, target: Target) -> Result<Inspection, ComputeError> {
    let database = host.find(&target).await?;
    let tip = confirmed_tip(&database).await?;
    Ok(Inspection {
        position: tip.position,
        page_count: tip.page_count,
        claim: database.claim().id,
        usage: database.usage(),
    })
}

pub async fn vouch(host: Arc<Host>, database: DatabaseId) -> Result<(Position, Row), ComputeError> {
    let database = host.find(&Target::awake(database, false)).await?;
    Ok((confirmed_tip(&database).await?.position, Row::clone(&database.claim().row())))
}

pub async fn confirmed_tip(database: &Database) -> Result<Snapshot, ComputeError> {
    let Some(primary) = database.primary() else { return Ok(database.pages.versions().tip()) };
    let (tip, confirmed) = (primary.dated_tip(), primary.writer.confirm());
    let released = async {
        primary.durable(tip.position).await?;
        confirmed.await.map_err(|_| ComputeError::NotHere)
    };
    timeout(DURABLE_WAIT_MAX, released)
        .await
        .map_err(|_| failure::unavailable(primary.writer.waiting_for()))??;
    Ok(tip)
}

async fn parse<T: Compact + Send + 'static>(body: Bytes) -> Result<T, ComputeError> {
    let parsed = match body.len() {
        0..=INLINE_BYTES_MAX => T::parse(&body),
        _ => tokio::task::spawn_blocking(carry_blame(move || T::parse(&body)))
            .await
            .map_err(failure::unavailable)?,
    };
    parsed.map_err(|error| {
        failure::invalid(400, code::PROTOCOL_ERROR, format_args!("the body is not valid: {error}"))
    })
}
