//! The ways in which a database starts with pages: an import, a copy and a branch.
//!
//! Each gives a head for the new row. If that row is never made, a page server clears up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{
    DatabaseId, Format, Generation, HeadRef, HotSet, Loans, ObjectRef, PageNo, Position, Record, Signposts,
    Suspect, Timestamp,
};
use tidewell_layer_format::{
    Block, Chunk, Entry, Epoch, Error, Extent, Ledger, ObjectId, Outline, Point, Pointer, Result, Retention,
    in_object, signposts,
};
use tidewell_layer_reader::{Head, Object, Reader, Shelf, Snapshot, Span, Store, View};

use crate::checkpoint::{Changes, Checkpoint};
use crate::draft::{Draft, is_whole_object};
use crate::large::BLOCK_BYTES;
use crate::merge::BLOCKS_AT_REST;
use crate::multipart::PART_BYTES;
use crate::survey::Source;
use crate::{Spool, Trees};

/// Objects written before there is a row carry the generation that the row starts with.
const GENERATION: Generation = Generation(0);
const COPIES_IN_FLIGHT: usize = 32;
const QUESTIONS_AT_ONCE: usize = 256;
/// A template's branches share the store's word on a pack for this long.
const WORD_LASTS: Duration = Duration::from_secs(1);

async fn finish(draft: Draft) -> Result<HeadRef> {
    let keep_all = Retention { now: Timestamp::now(), history_ms: 0, grace_ms: 0, hold: None, pins: None };
    Ok(draft.finish(&keep_all).await?.reference)
}

/// A spool of every page, stored as a database at position 0, which still lacks its head.
pub struct Import(Trees);

impl Import {
    /// `roots` are the root pages of all its trees.
    pub async fn begin(
        store: &Store,
        database: DatabaseId,
        spool: Arc<Spool>,
        roots: Vec<PageNo>,
    ) -> Result<Self> {
        let base =
            Shelf { store: store.clone(), database, page_size: spool.page_size() }.reader(None).await?;
        let checkpoint = Checkpoint {
            base: base.clone(),
            page_count: spool.page_count(),
            shape: spool.shape(),
            changes: Changes::Spool(spool.clone()),
            generation: GENERATION,
            blocks_max: BLOCKS_AT_REST,
            pack_bytes: PART_BYTES,
            roots: Some(roots),
            interiors: Arc::default(),
        };
        let reader = Reader { snapshot: checkpoint.run().await?.into_inner(), ..base };
        Ok(Self(Trees { reader, source: Source::Import(spool) }))
    }

    /// What a survey needs.
    pub fn trees(&self) -> (Trees, Generation) {
        (self.0.clone(), GENERATION)
    }

    pub async fn finish(self, signposts: Option<Signposts>) -> Result<HeadRef> {
        let (snapshot, Reader { store, database, .. }) = (self.0.reader.load_parts().await?, self.0.reader);
        let Outline { page_size, page_count, images, .. } = snapshot.outline;
        let start = Point { position: Position(0), timestamp: Timestamp::now(), page_count };
        let shelf = Shelf { store: store.clone(), database, page_size };
        let mut draft = Draft::first(shelf, GENERATION, start, start.position);
        draft.restate(snapshot);
        draft.signpost(signposts, images);
        let head = async {
            draft.learn(None).await?;
            finish(draft).await
        };
        let head = head.await;
        store.evict(database);
        head
    }
}

