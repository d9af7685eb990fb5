//! The nodes that have greeted this member, and what they prove about a rebuild.
//!
//! A backup alone doesn't tell a lost catalog from a drill on a live cluster's store, and an idle cluster leaves no
//! trace there. But a node greets only the catalog that it works for. So a rebuild goes ahead once it is greeted from a
//! disk that the backup knows.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tidewell_catalog_state::{Table, read};
use tidewell_core::{ClusterId, NodeName};
use tidewell_net::{CallError, Router};
use tidewell_node::refuse;
use tidewell_wire::fleet::{Greet, NodeInfo, NodeState, Role};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::probe::glance;
use crate::raft::gate::Gate;

const ANSWER_TIME: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);
/// How long a rebuild waits for a known disk before it says so.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Callers {
    greetings: Arc<Mutex<BTreeMap<NodeName, Greet>>>,
    /// The whole cluster seems to have [moved](super::moved), so their disks prove nothing. Absent if this member
    /// started with no table to tell that by.
    pub(super) may_be_copies: Arc<OnceLock<bool>>,
}

impl Callers {
    pub fn routes(&self, router: Router, gate: &Arc<Gate>) -> Router {
        let (callers, gate) = (self.clone(), gate.clone());
        router.call(move |greeting: Greet| {
            let (callers, gate) = (callers.clone(), gate.clone());
            async move {
                if !callers.is_taken(&gate, &greeting.info).await {
                    callers.greetings.lock().insert(greeting.info.name.clone(), greeting);
                }
                // A folder from another cluster never gets through the gate.
                gate.state.read(read::cluster).filter(|_| gate.is_open())
            }
        })
    }

    /// Whether the disk that the table has under this caller's name is running elsewhere.
    async fn is_taken(&self, gate: &Gate, new: &NodeInfo) -> bool {
        let recorded = gate.state.read(|table| read::node(table, &new.name)).map(|it| it.state.info.disk);
        let holder = self.greetings.lock().get(&new.name).map(|greeting| greeting.info.clone());
        let rival = holder.filter(|it| it.address != new.address && Some(it.disk) == recorded);
        let Some(rival) = rival.filter(|it| !matches!(it.role, Role::Gateway | Role::Store)) else {
            return false;
        };
        glance(gate.node.network.link_to(&rival)).await == Some(rival.incarnation)
    }

    /// The latest process of each node, unless its folder belongs to another cluster than this.
    pub fn of(&self, cluster: Option<ClusterId>) -> Vec<NodeInfo> {
        let callers = self.greetings.lock();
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
    loop {
        let former = former_members(member, &known);
        let signs = join_all(former.iter().map(|node| sign_of_life(member, node))).await;
        let Some((NodeInfo { name, address, .. }, sign)) =
            former.into_iter().zip(signs).max_by_key(|(_, sign)| *sign)
        else {
            return;
        };
        match sign {
            Life::Serves => refuse(format_args!(
                "the cluster in {args} is alive: its {name} answers at {address}. Stop that catalog before a rebuild. \
                 For a drill, use a copy of the bucket and new credentials"
            )),
            Life::Listens if !member.takes_over_store() => {
                let complaint = format!(
                    "the rebuild waits, since the cluster in {args} may be alive: something listens at {address}, where \
                     its {name} was, and is paused or has other credentials. Stop it or, if it is no part of that \
                     cluster, start every member with --take-over-store"
                );
                tracing::warn!("{complaint}");
                member.gate.stall.note_rebuild(complaint);
                sleep(ANSWER_TIME).await;
            }
            Life::Listens | Life::None => return,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Life {
    None,
    /// It takes a connection, but doesn't say who it is.
    Listens,
    Serves,
}

/// The members of the backup's catalog that aren't this catalog's.
fn former_members<'a>(member: &Member, known: &'a [NodeState]) -> Vec<&'a NodeInfo> {
    let members = member.raft.server_metrics().borrow_watched().membership_config.clone();
    let ours: Vec<_> = members.nodes().map(|(_, seat)| member.directory.address(seat)).collect();
    let former = known.iter().filter(|node| node.info.role == Role::Catalog && !node.is_retired());
    former.map(|node| &node.info).filter(|node| !ours.contains(&node.address)).collect()
}

async fn sign_of_life(member: &Member, NodeInfo { address, .. }: &NodeInfo) -> Life {
    let greeting = Greet { info: member.node.info.clone(), cluster: member.node.cluster() };
    let link = member.node.network.link_to_whoever_has(address);
    match timeout(ANSWER_TIME, link.call(&greeting)).await {
        Ok(Ok(Some(_))) => Life::Serves,
        Ok(Ok(None) | Err(CallError::Refused | CallError::Unsupported)) => Life::None,
        _ if matches!(timeout(ANSWER_TIME, TcpStream::connect(address)).await, Ok(Ok(_))) => Life::Listens,
        _ => Life::None,
    }
}
