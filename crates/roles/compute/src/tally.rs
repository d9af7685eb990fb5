//! Counts how many of something each team holds on this compute.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// By the team's [group](crate::wake::group).
#[derive(Clone, Default)]
pub struct Tally(Arc<Mutex<FxHashMap<u32, usize>>>);

/// One that counts until this is dropped.
pub struct Counted(Tally, u32);

impl Tally {
    pub fn of(&self, group: u32) -> usize {
        self.0.lock().get(&group).copied().unwrap_or(0)
    }

    pub fn count(&self, group: u32) -> Counted {
        *self.0.lock().entry(group).or_default() += 1;
        Counted(self.clone(), group)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.0.0.lock().entry(self.1) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
