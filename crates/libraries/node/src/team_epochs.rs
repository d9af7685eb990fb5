//! Which of a team's tokens are revoked, as a node that can't ask the catalog at every request knows it.
//!
//! A team's revocations are held on a lease: one read serves for [`TEAM_LEASE`] from when it was sent, and is renewed
//! behind the requests that use it. Revoking outwaits the lease. While the catalog is silent, only a database's primary can
//! say, since a revocation tells it too.
//!
//! A gateway has many teams, so it renews all their leases in one *round*, which asks what has changed since the round
//! before. That covers a lease only if the round before did, or had been answered when the lease's own read was sent.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::keyring::{ReadRevocations, RenewLeases, Renewal, Revocations};
use tidewell_wire::rebuild::is_suspension;
use tidewell_wire::version::Version;

use crate::{Catalog, Node};

/// Long enough that a team in use rides out the election after the catalog's leader falls silent.
pub const TEAM_LEASE: Duration = Duration::from_secs(4);
const RENEW_AFTER: Duration = Duration::from_millis(500);
const ROUND_EVERY: Duration = Duration::from_millis(250);
/// The same as [`RENEW_AFTER`] for a lease that the last round covered. Until then the next may only be slow.
const RENEW_COVERED_AFTER: Duration = Duration::from_secs(2);
/// Rounds drop a team that has been unused for about ten minutes.
const UNUSED_ROUNDS_MAX: u64 = 2400;
/// A read that has taken this long may not be waited for.
const SILENT_AFTER: Duration = Duration::from_secs(1);
const READ_TIME_MAX: Duration = Duration::from_secs(15);

pub struct TeamEpochs {
    catalog: Catalog,
    leases: RwLock<HashMap<u64, Arc<Lease>>>,
    /// How many have been answered.
    rounds: Arc<AtomicU64>,
}

pub struct TeamReading {
    pub revoked: Arc<Revocations>,
    /// Otherwise there may be more.
    pub is_leased: bool,
}

#[derive(Clone)]
struct Known {
    revoked: Arc<Revocations>,
    /// When the last read or round was sent that vouches for them.
    sent: Instant,
    /// They are no older than this round's answer.
    round: u64,
    is_by_round: bool,
}

#[derive(Default)]
struct Lease {
    known: Mutex<Option<Known>>,
    rounds: Arc<AtomicU64>,
    used_in_round: AtomicU64,
    /// When the first read since that one was sent.
    unanswered_since: Mutex<Option<Instant>>,
    /// Held for the length of a read, which then serves all who waited behind it.
    reading: Arc<tokio::sync::Mutex<()>>,
}

impl Lease {
    fn within(&self, age: Duration) -> Option<Arc<Revocations>> {
        self.known.lock().as_ref().filter(|it| it.sent.elapsed() < age).map(|it| it.revoked.clone())
    }

    /// Unless it is due to be read again.
    fn fresh(&self) -> Option<Arc<Revocations>> {
        let round = self.rounds.load(SeqCst);
        if self.used_in_round.load(Relaxed) != round {
            self.used_in_round.store(round, Relaxed);
        }
        let is_fresh = |it: &&Known| {
            it.sent.elapsed()
                < if it.is_by_round && it.round >= round { RENEW_COVERED_AFTER } else { RENEW_AFTER }
        };
        self.known.lock().as_ref().filter(is_fresh).map(|it| it.revoked.clone())
    }

    /// The round after `last`, which was `sent` then, has found the team unchanged.
    fn extend(&self, last: u64, sent: Instant) {
        let is_used = last < self.used_in_round.load(Relaxed) + UNUSED_ROUNDS_MAX;
        if let Some(known) = self.known.lock().as_mut().filter(|it| is_used && it.round == last) {
            (known.sent, known.round, known.is_by_round) = (known.sent.max(sent), last + 1, true);
        }
    }

    async fn renew(&self, catalog: &Catalog, name: &str, id: u64) -> Answer<()> {
        let (sent, round) = (Instant::now(), self.rounds.load(SeqCst));
        self.unanswered_since.lock().get_or_insert(sent);
        let revoked = read(catalog, name, id).await?;
        *self.known.lock() = Some(Known { revoked: revoked.into(), sent, round, is_by_round: false });
        *self.unanswered_since.lock() = None;
        Ok(())
    }

    fn renew_behind(self: &Arc<Self>, catalog: &Catalog, name: &str, id: u64) {
        if let Ok(reading) = self.reading.clone().try_lock_owned() {
            let (lease, catalog, name) = (self.clone(), catalog.clone(), name.to_owned());
            tokio::spawn(async move { (lease.renew(&catalog, &name, id).await, reading).0 });
        }
    }
}

/// A team that the catalog doesn't know has an epoch above every token's.
async fn read(catalog: &Catalog, name: &str, id: u64) -> Answer<Revocations> {
    let team = Box::pin(catalog.call(&ReadRevocations(name.to_owned()))).await?;
    Ok(team
        .filter(|(known, _)| *known == id)
        .map_or(Revocations { epoch: u32::MAX, serials: Vec::new() }, |(_, revoked)| revoked))
}

