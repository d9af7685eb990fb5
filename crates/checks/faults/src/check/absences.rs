//! When each database may have been deleted, and when it must have been.

use std::collections::HashMap;
use std::ops::Range;

use crate::model::Life;
use crate::record::{Event, Micros, What};

const NEVER: Micros = Micros::MAX;

/// From a deletion to the undeletion that follows it, if any does.
struct Absence {
    /// From when the first deletion was sent, until an undeletion was acknowledged.
    possible: Range<Micros>,
    /// From when a deletion was acknowledged or found it gone, until the first undeletion was sent.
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
            let is_deletion = matches!(event.what, What::Delete { .. });
            if is_deletion && absences.last().is_none_or(|last| last.possible.end != NEVER) {
                absences.push(Absence { possible: event.start..NEVER, certain: NEVER..NEVER });
            }
            let Some(last) = absences.last_mut().filter(|last| last.possible.end == NEVER) else { continue };
            if is_deletion {
                let is_gone = failure.as_ref().is_none_or(|failure| failure.status == 404);
                let gone = if is_gone { event.end } else { NEVER };
                last.certain.start = last.certain.start.min(gone);
            } else {
                (last.possible.end, last.certain.end) = (acknowledged, last.certain.end.min(event.start));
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

    pub fn must_meet(&self, event: &Event) -> bool {
        self.of(event).iter().any(|it| event.start > it.certain.start && event.end < it.certain.end)
    }
}
