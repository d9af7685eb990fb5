//! The way back for a database that was set aside for crashing computes.

use axum::Json;
use axum::extract::State;
use tidewell_wire::catalog::Command;
use tidewell_wire::crashes::ReadCrashes;

use super::Shared;
use super::databases::DatabaseDetail;
use super::extract::{Admin, Database};
use crate::failure::Result;

/// Let a database that was set aside run SQL again
///
/// Its crashes so far are forgotten. A database that isn't set aside stays as it is.
#[utoipa::path(post, path = "/api/v1/databases/{name}/reinstate", params(("name" = String, Path)),
    responses((status = 200, body = DatabaseDetail)))]
pub async fn reinstate(
    State(gateway): Shared,
    _: Admin,
    Database { grant, row }: Database,
) -> Result<Json<DatabaseDetail>> {
    if let Some(since) = gateway.node.catalog.call(&ReadCrashes(row.id)).await?.set_aside {
        gateway.command(&grant.guard().on(&row).over(Command::Reinstate { database: row.id, since })).await?;
    }
    Ok(DatabaseDetail::new(gateway.glance(row).await?, &grant))
}
