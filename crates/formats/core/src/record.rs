//! The commit record: one write transaction, as the log carries it and page servers replay it.
//!
//! Log nodes treat a record as opaque bytes, and a take-over copies those bytes unchanged. The writer's commit
//! point therefore travels beside the record, not in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::format::append_postcard;
use crate::{
    DatabaseId, Format, FormatError, ObjectRef, Origin, PageNo, PinId, Position, Term, Timestamp, Touched,
};
use crate::{checksum, compression, diff};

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
    /// Pages above this no longer exist. A record that raises it has a change for every page that it adds.
    pub page_count: u32,
    pub body: Body,
    /// Absent until the cluster's version is 9. It is then encoded as before that.
    pub origin: Option<Origin>,
    /// Only where changed rows are followed, and only beside an origin.
    pub touched: Option<Touched>,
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
    /// A [`diff`] from the database as it was before the record.
    Diff(Bytes),
}

impl PageChange {
    /// Describes the new images of a transaction's pages, each of which comes with its old one if that is known. Leaves
    /// out those that haven't changed.
    pub fn between<'a>(pages: impl IntoIterator<Item = (PageNo, Option<&'a [u8]>, &'a Bytes)>) -> Vec<Self> {
        let pages = pages.into_iter();
        let mut images = Vec::with_capacity(pages.size_hint().0);
        let differences = diff::between(pages.map(|(page, old, new)| {
            images.push((page, new));
            (page, old, &new[..])
        }));
        let change = |((page, new), (checksum, steps)): ((_, &Bytes), (_, Option<Bytes>))| {
            let content = match steps {
                Some(steps) if steps.is_empty() => return None,
                Some(steps) => Content::Diff(steps),
                None => Content::Image(new.clone()),
            };
            Some(Self { page, checksum, content })
        };
        images.into_iter().zip(differences).filter_map(change).collect()
    }

    /// The page's checked new image, made from pages as they were before the record. `None` if `old` lacks one.
    pub fn apply<'a>(
        &self,
        page_bytes: usize,
        old: impl Fn(PageNo) -> Option<&'a [u8]>,
    ) -> Result<Option<Bytes>, FormatError> {
        let new = match &self.content {
            Content::Image(image) if image.len() == page_bytes => Some(image.to_vec()),
            Content::Image(_) => return Err(FormatError::Length("page image")),
            Content::Diff(steps) => diff::apply(steps, self.page, page_bytes, old)?,
        };
        match new {
            Some(new) if checksum(&new) != self.checksum => Err(FormatError::Checksum("replayed page")),
            new => Ok(new.map(Bytes::from)),
        }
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
    /// The body's length before zstd, if it is compressed.
    expanded_bytes: Option<u32>,
    body: Bytes,
}

impl Format for Encoded {
    const NAME: &'static str = "record";
    const MAGIC: [u8; 4] = *b"TWrc";
    const VERSION: u16 = 2;
}

/// Version 3 adds the origin.
#[derive(Serialize, Deserialize)]
struct EncodedV3(Encoded, Origin);

impl Format for EncodedV3 {
    const NAME: &'static str = Encoded::NAME;
    const MAGIC: [u8; 4] = Encoded::MAGIC;
    const VERSION: u16 = 3;
}

/// Version 4 adds what it has touched, and is written only for a record that has that.
#[derive(Serialize, Deserialize)]
struct EncodedV4(Encoded, Origin, Touched);

impl Format for EncodedV4 {
    const NAME: &'static str = Encoded::NAME;
    const MAGIC: [u8; 4] = Encoded::MAGIC;
    const VERSION: u16 = 4;
}

/// Version 1 was compressed with LZ4, and its differences were [ranges](diff::from_ranges).
#[derive(Serialize, Deserialize)]
struct EncodedV1;

impl Format for EncodedV1 {
    const NAME: &'static str = Encoded::NAME;
    const MAGIC: [u8; 4] = Encoded::MAGIC;
    const VERSION: u16 = 1;
}

/// What is inside a sound record of any version, and that version.
fn payload(bytes: &[u8]) -> Result<(&[u8], u16), FormatError> {
    match EncodedV3::payload(bytes) {
        Err(FormatError::Version(_, Encoded::VERSION)) => Ok((Encoded::payload(bytes)?, Encoded::VERSION)),
        Err(FormatError::Version(_, EncodedV4::VERSION)) => {
            Ok((EncodedV4::payload(bytes)?, EncodedV4::VERSION))
        }
        Err(FormatError::Version(_, EncodedV1::VERSION)) => {
            Ok((EncodedV1::payload(bytes)?, EncodedV1::VERSION))
        }
        payload => Ok((payload?, EncodedV3::VERSION)),
    }
}

