//! Makes one dataset, as a file or in a cluster.

use std::{path::PathBuf, time::Instant};

use anyhow::Result;

use super::{Bench, positive};
use crate::{
    Report,
    data::{dataset::Dataset, fill, schema::Schema},
};

#[derive(clap::Args)]
pub struct Shape {
    #[arg(long, value_enum, default_value = "shop")]
    schema: Schema,
    /// The database's size in MiB, roughly
    #[arg(long, default_value_t = 1024, value_parser = positive())]
    size_mb: u64,
    /// One part in this many of each row's text is random
    #[arg(long, default_value_t = 2, value_parser = positive())]
    compressibility: u64,
}

impl Shape {
    pub fn dataset(&self) -> Dataset {
        Dataset {
            schema: self.schema,
            size_mb: self.size_mb,
            compressibility: self.compressibility,
            amendments: 0,
        }
    }
}

#[derive(clap::Args)]
pub struct Options {
    /// The SQLite file to write
    #[arg(required_unless_present = "database", conflicts_with = "database")]
    file: Option<PathBuf>,
    /// Create this database in the cluster instead, load it through SQL, and check it from cold
    #[arg(long)]
    database: Option<String>,
    /// Commit after each so many MiB of rows [default: 1 in a cluster; a file is one transaction with no journal]
    #[arg(long, value_name = "MB", value_parser = positive())]
    transaction_mb: Option<u64>,
    #[command(flatten)]
    shape: Shape,
}

pub async fn run(options: &Options, bench: impl AsyncFn() -> Result<Bench>, report: &Report) -> Result<()> {
    let dataset = options.shape.dataset();
    report.figure("generated", "rows", dataset.rows() as f64);
    if let Some(path) = options.file.clone() {
        let (start, target, transaction_mb) = (Instant::now(), path.clone(), options.transaction_mb);
        tokio::task::spawn_blocking(move || fill::write_file(&dataset, &target, transaction_mb)).await??;
        report_speed(report, path.metadata()?.len() as f64, start);
        report.figure("generated", "zstd ratio", fill::compression_ratio(&path)?);
    }
    if let Some(name) = &options.database {
        let bench = bench().await?;
        let (admin, database) = (&bench.cluster.admin, bench.cluster.database(name));
        admin.create(name, serde_json::json!({})).await?;
        let start = Instant::now();
        let load = fill::load(dataset, &database, options.transaction_mb.unwrap_or(1));
        bench.report_costs("the load", load).await?;
        report_speed(report, admin.number(&format!("databases/{name}"), "size_bytes").await?, start);
        let path = format!("databases/{name}/usage");
        report.figure("generated", "MB of log", admin.number(&path, "bytes_written").await? / 1e6);
        bench.report_costs("the suspend", admin.suspend(name, true)).await?;
        bench.report_peak_memory()?;
        for _ in 0..10 {
            dataset.read_by_index(&database, fastrand::u64(..dataset.rows())).await?;
        }
    }
    Ok(())
}

fn report_speed(report: &Report, bytes: f64, start: Instant) {
    report.figure("generated", "MiB", bytes / f64::from(1 << 20));
    report.figure("generated", "MB/s", bytes / 1e6 / start.elapsed().as_secs_f64());
}
