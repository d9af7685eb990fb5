//! When a queue is a reason to refuse.
//!
//! A burst, a stall or a machine that others keep busy makes a long queue too, but one that goes away by itself. So
//! nothing is refused until the wait has been long throughout a second of this process's own work. From then on the
//! queue is kept short, so that the answers which are given come in good time.

use std::time::{Duration, Instant};

/// A shorter wait never begins refusals.
pub const WAIT_TOLERATED: Duration = Duration::from_secs(2);
/// In work.
const STANDS_AFTER: Duration = Duration::from_secs(1);
/// The wait that is allowed once they have begun.
pub const WAIT_GOAL: Duration = Duration::from_millis(500);
/// They end when the wait has kept below that for so long.
const CALM_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Moment {
    pub wall: Instant,
    /// A clock that runs only while the process uses the CPU, and never faster than the other.
    pub work: Duration,
}

#[derive(Default)]
pub struct Backlog {
    /// The work at which the wait grew long, and the time until which it is known to be so.
    long: Option<(Duration, Instant)>,
    sheds_until: Option<Instant>,
}

impl Backlog {
    /// Takes a newcomer's wait, which says something of the queue for as long as it `lasts`. Gives whether to refuse.
    pub fn is_excessive(&mut self, now: Moment, wait: Duration, lasts: Duration) -> bool {
        let is_excessive = if self.is_shedding(now.wall) {
            wait > WAIT_GOAL
        } else if wait > WAIT_TOLERATED {
            let since =
                self.long.filter(|(_, until)| now.wall <= *until).map_or(now.work, |(since, _)| since);
            self.long = Some((since, now.wall + lasts));
            now.work - since >= STANDS_AFTER
        } else {
            self.clear();
            false
        };
        if is_excessive {
            (self.long, self.sheds_until) = (None, Some(now.wall + CALM_AFTER));
        }
        is_excessive
    }

    /// The queue has been short.
    pub fn clear(&mut self) {
        self.long = None;
    }

    pub fn is_shedding(&self, now: Instant) -> bool {
        self.sheds_until.is_some_and(|until| now < until)
    }
}

/// The work between one departure from a queue and the next, over the last few dozen.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    last: Duration,
    seconds: f64,
    departures: f64,
}

impl Pace {
    const KEPT: f64 = 1.0 - 1.0 / 32.0;

    pub fn new(work: Duration) -> Self {
        Self { last: work, ..Self::default() }
    }

    pub fn note_departure(&mut self, work: Duration) {
        let gap = work - std::mem::replace(&mut self.last, work);
        self.seconds = Self::KEPT * self.seconds + gap.as_secs_f64();
        self.departures = Self::KEPT * self.departures + 1.0;
    }

    /// Leaves out the work until now, during which the queue was empty.
    pub fn resume(&mut self, work: Duration) {
        self.last = work;
    }

    pub fn since_departure(&self, work: Duration) -> Duration {
        work - self.last
    }

    /// It is unknown until there has been a departure.
    pub fn get(&self) -> Option<Duration> {
        (self.departures > 0.0).then(|| Duration::from_secs_f64(self.seconds / self.departures))
    }
}

/// For how long the last writers of a database worked or queued, past their first millisecond.
#[derive(Default)]
pub struct Turns([u32; 8]);

impl Turns {
    /// The longest are left out, since a migration says nothing of the writers behind it.
    const COUNTED: usize = 6;
    /// So many in a row show that turns have grown longer, as they do with each database that joins an overload.
    const TREND: usize = 3;

    pub fn note(&mut self, turn: Duration) {
        self.0.rotate_right(1);
        self.0[0] = turn.as_micros().try_into().unwrap_or(u32::MAX);
    }

    pub fn are_all_short(&self) -> bool {
        self.0 == [0; 8]
    }

    pub fn usual(&self) -> Duration {
        let mut turns = self.0;
        let latest = turns[..Self::TREND].iter().copied().fold(u32::MAX, u32::min);
        turns.sort_unstable();
        let mean = turns[..Self::COUNTED].iter().copied().map(u64::from).sum::<u64>() / Self::COUNTED as u64;
        Duration::from_micros(mean.max(latest.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each newcomer's time, the work by then, and its wait, in milliseconds. Gives the times of those refused.
    fn refused(newcomers: impl IntoIterator<Item = [u64; 3]>) -> Vec<u64> {
        let (start, mut backlog) = (Instant::now(), Backlog::default());
        let is_refused = |times: &[u64; 3]| {
            let [wall, work, wait] = times.map(Duration::from_millis);
            backlog.is_excessive(Moment { wall: start + wall, work }, wait, Duration::from_millis(200))
        };
        newcomers.into_iter().filter(is_refused).map(|[wall, ..]| wall).collect()
    }

    #[test]
    fn a_standing_queue_is_cut_short_until_it_has_been_calm() {
        let standing = (0..=10).map(|step| [100 * step, 100 * step, 3000]);
        let after = [[1100, 1100, 400], [1200, 1200, 600], [7000, 1300, 600], [7100, 1400, 3000]];
        assert_eq!(refused(standing.chain(after)), [1000, 1200]);
    }

    #[test]
    fn stalls_and_a_busy_machine_refuse_nobody() {
        let starved = (0..100).map(|step| [100 * step, 5 * step, 9000]);
        assert_eq!(refused(starved), [0; 0]);
        let stalled_again_and_again = (0..100).map(|step| [5000 * step, 2000 * step, 3000]);
        assert_eq!(refused(stalled_again_and_again), [0; 0]);
    }

    #[test]
    fn two_migrations_do_not_make_writers_slow() {
        let mut turns = Turns::default();
        (0..2).for_each(|_| turns.note(Duration::from_secs(60)));
        assert_eq!(turns.usual(), Duration::ZERO);
        (0..3).for_each(|_| turns.note(Duration::from_millis(30)));
        assert_eq!(turns.usual(), Duration::from_millis(30));
        (0..3).for_each(|_| turns.note(Duration::from_millis(30)));
        assert_eq!(turns.usual(), Duration::from_millis(30));
    }
}
