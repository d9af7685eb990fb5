//! Opens what is to be imported. Of a database file it gives one committed state, whatever its application is doing.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, OpenFlags, ffi};
use tidewell_sqlite_file::Digits;

pub const STANDARD_STREAM: &str = "-";
pub const DATABASE_MAGIC: &[u8] = b"SQLite format 3\0";
const HEADER_BYTES: usize = 100;
const WRITER_VERSION: std::ops::Range<usize> = 96..100;
const SNIFF_BYTES: u64 = 512;
/// The byte of the header that says whether a file is in WAL mode, and its value if so.
const READ_VERSION_AT: usize = 19;
const WAL_VERSION: u8 = 2;
/// The bytes that SQLite's readers lock, and that a writer must have to itself before it changes the file.
const SHARED_LOCK_AT: libc::off_t = (1 << 30) + 2;
const SHARED_LOCK_BYTES: libc::off_t = 510;
const LOCK_WAIT: Duration = Duration::from_secs(5);
const LOCKED: &str = "another program keeps it locked";

pub struct Source {
    /// What has been read of `file` already.
    pub start: Vec<u8>,
    pub file: File,
    /// With `start`. Only a plain file has this, and the next.
    pub length: Option<u64>,
    /// If this changes, what was read may be torn.
    pub modified: Option<SystemTime>,
}

impl Source {
    pub fn open(path: &Path) -> Result<Self> {
        let (file, path) = match path == STANDARD_STREAM {
            true => (io::stdin().as_fd().try_clone_to_owned()?.into(), Path::new("/dev/stdin")),
            false => (File::open(path)?, path),
        };
        let source = Self::of(file)?;
        if !source.start.starts_with(DATABASE_MAGIC) {
            return Ok(source);
        }
        // A link, or standard input that is a file, leads to the folder that has the side files.
        let has_place =
            source.length.is_some() && (&source.file).stream_position()? == source.start.len() as u64;
        if let Some(real) = path.canonicalize().ok().filter(|_| has_place) {
            return committed(source.file, &real).map(Self::without_wal_mode);
        }
        ensure!(
            source.start.get(READ_VERSION_AT) != Some(&WAL_VERSION),
            "this database is in WAL mode, and a pipe leaves out the commits that are still in its -wal file. \
            Give the file's name, or pipe a copy that `VACUUM INTO` has made"
        );
        Ok(source)
    }

    /// For a database that has all that its log had, so that the gateway needn't refuse it.
    fn without_wal_mode(mut self) -> Self {
        if self.start.get(READ_VERSION_AT) == Some(&WAL_VERSION) {
            self.start[READ_VERSION_AT - 1..=READ_VERSION_AT].fill(1);
        }
        self
    }

    /// Does nothing to what is no database.
    pub fn set_digits(&mut self, digits: Digits) {
        if self.start.len() >= HEADER_BYTES && self.start.starts_with(DATABASE_MAGIC) {
            let reader = tidewell_transfer::take_reader(&mut self.start);
            digits.mark_file(&mut self.start);
            tidewell_transfer::note_reader(&mut self.start, reader);
        }
    }

    /// A file that stands at its start. A pipe's is a temporary one.
    pub fn into_rereadable(mut self) -> Result<File> {
        if self.length.is_some() {
            self.file.seek_relative(-(self.start.len() as i64))?;
            return Ok(self.file);
        }
        let mut copy = tempfile::tempfile()?;
        copy.write_all(&self.start).and_then(|()| io::copy(&mut self.file, &mut copy))?;
        copy.rewind()?;
        Ok(copy)
    }

    /// From where the file stands.
    fn of(mut file: File) -> Result<Self> {
        let plain = Some(file.metadata()?).filter(|it| it.is_file());
        let offset = if plain.is_some() { file.stream_position()? } else { 0 };
        let mut start = Vec::new();
        (&file).take(SNIFF_BYTES).read_to_end(&mut start)?;
        let length = plain.as_ref().map(|it| it.len().saturating_sub(offset));
        Ok(Self { start, file, length, modified: plain.and_then(|it| it.modified().ok()) })
    }

    /// A database that is built in a temporary file.
    pub fn staged(build: impl FnOnce(&mut Connection) -> Result<()>) -> Result<Self> {
        Self::temporary(|path| {
            let mut database = Connection::open(path)?;
            database.execute_batch(
                "PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA cache_size = -131072",
            )?;
            build(&mut database)?;
            Ok(database.close().map_err(|(_, error)| error)?)
        })
    }

