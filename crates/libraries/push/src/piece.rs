//! Runs one piece of a push. A large push comes in several, within one transaction.

use tidewell_budget::fiber;
use tidewell_engine::Effects;
use tidewell_hrana::push::{CLIENT_BYTES_MAX, MARKS_TABLE, Mark, Push, READ_MARK, UNMARKED};
use tidewell_hrana::{Error, Stmt, StmtResult, code, to_json};
use tidewell_sqlite::sys;

use crate::actions::Actions;
use crate::apply::Changes;
use crate::change::Change;
use crate::displaced::Displaced;
use crate::garbled::Garbled;
use crate::pushing::Pushing;
use crate::receipt::Receipt;
use crate::refusal::{START_AFRESH, ended, refusal};
use crate::repeats::Pushers;
use crate::rowids::Rowids;
use crate::steps::{Steps, Target};
use crate::triggers;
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
    let mut stmts = push.changes();
    for (_, stmt) in &stmts {
        fiber::share_thread()?;
        pushing.run.add(stmt)?;
    }
    // What an earlier piece's change reads and writes counts for this one's second step.
    let waiting = pushing.waiting.take();
    stmts.splice(..repeated, waiting.iter().map(|it| (1, &it.0)));
    let deletes = |stmt| Change::of(stmt).is_some_and(|it| it.action() == sys::SQLITE_DELETE);
    let last = stmts.pop_if(|it| !push.ends && deletes(it.1)).map(|it| it.1);
    let mut changes = Changes::begin(request, &mut pushing, push.ends.then_some(&stmts))?;
    for (at, &(step, stmt)) in stmts.iter().enumerate() {
        results[step] = Some(changes.run((step, stmt), stmts.get(at + 1).map(|it| it.1))?);
    }
    if !push.ends {
        if let Some(stmt) = last {
            let memory = request.connection().hold(size_of::<Stmt>() + to_json(stmt).len())?;
            pushing.waiting = Some((stmt.clone(), memory));
        }
        results[commit] = None;
        return Ok(Some(pushing));
    }
    results[write] = Some(request.run_step(push, write)?);
    let Pushing { run, actions, rowids, garbled, is_muted, deletions, .. } = *pushing;
    request.connection().allow(Effects::TriggersAndActions);
    actions.run(request)?;
    let Arrival { database, pushers, .. } = *arrival;
    request.between_steps(|connection| {
        garbled.finish(connection)?;
        Receipt::store(connection, database, push, &run.tail, (is_muted, deletions.is_none()))?;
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
        // An older copy whose triggers write is told to start afresh, so without any it has none of its own either.
        let is_muted = database.mutes_copies()
            && (receipt.as_ref().is_none_or(|it| it.is_muted) || !triggers::any_write(connection)?);
        let is_certain = !database.predates_muting() || receipt.as_ref().is_some_and(|it| it.shows_muting(push.mark));
        let admitted = pushers.admit(push, (stored, receipt), at)?;
        let Some((run, repeated)) = admitted else { return Ok(None) };
        let pushing = Pushing {
            run,
            actions: Actions::new(database),
            rowids: Rowids::load(connection, push, repeated > 0)?,
            displaced: Displaced::default(),
            garbled: Garbled::load(connection, push)?,
            is_muted,
            deletions: (!is_certain).then(Deletions::default),
            may_be_replayed: push.mark.generation > stored.map_or(0, |it| it.generation),
            waiting: None,
        };
        Ok(Some((pushing.into(), repeated)))
    })
}
