//! A writer or a follower, wired to the simulated network as the log client wires it to the real one.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidewell_core::{DatabaseId, Position};
use tidewell_wire::log::ToLog;
use tidewell_writer::{Context, Followed, Follower, Input, Machine, Output};

use crate::basics::NodeId;
use crate::env::Io;
use crate::marks::Mark;
use crate::message::{Asker, Call, Message, Question};

pub struct Cell<M> {
    pub machine: M,
    pub tag: u64,
    pub database: DatabaseId,
    alarm: Option<Duration>,
}

impl<M: Machine> Cell<M> {
    pub fn start(io: &mut Io<'_>, database: DatabaseId, machine: M) -> Self {
        let mut cell = Self { machine, tag: io.env.rng.random(), database, alarm: None };
        cell.step(io, Input::Tick);
        cell
    }

    pub fn with<T>(&mut self, io: &mut Io<'_>, act: impl FnOnce(&mut M, &mut Context<'_>) -> T) -> T {
        let (now, tag, mut out) = (io.env.now, self.tag, Vec::new());
        let result = act(
            &mut self.machine,
            &mut Context { now, fleet: &io.node.fleet, machines: 1, may_use: &|_| true, out: &mut out },
        );
        for output in out {
            match output {
                Output::Log { to, segment, request } => {
                    io.send_to(&to, Message::ToLog(ToLog { tag, segment, request }))
                }
                Output::Propose { ticket, command } => {
                    io.ask(self.database, Asker::Proposer { tag, ticket }, Question::apply(command));
                }
                Output::AskForTurn => io.after(io.env.weather.request_gap, Message::Turn(tag)),
                Output::Doubt { .. } => io.env.mark(Mark::DoubtReported, true),
                // It saves commits only after two disks have failed, and a take-over must be right without it.
                Output::AskPageServer { .. } => {}
                Output::Receipt { segment, commit, .. } => {
                    io.env.mark(Mark::Receipt, true);
                    io.env.oracle.bound(segment, commit..=Position(u64::MAX));
                    if !io.env.mishap(io.env.weather.loss) {
                        io.after(io.env.weather.sync_time, Message::Witnessed(tag, segment, commit));
                    }
                }
                Output::CaughtUp { segment, synced, .. } => {
                    io.env.oracle.witnesses.drop_receipt(segment, synced)
                }
                Output::AskWitnesses(segment) => {
                    io.after(
                        io.env.weather.latency,
                        Message::Attested(tag, io.env.oracle.witnesses.receipt(segment)),
                    );
                }
                Output::ReadRow { ticket } => {
                    io.ask(self.database, Asker::Reader { tag, ticket }, Question::ReadRow);
                }
            }
        }
        if let Some(at) = self.machine.deadline()
            && self.alarm.is_none_or(|alarm| at < alarm)
        {
            self.alarm = Some(at);
            io.timer(at, Message::Alarm(tag));
        }
        result
    }

    fn step(&mut self, io: &mut Io<'_>, input: Input) {
        self.with(io, |machine, cx| machine.step(input, cx));
    }

    /// Passes the message on if it concerns this machine, and says whether it did.
    pub fn offer(&mut self, io: &mut Io<'_>, from: NodeId, message: &Message) -> bool {
        let input = match message {
            Message::FromLog(heard) if heard.tag == self.tag => Input::Log {
                from: io.env.names[from].clone(),
                segment: heard.segment,
                reply: heard.reply.clone(),
            },
            Message::Answer(Call { asker: Asker::Proposer { tag, ticket }, .. }, answer)
                if *tag == self.tag =>
            {
                Input::Applied { ticket: *ticket, answer: (**answer).clone() }
            }
            Message::Answer(Call { asker: Asker::Reader { tag, ticket }, .. }, answer)
                if *tag == self.tag =>
            {
                Input::Read { ticket: *ticket, answer: (**answer).clone().map(|applied| applied.row) }
            }
            Message::Alarm(tag)
                if *tag == self.tag && self.alarm.take_if(|at| *at <= io.env.now).is_some() =>
            {
                Input::Tick
            }
            Message::Turn(tag) if *tag == self.tag => Input::Turn(Arc::new(())),
            &Message::Witnessed(tag, segment, commit) if tag == self.tag => {
                io.env.oracle.witnesses.keep_receipt(segment, commit);
                Input::Witnessed { segment, commit }
            }
            &Message::Attested(tag, commit) if tag == self.tag => Input::Attested(commit),
            Message::Row(row) if row.id == self.database => Input::Row(row.clone()),
            Message::LinkDown(node) => Input::LinkDown(node.clone()),
            Message::Fleet(..) => Input::Tick,
            _ => return false,
        };
        self.step(io, input);
        true
    }
}

impl Cell<Follower> {
    /// Takes what it has for a reader at `position`, and shows that to the oracle.
    pub fn read(&mut self, io: &mut Io<'_>, position: &mut Position) {
        while let Some(followed) = self.with(io, Follower::take) {
            match followed {
                Followed::Records { first, records } => {
                    assert_eq!(first, position.next(), "a reader's records have a gap");
                    for record in &records {
                        *position = position.next();
                        let serial = io.env.oracle.identify(record);
                        io.env.oracle.seen(self.database, *position, serial);
                    }
                }
                Followed::Skipped { uploaded } => {
                    assert!(uploaded > *position, "a reader went backwards");
                    *position = uploaded;
                    io.env.mark(Mark::FollowerSkipped, true);
                }
                Followed::Rewound => return io.env.mark(Mark::FollowerRewound, true),
            }
        }
    }
}
