//! The audit log. A call is recorded before it runs, so nothing is done without a record, and its status afterwards.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_core::Timestamp;
use tidewell_wire::audit::{AuditEntry, Author, CallKind, ReadAudit};
use tidewell_wire::catalog::Lookup;
use tidewell_wire::keyring::{Access, Reach};
use tidewell_wire::version::Version;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::backup::CALL;
use super::extract::{Caller, Query, Time, json_in, page_length, read_body, rfc3339};
use crate::auth::{Grant, bearer};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::pace;

const TEXT_BYTES_MAX: usize = 256;
const RECORD_PATIENCE: Duration = Duration::from_millis(500);

fn start_of(text: &str) -> String {
    text[..text.floor_char_boundary(TEXT_BYTES_MAX)].to_owned()
}

/// Only the calls that are known to be harmless are routine.
fn kind_of(method: &Method, route: &str, uri: &Uri, json: &Value) -> CallKind {
    let has = |field| !json[field].is_null();
    match (method.as_str(), route) {
        ("DELETE", "databases/{name}") if in_query(uri, "erase").as_deref() != Some("true") => {
            CallKind::Deletion
        }
        ("DELETE", "databases/{name}" | "deleted/{id}") => CallKind::Erasure,
        ("DELETE", "databases/{name}/tokens" | "teams/{name}/tokens" | "groups/{name}/tokens")
        | ("DELETE", "groups/{name}" | "tokens/{name}" | "keys/{name}") => CallKind::Revocation,
        ("POST", "databases/{name}/restore" | "databases/{name}/reset") => CallKind::Restore,
        ("GET" | "HEAD", "databases/{name}/file") | ("POST", "queries") => CallKind::Export,
        ("PATCH", "databases/{name}") if !has("history_ms") && !has("delete_protection") => CallKind::Routine,
        (
            "POST",
            "databases" | "databases/{name}/tokens" | "databases/{name}/suspend" | "deleted/{id}/undelete",
        )
        | ("POST", "databases/{name}/warm")
        | ("POST", "teams" | "teams/{name}/tokens" | "groups" | "groups/{name}/tokens")
        | ("PUT", "databases/{name}/file" | "teams/{name}/quota")
        | ("DELETE", "databases/{name}/running/{id}") => CallKind::Routine,
        _ => CallKind::Other,
    }
}

/// Whether a call has a lasting effect outside the catalog, and so hasn't waited for a backup that would hold its record.
fn outlasts_catalog(entry: &AuditEntry, kind: CallKind) -> bool {
    kind == CallKind::Export
        || entry.method == "POST"
            && matches!(entry.action(), Some("tokens" | "restore" | "accept-loss" | "reinstate"))
}

fn in_query(uri: &Uri, field: &str) -> Option<String> {
    axum::extract::Query::<HashMap<String, String>>::try_from_uri(uri).ok()?.0.remove(field)
}

/// Records each call that changes something, and each export.
pub async fn record(
    State(gateway): Shared,
    route: MatchedPath,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let route = route.as_str().trim_start_matches("/api/v1/");
    let is_file = route == "databases/{name}/file";
    let only_reads = matches!(method, Method::GET | Method::HEAD) && !is_file;
    let grant = match gateway.authority.authenticate(bearer(request.headers())).await? {
        grant if is_file && method != Method::PUT && grant.may_export() => {
            gateway.check_still(&grant).await.map(|()| grant)?
        }
        grant if route == "queries" && grant.may_query_each() => grant,
        grant if grant.access() == Access::Manage => grant,
        // An application signs such tokens for its users, who must not be able to fill its log.
        grant if only_reads || matches!(grant.reach(), Reach::Database(_)) => {
            return Ok(next.run(request).await);
        }
        grant => {
            let response = next.run(request).await;
            gateway.record_attempt(&grant, new_entry(&grant, &method, &uri, ""), response.status()).await?;
            return Ok(response);
        }
    };
    let cost = pace::cost(&method, route);
    if only_reads {
        return gateway.pace.run(&grant, cost, next.run(request)).await;
    }
    let mut body = bytes::Bytes::new();
    if !is_file {
        body = read_body(&gateway, std::mem::take(request.body_mut())).await?;
        *request.body_mut() = Body::from(body.clone());
    }
    let json: Value = serde_json::from_slice(json_in(&body)).unwrap_or_default();
    let kind = kind_of(&method, route, &uri, &json);
    // A private key may have been sent by mistake.
    let shown = match route {
        "keys" => json!({"name": json["name"], "jwks_url": json["jwks_url"]}).to_string(),
        _ => String::from_utf8_lossy(&body).trim().into(),
    };
    let mut entry = new_entry(&grant, &method, &uri, &shown);
    let mut for_source = None;
    if grant == Grant::Admin {
        let named = parameters.ok().and_then(|all| Some(start_of(all.iter().next()?.1)));
        for_source = gateway.attribute(&mut entry, (route, named), &uri, &json).await?;
    }
    // A call on a node may be what brings the catalog back.
    let cost = Some(cost).filter(|_| !route.starts_with("nodes"));
    let entries = [entry].into_iter().chain(for_source).collect();
    gateway.recorded(&grant, entries, kind, cost, next.run(request)).await
}

