//! Text functions that give SQLite's results in bounded time.
//!
//! SQLite's own take the product of their arguments' lengths, within one instruction that no limit can interrupt.
//! With large values that is hours. Text here is UTF-8 that need not be valid.

use std::borrow::Cow;
use std::collections::BTreeSet;

use memchr::memmem;

/// About a second's work.
const TRIM_COMPARISONS_MAX: u64 = 1 << 28;

/// `None` from any of these means that the arguments or the result are too big.
pub type Text<'a> = Option<Cow<'a, [u8]>>;

fn is_continuation(byte: u8) -> bool {
    byte & 0xc0 == 0x80
}

fn until_nul(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// As SQLite decodes: a leading byte takes all the continuations after it, and a stray one stands for itself.
fn code_points(text: &[u8]) -> impl Iterator<Item = u32> {
    let mut bytes = text.iter().copied().peekable();
    std::iter::from_fn(move || {
        let first = bytes.next()?;
        if first < 0xc0 {
            return Some(first.into());
        }
        let mut point = u32::from(first) & 0xff >> first.leading_ones();
        while let Some(byte) = bytes.next_if(|byte| is_continuation(*byte)) {
            point = point << 6 | u32::from(byte & 0x3f);
        }
        Some(if matches!(point, ..0x80 | 0xd800..0xe000) { 0xfffd } else { point })
    })
}

pub fn instr(haystack: &[u8], needle: &[u8], is_text: bool) -> usize {
    match memmem::find(haystack, needle) {
        None => 0,
        Some(0) => 1,
        // Only the text's first byte can begin a character without looking like it.
        Some(at) if is_text && is_continuation(haystack[at]) => 0,
        Some(at) if is_text => 1 + haystack[1..=at].iter().filter(|byte| !is_continuation(**byte)).count(),
        Some(at) => at + 1,
    }
}

/// `pattern` is not empty.
pub fn replace<'a>(text: &'a [u8], pattern: &[u8], replacement: &[u8], bytes_max: usize) -> Text<'a> {
    let mut result = Vec::new();
    let mut copied = 0;
    for at in memmem::find_iter(text, pattern) {
        if result.len() + (at - copied) + replacement.len() > bytes_max {
            return None;
        }
        result.extend_from_slice(&text[copied..at]);
        result.extend_from_slice(replacement);
        copied = at + pattern.len();
    }
    if copied == 0 {
        return Some(text.into());
    }
    result.extend_from_slice(&text[copied..]);
    Some(result.into())
}

pub fn trim<'a>(mut text: &'a [u8], characters: &[u8], start: bool, end: bool) -> Text<'a> {
    let mut comparisons = 0;
    let mut strip = |strip: fn(&'a [u8], &[u8]) -> Option<&'a [u8]>| {
        'stripping: loop {
            let mut rest = until_nul(characters);
            while let [first, tail @ ..] = rest {
                let more = if *first >= 0xc0 {
                    tail.iter().take_while(|byte| is_continuation(**byte)).count()
                } else {
                    0
                };
                comparisons += 1 + more as u64;
                if comparisons > TRIM_COMPARISONS_MAX {
                    return None;
                }
                if let Some(stripped) = strip(text, &rest[..=more]) {
                    text = stripped;
                    continue 'stripping;
                }
                rest = &tail[more..];
            }
            return Some(());
        }
    };
    if start {
        strip(|text, character| text.strip_prefix(character))?;
    }
    if end {
        strip(|text, character| text.strip_suffix(character))?;
    }
    Some(text.into())
}

/// `None` if `text` isn't pairs of hex digits with only `separators` between them.
pub fn unhex(text: &[u8], separators: &[u8]) -> Option<Vec<u8>> {
    let separators: BTreeSet<u32> = code_points(separators).collect();
    let digit = |character| char::from_u32(character)?.to_digit(16);
    let (mut characters, mut bytes) = (code_points(until_nul(text)), Vec::new());
    while let Some(character) = characters.next() {
        match digit(character) {
            Some(high) => bytes.push((high << 4 | digit(characters.next()?)?) as u8),
            None if separators.contains(&character) => {}
            None => return None,
        }
    }
    Some(bytes)
}
