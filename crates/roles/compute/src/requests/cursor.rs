//! Answers a cursor.
//!
//! A cursor's baton comes first, yet must describe the stream after the batch. So the engine holds entries back until
//! only queries are left to run, and then says how the stream will be. Only a large result starts to leave that early.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use tidewell_admission::Pass;
use tidewell_core::Position;
use tidewell_executor::{enter_line, leave_line};
use tidewell_hrana::{Batch, CursorEntry, CursorRequest, CursorResponse, Form, write_entry, write_json_line};
use tidewell_net::Link;
use tidewell_sql_text::guess;
use tidewell_sqlite::crash::blamed;
use tidewell_streams::{CursorChunk, Outcome, Session};
use tidewell_wire::compute::{ComputeError, SqlOnce};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::arrival::Arrival;
use super::body::parse;
use super::desk::Desk;
use super::exchange::{Cut, Exchange, leave_line_unless, note_if_open};
use super::parts::{Outlet, PART_BYTES, Reply};
use crate::bulk::Paid;
use crate::failure;
use crate::host::send_clues;
use crate::streams::{BLOCKING_IDLE_MAX, TRANSACTION_IDLE_MAX};

/// What may gather unread for the sake of a request that waits its turn. A pipeline's answer may be as large.
const GATHERED_BYTES_MAX: usize = 160 << 20;
/// Past that, how long the request waits for the cursor's reader, who is most likely waiting for it.
const STANDOFF_TIME_MAX: Duration = Duration::from_secs(2);
const UNREAD: &str = "its cursor was not read to the end";

pub async fn answer(
    desk: &Arc<Desk>,
    arrival: Arrival,
    call: Box<SqlOnce>,
    gateway: Link,
    paid: Paid,
) -> Reply {
    let (sql, database) = (&call.sql, call.sql.target.database);
    let CursorRequest { baton, batch } = parse(&sql.body).await?;
    batch.validate().map_err(failure::for_request)?;
    send_clues(&desk.host.context, &sql.target, batch.steps.iter().map(|step| &step.stmt));
    leave_line_unless(guess::likely_to_write(batch.steps.iter().map(|step| &step.stmt))).await;
    let likely_to_commit = |open| guess::likely_to_commit(open, batch.steps.iter().map(|step| &step.stmt));
    let (exchange, session, pass) = Exchange::begin(
        desk,
        &arrival,
        &call,
        gateway,
        (baton.as_deref(), Form::Cursor(&batch)),
        likely_to_commit,
    )
    .await?;
    let (kept, (first, reply)) = (desk.clone(), oneshot::channel());
    let responding = Box::pin(async move {
        let response = Response {
            outlet: exchange.outlet(&kept.parts, first),
            exchange,
            desk: &kept,
            outcome: None,
            unsent: Vec::new(),
            counted: None,
            step_ends: Vec::new(),
            step: 0,
            started: false,
        };
        paid.over(blamed(database, response.run(arrival, pass, session, batch))).await;
    });
    // Until its first part has left it runs in this task, which has its place in the database's line and its team's turns.
    let reply = match select(responding, reply).await {
        Either::Left(((), reply)) => reply.await,
        Either::Right((reply, rest)) => {
            desk.host.context.spawn(rest);
            reply
        }
    };
    reply.unwrap_or(Err(ComputeError::OutcomeUnknown))
}

struct Response<'a> {
    exchange: Exchange,
    desk: &'a Desk,
    outlet: Outlet<'a>,
    outcome: Option<Box<Outcome>>,
    unsent: Vec<u8>,
    counted: Option<Box<dyn Send + Sync>>,
    /// Each finished step, and where its entries end in `unsent`. Kept only until the first part leaves.
    step_ends: Vec<(u32, usize)>,
    step: u32,
    /// The baton has left.
    started: bool,
}

