//! The catalog: the shipped state machine and the leader's shipped decisions.
//!
//! Raft is not simulated. One table stands for the replicated state, a restart stands for a change of leader, and
//! the network delays, repeats and loses commands and answers. This host also stands in for the gateways, which
//! wake, create and delete databases.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tidewell_catalog_state::leader::{self, Chore, Liveness, Placer, Standing, Want};
use tidewell_catalog_state::{Backup, Duty, Entry, MemoryTable, Op, apply, duties, read};
use tidewell_core::{DatabaseId, NodeName, Position, SegmentId};
use tidewell_log_state::StampTask;
use tidewell_wire::catalog::{Applied, Change, Command};
use tidewell_wire::fleet::{Role, Vitals};
use tidewell_wire::log::{CopySegment, Ending, FromLog, Reply, Request, ToLog};
use tidewell_wire::row::{Process, Row};
use tidewell_wire::version::{ClusterVersion, Version};

use super::Host;
use super::pages::head_key;
use crate::basics::NodeId;
use crate::env::{Event, Io};
use crate::marks::Mark;
use crate::message::{Message, Question};

const TICK: Duration = Duration::from_millis(100);
/// Rows are sent again this often, since the real leader repeats them until they are answered.
const NEWS_EVERY_TICKS: u32 = 10;

pub struct CatalogHost {
    pub table: MemoryTable,
    /// The table's rows, decoded.
    pub entries: BTreeMap<DatabaseId, Entry>,
    /// Every segment that a row has ever listed.
    pub listed: BTreeSet<SegmentId>,
    pub liveness: Liveness,
    placer: Placer,
    /// The members that have answered the seal of a deletion.
    sealed: BTreeMap<SegmentId, BTreeSet<NodeId>>,
    ticks: u32,
}

impl CatalogHost {
    pub fn new() -> Self {
        let (table, entries, listed, placer, sealed, ticks) = Default::default();
        Self { table, entries, listed, liveness: Liveness::new(0, []), placer, sealed, ticks }
    }

    pub fn apply(&mut self, io: &mut Io<'_>, op: impl Into<Op>) -> Applied {
        let op = op.into();
        let switch = if let Op::Command(Command::Switch(switch) | Command::AnchoredSwitch(switch, _)) = &op {
            Some(switch.change.clone())
        } else {
            None
        };
        let is_hand_over = matches!(op, Op::Command(Command::HandOver { .. }));
        let outcome = apply(&mut self.table, io.env.timestamp(), op);
        io.env.mark(Mark::HandOver, is_hand_over && outcome.applied.verdict.is_ok());
        if let Some(
            Change::Wake { segment, .. } | Change::Roll { segment, .. } | Change::Rewind { segment, .. },
        ) = &switch
        {
            let repeated = outcome.applied.verdict.is_err() && self.listed.contains(&segment.id);
            io.env.mark(Mark::RepeatedSwitch, repeated);
        }
        if let (Some(Change::Rewind { replaces, .. }), Some(row)) = (&switch, &outcome.applied.row)
            && let Ending::Blind(blind) = read::ending(&self.table, row.id, *replaces)
        {
            io.env.oracle.bound(*replaces, Position(0)..=blind.end);
        }
        if let Some(record) = &outcome.node {
            self.liveness.recorded(record);
        }
        for change in outcome.rows {
            self.placer.row_changed(&change);
            match (change.before, change.after) {
                (before, Some(after)) => {
                    self.announce(io, before.as_ref().map(|entry| &entry.row), &after.row);
                    self.entries.insert(after.row.id, after);
                }
                (before, None) => drop(before.and_then(|entry| self.entries.remove(&entry.row.id))),
            }
        }
        outcome.applied
    }

    /// Now and then answers a wake from a table that is then lost, and goes on as a restarted catalog does.
    fn apply_or_forget(&mut self, io: &mut Io<'_>, op: Op) -> Applied {
        if let Op::Command(Command::Switch(switch) | Command::AnchoredSwitch(switch, _)) = &op
            && let Change::Wake { segment, .. } = &switch.change
            && io.env.weather.forgetting > 0.0
            && io.env.mishap(io.env.weather.forgetting)
            && let applied = apply(&mut self.table.clone(), io.env.timestamp(), op.clone()).applied
            && applied.verdict.is_ok()
        {
            io.env.note(format_args!("fault: the wake of term {} is forgotten", segment.term));
            io.env.oracle.history(switch.database).forgotten.insert(segment.term);
            let members = segment.members.each_ref().map(|member| io.env.id_of(&member.node));
            io.env.schedule(io.env.now, Event::Fence(members));
            self.apply(io, Op::Fenced(Vec::new()));
            for (id, entry) in &mut self.entries {
                *entry = read::entry(&self.table, *id).expect("a fence drops no row");
            }
            self.liveness = Liveness::new(0, read::nodes(&self.table));
            return applied;
        }
        self.apply(io, op)
    }

