//! Keeps a client's lost request from splitting its transaction, where the client itself doesn't.
//!
//! After a network error or a time-out, `@tursodatabase/serverless` forgets its baton, and its next statement would
//! commit alone. It does keep the `base_url` that it was last given. So inside a transaction it is given one with a
//! mark, and a request that has the mark and no baton is known for what it is.
//!
//! The Rust and Python clients keep their baton instead, so if their `ROLLBACK` is lost too, their next try joins the
//! first. They never close a connection after a pipeline, so the loss of one that comes straight from them ends the
//! transaction. A proxy's connections come and go, and say nothing.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::Timestamp;
use tidewell_hrana::{Standing, to_json};
use tidewell_wire::baton::Baton;
use tidewell_wire::compute::Endpoint;

use super::address::Address;
use super::forward::Answer;
use super::stranded::{leading_baton, starts_a_stream};
use crate::gateway::Gateway;
use crate::routing::Destination;
use crate::server::Place;

const PROXY_HEADERS: [&str; 6] =
    ["via", "forwarded", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];
const OWN_STREAM: &str = "own-";
const NO_BASE_URL: &[u8] = br#""base_url":null"#;
const REFUSAL: &[u8] = br#""code":"OUTCOME_UNKNOWN""#;

/// A client whose `ROLLBACK` was lost too never sends another, so its writes can't be refused for ever. Statements that
/// it had queued come back to back, and the refusals end at the first gap after the shorter time.
const REFUSAL_MS_MIN: u64 = 5_000;
const REFUSAL_MS_MAX: u64 = 60_000;
const GAP_MS: u64 = 200;

/// A segment of a `base_url`'s path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    stage: Stage,
    /// What the client's baton said, for the stream that it starts if it loses that.
    pub is_for_one_transaction: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// With the stream that holds the transaction, while one does.
    InTransaction(Option<u64>),
    /// With the times of the first refusal and the latest answer since the client lost its baton.
    Orphaned(Timestamp, Timestamp),
    /// Statements may be queued behind its `ROLLBACK`. A compute judges those that still have their baton.
    Dismissed,
}

impl Mark {
    pub fn parse(segment: &str) -> Option<Self> {
        let own = segment.strip_prefix(OWN_STREAM);
        let stage = match own.unwrap_or(segment) {
            "in-transaction" => Stage::InTransaction(None),
            other if let Some(stream) = other.strip_prefix("in-transaction-") => {
                Stage::InTransaction(Some(stream.parse().ok()?))
            }
            "rolled-back" => Stage::Dismissed,
            other => {
                let (first, latest) = other.strip_prefix("orphaned-")?.split_once('-')?;
                Stage::Orphaned(Timestamp(first.parse().ok()?), Timestamp(latest.parse().ok()?))
            }
        };
        Some(Self { stage, is_for_one_transaction: own.is_some() })
    }

    pub fn stream(self) -> Option<u64> {
        if let Stage::InTransaction(stream) = self.stage { stream } else { None }
    }

    /// Whether a request that arrives now is taken to belong to the client's transaction.
    pub fn holds(self, now: Timestamp, body: &[u8]) -> bool {
        match self.stage {
            Stage::InTransaction(_) => true,
            Stage::Dismissed => starts_a_stream(body),
            Stage::Orphaned(first, latest) => {
                let [age, gap] = [first, latest].map(|time| now.0.saturating_sub(time.0));
                age < REFUSAL_MS_MIN || age < REFUSAL_MS_MAX && gap < GAP_MS
            }
        }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_for_one_transaction { OWN_STREAM } else { "" })?;
        match self.stage {
            Stage::InTransaction(None) => f.write_str("in-transaction"),
            Stage::InTransaction(Some(stream)) => write!(f, "in-transaction-{stream}"),
            Stage::Orphaned(first, latest) => write!(f, "orphaned-{}-{}", first.0, latest.0),
            Stage::Dismissed => f.write_str("rolled-back"),
        }
    }
}

/// What a request's headers say about its client.
#[derive(Debug, Default, PartialEq, Eq)]
pub enum Caller {
    /// The Rust client, or one that is built on it.
    KeepsBaton { is_direct: bool },
    Other {
        /// Absent if a proxy has shown itself.
        host: Option<String>,
        is_direct: bool,
    },
    /// It doesn't speak version 3 in JSON.
    #[default]
    Unconcerned,
}

