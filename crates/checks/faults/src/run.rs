//! Whole runs, from the first create to the verdict.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;

use crate::check::{Report, check};
use crate::client::Client;
use crate::lab::{self, Episode, Lab};
use crate::nemesis::Nemesis;
use crate::record::{self, Recorder};
use crate::workload::{self, Database, Session, Workload};

/// Load and faults on a cluster of its own, in `dir`.
pub async fn in_lab(dir: &Path, lab: &lab::Options, load: &workload::Options) -> Result<Report> {
    let aimless = lab.episodes.contains(&Episode::LostGateways) && load.clients.is_none();
    ensure!(!aimless, "the episode lost-gateways needs --clients");
    ensure!(!lab.episodes.contains(&Episode::Gray), "the episode gray needs the simulator");
    let is_unused = lab.older_tidewell.is_some() && !lab.episodes.contains(&Episode::Upgrades);
    ensure!(!is_unused, "--older-tidewell needs the episode upgrades");
    let lab = Lab::start(dir, lab).await?;
    let workload = start(lab.session.clone(), load).await?;
    under_faults(&lab, workload, load, true).await
}

/// Harms the lab for as long as the load lasts, and then reads and checks everything.
pub async fn under_faults(
    lab: &Lab,
    workload: Workload,
    load: &workload::Options,
    deletes_all: bool,
) -> Result<Report> {
    lab.session.record.note(format!("seed {}", load.seed));
    let recovered = Nemesis::new(lab, &workload).run(load.seed, load.seconds).await;
    workload.stop().await;
    let early = |node| lab.metric(node, "tidewell_compute_early_requests_total");
    let early: f64 = join_all(lab.role("compute").into_iter().map(early)).await.into_iter().flatten().sum();
    if recovered && lab.options.rebuild_catalog {
        lab.rebuild_catalog(&workload.databases()).await;
    }
    if recovered && lab.options.episodes.contains(&Episode::OldBucket) {
        lab.restore_old_bucket(&workload.databases()).await;
    }
    read_from_cold(lab, &if recovered { workload.databases() } else { Vec::new() }).await;
    // Deleting destroys the evidence of any other failure.
    if deletes_all && verdict(lab)?.passed() {
        lab.require_no_leftovers().await;
    }
    let mut report = close(lab).await?;
    report.counts.insert("requests beside a busy line, since the computes' last starts".into(), early as u64);
    Ok(report)
}

async fn start(session: Session, load: &workload::Options) -> Result<Workload> {
    Workload::start(session, load)
        .with_surges(load)
        .with_applications(load.clients.as_deref(), load.seed)
        .await
}

/// Reads the databases from cold, stops the lab and checks its record.
pub async fn conclude(lab: &Lab, databases: &[Arc<Database>]) -> Result<Report> {
    read_from_cold(lab, databases).await;
    close(lab).await
}

/// Once they are idle, only the catalog and the store may matter, so every other disk is emptied.
async fn read_from_cold(lab: &Lab, databases: &[Arc<Database>]) {
    lab.session.record.note("evict everything, and read it from cold".into());
    lab.heal().await;
    if lab.session.evict_all(databases).await {
        lab.stop();
        let kept = [lab.role("catalog"), lab.role("store")].concat();
        lab.except(&kept).into_iter().for_each(|node| lab.wipe(node));
        lab.heal().await;
        lab.session.audit_all(databases).await;
    }
}

fn verdict(lab: &Lab) -> Result<Report> {
    lab.session.record.flush();
    Ok(check(&record::load(&lab.dir.join("record.jsonl"))?))
}

async fn close(lab: &Lab) -> Result<Report> {
    let deleted = lab.store_total("delete").await.unwrap_or(0);
    lab.close();
    let mut report = verdict(lab)?;
    report.counts.insert("deletes in the store, since its last start".into(), deleted);
    Ok(report)
}

/// Load on someone else's cluster, whose faults must end when the load does.
pub async fn against(client: Client, path: &Path, load: &workload::Options) -> Result<Report> {
    let session = Session::new(client, Arc::new(Recorder::create(path)?));
    let workload = start(session.clone(), load).await?;
    session.record.note(format!("seed {}", load.seed));
    tokio::time::sleep(Duration::from_secs(load.seconds)).await;
    workload.stop().await;
    session.record.note("evict everything, and read it from cold".into());
    if workload.require_progress().await && session.evict_all(&workload.databases()).await {
        session.audit_all(&workload.databases()).await;
    }
    session.record.flush();
    Ok(check(&record::load(path)?))
}
