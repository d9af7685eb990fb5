//! The leader's slow search for the usage of erased databases.
//!
//! An erasure deletes what the table knows of. That misses a deposed leader's late upload, a piece whose move a rebuild
//! forgot, and the hours that earlier releases left in the table.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tidewell_catalog_state::Op;
use tidewell_catalog_state::hours::{database_after, is_erased};
use tidewell_core::DatabaseId;
use tidewell_wire::hours::{DATABASES_FOLDER, database_of};
use tokio::time::sleep;

use crate::member::Member;

const FIRST_AFTER: Duration = Duration::from_secs(10 * 60);
const EVERY: Duration = Duration::from_secs(6 * 60 * 60);
/// It looks at so many keys or rows between two pauses.
const STEP: usize = 1000;
const PAUSE: Duration = Duration::from_secs(1);

pub async fn sweep(member: Arc<Member>) {
    sleep(FIRST_AFTER).await;
    loop {
        if let Err(error) = sweep_table(&member).await.and(sweep_store(&member).await) {
            tracing::warn!(%error, "can't look for the usage of erased databases");
        }
        sleep(EVERY).await;
    }
}

async fn sweep_table(member: &Member) -> anyhow::Result<()> {
    let next = |id: &DatabaseId| member.state.read(|table| database_after(table, *id));
    for (count, id) in std::iter::successors(next(&DatabaseId(0)), next).enumerate() {
        if member.state.read(|table| is_erased(table, id)) {
            member.proposer.propose(Op::ForgetUsage(id)).await?;
        }
        if (count + 1).is_multiple_of(STEP) {
            sleep(PAUSE).await;
        }
    }
    Ok(())
}

async fn sweep_store(member: &Member) -> anyhow::Result<()> {
    let store = member.store.client();
    let mut pages = store.listing(DATABASES_FOLDER, None).try_chunks(STEP);
    while let Some(mut keys) = pages.try_next().await? {
        keys.retain(|key| database_of(key).is_some_and(|id| member.state.read(|table| is_erased(table, id))));
        store.delete(&keys).await?;
        sleep(PAUSE).await;
    }
    Ok(())
}
