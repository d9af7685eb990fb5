//! HTTP/2, without which a browser has only six requests under way, so that a seventh long poll would hold up its page.
//!
//! Each request under way counts as a connection, and is handled as it would be on one of its own. This uses `h2` and not
//! hyper, which would keep an answer and its memory for as long as a client withheld its window.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, Method, Request, Response, Uri, header};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream, SendStream};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::time::{sleep, timeout};

use super::{Duplex, HEAD_BYTES_MAX, IDLE_TIME_MAX, Site};
use crate::places::Place;
use crate::routing::Meant;

/// Its name in a TLS handshake.
pub const PROTOCOL: &[u8] = b"h2";

const STREAMS_MAX: u32 = 256;
/// What a client may send ahead for one request. A connection has this for each, so uploads that wait hold up no other.
const WINDOW_BYTES: u32 = 256 << 10;
const UNSENT_BYTES_A_STREAM: usize = 32 << 10;

impl Site {
    pub(super) async fn serve_http2(&self, socket: impl Duplex, place: &Arc<Place>) -> Option<()> {
        let handshake = Builder::new()
            .max_concurrent_streams(STREAMS_MAX)
            // Past this `h2` ends the connection, and a browser then sends the other requests again, though they may have run.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .max_header_list_size(HEAD_BYTES_MAX as u32)
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(STREAMS_MAX * WINDOW_BYTES)
            // By default it follows the connection's window, which would let one request fill 32 MiB with tiny frames.
            .data_frame_budget(WINDOW_BYTES as usize)
            .max_send_buffer_size(UNSENT_BYTES_A_STREAM)
            .handshake(socket);
        let mut connection = timeout(self.gateway.bodies.stall_time, handshake).await.ok()?.ok()?;
        // A token of its own, since each poll of one takes its lock.
        let mut stopped = pin!(self.gateway.stopping.child_token().cancelled_owned().fuse());
        let (mut streams, mut is_place_taken) = (FuturesUnordered::new(), false);
        loop {
            tokio::select! {
                biased;
                () = &mut stopped => connection.graceful_shutdown(),
                Some(had_place) = streams.next() => {
                    if had_place {
                        is_place_taken = false;
                    }
                }
                accepted = connection.accept() => {
                    let (request, mut respond) = accepted?.ok()?;
                    if !std::mem::replace(&mut is_place_taken, true) {
                        streams.push(self.serve_stream(request, respond, place).map(|_| true).boxed());
                    } else if let Some(place) = place.another() {
                        streams.push(self.serve_further_stream(request, respond, place).map(|()| false).boxed());
                    } else {
                        respond.send_reset(Reason::REFUSED_STREAM);
                    }
                }
                () = sleep(IDLE_TIME_MAX), if streams.is_empty() => return None,
            }
        }
    }

    /// No socket watches its place.
    async fn serve_further_stream(
        &self,
        request: Request<RecvStream>,
        respond: SendResponse<Bytes>,
        place: Arc<Place>,
    ) {
        tokio::select! {
            _ = self.serve_stream(request, respond, &place) => {}
            () = poll_fn(|task| if place.is_cut_off(task) { Poll::Ready(()) } else { Poll::Pending }) => {}
        }
    }

    /// A stream that is dropped before its end is reset.
    async fn serve_stream(
        &self,
        request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
        place: &Arc<Place>,
    ) -> Option<()> {
        let wants_body = request.method() != Method::HEAD;
        let Ok(response) = tokio::select! {
            response = self.answer(as_of_http1(request), place) => response,
            _ = poll_fn(|task| respond.poll_reset(task)) => return None,
        };
        let (mut head, mut body) = response.into_parts();
        let date = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now())).ok()?;
        head.headers.insert(header::DATE, date);
        if let Some(length) = body.size_hint().exact().filter(|length| *length > 0) {
            head.headers.insert(header::CONTENT_LENGTH, length.into());
        }
        let has_body = wants_body && !body.is_end_stream();
        let mut stream = respond.send_response(Response::from_parts(head, ()), !has_body).ok()?;
        if has_body && self.send_body(&mut body, &mut stream).await.is_none() {
            stream.send_reset(Reason::INTERNAL_ERROR);
        }
        Some(())
    }

    async fn send_body(&self, body: &mut Body, stream: &mut SendStream<Bytes>) -> Option<()> {
        loop {
            let frame = tokio::select! {
                frame = body.frame() => frame,
                _ = poll_fn(|task| stream.poll_reset(task)) => return None,
            };
            let Some(frame) = frame else { return stream.send_data(Bytes::new(), true).ok() };
            let data = frame.ok()?.into_data().unwrap_or_default();
            let mut rest = &data[..];
            while !rest.is_empty() {
                stream.reserve_capacity(rest.len().min(UNSENT_BYTES_A_STREAM));
                while stream.capacity() == 0 {
                    let granted = poll_fn(|task| stream.poll_capacity(task));
                    timeout(self.gateway.bodies.stall_time, granted).await.ok()??.ok()?;
                }
                // A copy, so that what stays queued keeps none of a team's budget.
                let piece = rest.split_off(..stream.capacity().min(rest.len()))?;
                stream.send_data(Bytes::copy_from_slice(piece), false).ok()?;
            }
        }
    }
}

/// Gives it the target and the headers that say the same in HTTP/1.1.
fn as_of_http1(request: Request<RecvStream>) -> Request<Body> {
    let (mut head, stream) = request.into_parts();
    if let Some(host) = head.uri.authority().and_then(|it| HeaderValue::from_str(it.as_str()).ok()) {
        head.headers.insert(header::HOST, host);
    }
    // Like those of `fetch`, the connection lasts and is shared, so its end says nothing of any one transaction.
    head.headers.insert(header::CONNECTION, HeaderValue::from_static("keep-alive"));
    head.uri = head.uri.path_and_query().cloned().map_or_else(Uri::default, Uri::from);
    head.extensions.insert(Meant::now());
    let bytes_left = head.headers.get(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    Request::from_parts(head, Body::new(Incoming { stream, bytes_left }))
}

struct Incoming {
    stream: RecvStream,
    /// `h2` holds the client to the length that it has announced.
    bytes_left: Option<u64>,
}

impl HttpBody for Incoming {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        Poll::Ready(ready!(self.stream.poll_data(task)).map(|data| {
            let data = data?;
            self.stream.flow_control().release_capacity(data.len())?;
            self.bytes_left = self.bytes_left.map(|left| left.saturating_sub(data.len() as u64));
            Ok(Frame::data(data))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.bytes_left.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
