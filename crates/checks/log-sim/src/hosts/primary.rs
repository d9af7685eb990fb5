//! A primary: the shipped writer, and a client that writes and reads. A zombie's client goes on doing so.

use std::collections::VecDeque;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tidewell_core::{Body, NodeName, PageChange, PageNo, Position, Record};
use tidewell_wire::catalog::Switch;
use tidewell_wire::fleet::Role;
use tidewell_wire::row::{Row, Usage};
use tidewell_writer::{Start, Status, Writer};

use super::cell::Cell;
use crate::basics::NodeId;
use crate::env::{Event, Io};
use crate::marks::Mark;
use crate::message::Message;
use crate::oracle::Serial;

/// A record's bytes beyond its noise, at most.
const RECORD_OVERHEAD_BYTES: usize = 160;

pub struct Primary {
    pub cell: Cell<Writer>,
    serving: bool,
    commits: VecDeque<Commit>,
    reads: VecDeque<Read>,
    /// It has acknowledged a commit that was made after healing.
    committed_since_healing: bool,
}

struct Commit {
    position: Position,
    serial: Serial,
    record_bytes: u64,
    by_zombie: bool,
    after_healing: bool,
}

struct Read {
    round: u64,
    shows: Position,
    /// What clients had seen when it began.
    must_show: Position,
    by_zombie: bool,
    proves_recovery: bool,
}

impl Primary {
    pub fn start(io: &mut Io<'_>, row: Row, page_server: NodeName, bequest: Option<Switch>) -> Self {
        let database = row.id;
        let start = Start { row, process: io.process(), page_server, seed: io.env.rng.random() };
        let writer = match bequest {
            Some(suspend) => Writer::inherit(start, suspend),
            None => Writer::new(start),
        };
        let cell = Cell::start(io, database, writer);
        io.after(io.env.weather.request_gap, Message::Client(cell.tag));
        let (commits, reads) = Default::default();
        Self { cell, serving: false, commits, reads, committed_since_healing: false }
    }

