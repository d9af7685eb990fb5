//! Watches for members that fall silent, and makes and withdraws this one's [pledges](super::pledges).

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tidewell_node::metrics::{Family, Gauge};
use tokio::time::{sleep, timeout};

use super::counter;
use super::gate::{ANSWER_TIME, Gate};
use super::holdings::Holdings;
use super::peers::{Forget, Told};
use super::pledges::Pledge;
use crate::entries::Seat;
use crate::marker;
use crate::retry::insist;

const ASK_EVERY: Duration = Duration::from_millis(250);
/// Longer than Raft waits for a leader, so that shunning one deposes nobody who would have stayed.
const SILENCE: Duration = Duration::from_millis(1200);
/// A request to raise the epoch may land long after it was given up, and void a later pledge.
const RENEW_EVERY: Duration = Duration::from_secs(5);

fn epoch_folder(id: u64) -> String {
    format!("catalog/pledges/{id}/")
}

/// Another store would show no epoch, and so make every pledge look valid.
async fn check_store(gate: &Gate, held: &Holdings) -> anyhow::Result<()> {
    let cluster = held.cluster.context("the cluster has no id yet")?;
    ensure!(marker::exists(&gate.store, Some(cluster)).await?, "the store isn't this cluster's");
    Ok(())
}

async fn epoch(gate: &Gate, held: &Holdings, id: u64) -> anyhow::Result<u64> {
    let folder = epoch_folder(id);
    let (checked, epoch) = tokio::join!(check_store(gate, held), counter::read(&gate.store, &folder));
    checked.and(Ok(epoch?))
}

pub(super) async fn is_in_force(gate: &Gate, pledge: &Pledge) -> bool {
    let epoch = gate.within_patience(epoch(gate, &pledge.held, pledge.by)).await;
    matches!(epoch, Ok(Ok(epoch)) if epoch <= pledge.epoch)
}

/// Returns once no pledge of member `id`'s that `holders` have is in force.
pub(super) async fn withdraw(gate: &Gate, held: &Holdings, id: u64, holders: &[Seat]) {
    let forget = async |holder: &Seat| {
        let link = gate.directory.link(&gate.node.network, holder);
        let answer = timeout(ANSWER_TIME, link.call(&Forget(id))).await;
        matches!(answer, Ok(Ok(Some(name))) if name == holder.name)
    };
    let by_holders = async {
        while !join_all(holders.iter().map(forget)).await.into_iter().all(|has_forgotten| has_forgotten) {
            sleep(ASK_EVERY).await;
        }
    };
    let by_store = async {
        sleep(ASK_EVERY / 5).await;
        let raise = || async {
            check_store(gate, held).await?;
            anyhow::Ok(counter::raise(&gate.store, &epoch_folder(id)).await?)
        };
        insist("withdraw a pledge", raise).await;
    };
    tokio::select! {
        biased;
        () = by_holders => {}
        () = by_store => {}
    }
}

/// Ends only if Raft stops.
pub async fn watch(gate: &Gate, me: u64) -> anyhow::Result<()> {
    let (mut heard, mut seats) = (BTreeMap::<u64, Instant>::new(), BTreeMap::new());
    let help = "1 while this member could speak for that one's promises to a silent third";
    let held: Family<[(&str, String); 1], Gauge> =
        gate.node.metrics.register("catalog_pledges_held", help, Family::default());
    let mut renewed_at = Instant::now();
    // It goes on from round to round, so that a slow store holds up neither it nor them.
    let mut reading: Option<BoxFuture<anyhow::Result<u64>>> = None;
    loop {
        let own = gate.holdings().await.context("Raft has stopped")?;
        let others: Vec<_> = own.voters().filter(|(id, _)| *id != me).collect();
        seats.extend(own.membership.nodes().map(|(id, seat)| (*id, seat.clone())));
        let answered = join_all(others.iter().map(|(id, seat)| collect_pledge(gate, *id, seat))).await;
        heard.extend(answered.into_iter().flatten().map(|id| (id, Instant::now())));
        for (id, seat) in &others {
            held.get_or_create(&[("by", seat.name.clone())])
                .set(gate.pledges.lock().holds_one_by(*id).into());
        }
        let is_silent = |id: &u64| heard.get(id).is_none_or(|at| at.elapsed() > SILENCE);
        let silent: BTreeSet<_> = others.iter().map(|(id, _)| *id).filter(is_silent).collect();
        let has_majority = 2 * silent.len() < others.len() + 1;
        gate.stall
            .note_silence((!has_majority).then(|| silent.iter().map(|id| seats[id].name.clone()).collect()));

        if !gate.pledges.lock().shunned().is_subset(&silent) {
            let holders = gate.pledges.lock().begin_withdrawal();
            let holders: Vec<_> = holders.iter().filter_map(|id| seats.get(id).cloned()).collect();
            withdraw(gate, &own, me, &holders).await;
            gate.pledges.lock().end_withdrawal();
            reading = None;
            tracing::info!("talking to every member of the catalog again");
        }
        // Until its gate opens, a member's log may lack what its earlier processes promised.
        let is_due = !silent.is_empty() && gate.pledges.lock().pledged() != Some(&silent);
        let is_due = is_due && has_majority && gate.is_open();
        if is_due || gate.pledges.lock().pledged().is_some() && renewed_at.elapsed() > RENEW_EVERY {
            // Without the store, a pledge could be neither used nor surely withdrawn.
            let read = reading.get_or_insert_with(|| async move { epoch(gate, &own, me).await }.boxed());
            if let Ok(epoch) = timeout(ANSWER_TIME, read).await {
                (reading, renewed_at) = (None, Instant::now());
                match epoch {
                    Ok(epoch) if is_due => pledge(gate, me, silent, epoch).await?,
                    Ok(epoch) => gate.pledges.lock().renew(epoch),
                    Err(_) => {}
                }
            }
        } else {
            reading = None;
        }
        sleep(ASK_EVERY).await;
    }
}

/// Gives the member's id if it answers.
async fn collect_pledge(gate: &Gate, id: u64, seat: &Seat) -> Option<u64> {
    let ticket = gate.pledges.lock().ticket();
    let reply = gate
        .ask(&gate.directory.address(seat), Told::default())
        .await
        .filter(|it| it.seat.name == seat.name)?;
    if let Some(pledge) = reply.pledge {
        gate.pledges.lock().hold(ticket, pledge);
    }
    Some(id)
}

async fn pledge(gate: &Gate, by: u64, absent: BTreeSet<u64>, epoch: u64) -> anyhow::Result<()> {
    gate.pledges.lock().shun(&absent);
    let held = gate.holdings().await.context("Raft has stopped")?;
    tracing::info!(?absent, "going on without silent members of the catalog");
    gate.pledges.lock().make(Pledge { by, absent, epoch, held });
    Ok(())
}
