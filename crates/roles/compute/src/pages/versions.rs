//! Which image of a page each snapshot sees. No I/O.
//!
//! ```text
//!   cached pages are as of here    acknowledged by the log    queued for the log
//!              merged          ≤         committed        ≤         tip
//!                 └──────────── `recent` holds every change ──────────┘
//! ```
//!
//! A snapshot reads a page's newest change at or below its position, or else the cached image, or else asks the
//! page server. A change is *merged*, which moves it into the cache, once it is committed and no snapshot is
//! older. So the cache never holds an uncommitted page, and dropping a term drops only `recent`.
//!
//! An old snapshot holds back a bounded number of bytes, and all of them together a quarter of a full cache. Beyond
//! that, changes merge anyway, and the snapshot reads the pages that they replaced from the page server.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::{PageNo, Position};

use super::fetching::Version;
use super::resident::{Origin, Resident};
use super::shelf::{Recipe, Shelf};
use super::trust::Trust;

const HELD_BACK_BYTES_MAX: usize = 8 << 20;
/// Pages share this many entries of `last_changed`.
const BUCKETS: usize = 256;
const CHANGE_BYTES: usize = 64;
const MANY_PAGES: usize = 8;
/// A line that has just emptied is likely to form again, the more so if its pages are dropped.
const RESERVE_LINGERS: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub position: Position,
    pub page_count: u32,
}

pub enum Found {
    Image(Bytes),
    /// Ask the page server for it at this committed position.
    At(Position),
}

struct Commit {
    position: Position,
    pages: Vec<PageNo>,
    bytes: usize,
}

/// A replica has no image for a change to a page that it didn't hold.
type Change = (Position, Option<Bytes>);

/// One page's changes. Most have just one, which takes no allocation.
struct Changes {
    /// The oldest first.
    earlier: VecDeque<Change>,
    newest: Change,
}

impl Changes {
    fn seen_by(&mut self, snapshot: Position) -> Option<&mut Change> {
        self.earlier.iter_mut().chain([&mut self.newest]).rfind(|change| change.0 <= snapshot)
    }
}

pub struct Versions {
    pub trust: Trust,
    tip: Snapshot,
    committed: Position,
    merged: Position,
    recent: FxHashMap<PageNo, Changes>,
    commits: VecDeque<Commit>,
    recent_bytes: usize,
    /// The open snapshots' positions, ascending, and how many are at each.
    snapshots: VecDeque<(Position, u32)>,
    /// No page of a bucket has a merged change above its entry. Reading there rather than at `merged` spares
    /// the wait for the page server to apply the newest commits. Empty while every entry would be `start`.
    last_changed: Vec<Position>,
    start: Position,
    resident: Resident,
    /// The writers that are waiting for the lock, and when the last one stopped.
    waiters: u32,
    waited_until: Option<Instant>,
}

impl Versions {
    pub fn new(start: Snapshot, resident: Resident) -> Self {
        Self {
            trust: Trust::new(Instant::now()),
            tip: start,
            committed: start.position,
            merged: start.position,
            recent: FxHashMap::default(),
            commits: VecDeque::new(),
            recent_bytes: 0,
            snapshots: VecDeque::new(),
            last_changed: Vec::new(),
            start: start.position,
            resident,
            waiters: 0,
            waited_until: None,
        }
    }

    pub fn tip(&self) -> Snapshot {
        self.tip
    }

    pub fn committed(&self) -> Position {
        self.committed
    }

    /// Where serving began, or the last [`Versions::jump`] landed.
    pub fn start(&self) -> Position {
        self.start
    }

    /// In memory and on disk.
    pub fn cached_bytes(&self) -> usize {
        self.resident.bytes() + self.resident.shelf().map_or(0, |shelf| shelf.lock().held_bytes())
    }

    pub fn resident(&mut self) -> &mut Resident {
        &mut self.resident
    }

    /// The memory that unmerged changes take.
    pub fn recent_bytes(&self) -> usize {
        self.recent_bytes
    }

