//! Keeps one group from taking every spare thread.
//!
//! A thread that is stuck in a task gets a stand-in, and there are only so many. A group that has its limit of threads
//! stuck therefore runs nothing more until one of them returns, whatever its tasks say of themselves.

use rustc_hash::FxHashMap;
use tidewell_core::TeamId;

use crate::desk::Runnable;

pub struct Hogs {
    stuck_max: usize,
    /// Each group that is at its limit, with its tasks that have come up since.
    held_back: FxHashMap<TeamId, Vec<Runnable>>,
}

impl Hogs {
    pub fn new(stuck_max: usize) -> Self {
        Self { stuck_max, held_back: FxHashMap::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.held_back.is_empty()
    }

    /// Gives the task back if it may run.
    pub fn admit(&mut self, task: Runnable) -> Option<Runnable> {
        let Some(waiting) = task.metadata().group.and_then(|group| self.held_back.get_mut(&group)) else {
            return Some(task);
        };
        waiting.push(task);
        None
    }

    /// Takes the group of each stuck thread, and gives the tasks that may run again.
    pub fn review(&mut self, stuck: Vec<TeamId>) -> Vec<Runnable> {
        let mut counts = FxHashMap::<_, usize>::default();
        stuck.into_iter().for_each(|group| *counts.entry(group).or_default() += 1);
        counts.retain(|_, count| *count >= self.stuck_max);
        counts.keys().for_each(|group| _ = self.held_back.entry(*group).or_default());
        self.held_back
            .extract_if(|group, _| !counts.contains_key(group))
            .flat_map(|(_, tasks)| tasks)
            .collect()
    }
}
