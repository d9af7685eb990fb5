//! What a wake has read, and the hot set that follows from that and the one before.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::{Generation, Habit, HeadRef, HotSet, PageNo, Position, Reads};
use tidewell_layer_format::{
    Block, BlockId, Clipping, Extent, GroupKey, Heat, HotPage, HotPart, ObjectId, Playbook, Result, Sheet,
};
use tidewell_layer_reader::{CacheKey, Cached, Forest, Reader, blocking, fetch_many};

use crate::waits::{FIRST_STATEMENTS, Waits};

/// A wake is a session once this many statements have needed pages that the head lacks.
const SESSION_STATEMENTS: usize = 5;
/// The statements of a first page count in full, and later ones, whose user has something to look at, for less.
const LATER_WEIGHT: f32 = 0.25;
const WRITE_WEIGHT: f32 = 0.1;
/// A write of more pages is taken for a bulk job, which will land on others next time.
const WRITE_PAGES_MAX: usize = 32;
/// So are the writes of one lesson, once they have fetched so many. Each stale copy costs a check of its group.
const WRITTEN_PAGES_MAX: usize = 2 * WRITE_PAGES_MAX;
/// What a page gains from a statement of full weight. An eighth of a score goes with each session.
const SCORE: f32 = 2048.0;
const SCORE_MIN: u16 = 16;
/// The most that the copies of pages take. A database that is stored in less is read whole, and needs none.
const PAGES_BYTES_MAX: usize = 8 << 20;
/// The most that is fetched to bring copies up to date.
const REFRESH_BYTES_MAX: u64 = 24 << 20;

#[derive(Default)]
pub struct Lesson {
    /// Of the statements that needed pages which the head lacks.
    waits: Waits,
    /// How many of those only read.
    reads: usize,
    /// How many of its pages were fetched for writes.
    written_pages: usize,
    groups: BTreeSet<GroupKey>,
    pages: Vec<HotPage>,
    /// How many of them came from the hot set, and how many from groups.
    known: usize,
    unknown: usize,
    bytes: usize,
    /// The wake speculated, and has ended without becoming a session.
    pub was_in_vain: bool,
    /// It replaces the hot set's.
    pub playbook: Option<Playbook>,
}

impl Lesson {
    /// Takes in a statement that has just ended, while its blocks are still cached.
    pub fn note(&mut self, reader: &Reader, Reads { pages, writes, is_later }: &Reads, may_copy: bool) {
        let weight = match (writes, self.waits.statements()) {
            (true, _) => WRITE_WEIGHT,
            (false, ..FIRST_STATEMENTS) => 1.0,
            (false, _) => LATER_WEIGHT,
        };
        let is_bulk = *writes && (pages.len() > WRITE_PAGES_MAX || self.written_pages >= WRITTEN_PAGES_MAX);
        let (mut groups, mut is_beyond_head) = (Vec::new(), false);
        for &page in pages {
            let is_in_snapshot = page.0 <= reader.snapshot.outline.page_count;
            let needs_group = is_in_snapshot && !reader.snapshot.carries(page);
            let recalled = needs_group.then(|| reader.recall(page)).flatten();
            if let Some(recalled) = &recalled {
                groups.extend(self.groups.insert(recalled.group).then_some(recalled.group));
                *if recalled.was_hot { &mut self.known } else { &mut self.unknown } += 1;
            }
            if !is_bulk {
                self.written_pages += usize::from(*writes && needs_group);
                let clipping = recalled.and_then(|it| it.clipping).filter(|_| may_copy);
                let page = HotPage { page, score: (weight * SCORE) as u16, clipping };
                self.bytes += page.stored_bytes();
                self.pages.push(page);
            }
            is_beyond_head |= needs_group;
        }
        if is_beyond_head {
            self.waits.note(groups, *writes, *is_later);
            self.reads += usize::from(!writes);
        }
    }

    pub fn is_session(&self) -> bool {
        self.waits.statements() >= SESSION_STATEMENTS
    }

    /// A wake that mostly writes may be a loader's, which says little of the next wake.
    pub fn habit_after(&self, before: Habit) -> Habit {
        match self.is_session() {
            true if self.reads >= SESSION_STATEMENTS => Habit::Sessions,
            true => before.max(Habit::Unknown),
            false if self.was_in_vain => before.faded(),
            false => before,
        }
    }

