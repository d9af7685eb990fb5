//! Tells computes and page servers of the rows that name them, or that just stopped naming them.
//!
//! An outbox holds only ids, and a row is read when it is sent, so a node that is slow or paused costs little and
//! then hears the newest version. One call to each node is in flight, and is repeated until it is answered.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_catalog_state::{Duty, duties, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::RowsChanged;
use tidewell_wire::fleet::Role;
use tidewell_wire::row::Row;

use super::{Desk, Leader};

const ROWS_PER_CALL: usize = 256;
const CALL_TIME: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Outbox {
    pub waiting: BTreeSet<DatabaseId>,
    sending: bool,
    /// A call is wanted even if it has no rows, to time its answer.
    timing: bool,
}

impl Leader {
    pub(super) fn announce(self: &Arc<Self>, desk: &mut Desk, before: Option<&Row>, after: &Row) {
        if before.is_some_and(|before| before.version == after.version) {
            return;
        }
        for (node, _) in
            before.into_iter().chain([after]).flat_map(duties).filter(|(_, duty)| *duty != Duty::Log)
        {
            self.tell(desk, node, [after.id]);
        }
    }

    pub(super) fn time_lagging(self: &Arc<Self>, desk: &mut Desk) {
        for node in desk.placer.lagging() {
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
