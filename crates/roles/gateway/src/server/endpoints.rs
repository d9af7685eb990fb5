//! Sorts the requests for a database's URL.

use std::sync::Arc;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tidewell_core::activity::RequestId;

use crate::api::sync::{self, Copier};
use crate::body::Lingering;
use crate::failure::Failure;
use crate::places::Place;
use crate::sql::address::{Address, Endpoint};
use crate::sql::http::{identified, post};
use crate::sql::socket;

pub async fn answer(
    copier: &Arc<Copier>,
    place: &Arc<Place>,
    mut address: Address,
    request: Request<Body>,
) -> Response {
    let gateway = &copier.gateway;
    let (mut head, body) = request.into_parts();
    let body = Lingering::new(body);
    address.complete(
        |name| head.headers.get(name).map(HeaderValue::as_bytes),
        head.headers.keys().map(HeaderName::as_str),
        &gateway.options.domain,
    );
    let id = RequestId(rand::random());
    let method = if address.endpoint == Endpoint::Dump { Method::GET } else { Method::POST };
    let outcome = match address.endpoint {
        endpoint if endpoint.ignores(head.uri.query().unwrap_or_default()) => Err(Failure::bad_request(
            "a database's URL takes no parameters after `?`, so this request did not run. Name the database in the \
             path, as in /db/NAME/, and give the client its token as a setting",
        )),
        Endpoint::Base if head.headers.contains_key(header::UPGRADE) => {
            Box::pin(socket::upgrade(gateway, place.clone(), address, head)).await
        }
        Endpoint::Sync(endpoint) => {
            if address.endpoint.is_feed() {
                keep_only_token_and_uri(&mut head);
            }
            Box::pin(sync::answer(copier, place, (&address, endpoint), &head, body)).await
        }
        Endpoint::Probe => Ok("Tidewell speaks this version of the libSQL protocol.\n".into_response()),
        Endpoint::Health if gateway.is_draining() => {
            return Failure::unavailable("the gateway is draining").into_response();
        }
        Endpoint::Health => Ok("ok\n".into_response()),
        Endpoint::Version => Ok(concat!("tidewell ", env!("CARGO_PKG_VERSION"), "\n").into_response()),
        Endpoint::MissingSlash => Err(Failure::not_found(
            "the database's name didn't arrive: its URL must end with a slash, as in /db/NAME/",
        )),
        _ if address.endpoint == Endpoint::Unknown
            || address.endpoint == Endpoint::Base && head.method != method =>
        {
            Err(Failure::not_found(
                "there is no such endpoint: give a libSQL client the URL /db/NAME/, or POST to /db/NAME/v3/pipeline",
            ))
        }
        _ if head.method != method => Err(Failure::new(
            StatusCode::METHOD_NOT_ALLOWED,
            "METHOD_NOT_ALLOWED",
            format_args!("this endpoint takes {method}"),
        )),
        // Boxed, so that a long poll keeps no room for it.
        _ => Box::pin(post(gateway, id, place, &address, &head, body)).await,
    };
    identified(id, outcome.inspect_err(|failure| gateway.metrics.failed(failure)))
}

/// A head lies in the connection's buffer, so a long poll that held it would make hyper take a second one.
fn keep_only_token_and_uri(head: &mut Parts) {
    let token =
        head.headers.get(header::AUTHORIZATION).and_then(|it| HeaderValue::from_bytes(it.as_bytes()).ok());
    head.headers = token.into_iter().map(|it| (header::AUTHORIZATION, it)).collect();
    head.uri = head.uri.to_string().parse().expect("it has been parsed before");
}
