//! What one team's databases hold of a process between them.
//!
//! Of memory, stacks and disk, a team may hold as much as remains free. So it leaves at least half to the others, however
//! many databases it has. Only one database alone may take more of the disk, as for a `VACUUM`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

use tokio::sync::Semaphore;

use crate::Config;

/// Each stack is two of the 65,530 mappings that Linux allows a process. Without one to spare, no thread can start.
const STACKS_MAX: usize = 16_384;
/// For work that others are waiting for.
const STACKS_RESERVED: usize = 8192;

static PROCESS_STACKS: AtomicUsize = AtomicUsize::new(0);

pub(crate) struct Share {
    pub memory_bytes: AtomicI64,
    pub spill_bytes: AtomicU64,
    stacks: AtomicUsize,
    /// Heavy work runs on threads of its own, where only the kernel shares out the cores.
    pub heavy_seats: Semaphore,
}

/// The right to one stack, until it is dropped.
pub(crate) struct StackLeave<'a>(&'a Share);

impl Share {
    pub fn new(config: &Config) -> Arc<Self> {
        let heavy_seats = Semaphore::new(config.threads_max.get());
        Arc::new(Self { memory_bytes: 0.into(), spill_bytes: 0.into(), stacks: 0.into(), heavy_seats })
    }

    pub fn take_stack(&self, is_awaited: bool) -> Option<StackLeave<'_>> {
        let (all, own) = (PROCESS_STACKS.fetch_add(1, Relaxed), self.stacks.fetch_add(1, Relaxed));
        let has_room = if is_awaited { all < STACKS_MAX + STACKS_RESERVED } else { own + all < STACKS_MAX };
        Some(StackLeave(self)).filter(|_| has_room)
    }
}

impl Drop for StackLeave<'_> {
    fn drop(&mut self) {
        PROCESS_STACKS.fetch_sub(1, Relaxed);
        self.0.stacks.fetch_sub(1, Relaxed);
    }
}
