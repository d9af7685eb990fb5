//! A machine's disk. Its files are real, and hold all that was written. This keeps what is needed to take back any
//! write that hasn't been synced, sector by sector.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use fastrand::Rng;
use nix::errno::Errno;

use crate::folders::{Change, Journal};
use crate::poll::Fd;
use crate::scheduler::{Waiter, sleep, wait};
use crate::{Kernel, Machine, Nanos, Process, Result, kernel, nanos};

const SECTOR_BYTES: u64 = 512;
/// Older ones count as written back. Each holds a real descriptor.
const UNSYNCED_FILES_MAX: usize = 64;

#[derive(Default)]
pub struct Disk {
    /// In the order in which they were first written, since inode numbers don't repeat.
    unsynced: Vec<Unsynced>,
    writes: u64,
    journal: Journal,
    /// The threads whose syncs wait, if it has stalled.
    stalled: Option<Vec<Waiter>>,
    slowness: Nanos,
    is_full: bool,
    is_garbling: bool,
}

/// What goes wrong with one read or write in a batch.
pub enum Garbling {
    Failure,
    /// It succeeds, and does nothing.
    Omission,
    /// A write changes the byte there.
    Flip {
        at: usize,
    },
}

struct Unsynced {
    inode: u64,
    file: File,
    writes: Vec<Undo>,
}

/// What a file held before a write.
struct Undo {
    number: u64,
    length: u64,
    offset: u64,
    bytes: Vec<u8>,
}

/// The real descriptors that processes have opened, and whether each write to one is to be synced.
#[derive(Default)]
pub struct Files(BTreeMap<Fd, (Process, bool)>);

impl Machine {
    fn with_disk<T>(self, work: impl FnOnce(&mut Disk) -> T) -> T {
        kernel(|kernel| work(kernel.machine_mut(self).disk.get_or_insert_default()))
    }

    /// From now on its syncs take time, and what it hasn't synced can be lost. This counts all its files as synced.
    pub fn sync_disk(self) {
        self.with_disk(|disk| (disk.unsynced, disk.journal) = Default::default())
    }

    /// Makes every sync wait, and every batch of reads or writes.
    pub fn stall_disk(self) {
        self.with_disk(|disk| _ = disk.stalled.get_or_insert_default())
    }

    /// Makes each sync take up to `by` longer.
    pub fn slow_disk(self, by: Duration) {
        self.with_disk(|disk| disk.slowness = nanos(by))
    }

    /// Makes some of the reads and writes in batches go wrong. Only caches make those.
    pub fn garble_disk(self) {
        self.with_disk(|disk| disk.is_garbling = true)
    }

    /// Ends a stall, and any slowness or garbling.
    pub fn hasten_disk(self) {
        self.with_disk(|disk| (disk.slowness, disk.is_garbling) = (0, false));
        let stalled = self.with_disk(|disk| disk.stalled.take());
        kernel(|kernel| stalled.into_iter().flatten().for_each(|waiter| _ = kernel.wake(waiter)))
    }

    /// No file on a full disk can grow.
    pub fn set_disk_full(self, is_full: bool) {
        self.with_disk(|disk| disk.is_full = is_full)
    }
}

/// A descriptor that stays its owner's.
pub fn borrow(fd: Fd) -> ManuallyDrop<File> {
    // SAFETY: it is never closed through this, and a wrong number only makes calls fail.
    ManuallyDrop::new(unsafe { File::from_raw_fd(fd) })
}

/// Waits for as long as a sync takes, and gives the count of writes before that.
pub fn wait_for_turn() -> Option<u64> {
    let begin = |kernel: &mut Kernel| {
        let &mut Disk { writes, slowness, .. } = kernel.disk()?;
        Some((
            writes,
            kernel.draw_time(nanos(kernel.config.sync_time_max)) + kernel.rng.u64(slowness / 2..=slowness),
        ))
    };
    let (writes, time) = kernel(begin)?;
    sleep(time);
    while kernel(|kernel| kernel.disk().is_some_and(|disk| disk.stalled.is_some())) {
        wait(None, |kernel, waiter| {
            kernel.disk().and_then(|disk| disk.stalled.as_mut()).unwrap().push(waiter)
        });
    }
    Some(writes)
}

/// Waits for the disk, and makes durable what had been written to the file before.
pub fn sync(fd: Fd) {
    let Some(writes) = wait_for_turn() else { return };
    kernel(|kernel| {
        let metadata = borrow(fd).metadata().ok()?;
        let inode = metadata.ino();
        if metadata.is_dir() {
            kernel.disk()?.journal.sync(inode);
        }
        kernel.disk()?.unsynced.retain_mut(|file| {
            file.writes.retain(|write| file.inode != inode || write.number > writes);
            !file.writes.is_empty()
        });
        Some(())
    });
}

impl Kernel {
    fn disk(&mut self) -> Option<&mut Disk> {
        self.machine_mut(self.process(self.caller()).machine).disk.as_mut()
    }

    pub(crate) fn is_disk_full(&mut self) -> bool {
        self.disk().is_some_and(|disk| disk.is_full)
    }

