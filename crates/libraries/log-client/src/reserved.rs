//! A value that can be saved on a full disk. Two files keep room for it, and are written in place and in turn, so that a
//! power cut leaves one whole.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use nix::fcntl::{FallocateFlags, fallocate};
use tidewell_core::Format;

/// Each file keeps this much of the disk, which holds about 6,000 receipts.
const RESERVED_BYTES: i64 = 256 << 10;

pub trait Reserved: Format {
    /// What the files' names begin with.
    const STEM: &'static str;

    /// Chooses the file. It must be one above that of the last value that was loaded or saved.
    fn serial(&self) -> u64;

    fn load(folder: &Path) -> Option<Self> {
        let read =
            |serial| Some(Self::decode_first(&fs::read(path_of::<Self>(folder, serial)).ok()?).ok()?.0);
        [0, 1].into_iter().filter_map(read).max_by_key(Self::serial)
    }

    fn reserve(folder: &Path) {
        drop([0, 1].map(|serial| open::<Self>(folder, serial)));
    }

    fn save(&self, folder: &Path) -> io::Result<()> {
        let mut file = open::<Self>(folder, self.serial())?;
        file.write_all(&self.encode())?;
        file.sync_data()?;
        File::open(folder)?.sync_all()
    }
}

fn path_of<T: Reserved>(folder: &Path, serial: u64) -> PathBuf {
    folder.join(format!("{}.{}", T::STEM, serial % 2))
}

fn open<T: Reserved>(folder: &Path, serial: u64) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path_of::<T>(folder, serial))?;
    // Without it, a write may still succeed.
    fallocate(&file, FallocateFlags::empty(), 0, RESERVED_BYTES).ok();
    Ok(file)
}
