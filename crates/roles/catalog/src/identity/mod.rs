//! Ties the catalog to its store and its nodes, and makes it fit to serve.
//!
//! `store` checks that a member's store is the cluster's. `moved` keeps copies of its disks off
//! its nodes and its bucket.
//! `claim` keeps two new clusters off one bucket.

mod claim;
mod moved;
mod store;

pub use moved::refuse_if_copied;
pub use store::{check_store, find_probe, has_passed, may_found};
use tidewell_catalog_state::{Op, read};

use crate::backup::{self, reach};
use crate::member::Member;
use crate::retry::insist;
use crate::store_watch::minding;
use crate::{fence, marker};

/// What a leader does before it answers anything: it founds or rebuilds the catalog if need be, and gives it an id.
/// A later leader can carry on from any point. Gives the era.
pub async fn establish(member: &Member) -> anyhow::Result<u64> {
    minding(member, make_fit(member)).await
}

async fn make_fit(member: &Member) -> anyhow::Result<u64> {
    let era = || member.state.read(read::backup).map(|backup| backup.era);
    if let Some(era) = era().filter(|era| !member.behind.is_in(*era)) {
        fence::raise(member, era).await?;
    }
    loop {
        let sound = era().filter(|era| !member.behind.is_in(*era));
        if let (Some(era), Some(_)) = (sound, member.state.read(read::cluster)) {
            reach::record_era(member).await;
            return Ok(era);
        }
        // What an earlier turn as leader left there must not apply to a table that is being replaced.
        member.proposer.discard();
        member.node.store_guard().until_lifted().await;
        if sound.is_none() {
            clear(member).await?;
            backup::found(member).await?;
        }
        if member.state.read(read::cluster).is_none() {
            let op = Op::Identify(marker::ensure(member.store.client()).await);
            insist("record the cluster's id", || member.proposer.propose(op.clone())).await;
        }
        // The restart gate reads the era from the disk, and compares it with what witnesses are about to hear.
        member.state.flush().await?;
    }
}

/// Empties a table that is behind or half loaded, once the backup is seen to have all that it knows.
async fn clear(member: &Member) -> anyhow::Result<()> {
    let backup = member.state.read(read::backup);
    if let Some(backup) = backup {
        let decided = reach::decided(member, backup.era).await?;
        moved::wait_if_outrun(member, decided).await;
        tracing::warn!("rebuilding the catalog, which may lack its latest changes");
        reach::secure(member, decided).await?;
    }
    let op = Op::Clear { era: backup.map(|backup| backup.era) };
    while !member.state.read(read::is_empty) {
        insist("empty the catalog", || member.proposer.propose(op.clone())).await;
    }
    Ok(())
}
