//! One stream of a socket. It runs each request as a pipeline of its own, and keeps the baton in between.

use std::sync::Arc;

use tidewell_hrana::{
    Batch, CursorEntry, CursorRequest, Error, Event, Manner, PipelineRequest, PipelineResponse,
    ServerMessage, SocketResponse, StreamRequest, StreamResponse, StreamState, as_socket_message, code,
};
use tidewell_wire::baton::{Baton, REPEATED_COMMIT};
use tokio::sync::mpsc;

use super::django::DjangoGuard;
use super::{Share, Socket};
use crate::auth::Grant;
use crate::body::{Charge, Payer, chew};
use crate::failure::{Failure, Result};
use crate::meter::Till;
use crate::routing::Meant;
use crate::sql::forward::Sender;
use crate::sql::outline::{self, Walk};
use crate::sql::stranded;
use crate::sql::translate::{Cursor, Translator, parse_answer};

pub struct Job {
    pub request_id: i32,
    pub token: Arc<str>,
    pub work: Work,
    pub meant: Meant,
    /// The latest ping that the client had answered when it sent this.
    pub pong: u64,
    pub share: Share,
}

pub enum Work {
    Run(StreamRequest),
    OpenCursor {
        cursor_id: i32,
        batch: Batch,
    },
    FetchCursor {
        cursor_id: i32,
        max_count: u32,
    },
    CloseCursor {
        cursor_id: i32,
    },
    Close,
    /// A request that the gateway won't run. It keeps its place in the order, since it aborts the transaction that is
    /// open by then.
    Refuse(Error, Option<outline::Request>),
}

impl Work {
    /// The same request, with no more of it than its refusal needs.
    pub fn refused(self, error: Error) -> Self {
        Self::Refuse(error, self.outline())
    }

    fn has_forgettable_setting(&self) -> bool {
        let sql = match self {
            Self::Run(StreamRequest::Execute { stmt }) => stmt.sql.as_ref().filter(|sql| {
                let first = || tidewell_sql_text::tokens(sql).next();
                sql.len() <= 4096 || first().is_some_and(|word| word.is_any(&["CREATE", ";"]))
            }),
            Self::Run(StreamRequest::Sequence { sql, .. }) => sql.as_ref(),
            _ => None,
        };
        sql.is_some_and(|sql| chew(sql.len(), || tidewell_streams::ends_in_forgettable(sql)))
    }

    /// Whether it could begin a transaction, and is as `execute` or `executeMultiple` of `@libsql/client` send it.
    fn is_lone_begin(&self) -> bool {
        let sql = match self {
            Self::Run(StreamRequest::Execute { stmt }) if stmt.want_rows == Some(true) => &stmt.sql,
            Self::Run(StreamRequest::Sequence { sql, .. }) => sql,
            _ => return false,
        };
        sql.as_ref().is_some_and(|sql| chew(sql.len(), || tidewell_sql_text::may_begin(sql)))
    }

    fn outline(self) -> Option<outline::Request> {
        match self {
            Self::Run(request) => Some((&request).into()),
            Self::OpenCursor { batch, .. } => Some((&batch).into()),
            Self::Refuse(_, outline) => outline,
            _ => None,
        }
    }
}

enum Done {
    Response(SocketResponse),
    /// The whole message, made from the compute's own JSON.
    Text(String),
}

/// What a stream takes beside its future: its task, its channel, its baton and its token's grant.
const TASK_BYTES: usize = 3 << 10;

fn size_of_output<A, B, T>(_: fn(A, B) -> T) -> usize {
    size_of::<T>()
}

pub struct Stream {
    socket: Arc<Socket>,
    /// It counts only answers that come from a compute.
    till: Till,
    _charge: Charge,
    baton: Option<String>,
    state: StreamState,
    /// That baton's stream and sequence, and how many requests have failed to move it on.
    turn: ((u64, u64), u32),
    /// The ping that went out just before the latest answer that left the stream's transaction forfeited.
    forfeited_at: u64,
    /// For the request in hand.
    manner: Manner,
    /// What the baton was issued under. It closes the stream even if the token has expired since.
    grant: Option<Grant>,
    /// As of when the latest request arrived.
    meant: Meant,
    /// Its id, its entries until they fail, and whether those only tell of a refusal.
    cursor: Option<(i32, Option<Cursor>, bool)>,
    django: DjangoGuard,
}

