//! How soon equally busy databases that start on the fewest nodes are spread over all, and what their clients feel.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::Value;

use super::{Bench, crowd::Crowd, seconds};
use crate::{data::ledger::Work, pace::for_each};

/// Each role, and how many of its nodes get the databases at first.
const ROLES: [(&str, usize); 3] = [("compute", 1), ("page", 1), ("log", 3)];
const LOOK_EVERY: Duration = Duration::from_secs(3);
const LEVEL: f64 = 1.3;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 900)]
    databases: usize,
    /// The mean transactions a second for each database
    #[arg(long, default_value_t = 1.0)]
    rate: f64,
    /// How long the load goes on once every node takes work
    #[arg(long, default_value = "180", value_parser = seconds)]
    seconds: Duration,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let listed = bench.cluster.admin.get("nodes").await?;
    let listed = listed["nodes"].as_array().context("the list has no nodes")?;
    let nodes = ROLES.map(|(role, _)| {
        let sound = listed.iter().filter(|node| node["role"] == role && node["healthy"] == true);
        Vec::from_iter(sound.filter_map(|node| node["name"].as_str()))
    });
    let held_back =
        Vec::from_iter(nodes.iter().zip(ROLES).flat_map(|(nodes, (_, first))| nodes.iter().skip(first)));
    let set_drains = async |method: Method| {
        for node in &held_back {
            bench.cluster.admin.call(method.clone(), &format!("nodes/{node}/drain"), None).await?;
        }
        anyhow::Ok(())
    };
    let crowded = async {
        set_drains(Method::POST).await?;
        bench.say("creating the databases");
        let crowd = Crowd::create(bench, options.databases, 1000, Work::Update).await?;
        crowd.steady(bench, options.rate, options.seconds / 10, bench.report.waits("1. crowded")).await?;
        anyhow::Ok(crowd)
    };
    let crowd = crowded.await;
    set_drains(Method::DELETE).await?;
    let crowd = crowd?;

    bench.say("every node takes work");
    let load = async {
        for (stage, thirds) in [("2. spreading", 2), ("3. afterwards", 1)] {
            let terms = crowd.terms(bench).await?;
            crowd
                .steady(bench, options.rate, options.seconds * thirds / 3, bench.report.waits(stage))
                .await?;
            bench.report.figure("primaries moved", stage, crowd.terms(bench).await? - terms);
        }
        Ok(())
    };
    let names = Vec::from_iter(crowd.clients(options.databases).iter().map(|(it, _)| it.name.to_string()));
    tokio::try_join!(load, watch(bench, &names, &nodes, options.seconds))?;
    bench.say("checking every commit from cold");
    crowd.audit(bench).await
}

/// Goes by the databases, since a log node also counts those that have left it and aren't uploaded yet.
async fn watch(bench: &Bench, names: &[String], nodes: &[Vec<&str>; 3], length: Duration) -> Result<()> {
    let (start, mut seen) = (Instant::now(), [(0.0, None); 3]);
    while start.elapsed() < length {
        tokio::time::sleep(LOOK_EVERY).await;
        let counts = Mutex::new(HashMap::<String, f64>::new());
        for_each(names, 4, async |name| {
            let shown = bench.cluster.admin.get(&format!("databases/{name}")).await?;
            let logs = shown["log_nodes"].as_array().into_iter().flatten();
            for node in logs.chain([&shown["compute"], &shown["page_server"]]).filter_map(Value::as_str) {
                *counts.lock().entry(node.to_owned()).or_default() += 1.0;
            }
            Ok(())
        })
        .await?;
        let counts = counts.into_inner();
        for (nodes, (worst, level_since)) in nodes.iter().zip(&mut seen) {
            let counts = || nodes.iter().filter_map(|node| counts.get(*node)).copied();
            *worst = counts().fold(0.0, f64::max) * nodes.len() as f64 / counts().sum::<f64>();
            *level_since = level_since.or(Some(start.elapsed().as_secs_f64())).filter(|_| *worst <= LEVEL);
        }
    }
    for ((role, _), (worst, level_since)) in ROLES.into_iter().zip(seen) {
        bench.report.figure("fullest node at the end, in times the mean", role, worst);
        bench.report.figure("seconds until level", role, level_since.unwrap_or(f64::INFINITY));
    }
    Ok(())
}
