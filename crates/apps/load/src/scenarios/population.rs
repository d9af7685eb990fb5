//! The databases that a storm draws from: independent copies of a few templates.
//!
//! A name says exactly what a database holds, so a later run on the same cluster, or another shard, finds
//! what is there and makes only what is missing.

use std::{collections::HashSet, path::PathBuf, str::FromStr, sync::Arc};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde_json::json;

use super::{Bench, SET_UP_WIDTH, bulk, positive};
use crate::{
    data::{dataset::Dataset, fill, schema::Schema, stream::Streamed},
    pace::{for_each, mix},
};

#[derive(Clone)]
struct Size {
    mb: u64,
    weight: u64,
    /// Empty for those of `--schemas`.
    schemas: Vec<Schema>,
}

impl FromStr for Size {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.split(':').map(str::trim);
        let (mb, weight) = (parts.next().unwrap_or_default().parse()?, parts.next().unwrap_or("1").parse()?);
        let schemas = parts.map(|name| Schema::from_str(name, true).map_err(anyhow::Error::msg));
        let size = Self { mb, weight, schemas: schemas.collect::<Result<_>>()? };
        ensure!(
            size.mb > 0 && (1..=1000).contains(&size.weight),
            "a size is at least 1, and its weight 1 to 1000"
        );
        Ok(size)
    }
}

#[derive(clap::Args)]
pub struct Population {
    /// How many databases exist
    #[arg(long = "population", default_value_t = 10_000)]
    pub count: usize,
    /// Their sizes in MiB, each with an optional weight and schemas, such as 1024:8,10240:3:chat:shop,51200:1:wiki
    #[arg(long, value_delimiter = ',', default_value = "1024")]
    sizes_mb: Vec<Size>,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "shop,chat,sensors,wiki")]
    schemas: Vec<Schema>,
    /// One part in this many of each row's text is random
    #[arg(long, default_value_t = 4, value_parser = positive())]
    compressibility: u64,
    /// Commits since the import, in a third of the databases
    #[arg(long, default_value_t = 200)]
    amendments: u64,
    /// Write the templates through SQL instead of importing files, so that no file is needed
    #[arg(long)]
    through_sql: bool,
    /// Do that as a bulk load: rows in key order, then CREATE INDEX, then ordinary commits for the last 16 MiB
    #[arg(long, requires = "through_sql")]
    bulk: bool,
    /// Make the templates' pages directly and stream them in, which is far quicker than SQLite and needs no file
    #[arg(long, conflicts_with_all = ["through_sql", "files"])]
    streamed: bool,
    /// Keep the generated files in this folder, and use those already there
    #[arg(long)]
    files: Option<PathBuf>,
}

impl Population {
    pub fn member(&self, number: usize) -> (String, Dataset) {
        let draw = |salt: u64, count: u64| mix(mix(number as u64) ^ salt) % count;
        let mut tickets = self.sizes_mb.iter().flat_map(|size| (0..size.weight).map(move |_| size));
        let ticket = draw(1, self.sizes_mb.iter().map(|size| size.weight).sum());
        let size = tickets.nth(ticket as usize).expect("the ticket is within the weights");
        let schemas = self.schemas_of(size);
        let dataset = Dataset {
            schema: schemas[draw(2, schemas.len() as u64) as usize],
            size_mb: size.mb,
            compressibility: self.compressibility,
            amendments: if draw(3, 3) == 0 { self.amendments } else { 0 },
        };
        (format!("storm-{}-{number}", self.label(&dataset)), dataset)
    }

    fn schemas_of<'a>(&'a self, size: &'a Size) -> &'a [Schema] {
        if size.schemas.is_empty() { &self.schemas } else { &size.schemas }
    }

    fn label(&self, dataset: &Dataset) -> String {
        let source = match (self.through_sql, self.streamed) {
            (true, _) if self.bulk => "bulk",
            (true, _) => "sql",
            (_, true) => "made",
            _ => "file",
        };
        format!("{source}-{}", dataset.name())
    }

    fn template(&self, dataset: &Dataset) -> String {
        format!("template-{}", self.label(dataset))
    }

