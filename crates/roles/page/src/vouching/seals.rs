//! Reads the blocks under a database's commits from the store itself, while this server's caches can still stand in for them.
//!
//! A cache hides a block that the store has garbled, and no listing shows that. So a commit can build on such a block. There
//! is one rule: every block on the way to a changed page is read after that change, whatever is cached, new or lately read.
//! That happens before a quiet spell, a sleep, a branch or a copy. A head that drops a copy of a page waits for that page's
//! group alone, and the blocks of the wake set's upper pages are read only then. What fails its seal becomes a suspect, and
//! the [rescue](super::rescue) saves what any cache has of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tidewell_core::{Position, Suspect};
use tidewell_layer_format::{Error, Extent, ObjectId, Result};
use tidewell_layer_reader::{Head, Object, Reader, Shelf};
use tidewell_layer_writer::{Forecast, Timeline};
use tidewell_wire::page::{CheckCommits, PageError};
use tidewell_wire::row::Row;
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use super::dropped::dropped_crown;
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
    /// What [`Self::read_for`] has read since its last commit.
    pub read_ahead: BTreeSet<Extent>,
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
            let seals = Seals {
                server: &server,
                database: &database,
                timeline: &timeline,
                head,
                read_ahead: BTreeSet::new(),
            };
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

pub(super) async fn reader_of(head: &Head) -> Result<Reader> {
    Shelf { store: head.shelf.store.background(), ..head.shelf }.reader(head.root.epoch.snapshot).await
}

impl Seals<'_> {
    pub fn covered(&self) -> Covered {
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
        let (covered, start) = (self.covered(), self.head.root.epoch.start.position);
        let read = async {
            let reader = reader_of(self.head).await?;
            let way = self.way(&reader, start..=self.head.reference.position).await?;
            let sound = self.read(way).await?;
            Ok(Some((reader.snapshot.own_packs().map(|pack| pack.id).collect(), sound)))
        };
        // Nothing more can be found without what is damaged.
        let (packs, pieces) = match self.note_damage(read.await)? {
            Some((packs, Some(sound))) if start == covered.start => (packs, &sound | &covered.pieces),
            Some((packs, sound)) => (packs, sound.unwrap_or_default()),
            None => (covered.packs, BTreeSet::new()),
        };
        self.rescue().await?;
        let (position, generation) = (self.head.reference.position, self.head.root.id.generation);
        *self.database.verdict.covered.lock() =
            Covered { position, generation, packs, start, pieces: pieces.into() };
        Ok(())
    }

    /// Reads what the check of this head's successor will need, and gives those pieces. That check is left to deal with damage.
    pub async fn read_for(&self, Forecast { snapshot, start, end }: Forecast) -> Result<BTreeSet<Extent>> {
        let read = async {
            let before = reader_of(self.head).await?;
            let after = Reader { snapshot: snapshot.into_inner(), ..before.clone() };
            let (turn, mut pieces) =
                (turn_to_cover(self.database, end).await, dropped_crown(&before, &after));
            if turn.is_some() {
                pieces.extend(self.way(&after, start..=end).await?);
            }
            self.read_recorded(&mut pieces).await?.next().await.map_or(Ok(pieces), Err)
        };
        read.await.or_else(|error| if error.is_damage() { Ok(BTreeSet::new()) } else { Err(error) })
    }

    /// Gives back any other failure.
    pub(super) fn note_damage<T: Default>(&self, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if error.is_damage() => self.database.verdict.reliance().hear_of(&error),
            outcome => return outcome,
        }
        Ok(T::default())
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

    /// A pack that only a later head has was uploaded just now, and no commit has built on it. So this leaves such pieces out,
    /// and gives the failures of the rest.
    async fn read_recorded(&self, pieces: &mut BTreeSet<Extent>) -> Result<BoxStream<'static, Error>> {
        let mut packs = BTreeSet::new();
        if let Some(head) = self.timeline.head() {
            let recorded = head.shelf.lazy_reader(head.root.epoch.snapshot).await?.snapshot;
            packs.extend(recorded.outline.packs.iter().map(|pack| pack.id));
        }
        pieces.retain(|piece| packs.contains(&piece.object));
        let unread = Vec::from_iter(pieces.difference(&self.read_ahead).copied());
        self.server.metrics.checked_bytes.inc_by(unread.iter().map(|piece| u64::from(piece.length)).sum());
        Ok(self.head.shelf.store.check_seals(self.database.id, unread).boxed())
    }

    /// Gives the pieces that the store has shown, unless one is damaged.
    pub(super) async fn read(&self, mut pieces: BTreeSet<Extent>) -> Result<Option<BTreeSet<Extent>>> {
        let (mut failures, mut is_sound) = (self.read_recorded(&mut pieces).await?, true);
        let mut damaged = BTreeSet::new();
        while let Some(failure) = failures.next().await {
            if !failure.is_damage() {
                return Err(failure);
            }
            is_sound = false;
            // The row has room for few suspects, and one has its whole object rescued.
            if failure.suspect().is_some_and(|suspect| damaged.insert(ObjectId::from(suspect))) {
                self.database.verdict.reliance().hear_of(&failure);
            }
        }
        Ok(is_sound.then_some(pieces))
    }

    pub(super) async fn rescue(&self) -> Result<()> {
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
