//! A nameless file for work in progress, whose disk counts as failed while it stalls.
//!
//! A call to a disk can't be interrupted. So each runs on one of the file's own threads, and the caller waits for a limited time.
//! Until a call that was given up has ended, every other in that folder fails at once. So a stall holds a process up only once,
//! and a late write never passes a later one. Only reads of what the kernel has cached go on, on the caller's thread.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use tokio::runtime::{Builder, Runtime};

/// Far more than a busy disk takes, and less than anyone waits for a page server.
const PATIENCE: Duration = Duration::from_secs(8);
/// It is counted in steps, so that a pause of the process uses up only one.
const LOOKS: u32 = 32;
/// Each such part of a write gets the whole patience.
const WRITE_BYTES_MAX: usize = 1 << 20;
const THREAD_LINGERS: Duration = Duration::from_millis(250);

/// The folder of each call that was given up. The call holds it until it ends.
static OVERDUE: Mutex<Vec<Weak<PathBuf>>> = Mutex::new(Vec::new());

fn is_stalled(folder: &Path) -> bool {
    let mut overdue = OVERDUE.lock();
    overdue.retain(|call| call.strong_count() > 0);
    overdue.iter().filter_map(Weak::upgrade).any(|it| *it == folder)
}

pub type MakeFile = fn(&Path) -> io::Result<File>;

/// Its calls block, and several threads may make them at once. Making and dropping it never wait for the disk.
pub struct ScratchFile {
    folder: PathBuf,
    make: MakeFile,
    /// Made by the first call.
    file: Arc<OnceLock<File>>,
    /// Only its blocking threads are used. The process's own may all be waiting for them.
    threads: Option<Box<Runtime>>,
}

impl ScratchFile {
    pub fn new(folder: impl Into<PathBuf>, make: MakeFile) -> Self {
        let threads =
            Builder::new_current_thread().thread_name("scratch").thread_keep_alive(THREAD_LINGERS).build();
        let threads = Some(threads.expect("a runtime with no driver asks the system for nothing").into());
        Self { folder: folder.into(), make, file: Arc::default(), threads }
    }

    fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let stalled = || io::Error::new(io::ErrorKind::TimedOut, "the disk has stalled");
        if is_stalled(&self.folder) {
            return Err(stalled());
        }
        let (folder, file, make) = (Arc::new(self.folder.clone()), self.file.clone(), self.make);
        let (call, (answer, answered)) = (Arc::downgrade(&folder), sync_channel(1));
        let work = move || {
            if file.get().is_none() {
                _ = file.set(make(&folder)?);
            }
            work(file.get().expect("it has been made"))
        };
        let threads = self.threads.as_ref().expect("only a drop takes them");
        threads.spawn_blocking(move || _ = answer.send(work()));
        for _ in 0..LOOKS {
            match answered.recv_timeout(PATIENCE / LOOKS) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) if !is_stalled(&self.folder) => {}
                Err(_) => break,
            }
        }
        if !is_stalled(&self.folder) {
            let folder = self.folder.display();
            tracing::warn!(%folder, "the disk has stalled, so work that needs a scratch file fails");
        }
        OVERDUE.lock().push(call);
        Err(stalled())
    }

    /// Makes the file now, if it isn't there yet.
    pub fn make(&self) -> io::Result<()> {
        self.call(|_| Ok(()))
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut parts = (offset..).step_by(WRITE_BYTES_MAX).zip(bytes.chunks(WRITE_BYTES_MAX));
        parts.try_for_each(|(offset, part)| self.write_each(vec![(offset, part.into())]))
    }

    /// Writes some small pieces, each at its offset, for the price of one wait.
    pub fn write_each(&self, pieces: Vec<(u64, Vec<u8>)>) -> io::Result<()> {
        // They come back, so that the thread which allocated them frees them.
        let write = move |file: &File| {
            pieces.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset)).map(|()| pieces)
        };
        self.call(write).map(drop)
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        if let Some(file) = self.file.get() {
            match preadv2(file, &mut [IoSliceMut::new(into)], offset, ReadWriteFlags::NOWAIT) {
                Ok(read) if read == into.len() => return Ok(()),
                // This file system can't say what is cached, and a hand-off would cost many times what a page's read does.
                Err(Errno::OPNOTSUPP) => return file.read_exact_at(into, offset),
                _ => {}
            }
        }
        let mut bytes = vec![0; into.len()];
        into.copy_from_slice(&self.call(move |file| file.read_exact_at(&mut bytes, offset).map(|()| bytes))?);
        Ok(())
    }

    pub fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.call(move |file| file.set_len(bytes))
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        let (file, threads) = (std::mem::take(&mut self.file), self.threads.take().expect("it drops once"));
        // Closing it frees its blocks, which waits for the disk.
        if file.get().is_some() {
            threads.spawn_blocking(|| drop(file));
        }
        threads.shutdown_background();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread::sleep;

    use super::*;

    const PLAIN: MakeFile = |folder| tempfile::tempfile_in(folder);

    #[test]
    fn a_call_that_hangs_fails_and_so_do_the_others_in_its_folder_until_it_ends() {
        static THAW: Barrier = Barrier::new(2);
        let [stalling, sound] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let neighbour = ScratchFile::new(stalling.path(), PLAIN);
        neighbour.write(0, b"old").unwrap();
        let hung = ScratchFile::new(stalling.path(), |folder| {
            THAW.wait();
            PLAIN(folder)
        });
        assert_eq!(hung.write(0, b"late").unwrap_err().kind(), io::ErrorKind::TimedOut);
        drop(hung);

        assert_eq!(neighbour.write(0, b"new").unwrap_err().kind(), io::ErrorKind::TimedOut);
        ScratchFile::new(sound.path(), PLAIN).write(0, b"new").unwrap();
        THAW.wait();
        while neighbour.write(3, b"er").is_err() {
            sleep(Duration::from_millis(1));
        }
        let mut read = [0; 5];
        neighbour.read(0, &mut read).unwrap();
        assert_eq!(&read, b"older");
    }

    #[test]
    fn what_has_left_the_kernels_cache_is_read_too_and_nothing_past_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let file = ScratchFile::new(folder.path(), PLAIN);
        let written = Vec::from_iter((0..3 * WRITE_BYTES_MAX + 5).map(|at| (at % 251) as u8));
        file.write(7, &written).unwrap();
        let opened = file.file.get().unwrap();
        opened.sync_all().unwrap();
        nix::fcntl::posix_fadvise(opened, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
        let mut read = vec![0; written.len()];
        file.read(7, &mut read).unwrap();
        assert!(read == written);
        assert!(file.read(8, &mut read).is_err());
    }
}
