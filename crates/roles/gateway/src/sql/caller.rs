//! Keeps a client's lost request from splitting its transaction, where the client itself doesn't.
//!
//! After a network error or a time-out, `@tursodatabase/serverless` forgets its baton, and its next statement would
//! commit alone. It does keep the `base_url` that it was last given. So inside a transaction it is given one with a
//! mark, and a request that has the mark and no baton is known for what it is.
//!
//! The Rust and Python clients keep their baton instead, so if their `ROLLBACK` is lost too, their next try joins the
//! first. They never close a connection after a pipeline, so the loss of one that comes straight from them ends the
//! transaction. A proxy's connections come and go, and say nothing.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_hrana::{Standing, to_json};
use tidewell_wire::compute::Endpoint;

use super::address::Address;
use super::forward::Answer;
use super::stranded::leading_baton;
use crate::gateway::Gateway;
use crate::routing::Destination;
use crate::server::Place;

/// The segment of a path that says that its client believes itself to be in a transaction.
pub const MARK: &str = "in-transaction";
const PROXY_HEADERS: [&str; 6] =
    ["via", "forwarded", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];
const NO_BASE_URL: &[u8] = br#""base_url":null"#;
/// A client that drops a cursor closes its connection, unless the whole answer came in one packet.
const PACKET_BYTES: usize = 1000;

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
    /// `first` names the first header. A proxy that rewrites a request puts `Host` there, and the Rust client doesn't.
    pub fn of<'a>(header: impl Fn(&'static str) -> Option<&'a [u8]>, first: &str) -> Self {
        let is_proxied = PROXY_HEADERS.into_iter().any(|name| header(name).is_some());
        let connection = header("connection");
        if header("x-libsql-client-version").is_some() {
            let is_direct = !is_proxied && connection.is_none() && !first.eq_ignore_ascii_case("host");
            return Self::KeepsBaton { is_direct };
        }
        let host = header("host").filter(|_| !is_proxied).map(|host| String::from_utf8_lossy(host).into());
        // `fetch` sends this, and no proxy passes it on.
        Self::Other { host, is_direct: connection == Some(b"keep-alive") }
    }

    /// The gateway's URL as the client knows it. A wrong one would send its token elsewhere, so it is never guessed.
    pub fn root(&self, gateway: &Gateway) -> Option<String> {
        let Self::Other { host, is_direct } = self else { return None };
        let (has_tls, own) = (gateway.options.tls_cert.is_some(), gateway.node.args.listen);
        let seen = host.as_deref().filter(|host| {
            let (name, port) = host.rsplit_once(':').unwrap_or((host, ""));
            let address = name.trim_matches(['[', ']']).parse::<IpAddr>();
            let is_local = name == "localhost" || address.is_ok_and(|address| address.is_loopback());
            match is_direct {
                // Otherwise something in between may end TLS.
                true => has_tls || is_local,
                // A proxy on this machine, which has kept the client's `Host` where it might have put ours.
                false => {
                    !has_tls
                        && is_local
                        && own.ip().is_loopback()
                        && port.parse().is_ok_and(|port: u16| port != own.port())
                }
            }
        });
        let seen = seen.map(|host| format!("{}://{host}", if has_tls { "https" } else { "http" }));
        match is_direct {
            true => seen.or_else(|| gateway.options.public_url.clone()),
            false => gateway.options.public_url.clone().or(seen),
        }
    }
}

/// Gives the client a new `base_url`, if it has just begun or ended a transaction.
pub fn direct(gateway: &Gateway, address: &Address, (root, name): (&str, &str), answer: &mut Answer) {
    let start = answer.start().unwrap_or_default();
    let standing = leading_baton(gateway, &start).map(|baton| baton.standing).unwrap_or_default();
    let is_marked = standing.in_transaction() || standing == Standing::Orphaned;
    if is_marked == address.manner.is_marked {
        return;
    }
    let Some(at) = start.windows(NO_BASE_URL.len()).position(|window| window == NO_BASE_URL) else { return };
    let segments = [Some("db"), Some(name), address.replica.then_some("replica"), is_marked.then_some(MARK)];
    let url = segments.into_iter().flatten().fold(format!("{root}/"), |url, segment| url + segment + "/");
    let (key, rest) = (&start[..at + NO_BASE_URL.len() - "null".len()], &start[at + NO_BASE_URL.len()..]);
    answer.replace_start(Bytes::from([key, &to_json(&url), rest].concat()));
}

/// Has the answer's transaction rolled back if the connection ends before it brings another request.
pub fn watch(gateway: &Arc<Gateway>, place: &Place, to: Destination, endpoint: Endpoint, answer: &Answer) {
    let start = answer.start().filter(|start| endpoint == Endpoint::Pipeline || start.len() <= PACKET_BYTES);
    let baton = start.and_then(|start| leading_baton(gateway, &start));
    place.at_end(baton.and_then(|baton| gateway.closer(to, baton)));
}
