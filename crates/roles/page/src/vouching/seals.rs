//! Reads the blocks under a database's commits from the store itself, while this server's caches can still stand in for them.
//!
//! A cache hides a block that the store has garbled, and no listing shows that. So a commit can build on such a block. There
//! is one rule: every block on the way to a changed page is read after that change, whatever is cached, new or lately read.
//! That happens before a quiet spell, a sleep, a branch or a copy. A head that drops a copy of a page waits for that page's
//! group alone, and the blocks of the wake set's upper pages are read only then. What fails its seal becomes a suspect, and
//! the [rescue](super::rescue) saves what any cache has of it.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidewell_core::{PageNo, Position, Suspect};
use tidewell_layer_format::{Clipping, Error, Extent, GroupKey, ObjectId, Result};
use tidewell_layer_reader::{Changed, Head, Object, Reader, Shelf, changed_pages};
use tidewell_layer_writer::Timeline;
use tidewell_wire::page::{CheckCommits, PageError};
use tidewell_wire::row::Row;
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use super::questions::check;
use super::{PATIENCE, suspects};
use crate::database::Database;
use crate::failure::page_error;
use crate::server::Server;
use crate::verdict::{Covered, WORD_TIME};

const HEAD_PAUSE: Duration = Duration::from_millis(2);

/// The check of the commits in a head, which is the recorded one or is about to replace it.
pub struct Seals<'a> {
    pub server: &'a Arc<Server>,
    pub database: &'a Database,
    pub timeline: &'a Timeline,
    pub head: &'a Head,
}

/// It outlasts the call, so a caller that asks again finds the work done.
pub async fn check_commits(
    server: Arc<Server>,
    CheckCommits { database, position }: CheckCommits,
) -> Result<Vec<Suspect>, PageError> {
    let Some(database) = server.attached(database) else { return Ok(Vec::new()) };
    let detached = database.detached.clone();
    let work = async move {
        // The row can tell of a head before the answer to its swap has come, or before a new load has it.
        let (timeline, head) = loop {
            let timeline = database.applied(position).await?;
            match timeline.head().filter(|head| head.reference.position >= position) {
                Some(head) => break (timeline, head),
                None => tokio::time::sleep(HEAD_PAUSE).await,
            }
        };
        if let Some(_turn) = turn_to_cover(&database, position).await {
            // The newest head, so that one check does for all who have queued meanwhile.
            let head = &timeline.head().unwrap_or(head);
            let seals = Seals { server: &server, database: &database, timeline: &timeline, head };
            seals.cover_in_turn().await.map_err(page_error)?;
        }
        Ok(suspects::all(&database).into_iter().collect())
    };
    let checked = tokio::spawn(detached.run_until_cancelled_owned(Box::pin(work))).await;
    checked.ok().flatten().unwrap_or(Err(PageError::NotHere))
}

/// Waits for other checks, and gives nothing if one of them came after this position.
async fn turn_to_cover(database: &Database, position: Position) -> Option<MutexGuard<'_, ()>> {
    let is_wanted = || database.verdict.covered.lock().position < position;
    if !is_wanted() {
        return None;
    }
    Some(database.verdict.covering.lock().await).filter(|_| is_wanted())
}

async fn reader_of(head: &Head) -> Result<Reader> {
    Shelf { store: head.shelf.store.background(), ..head.shelf }.reader(head.root.epoch.snapshot).await
}

