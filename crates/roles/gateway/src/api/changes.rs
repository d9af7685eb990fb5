//! Which databases have changed since a cursor. It reads their rows, asks the computes of those that are awake, and wakes none.

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_wire::catalog::List;
use tidewell_wire::keyring::Reach;
use tidewell_wire::row::Row;
use tidewell_wire::sync::ReadLastChange;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Manager, Query};
use super::state::Activity;
use crate::failure::{Failure, Result};

const ROWS_A_CALL: u32 = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ChangesQuery {
    /// The `cursor` of the last answer. Without one, every database counts as changed.
    cursor: Option<String>,
    /// For the admin: only this team's.
    team: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Changes {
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
}

/// Callers hold it as its fields, with dots between.
#[derive(Default)]
struct Cursor {
    /// A rebuilt catalog has another, and knows nothing of earlier changes.
    era: u64,
    /// Changes from this number on are wanted.
    from: u64,
    /// In the middle of a pass over the databases: the `from` of the next pass, and the last name that was looked at.
    pass: Option<(u64, String)>,
}

impl Cursor {
    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.splitn(4, '.');
        let (era, from) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let pass = match parts.next() {
            Some(next) => Some((next.parse().ok()?, parts.next()?.into())),
            None => None,
        };
        Some(Self { era, from, pass })
    }
}

/// List the databases that have changed since a cursor, without waking any
#[utoipa::path(get, path = "/api/v1/changes", params(ChangesQuery), responses((status = 200, body = Changes)))]
pub async fn list_changes(
    State(gateway): Shared,
    Manager(grant): Manager,
    Query(ChangesQuery { cursor, team }): Query<ChangesQuery>,
) -> Result<Json<Changes>> {
    if *grant.reach() != Reach::All {
        return Err(Failure::forbidden("this call needs a token for all of its team's databases"));
    }
    let cursor = cursor.as_deref().map_or(Some(Cursor::default()), Cursor::parse);
    let cursor = cursor.ok_or_else(|| Failure::bad_request("the cursor is not one that this call gave"))?;
    let (era, last) = gateway.node.catalog.call(&ReadLastChange).await?;
    let Cursor { from, pass, .. } = if cursor.era == era { cursor } else { Cursor::default() };
    let (next, after) = pass.map_or((last + 1, None), |(next, name)| (next, Some(name)));
    let list =
        List { team: grant.acting_for(team)?, group: None, prefix: String::new(), after, limit: ROWS_A_CALL };
    let (rows, _turn) = gateway.read_many(&grant, &list).await?;
    let name_in_list =
        |row: &Row| if list.team.is_some() { row.own_name().to_owned() } else { row.name.clone() };
    let (cursor, more) = match rows.get(ROWS_A_CALL as usize - 1).map(name_in_list) {
        Some(name) => (format!("{era}.{from}.{next}.{name}"), true),
        None => (format!("{era}.{next}"), false),
    };
    // The row of an awake database has none of its latest commits. In doubt, it has made some.
    let look = async |row: Row| {
        let present = gateway.glance(row.clone()).await.ok().filter(|it| it.activity != Activity::Waking);
        let position = present.map(|present| present.inspection.position);
        (row.extras.change >= from || position != Some(row.position)).then(|| ChangedDatabase {
            name: grant.name_of(&row),
            id: row.id.to_string(),
            position: position.unwrap_or(row.position.max(row.uploaded())).0,
        })
    };
    let databases = join_all(rows.into_iter().map(look)).await.into_iter().flatten().collect();
    Ok(Json(Changes { databases, cursor, more }))
}
