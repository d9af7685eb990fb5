//! Folds the layers of a page into one entry. A layer is a record, or a block of a group's stack.
//!
//! A difference copies from pages as they were beneath its layer. So each range of the page is followed down, from page
//! to page, until it meets literal bytes or leaves the lowest layer. Only layers that still have a say in the page are read.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidewell_core::diff::{Origin, Piece, Pieces, Writer};
use tidewell_core::{FormatError, PageNo, PageSize};

use crate::{Block, Entry, Error, Kind, Result};

/// An entry, with its layer's level. Higher layers have higher levels.
type Found<'a> = Option<(u64, Cow<'a, Entry>)>;
/// An entry by its level and its page, with the gaps that lead to it.
type Waiting<'a> = ((u64, PageNo), (Cow<'a, Entry>, Vec<Gap>));

/// A range of the page that is still to be filled, from this offset of some page.
#[derive(Clone, Copy)]
struct Gap {
    start: u32,
    end: u32,
    offset: u32,
}

/// A page, while its ranges are being followed.
struct Draft<'a> {
    size: PageSize,
    bytes: Vec<u8>,
    /// By the level and the page of the entry that they lead to. The highest is opened first, so each is opened once.
    waiting: BTreeMap<(u64, PageNo), (Cow<'a, Entry>, Vec<Gap>)>,
    /// Those that have left the lowest layer.
    left: Vec<(PageNo, Gap)>,
}

impl<'a> Draft<'a> {
    /// Fills gaps from one entry of `page`. Moves those that go on in the same page to `onward`, and gives the others.
    fn follow(
        &mut self,
        (page, entry): (PageNo, &Entry),
        gaps: &[Gap],
        onward: &mut Vec<Gap>,
    ) -> Result<Vec<(PageNo, Gap)>, FormatError> {
        let expanded =
            (entry.packed || entry.kind == Kind::Ranges).then(|| entry.plain(self.size)).transpose()?;
        let (plain, mut elsewhere) = (&expanded.as_ref().unwrap_or(&entry.bytes)[..], Vec::new());
        let mut pieces = SmallVec::<[Piece; 24]>::new();
        match entry.kind {
            Kind::Gone => return Err(FormatError::Malformed("difference, whose source has left its group,")),
            Kind::Image if plain.len() != self.size.bytes() => return Err(FormatError::Length("page image")),
            Kind::Image => pieces.push(Piece { start: 0, end: plain.len(), origin: Origin::Literal(plain) }),
            Kind::Ranges | Kind::Diff => {
                Pieces::new(plain, page, self.size.bytes())
                    .try_for_each(|piece| piece.map(|it| pieces.push(it)))?;
            }
        }
        for gap in gaps {
            let (mut start, mut offset, end) = (gap.start as usize, gap.offset as usize, gap.end as usize);
            for piece in &pieces[pieces.partition_point(|piece| piece.end <= offset)..] {
                let (skipped, length) = (offset - piece.start, (piece.end - offset).min(end - start));
                match piece.origin {
                    Origin::Literal(bytes) => {
                        self.bytes[start..][..length].copy_from_slice(&bytes[skipped..][..length])
                    }
                    Origin::Copy(source, from) => {
                        let gap = Gap {
                            start: start as u32,
                            end: (start + length) as u32,
                            offset: (from + skipped) as u32,
                        };
                        if source == page { onward.push(gap) } else { elsewhere.push((source, gap)) }
                    }
                }
                (start, offset) = (start + length, offset + length);
                if start == end {
                    break;
                }
            }
        }
        Ok(elsewhere)
    }

    fn lead_to(&mut self, page: PageNo, found: Found<'a>, gaps: impl Iterator<Item = Gap>) {
        match found {
            Some((level, entry)) => {
                self.waiting.entry((level, page)).or_insert((entry, Vec::new())).1.extend(gaps)
            }
            None => self.left.extend(gaps.map(|gap| (page, gap))),
        }
    }

    /// Follows the gaps that lead to an entry, and on down that page's own entries while no other is higher.
    fn descend(
        &mut self,
        ((mut level, page), (mut entry, mut gaps)): Waiting<'a>,
        newest: &impl Fn(PageNo, u64) -> Result<Found<'a>, FormatError>,
    ) -> Result<(), FormatError> {
        let mut onward = Vec::new();
        loop {
            let mut elsewhere = self.follow((page, &entry), &gaps, &mut onward)?;
            elsewhere.sort_by_key(|&(source, _)| source);
            for gaps in elsewhere.chunk_by(|a, b| a.0 == b.0) {
                self.lead_to(gaps[0].0, newest(gaps[0].0, level)?, gaps.iter().map(|&(_, gap)| gap));
            }
            if onward.is_empty() {
                return Ok(());
            }
            match newest(page, level)? {
                Some(next)
                    if self.waiting.last_key_value().is_none_or(|(&(highest, _), _)| highest < next.0) =>
                {
                    (level, entry) = next;
                    std::mem::swap(&mut gaps, &mut onward);
                    onward.clear();
                }
                found => {
                    self.lead_to(page, found, onward.into_iter());
                    return Ok(());
                }
            }
        }
    }

