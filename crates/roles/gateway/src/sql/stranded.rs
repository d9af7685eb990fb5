//! Answers for a stream whose request failed while it had a transaction open.
//!
//! After any status but 200, some clients drop their baton and run the rest of the transaction outside it. So the
//! failure goes into each statement's result, with a baton under which every compute fails further statements
//! until the client ends the transaction.

use axum::http::StatusCode;
use tidewell_hrana::{
    Condition, CursorEntry, CursorRequest, CursorResponse, Error, PipelineRequest, PipelineResponse,
    StreamRequest, StreamResponse, StreamResult, from_json, to_json, write_json_line,
};
use tidewell_wire::baton::Baton;
use tidewell_wire::compute::Endpoint;

use super::forward::Answer;
use crate::body::{Payer, SMALL_BYTES, chew};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// Gives the failure back if it may be told by status. `body` may be cut short.
pub fn answer(
    gateway: &Gateway,
    baton: Option<&Baton>,
    endpoint: Endpoint,
    body: &[u8],
    failure: Failure,
) -> Result<Answer> {
    // After these, either the client is broken or its next statement fails just the same.
    let is_final = [StatusCode::BAD_REQUEST, StatusCode::UNAUTHORIZED, StatusCode::NOT_FOUND];
    let Some(baton) = baton.filter(|baton| baton.in_transaction() && !is_final.contains(&failure.status))
    else {
        return Err(failure);
    };
    gateway.metrics.failed(&failure);
    let aborted = gateway.batons.seal(&baton.clone().abandoned());
    let error = Error::from(failure);
    let answer_to = |body: &[u8]| match endpoint {
        Endpoint::Pipeline => pipeline(aborted.clone(), from_json(body).ok(), &error),
        Endpoint::Cursor => cursor(aborted.clone(), from_json(body).ok(), &error),
    };
    // An error for each statement can be many times the request's size. Without room for that, there is just one.
    let answer = chew(body.len(), || answer_to(body));
    let charge = gateway.bodies.charge(Payer::default(), answer.len().saturating_sub(SMALL_BYTES));
    let answer = charge.map_or_else(|_| answer_to(b"").into(), |charge| charge.attach(answer));
    Ok(Answer::whole(baton.position, answer))
}

/// Finds the baton in the start of a body that is too large to parse. Computes, and clients that send one, put it first.
pub fn leading_baton(gateway: &Gateway, start: &[u8]) -> Option<Baton> {
    let mut quoted = start.split(|byte| *byte == b'"').skip(1).step_by(2);
    quoted.next().filter(|key| key == b"baton")?;
    gateway.batons.read(str::from_utf8(quoted.next()?).ok()?)
}

fn pipeline(baton: String, request: Option<PipelineRequest>, error: &Error) -> Vec<u8> {
    let failed = || StreamResult::Error { error: error.clone() };
    let mut baton = Some(baton);
    let answer = |request: &StreamRequest| match request {
        StreamRequest::GetAutocommit => Ok(StreamResponse::GetAutocommit { is_autocommit: false }).into(),
        StreamRequest::Close => {
            baton = None;
            Ok(StreamResponse::Close).into()
        }
        // `store_sql` too: the baton doesn't hold its text, and the id may still name an older one.
        _ => failed(),
    };
    let results = request.map_or_else(|| vec![failed()], |it| it.requests.iter().map(answer).collect());
    to_json(&PipelineResponse { baton, base_url: None, results })
}

fn cursor(baton: String, request: Option<CursorRequest>, error: &Error) -> Vec<u8> {
    let mut body = Vec::new();
    write_json_line(&CursorResponse { baton: Some(baton), base_url: None }, &mut body);
    // A client learns that it is still in a transaction from the absence of a step under this condition.
    let steps = request.map_or(vec![true], |request| {
        request.batch.steps.iter().map(|step| step.condition != Some(Condition::IsAutocommit)).collect()
    });
    for (step, _) in (0..).zip(steps).filter(|(_, fails)| *fails) {
        write_json_line(&CursorEntry::StepError { step, error: error.clone() }, &mut body);
    }
    body
}
