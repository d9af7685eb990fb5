//! Putting a database to sleep on request, and emptying every cache of it.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use serde::Deserialize;
use tidewell_core::{ObjectRef, Position};
use tidewell_wire::catalog::EvictEverywhere;
use tidewell_wire::compute::{Halt, Target};
use tidewell_wire::page::{Flush, IsWorking, Newest, PageError};
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::ToSchema;

use super::Shared;
use super::databases::DatabaseDetail;
use super::extract::{Database, Input};
use super::state::computes_of;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;

/// How many times over a call is held for a page server that is still at work.
const HOLDS_MAX: u32 = 45;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(4);
const USUAL_WAIT: Duration = Duration::from_secs(3);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SuspendRequest {
    /// With `true`, also drop it from every node's caches, so that its next wake is fully cold. With `"aged"`, leave only its
    /// foothold, as a long sleep would, and wait until that is up to date.
    evict: Option<Eviction>,
}

#[derive(Deserialize, ToSchema)]
#[serde(untagged, expecting = "evict must be true, false or \"aged\"")]
enum Eviction {
    Whole(bool),
    Partial(Aged),
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Aged {
    Aged,
}

/// Suspend a database
///
/// Returns once it is idle, with every commit in the store. After a large load that can take minutes. Gives 503 if
/// uploads are stuck.
#[utoipa::path(post, path = "/api/v1/databases/{name}/suspend", params(("name" = String, Path)),
    request_body = Option<SuspendRequest>, responses((status = 200, body = DatabaseDetail)))]
pub async fn suspend(
    State(gateway): Shared,
    Database { grant, row }: Database,
    Input(request): Input<SuspendRequest>,
) -> Result<Json<DatabaseDetail>> {
    let row = gateway.stop_computes(row).await?;
    // A compute that was taken over as it stopped also says that it has stopped, and the row's position lags until
    // that take-over has ended.
    let present = gateway.confirm(row).await?;
    let row = gateway.upload(present.row, present.inspection.position).await?;
    let row = gateway.release(row).await?;
    match request.evict {
        None | Some(Eviction::Whole(false)) => {}
        Some(Eviction::Partial(Aged::Aged)) if gateway.node.versions().may_use(Version::RELEASE_0_4) => {
            gateway.age(&row).await?;
        }
        // Before that version, a long sleep leaves nothing.
        Some(_) => {
            let evict = EvictEverywhere(row.id);
            Backoff::new(gateway.hold_time())
                .retry(async || Ok(gateway.node.catalog.call(&evict).await?))
                .await?;
        }
    }
    gateway.routes.forget_database(&row);
    Ok(DatabaseDetail::new(gateway.glance(row).await?, &grant))
}

impl Gateway {
    /// Ends when the row names no compute, or when all that it named have let go. A client may wake it again at once.
    async fn stop_computes(&self, mut row: Row) -> Result<Row> {
        let backoff = Backoff::new(self.hold_time());
        while computes_of(&row).next().is_some() {
            let calls = computes_of(&row).map(|(compute, replica)| {
                let suspend = Halt(Target::awake(row.id, replica));
                async move { matches!(self.peers.call(compute, &suspend).await, Ok(Ok(()))) }
            });
            let replies = timeout_at(backoff.deadline, join_all(calls)).await;
            let stopped = replies.is_ok_and(|stopped| !stopped.contains(&false));
            if !stopped && !backoff.pause().await {
                return Err(Failure::unavailable("the database's compute can't stop it yet"));
            }
            row = self.reread(&row).await?;
            if stopped {
                break;
            }
            self.give_up_on_damage(&row, &backoff).await?;
        }
        Ok(row)
    }

    /// Gives a row whose head covers a committed position.
    pub(super) async fn upload(&self, mut row: Row, position: Position) -> Result<Row> {
        let mut watch = Watch::new(self, &row);
        let mut cause = String::from("uploads are stuck");
        while row.uploaded() < position {
            if let Some(server) = &row.page_server {
                let flush = Flush { database: row.id, position };
                match timeout_at(watch.backoff.deadline, self.peers.call(server, &flush)).await {
                    Ok(Ok(Ok(flushed))) if flushed.uploaded() >= position => return Ok(flushed),
                    Ok(Ok(Err(PageError::Damaged(cause)))) => return Err(Failure::damaged(cause)),
                    Ok(Ok(Err(error))) => cause = error.to_string(),
                    _ => {}
                }
            }
            if !watch.pause(&row).await {
                let uploaded = row.uploaded();
                let reason = format_args!("the store has position {uploaded} of {position}: {cause}");
                return Err(Failure::unavailable(reason));
            }
            row = self.reread(&row).await?;
        }
        Ok(row)
    }

    /// Waits for the page server to finish with it, unless a client has woken it again.
    async fn release(&self, mut row: Row) -> Result<Row> {
        let mut watch = Watch::new(self, &row);
        while row.page_server.is_some() && computes_of(&row).next().is_none() {
            self.give_up_on_damage(&row, &watch.backoff).await?;
            if !watch.pause(&row).await {
                return Err(Failure::unavailable("the database's page server is still storing its layers"));
            }
            row = self.reread(&row).await?;
        }
        Ok(row)
    }

    /// While the head can't be read, a page server's visit can't end, nor a take-over that can't read its last record either.
    async fn give_up_on_damage(&self, row: &Row, backoff: &Backoff) -> Result<()> {
        let Some(server) = row.page_server.as_ref().filter(|_| backoff.elapsed() > USUAL_WAIT) else {
            return Ok(());
        };
        let newest = Newest { database: row.id, history: row.history(), at_least: row.uploaded() };
        match timeout(ANSWER_TIME_MAX, self.peers.call(server, &newest)).await {
            Ok(Ok(Err(PageError::Damaged(cause)))) => Err(Failure::damaged(cause)),
            _ => Ok(()),
        }
    }
}

/// Waits on a page server for one hold time after another, as long as it gets somewhere in each.
struct Watch<'a> {
    gateway: &'a Gateway,
    backoff: Backoff,
    /// The row's head when this hold time began.
    head: Option<ObjectRef>,
}

impl<'a> Watch<'a> {
    fn new(gateway: &'a Gateway, row: &Row) -> Self {
        Self { gateway, backoff: Backoff::new(gateway.hold_time()), head: head_of(row) }
    }

    /// Gives false if time is up.
    async fn pause(&mut self, row: &Row) -> bool {
        if self.backoff.pause().await {
            return true;
        }
        let (gateway, hold_time) = (self.gateway, self.gateway.hold_time());
        let Some(server) =
            row.page_server.as_ref().filter(|_| self.backoff.elapsed() < hold_time * HOLDS_MAX)
        else {
            return false;
        };
        let is_working = timeout(ANSWER_TIME_MAX, gateway.peers.call(server, &IsWorking(row.id))).await;
        // Read afterwards, since the work may have ended just before the question.
        let Ok(now) = gateway.reread(row).await else { return false };
        let earlier = std::mem::replace(&mut self.head, head_of(&now));
        self.backoff.deadline = Instant::now() + hold_time;
        matches!(is_working, Ok(Ok(true))) || self.head != earlier
    }
}

fn head_of(row: &Row) -> Option<ObjectRef> {
    row.head.as_ref().map(|head| head.object.clone())
}
