//! Tells a gateway of the next commit, for its clients that wait for one, and hears of those that wait for none to come.

use std::sync::Arc;

use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::sync::{AwaitCommit, NotePull, WAIT_MAX};
use tokio::time::timeout;

use crate::host::Host;

pub async fn await_commit(
    host: Arc<Host>,
    AwaitCommit(id, position): AwaitCommit,
) -> Result<(), ComputeError> {
    let database = host.find(&Target::awake(id, false)).await?;
    let writer = database.primary().ok_or(ComputeError::NotHere)?.writer.clone();
    drop(database);
    timeout(WAIT_MAX, writer.committed(position)).await.unwrap_or(Ok(())).map_err(|_| ComputeError::NotHere)
}

pub async fn note_pull(host: Arc<Host>, answer: NotePull) -> Result<(), ComputeError> {
    let database = host.find(&Target::awake(answer.database, false)).await?;
    database.primary().ok_or(ComputeError::NotHere)?.lulls.note(&answer);
    Ok(())
}