    fn announce(&mut self, io: &mut Io<'_>, before: Option<&Row>, row: &Row) {
        io.env.oracle.history(row.id).deleted |= row.deleted;
        io.env.oracle.witnesses.listed(row);
        io.env.mark(Mark::HoleFound, row.extras.lost.is_some());
        let heads = &io.env.oracle.history(row.id).heads;
        assert!(
            head_key(row).is_none_or(|recorded| heads.iter().any(|(_, key)| key == recorded)),
            "a recorded head has been deleted"
        );
        let mut named = duties(row);
        if let Some(before) = before {
            named.extend(duties(before));
            note(io, before, row);
            if before.term != row.term || before.open_segment() != row.open_segment() {
                let bystander = named.iter().choose(&mut io.env.rng);
                bystander.inspect(|(node, _)| io.ambush(io.env.id_of(node)));
            }
        }
        self.listed.extend(row.segments.iter().map(|segment| segment.id));
        for (node, _) in named.into_iter().filter(|(_, duty)| *duty != Duty::Log) {
            io.send_to(node, Message::Row(row.clone().into()));
        }
    }

    fn record(&mut self, io: &mut Io<'_>, name: &NodeName) {
        let state = &self.liveness.peer(name).expect("the node is known").state;
        let record = Op::Node { info: state.info.clone(), alive: state.alive };
        self.apply(io, record.clone());
        // There is no backup to wait for.
        if let Some(arrival) = read::arrival(&self.table, name) {
            self.apply(io, Op::Admit(name.clone(), arrival));
            self.apply(io, record);
        }
    }

    fn tick(&mut self, io: &mut Io<'_>) {
        io.timer(io.env.now + TICK, Message::Tick);
        self.ticks += 1;
        self.placer.tick(TICK);
        for name in self.liveness.tick(TICK).dead {
            self.record(io, &name);
        }
        for entry in self.entries.values().cloned().collect::<Vec<_>>() {
            if self.ticks.is_multiple_of(NEWS_EVERY_TICKS) {
                self.announce(io, None, &entry.row);
            }
            for chore in leader::chores(&entry, &self.liveness, io.env.timestamp()) {
                self.do_chore(io, &entry, chore);
            }
            if !entry.row.deleted && !entry.deleting {
                self.use_database(io, &entry);
            }
        }
        for name in (0..io.env.weather.databases).map(|number| format!("db-{number}")) {
            if !self.entries.values().any(|entry| entry.row.name == name && !entry.row.deleted) {
                let row = Row::new(DatabaseId(io.env.rng.random()), name);
                self.apply(io, Command::Create { row: row.into(), branch_of: None });
            }
        }
    }

    /// What clients do, and leaders and gateways that are mistaken about who is alive.
    fn use_database(&mut self, io: &mut Io<'_>, entry: &Entry) {
        let (row, weather) = (&entry.row, &io.env.weather);
        let (wake, rival, replica, delete) = (weather.wake, weather.rival, weather.replica, weather.delete);
        let wanted = io.env.mishap(wake) || (io.env.healed && !io.env.oracle.history(row.id).recovered);
        if row.owner.is_none() && wanted {
            self.recover(io, entry, None);
        }
        if io.env.mishap(rival) {
            let compute = self.liveness.workers(Role::Compute).choose(&mut io.env.rng);
            self.recover(io, entry, compute.map(|peer| peer.state.info.name.clone()));
        }
        if io.env.mishap(rival / 2.0)
            && let Some(peer) = self.liveness.workers(Role::Page).choose(&mut io.env.rng)
        {
            let page_server = peer.state.info.name.clone();
            self.apply(io, Op::Assign { database: row.id, generation: row.generation, page_server });
        }
        if io.env.mishap(replica)
            && let Some(compute) = self.placer.compute(&self.liveness, entry, Want::Replica, None)
            && let Some(page_server) = self.placer.page_server(&self.liveness, entry)
        {
            io.send_to(&compute, Message::StartReplica(row.clone().into(), page_server));
        }
        if io.env.mishap(delete) {
            io.env.mark(Mark::DeleteWhileAwake, row.owner.is_some());
            self.apply(io, Command::Delete { database: row.id });
        }
    }

    fn recover(&mut self, io: &mut Io<'_>, entry: &Entry, compute: Option<NodeName>) {
        if let Some(compute) =
            compute.or_else(|| self.placer.compute(&self.liveness, entry, Want::Primary, None))
            && let Some(page_server) = self.placer.page_server(&self.liveness, entry)
        {
            io.send_to(&compute, Message::Recover(entry.row.clone().into(), page_server));
        }
    }

