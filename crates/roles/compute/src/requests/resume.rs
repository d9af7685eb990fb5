//! Finds the session that a request's baton leads to.

use tidewell_engine::{Session, SessionState};
use tidewell_hrana::{CursorRequest, PipelineRequest, StreamRequest, code};
use tidewell_net::Link;
use tidewell_wire::baton::{Baton, REPLAYED, Transaction};
use tidewell_wire::compute::{ComputeError, Endpoint, Sql};

use super::parse;
use crate::database::Database;
use crate::failure;
use crate::streams::{Fate, Replayed, Ticket};

pub struct Resumed {
    pub session: Session,
    /// For the baton of this request's answer.
    pub ticket: Ticket,
    /// The session came from the database's table, which now lists its stream as running.
    pub listed: bool,
}

pub async fn resume(
    database: &Database,
    sql: &Sql,
    baton: Option<&Baton>,
    gateway: &Link,
) -> Result<Resumed, ComputeError> {
    // A stream that carries on from its baton gets a new id, so that no older baton can reach its connection.
    let fresh = |state| Resumed {
        session: database.engine.session(state),
        ticket: Ticket { stream: rand::random(), sequence: 1 },
        listed: false,
    };
    let Some(baton) = baton else { return Ok(fresh(SessionState::default())) };
    let ticket = Ticket { stream: baton.stream, sequence: baton.sequence };
    if baton.held_by.as_ref() == Some(database.context().node.process()) {
        let session = database.streams.resume(ticket, gateway).await.map_err(|Replayed| replayed(baton))?;
        if let Some(session) = session {
            return Ok(Resumed {
                session,
                ticket: Ticket { sequence: ticket.sequence + 1, ..ticket },
                listed: true,
            });
        }
    }

    let mut state: SessionState = postcard::from_bytes(&baton.session)
        .map_err(|error| failure::invalid(400, code::STREAM_EXPIRED, error))?;
    if baton.in_transaction() {
        state.assume_transaction();
    }
    let is_outranked = baton.writable && sql.read_only;
    if (baton.in_transaction() || baton.temporary) && !is_outranked {
        // A gateway may have given up on this stream's connection, and then nothing else will end its transaction.
        let fate = database.streams.give_up(ticket, baton.position);
        let could_commit = baton.transaction == Transaction::Open && baton.writable && !sql.target.replica;
        if could_commit && fate != Fate::RolledBack {
            Box::pin(refuse_if_misleading(sql, &state, fate)).await?;
        }
    }
    Ok(fresh(state))
}

fn replayed(baton: &Baton) -> ComputeError {
    if baton.in_transaction() {
        let why = "the baton has already been used, so this request did not run; the earlier one did, with an \
            outcome that only its answer told. Send ROLLBACK";
        failure::invalid(REPLAYED, code::OUTCOME_UNKNOWN, why)
    } else {
        failure::invalid(400, code::PROTOCOL_ERROR, "the baton has already been used")
    }
}

/// The session would say that its transaction was rolled back, and should be run again. That must not be said of one
/// that has committed, nor to what may be the second copy of its `COMMIT`.
async fn refuse_if_misleading(sql: &Sql, state: &SessionState, fate: Fate) -> Result<(), ComputeError> {
    let requests = match sql.endpoint {
        Endpoint::Pipeline => parse::<PipelineRequest>(sql.body.clone()).await?.requests,
        Endpoint::Cursor => {
            vec![StreamRequest::Batch { batch: parse::<CursorRequest>(sql.body.clone()).await?.batch }]
        }
    };
    if state.starts_with_rollback(&requests) || (fate == Fate::Forgotten && state.only_continues(&requests)) {
        return Ok(());
    }
    let why = "this request did not run, since its transaction has ended. If a COMMIT was sent before and its answer \
        was lost, that happened whole or not at all; if not, the transaction was rolled back. Send ROLLBACK";
    Err(failure::invalid(500, code::OUTCOME_UNKNOWN, why))
}
