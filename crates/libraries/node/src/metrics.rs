//! Prometheus metrics. No series may be for one database, or an idle database would cost memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::family::Family;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::{Metric, Registry};

/// Every name gets the prefix `tidewell_`.
#[derive(Clone)]
pub struct Metrics(Arc<Mutex<Registry>>);

impl Default for Metrics {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Registry::with_prefix("tidewell"))))
    }
}

impl Metrics {
    pub fn register<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.0.lock().register(name, help, metric.clone());
        metric
    }

    /// The name gets the suffix `_total`.
    pub fn counter(&self, name: &str, help: &str) -> Counter {
        self.register(name, help, Counter::default())
    }

    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        self.register(name, help, Gauge::default())
    }

    /// A histogram of seconds, from 50 µs to 52 s.
    pub fn seconds(&self, name: &str, help: &str) -> Histogram {
        self.register(name, help, Histogram::new(exponential_buckets(50e-6, 2.0, 21)))
    }

    pub fn text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.lock()).expect("a string can grow");
        text
    }
}

/// A histogram that also keeps its latest times, for the node's heartbeat.
pub struct RecentTimes {
    histogram: Histogram,
    count_max: usize,
    age_max: Duration,
    latest: Mutex<VecDeque<(Instant, Duration)>>,
}

impl RecentTimes {
    pub fn new(histogram: Histogram, count_max: usize, age_max: Duration) -> Self {
        Self { histogram, count_max, age_max, latest: Mutex::default() }
    }

    pub fn observe(&self, took: Duration) {
        self.histogram.observe(took.as_secs_f64());
        let mut latest = self.latest.lock();
        latest.truncate(self.count_max - 1);
        latest.push_front((Instant::now(), took));
    }

    pub fn p99_ms(&self) -> u32 {
        let recent = |&(at, took): &(Instant, Duration)| (at.elapsed() < self.age_max).then_some(took);
        let mut times: Vec<_> = self.latest.lock().iter().map_while(recent).collect();
        times.sort_unstable();
        times.get(times.len() * 99 / 100).map_or(0, |took| took.as_millis() as u32)
    }
}
