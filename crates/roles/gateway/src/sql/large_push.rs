//! A [push](tidewell_hrana::push) that is too large for one request. Its client can't split a transaction.
//!
//! The body goes to a file first, so that a slow client holds no lock. It is then fed to one transaction in pieces.

use std::collections::VecDeque;
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_hrana::push::{JOINT, OPENING_BYTES, Push};
use tidewell_hrana::{
    Batch, BatchResult, PipelineRequest, PipelineResponse, Step, Stmt, StreamRequest, StreamResponse,
    from_json, to_json,
};
use tidewell_wire::keyring::Access;

use super::forward::Answer;
use super::translate::{Translator, parse_answer};
use crate::body::{Lingering, SQL_BYTES_MAX, chew};
use crate::failure::{Failure, Result};

const BYTES_MAX: u64 = 4 << 30;
const PIECE_BYTES: usize = 8 << 20;

/// It has no condition, which would count steps from the push's start.
#[derive(Deserialize)]
struct RawStep {
    stmt: Box<RawValue>,
}

impl fmt::Display for RawStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, r#"{{"stmt":{}}}"#, self.stmt)
    }
}

impl RawStep {
    fn parse(&self) -> serde_json::Result<Step> {
        Ok(Step { condition: None, stmt: serde_json::from_str(self.stmt.get())? })
    }
}

/// A push's steps, as they were sent.
struct Steps {
    file: BufReader<File>,
    opening: [RawStep; 2],
    closing: [RawStep; 2],
    changes_left: usize,
}

fn malformed(why: impl fmt::Display) -> Failure {
    Failure::too_large(format_args!(
        "the request is over {SQL_BYTES_MAX} bytes, and is not a push of steps within that size: {why}"
    ))
}

fn no_room(error: io::Error) -> Failure {
    Failure::unavailable(format_args!("the gateway's disk can't hold the push: {error}"))
}

/// Also says whether another follows.
fn next_step(file: &mut BufReader<File>) -> io::Result<(RawStep, bool)> {
    let mut within = file.take(SQL_BYTES_MAX as u64);
    let step = RawStep::deserialize(&mut serde_json::Deserializer::from_reader(&mut within))?;
    match within.bytes().find(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace)).transpose()? {
        Some(end @ (b',' | b']')) => Ok((step, end == b',')),
        _ => Err(io::Error::other("its list of steps is malformed")),
    }
}

impl Steps {
    /// Reads it all once, since the first piece needs the mark, which comes last.
    fn open(mut file: File) -> io::Result<Self> {
        file.rewind()?;
        let (mut file, mut envelope) = (BufReader::new(file), Vec::new());
        for _list in ["requests", "steps"] {
            (&mut file).take(OPENING_BYTES as u64).read_until(b'[', &mut envelope)?;
        }
        let opening = [next_step(&mut file)?.0, next_step(&mut file)?.0];
        let (first_change, mut last, mut count, mut has_more) =
            (file.stream_position()?, VecDeque::new(), 0, true);
        while has_more {
            let step;
            (step, has_more) = next_step(&mut file)?;
            last.drain(..last.len().saturating_sub(2));
            last.push_back(step);
            count += 1;
        }
        envelope.push(b']');
        (&mut file).take(OPENING_BYTES as u64).read_to_end(&mut envelope)?;
        let ends = opening.iter().chain(&last).map(RawStep::parse).collect::<Result<Vec<_>, _>>()?;
        let bare =
            PipelineRequest { baton: None, requests: vec![StreamRequest::Batch { batch: Batch::default() }] };
        let push = Push::of_steps(&ends)
            .filter(|it| it.begins && it.ends && from_json(&envelope).ok() == Some(bare));
        let rollbacks =
            usize::from(push.ok_or_else(|| io::Error::other("it has another form"))?.has_rollback);
        let mut closing = last.into_iter().rev().skip(rollbacks);
        let [commit, mark] = [(); 2].map(|()| closing.next().expect("a push has both"));
        let (closing, changes_left) = ([mark, commit], count - 2 - rollbacks);
        file.seek(SeekFrom::Start(first_change))?;
        Ok(Self { file, opening, closing, changes_left })
    }

    /// The first piece has no baton.
    fn next_piece(&mut self, baton: Option<String>) -> io::Result<Vec<u8>> {
        let joint = RawStep { stmt: serde_json::value::to_raw_value(&Stmt::new(JOINT))? };
        let ([begin, create], [mark, commit]) = (&self.opening, &self.closing);
        let (first, baton) = (if baton.is_none() { begin } else { &joint }, serde_json::json!(baton));
        let mut json = Vec::new();
        write!(
            json,
            r#"{{"baton":{baton},"requests":[{{"type":"batch","batch":{{"steps":[{first},{create},"#
        )?;
        while self.changes_left > 0 && json.len() < PIECE_BYTES {
            write!(json, "{},", next_step(&mut self.file)?.0)?;
            self.changes_left -= 1;
        }
        write!(json, "{mark},{}]}}}}]}}", if self.changes_left == 0 { commit } else { &joint })?;
        Ok(json)
    }
}

impl Translator<'_> {
    /// The answer has no result for each step, which no client reads.
    pub async fn large_push(self, start: Bytes, mut rest: Lingering) -> Result<Answer> {
        let (gateway, bodies) = (self.gateway, &self.gateway.bodies);
        if self.to.grant.access() == Access::ReadOnly {
            return Err(Failure::forbidden("a read-only token can't push"));
        }
        let _turn = gateway.push_turn(&gateway.routes.row(self.to).await?).await?;
        let mut file = tempfile::tempfile_in(&gateway.node.args.data_dir).map_err(no_room)?;
        let (mut pace, mut next, mut bytes) = (bodies.pace(), Some(start), 0);
        while let Some(chunk) = next {
            bytes += chunk.len() as u64;
            if bytes.saturating_add(rest.bytes_left()) > BYTES_MAX {
                return Err(Failure::too_large(format_args!("the push is over {BYTES_MAX} bytes")));
            }
            tidewell_executor::block_in_place(|| file.write_all(&chunk)).map_err(no_room)?;
            next = pace.next(&mut rest).await?;
        }
        let _held = bodies.charge_if_large(bodies.payer(self.to), SQL_BYTES_MAX + PIECE_BYTES)?;
        let (mut steps, mut baton) = (chew(PIECE_BYTES, || Steps::open(file)).map_err(malformed)?, None);
        loop {
            let piece = chew(PIECE_BYTES, || steps.next_piece(baton)).map_err(no_room)?;
            let (position, json) = self.raw_pipeline(piece.into()).await?;
            let PipelineResponse { baton: next, mut results, .. } = parse_answer(&json)?;
            let outcome = match results.pop().map(|result| result.into_result()) {
                // The last step is skipped while the push waits for more.
                Some(Ok(StreamResponse::Batch { result }))
                    if let ([.., None], [.., None]) = (&result.step_results[..], &result.step_errors[..]) =>
                {
                    let unended = || Failure::outcome_unknown("the push's last piece didn't end it");
                    baton = Some(next.filter(|_| steps.changes_left > 0).ok_or_else(unended)?);
                    continue;
                }
                Some(Ok(StreamResponse::Batch { result })) => result.whole(),
                Some(Err(error)) => Err(error),
                _ => return Err(Failure::outcome_unknown("the answer doesn't match the request")),
            };
            let results =
                vec![outcome.map(|_| StreamResponse::Batch { result: BatchResult::default() }).into()];
            return Ok(Answer::whole(
                position,
                to_json(&PipelineResponse { results, ..Default::default() }).into(),
            ));
        }
    }
}