    fn finish(mut self, page: PageNo, checksum: u32) -> Result<Entry, FormatError> {
        if self.left.is_empty() {
            let image = Entry { kind: Kind::Image, packed: false, checksum, bytes: self.bytes.into() };
            return image.page(self.size).map(|_| image);
        }
        self.left.sort_unstable_by_key(|(_, gap)| gap.start);
        let goes_on = |(a, first): &(PageNo, Gap), (b, second): &(PageNo, Gap)| {
            a == b && first.end == second.start && first.offset + (first.end - first.start) == second.offset
        };
        let copied: usize = self.left.iter().map(|(_, gap)| (gap.end - gap.start) as usize).sum();
        let steps = Vec::with_capacity(self.bytes.len() - copied + 6 * self.left.len() + 40);
        let (mut writer, mut written) = (Writer::after(page, steps), 0);
        for run in self.left.chunk_by(goes_on) {
            let ((source, first), end) = (run[0], run[run.len() - 1].1.end as usize);
            let (start, origin) = (first.start as usize, Origin::Copy(source, first.offset as usize));
            writer.literal(&self.bytes, written, start);
            writer.push(Piece { start, end, origin });
            written = end;
        }
        writer.literal(&self.bytes, written, self.bytes.len());
        Ok(Entry { kind: Kind::Diff, packed: false, checksum, bytes: writer.finish().into() })
    }
}

/// Whether no layer beneath a difference has any of its sources. Most have none, and need no folding.
fn is_lowest<'a>(
    (level, page): (u64, PageNo),
    entry: &Entry,
    size: PageSize,
    newest: &impl Fn(PageNo, u64) -> Result<Found<'a>, FormatError>,
) -> Result<bool, FormatError> {
    if entry.kind == Kind::Ranges || newest(page, level)?.is_some() {
        return Ok(false);
    }
    let sources = entry.sources(page, size)?;
    for &source in sources.iter().filter(|&&source| source != page) {
        if newest(source, level)?.is_some() {
            return Ok(false);
        }
    }
    Ok(!sources.is_empty())
}

/// One entry with the effect on a page of all the layers below a level, or `None` if none has the page. If it is a
/// difference, it is from what lies beneath them all. `newest` gives a page's highest entry below a level.
pub fn fold<'a>(
    page: PageNo,
    below: u64,
    size: PageSize,
    newest: impl Fn(PageNo, u64) -> Result<Found<'a>, FormatError>,
) -> Result<Option<Entry>> {
    let run = || {
        let Some((level, top)) = newest(page, below)? else { return Ok(None) };
        if matches!(top.kind, Kind::Image | Kind::Gone) || is_lowest((level, page), &top, size, &newest)? {
            return Ok(Some(top.into_owned()));
        }
        let (checksum, whole) = (top.checksum, Gap { start: 0, end: size.bytes() as u32, offset: 0 });
        let mut draft =
            Draft { size, bytes: vec![0; size.bytes()], waiting: BTreeMap::new(), left: Vec::new() };
        let mut next = Some(((level, page), (top, vec![whole])));
        while let Some(highest) = next {
            draft.descend(highest, &newest)?;
            next = draft.waiting.pop_last();
        }
        draft.finish(page, checksum).map(Some)
    };
    run().map_err(Error::in_page(page))
}

/// A page's image, if it is in the group whose whole stack this is.
pub fn find_in(stack: &[impl Deref<Target = Block>], page: PageNo, size: PageSize) -> Result<Option<Entry>> {
    let newest = |page, below| {
        let mut blocks = stack[..below as usize].iter().enumerate().rev();
        Ok(blocks.find_map(|(level, block)| Some((level as u64, Cow::Owned(block.get(page)?)))))
    };
    Ok(fold(page, stack.len() as u64, size, newest)?.filter(|entry| entry.kind != Kind::Gone))
}

/// Folds layers, the lowest first, into one entry for each page. `whole` says that nothing lies beneath them.
pub fn flatten(
    layers: &[BTreeMap<PageNo, Entry>],
    whole: bool,
    size: PageSize,
) -> Result<BTreeMap<PageNo, Entry>> {
    let top = layers.len() as u64;
    let levels = (0..).zip(layers);
    let mut versions: Vec<_> =
        levels.flat_map(|(level, layer)| layer.iter().map(move |(&page, it)| ((page, level), it))).collect();
    versions.sort_unstable_by_key(|&(place, _)| place);
    let highest = |page, below| {
        let &((of, level), entry) = versions[..versions.partition_point(|it| it.0 < (page, below))].last()?;
        (of == page).then_some((level, Cow::Borrowed(entry)))
    };
    // Neighbours copy from the same pages, which are expanded only once.
    let expanded = RefCell::new(FxHashMap::default());
    let newest = |page, below| match highest(page, below) {
        Some((level, entry)) if below < top && entry.packed => {
            let mut expanded = expanded.borrow_mut();
            let entry = expanded.entry((level, page)).or_insert_with(|| entry.expanded(size));
            Ok(Some((level, Cow::Owned(entry.clone()?))))
        }
        found => Ok(found),
    };
    let mut flat = Vec::new();
    for page in versions.chunk_by(|a, b| a.0.0 == b.0.0).map(|versions| versions[0].0.0) {
        let entry = fold(page, top, size, newest)?.expect("some layer has it");
        if !(whole && entry.kind == Kind::Gone) {
            flat.push((page, entry));
        }
    }
    Ok(flat.into_iter().collect())
}
