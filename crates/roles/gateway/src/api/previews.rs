//! What a branch for a preview needs: an expiry, a comparison of its schema, and a reset from its parent.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;
use tidewell_hrana::{Batch, Stmt, Value};
use tidewell_wire::catalog::{Command, Lookup, Refusal};
use tidewell_wire::row::Row;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::answers::Source;
use super::create::successor_of;
use super::databases::DatabaseDetail;
use super::extract::{Database, Input, Query};
use super::history::Point;
use crate::auth::Grant;
use crate::body::Charge;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Meant;
use crate::sql::failure_of_read;

const EXPIRES_IN_S_MAX: u64 = 3660 * 24 * 60 * 60;
const SCHEMA: &str = "SELECT tbl_name, type, name, sql FROM sqlite_schema
    WHERE sql NOT NULL AND name NOT GLOB 'sqlite_*'
    AND name NOT IN ('_tidewell_migrations', 'turso_sync_last_change_id')";

pub(super) fn expiry(expires_in_s: Option<u64>) -> Result<Option<Timestamp>> {
    match expires_in_s {
        None => Ok(None),
        Some(seconds @ 1..=EXPIRES_IN_S_MAX) => Ok(Some(Timestamp(Timestamp::now().0 + seconds * 1000))),
        Some(_) => {
            Err(Failure::bad_request(format_args!("expires_in_s must be from 1 to {EXPIRES_IN_S_MAX}")))
        }
    }
}

impl Gateway {
    /// The database that a row was branched from, unless that is deleted or out of the caller's reach.
    pub(super) async fn parent_of(&self, grant: &Grant, row: &Row) -> Result<Option<Row>> {
        let first = |row: &Row| row.extras.former_token_id.unwrap_or(row.token_id());
        let mut next = row.extras.parent.map(|(id, _)| id);
        while let Some(id) = next
            && let Some(parent) = self.node.catalog.row(id).await?
        {
            // One that is in the trash has lost its name, perhaps to its own reset, which may have been renamed since.
            let named = self.node.catalog.call(&Lookup(parent.full_name())).await?;
            if let Some(found) = named.filter(|it| first(it) == first(&parent)) {
                let brancher = grant.as_brancher_of(&found.name);
                return Ok(brancher
                    .as_ref()
                    .unwrap_or(grant)
                    .check(&found.name, &(&found).into())
                    .is_ok()
                    .then_some(found));
            }
            next = parent.successor();
        }
        Ok(None)
    }

    async fn require_parent(&self, grant: &Grant, row: &Row) -> Result<Row> {
        let why = match row.extras.parent {
            Some(_) => "its parent is deleted, or is outside this token's reach",
            None => "it is no branch, or was made before branches recorded their parents",
        };
        let absent = || {
            Failure::conflict(
                "NO_PARENT",
                format_args!("`{}` has no parent to go by: {why}", grant.name_of(row)),
            )
        };
        self.parent_of(grant, row).await?.ok_or_else(absent)
    }

    async fn reset(self: Arc<Self>, grant: Grant, old: Row) -> Result<Row> {
        let parent = self.require_parent(&grant, &old).await?;
        let owed_marks = Box::pin(self.marks_that_bar(&old, &parent)).await?;
        let (id, mut new) = (old.id, successor_of(old));
        (new.extras.resets, new.extras.owed_marks) = (Some(id), owed_marks);
        self.derive_from(&grant, parent, Point::Now, new, false).await
    }
}

/// Make a branch what its parent is now
///
/// It keeps its name, tokens, settings and expiry, and gets a new `id`. What it was can be undeleted under another name.
#[utoipa::path(post, path = "/api/v1/databases/{name}/reset", params(("name" = String, Path)),
    responses((status = 200, body = DatabaseDetail)))]
