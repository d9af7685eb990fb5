//! The idle case: databases are left as a long sleep would leave them, and page servers may then lose what they keep.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use parking_lot::Mutex;

use super::{Bench, SET_UP_WIDTH};
use crate::{
    cluster::{Node, usage::disk_bytes},
    pace::for_each,
};

const NOTICE_TIME_MAX: Duration = Duration::from_secs(60);
/// For a page server to save its counts of wakes. With those from before an aged eviction, it would copy whole databases.
const SAVING_TIME: Duration = Duration::from_millis(2500);

/// Page servers that stay paused until this is dropped.
#[derive(Default)]
pub struct Paused(Vec<Node>);

impl Paused {
    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|node| node.name.clone()).collect()
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        self.0.iter().for_each(|node| _ = node.signal(Signal::SIGCONT));
    }
}

impl Bench {
    /// Leaves only what is kept for every database, on disks alone. It reports the share of these databases' size that
    /// page servers' folders take, so any other large database must have been evicted.
    pub(super) async fn age(&self, case: &str, names: &[&str]) -> Result<()> {
        let (admin, store, size) = (&self.cluster.admin, &self.cluster.store, Mutex::new(0.0));
        let (before, start) = (store.stats().await?, Instant::now());
        self.say(format!("{case}: aging {} databases", names.len()));
        for_each(names, SET_UP_WIDTH, async |name| {
            admin.age(name).await?;
            let bytes = admin.number(&format!("databases/{name}"), "size_bytes").await?;
            *size.lock() += bytes;
            Ok(())
        })
        .await?;
        let (used, each) = (store.stats().await?.since(before), 1.0 / names.len() as f64);
        let group = format!("{case}, aging each");
        self.report.figure(&group, "requests", used.requests() * each);
        self.report.figure(&group, "MB", used.bytes_out / 1e6 * each);
        self.report.figure(&group, "seconds", start.elapsed().as_secs_f64() * each);
        tokio::time::sleep(SAVING_TIME).await;
        self.cluster.restart_caches().await?;

        let (mut kept, mut ranges) = (0.0, 0.0);
        for node in self.cluster.nodes()?.iter().filter(|node| node.role == "page") {
            kept += disk_bytes(&node.data_dir);
            ranges += node.metric("page_disk_cache_entries").await?;
        }
        let group = format!("{case}, on disk");
        self.report.figure(&group, "% of size", 100.0 * kept / size.into_inner());
        self.report.figure(&group, "ranges each", ranges * each);
        Ok(())
    }

    /// Has the first page server come back with an empty folder, and gives its name.
    pub(super) async fn lose_disk(&self) -> Result<String> {
        let node = self.cluster.nodes()?.into_iter().find(|node| node.role == "page");
        let node = node.context("a lost disk needs a cluster on this machine")?;
        node.signal(Signal::SIGSTOP)?;
        std::fs::remove_dir_all(&node.data_dir)?;
        self.cluster.restart_nodes(std::slice::from_ref(&node), Signal::SIGKILL).await?;
        Ok(node.name)
    }

    /// Pauses the page servers in the first one's zone, or that one alone if it names none, until the cluster has noticed.
    pub(super) async fn lose_zone(&self) -> Result<Paused> {
        let servers = self.page_servers().await?;
        let first = servers.first().context("the cluster has no page server")?;
        let is_lost =
            |it: &&serde_json::Value| *it == first || it["zone"].is_string() && it["zone"] == first["zone"];
        let lost: Vec<_> = servers.iter().filter(is_lost).map(|it| it["name"].clone()).collect();
        ensure!(lost.len() < servers.len(), "a lost zone needs a page server in another zone");
        let mut nodes = self.cluster.nodes()?;
        nodes.retain(|node| lost.iter().any(|name| *name == node.name));
        let (paused, start) = (Paused(nodes), Instant::now());
        paused.0.iter().try_for_each(|node| node.signal(Signal::SIGSTOP))?;
        while self.page_servers().await?.iter().any(|it| lost.contains(&it["name"]) && it["healthy"] == true)
        {
            ensure!(start.elapsed() < NOTICE_TIME_MAX, "paused page servers still count as healthy");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(paused)
    }

    pub(super) async fn page_servers(&self) -> Result<Vec<serde_json::Value>> {
        let listed = self.cluster.admin.get("nodes").await?;
        Ok(listed["nodes"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|it| it["role"] == "page")
            .cloned()
            .collect())
    }
}
