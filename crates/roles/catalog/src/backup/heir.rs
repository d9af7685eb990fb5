//! Keeps a rebuild off the store of a cluster that may be alive.
//!
//! A backup alone doesn't tell a lost catalog from a drill on a live cluster's store, and an idle cluster leaves no
//! trace there. But a node greets only the catalog that it works for. So a rebuild goes ahead once it is greeted from a
//! disk that the backup knows, unless that may be a copy: the node and every member then have new addresses.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tidewell_catalog_state::{Table, read};
use tidewell_net::CallError;
use tidewell_node::refuse;
use tidewell_wire::fleet::{Greet, NodeInfo, NodeState, Role};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::member::Member;

const ANSWER_TIME: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);
/// How long a rebuild waits for a known disk before it says so.
const PATIENCE: Duration = Duration::from_secs(10);

/// Returns once this catalog is the heir of the one whose backup gave `table`. Ends the process if it isn't.
pub async fn claim_store(member: &Member, table: &impl Table) {
    let (cluster, args) = (read::cluster(table), &member.node.args.store);
    let known: Vec<_> = read::nodes(table).into_iter().map(|record| record.state).collect();
    let mut members = known.iter().filter(|node| node.info.role == Role::Catalog);
    // A catalog that rebuilds itself has [seen](crate::identity) by now that its own disks are no copies.
    let has_stayed = member.behind.era().is_some()
        || members.any(|node| member.node.args.catalog.contains(&node.info.address));
    let is_heir = |callers: &[NodeInfo]| {
        // The stand-in holds the bucket. Where it was, it serves a drill as well as the cluster.
        let (stand_ins, others): (Vec<_>, Vec<_>) = callers.iter().partition(|it| it.role == Role::Store);
        let has_bucket_moved =
            stand_ins.iter().any(|it| known.iter().all(|node| node.info.address != it.address));
        others.iter().any(|caller| {
            let mut records = known.iter().filter(|node| node.info.disk == caller.disk);
            records.any(|node| has_stayed || has_bucket_moved || node.info.address == caller.address)
        })
    };
    let mut since = Instant::now();
    loop {
        let callers = member.callers.of(cluster);
        if known.is_empty() || member.takes_over_store() || is_heir(&callers) {
            break;
        }
        if since.elapsed() > PATIENCE {
            let reason = format!(
                "no node here has both a disk and an address of the cluster in {args}, so that cluster may be alive \
                 elsewhere, and a rebuild would destroy its data. Start its log nodes with this catalog's addresses. If \
                 all its disks are lost or have moved, or this bucket is a copy, start every member with --take-over-store"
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

/// Whether the callers are those of a recovery from the bucket alone: enough new log nodes to serve, and no disk that may
/// know of a commit. `--take-over-store` can't show that by itself, since it may be left from an earlier recovery.
pub fn is_new_fleet(known: &[NodeState], callers: &[NodeInfo]) -> bool {
    let is_old = |caller: &NodeInfo| {
        matches!(caller.role, Role::Log | Role::Compute | Role::Page)
            && known.iter().any(|node| node.info.disk == caller.disk)
    };
    let logs = callers.iter().filter(|caller| caller.role == Role::Log);
    !callers.iter().any(is_old) && BTreeSet::from_iter(logs.map(|it| &it.machine)).len() >= 3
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
