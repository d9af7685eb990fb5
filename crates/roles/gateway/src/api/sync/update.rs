//! The pages that take a local copy from one position to another, and the answer that carries them.
//!
//! A small update is laid out once in memory, for all who want it. A large one goes through a spool, as an export does.
//! Either is whole before its answer begins.

use std::ops::Range;
use std::sync::Arc;

use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use tidewell_core::{DatabaseId, PageNo, PageSize, Position};
use tidewell_layer_format::Error;
use tidewell_layer_reader::{Head, blocking};
use tidewell_layer_writer::{Spool, to_spool};
use tidewell_shares::{Permit, Shares};
use tidewell_transfer::{Keeper, LocalCopy, misread_column, misread_column_in_spool};
use tidewell_wire::compute::OUTSIDE_HISTORY;
use tidewell_wire::row::{History, Row};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::hazards::Hazards;
use super::layout::{FRAME_BYTES, Layout, pad};
use super::pull::selection;
use super::source::Source;
use super::{PAGE_BYTES, Puller, Tip, start_afresh};
use crate::api::history::{Pinned, Point};
use crate::api::sync::Copier;
use crate::failure::{Failure, Result};
use crate::memory::Memory;
use crate::sharing::{Shared, Sharing};
use crate::sql::{respond, streamed};
use crate::transfers::{CACHE_BYTES, PULL_CACHE_BYTES};

pub const BYTES: &str = "application/octet-stream";
/// A larger update is spooled.
const HELD_PAGES_MAX: u64 = 2048;
const ALL_HELD_PAGES_MAX: usize = (512 << 20) / PAGE_BYTES;
/// Each may have a cache of its own.
const READS_AT_ONCE_MAX: usize = 128;
/// These are apart from the turns at exports, which an application's token must not be able to take.
const SPOOLS_MAX: usize = 32;
/// A spooled update with over this share of the pages reads the whole database, in its stored order.
const SCAN_FROM_ONE_IN: u64 = 4;
const CHUNK_PAGES: usize = 128;
/// It has no rows, and differs at every position.
const FILE_HEADER_BYTES: usize = 100;
const CHUNKS_AHEAD: usize = 2;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Wanted {
    /// Absent if the copy may hold anything.
    pub from: Option<Position>,
    pub to: Position,
    /// A [`selection`], as it was sent.
    pub only: Bytes,
    /// The copy is new, and takes pages that it hasn't selected.
    pub is_first: bool,
    pub layout: Layout,
    /// Whether the copy's triggers are muted before the update, and after it.
    pub is_muted: [bool; 2],
}

impl Wanted {
    fn keeper(&self) -> Keeper {
        match self.layout {
            Layout::Messages => Keeper::TursosSync { is_muted: self.is_muted[1] },
            Layout::File | Layout::Frames => Keeper::EmbeddedReplica,
        }
    }

    pub fn all(from: Option<Position>, to: Position, layout: Layout) -> Self {
        Self { from, to, only: Bytes::new(), is_first: false, layout, is_muted: [false; 2] }
    }
}

/// What comes before an answer's pages.
pub enum Opening {
    Nothing,
    Header(Vec<u8>),
    Padding(Range<u32>),
}

/// With the first position from the wanted one on that the token may read.
type Key = (DatabaseId, History, Wanted, Position);

pub struct Updates {
    shared: Sharing<Key, OnceCell<Result<Contents>>>,
    reads: Shares,
    spools: Shares,
    held_pages: Shares,
    /// Whoever takes both takes these first.
    own_frames: Shares,
}

impl Updates {
    pub fn new(memory: &Memory) -> Self {
        let (reads, spools) =
            (memory.pool(READS_AT_ONCE_MAX, PULL_CACHE_BYTES), memory.pool(SPOOLS_MAX, CACHE_BYTES));
        let [held_pages, own_frames] = [(); 2].map(|()| memory.pool(ALL_HELD_PAGES_MAX, FRAME_BYTES));
        Self { shared: Sharing::default(), reads, spools, held_pages, own_frames }
    }
}

#[derive(Clone)]
pub struct Update(Arc<Shared<Key, OnceCell<Result<Contents>>>>);

struct Contents {
    layout: Layout,
    position: Position,
    page_count: u32,
    pages: RoaringBitmap,
    hazards: Hazards,
    images: Images,
    _room: Option<Permit>,
}

enum Images {
    Held(Bytes),
    Spooled(Arc<Spool>, Arc<Encoder>),
}

struct Encoder {
    layout: Layout,
    copy: LocalCopy,
    page_count: u32,
    last_page: Option<u32>,
}

