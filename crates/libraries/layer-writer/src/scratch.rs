//! A nameless file of pieces that are written once, and checked when they are read back.
//!
//! ```text
//! each piece: | bytes | CRC-32C of them, xor the low bits of their offset: u32 |
//! ```

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewell_core::checksum;
use tidewell_direct_io::ScratchFile;

const CHECK_BYTES: usize = 4;

/// Appending and reading block, and several threads may do so at once.
pub(crate) struct Scratch {
    file: ScratchFile,
    end: AtomicU64,
}

fn check(piece: &[u8], offset: u64) -> [u8; CHECK_BYTES] {
    (checksum(piece) ^ offset as u32).to_le_bytes()
}

impl Scratch {
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self {
            file: ScratchFile::new(folder, |folder| tempfile::tempfile_in(folder)),
            end: AtomicU64::new(0),
        }
    }

    /// Gives each piece's offset.
    pub fn append(&self, pieces: &[Vec<u8>]) -> io::Result<Vec<u64>> {
        let length: usize = pieces.iter().map(|piece| piece.len() + CHECK_BYTES).sum();
        let (start, mut bytes) = (self.end.fetch_add(length as u64, Relaxed), Vec::with_capacity(length));
        let place = |piece: &Vec<u8>| {
            let offset = start + bytes.len() as u64;
            bytes.extend_from_slice(piece);
            bytes.extend_from_slice(&check(piece, offset));
            offset
        };
        let offsets = pieces.iter().map(place).collect();
        self.file.write(start, &bytes)?;
        Ok(offsets)
    }

    pub fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length + CHECK_BYTES];
        self.file.read(offset, &mut bytes)?;
        if bytes[length..] != check(&bytes[..length], offset) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the disk gave back other bytes"));
        }
        bytes.truncate(length);
        Ok(bytes)
    }
}
