//! The file that holds the disk's stamp, and names the last write before that stamp.
//!
//! A copy of a running node's folder can have a later stamp than its frames. Such a stamp names a write that the folder
//! lacks, and counts as zero. So that a sound folder never looks like that, the stamp stops naming a file before it goes.
//!
//! The file has one size within one sector and is written in place, so it needs no room once it exists, and a power cut
//! leaves it old or new. It holds everything twice, so that a damaged byte doesn't cost the disk its id.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{Format, Timestamp};
use tidewell_log_state::frame::{Frame, Scan};
use tidewell_log_state::{DiskOp, FileId};
use tidewell_node::write_in_place;

const COPY_BYTES: usize = 256;

#[derive(Serialize, Deserialize)]
struct DiskStamp(Timestamp);

impl Format for DiskStamp {
    const NAME: &'static str = "disk stamp";
    const MAGIC: [u8; 4] = *b"TWds";
    const VERSION: u16 = 1;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastWrite {
    number: u64,
    salt: u64,
    end: u64,
}

impl Format for LastWrite {
    const NAME: &'static str = "last write";
    const MAGIC: [u8; 4] = *b"TWlw";
    const VERSION: u16 = 1;
}

impl LastWrite {
    fn file(&self) -> FileId {
        FileId { number: self.number, salt: self.salt }
    }
}

#[derive(Default)]
struct Writes {
    last: Option<LastWrite>,
    /// The files that the stamp on the disk may name. There are several until a new stamp is synced.
    named: Vec<FileId>,
}

/// The stamp as a process finds it, before the frames have borne it out.
pub struct Found {
    path: PathBuf,
    stamp: Timestamp,
    last: Option<LastWrite>,
    is_borne_out: bool,
}

impl Found {
    /// A stamp that is missing counts as zero, since a copy from before the first stamp looks the same.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let (path, mut bytes) = (folder.join("stamp"), Vec::new());
        match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            opened => {
                let mut file = opened?;
                // The last process may have died before its sync.
                file.sync_all()?;
                file.read_to_end(&mut bytes)?;
            }
        }
        let copies = || bytes.chunks(COPY_BYTES).filter_map(|copy| DiskStamp::decode_first(copy).ok());
        let stamp = copies().next().map_or(Timestamp(0), |(DiskStamp(stamp), _)| stamp);
        let last = copies().find_map(|(_, rest)| Some(LastWrite::decode_first(rest).ok()?.0));
        Ok(Self { path, stamp, last, is_borne_out: last.is_none() })
    }

    /// Takes each of the folder's files. One that shows damage isn't taken for old, since take-overs know of damage.
    pub fn compare(&mut self, file: FileId, scan: &Scan) {
        if let Some(last) = self.last.filter(|last| last.file() == file) {
            self.is_borne_out = scan.end() >= last.end || scan.skipped > 0;
            self.last = Some(LastWrite { end: last.end.min(scan.end()), ..last });
        }
    }

    pub fn open(self) -> StampFile {
        if !self.is_borne_out {
            tracing::warn!("the disk's stamp names a write that its files lack");
        }
        let (stamp, last) = if self.is_borne_out { (self.stamp, self.last) } else { (Timestamp(0), None) };
        let writes = Writes { last, named: last.iter().map(LastWrite::file).collect() };
        StampFile { path: self.path, stamp: stamp.into(), writes: writes.into() }
    }
}

pub struct StampFile {
    path: PathBuf,
    /// Held while the file is written, and locked before `writes`.
    stamp: Mutex<Timestamp>,
    writes: Mutex<Writes>,
}

impl StampFile {
    pub fn stamp(&self) -> Timestamp {
        *self.stamp.lock()
    }

    pub fn raise(&self, to: Timestamp) -> io::Result<()> {
        self.write(&mut self.stamp.lock(), to)
    }