    /// Whether the hot set lacked enough of it to be worth making again.
    pub fn is_news(&self) -> bool {
        16 * self.unknown > self.known
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    fn warm(&self, heat: &mut Heat, forest: &Forest) {
        self.waits.add_to(heat, &forest.places(&self.groups));
    }
}

/// A hot set's successor, and the object that it needs uploaded.
pub(crate) type Relearned = (Option<HotSet>, Option<(ObjectId, Bytes)>);

/// The hot set for the snapshot at `position`. Whatever of the old one can't be read is done without.
pub(crate) async fn relearn(
    reader: &Reader,
    (position, generation): (Position, Generation),
    old: Option<&HotSet>,
    lesson: Option<Arc<Lesson>>,
) -> Result<Relearned> {
    let (before, session) = (old.cloned().unwrap_or_default(), lesson.clone().filter(|it| it.is_session()));
    let habit = lesson.as_ref().map_or(before.habit, |lesson| lesson.habit_after(before.habit));
    let lesson = lesson.filter(|lesson| !lesson.was_in_vain);
    let outline = &reader.snapshot.outline;
    if outline.page_count as usize * outline.page_size.bytes() <= HeadRef::SMALL_BYTES_MAX {
        return Ok((None, None));
    }
    if lesson.is_none() && old.is_some_and(|old| old.position == position) {
        return Ok((Some(HotSet { habit, ..before }), None));
    }

    reader.load_parts().await?;
    let parts = match before.pages {
        Some(object) => reader.store.hot_parts(reader.database, object).await,
        None => Vec::new(),
    };
    let heat = parts.first().map(|part| part.heat.clone()).unwrap_or_default();
    let playbook =
        lesson.as_ref().and_then(|it| it.playbook.clone()).or_else(|| parts.first()?.playbook.clone());
    let is_read_whole = habit.is_eager()
        && outline.packs.iter().map(|pack| pack.length).sum::<u64>()
            <= reader.store.warm_bytes().min(PAGES_BYTES_MAX as u64);
    let mut pages = if is_read_whole { Vec::new() } else { merged(&parts, lesson.as_deref()) };
    refresh(reader, &mut pages).await;

    let upper = if session.is_some() { reader.upper_pages_at_hand().await } else { BTreeMap::new() };
    let reader = reader.clone();
    blocking(move || {
        let (forest, mut hot_set) =
            (Forest::of(&reader.snapshot, &upper), HotSet { habit, position, ..HotSet::default() });
        keep_best(&mut pages);
        let has_copies = pages.iter().any(|hot| hot.clipping.is_some());
        let is_worth_storing = has_copies || habit.is_eager() && !pages.is_empty();
        let mut whole = HotPart::new(heat, pages, playbook);
        if let Some(session) = session {
            session.warm(&mut whole.heat, &forest);
        }
        forest.plan(&whole.heat, reader.store.warm_bytes(), |_| true).write_into(&mut hot_set);
        let id = ObjectId::new(generation);
        let (object, bytes) = is_worth_storing.then(|| whole.into_object(id)).unzip();
        Ok((Some(HotSet { pages: object, ..hot_set }), bytes.map(|bytes| (id, bytes))))
    })
    .await
}

/// The best first. Those of one score stay in the order in which they were read, so one user's lie in few parts.
fn merged(parts: &[Arc<HotPart>], lesson: Option<&Lesson>) -> Vec<HotPage> {
    let mut pages = lesson.map(|lesson| lesson.pages.clone()).unwrap_or_default();
    // A primary and its replicas each report a page.
    let mut places = HashMap::new();
    pages.retain(|hot| {
        let next = places.len();
        *places.entry(hot.page).or_insert(next) == next
    });
    for old in parts.iter().flat_map(|part| &part.pages) {
        let score = if lesson.is_some() { old.score - old.score / 8 } else { old.score };
        match places.get(&old.page).map(|&at| &mut pages[at]) {
            Some(new) => {
                new.score = new.score.saturating_add(score);
                new.clipping = new.clipping.take().or_else(|| old.clipping.clone());
            }
            None => pages.extend((score >= SCORE_MIN).then(|| HotPage { score, ..old.clone() })),
        }
    }
    pages.sort_by_key(|hot| Reverse(hot.score));
    keep_best(&mut pages);
    pages
}

fn keep_best(pages: &mut Vec<HotPage>) {
    let mut room = PAGES_BYTES_MAX - (PAGES_BYTES_MAX >> 5);
    let fits = |hot: &&HotPage| room.checked_sub(hot.stored_bytes()).map(|left| room = left).is_some();
    pages.truncate(pages.iter().take_while(fits).count());
}

/// Leaves each page with a copy that is current, or with none.
///
/// Most stale copies are of pages whose group has only gained blocks that don't mention them. Those are small.
async fn refresh(reader: &Reader, pages: &mut [HotPage]) {
    let mut fetcher = Fetcher { reader, room: REFRESH_BYTES_MAX };
    let above = |clipping: &Clipping| {
        let stack: Vec<_> = reader.extents(GroupKey(clipping.group)).collect();
        let source = stack.iter().position(|&extent| BlockId::from(extent) == clipping.source)?;
        Some(stack[source + 1..].to_vec())
    };
    let snapshot = &reader.snapshot;
    let needs_copy = |page: PageNo| page.0 <= snapshot.outline.page_count && !snapshot.carries(page);
    let mut stale = Vec::new();
    for hot in pages {
        hot.clipping.take_if(|_| !needs_copy(hot.page));
        if needs_copy(hot.page) && hot.clipping.as_ref().is_none_or(|clipping| !reader.is_current(clipping)) {
            stale.push((hot.clipping.as_ref().and_then(above), hot));
        }
    }

    let blocks =
        fetcher.get(stale.iter().flat_map(|(above, _)| above).flatten().copied(), Block::decode).await;
    stale.retain_mut(|(above, hot)| {
        let is_silent =
            |extent: &Extent| blocks.get(extent).is_some_and(|block| block.get(hot.page).is_none());
        let kept = hot.clipping.take().zip(above.take().filter(|above| above.iter().all(is_silent)));
        hot.clipping = kept.map(|(clipping, above)| clipping.under(above.last().copied()));
        hot.clipping.is_none()
    });

    let sheet_of = |page| snapshot.sheet_extent(Sheet::number(page));
    let sheets = fetcher.get(stale.iter().filter_map(|(_, hot)| sheet_of(hot.page)), Sheet::decode).await;
    let home = |page| match sheet_of(page) {
        Some(extent) => Some(sheets.get(&extent)?.home(page, reader.size())),
        None => Some(GroupKey::bucket_of(page, reader.size())),
    };
    let groups: Vec<_> = stale.iter().filter_map(|(_, hot)| home(hot.page)).collect();
    let missing =
        groups.into_iter().flat_map(|group| reader.extents(group)).filter(|it| !blocks.contains_key(it));
    let more = fetcher.get(missing, Block::decode).await;
    for (_, hot) in stale {
        let block = |extent| blocks.get(&extent).or(more.get(&extent)).cloned();
        hot.clipping = home(hot.page).and_then(|group| reader.clip(hot.page, group, block));
    }
}

/// Reads pieces past the cache, up to a total.
struct Fetcher<'a> {
    reader: &'a Reader,
    room: u64,
}

impl Fetcher<'_> {
    /// Gives those that are cached or fit, the first first, unless the store fails.
    fn get<T: Cached, I: Iterator<Item = Extent>>(
        &mut self,
        extents: I,
        decode: fn(Bytes) -> Result<T, tidewell_core::FormatError>,
    ) -> impl Future<Output = BTreeMap<Extent, Arc<T>>> + use<T, I> {
        let Reader { store, database, .. } = self.reader.clone();
        let (mut found, mut missing) = (BTreeMap::new(), BTreeSet::new());
        for extent in extents {
            if let Some(piece) = store.cache().get(extent.cache_key(database)) {
                found.insert(extent, piece);
            } else if u64::from(extent.length) <= self.room && missing.insert(extent) {
                self.room -= u64::from(extent.length);
            }
        }
        async move {
            let fetched =
                fetch_many(&store, missing.into_iter().collect(), |it| it.key(database), decode).await;
            found.extend(fetched.into_iter().flatten().map(|(extent, piece)| (extent, Arc::new(piece))));
            found
        }
    }
}
