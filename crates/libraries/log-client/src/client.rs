//! A process's machines, and the delivery of their inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tidewell_core::{DatabaseId, NodeName, Position, SegmentId};
use tidewell_net::{Link, Router};
use tidewell_node::Node;
use tidewell_node::metrics::Counter;
use tidewell_wire::catalog::Switch;
use tidewell_wire::fleet::Role;
use tidewell_wire::log::{FromLog, KeepReceipts, ReadReceipts};
use tidewell_wire::row::Row;
use tidewell_writer::{Input, Start};
use tokio::sync::{Notify, Semaphore};

use crate::cell::{Cell, Stepped};
use crate::proposals::{COMMANDS_A_CALL_MAX, Proposal, TURNS};
use crate::receipts::Receipts;
use crate::timers::Timers;
use crate::witnesses::{SEGMENTS_ASKED_MAX, Unsent};
use crate::{Batcher, Follower, Writer};

/// News of broken links and of the fleet goes to every machine, so it is gathered for this long in between.
const SWEEP_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct LogClient(Arc<Shared>);

const PARTS: u64 = 16;

type Cells = RwLock<FxHashMap<u64, Weak<dyn Stepped>>>;

#[derive(Default)]
#[repr(align(64))]
struct Part(Cells);

pub struct Shared {
    pub node: Arc<Node>,
    /// By tag, and in parts, so that threads seldom touch one lock.
    cells: Vec<Part>,
    pub machines: AtomicU64,
    pub timers: Timers,
    doubts: Counter,
    /// A page server can find one loss both by what it has read and by a receipt.
    counted_losses: Mutex<BTreeSet<(DatabaseId, Position)>>,
    pub receipts: Receipts,
    pub unsent: Mutex<BTreeMap<NodeName, Unsent>>,
    /// The tags of take-overs that ask for a segment's receipts.
    pub canvassers: Batcher<(u64, SegmentId)>,
    pub proposals: Batcher<Proposal>,
    pub turns: Arc<Semaphore>,
    down: Mutex<BTreeSet<NodeName>>,
    went_down: Notify,
    due_a_tick: Mutex<Vec<u64>>,
}

impl LogClient {
    /// Pass the process's router through [`LogClient::routes`] too.
    pub fn new(node: Arc<Node>) -> Self {
        let (machines, down, went_down, due_a_tick) = Default::default();
        let cells = (0..PARTS).map(|_| Part::default()).collect();
        let (timers, proposals) = (Timers::new(), Batcher::new(COMMANDS_A_CALL_MAX));
        let doubts = node.metrics.counter(
            "compute_doubtful_take_overs",
            "Take-overs that may have lost a commit to two bad disks",
        );
        let receipts = Receipts::load(&node.args.data_dir);
        let shared = Arc::new(Shared {
            node,
            cells,
            machines,
            timers,
            doubts,
            counted_losses: Mutex::default(),
            receipts,
            unsent: Mutex::default(),
            canvassers: Batcher::new(SEGMENTS_ASKED_MAX),
            proposals,
            turns: Semaphore::new(TURNS).into(),
            down,
            went_down,
            due_a_tick,
        });
        shared.node.network.executor().spawn_patient(shared.clone().send_proposals());
        tokio::spawn(shared.clone().tick());
        tokio::spawn(shared.clone().sweep());
        tokio::spawn(shared.clone().save_receipts());
        tokio::spawn(shared.clone().canvass());
        tokio::spawn(shared.clone().check_receipts());
        tokio::spawn(crate::untold::migrate(shared.node.clone()));
        Self(shared)
    }

    pub fn routes(&self, router: Router) -> Router {
        let [replies, closes, witness, asked] = [(); 4].map(|()| self.0.clone());
        router
            .call(move |request: KeepReceipts| witness.witness(request))
            .call(move |ReadReceipts(segments)| std::future::ready(asked.receipts.of(&segments)))
            .notice(move |FromLog { tag, segment, reply }, link| {
                if let Some(peer) = link.peer() {
                    replies.step(tag, Input::Log { from: peer.node.clone(), segment, reply });
                }
            })
            .on_close(move |link| closes.closed(link))
    }