/// Makes `target` an independent copy at a position, which must be pinned meanwhile.
pub async fn copy_to(head: &Head, position: Position, target: DatabaseId) -> Result<HeadRef> {
    let Shelf { store, database, .. } = &head.shelf;
    let epoch = &head.epoch_at(position).await?;
    if let Some(view) = view_beyond_epoch(head, epoch, position).await? {
        return Box::pin(copy_view(view, target)).await;
    }
    let snapshot = head.shelf.reader(epoch.snapshot).await?.snapshot;
    let (signposts, hot_set) = aids_at(head, position, &snapshot.outline);
    // No pin holds an ancestor's signposts, so a branch's copy goes without until it is next written.
    let signposts = signposts.filter(|signposts| signposts.owner.is_none());
    let (signposts, hot_set) =
        tokio::join!(copy_signposts(head, signposts, target), copy_hot_set(head, hot_set, target));
    let signposts = signposts?;
    // Where it can, the store copies the head too.
    let new_head = position != head.reference.position
        || signposts != head.root.signposts
        || epoch.has_pointers()
        || snapshot.outline.packs.iter().any(|pack| pack.owner.is_some());
    // No pin holds a superseded head, so those go first, well within their grace time.
    let heads: BTreeSet<_> = epoch.extents().map(|extent| extent.object).chain([head.root.id]).collect();
    let heads = heads.into_iter().filter(|_| !new_head).map(|id| (id, None));
    let copies = copy_objects(store, *database, heads.chain(packs_of(&snapshot.outline)).collect(), target);
    let confirmed = confirm_packs(store, *database, &snapshot.outline, WORD_LASTS);
    let copies =
        async { tokio::try_join!(copies, confirmed, confirm_history(head, epoch, &snapshot.outline)) };
    if new_head {
        let fork = fork(head, epoch, position, target, (signposts, hot_set), |_| None);
        return Ok(tokio::try_join!(fork, copies)?.0.0);
    }
    copies.await?;
    let mut ledger = Ledger::inherited(epoch, &snapshot, signposts);
    ledger.own(head.root.id, head.object_bytes());
    ledger.own_hot_set(hot_set.as_ref());
    Ok(HeadRef {
        object: ObjectRef { key: head.root.id.key(target), ..head.reference.object },
        floor: position,
        stored_bytes: ledger.needed_bytes(),
        due: (!head.is_settled()).then_some(HeadRef::DUE_AT_ONCE),
        hot_set: hot_set.map(Box::new),
        ..head.reference
    })
}

fn packs_of(outline: &Outline) -> Vec<(ObjectId, Option<DatabaseId>)> {
    outline.packs.iter().map(|pack| (pack.id, pack.owner)).collect()
}

/// Each comes with its owner, unless that is `source`.
async fn copy_objects(
    store: &Store,
    source: DatabaseId,
    objects: Vec<(ObjectId, Option<DatabaseId>)>,
    target: DatabaseId,
) -> Result<()> {
    let copy = |(id, owner): (ObjectId, Option<DatabaseId>)| async move {
        store.copy(&id.key(owner.unwrap_or(source)), &id.key(target)).await
    };
    stream::iter(objects).map(copy).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
}

/// The database at a position, if it rests on a restore or an upload that damage has kept from its checkpoint.
async fn view_beyond_epoch(head: &Head, epoch: &Epoch, position: Position) -> Result<Option<View>> {
    if !epoch.through(position).has_pointers() {
        return Ok(None);
    }
    let view = Box::pin(head.view(position)).await?;
    let is_beyond = |span: &Span| match span {
        Span::Records(_) => false,
        Span::Large(_, manifest) => manifest.upload().is_some(),
        Span::Restore(..) | Span::Unread(..) => true,
    };
    Ok(view.spans.iter().any(is_beyond).then_some(view))
}

/// Makes `target` a copy of the snapshot that a view rests on, with all that differs as one large transaction in its log.
async fn copy_view(view: View, target: DatabaseId) -> Result<HeadRef> {
    let ((reader, pages), end) = (view.differences().await?, view.point);
    let (snapshot, Reader { store, database, .. }) = (reader.load_parts().await?, reader);
    copy_objects(&store, database, packs_of(&snapshot.outline), target).await?;
    let Outline { page_size, page_count, .. } = snapshot.outline;
    let shelf = Shelf { store, database: target, page_size };
    let start = Point { position: end.position.previous(), page_count, ..end };
    let mut draft = Draft::first(shelf, GENERATION, start, end.position);
    draft.restate(Snapshot::made(snapshot.reowned(|_| None)));
    let (pages, mut ranges) = (Vec::from_iter(pages), Vec::new());
    for pages in pages.chunks(BLOCK_BYTES / page_size.bytes()) {
        let images = view.read_all(pages.to_vec()).await?.into_iter().map(Entry::image);
        draft.push_chunk(end, Block::encode(&pages.iter().copied().zip(images).collect::<BTreeMap<_, _>>()));
        draft.upload_chunks().await?;
        ranges.push((pages[0], pages[pages.len() - 1]));
    }
    if ranges.is_empty() {
        // A pointer has two entries or more.
        draft.push_chunk(end, Vec::new());
    }
    draft.push_chunk(end, Pointer::Blocks(ranges).encode());
    finish(draft).await
}

