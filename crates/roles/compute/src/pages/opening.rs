//! Sorts a cold writer's misses into batches of neighbouring groups, whose blocks lie side by side in the store.
//!
//! Such a miss *opens* its group: the page server reads all of it, and keeps it for the [fill](super::fill). While enough are
//! on their way, the others wait in a *line*, which they leave in the order of their trees.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::PageNo;
use tidewell_engine::Leaf;
use tidewell_layer_reader::GroupRoom;
use tidewell_sqlite_file::Interior;
use tokio::time::sleep;

use super::Pages;
use super::fetching::{Fetching, Version};
use super::fill::interior;
use super::gather::{MANY_LEAVES, lists};
use super::versions::Versions;

/// In pages' bytes, of which a group stores about half. It keeps a store of 1 GB/s busy.
pub const OPENING_BYTES_MAX: u64 = 1 << 30;
/// For one call.
const BATCH_BYTES: u32 = 24 << 20;
/// A backlog's requests come together, and the first one's groups alone would lie far apart. So a new line of many pages
/// waits while it grows.
const PAUSE: Duration = Duration::from_millis(10);
const PAUSES_MAX: u32 = 10;
const LINE_MAX: usize = 1 << 15;

/// A page's parent, which child of that it is, and the page.
type Place = (PageNo, usize, PageNo);

#[derive(Default)]
pub struct Line {
    /// Each with about the size of its group.
    waiting: BTreeMap<Place, usize>,
    /// The last to leave. Those after it go next, so that none waits for more than one round.
    last: Option<Place>,
    room: Option<Arc<GroupRoom>>,
    /// How many have joined since it was last empty. The first starts its task.
    requests: usize,
}

impl Line {
    /// The parent's group is open, so its children needn't wait. Gives whether any did.
    pub fn let_go(&mut self, parent: PageNo) -> bool {
        self.waiting.extract_if(children_of(parent), |_, _| true).count() > 0
    }

    fn next(&self) -> Option<(Place, usize)> {
        let later = self.last.and_then(|last| self.waiting.range(last..).next());
        later.or(self.waiting.first_key_value()).map(|(&place, &bytes)| (place, bytes))
    }

    /// If half of a parent's absent children wait, a backlog would soon want the rest, and each take requests and a round of
    /// its own. A lone request has named all that it wants.
    fn add_siblings(&mut self, parent: PageNo, bytes: usize, absent: Vec<Place>) {
        if self.requests > 1 && 2 * self.waiting.range(children_of(parent)).count() >= absent.len() {
            self.waiting.extend(absent.into_iter().map(|place| (place, bytes)));
        }
    }

    fn pop(&mut self, absent_children: impl FnOnce(PageNo) -> Vec<Place>) -> Option<(Leaf, usize)> {
        let ((parent, ..), bytes) = self.next()?;
        if self.last.is_none_or(|(last_parent, ..)| last_parent != parent) {
            self.add_siblings(parent, bytes, absent_children(parent));
        }
        let (place @ (parent, _, page), bytes) = self.next()?;
        self.waiting.remove(&place);
        self.last = Some(place);
        Some((Leaf { page, parent: Some(parent) }, bytes))
    }
}

fn children_of(parent: PageNo) -> Range<Place> {
    (parent, 0, PageNo(0))..(parent, usize::MAX, PageNo(0))
}

/// Those that are neither here nor on their way.
fn absent_children(fetching: &Fetching, versions: &mut Versions, parent: PageNo) -> Vec<Place> {
    let above = interior(versions, parent);
    let children = above.iter().flat_map(Interior::children).map(PageNo).enumerate();
    let mut is_absent = |page| versions.lacks(page).is_some_and(|at| !fetching.contains_key(&(page, at)));
    children.filter(|&(_, page)| is_absent(page)).map(|(index, page)| (parent, index, page)).collect()
}

impl Pages {
    /// Returns once the groups of the missing leaves have been asked for, if a fill is to follow. Gives whether it waited.
    pub(super) async fn open_groups(self: &Arc<Self>, missing: &[Version], leaves: &[Leaf]) -> bool {
        let mut places = self.join_line(missing, leaves);
        let has_joined = !places.is_empty();
        loop {
            let moved = pin!(self.line_has_moved.notified());
            {
                let waiting = &self.fill.lock().line.waiting;
                places.retain(|place| waiting.contains_key(place));
            }
            if places.is_empty() {
                return has_joined;
            }
            moved.await;
        }
    }

    fn join_line(self: &Arc<Self>, missing: &[Version], leaves: &[Leaf]) -> Vec<Place> {
        if !self.keeps_missing() {
            return Vec::new();
        }
        let (fetching, fill, mut versions) = (self.fetching.lock(), &mut *self.fill.lock(), self.versions());
        if !self.has_room_to_fill(&mut versions) || fill.line.waiting.len() >= LINE_MAX {
            return Vec::new();
        }
        let unasked = Vec::from_iter(missing.iter().filter(|it| !fetching.contains_key(it)).copied());
        let place = |&Leaf { page, parent }: &Leaf| {
            let parent = parent.filter(|&parent| lists(&unasked, page) && !fill.has_in_hand(parent))?;
            let above = interior(&versions, parent)?;
            // If the page is no leaf, it has about as many children as its parent.
            Some(((parent, above.index_of(page.0)?, page), above.child_count() * self.page_size.bytes()))
        };
        let places = Vec::from_iter(leaves.iter().filter_map(place));
        let line = &mut fill.line;
        line.waiting.extend(places.iter().copied());
        line.requests += usize::from(!places.is_empty());
        if !places.is_empty() && line.requests == 1 {
            let room = line.room.get_or_insert_with(|| self.paging.opening_room.clone().into());
            self.claim.context.spawn(self.clone().serve_line(room.clone()));
        }
        places.into_iter().map(|(place, _)| place).collect()
    }

    async fn serve_line(self: Arc<Self>, room: Arc<GroupRoom>) {
        let mut count = MANY_LEAVES;
        for _ in 0..PAUSES_MAX {
            let earlier = std::mem::replace(&mut count, self.fill.lock().line.waiting.len());
            if count <= earlier {
                break;
            }
            sleep(PAUSE).await;
        }
        loop {
            let mut taken = room.take(|| [BATCH_BYTES].into_iter()).await.expect("a batch takes room");
            self.go_on_missing();
            // Those who leave the line find their pages listed.
            let mut fetching = self.fetching.lock();
            let mut bytes = 0;
            let (tip, wanted, is_over) = {
                let (line, mut versions) = (&mut self.fill.lock().line, self.versions());
                if self.claim.has_ended() || !self.has_room_to_fill(&mut versions) {
                    line.waiting.clear();
                }
                let mut wanted = Vec::new();
                while bytes < BATCH_BYTES as usize
                    && let Some((leaf, its_bytes)) =
                        line.pop(|parent| absent_children(&fetching, &mut versions, parent))
                {
                    if let Some(at) = versions.lacks(leaf.page) {
                        wanted.push((leaf, at));
                        bytes += its_bytes;
                    }
                }
                if line.waiting.is_empty() {
                    line.requests = 0;
                }
                (versions.tip(), wanted, line.requests == 0)
            };
            self.ask_for_leaves(&mut fetching, tip, wanted, taken.split(bytes));
            drop(fetching);
            self.line_has_moved.notify_waiters();
            if is_over {
                return;
            }
        }
    }
}
