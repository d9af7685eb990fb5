//! Stops uploads until the logs hold hot writers back.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::time::sleep;

use super::fleet::Fleet;
use crate::scenarios::Bench;

/// The logs count as full once hot writers commit under a tenth of their rows in so long.
const WATCH_TIME: Duration = Duration::from_secs(3);
/// They then stay so for this long, since that is when reads and wakes must go on.
const FULL_TIME: Duration = Duration::from_secs(30);

pub async fn stop_uploads(bench: &Bench, fleet: &Fleet<'_>, time_max: Duration) -> Result<()> {
    ensure!(bench.cluster.store.is_known(), "stalling uploads needs a stand-in store");
    if bench.plan.shard.index > 0 {
        return Ok(());
    }
    let (_stall, start) =
        (bench.cluster.store.with_faults(json!({"put_error_rate": 1.0})).await?, Instant::now());
    let mut are_full = false;
    while !are_full && start.elapsed() < time_max {
        are_full = fleet.hot_share_during(WATCH_TIME).await < 0.1;
    }
    let filling_time = start.elapsed();
    sleep(FULL_TIME.min(time_max.saturating_sub(filling_time))).await;
    let outcome = if are_full { "until writers waited" } else { "and the logs never filled" };
    bench.report.figure("stall, uploads stopped", &format!("seconds, {outcome}"), filling_time.as_secs_f64());
    bench.report.figure("stall, uploads stopped", "seconds in all", start.elapsed().as_secs_f64());
    bench.report.figure("stall, uploads stopped", "fullest log MiB", bench.fullest_log_mib().await?);
    bench.say("uploads go on");
    Ok(())
}
