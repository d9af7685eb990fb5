//! One page's state in a layer: an image, a difference from the layers below, or word that it has left.
//!
//! Each is compressed on its own, so a read expands one page and a merge moves untouched pages as they are.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_core::diff::{self, Origin, Pieces};
use tidewell_core::{Content, FormatError, PageChange, PageNo, PageSize, checksum, compression};

use crate::{Error, Result};

/// Building its tables takes zstd several microseconds, however few the bytes.
const PACK_FROM_BYTES: usize = 384;
const MALFORMED: FormatError = FormatError::Malformed("page entry");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Image,
    /// A difference in its first format, which is only read. [`Entry::plain`] converts it.
    Ranges,
    Gone,
    Diff,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub kind: Kind,
    pub packed: bool,
    /// Of the whole page, once this entry is applied.
    pub checksum: u32,
    pub bytes: Bytes,
}

/// One byte of the page that a difference makes.
pub enum Byte {
    Known(u8),
    /// From this offset of a page beneath.
    Copied(PageNo, usize),
}

impl From<PageChange> for Entry {
    fn from(change: PageChange) -> Self {
        let (kind, bytes) = match change.content {
            Content::Image(image) => (Kind::Image, image),
            Content::Diff(steps) => (Kind::Diff, steps),
        };
        Self { kind, packed: false, checksum: change.checksum, bytes }
    }
}

impl Entry {
    pub const GONE: Self = Self { kind: Kind::Gone, packed: false, checksum: 0, bytes: Bytes::new() };

    pub fn image(page: Bytes) -> Self {
        Self { kind: Kind::Image, packed: false, checksum: checksum(&page), bytes: page }
    }

    /// The same entry, without keeping the block that it came from in memory.
    #[must_use]
    pub fn detached(self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes), ..self }
    }

    /// `kind` and `packed` as one stored byte.
    pub fn tag(&self) -> u8 {
        (self.kind as u8) << 1 | u8::from(self.packed)
    }

    pub fn tagged(tag: u8, checksum: u32, bytes: Bytes) -> Result<Self, FormatError> {
        let kind = *[Kind::Image, Kind::Ranges, Kind::Gone, Kind::Diff]
            .get(usize::from(tag >> 1))
            .ok_or(MALFORMED)?;
        Ok(Self { kind, packed: tag & 1 == 1, checksum, bytes })
    }

    pub fn may_shrink(&self) -> bool {
        !self.packed && self.bytes.len() >= PACK_FROM_BYTES
    }

    /// Compresses the entry, if that saves an eighth.
    #[must_use]
    pub fn pack(self) -> Self {
        match self.may_shrink().then(|| compression::compress(&self.bytes)).flatten() {
            Some(bytes) => Self { packed: true, bytes, ..self },
            None => self,
        }
    }

    /// The bytes of its image, or the steps of its difference.
    pub fn plain(&self, size: PageSize) -> Result<Bytes, FormatError> {
        // A step for a single byte can take eleven.
        let limit = size.bytes() * if self.kind == Kind::Image { 1 } else { 11 };
        let plain = match self.packed {
            true => compression::expand(&self.bytes, limit).ok_or(MALFORMED)?,
            false => self.bytes.clone(),
        };
        Ok(if self.kind == Kind::Ranges { diff::from_ranges(&plain)?.into() } else { plain })
    }

    /// The same entry, in the form that is quickest to read.
    pub fn expanded(&self, size: PageSize) -> Result<Self, FormatError> {
        let kind = if self.kind == Kind::Ranges { Kind::Diff } else { self.kind };
        Ok(Self { kind, packed: false, checksum: self.checksum, bytes: self.plain(size)? })
    }

    /// The checked page that an image entry holds.
    pub fn page(&self, size: PageSize) -> Result<Bytes, FormatError> {
        let page = self.plain(size)?;
        if self.kind != Kind::Image {
            Err(FormatError::Malformed("stack of differences, which has no image under it,"))
        } else if page.len() != size.bytes() {
            Err(FormatError::Length("page image"))
        } else if checksum(&page) != self.checksum {
            Err(FormatError::Checksum("page"))
        } else {
            Ok(page)
        }
    }

    /// The pages beneath it that `page`'s difference copies from, in ascending order.
    pub fn sources(&self, page: PageNo, size: PageSize) -> Result<Vec<PageNo>, FormatError> {
        let mut sources = Vec::new();
        if self.kind != Kind::Image {
            for piece in Pieces::new(&self.plain(size)?, page, size.bytes()) {
                if let Origin::Copy(source, _) = piece?.origin
                    && let Err(at) = sources.binary_search(&source)
                {
                    sources.insert(at, source);
                }
            }
        }
        Ok(sources)
    }

    /// The checked image that `page`'s difference makes of its [sources](Self::sources), whose images `beneath` reads.
    /// They are read side by side.
    pub async fn over<F: Future<Output = Result<Self>>>(
        self,
        page: PageNo,
        size: PageSize,
        beneath: impl Fn(PageNo) -> F,
    ) -> Result<Self> {
        if self.kind == Kind::Image {
            return Ok(self);
        }
        let sources = self.sources(page, size).map_err(Error::in_page(page))?;
        let images = try_join_all(sources.iter().map(|&source| beneath(source))).await?;
        let apply = || {
            let images: Vec<_> = images.iter().map(|image| image.page(size)).collect::<Result<_, _>>()?;
            let old = |source| sources.binary_search(&source).ok().map(|at| &images[at][..]);
            let bytes = diff::apply(&self.plain(size)?, page, size.bytes(), old)?.ok_or(MALFORMED)?.into();
            let image = Self { kind: Kind::Image, packed: false, checksum: self.checksum, bytes };
            image.page(size).map(|_| image)
        };
        apply().map_err(Error::in_page(page))
    }

    pub fn byte_at(&self, page: PageNo, offset: usize, size: PageSize) -> Result<Byte, FormatError> {
        let steps = self.plain(size)?;
        let mut pieces = Pieces::new(&steps, page, size.bytes());
        let piece =
            pieces.find(|it| it.as_ref().map_or(true, |piece| offset < piece.end)).ok_or(MALFORMED)??;
        Ok(match piece.origin {
            Origin::Literal(bytes) => Byte::Known(bytes[offset - piece.start]),
            Origin::Copy(source, from) => Byte::Copied(source, from + offset - piece.start),
        })
    }

    /// Whether `page`'s difference may change any of these bytes.
    pub fn touches(&self, page: PageNo, offsets: Range<usize>, size: PageSize) -> Result<bool, FormatError> {
        for piece in Pieces::new(&self.plain(size)?, page, size.bytes()) {
            let piece = piece?;
            if piece.start >= offsets.end {
                break;
            }
            if offsets.start < piece.end && piece.origin != Origin::Copy(page, piece.start) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
