//! The protocol's HTTP endpoints.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidewell_core::Position;
use tidewell_core::activity::RequestId;
use tidewell_hrana::Manner;
use tidewell_hrana::push::{seems_a_push, seems_to_roll_back};
use tidewell_wire::compute;
use tidewell_wire::version::Version;
use tokio::time::timeout;

use super::address::{Address, Endpoint};
use super::forward::{Answer, Query, Sender};
use super::translate::Translator;
use super::{
    caller, departures, dump, first_api, first_push, hang_ups, mark, protobuf, python, spare, stranded,
};
use crate::auth::{Grant, bearer};
use crate::body::{Allowance, Lingering, Payer, SMALL_BYTES, SQL_BYTES_MAX, Unread, chew};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::meter::Till;
use crate::places::Place;
use crate::routing::Destination;

pub const POSITION: HeaderName = HeaderName::from_static("tidewell-position");
const REQUEST_ID: HeaderName = HeaderName::from_static("tidewell-request-id");
pub const MIN_POSITION: &str = "tidewell-min-position";
pub const JSON: &str = "application/json";

/// How long a request with a bad token gets to show its baton.
const BATON_WAIT_MAX: Duration = Duration::from_secs(1);
/// A line of JSON can be parsed without its last byte, but not without its last two.
const HELD_BYTES: usize = 2;

pub fn identified(id: RequestId, outcome: Result<Response>) -> Response {
    ([(REQUEST_ID, id.to_string())], outcome).into_response()
}

pub(crate) async fn post(
    gateway: &Arc<Gateway>,
    id: RequestId,
    place: &Place,
    address: &Address,
    head: &Parts,
    body: Lingering,
) -> Result<Response> {
    let (grant, payer, body) = match admit(gateway, place, bearer(&head.headers)).await {
        Ok(grant) => {
            let to = grant.as_ref().ok().and_then(|grant| address.destination(grant).ok());
            let payer = to.map(|to| gateway.bodies.payer(to)).unwrap_or_default();
            (grant, Some(payer), gateway.bodies.read(payer, body, SQL_BYTES_MAX).await)
        }
        Err(failure) => {
            let start =
                timeout(BATON_WAIT_MAX, gateway.bodies.read(Payer::default(), body, SMALL_BYTES)).await;
            (Err(failure), None, start.unwrap_or(Ok(Bytes::new())))
        }
    };
    let (body, reading) = match body {
        Ok(body) => (body, min_position(&head.headers)),
        Err(Unread { failure, start, rest })
            if let Some(payer) = payer
                && [StatusCode::PAYLOAD_TOO_LARGE, StatusCode::TOO_MANY_REQUESTS]
                    .contains(&failure.status)
                && address.endpoint.forwarded().is_some()
                && stranded::leading_baton(gateway, &start).is_some() =>
        {
            (Box::pin(gateway.bodies.skeleton(payer, start, rest)).await, Err(failure))
        }
        Err(Unread { failure, start, rest })
            if failure.status == StatusCode::PAYLOAD_TOO_LARGE
                && address.endpoint.forwarded() == Some(compute::Endpoint::Pipeline)
                && let Ok(to) = destination(address, &grant)
                && seems_a_push(&start) =>
        {
            let (manner, allowance, sender) = (Manner::default(), &Allowance::default(), Sender::Http);
            let translator =
                Translator { id, gateway, to, manner, min_position: None, allowance, sender, till: None };
            return Box::pin(translator.large_push(start, rest)).await.map(pass_through);
        }
        Err(Unread { failure, start, .. }) => (start, Err(failure)),
    };
    if let Some(endpoint) = address.endpoint.forwarded() {
        if !gateway.node.versions().may_use(Version::RELEASE_0_4) && seems_to_roll_back(&body) {
            return Err(Failure::unavailable(
                "this release of Turso's sync can push once the cluster's upgrade is final",
            ));
        }
        let pusher = first_push::reader(&body).map(|client| (client, grant.clone()));
        let mut answer = relay(gateway, (id, place), address, endpoint, grant, body, reading).await?;
        let Some(((client, grant), whole)) = pusher.and_then(|it| Some((it, answer.take_whole()?))) else {
            return Ok(pass_through(answer));
        };
        if first_push::finds_no_mark(&whole) {
            Box::pin(gateway.refuse_former_copy(destination(address, &grant)?, &client)).await?;
        }
        return Ok(respond(answer.position, JSON, whole.into()));
    }
    let (to, till) = (destination(address, &grant), Till::default());
    let translated = async {
        let allowance = &Allowance::default();
        let translator = Translator {
            id,
            gateway,
            to: to.clone()?,
            manner: address.manner,
            min_position: reading?,
            allowance,
            sender: Sender::Http,
            till: Some(&till),
        };
        match address.endpoint {
            Endpoint::ProtobufPipeline => protobuf::pipeline(translator, &body).await,
            Endpoint::ProtobufCursor => protobuf::cursor(translator, &body).await,
            Endpoint::Base => Box::pin(first_api::run(translator, &body)).await,
            Endpoint::Dump => Box::pin(dump::dump(translator)).await.map_err(super::failure_of_read),
            Endpoint::V1Execute => translator.v1_execute(&body).await,
            _ => {
                let user_agent = head.headers.get(header::USER_AGENT).map(HeaderValue::as_bytes);
                translator.v1_batch(&body, user_agent.unwrap_or_default()).await
            }
        }
    };
    let answered = Box::pin(translated).await;
    answered.map(|response| till.count_body(response)).or_else(|failure| match address.endpoint {
        Endpoint::ProtobufPipeline => {
            protobuf::stranded(gateway, to.ok(), compute::Endpoint::Pipeline, &body, failure)
        }
        Endpoint::ProtobufCursor => {
            protobuf::stranded(gateway, to.ok(), compute::Endpoint::Cursor, &body, failure)
        }
        _ => Err(failure),
    })
}

