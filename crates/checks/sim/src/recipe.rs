//! What a seed draws. Each leaves most things out and makes a few common, which finds more than an even mix does.

use std::path::Path;

use anyhow::Result;
use fastrand::Rng;
use tidewell_faults::check::Report;
use tidewell_faults::nemesis::Episode;
use tidewell_faults::workload::{self, Workload};
use tidewell_faults::{lab, run};

/// Changes to what the seeds draw.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Overrides {
    /// The kinds of episode, which take turns
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub episodes: Vec<Episode>,
    /// How long the load and the faults go on, in simulated time
    #[arg(long)]
    pub seconds: Option<u64>,
    /// Transactions a second
    #[arg(long)]
    pub rate: Option<f64>,
    /// An option of `tidewell node` for one role or node, as in page=--threads=4. May be repeated
    #[arg(long, value_name = "ROLE=OPTION")]
    pub node_option: Vec<String>,
}

#[derive(Debug)]
pub struct Recipe {
    pub lab: lab::Options,
    pub load: workload::Options,
}

impl Recipe {
    pub fn draw(seed: u64, overrides: &Overrides) -> Self {
        let mut rng = Rng::with_seed(seed.rotate_left(16));
        let episodes = match rng.u8(..16) {
            0 => vec![Episode::LostCatalogDisks],
            1 => vec![Episode::TroubledRebuild],
            2..5 => vec![Episode::Gray],
            _ => vec![Episode::Mixed],
        };
        let lab = lab::Options {
            tidewell: Default::default(),
            log_disk_limit_mb: 32,
            power_loss: true,
            torn_writes: rng.u8(..8) == 0,
            rebuild_catalog: rng.u8(..16) == 0,
            faketime: None,
            episodes: if overrides.episodes.is_empty() { episodes } else { overrides.episodes.clone() },
            first_episode: 0,
            node_option: overrides.node_option.clone(),
        };
        let load = workload::Options {
            seed,
            seconds: overrides.seconds.unwrap_or(rng.u64(4..16)),
            families: rng.u64(1..4),
            herd: 0,
            rate: overrides.rate.unwrap_or(rng.choice([10.0, 20.0, 40.0]).unwrap()),
            history_ms: 5000,
            skewed_clocks: rng.u8(..8) == 0,
            clients: None,
        };
        Self { lab, load }
    }

    /// Runs inside [`crate::simulate`].
    pub async fn run(self, dir: &Path) -> Result<Report> {
        let lab = crate::start_lab(dir, &self.lab, self.load.skewed_clocks).await?;
        let workload = Workload::start(lab.session.clone(), &self.load);
        run::under_faults(&lab, workload, &self.load).await
    }
}
