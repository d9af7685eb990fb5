//! Makes a crowd of large transactions take turns at having claims.
//!
//! Each is compared with every other, and hundreds that share rows would mostly conflict. So one that would meet too many
//! claims waits, in order, before it has any. It holds up nobody meanwhile, so this wait is in no cycle.

use std::time::Duration;

use tokio::time::Instant;

use crate::member::{Member, State};
use crate::order::{Order, READER_PATIENCE, READER_WAIT_MAX, WAIT_MAX};

/// So twenty transactions of a hundred rows overlap, and all of a database's streams if they have four.
const MEETINGS_MAX: usize = 2048;

impl Order {
    fn is_crowded_for(&self, slot: usize, now: Instant) -> bool {
        let claims = |member: &Member| member.claims.all().len();
        let own = claims(&self.members[slot]);
        let at_work =
            self.members.iter().filter(|(_, it)| it.is_active && !it.has_idled_for(READER_PATIENCE, now));
        own * self.members.len() > MEETINGS_MAX
            && at_work.map(|(_, other)| claims(other).min(own)).sum::<usize>() > MEETINGS_MAX
    }

    /// Has others heed a member's claims, now or in its turn.
    pub fn knock(&mut self, slot: usize, now: Instant) {
        if !self.members[slot].is_whole && self.is_crowded_for(slot, now) {
            self.door.push_back(slot);
        } else {
            self.let_in(slot, now);
        }
    }

    fn let_in(&mut self, slot: usize, now: Instant) {
        let member = &mut self.members[slot];
        (member.is_active, member.reading_since) = (true, now);
        self.fall_in(slot, false);
    }

    /// Lets in the first of those that wait, as far as there is room.
    pub fn open_door(&mut self, now: Instant) {
        while let Some(&slot) = self.door.front().filter(|slot| !self.is_crowded_for(**slot, now)) {
            self.door.pop_front();
            self.let_in(slot, now);
            self.members[slot].changed.notify_one();
        }
    }

    /// Whether a request that has `waited` so long must wait on for its turn.
    pub fn waits_at_door(&mut self, slot: usize, waited: Duration, now: Instant) -> bool {
        if self.door.front() == Some(&slot) {
            self.open_door(now);
        }
        if !self.door.contains(&slot) {
            return false;
        }
        let member = &mut self.members[slot];
        let waits = waited < if member.has_written { WAIT_MAX } else { READER_WAIT_MAX };
        member.state = State::Waiting(slot);
        if !waits {
            self.withdraw(slot);
        }
        waits
    }
}
