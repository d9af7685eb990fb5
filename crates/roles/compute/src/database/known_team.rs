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

    pub fn is_suspended(&self) -> bool {
        is_suspension(self.revoked.lock().epoch)
    }

    /// Whether such a token is revoked, if this is a primary that has read its team and can tell.
    pub fn has_revoked(&self, team: u64, epoch: u32, serial: u64) -> Option<bool> {
        let (revoked, serial) = (self.revoked.lock(), Some(serial));
        (self.id.get() == Some(&team) && !revoked.only_suspend(epoch, serial))
            .then(|| revoked.cover(epoch, serial))
    }
}
