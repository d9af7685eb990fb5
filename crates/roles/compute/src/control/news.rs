//! Tells a gateway of the next commit, for its clients that wait for one. Commits do nothing for this.

use std::sync::Arc;

use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::sync::{AwaitCommit, WAIT_MAX};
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
