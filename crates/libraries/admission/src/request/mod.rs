//! One request's way through the gate.
//!
//! Its work runs under a [`Pass`], which the engine and the write lock find in the task. They turn the request away by
//! noting a [`Denial`] and then waiting for ever. The pass sees that as soon as the poll returns, and drops the work.

#[cfg(test)]
mod tests;
mod watch;

use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::Duration;

use tokio::sync::oneshot;

use self::watch::Watch;
use crate::gate::Tenant;
use crate::schedule::{FIRST_QUANTUM, Member, QUANTUM, Verdict};

/// The CPU time that needs no seat, at a request's start and after each of its waits.
const SHORT: Duration = Duration::from_millis(1);
/// A request that has waited this long to be started is watched, however short it is.
const LATE: Duration = Duration::from_millis(20);

tokio::task_local! {
    static PASS: Pass;
}

/// Why a request was turned away. It has committed nothing, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    NoCpu,
    TooManyWriters,
    ClientGone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Newcomer,
    /// It goes on with something that the compute holds, so it may be what frees the rest.
    Continues,
}

/// How far a request has got towards its database's write lock.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// It is a writer that waits for its turn, and is dropped if its client goes.
    InLine,
    /// It has been given the lock, and runs to its end.
    HasLocked,
}

pub struct Pass {
    tenant: Arc<Tenant>,
    may_turn_away: Cell<bool>,
    continues: bool,
    is_on_trial: bool,
    is_late: bool,
    is_long: Cell<bool>,
    phase: Cell<Phase>,
    leaves_open: Cell<bool>,
    keeps_lock: Cell<bool>,
    /// The work that went by while it was a member of the schedule, since it first had the lock.
    turn: Cell<Duration>,
    denial: Cell<Option<Denial>>,
}

impl Pass {
    /// For a request that has `waited` for a thread since it arrived.
    pub fn ask(tenant: &Arc<Tenant>, standing: Standing, waited: Duration) -> Result<Self, Denial> {
        let is_new = standing == Standing::Newcomer;
        let verdict = if is_new { tenant.judge(waited) } else { Verdict::Admit };
        if verdict == Verdict::Refuse {
            return Err(Denial::NoCpu);
        }
        Ok(Self {
            tenant: tenant.clone(),
            may_turn_away: is_new.into(),
            continues: !is_new,
            is_on_trial: verdict == Verdict::Try,
            is_late: waited > LATE,
            is_long: false.into(),
            phase: Phase::Running.into(),
            leaves_open: false.into(),
            keeps_lock: false.into(),
            turn: Cell::default(),
            denial: Cell::default(),
        })
    }

    /// Its transaction has the write lock from an earlier request.
    pub fn inherit_lock(&self) {
        self.phase.set(Phase::HasLocked);
    }

    fn has_locked(&self) -> bool {
        self.phase.get() == Phase::HasLocked
    }

    /// Nothing takes it back from [`Phase::HasLocked`].
    fn enter(&self, phase: Phase) {
        if !self.has_locked() {
            self.phase.set(phase);
        }
    }

    /// Runs the request's work. `is_abandoned` is asked when a writer that hasn't begun gets to the front of its line.
    pub async fn over<T>(
        self,
        work: impl Future<Output = T>,
        is_abandoned: impl Fn() -> bool,
    ) -> Result<T, Denial> {
        let mut work = pin!(work);
        let has_not_begun = |pass: &Self| pass.phase.get() == Phase::InLine && pass.may_turn_away.get();
        let watched = poll_fn(|context| {
            if PASS.with(has_not_begun) && is_abandoned() {
                return Poll::Ready(Err(Denial::ClientGone));
            }
            match work.as_mut().poll(context) {
                Poll::Ready(done) => Poll::Ready(PASS.with(Self::end).map(|()| done)),
                Poll::Pending => {
                    PASS.with(|pass| pass.denial.get()).map_or(Poll::Pending, |it| Poll::Ready(Err(it)))
                }
            }
        });
        PASS.scope(self, watched).await
    }