pub async fn reset(
    State(gateway): Shared,
    Database { grant, row }: Database,
) -> Result<Json<DatabaseDetail>> {
    if row.settings.delete_protection {
        return Err(Refusal::Protected.into());
    } else if let Some(setting) = row.settings.limits.block_on_writes() {
        return Err(Refusal::Blocked(setting.into()).into());
    }
    let new = gateway.to_the_end(gateway.clone().reset(grant.clone(), row.clone())).await?;
    gateway.routes.forget_database(&row);
    let unheard = |_| Failure::outcome_unknown("the branch is reset, but a replica may not have heard");
    async { gateway.silence(row.id, gateway.node.catalog.row(row.id).await?).await }
        .await
        .map_err(unheard)?;
    // Otherwise the first copy to come has this done.
    gateway.settle_marks(&new).await.ok();
    Box::pin(gateway.bar_the_rest(&row, &new)).await.map_err(|Failure { message, .. }| {
        Failure::outcome_unknown(format_args!(
            "the branch is reset, but not all its old local copies are barred, so no new one can push. See docs/sync.md: {message}"
        ))
    })?;
    Ok(DatabaseDetail::new(new.into(), &grant))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Expiry {
    /// From now. Null means never.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    expires_in_s: Option<u64>,
}

/// Set when a database is deleted by itself
#[utoipa::path(put, path = "/api/v1/databases/{name}/expiry", params(("name" = String, Path)),
    request_body = Expiry, responses((status = 200, body = DatabaseDetail)))]
pub async fn set_expiry(
    State(gateway): Shared,
    meant: Meant,
    Database { grant, row }: Database,
    Input(Expiry { expires_in_s }): Input<Expiry>,
) -> Result<Json<DatabaseDetail>> {
    let at = expiry(expires_in_s)?;
    let set = async |row: Row| {
        let command = Command::SetExpiry { database: row.id, version: row.version, at };
        Ok(gateway.command(&grant.guard().on(&row).over(command)).await?.unwrap_or(row))
    };
    let after = gateway.durably(gateway.or_on_successor(&grant, meant, row, set)).await?;
    Ok(DatabaseDetail::after_change(&gateway, after, &grant).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Comparison {
    /// The database to compare it with. Its parent by default.
    against: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct SchemaDiff {
    against: String,
    /// In order of table.
    changes: Vec<SchemaChange>,
}

#[derive(Serialize, ToSchema)]
pub struct SchemaChange {
    /// `table`, `index`, `view` or `trigger`.
    #[serde(rename = "type")]
    kind: String,
    name: String,
    table: String,
    /// Its SQL in the other database, if that has it.
    before: Option<String>,
    /// Its SQL in this one, if this has it.
    after: Option<String>,
}

/// List how a database's schema differs from its parent's, or another's
///
/// This wakes both.
#[utoipa::path(get, path = "/api/v1/databases/{name}/diff", params(("name" = String, Path), Comparison),
    responses((status = 200, body = SchemaDiff)))]
pub async fn diff(
    State(gateway): Shared,
    Database { grant, row }: Database,
    Query(Comparison { against }): Query<Comparison>,
) -> Result<(Source, Json<SchemaDiff>)> {
    let other = match against {
        Some(name) => {
            let other = gateway
                .lookup(grant.as_brancher_of(&name).as_ref().unwrap_or(&grant), &name, Meant::now())
                .await?;
            // One that has no team has no other name.
            if other.team.is_some() {
                gateway.require_no_namesake(&name, &other, row.team.as_deref()).await?;
            }
            other
        }
        None => gateway.require_parent(&grant, &row).await?,
    };
    let against = grant.name_of(&other);
    let read = async |row: Row| {
        let grant = grant.as_brancher_of(&row.name).unwrap_or_else(|| grant.clone());
        let (batch, mut charge) =
            (Batch::transaction("BEGIN READONLY", [Stmt::new(SCHEMA)]), Charge::default());
        let (_, result) =
            gateway.run_batch(&grant, &row, batch, &mut charge).await.map_err(failure_of_read)?;
        charge.end_parsing();
        let schema = result.whole().map_err(Failure::of_statement)?.into_iter().nth(1).unwrap_or_default();
        Ok::<_, Failure>((schema, charge))
    };
    let (before, after) = tokio::try_join!(read(other), read(row))?;
    let mut objects = BTreeMap::<_, [Option<String>; 2]>::new();
    let mut source = Charge::default();
    for (side, (schema, charge)) in [before, after].into_iter().enumerate() {
        source.merge(charge);
        for mut object in schema.rows {
            let [table, kind, name, sql] = [0, 1, 2, 3].map(|at| match std::mem::take(&mut object[at]) {
                Value::Text(text) => text,
                _ => String::new(),
            });
            objects.entry((table, kind != "table", kind, name)).or_default()[side] = Some(sql);
        }
    }
    objects.retain(|_, [before, after]| before != after);
    let describe = |((table, _, kind, name), [before, after]): (_, [_; 2])| SchemaChange {
        kind,
        name,
        table,
        before,
        after,
    };
    let changes = objects.into_iter().map(describe).collect();
    Ok((axum::Extension(source.into()), Json(SchemaDiff { against, changes })))
}
