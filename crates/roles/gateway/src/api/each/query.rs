//! One query on each database, answered as a line of JSON for each.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_hrana::Verb;
use tidewell_shares::Permit;
use tidewell_sql_text::verb;
use tidewell_wire::migrations::Selection;
use tidewell_wire::row::Row;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use utoipa::ToSchema;

use super::{AT_ONCE_MAX, GROWTH, UNTIL_SERVED};
use crate::api::Shared;
use crate::api::extract::{Input, Querier};
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::sql::{OwnClient, PlainRows, failure_of_read, no_room_for_read};

/// About how much the answers under way may add up to, which leaves most of the team's share to its applications.
const HELD_BYTES: usize = 16 << 20;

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

/// A line, in pieces.
type Line = Vec<Bytes>;

fn line_of_rows(database: &str, PlainRows { position, columns, pieces }: PlainRows) -> Line {
    let start = format!(r#"{{"database":{},"position":{},"columns":"#, json!(database), position.0);
    [start.into(), columns, r#","rows":["#.into()].into_iter().chain(pieces).chain(["]}\n".into()]).collect()
}

fn line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("its keys are texts");
    line.push(b'\n');
    line
}

/// What all of one query's visits share.
struct Asked {
    grant: Grant,
    selection: Selection,
    sql: String,
    /// Answers that have crowded each other out are fetched again one at a time.
    crowded: Mutex<()>,
}

impl Gateway {
    /// Fails only if the token has ended.
    async fn line_of(self: Arc<Self>, asked: Arc<Asked>, mut row: Row) -> Result<Line> {
        let (Asked { grant, selection, sql, crowded }, lacked_room) = (&*asked, &AtomicBool::new(false));
        let gateway = &self;
        let read = |row: Row, _| async move {
            let _turn = if lacked_room.load(Relaxed) { Some(crowded.lock().await) } else { None };
            OwnClient::new(gateway, grant, &row)
                .translator()
                .plain_rows(sql)
                .await
                .map_err(failure_of_read)
                .inspect_err(|it| _ = lacked_room.fetch_or(*it == no_room_for_read(), Relaxed))
        };
        let outcome = self.visit(selection, &mut row, read).await;
        let database = row.own_name();
        match outcome {
            Ok(None) => Ok(Line::new()),
            Ok(Some(rows)) => Ok(line_of_rows(database, rows)),
            Err(failure) if failure.status == StatusCode::UNAUTHORIZED => Err(failure),
            Err(Failure { code, message, .. }) => {
                Ok(vec![line(&json!({"database": database, "code": code, "message": message})).into()])
            }
        }
    }
}

/// Each has a task, so that a slow reader holds no turn for a wake.
struct Visits {
    gateway: Arc<Gateway>,
    asked: Arc<Asked>,
    rows: BoxStream<'static, Result<Row>>,
    running: JoinSet<Result<Line>>,
    answers: usize,
    bytes: usize,
    _turn: Permit,
}

/// How many may run at once, after so many answers of so many bytes in all.
fn width(answers: usize, bytes: usize) -> usize {
    (HELD_BYTES * answers / bytes.max(1)).min(1 + GROWTH * answers).clamp(1, AT_ONCE_MAX)
}

impl Visits {
    async fn next(&mut self) -> Result<Option<Line>> {
        while self.running.len() < width(self.answers, self.bytes)
            && let Some(row) = self.rows.try_next().await?
        {
            self.running.spawn(self.gateway.clone().line_of(self.asked.clone(), row));
        }
        let Some(ended) = self.running.join_next().await else { return Ok(None) };
        let line = ended.map_err(Failure::unavailable)??;
        (self.answers, self.bytes) =
            (self.answers + 1, self.bytes + line.iter().map(Bytes::len).sum::<usize>());
        Ok(Some(line))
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
    Querier(grant): Querier,
    Input(QueryOnEach { sql, group, prefix, team }): Input<QueryOnEach>,
) -> Result<Response> {
    if verb(&sql) != Verb::Read {
        return Err(Failure::bad_request(
            "the SQL must be one query. To change each database, start a migration",
        ));
    }
    let selection = gateway.select(&grant, [team, group, prefix]).await?;
    let share = gateway.queries_on_each.of(grant.tenant());
    let turn = gateway.turn(share, "queries on each database").await?;
    let asked = Arc::new(Asked { grant, selection: selection.clone(), sql, crowded: Mutex::new(()) });
    let rows = gateway.clone().selected(selection, None, UNTIL_SERVED).fuse().boxed();
    let visits = Visits { gateway, asked, rows, running: JoinSet::new(), answers: 0, bytes: 0, _turn: turn };
    let visits = stream::try_unfold(visits, async |mut visits| {
        Ok::<_, Failure>(visits.next().await?.map(|line| (stream::iter(line).map(Ok::<_, Failure>), visits)))
    });
    let end = stream::iter([Ok(line(&json!({"done": true})).into())]);
    let lines = visits.try_flatten().chain(end).map_err(|failure| std::io::Error::other(failure.message));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

#[test]
fn large_answers_are_fetched_a_few_at_a_time() {
    assert_eq!(
        [width(0, 0), width(1, 80), width(1000, 80_000), width(1000, 4000 << 20)],
        [1, 4, AT_ONCE_MAX, 4]
    );
}
