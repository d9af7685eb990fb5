//! Gives a log node no work while a restarted catalog could forget to ask it.
//!
//! The fence doesn't wait for a node that its table lacks, or shows as retired or drained. So such a node's arrival must
//! reach the [witnesses](crate::raft) first. Meanwhile it is recorded as down, so a new leader holds back every log node
//! that it finds so.

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::read;
use tidewell_core::NodeName;
use tidewell_wire::fleet::{NodeInfo, Progress, Role, Summons};
use tidewell_wire::notes::Mark;
use tidewell_wire::version::Version;
use tokio::time::sleep;

use super::{Desk, Leader};

const LOOK_EVERY: Duration = Duration::from_millis(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Leader {
    /// Whether the sender of a heartbeat must count as not ready yet.
    pub(super) fn holds_back(self: &Arc<Self>, desk: &mut Desk, info: &NodeInfo) -> bool {
        let is_unexpected = || {
            self.member.state.read(|table| {
                read::node(table, &info.name).map(|record| record.state).is_none_or(|known| {
                    known.info.incarnation != info.incarnation
                        && (known.is_retired() || read::has_left(table, &known))
                })
            })
        };
        let has_witnesses =
            || desk.fleet.peers().any(|peer| peer.state.info.role == Role::Log && peer.state.alive);
        if info.role == Role::Log
            && self.member.node.versions().may_use(Version::RELEASE_0_3)
            && (desk.found_down.remove(&info.name) || is_unexpected())
            && has_witnesses()
            && desk.arriving.insert(info.name.clone())
        {
            self.spawn(self.clone().witness_arrival(info.name.clone()));
        }
        desk.arriving.contains(&info.name)
    }

    async fn witness_arrival(self: Arc<Self>, name: NodeName) {
        let member = &self.member;
        let heard = || self.desk.lock().fleet.peer(&name).map(|peer| peer.state.info.incarnation);
        while member.state.read(|table| read::node(table, &name)).map(|it| it.state.info.incarnation)
            != heard()
        {
            sleep(LOOK_EVERY).await;
        }
        let progress = Progress { era: self.era, index: member.state.applied_index() };
        loop {
            let mut logs = self.nodes(Role::Log);
            logs.retain(|node| node.alive);
            // The backup must do if their disks fail, since this node may have come to relieve them.
            if member.node.leave_notes(&logs, vec![Mark::Heard.at(progress)]).await
                || member.saved.has_stored(progress.index)
            {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        self.desk.lock().arriving.remove(&name);
        member.attendants.tell(&name, &Summons::Beat { from_leader: true });
    }
}
