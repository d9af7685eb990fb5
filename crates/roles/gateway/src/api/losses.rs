//! The way on for a database whose log has lost commits.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use tidewell_core::Position;
use tidewell_hrana::code;
use tidewell_wire::catalog::{Command, Loss};
use tidewell_wire::page::{IsLost, PageError};
use tidewell_wire::row::{Member, Row};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::Shared;
use super::databases::DatabaseDetail;
use super::extract::{Admin, Database};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;

/// Longer than the page server waits for the log nodes.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(12);

/// Why a database waits for its log disks to be put back, or for `accept-loss`.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LossKind {
    /// Two disks of its open segment are changed or retired, so commits may be missing.
    Disks,
    /// No log node has one of its commits.
    Commit,
}

#[derive(Serialize, ToSchema)]
pub struct Accepted {
    /// False if it had no loss to accept, and is as it was.
    accepted: bool,
    #[serde(flatten)]
    database: DatabaseDetail,
}

/// Let a database go on without the commits that its log has lost
///
/// It keeps every commit before the first that no log node has. That one and all later ones are gone for good, even if
/// their disks come back, and their positions are given out again. A database that waits for no lost disk stays as it is.
#[utoipa::path(post, path = "/api/v1/databases/{name}/accept-loss", params(("name" = String, Path)),
    responses((status = 200, body = Accepted)))]
pub async fn accept(
    State(gateway): Shared,
    _: Admin,
    Database { grant, mut row }: Database,
) -> Result<Json<Accepted>> {
    let (backoff, mut accepted) = (Backoff::new(gateway.hold_time()), false);
    let outcome = async {
        while let Some(loss) = gateway.loss_of(&row) {
            accepted |= gateway.try_to_accept(&row, loss).await?;
            if !backoff.pause().await {
                return Err(Failure::unavailable("the database's take-over or suspend hasn't ended yet"));
            }
            row = gateway.reread(&row).await?;
        }
        gateway.glance(row).await
    };
    match outcome.await {
        Ok(present) => Ok(Json(Accepted { accepted, database: DatabaseDetail::new(present, &grant).0 })),
        // A refusal would promise that nothing has changed.
        Err(Failure { message, .. }) if accepted => Err(Failure::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            code::OUTCOME_UNKNOWN,
            format_args!("the loss is accepted, but the database doesn't serve yet: {message}"),
        )),
        Err(failure) => Err(failure),
    }
}

impl Gateway {
    /// The open segment comes first, since only a take-over can close it.
    fn loss_of(&self, row: &Row) -> Option<Loss> {
        let fleet = self.node.fleet();
        let is_gone = |member: &&Member| {
            let node = fleet.nodes.get(&member.node);
            node.is_some_and(|node| {
                node.info.disk != member.disk || node.retired_disks.contains(&member.disk)
            })
        };
        // A writer that still serves has its commits checked, and goes on by itself if they are all there.
        let is_taken_over = row.owner.as_ref().is_some_and(|owner| owner.taking_over);
        let open = row
            .open_segment()
            .filter(|open| is_taken_over && open.members.iter().filter(is_gone).count() >= 2);
        let commit = row.extras.lost.map(|position| Loss::Commit { term: row.term, position });
        open.map(|open| Loss::Disks(open.id)).or(commit)
    }

    pub(super) fn kind_of_loss(&self, row: &Row) -> Option<LossKind> {
        self.loss_of(row).map(|loss| match loss {
            Loss::Disks(_) => LossKind::Disks,
            Loss::Commit { .. } => LossKind::Commit,
        })
    }

    /// Gives false if it is too early, or there is no longer any need.
    async fn try_to_accept(&self, row: &Row, loss: Loss) -> Result<bool> {
        match loss {
            Loss::Disks(segment) if row.extras.forsaken == Some(segment) => return Ok(false),
            Loss::Disks(_) => {}
            Loss::Commit { .. } if row.owner.is_some() => return Ok(false),
            Loss::Commit { position, .. } => {
                let row = self.upload(row.clone(), position.previous()).await?;
                if !self.is_still_lost(&row, position).await? {
                    return Ok(false);
                }
            }
        }
        Ok(self.propose(&Command::AcceptLoss { database: row.id, loss }).await?.verdict.is_ok())
    }

    /// The mark outlasts the return of a disk, until the page server has read and uploaded all of that.
    async fn is_still_lost(&self, row: &Row, position: Position) -> Result<bool> {
        let Some(server) = &row.page_server else { return Ok(false) };
        let question = IsLost { database: row.id, history: row.history(), position };
        match timeout(ANSWER_TIME_MAX, self.peers.call(server, &question)).await {
            Ok(Ok(Ok(is_lost))) => Ok(is_lost),
            Ok(Ok(Err(PageError::Damaged(cause)))) => Err(Failure::damaged(cause)),
            Ok(Ok(Err(PageError::Unavailable(cause)))) => Err(Failure::unavailable(cause)),
            _ => Ok(false),
        }
    }
}
