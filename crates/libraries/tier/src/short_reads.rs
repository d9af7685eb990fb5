//! Short reads, such as single leaves. A few go to the disk at once, and those that come meanwhile then go together.
//!
//! Handing one read to a thread and then to the disk costs several times as much CPU as a place in a batch, and cold
//! writers ask for tens of thousands a second. Databases take turns, so a wake's read isn't behind all of theirs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_direct_io::Readers;
use tokio::sync::oneshot;

use crate::entry::Entry;
use crate::files::Files;

pub const BYTES_MAX: usize = 16 << 10;
pub const BATCHES_AT_ONCE: usize = 4;
/// A log's sync on the same disk waits behind all that are under way, and a longer batch would save little more.
const READS_A_BATCH_MAX: usize = 16;
/// A read that has waited this long goes to the store. So a disk that is slow, but never late, bounds its queue too.
const WAIT_MAX: Duration = Duration::from_secs(2);

pub enum Outcome {
    Read(Bytes),
    Failed,
    Late,
}

struct Read {
    entry: Entry,
    range: Range<u32>,
    asked: Instant,
    done: oneshot::Sender<Outcome>,
}

#[derive(Default)]
pub struct ShortReads(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// None is empty.
    waiting: BTreeMap<DatabaseId, VecDeque<Read>>,
    /// The databases that have any, the next first.
    turns: VecDeque<DatabaseId>,
    batches: usize,
}

impl Line {
    fn push(&mut self, read: Read) {
        let database = read.entry.object.database();
        let queue = self.waiting.entry(database).or_default();
        self.turns.extend(queue.is_empty().then_some(database));
        queue.push_back(read);
    }

    fn pop(&mut self) -> Option<Read> {
        let database = self.turns.pop_front()?;
        let queue = self.waiting.get_mut(&database)?;
        let read = queue.pop_front();
        match queue.is_empty() {
            true => drop(self.waiting.remove(&database)),
            false => self.turns.push_back(database),
        }
        read
    }

    /// Its caller ends if that is empty.
    fn take_batch(&mut self) -> Vec<Read> {
        let now = Instant::now();
        let is_wanted = |read: &Read| !read.done.is_closed() && now < read.asked + WAIT_MAX;
        let batch =
            Vec::from_iter(std::iter::from_fn(|| self.pop()).filter(is_wanted).take(READS_A_BATCH_MAX));
        self.batches -= usize::from(batch.is_empty());
        batch
    }
}

impl ShortReads {
    /// Reads a range of the entry's object.
    pub async fn read(
        self: &Arc<Self>,
        (readers, files): (&Arc<Readers>, &Arc<Files>),
        entry: Entry,
        range: Range<u32>,
    ) -> Outcome {
        if readers.is_late() {
            return Outcome::Late;
        }
        let (done, outcome) = oneshot::channel();
        let needs_a_batch = {
            let line = &mut *self.0.lock();
            line.push(Read { entry, range, asked: Instant::now(), done });
            let has_room = line.batches < BATCHES_AT_ONCE;
            line.batches += usize::from(has_room);
            has_room
        };
        if needs_a_batch {
            tokio::spawn(self.clone().run_batches(readers.clone(), files.clone()));
        }
        outcome.await.unwrap_or(Outcome::Late)
    }

    async fn run_batches(self: Arc<Self>, readers: Arc<Readers>, files: Arc<Files>) {
        loop {
            let batch = self.0.lock().take_batch();
            if batch.is_empty() {
                return;
            }
            let (files, wanted) =
                (files.clone(), Vec::from_iter(batch.iter().map(|it| (it.entry, it.range.clone()))));
            let answers = readers.run(move || files.read_together(&wanted)).await;
            for (read, bytes) in batch.into_iter().zip(answers.into_iter().flatten()) {
                read.done.send(bytes.map_or(Outcome::Failed, |bytes| Outcome::Read(bytes.into()))).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::Timestamp;

    use super::*;
    use crate::entry::Object;

    #[test]
    fn a_lone_read_is_in_the_next_batch_however_many_another_database_has_waiting() {
        let (mut line, mut waiters) = (Line { batches: 1, ..Line::default() }, Vec::new());
        for database in std::iter::repeat_n(1, 1000).chain([2]) {
            let (object, (done, outcome)) = (Object::new(DatabaseId(database), 0), oneshot::channel());
            let entry =
                Entry { object, offset: 0, length: 1, sector: 0, salt: 0, kept_at: Timestamp(0), era: 0 };
            line.push(Read { entry, range: 0..1, asked: Instant::now() + WAIT_MAX * 100, done });
            waiters.push(outcome);
        }
        let batch = line.take_batch();
        assert_eq!((batch.len(), batch[1].entry.object.database()), (READS_A_BATCH_MAX, DatabaseId(2)));
        drop(waiters);
        assert!(line.take_batch().is_empty() && line.waiting.is_empty() && line.batches == 0);
    }
}
