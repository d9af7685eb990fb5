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
        // An owner has the answer to its own wake or suspend, so these go later, many to a call.
        let own_doing = before.is_some_and(|before| before.owner.is_some() != after.owner.is_some());
        let owner_knows = own_doing && !after.deleted;
        for (node, duty) in before.into_iter().chain([after]).flat_map(duties) {
            match duty {
                Duty::Log => {}
                Duty::Owner if owner_knows => {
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
        if (outbox.timing || !outbox.waiting.is_empty()) && !std::mem::replace(&mut outbox.sending, true) {
            self.spawn(self.clone().deliver(node.clone()));
        }
    }

    async fn deliver(self: Arc<Self>, node: NodeName) {
        while let Some(ids) = self.next_for(&node) {
            // A page server that was away for the whole of a deletion has no other way to hear of it.
            let serves_pages =
                self.desk.lock().fleet.peer(&node).is_some_and(|peer| peer.state.info.role == Role::Page);
            let gone = |id| serves_pages.then(|| Row::tombstone(id, Timestamp::now()));
            let rows = self.member.state.read(|table| {
                ids.iter().filter_map(|&id| read::row(table, id).or_else(|| gone(id))).collect()
            });
            let sent = Instant::now();
            if self.call(&node, CALL_TIME, RowsChanged(rows)).await.is_ok() {
                self.desk.lock().placer.answered(&node, sent.elapsed());
            } else {
                self.tell(&mut self.desk.lock(), &node, ids);
                tokio::time::sleep(PAUSE).await;
            }
        }
    }

    /// A dead node's outbox rests until the node's return has its rows reviewed.
    fn next_for(&self, node: &NodeName) -> Option<Vec<DatabaseId>> {
        let desk = &mut *self.desk.lock();
        let outbox = desk.outboxes.get_mut(node)?;
        let wanted = std::mem::take(&mut outbox.timing) || !outbox.waiting.is_empty();
        outbox.sending = wanted && desk.fleet.peer(node).is_some_and(|peer| peer.state.alive);
        outbox
            .sending
            .then(|| std::iter::from_fn(|| outbox.waiting.pop_first()).take(ROWS_PER_CALL).collect())
    }
}
