//! Giving a database another name.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::guard::Guard;
use tidewell_wire::row::Row;
use utoipa::ToSchema;

use super::Shared;
use super::databases::DatabaseDetail;
use super::extract::{Database, Input};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::another_name;
use crate::routing::Backoff;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Renaming {
    name: String,
}

/// Rename a database
///
/// It is suspended first, which aborts its open transactions. Its own tokens need making again.
#[utoipa::path(post, path = "/api/v1/databases/{name}/rename", params(("name" = String, Path)),
    request_body = Renaming, responses((status = 200, body = DatabaseDetail)))]
pub async fn rename(
    State(gateway): Shared,
    Database { grant, row }: Database,
    Input(Renaming { name }): Input<Renaming>,
) -> Result<Json<DatabaseDetail>> {
    let name = another_name(&row, &name)?;
    grant.require_reach(&Row { name: name.clone(), ..row.clone() })?;
    let command = Command::Rename { database: row.id, version: row.version, name: name.clone() };
    let command = grant.guard().on(&row).over(command);
    let change = async {
        let begun = gateway.command(&command).await?.ok_or(Refusal::NotFound)?;
        let unknown =
            |_| Failure::outcome_unknown("the database will be renamed once its computes have stopped");
        gateway.see_renaming_through(begun, &command, &name).await.map_err(unknown)
    };
    let renamed = gateway.durably(change).await?;
    gateway.routes.forget_database(&row);
    if renamed.full_name() != name {
        return Err(Failure::conflict(
            "CONFLICT",
            "the name was taken meanwhile, or the database was deleted",
        ));
    }
    Ok(DatabaseDetail::new(renamed.into(), &grant))
}

impl Gateway {
    async fn see_renaming_through(&self, mut row: Row, command: &Command, name: &str) -> Result<Row> {
        let backoff = Backoff::new(self.hold_time());
        while row.extras.next_name.as_deref() == Some(name) {
            if !backoff.pause().await {
                return Err(Failure::unavailable("the database's compute has yet to stop"));
            }
            row = self.reread(&row).await?;
            if row.full_name() == name {
                // The name changed in a suspend. This copy changes nothing, but a rebuild then knows if it lacks that.
                self.propose(&Guard::default().over(command.bare().clone())).await?;
            }
        }
        self.tell_readers(row.clone()).await.map(|()| row)
    }
}
