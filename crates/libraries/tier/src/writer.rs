//! The one thread that changes the tier's files.
//!
//! Each round clears the records of entries that have gone, writes queued entries, syncs them, and then writes their
//! records. So no record on disk ever covers another entry's bytes, and wiping every sector that no record covers
//! leaves nothing of a purged database. That is done after each purge, at each start, and now and then.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::entry::Entry;
use crate::files::{Files, SECTORS_AT_ONCE};
use crate::index::{Index, SLOTS_MAX, Slot};
use crate::{Allowance, Shared, State};

/// An idle tier looks at its disk's free space this often.
const IDLE_PAUSE: Duration = Duration::from_secs(1);
/// A round gathers ranges for up to this long, since it takes up to three syncs, which a log on the same disk may wait for.
const GATHER_TIME: Duration = Duration::from_millis(200);
/// Writes may be this far ahead of their pace, which makes up for the time that syncs take.
const ADVANCE_MAX: Duration = Duration::from_millis(50);
/// Free sectors may hold bytes of a database that has no entry left, and so is never purged.
const WIPE_EVERY: Duration = Duration::from_secs(30);
const FAILURE_PAUSE: Duration = Duration::from_secs(5);

pub fn run(shared: Arc<Shared>) {
    let (mut pace, mut wiped) = (Allowance::new(shared.options.write_bytes_per_s), Instant::now());
    while !shared.state.lock().is_closed {
        let outcome = open(&shared).and_then(|files| round(&shared, files, &mut pace));
        let mut state = shared.state.lock();
        state.is_working = outcome.is_ok();
        shared.progress.send_modify(|_| {});
        if let Err(error) = outcome {
            tracing::warn!(folder = %shared.options.folder.display(), %error, "the disk tier has failed");
            shared.counters.failures.fetch_add(1, Relaxed);
            shared.has_work.wait_while_for(&mut state, |state| !state.is_closed, FAILURE_PAUSE);
        } else {
            if wiped.elapsed() > WIPE_EVERY {
                (state.is_soiled, wiped) = (true, Instant::now());
            }
            let scrubs_done = *shared.progress.borrow();
            let can_wait =
                |it: &mut State| !it.is_closed && it.scrubs_asked == scrubs_done && !shared.has_round(it);
            shared.has_work.wait_while_for(
                &mut state,
                |it| can_wait(it) && it.index.unwritten_bytes == 0,
                IDLE_PAUSE,
            );
            if state.index.unwritten_bytes > 0 {
                shared.has_work.wait_while_for(&mut state, can_wait, GATHER_TIME);
            }
        }
    }
}

fn open(shared: &Shared) -> io::Result<&Files> {
    if let Some(files) = shared.files.get() {
        return Ok(files);
    }
    let files = Files::open(&shared.options.folder)?;
    let (records, sectors) = files.load(SLOTS_MAX)?;
    let mut index = Index::load(records, sectors);
    let state = &mut *shared.state.lock();
    std::mem::swap(&mut index.protected, &mut state.index.protected);
    std::mem::swap(&mut index.awake, &mut state.index.awake);
    state.index.era.inspect(|&era| index.enter_era(era));
    (state.index, state.is_soiled) = (index, true);
    for database in Vec::from_iter(state.purged.keys().copied()) {
        state.purge(database);
    }
    Ok(shared.files.get_or_init(|| files.into()))
}

fn round(shared: &Shared, files: &Files, pace: &mut Allowance) -> io::Result<()> {
    let allocated = files.allocated_bytes()?;
    let disk = files.disk()?;
    let capacity = disk.capacity(allocated, shared.options.limit_bytes);
    let mut state = shared.state.lock();
    state.index.resize(capacity);
    // The file system's own tables count as allocated.
    let wipes = std::mem::take(&mut state.is_soiled) || allocated > capacity + capacity / 128;
    let soiled = if wipes { state.index.space.take_soiled() } else { Vec::new() };
    let (stale, scrubs) = (std::mem::take(&mut state.index.stale), state.scrubs_asked);
    let mut batch = state.index.take_queued(shared.round_bytes().min(disk.round_bytes_max()));
    drop(state);
    batch.sort_unstable_by_key(|(_, entry)| entry.sector);

    let mut change = || {
        if !stale.is_empty() {
            files.clear(&stale)?;
        }
        soiled.iter().try_for_each(|sectors| files.wipe(sectors.clone()))?;
        batch
            .chunk_by(|a, b| share_writes(&a.1, &b.1))
            .try_for_each(|run| write(shared, files, pace, run))?;
        if !(soiled.is_empty() && batch.is_empty()) {
            files.sync_ranges()?;
        }
        let mut held = batch.clone();
        held.retain(|(slot, entry)| shared.state.lock().index.holds(*slot, entry));
        held.sort_unstable_by_key(|&(slot, _)| slot);
        held.chunk_by(|a, b| a.0 + 1 == b.0).try_for_each(|run| {
            files.record(run[0].0, &Vec::from_iter(run.iter().map(|it| it.1.record())))
        })?;
        if held.is_empty() { Ok(()) } else { files.sync_index() }
    };
    let outcome = change();
    let State { index, is_soiled, .. } = &mut *shared.state.lock();
    index.in_round.clear();
    if outcome.is_ok() {
        shared.progress.send_replace(scrubs);
    } else {
        for (slot, entry) in batch {
            if index.holds(slot, &entry) {
                index.remove(slot);
            }
        }
        index.stale.extend(stale);
        index.space.soil_all();
        *is_soiled = true;
    }
    outcome
}

/// A call costs as much CPU as several hundred KiB. A long entry ends a run, so that its memory is freed soon.
fn share_writes(entry: &Entry, next: &Entry) -> bool {
    entry.sectors().end == next.sector && entry.sectors().len() < SECTORS_AT_ONCE
}

fn write(shared: &Shared, files: &Files, pace: &mut Allowance, run: &[(Slot, Entry)]) -> io::Result<()> {
    let with_bytes =
        |(slot, entry): &(Slot, Entry)| Some((*entry, shared.state.lock().index.unwritten(*slot, entry)?));
    let unwritten: Vec<_> = run.iter().filter_map(with_bytes).collect();
    let mut keep_pace = |length, took: Duration| {
        pace.spend(length);
        // A disk that is slower than the cap is left alone for half of the time.
        let rest = if took > pace.time_for(length) { took.min(ADVANCE_MAX) } else { Duration::ZERO };
        std::thread::sleep(rest.max(pace.overdraft().saturating_sub(ADVANCE_MAX)));
        shared.counters.written_bytes.fetch_add(length, Relaxed);
    };
    unwritten
        .chunk_by(|a, b| share_writes(&a.0, &b.0))
        .try_for_each(|run| files.write(run, &mut keep_pace))?;
    let index = &mut shared.state.lock().index;
    for (slot, entry) in run {
        if index.holds(*slot, entry) {
            index.note_written(*slot);
        }
    }
    Ok(())
}
