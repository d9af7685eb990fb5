//! Compares hedging policies on the stand-in's two profiles. It is arithmetic on drawn latencies, with no I/O.
//!
//! A wake is two rounds of two reads. A round waits for its slower read, and a read for its sooner copy.

use tidewell_store::draw_s3_latency;

const WAKES: usize = 400_000;

/// The latencies of a request's two copies, in milliseconds.
type Draw = fn() -> [f64; 2];

fn flat() -> [f64; 2] {
    [(); 2].map(|()| rand::random_range(50.0..300.0))
}

fn s3() -> [f64; 2] {
    [rand::random::<u64>(); 2].map(|request| draw_s3_latency(request).as_secs_f64() * 1000.0)
}

fn percentiles<const N: usize>(sample: impl FnMut() -> f64, wanted: [f64; N]) -> [f64; N] {
    let mut samples: Vec<_> = std::iter::repeat_with(sample).take(WAKES).collect();
    samples.sort_by(f64::total_cmp);
    wanted.map(|percent| samples[(WAKES as f64 * percent / 100.0) as usize])
}

fn main() {
    for (profile, draw) in [("flat", flat as Draw), ("s3", s3)] {
        let [p50, p75, p90, p95] = percentiles(|| draw()[0], [50.0, 75.0, 90.0, 95.0]);
        let names = ["never", "at once", "at p50", "at p75", "at p90", "at p95"];
        for (policy, delay) in names.into_iter().zip([f64::INFINITY, 0.0, p50, p75, p90, p95]) {
            let mut hedges = 0;
            let mut read = || {
                let [first, second] = draw();
                hedges += usize::from(first > delay);
                first.min(delay + second)
            };
            let [p50, p99, p999] =
                percentiles(|| read().max(read()) + read().max(read()), [50.0, 99.0, 99.9]);
            let requests = 1.0 + hedges as f64 / (4 * WAKES) as f64;
            println!(
                "{profile}, {policy}: {requests:.2} requests a read, wake p50 {p50:.0} p99 {p99:.0} p99.9 {p999:.0} ms"
            );
        }
    }
}
