//! The commit record: one write transaction, as the log carries it and page servers replay it.
//!
//! Log nodes treat a record as opaque bytes, and a take-over copies those bytes unchanged. The writer's commit
//! point therefore travels beside the record, not in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::append_postcard;
use crate::{DatabaseId, Format, FormatError, ObjectRef, PageNo, PinId, Position, Term, Timestamp};
use crate::{checksum, diff};

/// Bodies shorter than this gain too little from compression.
const COMPRESS_FROM_BYTES: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub database: DatabaseId,
    /// The term of the writer that made it.
    pub term: Term,
    pub position: Position,
    /// Never below that of the record before.
    pub timestamp: Timestamp,
    /// Pages above this no longer exist. A record that raises it holds an image of every page that it adds.
    pub page_count: u32,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// The changed pages, in ascending order.
    Pages(Vec<PageChange>),
    /// A transaction too large for the log. `manifest` lists layers of its pages, which are already durable.
    Stored { manifest: ObjectRef, pin: PinId },
    /// The database is again as it was at `target`. Computes and replicas drop their caches.
    Restore { target: Position, pin: PinId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageChange {
    pub page: PageNo,
    /// The checksum of the whole page after the change.
    pub checksum: u32,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Image(Bytes),
    /// Ranges from [`diff::between`].
    Diff(Bytes),
}

impl PageChange {
    /// Describes a page's new image, as a difference if the old one is known and that is much smaller.
    /// Gives `None` if nothing changed.
    pub fn between(page: PageNo, old: Option<&[u8]>, new: &Bytes) -> Option<Self> {
        let content = match old.map(|old| diff::between(old, new)) {
            Some(ranges) if ranges.is_empty() => return None,
            Some(ranges) if ranges.len() < new.len() * 3 / 4 => Content::Diff(ranges.into()),
            _ => Content::Image(new.clone()),
        };
        Some(Self { page, checksum: checksum(new), content })
    }

    /// Turns the page's previous image into its new one, and checks the result.
    pub fn apply(&self, page: &mut [u8]) -> Result<(), FormatError> {
        match &self.content {
            Content::Image(image) if image.len() == page.len() => page.copy_from_slice(image),
            Content::Image(_) => return Err(FormatError::Length("page image")),
            Content::Diff(ranges) => diff::apply(ranges, page)?,
        }
        if checksum(page) == self.checksum { Ok(()) } else { Err(FormatError::Checksum("replayed page")) }
    }
}

impl Body {
    /// Enough to encode it in, if it has pages.
    fn bytes_max(&self) -> usize {
        let Self::Pages(changes) = self else { return 0 };
        let bytes = |change: &PageChange| match &change.content {
            Content::Image(bytes) | Content::Diff(bytes) => bytes.len() + 16,
        };
        8 + changes.iter().map(bytes).sum::<usize>()
    }
}

#[derive(Serialize, Deserialize)]
struct Encoded {
    database: DatabaseId,
    term: Term,
    position: Position,
    timestamp: Timestamp,
    page_count: u32,
    /// The body's length before LZ4, if it is compressed.
    expanded_bytes: Option<u32>,
    body: Bytes,
}

impl Format for Encoded {
    const NAME: &'static str = "record";
    const MAGIC: [u8; 4] = *b"TWrc";
    const VERSION: u16 = 1;
}

impl Record {
    /// The most that a record may hold, compressed or not. A log node's budget may set a lower limit.
    pub const BYTES_MAX: usize = 64 << 20;

    pub fn encode(&self) -> Bytes {
        let Self { database, term, position, timestamp, page_count, .. } = *self;
        let plain = append_postcard(&self.body, Vec::with_capacity(self.body.bytes_max()));
        let packed = (plain.len() >= COMPRESS_FROM_BYTES).then(|| lz4_flex::block::compress(&plain));
        let (expanded_bytes, body) = match packed {
            // A smaller saving isn't worth a page server's holding it in both forms.
            Some(packed) if packed.len() < plain.len() / 8 * 7 => (Some(plain.len() as u32), packed.into()),
            _ => (None, plain.into()),
        };
        let capacity = Bytes::len(&body) + 80;
        Encoded { database, term, position, timestamp, page_count, expanded_bytes, body }
            .encode_in(capacity)
            .into()
    }

    /// Decodes the record that should be `database`'s at `position`, and refuses any other.
    pub fn decode(bytes: &[u8], database: DatabaseId, position: Position) -> Result<Self, FormatError> {
        Ok(Self::decode_in_place(&Bytes::copy_from_slice(bytes), database, position)?.0)
    }

    /// The same, with its pages as slices of one buffer. Also says whether that buffer is `bytes`.
    pub fn decode_in_place(
        bytes: &Bytes,
        database: DatabaseId,
        position: Position,
    ) -> Result<(Self, bool), FormatError> {
        const MALFORMED: FormatError = FormatError::Malformed(Encoded::NAME);
        // Postcard stores a struct as the tuple of its fields, and a variant as its number and then its fields.
        type Fields<'a> = (DatabaseId, Term, Position, Timestamp, u32, Option<u32>, &'a [u8]);
        type Change<'a> = (PageNo, u32, u32, &'a [u8]);
        let (author, term, at, timestamp, page_count, expanded_bytes, body): Fields<'_> =
            postcard::from_bytes(Encoded::payload(bytes)?).map_err(|_| MALFORMED)?;
        if (author, at) != (database, position) {
            return Err(FormatError::Magic("record of this database and position"));
        }
        let plain: Bytes = match expanded_bytes.map(|bytes| bytes as usize) {
            None => bytes.slice_ref(body),
            Some(bytes) if bytes > Self::BYTES_MAX => return Err(MALFORMED),
            Some(bytes) => lz4_flex::block::decompress(body, bytes).map_err(|_| MALFORMED)?.into(),
        };
        let change = |(page, checksum, kind, bytes): Change<'_>| match kind {
            0 => Ok(PageChange { page, checksum, content: Content::Image(plain.slice_ref(bytes)) }),
            1 => Ok(PageChange { page, checksum, content: Content::Diff(plain.slice_ref(bytes)) }),
            _ => Err(MALFORMED),
        };
        let body = match &plain[..] {
            [0, pages @ ..] => {
                let changes: Vec<Change<'_>> = postcard::from_bytes(pages).map_err(|_| MALFORMED)?;
                Body::Pages(changes.into_iter().map(change).collect::<Result<_, _>>()?)
            }
            other => postcard::from_bytes(other).map_err(|_| MALFORMED)?,
        };
        Ok((Self { database, term, position, timestamp, page_count, body }, expanded_bytes.is_none()))
    }
}
