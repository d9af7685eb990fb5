//! What following changed rows costs, and how soon and how fast they arrive.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Bench, SET_UP_WIDTH, fresh_name, positive, seconds};
use crate::client::Statement;
use crate::client::admin::http_client;
use crate::client::hrana::Database;
use crate::cluster::usage;
use crate::pace::for_each;

const WAIT: &str = "wait_ms=60000";

#[derive(clap::Args)]
pub struct Options {
    /// Rows in the table that is written
    #[arg(long, default_value_t = 200_000, value_parser = positive())]
    rows: u64,
    /// Its writers. Each sends as soon as it has its answer
    #[arg(long, default_value_t = 16, value_parser = positive())]
    writers: u64,
    /// Sleeping databases in the team that one connection follows
    #[arg(long, default_value_t = 5000)]
    databases: u64,
    /// Clients that wait at once, each on a database of its own as far as those go
    #[arg(long, default_value_t = 2000, value_parser = positive())]
    waiters: u64,
    /// Each of them first makes a call of the management API on its connection
    #[arg(long)]
    reuse_connections: bool,
    /// Seconds for each measurement
    #[arg(long, default_value = "5", value_parser = seconds)]
    seconds: Duration,
}

#[derive(Deserialize)]
struct Rows {
    transactions: Vec<Transaction>,
    position: Option<u64>,
    cursor: String,
    more: bool,
}

#[derive(Deserialize)]
struct Transaction {
    changes: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
struct Databases {
    databases: Vec<IgnoredAny>,
    cursor: String,
    more: bool,
}

#[derive(Clone)]
struct Consumer {
    http: reqwest::Client,
    /// Up to the value of its cursor.
    url: String,
    token: String,
    cursor: String,
}

impl Consumer {
    fn at(bench: &Bench, path: &str) -> Result<Self> {
        let pool = &bench.cluster.pool;
        let url = format!("http://{}{path}cursor=", pool.first_address());
        Ok(Self { http: http_client().build()?, url, token: pool.token().into(), cursor: String::new() })
    }

    fn of(&self, name: &str) -> Self {
        let site = self.url.splitn(4, '/').take(3).collect::<Vec<_>>().join("/");
        Self { url: format!("{site}/db/{name}/changes?cursor="), cursor: String::new(), ..self.clone() }
    }

    async fn ask<T: DeserializeOwned>(&self, query: &str) -> Result<T> {
        let request = self.http.get(format!("{}{}&{query}", self.url, self.cursor)).bearer_auth(&self.token);
        let answer = request.timeout(Duration::from_secs(90)).send().await?;
        ensure!(answer.status() == 200, "a feed failed: {}", answer.text().await?);
        Ok(serde_json::from_slice(&answer.bytes().await?)?)
    }

    /// Gives how many changes came, and the position.
    async fn catch_up(&mut self, query: &str) -> Result<(u64, Option<u64>)> {
        let mut count = 0;
        loop {
            let Rows { transactions, position, cursor, more } = self.ask(query).await?;
            count += transactions.iter().map(|it| it.changes.len() as u64).sum::<u64>();
            self.cursor = cursor;
            if !more {
                return Ok((count, position));
            }
        }
    }

