//! Says when a storm's slow wakes were due, and what the slowest ones waited for.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::Mutex;

use crate::scenarios::Bench;

/// A compute keeps a trace of each request that takes this long.
const SLOW: Duration = Duration::from_secs(1);
const EXPLAINED: usize = 5;

#[derive(Clone)]
pub struct Stragglers {
    start: Instant,
    /// Each one's wait, when it was due, and its database.
    wakes: Arc<Mutex<Vec<(Duration, Duration, String)>>>,
}

impl Stragglers {
    pub fn since_now() -> Self {
        Self { start: Instant::now(), wakes: Arc::default() }
    }

    pub fn note(&self, database: &str, due: Instant) {
        if due.elapsed() > SLOW {
            self.wakes.lock().push((due.elapsed(), due - self.start, database.to_owned()));
        }
    }

    pub async fn explain(&self, bench: &Bench) -> Result<()> {
        let mut wakes = std::mem::take(&mut *self.wakes.lock());
        wakes.sort();
        let mut by_second = BTreeMap::<u64, usize>::new();
        wakes.iter().for_each(|(_, due, _)| *by_second.entry(due.as_secs()).or_default() += 1);
        bench.say(format!("wakes of over {SLOW:?}, by the second in which they were due: {by_second:?}"));
        for (wait, due, name) in wakes.iter().rev().take(EXPLAINED) {
            let trace = bench.cluster.admin.get(&format!("databases/{name}/slow")).await?;
            bench.say(format!("{name}, due at {due:.2?}, waited {wait:.2?}: {trace}"));
        }
        Ok(())
    }
}