    fn temporary(make: impl FnOnce(&Path) -> Result<()>) -> Result<Self> {
        let private = PermissionsExt::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("tidewell-import-").permissions(private).tempdir()?;
        let path = folder.path().join("database");
        make(&path)?;
        Self::of(File::open(path)?).map(Self::without_wal_mode)
    }
}

fn beside(database: &Path, suffix: &str) -> PathBuf {
    [database.as_os_str(), suffix.as_ref()].join("".as_ref()).into()
}

/// The write-ahead log or journal that holds part of a database's state.
pub fn side_files(database: &Path) -> Vec<PathBuf> {
    let paths = ["-wal", "-journal"].map(|suffix| beside(database, suffix)).into_iter();
    paths.filter(|path| path.metadata().is_ok_and(|file| file.len() > 0)).collect()
}

fn committed(mut file: File, path: &Path) -> Result<Source> {
    lock_shared(&file)?;
    file.rewind()?;
    let source = Source::of(file)?;
    let [has_log, has_index] = ["-wal", "-shm"].map(|suffix| beside(path, suffix).exists());
    if side_files(path).is_empty() && !(has_log && has_index) {
        return Ok(source);
    }
    // Nobody has such a file open, and SQLite would leave an index of the log beside it.
    if has_log && !has_index {
        return recovered(source.file, path);
    }
    // The copy will name our SQLite as its writer.
    let writer = source.start.get(WRITER_VERSION).map(<[u8]>::to_vec);
    // SQLite takes its own lock, and a writer that is about to commit would otherwise wait for ours meanwhile.
    drop(source);
    let needs_rollback = |error: &anyhow::Error| {
        let cause = error.downcast_ref().and_then(rusqlite::Error::sqlite_error);
        cause.is_some_and(|cause| cause.extended_code.get() == ffi::SQLITE_READONLY_ROLLBACK)
    };
    match Source::staged(|copy| snapshot(path, copy)) {
        Err(error) if needs_rollback(&error) => recovered(File::open(path)?, path),
        outcome => outcome.map(|mut copy| {
            if let Some((field, writer)) = copy.start.get_mut(WRITER_VERSION).zip(writer) {
                field.copy_from_slice(&writer);
            }
            copy
        }),
    }
}

/// Takes a reader's lock, as SQLite does. It lasts until this process closes any descriptor of the file.
///
/// A connection would do the same, but only for a sound file, and it would make side files for one in WAL mode.
fn lock_shared(file: &File) -> Result<()> {
    let (l_type, l_whence) = (libc::F_RDLCK as _, libc::SEEK_SET as _);
    let lock = libc::flock { l_type, l_whence, l_start: SHARED_LOCK_AT, l_len: SHARED_LOCK_BYTES, l_pid: 0 };
    let started = Instant::now();
    loop {
        match fcntl(file, FcntlArg::F_SETLK(&lock)) {
            Err(Errno::EAGAIN | Errno::EACCES) => ensure!(started.elapsed() < LOCK_WAIT, LOCKED),
            outcome => return outcome.map(drop).context("can't lock it"),
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Copies a database under SQLite's locks, so it is consistent even while an application writes to it.
fn snapshot(path: &Path, copy: &mut Connection) -> Result<()> {
    let source = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    source.execute_batch("BEGIN; PRAGMA schema_version")?;
    ensure!(Backup::new(&source, copy)?.step(-1)? == StepResult::Done, LOCKED);
    Ok(())
}

/// Copies a database with the side files that its last writer left, and has SQLite apply them to the copy.
fn recovered(mut file: File, path: &Path) -> Result<Source> {
    lock_shared(&file)?;
    file.rewind()?;
    // The lock keeps a journal from being rolled back, but not a log from being written or checkpointed.
    let is_opened = || beside(path, "-shm").exists() && beside(path, "-wal").exists();
    Source::temporary(|copy| {
        io::copy(&mut file, &mut File::create(copy)?)?;
        for suffix in ["-wal", "-journal"].into_iter().filter(|suffix| beside(path, suffix).exists()) {
            io::copy(&mut File::open(beside(path, suffix))?, &mut File::create(beside(copy, suffix))?)?;
        }
        ensure!(!is_opened(), "another program opened it while it was being copied, so try again");
        drop(file);
        let database = Connection::open(copy)?;
        database.execute_batch("PRAGMA schema_version")?;
        database.close().map_err(|(_, error)| error)?;
        ensure!(!beside(copy, "-wal").exists(), "its -wal file could not be applied to a copy in TMPDIR");
        Ok(())
    })
}
