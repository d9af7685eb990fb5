//! Writes the catalog's changes to the store as they are made.
//!
//! While callers wait, a new piece doesn't wait for those under way. Each begins just after the last that is known to be
//! stored, so whichever of them land, the backup has no gap. A change is saved when the first piece that holds it lands,
//! and one slow or failed request delays nobody. A base is written beside the pieces.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewell_catalog_state::backup::{Musts, is_minor_news, is_news};
use tidewell_catalog_state::{Backup, Op};
use tidewell_wire::fleet::Progress;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::undone::decisions_at;
use super::{batches, put_log, save_base};
use crate::member::Member;
use crate::store_watch::minding;

const EVERY: Duration = Duration::from_secs(1);
/// Minor news waits this long for other changes to go with.
const MINOR_EVERY: Duration = Duration::from_secs(30);
const WANTED_EVERY: Duration = Duration::from_millis(50);
const OVERLAPPING_MAX: usize = 6;
/// After a piece that took so long, they go one at a time. The store may be short of bandwidth, which they would multiply.
const SLOW: Duration = Duration::from_secs(1);
/// A backlog goes in pieces of this size. A full one is written even if it has no news, since Raft's log is held for it.
const PIECE_BYTES: u64 = 8 << 20;
/// A new base is due once the entries since the last outweigh it, or would take a rebuild too long to read or replay.
const LOG_BYTES_MIN: u64 = 16 << 20;
const LOG_BYTES_MAX: u64 = 512 << 20;
const LOG_OBJECTS_MAX: u64 = 10_000;

/// An index of the log, and how many rows this leader had changed by then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    index: u64,
    changes: i64,
}

enum Written {
    Piece { last: Mark, began: Instant, bytes: anyhow::Result<u64> },
    Base { at_least: Mark, replaces: Backup, saved: anyhow::Result<Backup> },
}

struct Changes<'a> {
    member: &'a Member,
    /// What the store has, and up to where the log holds no news that it lacks.
    landed: watch::Sender<(Backup, Mark)>,
    /// The changes that `backup_behind` no longer counts.
    recorded: AtomicI64,
}

/// Ends only if this member's disk fails.
pub(super) async fn store(member: &Member, backup: Backup) -> anyhow::Result<()> {
    let landed = watch::Sender::new((backup, Mark { index: backup.through.unwrap_or(0), changes: 0 }));
    let changes = Changes { member, landed, recorded: AtomicI64::new(0) };
    tokio::try_join!(changes.write(), changes.record(backup)).map(drop)
}