    /// Takes a snapshot at the tip, until [`Versions::close`].
    pub fn open(&mut self) -> Snapshot {
        match self.snapshots.back_mut() {
            Some((position, count)) if *position == self.tip.position => *count += 1,
            _ => self.snapshots.push_back((self.tip.position, 1)),
        }
        self.tip
    }

    /// No snapshot is older, or will be.
    pub fn oldest(&self) -> Position {
        self.snapshots.front().map_or(self.committed, |open| open.0.min(self.committed))
    }

    pub fn close(&mut self, snapshot: Position) {
        let index =
            self.snapshots.binary_search_by_key(&snapshot, |open| open.0).expect("the snapshot is open");
        self.snapshots[index].1 -= 1;
        if self.snapshots[index].1 == 0 {
            self.snapshots.remove(index);
            self.merge();
        }
    }

    pub fn find(&mut self, page: PageNo, snapshot: Position) -> Found {
        match self.recent.get_mut(&page).and_then(|changes| changes.seen_by(snapshot)) {
            Some((_, Some(image))) => Found::Image(image.clone()),
            Some((position, None)) => Found::At(*position),
            None => match self.resident.get(page, snapshot) {
                Some(image) => Found::Image(image.clone()),
                None => Found::At(self.last_changed(page).min(snapshot)),
            },
        }
    }

    /// The page at the tip, if it is here. Doesn't count as a use of it.
    pub fn peek(&self, page: PageNo) -> Option<&Bytes> {
        match self.recent.get(&page).map(|changes| &changes.newest) {
            Some((_, image)) => image.as_ref(),
            None => self.resident.peek(page),
        }
    }

    /// A writer is about to need the page. If memory lacks it at the tip, gives the position to read it at.
    pub fn want(&mut self, page: PageNo) -> Option<Position> {
        self.resident.retain(page);
        match self.find(page, self.tip.position) {
            Found::At(at) => (1..=self.tip.page_count).contains(&page.0).then_some(at),
            Found::Image(_) => None,
        }
    }

    /// If neither memory nor the shelf has the page at the tip, the position to read it at. Doesn't count as a use of it.
    pub fn lacks(&mut self, page: PageNo) -> Option<Position> {
        let exists = (1..=self.tip.page_count).contains(&page.0);
        (exists && self.peek(page).is_none() && !self.resident.is_shelved(page)).then_some(())?;
        match self.find(page, self.tip.position) {
            Found::At(at) => Some(at),
            Found::Image(_) => None,
        }
    }

    /// How to make those of the versions that the shelf has, in their order, unless it has none.
    pub fn recall(&mut self, wanted: &[Version]) -> Option<(Arc<Mutex<Shelf>>, Vec<Recipe>)> {
        let held = self.resident.shelf()?;
        let mut shelf = held.lock();
        let merged = wanted.iter().filter(|(_, at)| *at <= self.merged);
        let recipes = Vec::from_iter(merged.filter_map(|&(page, at)| shelf.recall(page, at)));
        (!recipes.is_empty()).then(|| (held.clone(), recipes))
    }

    /// Keeps an image that a snapshot fetched at the position that [`Versions::find`] named.
    pub fn fetched(&mut self, page: PageNo, snapshot: Position, at: Position, image: &Bytes) {
        self.arrive((page, at), snapshot, image, |resident| {
            resident.admit(page, at, image.clone(), Origin::Fetched)
        });
    }

    /// The same for one from the shelf.
    pub fn recalled(&mut self, (page, at): Version, snapshot: Position, image: &Bytes, is_borrowed: bool) {
        let origin = if is_borrowed { Origin::Borrowed } else { Origin::Fetched };
        self.arrive((page, at), snapshot, image, |resident| resident.admit(page, at, image.clone(), origin));
    }

    /// The same for one that nothing needs yet.
    pub fn filled(&mut self, (page, at): Version, snapshot: Position, image: &Bytes) {
        self.arrive((page, at), snapshot, image, |resident| resident.admit_unneeded(page, at, image.clone()));
    }

