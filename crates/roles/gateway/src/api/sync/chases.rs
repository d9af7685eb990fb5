//! Finds the embedded replicas that pass generations no faster than their database begins new ones.
//!
//! Requests don't say which pull they belong to, so this is a guess. A wrong one costs pages or time, and no commit.

use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_core::{DatabaseId, Position};
use tokio::time::Instant;

use super::Tip;
use super::numbering::COMMITS_A_GENERATION;

const CHASES_MAX: usize = 16_384;
/// Other gateways may have served so many generations since this one last saw a pull.
const UNSEEN_GENERATIONS_MAX: u32 = 16;
const SILENCE_MAX: Duration = Duration::from_secs(30);
const JUDGED_COMMITS_MIN: u64 = 3 * COMMITS_A_GENERATION;
const STREAK_MAX: u32 = 8;

/// Counts a connection's requests in a row that came after an ending, and found newer commits.
#[derive(Default)]
pub struct Streak(Mutex<Option<(DatabaseId, u32)>>);

impl Streak {
    /// Counts one, and says whether its pull must end.
    pub fn is_too_long(&self, database: DatabaseId) -> bool {
        let mut streak = self.0.lock();
        let requests = streak.map_or(1, |(_, requests)| requests + 1);
        *streak = (requests < STREAK_MAX).then_some((database, requests));
        streak.is_none()
    }

    pub fn end(&self, database: DatabaseId) {
        self.0.lock().take_if(|(last, _)| *last == database);
    }
}

/// Each is under the generation that it last asked for.
pub struct Chases(Cache<(DatabaseId, u32), Chase>);

#[derive(Clone)]
struct Chase {
    first: Sighting,
    last: Sighting,
    is_lost: bool,
}

#[derive(Clone, Copy)]
struct Sighting {
    copy: Position,
    newest: Position,
    time: Instant,
}

impl Default for Chases {
    fn default() -> Self {
        Self(Cache::new(CHASES_MAX))
    }
}

impl Chases {
    /// Notes a request of a copy that is generations behind, and says whether its pull should stop going through them.
    ///
    /// That costs the copy every page. So a pull is judged only once it has passed a commit for each page.
    pub fn is_lost(&self, tip: &Tip, generation: u32, copy: Position) -> bool {
        let last = Sighting { copy, newest: tip.newest, time: Instant::now() };
        // Copies that pull side by side share one entry, which the first of them has already moved on.
        let first = (generation.saturating_sub(UNSEEN_GENERATIONS_MAX)..generation)
            .rev()
            .chain([generation])
            .filter_map(|earlier| self.0.remove(&(tip.row.id, earlier)))
            .filter(|((_, asked), chase)| *asked == generation || !chase.is_lost)
            .find(|(_, chase)| copy < chase.last.newest && chase.last.time.elapsed() < SILENCE_MAX)
            .map_or(last, |(_, chase)| chase.first);
        let (passed, made) =
            (copy.0.saturating_sub(first.copy.0), tip.newest.0.saturating_sub(first.newest.0));
        let is_due = passed >= JUDGED_COMMITS_MIN.max(tip.page_count.into());
        // A narrow lead would take many times as long to close as it took to open.
        let is_lost = is_due && 4 * made >= 3 * passed;
        let first = if is_due && !is_lost { last } else { first };
        self.0.insert((tip.row.id, generation), Chase { first, last, is_lost });
        is_lost
    }
}

#[cfg(test)]
mod tests {
    use tidewell_wire::row::Row;

    use super::*;

    /// The generation at which a pull that begins 5,000 commits behind is given up.
    fn lost_at(commits_a_step: u64, page_count: u32, gateways: usize) -> Option<u32> {
        let (chases, row) = (Chases::default(), Row::new(DatabaseId(1), "shop".into()));
        (0..70).step_by(gateways).find(|&step| {
            let tip = Tip {
                row: row.clone(),
                newest: Position(5000 + commits_a_step * u64::from(step)),
                page_count,
            };
            chases.is_lost(&tip, step, Position(COMMITS_A_GENERATION * u64::from(step)))
        })
    }

    #[test]
    fn only_a_pull_that_hardly_gains_is_given_up_and_later_for_a_larger_database() {
        assert_eq!([0, 40, 60, 900].map(|commits| lost_at(commits, 10, 1)), [None, None, Some(3), Some(3)]);
        assert_eq!([lost_at(60, 640, 1), lost_at(60, 640, 7)], [Some(10), Some(14)]);
    }
}
