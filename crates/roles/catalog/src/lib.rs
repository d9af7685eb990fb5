//! The catalog role: one row for each database, replicated with Raft, and the leader's care of the cluster.
//!
//! `disk` stores Raft's log and the state. `raft` connects the members, and gates a restarted one. `service`
//! answers other nodes: commands go through the `proposer`, and reads wait at the `barrier`. `leader` runs only
//! while this member leads, and so does `backup`. `identity` ties the catalog to its store and its nodes.
//! What to do is decided in `tidewell-catalog-state`; this crate does the I/O.

mod archive;
mod attendants;
mod backup;
mod barrier;
mod crowd;
mod disk;
mod hours;
mod identity;
mod leader;
mod member;
mod probe;
mod proposer;
mod raft;
mod service;

use std::sync::Arc;

use anyhow::Context;
use openraft::errors::Fatal;
use tidewell_catalog_state::terms;
use tidewell_core::NodeName;
use tidewell_net::Router;
use tidewell_node::{Node, NodeArgs, recover_from};
use tidewell_wire::fleet::{Role, Vitals};

use crate::disk::{LogStore, State};
use crate::member::Member;
use crate::raft::elections;
use crate::raft::gate::Gate;
use crate::raft::succession::Succession;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Memory for cached rows
    #[arg(long, default_value_t = 64, value_name = "MB")]
    pub cache_mb: usize,
    /// How often the leader measures the nodes' loads, and moves a few busy databases
    #[arg(long, default_value_t = 4000, value_name = "MS", value_parser = clap::value_parser!(u64).range(50..=3_600_000))]
    pub balance_every_ms: u64,
    /// No database is moved off a node with less load than this many small requests a second
    #[arg(long, default_value_t = 200, value_name = "N")]
    pub balance_above: u32,
    /// If every member is empty, rebuild the catalog from its backup in the store. Give this to the first member
    #[arg(long)]
    pub rebuild: bool,
    /// Let a rebuild go ahead although no node has a disk of the cluster that wrote the store. That cluster must
    /// never use this store again. Give this to every member
    #[arg(long)]
    pub take_over_store: bool,
    /// Let a start or a rebuild go ahead without these log nodes or page servers, and give up any commit that only they hold. Give this to every member
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub rebuild_without: Vec<NodeName>,
    /// Go on without a log node or member that is silent for this long. That can lose commits if another node's disk has
    /// been restored from a copy. Give this to every member [default: wait for `tidewell nodes go-on`]
    // Off by default, because of that loss. Turn it on where no disk is ever restored from a copy, and no operator may be
    // at hand after a power cut. See journal/decisions/catalog/going-on-without-nodes.md.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1000..))]
    pub give_up_after_ms: Option<u64>,
    /// For tests: rebuild the catalog after fewer restarts
    #[arg(long, hide = true, default_value_t = terms::FENCES_MAX, value_parser = clap::value_parser!(u64).range(2..=terms::FENCES_MAX))]
    pub fences_max: u64,
}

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

    let slot = member::Slot::default();
    let router = service::routes(raft::peers::routes(Router::new(), &gate), &slot);
    let router = raft::stall::routes(router, &gate, &slot);
    let succession = Succession::new(gate.clone());
    let router = succession.routes(slot.attendants.routes(router));
    node.serve(identity::check_store(gate.callers.routes(router, &gate), &gate, &slot))?;

    identity::refuse_if_copied(&gate).await;
    let caller = gate.clone();
    tokio::spawn(async move { raft::roll::keep(&caller).await });
    let raft = gate.start_raft(identity::may_found(&gate, &options)).await?;
    let member = Member::start(&gate, raft, options, &slot)?;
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
            raft::succession::store::watch(&watched, &gate.store),
            raft::absence::watch(&gate, *raft.node_id()),
            watched.watch_raft()
        )
    });
    let keep =
        async { disk::keep(&member).await.inspect_err(|error| recover_from(format_args!("{error:#}"))) };
    let ended = tokio::try_join!(async { watch.await? }, keep, leader::take_turns(&member));
    if let Err(Fatal::StorageError(fault)) = member.raft.is_initialized().await {
        recover_from(fault);
    }
    ended.map(drop)
}
