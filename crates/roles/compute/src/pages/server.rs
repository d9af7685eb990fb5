//! Calls to whichever page server a database's row names, repeated until one answers. A database whose server
//! lags asks the catalog for another, and finds a [stand-in](super::stand_in) if the catalog is silent.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use tidewell_core::{NodeName, Position};
use tidewell_net::{CallError, Link};
use tidewell_wire::Call;
use tidewell_wire::catalog::LeavePageServer;
use tidewell_wire::compute::ComputeError;
use tidewell_wire::fleet::Role;
use tidewell_wire::links::ProbeStore;
use tidewell_wire::page::{Describe, Description, PageError};
use tidewell_wire::row::Row;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::lateness::Read;
use super::paging::Paging;
use super::stand_in;
use crate::claim::Claim;
use crate::failure;

/// How long a read may go without an answer.
const PATIENCE: Duration = Duration::from_secs(25);
/// The same, while the store fails every request.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(3);
const REASON_TIME: Duration = Duration::from_secs(1);
/// Longer than the store should take. The call stays open meanwhile.
const SUSPECT_AFTER: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long the store has to answer a witness.
const WITNESS_TIME: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// A database that keeps missing leaves a server that is alive only once a read has waited this long. Its own misses are
/// what makes that server late, and the next would first have to fetch its records and its indexes.
const MISSING_STAYS_FOR: Duration = Duration::from_secs(4);

/// What a move to another page server would cost a read.
#[derive(Clone, Copy)]
pub struct Stake {
    /// The latest that it needs.
    pub position: Position,
    pub keeps_missing: bool,
}

pub async fn ask<T, C>(paging: &Arc<Paging>, claim: &Claim, request: &C) -> Result<T, ComputeError>
where
    C: Call<Reply = Result<T, PageError>>,
{
    persist(paging, claim, None, |link, _| link.call(request)).await.map_err(refusal)
}

/// `call` is told how long the server has, so that it answers with its reason before this gives up. Only a read of
/// pages has a `stake`.
pub async fn persist<T, F>(
    paging: &Arc<Paging>,
    claim: &Claim,
    stake: Option<Stake>,
    call: impl Fn(Link, Duration) -> F,
) -> Result<T, PageError>
where
    F: Future<Output = Result<Result<T, PageError>, CallError>>,
{
    let mut reason = "the page server isn't answering".to_owned();
    let failed = Notify::new();
    let attempts = async {
        let started = Instant::now();
        let mut turn = (claim.page_server(), started);
        loop {
            let (moved, server) = (until_moved(claim), claim.page_server());
            if turn.0 != server {
                turn = (server.clone(), Instant::now());
            }
            let patience = (PATIENCE - REASON_TIME).saturating_sub(started.elapsed());
            let attempt = async {
                match &server {
                    Some(server) => {
                        match wait_for(
                            paging,
                            claim,
                            server,
                            stake,
                            call(claim.context.page_link(server), patience),
                        )
                        .await
                        {
                            Err(PageError::Unavailable(why)) => {
                                reason = why;
                                failed.notify_one();
                            }
                            Err(PageError::NotHere) => {}
                            answer => return Some(answer),
                        }
                    }
                    None => reason = "the database has no page server".to_owned(),
                }
                sleep((started.elapsed() / 4).clamp(Duration::from_millis(10), PAUSE_MAX)).await;
                match claim.context.node.is_catalog_silent() {
                    true => sleep(SUSPECT_AFTER).await,
                    false => _ = claim.refresh().await,
                }
                None
            };
            tokio::select! {
                biased;
                answer = attempt => if let Some(answer) = answer { return answer },
                () = moved => {}
                () = stand_in::until_replaced(claim, server.as_ref(), turn.1) => {}
            }
        }
    };
    let given_up = async {
        sleep(OUTAGE_PATIENCE).await;
        timeout(PATIENCE - OUTAGE_PATIENCE, Box::pin(until_store_is_down(claim, &failed))).await.is_ok()
    };
    tokio::select! {
        biased;
        answer = attempts => answer,
        () = claim.ended() => Err(PageError::NotHere),
        is_down = given_up => Err(if is_down { PageError::StoreDown } else { PageError::Unavailable(reason) }),
    }
}

/// Makes a call that no statement is blocked on. It is made again only if the row names another server before the answer
/// has come, or soon after the connection is lost. A silent server would otherwise keep it for all of its patience.
pub async fn follow<T, F>(claim: &Claim, call: impl Fn(Link) -> F) -> Result<T, PageError>
where
    F: Future<Output = Result<Result<T, PageError>, CallError>>,
{
    loop {
        let (moved, server) = (until_moved(claim), claim.page_server().ok_or(PageError::NotHere)?);
        let attempt = async {
            let Ok(answer) = call(claim.context.page_link(&server)).await else {
                claim.context.node.suspect(&server);
                sleep(SUSPECT_AFTER).await;
                return Err(PageError::NotHere);
            };
            answer
        };
        tokio::select! {
            biased;
            answer = attempt => return answer,
            () = moved => {}
        }
    }
}

/// Ends once the row names another page server than it does now.
pub fn until_moved(claim: &Claim) -> impl Future<Output = ()> + use<> {
    let mut rows = claim.watch_row();
    let named = rows.borrow().page_server.clone();
    async move { drop(rows.wait_for(|new| new.page_server != named).await) }
}

