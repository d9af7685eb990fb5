//! A database's latest slow requests, gathered from all computes. Listing them doesn't wake it.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tidewell_core::ReadClass;
use tidewell_core::activity::StoreRead;
use tidewell_wire::activity::{ReadSlowRequests, SlowRequest};
use utoipa::ToSchema;

use super::Shared;
use super::activity::ms;
use super::extract::{Database, rfc3339};

#[derive(Serialize, ToSchema)]
pub struct SlowList {
    requests: Vec<Slow>,
    /// False if a compute didn't answer.
    complete: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Slow {
    /// As in `Tidewell-Request-Id`.
    id: String,
    /// When it ended.
    time: String,
    /// `answered`, `abandoned` by its client, or the code of its failure.
    outcome: String,
    /// Its costliest statement, without literals, if that took a noticeable time.
    sql: Option<String>,
    /// The sum of the next five.
    total_ms: f64,
    cpu_ms: f64,
    pages_ms: f64,
    lock_ms: f64,
    log_ms: f64,
    /// Waking the database, queues, and the network.
    other_ms: f64,
    gateway: String,
    compute: Option<String>,
    page_server: Option<String>,
    /// The database's reads of the object store meanwhile, in the order of their starts.
    store_reads: Vec<Read>,
}

#[derive(Serialize, ToSchema)]
pub struct Read {
    /// Counted from the start of the request.
    start_ms: f64,
    /// The wait for its turn on the page server.
    queued_ms: f64,
    store_ms: f64,
    bytes: u64,
    /// `demand`, `prefetch`, `background` or `speculative`.
    reason: &'static str,
    /// False if it failed, or was no longer wanted.
    succeeded: bool,
}

fn ms_of(time: Duration) -> f64 {
    ms(time.as_micros() as u64)
}

impl From<StoreRead> for Read {
    fn from(StoreRead { start, queued, took, bytes, class, succeeded }: StoreRead) -> Self {
        let reason = match class {
            ReadClass::LockHolder | ReadClass::Demand => "demand",
            ReadClass::Prefetch => "prefetch",
            ReadClass::Background => "background",
            ReadClass::Speculative => "speculative",
        };
        Self {
            start_ms: ms_of(start),
            queued_ms: ms_of(queued),
            store_ms: ms_of(took),
            bytes,
            reason,
            succeeded,
        }
    }
}

impl From<SlowRequest> for Slow {
    fn from(request: SlowRequest) -> Self {
        let (compute, spent) = request.outcome.as_ref().ok().cloned().unzip();
        let spent = spent.unwrap_or_default();
        Self {
            id: request.id.to_string(),
            time: rfc3339(request.ended),
            outcome: request.outcome.err().unwrap_or_else(|| "answered".into()),
            sql: spent.sql,
            total_ms: ms_of(request.took),
            cpu_ms: ms(spent.cost.cpu_us),
            pages_ms: ms(spent.cost.pages_us),
            lock_ms: ms(spent.cost.lock_us),
            log_ms: ms(spent.cost.log_us),
            other_ms: ms_of(request.took.saturating_sub(Duration::from_micros(spent.cost.total_us()))),
            gateway: request.gateway.to_string(),
            compute: compute.map(|name| name.to_string()),
            page_server: request.page_server.map(|name| name.to_string()),
            store_reads: request.store_reads.into_iter().map(Read::from).collect(),
        }
    }
}

/// List a database's latest requests that took over a second, the newest first
#[utoipa::path(get, path = "/api/v1/databases/{name}/slow", params(("name" = String, Path)),
    responses((status = 200, body = SlowList)))]
pub async fn slow_requests(State(gateway): Shared, database: Database) -> Json<SlowList> {
    let (answers, complete) = gateway.ask_each(gateway.computes(), &ReadSlowRequests(database.row.id)).await;
    let mut requests: Vec<_> = answers.into_iter().flatten().collect();
    requests.sort_by_key(|it| std::cmp::Reverse(it.ended));
    Json(SlowList { requests: requests.into_iter().map(Slow::from).collect(), complete })
}
