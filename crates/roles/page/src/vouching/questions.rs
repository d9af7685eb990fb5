//! Asks the store for a database's present objects one by one, and keeps its verdict up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_core::Timestamp;
use tidewell_layer_format::{Error, ObjectId};
use tidewell_layer_reader::{Head, Object};
use tidewell_layer_writer::Timeline;
use tidewell_wire::page::PageError;

use super::{suspects, unread};
use crate::damage;
use crate::database::Database;
use crate::server::Server;

const QUESTIONS_AT_ONCE: usize = 256;

pub struct Questions<'a> {
    pub server: &'a Arc<Server>,
    pub database: &'a Database,
    pub timeline: &'a Timeline,
    pub head: Option<Head>,
    /// With the least length that each must have.
    pub present: BTreeMap<Object, u64>,
}

/// Asks for those of these objects on which the store's word is older than that, and for all that were lost or are suspected.
/// Fails unless the store has each one that the present state uses.
pub async fn check(
    server: &Arc<Server>,
    database: &Database,
    timeline: &Timeline,
    mut objects: BTreeSet<Object>,
    age_max: Duration,
) -> Result<(), PageError> {
    Box::pin(unread::require_none(server, database, timeline)).await?;
    let suspects = suspects::all(database);
    objects.retain(|&object| !server.store.has_word_on(object, age_max));
    objects.extend(database.verdict.lost.borrow().keys());
    if objects.is_empty() && suspects.is_empty() {
        return Ok(());
    }
    let questions = Questions::about(server, database, timeline, timeline.head()).await?;
    objects.extend(suspects.into_iter().filter_map(|suspect| questions.object(suspect.into())));
    questions.ask_all(objects, age_max).await
}

impl<'a> Questions<'a> {
    pub async fn about(
        server: &'a Arc<Server>,
        database: &'a Database,
        timeline: &'a Timeline,
        head: Option<Head>,
    ) -> Result<Self, PageError> {
        let questions = Self { server, database, timeline, head, present: BTreeMap::new() };
        match present_objects(timeline, questions.head.as_ref()).await {
            Ok(present) => Ok(Self { present, ..questions }),
            Err(error) => Err(questions.weigh(error).await),
        }
    }

    pub fn object(&self, id: ObjectId) -> Option<Object> {
        self.present.keys().copied().find(|object| object.id == id)
    }

    pub async fn ask_all(&self, objects: BTreeSet<Object>, age_max: Duration) -> Result<(), PageError> {
        let questions: Vec<_> = objects.into_iter().map(|object| self.ask(object, age_max)).collect();
        let answers: Vec<_> = stream::iter(questions).buffer_unordered(QUESTIONS_AT_ONCE).collect().await;
        answers.into_iter().collect()
    }

    pub async fn ask(&self, object: Object, age_max: Duration) -> Result<(), PageError> {
        let (verdict, is_present) = (&self.database.verdict, self.present.contains_key(&object));
        if !is_present {
            verdict.reliance().remove(object);
        } else if let Err(error) = self.confirm(object, age_max).await
            && let Err(refusal) = Box::pin(self.rescue(object, error)).await
        {
            if let PageError::Damaged(_) = refusal {
                hurry_fresh_start(self.database, self.timeline).await;
            }
            return Err(refusal);
        }
        if verdict.lost.send_if_modified(|lost| lost.remove(&object).is_some()) {
            if is_present {
                self.server.tier.set_last_copy(&object.key(), false);
            } else if object.upload.is_some() {
                hurry_fresh_start(self.database, self.timeline).await;
            }
        }
        Ok(())
    }

