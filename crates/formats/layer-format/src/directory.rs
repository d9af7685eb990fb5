//! The directory: which group each page lives in. It alone is authoritative, and a wake seldom needs it.
//!
//! It is stored in sheets of 16,384 pages, each `| "TWd2" | zstd of every page's group: u32, then its role: u8 |`.
//! The group is zero for the page's own bucket. A sheet of zeros isn't stored.
//!
//! A `TWd1` sheet has no roles, and names no bucket. The top bit of a group marks an inner page there.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_core::{FormatError, PageNo, PageSize};

use crate::{GroupKey, Result};

const NAME: &str = "directory sheet";
const MAGIC: &[u8; 4] = b"TWd2";
const FIRST_MAGIC: &[u8; 4] = b"TWd1";
const FIRST_INNER_BIT: u32 = 1 << 31;
const SHEET_PAGES: usize = 16_384;

/// What a page was when it was last placed. It tells a checkpoint which pages it must read to place others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Plain,
    /// An interior page under a leader.
    Inner,
    /// A leaf that has chains.
    Owner,
    /// A page of a chain.
    Overflow,
}

const ROLES: [Role; 4] = [Role::Plain, Role::Inner, Role::Owner, Role::Overflow];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sheet {
    groups: Vec<u32>,
    roles: Vec<Role>,
}

fn slot(page: PageNo) -> usize {
    page.0 as usize % SHEET_PAGES
}

impl Sheet {
    /// The number of the sheet that lists a page.
    pub fn number(page: PageNo) -> u32 {
        page.0 / SHEET_PAGES as u32
    }

    pub fn blank() -> Self {
        Self { groups: vec![0; SHEET_PAGES], roles: vec![Role::Plain; SHEET_PAGES] }
    }

    pub fn is_blank(&self) -> bool {
        self.groups.iter().all(|&group| group == 0) && self.roles.iter().all(|&role| role == Role::Plain)
    }

    pub fn home(&self, page: PageNo, size: PageSize) -> GroupKey {
        match self.groups[slot(page)] {
            0 => GroupKey::bucket_of(page, size),
            group => GroupKey(group),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut plain: Vec<u8> = self.groups.iter().flat_map(|group| group.to_le_bytes()).collect();
        plain.extend(self.roles.iter().map(|&role| role as u8));
        [&MAGIC[..], &zstd::bulk::compress(&plain, 1).expect("the buffer is ample")].concat()
    }

    pub fn decode(bytes: Bytes) -> Result<Self, FormatError> {
        let (magic, packed) = bytes.split_first_chunk().ok_or(FormatError::Length(NAME))?;
        let length = match magic {
            MAGIC => SHEET_PAGES * 5,
            FIRST_MAGIC => SHEET_PAGES * 4,
            _ => return Err(FormatError::Magic(NAME)),
        };
        let plain = zstd::bulk::decompress(packed, length).ok().filter(|plain| plain.len() == length);
        let plain = plain.ok_or(FormatError::Malformed(NAME))?;
        let (words, roles) = plain.split_at(SHEET_PAGES * 4);
        let words = words.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        let (groups, roles) = if magic == FIRST_MAGIC {
            words.map(|word| (word & !FIRST_INNER_BIT, ROLES[usize::from(word >= FIRST_INNER_BIT)])).unzip()
        } else {
            (words.collect(), roles.iter().map(|&role| ROLES[usize::from(role) % ROLES.len()]).collect())
        };
        Ok(Self { groups, roles })
    }

    pub fn memory_bytes(&self) -> usize {
        SHEET_PAGES * 5
    }
}

/// The sheets that a checkpoint works on. A clone shares each sheet until it changes it.
#[derive(Clone)]
pub struct Directory {
    pub size: PageSize,
    pub sheets: FxHashMap<u32, Arc<Sheet>>,
}

impl Directory {
    pub fn lists(&self, page: PageNo) -> bool {
        self.sheets.contains_key(&Sheet::number(page))
    }

    pub fn home(&self, page: PageNo) -> GroupKey {
        self.sheets[&Sheet::number(page)].home(page, self.size)
    }

    pub fn role(&self, page: PageNo) -> Role {
        self.sheets[&Sheet::number(page)].roles[slot(page)]
    }

    /// Whether it is the top of a subtree that makes a group.
    pub fn leads_subtree(&self, page: PageNo) -> bool {
        self.home(page).leader() == Some(page) && self.role(page) != Role::Overflow
    }

    pub fn assign(&mut self, page: PageNo, home: GroupKey, role: Role) {
        let group = if home == GroupKey::bucket_of(page, self.size) { 0 } else { home.0 };
        let sheet = self.sheets.get_mut(&Sheet::number(page)).expect("the sheet was just read");
        if (sheet.groups[slot(page)], sheet.roles[slot(page)]) != (group, role) {
            let sheet = Arc::make_mut(sheet);
            (sheet.groups[slot(page)], sheet.roles[slot(page)]) = (group, role);
        }
    }

    /// Puts a page back in its bucket.
    pub fn release(&mut self, page: PageNo) {
        self.assign(page, GroupKey::bucket_of(page, self.size), Role::Plain);
    }
}
