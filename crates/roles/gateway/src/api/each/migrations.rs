//! The calls that start, show, stop and resume migrations.

use std::num::NonZeroU64;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::migrations::{self, Failed, Migration, MigrationChange, ReadMigrations};
use utoipa::{IntoParams, ToSchema};

use super::reaches;
use super::script::Script;
use crate::api::Shared;
use crate::api::extract::{Input, Manager, Query, rfc3339};
use crate::auth::{Grant, Secret};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;

const NAME_BYTES_MAX: usize = 128;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// For the admin. Without it, the call is about the databases that have no team.
    team: Option<String>,
}

/// Give a group, a prefix or both.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMigration {
    /// Each database records it under this name: up to 128 letters, digits, hyphens, underscores and dots.
    name: String,
    /// It runs as one transaction.
    sql: String,
    group: Option<String>,
    prefix: Option<String>,
    /// For the admin.
    team: Option<String>,
    /// It stops once so many databases have failed. 1 by default.
    #[schema(value_type = Option<u64>, minimum = 1)]
    failures_max: Option<NonZeroU64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resumption {
    /// As before by default. The count of failures starts again.
    #[schema(value_type = Option<u64>, minimum = 1)]
    failures_max: Option<NonZeroU64>,
}

#[derive(Serialize, ToSchema)]
pub struct MigrationList {
    migrations: Vec<MigrationStatus>,
}

#[derive(Serialize, ToSchema)]
pub struct MigrationStatus {
    name: String,
    group: Option<String>,
    prefix: String,
    /// `running`, `stopped`, or `done` if every database has it.
    state: &'static str,
    /// Why it has stopped.
    reason: Option<String>,
    /// When it was last started or resumed. The counts are from then on.
    #[schema(format = DateTime)]
    started_at: String,
    /// Null until the databases have been counted.
    total: Option<u64>,
    /// With those that had it already.
    migrated: u64,
    failed: u64,
    failures_max: u64,
    /// The first 100.
    failures: Vec<DatabaseFailure>,
}

#[derive(Serialize, ToSchema)]
pub struct DatabaseFailure {
    database: String,
    code: String,
    message: String,
}

impl From<Migration> for MigrationStatus {
    fn from(Migration { name, selection, failures_max, started, state, progress, .. }: Migration) -> Self {
        let migrated = progress.migrated + progress.migrated_ahead;
        let total = progress.total.map(|total| total.max(migrated + progress.failed));
        let (state, reason, total) = match state {
            migrations::State::Running => ("running", None, total),
            migrations::State::Stopped(reason) => ("stopped", Some(reason), total),
            migrations::State::Done => ("done", None, Some(migrated)),
        };
        let describe = |Failed { database, code, message }| DatabaseFailure { database, code, message };
        Self {
            name,
            group: selection.group,
            prefix: selection.prefix,
            state,
            reason,
            started_at: rfc3339(started),
            total,
            migrated,
            failed: progress.failed,
            failures_max,
            failures: progress.failures.into_iter().map(describe).collect(),
        }
    }
}

impl Gateway {
    async fn migration(&self, grant: &Grant, team: Option<String>, name: &str) -> Result<Migration> {
        let read = ReadMigrations { team: grant.acting_for(team)?, name: Some(name.into()) };
        let ((_, mut found), _) = self.read_many(grant, &read).await?;
        let found = found.pop().filter(|it| reaches(grant, &it.selection));
        found.ok_or_else(|| Failure::not_found(format_args!("there is no migration named {name:?}")))
    }

    /// Starts it from the first database under the caller's token, unless it is running.
    async fn start_migration(
        self: &Arc<Self>,
        caller: &Grant,
        secret: &Secret,
        wanted: Migration,
    ) -> Result<(StatusCode, Json<MigrationStatus>)> {
        let Migration { name, selection, sql, failures_max, .. } = wanted;
        if let Some(why) =
            tidewell_sql_text::comment_refusal(&sql).or(tidewell_sql_text::failed_dump_refusal(&sql))
        {
            return Err(Failure::bad_request(why));
        }
        let grant = secret.store(caller);
        let (started, mark) = (Timestamp::now(), rand::random());
        let new =
            Migration { name, selection, sql, failures_max, grant, started, mark, ..Migration::default() };
        let start = Backoff::new(self.hold_time()).retry(|| self.try_to_start(caller, &new));
        Ok((StatusCode::ACCEPTED, Json(self.durably(start).await?.into())))
    }

