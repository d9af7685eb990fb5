//! Carries out the chores on the [agenda](super::agenda). Each is tried until its row no longer needs it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tidewell_catalog_state::leader::{
    Chore, Standing, Want, chores, copy_target, giving_up, has_last_copy, short_segment,
};
use tidewell_catalog_state::{Entry, Op, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::Call;
use tidewell_wire::balance::HandOn;
use tidewell_wire::catalog::{Answer, Applied, Command, PlaceBranch};
use tidewell_wire::compute::{ComputeError, Recover, Suspend, Target};
use tidewell_wire::fleet::{Role, roll_over_spread};
use tidewell_wire::log::CopySegment;
use tidewell_wire::names::Naming;
use tidewell_wire::page::Flush;
use tidewell_wire::row::{Process, Row, Usage};
use tokio::time::{Instant, timeout_at};

use super::agenda::Room;
use super::{Desk, Leader};

const CALL_TIME: Duration = Duration::from_secs(10);
/// A busy database that has been moved off its compute is asked for again within this.
const RETURN_TIME: Duration = Duration::from_secs(3);
/// How long a repair waits for an upload before it copies the segment instead.
const UPLOAD_TIME: Duration = Duration::from_secs(2);
/// For one page server. That many uploads take about a tenth of a core.
const REPAIR_EVERY: Duration = Duration::from_millis(5);
const COPY_TIME: Duration = Duration::from_secs(120);
/// So many chores begin in one turn at the desk.
const BEGUN_A_TURN: usize = 64;
/// How long it may go unnoticed that the leader is no longer pressed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A chore that has failed this often is worth a line in the log.
const COMPLAIN_AT_ATTEMPT: u32 = 10;

/// A dead log node leaves thousands of chores that no client waits for. They are spread out, so that wakes go on.
#[derive(Default)]
pub struct Pacing {
    /// How many databases were awake at the last tick.
    pub awake: u64,
    /// When each page server may next be asked for a repair's upload.
    next_repair: HashMap<NodeName, Instant>,
}

impl Leader {
    pub(super) fn plan(&self, desk: &mut Desk, row: &Row, needed: &[Chore]) {
        let Desk { agenda, pacing, fleet, .. } = desk;
        let start = |chore| match (chore, &row.page_server, Instant::now()) {
            // The owner nearly always sees to it unasked, and reminding it would cost more than the roll-over.
            (Chore::RollOver, _, now) => {
                now + roll_over_spread(pacing.awake).mul_f64(rand::random_range(1.0..2.0))
            }
            (Chore::Repair, Some(server), now) if !has_last_copy(row, fleet) => {
                let next = pacing.next_repair.entry(server.clone()).or_insert(now);
                *next = now.max(*next + REPAIR_EVERY);
                *next
            }
            (.., now) => now,
        };
        if agenda.review(row.id, needed, start) {
            self.agenda_changed.notify_one();
        }
    }

    pub(super) async fn start_chores(self: Arc<Self>) {
        loop {
            let (begun, next_at) = {
                let (desk, now) = (&mut *self.desk.lock(), Instant::now());
                let rested =
                    Vec::from_iter(std::iter::from_fn(|| desk.agenda.rested(now)).take(BEGUN_A_TURN));
                rested.iter().for_each(|id| self.review_afresh(desk, *id));
                let is_behind = self.member.proposer.is_behind();
                let computes = if is_behind { 0 } else { desk.fleet.ring(Role::Compute).nodes().len() };
                let (room, now) = (Room { is_pressed: self.is_pressed(desk), computes }, Instant::now());
                let begun = std::iter::from_fn(|| desk.agenda.begin(now, room)).take(BEGUN_A_TURN);
                let begun = Vec::from_iter(begun);
                let next_at =
                    if rested.len() == BEGUN_A_TURN { Some(now) } else { desk.agenda.next_at(room) };
                (
                    begun,
                    next_at
                        .or(room.is_pressed.then_some(now + LOOK_EVERY))
                        .map(|at| at.min(now + LOOK_EVERY)),
                )
            };
            for (id, chore, attempt) in begun {
                self.spawn(Box::pin(self.clone().see_to(id, chore, attempt)));
            }
            match next_at {
                Some(at) if at <= Instant::now() => tokio::task::yield_now().await,
                Some(at) => _ = timeout_at(at, self.agenda_changed.notified()).await,
                None => self.agenda_changed.notified().await,
            }
        }
    }

    async fn see_to(self: Arc<Self>, id: DatabaseId, chore: Chore, attempt: u32) {
        let is_needed = |(entry, _): &(Entry, Naming)| {
            chores(entry, &self.desk.lock().fleet, Timestamp::now()).contains(&chore)
        };
        let result = match self.named(|table| read::entry(table, id)).filter(is_needed) {
            Some(named) => Box::pin(self.attempt(chore, named, attempt)).await,
            None => Ok(()),
        };
        if self.desk.lock().agenda.end(id, chore, Instant::now()) && attempt == COMPLAIN_AT_ATTEMPT {
            let error = result.err().map(|error| format!("{error:#}"));
            tracing::warn!(database = %id, ?chore, error, "a chore is stuck");
        }
        self.agenda_changed.notify_one();
    }

    async fn attempt(&self, chore: Chore, named: (Entry, Naming), attempt: u32) -> anyhow::Result<()> {
        let entry = &named.0;
        let database = entry.row.id;
        match chore {
            Chore::Bury => Box::pin(self.bury(&entry.row)).await,
            Chore::AssignPageServer => {
                let chosen = {
                    let Desk { placer, fleet, .. } = &mut *self.desk.lock();
                    placer.page_server(fleet, entry)
                };
                Ok(self.assign(&entry.row, chosen.context("no page server is alive")?).await?.verdict?)
            }
            Chore::TakeOver => {
                let may = self.member.state.read(|table| read::may_take_over(table, database));
                anyhow::ensure!(may, "it is set aside, and even its take-overs crash computes");
                self.recover(named).await
            }
            Chore::GiveUp => {
                let op = giving_up(&entry.row, &self.desk.lock().fleet);
                self.propose(op.context("its log node is back")?).await
            }
            Chore::RollOver => {
                let log_nodes = self.desk.lock().fleet.ring(Role::Log).nodes().len();
                anyhow::ensure!(
                    log_nodes >= 3,
                    "a new segment needs three log nodes, and {log_nodes} take work"
                );
                self.recover(named).await
            }
            Chore::Repair => Box::pin(self.repair(&entry.row, attempt)).await,
            Chore::DropReplica => {
                for replica in
                    entry.row.replicas.iter().filter(|replica| self.is(&replica.process, Standing::Gone))
                {
                    let usage = Usage::default();
                    self.propose(Command::RemoveReplica { database, claim: replica.claim, usage }.into())
                        .await?;
                }
                Ok(())
            }
            Chore::Vacate => Box::pin(self.vacate(entry)).await,
            Chore::ExpirePins => {
                // As for any deletion: its time in the trash could be up as soon as the slower clock is put right.
                let has_expired = entry.expiry().is_some_and(|at| at <= Timestamp::now());
                anyhow::ensure!(
                    !(has_expired && self.member.node.is_time_disputed().await),
                    "the members' clocks disagree, so its expiry can't be dated"
                );
                // The op goes by the cluster's time, and ends all that is due by that. The end of a halt erases nothing.
                let (proven, now) = (self.member.time_to_erase_by().await?, Timestamp::now());
                anyhow::ensure!(
                    entry.deadlines().all(|at| at <= proven || now < at),
                    "the store's clock is behind the cluster's, and says that its time isn't up"
                );
                self.propose(Op::ExpirePins { database }).await
            }
        }
    }

    fn is(&self, process: &Process, standing: Standing) -> bool {
        self.desk.lock().fleet.standing(&process.node, Some(process.incarnation)) == standing
    }

    pub(super) async fn propose(&self, op: Op) -> anyhow::Result<()> {
        Ok(self.member.proposer.propose(op).await?.verdict?)
    }

    pub(super) fn assign(
        &self,
        row: &Row,
        page_server: NodeName,
    ) -> impl Future<Output = Answer<Applied>> + use<> {
        self.member.proposer.propose(Op::Assign { database: row.id, generation: row.generation, page_server })
    }

    /// A branch starts where its parent's head is cached, unless that server has had more than its share lately.
    pub fn place_branch(&self, PlaceBranch { database, parent }: PlaceBranch) -> Option<NodeName> {
        let mut entry = self.member.state.read(|table| read::entry(table, parent))?;
        (entry.row, entry.last_compute) = (Row::new(database, String::new()), None);
        let Desk { placer, fleet, .. } = &mut *self.desk.lock();
        placer.page_server(fleet, &entry)
    }

    async fn recover(&self, named: (Entry, Naming)) -> anyhow::Result<()> {
        let placement = self.place(named, Want::Primary, None)?;
        Ok(self.call(&placement.compute.clone(), CALL_TIME, Recover(placement)).await??)
    }

    async fn vacate(&self, entry: &Entry) -> anyhow::Result<()> {
        let row = &entry.row;
        let primary = row.owner.iter().map(|owner| (&owner.process, false));
        for (process, replica) in primary.chain(row.replicas.iter().map(|replica| (&replica.process, true))) {
            if self.is(process, Standing::Leaving) || entry.is_stopped() && !self.is(process, Standing::Gone)
            {
                let target = Target::awake(row.id, replica);
                // An operator's drain can wait for long requests. Bad links and deletions can't.
                let is_drained =
                    self.desk.lock().fleet.peer(&process.node).is_some_and(|peer| peer.state.draining);
                if is_drained && !entry.is_stopped() {
                    self.move_off(entry, &process.node, HandOn(target)).await?;
                } else {
                    self.move_off(entry, &process.node, Suspend(target)).await?;
                }
            }
        }
        Ok(())
    }

    /// Has a compute suspend a database that is expected to wake again.
    async fn move_off(
        &self,
        entry: &Entry,
        compute: &NodeName,
        suspend: impl Call<Reply = Result<(), ComputeError>>,
    ) -> anyhow::Result<()> {
        self.keep_place(entry, CALL_TIME + RETURN_TIME);
        self.call(compute, CALL_TIME, suspend).await??;
        self.keep_place(entry, RETURN_TIME);
        Ok(())
    }

    fn keep_place(&self, entry: &Entry, time: Duration) {
        let mut moves = self.moves.write();
        self.member.state.read(|table| moves.note(table, entry, time));
    }

    async fn repair(&self, row: &Row, attempt: u32) -> anyhow::Result<()> {
        let short = |row: &Row| short_segment(row, &self.desk.lock().fleet).cloned();
        if let Some(server) = &row.page_server {
            let flush = Flush { database: row.id, position: row.position };
            if matches!(self.call(server, UPLOAD_TIME, flush).await, Ok(Ok(_))) {
                return Ok(());
            }
        }
        // The upload may have got somewhere meanwhile, and the row may have more than one short segment.
        while let Some(row) = self.member.state.read(|table| read::row(table, row.id))
            && let Some(segment) = short(&row)
        {
            let target = copy_target(&segment, &self.desk.lock().fleet, attempt);
            let target = target.context("no log node on another machine can take a copy")?;
            let (database, id) = (row.id, segment.id);
            let copy = CopySegment { database, segment, uploaded: row.uploaded() };
            self.call(&target.name, COPY_TIME, copy).await?.map_err(anyhow::Error::msg)?;
            self.member.metrics.segments_copied.inc();
            // If a later process made the copy, this one counts for nothing, and the segment is copied again.
            let holder = Process { node: target.name, incarnation: target.incarnation };
            self.propose(Op::Copied { database, segment: id, holder }).await?;
        }
        Ok(())
    }
}
