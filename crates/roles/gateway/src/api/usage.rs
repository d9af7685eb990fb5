//! What databases and teams have used: totals, and hour by hour.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewell_core::{Format as _, Timestamp};
use tidewell_layer_reader::Store;
use tidewell_wire::hours::{self, Piece, RecentUsage, cover, folder, report, start_of};
use tidewell_wire::names::join;
use tidewell_wire::row;
use tidewell_wire::team::{HourlyUsage, Payers, ReadUsage, Scope, Sum, SumUsage, USAGE_DAYS};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Database, Manager, Query, Time, rfc3339};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::parse_name_in;
use crate::routing::Meant;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const PIECES_IN_FLIGHT: usize = 64;
const SUMS_IN_FLIGHT: usize = 8;
/// Stands for all the erased databases, whose names are gone. No database can be named so.
const ERASED: &str = "(erased)";
/// The columns of CSV, and of the command's table. New ones go last.
pub const FIGURES: [&str; 12] = [
    "active_ms",
    "cpu_ms",
    "wakes",
    "commits",
    "bytes_written",
    "stored_bytes",
    "rows_read",
    "rows_written",
    "requests",
    "errors",
    "awake_ms",
    "bytes_sent",
];

#[derive(Serialize, ToSchema)]
pub struct Usage {
    /// Time with a request under way. Waiting for a client, or for the idle timeout, doesn't count.
    active_ms: u64,
    cpu_ms: u64,
    wakes: u64,
    commits: u64,
    /// Log bytes, counted once.
    bytes_written: u64,
    /// What its own objects take in the store. A branch doesn't count what it shares.
    stored_bytes: u64,
    /// The sum of its statements' `rows_read`.
    rows_read: u64,
    /// The sum of their `rows_written`, even if they were rolled back.
    rows_written: u64,
    /// The requests that its computes took in. One may hold many statements.
    requests: u64,
    /// Its statements that failed.
    errors: u64,
    /// Time on a compute, the idle timeout included. Each replica counts too.
    awake_ms: u64,
    /// The bodies of its SQL answers, exports, dumps, syncs and changed rows.
    bytes_sent: u64,
}

impl Usage {
    pub(super) fn of(row: &row::Row) -> Self {
        Self::new(row.usage, row.head.as_ref().map_or(0, |head| head.stored_bytes))
    }

