//! A set of awake ledger databases, and the open and closed loops that work on them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::json;
use tokio::task::JoinSet;

use super::{Bench, SET_UP_WIDTH, fresh_name};
use crate::{
    client::{Session, hrana::Database},
    data::ledger::{BULK_COMMIT_BYTES, Ledger, Work},
    pace::{for_each, open_loop, steady, zipf},
    report::Waits,
};

/// A hot writer sends 2 MB/s.
pub const HOT_COMMITS_PER_S: f64 = 2e6 / BULK_COMMIT_BYTES;
/// The share of steady traffic that goes to a few busy databases. The rest is spread over all.
const SKEWED_SHARE: f64 = 0.1;

#[derive(Clone)]
pub struct Crowd {
    pub members: Arc<[(Database, Arc<Ledger>)]>,
}

impl Crowd {
    pub async fn create(bench: &Bench, count: usize, accounts: u64, work: Work) -> Result<Self> {
        let prefix = fresh_name("ledger");
        let member = |number| {
            (bench.cluster.database(&format!("{prefix}-{number}")), Arc::new(Ledger::new(accounts, work)))
        };
        let crowd = Self { members: (0..count).map(member).collect() };
        let _fast = bench.fast_store().await?;
        for_each(crowd.members.iter(), SET_UP_WIDTH, async |(database, ledger)| {
            // They must stay awake through the rest of the set-up.
            bench.cluster.admin.create(&database.name, json!({"idle_timeout_ms": 900_000})).await?;
            ledger.create(&mut database.clone()).await
        })
        .await?;
        Ok(crowd)
    }

    /// Open loop, at a mean of `rate_each` transactions a second for each database.
    pub async fn steady(&self, bench: &Bench, rate_each: f64, length: Duration, waits: Waits) -> Result<()> {
        let count = self.members.len();
        let choose = move |moment| match fastrand::f64() < SKEWED_SHARE {
            true => (moment, zipf(&mut fastrand::Rng::new(), count as u64) as usize),
            false => (moment, fastrand::usize(..count)),
        };
        self.follow(bench, steady(rate_each * count as f64, length).map(choose), waits).await
    }

    /// Open loop, with each database at exactly a hot writer's rate.
    pub async fn hot(&self, bench: &Bench, length: Duration, waits: Waits) -> Result<()> {
        let count = self.members.len();
        let rate = HOT_COMMITS_PER_S * count as f64;
        let turns = 0..(rate * length.as_secs_f64()) as usize;
        self.follow(
            bench,
            turns.map(move |turn| (Duration::from_secs_f64(turn as f64 / rate), turn % count)),
            waits,
        )
        .await
    }

    async fn follow(
        &self,
        bench: &Bench,
        schedule: impl Iterator<Item = (Duration, usize)> + Send + 'static,
        waits: Waits,
    ) -> Result<()> {
        // One database's backlog must take neither all the connections nor all the memory.
        let gates: Vec<_> = self.members.iter().map(|_| Arc::new(tokio::sync::Semaphore::new(32))).collect();
        let members = self.members.clone();
        open_loop(&bench.report, schedule, move |member: usize, due| {
            let ((mut database, ledger), gate) = (members[member].clone(), gates[member].clone());
            let waits = waits.clone();
            async move {
                let _turn = gate.acquire().await?;
                ledger.work(&mut database).await?;
                waits.record(due.elapsed());
                Ok(())
            }
        })
        .await
    }

    /// `count` clients, spread evenly over the databases.
    pub fn clients(&self, count: usize) -> Vec<(Database, Arc<Ledger>)> {
        self.members.iter().cycle().take(count).cloned().collect()
    }

    /// The sum of their terms, which each take-over raises by one.
    pub async fn terms(&self, bench: &Bench) -> Result<f64> {
        let sum = parking_lot::Mutex::new(0.0);
        for_each(self.members.iter(), SET_UP_WIDTH, async |(database, _)| {
            let term = bench.cluster.admin.number(&format!("databases/{}", database.name), "term").await?;
            *sum.lock() += term;
            Ok(())
        })
        .await?;
        Ok(sum.into_inner())
    }

    /// Returns once everything is uploaded and evicted.
    pub async fn suspend(&self, bench: &Bench) -> Result<()> {
        for_each(self.members.iter(), 512, async |(database, _)| {
            bench.cluster.admin.suspend(&database.name, true).await
        })
        .await
    }

    /// Checks from cold that every acknowledged commit is there, and deletes the databases that pass.
    pub async fn audit(&self, bench: &Bench) -> Result<()> {
        let _fast = bench.fast_store().await?;
        self.suspend(bench).await?;
        for_each(self.members.iter(), SET_UP_WIDTH, async |(database, ledger)| {
            let audit = ledger.audit(&mut database.clone()).await;
            match audit.with_context(|| format!("auditing {}", database.name)) {
                Ok(()) => return bench.cluster.admin.delete(&database.name).await,
                Err(error) => bench.report.fail(&error),
            }
            Ok(())
        })
        .await
    }
}

/// Each client works, pauses, and works again until the time is up. Gives the transactions a second.
pub async fn closed_loop(
    clients: &mut Vec<(impl Session, Arc<Ledger>)>,
    pause: Duration,
    length: Duration,
    waits: &Waits,
) -> Result<f64> {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    for (mut session, ledger) in clients.drain(..) {
        let waits = waits.clone();
        tasks.spawn(async move {
            let mut done = 0;
            while done == 0 || start.elapsed() < length {
                let sent = Instant::now();
                ledger.work(&mut session).await?;
                waits.record(sent.elapsed());
                done += 1;
                if let Some(left) = pause.checked_sub(sent.elapsed()) {
                    tokio::time::sleep(left).await;
                }
            }
            anyhow::Ok((done, (session, ledger)))
        });
    }
    let mut done = 0;
    while let Some(finished) = tasks.join_next().await {
        let (count, client) = finished??;
        done += count;
        clients.push(client);
    }
    Ok(f64::from(done) / start.elapsed().as_secs_f64())
}