pub fn no_cursor(id: i32) -> Error {
    Error::new(code::CURSOR_NOT_OPEN, format!("cursor {id} is not open"))
}

impl Stream {
    /// The stream pays for itself until it has ended, which may be long after its client has closed it.
    /// Its jobs are boxed, since a channel keeps room for dozens.
    pub fn start(socket: Arc<Socket>, payer: Payer) -> Result<mpsc::UnboundedSender<Box<Job>>> {
        let charge = socket.keep(payer, size_of_output(Self::run) + TASK_BYTES)?;
        let (sender, jobs) = mpsc::unbounded_channel();
        let gateway = socket.gateway.clone();
        let (state, forfeited_at, manner) = Default::default();
        let stream = Self {
            till: socket.till.beside(),
            _charge: charge,
            socket,
            baton: None,
            state,
            turn: Default::default(),
            forfeited_at,
            manner,
            grant: None,
            meant: Meant::now(),
            cursor: None,
            django: DjangoGuard::NEW,
        };
        // Boxed, or each step of spawning would copy its kilobytes.
        gateway.node.network.executor().spawn(gateway.tasks.track_future(Box::pin(stream.run(jobs))));
        Ok(sender)
    }

    async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Box<Job>>) {
        let mut next = jobs.recv().await;
        while let Some(Job { request_id, token, mut work, meant, pong, mut share }) =
            next.filter(|_| !self.socket.outbox.is_closed()).map(|job| *job)
        {
            self.till.set_waived(true);
            (self.meant, next) = (meant, jobs.try_recv().ok());
            work = self.django.vet(work);
            // The engine must see these together with a close that the client has sent right behind them.
            let may_be_lone = self.socket.is_blind && self.baton.is_none();
            if next.is_none() && (work.has_forgettable_setting() || may_be_lone && work.is_lone_begin()) {
                match Box::pin(self.sent_already(&mut jobs)).await {
                    Ok(job) => next = job,
                    Err(error) => work = work.refused(error),
                }
            }
            let is_last = matches!(next.as_deref(), Some(Job { work: Work::Close, .. }));
            let expects_transaction = self.state.standing.is_forfeited() && pong < self.forfeited_at;
            self.manner = Manner { expects_transaction, ..Manner::of_version(self.socket.is_blind) };
            self.state = self.state.step(self.manner.dialect, Event::Request { expects_transaction }).0;
            let result = self.work((request_id, &token), work, is_last, &mut share.1).await;
            let encode = |result| self.socket.encode(ServerMessage::response(request_id, result));
            let message = match result {
                Ok(Done::Text(text)) => text.into(),
                Ok(Done::Response(response)) => encode(Ok(response)),
                Err(error) => encode(Err(error)),
            };
            share.1.end_parsing();
            self.till.count(message.len());
            if self.state.standing.is_forfeited() {
                self.forfeited_at = self.socket.ping().await;
            }
            self.socket.outbox.send((message, share)).await.ok();
            if next.is_none() {
                next = jobs.recv().await;
            }
        }
        self.close().await;
    }

    /// The stream's next request, if the client sent that before it could have had an answer.
    async fn sent_already(
        &self,
        jobs: &mut mpsc::UnboundedReceiver<Box<Job>>,
    ) -> Result<Option<Box<Job>>, Error> {
        let (ping, mut pongs) = (self.socket.ping().await, self.socket.pong.subscribe());
        let unanswered = || {
            Failure::unavailable("this request did not run, since the client hasn't answered a ping").into()
        };
        tokio::select! {
            biased;
            job = jobs.recv() => job.map(Some).ok_or_else(unanswered),
            _ = pongs.wait_for(|pong| *pong >= ping) => Ok(jobs.try_recv().ok()),
            () = tokio::time::sleep(self.socket.gateway.bodies.stall_time) => Err(unanswered()),
        }
    }

    /// The answer is added to `charge`.
    async fn work(
        &mut self,
        (request_id, token): (i32, &str),
        work: Work,
        is_last: bool,
        charge: &mut Charge,
    ) -> Result<Done, Error> {
        match &work {
            Work::Run(StreamRequest::Execute { stmt }) if stmt.sql.as_deref() == Some(REPEATED_COMMIT) => {
                // The baton would answer for the first of them, and its client asks about the last.
                if self.turn.1 > 1 {
                    return Err(Failure::outcome_unknown(
                        "several requests have gone unanswered on this stream",
                    )
                    .into());
                }
            }
            Work::Run(StreamRequest::GetAutocommit) => {}
            _ => self.turn.1 = self.turn.1.saturating_add(1),
        }
        let response = match work {
            Work::Run(_) | Work::OpenCursor { .. } if self.cursor.is_some() => self.refused(
                Error::new(code::PROTOCOL_ERROR, "the stream has a cursor open"),
                work.outline(),
                false,
            ),
            Work::Refuse(error, outline) => self.refused(error, outline, true),
            Work::Run(request) => {
                let outline = (&request).into();
                // Clients send a close right behind a lone statement, and this saves it a round trip.
                let requests = [request].into_iter().chain(is_last.then_some(StreamRequest::Close)).collect();
                let request = PipelineRequest { baton: self.baton.clone(), requests };
                let mut payer = Default::default();
                let sent = async {
                    let translator = self.authorize(token).await?;
                    payer = translator.gateway.bodies.payer(translator.to);
                    translator.unparsed_pipeline(request, charge).await
                };
                let sent = sent.await;
                let relay = |json: &[u8]| chew(json.len(), || as_socket_message(json, is_last, request_id));
                let json = sent.as_ref().ok().filter(|_| !self.socket.protobuf);
                if let Some((baton, text)) = json.and_then(|(_, json)| relay(json)) {
                    self.take_baton(baton);
                    return Ok(Done::Text(text));
                }
                if let Ok((_, json)) = &sent {
                    self.socket.gateway.bodies.await_room_to_parse(payer, json, charge).await;
                }
                let response: PipelineResponse = match sent.and_then(|(_, json)| parse_answer(&json)) {
                    Ok(response) => response,
                    Err(failure) => return self.failed(failure, Some(outline)).map(Done::Response),
                };
                self.take_baton(response.baton);
                let result = response.results.into_iter().next();
                result
                    .ok_or_else(|| Failure::outcome_unknown("the answer is empty"))?
                    .into_result()
                    .map(SocketResponse::Shared)
            }
            Work::OpenCursor { cursor_id, batch } => {
                let outline = (&batch).into();
                let request = CursorRequest { baton: self.baton.clone(), batch };
                let sent = async { self.authorize(token).await?.cursor(request, charge).await }.await;
                let (start, cursor) = match sent {
                    Ok(opened) => opened,
                    Err(failure) => return self.failed(failure, Some(outline)).map(Done::Response),
                };
                self.take_baton(start.baton);
                self.cursor = Some((cursor_id, Some(cursor), self.till.is_waived()));
                Ok(SocketResponse::OpenCursor)
            }
            Work::FetchCursor { cursor_id, max_count } => self.fetch(cursor_id, max_count, charge).await,
            Work::CloseCursor { cursor_id } => {
                self.cursor.take_if(|(open, ..)| *open == cursor_id);
                Ok(SocketResponse::CloseCursor)
            }
            Work::Close => {
                self.close().await;
                Ok(SocketResponse::CloseStream)
            }
        };
        response.map(Done::Response)
    }

    async fn fetch(
        &mut self,
        cursor_id: i32,
        max_count: u32,
        charge: &mut Charge,
    ) -> Result<SocketResponse, Error> {
        let (_, slot, is_refused) = self
            .cursor
            .as_mut()
            .filter(|(open, ..)| *open == cursor_id)
            .ok_or_else(|| no_cursor(cursor_id))?;
        let Some(cursor) = slot else {
            return Ok(SocketResponse::FetchCursor { entries: Vec::new(), done: true });
        };
        Ok(match cursor.fetch(max_count as usize, charge).await {
            Ok(entries) => {
                self.till.set_waived(entries.is_empty() || *is_refused);
                SocketResponse::FetchCursor { entries, done: cursor.is_done() }
            }
            Err(failure) => {
                *slot = None;
                let entries = self.failed(failure, None).err().map(|error| CursorEntry::Error { error });
                SocketResponse::FetchCursor { entries: entries.into_iter().collect(), done: true }
            }
        })
    }

    async fn authorize(&mut self, token: &str) -> Result<Translator<'_>> {
        let grant = self.socket.gateway.authority.authenticate_sql(&self.socket.place, token).await?;
        translator((&self.socket, &self.till), self.grant.insert(grant), self.meant, self.manner)
    }

    /// As under the token of the last request that was sent on.
    fn last_translator(&self) -> Option<Translator<'_>> {
        translator((&self.socket, &self.till), self.grant.as_ref()?, self.meant, self.manner).ok()
    }

    fn failed(
        &mut self,
        failure: Failure,
        request: Option<outline::Request>,
    ) -> Result<SocketResponse, Error> {
        self.socket.gateway.metrics.failed(&failure);
        let has_say = stranded::has_say(&failure);
        self.refused(failure.into(), request, has_say)
    }

    /// The rest of a transaction must not commit without a request that was refused.
    fn refused(
        &mut self,
        error: Error,
        request: Option<outline::Request>,
        has_say: bool,
    ) -> Result<SocketResponse, Error> {
        // Only a transaction whose connection was given up can have committed unseen.
        let error = match self.read_baton() {
            Some(Baton { held_by: None, state, .. }) => {
                let may_commit = || request.as_ref().is_some_and(|it| it.may_commit(&Default::default()));
                stranded::error_for(state.standing, may_commit, error)
            }
            _ => error,
        };
        let mut walk = Walk::new(self.state, self.manner, &error, has_say);
        let response = request.map(|request| walk.request(&request));
        self.state = walk.state;
        if let Some(baton) = self.read_baton() {
            let gateway = &self.socket.gateway;
            self.last_translator().inspect(|translator| gateway.give_up(translator.to, &baton));
            self.baton = Some(gateway.batons.seal(&baton.after(&error, self.state)));
        }
        match response {
            Some(Ok(rolled_back @ (StreamResponse::Execute { .. } | StreamResponse::Sequence))) => {
                Ok(SocketResponse::Shared(rolled_back))
            }
            _ => Err(error),
        }
    }

    fn take_baton(&mut self, baton: Option<String>) {
        self.baton = baton;
        let (state, turn) =
            self.read_baton().map(|it| (it.state, (it.stream, it.sequence))).unwrap_or_default();
        self.state = state;
        if turn != self.turn.0 {
            self.turn = (turn, 0);
        }
    }

    fn read_baton(&self) -> Option<Baton> {
        self.socket.gateway.batons.read(self.baton.as_ref()?)
    }

    /// Only a stream that a compute holds needs telling.
    async fn close(&mut self) {
        self.cursor = None;
        let held = self.read_baton().filter(|baton| baton.held_by.is_some());
        self.baton = None;
        if let Some((translator, baton)) = self.last_translator().zip(held) {
            self.socket.gateway.close(translator.to, &baton).await;
        }
    }
}

fn translator<'a>(
    (socket, till): (&'a Socket, &'a Till),
    grant: &'a Grant,
    meant: Meant,
    manner: Manner,
) -> Result<Translator<'a>> {
    let to = socket.address.destination_as_of(meant, grant)?;
    Ok(Translator {
        id: tidewell_core::activity::RequestId(rand::random()),
        gateway: &socket.gateway,
        to,
        manner,
        min_position: socket.min_position,
        allowance: &socket.allowance,
        sender: Sender::Socket(&socket.closed),
        till: Some(till),
    })
}
