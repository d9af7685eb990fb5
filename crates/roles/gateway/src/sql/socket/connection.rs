//! Reads a socket, keeps the ids that its client has chosen, and hands each request to its stream.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_hrana::{
    ClientMessage, Error, ServerMessage, SocketRequest, SocketResponse, Stmt, StreamRequest, StreamResponse,
};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use super::intake::Intake;
use super::stored::StoredSql;
use super::stream::{Job, Stream, Work, no_cursor};
use super::{Share, Socket, oversized};
use crate::body::{Charge, Payer, SLIGHT_BYTES, SMALL_BYTES, SQL_BYTES_MAX};
use crate::failure::Failure;
use crate::routing::Meant;

const STREAMS_MAX: usize = 1024;
/// The streams past that or without room, whose ids stay taken until the client closes them.
const REFUSED_STREAMS_MAX: usize = 16 * STREAMS_MAX;
/// So many of a stream's requests are always read, or a `COMMIT` could lie unread behind those that wait for it.
const STREAM_REQUESTS: usize = 4;
/// The other requests in flight hold at most this much, and reading stops until some are answered. The rest of a
/// large one is charged to the gateway's budget, so that one alone can't stop the socket.
const IN_FLIGHT_BYTES: usize = 8 << 20;
const MESSAGES_PER_TURN: u64 = 16;
const CLOSE_REASON_BYTES_MAX: usize = 123;
const FAREWELL_TIME: Duration = Duration::from_secs(1);

/// Why the server closes a socket.
pub struct Closing(CloseFrame);

impl Closing {
    pub fn new(code: CloseCode, reason: impl Display) -> Self {
        let mut reason = reason.to_string();
        reason.truncate(reason.floor_char_boundary(CLOSE_REASON_BYTES_MAX));
        Self(CloseFrame { code, reason: reason.into() })
    }

    /// There is no room for what the client has sent, and no way to refuse just that.
    pub fn busy(failure: Failure) -> Self {
        Self::new(CloseCode::Again, failure.message)
    }

    pub fn violation(reason: impl Display) -> Self {
        Self::new(CloseCode::Policy, reason)
    }
}

pub struct Connection {
    socket: Arc<Socket>,
    /// From the latest `hello`. It is checked again for each request.
    token: Option<(Arc<str>, Payer)>,
    streams: HashMap<i32, Queue>,
    refused_streams: HashSet<i32>,
    /// The latest to be opened, until it has had a request.
    new_stream: Option<i32>,
    /// Each cursor's stream. An id stays taken until it is closed, even if the cursor failed to open.
    cursors: HashMap<i32, i32>,
    stored: StoredSql,
    /// Bounds the streams' queues.
    in_flight: Arc<Semaphore>,
}

#[derive(Clone)]
struct Queue {
    jobs: mpsc::UnboundedSender<Box<Job>>,
    /// For the requests that needn't wait for room.
    turns: Arc<Semaphore>,
}

enum Sorted {
    Answered(Result<SocketResponse, Error>),
    Queued { stream: Queue, work: Work, inlined_bytes: usize },
}

impl Connection {
    pub fn new(socket: Arc<Socket>) -> Self {
        let (streams, refused_streams, cursors, stored) = Default::default();
        Self {
            socket,
            token: None,
            streams,
            refused_streams,
            new_stream: None,
            cursors,
            stored,
            in_flight: Arc::new(Semaphore::new(IN_FLIGHT_BYTES)),
        }
    }

    pub async fn run(mut self, mut intake: Intake) {
        let (gateway, outbox) = (self.socket.gateway.clone(), self.socket.outbox.clone());
        let socket = self.socket.clone();
        let closing = tokio::select! {
            never = socket.keep_pinging() => never,
            closing = self.read(&mut intake) => closing.err(),
            () = outbox.closed() => None,
        };
        self.socket.closed.cancel();
        outbox.send((Message::Close(closing.map(|closing| closing.0)), Share::default())).await.ok();
        drop(self);
        // Unread requests would turn the close into a reset, and the client would never see its reason.
        let unread = async {
            while let Ok(Some(_)) = intake.next(&gateway.bodies, None).await {
                tokio::task::yield_now().await;
            }
        };
        timeout(FAREWELL_TIME, unread).await.ok();
    }