impl Changes<'_> {
    async fn write(&self) -> anyhow::Result<()> {
        let member = self.member;
        let mut writes = FuturesUnordered::<BoxFuture<Written>>::new();
        // Where the pieces under way end, but for those that another has overtaken.
        let mut ends = BTreeSet::new();
        let (mut is_wanted, mut is_slow, mut has_base, mut looked) = (false, false, false, Instant::now());
        // The last minor news that the store lacks, and since when it has lacked any.
        let mut minor = None::<(u64, Instant)>;
        loop {
            let (backup, quiet) = *self.landed.borrow();
            minor.take_if(|(index, _)| Some(*index) <= backup.through);
            ends.retain(|end| *end > quiet.index);
            let has_room = ends.len() < if is_slow || !is_wanted { 1 } else { OVERLAPPING_MAX };
            let pause = match is_wanted {
                true if writes.is_empty() => Duration::ZERO,
                true => WANTED_EVERY,
                false => EVERY,
            };
            tokio::select! {
                biased;
                Some(written) = writes.next() => {
                    match &written {
                        Written::Piece { last, began, bytes } => {
                            ends.remove(&last.index);
                            is_slow = began.elapsed() > SLOW || bytes.is_err();
                        }
                        Written::Base { .. } => has_base = false,
                    }
                    if let Err(error) = self.land(written) {
                        tracing::warn!(%error, "can't back the catalog up");
                        is_wanted &= !writes.is_empty();
                        looked = Instant::now();
                    }
                    continue;
                }
                () = member.saved.wanted.notified(), if !is_wanted => {
                    is_wanted = true;
                    continue;
                }
                () = sleep_until(looked + pause), if has_room => looked = Instant::now(),
            }

            let changes = self.recorded.load(Relaxed) + member.metrics.backup_behind.get();
            let applied = Mark { index: member.state.applied_index(), changes };
            let full =
                backup.through.and_then(|through| member.log.index_after_bytes(through + 1, PIECE_BYTES));
            let full = full.filter(|index| *index <= applied.index).map(|index| Mark { index, ..quiet });
            let last = full.unwrap_or(applied);
            let since = batches(member, ends.last().unwrap_or(&quiet.index) + 1, last.index).await?;
            if let Some((index, _)) =
                since.iter().flatten().rfind(|(_, batch)| batch.ops.iter().any(is_minor_news))
            {
                minor = Some((*index, minor.map_or(looked, |(_, since)| since)));
            }
            let has_news = ends.is_empty() && minor.is_some_and(|(_, since)| since.elapsed() >= MINOR_EVERY)
                || since.is_none_or(|since| since.iter().flat_map(|(_, batch)| &batch.ops).any(is_news));
            if !has_news && (full.is_none() || !ends.is_empty()) {
                if ends.is_empty() {
                    self.landed.send_modify(|(_, quiet)| *quiet = last.max(*quiet));
                    is_wanted = false;
                }
                continue;
            }
            let mut wants_base = backup.log_bytes
                > (2 * backup.base_bytes).clamp(LOG_BYTES_MIN, LOG_BYTES_MAX)
                || backup.log_objects > LOG_OBJECTS_MAX;
            if let Some(first) = backup.through.map(|through| through + 1)
                && let Some(batches) = batches(member, first, last.index).await?
            {
                let (put, began) =
                    (minding(member, put_log(member, backup.era, first, last.index, batches)), looked);
                writes.push(put.map(move |bytes| Written::Piece { last, began, bytes }).boxed());
                ends.insert(last.index);
                is_wanted = full.is_some();
            } else {
                wants_base = true;
            }
            if wants_base && !std::mem::replace(&mut has_base, true) {
                let save = minding(member, save_base(member, backup));
                writes.push(
                    save.map(move |saved| Written::Base { at_least: last, replaces: backup, saved }).boxed(),
                );
            }
        }
    }

    fn land(&self, written: Written) -> anyhow::Result<()> {
        let (mut backup, quiet) = *self.landed.borrow();
        let reached = match written {
            Written::Piece { last, bytes, .. } => {
                backup.log_bytes += bytes?;
                backup.log_objects += 1;
                last
            }
            Written::Base { at_least, replaces, saved } => {
                let saved = saved?;
                backup.base_bytes = saved.base_bytes;
                backup.log_bytes -= replaces.log_bytes;
                backup.log_objects -= replaces.log_objects;
                Mark { index: saved.through.unwrap_or(0), ..at_least }
            }
        };
        backup.through = backup.through.max(Some(reached.index));
        self.landed.send_replace((backup, quiet.max(reached)));
        Ok(())
    }

    /// Has the catalog record what has landed, and then tells those who wait.
    async fn record(&self, mut recorded: Backup) -> anyhow::Result<()> {
        let (member, mut landed) = (self.member, self.landed.subscribe());
        loop {
            let (backup, quiet) = *landed.borrow_and_update();
            let (seen, mut musts) = *member.saved.stored.borrow();
            if let Some(last) = backup.through.filter(|_| backup.through > recorded.through) {
                let at = |index| Progress { era: backup.era, index };
                match batches(member, seen + 1, last).await? {
                    Some(saved) => {
                        saved
                            .iter()
                            .for_each(|(index, it)| it.ops.iter().for_each(|op| musts.see(at(*index), op)));
                        member.saved.unnoted.lock().extend(decisions_at(member, backup.era, seen + 1..=last));
                    }
                    // Any of the entries that the log has dropped may have been a revocation.
                    None => musts = Musts { changed: at(last), revoked: at(last) },
                }
                member.proposer.propose(Op::Saved(backup, musts)).await.ok();
                recorded = backup;
            }
            member.saved.stored.send_replace((quiet.index, musts));
            member.metrics.backup_behind.dec_by(quiet.changes - self.recorded.swap(quiet.changes, Relaxed));
            landed.changed().await?;
        }
    }
}
