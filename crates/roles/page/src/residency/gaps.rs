//! The databases that are to be copied, in the order of their turns. No I/O.
//!
//! A gap's place depends on much that changes. So it is worked out when the queue is next asked after the gap has been noted,
//! and again when its turn has come.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::{DatabaseId, TeamId};
use tokio::time::Instant;

/// Each has its own copying tasks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    Residents,
    Unasked,
    /// For footholds that a caller waits for.
    Awaited,
}

/// The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    /// Somebody waits for a warmed one.
    pub is_unwarmed: bool,
    pub has_core: bool,
    pub lacking_bytes_a_wake: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Due(Lane, TeamId, Rank),
    PausedUntil(Instant),
    InHand,
}

#[derive(Default)]
pub(super) struct Gaps {
    /// Those that have just been noted have no place yet.
    places: BTreeMap<DatabaseId, Option<Place>>,
    noted: BTreeSet<DatabaseId>,
    paused: BTreeSet<(Instant, DatabaseId)>,
    lanes: [Turns; 3],
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn contains(&self, id: &DatabaseId) -> bool {
        self.places.contains_key(id)
    }

    pub fn insert(&mut self, id: DatabaseId) {
        self.remove(&id);
        self.places.insert(id, None);
        self.noted.insert(id);
    }

    pub fn remove(&mut self, id: &DatabaseId) {
        match self.places.remove(id) {
            Some(None) => _ = self.noted.remove(id),
            Some(Some(Place::PausedUntil(at))) => _ = self.paused.remove(&(at, *id)),
            Some(Some(Place::Due(lane, team, rank))) => {
                self.lanes[lane as usize].change(team, |line| _ = line.gaps.remove(&(rank, *id)))
            }
            Some(Some(Place::InHand)) | None => {}
        }
    }

    fn put(&mut self, id: DatabaseId, place: Place) {
        self.remove(&id);
        self.places.insert(id, Some(place));
        match place {
            Place::Due(lane, team, rank) => {
                self.lanes[lane as usize].change(team, |line| _ = line.gaps.insert((rank, id)))
            }
            Place::PausedUntil(at) => _ = self.paused.insert((at, id)),
            Place::InHand => {}
        }
    }

    /// Gives a lane's next gap, which is in hand until it is noted again.
    pub fn take(&mut self, lane: Lane, place_of: impl Fn(DatabaseId) -> Place) -> Option<DatabaseId> {
        while let Some(&(_, id)) = self.paused.first().filter(|(at, _)| *at <= Instant::now()) {
            self.insert(id);
        }
        for id in std::mem::take(&mut self.noted) {
            self.put(id, place_of(id));
        }
        loop {
            let &(_, _, id, team) = self.lanes[lane as usize].order.first()?;
            match place_of(id) {
                Place::Due(its, ..) if its == lane => {
                    self.lanes[lane as usize].serve(team);
                    self.put(id, Place::InHand);
                    return Some(id);
                }
                place => self.put(id, place),
            }
        }
    }
}

/// The team that was served longest ago goes next, and of those that never were, the one with the best gap.
#[derive(Default)]
struct Turns {
    lines: BTreeMap<TeamId, Line>,
    /// Each line's last turn and first gap.
    order: BTreeSet<(u64, Rank, DatabaseId, TeamId)>,
    /// The teams that had the last turns. A line is often empty while its one gap is in hand.
    served: BTreeMap<TeamId, u64>,
    turns: u64,
}

struct Line {
    last_turn: u64,
    gaps: BTreeSet<(Rank, DatabaseId)>,
}

impl Turns {
    fn change(&mut self, team: TeamId, change: impl FnOnce(&mut Line)) {
        let new = Line { last_turn: self.served.get(&team).copied().unwrap_or(0), gaps: BTreeSet::new() };
        let line = self.lines.entry(team).or_insert(new);
        let first = |line: &Line| line.gaps.first().map(|&(rank, id)| (line.last_turn, rank, id, team));
        first(line).map(|old| self.order.remove(&old));
        change(line);
        match first(line) {
            Some(new) => _ = self.order.insert(new),
            None => _ = self.lines.remove(&team),
        }
    }

    fn serve(&mut self, team: TeamId) {
        const REMEMBERED: u64 = 1024;
        self.turns += 1;
        let turn = self.turns;
        if turn.is_multiple_of(REMEMBERED) {
            self.served.retain(|_, last| *last + REMEMBERED > turn);
        }
        self.served.insert(team, turn);
        self.change(team, |line| line.last_turn = turn);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::iter::from_fn;
    use std::time::Duration;

    use super::*;

    fn due(lane: Lane, team: &str, lacking_bytes_a_wake: u128) -> Place {
        let rank =
            Rank { is_unwarmed: true, has_core: true, lacking_bytes_a_wake: lacking_bytes_a_wake as u64 };
        Place::Due(lane, TeamId::of(team), rank)
    }

    fn of(ids: impl IntoIterator<Item = u128>) -> Gaps {
        let mut gaps = Gaps::default();
        ids.into_iter().for_each(|id| gaps.insert(DatabaseId(id)));
        gaps
    }

    #[test]
    fn teams_take_turns_with_their_best_gaps_and_one_that_comes_back_waits_for_the_others() {
        let place_of = |DatabaseId(id)| due(Lane::Unasked, ["a", "b", "c"][id as usize / 10], 100 - id);
        let mut gaps = of([1, 2, 3, 11, 12, 21]);
        let order = from_fn(|| {
            let id = gaps.take(Lane::Unasked, place_of)?;
            if id.0 == 21 {
                gaps.insert(id)
            } else {
                gaps.remove(&id)
            }
            Some(id.0)
        });
        assert_eq!(Vec::from_iter(order.take(8)), [21, 12, 3, 21, 11, 2, 21, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_gap_waits_out_its_pause_and_follows_its_lane() {
        let (id, pause) = (DatabaseId(1), Duration::from_secs(5));
        let (mut gaps, until) = (of([1]), Instant::now() + pause);
        assert_eq!(gaps.take(Lane::Awaited, |_| Place::PausedUntil(until)), None);
        assert_eq!(gaps.take(Lane::Awaited, |_| due(Lane::Awaited, "a", 1)), None);
        tokio::time::sleep(pause).await;
        assert_eq!(gaps.take(Lane::Residents, |_| due(Lane::Awaited, "a", 1)), None);
        assert_eq!(gaps.take(Lane::Awaited, |_| due(Lane::Unasked, "a", 1)), None);
        assert_eq!(gaps.take(Lane::Unasked, |_| due(Lane::Unasked, "a", 1)), Some(id));
        assert_eq!(gaps.take(Lane::Unasked, |_| due(Lane::Unasked, "a", 1)), None);
        assert!(gaps.contains(&id));
    }

    #[test]
    fn each_of_many_gaps_is_placed_twice() {
        let (mut gaps, placed) = (of(0..10_000), Cell::new(0));
        let place_of = |DatabaseId(id)| {
            placed.set(placed.get() + 1);
            due(Lane::Unasked, &format!("team-{}", id % 3000), id)
        };
        while let Some(id) = gaps.take(Lane::Unasked, place_of) {
            assert_eq!(gaps.take(Lane::Residents, place_of), None);
            gaps.remove(&id);
        }
        assert_eq!((placed.get(), gaps.is_empty()), (20_000, true));
    }
}