    async fn read(&mut self, intake: &mut Intake) -> Result<(), Closing> {
        let gateway = self.socket.gateway.clone();
        let stopping = gateway.stopping.child_token();
        let mut no_hello = pin!(sleep(gateway.bodies.stall_time));
        for count in 1_u64.. {
            // A client that keeps the socket full would otherwise keep the thread.
            if count.is_multiple_of(MESSAGES_PER_TURN) {
                tokio::task::yield_now().await;
            }
            let payer = self.token.as_ref().map(|(_, payer)| *payer);
            let next = tokio::select! {
                biased;
                () = &mut no_hello, if payer.is_none() => {
                    return Err(Closing::violation("no hello arrived"));
                }
                next = intake.next(&gateway.bodies, payer) => next?,
                () = async { stopping.cancelled().await; self.quiet().await } => {
                    return Err(Closing::new(CloseCode::Away, "the gateway is stopping"));
                }
            };
            let Some(message) = next else { break };
            if let Message::Pong(number) = &message {
                let number = number[..].try_into().map_or(0, u64::from_be_bytes);
                self.socket.pong.send_modify(|pong| *pong = number.max(*pong));
            }
            if let Message::Frame(start) = &message {
                self.refuse_oversized(start.payload()).await?;
            }
            match self.socket.decode(message, payer.unwrap_or_default())? {
                Some((ClientMessage::Hello { jwt }, _)) => self.hello(jwt.unwrap_or_default()).await?,
                Some((ClientMessage::Request { request_id, request }, bytes)) => {
                    self.request(request_id, bytes, |it, payer| it.sort(request, payer)).await?;
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Resolves when closing the socket would fail no request and end no transaction.
    async fn quiet(&self) {
        while !self.streams.is_empty() || self.in_flight.available_permits() < IN_FLIGHT_BYTES {
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn hello(&mut self, token: String) -> Result<(), Closing> {
        let Socket { gateway, place, address, .. } = &*self.socket;
        let grant = crate::sql::admit(gateway, place, &token).await.flatten();
        let payer = match grant
            .and_then(|grant| address.destination(&grant).map(|to| gateway.bodies.payer(to)))
        {
            Ok(payer) => payer,
            Err(failure) => {
                gateway.metrics.failed(&failure);
                let closing = Closing::violation(&failure.message);
                self.socket.send(ServerMessage::HelloError { error: failure.into() }, Share::default()).await;
                return Err(closing);
            }
        };
        self.token = Some((token.into(), payer));
        self.socket.send(ServerMessage::HelloOk, Share::default()).await;
        Ok(())
    }

    async fn refuse_oversized(&mut self, start: &[u8]) -> Result<(), Closing> {
        let failure = Failure::too_large(format_args!("the message is over {SQL_BYTES_MAX} bytes"));
        let (request_id, stream_id) =
            oversized::ids(start).ok_or_else(|| Closing::new(CloseCode::Size, &failure.message))?;
        let write = Work::Run(StreamRequest::Execute { stmt: Stmt::default() });
        self.request(request_id, 0, |it, _| it.queue(stream_id, write, Err(failure.into()))).await
    }

    async fn request(
        &mut self,
        request_id: i32,
        bytes: usize,
        sort: impl FnOnce(&mut Self, Payer) -> Result<Sorted, Closing>,
    ) -> Result<(), Closing> {
        let (token, payer) =
            self.token.clone().ok_or_else(|| Closing::violation("a request came before hello"))?;
        let meant = Meant::now();
        match sort(self, payer)? {
            Sorted::Answered(result) => self.answer(request_id, result).await,
            Sorted::Queued { stream, work, inlined_bytes } => {
                let bytes = bytes + inlined_bytes;
                let charge = match work {
                    // These free what the socket holds, and are too small to matter.
                    Work::Close | Work::CloseCursor { .. } | Work::FetchCursor { .. } => {
                        Ok(Charge::default())
                    }
                    _ if bytes > SMALL_BYTES => self.socket.gateway.bodies.charge(payer, bytes),
                    _ => self.socket.keep(payer, bytes.max(SLIGHT_BYTES)),
                };
                let (work, charge) = match charge {
                    Ok(charge) => (work, charge),
                    Err(failure) => (work.refused(failure.into()), Charge::default()),
                };
                // A closed stream counts against no limit, so its last request must.
                let turn = stream.turns.try_acquire_owned().ok().filter(|_| !matches!(work, Work::Close));
                let room = bytes.clamp(SLIGHT_BYTES, SMALL_BYTES) as u32;
                let allowed = match turn {
                    None => self.in_flight.clone().acquire_many_owned(room).await.ok(),
                    turn => turn,
                };
                let pong = *self.socket.pong.borrow();
                stream
                    .jobs
                    .send(Job { request_id, token, work, meant, pong, share: (allowed, charge) }.into())
                    .ok();
            }
        }
        Ok(())
    }

    async fn answer(&self, request_id: i32, result: Result<SocketResponse, Error>) {
        self.socket.send(ServerMessage::response(request_id, result), Share::default()).await;
    }

    fn sort(&mut self, request: SocketRequest, payer: Payer) -> Result<Sorted, Closing> {
        let shared = SocketResponse::Shared;
        Ok(match request {
            SocketRequest::OpenStream { stream_id } => {
                if self.streams.contains_key(&stream_id) || self.refused_streams.contains(&stream_id) {
                    return Err(Closing::violation(format_args!("stream {stream_id} is already open")));
                }
                if self.refused_streams.len() >= REFUSED_STREAMS_MAX {
                    return Err(Closing::violation(too_many_streams().message));
                }
                let has_place = (self.streams.len() < STREAMS_MAX).then_some(()).ok_or_else(too_many_streams);
                let jobs = match has_place.and_then(|()| Ok(Stream::start(self.socket.clone(), payer)?)) {
                    Ok(jobs) => jobs,
                    Err(refusal) => {
                        self.refused_streams.insert(stream_id);
                        return Ok(Sorted::Answered(Err(refusal)));
                    }
                };
                self.streams.insert(stream_id, Queue { jobs, turns: Semaphore::new(STREAM_REQUESTS).into() });
                self.new_stream = Some(stream_id);
                self.socket.is_ahead.store(false, Relaxed);
                Sorted::Answered(Ok(SocketResponse::OpenStream))
            }
            SocketRequest::CloseStream { stream_id } => {
                let sorted = self.queue(stream_id, Work::Close, Ok(0))?;
                self.streams.remove(&stream_id);
                self.refused_streams.remove(&stream_id);
                self.cursors.retain(|_, stream| *stream != stream_id);
                sorted
            }
            SocketRequest::OnStream { stream_id, mut request } => {
                let is_new = self.new_stream.take() == Some(stream_id);
                self.socket.is_ahead.store(is_new, Relaxed);
                let inlined = self.stored.inline(&mut request);
                self.queue(stream_id, Work::Run(request), inlined)?
            }
            SocketRequest::StoreSql { sql_id, sql } => {
                let stored = self.stored.store(sql_id, sql, |bytes| self.socket.keep(payer, bytes));
                Sorted::Answered(stored.map(|()| shared(StreamResponse::StoreSql)))
            }
            SocketRequest::CloseSql { sql_id } => {
                self.stored.close(sql_id);
                Sorted::Answered(Ok(shared(StreamResponse::CloseSql)))
            }
            SocketRequest::OpenCursor { stream_id, cursor_id, mut batch } => {
                if self.cursors.len() >= STREAMS_MAX || self.cursors.insert(cursor_id, stream_id).is_some() {
                    return Err(Closing::violation(format_args!(
                        "cursor {cursor_id} is already open, or too many are"
                    )));
                }
                let inlined = self.stored.inline_batch(&mut batch);
                self.queue(stream_id, Work::OpenCursor { cursor_id, batch }, inlined)?
            }
            SocketRequest::FetchCursor { cursor_id, max_count } => match self.cursors.get(&cursor_id) {
                Some(stream_id) => {
                    self.queue(*stream_id, Work::FetchCursor { cursor_id, max_count }, Ok(0))?
                }
                None => Sorted::Answered(Err(no_cursor(cursor_id))),
            },
            // Its stream may have closed it already.
            SocketRequest::CloseCursor { cursor_id } => match self.cursors.remove(&cursor_id) {
                Some(stream_id) => self.queue(stream_id, Work::CloseCursor { cursor_id }, Ok(0))?,
                None => Sorted::Answered(Ok(SocketResponse::CloseCursor)),
            },
        })
    }

    fn queue(&self, stream_id: i32, work: Work, inlined: Result<usize, Error>) -> Result<Sorted, Closing> {
        if self.refused_streams.contains(&stream_id) {
            return Ok(Sorted::Answered(match work {
                Work::Close => Ok(SocketResponse::CloseStream),
                Work::CloseCursor { .. } => Ok(SocketResponse::CloseCursor),
                _ => Err(too_many_streams()),
            }));
        }
        let stream = self.streams.get(&stream_id);
        let stream =
            stream.ok_or_else(|| Closing::violation(format_args!("stream {stream_id} is not open")))?;
        let (work, inlined_bytes) = match inlined {
            Ok(bytes) => (work, bytes),
            Err(error) => (work.refused(error), 0),
        };
        Ok(Sorted::Queued { stream: stream.clone(), work, inlined_bytes })
    }
}

fn too_many_streams() -> Error {
    Failure::overloaded(
        format_args!("a socket has at most {STREAMS_MAX} streams, and fewer if its team is short of memory"),
        1000,
    )
    .into()
}
