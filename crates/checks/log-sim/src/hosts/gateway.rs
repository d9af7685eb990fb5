//! A gateway that makes branches and copies: pin the position, write the new head, create the row, unpin.
//! It may stall between any two of those for longer than its pin lasts.

use std::collections::BTreeMap;

use rand::RngExt;
use tidewell_core::{DatabaseId, PinId, Position, Timestamp};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{branch, copy_to, delete_database};
use tidewell_wire::catalog::{Applied, Command, Refusal};
use tidewell_wire::row::{Pin, PinPurpose, Row};

use super::Host;
use crate::env::{Io, NodeId};
use crate::marks::Mark;
use crate::message::{Asker, Message, Question};
use crate::pages::finish;

const PIN_LASTS_MS: std::ops::Range<u64> = 0..1500;

#[derive(Default)]
pub struct GatewayHost {
    /// Under the call or the alarm that each waits for.
    forks: BTreeMap<u64, Fork>,
}

struct Fork {
    source: Row,
    position: Position,
    child: DatabaseId,
    is_copy: bool,
    create: Option<Command>,
}

impl GatewayHost {
    fn ask(&mut self, io: &mut Io<'_>, fork: Fork, command: Command) {
        self.forks.insert(io.ask(fork.source.id, Asker::Host, Question::apply(command)), fork);
    }

    fn begin(&mut self, io: &mut Io<'_>, source: Row) {
        let Some(head) = &source.head else { return };
        let position = Position(io.env.rng.random_range(head.floor.0..=head.position.0));
        let (child, is_copy) = (DatabaseId(io.env.rng.random()), io.env.rng.random_bool(0.3));
        let purpose = PinPurpose::Read {
            position,
            expires: Timestamp(io.env.timestamp().0 + io.env.rng.random_range(PIN_LASTS_MS)),
        };
        let pin = Pin { id: pin_for(child), database: source.id, purpose };
        self.ask(io, Fork { source, position, child, is_copy, create: None }, Command::Pin(pin));
    }

    fn write_head(&mut self, io: &mut Io<'_>, mut fork: Fork) {
        let Fork { ref source, position, child, is_copy, .. } = fork;
        let written = finish(async {
            let reference = source.head.as_ref().expect("a head is never taken away");
            let head = Head::open(&io.env.store.with_own_cache(), source.id, reference).await?;
            if is_copy { copy_to(&head, position, child).await } else { branch(&head, position, child).await }
        });
        let Ok(mut head) = written else { return end(io, &fork, false) };
        // These calls read the real clock for "due now".
        head.due = head.due.map(|_| io.env.timestamp());
        io.env.oracle.fork(source.id, position, child);
        let (page_size, settings) = (source.page_size, source.settings.clone());
        let row = Row { page_size, settings, head: Some(head), ..Row::new(child, format!("fork-{child}")) };
        let create =
            Command::Create { row: row.into(), branch_of: (!is_copy).then_some((source.id, position)) };
        fork.create = Some(create.clone());
        self.ask(io, fork, create);
    }

    fn answered(&mut self, io: &mut Io<'_>, mut fork: Fork, answer: Option<Applied>) {
        match (fork.create.clone(), answer) {
            (None, Some(Applied { verdict: Ok(()), row: Some(row) })) => {
                fork.source = row;
                let alarm = io.env.rng.random();
                self.forks.insert(alarm, fork);
                io.after(io.env.weather.upload_time / 4, Message::Alarm(alarm));
            }
            (None, _) => end(io, &fork, false),
            (Some(create), None) => self.ask(io, fork, create),
            (Some(_), Some(Applied { verdict, .. })) => {
                io.env.mark(if fork.is_copy { Mark::Copied } else { Mark::Branched }, verdict.is_ok());
                io.env.mark(Mark::BranchOfBranch, verdict.is_ok() && fork.source.name.starts_with("fork"));
                io.env.mark(
                    Mark::BranchOutlastedItsPin,
                    matches!(verdict, Err(Refusal::OutsideHistory { .. })),
                );
                end(io, &fork, verdict.is_ok());
            }
        }
    }
}

fn pin_for(child: DatabaseId) -> PinId {
    PinId(!child.0)
}

fn end(io: &mut Io<'_>, fork: &Fork, created: bool) {
    if !created {
        io.env.deletions += finish(delete_database(&io.env.store, fork.child)).expect("the store works");
    }
    let unpin = Command::Unpin { database: fork.source.id, pin: pin_for(fork.child) };
    io.ask(fork.source.id, Asker::Host, Question::apply(unpin));
}

impl Host for GatewayHost {
    fn start(&mut self, _: &mut Io<'_>) {
        self.forks.clear();
    }

    fn handle(&mut self, io: &mut Io<'_>, _: NodeId, message: Message) {
        match message {
            Message::Fork(source) if !io.env.healed => self.begin(io, *source),
            Message::Answer(call, answer) => {
                if let Some(fork) = self.forks.remove(&call.id) {
                    self.answered(io, fork, answer.ok());
                }
            }
            Message::Alarm(alarm) => {
                if let Some(fork) = self.forks.remove(&alarm) {
                    self.write_head(io, fork);
                }
            }
            _ => {}
        }
    }
}
