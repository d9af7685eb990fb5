//! Listing, showing and configuring databases.

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_core::{HeadRef, Timestamp};
use tidewell_wire::budget::Month;
use tidewell_wire::catalog::{Command, List, Refusal};
use tidewell_wire::crashes::ReadCrashes;
use tidewell_wire::keyring::DEFAULT_GROUP;
use tidewell_wire::names::split;
use tidewell_wire::row::{Limits, Row, Settings};
use tidewell_wire::version::Version;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::budgets::{Monthly, MonthlyChange, changed};
use super::extract::{Database, Input, Manager, Query, cut_page, page_length, rfc3339};
use super::losses::LossKind;
use super::state::{Activity, Present};
use super::usage::Usage;
use super::warm::Resident;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Meant;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const IDLE_TIMEOUT_MS_MAX: u64 = 366 * DAY_MS;
const HISTORY_MS_MAX: u64 = 3660 * DAY_MS;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// Only names that start with this.
    prefix: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
    /// 100 by default, and at most 1,000.
    limit: Option<u32>,
    /// For the admin: only this team's.
    team: Option<String>,
    /// Only this group's.
    group: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct DatabaseList {
    databases: Vec<DatabaseSummary>,
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct DatabaseSummary {
    name: String,
    id: String,
    #[serde(flatten)]
    rules: Rules,
    #[serde(flatten)]
    life: Life,
    state: Activity,
    /// As of its last suspend or upload, if its compute is slow to say.
    size_bytes: u64,
    /// Its totals so far. While it is awake, they are as of its compute's last report.
    usage: Usage,
    team: Option<String>,
    /// Present while it waits for lost log disks, or for `accept-loss`.
    #[serde(skip_serializing_if = "Option::is_none")]
    loss: Option<LossKind>,
}

#[derive(Serialize, ToSchema)]
pub struct DatabaseDetail {
    name: String,
    /// Never reused, even by a later database of the same name.
    id: String,
    team: Option<String>,
    state: Activity,
    /// Since when it has been set aside for crashing computes, if it is. Only a `GET` of the database looks this up.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = DateTime)]
    set_aside_at: Option<String>,
    /// Present while it waits for lost log disks, or for `accept-loss`. Only a `GET` of the database looks this up.
    #[serde(skip_serializing_if = "Option::is_none")]
    loss: Option<LossKind>,
    term: u64,
    /// While the state is `waking`, the newest position that is known to be committed.
    position: u64,
    uploaded_position: u64,
    /// The oldest position that a branch or a restore can reach.
    oldest_position: u64,
    size_bytes: u64,
    compute: Option<String>,
    log_nodes: Vec<String>,
    page_server: Option<String>,
    /// The page server that its wakes go back to.
    home: Option<String>,
    /// The page server that has the smallest part of its foothold, and takes its wakes when its home can't.
    second_home: Option<String>,
    /// Present while its home keeps room on disk for it. Only a `GET` of the database and `warm` look this up.
    #[serde(skip_serializing_if = "Option::is_none")]
    resident: Option<Resident>,
    /// The computes that hold read replicas.
    replicas: Vec<String>,
    /// Null for the cluster's default.
    idle_timeout_ms: Option<u64>,
    history_ms: u64,
    concurrent_transactions: bool,
    row_changes: bool,
    #[serde(flatten)]
    rules: Rules,
    #[serde(flatten)]
    life: Life,
    /// For the admin: where its layers are listed in the store.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    head: Option<HeadRef>,
}

/// Where a database came from, and when it goes.
#[derive(Serialize, ToSchema)]
pub struct Life {
    /// Null unless it is a branch.
    parent: Option<Parent>,
    #[schema(format = DateTime)]
    expires_at: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Parent {
    id: String,
    /// Where it was branched, or last reset.
    position: u64,
    /// Absent if it is deleted, or outside the token's reach. Only a `GET` of the database looks this up.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
}

impl Life {
    fn of(row: &Row) -> Self {
        let parent =
            row.extras.parent.map(|(id, at)| Parent { id: id.to_string(), position: at.0, name: None });
        Self { parent, expires_at: row.extras.expires_at.map(rfc3339) }
    }
}

/// Who may do what with a database.
#[derive(Serialize, ToSchema)]
pub struct Rules {
    /// Null if it has no team.
    group: Option<String>,
    delete_protection: bool,
    size_limit_bytes: Option<u64>,
    block_reads: bool,
    block_writes: bool,
    /// Its own budget, and what is left of that as of its compute's last report.
    monthly: Monthly,
    monthly_left: Monthly,
}

impl Rules {
    fn of(row: &Row) -> Self {
        let Limits { size_bytes: size_limit_bytes, block_reads, block_writes } = row.settings.limits;
        let group = row.team.as_ref().map(|_| row.extras.group.as_deref().unwrap_or(DEFAULT_GROUP).into());
        Self {
            group,
            delete_protection: row.settings.delete_protection,
            size_limit_bytes,
            block_reads,
            block_writes,
            monthly: row.budget().into(),
            monthly_left: row.budget().left(row.spent_in(Month::of(Timestamp::now()))).into(),
        }
    }
}

/// A setting that is left out stays as it is.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettingsChange {
    /// How long it stays awake after its last request.
    pub idle_timeout_ms: Option<u64>,
    /// How far back a branch or a restore can reach. A day by default.
    pub history_ms: Option<u64>,
    /// Whether `BEGIN`, deferred or immediate, means `BEGIN CONCURRENT`. It doesn't by default.
    pub concurrent_transactions: Option<bool>,
    /// Whether its changed rows can be followed, at `/db/NAME/changes`. They can't by default.
    pub row_changes: Option<bool>,
    /// Whether a deletion is refused. It isn't by default.
    pub delete_protection: Option<bool>,
    /// The size beyond which no commit may grow it. Null lifts the limit.
    #[serde(default, deserialize_with = "super::teams::given")]
    pub size_limit_bytes: Option<Option<u64>>,
    /// Whether all SQL is refused.
    pub block_reads: Option<bool>,
    /// Whether commits are refused.
    pub block_writes: Option<bool>,
    /// Its own budget, beside its team's.
    #[serde(default, deserialize_with = "super::teams::given")]
    pub monthly: Option<Option<MonthlyChange>>,
}

impl SettingsChange {
    pub async fn require_version(self, gateway: &Gateway) -> Result<()> {
        if self.row_changes == Some(true) && !gateway.node.versions().may_use(Version::RELEASE_0_4) {
            return Err(Failure::conflict("CONFLICT", "row_changes needs the upgrade to 0.4.0 to be final"));
        }
        Ok(())
    }

    pub fn applied_to(self, settings: &Settings) -> Result<Settings> {
        let limits = [
            ("idle_timeout_ms", self.idle_timeout_ms, IDLE_TIMEOUT_MS_MAX),
            ("history_ms", self.history_ms, HISTORY_MS_MAX),
        ];
        if let Some((field, _, max)) = limits.into_iter().find(|(_, value, max)| *value > Some(*max)) {
            return Err(Failure::bad_request(format_args!("{field} must be at most {max}")));
        }
        let monthly = changed(settings.monthly.as_deref().copied().unwrap_or_default(), self.monthly);
        Ok(Settings {
            monthly: monthly.is_set().then(|| monthly.into()),
            idle_timeout_ms: self.idle_timeout_ms.or(settings.idle_timeout_ms),
            history_ms: self.history_ms.unwrap_or(settings.history_ms),
            concurrent_transactions: self.concurrent_transactions.unwrap_or(settings.concurrent_transactions),
            delete_protection: self.delete_protection.unwrap_or(settings.delete_protection),
            feed: match self.row_changes {
                Some(is_on) => is_on.then(|| settings.feed.unwrap_or_else(rand::random)),
                None => settings.feed,
            },
            limits: Limits {
                size_bytes: self.size_limit_bytes.unwrap_or(settings.limits.size_bytes),
                block_reads: self.block_reads.unwrap_or(settings.limits.block_reads),
                block_writes: self.block_writes.unwrap_or(settings.limits.block_writes),
            },
        })
    }
}

pub(super) fn size_bytes(row: &Row, page_count: u32) -> u64 {
    u64::from(page_count) * row.page_size.bytes() as u64
}

impl DatabaseDetail {
    /// The change has been made, so nothing may fail the call now.
    pub(super) async fn after_change(gateway: &Gateway, after: Row, grant: &Grant) -> Json<Self> {
        let present = gateway.glance(after.clone()).await.unwrap_or_else(|_| after.into());
        Self::new(present, grant)
    }

    pub fn with_resident(self, resident: Resident) -> Self {
        Self { resident: Some(resident), ..self }
    }

    pub fn new(Present { row, activity, inspection, .. }: Present, grant: &Grant) -> Json<Self> {
        let members = row.segments.last().into_iter().flat_map(|segment| &segment.members);
        Json(Self {
            name: grant.name_of(&row),
            id: row.id.to_string(),
            state: activity,
            rules: Rules::of(&row),
            life: Life::of(&row),
            set_aside_at: None,
            loss: None,
            term: row.term.0,
            position: inspection.position.0,
            uploaded_position: row.uploaded().0,
            oldest_position: row.head.as_ref().map_or(0, |head| head.floor.0),
            size_bytes: size_bytes(&row, inspection.page_count),
            compute: row.owner.map(|owner| owner.process.node.to_string()),
            log_nodes: members.map(|member| member.node.to_string()).collect(),
            page_server: row.page_server.filter(|_| activity != Activity::Idle).map(|node| node.to_string()),
            home: row.extras.home.map(|node| node.to_string()),
            second_home: row.extras.second_home.map(|node| node.to_string()),
            resident: None,
            replicas: row.replicas.iter().map(|replica| replica.process.node.to_string()).collect(),
            idle_timeout_ms: row.settings.idle_timeout_ms,
            history_ms: row.settings.history_ms,
            concurrent_transactions: row.settings.concurrent_transactions,
            row_changes: row.settings.feed.is_some(),
            head: row.head.filter(|_| *grant == Grant::Admin),
            team: row.team,
        })
    }
}

/// List databases, in order of name
#[utoipa::path(get, path = "/api/v1/databases", params(Listing), responses((status = 200, body = DatabaseList)))]
pub async fn list(
    State(gateway): Shared,
    Manager(grant): Manager,
    Query(Listing { prefix, after, limit, team, group }): Query<Listing>,
) -> Result<Json<DatabaseList>> {
    let length = page_length(limit)?;
    let team = grant.acting_for(team)?;
    // A team's list is in the order of the names that the team knows.
    let in_list = |name: String| if team.is_some() { split(&name).0.to_owned() } else { name };
    let after = after.map(in_list);
    let prefix = match (grant.reach().prefix(), prefix.unwrap_or_default()) {
        (Some(own), asked) if own.starts_with(&asked) => own.into(),
        (Some(own), asked) if !asked.starts_with(own) => {
            return Ok(Json(DatabaseList { databases: Vec::new(), next: None }));
        }
        (_, asked) => asked,
    };
    let group = grant.group_to_list(team.as_deref(), group)?;
    let list = List { team: team.clone(), group, prefix, after, limit: length + 1 };
    let (mut rows, _turn) = gateway.read_many(&grant, &list).await?;
    let next = cut_page(&mut rows, length, |row| &row.name).map(in_list);
    let summary = async |row: Row| DatabaseSummary {
        state: Activity::of(&row),
        id: row.id.to_string(),
        rules: Rules::of(&row),
        life: Life::of(&row),
        size_bytes: size_bytes(&row, gateway.page_count(&row).await),
        usage: Usage::of(&row),
        loss: gateway.kind_of_loss(&row),
        name: grant.name_of(&row),
        team: row.team,
    };
    Ok(Json(DatabaseList { databases: join_all(rows.into_iter().map(summary)).await, next }))
}

/// Show a database, without waking it
#[utoipa::path(get, path = "/api/v1/databases/{name}", params(("name" = String, Path)),
    responses((status = 200, body = DatabaseDetail)))]