/// Returns once a call has failed, and the store is then found to be down.
async fn until_store_is_down(claim: &Claim, failed: &Notify) {
    loop {
        failed.notified().await;
        if is_store_down(claim).await {
            return;
        }
    }
}

/// Whether the store fails the database's page server and another one too, so that no move can help. A store that is
/// only slow isn't down.
pub(super) async fn is_store_down(claim: &Claim) -> bool {
    let (own, fleet) = (claim.page_server(), claim.context.node.fleet());
    let servers = fleet.nodes.values().filter(|node| node.info.role == Role::Page && node.alive);
    let others = servers.map(|node| &node.info.name).filter(|name| Some(*name) != own.as_ref());
    let asked = own.iter().chain(others.choose(&mut rand::rng()));
    let probes: Vec<_> =
        asked.map(|server| claim.context.page_link(server).call(&ProbeStore(PATIENCE))).collect();
    let answers = timeout(WITNESS_TIME, join_all(probes)).await.unwrap_or_default();
    !answers.is_empty() && answers.iter().all(|answer| *answer == Ok(false))
}

/// Gives `NotHere` if the server can't be reached.
async fn wait_for<T>(
    paging: &Arc<Paging>,
    claim: &Claim,
    server: &NodeName,
    stake: Option<Stake>,
    reply: impl Future<Output = Result<Result<T, PageError>, CallError>>,
) -> Result<T, PageError> {
    let mut timed = Timed::begin(paging, claim, server);
    let reply = tokio::select! {
        biased;
        reply = reply => reply,
        never = worry(paging, claim, server, stake) => match never {},
    };
    timed.is_answered = matches!(reply, Ok(Ok(_)));
    reply.unwrap_or_else(|_| {
        claim.context.node.suspect(server);
        Err(PageError::NotHere)
    })
}

/// Looks for a better server while a read waits. If the row then names one, the read starts again there.
async fn worry(paging: &Arc<Paging>, claim: &Claim, server: &NodeName, stake: Option<Stake>) -> Infallible {
    let (node, began) = (&claim.context.node, Instant::now());
    let mut suspect_at = began + SUSPECT_AFTER;
    loop {
        sleep(LOOK_EVERY).await;
        let row = claim.row();
        let is_dead = node.view().fleet.nodes.get(server).is_some_and(|server| !server.alive);
        // Another server would first have to read whatever hasn't been uploaded, which may be why this one is late.
        let is_cheap = stake.is_some_and(|Stake { position, keeps_missing }| {
            position <= row.uploaded() && (!keeps_missing || began.elapsed() >= MISSING_STAYS_FOR)
        });
        if is_cheap && !claim.has_left_page_server.load(Relaxed) {
            hear_witness(paging, claim, server);
        }
        let should_leave =
            || is_dead || is_cheap && paging.lateness.lock().grant_move(server, Instant::now().into_std());
        if !claim.has_left_page_server.load(Relaxed)
            && should_leave()
            && !claim.has_left_page_server.swap(true, Relaxed)
        {
            Box::pin(leave(claim, &row)).await;
        } else if Instant::now() >= suspect_at {
            node.suspect(server);
            claim.refresh().await;
            suspect_at = Instant::now() + SUSPECT_AFTER;
        }
    }
}

/// Has another server time the store, if the case against this one needs that. Returns at once.
fn hear_witness(paging: &Arc<Paging>, claim: &Claim, server: &NodeName) {
    let asked = Instant::now().into_std();
    let Some(witness) = paging.lateness.lock().call_witness(server, asked) else { return };
    let (paging, server, link) = (paging.clone(), server.clone(), claim.context.page_link(&witness));
    tokio::spawn(async move {
        let is_answered = timeout(WITNESS_TIME, link.call(&ProbeStore(WITNESS_TIME))).await == Ok(Ok(true));
        paging.lateness.lock().testify(&server, asked, is_answered, Instant::now().into_std());
    });
}

async fn leave(claim: &Claim, row: &Row) {
    claim.context.metrics.page_servers_left.inc();
    let request = LeavePageServer { database: row.id, generation: row.generation };
    if let Ok(Some(row)) = claim.context.node.catalog.call_within(SUSPECT_AFTER, &request).await {
        claim.observe(&row);
    }
}

/// A read that counts towards its server's lateness.
struct Timed<'a> {
    paging: &'a Paging,
    server: &'a NodeName,
    read: Read,
    is_answered: bool,
}

impl<'a> Timed<'a> {
    fn begin(paging: &'a Paging, claim: &Claim, server: &'a NodeName) -> Self {
        let read = paging.lateness.lock().begin(server, claim.database(), Instant::now().into_std());
        Self { paging, server, read, is_answered: false }
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        self.paging.lateness.lock().end(self.server, self.read, self.is_answered, Instant::now().into_std());
    }
}

pub async fn describe(
    paging: &Arc<Paging>,
    claim: &Claim,
    position: Position,
) -> Result<Description, ComputeError> {
    ask(paging, claim, &Describe { database: claim.database(), history: claim.history, position }).await
}

pub fn refusal(error: PageError) -> ComputeError {
    match error {
        PageError::NotHere => ComputeError::NotHere,
        PageError::TooOld { .. } => failure::unavailable(format_args!("the snapshot has expired: {error}")),
        PageError::Unavailable(reason) => failure::unavailable(reason),
        PageError::StoreDown => ComputeError::StoreDown,
        PageError::Damaged(cause) => ComputeError::Damaged(cause),
    }
}
