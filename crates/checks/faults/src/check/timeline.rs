//! What the record says of one life: the state at each position, and which positions were current when.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::Report;
use crate::model::Op;
use crate::promise::Promise;
use crate::record::{Event, Micros, Target};

/// Timestamps may be rounded to a millisecond, on either side.
const ROUNDING: Micros = 2000;

#[derive(Default)]
pub struct Timeline<'a> {
    /// The commit that gave the life its number. Earlier positions are its source's.
    pub first: u64,
    states: BTreeMap<u64, (Op, &'a Event)>,
    /// By the time, the position was committed.
    reached: Vec<(Micros, u64)>,
    /// At the time, the primary had acknowledged nothing past the position.
    not_passed: Vec<(Micros, u64)>,
    /// At the time, nothing past the position had even been written.
    not_written: Vec<(Micros, u64)>,
}

impl<'a> Timeline<'a> {
    /// Notes that `witness` shows `state` at `position`, which nothing else may contradict.
    pub fn learn(&mut self, position: u64, state: Op, witness: &'a Event, report: &mut Report) {
        let (known, other) = *self.states.entry(position).or_insert((state, witness));
        if known != state {
            let (start, end) = (other.start as f64 / 1e6, other.end as f64 / 1e6);
            let why =
                format!("has state {state} at position {position}; at {start:.6}..{end:.6} it was {known}");
            report.breach(Promise::OneHistory, witness, why);
        }
    }

    pub fn answered(&mut self, event: &Event, position: u64) {
        self.reached.push((event.end, position));
        if !event.is_from_replica() {
            self.not_passed.push((event.start, position));
        }
    }

    pub fn wrote(&mut self, write: &Event, position: u64) {
        self.not_passed.push((write.start, position - 1));
        self.not_written.push((write.start, position - 1));
    }

    /// Turns the times into running bounds. Call it once, before asking about any time.
    pub fn index(&mut self) {
        self.reached.sort_unstable();
        for index in 1..self.reached.len() {
            self.reached[index].1 = self.reached[index].1.max(self.reached[index - 1].1);
        }
        for bounds in [&mut self.not_passed, &mut self.not_written] {
            bounds.sort_unstable();
            for index in (1..bounds.len()).rev() {
                bounds[index - 1].1 = bounds[index - 1].1.min(bounds[index].1);
            }
        }
    }

    pub fn state(&self, position: u64) -> Option<(Op, &'a Event)> {
        self.states.get(&position).copied()
    }

    pub fn last(&self) -> u64 {
        self.states.keys().next_back().copied().unwrap_or(0)
    }

    /// The highest position that any client had been shown before `time`.
    pub fn at_least(&self, time: Micros) -> u64 {
        let before = self.reached.partition_point(|(end, _)| *end < time);
        before.checked_sub(1).map_or(0, |index| self.reached[index].1)
    }

    /// The lowest position that the primary showed to a request that began after `time`.
    pub fn at_most(&self, time: Micros) -> u64 {
        bound_after(&self.not_passed, time)
    }

    /// The positions that `target` may mean, in the call `event`.
    pub fn resolve(&self, target: Target, event: &Event) -> RangeInclusive<u64> {
        match target {
            Target::Position(position) => position..=position,
            Target::Now => self.at_least(event.start)..=self.at_most(event.end),
            Target::Time(time) => {
                self.at_least(time.saturating_sub(ROUNDING))..=bound_after(&self.not_written, time + ROUNDING)
            }
        }
    }
}

fn bound_after(bounds: &[(Micros, u64)], time: Micros) -> u64 {
    bounds.get(bounds.partition_point(|(start, _)| *start <= time)).map_or(u64::MAX, |bound| bound.1)
}