/// The aids that a database inherits at a position, whose snapshot has this outline. Later ones would do for reads, but
/// they hold bytes of later rows, which would then outlast their source's erasure.
fn aids_at(head: &Head, position: Position, outline: &Outline) -> (Option<Signposts>, Option<HotSet>) {
    let was_surveyed = position == head.reference.position || head.root.images_surveyed <= outline.images;
    let hot_set = head.reference.hot_set.as_deref().filter(|hot_set| hot_set.position <= position);
    (head.root.signposts.filter(|_| was_surveyed), hot_set.cloned())
}

/// No pin holds signposts, and a copy can do without them.
async fn copy_signposts(
    head: &Head,
    signposts: Option<Signposts>,
    target: DatabaseId,
) -> Result<Option<Signposts>> {
    let (Shelf { store, database, .. }, Some(id)) = (&head.shelf, signposts.as_ref().map(signposts::object))
    else {
        return Ok(None);
    };
    match store.copy(&id.key(*database), &id.key(target)).await {
        Err(Error::Missing(_)) => Ok(None),
        copied => copied.map(|()| signposts),
    }
}

/// No pin holds a hot set's pages, and a copy can do without them.
async fn copy_hot_set(head: &Head, hot_set: Option<HotSet>, target: DatabaseId) -> Option<HotSet> {
    let (Shelf { store, database, .. }, mut hot_set) = (&head.shelf, hot_set?);
    if let Some(object) = hot_set.pages {
        let (id, owner) = (ObjectId::from(object), object.owner.unwrap_or(*database));
        hot_set.pages = store.copy(&id.key(owner), &id.key(target)).await.ok().map(|()| object);
    }
    Some(hot_set.reowned(|_| None))
}

/// Makes `child` a branch that uses this database's packs in place, and says which.
///
/// `position` must be pinned for the child's life, and this head must have been read no earlier than the pin
/// was made. The branch's head stays in the cache. It fails unless the store has each of those packs.
pub async fn branch(head: &Head, position: Position, child: DatabaseId) -> Result<(HeadRef, Loans)> {
    let (Shelf { store, database: parent, .. }, epoch) = (&head.shelf, &head.epoch_at(position).await?);
    if let Some(view) = view_beyond_epoch(head, epoch, position).await? {
        // The child's pin doesn't hold the packs of a restore's target, and an upload can't be lent.
        return Ok((Box::pin(copy_view(view, child)).await?, Loans::new()));
    }
    let snapshot = head.shelf.lazy_reader(epoch.snapshot).await?.snapshot;
    let aids = aids_at(head, position, &snapshot.outline);
    let (made, confirmed, unmarked) = tokio::join!(
        fork(head, epoch, position, child, aids, |owner| owner.or(Some(*parent))),
        confirm_packs(store, *parent, &snapshot.outline, WORD_LASTS),
        confirm_history(head, epoch, &snapshot.outline)
    );
    confirmed.and(unmarked).and(made)
}

/// Fails if a position needs an object in which one of these pieces still fails its seal.
pub async fn confirm_pieces(head: &Head, position: Position, suspects: &[Suspect]) -> Result<()> {
    let Shelf { store, database, .. } = &head.shelf;
    let epoch = head.epoch_at(position).await?.through(position);
    let reader = match view_beyond_epoch(head, &epoch, position).await? {
        Some(view) => view.differences().await?.0,
        None => head.shelf.lazy_reader(epoch.snapshot).await?,
    };
    let packs = reader.snapshot.outline.packs.iter().map(|it| (it.id, (it.owner, it.length)));
    let chunks = epoch.log.iter().map(|&(_, chunk)| chunk).filter(|&chunk| is_whole_object(chunk));
    let objects = BTreeMap::from_iter(packs.chain(chunks.map(|it| (it.object, (it.owner, it.range().end)))));
    for &suspect in suspects {
        if let Some((&(owner, length), piece)) = objects.get(&suspect.into()).zip(suspect.piece)
            && u64::from(piece.0) < length
        {
            store.confirm_piece(Object::new(owner.unwrap_or(*database), suspect.into()), piece).await?;
        }
    }
    Ok(())
}

