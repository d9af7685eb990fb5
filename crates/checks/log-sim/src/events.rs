//! The event loop, and the check that everything converges after healing.

use std::time::Duration;

use crate::env::Event;
use crate::hosts::ComputeHost;
use crate::marks::Mark;
use crate::world::World;

const INSPECT_EVERY: Duration = Duration::from_millis(250);
/// The longest back-offs, one after another, fit well within this.
const CONVERGENCE_TIME_MAX: Duration = Duration::from_secs(180);
/// Where disks or links stay slow, a record can take seconds, and each database has dozens waiting.
const SLOW_CONVERGENCE_TIME_MAX: Duration = Duration::from_secs(900);
/// How long a run is watched in which two old disks may have stopped a database.
const STOPPED_TIME: Duration = Duration::from_secs(10);
/// A machine that asks to be woken now, for ever, stops time.
const STEPS_MAX: u64 = 5_000_000;

/// What one run, or many together, went through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub runs: u64,
    pub steps: u64,
    /// Differs if any step happened at another time or place.
    pub fingerprint: u64,
    /// How many runs reached each of [`Mark::ALL`].
    pub marks: Vec<u64>,
}

impl Report {
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        self.runs += other.runs;
        self.steps += other.steps;
        self.fingerprint ^= other.fingerprint;
        self.marks.resize(Mark::ALL.len(), 0);
        self.marks.iter_mut().zip(other.marks).for_each(|(sum, count)| *sum += count);
        self
    }
}

impl World {
    pub fn run(mut self) -> Report {
        self.env.note(format_args!("{:#?}", self.env.weather));
        let mut report = Report { runs: 1, ..Report::default() };
        loop {
            let event = self.env.next();
            report.steps += 1;
            report.fingerprint =
                (report.fingerprint ^ self.env.now.as_nanos() as u64).wrapping_mul(0x100_0000_01b3);
            assert!(report.steps < STEPS_MAX, "no progress: time stands still at {event:?}");
            match event {
                Event::Deliver { to: node, .. } | Event::Timer { node, .. }
                    if self.nodes[node].paused_until > self.env.now =>
                {
                    self.env.schedule(self.nodes[node].paused_until, event);
                }
                Event::Deliver { from, to, message } => self.deliver(from, to, message),
                Event::Timer { node, life, message } if life == self.nodes[node].life => {
                    self.deliver(node, node, message)
                }
                Event::Timer { .. } => {}
                Event::Start(node) => self.start(node),
                Event::Fault => self.inject_any(),
                Event::Ambush(node) => self.ambush(node),
                Event::Strand { compute, holders } => self.strand(compute, holders),
                Event::Fence(members) => self.fence(members),
                Event::Heal => {
                    self.heal();
                    self.env.schedule(self.env.now, Event::Inspect);
                }
                Event::Inspect => match self.unfinished() {
                    None => break,
                    Some(_)
                        if self.losses.has_two_old_disks
                            && self.env.now >= self.env.weather.storm + STOPPED_TIME =>
                    {
                        return Report { marks: self.env.marks, ..report };
                    }
                    Some(what) => {
                        assert!(!self.is_late(), "no progress: {what}");
                        self.env.schedule(self.env.now + INSPECT_EVERY, Event::Inspect);
                    }
                },
            }
        }
        let has_stopped = self.env.marks[Mark::HoleFound as usize] > 0;
        assert!(!has_stopped || self.losses.has_two_old_disks, "one bad disk has stopped a database");
        for entry in self.catalog.entries.values().filter(|entry| !entry.row.deleted) {
            assert_eq!(entry.row.uploaded(), entry.row.position, "an idle database isn't all in the store");
            self.env.oracle.idle_at(entry.row.id, entry.row.position);
        }
        Report { marks: self.env.marks, ..report }
    }

    /// What keeps the cluster from being idle, with every database proven to work.
    fn unfinished(&self) -> Option<String> {
        for row in self.catalog.entries.values().map(|entry| &entry.row) {
            let unproven = !row.deleted && !self.env.oracle.histories[&row.id].recovered;
            if row.page_server.is_some() || row.owner.is_some() || unproven {
                return Some(if self.is_late() { format!("{row:?}") } else { String::new() });
            }
        }
        if !self.computes.iter().all(ComputeHost::is_idle) {
            return Some("a compute still holds a database".into());
        }
        let holding = self.log_ids().zip(&self.logs).find(|(id, log)| self.nodes[*id].up && !log.is_idle());
        holding.map(|(id, _)| format!("log-{id} still holds something"))
    }

    fn is_late(&self) -> bool {
        let weather = &self.env.weather;
        let is_slow = !(weather.sync_time_min + weather.record_byte_time).is_zero();
        self.env.now >= weather.storm + if is_slow { SLOW_CONVERGENCE_TIME_MAX } else { CONVERGENCE_TIME_MAX }
    }
}
