//! What a request's path and headers say about its database and its endpoint.

use std::sync::OnceLock;

use axum::http::request::Parts;
use axum::http::{Method, Request, header};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD_INDIFFERENT;
use tidewell_hrana::{Dialect, Manner};
use tidewell_wire::compute;
use tidewell_wire::keyring::Reach;
use tidewell_wire::names::{join, name_in_label, split};

use super::caller::Caller;
use super::copies;
use super::mark;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::names::{is_protocol_version, parse_name};
use crate::routing::{DATABASE_ID, Destination, Meant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Pipeline,
    Cursor,
    ProtobufPipeline,
    ProtobufCursor,
    V1Execute,
    V1Batch,
    Dump,
    Sync(copies::Endpoint),
    Health,
    Version,
    /// Asks whether a version is spoken.
    Probe,
    /// The database's own URL, where WebSockets start, and which takes a `POST` of statements.
    Base,
    /// The client dropped the name, because its URL had no final slash.
    MissingSlash,
    Unknown,
}

impl Endpoint {
    /// Whether it would reach a database without heeding a URL's parameters, which may name another, as `db_name` does.
    pub fn ignores(self, query: &str) -> bool {
        match self {
            Self::Health | Self::Version | Self::Probe | Self::MissingSlash | Self::Unknown => false,
            _ if self.is_feed() => false,
            // A dump always keeps rowids.
            Self::Dump if matches!(query, "preserve_row_ids=true" | "preserve_row_ids=false") => false,
            _ => !query.is_empty(),
        }
    }

    /// Whether it gives changed rows.
    pub fn is_feed(self) -> bool {
        matches!(self, Self::Sync(copies::Endpoint::Changes | copies::Endpoint::Shape))
    }