    /// False once the term is over.
    pub fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: &Message) -> bool {
        match message {
            Message::Client(tag) if *tag == self.cell.tag => self.request(io),
            _ => drop(self.cell.offer(io, from, message)),
        }
        self.answer(io)
    }

    /// Names any two log nodes, since the leader's knowledge of the segment may be old.
    fn replace_member(&mut self, io: &mut Io<'_>) {
        let logs = io.node.fleet.nodes.values().filter(|node| node.info.role == Role::Log);
        let mut any = || logs.clone().choose(&mut io.env.rng).map(|node| node.info.name.clone());
        if let Some((from, to)) = any().zip(any()) {
            let has_begun = self.cell.with(io, |writer, cx| writer.replace_member(&from, &to, cx));
            io.env.mark(Mark::SoundMemberReplaced, has_begun);
        }
    }

    /// Tells any compute, so that there may be several heirs. In the end it proposes the suspend itself.
    fn seek_heir(&mut self, io: &mut Io<'_>, suspend: Switch) {
        let computes = io.node.fleet.nodes.values().filter(|node| node.info.role == Role::Compute);
        if let Some(heir) = computes.choose(&mut io.env.rng) {
            io.send_to(
                &heir.info.name,
                Message::Inherit(self.cell.machine.row().clone().into(), suspend.into()),
            );
        }
        if io.env.rng.random_bool(0.3) {
            self.cell.with(io, |writer, cx| writer.suspend(0, Usage::default(), cx));
        }
    }

    /// The client's next request.
    fn request(&mut self, io: &mut Io<'_>) {
        io.after(io.env.weather.request_gap, Message::Client(self.cell.tag));
        if !self.serving {
            if self.cell.machine.start_will_confirm() {
                self.begin_read(io, 0);
            }
            return;
        }
        if let Some(suspend) = self.cell.machine.bequest().cloned() {
            self.seek_heir(io, suspend);
        } else if io.env.mishap(io.env.weather.hand_over) {
            self.cell.with(io, |writer, cx| writer.bequeath(0, Usage::default(), cx));
        } else if io.env.oracle.history(self.cell.database).recovered || io.env.mishap(io.env.weather.suspend)
        {
            self.cell.with(io, |writer, cx| writer.suspend(0, Usage::default(), cx));
        } else if io.env.mishap(io.env.weather.replace_member) {
            self.replace_member(io);
        } else if io.env.rng.random_bool(0.3) {
            self.read(io);
        } else {
            (0..io.env.rng.random_range(1..4)).for_each(|_| self.write(io));
        }
    }

    fn is_zombie(&self, io: &mut Io<'_>) -> bool {
        let history = io.env.oracle.history(self.cell.database);
        let (zombie, deleted) = (history.is_zombie(self.cell.machine.term()), history.deleted);
        io.env.mark(Mark::Zombie, zombie);
        io.env.mark(Mark::ZombieAfterDelete, deleted);
        zombie
    }

    fn write(&mut self, io: &mut Io<'_>) {
        let writer = &self.cell.machine;
        let noise_bytes = io.env.rng.random_range(0..io.env.weather.noise_bytes_max) + 8;
        let bytes = (noise_bytes + RECORD_OVERHEAD_BYTES) as u64;
        if !writer.admits(bytes) {
            io.env.mark(
                Mark::WriterSlowed,
                *writer.status() == Status::Serving && writer.committed() == writer.appended(),
            );
            return self.cell.with(io, |writer, cx| writer.want(bytes, cx));
        }
        let mut page = vec![0u8; noise_bytes];
        io.env.rng.fill(&mut page[..]);
        let body = Body::Pages(PageChange::between([(PageNo(1), None, &page.into())]));
        let (term, position, timestamp) = (writer.term(), writer.appended().next(), io.env.timestamp());
        let record = Record {
            database: self.cell.database,
            term,
            position,
            timestamp,
            page_count: 1,
            body,
            origin: None,
            touched: None,
        };
        let (serial, bytes) = io.env.oracle.make(&record, writer.claim());
        let is_forgotten = io.env.oracle.history(record.database).forgotten.contains(&term);
        io.env.mark(Mark::ForgottenWriter, is_forgotten);
        let record_bytes = bytes.len() as u64;
        // As on a compute, one that follows others may leave with the next input.
        let is_held = writer.appended() > writer.committed() && noise_bytes.is_multiple_of(2);
        let is_queued = self.cell.with(io, |writer, cx| {
            if is_held { writer.queue(position, bytes) } else { writer.append(position, bytes, cx) }
        });
        if is_queued {
            let by_zombie = self.is_zombie(io);
            self.commits.push_back(Commit {
                position,
                serial,
                record_bytes,
                by_zombie,
                after_healing: io.env.healed,
            });
            let tail_bytes: u64 = self.commits.iter().map(|commit| commit.record_bytes).sum();
            assert!(tail_bytes <= io.env.weather.log.files_bytes_max / 4, "a tail has outgrown the log");
        }
    }

    fn read(&mut self, io: &mut Io<'_>) {
        if let Some(round) = self.cell.with(io, Writer::confirm) {
            self.begin_read(io, round);
        }
    }

    fn begin_read(&mut self, io: &mut Io<'_>, round: u64) {
        self.reads.push_back(Read {
            round,
            shows: self.cell.machine.appended(),
            must_show: io.env.oracle.history(self.cell.database).end(),
            by_zombie: self.is_zombie(io),
            proves_recovery: self.committed_since_healing,
        });
    }

    /// Gives the client whatever answers the writer now allows. False once the term is over.
    fn answer(&mut self, io: &mut Io<'_>) -> bool {
        let (writer, database) = (&self.cell.machine, self.cell.database);
        if !self.serving && *writer.status() == Status::Serving {
            self.serving = true;
            assert_eq!(
                writer.committed(),
                writer.appended(),
                "a writer serves with its recovered tail uncommitted"
            );
            io.env.oracle.serving(database, writer.term(), writer.claim(), writer.committed());
            self.reads.iter_mut().for_each(|read| read.shows = writer.committed());
            io.env.mark(Mark::ReadConfirmedByStart, !self.reads.is_empty());
            io.env.mark(Mark::TakeOverWithTail, writer.committed() > writer.row().position);
        }
        while let Some(commit) = self.commits.pop_front_if(|commit| commit.position <= writer.witnessed()) {
            assert!(!commit.by_zombie, "a zombie got an acknowledgement: {} of {database}", commit.position);
            io.env.oracle.seen(database, commit.position, commit.serial);
            io.env.oracle.witnesses.answered(database, commit.position);
            self.committed_since_healing |= commit.after_healing;
            if io.env.mishap(io.env.weather.stranding)
                && let Ok(holders) = io.env.oracle.holders(commit.serial).try_into()
            {
                io.env.schedule(io.env.now, Event::Strand { compute: io.id, holders });
            }
        }
        let is_done = |read: &mut Read| {
            self.serving && read.round <= writer.confirmed() && read.shows <= writer.witnessed()
        };
        while let Some(Read { shows, must_show, by_zombie, proves_recovery, .. }) =
            self.reads.pop_front_if(is_done)
        {
            assert!(shows >= must_show, "a stale read: {shows} of {database}, after {must_show} was seen");
            assert!(!by_zombie, "a zombie answered a read: term {} of {database}", writer.term());
            io.env.oracle.witnesses.answered(database, shows);
            io.env.oracle.history(database).recovered |= proves_recovery;
        }
        !matches!(writer.status(), Status::Ended(_))
    }
}
