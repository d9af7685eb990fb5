//! Gives out rowids in the convoy's order.
//!
//! A member's rowids are above those of all that are ahead of it. It leaves room for the rows that they are expected to add,
//! so it needn't wait for them. Room that they don't use is a gap.
//!
//! A transaction may also choose a rowid, and then roll back. Others don't follow one that *leaps*, since that could use up
//! their table. They conflict if it commits.

use crate::claim::Table;
use crate::member::Member;
use crate::order::Order;

/// A rowid leaps if it is so far above those before it.
const LEAP: i64 = 1 << 20;

fn leaps(last: i64, rowid: i64) -> bool {
    rowid.saturating_sub(last) > LEAP
}

/// The rowid that the next must be above, given the last and another member's highest.
fn follow(last: i64, highest: i64) -> i64 {
    if leaps(last, highest) { last } else { last.max(highest) }
}

impl Order {
    /// A rowid above `floor`, which is the highest that the member sees. `None` if there is no such number.
    pub fn reserve(&mut self, slot: usize, table: Table, floor: i64) -> Option<i64> {
        // Its transaction may have committed without it, as after a failed statement.
        if self.committed.get(&table).is_some_and(|highest| leaps(floor, *highest)) {
            self.committed.remove(&table);
        }
        let mut rowid = self.next_rowid(slot, table, floor)?;
        let is_in_the_way =
            |other: &Member| other.ahead.contains(slot) && other.taken(table).is_some_and(|it| it.0 <= rowid);
        // It has outgrown its room. It goes to the back, or all that are behind it would conflict instead.
        if self.members.iter().any(|(_, other)| is_in_the_way(other)) {
            self.withdraw(slot);
            self.members[slot].is_active = true;
            self.fall_in(slot, false);
            rowid = self.next_rowid(slot, table, floor)?;
        }
        self.note_rowid(slot, table, rowid);
        Some(rowid)
    }

    pub fn note_rowid(&mut self, slot: usize, table: Table, rowid: i64) {
        self.members[slot].is_in_convoy = true;
        let tail = self.members[slot].tail_mut(table);
        tail.wanted = tail.wanted.saturating_sub(1);
        tail.taken = Some(tail.taken.map_or((rowid, rowid), |(low, high)| (low.min(rowid), high.max(rowid))));
    }

    fn next_rowid(&self, slot: usize, table: Table, floor: i64) -> Option<i64> {
        let member = &self.members[slot];
        let is_unrelated = |(at, other): &(usize, &Member)| {
            *at != slot && !member.ahead.contains(*at) && !other.ahead.contains(slot)
        };
        let unrelated =
            self.members.iter().filter(is_unrelated).filter_map(|(_, it)| Some(it.taken(table)?.1));
        let mut last = self.committed.get(&table).copied().into_iter().chain(unrelated).fold(floor, follow);
        let mut ahead: Vec<_> = member.ahead.iter().map(|at| &self.members[at]).collect();
        if let Some((lowest, _)) = member.taken(table).filter(|_| !ahead.is_empty()) {
            // It has left them their room already.
            let highest = ahead.iter().filter_map(|other| Some(other.taken(table)?.1)).fold(last, follow);
            return highest.max(lowest.saturating_sub(1)).checked_add(1);
        }
        ahead.sort_by_cached_key(|other| other.ahead.count());
        for other in ahead {
            let wanted = other.tail(table).map_or(0, |tail| tail.wanted);
            let room = i64::from(wanted) + i64::from(other.later_rows(self.habit(other), table));
            last = other.taken(table).map_or(last, |(_, highest)| follow(last, highest)).checked_add(room)?;
        }
        last.checked_add(1)
    }
}