impl Encoder {
    fn encode(
        &self,
        pages: &[PageNo],
        images: impl Iterator<Item = Result<Bytes, Error>>,
    ) -> Result<Bytes, Error> {
        let mut bytes = Vec::with_capacity(pages.iter().map(|page| self.layout.bytes_of(page.0)).sum());
        for (&PageNo(page), image) in pages.iter().zip(images) {
            let page_count = if Some(page) == self.last_page { self.page_count } else { 0 };
            self.layout.append(&mut bytes, page, page_count, &image?, |image| self.copy.present(page, image));
        }
        Ok(bytes.into())
    }
}

impl Update {
    fn contents(&self) -> &Contents {
        self.0.get().and_then(|made| made.as_ref().ok()).expect("only one that was made is given out")
    }

    pub fn pages(&self) -> &RoaringBitmap {
        &self.contents().pages
    }

    pub fn page_count(&self) -> u32 {
        self.contents().page_count
    }

    pub fn hazards(&self) -> &Hazards {
        &self.contents().hazards
    }

    /// Keeps the update, and so its room, for as long as the chunks are read.
    fn into_chunks(self) -> impl Iterator<Item = Vec<PageNo>> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let chunk = Vec::from_iter(self.pages().range(next..).take(CHUNK_PAGES).map(PageNo));
            next = chunk.last()?.0 + 1;
            Some(chunk)
        })
    }
}

/// Keeps an update's room until a connection has written the last of its bytes.
struct Lent {
    bytes: Bytes,
    _update: Update,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Frames that are laid out for one answer alone.
pub struct OwnFrames {
    pub bytes: Vec<u8>,
    _room: Permit,
}

impl AsRef<[u8]> for OwnFrames {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl From<OwnFrames> for Bytes {
    fn from(frames: OwnFrames) -> Self {
        Self::from_owner(frames)
    }
}

impl Copier {
    pub(super) async fn turn_to_read(&self, row: &Row) -> Result<Permit> {
        self.turn(self.copies.updates.reads.of(row.tenant()), "pulls").await
    }

    async fn await_room(&self, room: impl Future<Output = Permit>) -> Result<Permit> {
        let room = timeout(self.hold_time(), room).await;
        room.map_err(|_| Failure::overloaded("too many pulls are being read slowly", 5000))
    }

    pub(super) async fn room_for_frames(&self, row: &Row, frames: usize) -> Result<OwnFrames> {
        let _room = self.await_room(self.copies.updates.own_frames.of(row.tenant()).take(frames)).await?;
        Ok(OwnFrames { bytes: Vec::with_capacity(frames * FRAME_BYTES), _room })
    }

    /// How many pages an update has, and how many the copy has after it.
    pub(super) async fn count_pages(&self, row: &Row, from: Position, to: Position) -> Result<(u32, u32)> {
        let count = |row: Row| async move {
            let _turn = self.turn_to_read(&row).await?;
            let from = Some(from).filter(|from| *from >= row.floor());
            let found =
                differences(&self.source(&row).await?, &Wanted::all(from, to, Layout::Frames)).await?;
            Ok(found.map_or((1, 1), |(copy, pages, _)| (pages.len() as u32, copy.page_count)))
        };
        self.patiently(row, count).await
    }

    async fn make(&self, row: &Row, wanted: &Wanted, readable: Position) -> Result<Contents> {
        let (Updates { spools, held_pages, .. }, team) = (&self.copies.updates, row.tenant());
        let (layout, position, selection) = (wanted.layout, wanted.to, selection(&wanted.only)?);
        let turn = self.turn_to_read(row).await?;
        let source = self.source(row).await?;
        let Some((copy, mut pages, hazards)) = differences(&source, wanted).await? else {
            let images = Images::Held(wanted.layout.empty_copy().into());
            return Ok(Contents {
                layout,
                position,
                page_count: 1,
                pages: [1].into(),
                hazards: Hazards::default(),
                images,
                _room: None,
            });
        };
        let page_count = copy.page_count;
        if let Some(selection) = selection {
            let selected = RoaringBitmap::from_iter(selection.range(..page_count).map(|page| page + 1));
            // A new partial copy loads the statistics before it can fetch anything.
            pages &= if wanted.is_first { selected | &copy.statistics } else { selected };
        }
        if readable > position {
            require_unchanged(&source, &pages, (&copy, wanted), readable).await?;
        }
        let encoder = Encoder { layout, copy, page_count, last_page: pages.max() };
        if pages.len() > HELD_PAGES_MAX {
            drop(turn);
            let turn = Arc::new(self.turn(spools.of(team), "large pulls").await?);
            let scans = pages.len() * SCAN_FROM_ONE_IN > page_count.into();
            let spooled = if scans { page_count.into() } else { pages.len() };
            let room = self.room_for_spool(team, spooled * PAGE_BYTES as u64)?;
            let spool = if scans {
                self.at_point(row.clone(), Point::Position(position), |it| self.spool_all(row, it)).await?
            } else {
                self.spool_some(&source, position, &pages).await?
            };
            if layout == Layout::File {
                let look = async { Ok(misread_column_in_spool(spool.clone()).await?) };
                self.copies.findings.judge(row, position, self.work_for(row, turn.clone(), look).await?)?;
            }
            return Ok(Contents {
                layout,
                position,
                page_count,
                pages,
                hazards,
                images: Images::Spooled(spool, encoder.into()),
                _room: Some(room),
            });
        }
        let room = self.await_room(held_pages.of(team).take_last(pages.len() as usize)).await?;
        let numbers = Vec::from_iter(pages.iter().map(PageNo));
        let stored = source.read(position, numbers.clone()).await?;
        if layout == Layout::File {
            self.copies.findings.judge(row, position, misread_column(&stored[..], page_count).await?)?;
        }
        let images = Images::Held(encoder.encode(&numbers, stored.into_iter().map(Ok))?);
        Ok(Contents { layout, position, page_count, pages, hazards, images, _room: Some(room) })
    }

