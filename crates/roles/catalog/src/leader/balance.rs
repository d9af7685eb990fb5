//! Gives the [`Balancer`] its measurements, and carries out its moves.
//!
//! No move is tried twice. One that fails leaves its database where it was, and a later round sees that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use rand::seq::SliceRandom;
use tidewell_catalog_state::leader::{Balancer, Move, Want, Workers, chores};
use tidewell_catalog_state::{Entry, read};
use tidewell_core::{NodeName, Timestamp};
use tidewell_node::probe_key;
use tidewell_store_client::Error::Missing;
use tidewell_wire::balance::{Bequeath, MoveLog, Weigh, WeighApart, Weighing};
use tidewell_wire::catalog::Placement;
use tidewell_wire::compute::{Inspect, Target};
use tidewell_wire::fleet::Role;
use tidewell_wire::page::Flush;
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::{sleep, timeout};

use super::Leader;

const CALL_TIME: Duration = Duration::from_secs(2);
const HAND_OVER_TIME: Duration = Duration::from_secs(15);
const STORE_TIME: Duration = Duration::from_secs(1);
const UPLOAD_TIME: Duration = Duration::from_secs(3);

impl Leader {
    pub(super) async fn balance(self: Arc<Self>) {
        let round = Duration::from_millis(self.member.options.balance_every_ms);
        let mut balancer = Balancer::new(self.member.options.balance_above.into());
        loop {
            // So that each database that has moved is measured in its new place.
            sleep(round / 2).await;
            let reports = self.weigh(Weigh { round, strained: balancer.strained() }).await;
            let workers = Workers::new(&self.desk.lock().fleet);
            let mut moves = balancer.round(&workers, reports);
            self.desk.lock().placer.weighed(balancer.loads());
            // A database that lives on its caches outlasts an outage of the store only where it is.
            if moves.iter().any(|it| it.role != Role::Log) && !self.store_answers().await {
                moves.retain(|it| it.role == Role::Log);
            }
            if !moves.is_empty() {
                let [compute, page, log] = [Role::Compute, Role::Page, Role::Log]
                    .map(|role| moves.iter().filter(|it| it.role == role).count());
                tracing::info!(compute, page, log, "moving busy databases");
            }
            moves.shuffle(&mut rand::rng());
            let gap = round / 2 / moves.len().max(1) as u32;
            let paced = (0..).zip(moves).map(|(turn, it)| self.move_after(turn * gap, it));
            tokio::join!(join_all(paced), sleep(round / 2));
        }
    }

    async fn weigh(&self, question: Weigh) -> BTreeMap<NodeName, Weighing> {
        let computes = self.desk.lock().fleet.ring(Role::Compute).nodes().to_vec();
        let answers = computes.into_iter().map(async |compute| {
            let is_empty = self.desk.lock().placer.held(&compute) == 0;
            let weighing = if is_empty {
                Weighing::default()
            } else if self.member.node.versions().may_use(Version::RELEASE_0_5) {
                self.call(&compute, CALL_TIME, WeighApart(question.clone())).await.ok()??
            } else {
                let burdens = self.call(&compute, CALL_TIME, question.clone()).await.ok()??;
                Weighing { burdens, ..Weighing::default() }
            };
            Some((compute, weighing))
        });
        join_all(answers).await.into_iter().flatten().collect()
    }

    async fn store_answers(&self) -> bool {
        timeout(STORE_TIME, self.member.gate.store.head(&probe_key(rand::random()))).await == Ok(Err(Missing))
    }

    async fn move_after(&self, wait: Duration, it: Move) {
        sleep(wait).await;
        let outcome = Box::pin(self.make_move(&it)).await;
        let labels =
            [("role", it.role.as_str()), ("outcome", if outcome.is_ok() { "moved" } else { "stayed" })];
        self.member.metrics.moves.get_or_create(&labels).inc();
        let error = outcome.err().map(|error| format!("{error:#}"));
        tracing::debug!(database = %it.database, from = %it.from, to = %it.to, error, "a move for balance");
    }

    async fn make_move(&self, &Move { database, role, ref from, ref to }: &Move) -> anyhow::Result<()> {
        let entry = || self.member.state.read(|table| read::entry(table, database)).context("it is gone");
        if role != Role::Log {
            timeout(UPLOAD_TIME, self.upload(&entry()?.row)).await.context("its uploads are behind")??;
        }
        let (entry, naming) = self.named(|table| read::entry(table, database)).context("it is gone")?;
        let owner = &entry.row.owner.as_ref().context("it is idle")?.process.node;
        let is_calm = chores(&entry, &self.desk.lock().fleet, Timestamp::now()).is_empty();
        ensure!(is_calm && self.has_quorum(), "something more pressing is under way");
        match role {
            Role::Compute => {
                ensure!(owner == from && self.could_wake_again(&entry), "it has moved, or couldn't wake");
                let placement = self.place((entry, naming), Want::Primary, None)?;
                let bequeath = Bequeath(Placement { compute: to.clone(), ..placement });
                Ok(self.call(from, HAND_OVER_TIME, bequeath).await??)
            }
            Role::Page => {
                ensure!(entry.row.page_server.as_ref() == Some(from), "it has moved");
                Ok(self.assign(&entry.row, to.clone()).await?.verdict?)
            }
            _ => {
                let call = MoveLog { database, from: from.clone(), to: to.clone() };
                self.call(owner, CALL_TIME, call).await?.then_some(()).context("its writer declines")
            }
        }
    }

    /// A new compute or page server needs every commit so far applied, and a page server may have no room for a backlog.
    async fn upload(&self, row: &Row) -> anyhow::Result<()> {
        let (owner, server) = row.owner.as_ref().zip(row.page_server.as_ref()).context("it is idle")?;
        let tip = self.call(&owner.process.node, CALL_TIME, Inspect(Target::awake(row.id, false))).await??;
        if tip.position > row.uploaded() {
            self.call(server, UPLOAD_TIME, Flush { database: row.id, position: tip.position }).await??;
        }
        Ok(())
    }

    /// Its place in a full quota is kept only briefly, and only by this leader.
    fn could_wake_again(&self, Entry { row, .. }: &Entry) -> bool {
        let team = self.member.state.read(|table| read::team(table, row.team.as_ref()?));
        team.is_none_or(|team| team.quota.awake.is_none_or(|most| team.totals.awake < most))
    }
}
