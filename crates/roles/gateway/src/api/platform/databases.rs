//! Databases, their configuration and their usage.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::http::{HeaderName, Method, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_wire::names::{Resolve, host_label, join, name_in_label, split};

use super::{Answer, Call, LOCATION, groups, items};
use crate::api::extract::{Time, rfc3339};
use crate::api::usage::{end_of_span, last_moment};
use crate::failure::{Failure, Result};
use crate::names::check_name;
use crate::pace::PAGE_LENGTH_MAX;
use crate::routing::DATABASE_ID;

const DNS_LABEL_BYTES_MAX: usize = 63;

fn name_of(own: &Value) -> &str {
    split(own["name"].as_str().unwrap_or_default()).0
}

/// The first label of a host at which no token of the team's reaches another database. A *twin* is named as this
/// database's usual label, and has had that host since 3674eee or before. `name` is as the caller knows it, so one that
/// ends in its team's is another database's to the admin.
fn label(name: &str, team: &str, has_twin: bool) -> Option<String> {
    let (name, suffix) = split(name);
    let usual = (!has_twin).then(|| host_label(name, team));
    let plain = (suffix.is_none() && name_in_label(name, team).is_none()).then(|| name.to_owned());
    usual.into_iter().chain(plain).find(|it| it.len() <= DNS_LABEL_BYTES_MAX && it.trim_matches('-') == it)
}

/// With no label, only its own tokens can name it.
fn hostname(name: &str, team: &str, domain: &str, has_twin: bool) -> String {
    label(name, team, has_twin).map_or_else(|| domain.into(), |label| format!("{label}.{domain}"))
}

impl Call {
    /// `listed` is a page that has the name. It saves a look-up, unless the twin would come after its end.
    async fn has_twin(&self, name: &str, listed: &[&str]) -> Result<bool> {
        let twin = host_label(name, &self.team);
        match listed.binary_search(&&*twin) {
            Err(place) if place == listed.len() => {
                let lookup = Resolve(join(&twin, Some(&self.team)));
                Ok(self.platform.gateway.node.catalog.call(&lookup).await?.is_some())
            }
            found => Ok(found.is_ok()),
        }
    }

    async fn show(&self) -> Result<Value> {
        let own = self.on_database(Method::GET, "", Value::Null).await?;
        Ok(self.describe(&own, self.has_twin(&self.name, &[]).await?))
    }

    /// From one of Tidewell's own answers.
    fn describe(&self, own: &Value, has_twin: bool) -> Value {
        let name = own["name"].as_str().unwrap_or_default();
        json!({
            "Name": name_of(own),
            "DbId": own["id"],
            "Hostname": hostname(name, &self.team, &self.platform.gateway.options.domain, has_twin),
            "group": own["group"],
            "regions": [LOCATION],
            "primaryRegion": LOCATION,
            "type": "logical",
            "version": env!("CARGO_PKG_VERSION"),
            "block_reads": own["block_reads"],
            "block_writes": own["block_writes"],
            "delete_protection": own["delete_protection"],
            // On Turso both mean that it needs a call before it answers.
            "sleeping": false,
            "archived": false,
            "allow_attach": false,
            "is_schema": false,
        })
    }

    /// The databases, and the cursor of the next page.
    async fn page(&self, group: &str, after: &str, limit: u32) -> Result<(Vec<Value>, Option<String>)> {
        let query =
            [("team", &*self.team), ("group", group), ("after", after), ("limit", &limit.to_string())];
        let own = self.own(Method::GET, "databases", &query, Value::Null).await?;
        let names = Vec::from_iter(items(&own["databases"]).map(name_of));
        let mut described = Vec::new();
        for database in items(&own["databases"]) {
            described.push(self.describe(database, self.has_twin(name_of(database), &names).await?));
        }
        Ok((described, own["next"].as_str().map(Into::into)))
    }

