//! A log node's disk: byte vectors, which a crash leaves with any part of the write that was under way.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tidewell_core::{DiskId, Timestamp};
use tidewell_log_state::{DiskOp, FileId, frame};

use crate::basics::Rng;

/// What a crash leaves either old or new.
const SECTOR_BYTES: usize = 64;

#[derive(Clone)]
pub struct Disk {
    pub id: DiskId,
    pub stamp: Timestamp,
    pub files: BTreeMap<FileId, Vec<u8>>,
}

impl Disk {
    pub fn empty(rng: &mut Rng) -> Self {
        Self { id: DiskId(rng.random()), stamp: Timestamp(0), files: BTreeMap::new() }
    }

    pub fn when_new(&self) -> Self {
        Self { id: self.id, stamp: Timestamp(0), files: BTreeMap::new() }
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.files.values().map(|file| file.len() as u64).sum()
    }

    pub fn read(&self, file: FileId, offset: u64, bytes: u64) -> Bytes {
        let range =
            self.files.get(&file).and_then(|file| file.get(offset as usize..(offset + bytes) as usize));
        Bytes::copy_from_slice(range.unwrap_or_default())
    }

    /// Writes the sectors that `reaches` picks.
    pub fn apply(&mut self, op: &DiskOp, mut reaches: impl FnMut() -> bool) {
        match *op {
            DiskOp::Create { file, bytes, reuse, .. } => {
                let contents = reuse.map_or_else(|| vec![0; bytes as usize], |old| self.remove(old));
                assert_eq!(contents.len() as u64, bytes, "a recycled file has the right size");
                self.files.insert(file, contents);
            }
            DiskOp::Write { file, offset, ref frames } => {
                let contents = self.files.get_mut(&file).expect("a written file exists");
                let mut bytes = Vec::new();
                for frame in frames {
                    bytes.extend_from_slice(&frame.header(file.salt));
                    bytes.extend_from_slice(&frame.record);
                }
                let target = &mut contents[offset as usize..][..bytes.len()];
                for (old, new) in target.chunks_mut(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES)) {
                    if reaches() {
                        old.copy_from_slice(new);
                    }
                }
            }
            DiskOp::Truncate { file, bytes } => {
                self.files.get_mut(&file).expect("a truncated file exists").truncate(bytes as usize);
            }
            DiskOp::Remove { file } => drop(self.remove(file)),
        }
    }

    fn remove(&mut self, file: FileId) -> Vec<u8> {
        self.files.remove(&file).expect("a removed file exists")
    }

    /// Flips a few bits, often in the newest record, which is the likeliest to have only one other copy.
    pub fn damage(&mut self, rng: &mut Rng) {
        if let Some((id, file)) = self.files.iter_mut().next_back().filter(|_| rng.random())
            && let Ok(scan) = frame::scan(&Bytes::copy_from_slice(file), id.salt)
        {
            file[scan.end().saturating_sub(1) as usize] ^= 1;
        }
        for _ in 0..rng.random_range(1..6) {
            let Some(file) = self.files.values_mut().choose(rng) else { return };
            let written = file.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            file[rng.random_range(0..=written)] ^= 1 << rng.random_range(0..8);
        }
    }
}