    async fn try_to_start(self: &Arc<Self>, caller: &Grant, new: &Migration) -> Result<Migration> {
        let (team, name) = (new.selection.team.clone(), &new.name);
        let script = Script::new(name, &new.sql)?;

        let (round, mut known) =
            self.node.catalog.call(&ReadMigrations { team: team.clone(), name: Some(name.clone()) }).await?;
        if let Some(known) = known.pop() {
            let is_same = Script::new(name, &known.sql)?.digest == script.digest;
            if is_same && known.state == migrations::State::Running && known.selection == new.selection {
                return Ok(known);
            } else if !is_same && known.progress.migrated + known.progress.migrated_ahead > 0 {
                return Err(Failure::conflict(
                    "NAME_TAKEN",
                    format_args!("databases have had another script as `{name}`: give this one a new name"),
                ));
            } else if known.state != migrations::State::Done && !reaches(caller, &known.selection) {
                // This one would take its place, and it could no longer be shown or resumed.
                return Err(Failure::conflict(
                    "NAME_TAKEN",
                    format_args!(
                        "a migration named `{name}` is unfinished on databases outside this token's reach"
                    ),
                ));
            }
        }
        let change = MigrationChange::Start { round, migration: new.clone().into() }.into();
        match self.propose(&caller.guard().over(Command::ChangeMigration { team, change })).await?.verdict {
            Err(Refusal::Superseded) => {
                return Err(Failure::unavailable("the team's migrations keep changing"));
            }
            verdict => verdict?,
        }
        self.run_migration(new.clone());
        Ok(new.clone())
    }
}

/// Start applying a script once to each database of a group or a prefix
///
/// Repeating the call is harmless, and resumes a migration that has ended.
#[utoipa::path(post, path = "/api/v1/migrations", request_body = NewMigration, responses((status = 202, body = MigrationStatus)))]
pub async fn start_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    secret: Secret,
    Input(new): Input<NewMigration>,
) -> Result<(StatusCode, Json<MigrationStatus>)> {
    let NewMigration { name, sql, group, prefix, team, failures_max } = new;
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_allowed) || name.starts_with('.') {
        return Err(Failure::bad_request(format_args!(
            "a migration's name is 1 to {NAME_BYTES_MAX} letters, digits, hyphens, underscores and dots, with no dot first"
        )));
    }
    let selection = gateway.select(&grant, [team, group, prefix]).await?;
    let failures_max = failures_max.map_or(1, u64::from);
    gateway
        .start_migration(
            &grant,
            &secret,
            Migration { name, selection, sql, failures_max, ..Migration::default() },
        )
        .await
}

/// List the latest 20 migrations, oldest first
#[utoipa::path(get, path = "/api/v1/migrations", params(Whose), responses((status = 200, body = MigrationList)))]
pub async fn list_migrations(
    State(gateway): Shared,
    Manager(grant): Manager,
    Query(Whose { team }): Query<Whose>,
) -> Result<Json<MigrationList>> {
    let ((_, all), _) =
        gateway.read_many(&grant, &ReadMigrations { team: grant.acting_for(team)?, name: None }).await?;
    let migrations = all.into_iter().filter(|it| reaches(&grant, &it.selection)).map(Into::into).collect();
    Ok(Json(MigrationList { migrations }))
}

/// Show a migration's progress
#[utoipa::path(get, path = "/api/v1/migrations/{name}", params(("name" = String, Path), Whose),
    responses((status = 200, body = MigrationStatus)))]
pub async fn show_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    name: Result<Path<String>, PathRejection>,
    Query(Whose { team }): Query<Whose>,
) -> Result<Json<MigrationStatus>> {
    Ok(Json(gateway.migration(&grant, team, &name.map_err(Failure::bad_request)?).await?.into()))
}

/// Stop a migration
///
/// Its gateway hears of that within a second.
#[utoipa::path(post, path = "/api/v1/migrations/{name}/stop", params(("name" = String, Path), Whose),
    responses((status = 200, body = MigrationStatus)))]
pub async fn stop_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    name: Result<Path<String>, PathRejection>,
    Query(Whose { team }): Query<Whose>,
) -> Result<Json<MigrationStatus>> {
    let Path(name) = name.map_err(Failure::bad_request)?;
    let stop = async {
        loop {
            let found = gateway.migration(&grant, team.clone(), &name).await?;
            let state = migrations::State::Stopped("it was told to stop".into());
            if found.state != migrations::State::Running {
                return Ok(found);
            } else if gateway.advance(&found, state.clone(), found.progress.clone(), false).await?.is_some() {
                return Ok(Migration { state, ..found });
            }
        }
    };
    Ok(Json(gateway.durably(stop).await?.into()))
}

/// Resume a migration, for each of its databases that lacks it
#[utoipa::path(post, path = "/api/v1/migrations/{name}/resume", params(("name" = String, Path), Whose),
    request_body = Option<Resumption>, responses((status = 202, body = MigrationStatus)))]
pub async fn resume_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    name: Result<Path<String>, PathRejection>,
    Query(Whose { team }): Query<Whose>,
    secret: Secret,
    Input(Resumption { failures_max }): Input<Resumption>,
) -> Result<(StatusCode, Json<MigrationStatus>)> {
    let known = gateway.migration(&grant, team, &name.map_err(Failure::bad_request)?).await?;
    let failures_max = failures_max.map_or(known.failures_max, u64::from);
    gateway.start_migration(&grant, &secret, Migration { failures_max, ..known }).await
}
