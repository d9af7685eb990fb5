//! How fast each database may write.
//!
//! A database's *pressure* is how full the log is, plus its own share of the log, so one whose uploads are
//! stuck stops while the log is still half empty. Below [`SLOW_FROM`] nothing is held back. Above it, each
//! database earns credit at a rate that falls geometrically with its pressure, down to a trickle, and at 1 it
//! earns none. A writer below that rate never notices, so the heaviest slow first, and the log levels off at the
//! fill where the rates add up to what uploads drain.

use std::time::Duration;

use crate::Config;

pub(crate) const SLOW_FROM: f64 = 0.5;
const TRICKLE_FROM: f64 = 0.92;
/// Credit saved up is capped at this many seconds of the rate.
const BURST_S: f64 = 0.1;

/// A database's credit, in bytes. It is negative after a writer has used an allowance that was since cut.
pub(crate) struct Credit {
    bytes: f64,
    as_of: Duration,
}

impl Credit {
    /// As much as the pressure allows: a database that has just woken has written nothing lately.
    pub fn full() -> Self {
        Self { bytes: f64::MAX, as_of: Duration::ZERO }
    }

    /// Brings the credit up to date. It may be saved up beyond the usual burst, to `wanted_bytes`.
    pub fn earn(&mut self, config: &Config, now: Duration, pressure: f64, wanted_bytes: u64) -> u64 {
        let elapsed_s = now.saturating_sub(self.as_of).as_secs_f64();
        self.as_of = self.as_of.max(now);
        let most = config.allowance_bytes_max as f64;
        self.bytes = if pressure < SLOW_FROM {
            most.max(wanted_bytes as f64)
        } else if pressure < 1.0 {
            let rate = bytes_per_s(config, pressure);
            let burst = (rate * BURST_S).max(config.burst_bytes_min as f64).min(most);
            (self.bytes + rate * elapsed_s).min(burst.max(wanted_bytes as f64))
        } else {
            self.bytes.min(0.0)
        };
        self.bytes as u64
    }

    pub fn spend(&mut self, bytes: u64) {
        self.bytes -= bytes as f64;
    }
}

fn bytes_per_s(config: &Config, pressure: f64) -> f64 {
    let (fastest, slowest) = (config.files_bytes_max as f64 / 2.0, config.trickle_bytes_per_s as f64);
    let along = ((pressure - SLOW_FROM) / (TRICKLE_FROM - SLOW_FROM)).min(1.0);
    fastest * (slowest / fastest).powf(along)
}
