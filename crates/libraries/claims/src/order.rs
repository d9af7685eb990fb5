//! Who is behind whom, and who must wait.
//!
//! Invariants: `ahead` is transitive and never holds its own member, and a member waits only for one that is ahead of it.

use std::collections::VecDeque;
use std::time::Duration;

use bit_set::BitSet;
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::time::Instant;

use crate::claim::Table;
use crate::habits::{Habit, Habits};
use crate::member::{Aim, Member, Odds, State, Step};
use crate::recent::Recent;

/// A request then passes those that hold it up. It may yet have to wait for the write lock.
pub const WAIT_MAX: Duration = Duration::from_secs(20);
/// A transaction that hasn't written reads on once one ahead of it has sat idle for this long.
pub const READER_PATIENCE: Duration = Duration::from_secs(1);
/// It does so after this long in any case.
pub const READER_WAIT_MAX: Duration = Duration::from_secs(5);
/// A member is left room for at most so many rowids. One that may need more is waited for.
const ROOM_MAX: u32 = 64;

#[derive(Default)]
pub struct Order {
    pub members: Slab<Member>,
    /// The slots of those that aren't whole.
    pub stepwise: BitSet,
    /// The slots of those that wait to have claims, in order.
    pub door: VecDeque<usize>,
    pub habits: Habits,
    pub recent: Recent,
    /// The highest rowids that members have committed, which the others' snapshots may lack.
    pub committed: FxHashMap<Table, i64>,
}

impl Order {
    pub fn join(&mut self, is_whole: bool, now: Instant) -> usize {
        let slot = self.members.insert(Member::new(is_whole, now));
        if !is_whole {
            self.stepwise.insert(slot);
        }
        slot
    }

    pub fn habit(&self, member: &Member) -> Option<&Habit> {
        (!member.is_whole).then(|| self.habits.at(member.course.point))?
    }

    /// Takes in a request, and puts its member behind those that it must follow.
    pub fn step(&mut self, slot: usize, step: Step, now: Instant) {
        let member = &mut self.members[slot];
        let writes = member.take(step, &mut self.recent);
        let was_active = member.is_active;
        let may_write = || {
            let is_wide = member.asked.iter().any(|claim| claim.is_wide);
            is_wide || self.habits.at(member.course.point).is_none_or(Habit::is_likely_to_write)
        };
        let is_active = writes
            || was_active
            || member.has_written && member.is_ending()
            || !member.was_passed && !member.claims.all().is_empty() && !member.is_ending() && may_write();
        if was_active {
            self.fall_in(slot, true);
        } else if is_active {
            self.knock(slot, now);
        }
        self.wake_those_waiting_for(slot);
    }

    /// Puts a member behind those that it must follow. If it `was_active`, only its running request's claims are news.
    pub fn fall_in(&mut self, slot: usize, was_active: bool) {
        let member = &self.members[slot];
        let (claims, own_habit) =
            (if was_active { &member.asked } else { member.claims.all() }, self.habit(member));
        let (convoys, is_entering) = (Vec::from_iter(member.convoys(own_habit)), member.is_entering());
        let must_follow = |other: &Member| {
            if other.aim == Aim::Lock {
                return !member.is_whole;
            }
            let habit = self.habit(other);
            let shares_convoy = other.convoys(habit).any(|table| convoys.contains(&table));
            // It would be too late to leave the other its room.
            let is_late = || {
                other
                    .convoys(habit)
                    .any(|table| member.taken(table).is_some() && other.taken(table).is_none())
            };
            // The convoy fixes their order, so a write that is only expected counts before it does.
            let counts = |odds, claim, is_being_fixed: bool| {
                odds == Odds::Sure
                    || odds == Odds::Maybe && is_being_fixed && shares_convoy && self.recent.is_busy(claim)
            };
            member.aim == Aim::Lock
                || member.is_in_convoy && other.is_in_convoy && shares_convoy && !is_late()
                || claims.iter().any(|claim| {
                    counts(other.spoils(habit, claim), claim, other.is_in_convoy)
                        || other.claims.near(claim).any(|told| told.is_spoiled_by(claim))
                })
                || is_entering
                    && !other.is_in_convoy
                    && other
                        .claims
                        .all()
                        .iter()
                        .any(|told| counts(member.spoils(own_habit, told), told, true))
        };
        let mut ahead = member.ahead.clone();
        let mut consider = |(at, other): (usize, &Member)| {
            let is_settled = at == slot || ahead.contains(at) || other.ahead.contains(slot);
            if other.is_active && !is_settled && must_follow(other) {
                ahead.union_with(&other.ahead);
                ahead.insert(at);
            }
        };
        // The write lock is order enough among those that are whole.
        match member.is_whole {
            true => self.stepwise.iter().map(|at| (at, &self.members[at])).for_each(&mut consider),
            false => self.members.iter().for_each(&mut consider),
        }
        if ahead != member.ahead {
            for (_, other) in
                self.members.iter_mut().filter(|(at, it)| *at == slot || it.ahead.contains(slot))
            {
                other.ahead.union_with(&ahead);
            }
        }
    }

    /// Whether the running request, which came at `asked_at`, may go on. If not, it is told when that may have changed.
    pub fn may_go_on(&mut self, slot: usize, asked_at: Instant, now: Instant) -> bool {
        if self.waits_at_door(slot, now - asked_at, now) {
            return false;
        }
        if now > asked_at {
            self.pass_the_slow(slot, now - asked_at, now);
        }
        let mut blocker = self.blocker(slot);
        // Until now it has stayed out, so that the convoy didn't wait with it.
        if blocker.is_none() && self.members[slot].is_entering() {
            self.members[slot].is_in_convoy = true;
            if self.members[slot].is_active {
                self.fall_in(slot, true);
            }
            self.wake_those_waiting_for(slot);
            blocker = self.blocker(slot);
        }
        let member = &mut self.members[slot];
        if matches!(member.state, State::Waiting(_)) {
            member.reading_since = now;
        }
        member.state = blocker.map_or(State::Running, State::Waiting);
        blocker.is_none()
    }

