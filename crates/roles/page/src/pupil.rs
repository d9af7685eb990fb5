//! Holds what each database's wake has read so far, and the allowance that all their lessons share.

use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewell_core::Timestamp;
use tidewell_layer_writer::Lesson;
use tokio::sync::watch;
use tokio::time::Instant;

/// A server's allowance for uploading lessons, which takes about a twentieth of a core. One past it is dropped, and a
/// later wake teaches the same.
const BYTES_PER_S: f64 = 48e6;
const ADVANCE_MAX: Duration = Duration::from_secs(10);
/// What the requests and the catalog's entry for the smallest are worth.
const LESSON_BYTES_MIN: u64 = 750_000;

/// What all of a server's lessons share.
#[derive(Default)]
pub struct Lessons {
    spent_until: Mutex<Option<Instant>>,
    memory_bytes: Arc<AtomicUsize>,
}

/// One database's lesson so far.
pub struct Pupil {
    pub notes: Mutex<Notes>,
    pub all_memory_bytes: Arc<AtomicUsize>,
    /// Changes whenever the keeper has dealt with a lesson.
    pub taught: watch::Sender<()>,
}

#[derive(Default)]
pub struct Notes {
    pub lesson: Lesson,
    pub began: Option<Timestamp>,
    pub was_session: bool,
    pub has_ended: bool,
}

impl Lessons {
    /// One may overdraw the allowance, so that no size is shut out.
    pub fn admit(&self, bytes: u64) -> bool {
        let (now, mut spent_until) = (Instant::now(), self.spent_until.lock());
        let from = spent_until.map_or(now, |until| until.max(now));
        let is_left = from < now + ADVANCE_MAX;
        if is_left {
            *spent_until =
                Some(from + Duration::from_secs_f64(bytes.max(LESSON_BYTES_MIN) as f64 / BYTES_PER_S));
        }
        is_left
    }

    pub fn pupil(&self) -> Pupil {
        Pupil {
            notes: Mutex::default(),
            all_memory_bytes: self.memory_bytes.clone(),
            taught: watch::Sender::new(()),
        }
    }
}

impl Pupil {
    pub fn note_playbook(&self, playbook: bytes::Bytes) {
        self.notes.lock().lesson.playbook = Some(tidewell_layer_format::Playbook(playbook));
    }
}

impl Drop for Pupil {
    fn drop(&mut self) {
        self.all_memory_bytes.fetch_sub(self.notes.get_mut().lesson.memory_bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_storm_gives_no_more_lessons_than_its_allowance_however_long_the_quiet_before_it() {
        let lessons = Lessons::default();
        for (quiet_ms, bytes, count) in [
            (0, 48_000_000, 10),
            (2000, 48_000_000, 2),
            (60_000, 100, 640),
            (1000, 480_000_000, 1),
            (2000, 100, 0),
        ] {
            tokio::time::sleep(Duration::from_millis(quiet_ms)).await;
            let admitted = (0..5000).filter(|_| lessons.admit(bytes)).count();
            assert_eq!(admitted, count, "{bytes} bytes after {quiet_ms} ms");
        }
    }
}
