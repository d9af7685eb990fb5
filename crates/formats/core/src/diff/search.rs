//! Finds the differences of one transaction's pages.
//!
//! Most pages change in a few places, and are compared with their own old images alone. When a tree is rebalanced its
//! contents move between pages, so the bytes that the much-changed pages lose are then looked for in those and in the new
//! pages. A lost range is taken only once. That keeps to what has really moved, and no page comes to depend on
//! another merely because they hold similar text.

use bytes::Bytes;

use super::{Origin, Piece, Writer};
use crate::{PageNo, checksum};

/// Pages are compared a word at a time. An unchanged word ends a range, since it outweighs a step.
const WORD: usize = 8;
/// Most of a page is unchanged, and is skipped in strides this long. Comparing longer ones would be a call.
const STRIDE: usize = 32;
/// Or in leaps this long, by the C library, which uses the processor's widest instructions.
const LEAP: usize = 512;
/// An insertion into an array of small slots shifts its tail by about this much.
const SHIFTS: [isize; 8] = [-2, 2, -4, 4, -6, 6, -8, 8];
const SHIFTED_BYTES_MIN: usize = 2 * WORD;
/// Lost bytes are indexed in aligned windows, so any range of twice this length can be found.
const WINDOW: usize = 16;
/// Beyond this, a transaction's pages lend nothing, so that the index stays quick.
const LENDERS_BYTES_MAX: usize = 16 << 20;
/// For each page, to size the buffer.
const STEPS_BYTES_GUESS: usize = 192;
/// After each so many misses in a row the search takes longer steps, as fresh bytes are likely to follow.
const MISSES_A_GEAR: usize = 64;

/// For each page, with its old image if that is known and its new one: the new one's checksum, and a difference if one is
/// worth having. That is empty if nothing changed. The pages are all of one size.
pub fn between<'a>(
    pages: impl Iterator<Item = (PageNo, Option<&'a [u8]>, &'a [u8])>,
) -> Vec<(u32, Option<Bytes>)> {
    // All the differences share one buffer.
    let mut steps = Vec::with_capacity(pages.size_hint().0 * STEPS_BYTES_GUESS);
    let (mut found, mut lenders) = (Vec::with_capacity(pages.size_hint().0), Vec::new());
    let (mut much_changed, mut page_bytes) = (Vec::new(), 0);
    for (page, old, new) in pages {
        page_bytes = new.len();
        assert!(old.is_none_or(|old| old.len() == page_bytes
            && page_bytes.is_power_of_two()
            && page_bytes >= STRIDE));
        let (start, mut writer) = (steps.len(), Writer::after(page, steps));
        let changed_bytes = old.map(|old| in_place(&mut writer, old, new));
        steps = writer.finish();
        if changed_bytes.is_none_or(|bytes| bytes > page_bytes / 16) {
            much_changed.push((found.len(), page, old, new));
            let has_room = lenders.len() * page_bytes < LENDERS_BYTES_MAX;
            lenders.extend(old.filter(|_| has_room).map(|old| (page, old, new)));
        }
        let range =
            Some(start..steps.len()).filter(|range| old.is_some() && range.len() < page_bytes * 3 / 4);
        steps.truncate(range.as_ref().map_or(start, |range| range.end));
        // Now, while the page is in the processor's cache.
        found.push((checksum(new), range));
    }
    let may_gain =
        |&(index, ..): &(usize, _, _, _)| found[index].1.as_ref().is_none_or(|it| it.len() > page_bytes / 32);
    if much_changed.iter().any(may_gain)
        && let Some(mut lost) = Lost::index(lenders)
    {
        for (index, page, old, new) in much_changed {
            let best = &mut found[index].1;
            // A difference that needs other pages is dearer to read, so it has to save more than a little.
            let bytes_max = match best {
                Some(range) => range.len().saturating_sub(page_bytes / 32),
                None => page_bytes * if old.is_some() { 3 } else { 2 } / 4,
            };
            if bytes_max > 0 {
                let (start, mut writer) = (steps.len(), Writer::after(page, steps));
                lost.find_in(&mut writer, old, new);
                steps = writer.finish();
                if steps.len() - start < bytes_max {
                    *best = Some(start..steps.len())
                } else {
                    steps.truncate(start)
                }
            }
        }
    }
    let steps = Bytes::from(steps);
    found.into_iter().map(|(checksum, range)| (checksum, range.map(|range| steps.slice(range)))).collect()
}

