//! A database's present state: its row, and what its compute knows beyond that. Nothing here wakes it.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidewell_core::NodeName;
use tidewell_wire::Call;
use tidewell_wire::catalog::{Command, RowsChanged};
use tidewell_wire::compute::{ComputeError, Inspect, Inspection, Target};
use tidewell_wire::names::{READ_LEASE, ReadOusted};
use tidewell_wire::row::{Row, Usage};
use tokio::time::{timeout, timeout_at};
use utoipa::ToSchema;

use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;

/// How long a look at a database waits for a hand-over to end.
const GLANCE_TIME: Duration = Duration::from_secs(1);
const ASKING_TIME: Duration = Duration::from_millis(500);
const ANNOUNCE_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    Idle,
    Waking,
    Active,
    Suspending,
}

impl Activity {
    pub fn of(row: &Row) -> Self {
        match &row.owner {
            Some(owner) if owner.taking_over => Self::Waking,
            Some(_) => Self::Active,
            None if row.segments.is_empty() => Self::Idle,
            None => Self::Suspending,
        }
    }
}

pub struct Present {
    pub row: Row,
    pub activity: Activity,
    pub inspection: Inspection,
    /// If not, the position is only the newest that is known to be committed.
    confirmed: bool,
}

impl From<Row> for Present {
    fn from(row: Row) -> Self {
        let position = row.position.max(row.uploaded());
        let inspection =
            Inspection { position, page_count: row.page_count, claim: 0, usage: Usage::default() };
        Self { activity: Activity::of(&row), confirmed: row.owner.is_none(), inspection, row }
    }
}

/// The computes that the row names, and whether each holds a replica.
pub fn computes_of(row: &Row) -> impl Iterator<Item = (&NodeName, bool)> {
    let replicas = row.replicas.iter().map(|replica| (&replica.process.node, true));
    row.owner.iter().map(|owner| (&owner.process.node, false)).chain(replicas)
}

impl Gateway {
    /// Reads a row again by id, so that a later database of the same name is never taken for it.
    pub(super) async fn reread(&self, row: &Row) -> Result<Row> {
        let newer = self.node.catalog.row(row.id).await?;
        newer.filter(|row| !row.deleted).ok_or_else(|| Failure::no_database(&row.name))
    }

    pub(super) async fn glance(&self, row: Row) -> Result<Present> {
        if Activity::of(&row) == Activity::Waking {
            Ok(row.into())
        } else {
            self.inspect(row, GLANCE_TIME).await
        }
    }

    /// Asks a compute once, and doesn't wait for a hand-over.
    async fn ask(
        &self,
        row: &Row,
        compute: &NodeName,
        replica: bool,
    ) -> Option<Result<Inspection, ComputeError>> {
        let inspect = Inspect(Target::awake(row.id, replica));
        timeout(ASKING_TIME, self.peers.call(compute, &inspect)).await.ok()?.ok()
    }

    /// Has the catalog count what the database's computes have used so far, and gives the row after that. Only the
    /// catalog knows how much of a compute's total it has counted already.
    pub(super) async fn read_meters(&self, mut row: Row) -> Result<Row> {
        if self.meter.has_counted(row.id) {
            self.meter.report(&[row.id]).await?;
            row = self.node.catalog.row(row.id).await?.unwrap_or(row);
        }
        let backoff = Backoff::new(GLANCE_TIME);
        loop {
            let asked =
                join_all(computes_of(&row).map(|(compute, replica)| self.ask(&row, compute, replica))).await;
            // One that is suspending reports its total as it leaves the row.
            let is_leaving = asked.iter().any(|it| matches!(it, Some(Err(ComputeError::NotHere))));
            for Inspection { claim, usage, .. } in asked.into_iter().flatten().flatten() {
                let applied =
                    self.node.catalog.call(&Command::Meter { database: row.id, claim, usage }).await?;
                row = applied.row.unwrap_or(row);
            }
            if !is_leaving || !backoff.pause().await {
                return Ok(row);
            }
            row = self.node.catalog.row(row.id).await?.unwrap_or(row);
        }
    }

