//! `GET /db/NAME/v1/shape`: some rows of one table, in Electric's protocol. `journal/decisions/clients/shapes.md` has the
//! invariants, and what each of the clients' habits demands.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::json;
use sha2::{Digest, Sha256};
use tidewell_feed::{Selection, Shape, identifiers};
use tidewell_hrana::code;

use super::{CHANGES_MAX, Call, Outcome, START_AFRESH, answer, start_afresh};
use crate::api::sync::Puller;
use crate::failure::{Failure, Result};

/// Electric's own, which the clients' time-out allows for.
const WAIT: Duration = Duration::from_secs(20);
/// TanStack DB waits 5 s to hear of a write's position, even if the write has changed nothing in the shape.
const WAIT_AFTER_COMMIT: Duration = Duration::from_secs(2);

/// What `electric-offset` carries: a position, `_`, a digit for the flag, and two for each character of the cursor.
struct Offset {
    /// No message has come since the last `up-to-date`, so the next may wait.
    is_settled: bool,
    cursor: String,
}

impl Offset {
    fn parse(text: &str) -> Option<Self> {
        let (flag, digits) = text.split_once('_')?.1.split_at_checked(1)?;
        let character = |pair| Some(char::from(str::from_utf8(pair).ok()?.parse::<u8>().ok()? + b' '));
        let cursor = digits.as_bytes().chunks(2).map(character).collect::<Option<_>>()?;
        Some(Self { is_settled: flag == "1", cursor })
    }

    fn text(&self, position: u64) -> String {
        let digits = self.cursor.bytes().map(|it| it - b' ').flat_map(|it| [it / 10, it % 10]);
        let digits = String::from_iter(digits.map(|it| char::from(b'0' + it)));
        format!("{position}_{}{digits}", u8::from(self.is_settled))
    }
}

struct Request {
    shape: Arc<Shape>,
    /// Each handle of this shape begins with it.
    digest: String,
    /// The handle and the offset, unless it asks for a snapshot.
    from: Option<(String, String)>,
    is_live: bool,
}

impl Request {
    /// It passes over parameters that it doesn't know, which clients add for their proxies and against caches.
    fn parse(uri: &Uri, allowed: Option<Selection>) -> Result<Self> {
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(uri).map_err(Failure::bad_request)?;
        let count = pairs.len();
        let mut given = HashMap::<_, _>::from_iter(pairs);
        if given.len() != count {
            return Err(Failure::bad_request("a parameter is given twice"));
        }
        let is_unserved = |(name, value): &(&String, &String)| match name.as_str() {
            "live_sse" | "experimental_live_sse" => *value != "false",
            "log" => *value != "full",
            "offset" => *value == "now",
            "replica" => !["default", "full"].contains(&value.as_str()),
            name => name.starts_with("subset__"),
        };
        if let Some((name, value)) = given.iter().find(is_unserved) {
            return Err(Failure::bad_request(format_args!(
                "{name}={value} isn't served: a shape is sent whole and by long polls, so leave out liveSse, log and syncMode"
            )));
        }
        let params =
            Vec::from_iter((1..).map_while(|it| given.remove(&format!("params[{it}]")).map(Into::into)));
        let mut take = |name: &str| given.remove(name).filter(|value| !value.is_empty());
        let table = match (take("table").map(|it| table_name(&it)), &allowed) {
            (Some(asked), Some(Selection { table, .. })) if !asked.eq_ignore_ascii_case(table) => {
                return Err(Failure::forbidden(format_args!(
                    "the token is for a shape of the table {table:?}"
                )));
            }
            (_, Some(Selection { table, .. })) => table.clone(),
            (asked, None) => asked.ok_or_else(|| Failure::bad_request("a shape needs a table"))?,
        };
        let columns = take("columns").map(|list| identifiers(&list, ","));
        let shape = Shape {
            allowed: allowed.unwrap_or_default(),
            asked: Selection { table: table.to_ascii_lowercase(), filter: take("where"), params, columns },
            has_whole_rows: take("replica").is_some_and(|it| it == "full"),
        };
        let from = match (take("offset"), take("handle")) {
            (Some(offset), _) if offset == "-1" => None,
            (Some(offset), Some(handle)) => Some((handle, offset)),
            _ => {
                return Err(Failure::bad_request(
                    "give offset=-1, or the offset and the handle of the last answer",
                ));
            }
        };
        let digest = Sha256::digest(json!(shape).to_string());
        let digest = format!("{}-", u64::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes")));
        Ok(Self { shape: shape.into(), digest, from, is_live: take("live").is_some_and(|it| it == "true") })
    }

    /// A client never takes a handle again once it has had to refetch.
    fn new_handle(&self) -> String {
        format!("{}{}", self.digest, rand::random::<u64>())
    }
}

/// Electric's users write a schema before it.
fn table_name(text: &str) -> String {
    match &identifiers(text, ".")[..] {
        [name] => name.clone(),
        [schema, name] if ["public", "main"].contains(&schema.as_str()) => name.clone(),
        _ => text.into(),
    }
}

impl Puller<'_> {
    /// `allowed` is what the token fixes.
    pub(in crate::api::sync) async fn shape(self, uri: &Uri, allowed: Option<Selection>) -> Result<Response> {
        let request = Request::parse(uri, allowed)?;
        self.next_messages(&request).await.or_else(|mut failure| {
            if failure.code == START_AFRESH {
                let handle = request.new_handle();
                let headers = [("electric-handle", &*handle), (header::CACHE_CONTROL.as_str(), "no-store")];
                let body = Json(json!([{"headers": {"control": "must-refetch"}}]));
                return Ok((StatusCode::CONFLICT, headers, body).into_response());
            }
            // A client takes any 409 for that. After a 429 it keeps its rows, and tries again.
            if failure.status == StatusCode::CONFLICT {
                let may_pass = failure.code == code::BLOCKED;
                failure.status =
                    if may_pass { StatusCode::TOO_MANY_REQUESTS } else { StatusCode::BAD_REQUEST };
            }
            Err(failure)
        })
    }