pub(super) fn new_entry(grant: &Grant, method: &Method, uri: &Uri, body: &str) -> AuditEntry {
    AuditEntry {
        id: (Timestamp::now(), rand::random()),
        by: match (grant.team(), grant.scope()) {
            (None, _) if *grant != Grant::Admin => Author::Database,
            (None, _) => Author::Admin,
            (_, None) => Author::Team,
            (_, Some(scope)) => Author::NamedToken(scope.key.clone()),
        },
        team: grant.owner().map(Into::into),
        database: None,
        method: method.to_string(),
        path: start_of(uri.path_and_query().map_or("", |it| it.as_str())),
        body: start_of(body),
        status: None,
    }
}

impl Gateway {
    /// Runs a call between its record and its status. Without a [cost](pace::cost), it is recorded only afterwards.
    pub(super) async fn recorded(
        self: &Arc<Self>,
        grant: &Grant,
        entries: Vec<AuditEntry>,
        kind: CallKind,
        cost: Option<usize>,
        call: impl Future<Output = Response>,
    ) -> Result<Response> {
        let mut begun = scopeguard::guard(Vec::new(), |entries| {
            // Even if the client has gone, and this with it.
            entries.into_iter().for_each(|entry| record_status(self, entry, kind));
        });
        for entry in entries {
            if let Some(cost) = cost {
                self.pace.run(grant, cost, self.recorder.record(&entry, kind)).await??;
            }
            begun.push(entry);
        }
        let response = CALL.scope(Some((begun.clone(), kind)), call).await;
        begun.iter_mut().for_each(|entry| entry.status = Some(response.status().as_u16()));
        while let Some(entry) =
            begun.last().filter(|it| response.status().is_success() && outlasts_catalog(it, kind))
        {
            Box::pin(self.record_durably(entry.clone(), kind)).await.map_err(|_| match kind {
                CallKind::Restore | CallKind::Other => {
                    Failure::outcome_unknown("the call has taken effect, but its audit entry isn't saved")
                }
                _ => Failure::unavailable("the call's audit entry can't be saved"),
            })?;
            begun.pop();
        }
        // An earlier release's log nodes would let fleeting calls use up the room of new tokens.
        let notes_fleeting = self.node.versions().may_use(Version::RELEASE_0_4);
        // A call on nodes may be what mends the catalog or the notes, and a fleeting one is how an operator sheds load in an
        // outage. So neither fails for its record, or waits long.
        let is_relief = |entry: &AuditEntry| cost.is_none() || notes_fleeting && entry.is_fleeting();
        if let Some(entry) = begun.last().filter(|it| is_relief(it) && response.status().is_success()) {
            match timeout(RECORD_PATIENCE, Box::pin(self.record_durably(entry.clone(), kind))).await {
                Ok(Ok(())) => drop(begun.pop()),
                _ if cost.is_none() => drop(tokio::spawn(self.clone().record_later(entry.clone(), kind))),
                _ => {}
            }
        }
        Ok(response)
    }

    /// For a call that a token which manages nothing has been refused. A team's are recorded one at a time, so a flood of them
    /// doesn't hold up the call that revokes the token.
    async fn record_attempt(&self, grant: &Grant, entry: AuditEntry, status: StatusCode) -> Result<()> {
        let _turn = self.turn(self.pace.attempts.of(grant.tenant()), "forbidden calls").await?;
        if self.check_still(grant).await.is_ok() {
            let entry = AuditEntry { status: Some(status.as_u16()), ..entry };
            self.pace.run(grant, 1, self.recorder.record(&entry, CallKind::Routine)).await??;
        }
        Ok(())
    }

    /// Says whose log the admin's call belongs in. `named` is the name or id in its path. If it branches or copies a
    /// database for another team, this gives the entry for the source's log, which tells nothing of that team.
    async fn attribute(
        &self,
        entry: &mut AuditEntry,
        (route, named): (&str, Option<String>),
        uri: &Uri,
        json: &Value,
    ) -> Result<Option<AuditEntry>> {
        let text = |value: &Value| value.as_str().map(start_of);
        let team_in = |name: Option<String>| tidewell_wire::names::split(&name?).1.map(String::from);
        let catalog = &self.node.catalog;
        match (route, route.split('/').next()) {
            (_, Some("teams")) => entry.team = named.or_else(|| text(&json["name"])),
            (_, Some("deleted")) if let Some(id) = named.as_ref().and_then(|id| id.trim().parse().ok()) => {
                entry.team = catalog.row(id).await?.and_then(|row| row.team);
            }
            // A new database's name may be taken, by a team that the call doesn't concern.
            ("databases/{name}/file", _) if entry.method == "PUT" => {
                entry.team = in_query(uri, "team").map(|team| start_of(&team)).or_else(|| team_in(named));
            }
            ("databases", _) => {
                entry.team = text(&json["team"]).or_else(|| team_in(text(&json["name"])));
                let Some(source) = text(&json["from"]["database"]) else { return Ok(None) };
                let team = catalog.call(&Lookup(source)).await?.and_then(|row| row.team);
                if entry.team.is_none() {
                    entry.team = team;
                } else if team.is_some() && team != entry.team {
                    let (id, body) =
                        ((entry.id.0, rand::random()), json!({"from": json["from"]}).to_string());
                    return Ok(Some(AuditEntry { id, team, body: start_of(&body), ..entry.clone() }));
                }
            }
            (_, Some("groups" | "tokens" | "keys")) => {
                entry.team = in_query(uri, "team").map(|team| start_of(&team))
            }
            (_, Some("migrations" | "queries")) => {
                entry.team = in_query(uri, "team").map(|team| start_of(&team)).or_else(|| text(&json["team"]))
            }
            (_, Some("databases")) => entry.database = named,
            _ => {}
        }
        Ok(None)
    }
}

