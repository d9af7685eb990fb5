//! Says which database a compute was holding its memory for, when the kernel killed it for want of memory.
//!
//! Such a process has no last words. So while one database holds much of it, the compute names that database in a note in
//! its folder. Only the service manager learns why a process was killed: if it was for memory, that renames the note, and
//! the next run reports a crash. A note that hasn't been renamed blames nobody.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tidewell_budget::process_memory_bytes;
use tidewell_core::DatabaseId;
use tidewell_wire::catalog::Command;
use tokio::time::sleep;

use crate::host::Host;

const NOTE: &str = "hog";
/// As `deploy/tidewell@.service` renames it.
const VERDICT: &str = "hog.killed";
const LOOK_EVERY: Duration = Duration::from_millis(50);
const HOG_BYTES_MIN: u64 = 64 << 20;
/// A hog holds at least this part of the process's memory.
const HOG_PART: u64 = 3;

fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

fn note_for(host: &Host) -> Option<String> {
    (process_memory_bytes() >= HOG_BYTES_MIN).then_some(())?;
    let hog = host.all_awake().into_iter().max_by_key(|database| database.engine.memory_bytes())?;
    let bytes = Some(hog.engine.memory_bytes()).filter(|bytes| *bytes >= HOG_BYTES_MIN)?;
    (bytes * HOG_PART >= resident_bytes()?).then(|| format!("{}\n", hog.claim().database()))
}

/// It is given once, so a verdict that can't be removed is none.
fn take_culprit(folder: &Path) -> Option<DatabaseId> {
    let verdict = fs::read_to_string(folder.join(VERDICT)).ok()?;
    fs::remove_file(folder.join(VERDICT)).ok()?;
    verdict.strip_suffix('\n')?.parse().ok()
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
    if let Some(database) = take_culprit(&node.args.data_dir) {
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
