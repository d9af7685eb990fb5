//! Read-ahead for scans.
//!
//! Neighbours in a tree are rarely neighbours in the file, so a scan is recognized by the tree: SQLite reads one
//! child of a branch after another, in either direction. Such a *run* then gets a *lane* for its own level and for
//! each above. A lane goes along its level ahead of SQLite, the further ahead the longer the scan has lasted. Pages
//! with no parent, such as a long blob's, are followed by number. Where that fails, see [`Overflow`].
//!
//! A run begins only at a miss, so a warm statement pays for no more than noting which branches it passed.

use std::collections::VecDeque;

use bytes::Bytes;

use super::branch::{Branch, TABLE_LEAF};
use super::overflow::Overflow;
use super::{cached, existing};
use crate::Snapshot;

const RECENT_BRANCHES_MAX: usize = 24;
const RUNS_MAX: usize = 8;
const LANES_MAX: usize = 24;
/// Balancing a tree reads up to three neighbours, and is no scan.
const STEPS_BEFORE_TRUST: usize = 2;
const PAGES_PER_STEP: usize = 8;
const BYTES_AHEAD_MAX: usize = 2 << 20;
/// Fewer, because fetching a branch also brings its leaves to the page server.
const BRANCHES_PER_STEP: usize = 2;
const BRANCHES_AHEAD_MAX: usize = 48;
/// A scan may pass over a few pages that SQLite still has.
const SKIPS_MAX: usize = 3;
/// A chain of overflow pages skips the pages that its tree took meanwhile.
const CHAIN_GAP_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// Kept between statements, as SQLite keeps the pages themselves. The latest is first, here and below.
    recent_branches: VecDeque<u32>,
    runs: VecDeque<Run>,
    lanes: VecDeque<Lane>,
    chain: Chain,
    overflow: Overflow,
}

/// A branch page, and one of its children.
#[derive(Clone)]
struct Place {
    page: u32,
    branch: Branch,
    index: usize,
}

/// What may be the start of a scan.
struct Run {
    place: Place,
    /// Zero until the second child shows it.
    direction: isize,
    steps: usize,
}

struct Lane {
    /// The way down to the last page in `ahead`.
    path: Vec<Place>,
    direction: isize,
    of_branches: bool,
    /// The pages that SQLite should read next at this level, and how many of them have been asked for.
    ahead: VecDeque<u32>,
    asked: usize,
    /// How many overflow pages each of the first of them has, once those are being followed.
    overflows: VecDeque<usize>,
    steps: usize,
    /// The steps that take it to the end of its first branch. Most scans end there, so till then it asks no further.
    steps_to_edge: usize,
}

#[derive(Default)]
struct Chain {
    last: u32,
    steps: usize,
    asked_to: u32,
}

impl ReadAhead {
    pub fn end_statement(&mut self) {
        self.runs.clear();
        self.lanes.clear();
        (self.chain, self.overflow) = Default::default();
    }

    /// Whether the page is one that a scan has asked for, and was due to read next.
    pub fn expects(&self, page: u32) -> bool {
        let is_next =
            |lane: &Lane| lane.ahead.iter().take(lane.asked.min(SKIPS_MAX + 1)).any(|it| *it == page);
        self.lanes.iter().any(is_next) || self.chain.is_next(page) && page <= self.chain.asked_to
    }

