//! Monthly budgets and the admin's block, as calls set them and as transfers meet them. Computes hold SQL to them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::{Stream, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewell_core::DatabaseId;
use tidewell_wire::budget::{Allowance, Budget, Halt, ReadAllowances, ReadTabs, Tab, Terms};
use tidewell_wire::catalog::{Command, Refusal, RowsChanged};
use tidewell_wire::names::ReadAllOusted;
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use super::Shared;
use super::databases::SettingsChange;
use super::extract::{Admin, Name};
use super::state::computes_of;
use super::teams::{Account, given, unheard};
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// An amount of each figure for a UTC month, or null for no limit.
#[derive(Serialize, ToSchema)]
pub struct Monthly {
    cpu_ms: Option<u64>,
    rows_read: Option<u64>,
    rows_written: Option<u64>,
    bytes_written: Option<u64>,
    bytes_sent: Option<u64>,
}

impl From<Budget> for Monthly {
    fn from(Budget([cpu_ms, rows_read, rows_written, bytes_written, bytes_sent]): Budget) -> Self {
        Self { cpu_ms, rows_read, rows_written, bytes_written, bytes_sent }
    }
}

/// The most that a UTC month may use. A limit that is left out stays as it is, and one that is null is lifted.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MonthlyChange {
    #[serde(default, deserialize_with = "given")]
    cpu_ms: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    rows_read: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    rows_written: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    bytes_written: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    bytes_sent: Option<Option<u64>>,
}

/// A null in place of the whole change lifts every limit.
pub(super) fn changed(budget: Budget, change: Option<Option<MonthlyChange>>) -> Budget {
    match change {
        None => budget,
        Some(None) => Budget::default(),
        Some(Some(MonthlyChange { cpu_ms, rows_read, rows_written, bytes_written, bytes_sent })) => {
            let new = [cpu_ms, rows_read, rows_written, bytes_written, bytes_sent];
            Budget(std::array::from_fn(|at| new[at].unwrap_or(budget.0[at])))
        }
    }
}

impl Gateway {
    pub(super) async fn tabs(&self, teams: Vec<String>) -> Result<Vec<Tab>> {
        Ok(match self.node.versions().may_use(Version::RELEASE_0_4) {
            true => self.node.catalog.call(&ReadTabs(teams)).await?,
            false => vec![Tab::default(); teams.len()],
        })
    }

    pub(super) async fn tab(&self, team: &str) -> Result<Tab> {
        Ok(self.tabs(vec![team.into()]).await?.pop().unwrap_or_default())
    }

    pub(super) async fn require_budgets(&self) -> Result<()> {
        let why = "budgets, blocks and totals need the upgrade to 0.4.0 to be final";
        self.node
            .versions()
            .may_use(Version::RELEASE_0_4)
            .then_some(())
            .ok_or_else(|| Failure::conflict("CONFLICT", why))
    }

    /// Why nothing new may start on the database, as of when its row was read or later.
    pub(super) async fn halt(&self, row: &Row) -> Result<Option<Halt>> {
        if computes_of(row).next().is_some() || row.team.is_none() && row.settings.monthly.is_none() {
            return Ok(row.extras.allowance.as_ref().and_then(|allowance| allowance.halt));
        } else if !self.node.versions().may_use(Version::RELEASE_0_4) {
            return Ok(None);
        }
        Ok(self.allowance(row.id).await?.and_then(|allowance| allowance.halt))
    }

    /// Absent if the database is under no budget or block.
    async fn allowance(&self, database: DatabaseId) -> Result<Option<Allowance>> {
        Ok(self.node.catalog.call(&ReadAllowances(vec![database])).await?.pop().flatten())
    }

    /// For a row that is yet to be made.
    pub(super) async fn require_team_unblocked(&self, row: &Row) -> Result<()> {
        match &row.team {
            Some(team) if self.tab(team).await?.terms.is_blocked => {
                Err(Refusal::Halted(Halt::Blocked).into())
            }
            _ => Ok(()),
        }
    }

    /// Breaks a long export off. Only one that was last known to be under a budget waits for the catalog, or fails with it.
    pub(super) fn until_halted<T, S: Stream<Item = io::Result<T>>>(
        self: &Arc<Self>,
        row: &Row,
        chunks: S,
    ) -> impl Stream<Item = io::Result<T>> + use<T, S> {
        let may_halt = (row.team.is_some() || row.settings.monthly.is_some())
            && self.node.versions().may_use(Version::RELEASE_0_4);
        let is_capped = row.settings.monthly.is_some() || row.extras.allowance.is_some();
        let due = may_halt.then(Instant::now);
        let watch = Watch { gateway: self.clone(), database: row.id, is_capped, due, look: None };
        stream::try_unfold((Box::pin(chunks), watch), async |(mut chunks, mut watch)| {
            let Some(chunk) = chunks.try_next().await? else { return Ok(None) };
            watch.check().await.map_err(|failure| io::Error::other(failure.message))?;
            Ok(Some((chunk, (chunks, watch))))
        })
    }

