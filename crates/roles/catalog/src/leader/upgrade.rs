//! Raises the cluster's version. `Liveness` says when that is safe.

use std::time::Duration;

use tidewell_catalog_state::{Op, read};
use tidewell_wire::catalog::Answer;
use tidewell_wire::fleet::Summons;
use tidewell_wire::version::{ClusterVersion, Laggards};

use super::Leader;
use crate::member::Member;

/// Gives a catalog that has no version the one in this member's folder, or else the newest. One that is older than this
/// release's oldest is raised to that: journal/decisions/operations/opening-an-old-cluster.md says why one step is enough.
pub(super) async fn ensure_version(member: &Member) {
    let own = member.node.versions();
    loop {
        let to = match member.state.read(read::version) {
            None => own.cluster.unwrap_or(ClusterVersion::at(own.newest)),
            Some(present) if present.in_use < own.oldest => ClusterVersion::at(own.oldest),
            Some(_) => return,
        };
        if !member.proposer.propose(Op::RaiseVersion(to)).await.is_ok_and(|it| it.verdict.is_ok()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

impl Leader {
    /// Absent only while the table is emptied for a rebuild, which ends this leader's turn.
    pub fn version(&self) -> Option<ClusterVersion> {
        self.member.state.read(read::version)
    }

    pub async fn confirmed_version(&self) -> Answer<ClusterVersion> {
        self.member.barrier.pass().await?;
        self.version().ok_or_else(|| crate::raft::not_leader(&self.member.raft))
    }

    pub async fn finalize(&self) -> Answer<Result<ClusterVersion, Laggards>> {
        let present = self.confirmed_version().await?;
        let finalized = self.desk.lock().fleet.finalized(present);
        if let Ok(raised) = finalized {
            self.raise_version(present, raised).await?;
        }
        Ok(finalized)
    }

    /// Takes the second step of an upgrade, if it is due. The next round repeats one that fails.
    pub(super) async fn settle_version(&self) {
        let Some(present) = self.version() else { return };
        let settled = self.desk.lock().fleet.settled(present);
        // A rebuild must meet the first step in a piece of the backup that the older release can still read.
        if settled.in_use == present.in_use || crate::backup::catch_up(&self.member).await.is_ok() {
            self.raise_version(present, settled).await.ok();
        }
        self.record_first_secrets().await.ok();
    }

    /// Keys from before version 8 can be judged only after this.
    pub async fn record_first_secrets(&self) -> Answer<()> {
        if self.member.state.read(read::lacks_first_secrets) {
            let secrets = self.member.node.credentials.fingerprints_ever_used.clone();
            self.member.proposer.propose(Op::FirstSecrets(secrets)).await?;
        }
        Ok(())
    }

    async fn raise_version(&self, from: ClusterVersion, to: ClusterVersion) -> Answer<()> {
        if to != from {
            self.member.proposer.propose(Op::RaiseVersion(to)).await?;
            tracing::info!(required = %to.required, in_use = %to.in_use, "the cluster's version has risen");
            self.member.attendants.tell_all(&Summons::Beat { from_leader: true });
        }
        Ok(())
    }
}
