//! Which long statements run, and what becomes of a newcomer. It reads no clock, and wakes nobody.
//!
//! A *member* is a statement from the end of its first millisecond until it finishes, or waits for anything but the CPU.
//! It is seated, queued, or loose: running with no seat, though still counted.
//!
//! A *follower* is a writer in line for a lock whose holders have been long. Only the head of each line is a member, so on a
//! full compute the followers count as its backlog too.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tidewell_core::TeamId;

use crate::backlog::{Backlog, Moment, Pace, WAIT_GOAL};
use crate::waits::Waits;

/// The CPU time that comes with a member's first seat, and with each later one.
pub const FIRST_QUANTUM: Duration = Duration::from_millis(20);
pub const QUANTUM: Duration = Duration::from_millis(5);
/// A holder that has kept its seat for longer is stuck in one call, or behind one.
const SEAT_TIME_MAX: Duration = Duration::from_millis(250);
/// With no departure in so much work, each member is taken to need its whole first quantum.
const STANDSTILL: Duration = Duration::from_millis(100);
/// A trial that fails wastes a millisecond, so these may waste 2.5% of a thread.
const WORK_A_TRIAL: Duration = Duration::from_millis(40);
const TRIALS_AT_ONCE: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Member {
    number: u64,
    team: TeamId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admit,
    /// It may run for as long as it stays short.
    Try,
    Refuse,
}

struct Team<T> {
    members: usize,
    /// The members that couldn't have been refused, since they continue something.
    continuing: usize,
    seated: usize,
    /// Those that have had no seat yet, and the others. The two take turns, so neither starves.
    queues: [VecDeque<(u64, T)>; 2],
    next_queue: usize,
    pace: Pace,
}

/// `T` is what a member leaves behind when it queues, and gets back with its seat.
pub struct Schedule<T> {
    seats: usize,
    last_number: u64,
    members: usize,
    teams: FxHashMap<TeamId, Team<T>>,
    followers: usize,
    followers_by_team: FxHashMap<TeamId, usize>,
    /// The teams that have a member queued, in the order of their turns.
    rota: VecDeque<TeamId>,
    seated: Vec<(Member, Instant)>,
    pace: Pace,
    pub waits: Waits,
    backlog: Backlog,
    /// The work up to which trials are paid for.
    trials_paid: Duration,
}

impl<T> Team<T> {
    fn has_queue(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn pop(&mut self) -> Option<(u64, T)> {
        let queue =
            if self.queues[self.next_queue].is_empty() { 1 - self.next_queue } else { self.next_queue };
        self.next_queue = 1 - queue;
        self.queues[queue].pop_front()
    }
}

impl<T> Schedule<T> {
    pub fn new(threads: usize) -> Self {
        Self {
            seats: 2 * threads + 2,
            last_number: 0,
            members: 0,
            teams: FxHashMap::default(),
            followers: 0,
            followers_by_team: FxHashMap::default(),
            rota: VecDeque::new(),
            seated: Vec::new(),
            pace: Pace::default(),
            waits: Waits::default(),
            backlog: Backlog::default(),
            trials_paid: Duration::ZERO,
        }
    }

    /// The new member is loose.
    pub fn join(&mut self, now: Moment, team: TeamId) -> Member {
        let pace = Pace::new(now.work);
        match self.members {
            // Those that were let in have just ended together, and more like them are coming.
            0 if self.backlog.is_shedding(now.wall) => self.pace.resume(now.work),
            0 => self.pace = pace,
            _ => {}
        }
        let new =
            || Team { members: 0, continuing: 0, seated: 0, queues: Default::default(), next_queue: 0, pace };
        self.teams.entry(team).or_insert_with(new).members += 1;
        self.members += 1;
        self.last_number += 1;
        Member { number: self.last_number, team }
    }

    pub fn continuing(&mut self, member: Member) -> &mut usize {
        &mut self.teams.get_mut(&member.team).expect("a member's team is listed").continuing
    }

    pub fn has_continuing(&self, team: TeamId) -> bool {
        self.teams.get(&team).is_some_and(|team| team.continuing > 0)
    }

    pub fn add_follower(&mut self, team: TeamId) {
        self.followers += 1;
        *self.followers_by_team.entry(team).or_default() += 1;
    }

    pub fn remove_follower(&mut self, team: TeamId) {
        self.followers -= 1;
        let count = self.followers_by_team.get_mut(&team).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.followers_by_team.remove(&team);
        }
    }

    /// Queues a loose member.
    pub fn queue(&mut self, member: Member, has_had_seat: bool, ticket: T) {
        let team = self.teams.get_mut(&member.team).expect("a member's team is listed");
        if !team.has_queue() {
            self.rota.push_back(member.team);
        }
        team.queues[usize::from(has_had_seat)].push_back((member.number, ticket));
    }

    /// Takes a member out of its seat, if it still has one.
    pub fn unseat(&mut self, member: Member) {
        if let Some(at) = self.seated.iter().position(|(holder, _)| *holder == member) {
            self.seated.swap_remove(at);
            self.teams.entry(member.team).and_modify(|team| team.seated -= 1);
        }
    }

