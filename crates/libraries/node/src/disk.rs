//! A node's data folder: its lock, and the id that tells this disk from a replacement.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewell_core::{DiskId, Format};

const LABEL: &str = "disk";
const ROOM_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct DiskLabel(DiskId);

impl Format for DiskLabel {
    const NAME: &'static str = "disk label";
    const MAGIC: [u8; 4] = *b"TWdk";
    const VERSION: u16 = 1;
}

/// Replaces a file durably and in one step. Only its owner can read it.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(folder)?.sync_all()
}

/// Replaces a file of one sector durably. That needs no room if the file exists, and a power cut leaves it old or new.
pub fn write_in_place(path: &Path, bytes: &[u8]) -> io::Result<()> {
    match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => write_atomically(path, bytes),
        opened => {
            let mut file = opened?;
            file.write_all(bytes)?;
            if file.metadata()?.len() > bytes.len() as u64 {
                file.set_len(bytes.len() as u64)?;
            }
            file.sync_data()
        }
    }
}

/// Gives a folder that this process has claimed another id.
pub fn relabel(folder: &Path, disk: DiskId) -> io::Result<()> {
    write_in_place(&folder.join(LABEL), &DiskLabel(disk).encode())
}

/// Has `fill` make a file under another name, unless it exists, so that a crash leaves it whole or absent.
/// A redb file needs that: its header is written last, and without one it can't be opened.
pub fn create_atomically(path: &Path, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if !path.try_exists()? {
        let draft = path.with_added_extension("new");
        let file = File::create(&draft)?;
        fill(&draft)?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
    }
    File::open(path.parent().ok_or(io::ErrorKind::IsADirectory)?)?.sync_all()
}

/// Reads a file that holds one small value. A damaged one counts as absent.
pub fn read_label<T: Format>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Ok(bytes) => Ok(T::decode(&bytes).inspect_err(|error| tracing::warn!(%error)).ok()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// Takes the folder for this process, for as long as the returned file is open.
pub fn claim(folder: &Path) -> anyhow::Result<(DiskId, File)> {
    let complain =
        |error: &_| tracing::warn!(folder = %folder.display(), %error, "waiting for room on the disk");
    outwait_full_disk(complain, || try_to_claim(folder))
}

/// For a process that will be confined to the folder, and has no log yet.
pub fn make_folder(folder: &Path) -> anyhow::Result<()> {
    let complain = |error: &_| {
        _ = writeln!(io::stderr(), "waiting for room on the disk for {}: {error}", folder.display())
    };
    outwait_full_disk(complain, || Ok(try_to_make(folder)?))
}

/// A new folder needs a little room.
pub(crate) fn outwait_full_disk<T>(
    complain: impl Fn(&anyhow::Error),
    work: impl Fn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_full =
        |error: &io::Error| matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    loop {
        match work() {
            Err(error) if error.downcast_ref().is_some_and(is_full) => {
                complain(&error);
                std::thread::sleep(ROOM_WAIT);
            }
            outcome => return outcome,
        }
    }
}

fn try_to_make(folder: &Path) -> io::Result<()> {
    // It will hold tenants' data.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if folder.join(LABEL).try_exists()? {
        return Ok(());
    }
    match File::open(folder.join("..")) {
        // A process that is confined has done this before it was.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        parent => parent?.sync_all(),
    }
}

fn try_to_claim(folder: &Path) -> anyhow::Result<(DiskId, File)> {
    try_to_make(folder)?;
    let lock = File::open(folder)?;
    // A process that was just killed keeps its files until its last thread has ended.
    let until = Instant::now() + Duration::from_secs(2);
    while let Err(error) = lock.try_lock() {
        anyhow::ensure!(Instant::now() < until, "another node is using it: {error}");
        std::thread::sleep(Duration::from_millis(20));
    }
    let path = folder.join(LABEL);
    // A disk that damaged its label counts as another disk, which is the cautious reading.
    if let Some(DiskLabel(disk)) = read_label(&path)? {
        return Ok((disk, lock));
    }
    let disk = DiskId::random();
    write_atomically(&path, &DiskLabel(disk).encode())?;
    Ok((disk, lock))
}