    async fn spool_some(
        &self,
        source: &Source<'_>,
        at: Position,
        pages: &RoaringBitmap,
    ) -> Result<Arc<Spool>> {
        let spool = Arc::new(Spool::new(&self.node.args.data_dir, PageSize::DEFAULT, None));
        for batch in Vec::from_iter(pages.iter().map(PageNo)).chunks(CHUNK_PAGES) {
            let (spool, images) = (spool.clone(), source.read(at, batch.into()).await?);
            let mut images = Vec::from(batch).into_iter().zip(images);
            blocking(move || images.try_for_each(|(page, image)| spool.write(page, &image))).await?;
        }
        Ok(spool)
    }

    async fn spool_all(&self, meant: &Row, pinned: Pinned) -> Result<Arc<Spool>> {
        let Pinned { row, position, store, .. } = &pinned;
        let head = row.head.as_ref().filter(|_| row.history() == meant.history()).ok_or_else(overtaken)?;
        let scan = async {
            let view = Head::open(store, row.id, head).await?.view(*position).await?;
            to_spool(&view, &self.node.args.data_dir).await
        };
        self.read_stored(row, scan).await
    }
}

pub fn overtaken() -> Failure {
    Failure::unavailable("the database's history changed during the pull")
}

/// A partial copy fetches at its first position, which may be from before its present token.
async fn require_unchanged(
    source: &Source<'_>,
    pages: &RoaringBitmap,
    (copy, wanted): (&LocalCopy, &Wanted),
    later: Position,
) -> Result<()> {
    let changed =
        || start_afresh("this partial copy needs a page that was changed before its token was issued");
    let later_copy = source
        .copy(later, wanted.keeper())
        .await?
        .filter(|it| pages.max() <= Some(it.page_count))
        .ok_or_else(changed)?;
    let look = |copy: &LocalCopy, PageNo(page), image: Bytes| {
        let mut image = Vec::from(image);
        copy.present(page, &mut image);
        image.split_off(if page == 1 { FILE_HEADER_BYTES } else { 0 })
    };
    for batch in Vec::from_iter(pages.iter().map(PageNo)).chunks(CHUNK_PAGES) {
        let (old, new) =
            tokio::try_join!(source.read(wanted.to, batch.into()), source.read(later, batch.into()))?;
        let mut pairs = batch.iter().zip(old.into_iter().zip(new));
        if pairs.any(|(&page, (old, new))| look(copy, page, old) != look(&later_copy, page, new)) {
            return Err(changed());
        }
    }
    Ok(())
}

/// The copy at `to`, and the pages that lead there. Absent if it has none.
async fn differences(
    source: &Source<'_>,
    wanted: &Wanted,
) -> Result<Option<(LocalCopy, RoaringBitmap, Hazards)>> {
    let (Some(copy), earlier) =
        tokio::try_join!(source.copy(wanted.to, wanted.keeper()), changes(source, wanted))?
    else {
        return Ok(None);
    };
    let hazards = Hazards::between(earlier.as_ref().map(|it| &it.0), &copy);
    let mut pages = RoaringBitmap::new();
    pages.insert_range(1..=copy.page_count);
    if let Some((earlier, Some(mut written))) = earlier {
        if wanted.is_muted == [false, true] {
            written |= copy.muted_pages();
            written.insert(1);
        }
        pages &= written | copy.repurposed_since(&earlier);
        // A commit needs a frame to stand on.
        pages.extend(pages.is_empty().then_some(1));
    }
    Ok(Some((copy, pages, hazards)))
}

/// The copy that the client has, and the pages that were written since. Either is absent if it can't be known.
async fn changes(source: &Source<'_>, wanted: &Wanted) -> Result<Option<(LocalCopy, Option<RoaringBitmap>)>> {
    let Some(from) = wanted.from else { return Ok(None) };
    match tokio::try_join!(source.copy(from, wanted.keeper()), source.changed(from, wanted.to)) {
        Ok((Some(copy), written)) => {
            Ok(Some((copy, written.map(|all| all.iter().map(|page| page.0).collect()))))
        }
        Err(failure) if failure.code != OUTSIDE_HISTORY => Err(failure),
        _ => Ok(None),
    }
}

impl Puller<'_> {
    pub(super) async fn update(self, tip: &Tip, wanted: Wanted) -> Result<Update> {
        let readable = self.first_readable(tip, wanted.to).await?;
        self.update_as_of(tip, wanted, readable).await
    }

