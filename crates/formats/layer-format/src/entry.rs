//! One page's state in a layer: an image, a difference from the layers below, or word that it has left.
//!
//! Each is compressed on its own, so a read expands one page and a merge moves untouched pages as they are.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use tidewell_core::{Content, FormatError, PageChange, PageSize, checksum, diff};
use zstd::bulk::{Compressor, Decompressor};

use crate::Result;

const ZSTD_LEVEL: i32 = 1;
const PACK_FROM_BYTES: usize = 192;
const MALFORMED: FormatError = FormatError::Malformed("page entry");

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Image,
    Diff,
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub kind: Kind,
    pub packed: bool,
    /// Of the whole page, once this entry is applied.
    pub checksum: u32,
    pub bytes: Bytes,
}

impl From<PageChange> for Entry {
    fn from(change: PageChange) -> Self {
        let (kind, bytes) = match change.content {
            Content::Image(image) => (Kind::Image, image),
            Content::Diff(ranges) => (Kind::Diff, ranges),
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
        let kind = *[Kind::Image, Kind::Diff, Kind::Gone].get(usize::from(tag >> 1)).ok_or(MALFORMED)?;
        Ok(Self { kind, packed: tag & 1 == 1, checksum, bytes })
    }

    /// Compresses the entry, if that saves an eighth.
    #[must_use]
    pub fn pack(self) -> Self {
        if self.packed || self.bytes.len() < PACK_FROM_BYTES || is_noise(&self.bytes) {
            return self;
        }
        let packed =
            COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&self.bytes)).expect("the buffer is ample");
        if packed.len() > self.bytes.len() * 7 / 8 {
            return self;
        }
        Self { packed: true, bytes: Bytes::copy_from_slice(&packed), ..self }
    }

    pub fn plain(&self, size: PageSize) -> Result<Bytes, FormatError> {
        if !self.packed {
            return Ok(self.bytes.clone());
        }
        // A range's header is four bytes, so a difference can be larger than its page.
        let limit = if self.kind == Kind::Image { size.bytes() } else { size.bytes() * 3 };
        let plain = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&self.bytes, limit));
        plain.map(Bytes::from).map_err(|_| MALFORMED)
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

    /// One entry with the effect of several, given oldest first. There must be at least one.
    pub fn fold<'a>(
        entries: impl DoubleEndedIterator<Item = &'a Self>,
        size: PageSize,
    ) -> Result<Self, FormatError> {
        let mut diffs = Vec::new();
        let mut under = None;
        for entry in entries.rev() {
            if entry.kind != Kind::Diff {
                under = Some(entry);
                break;
            }
            diffs.push(entry);
        }
        let replay = |mut page: Vec<u8>| {
            diffs
                .iter()
                .rev()
                .try_for_each(|entry| diff::apply(&entry.plain(size)?, &mut page))
                .map(|()| page)
        };
        let (kind, bytes) = match (under, &diffs[..]) {
            (Some(only), []) | (None, &[only]) => return Ok(only.clone()),
            (Some(image), _) => (Kind::Image, replay(image.page(size)?.into())?),
            // Replayed over zeros and over ones, the two results agree just where some range wrote.
            (None, _) => {
                (Kind::Diff, agreeing(&replay(vec![0; size.bytes()])?, &replay(vec![255; size.bytes()])?))
            }
        };
        let entry = Self { kind, packed: false, checksum: diffs[0].checksum, bytes: bytes.into() };
        if kind == Kind::Image {
            entry.page(size)?;
        }
        Ok(entry)
    }

    /// Whether a difference writes any of these bytes.
    pub fn touches(&self, offsets: Range<usize>, size: PageSize) -> Result<bool, FormatError> {
        for range in diff::ranges(&self.plain(size)?) {
            let (start, bytes) = range?;
            if start < offsets.end && offsets.start < start + bytes.len() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether bytes have neither a skewed alphabet nor repeats. Asking is much quicker than letting zstd find out.
fn is_noise(bytes: &[u8]) -> bool {
    // Of 256 random bytes, 162 differ, give or take 5.
    const DISTINCT_MIN: usize = 148;
    let mut seen = [false; 256];
    let step = (bytes.len() / 256).max(1);
    bytes.iter().step_by(step).take(256).for_each(|&byte| seen[usize::from(byte)] = true);
    seen.iter().filter(|&&seen| seen).count() >= DISTINCT_MIN
        && lz4_flex::block::compress(bytes).len() > bytes.len() / 16 * 15
}

/// The stretches where two pages agree, as a difference.
fn agreeing(a: &[u8], b: &[u8]) -> Vec<u8> {
    let mut ranges = Vec::new();
    let next = |from: usize, same: bool| (from..a.len()).find(|&at| (a[at] == b[at]) == same);
    let mut end = 0;
    while let Some(start) = next(end, true) {
        end = next(start, false).unwrap_or(a.len());
        diff::push(&mut ranges, start, &a[start..end]);
    }
    ranges
}
