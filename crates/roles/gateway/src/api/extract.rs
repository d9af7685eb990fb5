//! The parts of a management request. Each refuses bad input with the usual error body.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use tidewell_core::Timestamp;
use tidewell_wire::catalog::Lookup;
use tidewell_wire::keyring::Access;
use tidewell_wire::names::join;
use tidewell_wire::row::Row;

use crate::auth::{Grant, Secret, bearer};
use crate::body::{Lingering, Payer};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::parse_name;
pub use crate::pace::PAGE_LENGTH_MAX;
use crate::routing::{DATABASE_ID, Destination, Meant};

const BODY_BYTES_MAX: usize = 64 << 10;
const PAGE_LENGTH: u32 = 100;

/// The admin, or a token that manages all of a team.
pub struct Caller(pub Grant);

/// The same, or a token that manages only a group or a prefix. The call must keep to its reach.
pub struct Manager(pub Grant);

/// A token that [may export](Grant::may_export) what it opens.
pub struct Exporter(pub Grant);

/// The admin, or a token that manages or only reads many of a team's databases. The call must keep to its reach.
pub struct Follower(pub Grant);

/// A token that [may query each](Grant::may_query_each) of the databases that it opens.
pub struct Querier(pub Grant);

pub struct Admin;

/// A valid name from the path.
pub struct Name(pub String);

/// The row that the path names, if the caller may see it.
pub struct Database {
    pub grant: Grant,
    pub row: Row,
}

/// A JSON body, whatever its content type. An empty one counts as `{}`.
pub struct Input<T>(pub T);

/// The query string. A parameter with an empty value counts as absent.
pub struct Query<T>(pub T);

/// An RFC 3339 time.
#[derive(Clone, Copy, Debug)]
pub struct Time(pub Timestamp);

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        let Manager(grant) = Manager::from_request_parts(parts, gateway).await?;
        grant.require_whole_team().map(|()| Self(grant))
    }
}

impl FromRequestParts<Arc<Gateway>> for Manager {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        match gateway.authority.authenticate(bearer(&parts.headers)).await? {
            Grant::Database { .. } => Err(Failure::forbidden("a database's token reaches only its SQL")),
            grant if grant.access() != Access::Manage => {
                Err(Failure::forbidden("the token runs SQL, and manages nothing"))
            }
            grant => gateway.authority.confirm(&grant).await.map(|()| Self(grant)),
        }
    }
}

impl FromRequestParts<Arc<Gateway>> for Exporter {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        match gateway.authority.authenticate(bearer(&parts.headers)).await? {
            grant if grant.may_export() => gateway.authority.confirm(&grant).await.map(|()| Self(grant)),
            _ => Err(Failure::forbidden(
                "an export needs a token that manages, or a read-only one that Tidewell made",
            )),
        }
    }
}

impl FromRequestParts<Arc<Gateway>> for Follower {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        match gateway.authority.authenticate(bearer(&parts.headers)).await? {
            grant if grant.may_export() && !matches!(grant, Grant::Database { .. }) => {
                gateway.authority.confirm(&grant).await.map(|()| Self(grant))
            }
            _ => {
                Err(Failure::forbidden("this call needs a team's token that manages, or one that only reads"))
            }
        }
    }
}

impl FromRequestParts<Arc<Gateway>> for Querier {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        match gateway.authority.authenticate(bearer(&parts.headers)).await? {
            grant if grant.may_query_each() => gateway.authority.confirm(&grant).await.map(|()| Self(grant)),
            _ => Err(Failure::forbidden(
                "this call needs a token that manages, or a read-only one for many databases",
            )),
        }
    }
}

impl FromRequestParts<Arc<Gateway>> for Admin {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        Caller::from_request_parts(parts, gateway).await?.0.require_admin().map(|()| Self)
    }
}

/// The secret that the caller's token rests on, under which a call makes whatever has authority.
impl FromRequestParts<Arc<Gateway>> for Secret {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        Ok(gateway.authority.secrets.open(bearer(&parts.headers))?.1.clone())
    }
}

impl<S: Sync + Send> FromRequestParts<S> for Name {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let Path(name) =
            Path::<String>::from_request_parts(parts, state).await.map_err(Failure::bad_request)?;
        parse_name(&name)?;
        Ok(Self(name))
    }
}

/// It must be taken before anything that can wait, so the server leaves it in the request.
impl<S: Sync + Send> FromRequestParts<S> for Meant {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let on_arrival = parts.extensions.get().copied().unwrap_or_else(Self::now);
        on_arrival.unless_given(parts.headers.get(DATABASE_ID).map(|id| id.as_bytes()))
    }
}

impl FromRequestParts<Arc<Gateway>> for Database {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        let meant = Meant::from_request_parts(parts, gateway).await?;
        let Manager(grant) = Manager::from_request_parts(parts, gateway).await?;
        let Name(name) = Name::from_request_parts(parts, gateway).await?;
        Ok(Self { row: gateway.lookup(&grant, &name, meant).await?, grant })
    }
}

