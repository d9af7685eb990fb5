//! The variants that computes don't speak, as JSON pipelines and cursors: version 1 and protobuf.
//!
//! An answer is parsed here, so a pipeline's must fit in memory. A cursor's is translated as it streams, a row at a
//! time. Each part of either is added to the caller's `charge`, which must last until the client has taken it.

use std::fmt::Display;
use std::sync::Arc;

use axum::response::Response;
use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tidewell_core::Position;
use tidewell_core::activity::RequestId;
use tidewell_hrana::{
    Batch, BatchResult, Compact, CursorEntry, CursorRequest, CursorResponse, Manner, PART_BYTES,
    PipelineRequest, PipelineResponse, Stmt, StmtResult, StreamRequest, StreamResponse, WriteCompact,
    from_json, json_parts, to_json,
};
use tidewell_wire::compute::Endpoint;

use super::forward::{Answer, Query, Sender};
use super::http::{JSON, respond};
use super::{django, stranded};
use crate::body::{Allowance, Charge, Payer, chew};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::meter::Till;
use crate::routing::Destination;

/// For a request and for a pipeline's answer. Escapes can make a text six times as long, and a request must fit in a
/// message between nodes.
pub const JSON_BYTES_MAX: usize = 128 << 20;
const FETCH_BYTES: usize = 256 << 10;
/// A longer line than this doesn't share its buffer with those after it.
const LONG_LINE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub struct Translator<'a> {
    pub id: RequestId,
    pub gateway: &'a Arc<Gateway>,
    pub to: Destination<'a>,
    pub manner: Manner,
    pub min_position: Option<Position>,
    pub allowance: &'a Allowance,
    pub sender: Sender<'a>,
    /// Without one, the compute counts its own answer.
    pub till: Option<&'a Till>,
}

/// A cursor's lines, which the compute's parts may split anywhere.
pub struct Cursor {
    gateway: Arc<Gateway>,
    payer: Payer,
    allowance: Allowance,
    answer: Answer,
    unread: BytesMut,
    /// For the latest part.
    held: Charge,
    /// How much of `unread` is known to hold no line end.
    searched: usize,
}

/// Counts a request's parts.
pub type Counter = fn(&[u8]) -> Result<usize, String>;

/// Its request has run, so this is no refusal.
pub fn no_room_for_answer() -> Failure {
    Failure::outcome_unknown("the answer is too large to hold just now: read it with a cursor")
}

fn no_room_for_rows() -> Failure {
    Failure::outcome_unknown("the rows are too large to hold just now")
}

pub fn no_room_for_read() -> Failure {
    Failure::overloaded("the team or the gateway has too many large answers under way", 1000)
}

/// The failure of SQL that is known to write nothing.
pub fn failure_of_read(failure: Failure) -> Failure {
    if [no_room_for_answer(), no_room_for_rows()].contains(&failure) { no_room_for_read() } else { failure }
}

pub fn parse_answer<T: Compact>(json: &[u8]) -> Result<T> {
    chew(json.len(), || T::parse(json))
        .map_err(|error| Failure::outcome_unknown(format_args!("the answer is malformed: {error}")))
}

