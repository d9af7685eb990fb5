//! What one seed's run is like. Each seed leaves some kinds of fault out and makes others common, which reaches
//! deeper states than a little of everything would.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewell_log_state::Config;

use crate::basics::Rng;

/// Seeds from here on also have slow disks, slow records and aimed damage. Those below are as they would be without.
pub const HARSH_SEEDS_FROM: u64 = 1_000_000_000;

/// Seeds from here on put back the only two disks that have a commit. Its database must then stop, so they needn't converge.
pub const OLD_DISKS_SEEDS_FROM: u64 = 2_000_000_000;

/// Seeds from here on have writers replace sound members, as they do for balance.
pub const MOVES_SEEDS_FROM: u64 = 3_000_000_000;

/// Seeds from here on have log nodes in three zones, none with three, and outages of whole zones.
pub const ZONES_SEEDS_FROM: u64 = 4_000_000_000;

/// Seeds from here on have primaries hand their databases to other computes.
pub const HAND_OVER_SEEDS_FROM: u64 = 5_000_000_000;

/// Seeds from here on are as those with zones, but the log nodes of one zone or two start late.
pub const LATE_ZONES_SEEDS_FROM: u64 = 6_000_000_000;

/// Seeds from here on have a catalog that forgets wakes, and fences their writers.
pub const FORGETFUL_SEEDS_FROM: u64 = 7_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    CrashLog,
    CrashCompute,
    CrashAny,
    CrashAll,
    PauseLog,
    PauseCompute,
    PauseAny,
    /// One direction between a compute and a log node.
    CutLink,
    Isolate,
    /// A node can't reach the catalog, and so seems dead while it works.
    CutFromCatalog,
    StoreDown,
    Drain,
    /// Old requests reach a log node once more. In a run that has this fault, they do after each restart too.
    Echo,
    OldDisk,
    EmptyDisk,
    /// Bits flip, under a running node or just before it restarts.
    Damage,
    /// A machine is gone for good, and an operator retires it.
    Destroy,
    /// Every log node, compute and page server of one zone, for long enough that writers do without it.
    CrashZone,
    PauseZone,
}

impl Fault {
    /// Those that need no zones.
    pub const ALL: &[Self] = &[
        Self::CrashLog,
        Self::CrashCompute,
        Self::CrashAny,
        Self::CrashAll,
        Self::PauseLog,
        Self::PauseCompute,
        Self::PauseAny,
        Self::CutLink,
        Self::Isolate,
        Self::CutFromCatalog,
        Self::StoreDown,
        Self::Drain,
        Self::Echo,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::Damage,
        Self::Destroy,
    ];
}

#[derive(Debug)]
pub struct Weather {
    pub log_nodes: usize,
    pub computes: usize,
    /// With none, nodes name no zone. With three, the nodes take turns, and otherwise each draws its own.
    pub zones: usize,
    /// The last so many of three have no log node at first.
    pub late_zones: usize,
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
    /// The chance, for each commit that only two disks have as it is acknowledged, that both are put at risk.
    pub stranding: f64,
    /// Both then go back.
    pub has_two_old_disks: bool,
    /// The chance that the catalog forgets a wake which it has answered.
    pub forgetting: f64,

    /// The least that a sync takes. Healing doesn't end this, nor the next.
    pub sync_time_min: Duration,
    /// How long a link is busy with each byte of a record.
    pub record_byte_time: Duration,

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
    /// Chances, for each request.
    pub suspend: f64,
    pub replace_member: f64,
    pub hand_over: f64,
    /// Chances, for each database at each of the leader's ticks.
    pub wake: f64,
    pub rival: f64,
    pub replica: f64,
    pub delete: f64,
}

impl Weather {
    pub fn draw(seed: u64, rng: &mut Rng) -> Self {
        let usual = Self::usual(rng);
        match seed {
            ..HARSH_SEEDS_FROM => usual,
            HARSH_SEEDS_FROM..OLD_DISKS_SEEDS_FROM => usual.harsher(rng),
            OLD_DISKS_SEEDS_FROM..MOVES_SEEDS_FROM => {
                Self { stranding: 0.1, has_two_old_disks: true, ..usual }
            }
            MOVES_SEEDS_FROM..ZONES_SEEDS_FROM => Self { replace_member: 0.3, ..usual },
            ZONES_SEEDS_FROM..HAND_OVER_SEEDS_FROM => usual.in_zones(rng),
            HAND_OVER_SEEDS_FROM..LATE_ZONES_SEEDS_FROM => Self { hand_over: 0.1, ..usual },
            FORGETFUL_SEEDS_FROM.. => Self { forgetting: 0.4, suspend: 0.1, ..usual },
            LATE_ZONES_SEEDS_FROM..FORGETFUL_SEEDS_FROM => {
                let (weather, late_zones) = (usual.in_zones(rng), rng.random_range(1..=2));
                Self { late_zones, log_nodes: weather.log_nodes.max(3 + late_zones), ..weather }
            }
        }
    }

    fn in_zones(self, rng: &mut Rng) -> Self {
        let mut faults = [&self.faults[..], &[Fault::CrashZone; 3], &[Fault::PauseZone; 3]].concat();
        // By these an operator may take zones away.
        faults.retain(|fault| ![Fault::Drain, Fault::Destroy].contains(fault));
        Self { zones: 3, log_nodes: rng.random_range(4..=6), replace_member: 0.02, faults, ..self }
    }

    /// The slow disks and links outlast a writer's first patience, which is a second.
    fn harsher(self, rng: &mut Rng) -> Self {
        match rng.random_range(0..3) {
            0 => Self { sync_time_min: Duration::from_millis(rng.random_range(600..2500)), ..self },
            1 => {
                let record_byte_time = Duration::from_micros(rng.random_range(500..3000));
                Self { record_byte_time, noise_bytes_max: 500, ..self }
            }
            _ => Self { stranding: 0.2, ..self },
        }
    }

    fn usual(rng: &mut Rng) -> Self {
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
            late_zones: 0,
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
            stranding: 0.0,
            has_two_old_disks: false,
            forgetting: 0.0,
            sync_time_min: Duration::ZERO,
            record_byte_time: Duration::ZERO,
            latency: ms(pick(&[0.2, 2.0, 10.0])),
            sync_time: ms(pick(&[0.3, 5.0, 40.0])),
            upload_time: ms(pick(&[20.0, 200.0, 2000.0])),
            request_gap: ms(pick(&[15.0, 60.0, 300.0])),
            fault_gap: ms(pick(&[100.0, 400.0, 1500.0])),
            fault_length: ms(pick(&[30.0, 300.0, 1500.0])),
            faults: Vec::new(),
            noise_bytes_max: pick(&[10.0, 100.0, 500.0]) as usize,
            suspend: pick(&[0.0, 0.01, 0.1]),
            replace_member: 0.0,
            hand_over: 0.0,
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
