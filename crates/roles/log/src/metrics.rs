//! Copies the state machine's figures to the node's metrics and heartbeats, and tells it how full the disk is.

use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use parking_lot::Mutex;
use tidewell_log_state::Stats;
use tidewell_wire::fleet::{HEARTBEAT_INTERVAL, Vitals};

use crate::roster::RosterFile;
use crate::server::Server;

/// Left free on a disk that fills before the log reaches its limit, since others may be writing to it too.
const DISK_MARGIN_BYTES: u64 = 64 << 20;

type Figure = (&'static str, &'static str, fn(&Stats) -> u64);

const GAUGES: [Figure; 10] = [
    ("log_shelved_databases", "Databases whose records are kept only for another rebuild", |stats| {
        stats.shelved_databases
    }),
    ("log_databases", "Databases with a segment here", |stats| stats.databases),
    ("log_segments", "Segments known", |stats| stats.segments),
    ("log_short_segments", "Segments of which it lacks records", |stats| stats.short_segments),
    ("log_live_bytes", "Frames not yet uploaded", |stats| stats.live_bytes),
    ("log_allocated_bytes", "The size of the log's files", |stats| stats.allocated_bytes),
    ("log_unsynced_bytes", "Frames that wait for the disk", |stats| stats.unsynced_bytes),
    ("log_cache_bytes", "Recent records in memory", |stats| stats.cache_bytes),
    ("log_fill_permille", "How full the log is: writers slow from 500 and stop at 1000", permille),
    ("log_waiting_writers", "Writers that wait for an allowance", |stats| stats.waiting_writers),
];

const COUNTERS: [Figure; 6] = [
    ("log_appends", "Records accepted", |stats| stats.appends),
    ("log_appended_bytes", "Their bytes", |stats| stats.appended_bytes),
    ("log_busy_appends", "Appends dropped for lack of room", |stats| stats.busy_appends),
    ("log_rewritten_bytes", "Live bytes moved out of sparse files", |stats| stats.rewritten_bytes),
    ("log_damaged_frames", "Damaged or torn frames found", |stats| stats.damaged_frames),
    ("log_lost_histories", "Rewinds that have lost commits which it knew of", |stats| stats.lost_histories),
];

fn permille(stats: &Stats) -> u64 {
    (stats.fill.min(1.0) * 1000.0) as u64
}

/// Reports the node ready, and keeps its figures fresh for ever.
pub async fn report(server: Arc<Server>, roster: Arc<RosterFile>) -> anyhow::Result<()> {
    let metrics = &server.node.metrics;
    let gauges = GAUGES.map(|(name, help, value)| (metrics.gauge(name, help), value));
    let counters = COUNTERS.map(|(name, help, value)| (metrics.counter(name, help), value));
    let latest = Arc::new(Mutex::new(server.apply(|state, _| state.stats())));
    let (source, notes, node) = (latest.clone(), server.notes.clone(), server.node.clone());
    server.node.report(move || {
        let stats = *source.lock();
        let (databases, pressure) = (stats.databases - stats.shelved_databases, permille(&stats) as u16);
        let is_unsound = stats.short_segments > 0 || stats.is_stalled;
        Vitals {
            ready: roster.is_enrolled(),
            is_unsound,
            databases: databases.max(notes.hold_up_drain(&node).into()),
            pressure,
            backlog_bytes: stats.live_bytes,
            ..Vitals::default()
        }
    });
    loop {
        let free_bytes = server.folder.free_bytes()?.saturating_sub(DISK_MARGIN_BYTES);
        let stats = server.apply(|state, _| {
            state.set_disk_free(free_bytes);
            state.stats()
        });
        server.node.has_an_alert.store(stats.lost_histories > 0, Release);
        *latest.lock() = stats;
        for (gauge, value) in &gauges {
            gauge.set(value(&stats) as i64);
        }
        for (counter, value) in &counters {
            counter.inc_by(value(&stats) - counter.get());
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}