impl Translator<'_> {
    /// The charge must last as long as the request does.
    pub fn parse<T, E: Display>(
        self,
        body: &[u8],
        count: Counter,
        parse: fn(&[u8]) -> Result<T, E>,
    ) -> Result<(T, Charge)> {
        let malformed =
            |why: &dyn Display| Failure::violation(format_args!("the request is malformed: {why}"));
        let bodies = &self.gateway.bodies;
        chew(body.len(), || {
            let parts = count(body).map_err(|why| malformed(&why))?;
            let charge = bodies.charge_if_large(bodies.payer(self.to), body.len() + parts * PART_BYTES)?;
            Ok((parse(body).map_err(|why| malformed(&why))?, charge))
        })
    }

    /// The JSON takes the place of the request, in memory and in its charge.
    async fn forward(
        self,
        endpoint: Endpoint,
        request: impl WriteCompact,
        parsed: &mut Charge,
    ) -> Result<Answer> {
        let Self { gateway, to, .. } = self;
        let bytes = request.json_bytes();
        if bytes > JSON_BYTES_MAX {
            let why = format_args!("the request is too large: as JSON it is over {JSON_BYTES_MAX} bytes");
            return Err(Failure::too_large(why));
        }
        parsed.shrink_to_outline();
        let charge = gateway.bodies.charge_if_large(gateway.bodies.payer(to), bytes)?;
        let body = charge.attach(chew(bytes, move || request.to_compact(bytes)));
        self.send(endpoint, body).await
    }

    async fn send(self, endpoint: Endpoint, body: Bytes) -> Result<Answer> {
        let Self { id, gateway, to, manner, min_position, sender, till, .. } = self;
        gateway.forward(&Query { id, to, endpoint, manner, body, min_position, sender, till }).await
    }

    /// `charge` is the request's, and then the answer's. The caller must [end its parsing](Charge::end_parsing).
    pub async fn pipeline(
        self,
        request: PipelineRequest,
        charge: &mut Charge,
    ) -> Result<(Position, PipelineResponse)> {
        let (position, json) = self.unparsed_pipeline(request, charge).await?;
        let bodies = &self.gateway.bodies;
        bodies.await_room_to_parse(bodies.payer(self.to), &json, charge).await;
        Ok((position, parse_answer(&json)?))
    }

    pub async fn unparsed_pipeline(
        self,
        request: PipelineRequest,
        charge: &mut Charge,
    ) -> Result<(Position, Bytes)> {
        self.read_or_give_up(self.forward(Endpoint::Pipeline, request, charge).await?, charge).await
    }

    /// The same for a request that is JSON already.
    pub async fn raw_pipeline(self, body: Bytes) -> Result<(Position, Bytes)> {
        self.read_or_give_up(self.send(Endpoint::Pipeline, body).await?, &mut Charge::default()).await
    }

    async fn read_or_give_up(self, answer: Answer, charge: &mut Charge) -> Result<(Position, Bytes)> {
        let start = answer.start().unwrap_or_default();
        // Nobody will get its baton.
        let give_up =
            || stranded::leading_baton(self.gateway, &start).map(|it| self.gateway.give_up(self.to, &it));
        self.read(answer, charge).await.inspect_err(|_| _ = give_up())
    }

    async fn read(self, mut answer: Answer, charge: &mut Charge) -> Result<(Position, Bytes)> {
        let (bodies, mut bytes) = (&self.gateway.bodies, 0);
        let mut pay = |part: &[u8]| {
            bytes += part.len();
            let more = bodies.charge_answer(self.allowance, bodies.payer(self.to), part.len());
            if bytes > JSON_BYTES_MAX {
                return Err(Failure::outcome_unknown(
                    "the answer is too large to hold: read it with a cursor",
                ));
            }
            more.map(|more| charge.merge(more)).map_err(|_| no_room_for_answer())
        };
        if let Some(whole) = answer.take_whole() {
            pay(&whole)?;
            return Ok((answer.position, whole));
        }
        let mut json = Vec::new();
        while let Some(part) = answer.next_part().await? {
            pay(&part)?;
            json.extend_from_slice(&part);
        }
        Ok((answer.position, json.into()))
    }

    pub async fn cursor(
        self,
        request: CursorRequest,
        parsed: &mut Charge,
    ) -> Result<(CursorResponse, Cursor)> {
        let answer = self.forward(Endpoint::Cursor, request, parsed).await?;
        let (gateway, payer) = (self.gateway.clone(), self.gateway.bodies.payer(self.to));
        let mut cursor = Cursor {
            gateway,
            payer,
            allowance: self.allowance.clone(),
            answer,
            unread: BytesMut::new(),
            held: Charge::default(),
            searched: 0,
        };
        let start = cursor.line(true, &mut Charge::default()).await?.unwrap_or_default();
        Ok((parse_answer(&start)?, cursor))
    }

    pub async fn v1_execute(self, body: &[u8]) -> Result<Response> {
        #[derive(Deserialize)]
        struct Request {
            stmt: Stmt,
        }
        let (Request { stmt }, charge) = self.parse(body, json_parts, from_json)?;
        self.v1(StreamRequest::Execute { stmt }, charge).await
    }

    pub async fn v1_batch(self, body: &[u8], user_agent: &[u8]) -> Result<Response> {
        #[derive(Deserialize)]
        struct Request {
            batch: Batch,
        }
        let (Request { batch }, mut charge) = self.parse(body, json_parts, from_json)?;
        django::refuse_block(&batch).map_err(Failure::of_statement)?;
        if !django::is_many(&batch, user_agent) {
            return self.v1(StreamRequest::Batch { batch }, charge).await;
        }
        let chain = Batch::chain(batch.steps.into_iter().map(|step| step.stmt));
        let (position, result) = self.batch(chain, &mut charge).await?;
        let mut errors = result.step_errors.iter().zip(1..);
        if let Some((error, number)) = errors.find_map(|(error, number)| Some((error.clone()?, number))) {
            let error = if number > 1 { error.after_a_commit(number) } else { error };
            return Err(Failure::of_statement(error));
        }
        self.v1_answer(position, to_json(&Outcome { result }), charge)
    }

    /// Runs a batch on a stream of its own. Gives the results of the steps that ran, unless any failed.
    pub async fn whole_batch(self, batch: Batch, charge: &mut Charge) -> Result<(Position, Vec<StmtResult>)> {
        let (position, result) = self.batch(batch, charge).await?;
        Ok((position, result.whole().map_err(Failure::of_statement)?))
    }

    pub async fn batch(self, batch: Batch, charge: &mut Charge) -> Result<(Position, BatchResult)> {
        let pipeline = PipelineRequest {
            baton: None,
            requests: vec![StreamRequest::Batch { batch }, StreamRequest::Close],
        };
        let (position, response) = self.pipeline(pipeline, charge).await?;
        match response.results.into_iter().next().map(|result| result.into_result()) {
            Some(Ok(StreamResponse::Batch { result })) => Ok((position, result)),
            Some(Err(error)) => Err(Failure::of_statement(error)),
            _ => Err(Failure::outcome_unknown("the answer doesn't match the request")),
        }
    }

    /// Version 1 has no streams, and tells of a failed statement by status.
    async fn v1(self, request: StreamRequest, mut charge: Charge) -> Result<Response> {
        let pipeline = PipelineRequest { baton: None, requests: vec![request, StreamRequest::Close] };
        let (position, response) = self.pipeline(pipeline, &mut charge).await?;
        let body = match response.results.into_iter().next().map(|result| result.into_result()) {
            Some(Ok(StreamResponse::Execute { result })) => to_json(&Outcome { result }),
            Some(Ok(StreamResponse::Batch { result })) => to_json(&Outcome { result }),
            Some(Err(error)) => return Err(Failure::of_statement(error)),
            _ => return Err(Failure::outcome_unknown("the answer doesn't match the request")),
        };
        self.v1_answer(position, body, charge)
    }

    fn v1_answer(self, position: Position, json: Vec<u8>, mut charge: Charge) -> Result<Response> {
        let (bodies, added) = (&self.gateway.bodies, chew(json.len(), || django::blob_bytes(&json)));
        if added > 0 {
            let more = bodies.charge_answer(self.allowance, bodies.payer(self.to), added);
            charge.merge(more.map_err(|_| no_room_for_answer())?);
        }
        let json = chew(json.len(), || django::with_blob_values(json));
        Ok(respond(position, JSON, charge.attach(json).into()))
    }
}

