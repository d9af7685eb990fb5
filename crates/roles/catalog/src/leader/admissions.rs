//! Gives a log node no work until the backup lists it.
//!
//! A rebuild or a fence doesn't wait for a node that its table lacks, or shows as retired or as having left. The table
//! therefore marks such a node's [arrival](read::arrival), and keeps the node down. Whoever leads lifts the mark, once the
//! store has it. A node that merely restarts has no mark, and needs no store.

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::{Op, read};
use tidewell_core::NodeName;
use tidewell_wire::fleet::{NodeInfo, Progress, Role, Summons};
use tidewell_wire::notes::Mark;
use tokio::time::{sleep, timeout};

use super::{Desk, Leader};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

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
        // A restarted catalog passes over a store that is down. The backup must do if the log nodes' disks fail, since this
        // node may have come to relieve them.
        let mut logs = self.nodes(Role::Log);
        logs.retain(|node| node.alive);
        member.node.leave_notes(&logs, vec![Mark::Heard.at(Progress { era: self.era, index })]).await;
    }
}
