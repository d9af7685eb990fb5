//! Writes out every link of a network that has something queued, so that messages share a system call.

use std::cell::Cell;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_executor::Executor;
use tidewell_wire::callers::Role;
use tokio::sync::Notify;

use super::Link;

thread_local! {
    /// This thread is about to flush, so the flusher's task can sleep on.
    static CORKED: Cell<bool> = const { Cell::new(false) };
}

pub struct Flusher {
    pub executor: Executor,
    /// This process's.
    pub role: Option<Role>,
    due: Mutex<Vec<Link>>,
    wake: Notify,
}

impl Flusher {
    pub fn start(executor: Executor, role: Option<Role>) -> Arc<Self> {
        let flusher = Arc::new(Self { executor, role, due: Mutex::default(), wake: Notify::new() });
        let task = flusher.clone();
        flusher.executor.spawn_patient(async move {
            loop {
                task.wake.notified().await;
                // Tokio runs a task right after the one that woke it, which would give each reply a packet of its own.
                if task.role == Some(Role::Catalog) {
                    tokio::task::yield_now().await;
                }
                task.flush();
            }
        });
        flusher
    }

    pub(super) fn schedule(&self, link: Link) {
        self.due.lock().push(link);
        if !CORKED.get() {
            self.wake.notify_one();
        }
    }

    #[inline]
    pub fn flush_after<T>(&self, send: impl FnOnce() -> T) -> T {
        let outer = CORKED.replace(true);
        let result = send();
        CORKED.set(outer);
        self.flush();
        result
    }

    fn flush(&self) {
        let due = std::mem::take(&mut *self.due.lock());
        due.iter().for_each(Link::flush);
    }
}
