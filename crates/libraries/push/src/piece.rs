//! Runs one piece of a push. A large push comes in several, within one transaction.

use std::sync::Arc;

use tidewell_budget::fiber;
use tidewell_hrana::push::{CLIENT_BYTES_MAX, MARKS_TABLE, Mark, Push, READ_MARK, UNMARKED};
use tidewell_hrana::{Error, StmtResult, code};
use tidewell_schema_changes::schema;

use crate::apply::Changes;
use crate::displaced::Displaced;
use crate::garbled::Garbled;
use crate::lag::Lag;
use crate::pushing::Pushing;
use crate::receipt::Receipt;
use crate::refusal::{START_AFRESH, ended, refusal};
use crate::repeats::Pushers;
use crate::rowids::Rowids;
use crate::steps::{Steps, Target};
use crate::unmuted::Deletions;

/// What a push needs of its stream, beside running statements.
pub struct Arrival<'a> {
    pub database: &'a dyn Target,
    pub pushers: &'a Pushers,
    /// When the request came, by the clock of [`Pushers`].
    pub at: u64,
}

/// Takes what the last piece left, and gives what the next needs. `results` has a place for each step.
pub fn run_piece(
    request: &mut dyn Steps,
    arrival: &Arrival<'_>,
    earlier: Option<Box<Pushing>>,
    push: Push<'_>,
    results: &mut [Option<StmtResult>],
) -> Result<Option<Box<Pushing>>, Error> {
    let (write, commit) = (push.steps.len() - 2, push.steps.len() - 1);
    let (mut pushing, repeated) = match earlier {
        _ if push.begins => {
            results[0] = Some(request.run_step(push, 0)?);
            results[1] = Some(request.run_step(push, 1)?);
            let Some(admitted) = admit(request, arrival, push)? else { return Ok(None) };
            admitted
        }
        Some(pushing) => request.require_transaction().map(|()| (pushing, 0))?,
        None => return Err(ended()),
    };
    let stmts = push.changes();
    for (_, stmt) in &stmts {
        fiber::share_thread()?;
        pushing.run.add(stmt)?;
    }
    let mut changes = Changes::begin(request, &mut pushing)?;
    for &(step, stmt) in &stmts[repeated..] {
        results[step] = Some(changes.run(step, stmt)?);
    }
    if !push.ends {
        results[commit] = None;
        return Ok(Some(pushing));
    }
    results[write] = Some(request.run_step(push, write)?);
    let Pushing { run, lag, rowids, garbled, pulled_schema, .. } = *pushing;
    let stale = lag.lock().kept();
    let Arrival { database, pushers, .. } = *arrival;
    request.between_steps(|connection| {
        garbled.finish(connection)?;
        Receipt::store(connection, database, push, &run.tail, (pulled_schema, stale))?;
        rowids.finish(connection)
    })?;
    // Another push may have the lock before the commit returns.
    if request.connection().file().holds_write_lock() {
        let position = request.connection().file().snapshot().position().next();
        pushers.note_push(push, run, position);
    }
    results[commit] = Some(request.run_step(push, commit)?);
    Ok(None)
}

/// Also says how many of its first changes have run before. `None` if the push has been stored already.
fn admit(
    request: &mut dyn Steps,
    arrival: &Arrival<'_>,
    push: Push<'_>,
) -> Result<Option<(Box<Pushing>, usize)>, Error> {
    let Arrival { database, pushers, at } = *arrival;
    if database.owes_marks() {
        return Err(Error::refusal(code::UNAVAILABLE, "the database is being restored", 100));
    }
    if !(1..=CLIENT_BYTES_MAX).contains(&push.client.len()) {
        return Err(refusal(format_args!(
            "its client's id must have 1 to {CLIENT_BYTES_MAX} bytes, or a restore could not keep its mark. {START_AFRESH}. \
             Give the client a shorter name"
        )));
    }
    request.between_steps(|connection| {
        let stored = connection.run_own(READ_MARK, &[push.client.into()])?;
        let stored = stored.first().and_then(|row| Mark::of(row));
        if stored.is_none() && !connection.run_own(READ_MARK, &[UNMARKED.into()])?.is_empty() {
            return Err(refusal(format_args!(
                "a restore or a reset could not keep every copy's mark, so this copy's writes may be ones that it has \
                 discarded. Have every older copy start afresh, and then run DELETE FROM {MARKS_TABLE} WHERE client_id = \
                 '{UNMARKED}' on the server"
            )));
        }
        let receipt = Receipt::load(connection, database, push.client, stored)?;
        let (pulled_schema, stale) = receipt.as_ref().map(|it| it.knowledge(push.mark)).unwrap_or_default();
        let lag = Arc::new(Lag::new(database.budget(), stale).into());
        // The unpushed writes were all made since the last push.
        let may_have_migrated = receipt.as_ref().and_then(|it| it.pulled_schema) != Some(schema::version(connection)?);
        let may_be_replayed = push.mark.generation > stored.map_or(0, |it| it.generation);
        let admitted = pushers.admit(push, (stored, receipt), at)?;
        let Some((run, repeated)) = admitted else { return Ok(None) };
        let pushing = Pushing {
            run,
            lag,
            rowids: Rowids::load(connection, push, repeated > 0)?,
            displaced: Displaced::new(may_be_replayed, may_have_migrated),
            garbled: Garbled::load(connection, push)?,
            deletions: Deletions::default(),
            pulled_schema,
        };
        Ok(Some((pushing.into(), repeated)))
    })
}