    fn new(usage: row::Usage, stored_bytes: u64) -> Self {
        Self {
            active_ms: usage.active_us.div_ceil(1000),
            cpu_ms: usage.cpu_us.div_ceil(1000),
            wakes: usage.wakes,
            commits: usage.commits,
            bytes_written: usage.bytes_written,
            stored_bytes,
            rows_read: usage.rows_read,
            rows_written: usage.rows_written,
            requests: usage.requests,
            errors: usage.errors,
            awake_ms: usage.awake_ms,
            bytes_sent: usage.bytes_sent,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Span {
    /// One database. Without it: the caller's team, or for the admin the whole cluster.
    database: Option<String>,
    /// For the admin: one team.
    team: Option<String>,
    /// A day before `to` by default.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Time>,
    /// The span ends just before it. By default it includes the present.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Time>,
    #[param(inline)]
    format: Option<Format>,
    /// Gives the span's totals for each team or each database, in place of its hours.
    #[param(inline)]
    by: Option<By>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum By {
    Team,
    Database,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    Json,
    Csv,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum UsageReport {
    Hours { hours: Vec<Hour> },
    Totals { totals: Vec<Total> },
}

#[derive(Serialize, ToSchema)]
pub struct Total {
    name: String,
    #[serde(flatten)]
    usage: Usage,
}

#[derive(Serialize, ToSchema)]
pub struct Hour {
    /// The hour's start, in UTC.
    #[schema(format = DateTime)]
    hour: String,
    #[serde(flatten)]
    usage: Usage,
}

/// Show a database's usage so far
///
/// It is complete once the database is idle.
#[utoipa::path(get, path = "/api/v1/databases/{name}/usage", params(("name" = String, Path)),
    responses((status = 200, body = Usage)))]
pub async fn totals(State(gateway): Shared, Database { row, .. }: Database) -> Result<Json<Usage>> {
    let row = gateway.read_meters(row).await?;
    Ok(Json(Usage::of(&row)))
}

/// Show usage by the hour, by team or by database, as JSON or CSV
#[utoipa::path(get, path = "/api/v1/usage", params(Span),
    responses((status = 200, content((UsageReport = "application/json"), (String = "text/csv")))))]
pub async fn hours(
    State(gateway): Shared,
    meant: Meant,
    Manager(grant): Manager,
    Query(span): Query<Span>,
) -> Result<Response> {
    if span.database.is_none() {
        grant.require_whole_team()?;
    }
    let scope = match (span.database, grant.acting_for(span.team.clone())?) {
        (Some(name), _) => {
            let (name, team) = parse_name_in(&name, span.team.as_deref())?;
            Scope::Database(gateway.lookup(&grant, &join(name, team), meant).await?.id)
        }
        (None, Some(team)) => Scope::Team(gateway.team(&grant, &team).await?.name),
        (None, None) => Scope::All,
    };
    let to = end_of_span(span.to);
    let from = span.from.map_or(Timestamp(to.0.saturating_sub(DAY_MS)), |time| time.0);
    if to.0.checked_sub(from.0).is_none_or(|ms| ms > USAGE_DAYS * DAY_MS) {
        return Err(Failure::bad_request(format_args!(
            "`to` must follow `from` by at most {USAGE_DAYS} days"
        )));
    }
    if let Some(by) = span.by {
        gateway.require_budgets().await?;
        let _turn = gateway.history_turn(&grant).await?;
        let totals = if from < to {
            gateway.totals_by(by, scope, (from, last_moment(to))).await?
        } else {
            BTreeMap::new()
        };
        let totals = totals.into_iter().map(|(name, it)| (name, Usage::new(it.usage, it.stored_bytes)));
        return Ok(match span.format {
            Some(Format::Csv) => csv("name", totals),
            _ => Json(UsageReport::Totals {
                totals: totals.map(|(name, usage)| Total { name, usage }).collect(),
            })
            .into_response(),
        });
    }
    let RecentUsage { stored, mut hours } = if from < to {
        gateway.node.catalog.call(&ReadUsage { scope: scope.clone(), from, to: last_moment(to) }).await?
    } else {
        RecentUsage::default()
    };
    if !stored.is_empty() {
        let _turn = gateway.history_turn(&grant).await?;
        hours = [stored_hours(&gateway.transfers.store(), &scope, stored).await?, hours].concat();
    }
    let hours = hours.iter().map(|it| (rfc3339(it.hour), Usage::new(it.usage, it.stored_bytes)));
    Ok(match span.format {
        Some(Format::Csv) => csv("hour", hours),
        Some(Format::Json) | None => {
            Json(UsageReport::Hours { hours: hours.map(|(hour, usage)| Hour { hour, usage }).collect() })
                .into_response()
        }
    })
}

pub(super) fn end_of_span(to: Option<Time>) -> Timestamp {
    to.map_or_else(|| Timestamp::now().next(), |time| time.0)
}

/// A span leaves out its end, so that two which meet on the hour share none.
pub(super) fn last_moment(end: Timestamp) -> Timestamp {
    Timestamp(end.0.saturating_sub(1))
}

async fn stored_hours(store: &Store, scope: &Scope, hours: Range<u32>) -> Result<Vec<HourlyUsage>> {
    let lost = |hour| {
        Failure::damaged(format_args!("the usage of {} is missing from the store, or damaged", rfc3339(hour)))
    };
    let pieces = cover(&store.list(&folder(scope)).await?, hours).map_err(lost)?;
    let read = |(key, hours): (String, Range<u32>)| async move {
        let piece = Piece::decode(&store.get(&key).await?).ok().filter(|piece| piece.key == key);
        Ok(report(&piece.ok_or_else(|| lost(start_of(hours.start)))?.records, hours))
    };
    stream::iter(pieces).map(read).buffered(PIECES_IN_FLIGHT).try_concat().await
}

/// Rounds microseconds to whole milliseconds, whose sum is then the rounded sum.
fn round_together<'a>(times_us: impl Iterator<Item = &'a mut u64>) {
    let mut ahead_us = 0;
    for us in times_us {
        let rounded = us.saturating_sub(ahead_us).next_multiple_of(1000);
        (ahead_us, *us) = (ahead_us + rounded - *us, rounded);
    }
}

