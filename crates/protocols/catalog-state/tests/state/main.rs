//! The state machine and the leader's decisions, on a table in memory.

mod arrivals;
mod audit;
mod balance;
mod budgets;
mod chain;
mod crashes;
mod deletions;
mod forgotten;
mod formats;
mod guards;
mod holds;
mod homes;
mod hours;
mod keyring;
mod leader;
mod lineages;
mod links;
mod migrations;
mod names;
mod pins;
mod placement;
mod premises;
mod previews;
mod repeats;
mod rewinds;
mod rows;
mod settled;
mod siblings;
mod spent;
mod stops;
mod teams;
mod terms;
mod versions;
mod zones;

use tidewell_catalog_state::{MemoryTable, Op, apply, read};
use tidewell_core::{
    DatabaseId, DiskId, Handle, HeadRef, Incarnation, ObjectRef, Position, SegmentId, Term, Timestamp,
};
use tidewell_wire::catalog::{Change, Command, Premises, Refusal, Switch};
use tidewell_wire::row::{Member, Owner, Process, Row, Segment, Usage};

const DB: DatabaseId = DatabaseId(1);

/// A table, and the commands that a well-behaved node would send next.
#[derive(Clone, Default)]
struct Catalog {
    table: MemoryTable,
    now: Timestamp,
}

fn process(node: &str) -> Process {
    Process { node: node.into(), incarnation: Incarnation(1) }
}

fn owner(claim: u64) -> Owner {
    Owner { process: process("compute-1"), claim, taking_over: false }
}

fn segment(id: u128, term: Term, first: Position) -> Segment {
    let member = |node: &str| Member {
        node: node.into(),
        handle: Handle(1),
        disk: DiskId(1),
        incarnation: Incarnation(1),
    };
    Segment {
        id: SegmentId(id),
        term,
        first,
        end: None,
        members: ["log-1", "log-2", "log-3"].map(member),
        copies: vec![],
    }
}

fn head(floor: u64, position: u64) -> HeadRef {
    let object = ObjectRef { key: format!("head-{floor}-{position}"), length: 1, checksum: 0 };
    HeadRef {
        object,
        position: Position(position),
        floor: Position(floor),
        page_count: 1,
        stored_bytes: 100,
        due: None,
        signposts: None,
        hot_set: None,
    }
}

fn create(id: DatabaseId, name: &str) -> Command {
    Command::Create { row: Box::new(Row::new(id, name.into())), branch_of: None }
}

fn commits(commits: u64) -> Usage {
    Usage { commits, ..Usage::default() }
}

impl Catalog {
    /// Holds `DB`, idle and uploaded to `position`.
    fn at(position: u64) -> Self {
        let mut catalog = Self::default();
        let row = Row { head: Some(head(0, position)), ..Row::new(DB, "db".into()) };
        catalog.ok(Command::Create { row: Box::new(row), branch_of: None });
        catalog
    }

    fn run(&mut self, op: impl Into<Op>) -> Result<(), Refusal> {
        apply(&mut self.table, self.now, op.into()).applied.verdict
    }

    #[track_caller]
    fn ok(&mut self, op: impl Into<Op>) {
        self.run(op).unwrap();
    }

    fn row(&self, id: DatabaseId) -> Row {
        read::row(&self.table, id).unwrap()
    }

    fn switch(&self, id: DatabaseId, change: impl FnOnce(&Row, SegmentId) -> Change) -> Command {
        let row = self.row(id);
        let open = row.open_segment().map_or(SegmentId(0), |open| open.id);
        Command::Switch(Box::new(Switch { database: id, term: row.term, change: change(&row, open) }))
    }

    fn wake(&self, id: DatabaseId) -> Command {
        self.switch(id, |row, _| Change::Wake {
            owner: owner(row.version),
            segment: segment(row.version.into(), row.next_term(), row.position.next()),
            page_server: "page-1".into(),
        })
    }

    fn roll(&self, id: DatabaseId, end: u64) -> Command {
        self.switch(id, |row, replaces| Change::Roll {
            replaces,
            segment: segment(row.version.into(), row.term, Position(end + 1)),
        })
    }

    fn suspend(&self, id: DatabaseId, end: u64, usage: Usage) -> Command {
        self.switch(id, |_, replaces| Change::Suspend { replaces, end: Position(end), page_count: 1, usage })
    }

    fn swap(&self, id: DatabaseId, head: HeadRef) -> Command {
        let row = self.row(id);
        let replaces = row.head.map(|head| head.object);
        let premises = Premises::new(&row.settings, &[]);
        Command::SwapHead { database: id, generation: row.generation, replaces, head, premises }
    }

    /// Wakes, commits up to `end`, suspends and uploads.
    fn write(&mut self, id: DatabaseId, end: u64) {
        self.ok(self.wake(id));
        self.ok(self.suspend(id, end, Usage::default()));
        self.ok(self.swap(id, head(0, end)));
    }

    fn purge(&self, id: DatabaseId) -> Command {
        Command::Purge { database: id, generation: self.row(id).generation, again_ms: 1000 }
    }
}
