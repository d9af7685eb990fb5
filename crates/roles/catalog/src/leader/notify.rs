//! Tells computes and page servers of the rows that name them, or that just stopped naming them.
//!
//! An outbox holds only ids, and a row is read when it is sent, so a node that is slow or paused costs little and
//! then hears the newest version. One call to each node is in flight, and is repeated until it is answered.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tidewell_catalog_state::{Duty, duties, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::RowsChanged;
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Row;

use super::{Desk, Leader};

const ROWS_PER_CALL: usize = 256;
const TIMED_MAX: usize = 32;
const CALL_TIME: Duration = Duration::from_secs(5);
/// A call costs both ends several times what a row adds to it. So once more than a few nodes are being called, each page
/// server's next call waits this long for every further one, and the rows share it.
const GAP_FOR_EACH_NODE: Duration = Duration::from_micros(250);
const FEW_NODES: u32 = 16;
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Outbox {
    pub waiting: BTreeSet<DatabaseId>,
    sending: bool,
    /// A call is wanted even if it has no rows, to time its answer.
    timing: bool,
}

/// All of a row but its version and its usage, which every awake database reports each minute.
#[rustfmt::skip]
fn acted_on(row: &Row) -> impl PartialEq {
    let Row {
        version: _, usage: _, id, name, team, settings, page_size, token_epoch, deleted, extras,
        term, owner, position, page_count, segments, page_server, generation, head, replicas,
    } = row;
    let life = (term, owner, position, page_count, segments, page_server, generation, head, replicas);
    (life, id, name, team, settings, page_size, token_epoch, deleted, extras)
}

impl Leader {
    pub(super) fn announce(self: &Arc<Self>, desk: &mut Desk, before: Option<&Row>, after: &Row) {
        if before.is_some_and(|before| acted_on(before) == acted_on(after)) {
            return;
        }
        // An owner has the answers to its own commands, so those go later, many to a call.
        let segment = |row: &Row| row.open_segment().map(|open| open.id);
        let knower =
            before.filter(|_| !after.deleted).and_then(|before| match (&before.owner, &after.owner) {
                (Some(owner), None) | (None, Some(owner)) => Some(&owner.process.node),
                (Some(_), Some(owner))
                    if owner.taking_over
                        && before.owner.as_ref().map(|it| &it.process) != Some(&owner.process) =>
                {
                    Some(&owner.process.node)
                }
                (Some(old), Some(owner)) if old.claim == owner.claim && segment(before) != segment(after) => {
                    Some(&owner.process.node).filter(|_| before.generation == after.generation)
                }
                _ => None,
            });
        let mut told = duties(after);
        told.extend(before.into_iter().flat_map(duties));
        for (node, duty) in told {
            match duty {
                Duty::Log => {}
                Duty::Owner if knower == Some(node) => {
                    _ = desk.outboxes.entry(node.clone()).or_default().waiting.insert(after.id)
                }
                _ => self.tell(desk, node, [after.id]),
            }
        }
    }

    /// Sends what was put off, and times some of the nodes that may be slow. When the leader itself is, all seem so.
    pub(super) fn tend_outboxes(self: &Arc<Self>, desk: &mut Desk) {
        let resting =
            desk.outboxes.iter().filter(|(_, outbox)| !outbox.sending && !outbox.waiting.is_empty());
        for node in resting.map(|(node, _)| node.clone()).collect::<Vec<_>>() {
            self.tell(desk, &node, []);
        }
        for node in desk.placer.lagging().into_iter().sample(&mut rand::rng(), TIMED_MAX) {
            desk.outboxes.entry(node.clone()).or_default().timing = true;
            self.tell(desk, &node, []);
        }
    }

    pub(super) fn tell(
        self: &Arc<Self>,
        desk: &mut Desk,
        node: &NodeName,
        ids: impl IntoIterator<Item = DatabaseId>,
    ) {
        let outbox = desk.outboxes.entry(node.clone()).or_default();
        outbox.waiting.extend(ids);
        let is_alive = || desk.fleet.peer(node).is_some_and(|peer| peer.state.alive);
        if !outbox.sending && (outbox.timing || !outbox.waiting.is_empty()) && is_alive() {
            (outbox.sending, desk.deliveries) = (true, desk.deliveries + 1);
            self.spawn(Box::pin(self.clone().deliver(node.clone())));
        }
    }

    async fn deliver(self: Arc<Self>, node: NodeName) {
        while let Some((ids, role)) = self.next_for(&node) {
            // A page server that was away for the whole of a deletion has no other way to hear of it.
            let gone = |id| (role == Role::Page).then(|| Row::tombstone(id, Timestamp::now()));
            let row = |&id| self.member.state.read(|table| read::row(table, id)).or_else(|| gone(id));
            let (news, sent) = (RowsChanged(ids.iter().filter_map(row).collect()), Instant::now());
            let pause = if self.call(&node, CALL_TIME, news).await.is_ok() {
                let mut desk = self.desk.lock();
                desk.placer.answered(&node, sent.elapsed());
                let can_wait = role == Role::Page && ids.len() < ROWS_PER_CALL;
                GAP_FOR_EACH_NODE * if can_wait { desk.deliveries.saturating_sub(FEW_NODES) } else { 0 }
            } else {
                self.tell(&mut self.desk.lock(), &node, ids);
                PAUSE
            };
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        }
    }

    /// A dead node's outbox rests until the node's return has its rows reviewed.
    fn next_for(&self, node: &NodeName) -> Option<(Vec<DatabaseId>, Role)> {
        let desk = &mut *self.desk.lock();
        let outbox = desk.outboxes.get_mut(node)?;
        let wanted = std::mem::take(&mut outbox.timing) || !outbox.waiting.is_empty();
        let peer = desk.fleet.peer(node).filter(|peer| wanted && peer.state.alive);
        (outbox.sending, desk.deliveries) = (peer.is_some(), desk.deliveries - u32::from(peer.is_none()));
        let ids = std::iter::from_fn(|| outbox.waiting.pop_first()).take(ROWS_PER_CALL);
        peer.map(|peer| (ids.collect(), peer.state.info.role))
    }
}