#[inline]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("the caller has checked"))
}

/// How many bytes the two start with in common.
#[inline]
fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let (length, mut at) = (a.len().min(b.len()), 0);
    while at + LEAP <= length && a[at..at + LEAP] == b[at..at + LEAP] {
        at += LEAP;
    }
    while let (Some(a), Some(b)) = (a[at..].first_chunk::<STRIDE>(), b[at..].first_chunk::<STRIDE>()) {
        if a != b {
            break;
        }
        at += STRIDE;
    }
    while at + WORD <= length {
        match word(a, at) ^ word(b, at) {
            0 => at += WORD,
            differing => return at + differing.trailing_zeros() as usize / 8,
        }
    }
    at + a[at..].iter().zip(&b[at..]).take_while(|(a, b)| a == b).count()
}

/// How many bytes the two end with in common.
#[inline]
fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_rchunks::<WORD>().1.iter().rev().zip(b.as_rchunks::<WORD>().1.iter().rev());
    let whole = words.take_while(|(a, b)| a == b).count() * WORD;
    whole + a.iter().rev().zip(b.iter().rev()).skip(whole).take_while(|(a, b)| a == b).count()
}

/// Writes the difference from a page's own old image, and gives how many bytes have changed.
fn in_place(writer: &mut Writer, old: &[u8], new: &[u8]) -> usize {
    let (mut end, mut changed_bytes) = (0, 0);
    loop {
        let start = end + common_prefix(&old[end..], &new[end..]);
        if start == new.len() {
            return changed_bytes;
        }
        end = start - start % WORD + WORD;
        while end < new.len() && word(old, end) != word(new, end) {
            end += WORD;
        }
        end -= (word(old, end - WORD) ^ word(new, end - WORD)).leading_zeros() as usize / 8;
        changed_bytes += end - start;
        shifted_or_literal(writer, old, new, start, end, SHIFTS.len());
    }
}

/// Writes a changed range. Its tail may have shifted, and so may that of what is left, up to `depth` times.
fn shifted_or_literal(writer: &mut Writer, old: &[u8], new: &[u8], start: usize, end: usize, depth: usize) {
    let shifted = |&shift: &isize| {
        let old_end = end.checked_add_signed(shift).filter(|&it| (WORD..=old.len()).contains(&it))?;
        let is_likely = word(old, old_end - WORD) == word(new, end - WORD);
        let length = is_likely.then(|| common_suffix(&old[..old_end], &new[start..end]))?;
        let origin = Origin::Copy(writer.page, old_end - length);
        (length >= SHIFTED_BYTES_MIN).then_some(Piece { start: end - length, end, origin })
    };
    match (depth > 0 && end - start >= SHIFTED_BYTES_MIN).then(|| SHIFTS.iter().find_map(shifted)).flatten() {
        Some(tail) => {
            shifted_or_literal(writer, old, new, start, tail.start, depth - 1);
            writer.push(tail);
        }
        None => writer.literal(new, start, end),
    }
}

/// The bytes that some pages held and no longer hold in the same place.
struct Lost<'a> {
    /// Each with its old image and its new.
    lenders: Vec<(PageNo, &'a [u8], &'a [u8])>,
    /// Windows are numbered through all the lenders. A page has two to this power.
    page_bits: u32,
    is_available: Vec<bool>,
    /// By hash: a window's number, above a byte of its hash that is never zero.
    slots: Vec<u32>,
}

