//! What has lately happened to rows, timed by a clock that nobody sets: which got or lost a name, and which lost a compute.
//!
//! A leader knows only of its own time in office, and says so.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use tidewell_catalog_state::{Duty, Entry, RowChange, duties_beyond};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::names::{Naming, READ_LEASE};
use tokio::time::Instant;

const NAMINGS_MAX: usize = 100_000;
/// A row can be read for a moment before its change is noted here.
const NOTED_WITHIN_MS: u64 = 1000;
/// A replica that has left the row can renew its lease for as long as its primary, cut off with it, isn't replaced.
const DEPARTURES_KEPT: Duration = Duration::from_secs(60);

pub struct Recent {
    began: Instant,
    /// Every naming since then is in `named`.
    named_since: Instant,
    /// By the id of their tokens. A row that takes another's place, as by a reset, inherits the requests that wait for it.
    named: HashMap<DatabaseId, Instant>,
    namings: VecDeque<(Instant, DatabaseId)>,
    /// The computes that have left each row, and when each last could have known itself to serve it.
    departed: HashMap<DatabaseId, Vec<(NodeName, Instant)>>,
    /// The names that have been lost, oldest first.
    unnamed: VecDeque<(Instant, String, DatabaseId)>,
    swept: Instant,
}

impl Recent {
    pub fn new(now: Instant) -> Self {
        let (named, namings, departed, unnamed) = Default::default();
        Self { began: now, named_since: now, named, namings, departed, unnamed, swept: now }
    }

    pub fn note(&mut self, RowChange { before, after }: &RowChange, now: Instant) {
        let Some(after) = after else { return };
        let id = after.row.id;
        let name_before = before.as_ref().and_then(|before| before.name());
        let is_heir = after.row.extras.replaces.is_some()
            && name_before.is_none()
            && before.as_ref().is_none_or(|before| !before.is_trashed());
        if after.name().is_some() && after.name() != name_before && !is_heir {
            self.note_naming(after.row.token_id(), now);
        }
        if let Some(lost) = before.as_ref().filter(|it| it.name().is_some() && it.name() != after.name()) {
            self.unnamed.drain(..self.unnamed.partition_point(|(at, ..)| now - *at > 2 * READ_LEASE));
            self.unnamed.extend(lost.row.names().into_iter().map(|name| (now, name, id)));
        }
        let Some(old @ Entry { row: before, .. }) = before else { return };
        if before.owner == after.row.owner && before.replicas == after.row.replicas {
            return;
        }
        let departed = self.departed.entry(id).or_default();
        // The primary that is replaced is fenced only as the take-over ends.
        if before.owner.as_ref().is_some_and(|owner| owner.taking_over) {
            departed.iter_mut().for_each(|(_, at)| *at = now);
        }
        for (node, duty) in duties_beyond(Some(old), Some(after)) {
            if matches!(duty, Duty::Owner | Duty::Replica) {
                departed.retain(|(known, _)| known != node);
                departed.push((node.clone(), now));
            }
        }
        if now - self.swept > READ_LEASE {
            self.swept = now;
            self.departed.retain(|_, nodes| {
                nodes.retain(|(_, at)| now - *at < DEPARTURES_KEPT);
                !nodes.is_empty()
            });
        }
    }

    fn note_naming(&mut self, id: DatabaseId, now: Instant) {
        self.named.insert(id, now);
        self.namings.push_back((now, id));
        if self.namings.len() > NAMINGS_MAX
            && let Some((at, oldest)) = self.namings.pop_front()
        {
            self.named_since = at;
            if self.named.get(&oldest) == Some(&at) {
                self.named.remove(&oldest);
            }
        }
    }

    /// `at` is when the table says that the database got its name, and `time` is the present by the same clock.
    pub fn naming(&self, id: DatabaseId, at: Timestamp, time: Timestamp, now: Instant) -> Naming {
        let may_be_unnoted = time.0.checked_sub(at.0).is_some_and(|age| age < NOTED_WITHIN_MS);
        match self.named.get(&id).map(|named| now - *named) {
            Some(age) if !may_be_unnoted || age.as_millis() <= NOTED_WITHIN_MS.into() => {
                Naming { at, age_min: age, is_exact: true }
            }
            None if !may_be_unnoted => Naming { at, age_min: now - self.named_since, is_exact: false },
            _ => Naming { at, ..Naming::default() },
        }
    }

    /// The databases that have lately lost this name.
    pub fn unnamed(&self, name: &str) -> Vec<DatabaseId> {
        self.unnamed.iter().filter(|(_, lost, _)| lost == name).map(|(.., id)| *id).collect()
    }

    /// The databases that have lately lost a compute.
    pub fn deserted(&self) -> Vec<DatabaseId> {
        self.departed.keys().copied().collect()
    }

    /// The computes that may still answer reads of these databases, and for how long. A new leader suspects all of them.
    pub fn ousted(
        &self,
        ids: &[DatabaseId],
        computes: impl Iterator<Item = NodeName>,
        now: Instant,
    ) -> Vec<(NodeName, Duration)> {
        let known = ids.iter().filter_map(|id| self.departed.get(id)).flatten().cloned();
        let suspects = known.chain(computes.map(|node| (node, self.began)));
        suspects.filter_map(|(node, at)| Some((node, READ_LEASE.checked_sub(now - at)?))).collect()
    }
}

#[test]
fn a_name_is_not_taken_for_new_when_the_clock_passes_its_time_again() {
    let (began, id, at) = (Instant::now(), DatabaseId(1), Timestamp(50_000));
    let mut recent = Recent::new(began);
    recent.note_naming(id, began);
    let later = began + Duration::from_secs(30);
    assert_eq!(recent.naming(id, at, Timestamp(52_000), later).age_min, later - began);
    assert_eq!(recent.naming(DatabaseId(2), at, Timestamp(52_000), later).age_min, later - began);
    assert!(!recent.naming(id, at, Timestamp(50_100), later).is_exact, "it may have been named again");
}
