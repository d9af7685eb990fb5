//! Read-ahead for scans.
//!
//! Neighbours in a tree are rarely neighbours in the file, so a scan is recognized by the tree: SQLite reads one
//! child of an interior page after another, in either direction. Such a *run* then gets a *lane* for its own level and
//! for each above. A lane goes along its level ahead of SQLite, the further ahead the longer the scan has lasted. For
//! the rows' chains, see [`Overflow`].
//!
//! A run begins only at a miss, so a warm statement pays for no more than noting which interior pages it passed.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tidewell_budget::Predictor;
use tidewell_sqlite_file::{Interior, TABLE_LEAF};
use tokio::time::Instant;

use super::overflow::Overflow;
use super::{Prefetcher, cached, existing};
use crate::storage::Snapshot;

const RECENT_PARENTS_MAX: usize = 24;
const RUNS_MAX: usize = 8;
const LANES_MAX: usize = 24;
/// Balancing a tree reads up to three neighbours, and is no scan.
const STEPS_BEFORE_TRUST: usize = 2;
const PAGES_PER_STEP: usize = 8;
const BYTES_AHEAD_MAX: usize = 2 << 20;
/// Fetching an interior page also brings its leaves to the page server, so a scan's first step to another asks for few.
const INTERIOR_PAGES_AT_FIRST: usize = 2;
/// Within these, a lane of interior pages keeps ahead by as many as it has passed in [`LEAD_TIME`]. So scans that share
/// a link or a core don't each fill the page server's cache.
const INTERIOR_PAGES_AHEAD: RangeInclusive<usize> = 48..=384;
/// A few of the store's slowest answers.
const LEAD_TIME: Duration = Duration::from_secs(1);
/// A scan of a whole tree can waste nothing, so it begins as if it had just taken this many steps at each level.
const HEAD_START: usize = 192;
/// The rows of a list often lie under one parent after another, a leaf or two under each. So a run whose leaves have shown
/// no scan asks for its interior pages alone, until it is longer than a list.
const SPARSE_STEPS_MAX: usize = 64;
/// A scan may pass over a few pages that SQLite still has.
const SKIPS_MAX: usize = 3;
/// Counts whole chains, whose first pages bring the rest to the page server.
const CHAIN_BYTES_AHEAD_MAX: usize = 48 << 20;

#[derive(Default)]
pub struct ReadAhead {
    /// Kept between statements, as SQLite keeps the pages themselves. The latest is first, here and below.
    recent_parents: VecDeque<u32>,
    /// The roots of the trees that the running statement is known to read whole.
    whole_trees: Vec<u32>,
    /// The next page on the way down to where each of those begins, and whether that is its last leaf.
    edges: Vec<(u32, bool)>,
    runs: VecDeque<Run>,
    lanes: VecDeque<Lane>,
    overflow: Overflow,
}

/// An interior page, and one of its children.
#[derive(Clone)]
struct PathStep {
    page: u32,
    parent: Interior,
    index: usize,
}

/// What may be the start of a scan.
struct Run {
    at: PathStep,
    /// Zero until the second child shows it.
    direction: isize,
    steps: usize,
}

struct Lane {
    /// The way down to the last page in `ahead`.
    path: Vec<PathStep>,
    direction: isize,
    is_interior: bool,
    /// Its run was one of interior pages.
    is_sparse: bool,
    /// Present if its pages are the parents of leaves: those that it has asked for, and that have yet to come.
    unopened: Option<Vec<u32>>,
    /// The pages that SQLite should read next at this level, and how many of them have been asked for.
    ahead: VecDeque<u32>,
    asked: usize,
    /// How many overflow pages each of the first of them has, once those are being followed.
    overflows: VecDeque<usize>,
    steps: usize,
    /// The steps that take it to the end of its first parent. Most scans end there, so till then it asks for no leaves
    /// beyond.
    steps_to_edge: usize,
    /// When it passed its latest interior pages, the oldest first.
    passed: VecDeque<Instant>,
}

impl ReadAhead {
    /// Takes each tree's root, and whether it is read backwards.
    pub fn expect_whole(&mut self, trees: Vec<(u32, bool)>) {
        self.whole_trees = trees.iter().map(|&(root, _)| root).collect();
        self.edges = trees;
    }

    pub fn end_statement(&mut self) {
        self.expect_whole(Vec::new());
        self.runs.clear();
        self.lanes.clear();
        self.overflow = Overflow::default();
    }

    /// Whether the page is one that a scan has asked for, and was due to read next.
    pub fn expects(&self, page: u32) -> bool {
        let is_next =
            |lane: &Lane| lane.ahead.iter().take(lane.asked.min(SKIPS_MAX + 1)).any(|it| *it == page);
        self.lanes.iter().any(is_next)
    }

