//! The compute: thousands of SQLite databases in one process, with nothing durable of its own.
//!
//! The `host` lists the databases that are awake here. Each has a `claim` in its catalog row, as the `primary` or as
//! a `replica`, and one `supervisor` task for its time limits. `requests` run on the engine, which reads `pages`
//! through snapshots. Every wait, for a page, the write lock or the log, is a future's, so none blocks a thread.

mod activity;
mod batches;
mod claim;
mod context;
mod database;
mod departure;
mod failure;
mod hog;
mod host;
mod insight;
mod lease;
mod news;
mod options;
mod ownership;
mod pages;
mod permit;
mod playbook;
mod primary;
mod replica;
mod requests;
mod slow;
mod streams;
mod supervisor;
mod survey;
mod team;
mod wake;
mod weighing;

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::TeamId;
use tidewell_core::{DatabaseId, Position};
use tidewell_engine::crash::{self, blamed};
use tidewell_net::{Link, Router};
use tidewell_node::{Node, NodeArgs};
use tidewell_wire::Call;
use tidewell_wire::activity::{KeepSlowRequest, ReadRunning, ReadSlowRequests, ReadStatements};
use tidewell_wire::balance::MovePrimary;
use tidewell_wire::catalog::{Command, RowsChanged};
use tidewell_wire::compute::{
    Abandon, ComputeError, Halt, Inspect, PingWakes, Recover, Restore, Survey, Suspend, Target, Vouch,
};
use tidewell_wire::fleet::{HandOn, Role};
use tidewell_wire::page::Evict;
use tidewell_wire::rebuild::EndEra;
use tidewell_wire::team::{QuotaSet, TeamRevoked, VouchForTeam};

use crate::context::Context;
use crate::departure::Cause;
use crate::host::Host;
pub use crate::options::Options;
use crate::permit::Permit;

/// A database's primary and its replica can be on one compute, and share nothing there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Key {
    database: DatabaseId,
    replica: bool,
}

impl Key {
    fn both(database: DatabaseId) -> [Self; 2] {
        [false, true].map(|replica| Self { database, replica })
    }
}

/// Long enough for an election. The compute's restart waits for it.
const REPORT_TIME_MAX: Duration = Duration::from_secs(5);

/// Runs a compute until `terminated`, and then until it has handed its databases on.
pub async fn run(
    args: NodeArgs,
    options: Options,
    terminated: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let node = Node::start(args, Role::Compute).await?;
    if let Some((database, signal)) = crash::culprit() {
        node.network.route(Router::new());
        let report = Command::Crashed { database, crash: rand::random() };
        let reported = node.catalog.call_within(REPORT_TIME_MAX, &report).await.is_ok();
        tracing::error!(%database, signal = signal.as_str(), reported, "crashed in work for a database");
        anyhow::bail!("the compute crashed with {signal} in work for the database {database}");
    }
    crash::watch()?;
    let host = Host::new(Context::new(node.clone(), options)?);
    node.serve(host.context.log.routes(routes(&host)))?;
    let (reporter, context) = (host.clone(), host.context.clone());
    node.report(move || reporter.vitals());
    tokio::spawn(async move { context.cache.run_clock().await });
    let mut is_rebuilt = false;
    let end = async {
        tokio::select! {
            () = node.drained_after(terminated) => {}
            () = node.until_its_era_ends() => is_rebuilt = true,
        }
    };
    hog::watch_until(&host, end).await;
    if is_rebuilt {
        tidewell_node::start_again()?;
    }
    departure::leave(&host).await;
    Ok(())
}