    /// Refuses settings that the cluster's version or the team's quota doesn't allow.
    pub(super) async fn require_allowed(&self, team: Option<&str>, change: SettingsChange) -> Result<()> {
        if changed(Budget::default(), change.monthly).is_set() {
            self.require_budgets().await?;
        }
        let Some(team) = team.filter(|_| change.idle_timeout_ms.or(change.history_ms).is_some()) else {
            return Ok(());
        };
        let terms = self.tab(team).await?.terms;
        let bounds = [
            ("idle_timeout_ms", change.idle_timeout_ms, terms.idle_timeout_ms),
            ("history_ms", change.history_ms, terms.history_ms),
        ];
        bounds.into_iter().try_for_each(|(field, value, max)| match value.zip(max) {
            Some((value, max)) if value > max => {
                Err(Refusal::Quota(format!("team `{team}` may set {field} to at most {max}")).into())
            }
            _ => Ok(()),
        })
    }

    /// Returns once every compute that can answer for one of the team's databases goes by these terms.
    pub(super) async fn set_terms(&self, team: &str, before: Tab, terms: Terms) -> Result<()> {
        self.command(&Command::SetTerms { team: team.into(), version: before.version, terms: terms.into() })
            .await?;
        let told = parking_lot::Mutex::new(Vec::new());
        let tell = async |row: Row| {
            // An idle one gets its allowance as it wakes.
            if computes_of(&row).next().is_none() {
                return Ok(row);
            }
            let row = self.command(&Command::Allot { database: row.id }).await?.unwrap_or(row);
            let row = self.tell_primary(row, |row| RowsChanged(vec![row.clone()])).await?;
            told.lock().push(row.clone());
            Ok(row)
        };
        let tell_all = async {
            self.for_each_database(team, &tell).await?;
            let ousted = self.node.catalog.call(&ReadAllOusted).await?;
            let rows = std::mem::take(&mut *told.lock());
            self.tell_or_outwait(rows, ousted).await;
            Ok(())
        };
        tell_all.await.map_err(unheard)
    }

    async fn set_block(&self, name: &str, is_blocked: bool) -> Result<Json<Account>> {
        self.require_budgets().await?;
        let (team, tab) = (self.team(&Grant::Admin, name).await?, self.tab(name).await?);
        let terms = Terms { is_blocked, ..tab.terms };
        self.durably(self.set_terms(name, tab, terms)).await?;
        Ok(Json(Account::of(team, Tab { terms, ..tab })))
    }
}

/// Keeps an export's knowledge of its database's allowance fresh.
struct Watch {
    gateway: Arc<Gateway>,
    database: DatabaseId,
    is_capped: bool,
    /// When to ask next, if ever.
    due: Option<Instant>,
    look: Option<AbortOnDropHandle<Result<Option<Allowance>>>>,
}

impl Watch {
    async fn check(&mut self) -> Result<()> {
        if self.look.is_none() && self.due.is_some_and(|due| due <= Instant::now()) {
            let (gateway, database) = (self.gateway.clone(), self.database);
            let look = tokio::spawn(async move { gateway.allowance(database).await });
            (self.look, self.due) = (Some(AbortOnDropHandle::new(look)), Some(Instant::now() + LOOK_EVERY));
        }
        let Some(look) = self.look.take_if(|look| self.is_capped || look.is_finished()) else {
            return Ok(());
        };
        match look.await.map_err(Failure::unavailable)? {
            Ok(allowance) => {
                self.is_capped = allowance.is_some();
                allowance.and_then(|it| it.halt).map_or(Ok(()), |halt| Err(Refusal::Halted(halt).into()))
            }
            Err(_) if !self.is_capped => Ok(()),
            Err(failure) => Err(failure),
        }
    }
}

/// Block a team
///
/// Its databases take no new transaction, export, dump, sync, feed, branch or copy, and it can import none. Its data and its tokens stay.
#[utoipa::path(post, path = "/api/v1/teams/{name}/block", params(("name" = String, Path)),
    responses((status = 200, body = Account)))]
pub async fn block_team(State(gateway): Shared, _: Admin, Name(name): Name) -> Result<Json<Account>> {
    gateway.set_block(&name, true).await
}

/// Lift a team's block
#[utoipa::path(delete, path = "/api/v1/teams/{name}/block", params(("name" = String, Path)),
    responses((status = 200, body = Account)))]
pub async fn unblock_team(State(gateway): Shared, _: Admin, Name(name): Name) -> Result<Json<Account>> {
    gateway.set_block(&name, false).await
}
