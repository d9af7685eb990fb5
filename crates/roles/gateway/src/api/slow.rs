//! A database's latest slow requests, gathered from all computes. Listing them doesn't wake it.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tidewell_core::ReadClass;
use tidewell_core::activity::{Cost, StoreRead};
use tidewell_wire::activity::{ReadSlowRequests, ReadStatements, SlowRequest};
use utoipa::ToSchema;

use super::Shared;
use super::activity::ms;
use super::extract::{Database, rfc3339};

/// Writers must have waited this long for other clients before the setting is suggested.
const BLOCKING_US_MIN: u64 = 1_000_000;
/// And behind statements that have run this often, so that one transaction which was left open counts for nothing.
const BLOCKING_CALLS_MIN: u64 = 20;

#[derive(Serialize, ToSchema)]
pub struct SlowList {
    requests: Vec<Slow>,
    /// Settings that would shorten its waits, in words for a person.
    suggestions: Vec<String>,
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

/// `costs` has one for each statement.
fn suggest_concurrent_transactions(costs: &[Cost]) -> Option<String> {
    let total = costs.iter().fold(Cost::default(), |sum, cost| sum + *cost);
    let calls: u64 = costs.iter().filter(|cost| cost.blocking_us > 0).map(|cost| cost.calls).sum();
    // A writer may have come only at the end of a pause.
    let blocked_us = total.blocking_us.min(total.lock_us);
    (blocked_us >= BLOCKING_US_MIN && calls >= BLOCKING_CALLS_MIN).then(|| {
        format!(
            "For {:.1} s, writers waited while the lock's holder waited for its client's next statement. Send each \
             transaction as one batch, or turn on concurrent_transactions to let them overlap. With that setting, the \
             application must retry a transaction that gets SQLITE_BUSY, and rowids can have gaps.",
            ms(blocked_us) / 1e3
        )
    })
}

/// List a database's latest requests that took over a second, the newest first
#[utoipa::path(get, path = "/api/v1/databases/{name}/slow", params(("name" = String, Path)),
    responses((status = 200, body = SlowList)))]
pub async fn slow_requests(State(gateway): Shared, database: Database) -> Json<SlowList> {
    let (slow, statements) = (ReadSlowRequests(database.row.id), ReadStatements(database.row.id));
    let ((answers, complete), (statements, _)) = tokio::join!(
        gateway.ask_each(gateway.computes(), &slow),
        gateway.ask_each(gateway.computes(), &statements)
    );
    let costs: Vec<_> = statements.iter().flatten().map(|it| it.cost).collect();
    let is_off = !database.row.settings.concurrent_transactions;
    let suggestions = Vec::from_iter(suggest_concurrent_transactions(&costs).filter(|_| is_off));
    let mut requests: Vec<_> = answers.into_iter().flatten().collect();
    requests.sort_by_key(|it| std::cmp::Reverse(it.ended));
    Json(SlowList { requests: requests.into_iter().map(Slow::from).collect(), suggestions, complete })
}

#[test]
fn only_many_pauses_that_others_waited_for_bring_a_suggestion() {
    let cost = |calls, lock_us, blocking_us| Cost { calls, lock_us, blocking_us, ..Cost::default() };
    let (waiters, long) = (cost(500, 9_000_000, 0), 5_000_000);
    assert!(suggest_concurrent_transactions(&[waiters, cost(50, 0, long)]).unwrap().starts_with("For 5.0 s"));
    for costs in
        [[waiters, cost(1, 0, long)], [waiters, cost(50, 0, 0)], [cost(500, 900, 0), cost(50, 0, long)]]
    {
        assert_eq!(suggest_concurrent_transactions(&costs), None);
    }
}
