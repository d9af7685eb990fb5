//! When requests are sent, and which keys they ask for.
//!
//! An open loop is paced by a thread of its own, because tokio's timer rounds up to a millisecond, which is
//! more than some of the waits being measured. A wait runs from the scheduled moment, so a late generator
//! can only make a figure worse; its lateness is reported too.

use std::{
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, oneshot};

use crate::Report;

/// Beyond this many unanswered requests the pacer waits. Their waits still run from the schedule.
const IN_FLIGHT_MAX: u32 = 500_000;

#[derive(clap::Args, Clone)]
pub struct Plan {
    /// Do part I of N (from 0). Counts and rates are for all N machines together
    #[arg(long, global = true, default_value = "0/1", value_name = "I/N")]
    pub shard: Shard,
    /// A new name for this run, the same on every shard. They keep in step through the database run-NAME
    #[arg(long, global = true, value_name = "NAME")]
    pub run: Option<String>,
    /// Chooses the storm's databases, keys and moments [default: new for each run]
    #[arg(long, global = true)]
    pub seed: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    /// This shard's members of `0..total`.
    pub fn members(self, total: usize) -> impl ExactSizeIterator<Item = usize> {
        (self.index..total).step_by(self.count)
    }

    pub fn share(self, total: usize) -> usize {
        self.members(total).len()
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("write it as I/N, such as 0/4")?;
        let shard = Self { index: index.trim().parse()?, count: count.trim().parse()? };
        ensure!(shard.index < shard.count, "shards count from 0, so I must be less than N");
        Ok(shard)
    }
}

/// SplitMix64: a one-to-one scramble.
pub fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A rank in `0..count`, drawn with a chance close to 1/(rank+1).
pub fn zipf(rng: &mut fastrand::Rng, count: u64) -> u64 {
    (((count + 1) as f64).powf(rng.f64()) as u64).clamp(1, count) - 1
}

/// Poisson arrivals at `rate` a second.
pub fn steady(rate: f64, length: Duration) -> impl Iterator<Item = Duration> + Send {
    let mut at_s = 0.0;
    std::iter::from_fn(move || {
        at_s -= (1.0 - fastrand::f64()).ln() / rate;
        (at_s < length.as_secs_f64()).then(|| Duration::from_secs_f64(at_s))
    })
}

/// `count` random moments whose rate climbs from nothing to twice its mean, and falls again.
pub fn surge(rng: &mut fastrand::Rng, count: usize, length: Duration) -> Vec<Duration> {
    let mut moments: Vec<_> = (0..count).map(|_| length.mul_f64((rng.f64() + rng.f64()) / 2.0)).collect();
    moments.sort();
    moments
}

/// Starts `request(item, its moment)` at each moment of the schedule, whatever became of earlier ones, and
/// waits for them all. Their errors go to the report.
pub async fn open_loop<T, F>(
    report: &Arc<Report>,
    schedule: impl Iterator<Item = (Duration, T)> + Send + 'static,
    request: impl Fn(T, Instant) -> F + Send + 'static,
) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let in_flight = Arc::new(Semaphore::new(IN_FLIGHT_MAX as usize));
    let (done, all_sent) = oneshot::channel();
    let (runtime, report, permits) = (tokio::runtime::Handle::current(), report.clone(), in_flight.clone());
    std::thread::spawn(move || {
        nix::sys::prctl::set_timerslack(1).expect("a thread may set its own timer slack");
        let (start, lateness) = (Instant::now(), report.waits("generator's lateness"));
        for (offset, item) in schedule.take_while(|_| !done.is_closed()) {
            let due = start + offset;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let permit = futures::executor::block_on(permits.clone().acquire_owned());
            let (answer, report, lateness) = (request(item, due), report.clone(), lateness.clone());
            runtime.spawn(async move {
                lateness.record(due.elapsed());
                answer.await.unwrap_or_else(|error| report.fail(&error));
                drop(permit);
            });
        }
        done.send(()).ok();
    });
    all_sent.await?;
    drop(in_flight.acquire_many(IN_FLIGHT_MAX).await?);
    Ok(())
}

/// Set-up work: does `step` for every item, `width` at a time, and stops at the first error.
pub async fn for_each<T>(
    items: impl IntoIterator<Item = T>,
    width: usize,
    step: impl AsyncFn(T) -> Result<()>,
) -> Result<()> {
    futures::stream::iter(items).map(Ok).try_for_each_concurrent(width, |item| step(item)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_surge_peaks_at_twice_its_mean() {
        let moments = surge(&mut fastrand::Rng::with_seed(1), 600_000, Duration::from_secs(60));
        let at_peak = moments.iter().filter(|moment| moment.as_secs() == 30).count();
        assert!((19_000..21_000).contains(&at_peak), "{at_peak}");
    }

    #[test]
    fn zipf_favours_the_first_ranks_and_reaches_the_last() {
        let (mut rng, mut counts) = (fastrand::Rng::with_seed(1), [0; 100]);
        (0..100_000).for_each(|_| counts[zipf(&mut rng, 100) as usize] += 1);
        assert!(counts[99] > 0 && counts[0] > 40 * counts[99], "{counts:?}");
    }
}