    /// A writer that will wake the database, or take it over if its row has an open segment. See [`Writer::begin`].
    /// With its owner's [bequest](Writer::bequeath), that is a wake too.
    pub fn writer(&self, row: Row, page_server: NodeName, bequest: Option<Switch>) -> Writer {
        let database = row.id;
        let start = Start { row, process: self.0.node.process().clone(), page_server, seed: rand::random() };
        let machine = match bequest {
            Some(suspend) => tidewell_writer::Writer::inherit(start, suspend),
            None => tidewell_writer::Writer::new(start),
        };
        Writer::new(Cell::start(&self.0, database, machine))
    }

    /// Follows the committed records after `after`, for a read replica.
    pub fn follow_closely(&self, row: Row, after: Position) -> Follower {
        Follower::new(Cell::start(&self.0, row.id, tidewell_writer::Follower::for_replica(row, after)))
    }

    /// The same for a page server.
    pub fn follow(&self, row: Row, after: Position) -> Follower {
        Follower::new(Cell::start(&self.0, row.id, tidewell_writer::Follower::new(row, after)))
    }
}

impl Shared {
    pub fn cells(&self, tag: u64) -> &Cells {
        &self.cells[(tag % PARTS) as usize].0
    }

    pub fn step(&self, tag: u64, input: Input) {
        let cell = self.cells(tag).read().get(&tag).and_then(Weak::upgrade);
        if let Some(cell) = cell {
            cell.step(input);
        }
    }

    /// `committed` is how far the lost commits are known to reach.
    pub fn report_loss(
        &self,
        database: DatabaseId,
        position: Position,
        committed: Option<Position>,
        nodes: &[NodeName],
    ) {
        if self.counted_losses.lock().insert((database, position)) {
            self.doubts.inc();
        }
        let nodes = nodes.iter().map(|node| node.as_str()).collect::<Vec<_>>().join(", ");
        let committed = committed.map(|position| position.0);
        tracing::error!(%database, %position, committed, nodes, "commits from here on may be lost: two of their disks failed");
    }

    pub fn link_down(&self, node: NodeName) {
        self.down.lock().insert(node);
        self.went_down.notify_one();
    }

    fn closed(&self, link: &Link) {
        let fleet = self.node.fleet();
        let node = link.meant_for().and_then(|name| fleet.nodes.get(name)).map(|node| &node.info);
        if let Some(node) = node.filter(|node| node.role == Role::Log) {
            self.link_down(node.name.clone());
        }
    }

    /// The tick comes when the links would next be written anyway, so what it sends leaves no later for having waited.
    ///
    /// Each lot has a new task. One that looped would find another record due whenever it had sent the last.
    pub fn tick_soon(self: &Arc<Self>, tag: u64) {
        let mut due = self.due_a_tick.lock();
        due.push(tag);
        if { due }.len() == 1 {
            let shared = self.clone();
            self.node.network.executor().spawn_patient(async move {
                let tags = std::mem::take(&mut *shared.due_a_tick.lock());
                shared.tick_all(tags);
            });
        }
    }

    fn tick_all(&self, tags: Vec<u64>) {
        self.node.network.flush_after(|| tags.into_iter().for_each(|tag| self.step(tag, Input::Tick)));
    }

    async fn tick(self: Arc<Self>) {
        loop {
            self.tick_all(self.timers.expired().await);
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn sweep(self: Arc<Self>) {
        let mut fleet = self.node.watch_fleet();
        loop {
            tokio::select! {
                () = self.went_down.notified() => {}
                _ = fleet.changed() => {}
            }
            let down = std::mem::take(&mut *self.down.lock());
            down.iter().for_each(|node| self.node.suspect(node));
            let mut tags: Vec<u64> = Vec::new();
            self.cells.iter().for_each(|part| tags.extend(part.0.read().keys()));
            for tag in tags {
                down.iter().for_each(|node| self.step(tag, Input::LinkDown(node.clone())));
                self.step(tag, Input::Tick);
                tokio::task::coop::consume_budget().await;
            }
            tokio::time::sleep(SWEEP_PAUSE).await;
        }
    }
}