    fn end(&self) -> Result<(), Denial> {
        let is_last_chance = self.is_on_trial && self.may_turn_away.get() && self.leaves_open.get();
        if is_last_chance && self.tenant.has_long_transactions() {
            return Err(Denial::NoCpu);
        }
        self.note_length();
        if self.has_locked() {
            self.tenant.note_writer(self.turn.get(), self.keeps_lock.get());
        }
        Ok(())
    }

    fn note_length(&self) {
        let (seems_short, is_short) = (&self.tenant.seems_short, !self.is_long.get());
        if seems_short.load(Relaxed) != is_short {
            seems_short.store(is_short, Relaxed);
        }
    }

    /// Gives false if that was the end of its trial.
    fn go_long(&self) -> bool {
        self.is_long.set(true);
        self.note_length();
        if self.is_on_trial && self.may_turn_away.get() {
            self.tenant.gate.change(|schedule, now| schedule.note_failed_trial(now));
            self.denial.set(Some(Denial::NoCpu));
            return false;
        }
        true
    }
}

/// The running request is about to commit, or to send part of its answer. From now on it can't be turned away.
pub fn keep() {
    _ = PASS.try_with(|pass| pass.may_turn_away.set(false));
}

/// The running request ends with a transaction open, whose later requests will all get in.
pub fn leave_open(keeps_lock: bool) {
    _ = PASS.try_with(|pass| (pass.leaves_open.set(true), pass.keeps_lock.set(keeps_lock)));
}

/// Has the running request wait for something that it needs before it may write.
pub async fn wait_in_line<T>(turn: impl Future<Output = T>) -> T {
    _ = PASS.try_with(|pass| pass.enter(Phase::InLine));
    let turn = turn.await;
    _ = PASS.try_with(|pass| pass.enter(Phase::Running));
    turn
}

/// Has it wait for its database's write lock, behind so many `ahead`. Only the lock's owner may call this.
pub async fn wait_for_lock<T, E>(ahead: u32, lock: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let is_refused = |pass: &Pass| {
        let is_new = pass.may_turn_away.get() && !pass.has_locked();
        // A trial is paid for only as it fails, so any number could join the lines meanwhile, and each waste its turn.
        if is_new && pass.is_on_trial && pass.tenant.has_mostly_long_writers() {
            pass.denial.set(Some(Denial::NoCpu));
        } else if is_new && pass.tenant.has_excessive_line(ahead) {
            pass.denial.set(Some(Denial::TooManyWriters));
        }
        pass.denial.get().is_some()
    };
    if PASS.try_with(is_refused) == Ok(true) {
        return pending().await;
    }
    let _follower = PASS.try_with(|pass| pass.tenant.follow());
    wait_in_line(lock).await.inspect(|_| _ = PASS.try_with(|pass| pass.enter(Phase::HasLocked)))
}

/// Paces one fiber. Outside a pass it never waits.
#[derive(Default)]
pub struct Runner {
    /// Since its last wait, or its last seat.
    used: Duration,
    used_in_all: Duration,
    membership: Option<Box<Membership>>,
    /// Present once it is long, or has had to wait for the CPU.
    watch: Option<Box<Watch>>,
}

struct Membership {
    tenant: Arc<Tenant>,
    member: Member,
    continues: bool,
    joined: Duration,
    has_had_seat: bool,
    is_queued: bool,
    is_served: bool,
    /// What it may use of its seat. It is zero for one that has none.
    quantum: Duration,
}

impl Runner {
    /// Due before each turn. Gives the waker for the turn's waits, if that isn't the `task`'s own.
    #[inline]
    pub fn begin_turn(&mut self, task: &Waker) -> Option<Waker> {
        Some(self.watch.as_mut()?.begin_turn(task, self.used_in_all < SHORT))
    }

