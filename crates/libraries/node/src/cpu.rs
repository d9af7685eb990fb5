//! How busy this process is. It is only shown, and nothing is decided by it.

use std::time::{Duration, Instant};

use nix::time::ClockId;
use parking_lot::Mutex;

const WINDOW_MIN: Duration = Duration::from_secs(1);

/// The last reading: its time, the CPU time until then, and the rate before it.
#[derive(Default)]
pub(crate) struct CpuMeter(Mutex<Option<(Instant, Duration, u32)>>);

impl CpuMeter {
    pub fn millicores(&self) -> u32 {
        let mut last = self.0.lock();
        if let Some((_, _, rate)) = last.filter(|(at, ..)| at.elapsed() < WINDOW_MIN) {
            return rate;
        }
        let used = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        let rate =
            last.map_or(0.0, |(at, before, _)| used.saturating_sub(before).div_duration_f64(at.elapsed()));
        last.insert((Instant::now(), used, (1000.0 * rate) as u32)).2
    }
}
