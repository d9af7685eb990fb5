//! The queries that a database has lately run, on any stream, in which a new query's keys are traced. No I/O.
//!
//! A key is put down to the *earliest* place that showed it, since that is the first moment at which it could have been
//! followed. Values tell visitors apart, so it doesn't matter how their queries are interleaved.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_hrana::Value;
use tokio::time::Instant;

use super::playbook::{Constant, Port, Rule, Side, Source};
use super::shape::{KEYS_MAX, Query, Role, ShapeId, Slot, key_hash};

const QUERIES_MAX: usize = 128;
/// Of one query.
const SHOWN_MAX: usize = 384;
/// Longer than a cold page takes.
const KEEP_TIME: Duration = Duration::from_secs(10);
/// A list is traced by its first few keys.
const SAMPLE_KEYS: usize = 4;

#[derive(Default)]
pub struct Recent {
    /// The oldest is first.
    runs: VecDeque<Run>,
}

struct Run {
    shape: ShapeId,
    identity: u64,
    /// The identity of the query that all of its keys go back to.
    root: u64,
    /// The database had not been asked this before.
    is_new: bool,
    at: Instant,
    /// Half of each key's hash.
    shown: Vec<(u32, Side)>,
    /// The shapes that have followed it, and from where.
    followers: Vec<(Side, ShapeId)>,
}

fn half(value: &Value) -> Option<u32> {
    key_hash(value).map(|hash| (hash >> 16) as u32)
}

impl Recent {
    /// Notes a query that begins. Gives the rule that would have foreseen it, and the slot that has that rule's key.
    pub fn begin(&mut self, query: &Query, is_new: bool, now: Instant) -> Option<(Rule, usize)> {
        let identity = query.identity();
        // A visitor's next page begins as the last did, and owes nothing to that one's answers.
        self.runs.retain(|run| run.root != identity && now - run.at < KEEP_TIME);
        let traced: Vec<_> = query.slots.iter().map(|slot| self.trace(slot)).collect();
        let last = traced.iter().copied().enumerate().filter_map(|(slot, from)| Some((from?, slot))).max();
        let root = last.map_or(identity, |((run, _), _)| self.runs[run].root);
        let port = |(run, side): (usize, Side)| Port { shape: self.runs[run].shape, side };
        // Nothing is followed from a query that was asked before, so it says nothing of how often a rule pays.
        let teaches = |&(from @ (run, _), _): &((usize, Side), usize)| {
            self.runs[run].is_new
                && !matches!(port(from), Port { shape, side: Side::Slot(_) } if shape == query.shape)
        };
        let lesson = last.filter(teaches).map(|(from @ (run, side), key)| {
            let source = |(slot, traced): (&Slot, &Option<_>)| match *traced {
                Some(same) if same == from => Source::Key,
                Some(other) => Source::Latest(port(other)),
                None => Source::Constant(Constant(slot.values[0].clone())),
            };
            let is_again = self.runs[run].followers.contains(&(side, query.shape));
            let rule = Rule {
                from: port(from),
                to: query.shape,
                sources: query.slots.iter().zip(&traced).map(source).collect(),
                takes_all: query.slots[key].values.len() > 1 || is_again && is_new,
                hits: (!is_again).into(),
                chances: 1,
            };
            (rule, key, run)
        });
        if let Some((rule, _, run)) = lesson.as_ref().filter(|(rule, ..)| rule.hits > 0) {
            self.runs[*run].followers.push((rule.from.side, rule.to));
        }
        let slots = query.keyed().flat_map(|(at, slot)| slot.values.iter().map(move |value| (at, value)));
        let shown = slots.filter_map(|(at, value)| Some((half(value)?, Side::Slot(at as u8))));
        let (shape, shown) = (query.shape, shown.take(SHOWN_MAX).collect());
        self.runs.push_back(Run { shape, identity, root, is_new, at: now, shown, followers: Vec::new() });
        self.runs.drain(..self.runs.len().saturating_sub(QUERIES_MAX));
        lesson.map(|(rule, key, _)| (rule, key))
    }

    /// Notes its answer, and gives whether the query was new.
    pub fn end(&mut self, query: &Query, rows: &[Vec<Value>], now: Instant) -> bool {
        let identity = query.identity();
        let Some(run) = self.runs.iter_mut().rfind(|run| run.identity == identity) else { return false };
        let cells = rows.iter().take(KEYS_MAX).flat_map(|row| (0..=u8::MAX).zip(row));
        let shown = cells.filter_map(|(at, value)| Some((half(value)?, Side::Column(at))));
        run.shown.extend(shown.take(SHOWN_MAX - run.shown.len()));
        run.at = now;
        run.is_new
    }

    /// The earliest of the places that have shown the most of a slot's keys.
    fn trace(&self, slot: &Slot) -> Option<(usize, Side)> {
        let keys = slot.values.iter().filter(|_| slot.role != Role::Other).filter_map(half);
        let mut places = Vec::new();
        for key in keys.take(SAMPLE_KEYS) {
            for (at, run) in self.runs.iter().enumerate() {
                let start = places.len();
                for &(_, side) in run.shown.iter().filter(|shown| shown.0 == key) {
                    if !places[start..].contains(&(at, side)) {
                        places.push((at, side));
                    }
                }
            }
        }
        places.sort_unstable();
        places.chunk_by(|a, b| a == b).rev().max_by_key(|same| same.len()).map(|same| same[0])
    }
}
