//! Groups of a team's databases, and the tokens that run SQL on all of one.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_wire::keyring::{Access, KeyChange, Kind, Purpose, Reach, Terms};
use tidewell_wire::row::Row;
use utoipa::ToSchema;

use super::{Ring, Whose};
use crate::api::Shared;
use crate::api::extract::{Input, Name};
use crate::api::tokens::{self, Token, TokenRequest, expiry};
use crate::auth::{Grant, Scope, Secret};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::check_name;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewGroup {
    name: String,
}

#[derive(Serialize, ToSchema)]
pub struct Group {
    name: String,
    id: String,
}

impl Group {
    fn new(name: String, team_id: u64, id: u64) -> Self {
        Self { name, id: format!("{team_id:016x}{id:016x}") }
    }
}

#[derive(Serialize, ToSchema)]
pub struct GroupList {
    groups: Vec<Group>,
}

/// List a team's groups
#[utoipa::path(get, path = "/api/v1/groups", params(Whose), responses((status = 200, body = GroupList)))]
pub async fn list_groups(ring: Ring) -> Json<GroupList> {
    let team_id = ring.team.id;
    Json(GroupList {
        groups: ring.list(|key| (key.kind() == Kind::Group).then(|| Group::new(key.name, team_id, key.id))),
    })
}

/// Create a group
#[utoipa::path(post, path = "/api/v1/groups", params(Whose), request_body = NewGroup, responses((status = 201, body = Group)))]
pub async fn create_group(
    State(gateway): Shared,
    ring: Ring,
    secret: Secret,
    Input(NewGroup { name }): Input<NewGroup>,
) -> Result<(StatusCode, Json<Group>)> {
    let key = gateway.add_key(&ring, &secret, name, Purpose::Group).await?;
    Ok((StatusCode::CREATED, Json(Group::new(key.name, ring.team.id, key.id))))
}

/// Delete a group that has no databases, and revoke its tokens
#[utoipa::path(delete, path = "/api/v1/groups/{name}", params(("name" = String, Path), Whose), responses((status = 204)))]
pub async fn delete_group(State(gateway): Shared, ring: Ring, Name(name): Name) -> Result<StatusCode> {
    gateway.remove_key(&ring, Kind::Group, &name).await
}

/// Make a token for the SQL of every database in a group
#[utoipa::path(post, path = "/api/v1/groups/{name}/tokens", params(("name" = String, Path), Whose),
    request_body = TokenRequest, responses((status = 200, body = Token)))]
pub async fn issue_for_group(
    State(gateway): Shared,
    ring: Ring,
    secret: Secret,
    Name(name): Name,
    Input(TokenRequest { access, expires_in_s }): Input<TokenRequest>,
) -> Result<Json<Token>> {
    let serial = ring.find(Kind::Group, &name)?.serial;
    let access = if access == tokens::Access::ReadOnly { Access::ReadOnly } else { Access::ReadWrite };
    let terms = Terms { access, reach: Reach::Group(name.clone()), expires: expiry(expires_in_s)? };
    let scope = Scope { key: format!("group {name}"), serial, terms, maker: None };
    Token::new(&gateway, &secret, &Grant::within(&ring.team, scope).made_by(&ring.grant)).await.map(Json)
}

/// Revoke a group's tokens, and those of its databases
///
/// It takes four seconds or more. Named tokens aren't revoked.
#[utoipa::path(delete, path = "/api/v1/groups/{name}/tokens", params(("name" = String, Path), Whose), responses((status = 204)))]
pub async fn revoke_for_group(State(gateway): Shared, ring: Ring, Name(name): Name) -> Result<StatusCode> {
    let serial = ring.find(Kind::Group, &name)?.serial;
    let group = Reach::Group(name);
    let is_member = |row: &Row| group.covers(row.own_name(), row.extras.group.as_deref());
    let revocation = async {
        gateway.command(&ring.command(KeyChange::Rotate { serial })).await?;
        gateway.spread_revocations(&ring.grant, &ring.team.name, is_member).await
    };
    gateway.durably(revocation).await.map(|()| StatusCode::NO_CONTENT)
}

impl Gateway {
    /// Puts a new row in the group that its call names, or else in its token's.
    pub(in crate::api) async fn in_group(
        &self,
        grant: &Grant,
        mut row: Row,
        group: Option<String>,
    ) -> Result<Row> {
        row.extras.group =
            group.or_else(|| if let Reach::Group(own) = grant.reach() { Some(own.clone()) } else { None });
        grant.require_reach(&row)?;
        if let Some(group) = &row.extras.group {
            check_name(group)?;
            let team = row
                .team
                .as_ref()
                .ok_or_else(|| Failure::bad_request("a database with no team has no group"))?;
            self.require_group(team, group).await?;
        }
        Ok(row)
    }

    pub(in crate::api) async fn require_group(&self, team: &str, group: &str) -> Result<()> {
        let found = self.keyring(team).await?.1.find(Kind::Group, group).map(drop);
        found.ok_or_else(|| Failure::bad_request(super::absent(Kind::Group, group).message))
    }
}
