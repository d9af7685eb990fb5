//! What a request's headers say about its client, and about the URL by which that client reaches this gateway.
//!
//! A serverless driver follows any `base_url`, with its token. So it is sent only to an address that it has just used,
//! or to `--public-url` if a proxy has hidden which address that was.
//!
//! The Rust and Python `libsql` clients keep their baton, so if their `ROLLBACK` is lost, their next try joins the
//! first. They never close a connection after a pipeline, so the loss of one that comes straight from them ends the
//! transaction. A proxy's connections come and go, and say nothing.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::Uri;
use axum::http::uri::Authority;
use tidewell_hrana::{Dialect, NoUrl};
use tidewell_wire::compute::Endpoint;

use super::forward::Answer;
use super::stranded::leading_baton;
use crate::gateway::Gateway;
use crate::places::Place;
use crate::routing::Destination;

const PROXY_HEADERS: [&str; 6] =
    ["via", "forwarded", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto", "x-real-ip"];
/// The headers whose order tells who wrote a request.
const ORDERED_HEADERS: [&str; 6] =
    ["host", "content-length", "content-type", "connection", "accept-encoding", "user-agent"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    /// The host that the client asked for, as far as the request tells.
    host: Option<Authority>,
    /// A proxy has passed that on as `X-Forwarded-Host`.
    is_forwarded: bool,
    /// The headers are as a client writes them, so at most a TCP proxy lies between.
    pub is_direct: bool,
    /// So is `Connection`, which an HTTP proxy drops or replaces. Deno and Go send none.
    pub is_surely_direct: bool,
    /// The `fetch` of Node, Bun, Deno, a Cloudflare Worker or a browser sent it.
    pub is_fetch: bool,
    /// It comes straight from a client that keeps its connection for as long as its transaction.
    pub owns_connection: bool,
    /// It is Python's `libsql` or `libsql-experimental`, and not one of their replicas.
    pub is_python_libsql: bool,
}

/// What a gateway knows of its own addresses.
#[derive(Clone, Copy)]
pub struct Whereabouts<'a> {
    port: u16,
    has_tls: bool,
    public_url: Option<&'a str>,
    domain: Option<&'a str>,
}

impl Gateway {
    pub(super) fn whereabouts(&self) -> Whereabouts<'_> {
        Whereabouts {
            port: self.node.args.listen.port(),
            has_tls: self.options.tls_cert.is_some(),
            public_url: self.options.public_url.as_deref(),
            // A client of `localhost` may be unable to reach the public URL.
            domain: Some(&*self.options.domain).filter(|domain| *domain != "localhost"),
        }
    }
}