    fn arrive(
        &mut self,
        (page, at): Version,
        snapshot: Position,
        image: &Bytes,
        admit: impl FnOnce(&mut Resident),
    ) {
        if self.is_outdated(page, snapshot, at) || !self.resident.has_room() {
            return;
        }
        let changes = self.recent.get_mut(&page);
        match changes.and_then(|changes| changes.seen_by(snapshot)) {
            Some((position, held @ None)) => {
                let position = *position;
                *held = Some(image.clone());
                self.commits[(position.0 - self.merged.0 - 1) as usize].bytes += image.len();
                self.account(image.len(), 0);
            }
            Some((_, Some(_))) => {}
            None => admit(&mut self.resident),
        }
    }

    /// Keeps an image that wasn't asked for, if the page hasn't changed between the position of the image and the snapshot.
    /// Gives its version if the snapshot can use it, but it is too old to keep.
    pub fn offered(
        &mut self,
        page: PageNo,
        snapshot: Snapshot,
        read_at: Position,
        image: &Bytes,
    ) -> Option<Position> {
        if (1..=snapshot.page_count).contains(&page.0)
            && let Found::At(at) = self.find(page, snapshot.position)
            && (at..=snapshot.position).contains(&read_at)
        {
            self.fetched(page, snapshot.position, at, image);
            return self.is_outdated(page, snapshot.position, at).then_some(at);
        }
        None
    }

    /// Whether the cache has gone past that version of a page.
    pub fn is_outdated(&self, page: PageNo, snapshot: Position, at: Position) -> bool {
        snapshot < self.merged && self.last_changed(page) > at
    }

    /// Adds the next transaction, which is not committed yet.
    pub fn push(&mut self, tip: Snapshot, changes: impl IntoIterator<Item = (PageNo, Option<Bytes>)>) {
        assert_eq!(tip.position, self.tip.position.next(), "positions are consecutive");
        let mut bytes = CHANGE_BYTES;
        let record = |(page, image): (PageNo, Option<Bytes>)| {
            bytes += CHANGE_BYTES + image.as_ref().map_or(0, Bytes::len);
            let newest = (tip.position, image);
            match self.recent.entry(page) {
                Entry::Occupied(slot) => {
                    let changes = slot.into_mut();
                    changes.earlier.push_back(std::mem::replace(&mut changes.newest, newest));
                }
                Entry::Vacant(slot) => _ = slot.insert(Changes { earlier: VecDeque::new(), newest }),
            }
            page
        };
        let pages = changes.into_iter().map(record).collect();
        self.commits.push_back(Commit { position: tip.position, pages, bytes });
        self.account(bytes, 0);
        self.tip = tip;
    }

    pub fn commit(&mut self, position: Position) {
        assert!(position <= self.tip.position, "the log committed a record that was never queued");
        if position > self.committed {
            self.committed = position;
            self.merge();
        }
    }

    /// Moves to a later committed state whose changes aren't known page by page.
    pub fn jump(&mut self, tip: Snapshot) {
        self.restart_at(tip);
        self.drop_pages();
    }

    /// Moves past the next transaction, which is committed, and keeps the pages that it left alone.
    pub fn step_over(&mut self, tip: Snapshot, changed: &[PageNo]) {
        assert_eq!(tip.position, self.tip.position.next(), "positions are consecutive");
        self.committed = self.tip.position;
        self.merge_all();
        changed.iter().for_each(|&page| self.resident.forget(page, tip.position));
        self.restart_at(tip);
    }

    fn restart_at(&mut self, tip: Snapshot) {
        assert!(tip.position > self.tip.position, "positions only rise");
        self.account(0, self.recent_bytes);
        (self.recent, self.commits, self.last_changed) = Default::default();
        (self.tip, self.committed, self.merged, self.start) = (tip, tip.position, tip.position, tip.position);
    }

    /// Hands the cached pages to a successor, if they can be brought to `position`.
    pub fn take_pages_at(&mut self, position: Position) -> Option<Resident> {
        self.merge_all();
        (self.merged == position).then(|| self.resident.take(self.merged))
    }