    /// Has `apply` make `op` durable. That waits for the stamp only if `op` frees the file that the stamp names.
    pub fn around(&self, op: &DiskOp, apply: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if let DiskOp::Remove { file } | DiskOp::Create { reuse: Some(file), .. } = *op {
            let mut writes = self.writes.lock();
            writes.last.take_if(|last| last.file() == file);
            if writes.named.contains(&file) {
                drop(writes);
                let mut stamp = self.stamp.lock();
                let same = *stamp;
                self.write(&mut stamp, same)?;
            }
        }
        apply()?;
        if let DiskOp::Write { file: FileId { number, salt }, offset, ref frames } = *op {
            let end = offset + frames.iter().map(Frame::bytes).sum::<u64>();
            self.writes.lock().last = Some(LastWrite { number, salt, end });
        }
        Ok(())
    }

    fn write(&self, stamp: &mut Timestamp, to: Timestamp) -> io::Result<()> {
        let mut writes = self.writes.lock();
        // A full disk may have no room for its first stamp, and must still be able to free its files.
        let last = writes.last.filter(|_| *stamp > Timestamp(0));
        let named = last.as_ref().map(LastWrite::file);
        writes.named.extend(named);
        writes.named.dedup();
        drop(writes);
        let mut copy = DiskStamp(to).encode();
        copy.extend(last.iter().flat_map(Format::encode));
        copy.resize(COPY_BYTES, 0);
        write_in_place(&self.path, &copy.repeat(2))?;
        *stamp = to;
        self.writes.lock().named = Vec::from_iter(named);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewell_core::{DatabaseId, Position, SegmentId, Term};

    use super::*;

    const FILE: FileId = FileId { number: 1, salt: 2 };

    fn frame() -> Frame {
        let (database, segment, record) = (DatabaseId(1), SegmentId(2), vec![0; 22].into());
        Frame { database, segment, term: Term(1), position: Position(1), commit: Position(0), record }
    }

    /// Opens a folder whose file has that many frames of 100 bytes, if it has the file.
    fn open(folder: &Path, frames: Option<u32>) -> StampFile {
        let mut found = Found::read(folder).unwrap();
        if let Some(count) = frames {
            let frames = (0..count).map(|index| (100 * index, frame())).collect();
            found.compare(FILE, &Scan { frames, ..Scan::default() });
        }
        found.open()
    }

    #[test]
    fn the_first_version_is_read_through_any_damaged_byte_and_counts_only_beside_its_last_write() {
        let folder = tempfile::tempdir().unwrap();
        let (path, read) = (folder.path().join("stamp"), |frames| open(folder.path(), frames).stamp().0);
        assert_eq!(read(None), 0);
        let mut copy =
            b"TWds\x01\0\x02\0\0\0\xac\x02\x3f\xb2\xbf\x24TWlw\x01\0\x04\0\0\0\x01\x02\xc8\x01\xc6\x8d\x6d\xd0".to_vec();
        copy.resize(COPY_BYTES, 0);
        for damaged in 0..2 * COPY_BYTES {
            let mut bytes = copy.repeat(2);
            bytes[damaged] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert_eq!([None, Some(1), Some(2), Some(3)].map(read), [0, 0, 300, 300]);
        }
        fs::write(&path, [7; 1000]).unwrap();
        assert_eq!(read(None), 0);
        open(folder.path(), None).raise(Timestamp(5)).unwrap();
        assert_eq!(read(None), 5);
    }

    #[test]
    fn a_stamp_names_its_last_write_through_restarts_and_until_just_before_that_file_goes() {
        let next = FileId { number: 2, salt: 3 };
        let recycle = DiskOp::Create { file: next, bytes: 4096, shared: true, reuse: Some(FILE) };
        for free in [DiskOp::Remove { file: FILE }, recycle] {
            let folder = tempfile::tempdir().unwrap();
            let (file, read) = (open(folder.path(), None), |frames| open(folder.path(), frames).stamp().0);
            file.raise(Timestamp(1)).unwrap();
            file.around(&DiskOp::Write { file: FILE, offset: 0, frames: vec![frame()] }, || Ok(())).unwrap();
            file.raise(Timestamp(2)).unwrap();
            let file = open(folder.path(), Some(1));
            file.raise(Timestamp(3)).unwrap();
            assert_eq!([None, Some(0), Some(1)].map(read), [0, 0, 3]);
            file.around(&free, || Err(io::Error::other("a crash"))).unwrap_err();
            assert_eq!(read(None), 3);
        }
    }
}
