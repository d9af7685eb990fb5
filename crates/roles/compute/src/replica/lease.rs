//! Bounds how far a replica may be out of date: in its data, and in its row, which says who may read it.
//!
//! A replica can't tell silence from being cut off. So it asks what is current, and once it has caught up with the
//! answer, it may serve for [`LEASE`] from when it asked. An awake primary answers, since its log nodes confirm that it
//! still is one, and a revocation waits until it has heard. For an idle database the catalog does. Only requests
//! cause a renewal, and they wait for it only if the lease has run out.

use std::time::Duration;

use tidewell_core::Position;
use tidewell_wire::compute::Vouch;
use tidewell_wire::row::Owner;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::claim::Claim;

/// With [`RENEW_AFTER`], it lets a replica in use ride out a take-over or an election.
const LEASE: Duration = tidewell_wire::names::READ_LEASE;
const RENEW_AFTER: Duration = Duration::from_secs(2);
const CALL_TIME: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Every commit that was acknowledged by `at` is at or below `position`.
pub struct Current {
    pub at: Instant,
    pub position: Position,
}

pub struct Lease {
    since: watch::Sender<Instant>,
    wanted: Notify,
}

impl Lease {
    pub fn new(since: Instant) -> Self {
        Self { since: watch::Sender::new(since), wanted: Notify::new() }
    }

    /// Waits until it covers a request that has just arrived.
    pub async fn cover(&self) {
        let arrived = Instant::now();
        let age = |since: &Instant| arrived.saturating_duration_since(*since);
        let present_age = age(&self.since.borrow());
        if present_age >= RENEW_AFTER {
            self.wanted.notify_one();
        }
        if present_age >= LEASE {
            self.since.subscribe().wait_for(|since| age(since) < LEASE).await.expect("it has the sender");
        }
    }

    /// Renews it whenever that is wanted. `catch_up` waits until the replica has applied a position.
    pub async fn keep<F: Future<Output = ()>>(&self, claim: &Claim, catch_up: impl Fn(Position) -> F) -> ! {
        loop {
            self.wanted.notified().await;
            while self.since.borrow().elapsed() >= RENEW_AFTER {
                let Current { at, position } = Box::pin(current(claim)).await;
                catch_up(position).await;
                self.since.send_replace(at);
            }
        }
    }
}

/// Finds out, however long it takes. The claim's row is then as current as the position.
pub async fn current(claim: &Claim) -> Current {
    let mut rows = claim.watch_row();
    loop {
        let (at, owner) = (Instant::now(), claim.row().owner.clone());
        let Some(owner) = owner else {
            if claim.refresh().await && claim.row().open_segment().is_none() {
                return Current { at, position: claim.row().position };
            } else if claim.row().owner.is_none() {
                sleep(RETRY_PAUSE).await;
            }
            continue;
        };
        let watch_for_successor = async {
            loop {
                sleep(2 * RETRY_PAUSE).await;
                claim.refresh().await;
            }
        };
        tokio::select! {
            biased;
            current = ask(claim, &owner) => return current,
            () = async { drop(rows.wait_for(|row| row.owner.as_ref() != Some(&owner)).await) } => {}
            never = watch_for_successor => never,
        }
    }
}

async fn ask(claim: &Claim, owner: &Owner) -> Current {
    loop {
        let at = Instant::now();
        let reply = claim.context.node.link(&owner.process.node).call(&Vouch(claim.database()));
        if let Ok(Ok(Ok((position, row)))) = timeout(CALL_TIME, reply).await {
            claim.observe(&row);
            return Current { at, position };
        }
        sleep(RETRY_PAUSE).await;
    }
}