    /// The fiber has finished.
    pub fn end(&mut self) {
        self.used = Duration::ZERO;
        if let Some(mut membership) = self.membership.take() {
            membership.is_served = true;
        }
    }

    /// The fiber has `used` a turn, and waits for something else than the CPU.
    pub async fn pause(&mut self, used: Duration) {
        self.end();
        self.end_turn(used, false).await;
    }

    /// The fiber has to wait behind others of its database. That `is_for_cpu`, or else for memory or a thread of its own.
    pub fn note_queue(&mut self, is_for_cpu: bool) {
        match &mut self.watch {
            None if is_for_cpu => self.watch = PASS.try_with(|pass| Watch::new(&pass.tenant).into()).ok(),
            Some(watch) if !is_for_cpu => watch.excuse(),
            _ => {}
        }
    }

    async fn end_turn(&mut self, used: Duration, wants_cpu: bool) {
        let was_short = self.used_in_all < SHORT;
        self.used_in_all += used;
        let is_long = self.used_in_all >= SHORT;
        if was_short && is_long && PASS.try_with(Pass::go_long) == Ok(false) {
            return pending().await;
        }
        // One that waits for something else has left its task's own waker there, so a watch would never hear of the end.
        if self.watch.is_none() && (is_long || PASS.try_with(|pass| pass.is_late) == Ok(true)) {
            self.note_queue(true);
            self.note_queue(wants_cpu);
        }
        self.watch.iter_mut().for_each(|watch| watch.end_turn(used, wants_cpu));
    }

    /// The fiber has `used` a turn, and wants another. One that `may_queue` waits for a seat.
    pub async fn go_on(&mut self, used: Duration, may_queue: bool) {
        self.end_turn(used, true).await;
        self.used += used;
        let membership = match &mut self.membership {
            Some(membership) => membership,
            None if self.used < SHORT => return,
            none => match PASS.try_with(|pass| Membership::new(pass.tenant.clone(), pass.continues)) {
                Ok(membership) => none.insert(membership.into()),
                Err(_) => return,
            },
        };
        if !may_queue {
            membership.stand();
        } else if self.used >= membership.quantum {
            self.used = Duration::ZERO;
            Box::pin(membership.sit()).await;
        }
    }
}

impl Membership {
    fn new(tenant: Arc<Tenant>, continues: bool) -> Self {
        let (member, joined) = tenant.gate.change(|schedule, now| {
            let member = schedule.join(now, tenant.team);
            *schedule.continuing(member) += usize::from(continues);
            (member, now.work)
        });
        Self {
            tenant,
            member,
            continues,
            joined,
            has_had_seat: false,
            is_queued: false,
            is_served: false,
            quantum: Duration::ZERO,
        }
    }

    fn stand(&mut self) {
        if !std::mem::take(&mut self.quantum).is_zero() {
            self.tenant.gate.change(|schedule, _| schedule.unseat(self.member));
        }
    }

    async fn sit(&mut self) {
        let ((ticket, seated), member) = (oneshot::channel(), self.member);
        self.tenant.gate.change(|schedule, _| {
            schedule.unseat(member);
            schedule.queue(member, self.has_had_seat, ticket);
        });
        self.is_queued = true;
        tokio::select! {
            biased;
            _ = seated => {}
            () = self.tenant.until_hurried() => self.tenant.gate.change(|schedule, _| schedule.unqueue(member)),
        }
        self.quantum = if self.has_had_seat { QUANTUM } else { FIRST_QUANTUM };
        (self.has_had_seat, self.is_queued) = (true, false);
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let left = self.tenant.gate.change(|schedule, now| {
            if self.is_queued {
                schedule.unqueue(self.member);
            }
            schedule.unseat(self.member);
            *schedule.continuing(self.member) -= usize::from(self.continues);
            schedule.leave(now, self.member, self.is_served);
            now.work
        });
        _ = PASS.try_with(|pass| pass.has_locked().then(|| pass.turn.update(|it| it + (left - self.joined))));
    }
}
