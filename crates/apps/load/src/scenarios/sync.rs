//! What clients' local copies cost, and how soon they hear of a commit. It speaks `/pull-updates`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use prost::Message;
use reqwest::Method;
use serde_json::json;
use tokio::task::JoinSet;

use super::{Bench, SET_UP_WIDTH, fresh_name, positive, seconds};
use crate::{
    client::{
        Statement,
        admin::http_client,
        hrana::Database,
        http::{Broken, Pool},
    },
    pace::for_each,
};

const ROWS: u64 = 10_000;
const POLLS_AT_ONCE: usize = 128;
const WAIT_MS: u32 = 60_000;

#[derive(clap::Args)]
pub struct Options {
    /// Sleeping databases that are polled
    #[arg(long, default_value_t = 1000, value_parser = positive())]
    databases: u64,
    /// Copies that follow one busy database
    #[arg(long, default_value_t = 1000)]
    copies: u64,
    /// Its writers. Each sends as soon as it has its answer
    #[arg(long, default_value_t = 16, value_parser = positive())]
    writers: u64,
    /// The size of the database whose first copy is timed
    #[arg(long, default_value_t = 1000, value_parser = positive())]
    size_mb: u64,
    /// Seconds for each measurement
    #[arg(long, default_value = "5", value_parser = seconds)]
    seconds: Duration,
}

#[derive(Clone, Message)]
struct Request {
    #[prost(string, tag = 3)]
    revision: String,
    #[prost(uint32, tag = 4)]
    wait_ms: u32,
}

#[derive(Message)]
struct Header {
    #[prost(string, tag = 1)]
    revision: String,
}

/// A copy that keeps none of its pages.
#[derive(Clone)]
struct Follower {
    pool: Arc<Pool>,
    path: String,
    revision: String,
    position: u64,
}

impl Follower {
    async fn of(bench: &Bench, database: &Database) -> Result<Self> {
        let (pool, path) = (bench.cluster.pool.clone(), format!("/db/{}/pull-updates", database.name));
        let mut follower = Self { pool, path, revision: String::new(), position: 0 };
        follower.pull(0).await.map(|_| follower)
    }