fn record_status(gateway: &Arc<Gateway>, entry: AuditEntry, kind: CallKind) {
    let recording = gateway.clone();
    gateway.tasks.spawn(async move {
        if let Err(error) = recording.recorder.record(&entry, kind).await {
            tracing::warn!(?entry, %error, "the audit log may lack this call's status");
        }
    });
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// Only calls from this time on.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Time>,
    /// The `next` of the page before.
    after: Option<String>,
    /// 100 by default, and at most 1,000.
    limit: Option<u32>,
    /// For the admin: this team's log, instead of the cluster's.
    team: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct AuditLog {
    calls: Vec<AuditedCall>,
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct AuditedCall {
    #[schema(format = DateTime)]
    time: String,
    /// Whose token it came with: `admin`, `team` or `database`. A deletion at an expiry has `expiry`.
    by: &'static str,
    /// The token's name, if it has one.
    token: Option<String>,
    team: Option<String>,
    method: String,
    path: String,
    /// The first 256 bytes of its JSON.
    body: String,
    /// Null while it runs, and if its client or its gateway went away first.
    status: Option<u16>,
}

/// List management calls that changed or exported something, oldest first
#[utoipa::path(get, path = "/api/v1/audit", params(AuditQuery), responses((status = 200, body = AuditLog)))]
pub async fn list_calls(
    State(gateway): Shared,
    Caller(grant): Caller,
    Query(AuditQuery { from, after, limit, team }): Query<AuditQuery>,
) -> Result<Json<AuditLog>> {
    let parse = |it: String| {
        it.split_once('.').and_then(|(time, n)| Some((Timestamp(time.parse().ok()?), n.parse().ok()?)))
    };
    let after =
        after.map(|it| parse(it).ok_or_else(|| Failure::bad_request("after must be a page's `next`")));
    let from = from.map(|Time(from)| (Timestamp(from.0.saturating_sub(1)), u32::MAX));
    let (after, length) = (after.transpose()?.max(from).unwrap_or_default(), page_length(limit)?);
    let read = ReadAudit { team: grant.acting_for(team)?, after, limit: length + 1 };
    let (mut found, _) = gateway.read_many(&grant, &read).await?;
    let has_more = found.drain(found.len().min(length as usize)..).count() > 0;
    let next = found.last().filter(|_| has_more).map(|last| format!("{}.{}", last.id.0.0, last.id.1));
    let describe = |AuditEntry { id, by, team, method, path, body, status, .. }| AuditedCall {
        time: rfc3339(id.0),
        by: match by {
            Author::Admin => "admin",
            Author::Database => "database",
            Author::Expiry => "expiry",
            Author::Team | Author::NamedToken(_) => "team",
        },
        token: if let Author::NamedToken(name) = by { Some(name) } else { None },
        team,
        method,
        path,
        body,
        status,
    };
    Ok(Json(AuditLog { calls: found.into_iter().map(describe).collect(), next }))
}

#[test]
fn only_harmless_calls_are_routine() {
    for (method, route, query, body, kind) in [
        (Method::POST, "databases/{name}/tokens", "/", json!({}), CallKind::Routine),
        (Method::DELETE, "databases/{name}/tokens", "/", json!({}), CallKind::Revocation),
        (Method::DELETE, "databases/{name}", "/?erase=false", json!({}), CallKind::Deletion),
        (Method::DELETE, "databases/{name}", "/?%65rase=true", json!({}), CallKind::Erasure),
        (Method::PATCH, "databases/{name}", "/", json!({"idle_timeout_ms": 1}), CallKind::Routine),
        (Method::PATCH, "databases/{name}", "/", json!({"history_ms": 0}), CallKind::Other),
        (Method::POST, "nodes/{name}/retire", "/", Value::Null, CallKind::Other),
    ] {
        assert_eq!(kind_of(&method, route, &Uri::from_static(query), &body), kind, "{method} {route}");
    }
}