impl Gateway {
    pub(super) async fn lookup(&self, grant: &Grant, name: &str, meant: Meant) -> Result<Row> {
        let name = &grant.full_name(name)?;
        self.routes.row(Destination { grant, name, meant, replica: false }).await
    }

    /// Refuses a plain name by which the admin has `found` another's database, in a call about a team that has one of
    /// that name too.
    pub(super) async fn require_no_namesake(
        &self,
        name: &str,
        found: &Row,
        team: Option<&str>,
    ) -> Result<()> {
        let namesake = join(name, team);
        let is_unclear = parse_name(name)?.1.is_none() && team.is_some() && team != found.team.as_deref();
        if !is_unclear || self.node.catalog.call(&Lookup(namesake.clone())).await?.is_none() {
            return Ok(());
        }
        let other = match found.team {
            Some(_) => format!("`{}`", found.full_name()),
            None => format!("send the id of the one that has no team in {DATABASE_ID}"),
        };
        let message = format_args!("`{name}` could mean two databases: write `{namesake}`, or {other}");
        Err(Failure::conflict("CONFLICT", message))
    }
}

impl<T: DeserializeOwned> FromRequest<Arc<Gateway>> for Input<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Self> {
        let token = bearer(request.headers()).to_owned();
        let body = read_body(gateway, request.into_body()).await?;
        // A body can be held back until long after its head was let in.
        gateway.authority.authenticate(&token).await?;
        // Serde would take a list's items for the fields, in order.
        if json_in(&body).starts_with(b"[") {
            return Err(Failure::bad_request("the JSON body is not valid: it must be an object"));
        }
        serde_json::from_slice(json_in(&body))
            .map(Self)
            .map_err(|error| Failure::bad_request(format_args!("the JSON body is not valid: {error}")))
    }
}

impl<T: DeserializeOwned, S: Sync + Send> FromRequestParts<S> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Self::of(&parts.uri)
    }
}

impl<T: DeserializeOwned> Query<T> {
    pub fn of(uri: &axum::http::Uri) -> Result<Self> {
        let pairs = uri.query().unwrap_or_default().split('&');
        let given: Vec<_> =
            pairs.filter(|pair| pair.split_once('=').is_some_and(|it| !it.1.is_empty())).collect();
        let uri = format!("/?{}", given.join("&")).parse().map_err(Failure::bad_request)?;
        axum::extract::Query::try_from_uri(&uri).map(|query| Self(query.0)).map_err(Failure::bad_request)
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        // An offset's plus sign, typed into a query string, arrives as a space.
        let with_plus =
            || text.rsplit_once(' ').and_then(|(time, offset)| format!("{time}+{offset}").parse().ok());
        let time: jiff::Timestamp = text.trim().parse().ok().or_else(with_plus).ok_or_else(|| {
            serde::de::Error::custom(format!(
                "{text:?} is not an RFC 3339 time, such as 2026-01-31T09:30:00Z"
            ))
        })?;
        Ok(Self(Timestamp(time.as_millisecond().max(0) as u64)))
    }
}

/// An empty body counts as `{}`.
pub(super) fn json_in(body: &[u8]) -> &[u8] {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
    if json.is_empty() { b"{}" } else { json }
}

pub(super) async fn read_body(gateway: &Gateway, body: axum::body::Body) -> Result<bytes::Bytes> {
    gateway.bodies.read(Payer::default(), Lingering::new(body), BODY_BYTES_MAX).await.map_err(|it| it.failure)
}

pub fn rfc3339(time: Timestamp) -> String {
    jiff::Timestamp::from_millisecond(time.0 as i64).unwrap_or(jiff::Timestamp::MAX).to_string()
}

/// A longer page than the limit is cut, and its `next` leads on.
pub fn page_length(limit: Option<u32>) -> Result<u32> {
    match limit {
        Some(0) => Err(Failure::bad_request("limit must be at least 1")),
        limit => Ok(limit.unwrap_or(PAGE_LENGTH).min(PAGE_LENGTH_MAX)),
    }
}

/// Takes one more item than `length`, and gives the name that the next page comes after, if there is one.
pub fn cut_page<T>(items: &mut Vec<T>, length: u32, name: impl Fn(&T) -> &String) -> Option<String> {
    let more = items.len() > length as usize;
    items.truncate(length as usize);
    items.last().filter(|_| more).map(name).cloned()
}

/// How long a call is to hold an answer that has no changes.
pub fn wait_time(wait_ms: Option<u64>) -> Result<std::time::Duration> {
    match wait_ms.unwrap_or(0) {
        ms @ ..=60_000 => Ok(std::time::Duration::from_millis(ms)),
        _ => Err(Failure::bad_request("wait_ms must be at most 60000")),
    }
}
