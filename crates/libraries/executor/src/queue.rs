//! The tasks that are ready for any thread.
//!
//! Each group of tasks has one place in the queue, however many of them are ready. It keeps the front until its tasks have
//! run for a quantum, so a group of short tasks gets as much time as one of long ones.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidewell_core::TeamId;

use crate::desk::Runnable;

/// About one slice of a long statement.
const QUANTUM: Duration = Duration::from_micros(200);

struct Group {
    behind: VecDeque<Runnable>,
    /// What its last task took, and so what the next is expected to.
    pace: Duration,
    spent: Duration,
}

#[derive(Default)]
pub struct Queue {
    tasks: VecDeque<Runnable>,
    /// For each group that has a task in `tasks`, those behind it.
    groups: FxHashMap<TeamId, Group>,
    in_groups: usize,
    has_tasks: Arc<HasTasks>,
}

/// A hint for a thread that spins, which would otherwise keep taking the queue's lock from those that work.
#[derive(Default)]
#[repr(align(128))]
pub struct HasTasks(AtomicBool);

impl HasTasks {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Queue {
    pub fn has_tasks(&self) -> Arc<HasTasks> {
        self.has_tasks.clone()
    }

    pub fn len(&self) -> usize {
        self.tasks.len() + self.in_groups
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn push_back(&mut self, task: Runnable) {
        match task.metadata().group.map(|group| self.groups.entry(group)) {
            Some(Entry::Occupied(mut behind)) => {
                self.in_groups += 1;
                return behind.get_mut().behind.push_back(task);
            }
            Some(Entry::Vacant(behind)) => {
                _ = behind.insert(Group { behind: VecDeque::new(), pace: QUANTUM, spent: Duration::ZERO })
            }
            None => {}
        }
        if self.tasks.is_empty() {
            self.has_tasks.0.store(true, Relaxed);
        }
        self.tasks.push_back(task);
    }

    pub fn extend(&mut self, tasks: impl IntoIterator<Item = Runnable>) {
        tasks.into_iter().for_each(|task| self.push_back(task));
    }

    pub fn note_run(&mut self, group: TeamId, took: Duration) {
        self.groups.entry(group).and_modify(|group| group.pace = took.max(QUANTUM / 16));
    }

    pub fn pop_front(&mut self) -> Option<Runnable> {
        let task = self.tasks.pop_front()?;
        if let Some(group) = task.metadata().group {
            match self.groups.get_mut(&group).and_then(|group| Some((group.behind.pop_front()?, group))) {
                Some((next, group)) => {
                    self.in_groups -= 1;
                    group.spent += group.pace;
                    if group.spent < QUANTUM {
                        self.tasks.push_front(next);
                    } else {
                        group.spent = Duration::ZERO;
                        self.tasks.push_back(next);
                    }
                }
                None => _ = self.groups.remove(&group),
            }
        }
        if self.tasks.is_empty() {
            self.has_tasks.0.store(false, Relaxed);
        }
        Some(task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::desk::Manner;

    #[test]
    fn groups_take_turns() {
        let mut queue = Queue::default();
        let [a, b] = ["a", "b"].map(TeamId::of);
        let task = |group| {
            let manner = Manner { group, ..Manner::default() };
            async_task::Builder::new().metadata(manner).spawn(|_| async {}, |_| {}).0
        };
        queue.extend([Some(a), Some(a), Some(a), Some(a), None, Some(b), Some(b)].map(task));
        assert_eq!(queue.len(), 7);
        let order: Vec<_> =
            std::iter::from_fn(|| queue.pop_front()).map(|task| task.metadata().group).collect();
        assert_eq!(order, [Some(a), None, Some(b), Some(a), Some(b), Some(a), Some(a)]);
        assert!(queue.groups.is_empty() && !queue.has_tasks().get());

        queue.extend([a, a, a, a, b, b].map(|group| task(Some(group))));
        queue.note_run(a, QUANTUM / 2);
        let order: Vec<_> = std::iter::from_fn(|| queue.pop_front()?.metadata().group).collect();
        assert_eq!(order, [a, a, b, a, a, b]);
    }
}
