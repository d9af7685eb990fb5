//! Teams and their quotas. The catalog enforces the quotas, in the commands that would exceed them.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures::StreamExt;
use futures::future::{join, ready};
use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;
use tidewell_hrana::code;
use tidewell_wire::budget::{Month, Tab, Terms};
use tidewell_wire::catalog::{Command, ReadRows, Refusal};
use tidewell_wire::names::ListOwned;
use tidewell_wire::row::Row;
use tidewell_wire::team::{self, ListTeams, QuotaSet, ReadTeam, ReadTotals, Team};
use tokio::time::timeout_at;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::budgets::{Monthly, MonthlyChange, changed};
use super::extract::{Admin, Caller, Input, Name, Query, cut_page, page_length, rfc3339};
use crate::auth::{Grant, Secret};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::check_name;
use crate::pace::PAGE_LENGTH_MAX;
use crate::routing::Backoff;

const VISITS_AT_ONCE: usize = 256;

/// Each limit is null or absent for none.
#[derive(Serialize, ToSchema)]
pub struct Quota {
    databases: Option<u64>,
    stored_bytes: Option<u64>,
    /// How many databases may be awake at once.
    awake: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    monthly: Option<Monthly>,
    /// The most that a database's setting may be.
    #[serde(skip_serializing_if = "Option::is_none")]
    idle_timeout_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    history_ms: Option<u64>,
}

/// A limit that is left out stays as it is, and one that is null is lifted.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewQuota {
    #[serde(default, deserialize_with = "given")]
    databases: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    stored_bytes: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    awake: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    monthly: Option<Option<MonthlyChange>>,
    #[serde(default, deserialize_with = "given")]
    idle_timeout_ms: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    history_ms: Option<Option<u64>>,
}

