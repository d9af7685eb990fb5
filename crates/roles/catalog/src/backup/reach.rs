//! How far the backup reaches, compared with a member's own log.

use openraft::{EntryPayload, RaftLogReader};
use tidewell_catalog_state::{Op, read};
use tidewell_wire::fleet::Progress;
use tidewell_wire::version::Misfit;
use tokio::time::sleep;

use super::read::{newest_base, restore};
use super::{apart, batches, put_base, put_log, save_base};
use crate::backup_keys::{FOLDER, reach_of};
use crate::disk::Scratch;
use crate::member::Member;
use crate::retry::{RETRY_PAUSE, insist};

/// How far the leader's table has come.
pub async fn decided(member: &Member, era: u64) -> anyhow::Result<Progress> {
    let applied = member.state.applied_index();
    let entries = member.log.clone().try_get_log_entries(..=applied).await?;
    // Elections since the loss have added entries under indexes that the lost ones had.
    let blanks =
        entries.iter().rev().take_while(|entry| matches!(entry.payload, EntryPayload::Blank)).count();
    Ok(Progress { era, index: applied - blanks as u64 })
}

/// Returns once the backup, read back from the store, has all that is [`decided`]. Deletes nothing.
pub async fn secure(member: &Member, decided @ Progress { era, .. }: Progress) -> anyhow::Result<()> {
    for attempt in 0.. {
        let keys = insist("look for a backup", || member.store.list(FOLDER)).await;
        let mut table = Scratch::new(&member.node.args.data_dir)?;
        let reached =
            match apart(restore(&member.store, &keys, &mut table, member.node.versions().newest)).await {
                Ok(restored) if restored.reached >= Some(decided) => break,
                Err(misfit) if misfit.is::<Misfit>() => return Err(misfit),
                Err(damage) if newest_base(&keys).and_then(reach_of) > Some(decided) => return Err(damage),
                restored => restored.ok().and_then(|restored| restored.reached),
            };
        // Entries are better than a base. This member may have some that never counted, where the backup has those that did.
        let first = reached.filter(|it| it.era == era && attempt == 0).map(|it| it.index + 1);
        if let Some(first) = first
            && let Some(batches) = batches(member, first, decided.index).await?
        {
            insist("back the catalog up", || put_log(member, era, first, decided.index, batches.clone()))
                .await;
            continue;
        }
        if attempt > 1 {
            tracing::warn!("the store doesn't give back the catalog's backup as it was written");
            sleep(RETRY_PAUSE).await;
        }
        insist("back the catalog up", || put_base(member, era, Some(decided.index))).await;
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
