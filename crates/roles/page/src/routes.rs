//! Hands each call to the part that answers it.

use std::sync::Arc;

use tidewell_core::Timestamp;
use tidewell_net::Router;
use tidewell_wire::Call;
use tidewell_wire::activity::ReadStoreReads;
use tidewell_wire::catalog::RowsChanged;
use tidewell_wire::homes::Dismiss;
use tidewell_wire::page::{StandIn, UploadSoon};
use tidewell_wire::rebuild::{ListRows, ListVersions};
use tidewell_wire::row::Row;

use crate::server::Server;
use crate::{changes, history, lessons, pages, playbooks, purges, reads, residency, vouching, wakes};

pub fn router(server: &Arc<Server>) -> Router {
    let [read, prepared, told, trailed, pressed, dismissed] = [(); 6].map(|()| server.clone());
    server
        .log
        .routes(Router::new())
        .stream(move |request, replies| pages::read_pages(read.clone(), request, replies))
        .call(handler(server, |server, StandIn(row)| async move { server.stand_in(row).await }))
        .call(handler(server, reads::describe))
        .call(handler(server, changes::list))
        .call(handler(server, changes::copy))
        .call(handler(server, changes::commits))
        .call(handler(server, changes::trace))
        .call(handler(server, reads::newest))
        .call(handler(server, reads::flush))
        .call(handler(server, reads::is_lost))
        .call(handler(server, reads::is_working))
        .call(handler(server, history::find_time))
        .call(handler(server, history::branch))
        .call(handler(server, history::rehearse_restore))
        .call(handler(server, lessons::end_wake))
        .call(handler(server, purges::evict))
        .call(handler(server, vouching::vouch))
        .call(handler(server, vouching::check_commits))
        .notice({
            let server = server.clone();
            move |found, _| vouching::suspects::hear(&server, found)
        })
        .call(handler(server, vouching::vouch_for_heads))
        .call(handler(server, playbooks::read))
        .notice({
            let server = server.clone();
            move |chains, _| lessons::follow_chains(&server, chains)
        })
        .notice({
            let server = server.clone();
            move |learned, _| playbooks::learn(&server, learned)
        })
        .call(handler(&server.residents, residency::warm::warm))
        .call(handler(&server.residents, residency::warm::read))
        .call(handler(&server.residents, residency::aging::age))
        .call(handler(&server.residents, residency::moves::consider))
        .call(handler(server, wakes::room))
        .call(handler(server, reads::followed))
        .call(handler(server, |server, ReadStoreReads { database, span }| async move {
            server.store.recent_reads(database, span)
        }))
        .call(handler(server, |server, ListRows| async move {
            server.all_attached().iter().map(|database| Row::clone(&database.row())).collect()
        }))
        .call(handler(server, |server, ListVersions| async move { server.versions() }))
        .call(handler(server, |server, RowsChanged(rows)| async move {
            rows.into_iter().for_each(|row| server.learn(row));
        }))
        .stream(move |request, replies| wakes::prepare(prepared.clone(), request, replies))
        .notice(move |clues, _| wakes::follow(&told, clues))
        .notice(move |trail, _| drop(tokio::spawn(lessons::follow_trail(trailed.clone(), trail))))
        .notice(move |Dismiss(id), _| {
            let server = dismissed.clone();
            tokio::spawn(async move { purges::dismiss(&server, id).await });
        })
        .notice(move |UploadSoon(databases), _| {
            for database in databases.into_iter().filter_map(|id| pressed.attached(id)) {
                database.demand(|demands| demands.press(Timestamp::now()));
                database.hurry_load();
                database.hurry_ingest();
            }
        })
}

fn handler<S, C: Call, F, H: Fn(Arc<S>, C) -> F>(
    state: &Arc<S>,
    handle: H,
) -> impl Fn(C) -> F + use<S, C, F, H> {
    let state = state.clone();
    move |request| handle(state.clone(), request)
}
