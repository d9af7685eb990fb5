//! A database's pages at a position, the *base*, and after each of a run of commits.
//!
//! A page is fetched once, at the base, and then brought forward through the commits' differences as it is asked for.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_core::{Content, PageChange, PageNo, PastCommit, Position};

use crate::children::Children;
use crate::history::{Error, History};

/// For a reader that is given no other limit.
const HELD_BYTES_MAX: usize = 12 << 20;
const FETCH_BYTES_MAX: usize = 4 << 20;
/// A reader lets other tasks run after so long, even if it has all its pages.
const SLICE: Duration = Duration::from_micros(500);
/// A larger schema needs room of its own.
const USUAL_SCHEMA_BYTES_MAX: usize = 1 << 20;

pub struct Pages<'h, H> {
    pub history: &'h H,
    known: &'h mut Known,
    pub fetched_bytes: usize,
    /// How many it has used up, and when the present one began.
    pub slices: usize,
    slice_began: Instant,
    /// What the largest schemas and records so far have taken, beyond the usual.
    schema_bytes: usize,
    record_bytes: usize,
}

/// What a reader has fetched and made. A reader that goes on from its place, in the same history, can start with that.
pub struct Known {
    base: Position,
    /// The run that follows the base.
    commits: Arc<[PastCommit]>,
    /// At the base, and after each commit.
    page_counts: Vec<u32>,
    /// The oldest first. Each page's first is the base's.
    versions: FxHashMap<u32, Vec<Version>>,
    children: Children,
    /// The one commit may have changed any page.
    may_all_differ: bool,
    held_bytes: usize,
    /// Past this, images are dropped.
    held_bytes_max: usize,
}

impl Default for Known {
    fn default() -> Self {
        let (commits, page_counts, versions, children) = Default::default();
        Self {
            base: Position(0),
            commits,
            page_counts,
            versions,
            children,
            may_all_differ: false,
            held_bytes: 0,
            held_bytes_max: HELD_BYTES_MAX,
        }
    }
}

impl Known {
    pub fn set_room(&mut self, bytes: usize) {
        self.held_bytes_max = bytes;
    }

    pub(crate) fn covers(&self, at: Position) -> bool {
        (self.base.0..self.base.0 + self.page_counts.len() as u64).contains(&at.0)
    }

    pub(crate) fn start_at(&mut self, base: Position, page_count: u32) {
        *self = Self {
            base,
            page_counts: vec![page_count],
            held_bytes_max: self.held_bytes_max,
            ..Self::default()
        };
    }
}

struct Version {
    since: Position,
    /// Without one, it is fetched.
    change: Option<PageChange>,
    image: Option<Bytes>,
}

impl Version {
    fn fetched_at(since: Position) -> Self {
        Self { since, change: None, image: None }
    }
}

/// Pages to fetch, by the positions to fetch them at. The fetch needs no reader, so it can go on beside one.
#[derive(Default)]
pub struct Lacking(BTreeMap<Position, Vec<PageNo>>);

type Fetched = Vec<(PageNo, Position, Bytes)>;

impl Lacking {
    pub async fn fetch<H: History>(self, history: &H) -> Result<Fetched, H::Error> {
        let mut fetched = Vec::new();
        for (at, pages) in self.0 {
            let images = history.read(at, pages.clone()).await?;
            fetched.extend(pages.into_iter().zip(images).map(|(page, image)| (page, at, image)));
        }
        Ok(fetched)
    }
}

fn index_at(versions: &[Version], at: Position) -> usize {
    versions.partition_point(|version| version.since <= at) - 1
}

impl<'h, H: History> Pages<'h, H> {
    pub fn new(history: &'h H, known: &'h mut Known) -> Self {
        Self {
            history,
            known,
            fetched_bytes: 0,
            slices: 0,
            slice_began: Instant::now(),
            schema_bytes: 0,
            record_bytes: 0,
        }
    }

    pub async fn share_thread(&mut self) {
        if self.slice_began.elapsed() >= SLICE {
            tokio::task::yield_now().await;
            (self.slices, self.slice_began) = (self.slices + 1, Instant::now());
        }
    }