    async fn primary(&self) -> Result<Value> {
        let database = self.show().await?;
        Ok(
            json!({"uuid": database["DbId"], "name": LOCATION, "type": "primary", "region": LOCATION, "hostname": database["Hostname"]}),
        )
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Listing {
    group: String,
    cursor: String,
    limit: Option<u32>,
}

/// Without a `limit` the list is whole. It is sent a page at a time, and a failure breaks it off before its end.
pub async fn list(mut call: Call) -> Result<Response> {
    let Listing { group, cursor, limit } = call.query().await?;
    let (first, next) = call.page(&group, &cursor, limit.unwrap_or(PAGE_LENGTH_MAX)).await?;
    if limit.is_some() || next.is_none() {
        return Ok(Json(json!({"databases": first, "pagination": {"next": next}})).into_response());
    }
    let after_commas =
        |page: &[Value]| page.iter().flat_map(|it| [",".into(), it.to_string()]).collect::<String>();
    let start = format!(r#"{{"databases":[{}"#, &after_commas(&first)[1..]);
    let rest = stream::try_unfold((Arc::new((call, group)), next), move |(asked, after)| async move {
        let Some(after) = after else { return Ok::<_, Failure>(None) };
        let (page, next) = asked.0.page(&asked.1, &after, PAGE_LENGTH_MAX).await?;
        Ok(Some((after_commas(&page), (asked, next))))
    });
    let parts = stream::iter([Ok(start)]).chain(rest).chain(stream::iter([Ok("]}".into())]));
    let body = Body::from_stream(parts.map_err(|failure| std::io::Error::other(failure.message)));
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// A number of bytes, or a text such as `256mb`. Zero or an empty text means no limit.
fn size_limit(given: &Value) -> Result<Option<u64>> {
    let bytes = match given.as_str().map(str::trim) {
        Some("") => Some(0),
        Some(text) => text.parse().ok().map(|size: bytesize::ByteSize| size.0),
        None => given.as_u64(),
    };
    let bytes = bytes
        .ok_or_else(|| Failure::bad_request("size_limit must be a number of bytes, or like 256mb or 1gb"))?;
    Ok(Some(bytes).filter(|bytes| *bytes > 0))
}

fn refuse_if(is_asked: Option<bool>, option: &str) -> Result<()> {
    match is_asked {
        Some(true) => Err(Failure::bad_request(format_args!("Tidewell has no `{option}`: leave it out"))),
        _ => Ok(()),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewDatabase {
    name: String,
    group: Option<String>,
    group_id: Option<String>,
    seed: Option<Seed>,
    size_limit: Option<Value>,
    is_schema: Option<bool>,
    use_tursodb: Option<bool>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Seed {
    Database {
        #[serde(alias = "value")]
        name: String,
        timestamp: Option<String>,
    },
    DatabaseUpload {},
    Dump {
        #[serde(rename = "url")]
        _url: Option<String>,
    },
}

pub async fn create(call: Call) -> Answer {
    let new: NewDatabase = call.body()?;
    refuse_if(new.is_schema, "is_schema").and(refuse_if(new.use_tursodb, "use_tursodb"))?;
    check_name(&new.name)?;
    if label(&new.name, &call.team, false).is_none() {
        return Err(Failure::bad_request(format_args!(
            "`{}` can't start a host name: that takes at most {DNS_LABEL_BYTES_MAX} characters, with no hyphen first or last",
            host_label(&new.name, &call.team)
        )));
    }
    let mut own = json!({"name": new.name, "team": call.team});
    match (new.group, new.group_id) {
        (Some(_), Some(_)) => return Err(Failure::bad_request("give a group or a group_id, not both")),
        (Some(group), _) => own["group"] = group.into(),
        (_, Some(id)) => own["group"] = groups::find(&call, "id", &id).await?["name"].take(),
        (None, None) => {}
    }
    if let Some(limit) = new.size_limit {
        own["size_limit_bytes"] = size_limit(&limit)?.into();
    }
    match new.seed {
        Some(Seed::Database { name, timestamp }) => {
            check_name(&name)?;
            own["from"] = json!({"database": join(&name, Some(&call.team)), "timestamp": timestamp});
        }
        Some(Seed::DatabaseUpload {}) => own["awaits_upload"] = true.into(),
        Some(Seed::Dump { .. }) => {
            return Err(Failure::bad_request(
                "Tidewell fetches no dump: download it, and run `tidewell db import`",
            ));
        }
        None => {}
    }
    let created = call.own(Method::POST, "databases", &[], own).await?;
    // The catalog refuses a name that would have a twin.
    Ok(Json(json!({"database": call.describe(&created, false)})))
}

pub async fn show(call: Call) -> Answer {
    Ok(Json(json!({"database": call.show().await?})))
}

pub async fn delete(call: Call) -> Answer {
    call.on_database(Method::DELETE, "", Value::Null).await?;
    Ok(Json(json!({"database": call.name})))
}

pub async fn instances(call: Call) -> Answer {
    Ok(Json(json!({"instances": [call.primary().await?]})))
}

pub async fn instance(Path((_, _, name)): Path<(String, String, String)>, call: Call) -> Answer {
    let primary = Some(call.primary().await?).filter(|_| name == LOCATION);
    let absent = || Failure::not_found(format_args!("a database's only instance is `{LOCATION}`"));
    Ok(Json(json!({"instance": primary.ok_or_else(absent)?})))
}

fn describe_configuration(own: &Value) -> Json<Value> {
    Json(json!({
        "size_limit": own["size_limit_bytes"].as_u64().unwrap_or(0).to_string(),
        "block_reads": own["block_reads"],
        "block_writes": own["block_writes"],
        "delete_protection": own["delete_protection"],
        "allow_attach": false,
    }))
}

pub async fn configuration(call: Call) -> Answer {
    Ok(describe_configuration(&call.on_database(Method::GET, "", Value::Null).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Configuration {
    size_limit: Option<Value>,
    block_reads: Option<bool>,
    block_writes: Option<bool>,
    delete_protection: Option<bool>,
    allow_attach: Option<bool>,
    allowed_ips: Option<Vec<String>>,
}

pub async fn configure(call: Call) -> Answer {
    let new: Configuration = call.body()?;
    refuse_if(new.allow_attach, "allow_attach")
        .and(refuse_if(new.allowed_ips.map(|it| !it.is_empty()), "allowed_ips"))?;
    let mut own = json!({"block_reads": new.block_reads, "block_writes": new.block_writes, "delete_protection": new.delete_protection});
    if let Some(limit) = new.size_limit {
        own["size_limit_bytes"] = size_limit(&limit)?.into();
    }
    Ok(describe_configuration(&call.on_database(Method::PATCH, "", own).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Span {
    from: Option<Time>,
    to: Option<Time>,
}

/// By default, from the start of the month in UTC.
pub async fn usage(mut call: Call) -> Answer {
    let Span { from, to } = call.query().await?;
    let id = call.on_database(Method::GET, "", Value::Null).await?["id"].take();
    // So that all the figures are of that one.
    call.head.headers.insert(
        HeaderName::try_from(DATABASE_ID).expect("it is a valid name"),
        id.as_str().unwrap_or_default().parse().map_err(Failure::bad_request)?,
    );
    // This has its computes report, so that the present hour is whole.
    call.on_database(Method::GET, "/usage", Value::Null).await?;
    let end = end_of_span(to);
    let (to, last) = (rfc3339(end), rfc3339(last_moment(end)));
    let from =
        from.map_or_else(|| format!("{}-01T00:00:00Z", &last[.."YYYY-MM".len()]), |time| rfc3339(time.0));
    let query = [("database", &*call.database()), ("from", &from), ("to", &to)];
    let own = call.own(Method::GET, "usage", &query, Value::Null).await?;
    let each = |field: &'static str| items(&own["hours"]).filter_map(move |hour| hour[field].as_u64());
    let total = json!({
        "rows_read": each("rows_read").sum::<u64>(),
        "rows_written": each("rows_written").sum::<u64>(),
        "storage_bytes": each("stored_bytes").last().unwrap_or(0),
    });
    Ok(Json(
        json!({"database": {"uuid": id, "instances": [{"uuid": id, "usage": total}], "total": total, "usage": total}}),
    ))
}

#[test]
fn a_hostname_reaches_no_other_database() {
    use tidewell_wire::keyring::{Access, Reach, Terms};

    use crate::auth::{Grant, Scope};

    let terms = Terms { access: Access::ReadWrite, reach: Reach::All, expires: None };
    let names = ["bank", "shop", "shop-red", "shop-red-red"];
    for scope in [None, Some(Scope { key: "app".into(), serial: 1, terms, maker: None }.into())] {
        let grant = Grant::Team { name: "red".into(), id: 1, epoch: 0, mark: 0, scope };
        let reached = names.map(|name| {
            let host = hostname(name, "red", "localhost", names.contains(&&*host_label(name, "red")));
            let asked = grant.full_name_of_host(host.strip_suffix(".localhost")?).unwrap();
            let find = |wanted| names.into_iter().find(|name| *name == wanted);
            find(split(&asked).0).or_else(|| find(asked.strip_suffix("-red@red")?))
        });
        assert_eq!(reached, [Some("bank"), Some("shop"), None, Some("shop-red-red")]);
    }
}
