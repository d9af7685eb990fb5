//! Consumers that follow databases' changed rows through any gateway. Whenever one has caught up, its copy is recorded as
//! a read of the whole database, which must be as fresh as the primary's.

use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;
use serde_json::json;

use super::session::query_path;
use super::{Database, Family, Options, Session, Workload};
use crate::client::local_copy::history_of;
use crate::client::malformed;
use crate::client::mirror::Mirror;
use crate::model::{self, KEYS};
use crate::record::{Failure, Micros, Source, What};
use crate::sleep_ms;

const FAMILIES_FOLLOWED: usize = 2;
/// A consumer then begins again, with any database of its family.
const ROUNDS_MAX: usize = 40;

struct Consumer {
    session: Session,
    database: Arc<Database>,
    mirror: Mirror,
    /// What [`history_of`] gave just before its snapshot. It gives nothing for some sizes of page.
    made_in: Option<String>,
    /// Its position was the newest at some time from then on.
    current_at: Micros,
    /// Absent if the clocks may be wrong.
    history_ms: Option<u64>,
}

impl Workload {
    pub(super) fn add_consumers(&self, options: &Options, mut rng: Rng) {
        let history_ms = Some(options.history_ms).filter(|_| !options.skewed_clocks);
        for family in self.families.iter().take(FAMILIES_FOLLOWED) {
            let follow = follow(self.session.clone(), family.clone(), history_ms, rng.fork());
            self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(follow));
        }
    }
}

async fn follow(session: Session, family: Arc<Mutex<Family>>, history_ms: Option<u64>, mut rng: Rng) {
    loop {
        sleep_ms(200).await;
        let Some(database) = rng.choice(&family.lock().live).cloned() else { continue };
        // It is refused until an upgrade is final.
        let path = format!("databases/{}", database.name);
        if session.client.call("PATCH", &path, json!({"row_changes": true})).await.is_err() {
            continue;
        }
        let (made_in, current_at) =
            (history_of(&session.client, &database.name).await.ok(), session.record.now());
        let mirror = Mirror::default();
        let mut consumer =
            Consumer { session: session.clone(), database, mirror, made_in, current_at, history_ms };
        for _ in 0..ROUNDS_MAX {
            let query =
                format!("limit={}&wait_ms={}", rng.choice([200, 1000, 10_000]).unwrap(), 500 * rng.u32(..2));
            let is_final = |it: Failure| (400..429).contains(&it.status) || it.code == Failure::MALFORMED;
            if consumer.round(&query).await.is_err_and(is_final) {
                break;
            }
            // Some pauses outlast the history window.
            sleep_ms((rng.f64().powi(4) * 8000.0) as u64).await;
        }
    }
}

impl Consumer {
    async fn round(&mut self, query: &str) -> Result<u64, Failure> {
        let (session, database) = (self.session.clone(), self.database.clone());
        let (start, statement) = (session.record.now(), model::view(0..KEYS, database.known(), true));
        let seen = match self.mirror.overtake(&session.client, &database.name, query).await {
            Err(failure) => Err(self.excuse(failure).await),
            Ok(mirror) => {
                self.current_at = start;
                let position = mirror.position.expect("it has passed its goal");
                let query = tokio::task::spawn_blocking(move || {
                    let file = tempfile::NamedTempFile::new()?;
                    let copy = rusqlite::Connection::open(&file)?;
                    copy.execute_batch("PRAGMA synchronous = OFF")?;
                    mirror.store(&copy)?;
                    copy.execute_batch("CREATE INDEX cell_v ON cell (v)")?;
                    query_path(file.path(), position, statement)
                });
                // A later database of the name may have no tables yet.
                let json = match query.await.unwrap() {
                    Err(error)
                        if error.to_string().contains("no such table")
                            && self.has_another_history().await =>
                    {
                        return Err(Failure { status: 410, ..Failure::default() });
                    }
                    json => json,
                };
                json.map_err(malformed).and_then(|json| session.seen(&database, &json, None))
            }
        };
        let how = format!("{} of changed rows", What::PULL);
        session.record_read(&database, start, how, Source::Primary, vec![seen])
    }

    /// In doubt, it has.
    async fn has_another_history(&self) -> bool {
        self.made_in.is_none()
            || history_of(&self.session.client, &self.database.name).await.ok() != self.made_in
    }

    /// It may lose its feed or its place only with the history that it began in, or by falling behind the window.
    async fn excuse(&self, failure: Failure) -> Failure {
        let age_ms = (self.session.record.now() - self.current_at) / 1000;
        let may_have_expired =
            failure.message.contains("older than") && self.history_ms.is_none_or(|it| age_ms >= it);
        let is_lost = ["START_AFRESH", "FEED_OFF"].contains(&&*failure.code);
        if is_lost && (may_have_expired || self.has_another_history().await) {
            return Failure { code: Failure::TOO_OLD.into(), ..failure };
        }
        failure
    }
}
