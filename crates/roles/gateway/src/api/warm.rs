//! Copying a database to its home's disk on request, and showing how much of it is there.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;
use tidewell_wire::homes::{FindHome, ReadResidency, Residency, Warm, WarmError};
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::ToSchema;

use super::Shared;
use super::databases::DatabaseDetail;
use super::extract::{Database, Input};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;

const WARM_TIME_MAX: Duration = Duration::from_secs(15 * 60);
const GLANCE_TIME: Duration = Duration::from_millis(250);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WarmRequest {}

#[derive(Serialize, ToSchema)]
pub struct Resident {
    /// What its used pages take, compressed.
    bytes: u64,
    /// How many of those are on the disk.
    copied_bytes: u64,
}

impl From<Residency> for Resident {
    fn from(Residency { bytes, lacking_bytes, .. }: Residency) -> Self {
        Self { bytes, copied_bytes: bytes - lacking_bytes }
    }
}

/// Copy a database's used pages to its page server's disk
///
/// Returns once they are there, without waking it. Gives 409 if the disk has no room for them, and 429 if the team has
/// warmed too much lately.
#[utoipa::path(post, path = "/api/v1/databases/{name}/warm", params(("name" = String, Path)),
    responses((status = 200, body = DatabaseDetail)))]
pub async fn warm(
    State(gateway): Shared,
    Database { grant, row }: Database,
    Input(WarmRequest {}): Input<WarmRequest>,
) -> Result<Json<DatabaseDetail>> {
    let resident = gateway.copy_home(&row).await?;
    let present = gateway.glance(gateway.reread(&row).await?).await?;
    Ok(Json(DatabaseDetail::new(present, &grant).0.with_resident(resident)))
}

impl Gateway {
    /// Nothing if its home is slow to say.
    pub(super) async fn resident(&self, row: &Row) -> Option<Resident> {
        let asked = timeout(GLANCE_TIME, self.residency(row, row.extras.home.as_ref()?));
        Some(asked.await.ok()??.into())
    }

    async fn residency(&self, row: &Row, home: &NodeName) -> Option<Residency> {
        self.peers.call(home, &ReadResidency(row.id)).await.ok()?
    }

    /// Waits for as long as the copy gets somewhere in each hold time.
    async fn copy_home(&self, row: &Row) -> Result<Resident> {
        let (mut backoff, mut least_lacking) = (Backoff::new(self.hold_time()), u64::MAX);
        let (mut copier, mut cause) = (None, String::from("its page server doesn't answer"));
        loop {
            if copier.is_none() {
                if self.reread(row).await?.extras.evicted_at > row.extras.evicted_at {
                    return Err(Failure::conflict(
                        "EVICTED",
                        "the database was evicted while it was being warmed",
                    ));
                }
                let home = self.node.catalog.call(&FindHome(row.id)).await?;
                let home = home.ok_or_else(|| Failure::no_database(&row.name))?;
                match timeout_at(backoff.deadline, self.peers.call(&home, &Warm(row.id))).await {
                    Ok(Ok(Ok(()))) => copier = Some(home),
                    Ok(Ok(Err(error))) => cause = passing(error)?,
                    _ => {}
                }
            }
            if let Some(home) = &copier {
                match timeout_at(backoff.deadline, self.residency(row, home)).await.ok().flatten() {
                    None => copier = None,
                    Some(done @ Residency { lacking_bytes: 0, .. }) => return Ok(done.into()),
                    Some(Residency { failure: Some(error), .. }) => cause = passing(error.into())?,
                    Some(Residency { lacking_bytes, .. }) => {
                        cause = format!("{lacking_bytes} bytes are still being copied");
                        if lacking_bytes < least_lacking && backoff.elapsed() < WARM_TIME_MAX {
                            (least_lacking, backoff.deadline) =
                                (lacking_bytes, Instant::now() + self.hold_time());
                        }
                    }
                }
            }
            if !backoff.pause().await {
                return Err(Failure::unavailable(format_args!("the database isn't warm yet: {cause}")));
            }
        }
    }
}

/// Gives the text of an error that may pass.
fn passing(error: WarmError) -> Result<String> {
    match error {
        WarmError::NoRoom { .. } => Err(Failure::conflict("NO_ROOM", error)),
        WarmError::TooMuch { retry_after_ms } => Err(Failure::overloaded_for(error, retry_after_ms)),
        WarmError::Pages(PageError::Damaged(cause)) => Err(Failure::damaged(cause)),
        WarmError::Pages(error) => Ok(error.to_string()),
    }
}
