//! Carries a database's lost transactions from the compute that gives it up to the one that wakes it.
//!
//! That one may not even be running yet. Few databases leave with any, and they matter only for moments, so no row has them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_net::Router;
use tidewell_wire::catalog::{LostStream, LostStreams};
use tokio::time::Instant;

use crate::member::Slot;

/// Longer than a gateway holds a request that came soon after the loss.
const AGE_MAX: Duration = Duration::from_secs(60);

/// Each list, and when it came.
#[derive(Clone, Default)]
pub struct Losses(Arc<Mutex<HashMap<DatabaseId, (Instant, LostStreams)>>>);

pub fn routes(router: Router, slot: &Slot) -> Router {
    let slot = slot.clone();
    router.call(move |lost| {
        slot.losses.note(lost, Instant::now());
        std::future::ready(slot.leader().map(drop))
    })
}

impl Losses {
    fn note(&self, lost: LostStreams, now: Instant) {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, (came, _)| now - *came < AGE_MAX);
        }
        if all.get(&lost.database).is_none_or(|(_, known)| known.term < lost.term) {
            all.insert(lost.database, (now, lost));
        }
    }

    pub fn of(&self, database: DatabaseId, now: Instant) -> Vec<LostStream> {
        let all = self.0.lock();
        let Some((came, lost)) = all.get(&database) else { return Vec::new() };
        let aged = lost.losses.iter().map(|loss| LostStream { age: loss.age + (now - *came), ..*loss });
        aged.filter(|loss| loss.age < AGE_MAX).collect()
    }
}

#[test]
fn the_latest_terms_losses_are_given_out_until_they_are_a_minute_old() {
    let (losses, database, start) = (Losses::default(), DatabaseId(1), Instant::now());
    let loss = |stream, age_s| LostStream { stream, age: Duration::from_secs(age_s) };
    let note = |term, list: &[_]| {
        losses.note(LostStreams { database, term: tidewell_core::Term(term), losses: list.into() }, start);
    };
    note(2, &[loss(None, 1), loss(Some(7), 30)]);
    note(1, &[]);
    let after = |seconds| losses.of(database, start + Duration::from_secs(seconds));
    assert_eq!(
        [after(0), after(30), after(59)],
        [vec![loss(None, 1), loss(Some(7), 30)], vec![loss(None, 31)], vec![]]
    );
    note(3, &[]);
    assert_eq!(after(0), []);
}