    pub(super) async fn page_count(&self, row: &Row) -> u32 {
        let Some(owner) = row.owner.as_ref().filter(|owner| !owner.taking_over) else {
            return row.page_count;
        };
        self.ask(row, &owner.process.node, false)
            .await
            .and_then(Result::ok)
            .map_or(row.page_count, |seen| seen.page_count)
    }

    /// Covers every commit acknowledged before the row was read. It waits out a take-over, or is refused.
    pub(super) async fn confirm(&self, row: Row) -> Result<Present> {
        let present = self.inspect(row, self.hold_time()).await?;
        if present.confirmed {
            Ok(present)
        } else {
            Err(Failure::unavailable("the database is being taken over"))
        }
    }

    async fn inspect(&self, mut row: Row, patience: Duration) -> Result<Present> {
        let backoff = Backoff::new(patience);
        while let Some(owner) = &row.owner {
            let inspect = Inspect(Target::awake(row.id, false));
            let reply = timeout_at(backoff.deadline, self.peers.call(&owner.process.node, &inspect)).await;
            if let Ok(Ok(Ok(inspection))) = reply {
                return Ok(Present { activity: Activity::Active, inspection, confirmed: true, row });
            }
            if !backoff.pause().await {
                return Ok(Present { activity: Activity::Waking, ..row.into() });
            }
            row = self.reread(&row).await?;
        }
        Ok(row.into())
    }

    /// Returns once the row's primary has heard the news or has been replaced, with the newest row that it saw.
    pub(super) async fn tell_primary<C: Call<Reply = ()>>(
        &self,
        mut row: Row,
        news: impl Fn(&Row) -> C,
    ) -> Result<Row> {
        let backoff = Backoff::new(self.hold_time());
        while let Some(owner) = &row.owner {
            // Until a take-over has ended, the compute that it replaces may still be serving.
            let news = news(&row);
            if !owner.taking_over
                && matches!(
                    timeout(ANNOUNCE_TIME, self.peers.call(&owner.process.node, &news)).await,
                    Ok(Ok(()))
                )
            {
                break;
            }
            if !backoff.pause().await {
                return Err(Failure::unavailable("the database's compute can't be reached"));
            }
            row = self.reread(&row).await?;
        }
        Ok(row)
    }

    /// Returns once every replica, and every compute that has lost the database unawares, has heard of this row or has
    /// run out of its lease. Its primary, if it has one, must have heard already.
    pub(super) async fn tell_readers(&self, row: Row) -> Result<()> {
        let ousted = self.node.catalog.call(&ReadOusted(row.id)).await?;
        self.tell_or_outwait(vec![row], ousted).await;
        Ok(())
    }

    /// Returns once each replica of the rows, and each of the `ousted`, has heard of them or has no lease left.
    pub(super) async fn tell_or_outwait(&self, rows: Vec<Row>, ousted: Vec<(NodeName, Duration)>) {
        let mut leases = HashMap::new();
        let replicas =
            rows.iter().flat_map(|row| &row.replicas).map(|it| (it.process.node.clone(), READ_LEASE));
        for (node, left) in ousted.into_iter().chain(replicas) {
            leases.entry(node).and_modify(|known| *known = left.max(*known)).or_insert(left);
        }
        let news = &RowsChanged(rows);
        join_all(leases.iter().map(|(node, left)| self.ask_or_outwait(node, *left, news))).await;
    }

    /// Gives `None` once a lease that has this much `left` has run out.
    pub(super) async fn ask_or_outwait<C: Call>(
        &self,
        node: &NodeName,
        left: Duration,
        call: &C,
    ) -> Option<C::Reply> {
        tidewell_node::ask_or_outwait(left, || self.peers.call(node, call)).await
    }

    /// The catalog tells the computes too, but later. This makes a change hold there before its call returns.
    pub(super) async fn announce(&self, before: &Row, after: Option<Row>) {
        let Some(after) = after else { return };
        let news = RowsChanged(vec![after.clone()]);
        let computes = computes_of(before).chain(computes_of(&after));
        timeout(ANNOUNCE_TIME, join_all(computes.map(|(node, _)| self.peers.call(node, &news)))).await.ok();
    }
}
