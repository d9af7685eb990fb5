//! A file system of a node's own, in an image file, so that its power can be cut. It needs root.
//!
//! What a process has written but not synced is in the mounted file system's cache, and not yet in the image. A copy
//! of the image is therefore what a disk would hold after a loss of power.
//!
//! A sync soon ends, so such a copy seldom meets a write under way. A volume that is to tear writes keeps its image on
//! a second volume. While that one is frozen, writes go to the cache and syncs wait.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;

use super::Volume;
use super::tear::Written;

/// The image is sparse.
const SIZE_BYTES: u64 = 4 << 30;
/// The journal is committed by a sync, and not by the passing of time.
const MOUNT_OPTIONS: &str = "loop,discard,noinit_itable,commit=600";
const FILLER: &str = "filler";

pub struct Image {
    image: PathBuf,
    root: PathBuf,
    /// Holds the image, if writes are to be torn.
    backing: Option<Box<Image>>,
    /// Locked while it changes: a node that ends meanwhile is thawed from another thread.
    stalled: Mutex<bool>,
}

impl Image {
    pub fn create(root: PathBuf, tears: bool) -> Result<Self> {
        let backing =
            tears.then(|| Self::create(root.with_extension("backing"), false).map(Box::new)).transpose()?;
        let image =
            backing.as_ref().map_or(root.with_extension("image"), |backing| backing.root.join("image"));
        let volume = Self { image, root, backing, stalled: false.into() };
        fs::create_dir(&volume.root)?;
        File::create_new(&volume.image)?.set_len(SIZE_BYTES)?;
        run("mkfs.ext4", &["-q", "-J", "size=16", "-E", "lazy_journal_init"], &[&volume.image])?;
        volume.mount().context("losses of power need root, and loop devices")?;
        Ok(volume)
    }

    fn mount(&self) -> Result<()> {
        run("mount", &["-o", MOUNT_OPTIONS], &[&self.image, &self.root])
    }

    fn is_stalled(&self) -> bool {
        *self.stalled.lock()
    }

    fn set_stalled(&self, wanted: bool) -> Result<()> {
        let mut stalled = self.stalled.lock();
        if *stalled != wanted {
            run("fsfreeze", &[if wanted { "--freeze" } else { "--unfreeze" }], &[&self.root])?;
            *stalled = wanted;
        }
        Ok(())
    }

    /// Lazily, since the lab may be measuring the folder.
    fn unmount(&self) -> Result<()> {
        self.end_stall()?;
        run("umount", &["--lazy"], &[&self.root])
    }
}

impl Volume for Image {
    fn root(&self) -> &Path {
        &self.root
    }

    /// A process that waits so can't even be killed.
    fn stall(&self) -> Result<()> {
        self.set_stalled(true)
    }

    fn slow(&self, _: Duration) -> Result<()> {
        bail!("only the simulator can slow a disk")
    }

    fn garble(&self) -> Result<()> {
        Ok(())
    }

    fn hold_syncs(&self) -> Result<()> {
        self.backing.as_ref().filter(|_| !self.is_stalled()).map_or(Ok(()), |backing| backing.stall())
    }

    fn end_stall(&self) -> Result<()> {
        self.backing.iter().try_for_each(|backing| backing.end_stall())?;
        self.set_stalled(false)
    }

    /// The space goes to a file beside the node's folder.
    fn fill(&self) {
        if self.is_stalled() {
            return;
        }
        // It fails, and keeps what it got.
        let _ = run("fallocate", &["--length", &SIZE_BYTES.to_string()], &[&self.root.join(FILLER)]);
    }

    fn make_room(&self) -> Result<()> {
        // A loss of power may have dropped the file, and must not bring it back.
        let _ = fs::remove_file(self.root.join(FILLER));
        Ok(File::open(&self.root)?.sync_all()?)
    }

    fn sync(&self) -> Result<()> {
        run("sync", &["--file-system"], &[&self.root])
    }

    /// It tears writes only if syncs were held.
    fn lose_power(&self, kill: &dyn Fn(), dir: &Path) -> Result<usize> {
        let held = self.backing.as_ref().is_some_and(|backing| backing.is_stalled());
        // Killing ends a stall, and the writes that were waiting must not reach the copy.
        if !self.is_stalled() && !held {
            kill();
        }
        let copy = self.root.with_extension("copy");
        run("cp", &["--sparse=always"], &[&self.image, &copy])?;
        kill();
        self.end_stall()?;
        let written = if held { Written::under(dir) } else { Vec::new() };
        self.unmount()?;
        run("mv", &[], &[&copy, &self.image])?;
        self.mount()?;
        // A file whose name wasn't synced is gone, and a full disk takes no more.
        Ok(written.iter().filter(|file| file.tear(&mut fastrand::Rng::new()).unwrap_or(false)).count())
    }

    fn close(&self) {
        let _ = self.unmount();
        self.backing.iter().for_each(|backing| backing.close());
    }
}

impl Drop for Image {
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