    fn do_chore(&mut self, io: &mut Io<'_>, entry: &Entry, chore: Chore) {
        let (row, database) = (&entry.row, entry.row.id);
        match chore {
            Chore::Bury => {
                let segment = row.open_segment().expect("a deletion waits only for an open segment");
                for member in &segment.members {
                    let request = Request::Seal { handle: member.handle, nonce: 0 };
                    io.send_to(&member.node, Message::ToLog(ToLog { tag: 0, segment: segment.id, request }));
                }
                if self.sealed.get(&segment.id).is_some_and(|members| members.len() >= 2) {
                    self.apply(io, Op::Bury { database, sealed: segment.id });
                }
            }
            Chore::AssignPageServer => {
                if let Some(page_server) = self.placer.page_server(&self.liveness, entry) {
                    self.apply(io, Op::Assign { database, generation: row.generation, page_server });
                }
            }
            Chore::TakeOver | Chore::RollOver => self.recover(io, entry, None),
            Chore::GiveUp => {
                if let Some(op) = leader::giving_up(row, &self.liveness) {
                    self.apply(io, op);
                }
            }
            Chore::Repair => {
                row.page_server
                    .iter()
                    .for_each(|page_server| io.send_to(page_server, Message::Upload(database)));
                let segment =
                    leader::short_segment(row, &self.liveness).expect("a repair has its segment").clone();
                if let Some(target) = leader::copy_target(&segment, &self.liveness, self.ticks / 8) {
                    let request = CopySegment { database, segment, uploaded: row.uploaded() };
                    io.send_to(&target.name, Message::Copy(request.into()));
                }
            }
            Chore::DropReplica => {
                for replica in &row.replicas {
                    let process = &replica.process;
                    if self.liveness.standing(&process.node, Some(process.incarnation)) == Standing::Gone {
                        let usage = Default::default();
                        self.apply(io, Command::RemoveReplica { database, claim: replica.claim, usage });
                    }
                }
            }
            // Nothing is pinned here, and only log nodes are drained.
            Chore::ExpirePins | Chore::Vacate => {}
        }
    }
}

fn note(io: &mut Io<'_>, before: &Row, after: &Row) {
    let taking_over = |row: &Row| row.owner.as_ref().is_some_and(|owner| owner.taking_over);
    io.env.mark(
        Mark::TakeOverOfTakeOver,
        taking_over(before) && taking_over(after) && after.term > before.term,
    );
    if let (Some(old), Some(new)) = (before.open_segment(), after.open_segment())
        && old.id != new.id
    {
        io.env.mark(if taking_over(before) { Mark::TakeOver } else { Mark::RollOver }, true);
        io.env.mark(Mark::RollOverBelowUploaded, new.first <= after.uploaded());
    }
}

impl Host for CatalogHost {
    fn start(&mut self, io: &mut Io<'_>) {
        if io.env.weather.forgetting > 0.0 {
            self.apply(io, Op::BackedUp(Backup::default()));
            self.apply(io, Op::RaiseVersion(ClusterVersion::at(Version::NEWEST)));
        }
        self.liveness = Liveness::new(0, read::nodes(&self.table));
        self.placer = Placer::new(read::duty_counts(&self.table));
        self.sealed.clear();
        io.timer(io.env.now + TICK, Message::Tick);
    }

    fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: Message) {
        match message {
            Message::Ask(call, question) => {
                let applied = match question {
                    Question::Apply(op) => self.apply_or_forget(io, *op),
                    Question::ReadRow => Applied {
                        verdict: Ok(()),
                        row: self.entries.get(&call.database).map(|entry| entry.row.clone()),
                    },
                };
                io.send(from, Message::Answer(call, Ok(applied).into()));
            }
            Message::Stamp(process, task @ (StampTask::Ask(disk) | StampTask::Tell(disk, _))) => {
                if let StampTask::Tell(disk, stamp) = task {
                    self.apply(io, Op::Stamp { disk, stamp });
                }
                io.send(from, Message::Stamped(process, task, read::stamp(&self.table, disk)));
            }
            Message::Heartbeat(info, known) => {
                let (name, incarnation) = (info.name.clone(), info.incarnation);
                if self.liveness.heard(*info, Vitals { ready: true, ..Vitals::default() }) {
                    self.record(io, &name);
                }
                let update = self.liveness.update_since(known);
                if update.version != known {
                    io.send(from, Message::Fleet(incarnation, update));
                }
            }
            Message::FromLog(FromLog { segment, reply: Reply::Sealed { .. }, .. }) => {
                self.sealed.entry(segment).or_default().insert(from);
            }
            Message::Copied(database, segment, holder) => {
                let applied = self.apply(io, Op::Copied { database, segment, holder });
                io.env.mark(Mark::SegmentCopied, applied.verdict.is_ok());
            }
            Message::Abandoned(database) => {
                if let Some(entry) =
                    self.entries.get(&database).filter(|entry| entry.row.owner.is_some()).cloned()
                {
                    io.env.mark(Mark::AbandonedReported, true);
                    self.recover(io, &entry, None);
                }
            }
            Message::AskHealth(Process { node, incarnation }) => {
                let is_present = self.liveness.peer(&node).is_some_and(|peer| {
                    peer.judged && peer.state.alive && peer.state.info.incarnation == incarnation
                });
                let is_unrepaired = |entry| leader::lost_by(entry, &self.liveness).contains(&node);
                if is_present && !self.entries.values().any(is_unrepaired) {
                    io.send(from, Message::Healthy(incarnation));
                }
            }
            Message::Tick => self.tick(io),
            _ => {}
        }
    }
}
