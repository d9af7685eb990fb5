//! The catalog role: one row for each database, replicated with Raft, and the leader's care of the cluster.
//!
//! `disk` stores Raft's log and the state. `raft` connects the members, and gates a restarted one. `service`
//! answers other nodes: commands go through the `proposer`, and reads wait at the `barrier`. `leader` runs only
//! while this member leads, and so does `backup`. `identity` ties the catalog to its store and its nodes.
//! What to do is decided in `tidewell-catalog-state`; this crate does the I/O.

mod archive;
mod attendants;
mod backup;
mod backup_keys;
mod barrier;
mod crowd;
mod disk;
mod entries;
mod fence;
mod fetches;
mod hours;
mod identity;
mod leader;
mod marker;
mod member;
mod membership;
mod options;
mod probe;
mod proposer;
mod raft;
mod retry;
mod saved;
mod service;
mod store_watch;
mod timings;
mod upkeep;
mod waivers;

use std::sync::Arc;

use anyhow::Context;
use openraft::errors::Fatal;
use tidewell_net::Router;
use tidewell_node::{Node, NodeArgs, recover_from};
use tidewell_wire::fleet::{Role, Vitals};

use crate::disk::{LogStore, State};
use crate::member::Member;
pub use crate::options::Options;
use crate::raft::elections;
use crate::raft::gate::Gate;
use crate::raft::succession::Succession;

pub async fn run(args: NodeArgs, options: Options) -> anyhow::Result<()> {
    anyhow::ensure!(!args.catalog.is_empty(), "a catalog member needs --catalog");
    let node = Node::start(args, Role::Catalog).await?;
    let folder = &node.args.data_dir;
    let damaged = || {
        format!(
            "can't read the catalog in {}. If a newer version wrote it, run that one; \
             if it is damaged and the other members are healthy, empty the folder",
            folder.display()
        )
    };
    raft::history::set_aside(folder)?;
    let log = LogStore::open(folder).with_context(damaged)?;
    let state = State::open(folder, options.cache_mb << 20).with_context(damaged)?;
    let gate = Gate::new(node.clone(), log, state, &options).await.with_context(damaged)?;

    let slot = leader::slot::Slot::default();
    let router = service::routes(raft::peers::routes(Router::new(), &gate), &slot);
    let router = raft::stall::routes(router, &gate, &slot.attendants, slot.serves());
    let succession = Succession::new(gate.clone());
    let router = succession.routes(slot.attendants.routes(router));
    node.serve(identity::check_store(gate.callers.routes(router, &gate), &gate, slot.serves()))?;

    identity::refuse_if_copied(&gate).await;
    let caller = gate.clone();
    tokio::spawn(async move { raft::roll::keep(&caller).await });
    let waiver = gate.clone();
    tokio::spawn(async move { waiver.waivers.spend(&waiver.node, &waiver.store).await });
    let raft = gate.start_raft(identity::may_found(&gate, &options)).await?;
    let member = Member::start(&gate, raft, options, slot.attendants.clone())?;
    slot.fill(member.clone());
    let gate_open = Arc::clone(&gate);
    node.report(move || Vitals { ready: gate_open.is_open(), ..Vitals::default() });

    // Raft's metrics change with every message from the leader, so a worker watches them, and the main thread sleeps on.
    let watched = member.clone();
    let watch = tokio::spawn(async move {
        let Member { raft, node, .. } = &*watched;
        let elections = async {
            gate.open().await?;
            tokio::try_join!(
                elections::pace(raft),
                elections::succeed_the_dead(raft, &node.network, &gate.directory)
            )
        };
        tokio::try_join!(
            elections,
            succession.watch(raft),
            store_watch::watch(&watched, &gate.store),
            raft::absence::watch(&gate, *raft.node_id()),
            watched.watch_raft()
        )
    });
    let keep =
        async { upkeep::keep(&member).await.inspect_err(|error| recover_from(format_args!("{error:#}"))) };
    let ended = tokio::try_join!(async { watch.await? }, keep, leader::take_turns(&member, &slot));
    if let Err(Fatal::StorageError(fault)) = member.raft.is_initialized().await {
        recover_from(fault);
    }
    ended.map(drop)
}
