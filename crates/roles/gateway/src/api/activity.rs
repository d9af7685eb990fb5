//! Why a database is slow: its costliest statements, those that are running, and the busiest databases. Nothing here wakes one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;
use tidewell_core::activity::{Running, StatementCost, Wait, costliest};
use tidewell_wire::Call;
use tidewell_wire::activity::{Cancel, Load, ReadLoad, ReadRunning, ReadStatements};
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Row;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Caller, Manager, Query, page_length};
use super::state::computes_of;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Meant;

const ANSWER_TIME: Duration = Duration::from_secs(4);

pub fn ms(us: u64) -> f64 {
    us as f64 / 1e3
}

impl Gateway {
    /// Gives the answers, and whether every node gave one.
    pub(super) async fn ask_each<C: Call + Sync>(
        &self,
        nodes: BTreeSet<NodeName>,
        call: &C,
    ) -> (Vec<C::Reply>, bool) {
        let ask = async |node| timeout(ANSWER_TIME, self.peers.call(node, call)).await.ok()?.ok();
        let answers: Vec<_> = join_all(nodes.iter().map(ask)).await.into_iter().flatten().collect();
        let is_whole = answers.len() == nodes.len();
        (answers, is_whole)
    }

    pub fn computes(&self) -> BTreeSet<NodeName> {
        let fleet = self.node.fleet();
        let nodes = fleet.nodes.values().filter(|node| node.alive && node.info.role == Role::Compute);
        nodes.map(|node| node.info.name.clone()).collect()
    }
}

fn holders(row: &Row) -> BTreeSet<NodeName> {
    computes_of(row).map(|(compute, _)| compute.clone()).collect()
}

#[derive(Serialize, ToSchema)]
pub struct StatementList {
    statements: Vec<Statement>,
    /// False if a compute didn't answer.
    complete: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Statement {
    /// Without its literals.
    sql: String,
    calls: u64,
    failures: u64,
    /// The sum of the next four, for all its calls.
    total_ms: f64,
    cpu_ms: f64,
    pages_ms: f64,
    lock_ms: f64,
    log_ms: f64,
    rows_read: u64,
    rows_written: u64,
}

/// List a database's statements, the costliest first
#[utoipa::path(get, path = "/api/v1/databases/{name}/statements", params(("name" = String, Path)),
    responses((status = 200, body = StatementList)))]
pub async fn statements(State(gateway): Shared, database: super::extract::Database) -> Json<StatementList> {
    // Any compute may remember an earlier wake.
    let (answers, complete) = gateway.ask_each(gateway.computes(), &ReadStatements(database.row.id)).await;
    let describe = |StatementCost { sql, cost }| Statement {
        sql,
        calls: cost.calls,
        failures: cost.failures,
        total_ms: ms(cost.total_us()),
        cpu_ms: ms(cost.cpu_us),
        pages_ms: ms(cost.pages_us),
        lock_ms: ms(cost.lock_us),
        log_ms: ms(cost.log_us),
        rows_read: cost.rows_read,
        rows_written: cost.rows_written,
    };
    Json(StatementList {
        statements: costliest(answers.into_iter().flatten()).into_iter().map(describe).collect(),
        complete,
    })
}

#[derive(Serialize, ToSchema)]
pub struct RunningList {
    running: Vec<RunningStatement>,
    /// False if a compute didn't answer.
    complete: bool,
}

#[derive(Serialize, ToSchema)]
pub struct RunningStatement {
    id: String,
    /// Without its literals. An `idle` transaction shows its last statement.
    sql: String,
    /// `running`; waiting for `pages`, the `lock` or the `log`; or `idle` in a transaction.
    state: &'static str,
    /// How long it has run, or been idle.
    age_ms: u64,
    holds_lock: bool,
    /// Of the request that is running, or ran last.
    request_id: String,
}

/// List a database's running statements and the holders of its write lock or of claims, the oldest first
#[utoipa::path(get, path = "/api/v1/databases/{name}/running", params(("name" = String, Path)),
    responses((status = 200, body = RunningList)))]