    /// Says whether pages came.
    async fn pull(&mut self, wait_ms: u32) -> Result<bool> {
        let request = Request { revision: self.revision.clone(), wait_ms }.encode_to_vec();
        let mut answer = self.pool.post(&self.path, None, &request).await.map_err(|broken| match broken {
            Broken::NotSent(error) => anyhow!(error),
            Broken::NoAnswer(error) => error,
        })?;
        ensure!(answer.status == 200, "a pull failed: {}", String::from_utf8_lossy(&answer.body));
        self.revision = Header::decode_length_delimited(&mut answer.body)?.revision;
        let before = std::mem::replace(&mut self.position, answer.position.unwrap_or_default());
        let has_pages = !answer.body.is_empty();
        ensure!(
            self.position >= before && has_pages == (self.position > before),
            "a pull's pages don't fit its position"
        );
        Ok(has_pages)
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    poll_sleepers(options, bench).await?;
    let busy = create(bench, ROWS, 50).await?;
    await_commits(options, bench, &busy).await?;
    for round in 1..=3 {
        let alone = commit_beside(options, bench, &busy, 0).await?;
        let beside = commit_beside(options, bench, &busy, options.copies).await?;
        let line = format!("commits a second, round {round}");
        for (name, value) in [("alone", alone), ("beside copies", beside), ("share", beside / alone)] {
            bench.report.figure(&line, name, value);
        }
    }
    bench.cluster.admin.delete(&busy.name).await?;
    copy_whole(options, bench).await
}

/// Each row has twice `random_bytes`, as text.
async fn create(bench: &Bench, rows: u64, random_bytes: u64) -> Result<Database> {
    let database = bench.cluster.database(&fresh_name("sync"));
    bench.cluster.admin.create(&database.name, json!({})).await?;
    let table = "CREATE TABLE IF NOT EXISTS notes (id INTEGER PRIMARY KEY, writes, text)";
    database.execute(Statement::new(table, [])).await?;
    for first in (1..=rows).step_by(ROWS as usize) {
        let fill = format!(
            "INSERT OR IGNORE INTO notes WITH n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i < {rows} \
             LIMIT {ROWS}) SELECT i, 0, hex(randomblob({random_bytes})) FROM n"
        );
        database.execute(Statement::new(fill, [])).await?;
    }
    Ok(database)
}

/// Runs each client until the time is up. Gives the sum of their counts, and the seconds that they took.
async fn count<F>(length: Duration, clients: usize, client: impl Fn(Instant) -> F) -> Result<(f64, f64)>
where
    F: Future<Output = Result<u64>> + Send + 'static,
{
    let start = Instant::now();
    let counts = JoinSet::from_iter((0..clients).map(|_| client(start + length))).join_all().await;
    Ok((counts.into_iter().sum::<Result<u64>>()? as f64, start.elapsed().as_secs_f64()))
}

async fn poll_sleepers(options: &Options, bench: &Bench) -> Result<()> {
    bench.say("making the sleeping databases");
    let (admin, fast) = (&bench.cluster.admin, bench.fast_store().await?);
    let sleepers = parking_lot::Mutex::new(Vec::new());
    for_each(0..options.databases, SET_UP_WIDTH, async |_| {
        let database = create(bench, 1, 50).await?;
        let follower = Follower::of(bench, &database).await?;
        sleepers.lock().push((database.name.clone(), follower));
        admin.suspend(&database.name, true).await
    })
    .await?;
    drop(fast);
    let sleepers = Arc::new(sleepers.into_inner());
    let poll = |end| {
        let (sleepers, mut polls) = (sleepers.clone(), 0);
        async move {
            while Instant::now() < end {
                let mut follower = sleepers[fastrand::usize(..sleepers.len())].1.clone();
                ensure!(!follower.pull(0).await?, "a sleeping database has changed");
                polls += 1;
            }
            Ok(polls)
        }
    };
    let measure = async {
        let before = bench.cpu_s()?;
        let (polls, seconds) = count(options.seconds, POLLS_AT_ONCE, poll).await?;
        bench.report.figure("polls", "per s", polls / seconds);
        bench.report.figure("polls", "per core-second", polls / bench.cpu_s()?.since(&before).total());
        Ok(())
    };
    bench.report_costs("polls", measure).await?;
    for_each(sleepers.iter(), SET_UP_WIDTH, async |(name, _)| {
        ensure!(
            admin.number(&format!("databases/{name}/usage"), "wakes").await? == 1.0,
            "a poll woke {name}"
        );
        admin.delete(name).await
    })
    .await
}

async fn commit(database: &Database) -> Result<u64> {
    let update = "UPDATE notes SET writes = writes + 1 WHERE id = ?1";
    Ok(database.execute(Statement::new(update, [fastrand::u64(1..=ROWS).into()])).await?.position)
}

/// The wait begins as the write is sent, so it includes the commit.
async fn await_commits(options: &Options, bench: &Bench, database: &Database) -> Result<()> {
    bench.say("waiting for commits");
    let (mut follower, start) = (Follower::of(bench, database).await?, Instant::now());
    let waits = bench.report.waits("from a write to a waiting copy");
    while start.elapsed() < options.seconds {
        let write = async {
            tokio::time::sleep(Duration::from_millis(fastrand::u64(5..15))).await;
            Ok((Instant::now(), commit(database).await?))
        };
        let (_, (sent, position)) = tokio::try_join!(follower.pull(WAIT_MS), write)?;
        waits.record(sent.elapsed());
        ensure!(follower.position == position, "a poll ended without its commit");
    }
    Ok(())
}

/// Gives the commits a second, beside so many copies that poll again as soon as they are answered.
async fn commit_beside(options: &Options, bench: &Bench, database: &Database, copies: u64) -> Result<f64> {
    let (first, waits) = (Follower::of(bench, database).await?, bench.report.waits("a busy database's poll"));
    let follow = |_| {
        let (mut follower, waits) = (first.clone(), waits.clone());
        async move {
            loop {
                let asked = Instant::now();
                follower.pull(WAIT_MS).await?;
                waits.record(asked.elapsed());
            }
        }
    };
    let mut followers: JoinSet<Result<()>> = (0..copies).map(follow).collect();
    let write = |end| {
        let (database, mut commits) = (database.clone(), 0);
        async move {
            while Instant::now() < end {
                commit(&database).await?;
                commits += 1;
            }
            Ok(commits)
        }
    };
    count(options.seconds / 5, options.writers as usize, write).await?;
    let (commits, seconds) = count(options.seconds, options.writers as usize, write).await?;
    followers.try_join_next().transpose()?.transpose()?;
    Ok(commits / seconds)
}

async fn copy_whole(options: &Options, bench: &Bench) -> Result<()> {
    bench.say(format_args!("filling {} MB", options.size_mb));
    let (cluster, fast) = (&bench.cluster, bench.fast_store().await?);
    let name = create(bench, options.size_mb * 1000, 490).await?.name;
    cluster.admin.suspend(&name, true).await?;
    drop(fast);
    let calls = [
        ("first copy", Method::POST, format!("db/{name}/pull-updates")),
        ("export", Method::GET, format!("api/v1/databases/{name}/file")),
    ];
    for (line, method, path) in calls.iter().cycle().take(6) {
        let (start, url) = (Instant::now(), format!("{}/{path}", cluster.gateways[0].trim_end_matches('/')));
        let request = http_client().build()?.request(method.clone(), url).bearer_auth(cluster.pool.token());
        let (mut response, mut bytes) = (request.send().await?.error_for_status()?, 0);
        while let Some(chunk) = response.chunk().await? {
            bytes += chunk.len() as u64;
        }
        ensure!(bytes >= options.size_mb * 980_000, "the {line} has only {bytes} bytes");
        bench.report.waits(line).record(start.elapsed());
    }
    bench.report_peak_memory()?;
    cluster.admin.delete(&name).await
}
