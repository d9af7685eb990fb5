//! The tasks that are ready for any thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::desk::Runnable;

#[derive(Default)]
pub struct Queue {
    tasks: VecDeque<Runnable>,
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
        self.tasks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn push_back(&mut self, task: Runnable) {
        if self.tasks.is_empty() {
            self.has_tasks.0.store(true, Relaxed);
        }
        self.tasks.push_back(task);
    }

    pub fn extend(&mut self, tasks: impl IntoIterator<Item = Runnable>) {
        tasks.into_iter().for_each(|task| self.push_back(task));
    }

    pub fn pop_front(&mut self) -> Option<Runnable> {
        let task = self.tasks.pop_front()?;
        if self.tasks.is_empty() {
            self.has_tasks.0.store(false, Relaxed);
        }
        Some(task)
    }
}
