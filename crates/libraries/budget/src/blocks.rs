//! Where a spill file's blocks lie: on the disk, or in memory if the process may no longer use its folder.
//!
//! Confinement names a folder by its inode, so a process can't enter one that has taken the place of its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tokio::sync::{Semaphore, SemaphorePermit};

pub const BLOCK_BYTES: usize = 4096;

/// The blocks that all of a process's spill files may keep in memory.
static ROOM: Semaphore = Semaphore::const_new((256 << 20) / BLOCK_BYTES);

pub enum Blocks {
    Disk(File),
    Memory(BTreeMap<u32, (Box<[u8]>, SemaphorePermit<'static>)>),
}

fn offset_of(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}

impl Blocks {
    pub fn new(folder: &Path) -> io::Result<Self> {
        match tempfile::tempfile_in(folder) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Ok(Self::Memory(BTreeMap::new()))
            }
            file => file.map(Self::Disk),
        }
    }

    /// The block must have been written.
    pub fn read(&self, block: u32, into: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Disk(file) => return file.read_exact_at(into, offset_of(block)),
            Self::Memory(blocks) => into.copy_from_slice(&blocks[&block].0),
        }
        Ok(())
    }

    /// Takes whole blocks.
    pub fn write(&mut self, first: u32, bytes: &[u8]) -> io::Result<()> {
        let blocks = match self {
            Self::Disk(file) => return file.write_all_at(bytes, offset_of(first)),
            Self::Memory(blocks) => blocks,
        };
        let count = (bytes.len() / BLOCK_BYTES) as u32;
        let mut room = ROOM.try_acquire_many(count).map_err(|_| io::ErrorKind::StorageFull)?;
        for (block, bytes) in (first..).zip(bytes.chunks(BLOCK_BYTES)) {
            blocks.insert(block, (bytes.into(), room.split(1).expect("each block has a permit")));
        }
        Ok(())
    }

    pub fn truncate(&mut self, count: u32) -> io::Result<()> {
        match self {
            Self::Disk(file) => return file.set_len(offset_of(count)),
            Self::Memory(blocks) => drop(blocks.split_off(&count)),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_in_memory_share_a_bounded_room_and_give_it_back() {
        let [mut first, mut second] = [(); 2].map(|()| Blocks::Memory(BTreeMap::new()));
        first.write(0, &vec![1; 256 << 20]).unwrap();
        assert!(second.write(7, &[2; BLOCK_BYTES]).is_err());
        first.truncate(1).unwrap();
        second.write(7, &[2; BLOCK_BYTES]).unwrap();
        let mut block = [0; BLOCK_BYTES];
        second.read(7, &mut block).unwrap();
        assert_eq!(block, [2; BLOCK_BYTES]);
    }
}
