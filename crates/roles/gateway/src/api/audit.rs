//! The audit log. A call is recorded before it runs, so nothing is done without a record, and its status afterwards.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;
use tidewell_wire::audit::{AuditEntry, ReadAudit};
use tidewell_wire::catalog::Command;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Caller, Query, Time, page_length, read_body, rfc3339};
use crate::auth::{Grant, bearer};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

const TEXT_BYTES_MAX: usize = 256;

fn start_of(text: &str) -> String {
    text[..text.floor_char_boundary(TEXT_BYTES_MAX)].to_owned()
}

/// Records each call that changes something, and each export.
pub async fn record(State(gateway): Shared, mut request: Request, next: Next) -> Result<Response> {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let segments: Vec<_> = uri.path().split('/').skip(3).collect();
    let is_file = matches!(segments[..], ["databases", _, "file"]);
    if method == Method::GET && !is_file {
        return Ok(next.run(request).await);
    }
    let grant = match gateway.authority.authenticate(bearer(request.headers())).await? {
        Grant::Database { .. } => return Ok(next.run(request).await),
        grant => grant,
    };
    let mut body = bytes::Bytes::new();
    if !is_file {
        body = read_body(&gateway, std::mem::take(request.body_mut())).await?;
        *request.body_mut() = Body::from(body.clone());
    }
    let named = || Some(start_of(serde_json::from_slice::<serde_json::Value>(&body).ok()?["name"].as_str()?));
    let subject = |kind| {
        segments
            .first()
            .filter(|first| **first == kind)
            .and(segments.get(1).map(|it| start_of(it)).or_else(named))
    };
    let mut entry = AuditEntry {
        id: (Timestamp::now(), rand::random()),
        by_admin: grant == Grant::Admin,
        team: grant.team().map(Into::into).or_else(|| subject("teams")),
        database: subject("databases"),
        method: method.to_string(),
        path: start_of(uri.path_and_query().map_or("", |it| it.as_str())),
        body: start_of(String::from_utf8_lossy(&body).trim()),
        status: None,
    };
    // A call on a node may be what brings the catalog back.
    if segments.first() != Some(&"nodes") {
        gateway.node.catalog.call(&Command::Audit(Box::new(entry.clone()))).await?;
    }
    let response = next.run(request).await;
    entry.status = Some(response.status().as_u16());
    record_status(&gateway, entry);
    Ok(response)
}

fn record_status(gateway: &Arc<Gateway>, entry: AuditEntry) {
    let catalog = gateway.node.catalog.clone();
    gateway.tasks.spawn(async move {
        if let Err(error) = catalog.call(&Command::Audit(Box::new(entry.clone()))).await {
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
    /// Whose token it came with: `admin` or `team`.
    by: &'static str,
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
    let mut found = gateway.node.catalog.call(&read).await?;
    let has_more = found.drain(found.len().min(length as usize)..).count() > 0;
    let next = found.last().filter(|_| has_more).map(|last| format!("{}.{}", last.id.0.0, last.id.1));
    let describe = |AuditEntry { id, by_admin, team, method, path, body, status, .. }| AuditedCall {
        time: rfc3339(id.0),
        by: if by_admin { "admin" } else { "team" },
        team,
        method,
        path,
        body,
        status,
    };
    Ok(Json(AuditLog { calls: found.into_iter().map(describe).collect(), next }))
}