    async fn next_messages(self, request: &Request) -> Result<Response> {
        let (handle, offset) = match &request.from {
            None => (request.new_handle(), None),
            Some((handle, _)) if !handle.starts_with(&request.digest) => {
                return Err(start_afresh("the handle is another shape's"));
            }
            Some((handle, offset)) => {
                (handle.clone(), Some(Offset::parse(offset).ok_or(tidewell_feed::Error::NoSuchPlace)?))
            }
        };
        let may_wait = request.is_live && offset.as_ref().is_some_and(|it| it.is_settled);
        let call = Call {
            tables: Some([request.shape.asked.table.clone()].into()),
            limit: CHANGES_MAX,
            shape: Some(request.shape.clone()),
            needs_schema: !request.is_live,
            wait: if may_wait { WAIT } else { Duration::ZERO },
            wait_after_commit: WAIT_AFTER_COMMIT,
        };
        let Outcome { tip, cursor, mut elements, schema } =
            self.read_on(&call, offset.map(|it| it.cursor)).await?;
        let (position, is_settled) = (cursor.place.position.0, cursor.place.is_at(tip.newest));
        let end = if is_settled {
            // TanStack DB learns from this that a write of its own is in what it has.
            let next = (position + 1).to_string();
            let seen = json!({"control": "snapshot-end", "xmin": next, "xmax": next, "xip_list": []});
            let current = json!({"control": "up-to-date", "global_last_seen_lsn": position.to_string()});
            format!(r#"{{"headers":{seen}}},{{"headers":{current}}}]"#).into()
        } else {
            // The last message loses its comma.
            elements.truncate(elements.len().saturating_sub(1));
            Bytes::from_static(b"]")
        };
        let mut response = answer(&tip, [Bytes::from_static(b"["), elements, end]);
        let headers = [
            ("electric-handle", Some(handle)),
            (
                "electric-offset",
                Some(Offset { is_settled, cursor: cursor.text(self.gateway) }.text(position)),
            ),
            ("electric-schema", schema),
            ("electric-up-to-date", is_settled.then(String::new)),
            // A client that has lately seen the same one takes the answer for a cache's, and withholds its `up-to-date`.
            ("electric-cursor", Some(rand::random::<u64>().to_string())),
        ];
        for (name, value) in headers.into_iter().filter_map(|(name, value)| Some((name, value?))) {
            response.headers_mut().insert(name, HeaderValue::try_from(value).map_err(Failure::bad_request)?);
        }
        Ok(response)
    }
}
