//! The log's files on a real disk.
//!
//! They are opened with `O_DIRECT | O_DSYNC`, so one `pwrite` is the whole sync. That is fastest when it changes
//! no metadata, which means writing over blocks that were written before: in a recycled file, or in a new one
//! where an earlier write put zeros ahead of itself.
//!
//! Consecutive batches share a block, which is written again with its old bytes unchanged. So this assumes, as
//! PostgreSQL does, that a power cut leaves each sector either old or new.

use std::fmt;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nix::fcntl::{FallocateFlags, OFlag, fallocate};
use tidewell_log_state::frame::Frame;
use tidewell_log_state::{DiskOp, FileId};

/// Direct I/O needs offsets, lengths and memory aligned to this.
const BLOCK_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 4 << 20;
/// A small write into unwritten blocks brings this many zeros with it.
const ZERO_AHEAD_BYTES: usize = 256 << 10;

/// Zeroed memory, and where its first aligned block starts.
fn aligned(bytes: usize) -> (Vec<u8>, usize) {
    let memory = vec![0; bytes + BLOCK_BYTES];
    let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    (memory, start)
}

fn for_writing(options: &mut OpenOptions) -> &OpenOptions {
    options.write(true).mode(0o600).custom_flags((OFlag::O_DIRECT | OFlag::O_DSYNC).bits())
}

fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::empty(), 0, bytes as i64)?)
}

#[derive(Clone)]
pub struct Folder(PathBuf);

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.display().fmt(f)
    }
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    fn path(&self, file: FileId) -> PathBuf {
        self.0.join(file.to_string())
    }

    /// The log's files, oldest first. Their names are durable.
    pub fn list(&self) -> io::Result<Vec<FileId>> {
        File::open(&self.0)?.sync_all()?;
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            files.extend(entry?.file_name().to_str().and_then(|name| name.parse::<FileId>().ok()));
        }
        files.sort();
        Ok(files)
    }

    /// A whole file. The last process may have died before its last write was durable, hence the sync.
    pub fn sync_and_read(&self, file: FileId) -> io::Result<Bytes> {
        let opened = File::open(self.path(file))?;
        opened.sync_all()?;
        self.read(file, 0, opened.metadata()?.len())
    }

    /// As much of the range as the file has. Blocks that the disk can't read come as zeros, which is damage.
    pub fn read(&self, file: FileId, offset: u64, bytes: u64) -> io::Result<Bytes> {
        let opened =
            OpenOptions::new().read(true).custom_flags(OFlag::O_DIRECT.bits()).open(self.path(file))?;
        let lead = offset as usize % BLOCK_BYTES;
        let wanted = lead + bytes as usize;
        let (mut memory, start) = aligned(wanted.next_multiple_of(BLOCK_BYTES));
        let (mut done, mut step) = (0, wanted.next_multiple_of(BLOCK_BYTES));
        while done < wanted && done % BLOCK_BYTES == 0 {
            let end = (done + step).min(wanted.next_multiple_of(BLOCK_BYTES));
            match opened.read_at(&mut memory[start + done..start + end], offset - lead as u64 + done as u64) {
                Ok(0) => break,
                Ok(read) => done += read,
                Err(error) if error.raw_os_error() != Some(nix::libc::EIO) => return Err(error),
                Err(_) if step > BLOCK_BYTES => step = BLOCK_BYTES,
                Err(_) => done = end,
            }
        }
        Ok(Bytes::from(memory).slice(start + lead..start + done.clamp(lead, wanted)))
    }

    /// Fails if the file system can never hold the log. A disk that is only full or failing passes, since that may end.
    pub fn require_fit(&self) -> anyhow::Result<()> {
        let path = self.0.join("trial");
        let opened = for_writing(OpenOptions::new().create(true)).open(&path);
        let made = opened.and_then(|file| allocate(&file, BLOCK_BYTES as u64));
        _ = fs::remove_file(path);
        match made {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::InvalidInput) =>
            {
                anyhow::bail!(
                    "a log node needs a file system with direct I/O and `fallocate`, such as ext4 or XFS, and that of {self} says: {error}"
                )
            }
            _ => Ok(()),
        }
    }

    /// What the file system could still give this process.
    pub fn free_bytes(&self) -> io::Result<u64> {
        let space = nix::sys::statvfs::statvfs(&self.0)?;
        Ok(space.blocks_available() * space.fragment_size())
    }
}

/// A file that takes writes.
struct Open {
    id: FileId,
    file: File,
    bytes: u64,
    /// Blocks before this have been written.
    initialized: u64,
    /// The written part of the last block.
    tail: Vec<u8>,
}

/// Makes operations durable, one after another.
pub struct Disk {
    folder: Folder,
    directory: File,
    shared: Option<Open>,
    /// A large record's own file, between its creation and its write.
    own: Option<Open>,
    memory: Vec<u8>,
    start: usize,
}

impl Disk {
    pub fn open(folder: Folder) -> io::Result<Self> {
        let (memory, start) = aligned(BUFFER_BYTES + ZERO_AHEAD_BYTES);
        Ok(Self { directory: File::open(&folder.0)?, folder, shared: None, own: None, memory, start })
    }

