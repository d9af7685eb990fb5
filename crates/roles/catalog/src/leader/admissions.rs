//! Gives a log node no work until the backup lists it, and other log nodes have noted that.
//!
//! A rebuild or a fence doesn't wait for a node that its table lacks, or shows as retired or as having left. The table
//! therefore marks such a node's [arrival](read::arrival), and keeps the node down. Whoever leads lifts the mark, once the
//! store and the notes have it. A node that merely restarts has no mark, and needs no store.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::{Op, read};
use tidewell_core::NodeName;
use tidewell_wire::fleet::{NodeInfo, NodeState, Role, Summons};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::{Desk, Leader};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

/// All the nodes that wait share one note, since hundreds may join at once.
#[derive(Default)]
pub(super) struct Announced {
    /// Enough log nodes have noted every arrival up to this index.
    through: watch::Sender<u64>,
    wanted: Notify,
}

impl Leader {
    /// Whether the sender of a heartbeat must count as not ready yet.
    pub(super) fn awaits_admission(self: &Arc<Self>, desk: &mut Desk, info: &NodeInfo) -> bool {
        let must_wait = self.is_unadmitted(info);
        if must_wait && desk.arriving.insert(info.name.clone()) {
            self.spawn(self.clone().admit(info.name.clone()));
        }
        must_wait
    }

    fn is_unadmitted(&self, info: &NodeInfo) -> bool {
        info.role == Role::Log
            && self.member.state.read(|table| {
                // A retired disk takes no work anyway.
                let is_retired = read::node(table, &info.name)
                    .is_some_and(|it| it.state.retired_disks.contains(&info.disk));
                read::arrival(table, &info.name).is_some()
                    || read::is_passed_over(table, &info.name) && !is_retired
            })
    }

    async fn admit(self: Arc<Self>, name: NodeName) {
        let member = &self.member;
        let heard = || self.desk.lock().fleet.peer(&name).map(|peer| peer.state.info.clone());
        while let Some(info) = heard().filter(|info| self.is_unadmitted(info)) {
            let op = match member.state.read(|table| read::arrival(table, &name)) {
                // The leader's view of a process that has left and come back may be no news to the table.
                None => Op::Node { info, alive: false },
                Some(arrival) => {
                    self.make_known(&name).await;
                    Op::Admit(name.clone(), arrival)
                }
            };
            if member.proposer.propose(op).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        }
        self.desk.lock().arriving.remove(&name);
        member.attendants.tell(&name, &Summons::Beat { from_leader: true });
    }

    async fn make_known(&self, name: &NodeName) {
        let (member, index) = (&self.member, self.member.state.applied_index());
        while timeout(COMPLAIN_EVERY, member.saved.until_stored(index)).await.is_err() {
            tracing::warn!(node = %name, "this log node takes no work until the store takes the catalog's backup");
        }
        let mut through = self.announced.through.subscribe();
        if *through.borrow() < index {
            self.announced.wanted.notify_one();
        }
        let mut noted = pin!(through.wait_for(|through| *through >= index));
        while timeout(COMPLAIN_EVERY, &mut noted).await.is_err() {
            tracing::warn!(node = %name, "this log node takes no work until other log nodes have noted its arrival. Start or retire those that are down or hung");
        }
    }

    /// A restarted catalog passes over a store that is down, and asks only the log nodes that it knows.
    pub(super) async fn announce_arrivals(self: Arc<Self>) {
        loop {
            self.announced.wanted.notified().await;
            let index = self.member.state.applied_index();
            self.until_noted(index, || self.keepers_of_arrivals()).await;
            self.announced.through.send_replace(index);
        }
    }

    /// Gives how many machines must have the note, and the nodes that count. Once all are retired, none need have it.
    fn keepers_of_arrivals(&self) -> (usize, Vec<NodeState>) {
        let mut logs = self.nodes(Role::Log);
        self.member.state.read(|table| logs.retain(|node| read::is_admitted(table, &node.info.name)));
        // A catalog that restarts without the store hears all machines but one, and at least two.
        let machines = BTreeSet::from_iter(logs.iter().map(|node| &node.info.machine)).len();
        (if machines <= 2 { 1 } else { 2 }, logs)
    }
}
