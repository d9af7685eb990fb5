//! Flushes a member's state, and cuts its log.

use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use tidewell_catalog_state::read;

use crate::disk::{LOG_HELD_BYTES_MAX, cut_at, is_cheaper_than_a_snapshot};
use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The longer changes gather, the more of them share a block, or undo each other.
const FLUSH_EVERY: Duration = Duration::from_secs(10);

/// The log keeps one to two stretches this long, so that a member that was briefly away needs no snapshot.
const LOG_STRETCH_BYTES: u64 = 4 << 20;

const STRETCHES_IF_RUSHED: u64 = 4;

/// Flushes the state and cuts the log, until the disk fails.
pub async fn keep(member: &Member) -> anyhow::Result<()> {
    let applied = || member.raft.data_metrics().borrow_watched().last_applied.map(|applied| applied.index);
    let (mut stretch_index, mut stretch_bytes) = (applied(), 0);
    let mut flushed_at = Instant::now();
    loop {
        let is_wanted = tokio::time::timeout(LOOK_EVERY, member.state.until_flush_is_wanted()).await.is_ok();
        if is_wanted || flushed_at.elapsed() >= FLUSH_EVERY {
            member.state.flush().await?;
            flushed_at = Instant::now();
        }
        let purged = member.raft.data_metrics().borrow_watched().purged;
        purged.inspect(|last| member.state.verdicts().forget_through(last.index));
        let totals = member.state.read(read::totals);
        member.metrics.databases.set(totals.databases as i64);
        member.metrics.awake.set(totals.awake as i64);
        member
            .metrics
            .rebuild_holds
            .set(member.state.read(tidewell_catalog_state::backup::hold::is_in_force).into());

        // A cut needs a flush.
        let stretches = if member.state.is_rushed() { STRETCHES_IF_RUSHED } else { 1 };
        if member.log.written_bytes() - stretch_bytes >= stretches * LOG_STRETCH_BYTES {
            let snapshot =
                member.raft.data_metrics().borrow_watched().snapshot.map(|snapshot| snapshot.index);
            if snapshot < stretch_index {
                member.raft.trigger().snapshot().await?;
                continue;
            }
            let (log, backup) = (&member.log, member.state.read(read::backup));
            let matched = member.raft.data_metrics().borrow_watched().replication.clone().unwrap_or_default();
            let slowest = matched.values().map(|last| last.map_or(0, |last| last.index)).min();
            let is_held =
                |wanted| slowest.is_some_and(|it| it < wanted) && is_cheaper_than_a_snapshot(log, backup);
            let cut = |wanted| cut_at(log, backup, wanted, LOG_HELD_BYTES_MAX);
            if let Some(index) = stretch_index.filter(|wanted| !is_held(*wanted)).and_then(cut) {
                member.raft.trigger().purge_log(index).await?;
            }
            (stretch_index, stretch_bytes) = (applied(), member.log.written_bytes());
        }
    }
}
