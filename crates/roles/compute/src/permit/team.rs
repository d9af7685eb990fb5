//! Checks a team's token while the catalog is silent, as a database's own is checked: by what the primary has been told.
//!
//! A primary reads its team's revocations once its row names it. A revocation that the read misses is recorded later, so it
//! finds the primary in the row, and returns only when that has heard or has been replaced. A primary whose log nodes
//! confirm that it hasn't been replaced therefore knows of every revocation that has returned.
//! A token with a serial is always checked so, and therefore waits for no lease.

use std::time::Duration;

use tidewell_node::{TEAM_LEASE, TeamReading};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::keyring::{ReadRevocations, Revocations, VouchForTeam};
use tokio::time::{sleep, timeout};

use crate::database::Database;
use crate::failure;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For a revocation whose call was cut short before it told anyone.
const READ_AGAIN_EVERY: Duration = Duration::from_secs(60);
const FIRST_READ_WAIT_MAX: Duration = Duration::from_secs(1);
const VOUCH_TIME_MAX: Duration = Duration::from_secs(5);

/// Keeps a primary's knowledge up, from when it is listed as awake.
pub async fn follow(database: &Database) -> ! {
    let (context, known) = (database.context(), &database.team);
    let Some(name) = database.primary().and(database.claim().row().team.clone()) else {
        std::future::pending().await
    };
    let (id, revoked) = loop {
        match Box::pin(context.node.catalog.call(&ReadRevocations(name.clone()))).await {
            Ok(Some(team)) => break team,
            Ok(None) => sleep(READ_AGAIN_EVERY).await,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    known.note(&revoked);
    known.id.set(id).expect("only this sets it");
    loop {
        // Nobody tells it when a suspension is lifted.
        sleep(if known.is_suspended() { TEAM_LEASE / 2 } else { READ_AGAIN_EVERY }).await;
        if let Ok(revoked) = Box::pin(database.commons.teams.leased(&name, id)).await {
            known.note(&revoked);
        }
    }
}

/// Waits a little for the first read, so that a token which has had an answer goes on working.
pub async fn until_known(database: &Database) {
    if database.primary().is_some() && !database.team.id.initialized() {
        Box::pin(timeout(FIRST_READ_WAIT_MAX, database.team.id.wait())).await.ok();
    }
}

/// Whether such a token is revoked. That is sure for every revocation that has returned.
pub async fn has_revoked(
    database: &Database,
    name: &str,
    id: u64,
    epoch: u32,
    serial: Option<u64>,
) -> Result<bool, ComputeError> {
    let teams = &database.commons.teams;
    let TeamReading { revoked: last, is_leased } = teams.unless_silent(name, id).await;
    if is_leased {
        database.team.note(&last);
    }
    if is_leased || last.cover(epoch, serial) {
        return Ok(last.cover(epoch, serial));
    }
    let vouched = async { ask_primary(database, id).await.filter(|it| !it.only_suspend(epoch, serial)) };
    let current = tokio::select! {
        biased;
        Ok(Some(vouched)) = timeout(VOUCH_TIME_MAX, vouched) => vouched.into(),
        leased = teams.leased(name, id) => leased.map_err(failure::unavailable)?,
    };
    Ok(current.cover(epoch, serial))
}

async fn ask_primary(database: &Database, team: u64) -> Option<Revocations> {
    if database.primary().is_some() {
        return vouch(database, team).await;
    }
    let row = database.claim().row();
    let link = database.context().node.link(&row.owner.as_ref()?.process.node);
    link.call(&VouchForTeam { database: row.id, team }).await.ok()?
}

/// The team's revocations, if this is its database's primary and knows them.
pub async fn vouch(database: &Database, team: u64) -> Option<Revocations> {
    let primary = database.primary().filter(|_| database.team.id.get() == Some(&team))?;
    primary.writer.confirm().await.ok()?;
    Some(database.team.revocations())
}
