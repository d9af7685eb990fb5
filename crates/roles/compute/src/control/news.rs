//! Tells other nodes of the next commit, for clients that wait for one, and hears of those that wait for none to come.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_core::{DatabaseId, Position};
use tidewell_wire::changes::FindCommits;
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::sync::{AwaitCommit, NotePull, WAIT_MAX};
use tokio::time::{sleep, timeout};

use crate::host::Host;

const ABSENT_PAUSE: Duration = Duration::from_millis(10);

pub async fn await_commit(
    host: Arc<Host>,
    AwaitCommit(id, position): AwaitCommit,
) -> Result<(), ComputeError> {
    let database = host.find(&Target::awake(id, false)).await?;
    let writer = database.primary().ok_or(ComputeError::NotHere)?.writer.clone();
    drop(database);
    timeout(WAIT_MAX, writer.committed(position)).await.unwrap_or(Ok(())).map_err(|_| ComputeError::NotHere)
}

pub async fn find_commits(
    host: Arc<Host>,
    FindCommits { known, waits }: FindCommits,
) -> Vec<(DatabaseId, Position)> {
    if waits && !known.is_empty() {
        let next =
            |&(id, position): &(_, Position)| await_commit(host.clone(), AwaitCommit(id, position.next()));
        // One that is leaving is soon in its row. The caller asks again at once, so it must be held up until then.
        if let Some(Err(_)) = FuturesUnordered::from_iter(known.iter().map(next)).next().await {
            sleep(ABSENT_PAUSE).await;
        }
    }
    let later = |(id, known)| {
        let position = host.awake(id).find_map(|database| Some(database.primary()?.writer.commit_point()))?;
        (position > known).then_some((id, position))
    };
    known.into_iter().filter_map(later).collect()
}

pub async fn note_pull(host: Arc<Host>, answer: NotePull) -> Result<(), ComputeError> {
    let database = host.find(&Target::awake(answer.database, false)).await?;
    database.primary().ok_or(ComputeError::NotHere)?.lulls.note(&answer);
    Ok(())
}
