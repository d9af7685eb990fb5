//! What each of the engine's predictors has prefetched.

use tidewell_budget::{Predictor, PrefetchMeter};
use tidewell_node::metrics::{Counter, Family, Metrics};

#[derive(Debug)]
pub struct Meter([[Counter; 3]; Predictor::ALL.len()]);

impl Meter {
    pub fn new(registry: &Metrics) -> Self {
        let families = [
            ("compute_prefetch_asked_bytes", "Pages that a predictor asked for, and that weren't cached"),
            ("compute_prefetch_used_bytes", "Those that the same request went on to read"),
            ("compute_prefetch_wasted_bytes", "Those that it didn't"),
        ]
        .map(|(name, help)| registry.register(name, help, Family::<[(&str, &str); 1], Counter>::default()));
        let counters = |name| families.each_ref().map(|it| it.get_or_create(&[("predictor", name)]).clone());
        Self(Predictor::ALL.map(|(_, name)| counters(name)))
    }
}

impl PrefetchMeter for Meter {
    fn count(&self, predictor: Predictor, used_bytes: u64, wasted_bytes: u64) {
        let [asked, used, wasted] = &self.0[predictor as usize];
        asked.inc_by(used_bytes + wasted_bytes);
        used.inc_by(used_bytes);
        wasted.inc_by(wasted_bytes);
    }
}