/// Fails for known damage in those of an epoch's packs that only history has. The row names that of the others.
async fn confirm_history(head: &Head, epoch: &Epoch, outline: &Outline) -> Result<()> {
    let Shelf { store, database, .. } = &head.shelf;
    if epoch.snapshot == head.root.epoch.snapshot {
        return Ok(());
    }
    let present = match head.shelf.lazy_reader(head.root.epoch.snapshot).await {
        Err(error) if error.is_damage() => BTreeSet::new(),
        reader => reader?.snapshot.outline.packs.iter().map(|pack| pack.id).collect(),
    };
    let past = outline.packs.iter().filter(|pack| !present.contains(&pack.id));
    let past = Vec::from_iter(past.map(|pack| Object::new(pack.owner.unwrap_or(*database), pack.id)));
    let questions = stream::iter(past).map(|pack| store.confirm_marked(pack));
    questions.buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await
}

/// Fails unless the store has each pack of a snapshot of this database.
async fn confirm_packs(
    store: &Store,
    database: DatabaseId,
    outline: &Outline,
    age_max: Duration,
) -> Result<()> {
    let packs: Vec<_> = outline
        .packs
        .iter()
        .map(|it| (Object::new(it.owner.unwrap_or(database), it.id), it.length))
        .collect();
    let questions = stream::iter(packs).map(|(pack, length)| store.confirm(pack, length, age_max));
    questions.buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await
}

async fn fork(
    head: &Head,
    epoch: &Epoch,
    position: Position,
    child: DatabaseId,
    (signposts, hot_set): (Option<Signposts>, Option<HotSet>),
    owner: impl Fn(Option<DatabaseId>) -> Option<DatabaseId>,
) -> Result<(HeadRef, Loans)> {
    let epoch = epoch.through(position);
    let reached =
        epoch.log.iter().map(|&(end, _)| end).rfind(|end| end.position <= position).unwrap_or(epoch.start);
    // The store copies the chunks that are whole objects, and only the rest pass through memory.
    let is_copied = |&(end, extent): &(Point, Extent)| end.position <= position && is_whole_object(extent);
    let (copied, log): (Vec<_>, _) = epoch.log.iter().copied().partition(is_copied);
    let (Shelf { store, database, .. }, read) = (&head.shelf, Epoch { log, ..epoch.clone() });
    let _memory = store.reserve_work(3 * (read.log_bytes() + head.reference.object.length)).await;
    let copy = |(_, extent): (Point, Extent)| async move {
        store.copy(&extent.key(*database), &extent.key(child)).await
    };
    let copies = stream::iter(copied).map(copy).buffer_unordered(COPIES_IN_FLIGHT).try_collect::<()>();
    let (snapshot, chunks, ()) =
        tokio::try_join!(head.shelf.snapshot(epoch.snapshot), head.shelf.chunks(&read), copies)?;
    let mut chunks = chunks.into_iter();

    let shelf = Shelf { database: child, ..head.shelf.clone() };
    let mut draft = Draft::first(shelf, GENERATION, epoch.start, position);
    let (snapshot, mut loans) = (snapshot.reowned(&owner), Loans::new());
    crate::loans::add(&mut loans, &snapshot, signposts.map(|it| Signposts { owner: owner(it.owner), ..it }));
    draft.restate(Snapshot::made(snapshot));
    let surveyed = if signposts == head.root.signposts { head.root.images_surveyed } else { 0 };
    draft.signpost(signposts.map(|it| Signposts { owner: owner(it.owner), ..it }), surveyed);
    draft.hot_set = hot_set.map(|hot_set| hot_set.reowned(&owner));
    for &(end, extent) in &epoch.log {
        if is_copied(&(end, extent)) {
            draft.push_stored(end, extent);
            continue;
        }
        let chunk = chunks.next().expect("it was read");
        if end.position <= position {
            draft.push_chunk(end, chunk.into());
            continue;
        }
        let cut = Chunk::decode(&chunk).and_then(|mut chunk| {
            chunk.records.truncate((position.0 - reached.position.0) as usize);
            let then = |end: Point, bytes| {
                Record::decode_in_place(bytes, chunk.author, end.position.next()).map(|(it, _)| end.then(&it))
            };
            Ok((chunk.records.iter().try_fold(reached, then)?, chunk.encode()))
        });
        let (end, cut) = cut.map_err(in_object(&extent.key(head.shelf.database)))?;
        draft.push_chunk(end, cut);
    }
    Ok((finish(draft).await?, loans))
}
