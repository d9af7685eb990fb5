//! One query on each database, answered as a line of JSON for each.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_core::Position;
use tidewell_engine::verb;
use tidewell_hrana::{Batch, Stmt, StmtResult, Verb};
use tidewell_wire::row::Row;
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use super::AT_ONCE_MAX;
use crate::api::Shared;
use crate::api::extract::{Input, Manager};
use crate::auth::Grant;
use crate::body::Charge;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::sql::Plain;

/// Give a group, a prefix or both.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryOnEach {
    /// One statement that writes nothing.
    sql: String,
    group: Option<String>,
    prefix: Option<String>,
    /// For the admin.
    team: Option<String>,
}

#[derive(Serialize)]
struct Rows<'a> {
    database: &'a str,
    position: u64,
    columns: Vec<Option<String>>,
    rows: Vec<Vec<Plain>>,
}

fn line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("its keys are texts");
    line.push(b'\n');
    line
}

impl Gateway {
    pub(in crate::api) async fn read(
        self: &Arc<Self>,
        grant: &Grant,
        row: Row,
        sql: &str,
    ) -> Result<(Position, StmtResult, Charge)> {
        let (batch, mut charge) = (Batch::transaction("BEGIN READONLY", [Stmt::new(sql)]), Charge::default());
        let (position, result) = self.run_batch(grant, &row, batch, &mut charge).await?;
        match result.step_errors.into_iter().flatten().next() {
            Some(error) => Err(Failure::of_statement(error)),
            None => {
                Ok((position, result.step_results.into_iter().flatten().nth(1).unwrap_or_default(), charge))
            }
        }
    }

    /// Fails only if the token has ended.
    async fn line_of(self: Arc<Self>, asked: Arc<(Grant, String)>, row: Row) -> Result<Bytes> {
        let ((grant, sql), database) = (&*asked, row.own_name());
        match self.visit(row.clone(), |row, _| self.read(grant, row, sql)).await {
            Ok(None) => Ok(Bytes::new()),
            Ok(Some((position, StmtResult { cols, rows, .. }, charge))) => {
                let columns = cols.into_iter().map(|col| col.name).collect();
                let rows = rows.into_iter().map(|row| row.into_iter().map(Plain).collect()).collect();
                Ok(charge.attach(line(&Rows { database, position: position.0, columns, rows })))
            }
            Err(failure) if failure.status == StatusCode::UNAUTHORIZED => Err(failure),
            Err(Failure { code, message, .. }) => {
                Ok(line(&json!({"database": database, "code": code, "message": message})).into())
            }
        }
    }
}

/// Run a query on each database of a group or a prefix
///
/// Each database has a line, in no order: its `database`, and either its `position`, `columns` and `rows`, or a `code`
/// and a `message`. The last line is `{"done": true}`, and an answer that lacks it is incomplete.
#[utoipa::path(post, path = "/api/v1/queries", request_body = QueryOnEach,
    responses((status = 200, body = String, content_type = "application/x-ndjson")))]
pub async fn query_each(
    State(gateway): Shared,
    Manager(grant): Manager,
    Input(QueryOnEach { sql, group, prefix, team }): Input<QueryOnEach>,
) -> Result<Response> {
    if verb(&sql) != Verb::Read {
        return Err(Failure::bad_request(
            "the SQL must be one query. To change each database, start a migration",
        ));
    }
    let selection = gateway.select(&grant, [team, group, prefix]).await?;
    let share = gateway.queries_on_each.of(tidewell_core::TeamId::of(grant.team()));
    let turn = gateway.turn(share, "queries on each database").await?;
    let asked = Arc::new((grant, sql));
    // Each has a task, so that a slow reader holds no turn for a wake.
    let visits = gateway.clone().selected(selection, None).map_ok(move |row| {
        let _turn = &turn;
        let visit = AbortOnDropHandle::new(tokio::spawn(gateway.clone().line_of(asked.clone(), row)));
        async { visit.await.map_err(Failure::unavailable)? }
    });
    let end = stream::iter([Ok(line(&json!({"done": true})).into())]);
    let lines = visits
        .try_buffer_unordered(AT_ONCE_MAX)
        .chain(end)
        .map_err(|failure| std::io::Error::other(failure.message));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}
