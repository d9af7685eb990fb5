//! A difference says how to make a page from literal bytes and from ranges of earlier pages: its own, or others.
//!
//! It is a run of steps that fill the page from its start. What they leave at its end is kept. Each begins with a varint,
//! `number × 4 + kind`:
//!
//! | kind | number | then | meaning |
//! | --- | --- | --- | --- |
//! | 0 | a length | | keep the page's own bytes |
//! | 1 | a length | the bytes | take these bytes |
//! | 2 | a length | zigzag varint | copy from the source, that much further on |
//! | 3 | a page | | make that page the source, which at first is the page itself |

mod search;

pub use self::search::between;
use crate::{FormatError, PageNo};

const MALFORMED: FormatError = FormatError::Malformed("page difference");
const KEEP: u64 = 0;
const LITERAL: u64 = 1;
const COPY: u64 = 2;
const SOURCE: u64 = 3;

/// Where a stretch of the new page comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin<'a> {
    Literal(&'a [u8]),
    /// A page as it was before, from this offset on.
    Copy(PageNo, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    pub start: usize,
    pub end: usize,
    pub origin: Origin<'a>,
}

/// Writes a difference, from the start of the page on.
pub struct Writer {
    page: PageNo,
    source: PageNo,
    /// How much of the page the steps have filled.
    at: usize,
    steps: Vec<u8>,
}

impl Writer {
    pub fn new(page: PageNo) -> Self {
        Self::after(page, Vec::new())
    }

    /// Appends to a buffer, which [`Self::finish`] gives back.
    pub fn after(page: PageNo, steps: Vec<u8>) -> Self {
        Self { page, source: page, at: 0, steps }
    }

    #[inline]
    fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.steps.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.steps.push(value as u8);
    }

    /// Adds a piece that starts no earlier than the last one ended. Bytes between the two are kept.
    #[inline]
    pub fn push(&mut self, Piece { start, end, origin }: Piece) {
        if start == end || origin == Origin::Copy(self.page, start) {
            return;
        }
        self.steps.reserve(32 + if let Origin::Literal(bytes) = origin { bytes.len() } else { 0 });
        if start > self.at {
            self.varint(((start - self.at) as u64) << 2 | KEEP);
        }
        let length = ((end - start) as u64) << 2;
        match origin {
            Origin::Literal(bytes) => {
                self.varint(length | LITERAL);
                self.steps.extend_from_slice(bytes);
            }
            Origin::Copy(source, offset) => {
                if std::mem::replace(&mut self.source, source) != source {
                    self.varint(u64::from(source.0) << 2 | SOURCE);
                }
                let shift = offset as i64 - start as i64;
                self.varint(length | COPY);
                self.varint((shift << 1 ^ shift >> 63) as u64);
            }
        }
        self.at = end;
    }

    /// Adds this range of the new page as it is.
    #[inline]
    pub fn literal(&mut self, new: &[u8], start: usize, end: usize) {
        self.push(Piece { start, end, origin: Origin::Literal(&new[start..end]) });
    }

    /// Empty if the whole page is kept.
    pub fn finish(self) -> Vec<u8> {
        self.steps
    }
}

/// Reads a difference. Its pieces are in order and cover the page exactly, and copies lie within their sources.
pub struct Pieces<'a> {
    page: PageNo,
    page_bytes: usize,
    source: PageNo,
    at: usize,
    steps: &'a [u8],
}

impl<'a> Pieces<'a> {
    pub fn new(steps: &'a [u8], page: PageNo, page_bytes: usize) -> Self {
        Self { page, page_bytes, source: page, at: 0, steps }
    }

    #[inline]
    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = *self.steps.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline]
    fn step(&mut self) -> Option<Piece<'a>> {
        let start = self.at;
        let mut step = if self.steps.is_empty() {
            ((self.page_bytes - start) as u64) << 2 | KEEP
        } else {
            self.varint()?
        };
        if step & 3 == SOURCE {
            self.source = PageNo(u32::try_from(step >> 2).ok()?);
            step = self.varint()?;
        }
        let length = (step >> 2) as usize;
        let origin = match step & 3 {
            KEEP => Origin::Copy(self.page, start),
            LITERAL => Origin::Literal(self.steps.split_off(..length)?),
            COPY => {
                let zigzag = self.varint()?;
                let offset = start.checked_add_signed((zigzag >> 1) as isize ^ -((zigzag & 1) as isize))?;
                (offset + length <= self.page_bytes).then_some(Origin::Copy(self.source, offset))?
            }
            _ => return None,
        };
        self.at += length;
        (length > 0 && self.at <= self.page_bytes).then_some(Piece { start, end: self.at, origin })
    }
}

impl<'a> Iterator for Pieces<'a> {
    type Item = Result<Piece<'a>, FormatError>;

    /// Nothing follows an error.
    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.steps.is_empty() && self.at == self.page_bytes {
            return None;
        }
        let piece = self.step();
        if piece.is_none() {
            (self.steps, self.at) = (&[], self.page_bytes);
        }
        Some(piece.ok_or(MALFORMED))
    }
}

/// Makes the new page from the earlier pages that `old` gives. `None` if it lacks one.
pub fn apply<'a>(
    steps: &[u8],
    page: PageNo,
    page_bytes: usize,
    old: impl Fn(PageNo) -> Option<&'a [u8]>,
) -> Result<Option<Vec<u8>>, FormatError> {
    let mut new = Vec::with_capacity(page_bytes);
    for piece in Pieces::new(steps, page, page_bytes) {
        let Piece { start, end, origin } = piece?;
        new.extend_from_slice(match origin {
            Origin::Literal(bytes) => bytes,
            Origin::Copy(source, offset) => match old(source) {
                Some(old) => old.get(offset..offset + end - start).ok_or(MALFORMED)?,
                None => return Ok(None),
            },
        });
    }
    Ok(Some(new))
}

/// Converts the first format of a difference: ascending ranges, each `| offset: u16 | length - 1: u16 | bytes |`.
pub fn from_ranges(mut ranges: &[u8]) -> Result<Vec<u8>, FormatError> {
    let mut writer = Writer::new(PageNo(0));
    while !ranges.is_empty() {
        let (&[o0, o1, l0, l1], rest) = ranges.split_first_chunk().ok_or(MALFORMED)?;
        let start = usize::from(u16::from_le_bytes([o0, o1]));
        let bytes;
        (bytes, ranges) =
            rest.split_at_checked(usize::from(u16::from_le_bytes([l0, l1])) + 1).ok_or(MALFORMED)?;
        if start < writer.at {
            return Err(MALFORMED);
        }
        writer.push(Piece { start, end: start + bytes.len(), origin: Origin::Literal(bytes) });
    }
    Ok(writer.finish())
}