    pub fn apply(&mut self, op: &DiskOp) -> io::Result<()> {
        match *op {
            DiskOp::Create { file, bytes, shared, reuse } => {
                let open = self.create(file, bytes, reuse)?;
                *(if shared { &mut self.shared } else { &mut self.own }) = Some(open);
                Ok(())
            }
            DiskOp::Write { file, offset, ref frames } => {
                let mut own = self.own.take();
                let open = own.as_mut().or(self.shared.as_mut()).filter(|open| open.id == file);
                open.expect("a file is made before it is written").write(
                    &mut self.memory[self.start..],
                    offset,
                    frames,
                )
            }
            DiskOp::Truncate { file, bytes } => {
                OpenOptions::new().write(true).open(self.folder.path(file))?.set_len(bytes)
            }
            // No sync is needed: a file that comes back holds only what is trimmed again, and the next creation
            // syncs the folder before it uses the room.
            DiskOp::Remove { file } => {
                self.shared.take_if(|open| open.id == file);
                fs::remove_file(self.folder.path(file))
            }
        }
    }

    fn create(&self, id: FileId, bytes: u64, reuse: Option<FileId>) -> io::Result<Open> {
        let path = self.folder.path(id);
        if let Some(old) = reuse {
            fs::rename(self.folder.path(old), &path)?;
        }
        let file = for_writing(OpenOptions::new().create_new(reuse.is_none())).open(path)?;
        if reuse.is_none() {
            allocate(&file, bytes)?;
        }
        self.directory.sync_all()?;
        Ok(Open { id, file, bytes, initialized: reuse.map_or(0, |_| bytes), tail: Vec::new() })
    }
}

impl Open {
    fn write(&mut self, buffer: &mut [u8], offset: u64, frames: &[Frame]) -> io::Result<()> {
        assert_eq!(offset as usize % BLOCK_BYTES, self.tail.len(), "a write starts where the last ended");
        let mut filled = self.tail.len();
        let mut at = offset - filled as u64;
        buffer[..filled].copy_from_slice(&self.tail);
        for frame in frames {
            for mut part in [&frame.header(self.id.salt)[..], &frame.record] {
                while !part.is_empty() {
                    if filled == BUFFER_BYTES {
                        self.file.write_all_at(&buffer[..filled], at)?;
                        (at, filled) = (at + filled as u64, 0);
                    }
                    let (fits, rest) = part.split_at(part.len().min(BUFFER_BYTES - filled));
                    buffer[filled..][..fits.len()].copy_from_slice(fits);
                    (filled, part) = (filled + fits.len(), rest);
                }
            }
        }
        self.tail.clear();
        self.tail.extend_from_slice(&buffer[filled - filled % BLOCK_BYTES..filled]);
        let mut length = filled.next_multiple_of(BLOCK_BYTES);
        // A large write hardly notices the change of metadata, and zeros would double its bytes.
        if at + length as u64 > self.initialized && length < ZERO_AHEAD_BYTES / 4 {
            length = (length + ZERO_AHEAD_BYTES).min((self.bytes - at) as usize);
        }
        buffer[filled..length].fill(0);
        self.initialized = self.initialized.max(at + length as u64);
        self.file.write_all_at(&buffer[..length], at)
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::{DatabaseId, Position, SegmentId, Term};
    use tidewell_log_state::frame::scan;

    use super::*;

    fn frame(position: u64, bytes: usize) -> Frame {
        Frame {
            database: DatabaseId(1),
            segment: SegmentId(2),
            term: Term(1),
            position: Position(position),
            commit: Position(0),
            record: (0..bytes).map(|index| (index as u64 * 31 + position) as u8).collect(),
        }
    }

    #[test]
    fn frames_of_any_size_come_back_and_a_recycled_file_shows_only_its_new_ones() {
        let directory = tempfile::tempdir().unwrap();
        let folder = Folder::new(directory.path());
        let mut disk = Disk::open(folder.clone()).unwrap();
        let mut reuse = None;
        for (number, sizes) in [(1, &[1, 4018 - 79, 0, 5000, 9 << 20, 300_000, 17][..]), (2, &[200, 70_000])]
        {
            let file = FileId { number, salt: 0x1234_5678_9abc_def0 + number };
            disk.apply(&DiskOp::Create { file, bytes: 10 << 20, shared: true, reuse }).unwrap();
            let (mut offset, mut written) = (0, Vec::new());
            for (position, &bytes) in (1..).zip(sizes) {
                let frame = frame(position, bytes);
                disk.apply(&DiskOp::Write { file, offset, frames: vec![frame.clone()] }).unwrap();
                let read = folder.read(file, offset, frame.bytes()).unwrap();
                assert_eq!(Frame::decode(&read, file.salt).unwrap(), frame);
                written.push((offset as u32, frame.clone()));
                offset += frame.bytes();
            }
            assert_eq!(folder.list().unwrap(), [file]);
            let whole = folder.sync_and_read(file).unwrap();
            assert_eq!(whole.len(), 10 << 20);
            assert!(scan(&whole, file.salt).unwrap().frames == written);
            reuse = Some(file);
        }
    }

    #[test]
    fn a_file_system_without_fallocate_is_refused_and_a_full_one_is_not() {
        use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
        let directory = tempfile::tempdir().unwrap();
        let tried_with = |errno: i32| {
            let (rules, answer) =
                ([(nix::libc::SYS_fallocate, Vec::new())], SeccompAction::Errno(errno as u32));
            let architecture = std::env::consts::ARCH.try_into().unwrap();
            let filter =
                SeccompFilter::new(rules.into(), SeccompAction::Allow, answer, architecture).unwrap();
            let folder = Folder::new(directory.path());
            let filtered = std::thread::spawn(move || {
                seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
                folder.require_fit()
            });
            filtered.join().unwrap()
        };
        assert!(tried_with(nix::libc::EOPNOTSUPP).unwrap_err().to_string().contains("`fallocate`"));
        tried_with(nix::libc::ENOSPC).unwrap();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}
