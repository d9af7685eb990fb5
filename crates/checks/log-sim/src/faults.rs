//! Faults, and healing.
//!
//! Crashes, pauses and cuts come in any number. Faults that lose data come one at a time, as the promise allows:
//! the next may come once the catalog itself calls every log node healthy, so that judgement is tested too.
//! Some seeds break that rule once, with two old disks. A database may then stop, but never goes on without a commit.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewell_catalog_state::leader::{Standing, lost_by};
use tidewell_catalog_state::read;
use tidewell_core::{DatabaseId, SegmentId, Term};
use tidewell_wire::catalog::Command;

use crate::basics::NodeId;
use crate::disk::Disk;
use crate::env::{CATALOG, Event, Io};
use crate::marks::Mark;
use crate::message::Message;
use crate::weather::Fault;
use crate::world::World;

const STRANDED_FOR: Duration = Duration::from_secs(5);
/// The mean by which a zone's fault outlasts another.
const OUTAGE: Duration = Duration::from_secs(2);

impl World {
    pub fn inject_any(&mut self) {
        if self.env.healed {
            return;
        }
        let fault = *self.env.weather.faults.choose(&mut self.env.rng).expect("every run has faults");
        let among = match fault {
            Fault::CrashCompute | Fault::PauseCompute => self.compute_ids(),
            Fault::CrashAny | Fault::PauseAny | Fault::Isolate | Fault::CutFromCatalog => 0..self.nodes.len(),
            _ => self.log_ids(),
        };
        let node = self.env.rng.random_range(among);
        self.inject(fault, node);
        if self.env.rng.random_bool(0.2) {
            self.retire_destroyed();
        }
        let next = self.env.now + self.env.around(self.env.weather.fault_gap);
        self.env.schedule(next, Event::Fault);
    }

    pub fn ambush(&mut self, node: NodeId) {
        let faults = [
            Fault::CrashAny,
            Fault::PauseAny,
            Fault::Isolate,
            Fault::CutFromCatalog,
            Fault::OldDisk,
            Fault::Damage,
        ];
        let fault = faults[self.env.rng.random_range(0..4 + 2 * usize::from(self.log_ids().contains(&node)))];
        if !self.env.healed {
            self.inject(fault, node);
        }
    }

    /// The writer of a commit dies, one copy is damaged, and the other is out of reach for longer than a take-over takes.
    pub fn strand(&mut self, compute: NodeId, mut holders: [NodeId; 2]) {
        if self.env.healed || !self.may_lose_data() {
            return;
        }
        if self.env.weather.has_two_old_disks {
            return self.put_back_both(compute, holders);
        }
        holders.shuffle(&mut self.env.rng);
        self.inject(Fault::CrashCompute, compute);
        self.inject(Fault::Damage, holders[0]);
        self.env.note(format_args!("fault: {} is cut from every compute", self.env.names[holders[1]]));
        for compute in self.compute_ids() {
            self.cut(holders[1], compute, self.env.now + STRANDED_FOR, false);
        }
    }

    pub fn fence(&mut self, members: [NodeId; 3]) {
        members.into_iter().for_each(|member| self.inject(Fault::CrashLog, member));
    }

    /// Each gets a copy from before a stamp that the catalog has, since a more recent one can't be told from the disk.
    fn put_back_both(&mut self, compute: NodeId, holders: [NodeId; 2]) {
        let copy_of = |id: NodeId| {
            let log = &self.logs[id - 1];
            let is_stale = |copy: &Disk| {
                copy.id == log.disk.id && copy.stamp < read::stamp(&self.catalog.table, copy.id)
            };
            log.backup.iter().cloned().chain([log.disk.when_new()]).find(is_stale)
        };
        let [Some(one), Some(other)] = holders.map(copy_of) else { return };
        if self.env.rng.random() {
            self.inject(Fault::CrashCompute, compute);
        }
        for (id, copy) in holders.into_iter().zip([one, other]) {
            self.inject(Fault::CrashLog, id);
            self.env.note(format_args!("fault: {} goes back", self.env.names[id]));
            (self.logs[id - 1].disk, self.logs[id - 1].is_old) = (copy, true);
        }
        self.losses.has_two_old_disks = true;
        self.env.mark(Mark::TwoOldDisks, true);
    }

