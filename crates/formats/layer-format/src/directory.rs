//! The directory: which group each page lives in. It alone is authoritative, and a wake seldom needs it.
//!
//! It is stored in sheets, each `| "TWd1" | zstd of a u32 for each of 16,384 pages |`. The `u32` is the page that
//! leads the group, or zero for the page's bucket. Its top bit marks an *inner* page: a branch page under a leader.
//! A sheet of zeros isn't stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::{FormatError, PageNo, PageSize};

use crate::{GroupKey, Result};

const MAGIC: &[u8; 4] = b"TWd1";
const SHEET_PAGES: u32 = 16_384;
const INNER_BIT: u32 = 1 << 31;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sheet(Vec<u32>);

impl Sheet {
    /// The number of the sheet that lists a page.
    pub fn number(page: PageNo) -> u32 {
        page.0 / SHEET_PAGES
    }

    pub fn blank() -> Self {
        Self(vec![0; SHEET_PAGES as usize])
    }

    pub fn is_blank(&self) -> bool {
        self.0.iter().all(|&leader| leader == 0)
    }

    pub fn home(&self, page: PageNo, size: PageSize) -> GroupKey {
        match self.0[(page.0 % SHEET_PAGES) as usize] & !INNER_BIT {
            0 => GroupKey::bucket_of(page, size),
            leader => GroupKey(leader),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let plain: Vec<u8> = self.0.iter().flat_map(|leader| leader.to_le_bytes()).collect();
        [&MAGIC[..], &zstd::bulk::compress(&plain, 1).expect("the buffer is ample")].concat()
    }

    pub fn decode(bytes: Bytes) -> Result<Self, FormatError> {
        const NAME: &str = "directory sheet";
        let packed = bytes.strip_prefix(MAGIC).ok_or(FormatError::Magic(NAME))?;
        match zstd::bulk::decompress(packed, SHEET_PAGES as usize * 4) {
            Ok(plain) if plain.len() == SHEET_PAGES as usize * 4 => {
                Ok(Self(plain.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect()))
            }
            _ => Err(FormatError::Malformed(NAME)),
        }
    }
}

impl Sheet {
    pub fn memory_bytes(&self) -> usize {
        self.0.len() * 4
    }
}

/// The sheets that a checkpoint works on. A clone shares each sheet until it changes it.
#[derive(Clone)]
pub struct Directory {
    pub size: PageSize,
    pub sheets: BTreeMap<u32, Arc<Sheet>>,
}

impl Directory {
    pub fn home(&self, page: PageNo) -> GroupKey {
        self.sheets[&Sheet::number(page)].home(page, self.size)
    }

    pub fn leads(&self, page: PageNo) -> bool {
        self.home(page).leader() == Some(page)
    }

    fn word(&self, page: PageNo) -> u32 {
        self.sheets[&Sheet::number(page)].0[(page.0 % SHEET_PAGES) as usize]
    }

    pub fn is_inner(&self, page: PageNo) -> bool {
        self.word(page) & INNER_BIT != 0
    }

    /// Puts a page in a leader's group, or with `None` in its bucket.
    pub fn assign(&mut self, page: PageNo, leader: Option<PageNo>, inner: bool) {
        let word = leader.map_or(0, |leader| leader.0 | if inner { INNER_BIT } else { 0 });
        if self.word(page) != word {
            let sheet = self.sheets.get_mut(&Sheet::number(page)).expect("the sheet was just read");
            Arc::make_mut(sheet).0[(page.0 % SHEET_PAGES) as usize] = word;
        }
    }
}