    /// A reader holds a schema as it was before a commit, and as it is after.
    pub fn make_room_for_schema(&mut self, bytes: usize) -> Result<(), H::Error> {
        if bytes <= USUAL_SCHEMA_BYTES_MAX.max(self.schema_bytes / 2) {
            return Ok(());
        }
        self.schema_bytes = 2 * bytes.next_multiple_of(USUAL_SCHEMA_BYTES_MAX);
        self.make_room_for_change(0)
    }

    /// It holds two of those likewise.
    pub fn make_room_for_record(&mut self, bytes: usize) -> Result<(), H::Error> {
        self.record_bytes = self.record_bytes.max(2 * bytes);
        self.make_room_for_change(0)
    }

    pub fn make_room_for_change(&self, bytes: usize) -> Result<(), H::Error> {
        self.history.make_room(self.schema_bytes + self.record_bytes + bytes)
    }

    /// The run of commits, and how many of them lead to this position.
    pub fn run_at(&self, at: Position) -> (Arc<[PastCommit]>, usize) {
        (self.known.commits.clone(), (at.0 - self.known.base.0) as usize)
    }

    /// Makes the last position the base, and adds the commits that follow it.
    pub fn go_on(&mut self, commits: Arc<[PastCommit]>) {
        self.known.commits = commits.clone();
        let base = Position(self.known.base.0 + self.known.page_counts.len() as u64 - 1);
        (self.known.base, self.known.may_all_differ) = (base, false);
        self.known.page_counts.drain(..self.known.page_counts.len() - 1);
        self.known.versions.retain(|_, versions| {
            let image = versions.pop().and_then(|last| last.image);
            versions.clear();
            versions.shrink_to(4);
            versions.push(Version { image, ..Version::fetched_at(base) });
            versions[0].image.is_some()
        });
        self.known.held_bytes = self.known.versions.len() * self.history.page_size().bytes();
        for (since, commit) in (base.0 + 1..).map(Position).zip(&*commits) {
            self.known.page_counts.push(commit.page_count);
            match (&commit.changes, &commit.touched) {
                (Some(changes), _) => changes.iter().for_each(|change| {
                    self.versions_of(change.page.0).push(Version {
                        since,
                        change: Some(change.clone()),
                        image: None,
                    });
                }),
                (None, Some(touched)) => {
                    touched
                        .0
                        .iter()
                        .for_each(|&(_, page)| self.versions_of(page).push(Version::fetched_at(since)));
                }
                (None, None) => {
                    self.known
                        .versions
                        .values_mut()
                        .for_each(|versions| versions.push(Version::fetched_at(since)));
                    self.known.may_all_differ = true;
                }
            }
        }
    }

    fn versions_of(&mut self, page: u32) -> &mut Vec<Version> {
        let last = Position(self.known.base.0 + u64::from(self.known.may_all_differ));
        let unknown = || (self.known.base.0..=last.0).map(Position).map(Version::fetched_at).collect();
        self.known.versions.entry(page).or_insert_with(unknown)
    }

    pub fn children(&mut self) -> &mut Children {
        &mut self.known.children
    }

    pub fn page_count(&self, at: Position) -> u32 {
        self.known.page_counts[(at.0 - self.known.base.0) as usize]
    }

    fn exists(&self, page: u32, at: Position) -> bool {
        (1..=self.page_count(at)).contains(&page)
    }

    fn held(&self, page: u32, at: Position) -> Option<&Bytes> {
        let versions = self.known.versions.get(&page)?;
        versions[index_at(versions, at)].image.as_ref()
    }

    /// The version that must be fetched before the page can be made, leaving aside what it copies from other pages.
    fn lacking(&mut self, page: u32, at: Position) -> Option<Position> {
        self.exists(page, at).then_some(())?;
        let versions = self.versions_of(page);
        let is_difference = |it: &&Version| {
            it.image.is_none() && matches!(it.change, Some(PageChange { content: Content::Diff(_), .. }))
        };
        let first = versions[..=index_at(versions, at)].iter().rfind(|it| !is_difference(it))?;
        let since = (first.image.is_none() && first.change.is_none()).then_some(first.since)?;
        self.exists(page, since).then_some(since)
    }

    pub fn lacks(&mut self, page: u32, at: Position) -> bool {
        self.lacking(page, at).is_some()
    }

