//! Writes a table of signposts.

use std::path::Path;
use std::sync::Arc;

use tidewell_core::{Clue, DatabaseId, Generation, PageNo, Signposts};
use tidewell_layer_format::signposts::{
    BUCKET_BYTES, MAGIC, PAGES_A_CLUE_MAX, POST_BYTES, UNSEALED_BYTES, bucket_of, fingerprint,
};
use tidewell_layer_format::{ObjectId, Result, prefix, word};
use tidewell_layer_reader::{Store, blocking};

use crate::pack::Packer;
use crate::scratch::Scratch;

/// Of 679. One signpost in 30,000 then finds its bucket full, and is left out.
const POSTS_A_BUCKET: u64 = 610;
const BUCKETS_MAX: u64 = (u32::MAX / BUCKET_BYTES) as u64;
/// The table is at most this part of its database.
const DATABASE_BYTES_A_BYTE: u64 = 16;
/// The writer sorts by a clue's top byte on disk, and by the rest in memory.
const PARTS: usize = 256;
const RUN_POSTS: usize = 1024;
const SCRATCH_POST_BYTES: usize = 12;

/// Gathers signposts in any order, in bounded memory.
pub struct SignpostWriter {
    scratch: Arc<Scratch>,
    parts: Vec<Part>,
    count: u64,
    classes: u8,
}

#[derive(Clone, Default)]
struct Part {
    unwritten: Vec<u8>,
    /// Where its full runs are in the scratch file.
    runs: Vec<u64>,
}

impl Part {
    fn sorted(mut self, scratch: &Scratch) -> Result<Vec<(Clue, PageNo)>> {
        for offset in self.runs {
            self.unwritten.extend(scratch.read(offset, RUN_POSTS * SCRATCH_POST_BYTES)?);
        }
        let post = |bytes: &[u8; SCRATCH_POST_BYTES]| {
            (Clue(u64::from(word(bytes, 0)) | u64::from(word(bytes, 4)) << 32), PageNo(word(bytes, 8)))
        };
        let mut posts: Vec<_> = self.unwritten.as_chunks().0.iter().map(post).collect();
        posts.sort_unstable();
        posts.dedup();
        let helpful = posts.chunk_by(|a, b| a.0 == b.0).filter(|same| same.len() <= PAGES_A_CLUE_MAX);
        Ok(helpful.flatten().copied().collect())
    }
}

impl SignpostWriter {
    pub fn new(folder: &Path) -> Self {
        let scratch = Arc::new(Scratch::new(folder));
        Self { scratch, parts: vec![Part::default(); PARTS], count: 0, classes: 0 }
    }

    /// `page` should be one for which [`crate::Trees::is_above_groups`] is first false on the way down. It blocks.
    pub fn add(&mut self, clue: Clue, page: PageNo) -> Result<()> {
        let part = &mut self.parts[(clue.0 >> 56) as usize];
        part.unwritten.extend_from_slice(&clue.0.to_le_bytes());
        part.unwritten.extend_from_slice(&page.0.to_le_bytes());
        if part.unwritten.len() == RUN_POSTS * SCRATCH_POST_BYTES {
            part.runs.extend(self.scratch.append(std::slice::from_ref(&part.unwritten))?);
            part.unwritten.clear();
        }
        self.count += 1;
        self.classes |= clue.class_bit();
        Ok(())
    }

    /// Uploads the table, if there is anything in it.
    pub(crate) async fn finish(
        self,
        store: &Store,
        database: DatabaseId,
        generation: Generation,
        database_bytes: u64,
    ) -> Result<Option<Signposts>> {
        let room = database_bytes / DATABASE_BYTES_A_BYTE / u64::from(BUCKET_BYTES);
        let buckets = self.count.div_ceil(POSTS_A_BUCKET).min(room).min(BUCKETS_MAX) as u32;
        if buckets == 0 {
            return Ok(None);
        }
        let mut packer = Packer::of_one_object(store, prefix(database), generation);
        let (mut bucket, mut number) = (MAGIC.to_vec(), 0);
        let mut parts = self.parts.into_iter();
        while number < buckets {
            // After the last part, a signpost past the end closes the buckets that remain.
            let posts = match (parts.next(), self.scratch.clone()) {
                (Some(part), scratch) => blocking(move || part.sorted(&scratch)).await?,
                (None, _) => vec![(Clue(0), PageNo(0))],
            };
            for (clue, page) in posts {
                while number < if page.0 == 0 { buckets } else { bucket_of(clue, buckets) } {
                    bucket.resize(UNSEALED_BYTES, 0);
                    packer.append(std::mem::replace(&mut bucket, MAGIC.to_vec())).await?;
                    number += 1;
                }
                if bucket.len() + POST_BYTES <= UNSEALED_BYTES {
                    bucket.extend(fingerprint(clue).into_iter().chain(page.0.to_le_bytes()));
                }
            }
        }
        let (ObjectId { nonce, .. }, _) = packer.finish().await?.pop_first().expect("it has a bucket");
        Ok(Some(Signposts { owner: None, generation, nonce, buckets, classes: self.classes }))
    }
}
