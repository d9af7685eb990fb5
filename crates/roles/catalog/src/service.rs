//! The calls that other nodes make. Only a leader that is in touch with its quorum answers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::backup::{hold, recovered_name};
use tidewell_catalog_state::leader::{Probe, Want};
use tidewell_catalog_state::{Op, budgets, read};
use tidewell_core::{DatabaseId, DiskId, NodeName, Timestamp};
use tidewell_net::Router;
use tidewell_wire::Call;
use tidewell_wire::budget::{ReadAllowances, ReadTabs};
use tidewell_wire::catalog::{
    Answer, Applied, CatalogError, Command, Commands, EvictEverywhere, List, Lookup, Peek, Placement,
    ReadBorrowed, ReadPins, ReadRemains, ReadRows, Refusal, Route, ShowCommit, Spread,
};
use tidewell_wire::crashes::ReadCrashes;
use tidewell_wire::fleet::{
    DoZonesBind, FindProbe, Heartbeat, IsLogNeeded, ListNodes, ReadNode, Role, Suspect,
};
use tidewell_wire::homes::{AgeElsewhere, Departed, FindHome};
use tidewell_wire::keyring::ReadRevocations;
use tidewell_wire::log::{EndWakes, PollRows, ReadEndings, ReadStamp, RecordEnds, RecordStamp};
use tidewell_wire::migrations::{ListRunning, ReadRound};
use tidewell_wire::names::{ListOwned, ReadAllOusted, ReadOusted, ReadUnnamed, Resolve};
use tidewell_wire::rebuild::{
    AwaitBackup, ReadBackup, ReadEra, ReadRebuild, ReadRebuildNumber, ReadRecoveries, revocable, timed_epoch,
};
use tidewell_wire::row::Row;
use tidewell_wire::team::{ListTeams, ReadTeam, ReadTotals, ReadUsage};
use tidewell_wire::trash::{ListNamesakes, ListTrash, ReadTrashed};
use tidewell_wire::version::{Finalize, ReadVersion};

use crate::disk::Layers;
use crate::leader::Leader;
use crate::leader::slot::Slot;
use crate::leader::witnesses::witness;
use crate::probe::dial;
use crate::raft::members::Join;
use crate::{backup, identity, membership};

/// How long a deletion's sender, and a wake that meets one, wait for its seal.
const SEAL_WAIT: Duration = Duration::from_secs(3);
const ROSTER_WAIT: Duration = Duration::from_secs(2);

struct Routes<'a>(Router, &'a Slot);

impl Routes<'_> {
    fn call<C, T, F>(self, handler: fn(Arc<Leader>, C) -> F) -> Self
    where
        C: Call<Reply = Answer<T>>,
        T: 'static,
        F: Future<Output = Answer<T>> + Send + 'static,
    {
        self.call_from(move |leader, _, request| handler(leader, request))
    }

    /// Tells the handler the sender's role, unless that holds every secret.
    fn call_from<C, T, F>(
        self,
        handler: impl Fn(Arc<Leader>, Option<Role>, C) -> F + Copy + Send + Sync + 'static,
    ) -> Self
    where
        C: Call<Reply = Answer<T>>,
        T: 'static,
        F: Future<Output = Answer<T>> + Send + 'static,
    {
        let slot = self.1.clone();
        let router = self.0.call_in_line(
            |_| Default::default(),
            move |request, link| {
                let (leader, sender) = (slot.leader(), link.peer_role());
                async move {
                    let leader = leader?;
                    // Boxed, or the task would hold several copies of it.
                    leader.answer(Box::pin(handler(leader.clone(), sender, request))).await
                }
            },
        );
        Self(router, self.1)
    }

    fn read<C: Call<Reply = Answer<T>>, T: 'static>(self, read: fn(&Layers, C) -> T) -> Self {
        let slot = self.1.clone();
        let router = self.0.call(move |request| {
            let leader = slot.leader();
            async move {
                let leader = leader?;
                let rows = async {
                    leader.member.barrier.pass().await?;
                    Ok(leader.member.state.read(|table| read(table, request)))
                };
                leader.answer(rows).await
            }
        });
        Self(router, self.1)
    }
}