    /// What the first of these pages need. It passes over any that doesn't exist.
    pub fn lacking_of(&mut self, pages: Vec<(u32, Position)>) -> Lacking {
        self.stay_small();
        let (count_max, mut all) = (FETCH_BYTES_MAX / self.history.page_size().bytes(), Lacking::default());
        let lacking =
            pages.into_iter().filter_map(|(page, at)| Some((self.lacking(page, at)?, PageNo(page))));
        lacking.take(count_max).for_each(|(at, page)| all.0.entry(at).or_default().push(page));
        all
    }

    /// Fetches that together.
    pub async fn prefetch(&mut self, pages: Vec<(u32, Position)>) -> Result<(), H::Error> {
        let fetched = self.lacking_of(pages).fetch(self.history).await?;
        self.keep(fetched);
        Ok(())
    }

    pub fn keep(&mut self, fetched: Fetched) {
        if !fetched.is_empty() {
            self.slice_began = Instant::now();
        }
        for (page, at, image) in fetched {
            self.fetched_bytes += image.len();
            self.hold(page.0, at, image);
        }
    }

    /// A comparison needs a page's last two versions, so the one before those goes.
    fn hold(&mut self, page: u32, at: Position, image: Bytes) {
        let (bytes, versions) = (image.len(), self.versions_of(page));
        let index = index_at(versions, at);
        versions[index].image = Some(image);
        if index.checked_sub(2).and_then(|earlier| versions[earlier].image.take()).is_none() {
            self.known.held_bytes += bytes;
        }
    }

    /// Drops the images that a commit has replaced, once it has been read. Their blocks are then used again while they are warm.
    pub fn pass(&mut self, commit: &PastCommit, at: Position) {
        for change in commit.changes.iter().flatten() {
            let versions = self.versions_of(change.page.0);
            let index = index_at(versions, at);
            if let [.., Version { image: old, .. }, Version { image: Some(_), .. }] = &mut versions[..=index]
                && let Some(old) = old.take()
            {
                self.known.held_bytes = self.known.held_bytes.saturating_sub(old.len());
            }
        }
    }

    /// Drops all but each page's newest image, and those too unless that has made room.
    fn stay_small(&mut self) {
        let Known { versions, held_bytes, held_bytes_max, .. } = self.known;
        if held_bytes <= held_bytes_max {
            return;
        }
        let pages = versions.values().filter(|it| it.iter().any(|version| version.image.is_some())).count();
        let newest_bytes = pages * self.history.page_size().bytes();
        let kept = usize::from(newest_bytes <= *held_bytes_max / 4 * 3);
        for versions in versions.values_mut() {
            versions
                .iter_mut()
                .rev()
                .filter(|it| it.image.is_some())
                .skip(kept)
                .for_each(|it| it.image = None);
        }
        *held_bytes = kept * newest_bytes;
    }

    pub async fn get(&mut self, page: u32, at: Position) -> Result<Bytes, H::Error> {
        self.share_thread().await;
        if let Some(image) = self.held(page, at).filter(|_| self.exists(page, at)) {
            return Ok(image.clone());
        }
        self.stay_small();
        let mut needed = vec![(page, at)];
        while let Some(&(page, at)) = needed.last() {
            if !self.exists(page, at) {
                return Err(Error::Damaged(format!("it has no page {page} at position {at}")).into());
            }
            self.versions_of(page);
            let versions = &self.known.versions[&page];
            let Version { since, change, image } = &versions[index_at(versions, at)];
            match change {
                _ if image.is_some() => drop(needed.pop()),
                None => {
                    let fetched = Lacking([(*since, vec![PageNo(page)])].into()).fetch(self.history).await?;
                    self.keep(fetched);
                }
                Some(change) => match self.apply(change, since.previous())? {
                    Ok(image) => self.hold(page, at, image),
                    Err(source) => needed.push((source, since.previous())),
                },
            }
        }
        Ok(self.held(page, at).expect("it has just been made").clone())
    }

    /// The new image, or else a page that it needs first.
    fn apply(&self, change: &PageChange, before: Position) -> Result<Result<Bytes, u32>, Error> {
        let last_asked = Cell::new(0);
        let old = |PageNo(source)| {
            last_asked.set(source);
            self.held(source, before).map(|image| &image[..])
        };
        let image = change.apply(self.history.page_size().bytes(), old);
        Ok(image.map_err(|cause| Error::Damaged(cause.to_string()))?.ok_or(last_asked.get()))
    }
}
