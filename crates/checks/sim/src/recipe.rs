//! What a seed draws. Each leaves most things out and makes a few common, which finds more than an even mix does.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use tidewell_faults::check::Report;
use tidewell_faults::nemesis::Episode;
use tidewell_faults::workload::{self, Surge, Workload};
use tidewell_faults::{PATIENCE, lab, run};
use tokio::time::timeout;

use crate::defaults;

/// How many times smaller than the fault run's the surges are.
const SHRINK: u64 = 8;
/// Each with the share of seeds that have it. The dear ones are rare.
const SURGES: [(Surge, f64); 11] = [
    (Surge::Overwrites, 0.08),
    (Surge::Crowds, 0.08),
    (Surge::Floods, 0.03),
    (Surge::LongReads, 0.2),
    (Surge::Tokens, 0.05),
    (Surge::Quotas, 0.04),
    (Surge::Windows, 0.15),
    (Surge::ColdJoins, 0.005),
    (Surge::Stampedes, 0.08),
    (Surge::Broods, 0.1),
    (Surge::Copies, 0.15),
];
/// Each seed takes one of each list, so that short runs reach what takes hours with the usual settings.
const NODE_OPTIONS: [(&str, &[&str]); 8] = [
    ("page=--upload-age-ms", &["100", "2000", "120000"]),
    // A deleted database is listed for the last time after 60 of these, which must be within the lab's patience.
    ("page=--grace-ms", &["100", "500", "500", "1500"]),
    ("page=--ingest-mb", &["4", "640"]),
    ("page=--disk-cache-mb", &["0", "1", "2048"]),
    ("compute=--cache-mb", &["1", "8"]),
    ("compute=--threads", &["1", "2", "3"]),
    ("gateway=--abandon-ms", &["5000", "15000"]),
    ("store=--store-latency-ms", &["0..1", "0..10", "20..200"]),
];

/// Changes to what the seeds draw.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// The kinds of episode, which take turns
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub episodes: Vec<Episode>,
    /// The surges on top of the steady load
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub surges: Vec<Surge>,
    /// How long the load and the faults go on, in simulated time
    #[arg(long)]
    pub seconds: Option<u64>,
    /// Transactions a second
    #[arg(long)]
    pub rate: Option<f64>,
    /// Let every node take detours, as it does by default
    #[arg(long)]
    pub detours_everywhere: bool,
    /// Give the catalog five members, as half of the seeds do if all their episodes are power cuts
    #[arg(long, requires = "episodes")]
    pub five_members: bool,
    /// An option of `tidewell node` for one role or node, as in page=--threads=4. May be repeated
    #[arg(long, value_name = "ROLE=OPTION")]
    pub node_option: Vec<String>,
}

#[derive(Debug)]
pub struct Recipe {
    pub lab: lab::Options,
    pub load: workload::Options,
    pub surges: Vec<Surge>,
    /// It ends by deleting every database, and waiting for the store to empty.
    pub deletes_all: bool,
}

impl Recipe {
    pub fn draw(seed: u64, overrides: &Overrides) -> Self {
        let mut rng = Rng::with_seed(seed.rotate_left(16));
        let episode = match rng.u8(..32) {
            0 => Episode::LostCatalogDisks,
            1 => Episode::TroubledRebuild,
            2..8 => Episode::Gray,
            29 => Episode::PowerCuts,
            30 => Episode::OldBucket,
            31 => Episode::ForgetfulCatalog,
            _ => Episode::Mixed,
        };
        let drawn = NODE_OPTIONS.map(|(option, values)| format!("{option}={}", rng.choice(values).unwrap()));
        let episodes = or(&overrides.episodes, vec![episode]);
        let mut lab = lab::Options {
            log_disk_limit_mb: rng.choice([4, 4, 32]).unwrap(),
            power_loss: true,
            detours_everywhere: overrides.detours_everywhere,
            torn_writes: rng.u8(..16) == 0,
            rebuild_catalog: rng.u8(..32) == 0,
            five_members: overrides.five_members || episodes == [Episode::PowerCuts] && seed % 2 == 1,
            episodes,
            node_option: [&drawn[..], &overrides.node_option].concat(),
            ..defaults()
        };
        let load = workload::Options {
            seed,
            seconds: overrides.seconds.unwrap_or(rng.choice([1, 1, 4, 8]).unwrap()),
            families: rng.u64(1..4),
            herd: 16,
            rate: overrides.rate.unwrap_or(rng.choice([4.0, 10.0, 10.0, 30.0]).unwrap()),
            history_ms: rng.choice([400, 5000]).unwrap(),
            skewed_clocks: rng.u8(..8) == 0,
            ..defaults()
        };
        let surges =
            SURGES.into_iter().filter(|(_, share)| rng.f64() < *share).map(|(surge, _)| surge).collect();
        let surges = or(&overrides.surges, surges);
        // A crowd's line gets its own thread only where spinning is allowed, which it isn't by default on so few cores.
        if surges.contains(&Surge::Crowds) && !seed.is_multiple_of(3) {
            lab.node_option.insert(0, "compute=--spin-us=500".into());
        }
        Self { lab, load, surges, deletes_all: rng.u8(..4) == 0 }
    }

    /// Runs inside [`crate::simulate`].
    pub async fn run(self, dir: &Path) -> Result<Report> {
        let lab = crate::start_lab(dir, &self.lab, self.load.skewed_clocks).await?;
        let workload = Workload::start(lab.session.clone(), &self.load).with_some_surges(
            &self.load,
            &self.surges,
            SHRINK,
        );
        let limit = Duration::from_secs(self.load.seconds) + 3 * PATIENCE;
        let run = timeout(limit, run::under_faults(&lab, workload, &self.load, self.deletes_all)).await;
        run.inspect_err(|_| lab.session.record.flush())
            .with_context(|| format!("the run didn't end in {limit:?}"))?
    }
}

fn or<T: Clone>(given: &[T], drawn: Vec<T>) -> Vec<T> {
    if given.is_empty() { drawn } else { given.to_vec() }
}
