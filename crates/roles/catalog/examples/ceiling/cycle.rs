//! A closed loop of wakes, suspends and uploads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use tidewell_wire::fleet::Role;

use crate::fleet::Fleet;
use crate::steps::scattered_name;

pub struct Cycles {
    pub fleet: Arc<Fleet>,
    pub rows: u64,
    pub turns: AtomicU64,
}

impl Cycles {
    /// Gives the time that the route and the wake took.
    async fn cycle(&self) -> Duration {
        let name = scattered_name(self.turns.fetch_add(1, Ordering::Relaxed), self.rows);
        let (fleet, started) = (&self.fleet, Instant::now());
        let placement = fleet.any(Role::Gateway).route(&name).await;
        let compute = fleet.node(&placement.compute);
        let row = fleet.wake(placement).await;
        let took = started.elapsed();
        let row = compute.suspend(&row, true).await;
        let row = fleet.node(row.page_server.as_ref().expect("it has a commit to upload")).upload(&row).await;
        assert_eq!((row.uploaded(), row.page_server), (row.position, None));
        took
    }

    /// Gives the wakes' times in microseconds, and how many cycles ended.
    pub async fn run(self: &Arc<Self>, clients: usize, time: Duration) -> (Histogram<u64>, u64) {
        let end = Instant::now() + time;
        let client = |cycles: Arc<Self>| async move {
            let mut times = Vec::new();
            while Instant::now() < end {
                times.push(cycles.cycle().await);
            }
            times
        };
        let mut wakes = Histogram::new(3).expect("three digits are allowed");
        for times in futures::future::join_all((0..clients).map(|_| tokio::spawn(client(self.clone())))).await
        {
            times.expect("every answer was right").iter().for_each(|time| wakes += time.as_micros() as u64);
        }
        let cycles = wakes.len();
        (wakes, cycles)
    }
}
