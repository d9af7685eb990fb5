//! Answers for a stream whose request failed while it had a transaction open.
//!
//! After any status but 200, some clients drop their baton and run the rest of the transaction outside it. So every
//! failure, whatever its cause, goes into each statement's result, with a baton under which every compute fails
//! further statements until the client ends the transaction.

use std::sync::Arc;

use serde::Deserialize;
use serde::de::IgnoredAny;
use tidewell_hrana::{
    BatchResult, CursorEntry, CursorResponse, Error, PipelineResponse, StreamResponse, StreamResult, code,
    from_json, to_json, write_json_line,
};
use tidewell_wire::baton::{Baton, REPLAYED};
use tidewell_wire::compute::Endpoint;

use super::forward::Answer;
use crate::body::{Payer, SMALL_BYTES, chew};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Destination;

/// An error for each statement can be many times the request's size. Beyond this, or without room, there is just one.
const ANSWER_BYTES_MAX: usize = 16 << 20;
/// What surrounds each error.
const ENTRY_BYTES: usize = 128;

/// As much of a request as its answer's shape depends on. That can often be read when the whole is malformed.
#[derive(Default, Deserialize)]
struct Outline {
    requests: Option<Vec<Request>>,
    batch: Option<Batch>,
}

#[derive(Deserialize)]
struct Request {
    #[serde(rename = "type")]
    kind: Kind,
    batch: Option<Batch>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Batch,
    Close,
    GetAutocommit,
    IsAutocommit,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Batch {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    condition: Option<Condition>,
    #[serde(rename = "stmt")]
    _stmt: IgnoredAny,
}

#[derive(Deserialize)]
struct Condition {
    #[serde(rename = "type")]
    kind: Kind,
}

/// Gives the failure back if it may be told by status. `body` may be cut short. `to` is absent if the token or the
/// address is at fault, and the compute then hears of it only with the client's next request.
pub fn answer(
    gateway: &Arc<Gateway>,
    to: Option<Destination>,
    endpoint: Endpoint,
    body: &[u8],
    failure: Failure,
) -> Result<Answer> {
    let Some(baton) = baton_in(gateway, body).filter(Baton::in_transaction) else { return Err(failure) };
    gateway.metrics.failed(&failure);
    let outline: Outline = chew(body.len(), || from_json(body)).unwrap_or_default();
    // Whoever got the answer to the first copy may carry on, unless this one ends the stream.
    let is_copy = failure.status == REPLAYED && failure.code == code::OUTCOME_UNKNOWN;
    if let Some(to) = to.filter(|_| !is_copy || outline.closes()) {
        gateway.give_up(to, &baton);
    }

    let (position, error) = (baton.position, Error::from(failure));
    let bytes = outline.errors_max().saturating_mul(to_json(&error).len() + ENTRY_BYTES);
    let charge = (bytes <= ANSWER_BYTES_MAX)
        .then(|| gateway.bodies.charge(Payer::default(), bytes.saturating_sub(SMALL_BYTES)).ok())
        .flatten();
    let outline = if charge.is_some() { outline } else { Outline::default() };
    let baton = gateway.batons.seal(&baton.abandoned());
    let answer = chew(bytes, || match endpoint {
        Endpoint::Pipeline => pipeline(baton, &outline, &error),
        Endpoint::Cursor => cursor(baton, &outline, &error),
    });
    Ok(Answer::whole(position, charge.unwrap_or_default().attach(answer)))
}

/// Finds the baton in a body that may be malformed or cut short.
pub fn baton_in(gateway: &Gateway, body: &[u8]) -> Option<Baton> {
    #[derive(Deserialize)]
    struct OnlyBaton {
        baton: Option<String>,
    }
    leading_baton(gateway, body)
        .or_else(|| gateway.batons.read(&chew(body.len(), || from_json::<OnlyBaton>(body)).ok()?.baton?))
}

/// Computes, and the clients that send one, put it first.
pub fn leading_baton(gateway: &Gateway, start: &[u8]) -> Option<Baton> {
    let mut quoted = start.split(|byte| *byte == b'"').skip(1).step_by(2);
    quoted.next().filter(|key| key == b"baton")?;
    gateway.batons.read(str::from_utf8(quoted.next()?).ok()?)
}

impl Outline {
    fn closes(&self) -> bool {
        self.requests.iter().flatten().last().is_some_and(|request| request.kind == Kind::Close)
    }

    fn errors_max(&self) -> usize {
        let steps = |batch: &Option<Batch>| 1 + batch.as_ref().map_or(0, |batch| batch.steps.len());
        steps(&self.batch)
            + self.requests.iter().flatten().map(|request| steps(&request.batch)).sum::<usize>()
    }
}

impl Batch {
    /// A client learns that it is still in a transaction from the absence of a step under `is_autocommit`.
    fn failing(&self) -> impl Iterator<Item = bool> {
        self.steps.iter().map(|step| step.condition.as_ref().is_none_or(|it| it.kind != Kind::IsAutocommit))
    }
}

fn pipeline(baton: String, outline: &Outline, error: &Error) -> Vec<u8> {
    let failed = || StreamResult::Error { error: error.clone() };
    let closes = outline.closes();
    let answer = |request: &Request| match (request.kind, &request.batch) {
        // The Rust and Python clients read `get_autocommit` only if no whole request has failed. If they missed that
        // their stream's transaction is over, they would start their next without `BEGIN`.
        (Kind::Batch, Some(batch)) if !batch.steps.is_empty() => {
            let step_errors: Vec<_> = batch.failing().map(|fails| fails.then(|| error.clone())).collect();
            let result = BatchResult { step_results: vec![None; step_errors.len()], step_errors };
            Ok(StreamResponse::Batch { result }).into()
        }
        (Kind::GetAutocommit, _) => Ok(StreamResponse::GetAutocommit { is_autocommit: closes }).into(),
        (Kind::Close, _) if closes => Ok(StreamResponse::Close).into(),
        // `store_sql` too: the baton doesn't hold its text, and the id may still name an older one.
        _ => failed(),
    };
    let results =
        outline.requests.as_ref().map_or_else(|| vec![failed()], |it| it.iter().map(answer).collect());
    to_json(&PipelineResponse { baton: (!closes).then_some(baton), base_url: None, results })
}

fn cursor(baton: String, outline: &Outline, error: &Error) -> Vec<u8> {
    let mut body = Vec::new();
    write_json_line(&CursorResponse { baton: Some(baton), base_url: None }, &mut body);
    let steps = outline.batch.as_ref().map_or(vec![true], |batch| batch.failing().collect());
    for (step, _) in (0..).zip(steps).filter(|(_, fails)| *fails) {
        write_json_line(&CursorEntry::StepError { step, error: error.clone() }, &mut body);
    }
    body
}
