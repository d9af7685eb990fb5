//! The file that holds Raft's log: a frame for each sync, and then zeros.
//!
//! A frame is an envelope around the writes that were synced together. The zeros are written ahead, so that most
//! syncs change no metadata. Only the last frame can be torn, and nobody was told that it was synced, so it is
//! dropped. A bad frame with a good one after it is damage. The file shrinks by being replaced.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::Format;

use crate::entries::{LogId, Vote};

const ZEROS_AHEAD: usize = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub enum Write {
    Entry(u64, Bytes),
    TruncateFrom(u64),
    Vote(Vote),
    Purge(LogId),
}

#[derive(Serialize, Deserialize)]
struct Frame(Vec<Write>);

impl Format for Frame {
    const NAME: &'static str = "catalog log frame";
    const MAGIC: [u8; 4] = *b"TWlf";
    const VERSION: u16 = 1;
}

pub struct LogFile {
    path: PathBuf,
    file: File,
    end: usize,
    length: usize,
}

impl LogFile {
    /// Every write that the file holds, in order.
    pub fn read(path: &Path) -> io::Result<Vec<Write>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            bytes => bytes?,
        };
        let (mut writes, mut rest) = (Vec::new(), &bytes[..]);
        loop {
            match Frame::decode_first(rest) {
                Ok((Frame(more), after)) => {
                    writes.extend(more);
                    rest = after;
                }
                // The first frame came with the file, so it was never torn.
                Err(error) if rest.len() == bytes.len() || holds_a_frame(rest) => {
                    return Err(io::Error::other(error));
                }
                Err(_) => return Ok(writes),
            }
        }
    }

    /// Puts a file that holds just `writes` in the old one's place.
    pub fn create(path: &Path, writes: Vec<Write>) -> io::Result<Self> {
        let bytes = Frame(writes).encode();
        tidewell_node::write_atomically(path, &bytes)?;
        let file = File::options().write(true).open(path)?;
        Ok(Self { path: path.into(), file, end: bytes.len(), length: bytes.len() })
    }

    pub fn replace(&mut self, writes: Vec<Write>) -> io::Result<()> {
        *self = Self::create(&self.path, writes)?;
        Ok(())
    }

    pub fn append(&mut self, writes: Vec<Write>) -> io::Result<()> {
        let (mut bytes, at) = (Frame(writes).encode(), self.end);
        self.end += bytes.len();
        if self.end > self.length {
            bytes.resize(bytes.len() + ZEROS_AHEAD, 0);
            self.length = at + bytes.len();
        }
        self.file.write_all_at(&bytes, at as u64)?;
        self.file.sync_data()
    }
}

fn holds_a_frame(bytes: &[u8]) -> bool {
    (0..bytes.len())
        .any(|at| bytes[at..].starts_with(&Frame::MAGIC) && Frame::decode_first(&bytes[at..]).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_ends_anywhere_in_its_last_frame_keeps_the_earlier_ones() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("raft.log");
        let entry = |index| Write::Entry(index, Bytes::from_static(b"command"));
        let mut file = LogFile::create(&path, vec![entry(1)]).unwrap();
        file.append(vec![entry(2)]).unwrap();
        let last_frame = file.end;
        file.append(vec![entry(3), entry(4)]).unwrap();
        for length in (last_frame..=file.end).rev() {
            file.file.set_len(length as u64).unwrap();
            let kept = if length == file.end { 4 } else { 2 };
            assert_eq!(LogFile::read(&path).unwrap().len(), kept, "cut to {length} bytes");
        }
    }
}