    /// Settles every committed change, whatever snapshots are open, and frees what busier times needed.
    pub fn merge_all(&mut self) {
        while self.merged < self.committed {
            self.settle_next();
        }
        self.recent.shrink_to_fit();
        self.commits.shrink_to_fit();
    }

    pub fn drop_pages(&mut self) {
        self.merge_all();
        drop(self.resident.take(self.merged));
    }

    pub fn waiters(&self) -> u32 {
        self.waiters
    }

    /// A writer begins to wait for the lock.
    pub fn begin_wait(&mut self) {
        self.waiters += 1;
        self.resident.use_reserve(true);
    }

    pub fn end_wait(&mut self, now: Instant) {
        (self.waiters, self.waited_until) = (self.waiters - 1, Some(now));
    }

    pub fn sweep(&mut self, now: Instant) {
        let lingers = self.waited_until.is_some_and(|until| now < until + RESERVE_LINGERS);
        self.resident.use_reserve(self.waiters > 0 || lingers);
        self.merge();
        while self.merged < self.committed && self.resident.budget().has_too_much_recent() {
            self.settle_next();
        }
        self.resident.sweep();
    }

    pub fn is_empty(&self) -> bool {
        self.resident.is_empty()
    }

    fn last_changed(&self, page: PageNo) -> Position {
        let in_bucket = *self.last_changed.get(page.0 as usize % BUCKETS).unwrap_or(&self.start);
        // Each of a hot writer's commits changes most buckets.
        self.resident.absent_since(page).map_or(in_bucket, |since| in_bucket.min(since.max(self.start)))
    }

    fn merge(&mut self) {
        let oldest = self.oldest();
        while self.merged < self.committed
            && (self.merged < oldest
                || self.recent_bytes > HELD_BACK_BYTES_MAX
                || self.resident.budget().is_far_exceeded())
        {
            self.settle_next();
        }
    }

    fn settle_next(&mut self) {
        let Commit { position, pages, bytes } = self.commits.pop_front().expect("a commit follows `merged`");
        self.account(0, bytes);
        self.last_changed.resize(BUCKETS, self.start);
        if pages.len() >= MANY_PAGES {
            // These lookups wait for memory all together, which those below would do one by one.
            std::hint::black_box(pages.iter().filter_map(|&page| self.resident.peek(page)).count());
        }
        for page in pages {
            let Entry::Occupied(mut changes) = self.recent.entry(page) else { unreachable!("it was pushed") };
            match changes.get_mut().earlier.pop_front().unwrap_or_else(|| changes.remove().newest).1 {
                Some(image) => self.resident.change(page, position, image),
                None => self.resident.forget(page, position),
            }
            self.last_changed[page.0 as usize % BUCKETS] = position;
        }
        self.merged = position;
    }

    fn account(&mut self, added: usize, removed: usize) {
        self.recent_bytes = self.recent_bytes + added - removed;
        self.resident.budget().change_recent(added, removed);
    }
}

