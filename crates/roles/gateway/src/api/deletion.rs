//! Deleting databases, and bringing them back.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::{Command, Refusal, RowsChanged};
use tidewell_wire::names::{FindAwake, ReadOusted, ReadUnnamed, Unnamed};
use tidewell_wire::row::Row;
use tidewell_wire::sync::AwaitRow;
use tidewell_wire::trash::{ListTrash, ReadTrashed, Trashed};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::databases::{DatabaseDetail, size_bytes};
use super::extract::{Caller, Input, Manager, Name, Query, page_length, rfc3339};
use super::state::computes_of;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::{another_name, parse_name_in};
use crate::routing::{Backoff, Meant};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Deletion {
    /// Delete it for good at once.
    erase: Option<bool>,
}

/// Delete a database
///
/// It can be undeleted for as long as its history window. Its branches live on.
#[utoipa::path(delete, path = "/api/v1/databases/{name}", params(("name" = String, Path), Deletion),
    responses((status = 204)))]
pub async fn delete(
    State(gateway): Shared,
    meant: Meant,
    Manager(grant): Manager,
    Name(name): Name,
    Query(Deletion { erase }): Query<Deletion>,
) -> Result<StatusCode> {
    let try_to_delete = async |row: Row| {
        let (guard, database, version) = (grant.guard().on(&row), row.id, row.version);
        if erase == Some(true) || row.settings.history_ms == 0 {
            // Refused if it has been configured meanwhile, as with a window or the end of its protection.
            gateway.erase(guard.over(Command::Erase { database, version }), row).await
        } else {
            gateway.trash(guard.over(Command::Trash { database, version }), row).await
        }
    };
    let delete = async |mut row: Row| loop {
        match try_to_delete(row.clone()).await {
            Err(failure) if failure == Refusal::Superseded.into() => {
                let now = gateway.reread(&row).await?;
                if now.version == row.version || grounds(&now) != grounds(&row) {
                    return Err(failure);
                }
                row = now;
            }
            outcome => return outcome,
        }
    };
    let deletion = async {
        let row = match gateway.lookup(&grant, &name, meant).await {
            // A client that repeats an unanswered deletion takes this for its success, so it must promise as much.
            Err(absent) if absent.status == StatusCode::NOT_FOUND => return Ok(Err(absent)),
            row => row?,
        };
        gateway.or_on_successor(&grant, meant, row, delete).await.map(Ok)
    };
    if let Err(absent) = gateway.durably(deletion).await? {
        let name = grant.full_name(&name)?;
        let Unnamed { rows, ousted } = gateway.node.catalog.call(&ReadUnnamed(name.clone())).await?;
        let searches = ousted.iter().flat_map(|(node, left)| {
            [false, true]
                .map(|replica| gateway.tell_by_name(node, *left, FindAwake { name: name.clone(), replica }))
        });
        let (searched, ()) =
            tokio::join!(try_join_all(searches), gateway.tell_or_outwait(rows, ousted.clone()));
        searched?;
        return Err(absent);
    }
    Ok(StatusCode::NO_CONTENT)
}

/// What a deletion rests on. A change to any other setting doesn't stop it. Time in the trash counts as an eviction.
fn grounds(row: &Row) -> impl PartialEq + use<> {
    (row.full_name(), row.settings.history_ms, row.settings.delete_protection, row.extras.evicted_at)
}

impl Gateway {
    /// Gives a compute the present row of whatever it serves under a name, or outwaits its lease. A new leader doesn't
    /// know which database that is.
    async fn tell_by_name(&self, node: &NodeName, left: Duration, name: FindAwake) -> Result<()> {
        let asked = Instant::now();
        let Some(Some((Row { id, .. }, _))) = self.ask_or_outwait(node, left, &name).await else {
            return Ok(());
        };
        let row = self.node.catalog.row(id).await?.unwrap_or_else(|| Row::tombstone(id, Timestamp::now()));
        self.ask_or_outwait(node, left.saturating_sub(asked.elapsed()), &RowsChanged(vec![row])).await;
        Ok(())
    }

