//! Byte-range differences between two images of a page.
//!
//! A difference is a run of ranges, each `| offset: u16 | length - 1: u16 | bytes |`, little-endian.

use crate::FormatError;

/// Pages are compared a word at a time. An unchanged word ends a range, since it outweighs a range's header.
const WORD: usize = 8;
/// Most of a page is unchanged, and is skipped in strides this long.
const STRIDE: usize = 128;
const MALFORMED: FormatError = FormatError::Malformed("page difference");

/// The ranges that turn `old` into `new`. Empty if they are equal.
pub fn between(old: &[u8], new: &[u8]) -> Vec<u8> {
    assert!(old.len() == new.len() && new.len().is_multiple_of(STRIDE) && new.len() <= 65_536);
    let ((old_strides, _), (new_strides, _)) = (old.as_chunks::<STRIDE>(), new.as_chunks::<STRIDE>());
    let ((old_words, _), (new_words, _)) = (old.as_chunks::<WORD>(), new.as_chunks::<WORD>());
    let same_word = |at: usize| old_words[at / WORD] == new_words[at / WORD];
    // With no early exit this compiles to a few vector instructions, where `==` would be a call.
    let same_stride = |at: usize| {
        let pairs = old_strides[at / STRIDE].iter().zip(&new_strides[at / STRIDE]);
        pairs.fold(0, |differing, (old, new)| differing | (old ^ new)) == 0
    };
    let mut ranges = Vec::new();
    let mut at = 0;
    while at < new.len() {
        if at.is_multiple_of(STRIDE) && same_stride(at) {
            at += STRIDE;
        } else if same_word(at) {
            at += WORD;
        } else {
            let mut start = at;
            while at < new.len() && !same_word(at) {
                at += WORD;
            }
            let mut end = at;
            while old[start] == new[start] {
                start += 1;
            }
            while old[end - 1] == new[end - 1] {
                end -= 1;
            }
            ranges.reserve(STRIDE / 2 + end - start);
            push(&mut ranges, start, &new[start..end]);
        }
    }
    ranges
}

/// Adds a range, which is not empty.
#[inline]
pub fn push(ranges: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    ranges.extend_from_slice(&(offset as u16).to_le_bytes());
    ranges.extend_from_slice(&((bytes.len() - 1) as u16).to_le_bytes());
    ranges.extend_from_slice(bytes);
}

/// Takes the first range off, and gives its offset and its bytes.
#[inline]
fn take<'a>(ranges: &mut &'a [u8]) -> Result<(usize, &'a [u8]), FormatError> {
    let (&[o0, o1, l0, l1], rest) = ranges.split_first_chunk().ok_or(MALFORMED)?;
    let length = usize::from(u16::from_le_bytes([l0, l1])) + 1;
    let bytes;
    (bytes, *ranges) = rest.split_at_checked(length).ok_or(MALFORMED)?;
    Ok((usize::from(u16::from_le_bytes([o0, o1])), bytes))
}

/// Copies each range into `page`.
pub fn apply(mut ranges: &[u8], page: &mut [u8]) -> Result<(), FormatError> {
    while !ranges.is_empty() {
        let (offset, bytes) = take(&mut ranges)?;
        page.get_mut(offset..offset + bytes.len()).ok_or(MALFORMED)?.copy_from_slice(bytes);
    }
    Ok(())
}

/// Each range's offset and bytes. Nothing follows an error.
pub fn ranges(mut ranges: &[u8]) -> impl Iterator<Item = Result<(usize, &[u8]), FormatError>> {
    std::iter::from_fn(move || (!ranges.is_empty()).then(|| take(&mut ranges).inspect_err(|_| ranges = &[])))
}