/// Why a response ended before its batch did.
enum Stop {
    ClientGone,
    /// With the reason for its transaction's end.
    ClientStalled(&'static str),
    Failed(ComputeError),
}

impl Response<'_> {
    async fn run(mut self, arrival: Arrival, pass: Pass, mut session: Box<Session>, batch: Batch) {
        let (access, (sender, chunks)) = (self.exchange.access, mpsc::channel(1));
        let batch_ends = async {
            let sender = sender;
            let last_entries = session.cursor(&batch, access, &sender).await;
            note_if_open(&session);
            last_entries
        };
        let (desk, permit) = (self.desk, self.exchange.permit.clone());
        let ends_with_its_client = self.exchange.ends_with_its_client();
        let is_futile =
            || ends_with_its_client && guess::only_read(batch.steps.iter().map(|step| &step.stmt));
        enter_line().await;
        let ran = {
            let work = pin!(permit.over(async { tokio::join!(biased; batch_ends, self.stream(chunks)) }));
            arrival.run(desk, pass, work, is_futile).await
        };
        leave_line().await;
        let (last_entries, streamed) = match ran {
            Ok(ran) => ran,
            Err(lapse) => {
                drop(session);
                return self.fail(lapse).await;
            }
        };
        let last_entries = match last_entries {
            Ok(entries) => entries,
            Err(error) => return self.outlet.reply(Err(self.exchange.refuse(session, error))),
        };
        self.gather(&last_entries);
        drop(last_entries);
        match streamed {
            Err(Stop::ClientStalled(reason)) => session.abort(reason),
            Err(Stop::Failed(_)) => session.abort(UNREAD),
            _ => {}
        }
        let concluded = self.exchange.conclude(&mut session).await;
        self.outlet.spent = session.spent();
        let committed = session.report().commits > 0;
        let rest = if self.started || streamed.is_err() {
            if self.started && self.exchange.is_listed() {
                self.exchange.park(*session);
            } else {
                drop(session);
            }
            match (streamed, concluded) {
                (Err(Stop::ClientGone | Stop::ClientStalled(_)), _) => return,
                (Ok(()), Ok(position)) => Ok((position, self.take(None))),
                _ if committed => Err(ComputeError::OutcomeUnknown),
                (Err(Stop::Failed(failure)), _) | (_, Err(Cut { failure, .. })) => Err(failure),
            }
        } else {
            concluded.or_else(|cut| self.cut(cut, &batch)).and_then(|position| {
                let baton = self.exchange.hand_on(&self.desk.batons, session, position)?;
                Ok((position, self.take(baton)))
            })
        };
        match rest {
            Ok((position, rest)) => _ = self.outlet.finish(position, rest).await,
            Err(failure) => self.fail(failure).await,
        }
    }

    /// Lets go of the database, and tells the client when it next reads.
    async fn fail(self, failure: ComputeError) {
        let Self { mut outlet, exchange, unsent, counted, .. } = self;
        drop((exchange, unsent, counted));
        timeout(TRANSACTION_IDLE_MAX, outlet.demanded()).await.ok();
        outlet.reply(Err(failure));
    }

    /// Sends parts while the batch runs. Returning drops `chunks`, which stops the batch.
    async fn stream(&mut self, mut chunks: mpsc::Receiver<CursorChunk>) -> Result<(), Stop> {
        while let Some(mut chunk) = chunks.recv().await {
            self.outcome = self.outcome.take().or(chunk.outcome.take());
            let seen = chunk.seen;
            self.gather(&chunk.entries);
            drop(chunk);
            if self.unsent.len() < PART_BYTES || !self.demanded().await? {
                continue;
            }
            tidewell_admission::keep();
            self.exchange.release(seen, false).await.map_err(Stop::Failed)?;
            self.exchange.permit.allow_answer().await.map_err(Stop::Failed)?;
            let baton = (!self.started).then(|| self.early_baton(seen)).transpose().map_err(Stop::Failed)?;
            let mut ready = self.take(baton);
            self.outlet.send(seen, &mut ready, false);
            while !ready.is_empty() && self.demanded().await? {
                self.outlet.send(seen, &mut ready, false);
            }
            self.unsent.extend_from_slice(&ready);
            self.count_unsent();
        }
        Ok(())
    }

