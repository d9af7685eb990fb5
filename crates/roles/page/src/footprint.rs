//! Holds the whole process to its budget of memory, going by what the kernel says it has.
//!
//! Much is counted by nobody: tasks, connections, replies, values that outlive their place in the cache, and what the
//! allocator keeps. So that rest is measured, and takes its share of the budget like any other.
//!
//! Freed memory stays resident until it is used again, so the rest is taken to grow only by as much as the process does.
//! Otherwise all that the cache gave up would count against it, and it would shrink to its least. What the rest itself frees
//! stays resident too, so a large rest dwindles until the process grows again.

use std::time::Duration;

use tidewell_layer_reader::Share;

/// One part in this many stays free, for what arrives between two looks. Halfway into it, the allocator must give back
/// what it has kept, which is dear to get again.
const PARTS: u64 = 8;
/// A rest of more than one part in this many, with the free one, is large.
const LARGE_REST_PARTS: u64 = 3;
/// Of its excess, one part in this many goes at each look.
const DWINDLING_PARTS: u64 = 64;
/// As fast as a server can fill memory, which sets how often it must look.
const FILL_BYTES_PER_S: f64 = 4e9;
const PAUSE_MIN: Duration = Duration::from_millis(20);

/// Has a thread of its own, since it matters most when the others are behind.
pub fn watch(mut rest: Share, budget_bytes: u64) -> std::io::Result<()> {
    let free_bytes = budget_bytes / PARTS;
    let ceiling = budget_bytes - free_bytes / 2;
    let mut before = 0;
    let mut look = move || {
        let mut resident = resident_bytes()?;
        if resident > ceiling {
            mimalloc::collect(true);
            resident = resident_bytes()?;
        }
        let wanted = resident + free_bytes;
        let growth = wanted.saturating_sub(std::mem::replace(&mut before, wanted));
        rest.set_to_rest_of(wanted, growth.max(resident.saturating_sub(ceiling)));
        let excess = rest.bytes().saturating_sub(budget_bytes / LARGE_REST_PARTS);
        rest.set(rest.bytes() - excess / DWINDLING_PARTS);
        Some(Duration::from_secs_f64(budget_bytes.saturating_sub(wanted) as f64 / FILL_BYTES_PER_S))
    };
    let work = move || {
        while let Some(pause) = look() {
            std::thread::sleep(pause.max(PAUSE_MIN));
        }
    };
    std::thread::Builder::new().name("footprint".into()).spawn(work).map(drop)
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB"))?;
    Some(kib.parse::<u64>().ok()? << 10)
}
