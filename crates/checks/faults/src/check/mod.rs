//! Compares a record with the promises.
//!
//! Every answer names a position and the state there, so no search for an order is needed: [`order`] builds each
//! database's one sequence of commits and holds it against real time, [`contents`] replays that sequence on the
//! model, and [`answers`] looks at the errors.

mod absences;
mod answers;
mod contents;
mod order;
mod quotas;
mod status;
#[cfg(test)]
mod tests;
mod timeline;
mod windows;

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use crate::model::{Life, Op};
use crate::record::{Event, Link, Micros, Seen, Source, What};

pub use crate::promise::Promise;

const REPLICA_LAG: Micros = crate::REPLICA_LAG_MS * 1000;
const EXAMPLES_MAX: usize = 6;

#[derive(Default)]
pub struct Report {
    pub breaches: BTreeMap<Promise, Vec<String>>,
    /// How often each thing happened, which shows what the run covered.
    pub counts: BTreeMap<String, u64>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.breaches.is_empty()
    }

    fn breach(&mut self, promise: Promise, event: &Event, why: String) {
        let (start, end) = (event.start as f64 / 1e6, event.end as f64 / 1e6);
        let what = format!("{:.700}", serde_json::to_string(&event.what).unwrap());
        let text = format!("life {} at {start:.6}..{end:.6}: {why}\n      {what}", event.life);
        self.breaches.entry(promise).or_default().push(text);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(f, "{count:9} {what}")?;
        }
        for (promise, breaches) in &self.breaches {
            writeln!(f, "BROKEN {promise:?}, {} times:", breaches.len())?;
            for breach in breaches.iter().take(EXAMPLES_MAX) {
                writeln!(f, "    {breach}")?;
            }
        }
        write!(f, "{}", if self.passed() { "every promise held" } else { "FAILED" })
    }
}

pub fn check(events: &[Event]) -> Report {
    let mut report = Report::default();
    answers::check(events, &mut report);
    let writes = Writes::gather(events, &mut report);
    order::check(events, &writes, &mut report);
    contents::check(events, &writes, &mut report);
    report
}

impl Event {
    /// Each view in the event, with the position of the state that it shows.
    fn views(&self) -> Vec<(u64, &Seen)> {
        match &self.what {
            What::Create { seen, .. } => vec![(seen.position, seen)],
            What::Read { seen, .. } => seen.iter().map(|seen| (seen.position, seen)).collect(),
            What::Write { result: Ok(ack), .. } => {
                ack.seen.iter().map(|seen| (seen.position + 1, seen)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn is_from_replica(&self) -> bool {
        matches!(self.what, What::Read { source: Source::Replica { .. }, .. })
    }

    /// Whether this is a write that has, or may have, committed.
    fn may_have_written(&self) -> bool {
        let What::Write { commit_sent, result, .. } = &self.what else { return false };
        *commit_sent && result.as_ref().err().is_none_or(|failure| failure.may_have_committed())
    }
}

/// Every write that was sent, and the place of each that is known to have committed.
struct Writes<'a> {
    sent: HashMap<Op, &'a Event>,
    placed: BTreeMap<Op, Link>,
}

impl<'a> Writes<'a> {
    fn gather(events: &'a [Event], report: &mut Report) -> Self {
        let sent = events.iter().filter_map(|event| match event.what {
            What::Write { op, .. } => Some((op, event)),
            _ => None,
        });
        let mut writes = Self { sent: sent.collect(), placed: BTreeMap::new() };
        for event in events {
            let acknowledged = match &event.what {
                What::Write { result: Ok(ack), .. } if !ack.blind => Some(&ack.link),
                _ => None,
            };
            for link in event.views().into_iter().flat_map(|(_, seen)| &seen.links).chain(acknowledged) {
                writes.place(*link, event, report);
            }
        }
        writes.place_blind(events, report);
        let unanswered = |op: &&Op| matches!(writes.sent[op].what, What::Write { result: Err(_), .. });
        let count = writes.placed.keys().filter(unanswered).count() as u64;
        report.counts.insert("write: committed, though its client wasn't told".into(), count);
        writes
    }

    /// A write that returned no row goes on top of whatever is known to be at the position before its own.
    fn place_blind(&mut self, events: &[Event], report: &mut Report) {
        let written = self.placed.values().map(|link| ((self.sent[&link.op].life, link.position), link.op));
        let mut states: HashMap<(Life, u64), Op> = written.collect();
        let mut blind = Vec::new();
        for event in events {
            states.extend(event.views().iter().map(|(position, seen)| ((event.life, *position), seen.state)));
            match &event.what {
                What::Write { result: Ok(ack), .. } if ack.blind => blind.push((ack.link, event)),
                _ => {}
            }
        }
        blind.sort_by_key(|(link, _)| link.position);
        for (link, event) in blind {
            let before = || states.get(&(event.life, link.position.wrapping_sub(1))).copied();
            if let Some(parent) = self.placed.get(&link.op).map(|seen| seen.parent).or_else(before) {
                self.place(Link { parent, ..link }, event, report);
            }
            states.insert((event.life, link.position), link.op);
        }
    }

    fn place(&mut self, link: Link, witness: &Event, report: &mut Report) {
        let Some(write) = self.sent.get(&link.op) else {
            return report.breach(Promise::Contents, witness, format!("shows {link:?}, which nobody sent"));
        };
        match self.placed.get(&link.op) {
            Some(known) if *known == link => {}
            Some(known) => {
                report.breach(Promise::Refusal, write, format!("committed as {known:?} and as {link:?}"))
            }
            None => {
                if !write.may_have_written() {
                    report.breach(Promise::Refusal, write, format!("committed all the same, as {link:?}"));
                }
                self.placed.insert(link.op, link);
            }
        }
    }
}