impl Caller {
    /// `first` is the first header's name. A proxy that rewrites a request puts `Host` there, where the Rust client has
    /// another and `fetch` has `host`.
    pub fn of<'a>(header: impl Fn(&'static str) -> Option<&'a [u8]>, first: &str) -> Self {
        let is_proxied = PROXY_HEADERS.into_iter().any(|name| header(name).is_some());
        let connection = header("connection");
        if header("x-libsql-client-version").is_some() {
            let is_direct = !is_proxied && connection.is_none() && !first.eq_ignore_ascii_case("host");
            return Self::KeepsBaton { is_direct };
        }
        let host = header("host").filter(|_| !is_proxied).map(|host| String::from_utf8_lossy(host).into());
        Self::Other { host, is_direct: first == "host" && connection == Some(b"keep-alive") }
    }

    /// The gateway's URL as the client knows it. A wrong one would send its token elsewhere, so `Host` is used only if
    /// nothing can have changed it, its port or its scheme. A client that `has_mark` got its URL from here.
    pub fn root(&self, gateway: &Gateway, has_mark: bool) -> Option<String> {
        let Self::Other { host, is_direct } = self else { return None };
        if gateway.options.public_url.is_some() {
            return gateway.options.public_url.clone();
        }
        let host = host.as_deref().filter(|_| *is_direct || has_mark)?;
        let (name, port) = host.rsplit_once(':').unwrap_or((host, "443"));
        let address = name.trim_matches(['[', ']']).parse::<IpAddr>();
        let is_local = name == "localhost" || address.is_ok_and(|address| address.is_loopback());
        let scheme = if gateway.options.tls_cert.is_some() { "https" } else { is_local.then_some("http")? };
        (port.parse() == Ok(gateway.node.args.listen.port())).then(|| format!("{scheme}://{host}"))
    }
}

/// Gives the client a new `base_url`, if its mark is to change.
pub fn direct(
    gateway: &Gateway,
    address: &Address,
    (root, name): (&str, &str),
    endpoint: Endpoint,
    answer: &mut Answer,
) {
    let start = answer.start().unwrap_or_default();
    let baton = leading_baton(gateway, &start);
    let is_for_one_transaction = baton.as_ref().is_some_and(Baton::is_for_one_transaction);
    let held = baton.as_ref().filter(|baton| baton.held_by.is_some()).map(|baton| baton.stream);
    let standing = baton.map(|baton| baton.standing).unwrap_or_default();
    // A batch's errors follow its rows, and the URL goes out before both.
    let may_hide_refusal = endpoint == Endpoint::Pipeline && answer.has_later_parts();
    let stage = match (standing, address.mark.map(|mark| mark.stage)) {
        (Standing::Orphaned, Some(Stage::Orphaned(first, _))) => {
            Some(Stage::Orphaned(first, Timestamp::now()))
        }
        (Standing::Orphaned, _) if may_hide_refusal || find(&start, REFUSAL).is_some() => {
            Some(Stage::Orphaned(Timestamp::now(), Timestamp::now()))
        }
        // It has only read since, and so has been told nothing.
        (Standing::Orphaned, stage) => {
            stage.and(Some(Stage::InTransaction(address.mark.and_then(Mark::stream))))
        }
        (Standing::Dismissed, _) if is_for_one_transaction => Some(Stage::Dismissed),
        _ => standing.in_transaction().then_some(Stage::InTransaction(held)),
    };
    let mark = stage.map(|stage| Mark { stage, is_for_one_transaction });
    if mark == address.mark {
        return;
    }
    let Some(at) = find(&start, NO_BASE_URL) else { return };
    let mark = mark.map(|mark| mark.to_string());
    let segments = [Some("db"), Some(name), address.replica.then_some("replica"), mark.as_deref()];
    let url = segments.into_iter().flatten().fold(format!("{root}/"), |url, segment| url + segment + "/");
    let (key, rest) = (&start[..at + NO_BASE_URL.len() - "null".len()], &start[at + NO_BASE_URL.len()..]);
    answer.replace_start(Bytes::from([key, &to_json(&url), rest].concat()));
}

fn find(bytes: &[u8], part: &[u8]) -> Option<usize> {
    bytes.windows(part.len()).position(|window| window == part)
}

/// Has the answer's transaction rolled back if the connection ends before it brings another request.
pub fn watch(gateway: &Arc<Gateway>, place: &Place, to: Destination, endpoint: Endpoint, answer: &Answer) {
    // The client may close its connection when it drops a cursor, however small.
    let start = answer.start().filter(|_| endpoint == Endpoint::Pipeline);
    let baton = start.and_then(|start| leading_baton(gateway, &start));
    place.at_end(baton.and_then(|baton| gateway.closer(to, baton)));
}

#[test]
fn an_orphan_is_refused_for_a_while_and_for_longer_if_it_never_pauses() {
    let holds = |age: u64, gap: u64| {
        let stage = Stage::Orphaned(Timestamp(100_000 - age), Timestamp(100_000 - gap));
        let mark = Mark { stage, is_for_one_transaction: true };
        Mark::parse(&mark.to_string()).unwrap().holds(Timestamp(100_000), b"")
    };
    assert!(holds(4_000, 4_000) && holds(59_000, 100));
    assert!(!holds(6_000, 300) && !holds(61_000, 0));
}