    /// The last of those that hold a member up, which as a rule is the last to go.
    fn blocker(&mut self, slot: usize) -> Option<usize> {
        let member = &self.members[slot];
        let (mut last, mut has_met_writer) = (None, false);
        for (at, other) in member.ahead.iter().map(|at| (at, &self.members[at])) {
            let odds = self.holds_up(other, member);
            has_met_writer |= odds == Odds::Sure;
            last = last.max((odds != Odds::No).then(|| (other.ahead.count(), at)));
        }
        self.members[slot].has_met_writer |= has_met_writer;
        last.map(|(_, at)| at)
    }

    /// How sure it is that `other` will get in the way, if that is reason enough to wait.
    fn holds_up(&self, other: &Member, member: &Member) -> Odds {
        if member.aim != Aim::GoOn {
            return if member.has_written { Odds::Sure } else { Odds::No };
        }
        let habit = self.habit(other);
        let of_claims = member.asked.iter().map(|claim| match other.spoils(habit, claim) {
            // Two transactions seldom meet on a row that isn't busy. But one on the same course will soon name its own.
            Odds::Maybe if !self.recent.is_busy(claim) && !member.course.has_passed(other.course.point) => {
                Odds::No
            }
            odds => odds,
        });
        let of_rowids = member.wants().map(|table| {
            let rows = other.later_rows(habit, table);
            match habit.filter(|habit| habit.is_settled()).map(|habit| habit.append_to(table)) {
                _ if other.is_entering() => Odds::Maybe,
                _ if other.is_ending() => Odds::No,
                None => Odds::Unknown,
                Some(_)
                    if !other.is_in_convoy
                        && !member.is_in_convoy
                        && habit.is_some_and(Habit::may_append) =>
                {
                    Odds::Maybe
                }
                // Room that is seldom used would make many gaps.
                Some(Some(expected)) if rows > 0 && !expected.is_likely() || rows > ROOM_MAX => Odds::Maybe,
                Some(_) => Odds::No,
            }
        });
        of_claims.chain(of_rowids).max().unwrap_or(Odds::No)
    }

    fn pass_the_slow(&mut self, slot: usize, waited: Duration, now: Instant) {
        let member = &self.members[slot];
        let ahead = || member.ahead.iter().map(|at| (at, &self.members[at]));
        let is_slow = |other: &Member| {
            other.has_lapsed(now) || waited >= WAIT_MAX && !matches!(other.state, State::Waiting(_))
        };
        let slow: Vec<_> = ahead().filter(|(_, other)| is_slow(other)).map(|(at, _)| at).collect();
        let gives_up = match member.has_written {
            true => waited >= WAIT_MAX,
            false => {
                let is_idle = |(at, other): (usize, &Member)| {
                    !slow.contains(&at) && other.has_idled_for(READER_PATIENCE, now)
                };
                waited >= READER_WAIT_MAX || ahead().any(is_idle)
            }
        };
        slow.into_iter().chain(gives_up.then_some(slot)).for_each(|at| self.withdraw(at));
    }

    /// Takes away a member's place. Those that it was ahead of may now make it conflict.
    pub fn withdraw(&mut self, slot: usize) {
        self.door.retain(|waiting| *waiting != slot);
        let member = &mut self.members[slot];
        member.was_passed = true;
        if std::mem::take(&mut member.is_active) {
            member.ahead = BitSet::new();
            for (_, other) in &mut self.members {
                other.ahead.remove(slot);
            }
            self.wake_those_waiting_for(slot);
        }
    }

    fn wake_those_waiting_for(&self, slot: usize) {
        for (_, other) in self.members.iter().filter(|(_, other)| other.state == State::Waiting(slot)) {
            other.changed.notify_one();
        }
    }

    /// A request has left its transaction open.
    pub fn pause(&mut self, slot: usize, holds_lock: bool, now: Instant) {
        self.stepwise.insert(slot);
        self.door.retain(|waiting| *waiting != slot);
        let member = &mut self.members[slot];
        let aim = if holds_lock { Aim::Lock } else { Aim::GoOn };
        (member.state, member.aim, member.is_whole) = (State::Idle(now), aim, false);
        member.has_written |= holds_lock;
        member.asked.clear();
        member.tails.iter_mut().for_each(|tail| tail.wanted = 0);
    }

    pub fn leave(&mut self, slot: usize) {
        self.withdraw(slot);
        self.stepwise.remove(slot);
        let member = self.members.remove(slot);
        self.habits.learn(&member.course);
        if let Some(position) = member.committed_at {
            self.recent.note_commit(&member.claims, position);
            if member.aim == Aim::Lock {
                self.recent.unlisted_at = position;
            }
            for (table, (_, highest)) in member.tails.iter().filter_map(|it| Some((it.table, it.taken?))) {
                self.committed.entry(table).and_modify(|it| *it = highest.max(*it)).or_insert(highest);
            }
        }
        // So a writer that is alone gets the rowid that SQLite would give.
        if self.stepwise.is_empty() {
            self.committed.clear();
        }
        if !self.door.is_empty() {
            self.open_door(Instant::now());
        }
    }
}
