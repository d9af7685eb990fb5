//! Restarts the nodes that cache pages, so that only what is on their disks is left.

use std::{
    fs::File,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use nix::{
    fcntl::{PosixFadviseAdvice, posix_fadvise},
    sys::signal::Signal,
};

use super::{Cluster, Node};

const RESTART_TIME_MAX: Duration = Duration::from_secs(60);
/// For the other nodes to hear that they are back.
const SETTLING_TIME: Duration = Duration::from_secs(3);

impl Cluster {
    /// Ends every compute and page server, waits until `tidewell up` has started them again, and has the kernel forget
    /// their files.
    pub async fn restart_caches(&self) -> Result<()> {
        let mut old = self.nodes()?;
        old.retain(|node| ["compute", "page"].contains(&node.role.as_str()));
        ensure!(!old.is_empty(), "restarts need a cluster on this machine: give --tidewell or --dir");
        self.restart_nodes(&old, Signal::SIGTERM).await?;
        tokio::task::block_in_place(|| old.iter().try_for_each(|node| drop_kernel_cache(&node.data_dir)))
    }

    pub async fn restart_nodes(&self, old: &[Node], signal: Signal) -> Result<()> {
        old.iter().try_for_each(|node| node.signal(signal))?;
        let start = Instant::now();
        for node in old {
            while !self.is_back(node).await {
                ensure!(start.elapsed() < RESTART_TIME_MAX, "{} was not started again", node.name);
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        tokio::time::sleep(SETTLING_TIME).await;
        Ok(())
    }

    async fn is_back(&self, old: &Node) -> bool {
        let mut nodes = self.nodes().unwrap_or_default().into_iter();
        match nodes.find(|node| node.name == old.name && node.pid != old.pid) {
            Some(new) => new.metric("").await.is_ok(),
            None => false,
        }
    }
}

impl Node {
    /// Kills a page server, which `tidewell up` then starts again with an empty tier.
    pub fn lose_with_its_tier(&self) -> Result<()> {
        let lost = self.data_dir.join("lost-tier");
        self.signal(Signal::SIGSTOP)?;
        let moved = std::fs::rename(self.data_dir.join("tier"), &lost);
        self.signal(Signal::SIGKILL)?;
        tokio::task::spawn_blocking(|| std::fs::remove_dir_all(lost));
        Ok(moved?)
    }
}

fn drop_kernel_cache(folder: &Path) -> Result<()> {
    for entry in std::fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            drop_kernel_cache(&path)?;
        } else if let Ok(file) = File::open(&path) {
            // The kernel keeps pages that it hasn't written yet.
            file.sync_data()?;
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
    }
    Ok(())
}
