//! The databases whose rows or heads need a look, in turn. No I/O.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use tidewell_core::DatabaseId;

#[derive(Default)]
pub(super) struct News {
    waiting: BTreeSet<DatabaseId>,
    /// Those of them that a storm doesn't put off.
    pressing: BTreeSet<DatabaseId>,
    /// Those of them whose rows have been asked for, and haven't been heard of since.
    listed: BTreeSet<DatabaseId>,
    /// The last that was taken.
    last: Option<DatabaseId>,
}

impl News {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn insert(&mut self, id: DatabaseId, is_pressing: bool) {
        self.waiting.insert(id);
        self.pressing.extend(is_pressing.then_some(id));
        self.outdate(id);
    }

    pub fn remove(&mut self, id: DatabaseId) {
        self.waiting.remove(&id);
        self.pressing.remove(&id);
        self.outdate(id);
    }

    /// Its look needs a row that is read from now on.
    pub fn outdate(&mut self, id: DatabaseId) {
        self.listed.remove(&id);
    }

    /// The next ones, whose rows are about to be read. They wait on until they are taken.
    pub fn list(&mut self, count: usize, is_storm: bool) -> Vec<DatabaseId> {
        let due = if is_storm { &self.pressing } else { &self.waiting };
        let later = due.range((self.last.map_or(Unbounded, Excluded), Unbounded));
        let next = Vec::from_iter(later.chain(due).take(count.min(due.len())).copied());
        self.listed = next.iter().copied().collect();
        next
    }

    /// Takes one of the last list for its look, unless its row has been outdated.
    pub fn take(&mut self, id: DatabaseId) -> bool {
        self.last = Some(id);
        let is_listed = self.listed.contains(&id);
        if is_listed {
            self.remove(id);
        }
        is_listed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(news: &mut News, count: usize, is_storm: bool) -> Vec<u128> {
        news.list(count, is_storm).into_iter().filter(|id| news.take(*id)).map(|id| id.0).collect()
    }

    #[test]
    fn each_has_its_turn_and_a_storm_puts_off_all_but_the_pressing() {
        let mut news = News::default();
        (1..=6).for_each(|id| news.insert(DatabaseId(id), id == 2));
        assert_eq!(take(&mut news, 9, true), [2]);
        assert!(take(&mut news, 9, true).is_empty());
        news.insert(DatabaseId(2), true);
        assert_eq!(take(&mut news, 3, false), [3, 4, 5]);
        assert_eq!(take(&mut news, 9, false), [6, 1, 2]);
        assert!(news.is_empty());
    }

    #[test]
    fn a_row_is_not_used_once_its_database_has_been_heard_of() {
        let (mut news, ids) = (News::default(), [1, 2, 3, 4].map(DatabaseId));
        ids.iter().for_each(|id| news.insert(*id, false));
        assert_eq!(news.list(9, false), ids);
        news.outdate(ids[0]);
        news.insert(ids[1], false);
        news.remove(ids[2]);
        assert_eq!(ids.map(|id| news.take(id)), [false, false, false, true]);
        assert_eq!(take(&mut news, 9, false), [1, 2]);
    }
}
