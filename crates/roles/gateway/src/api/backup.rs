//! Waits for the catalog's backup, for changes that nothing else could tell a rebuild of.
//!
//! Log nodes keep a new database's row while the backup can't, so that creations ride out an outage of the store.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use tidewell_hrana::code;
use tidewell_wire::audit::{AuditEntry, CallKind};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{Progress, Role};
use tidewell_wire::notes::{Fact, Note};
use tidewell_wire::rebuild::{AwaitBackup, ReadBackup, ReadEra};
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::{sleep, timeout};

use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// The leader's waits in a row, in which nothing is saved, after which the store counts as down. A backup of the whole
/// table may be in the way of one.
pub(super) const IDLE_WAITS_MAX: u32 = 2;
/// Only a longer wait asks how far the backup has come.
const USUAL_WAIT_MAX: Duration = Duration::from_millis(500);
const LATE_RECORD_TIME_MAX: Duration = Duration::from_secs(3600);

tokio::task_local! {
    /// The audit entries of the call that this task works for, which have no status yet.
    pub(super) static CALL: Option<(Vec<AuditEntry>, CallKind)>;
}

pub(super) fn present_call() -> Option<(Vec<AuditEntry>, CallKind)> {
    CALL.try_get().ok().flatten()
}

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

    /// Records a call so that a rebuild finds it. Log nodes are quicker than the store, and so are asked first.
    pub(super) async fn record_durably(&self, entry: AuditEntry, kind: CallKind) -> Result<()> {
        let (era, entry) = (self.node.catalog.call(&ReadEra).await?, Box::new(entry));
        self.recorder.record(&entry, kind).await?;

        let is_fleeting = entry.is_fleeting();
        // Log nodes refuse a fleeting call only if the backup has stalled, and so it is not waited for.
        if !self.leave_with_log_nodes(Fact::Called(entry, kind), era).await && !is_fleeting {
            require_saved(self.await_backup(era, IDLE_WAITS_MAX).await)?;
        }
        Ok(())
    }

    /// Goes on trying for a call that was answered without its record, since the log nodes may be back before the store.
    pub(super) async fn record_later(self: Arc<Self>, entry: AuditEntry, kind: CallKind) {
        let insist = async {
            while self.record_durably(entry.clone(), kind).await.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
        };
        timeout(LATE_RECORD_TIME_MAX, insist).await.ok();
    }

    /// As [`AwaitBackup`], but goes on while the backup moves, and waits for no change that is made meanwhile.
    pub(super) async fn await_backup(&self, era: u64, idle_waits_max: u32) -> Answer<bool> {
        let catalog = &self.node.catalog;
        let request = AwaitBackup { era };
        let mut wait = Box::pin(catalog.call(&request));
        // The leader finds a stall only later than this.
        if let Ok(answer) = timeout(USUAL_WAIT_MAX, &mut wait).await {
            return answer;
        }
        let first = catalog.call(&ReadBackup).await?;
        let (mut saved, mut idle_waits) = (first.saved, 0);
        loop {
            let stall = match wait.await {
                Err(stall @ (CatalogError::BackupStalled | CatalogError::NotesStalled)) => stall,
                answer => return answer,
            };
            let now = catalog.call(&ReadBackup).await?;
            if now.era != era || now.saved >= first.applied {
                return Ok(now.era == era);
            }
            idle_waits = if now.saved > saved { 0 } else { idle_waits + 1 };
            saved = saved.max(now.saved);
            if idle_waits >= idle_waits_max {
                return Err(stall);
            }
            wait = Box::pin(catalog.call(&request));
        }
    }

    /// Has the log nodes keep a new row. The backup lacks its call's audit entries too, so those share its note.
    pub(super) async fn leave_creation(&self, row: Box<Row>, era: u64) -> bool {
        let fact = match present_call().filter(|_| self.node.versions().may_use(Version::RELEASE_0_4)) {
            Some((entries, kind)) => Fact::CreatedBy(row, entries, kind),
            None => Fact::Created(row),
        };
        self.leave_with_log_nodes(fact, era).await
    }

    /// Gives whether any rebuild of the catalog of that era will find the fact.
    async fn leave_with_log_nodes(&self, fact: Fact, era: u64) -> bool {
        let (catalog, fleet) = (&self.node.catalog, self.node.fleet());
        let Ok(reach) = catalog.call(&ReadBackup).await else { return false };
        let note = Note { progress: Progress { era, index: reach.applied }, fact };
        let has_log_nodes = fleet.nodes.values().any(|node| node.info.role == Role::Log && node.takes_work());
        // A rebuild may have read those nodes before they had it.
        has_log_nodes
            && reach.era == era
            && self.node.leave_notes(fleet.nodes.values(), vec![note]).await
            && catalog.call(&ReadEra).await == Ok(era)
    }
}
