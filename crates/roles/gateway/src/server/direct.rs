//! Serves a connection without hyper, for as long as its requests are [plain](super::plain), or [polls](super::polls).
//!
//! With hundreds of connections taking turns, a request's cost is mostly the cold memory that it touches. Here that is
//! one allocation for the request and one for the answer, and an idle connection holds no buffer. At the first other
//! request, or one that arrives slowly, hyper takes the connection over, with what has been read of it, until a poll comes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::Write;
use std::mem::{self, MaybeUninit};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::body::{Body, HttpBody};
use axum::http::{Request, header};
use axum::response::Response;
use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::BodyExt;
use tidewell_core::activity::RequestId;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, sleep, timeout_at};

use super::plain::{self, Plain, Sorted};
use super::{IDLE_TIME_MAX, polls};
use crate::body::SMALL_BYTES;
use crate::gateway::Gateway;
use crate::places::Place;
use crate::routing::Meant;
use crate::sql;

const READ_BYTES: usize = 16 << 10;
/// For the rest of a request, since many clients write the head and the body apart.
const PATIENCE: Duration = Duration::from_secs(1);
const ANSWER_HEAD_BYTES: usize = 200;

/// Each method gives `None` once the connection is of no more use.
pub struct Direct<'a, S> {
    gateway: &'a Arc<Gateway>,
    place: &'a Place,
    socket: &'a mut S,
    received: Vec<u8>,
    /// When each stretch of `received` came, and where it ends.
    reads: VecDeque<(Instant, usize)>,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> Direct<'a, S> {
    /// Gives the start of the first request that isn't plain, and what that means by a name.
    pub async fn serve(
        gateway: &'a Arc<Gateway>,
        place: &'a Place,
        (socket, received): (&'a mut S, Vec<u8>),
        answer_poll: impl Fn(Request<Body>) -> BoxFuture<'a, Result<Response, Infallible>>,
    ) -> Option<(Vec<u8>, Meant)> {
        let reads = VecDeque::from_iter((!received.is_empty()).then(|| (Instant::now(), received.len())));
        let mut this = Self { gateway, place, socket, received, reads };
        // A token of its own, since each look at one takes its lock.
        let stopping = gateway.stopping.child_token();
        let (mut stopped, mut idle) = (pin!(stopping.cancelled()), pin!(sleep(IDLE_TIME_MAX)));
        'requests: loop {
            if this.received.is_empty() {
                tokio::select! {
                    biased;
                    received = this.receive() => received?,
                    () = &mut stopped => break,
                    () = &mut idle => break,
                }
            }
            let (mut deadline, meant) = (None, Meant::AsOf(this.reads[0].0.into_std()));
            let mut request = loop {
                match plain::sort(&this.received, &gateway.options.domain) {
                    Sorted::Plain(request) => break request,
                    Sorted::Other => {
                        let Some((answer, end)) =
                            polls::parse(&this.received, meant).map(|it| (answer_poll(it.0), it.1))
                        else {
                            return Some((this.received, meant));
                        };
                        this.take(end);
                        if !Box::pin(this.await_poll(answer, || stopping.is_cancelled())).await? {
                            break 'requests;
                        }
                        idle.as_mut().reset(Instant::now() + IDLE_TIME_MAX);
                        continue 'requests;
                    }
                    Sorted::Unfinished => {
                        let deadline = *deadline.get_or_insert_with(|| Instant::now() + PATIENCE);
                        // Even if the client has gone, since a request that was cut short ends its transaction.
                        if timeout_at(deadline, this.receive()).await != Ok(Some(())) {
                            return Some((this.received, meant));
                        }
                    }
                }
            };
            request.address.meant = meant;
            if !this.answer(request, || stopping.is_cancelled()).await? {
                break;
            }
            idle.as_mut().reset(Instant::now() + IDLE_TIME_MAX);
        }
        this.socket.shutdown().await.ok();
        None
    }

    /// Reads through the stack, which is warm, and keeps only what arrived.
    fn receive(&mut self) -> impl Future<Output = Option<()>> {
        poll_fn(|task| {
            let mut room = [MaybeUninit::uninit(); READ_BYTES];
            let mut buffer = ReadBuf::uninit(&mut room);
            let read = ready!(Pin::new(&mut *self.socket).poll_read(task, &mut buffer));
            self.received.extend_from_slice(buffer.filled());
            self.reads.push_back((Instant::now(), self.received.len()));
            Poll::Ready(read.ok().filter(|()| !buffer.filled().is_empty()))
        })
    }

    /// Resolves if the client closes the connection, so that what it waited for can be dropped.
    async fn gone(&mut self) {
        while self.received.len() < SMALL_BYTES {
            if self.receive().await.is_none() {
                return;
            }
        }
        pending().await
    }

    /// Takes a request's bytes from those received.
    #[inline]
    fn take(&mut self, length: usize) -> Vec<u8> {
        let next = self.received.split_off(length);
        self.reads.retain_mut(|(_, end)| {
            *end = end.saturating_sub(length);
            *end > 0
        });
        mem::replace(&mut self.received, next)
    }

    /// Gives whether the connection is kept.
    async fn await_poll(
        &mut self,
        answer: BoxFuture<'_, Result<Response, Infallible>>,
        is_stopping: impl Fn() -> bool,
    ) -> Option<bool> {
        let Ok(response) = tokio::select! {
            biased;
            response = answer => response,
            () = self.gone() => return None,
        };
        let is_kept = !is_stopping();
        Box::pin(self.respond(response, is_kept)).await.map(|()| is_kept)
    }

    /// Likewise.
    async fn answer(&mut self, request: Plain, is_stopping: impl Fn() -> bool) -> Option<bool> {
        let Plain { address, endpoint, min_position, token, body } = request;
        let bytes = Bytes::from(self.take(body.end));
        let (gateway, place) = (self.gateway, self.place);
        let token = str::from_utf8(&bytes[token]).expect("it was read as text");
        let body = bytes.slice(body);
        // Even if the client has gone, since its transaction must then be rolled back.
        let grant = sql::admit(gateway, place, token).await.flatten();
        let id = RequestId(rand::random());
        let mut outcome = {
            // Pinned here, since `select!` would move it twice.
            let relay =
                pin!(sql::relay(gateway, (id, place), &address, endpoint, grant, body, Ok(min_position)));
            tokio::select! {
                biased;
                outcome = relay => outcome,
                () = self.gone() => return None,
            }
        };
        let is_kept = !is_stopping();
        match outcome.as_mut().ok().and_then(|answer| Some((answer.position, answer.take_whole()?))) {
            Some((position, body)) => {
                let mut out = Vec::with_capacity(ANSWER_HEAD_BYTES + body.len());
                out.extend_from_slice(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n");
                _ = write!(out, "Tidewell-Position: {}\r\nContent-Length: {}\r\n", position.0, body.len());
                _ = write!(out, "Tidewell-Request-Id: {id}\r\n");
                end_head(&mut out, is_kept);
                out.extend_from_slice(&body);
                drop(body);
                self.send(&mut out).await?;
            }
            None => {
                let outcome = outcome.inspect_err(|failure| gateway.metrics.failed(failure));
                Box::pin(self.respond(sql::identified(id, outcome.map(sql::pass_through)), is_kept)).await?;
            }
        }
        Some(is_kept)
    }

    /// Writes a failure, or an answer in parts. One that breaks off gets no final chunk.
    async fn respond(&mut self, response: Response, is_kept: bool) -> Option<()> {
        let (mut head, mut body) = response.into_parts();
        let stated =
            head.headers.remove(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let mut out = format!("HTTP/1.1 {}\r\n", head.status).into_bytes();
        for (name, value) in &head.headers {
            let mut previous = b'-';
            out.extend(name.as_str().bytes().map(|letter| match mem::replace(&mut previous, letter) {
                b'-' => letter.to_ascii_uppercase(),
                _ => letter,
            }));
            out.extend([b": ", value.as_bytes(), b"\r\n"].concat());
        }
        let length = body.size_hint().exact().or(stated);
        _ = match length {
            Some(length) => write!(out, "Content-Length: {length}\r\n"),
            None => write!(out, "Transfer-Encoding: chunked\r\n"),
        };
        end_head(&mut out, is_kept);
        while let Some(frame) = tokio::select! {
            biased;
            frame = body.frame() => frame,
            () = self.gone() => return None,
        } {
            let part = frame.ok()?.into_data().ok()?;
            if length.is_some() && part.len() <= READ_BYTES {
                out.extend_from_slice(&part);
                continue;
            } else if length.is_some() {
                // It isn't copied, so it counts against its budget until the client has taken it.
                self.send(&mut out).await?;
                self.socket.write_all(&part).await.ok()?;
            } else if !part.is_empty() {
                _ = write!(out, "{:X}\r\n", part.len());
                out.extend_from_slice(&part);
                out.extend_from_slice(b"\r\n");
            }
            drop(part);
            self.send(&mut out).await?;
        }
        if length.is_none() {
            out.extend_from_slice(b"0\r\n\r\n");
        }
        self.send(&mut out).await
    }

    async fn send(&mut self, out: &mut Vec<u8>) -> Option<()> {
        self.socket.write_all(out).await.ok()?;
        out.clear();
        self.socket.flush().await.ok()?;
        // A client that sends its requests back to back may never make this task wait.
        if !self.received.is_empty() {
            tokio::task::yield_now().await;
        }
        Some(())
    }
}

fn end_head(out: &mut Vec<u8>, is_kept: bool) {
    thread_local! {
        /// A second of Unix time, and its header.
        static DATE: RefCell<(u64, String)> = RefCell::default();
    }
    if !is_kept {
        out.extend_from_slice(b"Connection: close\r\n");
    }
    let now = SystemTime::now().max(UNIX_EPOCH);
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    DATE.with_borrow_mut(|date| {
        if date.0 != second || date.1.is_empty() {
            *date = (second, format!("Date: {}\r\n\r\n", httpdate::HttpDate::from(now)));
        }
        out.extend_from_slice(date.1.as_bytes());
    });
}