    /// SQLite has read this page.
    pub fn note(&mut self, snapshot: &dyn Snapshot, page: u32, image: &Bytes, was_missed: bool) {
        let is_branch = Branch::is_one(page, image);
        if self.overflow.note(page, image, was_missed && !self.chain.is_next(page)) {
            self.follow_overflow(snapshot, image.len());
        }
        if let Some(index) = self.lanes.iter_mut().position(|lane| lane.advance_to(page)) {
            let mut lane = self.lanes.remove(index).expect("it was just found");
            lane.ask(snapshot, image.len());
            self.lanes.push_front(lane);
        } else if let Some(index) = self.runs.iter_mut().position(|run| run.advance_to(page)) {
            if self.runs[index].steps == STEPS_BEFORE_TRUST {
                let run = self.runs.remove(index).expect("it was just found");
                self.open_lanes(snapshot, run, is_branch, image.len());
            }
        } else if self.chain.advance_to(page)
            && (was_missed || page <= self.chain.asked_to)
            && self.chain.steps >= STEPS_BEFORE_TRUST
        {
            self.chain.ask(snapshot, image.len());
        } else if was_missed || self.overflow.is_on() && image[0] == TABLE_LEAF {
            // A DELETE may go over its leaves twice, and need their overflow only when they are no longer missed.
            self.begin_run(snapshot, page);
        }
        if is_branch {
            self.remember(page);
            // A lane that ran out for want of this page can go on.
            self.lanes
                .iter_mut()
                .filter(|lane| lane.ahead.is_empty())
                .for_each(|lane| lane.ask(snapshot, image.len()));
        }
    }

    fn follow_overflow(&mut self, snapshot: &dyn Snapshot, page_bytes: usize) {
        for lane in self.lanes.iter_mut().filter(|lane| !lane.of_branches) {
            let mut ahead: usize = lane.overflows.iter().sum();
            while ahead < BYTES_AHEAD_MAX / page_bytes
                && let Some(&leaf) = lane.ahead.get(lane.overflows.len())
                && let Some(pages) = self.overflow.add(snapshot, leaf)
            {
                lane.overflows.push_back(pages);
                ahead += pages;
            }
        }
        prefetch(snapshot, self.overflow.follow(snapshot));
    }

    fn remember(&mut self, branch: u32) {
        self.recent_branches.retain(|recent| *recent != branch);
        self.recent_branches.truncate(RECENT_BRANCHES_MAX - 1);
        self.recent_branches.push_front(branch);
    }

    fn parent_of(&self, snapshot: &dyn Snapshot, child: u32) -> Option<Place> {
        self.recent_branches.iter().find_map(|&page| {
            let branch = cached_branch(snapshot, page)?;
            Some(Place { page, index: branch.index_of(child)?, branch })
        })
    }

    fn begin_run(&mut self, snapshot: &dyn Snapshot, page: u32) {
        let Some(place) = self.parent_of(snapshot, page) else {
            if self.chain.last != page {
                self.chain = Chain { last: page, ..Chain::default() };
            }
            return;
        };
        self.remember(place.page);
        if self.runs.len() == RUNS_MAX {
            // Lookups beside a scan begin many runs that never take a step.
            let idle = self.runs.iter().rposition(|run| run.steps == 0);
            self.runs.remove(idle.unwrap_or(RUNS_MAX - 1));
        }
        self.runs.push_front(Run { place, direction: 0, steps: 0 });
    }

    fn open_lanes(&mut self, snapshot: &dyn Snapshot, run: Run, of_branches: bool, page_bytes: usize) {
        let ancestors = std::iter::successors(Some(run.place), |below| self.parent_of(snapshot, below.page));
        let mut path: Vec<_> = ancestors.take(RECENT_BRANCHES_MAX).collect();
        path.reverse();
        for depth in 1..=path.len() {
            let (place, is_own) = (&path[depth - 1], depth == path.len());
            let steps = if is_own { run.steps } else { 0 };
            let left =
                if run.direction > 0 { place.branch.child_count() - 1 - place.index } else { place.index };
            let mut lane = Lane {
                path: path[..depth].to_vec(),
                direction: run.direction,
                of_branches: of_branches || !is_own,
                ahead: VecDeque::new(),
                asked: 0,
                overflows: VecDeque::new(),
                steps,
                steps_to_edge: steps + left,
            };
            lane.ask(snapshot, page_bytes);
            if !self.lanes.iter().any(|other| other.ahead.front() == lane.ahead.front()) {
                self.lanes.truncate(LANES_MAX - 1);
                self.lanes.push_front(lane);
            }
        }
    }
}