    /// No word counts for an object that was lost or is suspected.
    pub async fn confirm(&self, object: Object, age_max: Duration) -> Result<(), Error> {
        let (store, mut suspects) = (&self.server.store, suspects::all(self.database));
        suspects.retain(|&suspect| object.id == suspect.into());
        let is_in_doubt = !suspects.is_empty() || self.database.verdict.lost.borrow().contains_key(&object);
        store
            .confirm(object, self.present[&object], if is_in_doubt { Duration::ZERO } else { age_max })
            .await?;
        for suspect in suspects {
            if let Some(piece) =
                suspect.piece.filter(|&(offset, _)| u64::from(offset) < self.end_of_pieces(object))
            {
                Box::pin(store.confirm_piece(object, piece)).await?;
            }
        }
        Ok(())
    }

    /// A head's root comes after its pieces, and has no seal.
    fn end_of_pieces(&self, object: Object) -> u64 {
        match self.head.as_ref().filter(|head| head.root.id == object.id) {
            Some(head) => {
                let own = head.root.epoch.extents().filter(|it| it.object == object.id);
                own.map(|it| it.range().end).max().unwrap_or(0)
            }
            None => self.present[&object],
        }
    }

    pub async fn weigh(&self, error: Error) -> PageError {
        damage::weigh(self.server, self.database, damage::object_of(self.head.clone()), error).await
    }
}

/// Has a restore or a `VACUUM` stored at once, however often checkpoints have met the damage before it.
pub async fn hurry_fresh_start(database: &Database, timeline: &Timeline) {
    timeline.distrust_snapshot();
    if let Ok(Some(position)) = Box::pin(timeline.fresh_start()).await
        && database.demands().fresh_start < position
    {
        database.note_upload_failure(None);
        database.demand(|demands| {
            demands.fresh_start = position;
            demands.checkpoint_after = demands.checkpoint_after.map(|_| Timestamp(0));
        });
    }
}

/// The head, and the earlier ones that hold its snapshot and its records.
pub fn heads_of(head: &Head) -> impl Iterator<Item = Object> {
    used_of_heads(head).into_keys()
}

/// How far each is used. A database does without a head's ledger, which comes after that.
fn used_of_heads(head: &Head) -> BTreeMap<Object, u64> {
    let owner = head.shelf.database;
    let mut used = BTreeMap::from([(Object::new(owner, head.root.id), head.reference.object.length)]);
    for extent in head.root.epoch.extents() {
        let end = used.entry(Object::holding(extent, owner)).or_default();
        *end = extent.range().end.max(*end);
    }
    used
}

/// The objects that hold the present pages, with the least length that each must have.
pub async fn present_objects(
    timeline: &Timeline,
    head: Option<&Head>,
) -> Result<BTreeMap<Object, u64>, Error> {
    let mut present = match head {
        Some(head) => objects_under(timeline, head).await?,
        None => BTreeMap::new(),
    };
    for manifest in Box::pin(timeline.large_transactions()).await? {
        let (owner, upload) = (manifest.database, manifest.upload());
        // An object's blocks ascend, so its last one gives its length.
        present.extend(
            manifest.blocks.iter().map(|(.., it)| (Object { owner, id: it.object, upload }, it.range().end)),
        );
    }
    Ok(present)
}

/// Those of a head's epoch, and of the snapshot that a restore has brought back.
async fn objects_under(timeline: &Timeline, head: &Head) -> Result<BTreeMap<Object, u64>, Error> {
    let (own, reader) = (head.shelf.database, head.shelf.lazy_reader(head.root.epoch.snapshot).await?);
    let restored = timeline.restored_snapshot();
    let unread = restored.iter().filter_map(|it| it.as_ref().err()?.suspect());
    let unread = unread.map(|it| {
        (
            Object::new(own, it.into()),
            it.piece.map_or(0, |(offset, length)| u64::from(offset) + u64::from(length)),
        )
    });
    let packs =
        restored.iter().flatten().chain([&reader.snapshot]).flat_map(|snapshot| &snapshot.outline.packs);
    let packs = packs.map(|pack| (Object::new(pack.owner.unwrap_or(own), pack.id), pack.length));
    Ok(unread.chain(used_of_heads(head)).chain(packs).collect())
}
