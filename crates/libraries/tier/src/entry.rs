//! An entry is a range of one object, in consecutive sectors of the file of ranges.
//!
//! ```text
//! sector  | 4,088 bytes of the object, or zeros past the entry's end | mark: u32 | CRC-32C |
//! record  | "TWt1" | database: u128 | nonce: u64 | offset, length, first sector, salt: u32 | kept at, era: u64 | CRC-32C |
//! ```
//!
//! A sector's mark is its number plus its entry's random salt. So a sector is refused by any entry but the one that wrote
//! it, whatever the two files have been through.

use std::ops::Range;

use bytes::{Buf, BufMut};
use tidewell_core::{DatabaseId, Timestamp, checksum};
use tidewell_layer_format::{ObjectId, database_of};

pub const SECTOR_BYTES: usize = 4096;
pub const PAYLOAD_BYTES: u32 = 4088;
pub const RECORD_BYTES: usize = 64;
const MAGIC: &[u8] = b"TWt1";

/// An object's nonce is random, and no object is ever written again with other bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Object {
    /// As bytes, which need no padding.
    database: [u8; 16],
    nonce: u64,
}

impl Object {
    pub fn new(database: DatabaseId, nonce: u64) -> Self {
        Self { database: database.0.to_be_bytes(), nonce }
    }

    /// Nothing for a key without a nonce, whose object might change.
    pub fn of(key: &str) -> Option<Self> {
        Some(Self::new(database_of(key)?, ObjectId::named(key.rsplit_once('/')?.1)?.nonce))
    }

    pub fn database(&self) -> DatabaseId {
        DatabaseId(u128::from_be_bytes(self.database))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub object: Object,
    pub offset: u32,
    pub length: u32,
    pub sector: u32,
    pub salt: u32,
    pub kept_at: Timestamp,
    pub era: u64,
}

impl Entry {
    pub fn end(&self) -> u32 {
        self.offset + self.length
    }

    pub fn sectors(&self) -> Range<u32> {
        self.sector..self.sector + self.length.div_ceil(PAYLOAD_BYTES)
    }

    /// An entry for some of its sectors, counted from its first.
    pub fn part(&self, sectors: Range<u32>) -> Self {
        let (start, end) =
            (sectors.start * PAYLOAD_BYTES, self.length.min(sectors.end.saturating_mul(PAYLOAD_BYTES)));
        Self {
            offset: self.offset + start,
            length: end - start,
            sector: self.sector + sectors.start,
            ..*self
        }
    }

    pub fn record(&self) -> [u8; RECORD_BYTES] {
        let mut record = [0; RECORD_BYTES];
        let mut rest = &mut record[..];
        rest.put_slice(MAGIC);
        rest.put_u128_le(self.object.database().0);
        rest.put_u64_le(self.object.nonce);
        for word in [self.offset, self.length, self.sector, self.salt] {
            rest.put_u32_le(word);
        }
        rest.put_u64_le(self.kept_at.0);
        rest.put_u64_le(self.era);
        end_with_checksum(&mut record);
        record
    }

    pub fn from_record(record: &[u8; RECORD_BYTES]) -> Option<Self> {
        let mut rest = checked(record)?.strip_prefix(MAGIC)?;
        let object = Object::new(DatabaseId(rest.get_u128_le()), rest.get_u64_le());
        let [offset, length, sector, salt] = [(); 4].map(|()| rest.get_u32_le());
        offset.checked_add(length).and(sector.checked_add(length)).filter(|_| length > 0)?;
        Some(Self {
            object,
            offset,
            length,
            sector,
            salt,
            kept_at: Timestamp(rest.get_u64_le()),
            era: rest.get_u64_le(),
        })
    }

    fn mark(&self, number: u32) -> [u8; 4] {
        self.salt.wrapping_add(number).to_le_bytes()
    }

    pub fn fill_sector(&self, number: u32, sector: &mut [u8], payload: &[u8]) {
        sector[..payload.len()].copy_from_slice(payload);
        sector[payload.len()..].fill(0);
        sector[PAYLOAD_BYTES as usize..][..4].copy_from_slice(&self.mark(number));
        end_with_checksum(sector);
    }

    pub fn payload<'a>(&self, number: u32, sector: &'a [u8]) -> Option<&'a [u8]> {
        checked(sector)?.strip_suffix(&self.mark(number))
    }
}

fn end_with_checksum(bytes: &mut [u8]) {
    let (covered, sum) = bytes.split_last_chunk_mut().expect("it has room for one");
    *sum = checksum(covered).to_le_bytes();
}

fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (covered, sum) = bytes.split_last_chunk()?;
    (*sum == checksum(covered).to_le_bytes()).then_some(covered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_has_its_fixed_bytes_and_any_changed_bit_voids_it() {
        let object = Object::new(DatabaseId(1), 2);
        let entry = Entry { object, offset: 3, length: 4, sector: 5, salt: 6, kept_at: Timestamp(7), era: 8 };
        let record = entry.record();
        assert_eq!(
            &record[..60],
            b"TWt1\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x03\0\0\0\x04\0\0\0\x05\0\0\0\x06\0\0\0\
              \x07\0\0\0\0\0\0\0\x08\0\0\0\0\0\0\0"
        );
        assert_eq!(Entry::from_record(&record), Some(entry));
        for bit in 0..8 * RECORD_BYTES {
            let mut damaged = record;
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Entry::from_record(&damaged), None);
        }
    }
}
