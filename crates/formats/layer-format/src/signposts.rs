//! Signposts: a stored hash table from *clues* to the pages that lead to them, which a wake reads beside the head.
//!
//! A row that is sought through an index takes three rounds: the head, the index's group, and the row's. The value
//! sought is known from the start, so its signpost arrives with the head, and both groups are then fetched together.
//!
//! ```text
//! each 4 KiB bucket: | "TWg1" | 679 × (fingerprint: u16, page: u32, or zeros) | 2 zeros | seal |
//! ```
//!
//! What a clue stands for is the engine's business, which makes the table in a *survey* and hands it over. A table
//! is never updated, only replaced. One that is out of date, wrong or gone costs time and never a wrong answer.

use bytes::Bytes;
use tidewell_core::{Clue, FormatError, PageNo, Signposts};

use crate::{ObjectId, Result, word};

pub const MAGIC: &[u8; 4] = b"TWg1";
pub const BUCKET_BYTES: u32 = 4096;
pub const UNSEALED_BYTES: usize = 4080;
pub const POST_BYTES: usize = 6;
/// A clue that leads to more places than this is no help.
pub const PAGES_A_CLUE_MAX: usize = 2;

pub fn object(signposts: &Signposts) -> ObjectId {
    ObjectId { generation: signposts.generation, nonce: signposts.nonce }
}

pub fn object_bytes(signposts: &Signposts) -> u64 {
    u64::from(signposts.buckets) * u64::from(BUCKET_BYTES)
}

pub fn bucket_of(clue: Clue, buckets: u32) -> u32 {
    (((clue.0 >> 32) * u64::from(buckets)) >> 32) as u32
}

pub fn fingerprint(clue: Clue) -> [u8; 2] {
    ((clue.0 >> 16) as u16).to_le_bytes()
}

pub fn search(bucket: &Bytes, clue: Clue) -> Result<Vec<PageNo>, FormatError> {
    let posts = bucket.strip_prefix(MAGIC).ok_or(FormatError::Magic("bucket of signposts"))?;
    let matching = posts.as_chunks::<POST_BYTES>().0.iter().filter(|post| post[..2] == fingerprint(clue));
    Ok(matching.map(|post| PageNo(word(post, 2))).take(PAGES_A_CLUE_MAX).collect())
}
