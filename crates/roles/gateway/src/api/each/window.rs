//! Which of a migration's visits may begin, and what those that have ended add up to.
//!
//! Visits end in any order, but a cursor can only pass those that have all ended.

use std::collections::VecDeque;

use tidewell_wire::migrations::{Cursor, Failed, Progress};

use super::{AT_ONCE_MAX, GROWTH};

const FAILURES_LISTED_MAX: usize = 100;
/// How far the others may get ahead of a slow visit.
const AHEAD_MAX: usize = 100_000;

pub enum Outcome {
    /// It took the script, or may have.
    Applied,
    HadIt,
    /// It has been deleted, or has left the selection.
    Gone,
    /// It has been counted before.
    Uncounted,
    Failed(Failed),
}

pub struct Window {
    pub progress: Progress,
    failures_max: u64,
    /// With those ahead of the cursor.
    failed: u64,
    width: usize,
    running: usize,
    /// The number of the first of `visits`.
    first: usize,
    visits: VecDeque<(Cursor, Option<Outcome>)>,
}

impl Window {
    pub fn new(progress: Progress, failures_max: u64) -> Self {
        let progress = Progress { migrated_ahead: 0, ..progress };
        Self {
            failed: progress.failed,
            progress,
            failures_max,
            width: 1,
            running: 0,
            first: 0,
            visits: VecDeque::new(),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failed >= self.failures_max
    }

    pub fn has_room(&self) -> bool {
        !self.has_failed() && self.running < self.width && self.visits.len() < AHEAD_MAX
    }

    /// Gives the visit's number. `past` is the cursor that passes it.
    pub fn begin(&mut self, past: Cursor) -> usize {
        self.running += 1;
        self.visits.push_back((past, None));
        self.first + self.visits.len() - 1
    }

    pub fn end(&mut self, number: usize, outcome: Outcome) {
        let progress = &mut self.progress;
        self.running -= 1;
        match outcome {
            Outcome::Applied | Outcome::HadIt => progress.migrated_ahead += 1,
            Outcome::Gone | Outcome::Uncounted => {}
            Outcome::Failed(_) => self.failed += 1,
        }
        if !matches!(outcome, Outcome::Failed(_)) {
            self.width = AT_ONCE_MAX.min(self.width + GROWTH);
        }
        self.visits[number - self.first].1 = Some(outcome);
        while let Some((past, Some(outcome))) = self.visits.pop_front_if(|(_, outcome)| outcome.is_some()) {
            (progress.cursor, self.first) = (past, self.first + 1);
            match outcome {
                Outcome::Applied | Outcome::HadIt => {
                    progress.migrated += 1;
                    progress.migrated_ahead -= 1;
                }
                Outcome::Gone | Outcome::Uncounted => {}
                // It was both listed and a newcomer.
                Outcome::Failed(failed)
                    if progress.failures.iter().any(|it| it.database == failed.database) =>
                {
                    self.failed -= 1
                }
                Outcome::Failed(failed) => {
                    progress.failed += 1;
                    progress.failures.push(failed);
                    progress.failures.truncate(FAILURES_LISTED_MAX);
                }
            }
        }
    }
}

#[test]
fn it_opens_with_successes_and_passes_no_visit_that_is_under_way() {
    let mut window = Window::new(Progress::default(), 1);
    let first = window.begin(Cursor::Newcomer(1));
    assert!(!window.has_room());
    window.end(first, Outcome::Applied);
    let [slow, quick, bad] = [2, 3, 4].map(|past| window.begin(Cursor::Newcomer(past)));
    window.end(quick, Outcome::HadIt);
    assert!(window.has_room());
    window.end(bad, Outcome::Failed(Failed { database: "d".into(), code: "c".into(), message: "m".into() }));
    let counts = |it: &Progress| (it.cursor.clone(), [it.migrated, it.migrated_ahead, it.failed]);
    assert_eq!((window.has_room(), counts(&window.progress)), (false, (Cursor::Newcomer(1), [1, 1, 0])));
    window.end(slow, Outcome::Applied);
    assert_eq!(counts(&window.progress), (Cursor::Newcomer(4), [3, 0, 1]));
}