    fn inject(&mut self, fault: Fault, node: NodeId) {
        let until = self.env.now + self.env.around(self.env.weather.fault_length);
        let holds = self.env.rng.random();
        self.env.note(format_args!("fault: {fault:?} on {} until {until:.6?}", self.env.names[node]));
        match fault {
            Fault::CrashLog | Fault::CrashCompute | Fault::CrashAny => self.crash(node, until),
            Fault::CrashAll => (0..self.nodes.len()).for_each(|node| self.crash(node, until)),
            Fault::PauseLog | Fault::PauseCompute | Fault::PauseAny => self.nodes[node].paused_until = until,
            Fault::CrashZone | Fault::PauseZone => {
                let (zone, until) = (self.nodes[node].info.zone.clone(), until + self.env.around(OUTAGE));
                for id in self.log_ids().start..self.nodes.len() {
                    match fault {
                        _ if self.nodes[id].info.zone != zone => {}
                        Fault::CrashZone => self.crash(id, until),
                        _ => self.nodes[id].paused_until = until,
                    }
                }
            }
            Fault::CutLink => {
                let compute = self.env.rng.random_range(self.compute_ids());
                let (from, to) = if self.env.rng.random() { (node, compute) } else { (compute, node) };
                self.cut(from, to, until, holds);
            }
            Fault::Isolate | Fault::CutFromCatalog => {
                let ways = self.env.rng.random_range(0..4);
                let others = if fault == Fault::Isolate { 0..self.nodes.len() } else { CATALOG..CATALOG + 1 };
                for other in others {
                    (ways != 0).then(|| self.cut(node, other, until, holds));
                    (ways != 1).then(|| self.cut(other, node, until, holds));
                }
            }
            Fault::StoreDown => self.env.store_down_until = until + 3 * (until - self.env.now),
            Fault::Drain => self.command(Command::Drain {
                node: self.env.names[node].clone(),
                seen: u64::MAX,
                draining: holds,
            }),
            Fault::Echo => self.echo(node, self.env.now),
            Fault::OldDisk | Fault::EmptyDisk | Fault::Damage | Fault::Destroy => {
                self.lose_data(fault, node, until)
            }
        }
    }

    fn echo(&mut self, to: NodeId, at: Duration) {
        for (from, request) in &self.logs[to - 1].heard {
            if self.env.rng.random_bool(0.7) {
                self.env.schedule(
                    at,
                    Event::Deliver { from: *from, to, message: Message::ToLog(request.clone()) },
                );
            }
        }
    }

    fn cut(&mut self, from: NodeId, to: NodeId, until: Duration, holds: bool) {
        let link = &mut self.env.links[from][to];
        (link.cut_until, link.holds) = (until, holds);
    }

    fn crash(&mut self, id: NodeId, until: Duration) {
        if !std::mem::take(&mut self.nodes[id].up) {
            return;
        }
        self.nodes[id].paused_until = Duration::ZERO;
        self.env.schedule(until, Event::Start(id));
        if self.log_ids().contains(&id) {
            self.logs[id - 1].crash(&mut self.env, id);
            if self.env.weather.faults.contains(&Fault::Echo) {
                self.echo(id, until);
            }
            // A killed process resets its connections, and a machine without power doesn't.
            if self.env.rng.random() {
                for peer in self.log_ids().end..self.nodes.len() {
                    self.env.send(id, peer, Message::LinkDown(self.env.names[id].clone()));
                }
            }
        }
    }

