//! Which part of the compute answers each call.

use std::sync::Arc;

use tidewell_core::TeamId;
use tidewell_net::{Link, Router};
use tidewell_sqlite::crash::blamed;
use tidewell_wire::Call;
use tidewell_wire::activity::{KeepSlowRequest, ReadRunning, ReadSlowRequests, ReadStatements};
use tidewell_wire::balance::{AskHeir, Bequeath, HandOn, Weigh, WeighApart};
use tidewell_wire::catalog::RowsChanged;
use tidewell_wire::compute::{
    Abandon, Halt, Inspect, ListAwaited, PingWakes, ReadOldestSnapshot, Recover, SqlOnce, Survey, Suspend,
    Target, Vouch,
};
use tidewell_wire::keyring::{TeamRevoked, VouchForTeam};
use tidewell_wire::migrations::AwaitRestores;
use tidewell_wire::page::Evict;
use tidewell_wire::rebuild::EndEra;
use tidewell_wire::team::QuotaSet;

use crate::control::departure::{self, Cause};
use crate::control::slow::SlowRequests;
use crate::control::survey::{self, Surveyor};
use crate::control::{insight, inspection, news, weighing};
use crate::failure;
use crate::permit::team;
use crate::requests::{self, Arrival, Desk};

pub fn routes(desk: &Arc<Desk>) -> Router {
    fn on<S, C: Call, F>(part: &Arc<S>, handle: fn(Arc<S>, C) -> F) -> impl Fn(C) -> F + use<S, C, F> {
        let part = part.clone();
        move |call| handle(part.clone(), call)
    }
    let host = &desk.host;
    let (slow, surveyor) = (Arc::<SlowRequests>::default(), Surveyor::new(host.context.clone()));
    let (serving, placing, restoring) = (desk.clone(), host.clone(), desk.clone());
    let place = move |sql: &_| requests::place(&placing, sql);
    let serve = move |call: SqlOnce, link: &Link| {
        requests::sql(serving.clone(), Arrival::of(&call.sql), call.into(), link.clone())
    };
    Router::new()
        .call_in_line(place.clone(), {
            let serve = serve.clone();
            move |sql, link| serve(SqlOnce { sql, standpoint: None, is_translated: false }, link)
        })
        .call_in_line(move |call: &SqlOnce| place(&call.sql), serve)
        .call(on(desk, |desk, Abandon(id)| async move { desk.abandoned.note(id) }))
        .call(on(desk, |desk, more| async move { desk.parts.more(more).await }))
        .call(on(host, |host, PingWakes(team)| async move {
            host.context
                .wakes
                .executor()
                .run_in_group(team.as_deref().map_or(TeamId::NONE, TeamId::of), async {})
                .await
        }))
        .call(on(host, |host, name| async move { host.find_awake(name).await }))
        .call(on(host, |host, Inspect(target)| inspection::inspect(host, target)))
        .call(on(host, news::await_commit))
        .call(on(host, news::note_pull))
        // On tokio's threads, since it looks at many databases.
        .call(on(host, |host, call| async {
            tokio::spawn(news::find_commits(host, call)).await.unwrap_or_default()
        }))
        .call(on(host, |host, call| async move { host.left_segments(call) }))
        .call(on(host, |host, ReadOldestSnapshot(database)| async move {
            host.awake(database).map(|it| it.pages.versions().oldest()).min()
        }))
        // On tokio's threads, since it looks at every database.
        .call(on(host, |host, ListAwaited| async {
            tokio::spawn(async move { host.awaited_log_nodes() }).await.unwrap_or_default()
        }))
        .call(on(host, |host, Vouch(database)| inspection::vouch(host, database)))
        .call(on(host, |host, Suspend(target)| async move { host.suspend(target).await }))
        .call(on(desk, |desk, HandOn(target)| departure::hand_on(desk, target, Cause::Drain)))
        .call(on(desk, |desk, Bequeath(heir)| {
            departure::hand_on(desk, Target::awake(heir.row.id, false), Cause::Balance(heir.into()))
        }))
        .call(on(host, |host, AskHeir(placement)| async move { host.could_inherit(&placement).await }))
        .call(on(host, |host, call| host.inherit(call)))
        .call(on(host, |host, call| async move { departure::move_log(&host, call) }))
        .call(on(host, |host, WeighApart(call)| weighing::weigh(host, call)))
        .call(on(host, |host, call: Weigh| async { Some(weighing::weigh(host, call).await?.burdens) }))
        .call(on(host, |host, Halt(target)| async move {
            host.awake(target.database).for_each(|database| database.engine.expect_halt());
            host.suspend(target).await
        }))
        .call(on(host, |host, ReadStatements(database)| async move { insight::statements(&host, database) }))
        .call(on(host, |host, ReadRunning(database)| async move { insight::running(&host, database) }))
        .call(on(&slow, |slow, KeepSlowRequest(database, it)| async move { slow.keep(database, it) }))
        .call(on(&slow, |slow, ReadSlowRequests(database)| async move { slow.of(database) }))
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
        .call(on(&surveyor, |surveyor, request: Survey| async move {
            // On tokio's threads, away from requests.
            let survey = tokio::spawn(blamed(request.database, survey::run(surveyor, request)));
            survey.await.map_err(failure::unavailable)?
        }))
        .call(on(host, |host, AwaitRestores(database)| async move {
            let primary = host.awake(database).find_map(|it| it.primary().cloned());
            if let Some(primary) = primary {
                primary.await_restores().await;
            }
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
            move |call, link| requests::restore(restoring.clone(), call, link.clone()),
        )
}
