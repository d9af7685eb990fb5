//! The queries that a database has lately run, on any stream, in which a new query's keys are traced. No I/O.
//!
//! A key is put down to the *earliest* place that showed it, since that is the first moment at which it could have been
//! followed. That place may lead to many kinds of page, as a user's id does. So the key is also put down to the last query
//! that sought it, which shows the kind. Values tell visitors apart, so it doesn't matter how their queries are interleaved.
//!
//! A page is over when its first query comes again, or after some seconds. A key that only such a page explains makes a rule
//! for the *next page*.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_budget::Reach;
use tidewell_hrana::Value;
use tokio::time::Instant;

use super::playbook::{Constant, Port, Rule, Side, Source};
use super::shape::{KEYS_MAX, Query, Role, ShapeId, Slot, key_hash};

const QUERIES_MAX: usize = 128;
/// Of one query.
const SHOWN_MAX: usize = 384;
/// Longer than a cold page takes.
const PAGE_TIME: Duration = Duration::from_secs(10);
const KEEP_TIME: Duration = Duration::from_secs(60);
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
    /// What its keys can still foretell: the next page, once its own is over.
    reach: Reach,
    /// Half of each key's hash.
    shown: Vec<(u32, Side)>,
    /// The shapes that have followed it, and from where.
    followers: Vec<(Side, ShapeId)>,
}

/// One of the runs, and where it showed a key.
type Place = (usize, Side);

fn half(value: &Value) -> Option<u32> {
    key_hash(value).map(|hash| (hash >> 16) as u32)
}

impl Recent {
    /// Notes a query that begins. Gives the rules that would have foreseen it and, if those are of its own page, the slot
    /// that has their key.
    pub fn begin(&mut self, query: &Query, is_new: bool, now: Instant) -> (Vec<Rule>, Option<usize>) {
        let identity = query.identity();
        self.runs.retain(|run| now - run.at < KEEP_TIME);
        for run in self.runs.iter_mut().filter(|run| run.reach == Reach::ThisPage) {
            // A visitor's next page begins as the last did.
            if run.root == identity || now - run.at >= PAGE_TIME {
                (run.reach, run.followers) = (Reach::NextPage, Vec::new());
            }
        }
        let traced: Vec<_> = query.slots.iter().map(|slot| self.trace(slot, Reach::ThisPage)).collect();
        // It could have left once the last of its keys was known.
        let last =
            traced.iter().enumerate().filter_map(|(slot, places)| Some((*places.first()?, slot))).max();
        let root = last.map_or(identity, |((run, _), _)| self.runs[run].root);
        let lesson = last.map(|(origin, key)| {
            let sources =
                self.sources(query, traced.iter().map(|it| it.first().copied()), (origin, Source::Key));
            let sibling = traced[key][1..].iter().copied().rfind(|(_, side)| matches!(side, Side::Slot(_)));
            let rule = |place @ (run, side): Place| {
                // Nothing is followed from a query that was asked before, so it says nothing of how often a rule pays.
                let Run { is_new: counts, shape, .. } = self.runs[run];
                (counts && (shape != query.shape || matches!(side, Side::Column(_)))).then_some(())?;
                let is_again = self.note_follower(place, query.shape);
                let takes_all = query.slots[key].values.len() > 1 || is_again && is_new;
                let (from, sources) = (self.port(place), sources.clone());
                Some(Rule { from, to: query.shape, sources, takes_all, hits: (!is_again).into(), chances: 1 })
            };
            ([origin].into_iter().chain(sibling).filter_map(rule).collect::<Vec<_>>(), Some(key))
        });
        let lesson = lesson.filter(|(rules, _)| !rules.is_empty());
        let lesson = lesson.unwrap_or_else(|| {
            let may_open_page = is_new && !query.writes;
            (Vec::from_iter(may_open_page.then(|| self.rule_from_earlier_page(query)).flatten()), None)
        });
        let slots = query.keyed().flat_map(|(at, slot)| slot.values.iter().map(move |value| (at, value)));
        let shown = slots.filter_map(|(at, value)| Some((half(value)?, Side::Slot(at as u8))));
        let (shape, shown) = (query.shape, shown.take(SHOWN_MAX).collect());
        self.runs.push_back(Run {
            shape,
            identity,
            root,
            is_new,
            at: now,
            reach: Reach::ThisPage,
            shown,
            followers: Vec::new(),
        });
        self.runs.drain(..self.runs.len().saturating_sub(QUERIES_MAX));
        lesson
    }

    /// A key is put down to the first query that sought it, since an answer also shows keys that its page passed over.
    fn rule_from_earlier_page(&mut self, query: &Query) -> Option<Rule> {
        let origin = |slot| {
            let places =
                self.trace(slot, Reach::NextPage).into_iter().filter(|&(run, _)| self.runs[run].is_new);
            places.min_by_key(|(_, side)| matches!(side, Side::Column(_)))
        };
        let origins: Vec<_> = query.slots.iter().map(origin).collect();
        let last = *origins.iter().flatten().max()?;
        let sources = self.sources(query, origins.into_iter(), (last, Source::EarlierKey));
        let hits = (!self.note_follower(last, query.shape)).into();
        Some(Rule { from: self.port(last), to: query.shape, sources, takes_all: true, hits, chances: 1 })
    }

    /// For slots whose values were shown at these places, of which a rule follows one.
    fn sources(
        &self,
        query: &Query,
        origins: impl Iterator<Item = Option<Place>>,
        (followed, key): (Place, Source),
    ) -> Vec<Source> {
        let source = |(slot, origin): (&Slot, _)| match origin {
            Some(same) if same == followed => key.clone(),
            Some(other) => Source::Latest(self.port(other)),
            None => Source::Constant(Constant(slot.values[0].clone())),
        };
        query.slots.iter().zip(origins).map(source).collect()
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

    fn port(&self, (run, side): Place) -> Port {
        Port { shape: self.runs[run].shape, side }
    }

    /// Gives whether the shape had followed from there already.
    fn note_follower(&mut self, (run, side): Place, shape: ShapeId) -> bool {
        let run = &mut self.runs[run];
        let is_again = run.followers.contains(&(side, shape));
        run.followers.extend((!is_again).then_some((side, shape)));
        is_again
    }

    /// The places that have shown the most of a slot's keys, the earliest first.
    fn trace(&self, slot: &Slot, reach: Reach) -> Vec<Place> {
        let keys = slot.values.iter().filter(|_| slot.role != Role::Other).filter_map(half);
        let mut places = Vec::new();
        for key in keys.take(SAMPLE_KEYS) {
            for (at, run) in self.runs.iter().enumerate().filter(|(_, run)| run.reach == reach) {
                let start = places.len();
                for &(_, side) in run.shown.iter().filter(|shown| shown.0 == key) {
                    if !places[start..].contains(&(at, side)) {
                        places.push((at, side));
                    }
                }
            }
        }
        places.sort_unstable();
        let counted = || places.chunk_by(|a, b| a == b);
        let most = counted().map(<[_]>::len).max();
        counted().filter(|same| Some(same.len()) == most).map(|same| same[0]).collect()
    }
}