    /// What a compute calls it, if computes speak it.
    pub fn forwarded(self) -> Option<compute::Endpoint> {
        match self {
            Self::Pipeline => Some(compute::Endpoint::Pipeline),
            Self::Cursor => Some(compute::Endpoint::Cursor),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// The name in the path.
    pub name: Option<String>,
    /// Those that headers give beside it, which must mean the same database.
    other_names: Vec<String>,
    /// Its `x-namespace-bin` isn't base64.
    has_garbled_name: bool,
    /// It came from the host.
    is_host: bool,
    /// What it means to a team's token. A socket stays with the team that it began with.
    full_name: OnceLock<String>,
    pub replica: bool,
    pub endpoint: Endpoint,
    pub manner: Manner,
    /// A [spare](super::spare) baton.
    pub spare: Option<String>,
    pub caller: Caller,
    /// As of when the request began to arrive.
    pub meant: Meant,
    /// Its [`DATABASE_ID`], as it was sent.
    id: Option<Box<[u8]>>,
}

impl Address {
    /// Gives `None` for a request that isn't for SQL.
    pub fn of<B>(request: &Request<B>) -> Option<Self> {
        let mut address = Self::parse(request.uri().path());
        address.meant = request.extensions().get().copied().unwrap_or(address.meant);
        let is_ours = match address.endpoint {
            _ if address.name.is_some() => true,
            Endpoint::Base => {
                request.headers().contains_key(header::UPGRADE) || request.method() == Method::POST
            }
            endpoint => endpoint != Endpoint::Unknown,
        };
        is_ours.then_some(address)
    }

    /// For a call that isn't SQL, but names its database in the same ways.
    pub fn of_head(head: &Parts, domain: &str) -> Self {
        let mut address = Self::parse(head.uri.path());
        address.meant = head.extensions.get().copied().unwrap_or(address.meant);
        address.complete(
            |name| head.headers.get(name).map(|value| value.as_bytes()),
            std::iter::empty(),
            domain,
        );
        address
    }

    /// Skips empty segments, since some clients double the slash after a base URL.
    pub fn parse(path: &str) -> Self {
        let mut segments = path.split('/').filter(|segment| !segment.is_empty()).peekable();
        let name = segments.next_if_eq(&"db").and_then(|_| segments.next());
        let replica = segments.next_if_eq(&"replica").is_some();
        let mark = segments.next_if_map(|segment| mark::parse(segment).ok_or(segment));
        let spare = segments.next_if_map(|segment| segment.strip_prefix(super::spare::PREFIX).ok_or(segment));
        let manner = Manner {
            mark,
            ..Manner::of_version(matches!(segments.peek(), None | Some(&("v1" | "v2" | "dump"))))
        };
        let rest = segments.clone();
        let endpoint = match (segments.next(), segments.next(), segments.next()) {
            _ if name.is_some_and(is_protocol_version) => Endpoint::MissingSlash,
            (Some("v2" | "v3"), Some("pipeline"), None) => Endpoint::Pipeline,
            (Some("v3"), Some("cursor"), None) => Endpoint::Cursor,
            (Some("v3-protobuf"), Some("pipeline"), None) => Endpoint::ProtobufPipeline,
            (Some("v3-protobuf"), Some("cursor"), None) => Endpoint::ProtobufCursor,
            (Some("v1"), Some("execute"), None) => Endpoint::V1Execute,
            (Some("v1"), Some("batch"), None) => Endpoint::V1Batch,
            (Some(version), None, _) if is_protocol_version(version) => Endpoint::Probe,
            (Some("dump"), None, _) => Endpoint::Dump,
            (Some("health"), None, _) => Endpoint::Health,
            (Some("version"), None, _) => Endpoint::Version,
            (None, ..) => Endpoint::Base,
            _ => copies::Endpoint::parse(rest).map_or(Endpoint::Unknown, Endpoint::Sync),
        };
        Self {
            name: name.map(str::to_owned),
            spare: spare.map(str::to_owned),
            other_names: Vec::new(),
            has_garbled_name: false,
            is_host: false,
            full_name: OnceLock::new(),
            replica,
            endpoint,
            manner,
            caller: Caller::default(),
            meant: Meant::now(),
            id: None,
        }
    }

    /// Fills in a name that the path left to a header or the host, the id and the caller. `names`
    /// are the headers' names, in their order.
    pub fn complete<'a, 'b>(
        &mut self,
        header: impl Fn(&'static str) -> Option<&'a [u8]>,
        names: impl Iterator<Item = &'b str>,
        domain: &str,
    ) {
        if self.manner.dialect != Dialect::Blind && self.endpoint.forwarded().is_some() {
            (self.manner.dialect, self.caller) = Caller::of(&header, names);
        }
        self.id = header(DATABASE_ID).map(Box::from);
        let decoded = header("x-namespace-bin").map(|name| STANDARD_NO_PAD_INDIFFERENT.decode(name));
        self.has_garbled_name = matches!(decoded, Some(Err(_)));
        let decoded = decoded.and_then(|name| name.ok());
        let names = header("x-namespace").into_iter().chain(decoded.as_deref());
        self.other_names = names.map(|name| String::from_utf8_lossy(name).into()).collect();
        self.name = self.name.take().or_else(|| self.other_names.pop());
        // A gateway's own name may lie under the domain, so a host gives way to any other name.
        if self.name.is_none() {
            self.is_host = true;
            self.name = header("host").and_then(|host| name_in_host(&String::from_utf8_lossy(host), domain));
        }
    }

    /// The database that the request is for. A database's token fills in a missing name, and opens no other.
    pub fn destination<'a>(&'a self, grant: &'a Grant) -> Result<Destination<'a>> {
        self.destination_as_of(self.meant, grant)
    }

    /// The same for a request that came later, on a socket.
    pub fn destination_as_of<'a>(&'a self, meant: Meant, grant: &'a Grant) -> Result<Destination<'a>> {
        let meant = meant.unless_given(self.id.as_deref())?;
        if self.has_garbled_name {
            return Err(Failure::bad_request("x-namespace-bin must be a database's name in base64"));
        }
        let name = self.database(grant)?;
        // To the admin, a name without its team may be another team's database.
        let is_same = |other: &str| other == name || !matches!(grant, Grant::Admin) && other == split(name).0;
        if let Some(other) = self.other_names.iter().find(|other| !is_same(other)) {
            return Err(Failure::bad_request(format_args!(
                "the request names two databases, `{name}` and {other:?}, so it did not run. Name one, either in \
                 the URL or in the client's settings"
            )));
        }
        Ok(Destination { grant, name, meant, replica: self.replica })
    }

    /// The label of the host that named the database. A `base_url` carries that on in its path, as `LABEL@TEAM`.
    fn label<'a>(&self, asked: &'a str, grant: &Grant) -> Option<&'a str> {
        if self.is_host { Some(asked) } else { asked.strip_suffix(grant.owner()?)?.strip_suffix('@') }
    }

    fn database<'a>(&'a self, grant: &'a Grant) -> Result<&'a str> {
        match (self.name.as_deref(), grant) {
            (None, Grant::Database { name, .. }) => Ok(name),
            (Some(asked), Grant::Database { name: full, .. }) => {
                let (name, team) = split(full);
                let is_its_host = || {
                    self.label(asked, grant).zip(team).is_some_and(|(label, team)| {
                        label == name || name_in_label(label, team) == Some(name)
                    })
                };
                if asked == name || asked == full || is_its_host() {
                    return Ok(full);
                }
                Err(Failure::forbidden(format_args!(
                    "the token is for the database `{name}`, but the request names {asked:?}"
                )))
            }
            (Some(name), Grant::Admin) if !self.is_host => parse_name(name).map(|_| name),
            (Some(_), _) if let Some(full) = self.full_name.get() => Ok(full),
            (Some(asked), _) => {
                let full = self
                    .label(asked, grant)
                    .map_or_else(|| grant.full_name(asked), |label| grant.full_name_of_host(label))?;
                Ok(self.full_name.get_or_init(|| full))
            }
            (None, _) if let Reach::Database(name) = grant.reach() => {
                Ok(self.full_name.get_or_init(|| join(name, grant.team())))
            }
            (None, _) => Err(Failure::bad_request(
                "the request names no database: use a URL that ends in /db/NAME/, or a database's own token. \
                 A host names one only under the gateway's --domain",
            )),
        }
    }
}

fn name_in_host(host: &str, domain: &str) -> Option<String> {
    let host = host.split(':').next()?.trim_end_matches('.');
    let (label, rest) = host.split_once('.')?;
    domain.eq_ignore_ascii_case(rest).then(|| label.to_ascii_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths() {
        for (path, name, replica, endpoint) in [
            ("/db/shop/v2/pipeline", Some("shop"), false, Endpoint::Pipeline),
            ("/db/shop//v3/cursor", Some("shop"), false, Endpoint::Cursor),
            ("/db/shop/replica/v3/pipeline", Some("shop"), true, Endpoint::Pipeline),
            ("/db/replica/v1/batch", Some("replica"), false, Endpoint::V1Batch),
            ("/db/shop", Some("shop"), false, Endpoint::Base),
            ("/db/v2/pipeline", Some("v2"), false, Endpoint::MissingSlash),
            ("/v3-protobuf", None, false, Endpoint::Probe),
            ("/db/shop/v2/cursor", Some("shop"), false, Endpoint::Unknown),
            ("/api/v1/nodes", None, false, Endpoint::Unknown),
        ] {
            let parsed = Address::parse(path);
            assert_eq!((parsed.name.as_deref(), parsed.replica, parsed.endpoint), (name, replica, endpoint));
        }
    }

    #[test]
    fn hosts() {
        for (host, domain, name) in [
            ("Shop.localhost:7070", "localhost", Some("shop")),
            ("api.example.com", "localhost", None),
            ("shop.db.example.com.", "db.example.com", Some("shop")),
            ("db.example.com", "db.example.com", None),
            ("127.0.0.1:7070", "localhost", None),
            ("[::ffff:1.2.3.4]:7070", "localhost", None),
            ("localhost", "localhost", None),
        ] {
            assert_eq!(name_in_host(host, domain).as_deref(), name, "{host}");
        }
    }
}
