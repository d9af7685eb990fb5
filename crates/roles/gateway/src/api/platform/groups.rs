//! Groups.

use axum::Json;
use axum::http::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, LOCATION, items};
use crate::failure::{Failure, Result};

fn describe(own: &Value) -> Value {
    json!({
        "name": own["name"],
        "uuid": own["id"],
        "primary": LOCATION,
        "locations": [LOCATION],
        "version": env!("CARGO_PKG_VERSION"),
        "archived": false,
    })
}

/// By its `name` or its `id`.
pub async fn find(call: &Call, field: &str, value: &str) -> Result<Value> {
    let own = call.on_team(Method::GET, "groups", Value::Null).await?;
    let group = items(&own["groups"]).find(|group| group[field] == value).map(describe);
    group.ok_or_else(|| Failure::not_found(format_args!("there is no group with the {field} `{value}`")))
}

pub async fn list(call: Call) -> Answer {
    let own = call.on_team(Method::GET, "groups", Value::Null).await?;
    Ok(Json(json!({"groups": Vec::from_iter(items(&own["groups"]).map(describe))})))
}

pub async fn show(call: Call) -> Answer {
    Ok(Json(json!({"group": find(&call, "name", &call.name).await?})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewGroup {
    name: String,
    location: Option<String>,
}

pub async fn create(call: Call) -> Answer {
    let NewGroup { name, location } = call.body()?;
    // Whoever names a region may be bound to keep data there.
    if location.is_some_and(|location| ![LOCATION, "default", ""].contains(&&*location)) {
        return Err(Failure::bad_request(format_args!("the cluster's only location is `{LOCATION}`")));
    }
    Ok(Json(json!({"group": describe(&call.on_team(Method::POST, "groups", json!({"name": name})).await?)})))
}

pub async fn delete(call: Call) -> Answer {
    let group = match find(&call, "name", &call.name).await {
        Err(failure) if failure.status != 404 => return Err(failure),
        found => found,
    };
    call.on_team(Method::DELETE, &format!("groups/{}", call.name), Value::Null).await?;
    Ok(Json(json!({"group": group?})))
}
