//! Work on each database of a group or a prefix: migrations and queries.

mod foreign_keys;
pub mod migrations;
mod namesakes;
pub mod query;
mod runner;
mod script;
mod start;
mod take_over;
mod window;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use futures::{Stream, TryStreamExt, stream};
use tidewell_core::TeamId;
use tidewell_hrana::code;
use tidewell_wire::catalog::List;
use tidewell_wire::keyring::Reach;
use tidewell_wire::migrations::Selection;
use tidewell_wire::row::Row;

use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::pace::{PAGE_LENGTH_MAX, UNTIL_SERVED, WAIT_MAX};

pub use self::take_over::take_over_migrations;

/// Their wakes also wait for their team's turns, like any others.
const AT_ONCE_MAX: usize = 512;
/// Each database that has answered lets so many more be visited at once.
const GROWTH: usize = 3;
const ATTEMPTS_MAX: u32 = 8;
/// Enough to outwait the idle timeout of the databases that fill a team's quota.
const ATTEMPTS_UNDER_OVERLOAD_MAX: u32 = 80;
const PAUSE_STEP: Duration = Duration::from_millis(100);

/// Whether a token opens every database that a selection could ever hold.
fn reaches(grant: &Grant, selection: &Selection) -> bool {
    match grant.reach() {
        Reach::All => true,
        Reach::Group(own) => selection.group.as_ref() == Some(own),
        other => other.prefix().is_some_and(|own| selection.prefix.starts_with(own)),
    }
}

impl Gateway {
    /// Refuses a selection that is empty, since that is likely a slip.
    async fn select(
        self: &Arc<Self>,
        grant: &Grant,
        [team, group, prefix]: [Option<String>; 3],
    ) -> Result<Selection> {
        let team = grant.acting_for(team)?;
        if group.is_none() && prefix.is_none() {
            return Err(Failure::bad_request(
                "give a group or a prefix. An empty prefix means every database",
            ));
        } else if group.is_some() && team.is_none() {
            return Err(Failure::bad_request("the admin must name the group's team"));
        }
        let selection = Selection { team, group, prefix: prefix.unwrap_or_default() };
        if !reaches(grant, &selection) {
            return Err(Failure::forbidden("the call must name the token's own group or prefix"));
        }
        let first =
            std::pin::pin!(self.clone().selected(selection.clone(), None, WAIT_MAX)).try_next().await?;
        let hint = if selection.team.is_none() {
            ". For a team's databases, the admin must name the team"
        } else {
            ""
        };
        first
            .map(|_| selection)
            .ok_or_else(|| Failure::not_found(format_args!("no database has that group and prefix{hint}")))
    }

    /// In order of name. A database that is renamed onto a later page still comes only once.
    fn selected(
        self: Arc<Self>,
        selection: Selection,
        after: Option<String>,
        patience: Duration,
    ) -> impl Stream<Item = Result<Row>> + Send {
        let pages = stream::try_unfold(Some(after), move |after| {
            let (gateway, selection) = (self.clone(), selection.clone());
            async move {
                let Some(after) = after else { return Ok::<_, Failure>(None) };
                let Selection { team, group, prefix } = selection.clone();
                let tenant = team.as_deref().map_or(TeamId::NONE, TeamId::of);
                let list = List { team, group, prefix, after, limit: PAGE_LENGTH_MAX };
                let (rows, _) = gateway.read_many_within(patience, tenant, &list).await?;
                let last = rows.get(PAGE_LENGTH_MAX as usize - 1);
                let next = last.map(|row| {
                    Some(if selection.team.is_some() { row.own_name() } else { &row.name }.into())
                });
                Ok(Some((
                    stream::iter(rows.into_iter().filter(move |row| selection.covers(row)).map(Ok)),
                    next,
                )))
            }
        });
        let mut listed = HashSet::new();
        pages.try_flatten().try_filter(move |row: &Row| std::future::ready(listed.insert(row.token_id())))
    }

    /// Repeats work on a database while its failure may pass, so the work must be harmless the second time. It is told
    /// whether it is a repeat. Gives nothing if the database has been deleted, or has left the selection. `row` follows a
    /// rename within that.
    async fn visit<T, F: Future<Output = Result<T>>>(
        &self,
        selection: &Selection,
        row: &mut Row,
        work: impl Fn(Row, bool) -> F,
    ) -> Result<Option<T>> {
        let (mut attempts, mut overloads) = (0, 0);
        loop {
            let failure = match work(row.clone(), attempts + overloads > 0).await {
                Ok(done) => return Ok(Some(done)),
                Err(failure) if failure.status == StatusCode::NOT_FOUND => {
                    match self.node.catalog.row(row.id).await {
                        Ok(Some(renamed))
                            if renamed.name != row.name && !renamed.deleted && selection.covers(&renamed) =>
                        {
                            *row = renamed;
                            Failure::unavailable("the database keeps being renamed")
                        }
                        Ok(_) => return Ok(None),
                        Err(error) => error.into(),
                    }
                }
                Err(failure) => failure,
            };
            match &*failure.code {
                code::OVERLOADED => overloads += 1,
                code::UNAVAILABLE | code::OUTCOME_UNKNOWN | code::TRANSACTION_ABORTED | code::SQLITE_BUSY => {
                    attempts += 1
                }
                _ => return Err(failure),
            }
            if attempts >= ATTEMPTS_MAX || overloads >= ATTEMPTS_UNDER_OVERLOAD_MAX {
                return Err(failure);
            }
            tokio::time::sleep(
                (PAUSE_STEP * (attempts * attempts + overloads)).mul_f64(rand::random_range(0.5..1.5)),
            )
            .await;
        }
    }
}