pub async fn running(State(gateway): Shared, database: super::extract::Database) -> Json<RunningList> {
    let (answers, complete) = gateway.ask_each(holders(&database.row), &ReadRunning(database.row.id)).await;
    let describe = |Running { id, sql, age, waits_for, holds_lock, request }| RunningStatement {
        id: format!("{id:016x}"),
        sql,
        state: waits_for.map_or("running", |wait| match wait {
            Wait::Pages => "pages",
            Wait::Lock => "lock",
            Wait::Log => "log",
            Wait::Client => "idle",
        }),
        age_ms: age.as_millis() as u64,
        holds_lock,
        request_id: request.to_string(),
    };
    let mut running: Vec<_> = answers.into_iter().flatten().map(describe).collect();
    running.sort_by_key(|it| std::cmp::Reverse(it.age_ms));
    Json(RunningList { running, complete })
}

/// Cancel a running statement, and roll back its transaction
#[utoipa::path(delete, path = "/api/v1/databases/{name}/running/{id}",
    params(("name" = String, Path), ("id" = String, Path)), responses((status = 204)))]
pub async fn cancel(
    State(gateway): Shared,
    meant: Meant,
    Manager(grant): Manager,
    Path((name, id)): Path<(String, String)>,
) -> Result<StatusCode> {
    let row = gateway.lookup(&grant, &name, meant).await?;
    let absent = || Failure::not_found(format_args!("`{name}` is running no statement with the id {id:?}"));
    let cancel =
        Cancel { database: row.id, stream: u64::from_str_radix(id.trim(), 16).map_err(|_| absent())? };
    match gateway.ask_each(holders(&row), &cancel).await {
        (answers, _) if answers.contains(&true) => Ok(StatusCode::NO_CONTENT),
        (_, true) => Err(absent()),
        (_, false) => Err(Failure::outcome_unknown("a compute didn't answer")),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BusiestQuery {
    /// For the admin: only this team's.
    team: Option<String>,
    /// For the admin: only those that this compute, page server or log node works for.
    node: Option<String>,
    /// 100 by default, and at most 1,000.
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct Busiest {
    databases: Vec<Busy>,
    teams: Vec<Busy>,
    /// False if a compute didn't answer.
    complete: bool,
}

/// Use in one second.
#[derive(Default, Serialize, ToSchema)]
pub struct Busy {
    name: String,
    team: Option<String>,
    cpu_ms: f64,
    statements: u64,
    commits: u64,
    bytes_written: u64,
}

fn ranked(loads: &[Load], name: impl Fn(&Load) -> Option<&String>, length: usize) -> Vec<Busy> {
    let mut totals = BTreeMap::new();
    for (name, load) in loads.iter().filter_map(|load| Some((name(load)?, load))) {
        let blank = || Busy { name: name.clone(), team: load.team.clone(), ..Busy::default() };
        let total = totals.entry(name).or_insert_with(blank);
        total.cpu_ms += ms(load.cpu_us);
        total.statements += load.statements;
        total.commits += load.commits;
        total.bytes_written += load.bytes_written;
    }
    let mut totals: Vec<_> = totals.into_values().collect();
    totals.sort_by(|one, other| other.cpu_ms.total_cmp(&one.cpu_ms));
    totals.truncate(length);
    totals
}

/// Watch for a second, and list the databases and teams whose SQL took the most CPU
#[utoipa::path(get, path = "/api/v1/busiest", params(BusiestQuery), responses((status = 200, body = Busiest)))]
pub async fn busiest(
    State(gateway): Shared,
    Caller(grant): Caller,
    Query(BusiestQuery { team, node, limit }): Query<BusiestQuery>,
) -> Result<Json<Busiest>> {
    let (length, node) = (page_length(limit)? as usize, node.as_deref().map(NodeName::from));
    if let Some(node) = &node {
        grant.require_admin()?;
        if !gateway.node.fleet().nodes.contains_key(node) {
            return Err(Failure::not_found(format_args!("there is no node named {:?}", node.as_str())));
        }
    }
    let (answers, complete) =
        gateway.ask_each(gateway.computes(), &ReadLoad { team: grant.acting_for(team)?, node }).await;
    let mut loads: Vec<_> = answers.into_iter().flatten().collect();
    if grant.team().is_some() {
        loads.iter_mut().for_each(|load| load.name = tidewell_wire::names::split(&load.name).0.into());
    }
    let (databases, teams) =
        (ranked(&loads, |it| Some(&it.name), length), ranked(&loads, |it| it.team.as_ref(), length));
    Ok(Json(Busiest { databases, teams, complete }))
}