    /// SQLite has read this page.
    pub fn note(&mut self, prefetcher: Prefetcher<'_>, page: u32, image: &Bytes, was_missed: bool) {
        let is_interior = Interior::is_one(page, image);
        if self.overflow.note(page, image, was_missed) {
            self.follow_overflow(prefetcher);
        }
        if let Some(index) = self.lanes.iter_mut().position(|lane| lane.advance_to(page)) {
            let mut lane = self.lanes.remove(index).expect("it was just found");
            lane.ask(prefetcher);
            self.lanes.push_front(lane);
        } else if let Some(index) = self.runs.iter_mut().position(|run| run.advance_to(page)) {
            if self.runs[index].steps == STEPS_BEFORE_TRUST {
                let run = self.runs.remove(index).expect("it was just found");
                self.open_lanes(prefetcher, run, is_interior);
            }
        } else if was_missed || self.overflow.is_on() && image[0] == TABLE_LEAF {
            // A DELETE may go over its leaves twice, and need their overflow only when they are no longer missed.
            self.begin_run(prefetcher.snapshot, page);
        }
        if is_interior {
            self.descend_edge(prefetcher, page, image);
            self.remember(page);
            // A lane that ran out for want of this page can go on.
            self.lanes.iter_mut().filter(|lane| lane.ahead.is_empty()).for_each(|lane| lane.ask(prefetcher));
        }
    }

    /// Takes a whole tree's head start on the way down, which is a round before a run could show its direction.
    fn descend_edge(&mut self, prefetcher: Prefetcher<'_>, page: u32, image: &Bytes) -> Option<()> {
        let (next, is_backwards) = self.edges.iter_mut().find(|(next, _)| *next == page)?;
        let mut children: Vec<_> = Interior::new(page, image)?.children().collect();
        if *is_backwards {
            children.reverse();
        }
        *next = *children.first()?;
        prefetcher.ask(Predictor::ScanInterior, children.into_iter().take(HEAD_START));
        Some(())
    }

    fn follow_overflow(&mut self, prefetcher: Prefetcher<'_>) {
        for lane in self.lanes.iter_mut().filter(|lane| !lane.is_interior) {
            let mut ahead: usize = lane.overflows.iter().sum();
            while ahead < CHAIN_BYTES_AHEAD_MAX / prefetcher.page_bytes
                && let Some(&leaf) = lane.ahead.get(lane.overflows.len())
                && let Some(pages) = self.overflow.add(prefetcher.snapshot, leaf)
            {
                lane.overflows.push_back(pages);
                ahead += pages;
            }
        }
        prefetcher.ask(Predictor::Overflow, self.overflow.follow(prefetcher.snapshot));
    }

    fn remember(&mut self, parent: u32) {
        self.recent_parents.retain(|recent| *recent != parent);
        self.recent_parents.truncate(RECENT_PARENTS_MAX - 1);
        self.recent_parents.push_front(parent);
    }

    fn parent_of(&self, snapshot: &dyn Snapshot, child: u32) -> Option<PathStep> {
        self.recent_parents.iter().find_map(|&page| {
            let parent = cached_interior(snapshot, page)?;
            Some(PathStep { page, index: parent.index_of(child)?, parent })
        })
    }

    fn begin_run(&mut self, snapshot: &dyn Snapshot, page: u32) {
        let Some(at) = self.parent_of(snapshot, page) else {
            return;
        };
        self.remember(at.page);
        if self.runs.len() == RUNS_MAX {
            // Lookups beside a scan begin many runs that never take a step.
            let idle = self.runs.iter().rposition(|run| run.steps == 0);
            self.runs.remove(idle.unwrap_or(RUNS_MAX - 1));
        }
        self.runs.push_front(Run { at, direction: 0, steps: 0 });
    }

    fn open_lanes(&mut self, prefetcher: Prefetcher<'_>, run: Run, is_interior: bool) {
        let ancestors =
            std::iter::successors(Some(run.at), |below| self.parent_of(prefetcher.snapshot, below.page));
        let mut path: Vec<_> = ancestors.take(RECENT_PARENTS_MAX).collect();
        path.reverse();
        let head_start = if self.whole_trees.contains(&path[0].page) { HEAD_START } else { 0 };
        for depth in 1..=path.len() {
            let (at, is_own) = (&path[depth - 1], depth == path.len());
            let steps = if is_own { run.steps } else { 0 };
            let left = if run.direction > 0 { at.parent.child_count() - 1 - at.index } else { at.index };
            let mut lane = Lane {
                path: path[..depth].to_vec(),
                direction: run.direction,
                is_interior: is_interior || !is_own,
                is_sparse: is_interior,
                unopened: (!is_interior && depth + 1 == path.len()).then(Vec::new),
                ahead: VecDeque::new(),
                asked: 0,
                overflows: VecDeque::new(),
                steps: steps + head_start,
                steps_to_edge: if head_start > 0 { 0 } else { steps + left },
                passed: vec![Instant::now(); head_start].into(),
            };
            lane.ask(prefetcher);
            if !self.lanes.iter().any(|other| other.ahead.front() == lane.ahead.front()) {
                self.lanes.truncate(LANES_MAX - 1);
                self.lanes.push_front(lane);
            }
        }
    }
}