    async fn erase(&self, command: Command, row: Row) -> Result<()> {
        // Its computes can report nothing afterwards.
        let row = self.read_meters(row).await?;
        let applied = self.propose(&command).await?;
        if applied.row.as_ref().is_some_and(|after| !after.deleted) {
            applied.verdict?;
        }
        // A branch that stores nothing may still have been the last to use an erased parent.
        if applied.row.as_ref().is_some_and(|after| after.head.is_some()) {
            // If this fails, the room is free once the objects have gone.
            self.propose(&Command::Discount { database: row.id }).await.ok();
        }
        self.routes.forget_database(&row);
        self.announce(&row, applied.row.clone()).await;
        self.silence(row.id, applied.row).await
    }

    async fn trash(&self, command: Command, row: Row) -> Result<()> {
        let (id, named) = (row.id, row.clone());
        let row = self.command(&command).await?;
        let unknown =
            |_| Failure::outcome_unknown("the database will be deleted once its compute has stopped");
        let row = self.until_stopped(row).await.map_err(unknown)?;
        self.routes.forget_database(&named);
        self.silence(id, row).await
    }

    /// Waits until a row in the trash names no compute. The catalog's leader has them stopped, and it can't wake again.
    /// If its time in the trash ends meanwhile, it keeps its compute until its log is sealed.
    async fn until_stopped(&self, mut row: Option<Row>) -> Result<Option<Row>> {
        let backoff = Backoff::new(self.hold_time());
        while let Some(awake) = row.as_ref().filter(|row| !row.deleted && computes_of(row).next().is_some()) {
            let changed = AwaitRow { database: awake.id, version: awake.version };
            let is_changed =
                timeout_at(backoff.deadline, self.node.catalog.call(&changed)).await == Ok(Ok(()));
            if !is_changed && !backoff.pause().await {
                return Err(Failure::unavailable("the deleted database's compute has yet to stop"));
            }
            row = self.node.catalog.row(awake.id).await?;
        }
        Ok(row)
    }

    /// Returns once no compute answers reads of a database that has been deleted.
    pub(super) async fn silence(&self, id: DatabaseId, row: Option<Row>) -> Result<()> {
        let told = self.tell_readers(row.unwrap_or_else(|| Row::tombstone(id, Timestamp::now()))).await;
        told.map_err(|_| {
            Failure::outcome_unknown("the database is deleted, but a replica may not have heard")
        })
    }

