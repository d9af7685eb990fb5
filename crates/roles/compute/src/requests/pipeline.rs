//! Answers a pipeline.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_executor::{enter_line, leave_line};
use tidewell_hrana::push::{Push, reader_of_mark};
use tidewell_hrana::{
    Error, Form, StreamResponse, StreamResult, WriteCompact, is_script_in_a_batch, to_json,
};
use tidewell_net::Link;
use tidewell_sql_text::guess;
use tidewell_streams::{CommitMark, Session};
use tidewell_wire::compute::{ComputeError, SqlAnswer, SqlOnce};
use tokio::sync::oneshot;

use super::arrival::Arrival;
use super::body::parse_pipeline;
use super::desk::Desk;
use super::exchange::{Cut, Exchange, leave_line_unless, note_if_open};
use super::parts::{PART_BYTES, Reply};
use crate::failure;
use crate::host::send_clues;

const SMALL_ANSWER_BYTES: usize = 512;

/// A request that has run, and waits for the log. Hundreds may, so it keeps as little as it can: all else is freed
/// while it is in the core's cache, for the next request to use.
struct Ran {
    exchange: Exchange,
    session: Box<Session>,
    /// The results, as JSON.
    encoded: Vec<u8>,
    counted: Option<Box<dyn Send + Sync>>,
    /// The same, if they saw anything after their first commit, and so might stand only in part.
    divisible: Option<Vec<StreamResult>>,
    is_script: bool,
}

async fn run(
    desk: &Desk,
    arrival: Arrival,
    call: Box<SqlOnce>,
    gateway: Link,
) -> Result<Box<Ran>, ComputeError> {
    let sql = &call.sql;
    let request = parse_pipeline(sql).await?;
    request.validate().map_err(failure::for_request)?;
    send_clues(&desk.host.context, &sql.target, guess::statements(&request.requests));
    leave_line_unless(guess::likely_to_write(guess::statements(&request.requests))).await;
    let form = Form::Pipeline(&request.requests);
    let likely_to_commit = |open| guess::likely_to_commit(open, guess::statements(&request.requests));
    let (exchange, mut session, pass) =
        Exchange::begin(desk, &arrival, &call, gateway, (request.baton.as_deref(), form), likely_to_commit)
            .await?;
    let to_run = &request.requests[usize::from(exchange.has_committed)..];
    if request.baton.is_none()
        && (Push::of(&request.requests).is_some() || reader_of_mark(&request.requests).is_some())
    {
        Box::pin(exchange.visit.settle_marks()).await?;
    }
    enter_line().await;
    let outcome = {
        let work = pin!(async {
            let results = session.pipeline(to_run, exchange.access).await;
            note_if_open(&session);
            results
        });
        let work = pin!(exchange.permit.over(work));
        let ends_with_its_client = exchange.ends_with_its_client();
        let is_futile = || ends_with_its_client && guess::leaves_nothing(&request.requests);
        arrival.run(desk, pass, work, is_futile).await?
    };
    leave_line().await;
    let mut results = match outcome {
        Ok(results) => results,
        Err(error) => return Err(exchange.refuse(session, error)),
    };
    if exchange.has_committed {
        results.insert(0, Ok(StreamResponse::Execute { result: Default::default() }).into());
    } else if let [StreamResult::Ok { .. }, ..] = results[..] {
        exchange.note_success(&session);
    }
    let is_divisible =
        session.commit_marks().first().is_some_and(|first| first.position < session.report().seen);
    let encoded = results.to_compact(SMALL_ANSWER_BYTES);
    let counted = (encoded.len() > PART_BYTES).then(|| exchange.visit.engine.count_answer(encoded.len()));
    let is_script = is_divisible && is_script_in_a_batch(&request.requests);
    Ok(Box::new(Ran {
        exchange,
        session,
        encoded,
        counted,
        divisible: is_divisible.then_some(results),
        is_script,
    }))
}

