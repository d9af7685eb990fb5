//! The loss of every catalog disk, and the documented way back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use serde_json::Value;

use super::Lab;
use crate::promise::Promise;
use crate::workload::Database;
use crate::{PATIENCE, patiently};

const BEHIND: &str = "tidewell_catalog_backup_behind";

impl Lab {
    /// Leaves a commit of each database in the log, and loses the catalog once its backup is whole. So nothing may be missing.
    pub async fn rebuild_catalog(&self, databases: &[Arc<Database>]) {
        self.session.record.note("empty every catalog disk, and rebuild from the backup".into());
        join_all(databases.iter().map(|database| self.session.touch(database))).await;
        self.role("compute").into_iter().for_each(|node| self.kill(node));
        if patiently(|| self.whole_backup()).await.is_none() {
            let evidence = format!("the catalog's backup didn't catch up in {PATIENCE:?}");
            return self.session.record.broken(0, Promise::Progress, evidence);
        }
        self.empty_catalog();
        self.start_rebuild().await;
        if self.require_health().await {
            self.session.audit_all(databases).await;
        }
    }

    pub fn empty_catalog(&self) {
        self.role("catalog").into_iter().for_each(|node| self.kill(node));
        self.role("catalog").into_iter().for_each(|node| self.wipe(node));
    }

    /// Ends every other fault too.
    pub(super) async fn start_rebuild(&self) {
        self.set_rebuilding(true);
        self.heal().await;
        self.set_rebuilding(false);
    }

    /// Whether the first member is to start with `--rebuild`.
    pub fn set_rebuilding(&self, rebuilding: bool) {
        self.rebuilding.store(rebuilding, Relaxed);
    }

    /// A new leader's count starts at zero, so it means something only once that leader has backed up. A deletion waits for
    /// that, even one of nothing.
    pub(super) async fn whole_backup(&self) -> Option<()> {
        let leader = self.leader_among(&self.role("catalog")).await?;
        let deletion = self.session.client.call("DELETE", "databases/nothing", Value::Null).await;
        deletion.err().filter(|failure| failure.status == 404)?;
        patiently(|| async { self.metric(leader, BEHIND).await.filter(|behind| *behind == 0.0) }).await?;
        self.leader_among(&[leader]).await.map(drop)
    }
}