    pub(crate) fn draw_garbling(&mut self, bytes: usize) -> Option<Garbling> {
        self.disk().filter(|disk| disk.is_garbling)?;
        match self.rng.u8(..16) {
            0 => Some(Garbling::Failure),
            1 => Some(Garbling::Omission),
            2 => Some(Garbling::Flip { at: self.rng.usize(..bytes) }),
            _ => None,
        }
    }

    /// Makes a real change to which file is at `path`, in a way that a loss of power can take back.
    pub(crate) fn change_name(
        &mut self,
        path: &Path,
        moved_from: Option<&Path>,
        make: impl FnOnce() -> c_int,
    ) -> Result<c_int> {
        let Some(disk) = self.disk() else { return Errno::result(make()) };
        let change = Change::prepare(path, moved_from);
        Errno::result(make()).inspect(|_| disk.journal.add(change))
    }

    pub(crate) fn note_opened(&mut self, fd: Fd, syncs_writes: bool) {
        self.files.0.insert(fd, (self.caller(), syncs_writes));
    }

    pub(crate) fn note_closed(&mut self, fd: Fd) {
        self.files.0.remove(&fd);
    }

    pub(crate) fn syncs_writes(&self, fd: Fd) -> bool {
        self.files.0.get(&fd).is_some_and(|(_, syncs_writes)| *syncs_writes)
    }

    pub(crate) fn close_files(&mut self, process: Process) {
        for (fd, _) in self.files.0.extract_if(.., |_, (owner, _)| *owner == process) {
            drop(ManuallyDrop::into_inner(borrow(fd)));
        }
    }

    /// Comes before any change to `count` bytes of a real file, at `offset` or else at its cursor.
    pub(crate) fn prepare_write(&mut self, fd: Fd, offset: Option<u64>, count: u64) -> Result<()> {
        let (Some(disk), file) = (self.disk(), borrow(fd)) else { return Ok(()) };
        let Some(metadata) = file.metadata().ok().filter(|metadata| metadata.is_file()) else {
            return Ok(());
        };
        let offset = offset
            .unwrap_or_else(|| std::io::Seek::stream_position(&mut &*file).expect("a file has a cursor"));
        let (inode, length) = (metadata.ino(), metadata.len());
        if disk.is_full && offset + count > length.next_multiple_of(4096) {
            return Err(Errno::ENOSPC);
        }
        if metadata.nlink() == 0 {
            return Ok(());
        }
        let mut bytes = vec![0; count.min(length.saturating_sub(offset)) as usize];
        file.read_exact_at(&mut bytes, offset).expect("what is opened to be written can be read");
        let index = disk.unsynced.iter().position(|file| file.inode == inode).unwrap_or_else(|| {
            // A duplicate would share the process's lock on the file, and outlive it.
            let file = File::options()
                .write(true)
                .open(format!("/proc/self/fd/{fd}"))
                .expect("it can be opened again");
            disk.unsynced.drain(..disk.unsynced.len().saturating_sub(UNSYNCED_FILES_MAX));
            disk.unsynced.push(Unsynced { inode, file, writes: Vec::new() });
            disk.unsynced.len() - 1
        });
        disk.writes += 1;
        disk.unsynced[index].writes.push(Undo { number: disk.writes, length, offset, bytes });
        Ok(())
    }

    pub(crate) fn lose_unsynced(&mut self, machine: Machine) -> usize {
        let Some(disk) = &mut self.machine_mut(machine).disk else { return 0 };
        let (files, journal) = (std::mem::take(&mut disk.unsynced), std::mem::take(&mut disk.journal));
        let torn =
            files.iter().filter(|file| file.lose(&mut self.rng).expect("a file can be written")).count();
        journal.lose(&mut self.rng);
        torn
    }
}

impl Unsynced {
    /// Takes back all of the writes, or tears them: each sector, and the length, is left as it was at any one moment.
    fn lose(&self, rng: &mut Rng) -> std::io::Result<bool> {
        let tears = rng.bool();
        let mut draw_kept = || if tears { rng.usize(..=self.writes.len()) } else { 0 };
        let written_length = self.file.metadata()?.len();
        let length = self.writes.get(draw_kept()).map_or(written_length, |write| write.length);
        let mut kept = BTreeMap::new();
        let mut later_length = written_length;
        for (index, write) in self.writes.iter().enumerate().rev() {
            // What lay past the end reads as zeros.
            let zeros = vec![0; later_length.min(length).saturating_sub(write.length) as usize];
            for (start, bytes) in [(write.offset, &write.bytes), (write.length, &zeros)] {
                let (mut at, end) = (start, start + bytes.len() as u64);
                while at < end {
                    let next = end.min((at + 1).next_multiple_of(SECTOR_BYTES));
                    if index >= *kept.entry(at / SECTOR_BYTES).or_insert_with(&mut draw_kept) {
                        self.file.write_all_at(&bytes[(at - start) as usize..(next - start) as usize], at)?;
                    }
                    at = next;
                }
            }
            later_length = write.length;
        }
        self.file.set_len(length)?;
        Ok(tears)
    }
}
