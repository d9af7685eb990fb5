//! Which databases have changed since a cursor. None is woken.
//!
//! The catalog's leader knows the latest changes. For a cursor from before those, or from another leader, a *pass* reads
//! all the team's rows, and asks the computes of those that are awake.

use std::fmt;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewell_wire::catalog::List;
use tidewell_wire::changes::{AwaitChanges, Changed, Followed, Mark, News};
use tidewell_wire::names::split;
use tidewell_wire::row::Row;
use tidewell_wire::sync::ReadLastChange;
use tidewell_wire::version::Version;
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Follower, Query, wait_time};
use super::state::Activity;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

const ROWS_A_CALL: u32 = 1000;
/// Until an upgrade from 0.3.0 is final, a wait is made of passes.
const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChangesQuery {
    /// The `cursor` of the last answer. Without one, every database counts as changed.
    cursor: Option<String>,
    /// For the admin: only this team's.
    team: Option<String>,
    /// Only this group's. Keep it the same from one cursor to the next.
    group: Option<String>,
    /// How long to hold an answer that has no database, up to 60,000.
    wait_ms: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct Changes {
    /// The deleted ones come first, since another may have taken the name.
    databases: Vec<ChangedDatabase>,
    cursor: String,
    /// Some databases haven't been looked at yet, so ask again at once.
    more: bool,
}

#[derive(Serialize, ToSchema)]
pub struct ChangedDatabase {
    name: String,
    id: String,
    position: u64,
    /// Present only if it is true.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    deleted: bool,
}

/// Callers hold it as its fields, with dots between. One from release 0.3.0 lacks the first part.
///
/// ```text
/// DELETIONS_BULLETIN_NOTICE[_SCOPE].ERA.FROM[.NEXT.NAME]
/// ```
#[derive(Default)]
struct Cursor {
    /// Deletions from this number on are wanted. Absent in a new cursor.
    deletions_from: Option<u64>,
    mark: Mark,
    /// A [digest](scope_of) of what was followed, since it has passed over all else. Absent before release 0.5.0.
    scope: Option<u64>,
    /// A rebuilt catalog has another, and knows nothing of earlier changes.
    era: u64,
    /// A pass wants the changes from this number on.
    from: u64,
    /// In the middle of a pass: the `from` of the next pass, and the last name that was looked at.
    pass: Option<(u64, String)>,
}

impl Cursor {
    fn parse(text: &str) -> Option<Self> {
        let (first, rest) = text.split_once('.')?;
        let numbers: Vec<u64> = first.split('_').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let (deletions_from, mark, rest) = match numbers[..] {
            [deletions, bulletin, notice] | [deletions, bulletin, notice, _] => {
                (Some(deletions), Mark { bulletin, notice }, rest)
            }
            [_] => (None, Mark::default(), text),
            _ => return None,
        };
        let mut parts = rest.splitn(4, '.');
        let (era, from) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let pass = match parts.next() {
            Some(next) => Some((next.parse().ok()?, parts.next()?.into())),
            None => None,
        };
        Some(Self {
            deletions_from: deletions_from.or(Some(from).filter(|it| *it > 0)),
            mark,
            scope: numbers.get(3).copied(),
            era,
            from,
            pass,
        })
    }

    /// A rebuilt catalog can't list the databases that it has lost. Only a cursor with a mark has been promised deletions.
    fn enter(&mut self, era: u64) -> Result<()> {
        if self.era != era {
            if self.mark != Mark::default() {
                return Err(start_afresh("the catalog has been rebuilt since the cursor was given"));
            }
            (self.era, self.from, self.pass) = (era, 0, None);
        }
        Ok(())
    }
}

fn start_afresh(why: &str) -> Failure {
    let message = format!("{why}, so changes or deletions may be missed: ask without a cursor");
    Failure::new(StatusCode::GONE, "START_AFRESH", message)
}

impl fmt::Display for Cursor {
    fn fmt(&self, text: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A gateway of release 0.3.0 must be able to read it, until a leader has given a mark.
        if let Some(deletions) = self.deletions_from.filter(|_| self.mark != Mark::default()) {
            let scope = self.scope.map(|it| format!("_{it}")).unwrap_or_default();
            write!(text, "{deletions}_{}_{}{scope}.", self.mark.bulletin, self.mark.notice)?;
        }
        write!(text, "{}.{}", self.era, self.from)?;
        self.pass.iter().try_for_each(|(next, name)| write!(text, ".{next}.{name}"))
    }
}

#[derive(Default)]
struct Found {
    deleted: Vec<Changed>,
    changed: Vec<Changed>,
    more: bool,
}

fn followed(grant: &Grant, team: Option<String>, group: Option<String>) -> Result<Followed> {
    let team = grant.acting_for(team)?;
    let prefix = grant.reach().prefix().unwrap_or_default().into();
    Ok(Followed { group: grant.group_to_list(team.as_deref(), group)?, team, prefix })
}

/// It covers the form of the names too, which for the admin have their team.
fn scope_of(grant: &Grant, Followed { team, group, prefix }: &Followed) -> u64 {
    let digest = Sha256::digest(serde_json::json!([grant.owner(), team, group, prefix]).to_string());
    u64::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes"))
}

/// List the databases that have changed since a cursor, without waking any
#[utoipa::path(get, path = "/api/v1/changes", params(ChangesQuery), responses((status = 200, body = Changes)))]
pub async fn list_changes(
    State(gateway): Shared,
    Follower(grant): Follower,
    Query(ChangesQuery { cursor, team, group, wait_ms }): Query<ChangesQuery>,
) -> Result<Json<Changes>> {
    let (followed, deadline) = (followed(&grant, team, group)?, Instant::now() + wait_time(wait_ms)?);
    if let (None, Followed { team: Some(team), group: Some(group), .. }) = (&cursor, &followed) {
        gateway.require_group(team, group).await?;
    }
    let scope = scope_of(&grant, &followed);
    let cursor = cursor.as_deref().map_or(Some(Cursor::default()), Cursor::parse);
    let mut cursor =
        cursor.ok_or_else(|| Failure::bad_request("the cursor is not one that this call gave"))?;
    let (has_bulletin, mut is_first) = (gateway.node.versions().may_use(Version::RELEASE_0_4), true);
    loop {
        if cursor.scope.is_some_and(|it| it != scope) {
            return Err(start_afresh("the cursor was given for another team, group or prefix"));
        }
        cursor.scope = gateway.node.versions().may_use(Version::RELEASE_0_5).then_some(scope);
        let Found { deleted, mut changed, more } = if has_bulletin && cursor.pass.is_none() {
            let (mark, deletions_from, wait) =
                (cursor.mark, cursor.deletions_from, deadline - Instant::now());
            let ask = AwaitChanges { followed: followed.clone(), mark, deletions_from, is_first, wait };
            let news = gateway.node.catalog.call(&ask).await?;
            gateway.take_news(&grant, &followed, &mut cursor, news).await?
        } else {
            let (era, last) = gateway.node.catalog.call(&ReadLastChange).await?;
            cursor.enter(era)?;
            // What has changed behind a pass since an earlier call began it is still to be told.
            let was_begun = cursor.pass.is_some();
            let found = gateway.go_on_with_pass(&grant, &followed, &mut cursor, last + 1).await?;
            Found { more: found.more || was_begun, ..found }
        };
        let is_over = Instant::now() >= deadline || gateway.leaving.is_cancelled();
        let is_empty = deleted.is_empty() && changed.is_empty();
        gateway.authority.check(&grant).await?;
        if !is_empty || more || is_over {
            changed.sort_unstable_by(|a, b| a.name.cmp(&b.name));
            let all =
                deleted.into_iter().map(|it| (it, true)).chain(changed.into_iter().map(|it| (it, false)));
            let list = |(Changed { id, name, position, .. }, deleted)| {
                let name = if grant.owner().is_some() { split(&name).0.to_owned() } else { name };
                ChangedDatabase { name, id: id.to_string(), position: position.0, deleted }
            };
            return Ok(Json(Changes {
                databases: all.map(list).collect(),
                cursor: cursor.to_string(),
                more,
            }));
        }
        if !has_bulletin {
            sleep(PAUSE_BETWEEN_PASSES.min(deadline - Instant::now())).await;
        }
        is_first = false;
    }
}

impl Gateway {
    async fn take_news(
        &self,
        grant: &Grant,
        followed: &Followed,
        cursor: &mut Cursor,
        news: News,
    ) -> Result<Found> {
        let News { era, changed, mark, changes_from, deletions } = news;
        cursor.enter(era)?;
        let deletions = deletions.ok_or_else(|| start_afresh("the cursor is over 30 days old"))?;
        (cursor.mark, cursor.deletions_from) = (mark, Some(deletions.next));
        let found = match changed {
            Some(changed) => {
                cursor.from = changes_from.unwrap_or(cursor.from);
                Found { changed, more: changes_from.is_none(), ..Found::default() }
            }
            None => {
                self.go_on_with_pass(grant, followed, cursor, changes_from.unwrap_or(cursor.from)).await?
            }
        };
        Ok(Found { deleted: deletions.deleted, more: found.more || deletions.has_more, ..found })
    }

    /// If no pass is under way, it begins one, after which the changes from `next` on are wanted.
    async fn go_on_with_pass(
        &self,
        grant: &Grant,
        followed: &Followed,
        cursor: &mut Cursor,
        next: u64,
    ) -> Result<Found> {
        let (next, after) = cursor.pass.take().map_or((next, None), |(next, name)| (next, Some(name)));
        let (Followed { team, group, prefix }, from) = (followed.clone(), cursor.from);
        let list = List { team, group, prefix, after, limit: ROWS_A_CALL };
        let (rows, _turn) = self.read_many(grant, &list).await?;
        let name_in_list =
            |row: &Row| if list.team.is_some() { row.own_name().to_owned() } else { row.name.clone() };
        match rows.get(ROWS_A_CALL as usize - 1) {
            Some(last) => cursor.pass = Some((next, name_in_list(last))),
            None => cursor.from = next,
        }
        // The row of an awake database has none of its latest commits. In doubt, it has made some.
        let look = async |row: Row| {
            let present = self.glance(row.clone()).await.ok().filter(|it| it.activity != Activity::Waking);
            let position = present.map(|present| present.inspection.position);
            (row.extras.change >= from || position != Some(row.position))
                .then(|| Changed::of(&row, position.unwrap_or(row.position.max(row.uploaded()))))
        };
        let changed = join_all(rows.into_iter().map(look)).await.into_iter().flatten().collect();
        Ok(Found { changed, more: cursor.pass.is_some(), ..Found::default() })
    }
}
