//! The calls that start, show, stop and resume migrations.

use std::num::NonZeroU64;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_wire::migrations::{self, Failed, Migration, ReadMigrations};
use utoipa::{IntoParams, ToSchema};

use super::reaches;
use crate::api::Shared;
use crate::api::extract::{Input, Manager, Query, rfc3339};
use crate::auth::Secret;
use crate::failure::{Failure, Result};

const NAME_BYTES_MAX: usize = 128;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// For the admin. Without it, the call is about the databases that have no team.
    team: Option<String>,
}

/// A name can have a migration for each selection.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// For the admin. Without it, the call is about the databases that have no team.
    pub(super) team: Option<String>,
    /// With `prefix`, singles out the migration that was started for just these databases.
    pub(super) group: Option<String>,
    pub(super) prefix: Option<String>,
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
    let wanted = Migration { name, selection, sql, failures_max, ..Migration::default() };
    Ok((StatusCode::ACCEPTED, Json(gateway.start_migration(&grant, &secret, wanted).await?.into())))
}

/// List the latest migrations, oldest first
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
#[utoipa::path(get, path = "/api/v1/migrations/{name}", params(("name" = String, Path), Which),
    responses((status = 200, body = MigrationStatus)))]
pub async fn show_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    name: Result<Path<String>, PathRejection>,
    Query(which): Query<Which>,
) -> Result<Json<MigrationStatus>> {
    Ok(Json(gateway.namesakes(&grant, &which, &name.map_err(Failure::bad_request)?).await?.latest().into()))
}

/// Stop a migration
///
/// Its gateway hears of that within a second.
#[utoipa::path(post, path = "/api/v1/migrations/{name}/stop", params(("name" = String, Path), Which),
    responses((status = 200, body = MigrationStatus)))]
pub async fn stop_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    name: Result<Path<String>, PathRejection>,
    Query(which): Query<Which>,
) -> Result<Json<MigrationStatus>> {
    let Path(name) = name.map_err(Failure::bad_request)?;
    let stop = async {
        loop {
            let found = gateway.namesakes(&grant, &which, &name).await?.running_or_latest();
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
#[utoipa::path(post, path = "/api/v1/migrations/{name}/resume", params(("name" = String, Path), Which),
    request_body = Option<Resumption>, responses((status = 202, body = MigrationStatus)))]
pub async fn resume_migration(
    State(gateway): Shared,
    Manager(grant): Manager,
    name: Result<Path<String>, PathRejection>,
    Query(which): Query<Which>,
    secret: Secret,
    Input(Resumption { failures_max }): Input<Resumption>,
) -> Result<(StatusCode, Json<MigrationStatus>)> {
    let known =
        gateway.namesakes(&grant, &which, &name.map_err(Failure::bad_request)?).await?.into_resumable()?;
    let failures_max = failures_max.map_or(known.failures_max, u64::from);
    let resumed = gateway.start_migration(&grant, &secret, Migration { failures_max, ..known }).await?;
    Ok((StatusCode::ACCEPTED, Json(resumed.into())))
}
