//! Memory of the engine's own, beside SQLite's.

use tidewell_budget::fiber;

use crate::codes::SqliteError;

pub const CACHE_LINE_BYTES: usize = 64;

/// Memory of ours that counts against the running work's database and team, as SQLite's does.
#[derive(Default)]
pub struct Charge(i64);

impl Charge {
    pub fn set(&mut self, bytes: usize) -> Result<(), SqliteError> {
        let more = bytes as i64 - self.0;
        if more != 0 && !fiber::count_memory(more) {
            return Err(SqliteError::out_of_memory());
        }
        self.0 += more;
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        fiber::count_memory(-self.0);
    }
}

/// Starts to bring these bytes into the processor's cache.
#[inline(always)]
pub fn preload(bytes: &[u8]) {
    for line in bytes.as_chunks::<CACHE_LINE_BYTES>().0 {
        // SAFETY: the instruction is only a hint, and every such processor has it.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(line.as_ptr().cast());
        }
        #[cfg(not(target_arch = "x86_64"))]
        std::hint::black_box(line[0]);
    }
}