    /// Gives how many databases were listed.
    async fn list(&mut self, query: &str) -> Result<u64> {
        let mut count = 0;
        loop {
            let Databases { databases, cursor, more } = self.ask(query).await?;
            (count, self.cursor) = (count + databases.len() as u64, cursor);
            if !more {
                return Ok(count);
            }
        }
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let team = fresh_name("feed");
    bench.cluster.admin.call(reqwest::Method::POST, "teams", Some(json!({"name": team}))).await?;
    let mut fleet = Consumer::at(bench, &format!("/api/v1/changes?team={team}&"))?;
    // This comes first, since a gateway reuses the memory that it has freed.
    wait_for_sleepers(options, bench, &team, &mut fleet).await?;
    let (off, on) = (create(options, bench, &team, false).await?, create(options, bench, &team, true).await?);
    let mut consumer = fleet.of(&on.name);
    time_reading(bench, "a snapshot", &consumer, options.rows + 1).await?;
    consumer.catch_up("limit=10000").await?;
    await_commits(options, bench, &on, &mut consumer, &mut fleet).await?;
    let mut commits = 0;
    for round in 1..=3 {
        let (without, with) = (write(options, &off).await?, write(options, &on).await?);
        commits += with.0;
        for (name, value) in [("feed off", without.1), ("feed on", with.1), ("share", with.1 / without.1)] {
            bench.report.figure(&format!("commits a second, round {round}"), name, value);
        }
    }
    time_reading(bench, "commits of one row", &consumer, commits).await?;
    bench.cluster.admin.suspend(&on.name, true).await?;
    time_reading(bench, "the same from the store", &consumer, commits).await?;
    consumer.catch_up("limit=10000").await?;
    for first in (0..options.rows).step_by(1000) {
        let update = "UPDATE notes SET writes = writes + 1 WHERE id > ?1 AND id <= ?1 + 1000";
        on.execute(Statement::new(update, [first.into()])).await?;
    }
    time_reading(bench, "commits of 1,000 rows", &consumer, options.rows).await?;
    consumer.catch_up("limit=10000").await?;
    on.execute(Statement::new("UPDATE notes SET text = hex(randomblob(50))", [])).await?;
    time_reading(bench, "one commit of every row", &consumer, options.rows).await?;
    bench.cluster.admin.delete(&off.name).await?;
    bench.cluster.admin.delete(&on.name).await
}

async fn create(options: &Options, bench: &Bench, team: &str, has_feed: bool) -> Result<Database> {
    let database = bench.cluster.database(&format!("{}.{team}", fresh_name("feed")));
    bench.cluster.admin.create(&database.name, json!({"row_changes": has_feed})).await?;
    let fill = format!(
        "INSERT OR IGNORE INTO notes WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {}) \
         SELECT i, 0, hex(randomblob(50)) FROM n",
        options.rows
    );
    for sql in ["CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, writes, text)".into(), fill] {
        database.execute(Statement::new(sql, [])).await?;
    }
    Ok(database)
}

/// A few rows are far busier than the rest.
async fn commit(database: &Database, rows: u64) -> Result<u64> {
    let id = 1 + (fastrand::f64().powi(3) * rows as f64) as u64;
    Ok(database
        .execute(Statement::new("UPDATE notes SET writes = writes + 1 WHERE id = ?1", [id.into()]))
        .await?
        .position)
}

/// Gives the commits, in all and a second.
async fn write(options: &Options, database: &Database) -> Result<(u64, f64)> {
    let (start, rows, length) = (Instant::now(), options.rows, options.seconds);
    let writer = |database: Database| async move {
        let mut commits = 0;
        while start.elapsed() < length {
            commit(&database, rows).await?;
            commits += 1;
        }
        Ok(commits)
    };
    let counts = JoinSet::from_iter((0..options.writers).map(|_| writer(database.clone()))).join_all().await;
    let commits = counts.into_iter().sum::<Result<u64>>()?;
    Ok((commits, commits as f64 / start.elapsed().as_secs_f64()))
}

async fn time_reading(bench: &Bench, what: &str, consumer: &Consumer, expected: u64) -> Result<()> {
    bench.say(format_args!("reading {what}"));
    for limit in ["limit=1000", "limit=10000"] {
        let (start, (count, _)) = (Instant::now(), consumer.clone().catch_up(limit).await?);
        ensure!(count == expected, "{what} gave {count} changes, and not {expected}");
        bench.report.figure(
            &format!("changes a second, {what}"),
            limit,
            count as f64 / start.elapsed().as_secs_f64(),
        );
    }
    Ok(())
}

async fn await_commits(
    options: &Options,
    bench: &Bench,
    database: &Database,
    consumer: &mut Consumer,
    fleet: &mut Consumer,
) -> Result<()> {
    bench.say("waiting for commits");
    let waits = ["consumer", "team's follower"]
        .map(|it| bench.report.waits(&format!("from a commit's answer to a {it}")));
    fleet.list("").await?;
    let start = Instant::now();
    while start.elapsed() < 2 * options.seconds {
        let write = async {
            sleep(Duration::from_millis(fastrand::u64(5..15))).await;
            anyhow::Ok((commit(database, options.rows).await?, Instant::now()))
        };
        let rows = async { Ok((consumer.catch_up(WAIT).await?, Instant::now())) };
        let databases = async { Ok((fleet.list(WAIT).await?, Instant::now())) };
        let ((position, answered), rows, databases) = tokio::try_join!(write, rows, databases)?;
        ensure!((rows.0, databases.0) == ((1, Some(position)), 1), "a wait ended without just its commit");
        waits[0].record(rows.1 - answered);
        waits[1].record(databases.1 - answered);
    }
    Ok(())
}

async fn wait_for_sleepers(options: &Options, bench: &Bench, team: &str, fleet: &mut Consumer) -> Result<()> {
    if options.databases == 0 {
        return Ok(());
    }
    bench.say("making the sleeping databases");
    let name = |number| format!("sleeper-{number}.{team}");
    let create = async |number| bench.cluster.admin.create(&name(number), json!({"row_changes": true})).await;
    for_each(0..options.databases, SET_UP_WIDTH, create).await?;
    let list = async {
        ensure!(fleet.list("").await? == options.databases, "a team's list lacks some databases");
        Ok(())
    };
    bench.report_costs("a team's first list", list).await?;
    let idle = bench.idle_cpu(3 * options.seconds).await?;
    let cpu_while = async |what: &str| {
        let (before, start) = (bench.cpu_s()?, Instant::now());
        sleep(3 * options.seconds).await;
        let cores = bench.cpu_s()?.since(&before).scaled(1.0 / start.elapsed().as_secs_f64()).since(&idle);
        cores.scaled(1e3).report(&bench.report, &format!("more CPU ms/s for {what}"));
        anyhow::Ok(())
    };
    tokio::select! {
        ended = fleet.list(WAIT) => anyhow::bail!("a team's wait has ended: {ended:?}"),
        measured = cpu_while("a team's wait") => measured?,
    }
    let before = bench.by_role(usage::memory_bytes)?;
    let mut waiters = Vec::from_iter((0..options.waiters).map(|it| fleet.of(&name(it % options.databases))));
    for waiter in &mut waiters {
        if options.reuse_connections {
            waiter.http = http_client().tls_certs_only([]).build()?;
            let url = format!("http://{}/api/v1/teams/{team}", bench.cluster.pool.first_address());
            waiter.http.get(url).bearer_auth(&waiter.token).send().await?.error_for_status()?.bytes().await?;
        }
        waiter.catch_up("").await?;
    }
    let measure = async {
        sleep(options.seconds).await;
        cpu_while("all waiters").await?;
        let each = bench.by_role(usage::memory_bytes)?.since(&before).scaled(1e-3 / options.waiters as f64);
        each.report(&bench.report, "KB for each waiter");
        Ok(())
    };
    tokio::select! {
        ended = try_join_all(waiters.iter_mut().map(|it| it.catch_up(WAIT))) => anyhow::bail!("the waits have ended: {:?}", ended.err()),
        measured = measure => measured,
    }
}
