//! Where requests' time goes, by their kind and by how long they took.
//!
//! A histogram for each phase would give each phase's own slowest, which are seldom the same requests. These sums say what
//! the slowest *requests* waited for.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tidewell_core::activity::Cost;
use tidewell_node::metrics::{Counter, Family, Metrics};

/// Quicker requests aren't counted, so that they pay nothing for it.
pub const COUNTED_FROM: Duration = Duration::from_micros(3200);
/// Each band ends at twice its start. The last, from 13 s, has no end.
const BANDS: usize = 13;
const BULK_ROWS: u64 = 16;
const KINDS: [&str; 5] = ["wake", "fetch", "read", "write", "bulk"];
const PHASES: [&str; 6] = ["route", "cpu", "pages", "lock", "log", "other"];

#[derive(Clone, Copy)]
enum Kind {
    Wake,
    Fetch,
    Read,
    Write,
    Bulk,
}

type Labels = Vec<(&'static str, String)>;
type Seconds = Counter<f64, AtomicU64>;

pub struct Phases {
    requests: Family<Labels, Counter>,
    seconds: Family<Labels, Seconds>,
    /// A band has series only once a request has fallen in it.
    bands: [[OnceLock<Band>; BANDS]; KINDS.len()],
}

struct Band {
    requests: Counter,
    seconds: [Seconds; PHASES.len()],
}

impl Phases {
    pub fn new(registry: &Metrics) -> Self {
        let (requests, seconds) =
            ("SQL requests, by kind and by how long they took", "Where their time went");
        Self {
            requests: registry.register("gateway_phase_requests", requests, Family::default()),
            seconds: registry.register("gateway_phase_seconds", seconds, Family::default()),
            bands: Default::default(),
        }
    }

    /// `route` is its wait in the wake queue and for the catalog.
    pub fn note_wake(&self, took: Duration, route: Duration, cost: &Cost) {
        self.note(Kind::Wake, took, route, cost);
    }

    pub fn note_request(&self, took: Duration, cost: &Cost) {
        let kind = match cost.rows_written {
            BULK_ROWS.. => Kind::Bulk,
            _ if cost.pages_us > 0 => Kind::Fetch,
            0 => Kind::Read,
            _ => Kind::Write,
        };
        self.note(kind, took, Duration::ZERO, cost);
    }

    fn note(&self, kind: Kind, took: Duration, route: Duration, cost: &Cost) {
        let Some(band) = (took.as_micros() / COUNTED_FROM.as_micros()).checked_ilog2() else { return };
        let band = (band as usize).min(BANDS - 1);
        let band = self.bands[kind as usize][band].get_or_init(|| self.new_band(kind, band));
        let [cpu, pages, lock, log] =
            [cost.cpu_us, cost.pages_us, cost.lock_us, cost.log_us].map(Duration::from_micros);
        let other = took.saturating_sub(route + cpu + pages + lock + log);
        band.requests.inc();
        for (seconds, time) in band.seconds.iter().zip([route, cpu, pages, lock, log, other]) {
            seconds.inc_by(time.as_secs_f64());
        }
    }

    fn new_band(&self, kind: Kind, band: usize) -> Band {
        let from = (COUNTED_FROM * (1 << band)).as_secs_f64();
        let labels = vec![("kind", KINDS[kind as usize].to_owned()), ("from", from.to_string())];
        let with_phase = |phase: &str| [&labels[..], &[("phase", phase.to_owned())]].concat();
        Band {
            requests: self.requests.get_or_create_owned(&labels),
            seconds: PHASES.map(|phase| self.seconds.get_or_create_owned(&with_phase(phase))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_request_is_told_apart_from_quick_ones() {
        let (registry, ms) = (Metrics::default(), Duration::from_millis);
        let phases = Phases::new(&registry);
        let write = |log_us| Cost { log_us, rows_written: 1, ..Cost::default() };
        phases.note_request(ms(3), &write(1000));
        phases.note_request(ms(5), &write(2000));
        phases.note_request(ms(6), &write(2000));
        phases.note_request(ms(60_000), &write(45_000_000));
        phases.note_wake(ms(1000), ms(250), &Cost { pages_us: 500_000, ..Cost::default() });

        let text = registry.text();
        for series in [
            r#"requests_total{kind="write",from="0.0032"} 2"#,
            r#"seconds_total{kind="write",from="0.0032",phase="log"} 0.004"#,
            r#"seconds_total{kind="write",from="13.1072",phase="log"} 45.0"#,
            r#"seconds_total{kind="write",from="13.1072",phase="other"} 15.0"#,
            r#"seconds_total{kind="wake",from="0.8192",phase="route"} 0.25"#,
            r#"seconds_total{kind="wake",from="0.8192",phase="other"} 0.25"#,
        ] {
            assert!(
                text.contains(&format!("tidewell_gateway_phase_{series}\n")),
                "{series} is not in {text}"
            );
        }
        assert_eq!(text.matches("requests_total{").count(), 3, "{text}");
    }
}
