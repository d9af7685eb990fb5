//! What one seed's run is like. Each seed leaves some kinds of fault out and makes others common, which reaches
//! deeper states than a little of everything would.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewell_log_state::Config;

use crate::env::Rng;
use crate::faults::Fault;

#[derive(Debug)]
pub struct Weather {
    pub log_nodes: usize,
    pub computes: usize,
    /// With none, nodes name no zone.
    pub zones: usize,
    pub databases: usize,
    pub log: Config,
    pub storm: Duration,

    /// Chances, for each message.
    pub loss: f64,
    pub duplication: f64,
    pub long_delay: f64,
    pub reordering: f64,
    /// The chance of a long delay for a command or its answer, on top: hand-overs are where the risk is.
    pub slow_catalog: f64,
    /// The chance that a row's news is lost, on top, which keeps zombies ignorant.
    pub lost_news: f64,
    /// The chance of a fault just as a command is sent or applied.
    pub ambush: f64,

    /// Means.
    pub latency: Duration,
    pub sync_time: Duration,
    pub upload_time: Duration,
    pub request_gap: Duration,
    pub fault_gap: Duration,
    pub fault_length: Duration,

    pub faults: Vec<Fault>,
    /// About the most that a record's pages take.
    pub noise_bytes_max: usize,
    /// The chance, for each request.
    pub suspend: f64,
    /// Chances, for each database at each of the leader's ticks.
    pub wake: f64,
    pub rival: f64,
    pub replica: f64,
    pub delete: f64,
}

impl Weather {
    pub fn draw(rng: &mut Rng) -> Self {
        let mut pick = |values: &[f64]| *values.choose(rng).expect("there is a choice");
        let ms = |ms: f64| Duration::from_secs_f64(ms / 1000.0);
        let log = Config {
            files_bytes_max: pick(&[24e3, 64e3, 1e6]) as u64,
            file_bytes: pick(&[1024.0, 2048.0]) as u64,
            block_bytes: 64,
            record_bytes_max: 1024,
            allowance_bytes_max: 2048,
            burst_bytes_min: 256,
            trickle_bytes_per_s: 256,
            unsynced_bytes_max: pick(&[1e3, 1e5]) as u64,
            cache_bytes_max: pick(&[0.0, 1e3, 1e6]) as u64,
            stale_after: ms(pick(&[150.0, 600.0, 3000.0])),
            release_after: ms(500.0),
        };
        let mut weather = Self {
            log_nodes: pick(&[3.0, 4.0, 4.0, 5.0, 6.0]) as usize,
            computes: pick(&[2.0, 3.0]) as usize,
            zones: pick(&[0.0, 0.0, 2.0, 4.0]) as usize,
            databases: pick(&[1.0, 1.0, 2.0, 3.0]) as usize,
            log,
            storm: ms(pick(&[3000.0, 6000.0, 12_000.0])),
            loss: pick(&[0.0, 0.0, 0.02, 0.1, 0.3]),
            duplication: pick(&[0.0, 0.02, 0.2]),
            long_delay: pick(&[0.0, 0.01, 0.1]),
            reordering: pick(&[0.0, 0.05, 1.0]),
            slow_catalog: pick(&[0.0, 0.1, 0.4]),
            lost_news: pick(&[0.0, 0.7, 1.0]),
            ambush: pick(&[0.0, 0.1, 0.4]),
            latency: ms(pick(&[0.2, 2.0, 10.0])),
            sync_time: ms(pick(&[0.3, 5.0, 40.0])),
            upload_time: ms(pick(&[20.0, 200.0, 2000.0])),
            request_gap: ms(pick(&[15.0, 60.0, 300.0])),
            fault_gap: ms(pick(&[100.0, 400.0, 1500.0])),
            fault_length: ms(pick(&[30.0, 300.0, 1500.0])),
            faults: Vec::new(),
            noise_bytes_max: pick(&[10.0, 100.0, 500.0]) as usize,
            suspend: pick(&[0.0, 0.01, 0.1]),
            wake: pick(&[0.2, 1.0]),
            rival: pick(&[0.0, 0.03, 0.15]),
            replica: pick(&[0.0, 0.1]),
            delete: pick(&[0.0, 0.0, 0.02]),
        };
        for &fault in Fault::ALL {
            let weight = *[0, 0, 1, 1, 3].choose(rng).expect("there is a choice");
            weather.faults.extend(std::iter::repeat_n(fault, weight));
        }
        weather.faults.push(Fault::ALL[rng.random_range(0..Fault::ALL.len())]);
        weather
    }
}