    /// Makes whichever templates, and whichever of this shard's copies, are missing.
    pub async fn ensure(&self, bench: &Bench) -> Result<()> {
        let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
        let templates = admin.names("template-").await?;
        let shapes = self
            .sizes_mb
            .iter()
            .flat_map(|size| self.schemas_of(size).iter().map(|schema| (*schema, size.mb)));
        for_each(shapes, 4, async |(schema, size_mb)| {
            let plain = Dataset { schema, size_mb, compressibility: self.compressibility, amendments: 0 };
            let amended = Dataset { amendments: self.amendments, ..plain };
            let missing = |dataset| !templates.contains(&self.template(dataset));
            ensure!(
                bench.plan.shard.count == 1 || !(missing(&plain) || missing(&amended)),
                "the templates are missing: run once with --set-up-only and without --shard"
            );
            if missing(&plain) {
                self.make_plain(bench, plain).await?;
            }
            if self.amendments > 0 && missing(&amended) {
                let draft = super::fresh_name("draft");
                admin.copy(&draft, &self.template(&plain)).await?;
                let database = bench.cluster.database(&draft);
                for_each(0..self.amendments, 4, async |number| amended.amend(&database, number).await)
                    .await?;
                self.publish(bench, &draft, &amended).await?;
            }
            Ok(())
        })
        .await?;

        if self.through_sql {
            bench.report_peak_memory()?;
        }

        let mut missing = Vec::from_iter(bench.plan.shard.members(self.count).map(|it| self.member(it)));
        // The cluster may hold far larger populations of other shapes.
        let mut existing = HashSet::new();
        for label in HashSet::<_>::from_iter(missing.iter().map(|(_, dataset)| self.label(dataset))) {
            existing.extend(admin.names(&format!("storm-{label}-")).await?);
        }
        missing.retain(|(name, _)| !existing.contains(name));
        bench.say(format!("making {} copies", missing.len()));
        for_each(missing, SET_UP_WIDTH, async |(name, dataset)| {
            admin.copy(&name, &self.template(&dataset)).await
        })
        .await
    }

    async fn make_plain(&self, bench: &Bench, dataset: Dataset) -> Result<()> {
        bench.say(format!("making {}", self.template(&dataset)));
        if self.streamed {
            let file = tokio::task::spawn_blocking(move || Streamed::plan(dataset)).await??;
            bench.report.figure("zstd ratio", &dataset.name(), file.compression_ratio()?);
            let (name, length) = (self.template(&dataset), file.bytes);
            bench.say(format!("importing {name}, of {} MiB", length >> 20));
            let body = reqwest::Body::wrap_stream(Arc::new(file).pieces());
            return bench.cluster.admin.import_body(&name, body, length).await;
        }
        if !self.through_sql {
            return import(bench, dataset, &self.template(&dataset), self.files.clone()).await;
        }
        // A later run carries on with the draft of one that was interrupted.
        let (admin, draft) = (&bench.cluster.admin, format!("draft-{}", self.label(&dataset)));
        if !admin.names(&draft).await?.contains(&draft) {
            // The history of a load into random indexes is many times the database.
            admin.create(&draft, json!({ "history_ms": 0 })).await?;
        }
        let database = bench.cluster.database(&draft);
        match self.bulk {
            true => bulk::load(bench, dataset, &database).await?,
            false => fill::load(dataset, &database, 1).await?,
        }
        let bytes = admin.number(&format!("databases/{draft}"), "size_bytes").await?;
        bench.report.figure("MiB written", &dataset.name(), bytes / f64::from(1 << 20));
        self.publish(bench, &draft, &dataset).await
    }

    /// A template gets its name only when it is whole, so an interrupted set-up misleads no later run.
    async fn publish(&self, bench: &Bench, draft: &str, dataset: &Dataset) -> Result<()> {
        let admin = &bench.cluster.admin;
        bench.say(format!("suspending {draft}"));
        admin.suspend(draft, true).await?;
        admin.copy(&self.template(dataset), draft).await?;
        admin.delete(draft).await
    }
}

/// Imports a dataset from its file in `folder`, which is generated if it isn't there.
pub async fn import(bench: &Bench, dataset: Dataset, name: &str, folder: Option<PathBuf>) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let folder = folder.unwrap_or_else(|| scratch.path().into());
    std::fs::create_dir_all(&folder)?;
    let path = folder.join(dataset.name() + ".db");
    if !path.exists() {
        let path = path.clone();
        tokio::task::spawn_blocking(move || fill::write_file(&dataset, &path, None)).await??;
    }
    bench.report.figure("files", "mean zstd ratio", fill::compression_ratio(&path)?);
    bench.say(format!("importing {name}"));
    bench.cluster.admin.import(name, &path).await
}
