//! Which of a team's tokens are revoked, as a node that can't ask the catalog at every request knows it.
//!
//! A team's revocations are held on a lease: one read serves for [`TEAM_LEASE`] from when it was sent, and is renewed
//! behind the requests that use it. Revoking outwaits the lease. While the catalog is silent, only a database's primary can
//! say, since a revocation tells it too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::keyring::{ReadRevocations, Revocations};
use tidewell_wire::rebuild::is_suspension;

use crate::Catalog;

/// Long enough that a team in use rides out the election after the catalog's leader falls silent.
pub const TEAM_LEASE: Duration = Duration::from_secs(4);
const RENEW_AFTER: Duration = Duration::from_millis(500);
/// A read that has taken this long may not be waited for.
const SILENT_AFTER: Duration = Duration::from_secs(1);
const READ_TIME_MAX: Duration = Duration::from_secs(15);

pub struct TeamEpochs {
    catalog: Catalog,
    leases: RwLock<HashMap<u64, Arc<Lease>>>,
}

pub struct TeamReading {
    pub revoked: Arc<Revocations>,
    /// Otherwise there may be more.
    pub is_leased: bool,
}

#[derive(Default)]
struct Lease {
    /// With when the read that gave them was sent.
    known: Mutex<Option<(Arc<Revocations>, Instant)>>,
    /// When the first read since that one was sent.
    unanswered_since: Mutex<Option<Instant>>,
    /// Held for the length of a read, which then serves all who waited behind it.
    reading: Arc<tokio::sync::Mutex<()>>,
}

impl Lease {
    fn within(&self, age: Duration) -> Option<Arc<Revocations>> {
        self.known
            .lock()
            .as_ref()
            .filter(|(_, sent)| sent.elapsed() < age)
            .map(|(revoked, _)| revoked.clone())
    }

    async fn renew(&self, catalog: &Catalog, name: &str, id: u64) -> Answer<()> {
        let sent = Instant::now();
        self.unanswered_since.lock().get_or_insert(sent);
        let revoked = read(catalog, name, id).await?;
        *self.known.lock() = Some((revoked.into(), sent));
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
        Self { catalog, leases: RwLock::default() }
    }

    /// Asks the catalog itself.
    pub async fn afresh(&self, name: &str, id: u64) -> Answer<Revocations> {
        read(&self.catalog, name, id).await
    }

    /// Covers every revocation that has returned.
    pub async fn leased(&self, name: &str, id: u64) -> Answer<Arc<Revocations>> {
        let lease = self.lease(id);
        if let Some(revoked) = lease.within(RENEW_AFTER) {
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
        if let Some(revoked) = lease.within(RENEW_AFTER) {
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
        lease.within(RENEW_AFTER).or_else(|| {
            lease.renew_behind(&self.catalog, name, id);
            lease.within(Duration::MAX)
        })
    }

    /// For how long no revocation of such a token can return.
    pub fn time_left(&self, id: u64, epoch: u32, serial: Option<u64>) -> Duration {
        let known = self.leases.read().get(&id).and_then(|lease| lease.known.lock().clone());
        let valid = known.filter(|(revoked, _)| !revoked.cover(epoch, serial));
        valid.map_or(Duration::ZERO, |(_, sent)| TEAM_LEASE.saturating_sub(sent.elapsed()))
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
        leases.entry(id).or_default().clone()
    }
}
