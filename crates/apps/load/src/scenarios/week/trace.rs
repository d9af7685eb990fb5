//! When each database wakes. No real trace was at hand, so all of this is assumed.

use std::f64::consts::TAU;

/// A database that is used more often than this stays awake instead.
const WAKES_A_DAY_MAX: f64 = 80.0;
const NEW_SHARE_A_DAY: f64 = 0.01;
/// The share of databases that wake in each morning's storm, however rarely they wake otherwise.
const STORM_SHARE: f64 = 0.08;
/// As shares of a day's office hours.
const STORM_LENGTH: f64 = 0.02;
const REPEAT_WITHIN: f64 = 0.04;
/// The share of wakes that come soon after another.
const REPEAT_SHARE: f64 = 0.3;

pub struct Shape {
    pub databases: usize,
    pub days: usize,
    pub wakes_a_day: f64,
    /// The standard deviation of the logarithms of the databases' rates.
    pub skew: f64,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Wake {
    /// From 0 to 1, through the day's office hours.
    pub at: f64,
    pub is_in_storm: bool,
}

/// One database's wakes, day by day.
pub type Diary = Vec<Vec<Wake>>;

impl Shape {
    pub fn draw(&self, seed: u64) -> Vec<Diary> {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let diary = |(number, rate): (usize, f64)| {
            let first_day = 1 + (number as f64 / (NEW_SHARE_A_DAY * self.databases as f64)) as usize;
            let exists = |day| first_day >= self.days || day >= first_day;
            (0..self.days).map(|day| if exists(day) { draw_day(rng, rate) } else { Vec::new() }).collect()
        };
        self.rates(&mut fastrand::Rng::with_seed(!seed)).into_iter().enumerate().map(diary).collect()
    }

    fn rates(&self, rng: &mut fastrand::Rng) -> Vec<f64> {
        let mut normal = || (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (TAU * rng.f64()).cos();
        let mut rates: Vec<_> = (0..self.databases).map(|_| (self.skew * normal()).exp()).collect();
        // What the limit takes from the busiest goes to the others.
        for _ in 0..20 {
            let scale = self.wakes_a_day * self.databases as f64 / rates.iter().sum::<f64>();
            rates.iter_mut().for_each(|rate| *rate = (*rate * scale).min(WAKES_A_DAY_MAX));
        }
        rates
    }
}

fn draw_day(rng: &mut fastrand::Rng, rate: f64) -> Vec<Wake> {
    let (mut wakes, mut at) = (Vec::<Wake>::new(), 0.0);
    if rng.f64() < STORM_SHARE {
        wakes.push(Wake { at: STORM_LENGTH * rng.f64(), is_in_storm: true });
    }
    loop {
        at -= (1.0 - rng.f64()).ln() / rate;
        if at >= 1.0 {
            wakes.sort_by(|a, b| a.at.total_cmp(&b.at));
            return wakes;
        }
        let repeated = wakes.last().filter(|_| rng.f64() < REPEAT_SHARE);
        let at = repeated.map_or(at, |last| at.min(last.at + REPEAT_WITHIN * rng.f64()));
        wakes.push(Wake { at, is_in_storm: false });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trace_repeats_and_has_its_mean_its_skew_and_its_new_databases() {
        for (skew, busiest_tenth) in [(1.5, 0.45..0.6), (0.5, 0.18..0.26)] {
            let shape = Shape { databases: 2000, days: 7, wakes_a_day: 10.0, skew };
            let diaries = shape.draw(1);
            assert_eq!(diaries, shape.draw(1));
            let mut counts: Vec<_> = diaries.iter().map(|diary| diary[6].len() as f64).collect();
            counts.sort_by(|a, b| b.total_cmp(a));
            let [busiest, all] = [200, 2000].map(|count| counts[..count].iter().sum::<f64>());
            assert!((19_000.0..21_000.0).contains(&all), "{all}");
            assert!(busiest_tenth.contains(&(busiest / all)), "{busiest} of {all}");
            let is_quiet = |day: usize| diaries[40..60].iter().all(|diary| diary[day].is_empty());
            assert_eq!([0, 2, 3].map(is_quiet), [true, true, false]);
        }
    }
}