impl Seals<'_> {
    fn covered(&self) -> Covered {
        self.database.verdict.covered.lock().clone()
    }

    /// Checks the way to every page that has changed since the last check, unless that came after this position.
    pub async fn cover(&self, position: Position) -> Result<()> {
        match turn_to_cover(self.database, position).await {
            Some(_turn) => self.cover_in_turn().await,
            None => Ok(()),
        }
    }

    async fn cover_in_turn(&self) -> Result<()> {
        let covered = self.covered();
        let read = async {
            let reader = reader_of(self.head).await?;
            let lacking = reader.lacks_crown_pages().then(|| self.head.reference.hot_pages()).flatten();
            let copies = reader.hot_copies(lacking).await;
            let mut way = reader.way_to(self.changed(&reader, &covered).await?, &copies).await?;
            way.extend(reader.snapshot.sheet_extents().into_values().filter(|&it| covered.is_after(it)));
            self.read(way).await?;
            Ok(reader.snapshot.own_packs().map(|pack| pack.id).collect())
        };
        let packs = match read.await {
            // Nothing more can be found without what is damaged.
            Err::<_, Error>(error) if error.is_damage() => {
                self.database.verdict.reliance().hear_of(&error);
                covered.packs
            }
            packs => packs?,
        };
        self.rescue().await?;
        let (position, generation) = (self.head.reference.position, self.head.root.id.generation);
        *self.database.verdict.covered.lock() = Covered { position, generation, packs };
        Ok(())
    }

    /// What the commits since the last check have changed, in its records or through checkpoints.
    async fn changed(&self, reader: &Reader, covered: &Covered) -> Result<Changed> {
        let (start, end) = (self.head.root.epoch.start.position, self.head.reference.position);
        let pages = changed_pages(|at| self.timeline.view(at..=at), covered.position.max(start), end).await?;
        let (snapshot, rows) = (&reader.snapshot, reader.snapshot.table.rows());
        let groups = rows.filter(|&row| covered.is_after(snapshot.layer(row).extent)).map(|row| row.group);
        Ok(Changed { pages: pages.into_iter().flatten().collect(), groups: groups.collect() })
    }

    /// Checks the changed groups of the pages of which this head drops a copy from the wake set or the hot set, or makes one stale.
    pub async fn cover_dropped_copies(&self) -> Result<()> {
        let Some(old) = self.timeline.head() else { return Ok(()) };
        let is_folded = self.head.root.epoch.snapshot != old.root.epoch.snapshot;
        let is_relearned = old.reference.hot_pages() != self.head.reference.hot_pages();
        if !is_folded && !is_relearned {
            return Ok(());
        }
        let work = async {
            let (before, after) = tokio::try_join!(reader_of(&old), reader_of(self.head))?;
            let covered = self.covered();
            if covered.position < self.head.reference.position {
                let hot = before.hot_copies(old.reference.hot_pages()).await;
                let is_dropped =
                    |copy: &Clipping| is_relearned || before.is_current(copy) && !after.is_current(copy);
                let hot = hot.iter().filter(|(_, copy)| is_dropped(copy)).map(|(page, _)| *page);
                let carried = before.snapshot.carried_pages().filter(|&page| !after.snapshot.carries(page));
                let dropped = after.homes(Vec::from_iter(hot.chain(carried))).await?;
                if !dropped.is_empty() {
                    let Changed { pages, mut groups } = self.changed(&after, &covered).await?;
                    groups.extend(after.homes(pages).await?.into_values());
                    let groups = dropped.into_values().filter(|group| groups.contains(group));
                    let blocks = groups.flat_map(|group| after.extents(group)).collect();
                    self.read(blocks).await?;
                    self.rescue().await?;
                }
            }
            Ok(())
        };
        self.note_damage(work.await)
    }

    /// Checks the upper and wide pages that this head drops from the wake set. Any earlier commit may lie below them.
    pub async fn cover_dropped_crown(&self) -> Result<()> {
        let is_folded = |old: &Head| self.head.root.epoch.snapshot != old.root.epoch.snapshot;
        let Some(old) = self.timeline.head().filter(is_folded) else { return Ok(()) };
        let work = async {
            let (before, after) = tokio::try_join!(reader_of(&old), reader_of(self.head))?;
            let crown = &after.snapshot.outline.crown;
            let is_dropped = |page: &PageNo| before.snapshot.carries(*page) && !after.snapshot.carries(*page);
            let dropped = crown.upper.iter().chain(&crown.wide).copied().filter(is_dropped);
            let buckets = dropped.map(|page| GroupKey::bucket_of(page, after.size()));
            let blocks = BTreeSet::from_iter(buckets.flat_map(|bucket| after.extents(bucket)));
            if !blocks.is_empty() {
                self.read(blocks).await?;
                self.rescue().await?;
            }
            Ok(())
        };
        self.note_damage(work.await)
    }

    /// Gives back any other failure.
    fn note_damage(&self, outcome: Result<()>) -> Result<()> {
        match outcome {
            Err(error) if error.is_damage() => self.database.verdict.reliance().hear_of(&error),
            outcome => outcome?,
        }
        Ok(())
    }

    /// A checkpoint may have merged the block that a saved copy lies on. The recorded head still gives that page.
    pub async fn renew_saved_copies(&self) -> Result<()> {
        let lost = Vec::from_iter(self.database.verdict.lost.borrow().keys().copied());
        for object in lost {
            match Box::pin(self.renew(object)).await {
                Err(error) if error.is_damage() => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    async fn renew(&self, object: Object) -> Result<()> {
        let reader = reader_of(self.head).await?;
        if reader.snapshot.outline.packs.iter().all(|pack| pack.id != object.id) {
            return Ok(());
        }
        let (saved, at) = (reader.saved_copies(object).await?, self.head.root.epoch.start.position);
        let mut homes = reader.homes(Vec::from_iter(saved.iter().map(|(page, _)| *page))).await?;
        for (page, copy) in &saved {
            if homes.get(page).is_some_and(|&group| reader.can_use(group, copy)) {
                homes.remove(page);
            }
        }
        let (view, mut copies) = (self.timeline.view(at..=at).await?, Vec::new());
        for (page, group) in homes {
            match view.image(page).await {
                Err(error) if error.is_damage() => {}
                image => copies.extend(reader.copy_of(group, image?).map(|copy| (page, copy))),
            }
        }
        reader.save_copies(object, copies).await
    }

    /// A pack that only this head has was uploaded just now, and no commit has built on it.
    async fn read(&self, mut pieces: BTreeSet<Extent>) -> Result<()> {
        let recorded = match self.timeline.head() {
            Some(head) => head.shelf.lazy_reader(head.root.epoch.snapshot).await?.snapshot,
            None => return Ok(()),
        };
        let packs = BTreeSet::from_iter(recorded.outline.packs.iter().map(|pack| pack.id));
        pieces.retain(|piece| packs.contains(&piece.object));
        self.server.metrics.checked_bytes.inc_by(pieces.iter().map(|piece| u64::from(piece.length)).sum());
        let mut failures = pin!(self.head.shelf.store.check_seals(self.database.id, Vec::from_iter(pieces)));
        let mut damaged = BTreeSet::new();
        while let Some(failure) = failures.next().await {
            if !failure.is_damage() {
                return Err(failure);
            }
            // The row has room for few suspects, and one has its whole object rescued.
            if failure.suspect().is_some_and(|suspect| damaged.insert(ObjectId::from(suspect))) {
                self.database.verdict.reliance().hear_of(&failure);
            }
        }
        Ok(())
    }

    async fn rescue(&self) -> Result<()> {
        let Self { server, database, timeline, .. } = *self;
        if database.verdict.reliance().suspects.borrow().is_empty() {
            return Ok(());
        }
        match Box::pin(check(server, database, timeline, BTreeSet::new(), WORD_TIME)).await {
            // The next server can read what has been saved, so only the row can tell it of the damage.
            Err(PageError::Damaged(_)) => {
                let is_noted =
                    |row: &Row| row.extras.lost_object.is_some() && !row.extras.suspects.is_empty();
                timeout(PATIENCE, database.row.subscribe().wait_for(|row| is_noted(row))).await.ok();
                Ok(())
            }
            outcome => outcome.map_err(|failure| Error::Unavailable(failure.to_string())),
        }
    }
}