fn cached_interior(snapshot: &dyn Snapshot, page: u32) -> Option<Interior> {
    Interior::new(page, &cached(snapshot, page)?)
}

impl PathStep {
    fn neighbour(&self, direction: isize) -> Option<u32> {
        self.parent.child(self.index.checked_add_signed(direction)?)
    }
}

impl Run {
    fn advance_to(&mut self, page: u32) -> bool {
        let mut directions = [1, -1].into_iter().filter(|direction| self.direction != -direction);
        let Some(direction) = directions.find(|direction| self.at.neighbour(*direction) == Some(page)) else {
            return false;
        };
        self.at.index = self.at.index.wrapping_add_signed(direction);
        self.direction = direction;
        self.steps += 1;
        true
    }
}

impl Lane {
    fn advance_to(&mut self, page: u32) -> bool {
        let Some(skipped) = self.ahead.iter().take(SKIPS_MAX + 1).position(|next| *next == page) else {
            return false;
        };
        self.ahead.drain(..=skipped);
        self.overflows.drain(..self.overflows.len().min(skipped + 1));
        self.asked = self.asked.saturating_sub(skipped + 1);
        self.steps += skipped + 1;
        if self.is_interior {
            let now = Instant::now();
            self.passed.push_back(now);
            while self.passed.len() > *INTERIOR_PAGES_AHEAD.end() || now - self.passed[0] > LEAD_TIME {
                self.passed.pop_front();
            }
        }
        true
    }

    /// Moves `path` on by one page. If an interior page on the way isn't cached, it is asked for instead.
    fn next_page(&mut self, prefetcher: Prefetcher<'_>) -> Option<u32> {
        let turn = self.path.iter().rposition(|at| at.neighbour(self.direction).is_some())?;
        let (mut page, mut below) = (self.path[turn].neighbour(self.direction)?, Vec::new());
        for _ in turn + 1..self.path.len() {
            let Some(parent) = cached_interior(prefetcher.snapshot, page) else {
                prefetcher.ask(Predictor::ScanInterior, [page]);
                return None;
            };
            let index = if self.direction > 0 { 0 } else { parent.child_count() - 1 };
            let child = parent.child(index)?;
            below.push(PathStep { page, parent, index });
            page = child;
        }
        self.path[turn].index = self.path[turn].index.wrapping_add_signed(self.direction);
        self.path.splice(turn + 1.., below);
        Some(page)
    }

    fn look_ahead(&mut self, prefetcher: Prefetcher<'_>, pages: usize) {
        while self.ahead.len() < pages
            && let Some(page) = self.next_page(prefetcher)
        {
            self.ahead.push_back(page);
        }
    }

    fn ask(&mut self, prefetcher: Prefetcher<'_>) {
        let window = if self.is_interior {
            let earned =
                self.steps.checked_sub(1).map_or(0, |more| INTERIOR_PAGES_AT_FIRST + more * PAGES_PER_STEP);
            earned.min(self.passed.len().max(*INTERIOR_PAGES_AHEAD.start()))
        } else {
            let to_edge = self.steps_to_edge.checked_sub(self.steps).unwrap_or(usize::MAX);
            (self.steps * PAGES_PER_STEP).min(BYTES_AHEAD_MAX / prefetcher.page_bytes).min(to_edge)
        };
        // Asking only when a quarter has been used up makes for few, large requests.
        if self.asked <= window * 3 / 4 {
            self.look_ahead(prefetcher, window.max(1));
            let end = window.min(self.ahead.len()).max(self.asked);
            let wants_groups = self.is_interior && (!self.is_sparse || self.steps > SPARSE_STEPS_MAX);
            let predictor = if wants_groups { Predictor::ScanInterior } else { Predictor::ScanLeaves };
            prefetcher.ask(predictor, self.ahead.range(self.asked..end).copied());
            self.unopened.iter_mut().for_each(|unopened| unopened.extend(self.ahead.range(self.asked..end)));
            self.asked = end;
        }
        self.open_parents(prefetcher);
    }

    /// Asks for one leaf of each parent that has come, which brings the others to the page server. The parent brought them
    /// only if it came from the store, and not from a cache or a hot set.
    fn open_parents(&mut self, prefetcher: Prefetcher<'_>) {
        let (Some(unopened), mut leaves) = (&mut self.unopened, Vec::new()) else { return };
        unopened.drain(..unopened.len().saturating_sub(self.asked));
        unopened.retain(|&page| {
            let parent = cached_interior(prefetcher.snapshot, page);
            let is_missing = |&leaf: &u32| cached(prefetcher.snapshot, leaf).is_none();
            parent.map(|parent| leaves.extend(parent.children().find(is_missing))).is_none()
        });
        let leaves: Vec<_> =
            leaves.into_iter().filter_map(|leaf| existing(prefetcher.snapshot, leaf)).collect();
        prefetcher.snapshot.prefetch_groups(&leaves);
        prefetcher.usage.note_asked(Predictor::ScanLeaves, leaves);
    }
}