    /// Waits for the client to want a part. Gives false if it has sent its next request instead, without reading
    /// on: then the batch should run to its end, if there is room.
    async fn demanded(&mut self) -> Result<bool, Stop> {
        let (database, since) = (&self.exchange.visit, Instant::now());
        let holds_lock = self.outcome.as_ref().is_some_and(|outcome| outcome.holds_write_lock);
        let stalled = async {
            while since.elapsed() < TRANSACTION_IDLE_MAX {
                sleep(BLOCKING_IDLE_MAX / 10).await;
                if since.elapsed() >= BLOCKING_IDLE_MAX && holds_lock && database.writer_waits() {
                    break;
                }
            }
        };
        let has_room = self.unsent.len() < GATHERED_BYTES_MAX;
        let awaited = async {
            database.streams.awaited(self.exchange.ticket.stream).await;
            if has_room {
                return Ok(false);
            }
            sleep(STANDOFF_TIME_MAX).await;
            Err(Stop::ClientStalled("a statement was sent while over 160 MiB of a cursor's rows were unread"))
        };
        tokio::select! {
            biased;
            demanded = self.outlet.demanded() => if demanded { Ok(true) } else { Err(Stop::ClientGone) },
            outcome = awaited => outcome,
            () = database.claim().ended() => Err(Stop::Failed(ComputeError::NotHere)),
            () = self.exchange.gateway_lost() => Err(Stop::ClientGone),
            () = stalled => Err(Stop::ClientStalled(UNREAD)),
        }
    }

    fn early_baton(&mut self, position: Position) -> Result<String, ComputeError> {
        let outcome = self.outcome.as_ref().expect("it came with the first chunk");
        if outcome.needs_connection {
            self.exchange.list()?;
        } else {
            self.exchange.unlist();
        }
        Ok(self.exchange.baton(
            &self.desk.batons,
            &outcome.state,
            outcome.needs_connection,
            outcome.stream_state,
            position,
        ))
    }

    fn gather(&mut self, entries: &[CursorEntry]) {
        for entry in entries {
            write_entry(entry, &mut self.unsent);
            match entry {
                CursorEntry::StepBegin { step, .. } => self.step = *step,
                CursorEntry::StepEnd { .. } if !self.started => {
                    self.step_ends.push((self.step, self.unsent.len()))
                }
                CursorEntry::StepError { step, .. } if !self.started => {
                    self.step_ends.push((*step, self.unsent.len()))
                }
                _ => {}
            }
        }
        self.count_unsent();
    }

    fn count_unsent(&mut self) {
        let (visit, bytes) = (&mut self.exchange.visit, self.unsent.len());
        visit.buffer(bytes);
        self.counted = Some(visit.engine.count_answer(bytes));
    }

    /// Replaces the entries of every step after the last durable commit.
    fn cut(&mut self, Cut { kept, failure }: Cut, batch: &Batch) -> Result<Position, ComputeError> {
        let Some(kept) = kept else { return Err(failure) };
        let end = self.step_ends.iter().rfind(|(step, _)| *step <= kept.step).map_or(0, |(_, end)| *end);
        self.unsent.truncate(end);
        let error = failure::for_statement(failure);
        for step in kept.step + 1..batch.steps.len() as u32 {
            write_entry(&CursorEntry::StepError { step, error: error.clone() }, &mut self.unsent);
        }
        Ok(kept.position)
    }

    /// Takes what has gathered. The first part starts with the baton.
    fn take(&mut self, baton: Option<String>) -> Bytes {
        let entries = std::mem::take(&mut self.unsent);
        if std::mem::replace(&mut self.started, true) {
            return entries.into();
        }
        let mut part = Vec::with_capacity(entries.len() + 256);
        write_json_line(&CursorResponse { baton, base_url: None }, &mut part);
        part.extend_from_slice(&entries);
        part.into()
    }
}
