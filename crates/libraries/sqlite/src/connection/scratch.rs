//! A journal, sort or temporary database: private to its connection, in memory while small and on disk after that.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_budget::spill::{SpillFile, is_damage};
use tidewell_budget::{Budget, Reservation, fiber};
use tokio::io::ReadBuf;

use super::file::{File, Outcome};
use crate::raw::sys;

/// Enough for the journal of a small transaction, which then never grows.
const FIRST_CAPACITY: usize = 64 << 10;
/// A journal takes three writes for each page, two of them of four bytes. On disk they are gathered to this size.
const TAIL_BYTES: usize = 60 << 10;

/// Enough for that of a hot writer's commit. A file that outgrows the first goes straight to this, as doubling would copy it
/// five times, into fresh memory each time.
const SECOND_CAPACITY: usize = 2 << 20;

thread_local! {
    /// Of each of those sizes, the last buffer that this thread closed, which is still in the processor's caches.
    static WARM: [Cell<Vec<u8>>; 2] = const { [Cell::new(Vec::new()), Cell::new(Vec::new())] };
}

/// Never inlined, since a fiber may change threads between two calls.
#[inline(never)]
fn swap_warm(capacity: usize, mut buffer: Vec<u8>) -> Vec<u8> {
    buffer.clear();
    let slot = [FIRST_CAPACITY, SECOND_CAPACITY].iter().position(|&size| size == capacity);
    slot.and_then(|slot| WARM.try_with(|warm| warm[slot].replace(buffer)).ok()).unwrap_or_default()
}

fn write_failure(budget: &Budget, error: std::io::Error) -> std::ffi::c_int {
    if is_damage(&error) {
        return sys::SQLITE_IOERR_WRITE;
    }
    budget.scratch_refusals.fetch_add(1, Relaxed);
    sys::SQLITE_FULL
}

pub struct ScratchFile {
    length: u64,
    /// All of the file, or once it is on disk, its unwritten end.
    memory: Vec<u8>,
    reservation: Reservation,
    disk: Option<SpillFile>,
}

impl ScratchFile {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { length: 0, memory: Vec::new(), reservation: Reservation::new(budget), disk: None }
    }

    /// Gives `memory` room for `length`, or moves it to disk.
    fn make_room(&mut self, length: usize) -> Outcome {
        if length > self.memory.capacity() {
            let capacity = if length <= FIRST_CAPACITY {
                FIRST_CAPACITY
            } else {
                length.next_power_of_two().max(SECOND_CAPACITY)
            };
            if length > self.reservation.budget.config.spill_from_bytes || !self.reservation.resize(capacity)
            {
                let budget = &self.reservation.budget;
                let mut disk = SpillFile::new(budget).map_err(|error| write_failure(budget, error))?;
                disk.write(0, &self.memory, self.length).map_err(|error| write_failure(budget, error))?;
                (self.disk, self.memory) = (Some(disk), Vec::new());
                self.reservation.resize(0);
                return Ok(());
            }
            if capacity <= SECOND_CAPACITY {
                let small = std::mem::replace(&mut self.memory, swap_warm(capacity, Vec::new()));
                self.memory.extend_from_slice(&small);
                swap_warm(small.capacity(), small);
            }
            self.memory.reserve_exact(capacity - self.memory.len());
        }
        Ok(())
    }

    /// Leaves nothing unwritten, if the file is on disk.
    fn flush(&mut self) -> Outcome {
        if let Some(disk) = self.disk.as_mut().filter(|_| !self.memory.is_empty()) {
            let start = self.length - self.memory.len() as u64;
            disk.write(start, &self.memory, self.length)
                .map_err(|error| write_failure(&self.reservation.budget, error))?;
            self.memory.clear();
        }
        Ok(())
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        swap_warm(self.memory.capacity(), std::mem::take(&mut self.memory));
    }
}

impl File for ScratchFile {
    fn read(&mut self, offset: u64, into: &mut ReadBuf<'_>) -> Outcome {
        let into = into.initialize_unfilled();
        let present = self.length.saturating_sub(offset).min(into.len() as u64) as usize;
        // Reading writes nothing, so that a full disk can't stop a rollback.
        let memory_start = self.length - self.memory.len() as u64;
        let (stored, held) =
            into[..present].split_at_mut(memory_start.saturating_sub(offset).min(present as u64) as usize);
        if let Some(disk) = self.disk.as_ref().filter(|_| !stored.is_empty()) {
            // A long sort or rollback never calls the progress handler.
            _ = fiber::share_thread();
            disk.read(offset, stored).map_err(|_| sys::SQLITE_IOERR_READ)?;
        }
        if !held.is_empty() {
            held.copy_from_slice(&self.memory[offset.saturating_sub(memory_start) as usize..][..held.len()]);
        }
        if present == into.len() { Ok(()) } else { Err(sys::SQLITE_IOERR_SHORT_READ) }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Outcome {
        let end = offset + bytes.len() as u64;
        if self.disk.is_none() {
            self.make_room(end as usize)?;
        }
        let appends = offset == self.length;
        if self.disk.is_some() && (!appends || self.memory.len() + bytes.len() > TAIL_BYTES) {
            _ = fiber::share_thread();
            self.flush()?;
        }
        match &mut self.disk {
            Some(disk) if !appends || bytes.len() > TAIL_BYTES => {
                disk.write(offset, bytes, end)
                    .map_err(|error| write_failure(&self.reservation.budget, error))?;
            }
            Some(_) => self.memory.extend_from_slice(bytes),
            None if appends => self.memory.extend_from_slice(bytes),
            None => {
                self.memory.resize(self.memory.len().max(end as usize), 0);
                self.memory[offset as usize..end as usize].copy_from_slice(bytes);
            }
        }
        self.length = self.length.max(end);
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> Outcome {
        let cut = self.length.saturating_sub(length);
        self.length -= cut;
        self.memory.truncate((self.memory.len() as u64).saturating_sub(cut) as usize);
        self.disk
            .as_mut()
            .map_or(Ok(()), |disk| disk.truncate(self.length))
            .map_err(|_| sys::SQLITE_IOERR_TRUNCATE)
    }

    fn length(&self) -> u64 {
        self.length
    }
}
