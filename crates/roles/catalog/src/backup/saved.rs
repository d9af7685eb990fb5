//! How far this leader's backup reaches, for the answers that wait for it.
//!
//! A change counts as saved once the store has it and, if the backup [must hold](tidewell_catalog_state::backup::Musts)
//! it, log nodes on two machines have a note of that. One note covers all the changes before it, so the log nodes get one
//! for each piece of the backup at most, and the next piece is written meanwhile.

use std::time::Duration;

use tidewell_catalog_state::backup::Musts;
use tidewell_catalog_state::read;
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{NodeState, Progress};
use tidewell_wire::notes::{Fact, Note};
use tidewell_wire::rebuild::BackupReach;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::saved::Decisions;

/// Just under the time after which a sender gives up on one copy of a call.
const WAIT_MAX: Duration = Duration::from_secs(4);
const NOTE_PAUSE: Duration = Duration::from_millis(100);

pub async fn progress(member: &Member, era: u64) -> Answer<BackupReach> {
    member.barrier.pass().await?;
    let backup = member.state.read(read::backup).unwrap_or_default();
    let stored = backup.through.map(|index| Progress { era, index }).unwrap_or_default();
    Ok(BackupReach {
        era,
        applied: member.state.applied_index(),
        saved: *member.saved.through.borrow(),
        stored,
    })
}

/// Waits until every change so far is saved.
pub async fn catch_up(member: &Member) -> Answer<()> {
    member.barrier.pass().await?;
    let (applied, mut through) = (member.state.applied_index(), member.saved.through.subscribe());
    member.saved.wanted.notify_one();
    match timeout(WAIT_MAX, through.wait_for(|through| *through >= applied)).await {
        Ok(_) => Ok(()),
        Err(_) if member.saved.stored.borrow().0 >= applied => Err(CatalogError::NotesStalled),
        Err(_) => Err(CatalogError::BackupStalled),
    }
}

/// Has the log nodes note what the store takes.
pub(super) async fn note(member: &Member, witnesses: impl Fn() -> Vec<NodeState>) -> ! {
    let Member { saved, node, .. } = member;
    // A new leader can't know what the last had noted.
    let (mut stored, mut noted) = (saved.stored.subscribe(), Musts::default());
    let mut decisions = Decisions::new();
    loop {
        let (through, musts) = *stored.borrow_and_update();
        decisions.append(&mut saved.unnoted.lock());

        let note = |(&(id, decision), &progress)| Note { progress, fact: Fact::Changed(id, decision) };
        let notes = Vec::from_iter(musts.notes().into_iter().chain(decisions.iter().map(note)));
        let has_news = musts != noted || !decisions.is_empty();
        if has_news && !node.leave_notes(&witnesses(), notes).await {
            sleep(NOTE_PAUSE).await;
            continue;
        }
        decisions.clear();
        noted = musts;
        saved.through.send_replace(through);
        stored.changed().await.expect("the member has the sender");
    }
}
