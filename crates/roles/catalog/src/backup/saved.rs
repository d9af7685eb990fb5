//! How far this leader's backup reaches, for the answers that wait for it.
//!
//! A change counts as saved once the store has it and, if the backup [must hold](tidewell_catalog_state::backup::Musts)
//! it, log nodes on two machines have a note of that. One note covers all the changes before it, so the log nodes get one
//! for each piece of the backup at most, and the next piece is written meanwhile.

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_catalog_state::backup::Musts;
use tidewell_catalog_state::{read, stops};
use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{NodeState, Progress, Role, log_zones_min};
use tidewell_wire::notes::{Fact, Mark, Note};
use tidewell_wire::rebuild::BackupReach;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::undone::Decisions;
use crate::leader::Leader;
use crate::member::Member;

/// Just under the time after which a sender gives up on one copy of a call.
const WAIT_MAX: Duration = Duration::from_secs(4);
const NOTE_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Saved {
    /// The store has every change up to this index, and these are the last that it must hold.
    pub(super) stored: watch::Sender<(u64, Musts)>,
    /// What it has of decisions on databases, until they are being noted.
    pub(super) unnoted: Mutex<Decisions>,
    /// The log nodes have noted all those too.
    pub(super) through: watch::Sender<u64>,
    pub(super) wanted: Notify,
}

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

impl Saved {
    pub fn has_stored(&self, index: u64) -> bool {
        self.stored.borrow().0 >= index
    }

    /// Hurries the backup, and returns once the store has every change up to `index`.
    pub async fn until_stored(&self, index: u64) {
        self.wanted.notify_one();
        self.stored.subscribe().wait_for(|(stored, _)| *stored >= index).await.expect("this has the sender");
    }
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

/// The log nodes that a restart or a rebuild would ask.
pub fn witnesses(leader: &Leader) -> Vec<NodeState> {
    let has_left = |node: &NodeState| {
        let state = &leader.member.state;
        state.read(|table| {
            read::node(table, &node.info.name).is_some_and(|it| read::has_left(table, &it.state))
        })
    };
    let mut logs = leader.nodes(Role::Log);
    // A drained zone still counts as one of three, so `go-on` may give up either of the others.
    if log_zones_min(logs.iter()) == 0 {
        logs.retain(|node| node.alive || !has_left(node));
    }
    logs
}

/// Has the log nodes note every change so far, without waiting for the store. Gives the latest fence.
pub async fn witness(leader: &Leader) -> Answer<Timestamp> {
    let Member { barrier, state, .. } = &*leader.member;
    barrier.pass().await?;
    let fence = state.read(stops::fence);
    let note = Mark::Heard.at(Progress { era: leader.era, index: state.applied_index() });
    let is_noted = leader.member.node.leave_notes(&witnesses(leader), vec![note]).await;
    is_noted.then_some(fence).ok_or(CatalogError::NotesStalled)
}

/// Has the log nodes note what the store takes.
pub(super) async fn note(leader: &Leader) -> ! {
    let Member { saved, node, .. } = &*leader.member;
    // A new leader can't know what the last had noted.
    let (mut stored, mut noted) = (saved.stored.subscribe(), Musts::default());
    let mut decisions = Decisions::new();
    loop {
        let (through, musts) = *stored.borrow_and_update();
        decisions.append(&mut saved.unnoted.lock());

        let note = |(&(id, decision), &progress)| Note { progress, fact: Fact::Changed(id, decision) };
        let notes = Vec::from_iter(musts.notes().into_iter().chain(decisions.iter().map(note)));
        let has_news = musts != noted || !decisions.is_empty();
        if has_news && !node.leave_notes(&witnesses(leader), notes).await {
            sleep(NOTE_PAUSE).await;
            continue;
        }
        decisions.clear();
        noted = musts;
        saved.through.send_replace(through);
        stored.changed().await.expect("the member has the sender");
    }
}