pub fn routes(router: Router, slot: &Slot) -> Router {
    let Routes(router, _) = Routes(router, slot)
        .call_from(command)
        .call_from(|leader, sender, Commands(commands)| async move {
            as_one(join_all(commands.into_iter().map(|each| command(leader.clone(), sender, each))).await)
        })
        .call(|leader, Route { name, replica, gateway }| {
            route(leader, name, if replica { Want::Replica } else { Want::Primary }, gateway)
        })
        .call(|leader, Spread(name)| route(leader, name, Want::AnotherReplica, None))
        .call(|leader, Peek(names)| async move {
            let peek = |name: &String| leader.member.state.read(|table| read::lookup(table, name));
            Ok(names.iter().map(|name| peek(name).map(|entry| entry.row)).collect())
        })
        .call(|leader, EvictEverywhere(database)| async move { leader.evict(database).await })
        .call(|leader, AgeElsewhere(database)| async move { leader.age_elsewhere(database).await })
        .call(|leader, Departed(server)| async move {
            leader.note_departure(server);
            Ok(())
        })
        .call(|leader, FindHome(database)| async move { leader.find_home(database) })
        .call(|leader, heartbeat: Heartbeat| async move {
            let reply = leader.heartbeat(heartbeat);
            // Nodes then do without the catalog, as they would if it had no majority.
            match leader.member.proposer.is_stalled() {
                true => Err(CatalogError::Unavailable("the catalog can't commit".into())),
                false => Ok(reply),
            }
        })
        .call(|leader, ShowCommit| async move { leader.member.proposer.show_commit().await })
        .call(|leader, report: Suspect| async move { Ok(leader.suspect(report).await) })
        .call(|leader, FindProbe(probe)| async move { identity::find_probe(&leader.member, probe).await })
        .call(|leader, ReadEra| async move { Ok(leader.era) })
        .call(|leader, ReadRebuildNumber| async move { Ok(leader.rebuild_number) })
        .call(|leader, ReadBackup| async move { backup::progress(&leader.member, leader.era).await })
        .call(|leader, AwaitBackup { era }| async move {
            if era != leader.era {
                return Ok(false);
            }
            backup::catch_up(&leader.member).await.map(|()| true)
        })
        .call(|leader, request| async move { leader.leave_page_server(request).await })
        .call(|leader, Resolve(name)| async move {
            leader.member.barrier.pass().await?;
            leader.require_one_meaning(&name).map(|()| leader.resolve(&name))
        })
        .call(|leader, ReadOusted(id)| async move {
            leader.member.barrier.pass().await.map(|_| leader.ousted(&[id]))
        })
        .call(|leader, ReadUnnamed(name)| async move {
            leader.member.barrier.pass().await.map(|_| leader.unnamed(&name))
        })
        .call(|leader, request| async move { Ok(leader.place_branch(request)) })
        .call(|leader, ReadAllOusted| async move {
            leader.member.barrier.pass().await.map(|_| leader.all_ousted())
        })
        .call(poll_rows)
        .call(|leader, tidewell_wire::sync::ReadLastChange| async move {
            leader.member.barrier.pass().await?;
            Ok((
                leader.rebuild_number,
                leader.member.state.read(tidewell_catalog_state::changes::last_change),
            ))
        })
        .read(tidewell_catalog_state::stops::ahead)
        .call(|leader, tidewell_wire::stops::AwaitWitnesses| async move { witness(&leader).await })
        .call(|leader, request| async move { leader.await_row(request).await })
        .call(|leader, request| async move { leader.await_changes(request).await })
        .call(|leader, ReadVersion| async move { leader.confirmed_version().await })
        .call(|leader, Finalize| async move { leader.finalize().await })
        .call(|leader, RecordStamp { disk, stamp, is_on_tick }| async move {
            let (proposer, op) = (&leader.member.proposer, Op::Stamp { disk, stamp });
            if is_on_tick { proposer.propose_with_others(op).await } else { proposer.propose(op).await }
                .map(drop)
        })
        .call(|leader, RecordEnds(ends)| async move {
            leader.member.proposer.propose(Op::BlindEnds(ends)).await.map(drop)
        })
        .call(|leader, EndWakes(wakes)| async move {
            let end = async |(database, term)| {
                leader.prepare_term(database, term).await?;
                leader.member.proposer.propose(Op::EndWake(database, term)).await
            };
            futures::future::try_join_all(wakes.into_iter().map(end)).await.map(drop)
        })
        .read(|table, ReadEndings(segments)| {
            segments.into_iter().map(|(database, id)| read::ending(table, database, id)).collect()
        })
        .read(|table, ReadStamp(disk)| read::stamp(table, disk))
        .call(|leader, ListNodes| async move { Ok(leader.list_nodes(None).await) })
        .call(|leader, DoZonesBind| async move {
            leader.member.barrier.pass().await?;
            Ok(leader.member.state.read(tidewell_catalog_state::zones::rule).is_some_and(|rule| rule.binds))
        })
        .call(|leader, ReadNode(name)| async move { Ok(leader.list_nodes(Some(&name)).await.pop()) })
        .call(|leader, join: Join| async move {
            leader.member.barrier.pass().await?;
            // A new disk under that name has its record after its first heartbeat.
            let record = leader.member.state.read(|table| read::node(table, &join.seat.name.as_str().into()));
            if record.is_some_and(|it| it.state.is_retired()) {
                return Err(CatalogError::Unavailable("that member's disk is retired".into()));
            }
            membership::join(&leader.member.raft, join).await
        })
        .read(|table, ReadRows(ids)| ids.into_iter().map(|id| read::row(table, id)).collect())
        .read(|table, IsLogNeeded(node)| read::is_log_needed(table, &node))
        .read(|table, ReadCrashes(database)| {
            read::row_or_tombstone(table, database)
                .map(|row| read::crashes(table, Timestamp::now(), &row))
                .unwrap_or_default()
        })
        .read(|table, ReadPins(database)| read::pins(table, database))
        .read(|table, ReadBorrowed(branch)| read::borrowed(table, branch))
        .read(|table, tidewell_wire::catalog::ListAbsentees| tidewell_catalog_state::absentees::all(table))
        .read(|table, ReadRemains(database)| read::remains(table, database))
        .read(|table, list: ListNamesakes| read::list_namesakes(table, &list))
        .read(|table, list: ListTrash| read::list_trash(table, &list))
        .read(|table, ReadTrashed(database)| read::trashed(table, database))
        .call(|leader, request| async move { crate::archive::read(&leader.member, request).await })
        .read(|table, Lookup(name)| read::lookup(table, &name).map(|entry| entry.row))
        .read(|table, list: List| read::list(table, &list))
        .read(|table, ListOwned(team)| read::owned(table, &team))
        .read(|table, request| read::migrations(table, &request))
        .read(|table, request| read::newcomers(table, &request))
        .read(|table, ReadRound { team, source }| {
            (read::round(table, &team), read::lookup(table, &source).map(|entry| entry.row))
        })
        .call(|leader, ListRunning| async move { Ok(leader.member.state.read(read::running_migrations)) })
        .read(|table, ReadTeam(name)| read::team(table, &name))
        .call(|leader, request| async move {
            leader.member.barrier.pass().await?;
            leader.record_first_secrets().await?;
            Ok(leader.member.state.read(|table| read::keyring_under(table, Timestamp::now(), &request)))
        })
        .read(|table, ReadRevocations(team)| read::revocations(table, &team))
        .call(|leader, request| async move {
            leader.member.barrier.pass().await.map(|()| leader.member.state.renew_leases(request))
        })
        .read(|table, list: ListTeams| read::teams(table, &list))
        .read(|table, ReadRebuild| hold::report(table).map(|report| (report, hold::hold(table))))
        .read(|table, ReadRecoveries| hold::recoveries(table))
        .call(|leader, request| async move { leader.sum_usage(request).await })
        .read(|table, ReadTabs(teams)| {
            teams.iter().map(|team| budgets::tab(table, Timestamp::now(), team)).collect()
        })
        .read(|table, ReadAllowances(ids)| {
            ids.into_iter()
                .map(|id| budgets::allowance(table, Timestamp::now(), &read::row(table, id)?))
                .collect()
        })
        .read(|table, ReadTotals| read::totals(table))
        .read(|table, usage: ReadUsage| read::usage(table, Timestamp::now(), &usage));
    let (seals, slot) = (slot.clone(), slot.clone());
    let router =
        router.notice(move |message, _| drop(seals.leader().map(|leader| leader.heard_from_log(&message))));
    // A killed process's connections close at once, which is the earliest that anyone can know.
    router.on_close(move |link| {
        if let (Ok(leader), Some(process)) = (slot.leader(), link.peer()) {
            leader.link_closed(process);
        }
    })
}

