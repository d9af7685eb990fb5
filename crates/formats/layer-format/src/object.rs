//! The sealed pieces inside objects.
//!
//! Nothing stored names its own database. The catalog's row vouches for the head, and the head for every piece,
//! so a copy of a database is a byte-for-byte copy of its objects under another prefix.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, FormatError, checksum};

use crate::{Error, ObjectId, ObjectName, Result};

/// `| the object's nonce: u64 | the piece's offset: u32 | CRC-32C of all before it: u32 |`
pub const SEAL_BYTES: usize = 16;

/// The little-endian `u32` at `offset`.
pub fn word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the length was checked"))
}

/// A sealed piece of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    /// The ancestor that owns the object, if it isn't the database's own.
    pub owner: Option<DatabaseId>,
    pub object: ObjectId,
    pub offset: u32,
    pub length: u32,
}

impl Extent {
    /// Binds a piece to the place where it will be stored, so that it is refused anywhere else.
    pub fn seal(mut piece: Vec<u8>, object: ObjectId, offset: u32) -> (Self, Bytes) {
        piece.reserve_exact(SEAL_BYTES);
        piece.extend_from_slice(&object.nonce.to_le_bytes());
        piece.extend_from_slice(&offset.to_le_bytes());
        piece.extend_from_slice(&checksum(&piece).to_le_bytes());
        let length = u32::try_from(piece.len()).expect("a piece is under 4 GiB");
        (Self { owner: None, object, offset, length }, piece.into())
    }

    pub fn sealed_length(piece: &[u8]) -> u32 {
        (piece.len() + SEAL_BYTES) as u32
    }

    /// The piece inside bytes that this process has just sealed.
    pub fn inside(sealed: &Bytes) -> Bytes {
        sealed.slice(..sealed.len() - SEAL_BYTES)
    }

    pub fn unseal(&self, sealed: Bytes) -> Result<Bytes, FormatError> {
        const NAME: &str = "stored piece";
        let (_, seal) = sealed.split_last_chunk::<SEAL_BYTES>().ok_or(FormatError::Length(NAME))?;
        if seal[12..] != checksum(&sealed[..sealed.len() - 4]).to_le_bytes() {
            return Err(FormatError::Checksum(NAME));
        }
        if seal[..8] != self.object.nonce.to_le_bytes() || seal[8..12] != self.offset.to_le_bytes() {
            return Err(FormatError::Magic("piece of this object"));
        }
        Ok(Self::inside(&sealed))
    }

    /// The first piece whose seal lies in these bytes of an object, which start at `at`. Nothing is checked yet.
    pub fn first_sealed_in(bytes: &[u8], at: u64, object: ObjectId) -> Option<Self> {
        bytes.windows(SEAL_BYTES).zip(at + SEAL_BYTES as u64..).find_map(|(seal, end)| {
            let offset = seal.starts_with(&object.nonce.to_le_bytes()).then(|| word(seal, 8))?;
            Some(Self { owner: None, object, offset, length: u32::try_from(end).ok()?.checked_sub(offset)? })
        })
    }

    /// Unseals what was read from the object at `key`, and decodes it.
    pub fn open<T>(
        &self,
        key: &str,
        sealed: Bytes,
        decode: impl Fn(Bytes) -> Result<T, FormatError>,
    ) -> Result<T> {
        let broken = |cause| Error::in_store(key, Some((self.offset, self.length)), cause);
        decode(self.unseal(sealed).map_err(broken)?).map_err(in_object(key))
    }

    pub fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }

    pub fn key(&self, database: DatabaseId) -> String {
        self.object.key(self.owner.unwrap_or(database))
    }
}

pub fn in_object(key: &str) -> impl Fn(FormatError) -> Error {
    move |cause| Error::damaged(ObjectName::of(key), cause)
}
