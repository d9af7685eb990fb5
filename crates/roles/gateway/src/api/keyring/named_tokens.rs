//! Tokens that a team makes, lists and revokes one by one.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_wire::keyring::{Access, Key, Kind, Previews, Purpose, Reach, Terms};
use tidewell_wire::version::Version;
use utoipa::ToSchema;

use super::{Ring, Whose};
use crate::api::Shared;
use crate::api::extract::{Input, Name, rfc3339};
use crate::api::tokens::{Token, expiry};
use crate::auth::{Grant, Scope, Secret};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::{check_name, is_protocol_version};

/// The catalog counts up to so many names at each creation.
const DATABASES_MAX: u64 = 1000;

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
    /// With a prefix and `manage`: a database outside the prefix, whose present state it may branch, reset to and compare with.
    branch_from: Option<String>,
    /// With a prefix and `manage`: it adds no database while so many have the prefix.
    databases_max: Option<u64>,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    branch_from: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    databases_max: Option<u64>,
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
    let prefix = reach.prefix().map(Into::into);
    let (group, branch_from, databases_max) = match reach {
        Reach::Group(group) => (Some(group), None, None),
        Reach::Previews(previews) => (None, previews.branch_from, previews.databases_max),
        Reach::All | Reach::Prefix(_) | Reach::Database(_) => (None, None, None),
    };
    Some(NamedToken {
        name,
        id: format!("{id:016x}"),
        access,
        group,
        prefix,
        branch_from,
        databases_max,
        created_at: rfc3339(made),
        expires_at: expires.map(rfc3339),
    })
}

async fn for_previews(gateway: &Gateway, previews: Previews) -> Result<Reach> {
    if let Some(parent) = &previews.branch_from {
        check_name(parent)?;
        if parent.starts_with(&previews.prefix) {
            return Err(Failure::bad_request(
                "branch_from must be outside the prefix, or the token could erase it",
            ));
        }
    }
    if previews.databases_max > Some(DATABASES_MAX) {
        Err(Failure::bad_request(format_args!("databases_max must be at most {DATABASES_MAX}")))
    } else if gateway.node.versions().may_use(Version::RELEASE_0_4) {
        Ok(Reach::Previews(previews.into()))
    } else {
        Err(Failure::conflict(
            "CONFLICT",
            "branch_from and databases_max need the upgrade to 0.4.0 to be final",
        ))
    }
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
    Input(NewToken { name, access, group, prefix, branch_from, databases_max, expires_in_s }): Input<
        NewToken,
    >,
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
    let reach = match reach {
        reach if branch_from.is_none() && databases_max.is_none() => reach,
        Reach::Prefix(prefix) if access == Access::Manage => {
            for_previews(&gateway, Previews { prefix, branch_from, databases_max }).await?
        }
        _ => {
            return Err(Failure::bad_request(
                "branch_from and databases_max need a prefix, and the access `manage`",
            ));
        }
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
