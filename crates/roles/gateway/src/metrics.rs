//! The gateway's metrics. None is for one database or one team.

use std::time::Duration;

use prometheus_client::metrics::family::Family;
use tidewell_node::metrics::{self, Counter, Gauge, Histogram, RecentTimes};

use crate::failure::Failure;
use crate::phases::Phases;

const RECENT_WAKES_MAX: usize = 1024;
const RECENT: Duration = Duration::from_secs(60);

pub struct Metrics {
    pub connections: Gauge,
    pub certificate_expiry: Gauge,
    pub sql_seconds: Histogram,
    pub abandoned_requests: Counter,
    pub lookups: Counter,
    pub retries: Counter,
    pub calls_overdue: Gauge,
    pub wakes_running: Gauge,
    pub wakes_waiting: Gauge,
    pub wakes: RecentTimes,
    pub phases: Phases,
    failures: Family<[(&'static str, String); 1], Counter>,
}

/// Counts in a gauge until it is dropped.
pub struct Counted(Gauge);

impl Counted {
    pub fn by(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Metrics {
    pub fn new(registry: &metrics::Metrics) -> Self {
        Self {
            connections: registry.gauge("gateway_connections", "Open client connections"),
            certificate_expiry: registry.gauge("gateway_certificate_expiry_timestamp_seconds", "When its TLS certificate expires, or 0 without one"),
            sql_seconds: registry.seconds("gateway_sql_seconds", "Time until a SQL request's answer starts"),
            abandoned_requests: registry
                .counter("gateway_abandoned_requests", "SQL requests whose clients left before the answer"),
            lookups: registry.counter("gateway_lookups", "Routes asked of the catalog"),
            retries: registry.counter("gateway_retries", "Requests that were held and tried again"),
            calls_overdue: registry
                .gauge("gateway_calls_overdue", "Calls to nodes that have taken over 150 ms"),
            wakes_running: registry.gauge("gateway_wakes_running", "Wakes under way"),
            wakes_waiting: registry.gauge("gateway_wakes_waiting", "Wakes that wait their turn"),
            failures: registry.register("gateway_failures", "Failed requests, by code", Family::default()),
            phases: Phases::new(registry),
            wakes: RecentTimes::new(
                registry.seconds(
                    "gateway_wake_seconds",
                    "Time to an idle database's first answer, queue included, less its SQL's own CPU and waits for the lock",
                ),
                RECENT_WAKES_MAX,
                RECENT,
            ),
        }
    }

    pub fn failed(&self, failure: &Failure) {
        self.failures.get_or_create(&[("code", failure.code.to_string())]).inc();
    }
}
