//! Turso's Platform API. Each of its calls is made as one or two of Tidewell's own, under the caller's token, so those
//! decide who may do what, charge the team, and write the audit log. This module only translates.

mod databases;
mod groups;
mod tokens;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, RawPathParams, Request};
use axum::http::request::Parts;
use axum::http::{Method, header};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewell_wire::names::join;

use super::extract::{Query, json_in, read_body};
use crate::auth::{Grant, bearer};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::check_name;

/// A cluster is one location. Turso's command line speaks plain HTTP to the databases of one that is called so.
const LOCATION: &str = "local";

type Answer = Result<Json<Value>>;

#[derive(Clone)]
struct Platform {
    gateway: Arc<Gateway>,
    own: TowerToHyperService<Router>,
}

/// `own` serves Tidewell's own calls.
pub fn router(gateway: Arc<Gateway>, own: Router) -> Router {
    let in_organization = Router::new()
        .route("/", get(organization))
        .route("/databases", get(databases::list).post(databases::create))
        .route("/databases/{name}", get(databases::show).delete(databases::delete))
        .route("/databases/{name}/configuration", get(databases::configuration).patch(databases::configure))
        .route("/databases/{name}/instances", get(databases::instances))
        .route("/databases/{name}/instances/{instance}", get(databases::instance))
        .route("/databases/{name}/usage", get(databases::usage))
        .route("/databases/{name}/auth/tokens", post(tokens::issue_for_database))
        .route("/databases/{name}/auth/rotate", post(tokens::rotate_for_database))
        .route("/groups", get(groups::list).post(groups::create))
        .route("/groups/{name}", get(groups::show).delete(groups::delete))
        .route("/groups/{name}/auth/tokens", post(tokens::issue_for_group))
        .route("/groups/{name}/auth/rotate", post(tokens::rotate_for_group))
        .route(
            "/{*rest}",
            any(async || Failure::not_found("Tidewell has no such call of Turso's Platform API")),
        );
    Router::new()
        .nest("/v1/organizations/{team}", in_organization)
        .route("/v1/organizations", get(organizations))
        .route("/v2/organizations", get(organizations))
        .route("/v1/locations", get(locations))
        .route("/v1/auth/validate", get(tokens::validate))
        .route("/v1/auth/api-tokens", get(tokens::list_named))
        .route("/v1/auth/api-tokens/validate", get(tokens::validate))
        .route("/v1/auth/api-tokens/{name}", post(tokens::create_named).delete(tokens::revoke_named))
        .route_layer(axum::middleware::from_fn_with_state(gateway.clone(), super::answers::charge))
        .method_not_allowed_fallback(super::no_such_method)
        .with_state(Platform { gateway, own: TowerToHyperService::new(own) })
}

/// One request, whose token is valid.
struct Call {
    platform: Platform,
    head: Parts,
    body: bytes::Bytes,
    grant: Grant,
    /// The valid names in its path. Each is empty if the path has none.
    team: String,
    name: String,
}

impl FromRequest<Platform> for Call {
    type Rejection = Failure;

    async fn from_request(request: Request, platform: &Platform) -> Result<Self> {
        let (mut head, body) = request.into_parts();
        let grant = platform.gateway.authority.authenticate(bearer(&head.headers)).await?;
        let body = read_body(&platform.gateway, body).await?;
        let path = RawPathParams::from_request_parts(&mut head, &()).await.map_err(Failure::bad_request)?;
        let [team, name] = ["team", "name"].map(|wanted| {
            let name = path.iter().find(|(key, _)| *key == wanted).map(|(_, name)| name);
            name.map_or(Ok(String::new()), |name| check_name(name).map(|()| name.into()))
        });
        let (team, name) = (team?, name?);
        grant.acting_for(Some(team.clone()).filter(|team| !team.is_empty()))?;
        Ok(Self { platform: platform.clone(), head, body, grant, team, name })
    }
}

impl Call {
    /// The types that this reads refuse unknown fields, so no option is taken and then not enforced.
    fn body<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(json_in(&self.body)).map_err(|error| {
            Failure::bad_request(format_args!(
                "the body is not valid, or has an option that Tidewell lacks: {error}"
            ))
        })
    }

    async fn query<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(Query::from_request_parts(&mut self.head, &()).await?.0)
    }

    /// Makes one of Tidewell's own calls, by its path under `/api/v1/`. The path holds only valid names.
    async fn own(&self, method: Method, path: &str, query: &[(&str, &str)], body: Value) -> Result<Value> {
        let url = reqwest::Url::parse_with_params(&format!("http://localhost/api/v1/{path}"), query)
            .map_err(Failure::bad_request)?;
        let mut head = self.head.clone();
        (head.method, head.uri) =
            (method, url.as_str().trim_end_matches('?').parse().map_err(Failure::bad_request)?);
        head.headers.remove(header::CONTENT_LENGTH);
        // The others describe this call's route.
        let meant = std::mem::take(&mut head.extensions).remove::<crate::routing::Meant>();
        meant.map(|meant| head.extensions.insert(meant));
        let body = if body.is_null() { Body::empty() } else { body.to_string().into() };
        let Ok(mut response) = self.platform.own.call(Request::from_parts(head, body)).await;
        if let Some(failure) = response.extensions_mut().remove::<Failure>() {
            return Err(failure);
        }
        let answer =
            axum::body::to_bytes(response.into_body(), usize::MAX).await.map_err(Failure::outcome_unknown)?;
        serde_json::from_slice(json_in(&answer)).map_err(Failure::outcome_unknown)
    }

    async fn on_team(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        self.own(method, path, &[("team", &self.team)], body).await
    }

    /// `rest` follows the database's own path.
    async fn on_database(&self, method: Method, rest: &str, body: Value) -> Result<Value> {
        self.own(method, &format!("databases/{}{rest}", self.database()), &[], body).await
    }

    fn database(&self) -> String {
        join(&self.name, Some(&self.team))
    }
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn describe_team(account: &Value) -> Value {
    let mut left = account["monthly_left"].as_object().into_iter().flat_map(|limits| limits.values());
    let (name, blocked) = (&account["name"], account["blocked"] == true || left.any(|left| left == 0));
    json!({"name": name, "slug": name, "type": "team", "overages": false, "blocked_reads": blocked, "blocked_writes": blocked})
}

async fn locations(call: Call) -> Answer {
    tokens::validate(call).await.map(|_| Json(json!({"locations": {LOCATION: "This cluster"}})))
}

async fn organization(call: Call) -> Answer {
    let team = call.own(Method::GET, &format!("teams/{}", call.team), &[], Value::Null).await?;
    Ok(Json(json!({"organization": describe_team(&team)})))
}

/// The admin belongs to none.
async fn organizations(call: Call) -> Answer {
    let account = call.own(Method::GET, "account", &[], Value::Null).await?;
    Ok(Json(
        json!({"organizations": Vec::from_iter(Some(&account).filter(|it| !it["name"].is_null()).map(describe_team))}),
    ))
}