impl<'a> Lost<'a> {
    /// `None` if nothing was lost.
    fn index(lenders: Vec<(PageNo, &'a [u8], &'a [u8])>) -> Option<Self> {
        let page_bits = (lenders.first()?.1.len() / WINDOW).ilog2();
        // A page's empty space is no loss.
        let is_lost =
            |(old, new): (&[u8; WINDOW], &[u8; WINDOW])| old != new && word(old, 0) != word(old, WORD);
        let mut is_available = Vec::with_capacity(lenders.len() << page_bits);
        for (_, old, new) in &lenders {
            is_available.extend(old.as_chunks().0.iter().zip(new.as_chunks().0).map(is_lost));
        }
        let count = is_available.iter().filter(|&&is_lost| is_lost).count();
        if count < 2 {
            return None;
        }
        let mut slots = vec![0; (count * 3).next_power_of_two()];
        for (lender, (_, old, _)) in lenders.iter().enumerate() {
            let windows = (lender << page_bits..).zip(old.as_chunks::<WINDOW>().0);
            for (number, window) in windows.filter(|&(number, _)| is_available[number]) {
                let (slot, tag) = Self::hash(window, slots.len());
                slots[slot] = (number as u32) << 8 | u32::from(tag);
            }
        }
        Some(Self { lenders, page_bits, is_available, slots })
    }

    #[inline]
    fn hash(window: &[u8], slots: usize) -> (usize, u8) {
        let product = u128::from(word(window, 0) ^ 0x9e37_79b9_7f4a_7c15)
            * u128::from(word(window, WORD) ^ 0xbf58_476d_1ce4_e5b9);
        let hash = (product >> 64) as u64 ^ product as u64;
        (hash as usize & (slots - 1), (hash >> 56) as u8 | 1)
    }

    /// The lender and the offset of an available window that `bytes` start with.
    #[inline]
    fn find(&self, bytes: &[u8]) -> Option<(usize, usize)> {
        let (slot, tag) = Self::hash(bytes, self.slots.len());
        let number = Some(self.slots[slot]).filter(|&slot| slot as u8 == tag)? as usize >> 8;
        let (lender, offset) = (number >> self.page_bits, number % (1 << self.page_bits) * WINDOW);
        (self.is_available[number] && self.lenders[lender].1[offset..][..WINDOW] == bytes[..WINDOW])
            .then_some((lender, offset))
    }

    /// Writes a page's difference, made of what it has kept in place and of what the lenders have lost.
    fn find_in(&mut self, writer: &mut Writer, old: Option<&[u8]>, new: &[u8]) {
        let (page, mut written, mut at, mut misses) = (writer.page, 0, 0, 0);
        while at + WINDOW <= new.len() {
            let kept = old.filter(|old| word(old, at) == word(new, at)).map(|old| (page, old, at));
            let found = self.find(&new[at..]);
            let moved =
                found.map(|(lender, offset)| (self.lenders[lender].0, self.lenders[lender].1, offset));
            if kept.is_none() && moved.is_none() {
                // Odd steps meet the windows at every alignment.
                (at, misses) = (at + 1 + misses / MISSES_A_GEAR * 2, misses + 1);
                continue;
            }
            let extend = |(source, image, offset): (PageNo, &[u8], usize)| {
                let before = common_suffix(&image[..offset], &new[written..at]);
                let end = at + common_prefix(&image[offset..], &new[at..]);
                Piece { start: at - before, end, origin: Origin::Copy(source, offset - before) }
            };
            let pieces = moved.map(extend).into_iter().chain(kept.map(extend));
            let piece = pieces.max_by_key(|piece| piece.end - piece.start).expect("one of the two is there");
            if let (Some((lender, _)), Origin::Copy(source, offset)) = (found, piece.origin)
                && (source, offset) != (page, piece.start)
            {
                let windows = &mut self.is_available[lender << self.page_bits..];
                windows[offset.div_ceil(WINDOW)..(offset + piece.end - piece.start) / WINDOW].fill(false);
            }
            writer.literal(new, written, piece.start);
            writer.push(piece);
            (written, at, misses) = (piece.end, piece.end, 0);
        }
        writer.literal(new, written, new.len());
    }
}
