//! The envelope around every stored value.
//!
//! ```text
//! | magic: 4 | version: u16 | length: u32 | payload: length | CRC-32C of all before it: u32 |
//! ```
//!
//! Integers are little-endian, and the payload is postcard. Postcard has no field names, so any change to a
//! type's fields needs a new version.

use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = 10;
const CHECKSUM_BYTES: usize = 4;

/// CRC-32C, which shows damage. It doesn't show that one envelope has taken the place of another as long, since all
/// bytes that end in their own checksum have the same one.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The [`checksum`] of the parts laid end to end.
pub fn checksum_of_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> u32 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    parts.into_iter().for_each(|part| digest.update(part));
    digest.finalize() as u32
}

/// Half of a CRC-64/NVME, which tells apart bytes that may hold their own [`checksum`].
pub fn fingerprint(bytes: &[u8]) -> u32 {
    crc_fast::crc64_nvme(bytes) as u32
}

/// Spreads a number's bits, as SplitMix64 does. Stored signposts depend on it.
#[inline]
pub fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Why bytes from a disk, a peer or the store can't be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the {0} is cut short or has the wrong length")]
    Length(&'static str),
    #[error("the bytes are not a {0}")]
    Magic(&'static str),
    #[error("the {0} has format version {1}, which this release can't read")]
    Version(&'static str, u16),
    #[error("the {0} fails its checksum")]
    Checksum(&'static str),
    #[error("the {0} is malformed")]
    Malformed(&'static str),
}

/// A value that is stored in an envelope.
pub trait Format: Serialize + DeserializeOwned {
    /// What errors call it.
    const NAME: &'static str;
    const MAGIC: [u8; 4];
    const VERSION: u16;

    fn encode(&self) -> Vec<u8> {
        self.encode_in(256)
    }

    /// The same, in a buffer that starts with this capacity.
    fn encode_in(&self, capacity: usize) -> Vec<u8> {
        let mut header = Vec::with_capacity(capacity);
        header.extend_from_slice(&Self::MAGIC);
        header.extend_from_slice(&Self::VERSION.to_le_bytes());
        header.extend_from_slice(&[0; 4]);
        let mut bytes = append_postcard(self, header);
        let length = u32::try_from(bytes.len() - HEADER_BYTES).expect("a stored value is under 4 GiB");
        bytes[6..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(&checksum(&bytes).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        postcard::from_bytes(Self::payload(bytes)?).map_err(|_| FormatError::Malformed(Self::NAME))
    }

    /// What is inside a sound envelope of this type and version.
    fn payload(bytes: &[u8]) -> Result<&[u8], FormatError> {
        let short = FormatError::Length(Self::NAME);
        let (covered, stored) = bytes.split_last_chunk::<CHECKSUM_BYTES>().ok_or(short.clone())?;
        let (header, payload) = covered.split_first_chunk::<HEADER_BYTES>().ok_or(short.clone())?;
        let [m0, m1, m2, m3, v0, v1, length @ ..] = *header;
        if [m0, m1, m2, m3] != Self::MAGIC {
            return Err(FormatError::Magic(Self::NAME));
        }
        if u32::from_le_bytes(length) as usize != payload.len() {
            return Err(short);
        }
        if checksum(covered) != u32::from_le_bytes(*stored) {
            return Err(FormatError::Checksum(Self::NAME));
        }
        match u16::from_le_bytes([v0, v1]) {
            version if version == Self::VERSION => Ok(payload),
            version => Err(FormatError::Version(Self::NAME, version)),
        }
    }

    /// Decodes the envelope that `bytes` start with, and gives what follows it.
    fn decode_first(bytes: &[u8]) -> Result<(Self, &[u8]), FormatError> {
        let split = bytes.first_chunk::<HEADER_BYTES>().and_then(|&[.., l0, l1, l2, l3]| {
            bytes.split_at_checked(
                HEADER_BYTES + u32::from_le_bytes([l0, l1, l2, l3]) as usize + CHECKSUM_BYTES,
            )
        });
        let (first, rest) = split.ok_or(FormatError::Length(Self::NAME))?;
        Ok((Self::decode(first)?, rest))
    }
}

/// Appends a value's postcard encoding to a buffer.
pub fn append_postcard<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Appending(buffer)).expect("writing to memory succeeds")
}

/// Room for the fields that follow a long one. The first of them would otherwise double the buffer, and copy it.
const TRAILING_BYTES_MAX: usize = 1024;

/// Postcard writes most fields a byte at a time, and as an `io::Write` a vector would call `memcpy` for each.
struct Appending(Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => {
                if bytes.len() > self.0.spare_capacity_mut().len() {
                    self.0.reserve(bytes.len() + (bytes.len() / 16).min(TRAILING_BYTES_MAX));
                }
                self.0.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}
