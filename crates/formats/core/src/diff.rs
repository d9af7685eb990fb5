//! Byte-range differences between two images of a page.
//!
//! A difference is a run of ranges, each `| offset: u16 | length - 1: u16 | bytes |`, little-endian.

use crate::FormatError;

/// Pages are compared a word at a time. An unchanged word ends a range, since it outweighs a range's header.
const WORD: usize = 8;
/// Most of a page is unchanged, and is skipped in strides this long.
const STRIDE: usize = 128;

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
            ranges.extend_from_slice(&(start as u16).to_le_bytes());
            ranges.extend_from_slice(&((end - start - 1) as u16).to_le_bytes());
            ranges.extend_from_slice(&new[start..end]);
        }
    }
    ranges
}

/// Copies each range into `page`.
pub fn apply(mut ranges: &[u8], page: &mut [u8]) -> Result<(), FormatError> {
    const MALFORMED: FormatError = FormatError::Malformed("page difference");
    while !ranges.is_empty() {
        let (&[o0, o1, l0, l1], rest) = ranges.split_first_chunk().ok_or(MALFORMED)?;
        let offset = usize::from(u16::from_le_bytes([o0, o1]));
        let length = usize::from(u16::from_le_bytes([l0, l1])) + 1;
        let (bytes, rest) = rest.split_at_checked(length).ok_or(MALFORMED)?;
        page.get_mut(offset..offset + length).ok_or(MALFORMED)?.copy_from_slice(bytes);
        ranges = rest;
    }
    Ok(())
}