impl Drop for Versions {
    fn drop(&mut self) {
        self.account(0, self.recent_bytes);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::super::budget::Budget;
    use super::*;

    const PAGES: u32 = 8;

    /// Pages that share buckets, so that `last_changed` is often too high.
    fn page(index: u32) -> PageNo {
        PageNo(1 + index / 2 + index % 2 * BUCKETS as u32)
    }

    #[test]
    fn an_old_snapshot_leaves_most_of_a_full_cache_to_other_databases() {
        let (budget, image) = (Budget::new(1 << 20), Bytes::from(vec![0; 4096]));
        let at = |position| Snapshot { position: Position(position), page_count: 1 };
        let mut busy = Versions::new(at(0), Resident::new(budget.clone()));
        let old = busy.open().position;
        for position in 1..=240 {
            busy.push(at(position), [(PageNo(1), Some(image.clone()))]);
            busy.commit(Position(position));
        }
        assert!(budget.used_bytes() > 900 << 10, "while there is room, it holds back what it likes");
        busy.sweep(Instant::now());
        assert!((200 << 10..300 << 10).contains(&budget.used_bytes()), "{}", budget.used_bytes());
        assert!(matches!(busy.find(PageNo(1), old), Found::At(position) if position == old));
    }

    #[test]
    fn a_page_that_was_dropped_is_read_from_before_the_commits_that_followed() {
        let (budget, image) = (Budget::new(1 << 20), Bytes::from("image"));
        let at = |position| Snapshot { position: Position(position), page_count: 1000 };
        let mut versions = Versions::new(at(0), Resident::new(budget));
        for position in 1..=9 {
            versions.push(at(position), [(page(u32::from(position > 1)), Some(image.clone()))]);
            versions.commit(Position(position));
            if position == 1 {
                versions.sweep(Instant::now());
            }
        }
        assert!(matches!(versions.find(page(0), Position(9)), Found::At(Position(1))));
    }

    /// Plays random steps against a full copy of every state. Fetches complete late and in any order.
    #[test]
    fn every_snapshot_sees_its_own_position() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let budget = Budget::new(if seed % 2 == 0 { 900 } else { 1 << 20 });
            let at = |position: usize| Snapshot { position: Position(position as u64), page_count: 0 };
            let mut versions = Versions::new(at(0), Resident::new(budget.clone()));
            let mut states = vec![vec![Bytes::from("first"); PAGES as usize]];
            let (mut open, mut fetches) = (Vec::new(), Vec::new());
            for step in 0..600 {
                let index = random.random_range(0..PAGES);
                match random.random_range(0..20) {
                    0..2 => open.push(versions.open().position),
                    2..4 if !open.is_empty() => {
                        let snapshot = open.swap_remove(random.random_range(0..open.len()));
                        versions.close(snapshot);
                    }
                    4..8 => {
                        let mut state = states.last().unwrap().clone();
                        let image = Bytes::from(step.to_string());
                        state[index as usize] = image.clone();
                        let tip = at(states.len());
                        states.push(state);
                        match random.random_range(0..20) {
                            0 => versions.jump(tip),
                            19 => {
                                versions.step_over(tip, &[page(index)]);
                                fetches.push((index, tip.position, tip.position));
                            }
                            1..5 => {
                                versions.push(tip, [(page(index), None)]);
                                versions.commit(tip.position);
                            }
                            _ => versions.push(tip, [(page(index), Some(image))]),
                        }
                    }
                    8..10 => versions.commit(Position(random.random_range(0..states.len() as u64))),
                    10 => versions.sweep(Instant::now()),
                    11..14 if !fetches.is_empty() => {
                        let (index, snapshot, named): (u32, _, Position) =
                            fetches.swap_remove(random.random_range(0..fetches.len()));
                        let image = &states[named.0 as usize][index as usize];
                        versions.fetched(page(index), snapshot, named, image);
                        // Another page comes unasked, as of any committed position.
                        let (other, read_at) = (step % PAGES, u64::from(step) % (versions.committed().0 + 1));
                        let image = &states[read_at as usize][other as usize];
                        let snapshot = Snapshot { position: snapshot, page_count: u32::MAX };
                        versions.offered(page(other), snapshot, Position(read_at), image);
                    }
                    _ if !open.is_empty() => {
                        let snapshot = open[random.random_range(0..open.len())];
                        let state = |at: Position| &states[at.0 as usize][index as usize];
                        match versions.find(page(index), snapshot) {
                            Found::Image(image) => assert_eq!(image, state(snapshot), "seed {seed}"),
                            Found::At(named) => {
                                assert!(named <= versions.committed(), "seed {seed}");
                                for at in (named.0..=snapshot.0).map(Position) {
                                    assert_eq!(state(at), state(snapshot), "seed {seed}");
                                }
                                fetches.push((index, snapshot, named));
                            }
                        }
                    }
                    _ => {}
                }
            }
            let committed = versions.committed();
            let mut kept = versions.take_pages_at(committed).unwrap();
            for index in 0..PAGES {
                let expected = &states[committed.0 as usize][index as usize];
                assert!(
                    kept.get(page(index), committed).is_none_or(|image| image == expected),
                    "seed {seed}"
                );
            }
            drop((versions, kept));
            assert_eq!(budget.used_bytes(), 0);
        }
    }
}
