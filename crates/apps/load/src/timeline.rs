//! Values second by second, by the wall clock, so that the shards of a run can be laid over each other.

use std::{collections::BTreeMap, time::SystemTime};

use serde::{Deserialize, Serialize};

/// The values in one bucket are within 2% of each other.
const BUCKET_RATIO: f64 = 1.02;

/// For each Unix second, how many values fell in each bucket.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Timeline(BTreeMap<u64, BTreeMap<u16, u64>>);

impl Timeline {
    pub fn record(&mut self, value: f64) {
        let second = SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_secs();
        let bucket = (value + 1.0).log(BUCKET_RATIO).round() as u16;
        *self.0.entry(second).or_default().entry(bucket).or_default() += 1;
    }

    pub fn add(&mut self, other: Self) {
        for (second, buckets) in other.0 {
            let ours = self.0.entry(second).or_default();
            buckets.into_iter().for_each(|(bucket, count)| *ours.entry(bucket).or_default() += count);
        }
    }

    pub fn seconds(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    pub fn count(&self, second: u64) -> u64 {
        self.0.get(&second).map_or(0, |buckets| buckets.values().sum())
    }

    /// Zero for a second with no values.
    pub fn quantile(&self, second: u64, quantile: f64) -> f64 {
        let (rank, mut passed) = ((self.count(second) as f64 * quantile).ceil() as u64, 0);
        let reached = self.0.get(&second).into_iter().flatten().find(|(_, count)| {
            passed += *count;
            passed >= rank
        });
        reached.map_or(0.0, |(bucket, _)| BUCKET_RATIO.powi(i32::from(*bucket)) - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_timelines_give_the_quantiles_of_all_their_values() {
        let second = |buckets: &[(u16, u64)]| Timeline([(7, buckets.iter().copied().collect())].into());
        let mut merged = second(&[(100, 97)]);
        merged.add(second(&[(100, 1), (349, 2)]));
        assert_eq!((merged.count(7), merged.count(8)), (100, 0));
        assert_eq!([0.5, 0.99].map(|quantile| merged.quantile(7, quantile).round()), [6.0, 1002.0]);
    }
}
