//! Finds the session that a request's baton leads to.

use tidewell_core::{Origin, Position, Trace};
use tidewell_hrana::{Event, Standing, Verb, code};
use tidewell_net::Link;
use tidewell_sql_text::SessionState;
use tidewell_streams::Session;
use tidewell_wire::baton::{Baton, REPLAYED};
use tidewell_wire::compute::{ComputeError, Sql};

use super::lone_commit::{LoneCommit, trace};
use crate::database::Database;
use crate::streams::{Fate, Replayed, Ticket};
use crate::{failure, permit};

pub struct Resumed {
    /// Boxed, since it is large and passes through many futures.
    pub session: Box<Session>,
    /// For the baton of this request's answer.
    pub ticket: Ticket,
    /// The session came from the database's table, which now lists its stream as running.
    pub listed: bool,
    /// The request repeats a lone `COMMIT` that has succeeded, and stands once this position is durable. The session is
    /// as that left it.
    pub committed_at: Option<Position>,
}

pub async fn resume(
    database: &Database,
    sql: &Sql,
    baton: Option<&Baton>,
    lone_commit: Option<LoneCommit>,
    gateway: &Link,
) -> Result<Resumed, ComputeError> {
    // A stream that carries on from its baton gets a new id, so that no older baton can reach its connection.
    let fresh = |session| Resumed {
        session: Box::new(session),
        ticket: Ticket { stream: rand::random(), sequence: 1 },
        listed: false,
        committed_at: None,
    };
    let Some(baton) = baton else { return Ok(fresh(database.engine.session(SessionState::default()))) };
    let ticket = Ticket { stream: baton.stream, sequence: baton.sequence };
    let mut committed_at = match lone_commit {
        Some(LoneCommit::Repeat) => Box::pin(database.streams.lone_commit(ticket)).await,
        _ => None,
    };
    if committed_at.is_none() && baton.held_by.as_ref() == Some(database.context().node.process()) {
        let held = Box::pin(database.streams.resume(ticket, sql, gateway))
            .await
            .map_err(|Replayed| replayed(baton))?;
        if let Some((mut session, token)) = held {
            session.recall(SessionState::decode(&baton.session).expect("this process wrote it"));
            if session.standing() == Standing::Open
                && !Box::pin(permit::may_take_over(&sql.token, &token, database)).await
            {
                session.abort(permit::TOKEN_ENDED);
            }
            return Ok(Resumed {
                session: Box::new(session),
                ticket: Ticket { sequence: ticket.sequence + 1, ..ticket },
                listed: true,
                committed_at: None,
            });
        }
    }

    let decode =
        if baton.has_untagged_session { SessionState::decode_untagged } else { SessionState::decode };
    let state = decode(&baton.session)
        .ok_or_else(|| failure::invalid(400, code::STREAM_EXPIRED, "the baton's session can't be read"))?;
    if committed_at.is_none() && (baton.in_transaction() || baton.temporary) {
        // A gateway may have given up on this stream's connection, and then nothing else will end its transaction.
        let mut fate = database.streams.give_up(ticket, baton.position, !sql.read_only);
        if fate != Fate::RolledBack && lone_commit == Some(LoneCommit::Repeat) {
            let own = Origin::LoneCommit { stream: ticket.stream, sequence: ticket.sequence };
            match Box::pin(trace(database, ticket.stream, baton.position)).await? {
                Trace::Found(position, origin) if origin == own => committed_at = Some(position),
                // Under any other fate, a request may still be about to commit.
                Trace::Absent if fate == Fate::Forgotten => fate = Fate::RolledBack,
                _ => {}
            }
        }
        // The session would say that the transaction was rolled back, and should be run again. That must not be said of
        // one that may have committed, and a second copy of the request that committed must not run.
        let may_have_committed = match baton.state.standing {
            _ if sql.target.replica || committed_at.is_some() => false,
            // The lost request may have come under another token than its baton was issued to.
            _ if !baton.writable && sql.read_only => fate == Fate::Committing,
            Standing::Open => fate != Fate::RolledBack,
            standing => standing == Standing::Aborted && fate == Fate::Committing,
        };
        if may_have_committed {
            let why = "this request did not run, since its transaction has ended. If a COMMIT was sent before and its \
                answer was lost, that happened whole or not at all; if not, the transaction was rolled back. Send ROLLBACK";
            return Err(failure::invalid(500, code::OUTCOME_UNKNOWN, why));
        }
    }
    let mut session = database.engine.session(state);
    let commit = Event::Ran { verb: Verb::Commit, is_open: false };
    session.inherit(match committed_at {
        Some(_) => baton.state.step(baton.dialect.unwrap_or_default(), commit).0,
        None => baton.state,
    });
    Ok(Resumed { committed_at, ..fresh(session) })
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
