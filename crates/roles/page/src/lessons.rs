//! Which wakes that only read may upload a head, so that its wake set learns their first pages.
//!
//! Such a *lesson* rebuilds and uploads the whole head, which costs more than the wake did. Databases that wake
//! together are due for lessons together, in the middle of their storm. So a server has a steady allowance of bytes for
//! lessons. One that is past it is dropped, and a later wake teaches the same.

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::Term;
use tokio::time::Instant;

const WAKES_A_LESSON: u64 = 8;
/// About a twentieth of a core.
const BYTES_PER_S: u64 = 4 << 20;
/// What the requests and the catalog's entry for the smallest head are worth.
const HEAD_BYTES_MIN: u64 = 64 << 10;
const ADVANCE_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lessons {
    spent_until: Mutex<Option<Instant>>,
}

impl Lessons {
    /// Whether this wake gives a lesson. One may overdraw the allowance, so that no size of head is shut out.
    pub fn admit(&self, term: Term, head_bytes: u64) -> bool {
        if term.0 % WAKES_A_LESSON != WAKES_A_LESSON / 2 {
            return false;
        }
        let (now, mut spent_until) = (Instant::now(), self.spent_until.lock());
        let from = spent_until.map_or(now, |until| until.max(now));
        let is_left = from < now + ADVANCE_MAX;
        if is_left {
            let seconds = head_bytes.max(HEAD_BYTES_MIN) as f64 / BYTES_PER_S as f64;
            *spent_until = Some(from + Duration::from_secs_f64(seconds));
        }
        is_left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_storm_gives_no_more_lessons_than_a_second_allows_however_long_the_quiet_before_it() {
        let lessons = Lessons::default();
        let admitted = |wakes, bytes| (0..wakes).filter(|&term| lessons.admit(Term(term), bytes)).count();
        assert_eq!(admitted(16, 1 << 20), 2);
        for (quiet_ms, bytes, count) in
            [(0, 1 << 20, 2), (250, 1 << 20, 1), (60_000, 100, 64), (1000, 12 << 20, 1), (2000, 100, 0)]
        {
            tokio::time::sleep(Duration::from_millis(quiet_ms)).await;
            assert_eq!(admitted(1000, bytes), count, "{bytes} bytes after {quiet_ms} ms");
        }
    }
}