fn routes(host: &Arc<Host>) -> Router {
    fn on<C: Call, F>(host: &Arc<Host>, handle: fn(Arc<Host>, C) -> F) -> impl Fn(C) -> F + use<C, F> {
        let host = host.clone();
        move |call| handle(host.clone(), call)
    }
    let (serving, placing, restoring) = (host.clone(), host.clone(), host.clone());
    Router::new()
        .call_in_line(
            move |sql| requests::place(&placing, sql),
            move |sql, link| requests::sql(serving.clone(), sql, link.clone()),
        )
        .call(on(host, |host, Abandon(id)| async move { host.abandoned.note(id) }))
        .call(on(host, |host, more| async move { host.context.parts.more(more).await }))
        .call(on(host, |host, PingWakes(team)| async move {
            host.context.wakes.executor().run_in_group(TeamId::of(team.as_deref()), async {}).await
        }))
        .call(on(host, |host, name| async move { host.find_awake(name).await }))
        .call(on(host, |host, Inspect(target)| requests::inspect(host, target)))
        .call(on(host, news::await_commit))
        .call(on(host, |host, Vouch(database)| requests::vouch(host, database)))
        .call(on(host, |host, Suspend(target)| async move { host.suspend(target).await }))
        .call(on(host, |host, HandOn(target)| departure::hand_on(host, target, Cause::Drain)))
        .call(on(host, |host, MovePrimary(database)| {
            departure::hand_on(host, Target::awake(database, false), Cause::Balance)
        }))
        .call(on(host, |host, call| async move { departure::move_log(&host, call) }))
        .call(on(host, |host, call| async { tokio::spawn(weighing::weigh(host, call)).await.ok() }))
        .call(on(host, |host, Halt(target)| async move {
            host.awake(target.database).for_each(|database| database.engine.expect_halt());
            host.suspend(target).await
        }))
        .call(on(host, |host, ReadStatements(database)| async move { insight::statements(&host, database) }))
        .call(on(host, |host, ReadRunning(database)| async move { insight::running(&host, database) }))
        .call(on(host, |host, KeepSlowRequest(database, it)| async move { host.slow.keep(database, it) }))
        .call(on(host, |host, ReadSlowRequests(database)| async move { host.slow.of(database) }))
        .call(on(host, |host, cancel| async move { insight::cancel(&host, cancel) }))
        // On tokio's threads, since it looks at every database.
        .call(on(host, |host, request| async {
            tokio::spawn(insight::load(host, request)).await.unwrap_or_default()
        }))
        .call(on(host, |host, Recover(placement)| async move { host.recover(placement).await }))
        .call(on(
            host,
            |host, RowsChanged(rows)| async move { rows.iter().for_each(|row| host.row_changed(row)) },
        ))
        .call(on(host, |host, request: Survey| async move {
            // On tokio's threads, away from requests.
            let survey = tokio::spawn(blamed(request.database, survey::run(host.context.clone(), request)));
            survey.await.map_err(failure::unavailable)?
        }))
        .call(on(host, |host, QuotaSet(database)| async move { host.quota_set(database).await }))
        .call(on(host, |host, TeamRevoked { database, team, revocations }| async move {
            let mut told = database.map_or_else(|| host.all_awake(), |id| host.awake(id).collect());
            told.retain(|it| it.claim().row().team.as_ref() == Some(&team));
            told.iter().for_each(|it| it.team.note(&revocations))
        }))
        .call(on(host, |host, VouchForTeam { database, team }| async move {
            team::vouch(&*host.find(&Target::awake(database, false)).await.ok()?, team).await
        }))
        .call(on(host, |host, EndEra(process)| async move { host.context.node.end_era_of(process) }))
        .call(on(host, |host, Evict(database)| async move { host.evict(database) }))
        .call_in_line(
            |_| Default::default(),
            move |call, link| restore(restoring.clone(), call, link.clone()),
        )
}

async fn restore(host: Arc<Host>, call: Restore, gateway: Link) -> Result<Option<Position>, ComputeError> {
    let Restore { id, target, position, token } = call;
    let visit = host.visit(&target, None).await?;
    let primary = visit.primary().ok_or(ComputeError::NotHere)?;
    let work = primary.restore(position, || host.abandoned.has(id) || gateway.is_closed());
    Permit::new(token, visit.clone()).over(blamed(target.database, work)).await?
}
