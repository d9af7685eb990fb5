//! A team that makes a database for each of its users, and the other teams beside it.
//!
//! Each template and each written branch adds its name to the table `lineage`. So a database must show exactly the names
//! of its ancestors and its own, and any other would be a sibling's write.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::{Value as Json, json};

use super::{
    Bench,
    crowd::Crowd,
    fresh_name,
    population::{Population, import},
    storm::{Request, Visit, evict},
};
use crate::{
    client::{Statement, admin::Admin, hrana::Database, http::Pool},
    data::{dataset::Dataset, ledger::Work},
    pace::{open_loop, steady},
};

const LINEAGE: &str = "CREATE TABLE IF NOT EXISTS lineage (name TEXT UNIQUE)";

pub struct Team {
    pub name: String,
    token: Arc<str>,
    gateways: Vec<Admin>,
    pool: Arc<Pool>,
}

fn token_in(answer: &Json) -> Result<Arc<str>> {
    Ok(answer["token"].as_str().context("the answer has no token")?.into())
}

impl Team {
    pub async fn create(bench: &Bench) -> Result<Arc<Self>> {
        Self::ensure(bench, fresh_name("team")).await
    }

    /// Makes the team, unless an earlier run has.
    pub async fn ensure(bench: &Bench, name: String) -> Result<Arc<Self>> {
        let cluster = &bench.cluster;
        if cluster.admin.get(&format!("teams/{name}")).await.is_err() {
            cluster.admin.call(Method::POST, "teams", Some(json!({"name": name}))).await?;
        }
        let token =
            token_in(&cluster.admin.call(Method::POST, &format!("teams/{name}/tokens"), None).await?)?;
        let gateways = cluster.gateways.iter().map(|url| Admin::new(url, &token)).collect::<Result<_>>()?;
        Ok(Arc::new(Self { name, token, gateways, pool: cluster.pool.clone() }))
    }

    /// Its management calls, through a gateway that is drawn afresh.
    pub fn api(&self) -> &Admin {
        &self.gateways[fastrand::usize(..self.gateways.len())]
    }

    pub fn database(&self, name: &str) -> Database {
        Database::primary(&self.pool, name).with_token(self.token.clone())
    }

    /// The database, under a new token of its own.
    pub async fn open(&self, name: &str) -> Result<Database> {
        let (path, access) = (format!("databases/{name}/tokens"), json!({"access": "read_write"}));
        let token = token_in(&self.api().call(Method::POST, &path, Some(access)).await?)?;
        Ok(self.database(name).with_token(token))
    }

    pub async fn branch(&self, name: &str, parent: &Lineage) -> Result<()> {
        self.api().create(name, json!({"from": {"database": parent.name()}})).await
    }

    /// Makes a template that has a dataset's rows, or else only its name.
    pub async fn template(&self, bench: &Bench, name: &str, dataset: Option<Dataset>) -> Result<Lineage> {
        if let Some(dataset) = dataset {
            let (admin, imported) = (&bench.cluster.admin, fresh_name("import"));
            import(bench, dataset, &imported, None).await?;
            admin
                .create(name, json!({"team": self.name, "from": {"database": imported, "copy": true}}))
                .await?;
            admin.delete(&imported).await?;
        } else {
            // Unlike a few commits, an import stores a pack, which each branch must then pin.
            let file = tempfile::NamedTempFile::new()?;
            rusqlite::Connection::open(&file)?.execute_batch(LINEAGE)?;
            self.api().import(name, file.path()).await?;
        }
        let (database, lineage) = (self.database(name), Lineage::default().then(name));
        database.transact(&[Statement::new(LINEAGE, []), lineage.signature()]).await?;
        Ok(lineage)
    }

    /// Makes a branch, and writes its name into it.
    pub async fn descend(&self, name: &str, parent: &Lineage) -> Result<Lineage> {
        self.branch(name, parent).await?;
        let lineage = parent.then(name);
        self.database(name).execute(lineage.signature()).await?;
        Ok(lineage)
    }
}

/// The names that a database must hold, with its own last.
#[derive(Clone, Default)]
pub struct Lineage(Vec<Arc<str>>);

impl Lineage {
    pub fn then(&self, name: &str) -> Self {
        Self([&self.0[..], &[name.into()]].concat())
    }

    pub fn name(&self) -> &str {
        self.0.last().expect("a database has a name")
    }

    pub fn signature(&self) -> Statement {
        Statement::new("INSERT OR IGNORE INTO lineage VALUES (?1)", [self.name().into()])
    }

    pub async fn check(&self, database: &Database) -> Result<()> {
        let names: Vec<_> = self.0.iter().map(|name| vec![(**name).into()]).collect();
        let answer = database.execute(Statement::new("SELECT name FROM lineage ORDER BY rowid", [])).await?;
        answer.expect_rows(0, &names).with_context(|| format!("database {}", database.name))
    }
}

#[derive(clap::Args)]
#[command(mut_arg("count", |it| it.default_value("1000")), mut_arg("sizes_mb", |it| it.default_value("64")))]
pub struct Beside {
    /// Others' databases, each written about once a second throughout
    #[arg(long, default_value_t = 200)]
    writers: usize,
    /// Others' cold wakes a second, each of a different database of the population
    #[arg(long, default_value_t = 10.0)]
    cold_rate: f64,
    #[command(flatten)]
    population: Population,
}

/// The writers and the cold databases that a team's peak must not slow.
pub struct Neighbours {
    writers: Crowd,
    visits: Vec<(Duration, Visit)>,
    length: Duration,
}

impl Neighbours {
    pub async fn create(options: &Beside, bench: &Bench, length: Duration) -> Result<Self> {
        let (population, shard, rng) = (&options.population, bench.plan.shard, &mut fastrand::Rng::new());
        let moments: Vec<_> = steady(options.cold_rate / shard.count as f64, length).collect();
        let needed = options.cold_rate * length.as_secs_f64();
        ensure!(
            needed <= population.count as f64,
            "these cold wakes need a --population of at least {needed}"
        );
        if !moments.is_empty() {
            population.ensure(bench).await?;
        }
        let requests = [Request::Key, Request::Index, Request::Transaction].into_iter().cycle();
        let chosen = shard.members(population.count).take(moments.len()).zip(requests);
        let visits: Vec<_> =
            chosen.map(|(number, it)| Visit::draw(bench, population, number, it, rng)).collect();
        evict(bench, &visits).await?;
        let writers = Crowd::create(bench, shard.share(options.writers), 1000, Work::Update).await?;
        Ok(Self { writers, visits: moments.into_iter().zip(visits).collect(), length })
    }

    pub async fn work(&self, bench: &Bench) -> Result<()> {
        let waits = bench.report.waits("others' cold wake");
        let wakes = open_loop(&bench.report, self.visits.clone().into_iter(), move |visit: Visit, due| {
            let waits = waits.clone();
            async move { visit.ask().await.map(|()| waits.record(due.elapsed())) }
        });
        let commits = self.writers.steady(bench, 1.0, self.length, bench.report.waits("others' commit"));
        tokio::try_join!(wakes, commits).map(drop)
    }

    pub async fn audit(&self, bench: &Bench) -> Result<()> {
        self.writers.audit(bench).await
    }
}
