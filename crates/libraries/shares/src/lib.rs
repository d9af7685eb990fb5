//! Shares one resource of a process out among teams: bytes, connections, turns or anything else that can be counted.
//!
//! [`Shares`] is the resource, a [`Share`] is one team's account of it, and a [`Permit`] is an amount that stays counted
//! until it is dropped. Finding a team's share takes a lock. Counting takes none, so whoever counts often keeps the share.
//! A pool may be [a part](Shares::part) of another, and what it gives out then counts in both.
//! A team that holds nothing, and whose share nobody keeps, costs nothing.

#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicIsize, AtomicUsize};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::TeamId;
use tokio::sync::Notify;

/// A share's own, and its pool's.
const OWN_ROOMS: usize = 2;

#[derive(Clone)]
pub struct Shares(Arc<Pool>);

#[derive(Clone)]
pub struct Share(Arc<Account>);

#[must_use]
pub struct Permit {
    share: Share,
    amount: usize,
}

/// What had no room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Full {
    Team,
    All,
}

struct Pool {
    room: Room,
    team_max: usize,
    /// What it is a part of, and how much of that each of its own units takes.
    whole: Option<(Shares, usize)>,
    accounts: Mutex<FxHashMap<TeamId, Weak<Account>>>,
}

struct Account {
    room: Room,
    pool: Arc<Pool>,
    /// Absent if the pool doesn't list it.
    team: Option<TeamId>,
    /// The same team's share of the whole, and what each unit takes of that.
    whole: Option<(Share, usize)>,
}

struct Room {
    /// A caller of [`Share::add`] may give back before it has counted.
    held: AtomicIsize,
    max: usize,
    /// Only its holder waits for `freed`, so small amounts never overtake a large one.
    line: tokio::sync::Mutex<()>,
    /// The same for those that [take their last](Share::take_last), who go first.
    line_to_finish: tokio::sync::Mutex<()>,
    waiting: AtomicUsize,
    freed: Notify,
}

impl Room {
    fn new(max: usize) -> Self {
        let (line, line_to_finish, waiting, freed) = Default::default();
        Self { held: 0.into(), max, line, line_to_finish, waiting, freed }
    }

    fn held(&self) -> usize {
        self.held.load(SeqCst).max(0).unsigned_abs()
    }

    fn add(&self, amount: isize) -> usize {
        let before = self.held.fetch_add(amount, SeqCst);
        if amount < 0 {
            self.wake();
        }
        before.max(0).unsigned_abs()
    }

    fn wake(&self) {
        if self.waiting.load(SeqCst) > 0 {
            self.freed.notify_waiters();
        }
    }

    fn try_take(&self, amount: usize) -> bool {
        let take =
            |held: isize| held.checked_add_unsigned(amount).filter(|sum| sum.unsigned_abs() <= self.max);
        self.held.fetch_update(SeqCst, SeqCst, take).is_ok()
    }

    async fn take(&self, amount: usize) {
        self.wait_in(&self.line, || self.line_to_finish.try_lock().is_ok() && self.try_take(amount)).await;
    }

    /// Waits only while the limit has been passed already.
    async fn overdraw(&self, amount: usize) {
        let _leaving = scopeguard::guard((), |()| self.wake());
        let take =
            |held: isize| held.checked_add_unsigned(amount).filter(|_| held.unsigned_abs() <= self.max);
        self.wait_in(&self.line_to_finish, || self.held.fetch_update(SeqCst, SeqCst, take).is_ok()).await;
    }

    async fn wait_in(&self, line: &tokio::sync::Mutex<()>, has_taken: impl Fn() -> bool) {
        let _turn = line.lock().await;
        self.waiting.fetch_add(1, SeqCst);
        let _waiting = scopeguard::guard((), |()| _ = self.waiting.fetch_sub(1, SeqCst));
        loop {
            let freed = self.freed.notified();
            if has_taken() {
                return;
            }
            freed.await;
        }
    }
}

/// What has been taken towards a permit. It goes back if the rest is refused, or its taker stops waiting.
struct Taken<'a> {
    share: &'a Share,
    amount: usize,
    /// How many of the share's rooms have given it.
    rooms: usize,
}

impl Taken<'_> {
    fn into_permit(mut self) -> Permit {
        self.rooms = 0;
        Permit { share: self.share.clone(), amount: self.amount }
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        for (room, amount, _) in self.share.rooms(self.amount).take(self.rooms) {
            room.add(-amount.cast_signed());
        }
    }
}

/// With no limits, for a resource whose users have a rule of their own.
impl Default for Shares {
    fn default() -> Self {
        Self::new(usize::MAX, usize::MAX)
    }
}

impl Shares {
    pub fn new(all_max: usize, team_max: usize) -> Self {
        Self::within(None, all_max, team_max)
    }

    /// A pool with limits of its own, each of whose units also takes `weight` of this one.
    pub fn part(&self, all_max: usize, team_max: usize, weight: usize) -> Self {
        Self::within(Some((self.clone(), weight)), all_max, team_max)
    }

    fn within(whole: Option<(Self, usize)>, all_max: usize, team_max: usize) -> Self {
        Self(Arc::new(Pool { room: Room::new(all_max), team_max, whole, accounts: Mutex::default() }))
    }

    pub fn team_max(&self) -> usize {
        self.0.team_max
    }

