//! Databases whose history window is changed while they are written, suspended, branched and restored.

use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;
use serde_json::json;

use super::{Database, Family, Operator, Options, Origin, Workload, point};
use crate::record::What;
use crate::sleep_ms;

/// The last is longer than the history that an awake database always keeps.
const WINDOWS_MS: [u64; 4] = [200, 2500, 20_000, 200_000];
/// A change that goes unanswered leaves the window in doubt for good, so each database is soon replaced.
const STEPS: usize = 120;

impl Workload {
    pub(super) fn add_changing_windows(&mut self, options: &Options, mut rng: Rng) {
        for _ in 0..2 {
            let family = Arc::<Mutex<Family>>::default();
            let mut operator = Operator::new(self.session.clone(), 20, WINDOWS_MS[0]);
            (operator.clocks_agree, operator.windows_change) = (!options.skewed_clocks, true);
            let (own, stop, mut rng) = (family.clone(), self.stop.clone(), rng.fork());
            self.spawn(async move {
                while let Some(database) = operator.create(&new_name(), Origin::Empty).await {
                    own.lock().live = vec![database.clone()];
                    for _ in 0..STEPS {
                        if stop.run_until_cancelled(sleep_ms(rng.u64(..600))).await.is_none() {
                            return;
                        }
                        step(&mut operator, &database, rng.fork()).await;
                    }
                    own.lock().live.clear();
                    operator.delete(&database).await;
                }
            });
            self.resting.push(family);
        }
    }
}

fn new_name() -> String {
    format!("w{:x}", fastrand::u64(..))
}

async fn step(operator: &mut Operator, database: &Database, mut rng: Rng) {
    let session = operator.session.clone();
    match (rng.u8(..16), point(database, operator.clocks_agree, &mut rng)) {
        (0 | 1, _) => {
            let (start, history_ms) = (session.record.now(), rng.choice(WINDOWS_MS).unwrap());
            let path = format!("databases/{}", database.name);
            let failure = session.client.call("PATCH", &path, json!({"history_ms": history_ms})).await.err();
            session.record.add(start, database.life, What::Window { history_ms, failure });
        }
        (2..6, Some(point)) => {
            if let Some(branch) = operator.create(&new_name(), Origin::Branch(database, point)).await {
                operator.delete(&branch).await;
            }
        }
        (6, Some(point)) => _ = operator.restore(database, point).await,
        (7 | 8, _) => _ = session.suspend(database, rng.bool()).await,
        _ => _ = session.touch(database).await,
    }
}