    /// The caller must see to it that only what the token may read is sent.
    pub(super) async fn update_unchecked(self, tip: &Tip, wanted: Wanted) -> Result<Update> {
        let position = wanted.to;
        self.update_as_of(tip, wanted, position).await
    }

    async fn update_as_of(self, tip: &Tip, wanted: Wanted, readable: Position) -> Result<Update> {
        let (gateway, row, wanted) = (self.gateway, &tip.row, &wanted);
        let (shared, _) = gateway
            .copies
            .updates
            .shared
            .join((row.id, row.history(), wanted.clone(), readable), OnceCell::new);
        let make = |row: Row| async move { gateway.make(&row, wanted, readable).await };
        shared.get_or_init(|| gateway.patiently(row, make).boxed()).await.as_ref().map_err(Failure::clone)?;
        Ok(Update(shared))
    }

    pub(super) async fn chunks(self, row: &Row, update: Update) -> Result<BoxStream<'static, Result<Bytes>>> {
        Ok(match &update.contents().images {
            Images::Held(bytes) => {
                in_chunks(Bytes::from_owner(Lent { bytes: bytes.clone(), _update: update.clone() }))
            }
            Images::Spooled(spool, encoder) => {
                let bytes = (CHUNKS_AHEAD + 1) * CHUNK_PAGES * PAGE_BYTES;
                let room = self.gateway.room_for_chunks(row.tenant(), bytes).await?;
                let parts = (spool.clone(), encoder.clone());
                let read = move |pages: Vec<PageNo>| {
                    let ((spool, encoder), _room) = (parts.clone(), &room);
                    let read =
                        move |&page: &PageNo| spool.read(page)?.ok_or_else(|| Error::never_written(page));
                    blocking(move || encoder.encode(&pages, pages.iter().map(read)))
                };
                stream::iter(update.clone().into_chunks()).map(read).buffered(CHUNKS_AHEAD).err_into().boxed()
            }
        })
    }

    pub(super) async fn send_frames(self, row: &Row, position: Position, frames: Bytes) -> Result<Response> {
        let length = frames.len();
        let mut response = respond(position, BYTES, streamed(self.guard(row, in_chunks(frames)).await?));
        response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
        Ok(response)
    }

    /// Answers with `opening`, and then the pages.
    pub(super) async fn send(self, row: &Row, update: Update, opening: Opening) -> Result<Response> {
        let Contents { layout, position, pages, .. } = update.contents();
        let chunks = self.chunks(row, update.clone()).await?;
        let (opening_bytes, opening) = match opening {
            Opening::Nothing => (0, stream::empty().boxed()),
            Opening::Header(header) => (header.len(), in_chunks(header.into())),
            Opening::Padding(frames) => {
                let padded = |frame| {
                    let mut bytes = Vec::new();
                    pad(&mut bytes, frame..frame + 1, 0);
                    Ok(bytes.into())
                };
                (frames.len() * FRAME_BYTES, stream::iter(frames.map(padded)).boxed())
            }
        };
        let length = opening_bytes + pages.iter().map(|page| layout.bytes_of(page)).sum::<usize>();
        let mut response = respond(*position, BYTES, streamed(opening.chain(self.guard(row, chunks).await?)));
        // Messages have no end mark, and Python notices a missing last chunk, but not a body short of its length.
        // A proxy that asks in HTTP/1.0 would pass a length on, and without one it sends chunks itself.
        if *layout != Layout::Messages {
            response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
        }
        Ok(response)
    }
}

fn in_chunks(all: Bytes) -> BoxStream<'static, Result<Bytes>> {
    let chunks = all.chunks(CHUNK_PAGES * PAGE_BYTES).map(|chunk| Ok(all.slice_ref(chunk)));
    stream::iter(Vec::from_iter(chunks)).boxed()
}
