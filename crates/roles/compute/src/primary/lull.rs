//! Holds commits for a moment, so that an embedded replica's pull can end.
//!
//! A pull ends only when a request finds nothing new. Gateways report each answer, and a pull shows as a chain of answers
//! in which each begins where the last ended. Once a chain is long, commits wait for as long as three of its links take.
//! Nothing here decides what a pull is told, so a wrong guess costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::Position;
use tidewell_wire::sync::NotePull;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// A pull with so many answers gets a lull, which ends once the pulls that have reached the tip have.
const ANSWERS_FOR_A_LULL: u32 = 4;
const LULL_MIN: Duration = Duration::from_millis(20);
const LULL_MAX: Duration = Duration::from_secs(3);
/// Any token that may read can cause lulls, so each is paid for by this many times its length.
const PRICE: u32 = 10;
/// No lull begins while more is owed. A transaction through a replica has several pulls in a row.
const CREDIT: Duration = Duration::from_secs(10);
const POSITIONS_KEPT: usize = 1024;

#[derive(Default)]
pub struct Lulls {
    /// Absent until a replica pulls.
    pulls: Mutex<Option<Box<Pulls>>>,
    ended: Notify,
}

impl Lulls {
    pub fn note(&self, answer: &NotePull) {
        let now = Instant::now();
        self.pulls.lock().get_or_insert_with(|| Pulls::new(now).into()).note(answer, now);
        self.ended.notify_waiters();
    }

    /// Returns once commits may go on.
    pub async fn pass(&self) {
        let end = || self.pulls.lock().as_ref().map(|pulls| pulls.ends).filter(|end| *end > Instant::now());
        while end().is_some() {
            let ended = self.ended.notified();
            if let Some(end) = end() {
                Box::pin(timeout_at(end, ended)).await.ok();
            }
        }
    }
}

/// The pulls that have reached one position.
#[derive(Clone, Copy)]
struct Arrivals {
    first: Instant,
    count: u32,
    /// How many requests have found nothing new there. A replica may make any number.
    polls: u32,
    /// The most that any of them had had.
    answers: u32,
}

struct Pulls {
    arrivals: BTreeMap<Position, Arrivals>,
    /// The latest lull.
    began: Instant,
    ends: Instant,
    /// It lasts its full time.
    is_firm: bool,
    /// Some pull that it was for has gone on, so a quicker replica may have ended it. The next is then firm.
    has_failed: bool,
    /// When the lulls before it are paid for.
    paid: Instant,
}

impl Pulls {
    fn new(now: Instant) -> Self {
        Self {
            arrivals: BTreeMap::new(),
            began: now,
            ends: now,
            is_firm: false,
            has_failed: false,
            paid: now,
        }
    }

    fn note(&mut self, &NotePull { held, reached, streak, .. }: &NotePull, now: Instant) {
        let none = Arrivals { first: now, count: 0, polls: 0, answers: 0 };
        let Some(reached) = reached else {
            let Some(arrivals) = self.arrivals.get_mut(&held) else { return };
            arrivals.polls = arrivals.polls.saturating_add(1);
            if !self.is_firm && arrivals.polls >= arrivals.count {
                self.ends = self.ends.min(now);
            }
            return;
        };
        let before = self.arrivals.get(&held).copied().unwrap_or(none);
        let answers = match before {
            Arrivals { count, polls, answers, .. } if polls < count => streak.max(answers.saturating_add(1)),
            Arrivals { count: 1, .. } => 1,
            // The polls may all have been another replica's.
            _ => streak,
        };
        let arrivals = self.arrivals.entry(reached).or_insert(none);
        (arrivals.count, arrivals.answers) =
            (arrivals.count.saturating_add(1), arrivals.answers.max(answers));
        if self.arrivals.len() > POSITIONS_KEPT {
            self.arrivals.pop_first();
        }
        if answers < ANSWERS_FOR_A_LULL {
            return;
        } else if now >= self.ends {
            self.has_failed |= (self.began..self.ends).contains(&before.first);
            let paid = self.paid.max(self.began) + (self.ends - self.began) * PRICE;
            if paid > now + CREDIT {
                return;
            }
            (self.began, self.paid, self.is_firm) = (now, paid, std::mem::take(&mut self.has_failed));
        }
        let link = if before.count == 0 { LULL_MAX } else { now - before.first };
        self.ends = self.ends.max(now + LULL_MIN + 3 * link).min(self.began + LULL_MAX);
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::DatabaseId;

    use super::*;

    fn answer(held: u64, reached: Option<u64>, streak: u32) -> NotePull {
        NotePull { database: DatabaseId(1), held: Position(held), reached: reached.map(Position), streak }
    }

    #[test]
    fn a_pull_that_never_ends_holds_commits_for_a_tenth_of_the_time() {
        let start = Instant::now();
        let mut pulls = Pulls::new(start);
        let is_held = |step: &u32| {
            let now = start + *step * Duration::from_millis(100);
            pulls.note(&answer((*step).into(), Some(u64::from(*step) + 1), 1), now);
            pulls.ends > now
        };
        let held = (0..3000).filter(is_held).count();
        assert!((300..=340).contains(&held), "{held}");
    }

    #[test]
    fn a_quick_replicas_polls_end_only_the_first_lull_of_a_slow_one() {
        let start = Instant::now();
        let mut pulls = Pulls::new(start);
        let outlasts_the_poll = |step: u32| {
            let (now, reached) = (start + step * Duration::from_millis(100), u64::from(step) + 1);
            for streak in [1, step] {
                pulls.note(&answer(step.into(), Some(reached), streak), now);
            }
            (0..2).for_each(|_| pulls.note(&answer(reached, None, 0), now + LULL_MIN));
            pulls.ends > now + LULL_MIN
        };
        assert_eq!([1, 2, 3, 4, 5].map(outlasts_the_poll), [false, false, false, false, true]);
    }

    /// A proxy may send all the requests that find news over one connection.
    #[test]
    fn pulls_that_end_by_themselves_hold_nothing() {
        let now = Instant::now();
        let mut pulls = Pulls::new(now);
        for step in 0..100 {
            pulls.note(&answer(step, Some(step + 1), step as u32 + 1), now);
            assert!(pulls.ends <= now);
            pulls.note(&answer(step + 1, None, 0), now);
        }
    }
}
