//! The chores that rows need, and whose turn it is. No I/O.
//!
//! A lost zone leaves every awake database with a chore or two. Only those under way have a task, and one that its row
//! stops needing just leaves the list. So the others cost nothing while they wait, however often the fleet changes.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidewell_catalog_state::leader::Chore;
use tidewell_core::DatabaseId;
use tokio::time::Instant;

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// How many of a kind that no client waits for may be under way, while the leader is behind with the others.
const AT_ONCE_IF_PRESSED: usize = 16;
const TAKE_OVERS_FOR_A_COMPUTE: usize = 64;

/// What decides how many chores may be under way.
#[derive(Clone, Copy)]
pub struct Room {
    /// Work that clients may be waiting for has to queue.
    pub is_pressed: bool,
    /// The computes that take work, or none while commands queue.
    pub computes: usize,
}

fn at_once(chore: Chore, room: Room) -> usize {
    match chore {
        Chore::Repair | Chore::RollOver | Chore::ExpirePins if room.is_pressed => AT_ONCE_IF_PRESSED,
        Chore::Repair | Chore::GiveUp => 1024,
        Chore::TakeOver => (TAKE_OVERS_FOR_A_COMPUTE * room.computes).clamp(256, 1024),
        Chore::AssignPageServer | Chore::Vacate | Chore::Bury | Chore::ExpirePins => 256,
        Chore::RollOver | Chore::DropReplica => 64,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It starts then, if it has a turn.
    Due(Instant),
    UnderWay {
        is_needed: bool,
    },
    /// After an attempt. Its row is then reviewed.
    Pausing(Instant),
    Rested,
}

struct Task {
    chore: Chore,
    stage: Stage,
    attempts: u32,
}

#[derive(Default)]
pub struct Agenda {
    tasks: FxHashMap<DatabaseId, Vec<Task>>,
    count: usize,
    due: [BTreeSet<(Instant, DatabaseId)>; Chore::ALL.len()],
    under_way: [usize; Chore::ALL.len()],
    pausing: BTreeSet<(Instant, DatabaseId, Chore)>,
    /// The pauses that end by then are over.
    hurried_to: Option<Instant>,
}

impl Agenda {
    pub fn len(&self) -> usize {
        self.count
    }

    /// Takes in all that a row needs now. `start` says when a chore's next attempt may begin. Gives whether any was added.
    pub fn review(
        &mut self,
        id: DatabaseId,
        needed: &[Chore],
        mut start: impl FnMut(Chore) -> Instant,
    ) -> bool {
        let mut tasks = self.tasks.remove(&id).unwrap_or_default();
        self.count -= tasks.len();
        tasks.retain_mut(|task| match (&mut task.stage, needed.contains(&task.chore)) {
            (Stage::UnderWay { is_needed }, now) => {
                *is_needed = now;
                true
            }
            (_, true) => true,
            (Stage::Due(at), false) => !self.due[task.chore as usize].remove(&(*at, id)),
            (Stage::Pausing(until), false) => !self.pausing.remove(&(*until, id, task.chore)),
            (Stage::Rested, false) => false,
        });
        for &chore in needed {
            if tasks.iter().all(|task| task.chore != chore) {
                tasks.push(Task { chore, stage: Stage::Rested, attempts: 0 });
            }
        }
        let mut has_added = false;
        for task in tasks.iter_mut().filter(|task| task.stage == Stage::Rested) {
            let at = start(task.chore);
            (task.stage, has_added) = (Stage::Due(at), self.due[task.chore as usize].insert((at, id)));
        }
        self.count += tasks.len();
        if !tasks.is_empty() {
            self.tasks.insert(id, tasks);
        }
        has_added
    }

    fn task(&mut self, id: DatabaseId, chore: Chore) -> &mut Task {
        let tasks = self.tasks.get_mut(&id).into_iter().flatten();
        tasks.into_iter().find(|task| task.chore == chore).expect("a listed chore has a task")
    }

    /// When the first of each kind that has a free turn is due.
    fn firsts(&self, room: Room) -> impl Iterator<Item = (Instant, Chore)> {
        let free = Chore::ALL.into_iter().filter(move |it| self.under_way[*it as usize] < at_once(*it, room));
        free.filter_map(|chore| Some((self.due[chore as usize].first()?.0, chore)))
    }

    /// Whether take-overs or new page servers, for which a client may come at any moment, wait for their turns.
    pub fn is_behind(&self) -> bool {
        [Chore::TakeOver, Chore::AssignPageServer].iter().any(|chore| !self.due[*chore as usize].is_empty())
    }

    /// Gives a chore to attempt, and how many attempts it has had. [`Self::end`] must follow.
    pub fn begin(&mut self, now: Instant, room: Room) -> Option<(DatabaseId, Chore, u32)> {
        let (_, chore) = self.firsts(room).filter(|(at, _)| *at <= now).min()?;
        let (_, id) = self.due[chore as usize].pop_first()?;
        self.under_way[chore as usize] += 1;
        let task = self.task(id, chore);
        task.stage = Stage::UnderWay { is_needed: true };
        Some((id, chore, task.attempts))
    }

    /// Gives whether the row still needed it at its last review.
    pub fn end(&mut self, id: DatabaseId, chore: Chore, now: Instant) -> bool {
        self.under_way[chore as usize] -= 1;
        let task = self.task(id, chore);
        let is_needed = task.stage == Stage::UnderWay { is_needed: true };
        if is_needed {
            let pause = PAUSE_MAX.min(PAUSE_MIN.saturating_mul(2u32.saturating_pow(task.attempts)));
            let until = now + pause.mul_f64(rand::random_range(0.5..1.0));
            (task.stage, task.attempts) = (Stage::Pausing(until), task.attempts + 1);
            self.pausing.insert((until, id, chore));
        } else if let Some(mut tasks) = self.tasks.remove(&id) {
            tasks.retain(|task| task.chore != chore);
            self.count -= 1;
            self.tasks.extend((!tasks.is_empty()).then_some((id, tasks)));
        }
        is_needed
    }

    /// Ends every pause, since the fleet has changed.
    pub fn hurry(&mut self) {
        self.hurried_to = self.pausing.last().map(|(until, ..)| *until);
    }

    /// Gives a row one of whose chores has paused for long enough. Its review must follow.
    pub fn rested(&mut self, now: Instant) -> Option<DatabaseId> {
        let first = self.pausing.first().filter(|(until, ..)| Some(*until) <= self.hurried_to.max(Some(now)));
        let Some(&(_, id, chore)) = first else {
            self.hurried_to = None;
            return None;
        };
        self.pausing.pop_first();
        self.task(id, chore).stage = Stage::Rested;
        Some(id)
    }

    /// When there is next something to do, unless a chore is added or ends before.
    pub fn next_at(&self, room: Room) -> Option<Instant> {
        self.firsts(room).map(|(at, _)| at).chain(self.pausing.first().map(|(until, ..)| *until)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Room = Room { is_pressed: false, computes: 3 };
    const PRESSED: Room = Room { is_pressed: true, ..CALM };
    const DB: DatabaseId = DatabaseId(1);

    #[test]
    fn a_chore_has_one_attempt_at_a_time_and_leaves_once_it_is_not_needed() {
        let (mut agenda, now) = (Agenda::default(), Instant::now());
        assert!(agenda.review(DB, &[Chore::TakeOver, Chore::Repair], |_| now));
        assert!(!agenda.review(DB, &[Chore::TakeOver], |_| now));
        assert_eq!(agenda.begin(now, CALM), Some((DB, Chore::TakeOver, 0)));
        agenda.review(DB, &[], |_| now);
        agenda.review(DB, &[Chore::TakeOver], |_| now);
        assert_eq!(agenda.begin(now, CALM), None);
        assert!(agenda.end(DB, Chore::TakeOver, now));

        // Neither a review nor a turn cuts its pause short, but a change of the fleet does.
        agenda.review(DB, &[Chore::TakeOver], |_| now);
        assert_eq!((agenda.rested(now), agenda.begin(now, CALM)), (None, None));
        agenda.hurry();
        assert_eq!([agenda.rested(now), agenda.rested(now)], [Some(DB), None]);
        agenda.review(DB, &[Chore::TakeOver], |_| now);
        assert_eq!(agenda.begin(now, CALM), Some((DB, Chore::TakeOver, 1)));
        agenda.review(DB, &[], |_| now);
        assert!(!agenda.end(DB, Chore::TakeOver, now));
        assert_eq!((agenda.len(), agenda.tasks.len(), agenda.next_at(CALM)), (0, 0, None));
    }

    #[test]
    fn repairs_give_way_but_never_stop() {
        let (mut agenda, now) = (Agenda::default(), Instant::now());
        (0..2000)
            .for_each(|id| _ = agenda.review(DatabaseId(id), &[Chore::TakeOver, Chore::Repair], |_| now));
        let begun = Vec::from_iter(std::iter::from_fn(|| agenda.begin(now, PRESSED)).map(|it| it.1));
        let count = |chore| begun.iter().filter(|it| **it == chore).count();
        assert_eq!([Chore::TakeOver, Chore::Repair].map(count), [256, AT_ONCE_IF_PRESSED]);
        assert!(agenda.is_behind());
        assert_eq!([agenda.next_at(PRESSED), agenda.next_at(CALM)], [None, Some(now)]);
    }
}
