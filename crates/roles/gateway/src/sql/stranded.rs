//! Answers for a stream whose request failed as a whole.
//!
//! After any status but 200, some clients drop their baton, and with it their transaction, their PRAGMAs and their
//! temporary tables, and others never send another request. So the failure goes into each statement's result, with a
//! baton that says where that leaves the stream.

use std::sync::Arc;

use axum::http::StatusCode;
use serde::Deserialize;
use tidewell_core::Position;
use tidewell_hrana::{
    CursorEntry, CursorResponse, Error, Manner, PipelineResponse, Standing, StmtResult, code, from_json,
    json_parts, to_json, write_json_line,
};
use tidewell_sql_text::SessionState;
use tidewell_wire::baton::{Baton, REPLAYED};
use tidewell_wire::compute::Endpoint;

use super::forward::{Answer, Query};
use super::outline::{Outline, Walk};
use crate::body::chew;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Destination;

/// An error for each statement can be many times the request's size. Beyond this, or without room, there is just one.
const ANSWER_BYTES_MAX: usize = 16 << 20;
/// What surrounds each error.
const ENTRY_BYTES: usize = 128;

/// Gives the failure back if it may be told by status. `body` may be cut short. `to` is absent if the token or the
/// address is at fault, and the compute then hears of it only with the client's next request.
pub fn answer(
    gateway: &Arc<Gateway>,
    to: Option<Destination>,
    form: (Endpoint, Manner),
    body: &[u8],
    failure: Failure,
) -> Result<Answer> {
    let Some(baton) = baton_in(gateway, body) else { return Err(failure) };
    answer_under(gateway, (to, baton), form, body, failure)
}

/// The same for a request that was sent on. If its baton is of an earlier database of that name, as after a reset, the
/// stream moves to the present one. Some clients never let go of a baton.
pub async fn answer_or_renew(gateway: &Arc<Gateway>, query: &Query<'_>, failure: Failure) -> Result<Answer> {
    let Some(mut baton) = baton_in(gateway, &query.body) else { return Err(failure) };
    if failure.code == code::STREAM_EXPIRED
        && let Ok(row) = gateway.routes.row(query.to).await
        && row.id != baton.database
    {
        baton = Baton { database: row.id, position: Position::default(), ..baton.abandoned() };
    }
    answer_under(gateway, (Some(query.to), baton), (query.endpoint, query.manner), &query.body, failure)
}

fn answer_under(
    gateway: &Arc<Gateway>,
    (to, baton): (Option<Destination>, Baton),
    (endpoint, manner): (Endpoint, Manner),
    body: &[u8],
    failure: Failure,
) -> Result<Answer> {
    let outline: Outline =
        chew(body.len(), || json_parts(body).ok().and_then(|_| from_json(body).ok())).unwrap_or_default();
    let has_say = has_say(&failure);
    if !baton.in_transaction() && (outline.closes() || !has_say) && failure.code != code::STREAM_EXPIRED {
        return Err(failure);
    }
    gateway.metrics.failed(&failure);
    let is_copy = failure.status == REPLAYED && failure.code == code::OUTCOME_UNKNOWN;
    let may_commit = || {
        let by_texts = || SessionState::decode(&baton.session).is_none_or(|it| outline.may_commit(&it));
        !to.is_some_and(|to| to.replica) && chew(baton.session.len(), by_texts)
    };
    let error = error_for(baton.state.standing, may_commit, failure.into());
    let bytes = outline.errors_max().saturating_mul(to_json(&error).len() + ENTRY_BYTES);
    let payer = to.map(|to| gateway.bodies.payer(to)).unwrap_or_default();
    let charge =
        (bytes <= ANSWER_BYTES_MAX).then(|| gateway.bodies.charge_if_large(payer, bytes).ok()).flatten();
    let outline = if charge.is_some() { outline } else { Outline::default() };

    let mut walk = Walk::new(baton.state, manner.recognise(baton.dialect, None), &error, has_say);
    let dialect = baton.dialect.or(manner.mark.map(|_| manner.dialect));
    let seal =
        |walk: &Walk| gateway.batons.seal(&Baton { dialect, ..baton.clone().after(&error, walk.state) });
    let answer = chew(bytes, || match endpoint {
        Endpoint::Pipeline => {
            let (results, is_closed) = walk.pipeline(&outline);
            to_json(&PipelineResponse { baton: (!is_closed).then(|| seal(&walk)), base_url: None, results })
        }
        Endpoint::Cursor => {
            let outcomes = walk.cursor(&outline);
            cursor(seal(&walk), outcomes)
        }
    });
    // Whoever got the answer to the first copy may carry on, unless this one ends the transaction.
    if let Some(to) = to.filter(|_| !is_copy || outline.closes() || !walk.state.standing.in_transaction()) {
        gateway.give_up(to, &baton);
    }
    Ok(Answer::whole(baton.position, charge.unwrap_or_default().attach(answer)))
}

/// False if the request had no right to its stream.
pub fn has_say(failure: &Failure) -> bool {
    !failure.is_strangers
        && ![StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::NOT_FOUND].contains(&failure.status)
}

/// Inside a transaction, it is of no use to send the one statement again. And only a compute can tell a first `COMMIT`
/// from one that is sent again, so a refusal says nothing of the transaction's fate.
pub fn error_for(standing: Standing, may_commit: impl FnOnce() -> bool, mut error: Error) -> Error {
    if ![code::OVERLOADED, code::UNAVAILABLE].contains(&error.code.as_str()) {
        return error;
    }
    if matches!(standing, Standing::Open | Standing::Unsettled) && may_commit() {
        let message = "this request did not commit. If a COMMIT was sent before and its answer was lost, that happened \
            whole or not at all; if not, the transaction is rolled back. Send ROLLBACK";
        return Error::new(code::OUTCOME_UNKNOWN, format!("{message}: {}", error.message));
    }
    if standing.in_transaction() {
        let advice = "the transaction can't go on, so send ROLLBACK, and run it again unless you had sent its COMMIT: ";
        error.message.insert_str(0, advice);
    }
    error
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

/// Whether a body that may be cut short says first that it has no baton.
pub fn starts_a_stream(start: &[u8]) -> bool {
    const NONE: &[u8] = br#"{"baton":null"#;
    start.iter().take(4 * NONE.len()).filter(|byte| !byte.is_ascii_whitespace()).take(NONE.len()).eq(NONE)
}

fn cursor(baton: String, outcomes: Vec<(u32, Result<StmtResult, Error>)>) -> Vec<u8> {
    let mut body = Vec::new();
    write_json_line(&CursorResponse { baton: Some(baton), base_url: None }, &mut body);
    for (step, outcome) in outcomes {
        let end = match outcome {
            Ok(StmtResult { cols, affected_row_count, last_insert_rowid, .. }) => {
                write_json_line(&CursorEntry::StepBegin { step, cols }, &mut body);
                CursorEntry::StepEnd { affected_row_count, last_insert_rowid }
            }
            Err(error) => CursorEntry::StepError { step, error },
        };
        write_json_line(&end, &mut body);
    }
    body
}

#[test]
fn a_stranger_gains_no_say_over_a_stream_by_flooding() {
    assert!(!has_say(&Failure::too_many_strangers()) && has_say(&Failure::overloaded("busy", 1)));
}
