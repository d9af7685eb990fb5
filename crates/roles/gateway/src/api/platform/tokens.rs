//! The tokens of databases and groups, and API tokens, which are named tokens that manage all of a team.

use axum::Json;
use axum::http::{Method, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_hrana::code::AUTH_JWT_INVALID;

use super::{Answer, Call};
use crate::failure::{Failure, Result};

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Authorization {
    FullAccess,
    ReadOnly,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Terms {
    expiration: Option<String>,
    authorization: Option<Authorization>,
}

fn is_blank(value: &Value) -> bool {
    match value {
        Value::Object(fields) => fields.values().all(is_blank),
        Value::Array(items) => items.is_empty(),
        other => other.is_null(),
    }
}

/// From a text such as `2w1d30m`.
fn seconds(expiration: &str) -> Result<i64> {
    let duration = expiration
        .trim()
        .parse()
        .and_then(|span: jiff::Span| span.to_duration(jiff::SpanRelativeTo::days_are_24_hours()));
    let seconds = duration.ok().map(|duration| duration.as_secs()).filter(|seconds| *seconds > 0);
    seconds.ok_or_else(|| Failure::bad_request("expiration must be `never`, or a time such as 2w1d30m"))
}

/// The body of Tidewell's own call.
async fn request(call: &mut Call) -> Result<Value> {
    let Terms { expiration, authorization } = call.query().await?;
    if !is_blank(&call.body()?) {
        return Err(Failure::bad_request(
            "Tidewell can't enforce permissions for tables or for ATTACH: leave them out",
        ));
    }
    let access =
        if matches!(authorization, Some(Authorization::ReadOnly)) { "read_only" } else { "read_write" };
    let life = expiration.filter(|text| text != "never").as_deref().map(seconds).transpose()?;
    Ok(json!({"access": access, "expires_in_s": life}))
}

pub async fn issue_for_database(mut call: Call) -> Answer {
    let request = request(&mut call).await?;
    Ok(Json(json!({"jwt": call.on_database(Method::POST, "/tokens", request).await?["token"]})))
}

pub async fn rotate_for_database(call: Call) -> Answer {
    call.on_database(Method::DELETE, "/tokens", Value::Null).await.map(Json)
}

pub async fn issue_for_group(mut call: Call) -> Answer {
    let request = request(&mut call).await?;
    Ok(Json(
        json!({"jwt": call.on_team(Method::POST, &format!("groups/{}/tokens", call.name), request).await?["token"]}),
    ))
}

pub async fn rotate_for_group(call: Call) -> Answer {
    call.on_team(Method::DELETE, &format!("groups/{}/tokens", call.name), Value::Null).await.map(Json)
}

pub async fn validate(call: Call) -> Answer {
    let gateway = &call.platform.gateway;
    gateway.authority.confirm(&call.grant).await?;
    gateway.check_still(&call.grant).await.map_err(|failure| match failure.status {
        StatusCode::NOT_FOUND => Failure::unauthorized(AUTH_JWT_INVALID, failure.message),
        _ => failure,
    })?;
    Ok(Json(json!({"exp": call.grant.expires().map_or(-1, |time| (time.0 / 1000) as i64)})))
}

pub async fn list_named(call: Call) -> Answer {
    call.own(Method::GET, "tokens", &[], Value::Null).await.map(Json)
}

pub async fn create_named(call: Call) -> Answer {
    if !is_blank(&call.body()?) {
        return Err(Failure::bad_request(
            "this call takes no options: make a scoped token with POST /api/v1/tokens",
        ));
    }
    call.own(Method::POST, "tokens", &[], json!({"name": call.name, "access": "manage"})).await.map(Json)
}

pub async fn revoke_named(call: Call) -> Answer {
    call.own(Method::DELETE, &format!("tokens/{}", call.name), &[], Value::Null).await?;
    Ok(Json(json!({"token": call.name})))
}

#[test]
fn expirations() {
    let read = ["2w1d30m", "90s", "1h", "0s", "-1d", "7", "soon"].map(|text| seconds(text).ok());
    assert_eq!(read, [Some(15 * 86_400 + 1800), Some(90), Some(3600), None, None, None, None]);
}
