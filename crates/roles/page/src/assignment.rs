//! The task of one attached database: loads its head, and then runs its ingest, its keeper and its checks of objects.
//! A guest has only the ingest.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::ReadClass;
use tidewell_layer_format::Error;
use tidewell_layer_writer::Timeline;
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::database::{Database, Loaded, Progress};
use crate::failure::RETRY_PAUSE;
use crate::keeper::{self, Keeper};
use crate::server::Server;
use crate::station::Station;
use crate::{awake, damage, ingest, remains, vouching};

const GUEST_LOOK_EVERY: Duration = Duration::from_secs(5);
/// While the catalog is silent, a guest stays through this many looks that find it unused.
const IDLE_LOOKS_MAX: u32 = 24;

/// The task ends when the database is detached.
pub fn start(server: &Arc<Server>, database: &Arc<Database>) {
    let (server, database, detached) = (server.clone(), database.clone(), database.detached.clone());
    match database.is_guest {
        true => drop(tokio::spawn(host(database, server))),
        false => drop(tokio::spawn(detached.run_until_cancelled_owned(run(database, server)))),
    }
}

async fn host(guest: Arc<Database>, server: Arc<Server>) {
    // It makes no checkpoints, so it never frees what it holds.
    guest.share.set_stuck(true);
    let follow = async {
        loop {
            match Box::pin(load(&guest, &server, &mut false)).await {
                Ok(loaded) => ingest::run(server.clone(), guest.clone(), loaded).await,
                Err(error) => {
                    guest.share.set(&Default::default());
                    // Only the row's own server can tell damage from a head that has been replaced.
                    let failure = Some(PageError::Unavailable(error.to_string()));
                    guest.progress.send_modify(|progress| progress.failure = failure);
                }
            }
            sleep(RETRY_PAUSE).await;
            guest.progress.send_replace(Progress::default());
        }
    };
    let stay = async {
        let mut idle_looks = 0;
        while idle_looks == 0 || idle_looks < IDLE_LOOKS_MAX && server.node.is_catalog_silent() {
            sleep(GUEST_LOOK_EVERY).await;
            idle_looks = if server.guests.take_use(guest.id) { 0 } else { idle_looks + 1 };
            if !server.node.is_catalog_silent() {
                server.reread(guest.id).await.ok();
            }
        }
    };
    server.metrics.guests.inc();
    tokio::select! {
        biased;
        () = guest.detached.cancelled() => {}
        () = stay => server.guests.dismiss(guest.id),
        never = follow => never,
    }
    server.metrics.guests.dec();
    // The catalog doesn't know that it was here, and so would tell this server of no eviction or erasure.
    if server.attached(guest.id).is_none() && !server.residents.has_first_pages(guest.id) {
        server.store.evict_unless_used(guest.id);
    }
}

async fn run(database: Arc<Database>, server: Arc<Server>) {
    let station = Station {
        server: server.clone(),
        database: database.clone(),
        surveying: Default::default(),
        loans_due: Default::default(),
        has_shown_deletion: Default::default(),
    };
    if database.row().deleted {
        Box::pin(remains::trim(&station)).await;
        server.absentees.note(&server.node, database.id).await;
        return Box::pin(keeper::purge(&station)).await;
    }
    tokio::join!(follow_heads(&station), awake::keep(&server, &database));
}

async fn follow_heads(station @ Station { server, database, .. }: &Station) {
    loop {
        let head = database.row().head.as_ref().map(|head| head.object.clone());
        let mut is_awaited = false;
        match Box::pin(load(database, server, &mut is_awaited)).await {
            Ok(loaded) => {
                let ingest = ingest::run(server.clone(), database.clone(), loaded.clone());
                let mut ingest = AbortOnDropHandle::new(tokio::spawn(ingest));
                let keep = async {
                    server.node.until_clock_is_set().await;
                    Keeper::new(station, &loaded.timeline).run().await;
                };
                // Each of these ends only if the row has a head that this copy wasn't made from.
                tokio::select! {
                    _ = &mut ingest => {}
                    never = vouching::watch(server, database, &loaded.timeline) => never,
                    () = keep => {
                        ingest.abort();
                        ingest.await.ok();
                    }
                }
                database.progress.send_replace(Progress::default());
            }
            Err(error) => {
                tracing::warn!(database = %database.id, %error, "can't load the head");
                database.share.set(&Default::default());
                let failure = damage::judge(server, database, head.clone(), error.clone()).await;
                let found = match error {
                    Error::Unsure(loss) => damage::weigh(server, database, head, *loss).await,
                    _ => failure.clone(),
                };
                if let PageError::Damaged(_) = found {
                    vouching::note_unloadable(server, database).await;
                }
                // The head may be put back before anyone asks, and a client that hears of damage doesn't try again.
                let is_told = is_awaited || !matches!(failure, PageError::Damaged(_));
                database.progress.send_modify(|progress| progress.failure = is_told.then_some(failure));
                tokio::select! {
                    biased;
                    () = database.load_is_awaited.notified(), if !is_told => database.hurry_load(),
                    () = sleep(RETRY_PAUSE.mul_f64(rand::random_range(0.5..1.5))) => {}
                }
                server.reread(database.id).await.ok();
            }
        }
    }
}

async fn load(
    database: &Database,
    server: &Server,
    is_awaited: &mut bool,
) -> tidewell_layer_format::Result<Loaded> {
    let open = async |class| {
        let (row, _loading) = (database.row(), server.metrics.begin_load());
        let store = server.store_for(row.tenant()).in_class(class).relying(database.verdict.reliance());
        let room = async |bytes| server.memory.reserve(&database.share, bytes).await;
        Timeline::open_in_turn(&store, database.id, row.page_size, row.head.as_ref(), room)
            .await
            .map(|it| (row, Arc::new(it)))
    };
    let unawaited = async {
        let _turn = server.unawaited_loads.acquire().await;
        Box::pin(open(ReadClass::Background)).await
    };
    // Whatever the first has begun to fetch, the second joins or finds in the cache.
    let (row, timeline) = tokio::select! {
        biased;
        () = database.load_is_awaited.notified() => {
            *is_awaited = true;
            open(ReadClass::Demand).await
        }
        opened = unawaited => opened,
    }?;
    if row.history() != database.history {
        // It is being detached.
        return std::future::pending().await;
    }
    timeline.head().inspect(|head| vouching::rely_on(database, head));
    let applied = timeline.applied().position;
    let loaded = Loaded { follower: server.log.follow(Row::clone(&row), applied), timeline };
    database.share.set(&loaded.timeline.backlog());
    database.progress.send_replace(Progress { loaded: Some(loaded.clone()), applied, failure: None });
    // The row may have changed before there was a follower to tell.
    loaded.follower.row_changed(Row::clone(&database.row()));
    Ok(loaded)
}
