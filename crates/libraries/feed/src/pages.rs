//! A database's pages at a position, the *base*, and after each of a run of commits.
//!
//! A page is fetched once, at the base, and then brought forward through the commits' differences as it is asked for.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_core::{Content, PageChange, PageNo, PastCommit, Position};

use crate::history::{Error, History};

/// Past this, all images are dropped.
const HELD_BYTES_MAX: usize = 12 << 20;
const FETCH_BYTES_MAX: usize = 4 << 20;

pub struct Pages<'h, H> {
    pub history: &'h H,
    base: Position,
    /// At the base, and after each commit.
    page_counts: Vec<u32>,
    /// The oldest first. Each page's first is the base's.
    versions: FxHashMap<u32, Vec<Version>>,
    /// The one commit may have changed any page.
    may_all_differ: bool,
    held_bytes: usize,
    pub fetched_bytes: usize,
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

fn index_at(versions: &[Version], at: Position) -> usize {
    versions.partition_point(|version| version.since <= at) - 1
}

impl<'h, H: History> Pages<'h, H> {
    pub fn new(history: &'h H, base: Position, page_count: u32) -> Self {
        let (page_counts, versions) = (vec![page_count], FxHashMap::default());
        Self { history, base, page_counts, versions, may_all_differ: false, held_bytes: 0, fetched_bytes: 0 }
    }

    /// Makes the last position the base, and adds the commits that follow it.
    pub fn go_on(&mut self, commits: &[PastCommit]) {
        let base = Position(self.base.0 + self.page_counts.len() as u64 - 1);
        (self.base, self.may_all_differ) = (base, false);
        self.page_counts.drain(..self.page_counts.len() - 1);
        self.versions.retain(|_, versions| {
            let image = versions.pop().and_then(|last| last.image);
            *versions = vec![Version { image, ..Version::fetched_at(base) }];
            versions[0].image.is_some()
        });
        self.held_bytes = self.versions.len() * self.history.page_size().bytes();
        for (since, commit) in (base.0 + 1..).map(Position).zip(commits) {
            self.page_counts.push(commit.page_count);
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
                    self.versions.values_mut().for_each(|versions| versions.push(Version::fetched_at(since)));
                    self.may_all_differ = true;
                }
            }
        }
    }

    fn versions_of(&mut self, page: u32) -> &mut Vec<Version> {
        let last = Position(self.base.0 + u64::from(self.may_all_differ));
        let unknown = || (self.base.0..=last.0).map(Position).map(Version::fetched_at).collect();
        self.versions.entry(page).or_insert_with(unknown)
    }

    pub fn page_count(&self, at: Position) -> u32 {
        self.page_counts[(at.0 - self.base.0) as usize]
    }

    fn exists(&self, page: u32, at: Position) -> bool {
        (1..=self.page_count(at)).contains(&page)
    }

    fn held(&self, page: u32, at: Position) -> Option<&Bytes> {
        let versions = self.versions.get(&page)?;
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

    /// Fetches what the first of these pages need, together. It passes over any that doesn't exist.
    pub async fn prefetch(&mut self, pages: Vec<(u32, Position)>) -> Result<(), H::Error> {
        self.stay_small();
        let lacking =
            pages.into_iter().filter_map(|(page, at)| Some((self.lacking(page, at)?, PageNo(page))));
        let lacking = Vec::from_iter(lacking);
        let mut by_position = BTreeMap::<_, Vec<_>>::new();
        for (at, page) in lacking.into_iter().take(FETCH_BYTES_MAX / self.history.page_size().bytes()) {
            by_position.entry(at).or_default().push(page);
        }
        for (at, pages) in by_position {
            self.fetch(at, pages).await?;
        }
        Ok(())
    }

    async fn fetch(&mut self, at: Position, pages: Vec<PageNo>) -> Result<(), H::Error> {
        let images = self.history.read(at, pages.clone()).await?;
        for (page, image) in pages.into_iter().zip(images) {
            self.fetched_bytes += image.len();
            self.hold(page.0, at, image);
        }
        Ok(())
    }

    /// A comparison needs a page's last two versions, so the one before those goes.
    fn hold(&mut self, page: u32, at: Position, image: Bytes) {
        let (bytes, versions) = (image.len(), self.versions_of(page));
        let index = index_at(versions, at);
        versions[index].image = Some(image);
        if index.checked_sub(2).and_then(|earlier| versions[earlier].image.take()).is_none() {
            self.held_bytes += bytes;
        }
    }

    fn stay_small(&mut self) {
        if self.held_bytes > HELD_BYTES_MAX {
            self.versions.values_mut().flatten().for_each(|version| version.image = None);
            self.held_bytes = 0;
        }
    }

    pub async fn get(&mut self, page: u32, at: Position) -> Result<Bytes, H::Error> {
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
            let versions = &self.versions[&page];
            let Version { since, change, image } = &versions[index_at(versions, at)];
            match change {
                _ if image.is_some() => drop(needed.pop()),
                None => self.fetch(*since, vec![PageNo(page)]).await?,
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