impl Caller {
    /// For a request of version 3 in JSON. Also gives the dialect that its headers suggest.
    pub fn of<'a, 'b>(
        header: impl Fn(&'static str) -> Option<&'a [u8]>,
        mut names: impl Iterator<Item = &'b str>,
    ) -> (Dialect, Self) {
        let is_proxied = PROXY_HEADERS.into_iter().any(|name| header(name).is_some());
        if let Some(client) = header("x-libsql-client-version") {
            let is_rewritten = names.next().is_some_and(|first| first.eq_ignore_ascii_case("host"));
            let is_direct = !is_proxied && !is_rewritten && header("connection").is_none();
            let is_ours = client.starts_with(b"tidewell-");
            // JavaScript's `fetch` shares its connections among streams, and closes them as it likes.
            let owns_connection = is_direct && (!is_ours || client.starts_with(b"tidewell-py"));
            let dialect = if is_ours { Dialect::Plain } else { Dialect::Libsql };
            let is_python_libsql = client.starts_with(b"libsql-remote-libsql-python-");
            return (dialect, Self { is_direct, owns_connection, is_python_libsql, ..Self::default() });
        }
        let [host_at, length_at, type_at, connection_at, encoding_at, agent_at] = places(names);
        // nginx adds no header of a proxy's. It writes those that it is told to set, its own, and then the client's.
        let has_nginxs_order = (host_at..type_at).contains(&length_at)
            && ![encoding_at, agent_at].iter().any(|at| (host_at..length_at).contains(at));
        let is_agent = |name: &[u8]| header("user-agent").is_some_and(|agent| agent.starts_with(name));
        // Of the HTTP libraries, only Deno's writes `Content-Length` before all of these.
        let has_clients_order =
            !has_nginxs_order && (type_at.min(encoding_at).min(agent_at) < length_at || is_agent(b"Deno"));
        let keeps_alive = header("connection") == Some(b"keep-alive");
        // Chrome has nginx's order. A page from loopback can't be sent to a stranger by a loopback address.
        let is_local_page = || {
            let origin = header("origin").and_then(|origin| Uri::try_from(origin).ok());
            keeps_alive && origin.is_some_and(|it| it.host().is_some_and(is_loopback))
        };
        let is_direct = !is_proxied && (has_clients_order || is_local_page());
        // Each proxy may add a name, and the first is the client's.
        let forwarded = header("x-forwarded-host").and_then(|hosts| hosts.split(|byte| *byte == b',').next());
        let host = forwarded.or(header("host")).and_then(|host| Authority::try_from(host).ok());
        let is_python = is_agent(b"Python-urllib");
        let dialect = if is_python { Dialect::ServerlessPython } else { Dialect::Serverless };
        let closes_as_python = is_python && header("connection").is_some() && type_at < connection_at;
        let is_surely_direct = is_direct && (keeps_alive || closes_as_python);
        let is_forwarded = forwarded.is_some();
        let is_fetch = header("sec-fetch-mode").or_else(|| header("cf-worker")).is_some()
            || is_agent(b"Bun/")
            || is_agent(b"Deno");
        (dialect, Self { host, is_forwarded, is_direct, is_surely_direct, is_fetch, ..Self::default() })
    }

    /// The gateway's URL, for this client.
    pub fn root(&self, here: Whereabouts) -> Result<String, NoUrl> {
        let Some(public) = here.public_url else { return self.own_url(here).ok_or(NoUrl::Unknown) };
        if self.has_used(public, here.domain) || self.is_host_hidden(here) {
            return Ok(public.to_owned());
        }
        self.own_url(here).ok_or(NoUrl::Elsewhere)
    }

    /// `Host` gives it only if nothing can have changed that header, its port or its scheme.
    fn own_url(&self, here: Whereabouts) -> Option<String> {
        let host = self.host.as_ref().filter(|_| self.is_direct)?;
        let (scheme, usual_port) =
            if here.has_tls { ("https", 443) } else { is_loopback(host.host()).then_some(("http", 80))? };
        (host.port_u16().unwrap_or(usual_port) == here.port).then(|| format!("{scheme}://{host}"))
    }

    /// Whether the client came by the public URL's host, or by a database's name under that or under `domain`.
    fn has_used(&self, public: &str, domain: Option<&str>) -> bool {
        let (Some(host), Ok(public)) = (&self.host, public.parse::<Uri>()) else { return false };
        let port = public.port_u16().unwrap_or(if public.scheme_str() == Some("https") { 443 } else { 80 });
        // Some proxies pass on the name alone.
        host.port_u16().is_none_or(|used| used == port)
            && [public.host(), domain].into_iter().flatten().any(|name| is_within(host.host(), name))
    }

    /// Whether a proxy may have replaced `Host` with its own name for the gateways: their address, or one word. In
    /// doubt it has, since its client would otherwise take its token to a port of its own machine.
    fn is_host_hidden(&self, here: Whereabouts) -> bool {
        let is_upstream =
            |host: &Authority| host.port_u16().map_or(!host.host().contains('.'), |port| port == here.port);
        !self.is_surely_direct && !self.is_forwarded && self.host.as_ref().is_none_or(is_upstream)
    }
}

/// Where each of [`ORDERED_HEADERS`] stands among `names`. One that is absent comes last.
fn places<'a>(names: impl Iterator<Item = &'a str>) -> [usize; ORDERED_HEADERS.len()] {
    let mut places = [usize::MAX; ORDERED_HEADERS.len()];
    for (place, name) in names.enumerate() {
        if let Some(which) = ORDERED_HEADERS.iter().position(|known| name.eq_ignore_ascii_case(known)) {
            places[which] = place;
        }
    }
    places
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    is_within(host, "localhost") || address.is_ok_and(|address| address.is_loopback())
}

fn is_within(host: &str, domain: &str) -> bool {
    let host = host.trim_end_matches('.');
    host.eq_ignore_ascii_case(domain)
        || host.split_once('.').is_some_and(|(_, rest)| rest.eq_ignore_ascii_case(domain))
}

