//! What a primary knows of its team.

use parking_lot::Mutex;
use tidewell_wire::keyring::Revocations;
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

    /// Whether such a token is revoked, if this is a primary that has read its team.
    pub fn has_revoked(&self, team: u64, epoch: u32, serial: u64) -> Option<bool> {
        (self.id.get() == Some(&team)).then(|| self.revoked.lock().cover(epoch, Some(serial)))
    }
}
