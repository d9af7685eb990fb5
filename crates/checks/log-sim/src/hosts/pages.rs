//! As much of a page server as the log sees: the shipped follower, and heads that name a position and hold nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tidewell_core::{DatabaseId, HeadRef, ObjectRef, Position};
use tidewell_wire::catalog::{Applied, Command, Premises};
use tidewell_wire::rebuild::Uploaded;
use tidewell_wire::row::Row;
use tidewell_writer::Follower;

use super::Host;
use super::cell::Cell;
use crate::basics::NodeId;
use crate::env::Io;
use crate::message::{Asker, Message, Question};

#[derive(Default)]
pub struct PageHost {
    /// The newest that it has seen of each, whoever's it is.
    rows: BTreeMap<DatabaseId, Row>,
    readers: BTreeMap<DatabaseId, Reader>,
}

struct Reader {
    cell: Cell<Follower>,
    applied: Position,
}

pub fn head_key(row: &Row) -> Option<&String> {
    row.head.as_ref().map(|head| &head.object.key)
}

impl PageHost {
    fn learn(&mut self, io: &mut Io<'_>, row: Row) {
        if let Some(known) = self.rows.get(&row.id) {
            if row.version <= known.version {
                return;
            }
            if row.uploaded() > known.uploaded() && self.readers.contains_key(&row.id) {
                for node in known.segments.iter().flat_map(|segment| segment.holders()) {
                    io.send_to(node, Message::Trim(row.id, Uploaded::of(&row)));
                }
            }
            if row.history() != known.history() {
                self.readers.remove(&row.id);
            }
        }
        if row.page_server.as_ref() == Some(&io.node.info.name) {
            // It deletes what the recorded head has replaced, and what its predecessors never got recorded.
            let replaced = self.rows.get(&row.id).and_then(head_key);
            io.env.oracle.history(row.id).heads.retain(|(generation, key)| {
                Some(key) == head_key(&row) || *generation >= row.generation && Some(key) != replaced
            });
            let reader = self.readers.entry(row.id).or_insert_with(|| Reader {
                cell: Cell::start(io, row.id, Follower::new(row.clone(), row.uploaded())),
                applied: row.uploaded(),
            });
            reader.offer(io, io.id, &Message::Row(row.clone().into()));
        } else {
            self.readers.remove(&row.id);
        }
        self.rows.insert(row.id, row);
    }

    fn upload(&self, io: &mut Io<'_>, database: DatabaseId) {
        let (Some(reader), true) = (self.readers.get(&database), io.env.now >= io.env.store_down_until)
        else {
            return;
        };
        let (row, position) = (&self.rows[&database], reader.applied);
        let generation = row.generation;
        let command = if row.deleted {
            Command::Purge { database, generation, again_ms: 0 }
        } else if position > row.uploaded() || position.0 > 0 && io.env.mishap(0.3) {
            let object = ObjectRef { key: io.env.rng.random::<u64>().to_string(), length: 0, checksum: 0 };
            io.env.oracle.history(database).heads.insert((generation, object.key.clone()));
            let head = HeadRef {
                object,
                position,
                floor: position,
                page_count: 1,
                stored_bytes: 0,
                due: None,
                signposts: None,
                hot_set: None,
            };
            let replaces = row.head.as_ref().map(|head| head.object.clone());
            Command::SwapHead {
                database,
                generation,
                replaces,
                head,
                premises: Premises::new(&row.settings, &[]),
            }
        } else {
            return;
        };
        io.ask(database, Asker::Host, Question::apply(command));
    }
}

impl Host for PageHost {
    fn start(&mut self, io: &mut Io<'_>) {
        *self = Self::default();
        io.after(io.env.weather.upload_time, Message::Tick);
    }

    fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: Message) {
        if !matches!(message, Message::Row(_)) {
            self.readers.values_mut().for_each(|reader| reader.offer(io, from, &message));
        }
        match message {
            Message::Row(row) => self.learn(io, *row),
            Message::Answer(call, answer) => match *answer {
                Ok(Applied { row: Some(row), .. }) => self.learn(io, row),
                Ok(_) => drop(self.readers.remove(&call.database)),
                Err(_) => {}
            },
            Message::Upload(database) => self.upload(io, database),
            Message::Tick => {
                self.readers.keys().for_each(|database| self.upload(io, *database));
                io.after(io.env.weather.upload_time + Duration::from_millis(30), Message::Tick);
            }
            _ => {}
        }
    }
}

impl Reader {
    fn offer(&mut self, io: &mut Io<'_>, from: NodeId, message: &Message) {
        if self.cell.offer(io, from, message) {
            self.cell.read(io, &mut self.applied);
        }
    }
}
