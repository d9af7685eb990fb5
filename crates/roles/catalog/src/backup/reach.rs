//! How far the backup reaches, compared with a member's own log.

use futures::TryStreamExt;
use openraft::{EntryPayload, RaftLogReader};
use tidewell_catalog_state::{Backup, Op, read};
use tidewell_store_client::{Client, Result};
use tidewell_wire::fleet::Progress;

use super::{FOLDER, insist, save, save_base, stem};
use crate::member::Member;

/// Whether the store has a piece of the backup from this point or a later one.
pub async fn reaches(store: &Client, Progress { era, index }: Progress) -> Result<bool> {
    Ok(store.listing(FOLDER, Some(stem(era, index))).try_next().await?.is_some())
}

/// Backs up the leader's table if it is newer than the store's backup, so that a rebuild starts from the newer one.
pub async fn save_if_newer(member: &Member, backup: Backup) -> anyhow::Result<()> {
    let applied = member.state.applied_index();
    let entries = member.log.clone().try_get_log_entries(..=applied).await?;
    // Elections since the loss have added entries under indexes that the lost ones had.
    let blanks =
        entries.iter().rev().take_while(|entry| matches!(entry.payload, EntryPayload::Blank)).count();
    let decided = Progress { era: backup.era, index: applied - blanks as u64 };
    if !insist("look for a backup", || reaches(member.store.client(), decided)).await {
        insist("back the catalog up", || save(member, backup, applied)).await;
    }
    Ok(())
}

/// Backs up a rebuilt table before it serves. Until the store has something of its era, another rebuild would take
/// the same one, and nodes would take that catalog's news for old.
pub async fn record_era(member: &Member) {
    if let Some(backup) = member.state.read(read::backup).filter(|it| it.era > 0 && it.through.is_none()) {
        let saved = insist("back the catalog up", || save_base(member, backup)).await;
        insist("record the backup", || member.proposer.propose(Op::BackedUp(saved))).await;
    }
}