fn destination<'a>(address: &'a Address, grant: &'a Result<Grant>) -> Result<Destination<'a>> {
    address.destination(grant.as_ref().map_err(Failure::clone)?)
}

/// Fails for a bad token. The inner failure is one that may pass: the team has too many connections.
pub async fn admit(gateway: &Arc<Gateway>, place: &Place, token: &str) -> Result<Result<Grant>> {
    let grant = gateway.authority.authenticate_sql(place, token).await?;
    Ok(gateway.claim(place, &grant).await.map(|()| grant))
}

/// Answers a request for an endpoint that computes speak. `reading` is its minimum position, unless its headers or
/// its whole body couldn't be read.
pub async fn relay(
    gateway: &Arc<Gateway>,
    (id, place): (RequestId, &Place),
    address: &Address,
    endpoint: compute::Endpoint,
    grant: Result<Grant>,
    body: Bytes,
    reading: Result<Option<Position>>,
) -> Result<Answer> {
    let root = address
        .manner
        .dialect
        .forgets_its_baton()
        .then(|| address.caller.root(gateway.whereabouts()))
        .transpose();
    // A client whose URL has a mark already is known by that.
    let no_url = root.as_ref().err().copied().filter(|_| address.manner.mark.is_none());
    let manner = Manner { no_url, is_fetch: address.caller.is_fetch, ..address.manner };
    let body = spare::supply(gateway, address, body);
    let to = match destination(address, &grant) {
        Ok(to) => to,
        Err(failure) => return stranded::answer(gateway, None, (endpoint, manner), &body, failure),
    };
    let reading = reading.and_then(|min_position| {
        let is_in_transaction = || stranded::baton_in(gateway, &body).is_some_and(|it| it.in_transaction());
        if address.caller.is_python_libsql {
            chew(body.len(), || python::check(&body, is_in_transaction)).map_err(Failure::of_statement)?;
        }
        Ok(min_position)
    });
    // From here on, the connection's end says something only about this request. One that is cut short before its baton
    // may be the watched transaction's.
    if reading.is_ok() || stranded::starts_a_stream(&body) {
        place.at_end(None);
    }
    let mut answer = match reading {
        Ok(min_position)
            if let Ok(Some(root)) = &root
                && hang_ups::may_go_unseen(address, &body) =>
        {
            let (owner, address, grant, root) =
                (gateway.clone(), address.clone(), to.grant.clone(), root.clone());
            let begun = async move {
                let to = address.destination(&grant)?;
                let query =
                    Query { id, to, endpoint, manner, body, min_position, sender: Sender::Http, till: None };
                let mut answer = departures::begin(&owner, query).await?;
                mark::direct(&owner, &address, (&root, to.name), &mut answer);
                Ok(answer)
            };
            return Box::pin(hang_ups::probe_until(gateway.clone(), Box::pin(begun))).await;
        }
        Ok(min_position) => {
            gateway
                .pass_on(Query {
                    id,
                    to,
                    endpoint,
                    manner,
                    body,
                    min_position,
                    sender: Sender::Http,
                    till: None,
                })
                .await?
        }
        Err(failure) => stranded::answer(gateway, Some(to), (endpoint, manner), &body, failure)?,
    };
    if let Ok(Some(root)) = root {
        mark::direct(gateway, address, (&root, to.name), &mut answer);
    } else if address.caller.owns_connection && gateway.options.public_url.is_none() {
        caller::watch(gateway, place, to, endpoint, &answer);
    }
    Ok(answer)
}

pub fn min_position(headers: &HeaderMap) -> Result<Option<Position>> {
    let parse = |value: &HeaderValue| {
        let position = value.to_str().ok().and_then(|text| text.parse().ok()).map(Position);
        position.ok_or_else(|| Failure::bad_request("Tidewell-Min-Position must be a whole number"))
    };
    headers.get(MIN_POSITION).map(parse).transpose()
}

pub fn pass_through(mut answer: Answer) -> Response {
    let (position, is_early) = (answer.position, answer.is_early());
    let body = answer.take_whole().map_or_else(|| streamed(answer.into_parts()), Body::from);
    let mut response = respond(position, JSON, body);
    if is_early {
        response.headers_mut().remove(POSITION);
    }
    response
}

/// A failure breaks the connection before the final chunk, since clients take a clean end for success. A proxy that
/// asks in HTTP/1.0 gets no chunks, and may pass the break on as a clean end. So the last bytes of each part wait for
/// the next, and an answer that is cut short ends in the middle of an entry, which no client can parse.
pub fn streamed(parts: impl Stream<Item = Result<Bytes>> + Send + 'static) -> Body {
    let mut held = Bytes::new();
    let frames = parts.chain(stream::iter([Ok(Bytes::new())])).map_ok(move |mut middle| {
        let end = Bytes::copy_from_slice(&middle.split_off(middle.len().saturating_sub(HELD_BYTES)));
        let start = middle.split_to(middle.len().min(1));
        let joint = [std::mem::replace(&mut held, end), start].concat();
        stream::iter([joint.into(), middle].map(Ok::<Bytes, Failure>))
    });
    Body::from_stream(frames.try_flatten().map_err(|failure| io::Error::other(failure.message)))
}

pub fn respond(position: Position, content_type: &'static str, body: Body) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().insert(POSITION, position.0.into());
    response
}