    pub fn of(&self, team: TeamId) -> Share {
        let mut accounts = self.0.accounts.lock();
        let listed = accounts.entry(team).or_default();
        let share = listed.upgrade().map_or_else(|| self.open(Some(team), self.0.team_max), Share);
        *listed = Arc::downgrade(&share.0);
        share
    }

    /// A new share, for something that counts as a team by itself.
    pub fn apart(&self) -> Share {
        self.open(None, self.0.team_max)
    }

    /// A new share that only the limit on all of them bounds.
    pub fn exempt(&self) -> Share {
        self.open(None, usize::MAX)
    }

    fn open(&self, team: Option<TeamId>, max: usize) -> Share {
        let share_of = |whole: &Self| team.map_or_else(|| whole.apart(), |team| whole.of(team));
        let whole = self.0.whole.as_ref().map(|(whole, weight)| (share_of(whole), *weight));
        Share(Arc::new(Account { room: Room::new(max), pool: self.0.clone(), team, whole }))
    }

    /// By all teams.
    pub fn held(&self) -> usize {
        self.0.room.held()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let Some(team) = &self.team else { return };
        let mut accounts = self.pool.accounts.lock();
        // The team may have opened another by now.
        if accounts.get(team).is_some_and(|listed| listed.strong_count() == 0) {
            accounts.remove(team);
        }
    }
}

impl Share {
    pub fn held(&self) -> usize {
        self.0.room.held()
    }

    pub fn held_by_all(&self) -> usize {
        self.0.pool.room.held()
    }

    /// Whether the team holds less than remains free of `capacity`. Teams that take more only then get at most half each,
    /// and always leave some for the next.
    pub fn is_modest(&self, capacity: usize) -> bool {
        self.held() + self.held_by_all() < capacity
    }

    /// Takes an amount if the limits allow that now. It doesn't give way to those who wait.
    pub fn try_take(&self, amount: usize) -> Result<Permit, Full> {
        let mut taken = Taken { share: self, amount, rooms: 0 };
        for (room, amount, full) in self.rooms(amount) {
            room.try_take(amount).then_some(()).ok_or(full)?;
            taken.rooms += 1;
        }
        Ok(taken.into_permit())
    }

    /// Waits in order of arrival, first within the team and then among all. So a team's backlog waits behind itself.
    /// An amount beyond a limit waits for ever.
    pub async fn take(&self, amount: usize) -> Permit {
        self.take_within(amount, usize::MAX).await
    }

    /// The same for work that holds other parts of the whole, and that waits for nothing more of it while it has this.
    /// Such work could fill the whole and wait for itself. So it goes first there, and one at a time may pass the whole's limits.
    pub async fn take_last(&self, amount: usize) -> Permit {
        self.take_within(amount, OWN_ROOMS).await
    }

    /// Keeps to the limits of the first so many rooms.
    async fn take_within(&self, amount: usize, strict_rooms: usize) -> Permit {
        let mut taken = Taken { share: self, amount, rooms: 0 };
        for (room, amount, _) in self.rooms(amount) {
            match taken.rooms < strict_rooms {
                true => room.take(amount).await,
                false => room.overdraw(amount).await,
            }
            taken.rooms += 1;
        }
        taken.into_permit()
    }

    /// Each room in which an amount counts, with what it takes there.
    fn rooms(&self, amount: usize) -> impl Iterator<Item = (&Room, usize, Full)> {
        let shares = std::iter::successors(Some((self, amount)), |(share, amount)| {
            share.0.whole.as_ref().map(|(whole, weight)| (whole, amount * weight))
        });
        shares.flat_map(|(Self(it), amount)| {
            [(&it.room, amount, Full::Team), (&it.pool.room, amount, Full::All)]
        })
    }

    /// Takes an amount whatever the limits.
    pub fn count(&self, amount: usize) -> Permit {
        self.add(amount.cast_signed());
        Permit { share: self.clone(), amount }
    }

    /// The same with no permit, for an allocator. The caller gives back what it has counted, as a negative amount.
    /// Gives what the team held before.
    pub fn add(&self, amount: isize) -> usize {
        if let Some((whole, weight)) = &self.0.whole {
            whole.add(amount * weight.cast_signed());
        }
        self.0.pool.room.add(amount);
        self.0.room.add(amount)
    }
}

impl Permit {
    pub fn amount(&self) -> usize {
        self.amount
    }

    pub fn team(&self) -> Option<&TeamId> {
        self.share.0.team.as_ref()
    }

    /// Gives back whatever it has beyond `amount`.
    pub fn shrink_to(&mut self, amount: usize) {
        if amount < self.amount {
            self.share.add(-(std::mem::replace(&mut self.amount, amount) - amount).cast_signed());
        }
    }

    /// Takes what it lacks of `amount`, if the limits allow that now.
    pub fn try_grow_to(&mut self, amount: usize) -> bool {
        amount <= self.amount
            || self.share.try_take(amount - self.amount).is_ok_and(|mut more| self.absorb(&mut more))
    }

    /// Moves another permit's amount into this one, if both are of one share.
    pub fn absorb(&mut self, other: &mut Self) -> bool {
        let is_alike = Arc::ptr_eq(&self.share.0, &other.share.0);
        if is_alike {
            self.amount += std::mem::take(&mut other.amount);
        }
        is_alike
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