/// Every field is a time, a name or a number, so none needs quoting.
fn csv(label: &str, lines: impl Iterator<Item = (String, Usage)>) -> Response {
    let mut text = format!("{label},{}\r\n", FIGURES.join(","));
    for (label, usage) in lines {
        let usage = serde_json::json!(usage);
        write!(text, "{label},{}\r\n", FIGURES.map(|name| usage[name].to_string()).join(","))
            .expect("a string can grow");
    }
    ([(header::CONTENT_TYPE, "text/csv")], text).into_response()
}

impl Gateway {
    async fn whole_sum(&self, Sum { scope, name, stored, recent }: Sum) -> Result<(String, hours::Hour)> {
        let old = if stored.is_empty() {
            Vec::new()
        } else {
            stored_hours(&self.transfers.store(), &scope, stored).await?
        };
        let old = old.iter().map(|it| hours::Hour { usage: it.usage, stored_bytes: it.stored_bytes });
        let add = |sum: hours::Hour, next: hours::Hour| hours::Hour {
            usage: sum.usage.with(next.usage, u64::saturating_add),
            ..next
        };
        Ok((name, old.chain(recent).fold(hours::Hour::default(), add)))
    }

    /// Databases that have had one name, as across a reset, share an entry.
    async fn sums(
        &self,
        of: Payers,
        (from, to): (Timestamp, Timestamp),
    ) -> Result<BTreeMap<String, hours::Hour>> {
        let team = match &of {
            Payers::Databases { team: Some(team), .. } => team.clone(),
            _ => String::new(),
        };
        let (mut totals, mut next) = (BTreeMap::<_, hours::Hour>::new(), Some(of));
        while let Some(of) = next {
            let sums;
            (sums, next) = self.read_patiently(&team, &SumUsage { of, from, to }).await?;
            let mut sums = stream::iter(sums).map(|sum| self.whole_sum(sum)).buffer_unordered(SUMS_IN_FLIGHT);
            while let Some((name, sum)) = sums.try_next().await? {
                let total = totals.entry(name).or_default();
                total.usage = total.usage.with(sum.usage, u64::saturating_add);
                total.stored_bytes += sum.stored_bytes;
            }
        }
        Ok(totals)
    }

    async fn totals_by(
        &self,
        by: By,
        scope: Scope,
        span: (Timestamp, Timestamp),
    ) -> Result<BTreeMap<String, hours::Hour>> {
        let team = match (by, &scope) {
            (_, Scope::Database(_)) => return Err(Failure::bad_request("`by` can't go with `database`")),
            (By::Team, Scope::All) => return self.sums(Payers::Teams { after: None }, span).await,
            (_, Scope::Team(team)) => Some(team.clone()),
            (By::Database, Scope::All) => None,
        };
        let read = ReadUsage { scope: scope.clone(), from: span.0, to: span.1 };
        let RecentUsage { stored, hours } = self.node.catalog.call(&read).await?;
        let usage =
            hours.iter().fold(row::Usage::default(), |sum, it| sum.with(it.usage, u64::saturating_add));
        let recent = hours.last().map(|last| hours::Hour { usage, stored_bytes: last.stored_bytes });
        let (name, whole) =
            self.whole_sum(Sum { scope, name: team.clone().unwrap_or_default(), stored, recent }).await?;
        if matches!(by, By::Team) {
            return Ok([(name, whole)].into());
        }
        // The whole was read first, so work that goes on meanwhile can't pass for an erased database's.
        let mut totals = self.sums(Payers::Databases { team, after: None }, span).await?;
        let erased = totals.values().fold(whole, |rest, it| hours::Hour {
            usage: rest.usage.with(it.usage, u64::saturating_sub),
            stored_bytes: rest.stored_bytes.saturating_sub(it.stored_bytes),
        });
        totals.extend((erased != hours::Hour::default()).then(|| (ERASED.into(), erased)));
        round_together(totals.values_mut().map(|it| &mut it.usage.active_us));
        round_together(totals.values_mut().map(|it| &mut it.usage.cpu_us));
        Ok(totals)
    }
}