/// A record that is encoded but for its time, which is known only when it goes to the log.
pub struct UndatedRecord(Encoded, Option<Origin>, Option<Touched>);

impl UndatedRecord {
    pub fn position(&self) -> Position {
        self.0.position
    }

    pub fn page_count(&self) -> u32 {
        self.0.page_count
    }

    /// It will be no longer than this.
    pub fn bytes_max(&self) -> usize {
        Bytes::len(&self.0.body) + 104 + self.2.as_ref().map_or(0, |touched| 4 + 10 * touched.0.len())
    }

    pub fn dated(self, timestamp: Timestamp) -> Bytes {
        let capacity = self.bytes_max();
        let encoded = Encoded { timestamp, ..self.0 };
        match (self.1, self.2) {
            (Some(origin), Some(touched)) => EncodedV4(encoded, origin, touched).encode_in(capacity).into(),
            (Some(origin), None) => EncodedV3(encoded, origin).encode_in(capacity).into(),
            (None, _) => encoded.encode_in(capacity).into(),
        }
    }
}

impl Record {
    /// The most that a record in the log may hold, compressed or not. A log node's budget may set a lower limit.
    pub const BYTES_MAX: usize = 64 << 20;

    pub fn encode(&self) -> Bytes {
        self.undated().dated(self.timestamp)
    }

    /// Does the slow part of encoding it.
    pub fn undated(&self) -> UndatedRecord {
        let Self { database, term, position, timestamp, page_count, .. } = *self;
        let plain = append_postcard(&self.body, Vec::with_capacity(self.body.bytes_max()));
        let may_pack = (COMPRESS_FROM_BYTES..=Self::BYTES_MAX).contains(&plain.len());
        let packed = may_pack.then(|| compression::compress(&plain)).flatten();
        let (expanded_bytes, body) = match packed {
            Some(packed) => (Some(plain.len() as u32), packed),
            None => (None, plain.into()),
        };
        UndatedRecord(
            Encoded { database, term, position, timestamp, page_count, expanded_bytes, body },
            self.origin,
            self.touched.clone(),
        )
    }

    /// About how much memory an encoded record takes once it is decoded. One that can't be decoded takes none.
    pub fn expanded_bytes(bytes: &[u8]) -> usize {
        type Header = (DatabaseId, Term, Position, Timestamp, u32, Option<u32>);
        let (payload, _) = payload(bytes).unwrap_or_default();
        postcard::from_bytes::<Header>(payload)
            .map_or(0, |header| header.5.map_or(bytes.len(), |it| it as usize))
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
        let (payload, version) = payload(bytes)?;
        let is_v1 = version == EncodedV1::VERSION;
        let ((author, term, at, timestamp, page_count, expanded_bytes, body), rest): (Fields<'_>, _) =
            postcard::take_from_bytes(payload).map_err(|_| MALFORMED)?;
        let trailer = match version {
            EncodedV3::VERSION => postcard::from_bytes(rest).map(|origin| (Some(origin), None)),
            EncodedV4::VERSION => {
                postcard::from_bytes(rest).map(|(origin, touched)| (Some(origin), Some(touched)))
            }
            _ => Ok((None, None)),
        };
        let (origin, touched) = trailer.map_err(|_| MALFORMED)?;
        if (author, at) != (database, position) {
            return Err(FormatError::Magic("record of this database and position"));
        }
        let plain: Bytes = match expanded_bytes.map(|bytes| bytes as usize) {
            None => bytes.slice_ref(body),
            Some(bytes) if bytes > Self::BYTES_MAX => return Err(MALFORMED),
            Some(bytes) if is_v1 => lz4_flex::block::decompress(body, bytes).map_err(|_| MALFORMED)?.into(),
            Some(bytes) => compression::expand(body, bytes).ok_or(MALFORMED)?,
        };
        let change = |(page, checksum, kind, bytes): Change<'_>| match kind {
            0 => Ok(PageChange { page, checksum, content: Content::Image(plain.slice_ref(bytes)) }),
            1 if is_v1 => {
                Ok(PageChange { page, checksum, content: Content::Diff(diff::from_ranges(bytes)?.into()) })
            }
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
        Ok((
            Self { database, term, position, timestamp, page_count, body, origin, touched },
            expanded_bytes.is_none(),
        ))
    }
}
