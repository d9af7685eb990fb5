//! The pages from which a schema was parsed.
//!
//! A parse depends on nothing but the pages that SQLite reads during it: the header, the schema's tree and the
//! planner's statistics. So a connection suits every database in which those pages are the same, byte for byte.

use std::hash::BuildHasher;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tidewell_hrana::Error;
use tidewell_sqlite_file::header;

use crate::files::DatabaseFile;

/// About 1,500 wide tables.
const BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub struct Source {
    /// In the order in which they were read.
    pages: Vec<(u32, Bytes)>,
    bytes: usize,
}

impl Source {
    /// Gives `None` once there is too much to keep.
    pub fn with(mut self, page: u32, image: &Bytes) -> Option<Self> {
        self.pages.push((page, image.clone()));
        self.bytes += image.len();
        (self.bytes <= BYTES_MAX).then_some(self)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The hash of its first page. An empty database has none.
    pub fn hash(&self) -> Option<u64> {
        self.pages.first().map(|(_, image)| hash_of_first_page(image))
    }

    /// It stops at the first difference, so it reads only pages that a parse would read too.
    pub fn is_in(&self, file: &mut DatabaseFile) -> Result<bool, Error> {
        for (page, ours) in &self.pages {
            let is_same = |theirs: Bytes| match page {
                1 => header::parsed_parts(ours) == header::parsed_parts(&theirs),
                _ => *ours == theirs,
            };
            if !file.page(*page)?.is_some_and(is_same) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

pub fn hash_of_first_page(image: &[u8]) -> u64 {
    FxBuildHasher.hash_one(header::parsed_parts(image))
}
