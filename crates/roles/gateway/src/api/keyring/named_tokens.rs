//! Tokens that a team makes, lists and revokes one by one.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_wire::keyring::{Access, Key, Kind, Purpose, Reach, Terms};
use utoipa::ToSchema;

use super::{Ring, Whose};
use crate::api::Shared;
use crate::api::extract::{Input, Name, rfc3339};
use crate::api::tokens::{Token, expiry};
use crate::auth::{Grant, Scope, Secret};
use crate::failure::{Failure, Result};
use crate::names::{check_name, is_protocol_version};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    name: String,
    /// `read_only` and `read_write` run only SQL. `manage` also makes management calls.
    #[schema(value_type = String)]
    access: Access,
    /// It opens only this group's databases.
    group: Option<String>,
    /// It opens only the databases whose names start with this.
    prefix: Option<String>,
    /// Without it, the token lasts until it is revoked.
    expires_in_s: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct NamedToken {
    name: String,
    id: String,
    #[schema(value_type = String)]
    access: Access,
    group: Option<String>,
    prefix: Option<String>,
    #[schema(format = DateTime)]
    created_at: String,
    #[schema(format = DateTime)]
    expires_at: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct TokenList {
    tokens: Vec<NamedToken>,
}

#[derive(Serialize, ToSchema)]
pub struct CreatedToken {
    name: String,
    id: String,
    #[serde(flatten)]
    token: Token,
}

fn describe(Key { id, name, made, purpose, .. }: Key) -> Option<NamedToken> {
    let Purpose::Token(Terms { access, reach, expires }) = purpose else { return None };
    let (group, prefix) = match reach {
        Reach::Group(group) => (Some(group), None),
        Reach::Prefix(prefix) => (None, Some(prefix)),
        Reach::All | Reach::Database(_) => (None, None),
    };
    Some(NamedToken {
        name,
        id: format!("{id:016x}"),
        access,
        group,
        prefix,
        created_at: rfc3339(made),
        expires_at: expires.map(rfc3339),
    })
}

/// List a team's named tokens that still work
#[utoipa::path(get, path = "/api/v1/tokens", params(Whose), responses((status = 200, body = TokenList)))]
pub async fn list_tokens(ring: Ring) -> Json<TokenList> {
    Json(TokenList { tokens: ring.list(describe) })
}

/// Make a named token
#[utoipa::path(post, path = "/api/v1/tokens", params(Whose), request_body = NewToken, responses((status = 201, body = CreatedToken)))]
pub async fn create_token(
    State(gateway): Shared,
    ring: Ring,
    secret: Secret,
    Input(NewToken { name, access, group, prefix, expires_in_s }): Input<NewToken>,
) -> Result<(StatusCode, Json<CreatedToken>)> {
    ring.require_unscoped()?;
    let reach = match (group, prefix) {
        (None, None) => Reach::All,
        (Some(group), None) => Reach::Group(ring.find(Kind::Group, &group)?.name.clone()),
        (None, Some(prefix)) if is_protocol_version(&prefix) || check_name(&prefix).is_ok() => {
            Reach::Prefix(prefix)
        }
        (None, Some(_)) => {
            return Err(Failure::bad_request(
                "prefix must be the start of a name: lower-case letters, digits and hyphens",
            ));
        }
        (Some(_), Some(_)) => return Err(Failure::bad_request("give a group or a prefix, not both")),
    };
    let terms = Terms { access, reach, expires: expiry(expires_in_s)? };
    let Key { id, name, serial, .. } =
        gateway.add_key(&ring, &secret, name, Purpose::Token(terms.clone())).await?;
    let grant = Grant::within(&ring.team, Scope { key: name.clone(), serial, terms, maker: None });
    let unsigned = |_| Failure::outcome_unknown("the name is taken, but its token wasn't made: revoke it");
    let token = Token::new(&gateway, &secret, &grant).await.map_err(unsigned)?;
    Ok((StatusCode::CREATED, Json(CreatedToken { name, id: format!("{id:016x}"), token })))
}

/// Revoke a named token
///
/// It takes four seconds or more. The tokens that it has made for databases and groups end with it.
#[utoipa::path(delete, path = "/api/v1/tokens/{name}", params(("name" = String, Path), Whose), responses((status = 204)))]
pub async fn revoke_token(State(gateway): Shared, ring: Ring, Name(name): Name) -> Result<StatusCode> {
    ring.require_unscoped()?;
    gateway.remove_key(&ring, Kind::Token, &name).await
}
