//! A primary: the shipped writer, and a client that writes, reads, restores and makes large transactions.
//! A zombie's client goes on doing so.

use std::collections::VecDeque;

use rand::RngExt;
use tidewell_core::{Body, NodeName, PageChange, PageNo, PinId, Position, Record};
use tidewell_layer_writer::LargeWriter;
use tidewell_wire::catalog::Command;
use tidewell_wire::row::{Pin, PinPurpose, Row, Usage};
use tidewell_writer::{Start, Status, Writer};

use super::cell::Cell;
use crate::env::{Io, NodeId};
use crate::marks::Mark;
use crate::message::{Asker, Message, Question};
use crate::oracle::{Effect, Serial};
use crate::pages::{PAGE_COUNT, finish, image, page_size};

/// A record's bytes beyond its pages' noise, at most.
const RECORD_OVERHEAD_BYTES: usize = 160;

pub struct Primary {
    pub cell: Cell<Writer>,
    serving: bool,
    /// A restore or a large transaction that holds the write lock while it waits for this call to pin it.
    pinning: Option<(u64, Pin)>,
    commits: VecDeque<Commit>,
    reads: VecDeque<Read>,
    /// It has acknowledged a commit that was made after healing.
    committed_since_healing: bool,
}

struct Commit {
    position: Position,
    serial: Serial,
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
    pub fn start(io: &mut Io<'_>, row: Row, page_server: NodeName) -> Self {
        let database = row.id;
        let writer =
            Writer::new(Start { row, process: io.process(), page_server, seed: io.env.rng.random() });
        let cell = Cell::start(io, database, writer);
        io.after(io.env.weather.request_gap, Message::Client(cell.tag));
        let (commits, reads) = Default::default();
        Self { cell, serving: false, pinning: None, commits, reads, committed_since_healing: false }
    }

    /// False once the term is over.
    pub fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: &Message) -> bool {
        match message {
            Message::Client(tag) if *tag == self.cell.tag => self.request(io),
            Message::Answer(call, answer) if call.asker == Asker::Host => {
                if let Some((_, pin)) = self.pinning.take_if(|(awaited, _)| *awaited == call.id)
                    && (**answer).as_ref().is_ok_and(|applied| applied.verdict.is_ok())
                {
                    self.write_pinned(io, &pin);
                }
            }
            _ => drop(self.cell.offer(io, from, message)),
        }
        self.answer(io)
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
        if io.env.oracle.history(self.cell.database).recovered || io.env.mishap(io.env.weather.suspend) {
            self.cell.with(io, |writer, cx| writer.suspend(0, Usage::default(), cx));
        } else if io.env.rng.random_bool(0.3) {
            self.read(io);
        } else if self.pinning.is_none() && io.env.mishap(io.env.weather.pinned_write) {
            self.pin(io);
        } else if self.pinning.is_none() {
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
        let pages = pick_pages(io, writer.appended().next());
        let noise_bytes = io.env.rng.random_range(0..io.env.weather.noise_bytes_max) / pages.len() + 8;
        let bytes = (noise_bytes * pages.len() + RECORD_OVERHEAD_BYTES) as u64;
        if !writer.admits(bytes) {
            io.env.mark(
                Mark::WriterSlowed,
                *writer.status() == Status::Serving && writer.committed() == writer.appended(),
            );
            return self.cell.with(io, |writer, cx| writer.want(bytes, cx));
        }
        let serial = io.env.oracle.next_serial();
        let changes = pages
            .iter()
            .filter_map(|&page| PageChange::between(page, None, &image(serial, page, noise_bytes)));
        self.append(io, Body::Pages(changes.collect()), Effect::Pages { pages, noise_bytes });
    }

    fn pin(&mut self, io: &mut Io<'_>) {
        let (writer, database) = (&self.cell.machine, self.cell.database);
        let (term, uploaded) = (writer.term(), writer.row().uploaded());
        let purpose = if uploaded.0 > 0 && io.env.rng.random() {
            let floor = writer.row().head.as_ref().map_or(0, |head| head.floor.0);
            PinPurpose::Restore {
                position: Position(io.env.rng.random_range(floor.max(1)..=uploaded.0)),
                term,
            }
        } else {
            PinPurpose::Upload { position: writer.appended().next(), term }
        };
        let pin = Pin { id: PinId(io.env.rng.random()), database, purpose };
        self.pinning = Some((io.ask(database, Asker::Host, Question::apply(Command::Pin(pin.clone()))), pin));
    }

    fn write_pinned(&mut self, io: &mut Io<'_>, pin: &Pin) {
        if let PinPurpose::Restore { position: target, .. } = pin.purpose {
            return self.append(io, Body::Restore { target, pin: pin.id }, Effect::Restore(target));
        }
        let (pages, noise_bytes) = (pick_pages(io, self.cell.machine.appended().next()), 16);
        let mut large = LargeWriter::new(&io.env.store, pin.database, pin.id, page_size());
        let manifest = finish(async {
            for &page in &pages {
                large.push(page, image(io.env.oracle.next_serial(), page, noise_bytes)).await?;
            }
            large.finish().await
        });
        let body = Body::Stored { manifest: manifest.expect("the store works"), pin: pin.id };
        self.append(io, body, Effect::Pages { pages, noise_bytes });
    }

    fn append(&mut self, io: &mut Io<'_>, body: Body, effect: Effect) {
        let (writer, database) = (&self.cell.machine, self.cell.database);
        let (term, position, timestamp) = (writer.term(), writer.appended().next(), io.env.timestamp());
        let mark = match body {
            Body::Pages(_) => None,
            Body::Stored { .. } => Some(Mark::LargeTransaction),
            Body::Restore { .. } => Some(Mark::Restore),
        };
        let record = Record { database, term, position, timestamp, page_count: PAGE_COUNT as u32, body };
        let (serial, bytes) = io.env.oracle.make(&record, effect);
        if self.cell.with(io, |writer, cx| writer.append(position, bytes, cx)) {
            mark.inspect(|mark| io.env.mark(*mark, true));
            let by_zombie = self.is_zombie(io);
            self.commits.push_back(Commit { position, serial, by_zombie, after_healing: io.env.healed });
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
        while let Some(commit) = self.commits.pop_front_if(|commit| commit.position <= writer.committed()) {
            assert!(!commit.by_zombie, "a zombie got an acknowledgement: {} of {database}", commit.position);
            io.env.oracle.seen(database, commit.position, commit.serial);
            self.committed_since_healing |= commit.after_healing;
        }
        let is_done = |read: &mut Read| {
            self.serving && read.round <= writer.confirmed() && read.shows <= writer.committed()
        };
        while let Some(Read { shows, must_show, by_zombie, proves_recovery, .. }) =
            self.reads.pop_front_if(is_done)
        {
            assert!(shows >= must_show, "a stale read: {shows} of {database}, after {must_show} was seen");
            assert!(!by_zombie, "a zombie answered a read: term {} of {database}", writer.term());
            io.env.oracle.history(database).recovered |= proves_recovery;
        }
        !matches!(writer.status(), Status::Ended(_))
    }
}

/// The first record adds every page.
fn pick_pages(io: &mut Io<'_>, position: Position) -> Vec<PageNo> {
    let sure = io.env.rng.random_range(1..=PAGE_COUNT as u32);
    let picked = (1..=PAGE_COUNT as u32)
        .filter(|page| position.0 == 1 || *page == sure || io.env.rng.random_bool(0.2));
    picked.map(PageNo).collect()
}