    fn lose_data(&mut self, fault: Fault, id: NodeId, until: Duration) {
        let spare = self.logs.len() > 3 && self.losses.destroyed.is_none();
        if !self.may_lose_data() || (fault == Fault::Destroy && !spare) || self.losses.destroyed == Some(id) {
            return;
        }
        self.env.note(format_args!("fault: {} loses data", self.env.names[id]));
        let silent = fault == Fault::Damage && self.env.rng.random();
        if !silent {
            self.crash(id, until);
        }
        let log = &mut self.logs[id - 1];
        match fault {
            Fault::OldDisk => {
                // With no backup of this disk, it goes back to when it was new.
                let new = log.disk.when_new();
                let old = log.backup.take().filter(|backup| backup.id == new.id).unwrap_or(new);
                log.is_old = true;
                let later = std::mem::replace(&mut log.disk, old);
                // The backup may have been copied over the folder, which leaves the later files there too.
                let fits = log.disk.allocated_bytes() + later.allocated_bytes()
                    <= self.env.weather.log.files_bytes_max / 2;
                if fits && self.env.rng.random_bool(0.2) {
                    later
                        .files
                        .into_iter()
                        .for_each(|(file, bytes)| _ = log.disk.files.entry(file).or_insert(bytes));
                }
            }
            Fault::EmptyDisk => (log.disk, log.is_old) = (Disk::empty(&mut self.env.rng), false),
            Fault::Damage => log.disk.damage(&mut self.env.rng),
            _ => self.losses.destroyed = Some(id),
        }
        self.losses.segments = log.touched.iter().copied().collect();
        self.losses.silent = silent;
        self.losses.count += 1;
        self.env.mark(Mark::OldDisk, fault == Fault::OldDisk);
        self.env.mark(Mark::EmptyDisk, fault == Fault::EmptyDisk);
        self.env.mark(Mark::SecondDiskFault, self.losses.count > 1 && fault != Fault::Destroy);
    }

    fn may_lose_data(&self) -> bool {
        if self.losses.has_two_old_disks {
            return false;
        }
        let catalog = &self.catalog;
        let known = |id: NodeId| {
            let info = &self.nodes[id].info;
            let judged = catalog.liveness.peer(&info.name).is_some_and(|peer| peer.judged);
            let gone = |process| catalog.liveness.standing(&info.name, process) == Standing::Gone;
            // The catalog may never have heard of a destroyed node's last process, and still count on an earlier one.
            let up = self.nodes[id].up && !gone(Some(info.incarnation));
            judged && if self.losses.destroyed == Some(id) { gone(None) } else { up }
        };
        let at_risk = |(database, id, term): &(DatabaseId, SegmentId, Term)| {
            let Some(row) = catalog.entries.get(database).map(|entry| &entry.row) else { return false };
            // The catalog can't judge a segment that it has yet to hear of, nor damage that nobody has found.
            let pending = row.term <= *term && !catalog.listed.contains(id);
            pending || (self.losses.silent && row.segments.iter().any(|segment| segment.id == *id))
        };
        self.losses.count == 0
            || (self.log_ids().all(known)
                && catalog.entries.values().all(|entry| lost_by(entry, &catalog.liveness).is_empty())
                && !self.losses.segments.iter().any(at_risk))
    }

    fn command(&mut self, command: Command) {
        self.catalog.apply(&mut Io { env: &mut self.env, id: CATALOG, node: &self.nodes[CATALOG] }, command);
    }

    fn retire_destroyed(&mut self) {
        if let Some(id) = self.losses.destroyed {
            self.env.mark(Mark::RetiredDisk, true);
            self.command(Command::Retire {
                node: self.env.names[id].clone(),
                disk: self.logs[id - 1].disk.id,
            });
        }
    }

    pub fn heal(&mut self) {
        self.env.note(format_args!("healed",));
        self.env.healed = true;
        self.env.store_down_until = Duration::ZERO;
        self.env.links.iter_mut().flatten().for_each(|link| link.cut_until = Duration::ZERO);
        for id in 0..self.nodes.len() {
            self.nodes[id].paused_until = self.nodes[id].paused_until.min(self.env.now);
            self.start(id);
        }
        for id in self.log_ids() {
            self.command(Command::Drain {
                node: self.env.names[id].clone(),
                seen: u64::MAX,
                draining: false,
            });
        }
        self.retire_destroyed();
    }
}
