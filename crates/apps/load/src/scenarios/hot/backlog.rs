//! How far writers fell behind, and when they had caught up.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::Report;

/// A writer is *behind* while one of its commits has waited this long.
const LATE: Duration = Duration::from_secs(1);

/// One writer's longest wait, and when its last late commit ended.
#[derive(Default)]
pub struct Backlog(Mutex<(Duration, Option<Instant>)>);

impl Backlog {
    pub fn note(&self, due: Instant, ended: Instant) {
        let (longest, behind_until) = &mut *self.0.lock();
        *longest = (ended - due).max(*longest);
        *behind_until = (ended - due >= LATE).then_some(ended).max(*behind_until);
    }
}

/// Reports on commits that were due in `period`, and starts afresh.
pub fn report<'a>(
    report: &Report,
    group: &str,
    all: impl Iterator<Item = &'a Backlog>,
    period: Range<Instant>,
) {
    let taken = all.map(|backlog| std::mem::take(&mut *backlog.0.lock()));
    let (longest, behind_until) = taken.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))).unwrap_or_default();
    report.figure(group, "longest wait in s", longest.as_secs_f64());
    let (name, moment) = match behind_until.unwrap_or(period.start) {
        moment if moment < period.end => ("caught up after s", moment),
        _ => ("still behind after s", period.end),
    };
    report.figure(group, name, (moment - period.start).as_secs_f64());
}

#[test]
fn writers_have_caught_up_once_the_last_late_commit_of_any_has_ended() {
    let (writers, start) = (<[Backlog; 2]>::default(), Instant::now());
    let at = |tenths: u64| start + Duration::from_millis(100 * tenths);
    let told = |commits: &[(usize, u64, u64)]| {
        commits.iter().for_each(|&(writer, due, ended)| writers[writer].note(at(due), at(ended)));
        let figures = Report::default();
        report(&figures, "cold", writers.iter(), start..at(300));
        figures.to_string().lines().next().unwrap().to_owned()
    };
    let commits = [(0, 0, 120), (1, 190, 210), (0, 250, 255)];
    assert_eq!(told(&commits), "cold: longest wait in s 12, caught up after s 21");
    assert_eq!(told(&[(1, 200, 310)]), "cold: longest wait in s 11, still behind after s 30");
}
