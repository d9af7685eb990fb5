//! A nameless file on disk, counted against its database's budget.
//!
//! What is read back from it gets committed, so each block's checksum is kept in memory and checked.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use tidewell_core::fingerprint;
use tidewell_direct_io::ScratchFile;

use crate::budget::Budget;

const BLOCK_BYTES: usize = 4096;
/// Each call to the disk is a hand-off between threads, so this many blocks share one.
const BLOCKS_GATHERED: usize = 32;

pub struct SpillFile {
    file: ScratchFile,
    /// The latest blocks, by number. They stay until the disk has taken them, so a full one loses nothing.
    gathered: BTreeMap<u32, Box<[u8]>>,
    /// By block number. Blocks are written whole, and one that is in neither map is zeros.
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
        let file = ScratchFile::new(&budget.config.spill_dir, budget.config.make_file);
        file.make()?;
        Ok(Self {
            file,
            gathered: BTreeMap::new(),
            checksums: BTreeMap::new(),
            budget: budget.clone(),
            counted_bytes: 0,
        })
    }

    fn read_blocks(&self, first: u32, into: &mut [u8]) -> io::Result<()> {
        for (block, bytes) in (first..).zip(into.chunks_mut(BLOCK_BYTES)) {
            if let Some(gathered) = self.gathered.get(&block) {
                bytes.copy_from_slice(gathered);
                continue;
            }
            let Some(&expected) = self.checksums.get(&block) else {
                bytes.fill(0);
                continue;
            };
            self.file.read(u64::from(block) * BLOCK_BYTES as u64, bytes)?;
            if fingerprint(bytes) != expected {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the disk gave back other bytes"));
            }
        }
        Ok(())
    }

    fn write_blocks(&mut self, first: u32, bytes: &[u8]) -> io::Result<()> {
        for (block, bytes) in (first..).zip(bytes.chunks(BLOCK_BYTES)) {
            if self.gathered.len() == BLOCKS_GATHERED {
                self.flush()?;
            }
            self.gathered.insert(block, bytes.into());
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let blocks = Vec::from_iter(self.gathered.iter().map(|(block, bytes)| (*block, &bytes[..])));
        let runs = blocks.chunk_by(|one, next| one.0 + 1 == next.0).map(|run| {
            (u64::from(run[0].0) * BLOCK_BYTES as u64, Vec::from_iter(run.iter().map(|it| it.1)).concat())
        });
        self.file.write_each(runs.collect())?;
        let written = std::mem::take(&mut self.gathered);
        self.checksums.extend(written.iter().map(|(block, bytes)| (*block, fingerprint(bytes))));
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
        self.gathered.split_off(&(blocks as u32));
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
        spill.flush().unwrap();
        spill.read(0, &mut [0]).unwrap();
        spill.file.write(0, &old).unwrap();
        assert!(spill.read(0, &mut [0]).is_err_and(|error| is_damage(&error)));
    }

    #[test]
    fn a_disk_that_stalls_fails_the_work_that_needs_it() {
        let folder = tempfile::tempdir().unwrap();
        let make_file = |_: &std::path::Path| loop {
            std::thread::park();
        };
        let budget = Arc::new(Budget::new(Config { make_file, ..Config::new(folder.path()) }.into()));
        assert!(SpillFile::new(&budget).is_err_and(|error| error.kind() == io::ErrorKind::TimedOut));
    }

    #[test]
    fn what_was_taken_stays_readable_when_the_disk_refuses_it() {
        let folder = tempfile::tempdir().unwrap();
        let make_file = |folder: &std::path::Path| std::fs::File::open(folder);
        let budget = Arc::new(Budget::new(Config { make_file, ..Config::new(folder.path()) }.into()));
        let (mut spill, taken) = (SpillFile::new(&budget).unwrap(), vec![7; BLOCKS_GATHERED * BLOCK_BYTES]);
        spill.write(0, &taken, 0).unwrap();
        assert!(spill.write(taken.len() as u64, &[1], 0).is_err());
        let mut read = vec![0; taken.len()];
        spill.read(0, &mut read).unwrap();
        assert!(read == taken);
    }
}