pub async fn answer(desk: &Arc<Desk>, arrival: Arrival, call: Box<SqlOnce>, gateway: Link) -> Reply {
    let mut ran = Box::pin(run(desk, arrival, call, gateway)).await?;
    let position = match ran.exchange.conclude(&mut ran.session).await {
        Ok(position) => position,
        Err(Cut { kept: None, failure }) => return Err(failure),
        Err(Cut { kept: Some(kept), failure }) => {
            if let Some(results) = &mut ran.divisible {
                let error = failure::for_statement(failure);
                fail_after(
                    results,
                    kept,
                    &if ran.is_script { error.after_a_commit(kept.step + 2) } else { error },
                );
                ran.encoded = results.to_compact(SMALL_ANSWER_BYTES);
            }
            kept.position
        }
    };
    let Ran { mut exchange, session, encoded, counted, .. } = *ran;
    let spent = session.spent();
    let body = response(exchange.hand_on(&desk.batons, session, position)?, &encoded);
    if body.len() <= PART_BYTES {
        exchange.count_sent(body.len());
        return Ok(SqlAnswer { position, body, more: None, spent });
    }
    drop(encoded);
    let (kept, (first, reply)) = (desk.clone(), oneshot::channel());
    desk.host.context.spawn(async move {
        exchange.visit.buffer(body.len());
        let mut outlet = exchange.outlet(&kept.parts, first);
        outlet.spent = spent;
        if !outlet.finish(position, body).await {
            exchange
                .visit
                .streams
                .abort_parked(exchange.ticket, "its client hung up in the middle of an answer");
        }
        drop(counted);
    });
    reply.await.unwrap_or(Err(ComputeError::OutcomeUnknown))
}

/// A [`tidewell_hrana::PipelineResponse`] around results that are JSON already.
fn response(baton: Option<String>, results: &[u8]) -> Bytes {
    let baton = baton.map(|baton| to_json(&baton));
    let baton = baton.as_deref().unwrap_or(b"null");
    [br#"{"baton":"#, baton, br#","base_url":null,"results":"#, results, b"}"].concat().into()
}

/// Replaces the result of every statement after `kept`. A skipped step too, since its condition saw the others.
fn fail_after(results: &mut [StreamResult], kept: CommitMark, error: &Error) {
    for (index, result) in results.iter_mut().enumerate().skip(kept.request as usize) {
        let first_step = if index == kept.request as usize { kept.step as usize + 1 } else { 0 };
        match result {
            StreamResult::Ok { response: StreamResponse::Batch { result } } => {
                result.step_results[first_step..].fill(None);
                result.step_errors[first_step..].fill(Some(error.clone()));
            }
            // These describe the stream. A client that missed `get_autocommit` could leave out its next `BEGIN`.
            StreamResult::Ok {
                response:
                    StreamResponse::StoreSql
                    | StreamResponse::CloseSql
                    | StreamResponse::GetAutocommit { .. }
                    | StreamResponse::Close,
            } => {}
            _ if first_step > 0 => {}
            _ => *result = StreamResult::Error { error: error.clone() },
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::Position;
    use tidewell_hrana::{BatchResult, PipelineResponse, StmtResult};

    use super::*;

    #[test]
    fn assembles_what_the_protocols_type_would_give() {
        for baton in [None, Some("a\"b".to_owned())] {
            let results = vec![StreamResult::from(Ok(StreamResponse::Close))];
            let assembled = response(baton.clone(), &to_json(&results));
            assert_eq!(assembled, to_json(&PipelineResponse { baton, base_url: None, results }));
        }
    }

    #[test]
    fn keeps_results_up_to_the_last_durable_commit() {
        let (ok, error) = (StmtResult::default(), Error::new("OUTCOME_UNKNOWN", ""));
        let execute = StreamResult::from(Ok(StreamResponse::Execute { result: ok.clone() }));
        let batch = |kept: usize| {
            let step_results = (0..3).map(|step| (step < kept).then(|| ok.clone())).collect();
            let step_errors = (0..3).map(|step| (step >= kept).then(|| error.clone())).collect();
            StreamResult::from(Ok(StreamResponse::Batch {
                result: BatchResult { step_results, step_errors },
            }))
        };
        let (close, failed) =
            (StreamResult::from(Ok(StreamResponse::Close)), StreamResult::from(Err(error.clone())));
        let cut = |request, step| {
            let mut results = [execute.clone(), batch(3), execute.clone(), close.clone()];
            fail_after(&mut results, CommitMark { request, step, position: Position(1) }, &error);
            results
        };
        assert_eq!(cut(0, 0), [execute.clone(), batch(0), failed.clone(), close.clone()]);
        assert_eq!(cut(1, 1), [execute.clone(), batch(2), failed, close.clone()]);
    }
}
