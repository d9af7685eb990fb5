//! `GET /db/NAME/changes`: the rows that each commit has changed, from a cursor on. Nothing is kept for a consumer.
//!
//! A call finds the database's tip, and has a [`batch`] read up to there. While that comes out empty, it waits for a newer tip.
//! [`shape`] serves the same changes in Electric's protocol.

mod batch;
mod cursor;
mod leftovers;
mod room;
mod shape;
mod whole;

use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, Uri, header};
use axum::response::Response;
use bytes::Bytes;
use futures::stream;
use serde::Deserialize;
use tidewell_feed::{Messages, Place, Shape};
use tidewell_wire::compute::OUTSIDE_HISTORY;
use tidewell_wire::row::Row;
use tokio::time::Instant;

pub use self::batch::Feeds;
use self::batch::{Asked, Content};
use self::cursor::Cursor;
use super::{Puller, Tip};
use crate::api::extract::{Query, wait_time};
use crate::failure::{Failure, Result};
use crate::routing::{Destination, Meant};
use crate::sql::{respond, streamed};

const CHANGES_BY_DEFAULT: u32 = 1000;
const CHANGES_MAX: u32 = 10_000;
/// A call that finds nothing in a long stretch of history answers after this long, with a cursor that has moved.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    cursor: Option<String>,
    tables: Option<String>,
    limit: Option<u32>,
    wait_ms: Option<u64>,
}

/// What one call wants.
struct Call {
    tables: Option<Arc<[String]>>,
    limit: u32,
    /// For a shape.
    shape: Option<Arc<Shape>>,
    /// Read even if the cursor is current.
    needs_schema: bool,
    wait: Duration,
    /// The wait ends this long after a commit that gives nothing.
    wait_after_commit: Duration,
}

/// What one read gives.
struct Step {
    /// The elements of a JSON array.
    elements: Bytes,
    /// As a shape's [`Messages`] have it.
    deletions_end: usize,
    place: Place,
    schema: Option<String>,
}

/// What it gets.
struct Outcome {
    tip: Arc<Tip>,
    cursor: Cursor,
    /// The elements of a JSON array.
    elements: Bytes,
    /// A shape's, if anything was read.
    schema: Option<String>,
}

const START_AFRESH: &str = "START_AFRESH";

fn start_afresh(why: &str) -> Failure {
    Failure::new(
        StatusCode::GONE,
        START_AFRESH,
        format_args!("{why}: drop the copy, and ask without a cursor"),
    )
}

fn foreign_cursor() -> Failure {
    start_afresh("the cursor is of another database, or of a history that this one no longer has")
}

fn expired_cursor() -> Failure {
    start_afresh("the cursor is older than the database's history")
}

fn older_than_token() -> Failure {
    start_afresh("the changes after the cursor are older than the token")
}

fn feed_of(row: &Row) -> Result<u32> {
    let why = "the database's feed is off: turn it on with the setting row_changes";
    row.settings.feed.ok_or_else(|| Failure::conflict("FEED_OFF", why))
}

/// In one order and one case, since neither changes what is meant.
fn table_names(list: Option<String>) -> Option<Arc<[String]>> {
    let list = list?.to_ascii_lowercase();
    // A name may have spaces at its ends, but those after a comma are more often not meant.
    let mut names = Vec::from_iter(list.split(',').flat_map(|name| [name, name.trim()]).map(str::to_owned));
    names.sort_unstable();
    names.dedup();
    Some(names.into())
}

