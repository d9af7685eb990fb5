//! The nodes that have greeted this member, and what they prove about a rebuild.
//!
//! A backup alone doesn't tell a lost catalog from a drill on a live cluster's store, and an idle cluster leaves no
//! trace there. But a node greets only the catalog that it works for. So a rebuild goes ahead once it is greeted from a
//! disk that the backup knows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tidewell_catalog_state::{Table, read};
use tidewell_core::{ClusterId, NodeName};
use tidewell_net::Router;
use tidewell_node::refuse;
use tidewell_wire::fleet::{Greet, NodeInfo, NodeState, Role};
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::raft::gate::Gate;

const ANSWER_TIME: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);
/// How long a rebuild waits for a known disk before it says so.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Callers(Arc<Mutex<BTreeMap<NodeName, Greet>>>);

impl Callers {
    pub fn routes(&self, router: Router, gate: &Arc<Gate>) -> Router {
        let (callers, gate) = (self.clone(), gate.clone());
        router.call(move |greeting: Greet| {
            callers.0.lock().insert(greeting.info.name.clone(), greeting);
            // A folder from another cluster never gets through the gate.
            std::future::ready(gate.state.read(read::cluster).filter(|_| gate.is_open()))
        })
    }

    /// The latest process of each node, unless its folder belongs to another cluster than this.
    pub fn of(&self, cluster: Option<ClusterId>) -> Vec<NodeInfo> {
        let callers = self.0.lock();
        let ours = |caller: &&Greet| caller.cluster.zip(cluster).is_none_or(|(theirs, ours)| theirs == ours);
        callers.values().filter(ours).map(|caller| caller.info.clone()).collect()
    }
}

/// Returns once this catalog is the heir of the one whose backup gave `table`. Ends the process if it isn't.
pub async fn claim_store(member: &Member, table: &impl Table) {
    let (cluster, args) = (read::cluster(table), &member.node.args.store);
    let known: Vec<_> = read::nodes(table).into_iter().map(|record| record.state).collect();
    // The stand-in is part of the store, and serves a drill as well as the cluster.
    let is_known = |caller: &NodeInfo| {
        caller.role != Role::Store && known.iter().any(|node| node.info.disk == caller.disk)
    };
    let mut since = Instant::now();
    loop {
        let callers = member.callers.of(cluster);
        if known.is_empty() || member.takes_over_store() || callers.iter().any(is_known) {
            break;
        }
        if since.elapsed() > PATIENCE {
            let reason = format!(
                "no node here has a disk of the cluster in {args}, so that cluster may be alive elsewhere, and a \
                 rebuild would destroy its data. Start its log nodes with this catalog's addresses. If all its disks \
                 are lost, or this bucket is a copy, start every member with --take-over-store"
            );
            if member.callers.of(None).iter().any(|caller| caller.role == Role::Log) {
                refuse(reason);
            }
            tracing::warn!("the rebuild waits: {reason}");
            since = Instant::now();
        }
        sleep(PAUSE).await;
    }
    if let Some(NodeInfo { name, address, .. }) = live_member(member, &known).await {
        refuse(format_args!(
            "the cluster in {args} is alive: its {name} answers at {address}. Stop that catalog before a rebuild. \
             For a drill, use a copy of the bucket and new credentials"
        ));
    }
}

/// A member of the backup's catalog that still works, and isn't one of this catalog's.
async fn live_member<'a>(member: &Member, known: &'a [NodeState]) -> Option<&'a NodeInfo> {
    let members = member.raft.server_metrics().borrow_watched().membership_config.clone();
    let ours: Vec<_> = members.nodes().map(|(_, seat)| member.directory.address(seat)).collect();
    let greeting = Greet { info: member.node.info.clone(), cluster: member.node.cluster() };
    let others = known.iter().filter(|node| {
        let NodeInfo { role, disk, address, .. } = &node.info;
        *role == Role::Catalog && !node.retired_disks.contains(disk) && !ours.contains(address)
    });
    let answers = others.map(async |node| {
        let answer =
            timeout(ANSWER_TIME, member.node.network.link_to_whoever_has(&node.info.address).call(&greeting))
                .await;
        matches!(answer, Ok(Ok(Some(_)))).then_some(&node.info)
    });
    join_all(answers).await.into_iter().flatten().next()
}
