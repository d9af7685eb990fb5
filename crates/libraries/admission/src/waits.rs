//! How long requests have really waited for the CPU, wherever they did, and what that promises a newcomer.
//!
//! The pace of departures foretells a wait early, but only for seats, and only if requests are alike. A measured wait comes
//! later, and holds for any mix. It is taken to grow with the number of requests in progress.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tidewell_core::TeamId;

/// Less than a queue must stand for, so that no single report begins refusals.
const REPORT_LASTS: Duration = Duration::from_millis(500);

/// The requests in progress that are watched, of one team or of all.
#[derive(Default)]
pub struct Crowd {
    count: u32,
    /// For long requests and for short ones: the worst recent wait for each of the crowd, and until when it counts.
    worst: [Option<(Duration, Instant)>; 2],
}

impl Crowd {
    fn note(&mut self, now: Instant, wait: Duration, count_before: u32, is_short: bool) {
        let (pace, worst) = (wait / self.count.max(count_before), &mut self.worst[usize::from(is_short)]);
        if worst.is_none_or(|(worst, until)| pace >= worst || now >= until) {
            *worst = Some((pace, now + REPORT_LASTS));
        }
    }

    pub fn count(&self) -> usize {
        self.count as usize
    }

    pub fn pace(&self, now: Instant) -> Duration {
        self.pace_of(now, false).max(self.pace_of(now, true))
    }

    pub fn pace_of(&self, now: Instant, is_short: bool) -> Duration {
        self.worst[usize::from(is_short)].filter(|(_, until)| now < *until).map_or(Duration::ZERO, |it| it.0)
    }
}

/// A watched request.
pub struct Entry {
    team: TeamId,
    /// The most that it has seen, of all and of its team. A queue that drains would otherwise seem to slow down.
    counts: [u32; 2],
}

#[derive(Default)]
pub struct Waits {
    pub all: Crowd,
    teams: FxHashMap<TeamId, Crowd>,
}

impl Waits {
    pub fn of(&self, team: TeamId) -> Option<&Crowd> {
        self.teams.get(&team)
    }

    pub fn enter(&mut self, team: TeamId) -> Entry {
        let counts = [&mut self.all, self.teams.entry(team).or_default()].map(|crowd| {
            crowd.count += 1;
            crowd.count
        });
        Entry { team, counts }
    }

    pub fn note(&mut self, now: Instant, entry: &mut Entry, wait: Duration, is_short: bool) {
        let team = self.teams.get_mut(&entry.team).expect("it has entered");
        for (crowd, before) in [&mut self.all, team].into_iter().zip(&mut entry.counts) {
            crowd.note(now, wait, *before, is_short);
            *before = crowd.count.max(*before);
        }
    }

    pub fn leave(&mut self, entry: &Entry) {
        let team = self.teams.get_mut(&entry.team).expect("it has entered");
        (team.count, self.all.count) = (team.count - 1, self.all.count - 1);
        if team.count == 0 {
            self.teams.remove(&entry.team);
        }
    }
}