pub(super) fn given<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Option<Option<T>>, D::Error> {
    use serde::de::Error;
    match serde_json::Value::deserialize(from)? {
        // Serde would take its items for a struct's fields, in order.
        serde_json::Value::Array(_) => Err(Error::custom("a limit or a group of limits can't be a list")),
        value => Option::deserialize(value).map(Some).map_err(Error::custom),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Merging {
    /// False lifts each limit that is left out.
    merge: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub struct Totals {
    databases: u64,
    stored_bytes: u64,
    awake: u64,
}

#[derive(Serialize, ToSchema)]
pub struct Account {
    /// The team's name, or null for the whole cluster.
    name: Option<String>,
    quota: Quota,
    totals: Totals,
    /// What counts against `quota.stored_bytes`: each database's size or its stored bytes, whichever is more, and
    /// the room set aside for it to grow into.
    charged_bytes: u64,
    /// What is left of `quota.monthly`.
    monthly_left: Monthly,
    /// When the next month starts.
    #[schema(format = DateTime)]
    quota_reset_at: String,
    /// Whether the admin has blocked it.
    blocked: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTeam {
    name: String,
    #[serde(default, deserialize_with = "given")]
    quota: Option<Option<NewQuota>>,
}

#[derive(Serialize, ToSchema)]
pub struct CreatedTeam {
    name: String,
    token: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    after: Option<String>,
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct TeamList {
    teams: Vec<Account>,
    next: Option<String>,
}

impl From<team::Totals> for Totals {
    fn from(team::Totals { databases, stored_bytes, awake, .. }: team::Totals) -> Self {
        Self { databases, stored_bytes, awake }
    }
}

impl Account {
    pub(super) fn of(Team { name, quota, totals, .. }: Team, tab: Tab) -> Self {
        Self::new(Some(name), quota, totals, tab)
    }

    fn new(
        name: Option<String>,
        quota: team::Quota,
        totals: team::Totals,
        Tab { terms, month, spent, .. }: Tab,
    ) -> Self {
        let team::Quota { databases, stored_bytes, awake } = quota;
        let Terms { monthly, idle_timeout_ms, history_ms, is_blocked } = terms;
        Self {
            name,
            quota: Quota {
                databases,
                stored_bytes,
                awake,
                monthly: monthly.is_set().then(|| monthly.into()),
                idle_timeout_ms,
                history_ms,
            },
            charged_bytes: totals.charged_bytes(),
            totals: totals.into(),
            monthly_left: monthly.left(spent).into(),
            quota_reset_at: rfc3339(month.max(Month::of(Timestamp::now())).end()),
            blocked: is_blocked,
        }
    }
}

impl NewQuota {
    fn applied_to(&self, quota: team::Quota, terms: Terms) -> (team::Quota, Terms) {
        let quota = team::Quota {
            databases: self.databases.unwrap_or(quota.databases),
            stored_bytes: self.stored_bytes.unwrap_or(quota.stored_bytes),
            awake: self.awake.unwrap_or(quota.awake),
        };
        let terms = Terms {
            monthly: changed(terms.monthly, self.monthly),
            idle_timeout_ms: self.idle_timeout_ms.unwrap_or(terms.idle_timeout_ms),
            history_ms: self.history_ms.unwrap_or(terms.history_ms),
            ..terms
        };
        (quota, terms)
    }
}

/// For the second of a call's two commands, whose failure can't say that nothing was done.
fn unfinished(Failure { message, .. }: Failure) -> Failure {
    let message = format_args!(
        "the team's monthly budget and bounds may not hold yet ({message}); set its quota again"
    );
    Failure::new(StatusCode::INTERNAL_SERVER_ERROR, code::OUTCOME_UNKNOWN, message)
}

/// For a change that is recorded.
pub(super) fn unheard(Failure { message, .. }: Failure) -> Failure {
    let message =
        format_args!("the change is made, but a database may not have heard ({message}); repeat the call");
    Failure::new(StatusCode::INTERNAL_SERVER_ERROR, code::OUTCOME_UNKNOWN, message)
}

impl Gateway {
    /// A team sees only itself.
    pub(super) async fn team(&self, grant: &Grant, name: &str) -> Result<Team> {
        let team = self.node.catalog.call(&ReadTeam(name.to_owned())).await?;
        team.filter(|team| grant.team().is_none_or(|own| own == team.name))
            .ok_or_else(|| Failure::not_found(format_args!("there is no team named {name:?}")))
    }

    async fn account(&self, grant: &Grant, name: &str) -> Result<Json<Account>> {
        let (team, tab) = tokio::try_join!(self.team(grant, name), self.tab(name))?;
        Ok(Json(Account::of(team, tab)))
    }

    /// Refuses early what the catalog would refuse after long work: a new database of this size.
    pub(super) async fn check_room(&self, row: &Row, size_bytes: u64) -> Result<()> {
        if let Some(limit) = row.settings.limits.size_bytes.filter(|limit| size_bytes > *limit) {
            return Err(Failure::too_large(format_args!(
                "the file is over the database's size limit of {limit} bytes"
            )));
        }
        let Some(name) = &row.team else { return Ok(()) };
        let Team { quota, totals, .. } = self.team(&Grant::Admin, name).await?;
        let limits = [
            ("databases", quota.databases, totals.databases + u64::from(row.extras.replaces.is_none())),
            ("stored bytes", quota.stored_bytes, totals.charged_bytes().saturating_add(size_bytes)),
        ];
        limits.into_iter().try_for_each(|(what, limit, wanted)| match limit {
            Some(limit) if wanted > limit => {
                Err(Refusal::Quota(format!("team `{name}` would pass its quota of {limit} {what}")).into())
            }
            _ => Ok(()),
        })
    }

    /// Calls `visit` for each of a team's databases, those in its trash too, and for each that takes the place of one
    /// before its visit. A visit gives the row as it left it. One that fails doesn't spare the others.
    pub(super) async fn for_each_database<F: Future<Output = Result<Row>>>(
        &self,
        team: &str,
        visit: impl Fn(Row) -> F,
    ) -> Result<()> {
        // Not page by page, where one that is deleted or undeleted meanwhile could be missed.
        let list = ListOwned(team.into());
        let mut waiting = self.read_patiently(team, &list).await?;
        let (mut known, mut outcome) = (BTreeSet::from_iter(waiting.clone()), Ok(()));
        while !waiting.is_empty() {
            let ids = waiting.split_off(waiting.len().saturating_sub(PAGE_LENGTH_MAX as usize));
            let rows = self.read_patiently(team, &ReadRows(ids)).await?;
            let (live, mut left): (Vec<_>, Vec<_>) =
                rows.into_iter().partition(|row| row.as_ref().is_some_and(|row| !row.deleted));
            let visits = futures::stream::iter(Vec::from_iter(live.into_iter().flatten()));
            let mut visits =
                visits.map(|row| join(ready(row.id), visit(row))).buffer_unordered(VISITS_AT_ONCE);
            let mut deleted = Vec::new();
            while let Some((id, visited)) = visits.next().await {
                match visited {
                    Ok(row) => left.push(Some(row)),
                    Err(failure) if failure.status == StatusCode::NOT_FOUND => deleted.push(id),
                    Err(failure) => outcome = outcome.and(Err(failure)),
                }
            }
            if !deleted.is_empty() {
                left.extend(self.read_patiently(team, &ReadRows(deleted)).await?);
            }
            let mut successors = Vec::from_iter(left.iter().flatten().filter_map(Row::successor));
            // A tombstone that has been dropped no longer says whether it had one.
            if left.contains(&None) {
                successors.extend(self.read_patiently(team, &list).await?);
            }
            waiting.extend(successors.into_iter().filter(|id| known.insert(*id)));
        }
        outcome
    }

    /// Has a database count for just its size, and ask before it grows. Under no quota it has reserved nothing, and under
    /// a higher one it has room to spare.
    async fn tell_of_quota(&self, mut row: Row) -> Result<Row> {
        let backoff = Backoff::new(self.hold_time());
        // One that is idle has been uploaded, and so counted.
        while !row.segments.is_empty() {
            let is_settled = match &row.owner {
                Some(owner) => {
                    let told =
                        timeout_at(backoff.deadline, self.peers.call(&owner.process.node, &QuotaSet(row.id)))
                            .await;
                    matches!(told, Ok(Ok(true)))
                }
                None => {
                    let Row { id: database, term, version, page_count, .. } = row;
                    self.propose(&Command::Settle { database, term, version, page_count })
                        .await?
                        .verdict
                        .is_ok()
                }
            };
            if is_settled {
                break;
            }
            if !backoff.pause().await {
                return Err(Failure::unavailable(format_args!(
                    "the compute of `{}` didn't answer",
                    row.name
                )));
            }
            row = self.reread(&row).await?;
        }
        Ok(row)
    }
}

/// Create a team
#[utoipa::path(post, path = "/api/v1/teams", request_body = NewTeam, responses((status = 201, body = CreatedTeam)))]
pub async fn create_team(
    State(gateway): Shared,
    _: Admin,
    secret: Secret,
    Input(NewTeam { name, quota }): Input<NewTeam>,
) -> Result<(StatusCode, Json<CreatedTeam>)> {
    check_name(&name)?;
    let id = rand::random();
    let (quota, terms) =
        quota.flatten().unwrap_or_default().applied_to(team::Quota::default(), Terms::default());
    if terms != Terms::default() {
        gateway.require_budgets().await?;
    }
    let create = async {
        gateway.command(&Command::CreateTeam { name: name.clone(), id, quota }).await?;
        if terms != Terms::default() {
            let set = Command::SetTerms { team: name.clone(), version: 0, terms: terms.into() };
            gateway.command(&set).await.map_err(unfinished)?;
        }
        Ok(())
    };
    gateway.durably(create).await?;
    let token = gateway.authority.issue(&secret, &Grant::for_team(&name, id, 0)).await?;
    Ok((StatusCode::CREATED, Json(CreatedTeam { name, token })))
}

/// List teams, in order of name
#[utoipa::path(get, path = "/api/v1/teams", params(Paging), responses((status = 200, body = TeamList)))]
pub async fn list_teams(
    State(gateway): Shared,
    _: Admin,
    Query(paging): Query<Paging>,
) -> Result<Json<TeamList>> {
    let length = page_length(paging.limit)?;
    let list = ListTeams { after: paging.after, limit: length + 1 };
    let (mut teams, _) = gateway.read_many(&Grant::Admin, &list).await?;
    let next = cut_page(&mut teams, length, |team| &team.name);
    let tabs = gateway.tabs(teams.iter().map(|team| team.name.clone()).collect()).await?;
    Ok(Json(TeamList {
        teams: teams.into_iter().zip(tabs).map(|(team, tab)| Account::of(team, tab)).collect(),
        next,
    }))
}

/// Show a team's quota and totals
#[utoipa::path(get, path = "/api/v1/teams/{name}", params(("name" = String, Path)),
    responses((status = 200, body = Account)))]
pub async fn show_team(
    State(gateway): Shared,
    Caller(grant): Caller,
    Name(name): Name,
) -> Result<Json<Account>> {
    gateway.account(&grant, &name).await
}

/// Delete a team that has no databases
///
/// Its deleted databases must have been erased. Its name can't be used again.
#[utoipa::path(delete, path = "/api/v1/teams/{name}", params(("name" = String, Path)), responses((status = 204)))]
pub async fn delete_team(State(gateway): Shared, _: Admin, Name(name): Name) -> Result<StatusCode> {
    gateway.durably(gateway.command(&Command::DeleteTeam { name })).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Change a team's quota
#[utoipa::path(put, path = "/api/v1/teams/{name}/quota", params(("name" = String, Path), Merging),
    request_body = NewQuota, responses((status = 200, body = Account)))]
pub async fn set_quota(
    State(gateway): Shared,
    _: Admin,
    Name(name): Name,
    Query(Merging { merge }): Query<Merging>,
    Input(new): Input<NewQuota>,
) -> Result<Json<Account>> {
    let team = gateway.team(&Grant::Admin, &name).await?;
    // The catalog refuses the command if this has changed meanwhile.
    let tab = gateway.tab(&name).await?;
    let (quota, terms) = match merge {
        Some(false) => new.applied_to(
            team::Quota::default(),
            Terms { is_blocked: tab.terms.is_blocked, ..Terms::default() },
        ),
        _ => new.applied_to(team.quota, tab.terms),
    };
    // The same again too, since that is how a call that was cut short is repeated.
    let sets_terms = terms != tab.terms || tab.version > 0 && (new.monthly.is_some() || merge == Some(false));
    if sets_terms {
        gateway.require_budgets().await?;
    }
    let change = async {
        gateway.command(&Command::ConfigureTeam { name, quota_version: team.quota_version, quota }).await?;
        if sets_terms {
            gateway.set_terms(&team.name, tab, terms).await.map_err(unfinished)?;
        }
        if quota.stored_bytes.is_some_and(|new| team.quota.stored_bytes.is_none_or(|old| new <= old)) {
            gateway.for_each_database(&team.name, |row| gateway.tell_of_quota(row)).await.map_err(unheard)?;
        }
        Ok(())
    };
    gateway.durably(change).await?;
    Ok(Json(Account::of(Team { quota, ..team }, Tab { terms, ..tab })))
}

/// Show the caller's own team, or for the admin the whole cluster
#[utoipa::path(get, path = "/api/v1/account", responses((status = 200, body = Account)))]
pub async fn account(State(gateway): Shared, Caller(grant): Caller) -> Result<Json<Account>> {
    if let Some(name) = grant.team() {
        return gateway.account(&grant, name).await;
    }
    let totals = gateway.node.catalog.call(&ReadTotals).await?;
    Ok(Json(Account::new(None, team::Quota::default(), totals, Tab::default())))
}