impl TeamEpochs {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, leases: RwLock::default(), rounds: Arc::default() }
    }

    /// Renews the leases of all teams in use, so that the catalog's work doesn't grow with their requests.
    pub async fn keep(&self, node: &Node) -> ! {
        let mut bookmark = None;
        loop {
            tokio::time::sleep(ROUND_EVERY).await;
            let is_in_use = self.leases.read().values().any(|lease| lease.within(TEAM_LEASE).is_some());
            let sent = Instant::now();
            if is_in_use
                && node.versions().may_use(Version::RELEASE_0_4)
                && let Ok(Renewal { bookmark: next, changed }) =
                    self.catalog.call(&RenewLeases(bookmark)).await
            {
                bookmark = Some(next);
                self.end_round(sent, changed);
            }
        }
    }

    fn end_round(&self, sent: Instant, changed: Option<Vec<u64>>) {
        let last = self.rounds.load(SeqCst);
        if let Some(changed) = changed.map(HashSet::<_>::from_iter) {
            let leases = self.leases.read();
            leases.iter().filter(|(id, _)| !changed.contains(id)).for_each(|(_, it)| it.extend(last, sent));
        }
        self.rounds.store(last + 1, SeqCst);
    }

    /// Asks the catalog itself.
    pub async fn afresh(&self, name: &str, id: u64) -> Answer<Revocations> {
        read(&self.catalog, name, id).await
    }

    /// Covers every revocation that has returned.
    pub async fn leased(&self, name: &str, id: u64) -> Answer<Arc<Revocations>> {
        let lease = self.lease(id);
        if let Some(revoked) = lease.fresh() {
            return Ok(revoked);
        }
        if let Some(revoked) = lease.within(TEAM_LEASE) {
            lease.renew_behind(&self.catalog, name, id);
            return Ok(revoked);
        }
        // A read sent since the request came is good for it, however long the answer takes.
        let came = Instant::now();
        let read = async {
            let _reading = lease.reading.lock().await;
            loop {
                match lease.within(TEAM_LEASE + came.elapsed()) {
                    Some(revoked) => return Ok(revoked),
                    None => lease.renew(&self.catalog, name, id).await?,
                }
            }
        };
        let unchecked =
            |_| CatalogError::Unavailable("the catalog can't say whether the team's token is revoked".into());
        Box::pin(tokio::time::timeout(READ_TIME_MAX, read)).await.map_err(unchecked)?
    }

    /// The same, but it waits only until the catalog has been silent for a moment.
    pub async fn unless_silent(&self, name: &str, id: u64) -> TeamReading {
        let lease = self.lease(id);
        if let Some(revoked) = lease.fresh() {
            return TeamReading { revoked, is_leased: true };
        }
        // It must outlast this wait, or a slow catalog would never be heard.
        lease.renew_behind(&self.catalog, name, id);
        let silence = lease.unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed());
        let leased = match SILENT_AFTER.checked_sub(silence) {
            Some(left) => {
                Box::pin(tokio::time::timeout(left, self.leased(name, id))).await.ok().and_then(Result::ok)
            }
            None => lease.within(TEAM_LEASE),
        };
        let is_leased = leased.is_some();
        // A revocation is for good, but a suspension may have been lifted.
        let last = || lease.within(Duration::MAX).filter(|it| !is_suspension(it.epoch));
        let revoked = leased.or_else(last).unwrap_or_default();
        TeamReading { revoked, is_leased }
    }

    /// What was last heard, if anything was. It never waits.
    pub fn last_heard(&self, name: &str, id: u64) -> Option<Arc<Revocations>> {
        let lease = self.lease(id);
        lease.fresh().or_else(|| {
            lease.renew_behind(&self.catalog, name, id);
            lease.within(Duration::MAX)
        })
    }

    /// For how long no revocation of such a token can return.
    pub fn time_left(&self, id: u64, epoch: u32, serial: Option<u64>) -> Duration {
        let known = self.leases.read().get(&id).and_then(|lease| lease.known.lock().clone());
        let valid = known.filter(|it| !it.revoked.cover(epoch, serial));
        valid.map_or(Duration::ZERO, |it| TEAM_LEASE.saturating_sub(it.sent.elapsed()))
    }

    fn lease(&self, id: u64) -> Arc<Lease> {
        if let Some(lease) = self.leases.read().get(&id) {
            return lease.clone();
        }
        let mut leases = self.leases.write();
        if leases.len() == leases.capacity() {
            // Before the table grows, so that it holds little more than the teams in use.
            leases.retain(|_, lease| Arc::strong_count(lease) > 1 || lease.within(TEAM_LEASE).is_some());
        }
        leases
            .entry(id)
            .or_insert_with(|| Lease { rounds: self.rounds.clone(), ..Lease::default() }.into())
            .clone()
    }
}