/// Has the answer's transaction rolled back if the connection ends before it brings another request.
pub fn watch(gateway: &Arc<Gateway>, place: &Place, to: Destination, endpoint: Endpoint, answer: &Answer) {
    // The client may close its connection when it drops a cursor, however small.
    let start = answer.start().filter(|_| endpoint == Endpoint::Pipeline);
    let baton = start.and_then(|start| leading_baton(gateway, &start));
    place.at_end(baton.and_then(|baton| gateway.closer(to, baton)));
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: &str = "host: HOST|connection: keep-alive|Content-Type: x|accept: x|content-length: 1";
    const PYTHON: &str = "Accept-Encoding: x|Content-Length: 1|Host: HOST|User-Agent: Python-urllib/3.11|\
        Content-Type: x|Connection: close";
    const BUN: &str =
        "Content-Type: x|Connection: keep-alive|Host: HOST|Accept-Encoding: x|Content-Length: 1";
    const DENO: &str = "content-length: 1|content-type: x|user-agent: Deno|accept-encoding: x|host: HOST";
    const GO: &str = "Host: HOST|User-Agent: Go|Content-Length: 1";
    const CHROME: &str = "Host: HOST|Connection: keep-alive|Content-Length: 1|Origin: http://localhost:5173";
    const NGINX: &str = "X-Request-Id: 1|Host: HOST|Connection: keep-alive|Content-Length: 1|Content-Type: x";
    /// Each has been told to set a header, or `Host`.
    const SETTERS: [&str; 4] = [
        "Accept-Encoding: identity|Host: HOST|Connection: close|Content-Length: 1|Content-Type: x",
        "content-type: x|user-agent: node|accept-encoding: x|content-length: 1|host: HOST",
        "accept-encoding: x|content-length: 1|user-agent: Python-urllib/3.11|content-type: x|host: HOST",
        "connection: close|content-type: x|user-agent: Python-urllib/3.11|host: HOST|content-length: 1",
    ];
    const BALANCER: &str = "Host: HOST|Content-Type: x|Content-Length: 1|X-Forwarded-For: 10.0.0.1";
    const FORWARDER: &str = "Host: 10.0.0.2:7070|X-Forwarded-Host: HOST, inner|Content-Length: 1";
    const PUBLIC: &str = "https://db.example.com/sql";

    fn root(request: &str, host: &str, has_tls: bool, public_url: Option<&str>) -> Result<String, NoUrl> {
        let request = request.replace("HOST", host);
        let headers: Vec<_> = request.split('|').map(|line| line.split_once(": ").unwrap()).collect();
        let header =
            |name: &str| headers.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1.as_bytes());
        let (_, caller) = Caller::of(header, headers.iter().map(|it| it.0));
        caller.root(Whereabouts { port: 7070, has_tls, public_url, domain: Some("apps.example") })
    }

    #[test]
    fn tidewells_own_drivers_have_no_habits() {
        for (client, dialect, owns_connection) in [
            ("tidewell-py-0.4.0", Dialect::Plain, true),
            ("tidewell-js-0.4.0", Dialect::Plain, false),
            ("libsql-remote-0.10.0", Dialect::Libsql, true),
        ] {
            let header = |name| (name == "x-libsql-client-version").then_some(client.as_bytes());
            let (found, caller) = Caller::of(header, ["x-libsql-client-version", "host"].into_iter());
            assert_eq!((found, caller.owns_connection), (dialect, owns_connection), "{client}");
        }
    }

    #[test]
    fn a_client_that_comes_straight_to_the_gateway_stays_there() {
        let known = [NODE, PYTHON, BUN, CHROME].into_iter().flat_map(|it| [(it, None), (it, Some(PUBLIC))]);
        for (client, public_url) in known.chain([(DENO, None), (GO, None)]) {
            for host in ["127.0.0.1:7070", "localhost:7070", "[::1]:7070"] {
                assert_eq!(root(client, host, false, public_url), Ok(format!("http://{host}")));
            }
            assert_eq!(root(client, "gateway:7070", true, public_url), Ok("https://gateway:7070".into()));
        }
    }

    #[test]
    fn no_url_is_guessed_where_a_proxy_may_have_changed_it() {
        for (request, host) in [
            (NGINX, "127.0.0.1:7070"),
            (SETTERS[0], "127.0.0.1:7070"),
            (
                "content-length: 1|user-agent: node|content-type: x|connection: close|host: HOST",
                "127.0.0.1:7070",
            ),
            (&CHROME.replace("localhost", "app.example.com"), "127.0.0.1:7070"),
            (&CHROME.replace("keep-alive", "close"), "127.0.0.1:7070"),
            (BALANCER, "127.0.0.1:7070"),
            (FORWARDER, "127.0.0.1:7070"),
            (NODE, "127.0.0.1:8443"),
            (NODE, "db.example.com:7070"),
        ] {
            assert_eq!(root(request, host, false, None), Err(NoUrl::Unknown), "{request} {host}");
        }
    }

    #[test]
    fn a_proxys_client_is_sent_to_the_public_url_and_not_to_its_own_loopback() {
        // Deno and Go send no `Connection`, so they look the same behind a proxy that drops it.
        for request in SETTERS.into_iter().chain([DENO, GO]) {
            for host in ["127.0.0.1:7070", "10.0.0.2:7070", "gateways"] {
                assert_eq!(root(request, host, false, Some(PUBLIC)), Ok(PUBLIC.into()), "{request} {host}");
            }
        }
    }

    #[test]
    fn the_public_url_is_only_for_a_client_that_may_have_used_it() {
        for request in [NODE, NGINX, BALANCER, FORWARDER] {
            for host in ["db.example.com", "DB.example.com:443", "shop.db.example.com", "shop.apps.example"] {
                assert_eq!(root(request, host, false, Some(PUBLIC)), Ok(PUBLIC.into()), "{request} {host}");
            }
            for host in ["internal.example.com", "db.example.com:8443", "127.0.0.1:8080"] {
                assert_eq!(
                    root(request, host, false, Some(PUBLIC)),
                    Err(NoUrl::Elsewhere),
                    "{request} {host}"
                );
            }
        }
        for host in ["gateways", "10.0.0.2:7070"] {
            assert_eq!(root(NGINX, host, false, Some(PUBLIC)), Ok(PUBLIC.into()));
            assert_eq!(root(NODE, host, false, Some(PUBLIC)), Err(NoUrl::Elsewhere));
        }
    }
}
