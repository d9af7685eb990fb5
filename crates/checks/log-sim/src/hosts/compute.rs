//! A compute: its primaries, and its read replicas, which follow the log.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tidewell_core::{DatabaseId, NodeName, Position};
use tidewell_wire::catalog::{Applied, Command};
use tidewell_wire::row::{History, Replica, Row, Usage};
use tidewell_writer::{Follower, Writer};

use super::Host;
use super::cell::Cell;
use super::primary::Primary;
use crate::basics::NodeId;
use crate::env::Io;
use crate::marks::Mark;
use crate::message::{Asker, Call, Message, Question};

/// A replica looks at its row this often, in case it missed some news.
const REPLICA_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct ComputeHost {
    primaries: BTreeMap<DatabaseId, Primary>,
    replicas: BTreeMap<DatabaseId, Reader>,
}

struct Reader {
    cell: Cell<Follower>,
    claim: u64,
    history: History,
    position: Position,
}

impl ComputeHost {
    pub fn is_idle(&self) -> bool {
        self.primaries.is_empty() && self.replicas.is_empty()
    }

    fn recover(&mut self, io: &mut Io<'_>, row: Row, page_server: NodeName) {
        if let Some(primary) = self.primaries.get_mut(&row.id) {
            primary.cell.offer(io, io.id, &Message::Row(row.into()));
            return primary.cell.with(io, Writer::probe);
        }
        self.primaries.insert(row.id, Primary::start(io, row, page_server, None));
    }

    /// Acts on a row that names this process for something that it isn't doing.
    fn adopt(&mut self, io: &mut Io<'_>, row: &Row) {
        let me = io.process();
        if let Some(page_server) = &row.page_server
            && row.owner.as_ref().is_some_and(|owner| owner.process == me)
            && !self.primaries.contains_key(&row.id)
        {
            self.recover(io, row.clone(), page_server.clone());
        }
        let running = self.replicas.get(&row.id).map(|reader| reader.claim);
        for replica in
            row.replicas.iter().filter(|replica| replica.process == me && running != Some(replica.claim))
        {
            leave(io, row.id, replica.claim);
        }
    }

    fn start_replica(&mut self, io: &mut Io<'_>, row: Row, page_server: NodeName) {
        let (database, claim) = (row.id, io.env.rng.random());
        if self.replicas.contains_key(&database) || io.env.healed {
            return;
        }
        let replica = Replica { process: io.process(), claim };
        let command = Command::AddReplica { database, version: row.version, replica, page_server };
        io.ask(database, Asker::Host, Question::apply(command));
        let (history, position) = (row.history(), row.uploaded());
        let mut reader = Reader {
            cell: Cell::start(io, database, Follower::for_replica(row, position)),
            claim,
            history,
            position,
        };
        reader.read(io);
        self.replicas.insert(database, reader);
    }
}

fn leave(io: &mut Io<'_>, database: DatabaseId, claim: u64) {
    let command = Command::RemoveReplica { database, claim, usage: Usage::default() };
    io.ask(database, Asker::Host, Question::apply(command));
}

impl Host for ComputeHost {
    fn start(&mut self, io: &mut Io<'_>) {
        *self = Self::default();
        io.after(REPLICA_PATIENCE, Message::Tick);
    }

    fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: Message) {
        self.primaries.retain(|_, primary| primary.handle(io, from, &message));
        for reader in self.replicas.values_mut() {
            if reader.cell.offer(io, from, &message) {
                reader.read(io);
            }
        }
        match message {
            Message::Recover(row, page_server) => self.recover(io, *row, page_server),
            Message::Inherit(row, suspend) if let Some(page_server) = row.page_server.clone() => {
                self.primaries
                    .entry(row.id)
                    .or_insert_with(|| Primary::start(io, *row, page_server, Some(*suspend)));
            }
            Message::StartReplica(row, page_server) => self.start_replica(io, *row, page_server),
            Message::Row(row) => self.adopt(io, &row),
            Message::Answer(Call { asker: Asker::Host, .. }, answer) => {
                if let Ok(Applied { row: Some(row), .. }) = *answer
                    && let Some(reader) = self.replicas.get_mut(&row.id)
                {
                    reader.cell.offer(io, from, &Message::Row(row.into()));
                }
            }
            Message::Tick => {
                self.replicas.retain(|_, reader| reader.stays(io));
                io.after(REPLICA_PATIENCE, Message::Tick);
            }
            _ => {}
        }
    }
}

impl Reader {
    fn read(&mut self, io: &mut Io<'_>) {
        let before = self.position;
        self.cell.read(io, &mut self.position);
        io.env.mark(Mark::ReplicaRead, self.position > before);
    }

    /// After healing, it leaves only once it has answered a request for the latest position.
    fn stays(&mut self, io: &mut Io<'_>) -> bool {
        let history = io.env.oracle.history(self.cell.database);
        let (end, deleted, recovered) = (history.end(), history.deleted, history.recovered);
        let is_rewound = self.cell.machine.row().history() != self.history;
        if deleted || is_rewound || (recovered && self.position >= end) || io.env.mishap(0.1) {
            leave(io, self.cell.database, self.claim);
            return false;
        }
        if io.env.healed || io.env.rng.random() {
            self.cell.with(io, |follower, cx| follower.want(end, cx));
            self.read(io);
        }
        true
    }
}