impl Puller<'_> {
    pub(super) async fn changes(self, uri: &Uri) -> Result<Response> {
        let Query(Parameters { cursor, tables, limit, wait_ms }) = Query::of(uri)?;
        let limit =
            Some(limit.unwrap_or(CHANGES_BY_DEFAULT)).filter(|limit| (1..=CHANGES_MAX).contains(limit));
        let limit = limit
            .ok_or_else(|| Failure::bad_request(format_args!("limit must be from 1 to {CHANGES_MAX}")))?;
        let (tables, wait) = (table_names(tables), wait_time(wait_ms)?);
        let call = Call { tables, limit, shape: None, needs_schema: false, wait, wait_after_commit: wait };
        let Outcome { tip, cursor, elements, .. } = self.read_on(&call, cursor).await?;
        let (position, more) = (serde_json::json!(cursor.place.reached()), !cursor.place.is_at(tip.newest));
        let end =
            format!(r#"],"position":{position},"cursor":"{}","more":{more}}}"#, cursor.text(self.gateway));
        Ok(answer(&tip, [Bytes::from_static(br#"{"transactions":["#), elements, end.into()]))
    }

    /// Reads on from the cursor until something is found, or the call's time is up.
    async fn read_on(self, call: &Call, cursor: Option<String>) -> Result<Outcome> {
        let (tables, began) = (call.tables.as_deref(), Instant::now());
        let (mut deadline, mut schema) = (began + call.wait, None);
        let mut tip = Box::pin(self.first_tip()).await?;
        let mut cursor = match cursor {
            Some(text) => Some(Box::pin(Cursor::open(&text, self, &tip, tables)).await?),
            None => None,
        };
        loop {
            let known = match cursor {
                Some(cursor)
                    if cursor.place.is_at(tip.newest) && (schema.is_some() || !call.needs_schema) =>
                {
                    cursor
                }
                _ => {
                    let step = Box::pin(self.next_changes(&tip, cursor.as_ref(), call)).await?;
                    let mut cursor = Cursor::new(self, &tip.row, tables, cursor, step.place)?;
                    let mut elements = step.elements;
                    schema = step.schema;
                    if !elements.is_empty() {
                        let is_split = cursor.place.reached().is_none() && !cursor.place.is_in_snapshot();
                        if call.shape.is_some() && is_split {
                            let begun = (elements, step.deletions_end);
                            elements =
                                Box::pin(self.finish_transaction(&tip, &mut cursor, call, begun)).await?;
                        }
                        return Ok(Outcome { cursor: cursor.owned_if_at(self, &tip), tip, elements, schema });
                    }
                    deadline = deadline.min(Instant::now() + call.wait_after_commit);
                    cursor
                }
            };
            let known = known.owned_if_at(self, &tip);
            let (is_current, now) = (known.place.is_at(tip.newest), Instant::now());
            let time_is_up = now >= deadline && (is_current || now >= began + SEARCH_TIME_MAX);
            if time_is_up || self.gateway.leaving.is_cancelled() {
                return Ok(Outcome { tip, cursor: known, elements: Bytes::new(), schema });
            }
            if is_current {
                tip = self.later_tip(&tip, deadline - now).await?;
                Box::pin(known.require_within(self, &tip)).await?;
            }
            cursor = Some(known.carried_to(&tip.row));
        }
    }

    async fn first_tip(self) -> Result<Arc<Tip>> {
        let row = self.find_row().await?;
        self.gateway.require_readable(self.grant, &row).await?;
        feed_of(&row)?;
        self.gateway.tip(row).await.map(Arc::new)
    }

    /// The first tip that differs from this one, or the last within `patience`.
    async fn later_tip(self, tip: &Tip, patience: Duration) -> Result<Arc<Tip>> {
        let state = |tip: &Tip| (tip.newest, tip.row.history(), tip.row.settings.feed);
        match self.await_tip(&tip.row, patience, |later| state(later) != state(tip)).await {
            Ok((later, _)) => Ok(later),
            // Another database may have its name now, as after a reset.
            Err(failure)
                if failure.is_transient()
                    || [StatusCode::NOT_FOUND, StatusCode::GONE].contains(&failure.status) =>
            {
                let meant = if let Meant::Exactly(_) = self.to.meant { self.to.meant } else { Meant::now() };
                Box::pin(Self { to: Destination { meant, ..self.to }, ..self }.first_tip()).await
            }
            Err(failure) => Err(failure),
        }
    }

    /// The next transactions, if this token may have them.
    async fn next_changes(
        self,
        tip: &Arc<Tip>,
        cursor: Option<&Cursor>,
        Call { tables, limit, shape, needs_schema, .. }: &Call,
    ) -> Result<Step> {
        let (from, is_for_shapes) = (cursor.map(|it| it.place.clone()), shape.is_some());
        // A shape's answer must end with a transaction, so a read that finishes one begins no other.
        let to =
            from.as_ref().and_then(Place::unfinished_commit).filter(|_| is_for_shapes).unwrap_or(tip.newest);
        let asked = Asked { from, tables: tables.clone(), limit: *limit, is_for_shapes, to };
        let issued = cursor.filter(|cursor| !cursor.is_own(self, &tip.row)).and(self.issued(&tip.row));
        let snapshot = asked.from.as_ref().filter(|place| place.is_in_snapshot()).map(|place| place.position);
        if let Some(position) = snapshot.filter(|_| issued.is_some())
            && self.first_readable(tip, position).await? > position
        {
            return Err(older_than_token());
        }
        let batch = self.gateway.batch(tip, asked).await.map_err(|failure| match &*failure.code {
            OUTSIDE_HISTORY if cursor.is_some() => expired_cursor(),
            OUTSIDE_HISTORY => super::update::overtaken(),
            _ => failure,
        })?;
        let (first_at, elements, deletions_end, schema) = match batch.content {
            Content::Transactions(json, first_at) => (first_at, Ok(json), 0, None),
            Content::Rows(rows) if rows.0.is_redefined => {
                return Err(start_afresh("the table's columns have changed"));
            }
            Content::Rows(rows) if rows.0.is_empty() && !needs_schema => (None, Ok(Bytes::new()), 0, None),
            Content::Rows(rows) => {
                let shape = shape.as_ref().expect("rows are read for shapes");
                self.till.count_rows(rows.0.count());
                let Messages { first_at, json, deletions_end, schema } =
                    self.gateway.filter(&batch.row, shape, rows).await?;
                (first_at, json, deletions_end, Some(schema))
            }
        };
        self.gateway.require_readable(self.grant, &batch.row).await?;
        // Times never fall, and a snapshot that may be read is followed only by commits that may.
        if snapshot.is_none() && first_at.zip(issued).is_some_and(|(first, issued)| first < issued) {
            return Err(older_than_token());
        }
        Ok(Step { elements: elements?, deletions_end, place: batch.place, schema })
    }
}

fn answer(tip: &Tip, parts: [Bytes; 3]) -> Response {
    let length: usize = parts.iter().map(Bytes::len).sum();
    let mut response = respond(tip.newest, "application/json", streamed(stream::iter(parts.map(Ok))));
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    response.headers_mut().insert(header::CACHE_CONTROL, header::HeaderValue::from_static("no-store"));
    response
}
