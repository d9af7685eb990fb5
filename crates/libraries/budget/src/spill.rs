//! A nameless file on disk, counted against its database's budget.
//!
//! What is read back from it gets committed, so each block's checksum is kept in memory and checked.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tidewell_core::fingerprint;

use crate::budget::Budget;

const BLOCK_BYTES: usize = 4096;

pub struct SpillFile {
    file: std::fs::File,
    /// By block number. Blocks are written whole, and one that isn't here is zeros.
    checksums: BTreeMap<u32, u32>,
    budget: Arc<Budget>,
    counted_bytes: u64,
}

/// Whether the disk gave back other bytes than it took.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Cuts a stretch into runs of whole blocks and parts of single ones. Gives each one's first block, where it starts
/// in that, and its place in the stretch.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = (u32, usize, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let (at, left) = (offset + done as u64, length - done);
        let (block, skipped) = ((at / BLOCK_BYTES as u64) as u32, (at % BLOCK_BYTES as u64) as usize);
        let taken = match skipped == 0 && left >= BLOCK_BYTES {
            true => left - left % BLOCK_BYTES,
            false => left.min(BLOCK_BYTES - skipped),
        };
        done += taken;
        (taken > 0).then_some((block, skipped, done - taken..done))
    })
}

impl SpillFile {
    pub fn new(budget: &Arc<Budget>) -> io::Result<Self> {
        Ok(Self {
            file: (budget.config.make_file)(&budget.config.spill_dir)?,
            checksums: BTreeMap::new(),
            budget: budget.clone(),
            counted_bytes: 0,
        })
    }

    fn read_blocks(&self, first: u32, into: &mut [u8]) -> io::Result<()> {
        for (block, bytes) in (first..).zip(into.chunks_mut(BLOCK_BYTES)) {
            let Some(&expected) = self.checksums.get(&block) else {
                bytes.fill(0);
                continue;
            };
            self.file.read_exact_at(bytes, u64::from(block) * BLOCK_BYTES as u64)?;
            if fingerprint(bytes) != expected {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the disk gave back other bytes"));
            }
        }
        Ok(())
    }

    fn write_blocks(&mut self, first: u32, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, u64::from(first) * BLOCK_BYTES as u64)?;
        self.checksums.extend((first..).zip(bytes.chunks(BLOCK_BYTES).map(fingerprint)));
        Ok(())
    }

    fn block(&self, number: u32) -> io::Result<[u8; BLOCK_BYTES]> {
        let mut block = [0; BLOCK_BYTES];
        self.read_blocks(number, &mut block).map(|()| block)
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        for (first, skipped, place) in pieces(offset, into.len()) {
            match place.len() {
                BLOCK_BYTES.. => self.read_blocks(first, &mut into[place])?,
                length => into[place].copy_from_slice(&self.block(first)?[skipped..][..length]),
            }
        }
        Ok(())
    }

    /// `held_bytes` is how much the file holds afterwards, which for a sparse one is less than its length.
    pub fn write(&mut self, offset: u64, bytes: &[u8], held_bytes: u64) -> io::Result<()> {
        if held_bytes > self.counted_bytes {
            if !self.budget.take_spill(held_bytes - self.counted_bytes) {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
            self.counted_bytes = held_bytes;
        }
        // A piece at a time, so that a full disk leaves what was there before readable.
        for (first, skipped, place) in pieces(offset, bytes.len()) {
            match place.len() {
                BLOCK_BYTES.. => self.write_blocks(first, &bytes[place])?,
                length => {
                    let mut block = self.block(first)?;
                    block[skipped..][..length].copy_from_slice(&bytes[place]);
                    self.write_blocks(first, &block)?;
                }
            }
        }
        Ok(())
    }

    /// What is left of the last block keeps its bytes.
    pub fn truncate(&mut self, length: u64) -> io::Result<()> {
        let blocks = length.div_ceil(BLOCK_BYTES as u64);
        self.checksums.split_off(&(blocks as u32));
        self.file.set_len(blocks * BLOCK_BYTES as u64)
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.budget.return_spill(self.counted_bytes);
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::checksum;

    use super::*;
    use crate::config::Config;

    #[test]
    fn a_block_that_goes_back_is_noticed_though_only_a_value_that_ends_in_its_checksum_differs() {
        let [old, new] = [b"old", b"new"].map(|value| [&value[..], &checksum(value).to_le_bytes()].concat());
        let budget = Arc::new(Budget::new(Config::new(std::env::temp_dir()).into()));
        let mut spill = SpillFile::new(&budget).unwrap();
        spill.write(0, &new, 0).unwrap();
        spill.read(0, &mut [0]).unwrap();
        spill.file.write_all_at(&old, 0).unwrap();
        assert!(spill.read(0, &mut [0]).is_err_and(|error| is_damage(&error)));
    }
}
