//! What a primary knows of its team.

use parking_lot::Mutex;
use tidewell_wire::keyring::Revocations;
use tidewell_wire::rebuild::is_suspension;
use tokio::sync::SetOnce;

#[derive(Default)]
pub struct KnownTeam {
    /// Set by the first read. Until then `revoked` may lack a revocation from before the wake.
    pub id: SetOnce<u64>,
    revoked: Mutex<Revocations>,
}

impl KnownTeam {
    pub fn note(&self, news: &Revocations) {
        self.revoked.lock().merge(news);
    }

    pub fn revocations(&self) -> Revocations {
        self.revoked.lock().clone()
    }

    /// Whether such a token is revoked, if this is a primary that has read its team. A rebuild's suspension may have
    /// been lifted since, so only a lease can speak for that.
    pub fn has_revoked(&self, team: u64, epoch: u32, serial: u64) -> Option<bool> {
        let revoked = self.revoked.lock();
        let is_only_suspended = is_suspension(revoked.epoch)
            && epoch < revoked.epoch
            && !revoked.cover(revoked.epoch, Some(serial));
        (self.id.get() == Some(&team) && !is_only_suspended).then(|| revoked.cover(epoch, Some(serial)))
    }
}
