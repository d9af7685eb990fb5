//! When each database may have been deleted, and when it must have been.

use std::collections::HashMap;
use std::ops::Range;

use crate::record::{Event, Life, Micros, What};

const NEVER: Micros = Micros::MAX;

/// From a deletion to the undeletion that follows it, if any does.
struct Absence {
    /// From when the first deletion was sent, until an undeletion was acknowledged.
    possible: Range<Micros>,
    /// From when a deletion was acknowledged, until the first undeletion was sent.
    certain: Range<Micros>,
}

pub struct Absences(HashMap<Life, Vec<Absence>>);

impl Absences {
    pub fn gather(events: &[Event]) -> Self {
        let mut lives: HashMap<Life, Vec<Absence>> = HashMap::new();
        for event in events {
            let (What::Delete { failure } | What::Undelete { failure }) = &event.what else { continue };
            let acknowledged = if failure.is_none() { event.end } else { NEVER };
            let absences = lives.entry(event.life).or_default();
            match (&event.what, absences.last_mut().filter(|last| last.possible.end == NEVER)) {
                (What::Delete { .. }, None) => {
                    absences.push(Absence { possible: event.start..NEVER, certain: acknowledged..NEVER })
                }
                (What::Delete { .. }, Some(last)) => {
                    last.certain.start = last.certain.start.min(acknowledged)
                }
                (_, Some(last)) => {
                    (last.possible.end, last.certain.end) = (acknowledged, last.certain.end.min(event.start))
                }
                (_, None) => {}
            }
        }
        Self(lives)
    }

    fn of(&self, event: &Event) -> &[Absence] {
        self.0.get(&event.life).map_or(&[], Vec::as_slice)
    }

    pub fn may_meet(&self, event: &Event) -> bool {
        self.of(event).iter().any(|it| it.possible.start < event.end && event.start < it.possible.end)
    }

    /// `lag` is how long whoever answered may take to hear of a deletion.
    pub fn must_meet(&self, event: &Event, lag: Micros) -> bool {
        let within =
            |it: &Absence| event.start > it.certain.start.saturating_add(lag) && event.end < it.certain.end;
        self.of(event).iter().any(within)
    }
}
