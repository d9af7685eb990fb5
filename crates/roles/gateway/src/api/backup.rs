//! Waits for the catalog's backup, for changes that nothing else could tell a rebuild of.
//!
//! Log nodes keep a new database's row while the backup can't, so that creations ride out an outage of the store.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::StatusCode;
use futures::StreamExt;
use rand::seq::SliceRandom;
use tidewell_hrana::code;
use tidewell_wire::Call;
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::rebuild::{AwaitBackup, KeepCreation, NoteRevocation, ReadBackup, ReadEra};
use tidewell_wire::row::Row;

use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

const ANSWER_TIME: Duration = Duration::from_secs(4);
/// A rebuild may go on without one machine.
const MACHINES_NEEDED: usize = 2;
const MACHINES_ASKED: usize = 3;

/// The leader's waits in a row, in which nothing is saved, after which the store counts as down. A backup of the whole
/// table may be in the way of one.
pub(super) const IDLE_WAITS_MAX: u32 = 2;

/// A log node's answer to what it is asked to keep.
type Kept = std::result::Result<(), String>;

/// Fails unless a wait for the backup has found the change there.
pub(super) fn require_saved(saved: Answer<bool>) -> Result<()> {
    let message = match saved {
        Ok(true) => return Ok(()),
        Ok(false) => "the catalog was rebuilt meanwhile, and may lack the change; repeat the call".to_owned(),
        Err(why) => {
            format!("the change is in force, but would not yet survive the loss of the catalog: {why}")
        }
    };
    Err(Failure::new(StatusCode::INTERNAL_SERVER_ERROR, code::OUTCOME_UNKNOWN, message))
}

impl Gateway {
    /// Makes a change, and waits until the backup has it.
    pub(super) async fn durably<T>(&self, change: impl Future<Output = Result<T>>) -> Result<T> {
        let era = self.node.catalog.call(&ReadEra).await?;
        let outcome = change.await?;
        require_saved(self.await_backup(era, IDLE_WAITS_MAX).await).map(|()| outcome)
    }

    /// As [`AwaitBackup`], but goes on while the backup moves, and waits for no change that is made meanwhile.
    pub(super) async fn await_backup(&self, era: u64, idle_waits_max: u32) -> Answer<bool> {
        let catalog = &self.node.catalog;
        let first = catalog.call(&ReadBackup).await?;
        let (mut saved, mut idle_waits) = (first.saved, 0);
        while idle_waits < idle_waits_max {
            match catalog.call(&AwaitBackup { era }).await {
                Err(CatalogError::BackupStalled) => {}
                answer => return answer,
            }
            let now = catalog.call(&ReadBackup).await?;
            if now.era != era || now.saved >= first.applied {
                return Ok(now.era == era);
            }
            idle_waits = if now.saved > saved { 0 } else { idle_waits + 1 };
            saved = saved.max(now.saved);
        }
        Err(CatalogError::BackupStalled)
    }

    /// As [`Self::durably`], and leaves a note with the log nodes, by which a rebuild knows if the store has lost it.
    pub(super) async fn revoke_durably(&self, revocation: impl Future<Output = Result<()>>) -> Result<()> {
        self.durably(revocation).await?;
        let reach = match self.node.catalog.call(&ReadBackup).await {
            Ok(reach) => reach,
            Err(why) => return require_saved(Err(why)),
        };
        // It is in force and backed up, so log nodes that are down don't make it fail.
        if !self.leave_with_keepers(&NoteRevocation(reach.stored)).await {
            tracing::warn!(
                "too few log nodes have noted a revocation, so only the catalog's backup may show it"
            );
        }
        Ok(())
    }

    /// Gives whether any rebuild of the catalog of that era will find the row.
    pub(super) async fn leave_with_log_nodes(&self, row: &Row, era: u64) -> bool {
        // A rebuild may have read those nodes before they had it.
        self.leave_with_keepers(&KeepCreation(row.clone())).await
            && self.node.catalog.call(&ReadEra).await == Ok(era)
    }

    /// Gives whether log nodes on enough machines have put it on disk.
    async fn leave_with_keepers(&self, note: &impl Call<Reply = Kept>) -> bool {
        let fleet = self.node.fleet();
        let mut logs: Vec<_> =
            fleet.nodes.values().filter(|it| it.info.role == Role::Log && !it.is_retired()).collect();
        logs.shuffle(&mut rand::rng());
        logs.sort_by_key(|node| node.takes_work());
        // The last of each machine stays.
        let by_machine: BTreeMap<_, _> = logs.into_iter().map(|node| (&node.info.machine, node)).collect();
        let needed = by_machine.len().clamp(1, MACHINES_NEEDED);
        let mut keepers: Vec<_> = by_machine.into_values().filter(|node| node.takes_work()).collect();
        keepers.shuffle(&mut rand::rng());
        let asks = keepers.into_iter().take(MACHINES_ASKED).map(|node| self.leave_with(&node.info, note));
        let answers: futures::stream::FuturesUnordered<_> = asks.collect();
        answers.filter(|is_kept| std::future::ready(*is_kept)).take(needed).count().await == needed
    }

    async fn leave_with(&self, keeper: &NodeInfo, note: &impl Call<Reply = Kept>) -> bool {
        let answer = self.node.network.link(&keeper.address).call(note);
        matches!(tokio::time::timeout(ANSWER_TIME, answer).await, Ok(Ok(Ok(()))))
    }
}
