//! A flood of wakes at five times the rate that the cluster can finish, and the return to normal after it.
//!
//! While the flood lasts, refused clients try again as they are told to. When it ends they give up, and a calm
//! stream of other wakes begins, beside whatever the cluster had accepted and not yet finished.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::{
    Bench,
    crowd::Crowd,
    storm::{Visit, evict},
};
use crate::{
    client::hrana::{GaveUp, Refusals},
    pace::{for_each, open_loop, steady},
};

/// Enough clients to keep the cluster busy through the store's latency.
const CAPACITY_CLIENTS: usize = 2000;
const OVERLOAD: f64 = 5.0;
/// The calm stream's share of capacity.
const CALM: f64 = 0.25;
/// A second is normal if this share of the wakes due in it, or fewer, waited longer than that.
const LATE_SHARE: f64 = 0.05;
const LATE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Flood {
    /// The wakes a second that the overload is five times of [default: what 2,000 clients finish, back to back]
    #[arg(long)]
    capacity: Option<f64>,
    /// How long to watch after the overload
    #[arg(long, default_value = "15", value_parser = super::seconds)]
    recovery: Duration,
}

pub async fn run(
    options: &Flood,
    bench: &Bench,
    visits: &[Visit],
    writers: &Crowd,
    length: Duration,
) -> Result<()> {
    let report = &bench.report;
    evict(bench, visits).await?;
    let capacity = match options.capacity {
        Some(given) => given,
        None => saturate(bench, &visits[..visits.len().min(5 * CAPACITY_CLIENTS)]).await?,
    };
    let flood = steady(OVERLOAD * capacity, length);
    let moments: Vec<_> =
        flood.chain(steady(CALM * capacity, options.recovery).map(|moment| length + moment)).collect();
    let needed = moments.len();
    ensure!(needed <= visits.len(), "this overload needs a population of {needed}, or a smaller cluster");
    writers.steady(bench, 1.0, length / 2, report.waits("before the overload, commit")).await?;

    let terms = writers.terms(bench).await?;
    bench.say("overload");
    let (start, answered) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let refusals = Refusals { waits: report.waits("overload, refusal"), retry_until: start + length };
    let [during, after] = ["overload, wake", "after the overload, wake"].map(|name| report.waits(name));
    let schedule: Vec<_> =
        moments.iter().zip(visits).map(|(at, visit)| (*at, (*at, visit.clone()))).collect();
    let log = answered.clone();
    let waking = open_loop(report, schedule.into_iter(), move |(at, mut visit), due| {
        let (waits, log) = (if at < length { during.clone() } else { after.clone() }, log.clone());
        if at < length {
            visit.database = visit.database.with_refusals(refusals.clone());
        }
        async move {
            match visit.ask().await {
                Err(error) if error.is::<GaveUp>() => return Ok(()),
                answer => answer?,
            }
            waits.record(due.elapsed());
            log.lock().push((at, due.elapsed()));
            Ok(())
        }
    });
    tokio::try_join!(waking, writers.steady(bench, 1.0, length, report.waits("overload, commit")))?;

    let answered = std::mem::take(&mut *answered.lock());
    // The first second fills the queues.
    let finished: Vec<_> = (1..length.as_secs())
        .map(|second| answered.iter().filter(|(at, wait)| (*at + *wait).as_secs() == second).count() as f64)
        .collect();
    let mean = finished.iter().sum::<f64>() / finished.len() as f64;
    let worst = finished.iter().copied().fold(f64::INFINITY, f64::min);
    report.figure("overload", "capacity, wakes/s", capacity);
    report.figure("overload", "% of it finished", 100.0 * mean / capacity);
    report.figure("overload", "in the worst second", 100.0 * worst / capacity);
    let drained = answered.iter().filter(|(at, _)| *at < length).map(|(at, wait)| *at + *wait).max();
    let drained = drained.unwrap_or_default().max(length);
    let by_then = answered.iter().filter(|(at, wait)| *at + *wait <= drained).count() as f64;
    report.figure("overload", "until its last answer", 100.0 * by_then / drained.as_secs_f64() / capacity);
    report.figure("overload", "seconds until normal", seconds_until_normal(&answered, length) as f64);
    report.figure("overload", "seconds watched", options.recovery.as_secs_f64());
    report.figure("overload", "take-overs", writers.terms(bench).await? - terms);
    bench.report_peak_memory()?;
    evict(bench, &visits[..needed]).await
}

async fn saturate(bench: &Bench, visits: &[Visit]) -> Result<f64> {
    bench.say("finding what the cluster can finish");
    let start = Instant::now();
    for_each(visits, CAPACITY_CLIENTS, async |visit| visit.ask().await).await?;
    let rate = visits.len() as f64 / start.elapsed().as_secs_f64();
    evict(bench, visits).await.map(|()| rate)
}

/// From `end` to the close of the last second that was not normal. Each wake is its moment and its wait.
fn seconds_until_normal(wakes: &[(Duration, Duration)], end: Duration) -> u64 {
    let mut seconds = std::collections::BTreeMap::<u64, (f64, f64)>::new();
    for (at, wait) in wakes.iter().filter(|(at, _)| *at >= end) {
        let (all, late) = seconds.entry((*at - end).as_secs()).or_default();
        (*all, *late) = (*all + 1.0, *late + f64::from(*wait > LATE));
    }
    seconds.iter().rfind(|(_, (all, late))| *late > LATE_SHARE * all).map_or(0, |(second, _)| second + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relapse_counts_and_a_lone_slow_wake_does_not() {
        let wake = |at_ms: u64| {
            let is_slow = at_ms < 9000 || (11_000..11_200).contains(&at_ms) || at_ms == 14_000;
            (Duration::from_millis(at_ms), Duration::from_millis(if is_slow { 3000 } else { 300 }))
        };
        let wakes: Vec<_> = (0..20_000).step_by(10).map(wake).collect();
        assert_eq!(seconds_until_normal(&wakes, Duration::from_secs(8)), 4);
        assert_eq!(seconds_until_normal(&wakes, Duration::from_secs(12)), 0);
    }
}
