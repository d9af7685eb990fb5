//! The fields of SQLite's 100-byte file header, at the start of page 1.

use std::ops::Range;

use tidewell_core::PageSize;

/// What SQLite compares at the start of a transaction, to decide whether its page cache is still good.
pub const FILE_VERSION: Range<usize> = 24..40;
/// The page size, then the two bytes that are 1 for a rollback journal and 2 for WAL.
pub const LAYOUT: Range<usize> = 16..20;

/// SQLite locks bytes at this offset, and never uses the page that holds them.
const LOCK_OFFSET: usize = 1 << 30;
const RESERVED_BYTES: usize = 20;
const CHANGE_COUNTER: Range<usize> = 24..28;
const FREE_PAGE_COUNT: Range<usize> = 36..40;
const SCHEMA_COOKIE: Range<usize> = 40..44;
const ENCODING: Range<usize> = 56..60;
const USER_VERSION: Range<usize> = 60..64;
const APPLICATION_ID: Range<usize> = 68..72;
/// A copy of the change counter, and the version of SQLite that wrote it.
const WRITER: Range<usize> = 92..100;

/// The only value of [`LAYOUT`] that SQLite may see or commit.
pub fn layout(page_size: PageSize) -> [u8; 4] {
    [(page_size.bytes() >> 8) as u8, (page_size.bytes() >> 16) as u8, 1, 1]
}

/// How many bytes at the end of each page SQLite leaves alone.
pub fn reserved_bytes(page: &[u8]) -> u8 {
    page[RESERVED_BYTES]
}

pub fn is_utf8(page: &[u8]) -> bool {
    page[ENCODING] == 1u32.to_be_bytes()
}

pub fn has_free_pages(page: &[u8]) -> bool {
    page[FREE_PAGE_COUNT] != [0; 4]
}

/// The page that SQLite never uses.
pub fn lock_page(page_bytes: usize) -> u32 {
    (LOCK_OFFSET / page_bytes + 1) as u32
}

pub fn schema_cookie(page: &[u8]) -> [u8; 4] {
    page[SCHEMA_COOKIE].try_into().expect("the field has four bytes")
}

/// Whether two images of page 1 are the same but for what every commit stamps on it.
pub fn same_but_for_counters(old: &[u8], new: &[u8]) -> bool {
    [0..CHANGE_COUNTER.start, CHANGE_COUNTER.end..WRITER.start, WRITER.end..new.len()]
        .into_iter()
        .all(|range| old[range.clone()] == new[range])
}

/// All of page 1 on which the parse of a schema can depend.
pub fn parsed_parts(page: &[u8]) -> [&[u8]; 3] {
    [&page[..FILE_VERSION.start], &page[FILE_VERSION.end..WRITER.start], &page[WRITER.end..]]
}

/// Whether this is the page 1 that SQLite makes up for an empty file as soon as it takes the write lock.
pub fn is_blank(page: &[u8]) -> bool {
    [SCHEMA_COOKIE, USER_VERSION, APPLICATION_ID].into_iter().all(|field| page[field] == [0; 4])
}
