//! Local copies that follow databases through everything that happens to them. Each pull is recorded as a read of the
//! whole database, which must be as fresh as the primary's.

use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

use super::session::query_file;
use super::{Database, Family, Session, Workload};
use crate::client::local_copy::{LocalCopy, Protocol, excuse_a_new_history, history_of};
use crate::client::malformed;
use crate::model::{self, KEYS};
use crate::record::{Failure, Source, What};
use crate::sleep_ms;

const FAMILIES_FOLLOWED: usize = 2;
/// A copy is then begun again, of any database of its family.
const PULLS_MAX: usize = 40;

impl Workload {
    pub(super) fn add_copies(&self, mut rng: Rng) {
        for family in self.families.iter().take(FAMILIES_FOLLOWED) {
            for protocol in [Protocol::Frames, Protocol::PullUpdates] {
                let follow = follow(self.session.clone(), family.clone(), protocol, rng.fork());
                self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(follow));
            }
        }
    }
}

async fn follow(session: Session, family: Arc<Mutex<Family>>, protocol: Protocol, mut rng: Rng) {
    loop {
        sleep_ms(200).await;
        let Some(database) = rng.choice(&family.lock().live).cloned() else { continue };
        let mut copy = LocalCopy::new(protocol);
        for _ in 0..PULLS_MAX {
            copy.request.wait_ms = if rng.bool() { 500 } else { 0 };
            // A client keeps its connection for the length of a pull.
            let session = session.through(rng.usize(..session.client.gateways().len()));
            if session.pull(&database, &mut copy).await.is_err_and(|it| (400..429).contains(&it.status)) {
                break;
            }
            // Some pauses outlast the history window.
            sleep_ms((rng.f64().powi(4) * 8000.0) as u64).await;
        }
    }
}

impl Session {
    /// Only an embedded replica ends with the history that it was made in.
    async fn pull_within(&self, name: &str, copy: &mut LocalCopy) -> Result<(), Failure> {
        let is_embedded = copy.protocol == Protocol::Frames;
        if is_embedded && copy.file.is_empty() {
            copy.made_in = history_of(&self.client, name).await?;
        }
        match copy.pull(&self.client, name).await {
            Err(failure) if is_embedded => {
                Err(excuse_a_new_history(&self.client, name, &copy.made_in, failure).await)
            }
            outcome => outcome,
        }
    }

    pub async fn pull(&self, database: &Database, copy: &mut LocalCopy) -> Result<u64, Failure> {
        let (start, statement) = (self.record.now(), model::view(0..KEYS, database.known(), true));
        let seen = match self.pull_within(&database.name, copy).await {
            Err(failure) if failure.message.contains("only pages of 4096 bytes") => return Err(failure),
            Err(failure) => Err(failure),
            Ok(()) => {
                let (file, position) = (copy.file.clone(), copy.position);
                let query = tokio::task::spawn_blocking(move || query_file(&file, position, statement));
                query.await.unwrap().map_err(malformed).and_then(|json| self.seen(database, &json, None))
            }
        };
        self.record_read(database, start, What::PULL.into(), Source::Primary, vec![seen])
    }
}
