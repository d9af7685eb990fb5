//! Says which database a compute was holding its memory for, when the kernel killed it for want of memory.
//!
//! Such a process has no last words. So while one database holds much of it, the compute keeps a note in its folder: that
//! database, and how many processes the kernel has killed for memory. If its next run finds the note and a different
//! count, it reports a crash. A compute that is told to end leaves no note. The count is the machine's, so after a
//! `SIGKILL` the kill of another process can't be told from its own.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tidewell_core::DatabaseId;
use tidewell_engine::process_memory_bytes;
use tidewell_wire::catalog::Command;
use tokio::time::sleep;

use crate::host::Host;

const NOTE: &str = "hog";
const LOOK_EVERY: Duration = Duration::from_millis(50);
const HOG_BYTES_MIN: u64 = 64 << 20;
/// A hog holds at least this part of the process's memory.
const HOG_PART: u64 = 3;

/// The number after `name`, in one of the kernel's tables.
fn reading(file: &str, name: &str) -> Option<u64> {
    let table = fs::read_to_string(file).ok()?;
    table.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

/// The machine's boot, and its count of kills since.
fn kills() -> Option<(String, u64)> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some((boot.trim().to_owned(), reading("/proc/vmstat", "oom_kill ")?))
}

fn note_for(host: &Host) -> Option<String> {
    (process_memory_bytes() >= HOG_BYTES_MIN).then_some(())?;
    let hog = host.all_awake().into_iter().max_by_key(|database| database.engine.memory_bytes())?;
    let bytes = Some(hog.engine.memory_bytes()).filter(|bytes| *bytes >= HOG_BYTES_MIN)?;
    (bytes * HOG_PART >= reading("/proc/self/status", "VmRSS:")? << 10).then_some(())?;
    let (boot, count) = kills()?;
    Some(format!("{} {boot} {count}\n", hog.claim().database()))
}

fn culprit(note: &str) -> Option<DatabaseId> {
    let [database, boot, count] = note.strip_suffix('\n')?.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    let (this_boot, count_now) = kills()?;
    (boot == this_boot && count.parse::<u64>().ok()? != count_now).then(|| database.parse().ok())?
}

/// Watches until the compute is `terminated`, after which its end is no database's doing.
pub async fn watch_until(host: &Arc<Host>, terminated: impl Future<Output = ()>) {
    let watcher = tokio::spawn(watch(host.clone()));
    terminated.await;
    watcher.abort();
    watcher.await.ok();
    // There is usually none.
    fs::remove_file(host.context.node.args.data_dir.join(NOTE)).ok();
}

/// Reports the last run's hog, if that was its end, and keeps this run's note.
async fn watch(host: Arc<Host>) {
    let node = host.context.node.clone();
    let path = node.args.data_dir.join(NOTE);
    let mut noted = fs::read_to_string(&path).ok();
    if let Some(database) = noted.as_deref().and_then(culprit) {
        tokio::spawn(async move {
            let reported =
                node.catalog.call(&Command::Crashed { database, crash: rand::random() }).await.is_ok();
            tracing::error!(%database, reported, "the last run was killed for the memory that a database held");
        });
    }
    loop {
        let began = std::time::Instant::now();
        let note = note_for(&host);
        if note != noted {
            let written: io::Result<()> =
                note.as_ref().map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it));
            written
                .inspect_err(|error| tracing::warn!(%error, "can't note which database holds the memory"))
                .ok();
            noted = note;
        }
        // A look at many thousand databases takes a while.
        sleep(LOOK_EVERY.max(50 * began.elapsed().min(LOOK_EVERY))).await;
    }
}