    async fn trashed(&self, grant: &Grant, id: &str) -> Result<Trashed> {
        let absent = || Failure::not_found(format_args!("there is no deleted database with the id {id:?}"));
        let found = self.node.catalog.call(&ReadTrashed(id.trim().parse().map_err(|_| absent())?)).await?;
        found.filter(|it| grant.check(&it.row.name, &(&it.row).into()).is_ok()).ok_or_else(absent)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeletedListing {
    /// Only those that had this name.
    name: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
    /// 100 by default, and at most 1,000.
    limit: Option<u32>,
    /// For the admin: only this team's.
    team: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct DeletedList {
    deleted: Vec<Deleted>,
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Deleted {
    name: String,
    id: String,
    team: Option<String>,
    size_bytes: u64,
    #[schema(format = DateTime)]
    deleted_at: String,
    /// Until then it can be undeleted.
    #[schema(format = DateTime)]
    erased_at: String,
}

/// List the deleted databases that can be brought back
#[utoipa::path(get, path = "/api/v1/deleted", params(DeletedListing), responses((status = 200, body = DeletedList)))]
pub async fn list_deleted(
    State(gateway): Shared,
    Caller(grant): Caller,
    Query(DeletedListing { name, after, limit, team }): Query<DeletedListing>,
) -> Result<Json<DeletedList>> {
    let parse =
        |after: String| after.rsplit_once('.').and_then(|(name, id)| Some((name.into(), id.parse().ok()?)));
    let after =
        after.map(|it| parse(it).ok_or_else(|| Failure::bad_request("after must be a page's `next`")));
    let length = page_length(limit)?;
    let (name, team) = match name.as_deref().map(|name| parse_name_in(name, team.as_deref())).transpose()? {
        Some((name, team)) => (Some(name.into()), team.map(Into::into)),
        None => (None, team),
    };
    let list =
        ListTrash { team: grant.acting_for(team)?, name, after: after.transpose()?, limit: length + 1 };
    let (mut found, _) = gateway.read_many(&grant, &list).await?;
    let has_more = found.drain(found.len().min(length as usize)..).count() > 0;
    let next = found.last().filter(|_| has_more).map(|last| {
        format!("{}.{}", if list.team.is_some() { last.row.own_name() } else { &last.row.name }, last.row.id)
    });
    let describe = |Trashed { row, at, until }| Deleted {
        id: row.id.to_string(),
        size_bytes: size_bytes(&row, row.page_count),
        deleted_at: rfc3339(at),
        erased_at: rfc3339(until),
        name: grant.name_of(&row),
        team: row.team,
    };
    Ok(Json(DeletedList { deleted: found.into_iter().map(describe).collect(), next }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Undeletion {
    /// Another name, if its own has been taken.
    name: Option<String>,
}

/// Bring a deleted database back, with its commits, history, settings and tokens
#[utoipa::path(post, path = "/api/v1/deleted/{id}/undelete", params(("id" = String, Path)),
    request_body = Option<Undeletion>, responses((status = 200, body = DatabaseDetail)))]
pub async fn undelete(
    State(gateway): Shared,
    Caller(grant): Caller,
    Path(id): Path<String>,
    Input(Undeletion { name }): Input<Undeletion>,
) -> Result<Json<DatabaseDetail>> {
    let Trashed { row, at, .. } = gateway.trashed(&grant, &id).await?;
    let name = name.map_or_else(|| Ok(row.full_name()), |name| another_name(&row, &name))?;
    if name != row.full_name() {
        // A compute serves a database under one name, for as long as it has it.
        gateway
            .silence(row.id, gateway.until_stopped(Some(row.clone())).await?)
            .await
            .map_err(|_| Failure::unavailable("the deleted database's replicas may not have stopped"))?;
    }
    // A rebuild that lacked this would erase the database later, with whatever had been committed since.
    let command = grant.guard().over(Command::Undelete { database: row.id, trashed_at: at, name });
    let row = gateway.durably(gateway.command(&command)).await?.unwrap_or(row);
    Ok(DatabaseDetail::new(row.into(), &grant))
}

/// Erase a deleted database now
#[utoipa::path(delete, path = "/api/v1/deleted/{id}", params(("id" = String, Path)), responses((status = 204)))]
pub async fn erase(
    State(gateway): Shared,
    Caller(grant): Caller,
    Path(id): Path<String>,
) -> Result<StatusCode> {
    let erasure = async {
        match gateway.trashed(&grant, &id).await {
            Ok(Trashed { row, .. }) => {
                let command = Command::Erase { database: row.id, version: row.version };
                gateway.erase(grant.guard().over(command), row).await.map(Ok)
            }
            Err(absent) if absent.status == StatusCode::NOT_FOUND => Ok(Err(absent)),
            Err(failure) => Err(failure),
        }
    };
    if let Err(absent) = gateway.durably(erasure).await? {
        // As for a repeated deletion. The caller may have no right to this id, so only what the catalog holds is told.
        if let Ok(id) = id.trim().parse() {
            let rows = gateway.node.catalog.row(id).await?.into_iter().collect();
            gateway.tell_or_outwait(rows, gateway.node.catalog.call(&ReadOusted(id)).await?).await;
        }
        return Err(absent);
    }
    Ok(StatusCode::NO_CONTENT)
}
