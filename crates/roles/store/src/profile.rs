//! The S3-like profile: a skewed latency that copies of a request partly share, and limits on the rate of requests.
//!
//! The median and the p99 are within published figures for S3 Standard, and the rates are those of one partition. The
//! shared variance, the stalls and a connection's cost are assumptions.

use std::f64::consts::TAU;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const MEDIAN_MS: f64 = 30.0;
const P99_MS: f64 = 150.0;
const P99_DEVIATIONS: f64 = 2.326;
const STALL_RATE: f64 = 0.001;
const STALL_MS: std::ops::Range<f64> = 1000.0..5000.0;
/// Requests for the same bytes within one such span are copies.
const SHARING_SECONDS: i64 = 10;
pub const CONNECT_TIME: Duration = Duration::from_millis(20);
pub const REQUEST_BYTES_PER_S: u64 = 85_000_000;
pub const READS_PER_S: u64 = 5500;
pub const WRITES_PER_S: u64 = 3500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// Latency is uniform, and drawn afresh for each request
    #[default]
    Flat,
    /// Latency is log-normal (p50 30 ms, p99 150 ms) with rare stalls, and too many requests get 503 SlowDown
    S3,
}

impl Profile {
    pub fn name(self) -> &'static str {
        match self {
            Self::Flat => "flat",
            Self::S3 => "s3",
        }
    }
}

fn normal(rng: &mut impl Rng) -> f64 {
    (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt() * (TAU * rng.random::<f64>()).cos()
}

/// Half of the variance, in logarithms, follows from `request` and so is the same for its copies.
pub fn draw_s3_latency(request: impl Hash) -> Duration {
    let mut seed = DefaultHasher::new();
    (request, jiff::Timestamp::now().as_second() / SHARING_SECONDS).hash(&mut seed);
    let (shared, own) = (normal(&mut SmallRng::seed_from_u64(seed.finish())), normal(&mut rand::rng()));
    let usual_ms = MEDIAN_MS * (P99_MS / MEDIAN_MS).powf((shared + own) / 2f64.sqrt() / P99_DEVIATIONS);
    let stall_ms = if rand::random_bool(STALL_RATE) { rand::random_range(STALL_MS) } else { 0.0 };
    Duration::from_secs_f64((usual_ms + stall_ms) / 1000.0)
}

/// A token bucket that holds one second's requests.
pub struct Rate {
    spent: f64,
    at: Instant,
}

impl Default for Rate {
    fn default() -> Self {
        Self { spent: 0.0, at: Instant::now() }
    }
}

impl Rate {
    pub fn admits(&mut self, per_s: u64) -> bool {
        let (now, per_s) = (Instant::now(), per_s as f64);
        self.spent = (self.spent.min(per_s) - (now - self.at).as_secs_f64() * per_s).max(0.0);
        self.at = now;
        let admits = self.spent + 1.0 <= per_s;
        self.spent += f64::from(u8::from(admits));
        admits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latencies_have_the_stated_median_tail_and_shared_variance() {
        let ms = |n| draw_s3_latency(n).as_secs_f64() * 1000.0;
        let mut pairs: Vec<_> = (0..200_000).map(|n| (ms(n), ms(n))).collect();
        pairs.sort_by(|a, b| a.0.total_cmp(&b.0));
        assert!((29.0..31.0).contains(&pairs[100_000].0) && (145.0..163.0).contains(&pairs[198_000].0));
        assert!((120..280).contains(&pairs.iter().filter(|pair| pair.0 > STALL_MS.start).count()));

        pairs.retain(|(a, b)| a.max(*b) < STALL_MS.start);
        let logs = || pairs.iter().map(|(a, b)| ((a / MEDIAN_MS).ln(), (b / MEDIAN_MS).ln()));
        let shared = logs().map(|(a, b)| a * b).sum::<f64>() / logs().map(|(a, _)| a * a).sum::<f64>();
        assert!((0.47..0.53).contains(&shared), "{shared}");
    }
}