pub async fn show(State(gateway): Shared, Database { grant, row }: Database) -> Result<Json<DatabaseDetail>> {
    let (crashes, loss) = (ReadCrashes(row.id), gateway.kind_of_loss(&row));
    let (present, crashes, resident, parent) = tokio::join!(
        gateway.glance(row.clone()),
        gateway.node.catalog.call(&crashes),
        gateway.resident(&row),
        gateway.parent_of(&grant, &row)
    );
    let Json(mut detail) = DatabaseDetail::new(present?, &grant);
    if let Some(shown) = &mut detail.life.parent {
        shown.name = parent?.map(|parent| grant.name_of(&parent));
    }
    Ok(Json(DatabaseDetail { set_aside_at: crashes?.set_aside.map(rfc3339), loss, resident, ..detail }))
}

/// Change a database's settings
#[utoipa::path(patch, path = "/api/v1/databases/{name}", params(("name" = String, Path)),
    request_body = SettingsChange, responses((status = 200, body = DatabaseDetail)))]
pub async fn configure(
    State(gateway): Shared,
    meant: Meant,
    Database { grant, row }: Database,
    Input(change): Input<SettingsChange>,
) -> Result<Json<DatabaseDetail>> {
    change.require_version(&gateway).await?;
    gateway.require_allowed(row.team.as_deref(), change).await?;
    let sets_limit = change.size_limit_bytes.is_some()
        || change.monthly.is_some()
        || change.block_reads.or(change.block_writes).is_some();
    let change = async |row: Row| {
        let settings = change.applied_to(&row.settings)?;
        let command =
            Command::Configure { database: row.id, version: row.version, settings: settings.clone() };
        let applied = gateway.propose(&grant.guard().on(&row).over(command)).await?;
        // A copy sent again finds its own change already made.
        let Some(after) = applied.row.filter(|after| after.settings == settings) else {
            return Err(applied.verdict.err().unwrap_or(Refusal::Superseded).into());
        };
        if sets_limit {
            let unheard =
                |_| Failure::outcome_unknown("the database's computes may not have heard; repeat the call");
            gateway.tell_computes(after.clone()).await.map_err(unheard)?;
        } else {
            gateway.announce(&row, Some(after.clone())).await;
        }
        Ok(after)
    };
    let after = gateway.durably(gateway.or_on_successor(&grant, meant, row, change)).await?;
    Ok(DatabaseDetail::after_change(&gateway, after, &grant).await)
}