fn cached_branch(snapshot: &dyn Snapshot, page: u32) -> Option<Branch> {
    Branch::new(page, &cached(snapshot, page)?)
}

impl Place {
    fn neighbour(&self, direction: isize) -> Option<u32> {
        self.branch.child(self.index.checked_add_signed(direction)?)
    }
}

impl Run {
    fn advance_to(&mut self, page: u32) -> bool {
        let mut directions = [1, -1].into_iter().filter(|direction| self.direction != -direction);
        let Some(direction) = directions.find(|direction| self.place.neighbour(*direction) == Some(page))
        else {
            return false;
        };
        self.place.index = self.place.index.wrapping_add_signed(direction);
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
        true
    }

    /// Moves `path` on by one page. If a branch on the way isn't cached, it is asked for instead.
    fn next_page(&mut self, snapshot: &dyn Snapshot) -> Option<u32> {
        let turn = self.path.iter().rposition(|place| place.neighbour(self.direction).is_some())?;
        let (mut page, mut below) = (self.path[turn].neighbour(self.direction)?, Vec::new());
        for _ in turn + 1..self.path.len() {
            let Some(branch) = cached_branch(snapshot, page) else {
                prefetch(snapshot, [page].into_iter());
                return None;
            };
            let index = if self.direction > 0 { 0 } else { branch.child_count() - 1 };
            let child = branch.child(index)?;
            below.push(Place { page, branch, index });
            page = child;
        }
        self.path[turn].index = self.path[turn].index.wrapping_add_signed(self.direction);
        self.path.splice(turn + 1.., below);
        Some(page)
    }

    fn plan(&mut self, snapshot: &dyn Snapshot, pages: usize) {
        while self.ahead.len() < pages
            && let Some(page) = self.next_page(snapshot)
        {
            self.ahead.push_back(page);
        }
    }

    fn ask(&mut self, snapshot: &dyn Snapshot, page_bytes: usize) {
        let window = match self.of_branches {
            true => (self.steps * BRANCHES_PER_STEP).min(BRANCHES_AHEAD_MAX),
            false => (self.steps * PAGES_PER_STEP).min(BYTES_AHEAD_MAX / page_bytes),
        };
        let window = window.min(self.steps_to_edge.checked_sub(self.steps).unwrap_or(usize::MAX));
        // Asking only when a quarter has been used up makes for few, large requests.
        if self.asked <= window * 3 / 4 {
            self.plan(snapshot, window.max(1));
            let end = window.min(self.ahead.len()).max(self.asked);
            prefetch(snapshot, self.ahead.range(self.asked..end).copied());
            self.asked = end;
        }
    }
}

impl Chain {
    fn is_next(&self, page: u32) -> bool {
        self.last > 0 && page > self.last && page - self.last <= CHAIN_GAP_MAX
    }

    fn advance_to(&mut self, page: u32) -> bool {
        let follows = self.is_next(page);
        if follows {
            self.last = page;
            self.steps += 1;
        }
        follows
    }

    fn ask(&mut self, snapshot: &dyn Snapshot, page_bytes: usize) {
        let window = (self.steps * PAGES_PER_STEP).min(BYTES_AHEAD_MAX / page_bytes) as u32;
        if self.asked_to <= self.last + window * 3 / 4 {
            prefetch(snapshot, self.asked_to.max(self.last) + 1..=self.last + window);
            self.asked_to = self.last + window;
        }
    }
}

fn prefetch(snapshot: &dyn Snapshot, pages: impl Iterator<Item = u32>) {
    let pages: Vec<_> = pages.filter_map(|page| existing(snapshot, page)).collect();
    if !pages.is_empty() {
        snapshot.prefetch(&pages);
    }
}
