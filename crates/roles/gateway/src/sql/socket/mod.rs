//! The protocol over WebSocket.
//!
//! A socket's streams are ordinary pipeline streams whose batons the gateway keeps. So an idle socket holds nothing
//! on any compute, and it outlives suspends and fail-overs just as an HTTP client does. One task reads the socket
//! and sorts its requests (`connection`); each stream has a task that runs them in order (`stream`).

mod channel;
mod connection;
mod django;
mod intake;
mod oversized;
mod pings;
mod stored;
mod stream;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::SEC_WEBSOCKET_PROTOCOL;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use futures::stream::SplitSink;
use futures::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tidewell_core::Position;
use tidewell_hrana::{ClientMessage, Compact, PART_BYTES, ServerMessage, WriteCompact, json_parts, protobuf};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::Instant;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_util::sync::CancellationToken;

use self::channel::Channel;
use self::connection::{Closing, Connection};
use self::intake::Intake;
use super::address::Address;
use super::http::min_position;
use super::translate::Counter;
use crate::body::{Allowance, Charge, Payer, chew};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::meter::Till;
use crate::places::Place;

/// The best first. Each JSON version takes the later ones' requests too.
const SUBPROTOCOLS: [&str; 4] = ["hrana3-protobuf", "hrana3", "hrana2", "hrana1"];

/// A message is parsed before it is paid for if its parts take less, so that a refusal needn't close its socket.
const UNPAID_PARTS_BYTES_MAX: usize = 4 << 20;

/// How long the answer to `open_stream` waits for that of a request behind it, so that one write carries both.
const COMPANY_WAIT_MAX: Duration = Duration::from_millis(3);

type WebSocket = Channel<TokioIo<Upgraded>>;

/// What a socket's tasks share.
struct Socket {
    gateway: Arc<Gateway>,
    place: Arc<Place>,
    address: Address,
    min_position: Option<Position>,
    protobuf: bool,
    /// It speaks version 1 or 2.
    is_blind: bool,
    pings: pings::Pings,
    /// The latest ping that the client has answered.
    pong: watch::Sender<u64>,
    /// The client didn't wait for its latest stream to open before it sent a request on it.
    is_ahead: Arc<AtomicBool>,
    allowance: Allowance,
    till: Till,
    /// Has room for a few, so a client that doesn't read stops its own streams.
    outbox: mpsc::Sender<Outgoing>,
    /// Cancelled once no further answer can reach the client.
    closed: CancellationToken,
}

/// What a request holds of its socket's room and of the gateway's budget, until its response is written.
type Share = (Option<OwnedSemaphorePermit>, Charge);
type Outgoing = (Message, Share);

pub async fn upgrade(
    gateway: &Arc<Gateway>,
    place: Arc<Place>,
    address: Address,
    head: Parts,
) -> Result<Response> {
    let request = Request::from_parts(head, ());
    let mut response = create_response_with_body(&request, Body::empty).map_err(Failure::bad_request)?;
    let offers =
        request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).iter().filter_map(|offer| offer.to_str().ok());
    let offers: Vec<_> = offers.flat_map(|offers| offers.split(',')).map(str::trim).collect();
    let chosen = SUBPROTOCOLS.into_iter().find(|known| offers.contains(known));
    response
        .headers_mut()
        .extend(chosen.map(|chosen| (SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(chosen))));
    let protobuf = chosen == Some(SUBPROTOCOLS[0]);
    let (outbox, outgoing) = mpsc::channel(8);
    let min_position = min_position(request.headers())?;
    let socket = Arc::new(Socket {
        gateway: gateway.clone(),
        place,
        address,
        min_position,
        protobuf,
        is_blind: chosen.is_none_or(|chosen| !chosen.starts_with("hrana3")),
        pings: Default::default(),
        pong: watch::Sender::new(0),
        is_ahead: Arc::default(),
        allowance: Allowance::default(),
        till: Till::default(),
        outbox,
        closed: CancellationToken::new(),
    });
    let (upgraded, running) = (hyper::upgrade::on(request), gateway.tasks.token());
    gateway.node.network.executor().spawn(async move {
        let (Ok(connection), _running) = (upgraded.await, running) else { return };
        let channel = Channel::new(TokioIo::new(connection));
        let (gauge, (sink, source)) = (channel.gauge(), channel.split());
        let intake = Intake::new(source, gauge);
        let writing = write(sink, outgoing, socket.is_ahead.clone());
        tokio::join!(biased; Connection::new(socket).run(intake), writing);
    });
    Ok(response)
}

async fn write(
    mut sink: SplitSink<WebSocket, Message>,
    mut outgoing: mpsc::Receiver<Outgoing>,
    is_ahead: Arc<AtomicBool>,
) -> Option<()> {
    let mut next = None;
    loop {
        let (message, share) = if let Some(next) = next { next } else { outgoing.recv().await? };
        if matches!(message, Message::Close(_)) {
            return sink.send(message).await.ok();
        }
        sink.feed(message).await.ok()?;
        next = outgoing.try_recv().ok();
        // Only the answers of streams hold any room.
        if next.is_none() && is_ahead.swap(false, Relaxed) && share.0.is_none() {
            next = tokio::select! {
                biased;
                next = outgoing.recv() => next,
                () = tidewell_executor::sleep_until(Instant::now() + COMPANY_WAIT_MAX) => None,
            };
        }
        if next.is_none() {
            sink.flush().await.ok()?;
        }
    }
}

impl Socket {
    /// Also gives what the message takes to hold.
    fn decode(&self, message: Message, payer: Payer) -> Result<Option<(ClientMessage, usize)>, Closing> {
        let (count, parse): (Counter, fn(&[u8]) -> _) = match (&message, self.protobuf) {
            (Message::Text(_), false) => {
                (json_parts, |text| ClientMessage::parse(text).map_err(|error| error.to_string()))
            }
            (Message::Binary(_), true) => (protobuf::client_message_parts, protobuf::decode_client_message),
            (Message::Text(_), true) => {
                return Err(Closing::new(CloseCode::Unsupported, "expected a binary frame"));
            }
            (Message::Binary(_), false) => {
                return Err(Closing::new(CloseCode::Unsupported, "expected a text frame"));
            }
            (Message::Ping(_) | Message::Pong(_) | Message::Close(_) | Message::Frame(_), _) => {
                return Ok(None);
            }
        };
        let malformed = |why| Closing::new(CloseCode::Invalid, format_args!("malformed message: {why}"));
        let bytes = message.into_data();
        chew(bytes.len(), || {
            let parts_bytes = count(&bytes).map_err(malformed)? * PART_BYTES;
            let unpaid_bytes = parts_bytes.saturating_sub(UNPAID_PARTS_BYTES_MAX);
            let _parsing = self.gateway.bodies.charge(payer, unpaid_bytes).map_err(Closing::busy)?;
            Ok(Some((parse(&bytes).map_err(malformed)?, bytes.len() + parts_bytes)))
        })
    }

    fn keep(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        self.gateway.bodies.charge_kept(&self.allowance, payer, bytes)
    }

    /// Does nothing if the socket has gone.
    async fn send(&self, message: ServerMessage, share: Share) {
        self.outbox.send((self.encode(message), share)).await.ok();
    }

    fn encode(&self, message: ServerMessage) -> Message {
        if self.protobuf {
            Message::binary(protobuf::encode_server_message(message))
        } else {
            let json = message.to_compact(512);
            // Or it would be held twice while the client doesn't read.
            drop(message);
            Message::text(String::from_utf8(json).expect("JSON is UTF-8"))
        }
    }
}