async fn command(leader: Arc<Leader>, sender: Option<Role>, mut command: Command) -> Answer<Applied> {
    if let (Command::Drain { node, .. }, Some(role)) =
        (&command, sender.filter(|role| *role != Role::Gateway))
        && !leader.nodes(role).iter().any(|it| it.info.name == *node)
    {
        return Err(CatalogError::Unavailable("a node may drain no node of another role".into()));
    }
    if let Command::RevokeTokens { epoch, .. } | Command::RevokeTeamTokens { epoch, .. } = command.bare_mut()
    {
        *epoch =
            revocable(leader.member.state.read(|table| hold::first_epoch(table, leader.era)).max(*epoch));
        // No epoch may outrun the clock, from which a later rebuild takes its first.
        if *epoch > timed_epoch(Timestamp::now()) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
    let created = match command.bare() {
        Command::Create { row, .. } | Command::CreateBranch { row, .. } => Some(row.clone()),
        _ => None,
    };
    let is_lost =
        |row: &Row| leader.member.state.read(|table| read::is_lost_creation(table, leader.era, row));
    if created.as_deref().is_some_and(is_lost) {
        return Ok(Applied { verdict: Err(Refusal::Superseded), row: None });
    }
    if let Command::Drain { node, draining: false, .. } = command.bare() {
        Box::pin(leader.prepare_undrain(node)).await?;
    }
    leader.prepare_wake(&command).await?;
    let taken_over = if let Command::RaiseTerm { database, .. } = command { Some(database) } else { None };
    let mut retired_log = None;
    if let Command::Retire { node, disk } = &command {
        Box::pin(remove_member(&leader, node, *disk)).await?;
        retired_log =
            leader.nodes(Role::Log).into_iter().find(|it| it.info.name == *node && it.info.disk == *disk);
    }
    let fills_trash = match command.bare() {
        Command::Create { row, .. } | Command::CreateBranch { row, .. } => row.extras.resets.is_some(),
        other => matches!(other, Command::Trash { .. }),
    };
    if fills_trash {
        Box::pin(date_deletion(&leader)).await?;
    }
    let deleting = matches!(command.bare(), Command::Delete { .. } | Command::Erase { .. });
    let crashed = matches!(command, Command::Crashed { .. });
    let proposer = &leader.member.proposer;
    let mut applied = match leader.is_precaution(&command) {
        true => proposer.propose_at_leisure(command.into()).await?,
        false => proposer.propose(command.into()).await?,
    };
    if let Some(database) = taken_over {
        leader.confirm_take_over(database).await?;
    }
    // A rebuild has found its objects while the sender was still at work.
    let is_nameless = |row: &Row| row.name == recovered_name(row.id);
    if let Some(row) = created.filter(|_| applied.row.as_ref().is_some_and(is_nameless)) {
        applied = proposer.propose(Op::Christen(row)).await?;
        applied.row.take_if(|row| is_nameless(row));
    }
    if let Some(retired) = retired_log {
        // Until the rosters have this, a rebuild from an older backup would wait for that node.
        let listed = async {
            while !leader
                .member
                .node
                .do_rosters_show(&retired.info, |it| !it.awaits(&retired.info.name))
                .await
            {
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
        };
        tokio::time::timeout(ROSTER_WAIT, Box::pin(listed)).await.ok();
    }
    if let Some(row) = applied.row.as_ref().filter(|_| crashed) {
        leader.crashed(row);
    }
    if let Some(id) = applied
        .row
        .as_ref()
        .filter(|row| deleting && applied.verdict.is_ok() && !row.deleted)
        .map(|row| row.id)
    {
        // The deletion has begun, so `Unavailable`, which promises that nothing was done, would be untrue.
        buried(&leader, id).await.map_err(|_| CatalogError::NotLeader { leader_address: None })?;
        applied.row = leader.member.state.read(|table| read::row(table, id));
    }
    Ok(applied)
}

/// A stay in the trash counts from the latest that the time may be. It could otherwise be up as soon as a slow clock is
/// put right.
async fn date_deletion(leader: &Leader) -> Answer<()> {
    let (node, proposer) = (&leader.member.node, &leader.member.proposer);
    match node.held_jump_ms().await.filter(|ms| ms.unsigned_abs() <= read::OVERSTAY_MS_MAX) {
        Some(..=0) => Ok(()),
        Some(ms) => {
            proposer.propose(Op::TrashFrom(Timestamp(Timestamp::now().0 + ms as u64))).await.map(drop)
        }
        None => {
            let reason = "the clocks of the catalog's members disagree or have just jumped, so a deletion can't be dated. Put them right";
            Err(CatalogError::Unavailable(reason.into()))
        }
    }
}

/// A log node drops a deleted database's records, so it hears of no deletion that a rebuild could still undo.
async fn poll_rows(leader: Arc<Leader>, PollRows(ids): PollRows) -> Answer<Vec<Option<Row>>> {
    let member = &leader.member;
    member.barrier.pass().await?;
    let mut rows: Vec<_> =
        member.state.read(|table| ids.into_iter().map(|id| read::row_or_tombstone(table, id)).collect());
    if rows.iter().flatten().any(|row| row.deleted) && backup::catch_up(member).await.is_err() {
        rows.iter_mut().for_each(|row| drop(row.take_if(|row| row.deleted)));
    }
    Ok(rows)
}

/// A refusal promises that nothing was done. So if only some were refused, their sender must send all of them again.
fn as_one(answers: Vec<Answer<Applied>>) -> Answer<Vec<Applied>> {
    let are_alike = answers.windows(2).all(|pair| pair[0].as_ref().err() == pair[1].as_ref().err());
    if are_alike {
        answers.into_iter().collect()
    } else {
        Err(CatalogError::NotLeader { leader_address: None })
    }
}

async fn buried(leader: &Leader, id: DatabaseId) -> Answer<()> {
    let sealed = async {
        while leader.member.state.read(|table| read::entry(table, id)).is_some_and(|entry| entry.deleting) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let stuck =
        |_| CatalogError::Unavailable("the database is being deleted, and its log nodes don't answer".into());
    tokio::time::timeout(SEAL_WAIT, sealed).await.map_err(stuck)
}

async fn route(
    leader: Arc<Leader>,
    name: String,
    want: Want,
    gateway: Option<NodeName>,
) -> Answer<Option<Placement>> {
    // A compute checks whatever it is sent against the row's term. Only a refusal has to be up to date.
    if gateway.is_some()
        && let Ok(Ok(Some(placement))) = leader.route(&name, want, gateway.as_ref())
    {
        return Ok(Some(placement));
    }
    leader.member.barrier.pass().await?;
    loop {
        match leader.route(&name, want, gateway.as_ref())? {
            Err(deleting) => buried(&leader, deleting).await?,
            Ok(placement) => return Ok(placement),
        }
    }
}

/// Retiring a catalog member's present disk also takes it out of Raft.
async fn remove_member(leader: &Leader, name: &NodeName, disk: DiskId) -> Answer<()> {
    let members = leader.nodes(Role::Catalog);
    if !members.iter().any(|node| node.info.name == *name && node.info.disk == disk) {
        return Ok(());
    }
    // A leader that this very call has let be elected has had no heartbeats yet, so it asks.
    let answers =
        join_all(members.iter().map(|node| dial(|| leader.member.node.network.link_to(&node.info)))).await;
    let alive = members.iter().zip(answers).filter(|(_, probe)| matches!(probe, Probe::Answered(_)));
    let alive: Vec<_> = alive.map(|(node, _)| node.info.name.as_str()).collect();
    membership::remove(&leader.member.raft, name.as_str(), &alive).await
}

#[test]
fn commands_are_refused_together_only_if_none_can_have_run() {
    let (applied, refused) = (Applied { verdict: Ok(()), row: None }, Err(CatalogError::Overloaded));
    let unknown = CatalogError::NotLeader { leader_address: None };
    assert_eq!(as_one(vec![Ok(applied.clone()); 2]), Ok(vec![applied.clone(); 2]));
    assert_eq!(as_one(vec![refused.clone(); 2]), Err(CatalogError::Overloaded));
    assert_eq!(as_one(vec![refused.clone(), Ok(applied)]), Err(unknown.clone()));
    assert_eq!(as_one(vec![refused, Err(unknown.clone())]), Err(unknown));
}
