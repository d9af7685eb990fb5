//! A file system of a node's own, in an image file, so that its power can be cut. It needs root.
//!
//! What a process has written but not synced is in the mounted file system's cache, and not yet in the image. A copy
//! of the image is therefore what a disk would hold after a loss of power.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

/// The image is sparse.
const SIZE_BYTES: u64 = 4 << 30;
/// The journal is committed by a sync, and not by the passing of time.
const MOUNT_OPTIONS: &str = "loop,discard,noinit_itable,commit=600";
const FILLER: &str = "filler";

pub struct Volume {
    image: PathBuf,
    pub root: PathBuf,
    /// Locked while it changes: a node that ends meanwhile is thawed from another thread.
    stalled: Mutex<bool>,
}

impl Volume {
    pub fn create(root: PathBuf) -> Result<Self> {
        let volume = Self { image: root.with_extension("image"), root, stalled: false.into() };
        fs::create_dir(&volume.root)?;
        File::create_new(&volume.image)?.set_len(SIZE_BYTES)?;
        run("mkfs.ext4", &["-q", "-J", "size=16", "-E", "lazy_journal_init"], &[&volume.image])?;
        volume.mount().context("losses of power need root, and loop devices")?;
        Ok(volume)
    }

    fn mount(&self) -> Result<()> {
        run("mount", &["-o", MOUNT_OPTIONS], &[&self.image, &self.root])
    }

    /// Makes every write wait. A process that waits so can't even be killed.
    pub fn stall(&self) -> Result<()> {
        self.set_stalled(true)
    }

    pub fn is_stalled(&self) -> bool {
        *self.stalled.lock()
    }

    pub fn end_stall(&self) -> Result<()> {
        self.set_stalled(false)
    }

    fn set_stalled(&self, wanted: bool) -> Result<()> {
        let mut stalled = self.stalled.lock();
        if *stalled != wanted {
            run("fsfreeze", &[if wanted { "--freeze" } else { "--unfreeze" }], &[&self.root])?;
            *stalled = wanted;
        }
        Ok(())
    }

    /// Takes all the free space, in a file beside the node's folder.
    pub fn fill(&self) {
        if self.is_stalled() {
            return;
        }
        // It fails, and keeps what it got.
        let _ = run("fallocate", &["--length", &SIZE_BYTES.to_string()], &[&self.root.join(FILLER)]);
    }

    pub fn make_room(&self) -> Result<()> {
        // A loss of power may have dropped the file, and must not bring it back.
        let _ = fs::remove_file(self.root.join(FILLER));
        Ok(File::open(&self.root)?.sync_all()?)
    }

    pub fn sync(&self) -> Result<()> {
        run("sync", &["--file-system"], &[&self.root])
    }

    /// Drops what wasn't synced. `kill` must end the process that uses the volume.
    pub fn lose_power(&self, kill: impl Fn()) -> Result<()> {
        // Killing ends a stall, and the writes that were waiting must not reach the copy.
        if !self.is_stalled() {
            kill();
        }
        let copy = self.image.with_extension("copy");
        run("cp", &["--sparse=always"], &[&self.image, &copy])?;
        kill();
        self.unmount()?;
        fs::rename(copy, &self.image)?;
        self.mount()
    }

    /// Lazily, since the lab may be measuring the folder.
    pub fn unmount(&self) -> Result<()> {
        self.end_stall()?;
        run("umount", &["--lazy"], &[&self.root])
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        let _ = self.unmount();
    }
}

fn run(program: &str, options: &[&str], paths: &[&Path]) -> Result<()> {
    let output = Command::new(program).args(options).args(paths).output();
    let output = output.with_context(|| format!("can't run {program}"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
