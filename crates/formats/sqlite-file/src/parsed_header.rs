//! The whole header of a file that comes from outside, or leaves for it.

use std::ops::Range;

use tidewell_core::PageSize;

use crate::digits::Digits;
use crate::header::{lock_page, reserved_bytes};
use crate::words::{u16_at, u32_at};

pub const HEADER_BYTES: usize = 100;
pub const MAGIC: &[u8; 16] = b"SQLite format 3\0";
const USABLE_BYTES_MIN: usize = 480;
/// Among the bytes that SQLite reserves: [`READER_TAG`], the file's change counter, and a version.
const READER_NOTE: Range<usize> = 76..88;
const READER_TAG: [u8; 4] = *b"TWrv";
/// Also among them: [`EXPORT_TAG`] XOR the file's change counter, so that any later write makes it void.
const EXPORT_NOTE: Range<usize> = 72..76;
const EXPORT_TAG: [u8; 4] = *b"TWex";

/// Why a file isn't a sound database, in words for its owner.
#[derive(Debug)]
pub struct Invalid(pub String);

impl Invalid {
    pub fn damaged(cause: impl std::fmt::Display) -> Self {
        Self(format!("the database file is damaged: {cause}"))
    }
}

#[derive(Clone, Copy)]
pub struct Header {
    pub page_size: PageSize,
    /// A page's bytes less those reserved at its end.
    pub usable_bytes: usize,
    /// Absent if the last writer was too old to keep it. The file's length then says.
    pub page_count: Option<u32>,
    pub first_free_trunk: u32,
    pub free_pages: u32,
    /// Zero unless the file uses auto-vacuum.
    pub largest_root: u32,
    /// 1 for UTF-8, 2 for little-endian UTF-16 and 3 for big-endian. Zero until a table is made.
    pub encoding: u32,
    /// Older formats store a descending index in ascending order.
    pub has_descending: bool,
    /// Its latest commits may be in a write-ahead log beside it.
    pub is_in_wal_mode: bool,
}

impl Header {
    /// Parses the start of a file. `start` is shorter than a header only if the file is.
    pub fn parse(start: &[u8]) -> Result<Self, Invalid> {
        if start.is_empty() || !start.iter().zip(MAGIC).all(|(byte, expected)| byte == expected) {
            return Err(Invalid(format!("this is not a SQLite database file: {}", guess(start))));
        }
        let Some(bytes) = start.first_chunk::<HEADER_BYTES>() else {
            return Err(Invalid("the database file is cut short within its header".into()));
        };
        let word = |at| u32_at(bytes, at).unwrap_or_default();
        let page_bytes = u16_at(bytes, 16).filter(|&bytes| bytes != 1).unwrap_or(65_536);
        let header = Self {
            page_size: PageSize::try_from(page_bytes as u32).map_err(Invalid::damaged)?,
            usable_bytes: page_bytes - usize::from(reserved_bytes(bytes)),
            page_count: Some(word(28)).filter(|&count| count > 0 && word(24) == word(92)),
            first_free_trunk: word(32),
            free_pages: word(36),
            largest_root: word(52),
            encoding: word(56),
            has_descending: word(44) == 4,
            is_in_wal_mode: bytes[19] == 2,
        };
        // An embedded replica has the write version 3.
        if bytes[18] > 3 || bytes[19] > 2 || word(44) > 4 {
            return Err(Invalid("the database file has a format version that SQLite 3 doesn't write".into()));
        }
        let incremental_without_auto_vacuum = header.largest_root == 0 && word(64) != 0;
        if bytes[21..24] != [64, 32, 32]
            || header.usable_bytes < USABLE_BYTES_MIN
            || header.encoding > 3
            || incremental_without_auto_vacuum
        {
            return Err(Invalid::damaged("its header is malformed"));
        }
        Ok(header)
    }

    pub fn lock_page(&self) -> u32 {
        lock_page(self.page_size.bytes())
    }
}

/// Says what a file that people bring by mistake seems to be.
fn guess(start: &[u8]) -> &'static str {
    match start {
        [] => "it is empty",
        [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] | [b'P', b'K', 3, 4, ..] | [0xfd, b'7', b'z', ..] => {
            "it is compressed, so unpack it first"
        }
        [0x37, 0x7f, 0x06, 0x82 | 0x83, ..] => "it is a write-ahead log, so import the database beside it",
        _ if start
            .iter()
            .take(HEADER_BYTES)
            .all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace()) =>
        {
            "it is text, and `tidewell db import` loads SQL dumps"
        }
        _ => "it lacks SQLite's header, and may be encrypted",
    }
}

/// Makes page 1 that of a file with no write-ahead log, whose header knows its length.
pub fn normalize(first_page: &mut [u8], page_count: u32) {
    first_page[18..20].fill(1);
    first_page[28..32].copy_from_slice(&page_count.to_be_bytes());
    first_page.copy_within(24..28, 92);
}

fn writer_version(header: &[u8]) -> u32 {
    u32_at(header, 96).unwrap_or_default()
}

fn change_counter(header: &[u8]) -> [u8; 4] {
    u32_at(header, 24).unwrap_or_default().to_be_bytes()
}

/// Tells an import which SQLite's values an upload's rows have, where its writer's version must stand for its [`Digits`].
pub fn note_reader(header: &mut [u8], version: u32) {
    if version != writer_version(header) {
        let note = [READER_TAG, change_counter(header), version.to_be_bytes()];
        header[READER_NOTE].copy_from_slice(note.as_flattened());
    }
}

/// Gives that version, or the writer's if the file has changed since. Erases the note.
pub fn take_reader(header: &mut [u8]) -> u32 {
    let Some(note) = header[READER_NOTE].strip_prefix(&READER_TAG) else { return writer_version(header) };
    let noted = note.strip_prefix(&change_counter(header)).and_then(|version| u32_at(version, 0));
    header[READER_NOTE].fill(0);
    noted.unwrap_or(writer_version(header))
}

fn export_note(header: &[u8]) -> [u8; 4] {
    (u32::from_be_bytes(EXPORT_TAG) ^ u32::from_be_bytes(change_counter(header))).to_be_bytes()
}

/// Tells an import that the file is as Tidewell exported it.
pub fn note_export(header: &mut [u8]) {
    let note = export_note(header);
    header[EXPORT_NOTE].copy_from_slice(&note);
}

/// Whether the file has that note, and hasn't changed since. Erases the note.
pub fn take_export_note(header: &mut [u8]) -> bool {
    let is_noted = header[EXPORT_NOTE] == export_note(header);
    if is_noted {
        header[EXPORT_NOTE].fill(0);
    }
    is_noted
}

/// A file with nothing in it, which unlike one of no bytes can be imported again.
pub fn empty_database() -> Vec<u8> {
    let mut page = vec![0; PageSize::DEFAULT.bytes()];
    let size = (page.len() as u16).to_be_bytes();
    page[..16].copy_from_slice(MAGIC);
    page[16..18].copy_from_slice(&size);
    page[21..24].copy_from_slice(&[64, 32, 32]);
    page[HEADER_BYTES..][..8].copy_from_slice(&[13, 0, 0, 0, 0, size[0], size[1], 0]);
    normalize(&mut page, 1);
    Digits::default().mark_file(&mut page);
    page
}
