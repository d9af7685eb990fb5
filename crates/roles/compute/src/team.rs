//! Checks a team's token while the catalog is silent, as a database's own is checked: by what the primary has been told.
//!
//! A primary reads its team's epoch once its row names it. A revocation that the read misses is recorded later, so it
//! finds the primary in the row, and returns only when that has heard or has been replaced. A primary whose log nodes
//! confirm that it hasn't been replaced therefore knows of every revocation that has returned.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewell_node::TeamReading;
use tidewell_wire::compute::ComputeError;
use tidewell_wire::rebuild::is_suspension;
use tidewell_wire::team::{ReadTeam, VouchForTeam};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::database::Database;
use crate::failure;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For a revocation whose call was cut short before it told anyone.
const READ_AGAIN_EVERY: Duration = Duration::from_secs(60);
const FIRST_READ_WAIT_MAX: Duration = Duration::from_secs(1);
const VOUCH_TIME_MAX: Duration = Duration::from_secs(5);

/// What a primary knows of its team.
#[derive(Default)]
pub struct KnownTeam {
    /// Set by the first read. Until then `epoch` may lack a revocation from before the wake.
    id: SetOnce<u64>,
    epoch: AtomicU32,
}

impl KnownTeam {
    pub fn note_epoch(&self, epoch: u32) {
        self.epoch
            .fetch_update(SeqCst, SeqCst, |known| (known < epoch || is_suspension(known)).then_some(epoch))
            .ok();
    }
}

/// Keeps a primary's knowledge up, from when it is listed as awake.
pub async fn follow(database: &Database) -> ! {
    let (context, known) = (database.context(), &database.team);
    let Some(name) = database.primary().and(database.claim().row().team.clone()) else {
        std::future::pending().await
    };
    let team = loop {
        match Box::pin(context.node.catalog.call(&ReadTeam(name.clone()))).await {
            Ok(Some(team)) => break team,
            Ok(None) => sleep(READ_AGAIN_EVERY).await,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    known.note_epoch(team.token_epoch);
    known.id.set(team.id).expect("only this sets it");
    loop {
        sleep(READ_AGAIN_EVERY).await;
        if let Ok(epoch) = Box::pin(context.teams.leased(&name, team.id)).await {
            known.note_epoch(epoch);
        }
    }
}

/// Waits a little for the first read, so that a token which has had an answer goes on working.
pub async fn until_known(database: &Database) {
    if database.primary().is_some() && !database.team.id.initialized() {
        Box::pin(timeout(FIRST_READ_WAIT_MAX, database.team.id.wait())).await.ok();
    }
}

/// Whether a token of this epoch is revoked. That is sure for every revocation that has returned.
pub async fn has_revoked(database: &Database, name: &str, id: u64, epoch: u32) -> Result<bool, ComputeError> {
    let teams = &database.context().teams;
    let TeamReading { epoch: last, is_leased } = teams.unless_silent(name, id).await;
    if is_leased {
        database.team.note_epoch(last);
    }
    if is_leased || epoch < last {
        return Ok(epoch < last);
    }
    let current = tokio::select! {
        biased;
        Ok(Some(vouched)) = timeout(VOUCH_TIME_MAX, ask_primary(database, id)) => vouched,
        leased = teams.leased(name, id) => leased.map_err(failure::unavailable)?,
    };
    Ok(epoch < current)
}

async fn ask_primary(database: &Database, team: u64) -> Option<u32> {
    if database.primary().is_some() {
        return vouch(database, team).await;
    }
    let row = database.claim().row();
    let link = database.context().node.link(&row.owner.as_ref()?.process.node);
    link.call(&VouchForTeam { database: row.id, team }).await.ok()?
}

/// The team's epoch, if this is its database's primary and knows it.
pub async fn vouch(database: &Database, team: u64) -> Option<u32> {
    let primary = database.primary().filter(|_| database.team.id.get() == Some(&team))?;
    primary.writer.confirm().await.ok()?;
    Some(database.team.epoch.load(SeqCst))
}
