//! Gives a log node no work while a restarted catalog could forget to ask it, before the cluster's version 9.
//! From then on [`admissions`](super::admissions) does that.
//!
//! The fence doesn't wait for a node that its table lacks, or shows as retired or drained. So such a node's arrival must
//! reach the [witnesses](crate::raft) first. Meanwhile it is recorded as down, so a new leader holds back every log node
//! that it finds so.
//!
//! A drained node that comes back without a restart is still draining, so it is its undrain that waits.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::{Table, read};
use tidewell_core::{Incarnation, NodeName};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{FleetVersion, NodeInfo, NodeState, Progress, Role, Summons};
use tidewell_wire::notes::Mark;
use tidewell_wire::roster::ReadRoster;
use tokio::time::{sleep, timeout};

use super::{Desk, Leader};

const LOOK_EVERY: Duration = Duration::from_millis(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const ROSTER_TIME: Duration = Duration::from_millis(500);
const UNDRAIN_WAIT: Duration = Duration::from_secs(4);

/// A new leader can't know which of these have left and come back.
pub(super) fn drained(table: &impl Table) -> HashSet<Incarnation> {
    let states = read::nodes(table).into_iter().map(|record| record.state);
    states.filter(|it| it.info.role == Role::Log && it.draining).map(|it| it.info.incarnation).collect()
}

impl Leader {
    fn has_left(&self, info: &NodeInfo) -> bool {
        self.member.state.read(|table| {
            read::node(table, &info.name).is_some_and(|it| {
                it.state.info.incarnation == info.incarnation && read::has_left(table, &it.state)
            })
        })
    }

    /// Waits until it is safe to lift this node's drain.
    pub async fn prepare_undrain(&self, name: &NodeName) -> Answer<()> {
        let info = {
            let desk = &mut *self.desk.lock();
            let Some(NodeState { info, alive, draining, .. }) =
                desk.fleet.peer(name).map(|it| it.state.clone())
            else {
                return Ok(());
            };
            if info.role != Role::Log
                || !draining
                || self.member.state.read(read::is_0_4)
                || !desk.returners.contains(&info.incarnation) && !self.has_left(&info)
            {
                return Ok(());
            }
            if !alive {
                // It is held back when it comes.
                desk.returners.insert(info.incarnation);
                desk.found_down.insert(info.name);
                return Ok(());
            }
            info
        };
        let witnessed = async {
            while self.has_left(&info) {
                sleep(LOOK_EVERY).await;
            }
            let progress = Progress { era: self.era, index: self.member.state.applied_index() };
            while !self.is_return_known(&info, progress).await {
                sleep(RETRY_PAUSE).await;
            }
        };
        let reason =
            "neither the backup nor two other log machines know yet that this node is back. Try again later";
        timeout(UNDRAIN_WAIT, Box::pin(witnessed)).await.map_err(|_| CatalogError::Unavailable(reason.into()))
    }

    /// Whether a rebuild and a restarted catalog would both learn that this process is back, as it was at `progress`.
    async fn is_return_known(&self, info: &NodeInfo, progress: Progress) -> bool {
        let member = &self.member;
        let changes = member.state.read(|table| read::node(table, &info.name)).map_or(0, |it| it.changed);
        let as_of = FleetVersion { era: self.era, changes };
        let by_log_nodes = async {
            // One that is draining may have left too, for all that the backup knows.
            let mut logs = self.nodes(Role::Log);
            logs.retain(|node| node.takes_work() && node.info.machine != info.machine);
            let ask = async |node: &NodeState| {
                let link = member.node.network.link_to(&node.info);
                let roster = timeout(ROSTER_TIME, link.call(&ReadRoster)).await.ok()?.ok()?;
                (roster.0.get(&info.name)?.as_of >= as_of).then(|| node.clone())
            };
            let knowing = Vec::from_iter(join_all(logs.iter().map(ask)).await.into_iter().flatten());
            BTreeSet::from_iter(knowing.iter().map(|node| &node.info.machine)).len() >= 2
                && member.node.leave_notes(&knowing, vec![Mark::Heard.at(progress)]).await
        };
        let by_backup = async {
            while !member.saved.has_stored(progress.index) {
                sleep(LOOK_EVERY).await;
            }
        };
        let is_known = tokio::select! {
            biased;
            () = by_backup => true,
            is_known = by_log_nodes => is_known,
        };
        if is_known {
            self.desk.lock().returners.remove(&info.incarnation);
        }
        is_known
    }

    /// Whether the sender of a heartbeat must count as not ready yet.
    pub(super) fn holds_back(self: &Arc<Self>, desk: &mut Desk, info: &NodeInfo) -> bool {
        if info.role == Role::Log && self.member.state.read(read::is_0_4) {
            return self.awaits_admission(desk, info);
        }
        if info.role == Role::Log && self.has_left(info) {
            desk.returners.insert(info.incarnation);
        }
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
        let undrained = || {
            let desk = self.desk.lock();
            let NodeState { info, draining, .. } = &desk.fleet.peer(&name)?.state;
            (!draining && desk.returners.contains(&info.incarnation)).then(|| info.clone())
        };
        let mut since = None;
        while let Some(info) = undrained() {
            let index = *since.get_or_insert_with(|| member.state.applied_index());
            if !self.is_return_known(&info, Progress { index, ..progress }).await {
                sleep(RETRY_PAUSE).await;
            }
        }
        self.desk.lock().arriving.remove(&name);
        member.attendants.tell(&name, &Summons::Beat { from_leader: true });
    }
}
