//! Has the notes of decisions and uploads outlast the disks that first took them, since each is made only once.
//!
//! A node gives its own to each log disk that joins, and to two other machines when it is drained. A drain makes uploads
//! too, and their notes follow as they are made. In a large fleet each gives a newcomer only its share, since the
//! newcomer would overwrite the rest, and hundreds of whole gifts at once would keep it from answering any in time.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_core::{DatabaseId, DiskId};
use tidewell_node::Node;
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tidewell_wire::notes::{AddNotes, Fact, Mark, Note};
use tidewell_wire::rebuild::Uploaded;
use tokio::time::{sleep, timeout};

use super::sheet::mark_for;
use super::{Notes, PAUSE};

const ANSWER_TIME: Duration = Duration::from_secs(4);
/// What all the others together give a newcomer: eight of the largest rings.
const GIVEN_NOTES_MAX: usize = 65_536;
const GIFTS_AT_ONCE: usize = 8;

fn log_nodes(fleet: &Fleet) -> impl Iterator<Item = &NodeState> {
    fleet.nodes.values().filter(|it| it.info.role == Role::Log)
}

/// With the marks that stand for those that are overwritten. The decisions come last, so that a full ring keeps them.
fn lasting(notes: &Notes) -> Vec<Note> {
    let mut all = notes.list();
    all.retain(|note| match note.fact {
        Fact::Changed(..) | Fact::Uploaded(..) | Fact::Mark(Mark::Revoked | Mark::Overwritten) => true,
        Fact::Mark(Mark::Heard | Mark::Changed)
        | Fact::Created(_)
        | Fact::Called(..)
        | Fact::CreatedBy(..) => false,
    });
    all.sort_by_key(|note| (upload_in(note).is_none(), note.progress));
    if all.iter().any(|note| note.progress != Default::default()) { all } else { Vec::new() }
}

/// The last of `lasting` notes, with the marks that a ring of that many cells would have raised for the others.
pub(super) fn share(notes: Vec<Note>, count: usize) -> Vec<Note> {
    let (mut kept, mut ring): (Vec<_>, Vec<_>) =
        notes.into_iter().partition(|note| matches!(note.fact, Fact::Mark(_)));
    let dropped = ring.drain(..ring.len().saturating_sub(count));
    // Those of one mark are in order of progress, so the latest stays.
    let marks = BTreeMap::from_iter(dropped.filter_map(|note| Some((mark_for(&note)?, note.progress))));
    kept.extend(marks.into_iter().map(|(mark, progress)| mark.at(progress)).chain(ring));
    kept
}

fn upload_in(note: &Note) -> Option<(DatabaseId, Uploaded)> {
    if let Fact::Uploaded(database, uploaded) = note.fact { Some((database, uploaded)) } else { None }
}

pub async fn keep(notes: Arc<Notes>, node: Arc<Node>) {
    let mut fleets = node.watch_fleet();
    let first = node.whole_fleet().await;
    let mut disks: HashSet<_> = log_nodes(&first).map(|it| it.info.disk).collect();
    // The uploads whose notes have been left with others in this drain.
    let mut handed_on: Option<BTreeSet<_>> = None;
    loop {
        let fleet = fleets.borrow_and_update().clone();
        let (own, others): (Vec<_>, Vec<_>) =
            log_nodes(&fleet).partition(|it| it.info.name == node.info.name);
        let is_draining = own.iter().any(|it| it.draining);
        let mut has_failed = false;
        if is_draining {
            let mut due = lasting(&notes);
            if let Some(handed_on) = &handed_on {
                due.retain(|note| upload_in(note).is_some_and(|upload| !handed_on.contains(&upload)));
            }
            let uploads = Vec::from_iter(due.iter().filter_map(upload_in));
            has_failed = !due.is_empty() && !node.leave_notes(others.clone(), due).await;
            if !has_failed {
                handed_on.get_or_insert_default().extend(uploads);
            }
        } else {
            handed_on = None;
        }
        let newcomers = others.iter().filter(|it| it.alive && !disks.contains(&it.info.disk));
        let given = give(&notes, &node, newcomers.copied().collect(), others.len()).await;
        disks.extend(given.iter().flatten());
        if given.contains(&None) || has_failed {
            sleep(PAUSE).await;
            continue;
        }
        tokio::select! {
            changed = fleets.changed() => changed.expect("the node has the sender"),
            () = notes.has_new_uploads.notified(), if is_draining => {}
        }
    }
}

/// Gives each newcomer's disk, if that now has this node's share.
async fn give(notes: &Notes, node: &Node, newcomers: Vec<&NodeState>, givers: usize) -> Vec<Option<DiskId>> {
    if newcomers.is_empty() {
        return Vec::new();
    }
    let request = &AddNotes(share(lasting(notes), GIVEN_NOTES_MAX / givers));
    let gifts = Vec::from_iter(newcomers.into_iter().map(|newcomer| async move {
        if !request.0.is_empty() {
            let link = node.network.link_to(&newcomer.info);
            timeout(ANSWER_TIME, link.call(request)).await.ok()?.ok()?.ok()?;
        }
        Some(newcomer.info.disk)
    }));
    stream::iter(gifts).buffer_unordered(GIFTS_AT_ONCE).collect().await
}