    /// Takes a member out of its queue, if it is still there.
    pub fn unqueue(&mut self, member: Member) {
        let team = self.teams.get_mut(&member.team).expect("a member's team is listed");
        team.queues.iter_mut().for_each(|queue| queue.retain(|(number, _)| *number != member.number));
        if !team.has_queue() {
            self.rota.retain(|team| *team != member.team);
        }
    }

    /// The member must be loose. One that was cancelled, and not served, says nothing of the queue's pace.
    pub fn leave(&mut self, now: Moment, member: Member, is_served: bool) {
        let team = self.teams.get_mut(&member.team).expect("a member's team is listed");
        team.members -= 1;
        if is_served {
            team.pace.note_departure(now.work);
            self.pace.note_departure(now.work);
        }
        if team.members == 0 {
            self.teams.remove(&member.team);
        }
        self.members -= 1;
        if !self.is_strained(now.wall) {
            self.backlog.clear();
        }
    }

    /// Makes the holders that are stuck loose.
    pub fn expire(&mut self, now: Instant) {
        while let Some((member, _)) = self.seated.iter().find(|(_, since)| now > *since + SEAT_TIME_MAX) {
            self.unseat(*member);
        }
    }

    /// Seats the next member, if there is room. As many seats again are for teams that have none.
    pub fn seat_next(&mut self, now: Instant) -> Option<T> {
        let (taken, seats) = (self.seated.len(), self.seats);
        (taken < 2 * seats).then_some(())?;
        let at = self.rota.iter().position(|team| taken < seats || self.teams[team].seated == 0)?;
        let id = self.rota.remove(at)?;
        let team = self.teams.get_mut(&id)?;
        let (number, ticket) = team.pop()?;
        team.seated += 1;
        self.rota.extend(team.has_queue().then_some(id));
        self.seated.push((Member { number, team: id }, now));
        Some(ticket)
    }

    pub fn has_queue(&self) -> bool {
        !self.rota.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.members >= self.seats
    }

    /// If not, every newcomer is admitted.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.is_full() || !self.measured_wait(now).is_zero()
    }

    fn measured_wait(&self, now: Instant) -> Duration {
        self.waits.all.pace(now) * self.ahead(self.waits.all.count())
    }

    /// For a newcomer behind everyone.
    pub fn wait(&self, now: Moment) -> Duration {
        let followers = if self.is_full() { self.followers } else { 0 };
        self.measured_wait(now.wall).max(self.pace(now) * self.ahead(self.members + followers))
    }

    /// In a flood, newcomers' first milliseconds can take all the time, so that no member gets to leave.
    fn pace(&self, now: Moment) -> Duration {
        let least =
            if self.pace.since_departure(now.work) > STANDSTILL { FIRST_QUANTUM } else { Duration::ZERO };
        self.pace.get().unwrap_or_default().max(least)
    }

    fn ahead(&self, members: usize) -> u32 {
        (members + 1).saturating_sub(self.seats) as u32
    }

    /// A newcomer waits behind its own team, and for as many turns of each other team.
    fn wait_in(&self, now: Moment, team: TeamId) -> Duration {
        let (own, own_pace) = self.teams.get(&team).map_or((0, None), |it| (it.members, it.pace.get()));
        let own = own + self.followers_by_team.get(&team).unwrap_or(&0);
        let pace = self.pace(now);
        let turns = self.teams.values().map(|other| other.members.min(own + 1)).sum();
        let turn = pace.max(self.waits.all.pace(now.wall)).min(FIRST_QUANTUM);
        let measured = self.waits.of(team).map(|crowd| crowd.pace(now.wall) * self.ahead(crowd.count()));
        (own_pace.unwrap_or(pace) * self.ahead(own))
            .max(turn * self.ahead(turns))
            .max(measured.unwrap_or_default())
    }

    /// Whether even the team's short requests would wait too long, so that a trial is no use.
    fn are_short_ones_late(&self, now: Instant, team: TeamId) -> bool {
        self.waits
            .of(team)
            .is_some_and(|crowd| crowd.pace_of(now, true) * self.ahead(crowd.count()) > WAIT_GOAL)
    }

    /// `seems_short` says that the last request of the newcomer's database was.
    pub fn judge(&mut self, now: Moment, team: TeamId, seems_short: bool) -> Verdict {
        let wait = self.wait(now);
        if !self.backlog.is_excessive(now, wait, wait) || self.wait_in(now, team) <= WAIT_GOAL {
            Verdict::Admit
        } else if self.are_short_ones_late(now.wall, team) {
            Verdict::Refuse
        } else if seems_short || self.trials_paid < now.work + TRIALS_AT_ONCE * WORK_A_TRIAL {
            Verdict::Try
        } else {
            Verdict::Refuse
        }
    }

    pub fn note_failed_trial(&mut self, now: Moment) {
        // Those that seemed short may run up a debt, but not one that outlasts the overload.
        let most = now.work + 2 * TRIALS_AT_ONCE * WORK_A_TRIAL;
        self.trials_paid = (self.trials_paid.max(now.work) + WORK_A_TRIAL).min(most);
    }
}