/// An answer of version 1.
#[derive(Serialize)]
struct Outcome<T> {
    result: T,
}

impl Cursor {
    /// Waits for the first entry only, and stops at a modest size. Gives none at the end.
    pub async fn fetch(&mut self, count_max: usize, charge: &mut Charge) -> Result<Vec<CursorEntry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while entries.len() < count_max && bytes < FETCH_BYTES {
            let Some(line) = self.line(entries.is_empty(), charge).await? else { break };
            bytes += line.len();
            entries.push(parse_answer(&line)?);
        }
        Ok(entries)
    }

    pub fn position(&self) -> Position {
        self.answer.position
    }

    /// Pays for a part of its answer, or of what that is turned into.
    pub fn charge_part(&self, bytes: usize) -> Result<Charge> {
        let charge = self.gateway.bodies.charge_answer(&self.allowance, self.payer, bytes);
        charge.map_err(|_| no_room_for_rows())
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty() && self.answer.is_done()
    }

    async fn line(&mut self, wait: bool, charge: &mut Charge) -> Result<Option<BytesMut>> {
        loop {
            if let Some(end) = memchr::memchr(b'\n', &self.unread[self.searched..]) {
                let length = std::mem::take(&mut self.searched) + end + 1;
                let line = self.unread.split_to(length);
                if length > LONG_LINE_BYTES {
                    // Or what follows it would keep its buffer alive.
                    self.unread = self.unread[..].into();
                }
                return Ok(Some(line));
            }
            self.searched = self.unread.len();
            if !wait {
                return Ok(None);
            }
            match self.answer.next_part().await? {
                Some(part) => {
                    let more = self.charge_part(part.len())?;
                    // What was left of the part before is the start of the line that the caller is about to get.
                    charge.merge(std::mem::replace(&mut self.held, more));
                    self.unread.extend_from_slice(&part);
                }
                None if self.unread.is_empty() => return Ok(None),
                None => return Err(Failure::outcome_unknown("the answer is cut short")),
            }
        }
    }
}
