//! Pledges, which let a member restart while another is away.
//!
//! A restarted member must learn what it promised each of the others, and a silent one can't tell it. So a member that
//! finds another silent stops exchanging Raft's messages with it, and says so to the rest, with its vote and the end of its
//! log at that moment. That *pledge* covers all that the two have ever promised each other, and the restart gate takes it
//! in place of the silent one's answer.
//!
//! Pledges are held in memory only, since a disk may be old. Before the two talk again, the pledge is withdrawn: every
//! holder forgets it or, if one doesn't answer, its maker's *epoch* in the store is raised. [`super::absence`] does the I/O.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::holdings::Holdings;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pledge {
    /// The maker's id.
    pub by: u64,
    pub absent: BTreeSet<u64>,
    /// It is void once the maker's epoch in the store has passed this.
    pub epoch: u64,
    /// What the maker had, once it had stopped talking to them.
    pub held: Holdings,
}

impl Pledge {
    pub fn parts(&self, one: u64, other: u64) -> bool {
        (self.by == one && self.absent.contains(&other)) || (self.by == other && self.absent.contains(&one))
    }
}

/// One member's own pledge, and those that it holds for others.
#[derive(Default)]
pub struct Pledges {
    shunned: BTreeSet<u64>,
    own: Option<Pledge>,
    /// Who may hold a pledge of this process's.
    holders: BTreeSet<u64>,
    /// By maker.
    held: BTreeMap<u64, Pledge>,
    withdrawals: u64,
}

/// Taken before a member is asked for its pledge. An answer that a withdrawal has overtaken is dropped.
#[derive(Clone, Copy)]
pub struct Ticket(u64);

impl Pledges {
    pub fn shunned(&self) -> &BTreeSet<u64> {
        &self.shunned
    }

    pub fn pledged(&self) -> Option<&BTreeSet<u64>> {
        self.own.as_ref().map(|own| &own.absent)
    }

    /// Due before the holdings for a pledge are read.
    pub fn shun(&mut self, absent: &BTreeSet<u64>) {
        self.shunned.extend(absent);
    }

    pub fn make(&mut self, pledge: Pledge) {
        assert!(pledge.absent.is_subset(&self.shunned), "a pledge names a member that is still heard");
        self.own = Some(pledge);
    }

    pub fn renew(&mut self, epoch: u64) {
        self.own.iter_mut().for_each(|own| own.epoch = epoch);
    }

    pub fn give_to(&mut self, holder: u64) -> Option<Pledge> {
        let pledge = self.own.clone().filter(|_| !self.shunned.contains(&holder))?;
        self.holders.insert(holder);
        Some(pledge)
    }

    /// Stops giving the pledge out, and says who must forget it before [`Self::end_withdrawal`].
    pub fn begin_withdrawal(&mut self) -> BTreeSet<u64> {
        self.own = None;
        self.holders.clone()
    }

    pub fn end_withdrawal(&mut self) {
        self.holders.clear();
        self.shunned.clear();
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.withdrawals)
    }

    pub fn hold(&mut self, Ticket(withdrawals): Ticket, pledge: Pledge) {
        if withdrawals == self.withdrawals {
            self.held.insert(pledge.by, pledge);
        }
    }

    pub fn forget(&mut self, maker: u64) {
        self.withdrawals += 1;
        self.held.remove(&maker);
    }

    pub fn holds_one_by(&self, maker: u64) -> bool {
        self.held.contains_key(&maker)
    }

    pub fn held(&self) -> Vec<Pledge> {
        self.held.values().cloned().collect()
    }
}

/// Every exchange of Raft's with another member goes through here. One that a pledge overtakes has no result.
pub async fn unless_shunned<T>(
    pledges: &Mutex<Pledges>,
    other: u64,
    exchange: impl Future<Output = T>,
) -> Option<T> {
    let is_heard = || !pledges.lock().shunned.contains(&other);
    if !is_heard() {
        return None;
    }
    Some(exchange.await).filter(|_| is_heard())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pledged() -> Pledges {
        let mut maker = Pledges::default();
        maker.shun(&[3].into());
        maker.make(Pledge { by: 1, absent: [3].into(), epoch: 0, held: Holdings::default() });
        maker
    }

    #[test]
    fn an_answer_that_a_withdrawal_overtook_is_not_held() {
        let (mut maker, mut holder) = (pledged(), Pledges::default());
        let (ticket, answer) = (holder.ticket(), maker.give_to(2).unwrap());
        assert_eq!(maker.begin_withdrawal(), [2].into());
        holder.forget(1);
        holder.hold(ticket, answer);
        assert!(holder.held().is_empty());
    }

    #[test]
    fn a_member_is_shunned_until_the_withdrawal_has_ended() {
        let mut maker = pledged();
        assert!(maker.give_to(3).is_none());
        assert!(maker.begin_withdrawal().is_empty());
        assert!(maker.give_to(2).is_none() && maker.shunned().contains(&3));
        maker.end_withdrawal();
        assert!(maker.shunned().is_empty());
    }
}
