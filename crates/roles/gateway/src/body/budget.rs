//! The gateway's memory for what clients send and are sent, and each team's share of it.
//!
//! Whatever a client makes the gateway hold is first charged to its team, for as long as it is held. There are two
//! budgets, so that a team's large requests leave its sockets the room for their small ones.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Bodies, SMALL_BYTES};
use crate::failure::{Failure, Result};
use crate::routing::Destination;

const BUDGET_BYTES: usize = 512 << 20;
/// What one team's clients may hold of each budget.
const SHARE_BYTES: usize = BUDGET_BYTES / 2;
/// What the answers on one connection may hold before they count as large. It has room for any two parts.
const ALLOWANCE_BYTES: usize = 2 << 20;
/// A part up to this size is covered by its request's charge, so a write's answer is never lost for want of room.
pub const SLIGHT_BYTES: usize = 4 << 10;

pub(super) struct Budgets {
    large: Arc<Budget>,
    small: Arc<Budget>,
    hasher: RandomState,
}

struct Budget {
    /// What a refusal says there is too much of.
    excess: &'static str,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    /// Only those that hold any.
    by_payer: HashMap<u64, usize>,
}

/// The share that a request draws on. The default is for one with no valid token, and has no room at all.
#[derive(Clone, Copy, Default)]
pub struct Payer(Option<u64>);

/// One connection's own room. A socket's streams and cursors share it.
#[derive(Clone)]
pub struct Allowance {
    /// Covered by the limit on connections.
    free: Arc<Semaphore>,
    answers: Arc<Semaphore>,
}

/// Bytes that are paid for until it is dropped.
#[derive(Default)]
pub struct Charge {
    drawn: Vec<Drawn>,
    own: Vec<OwnedSemaphorePermit>,
}

struct Drawn {
    budget: Arc<Budget>,
    payer: u64,
    bytes: usize,
}

struct Charged(Bytes, #[expect(dead_code, reason = "held for its drop")] Charge);

impl Default for Budgets {
    fn default() -> Self {
        let budget = |excess| Arc::new(Budget { excess, held: Mutex::default() });
        Self {
            large: budget("too many large requests"),
            small: budget("too much stored SQL, or too many streams and requests, on its sockets"),
            hasher: RandomState::new(),
        }
    }
}

impl Budget {
    fn draw(self: &Arc<Self>, payer: Payer, bytes: usize) -> Result<Charge> {
        let refuse = |who| Err(Failure::overloaded(format_args!("the {who} has {}", self.excess), 1000));
        if bytes == 0 {
            return Ok(Charge::default());
        }
        let Payer(Some(payer)) = payer else { return refuse("gateway") };
        let mut held = self.held.lock();
        if held.by_payer.get(&payer).unwrap_or(&0) + bytes > SHARE_BYTES {
            return refuse("team");
        }
        if held.bytes + bytes > BUDGET_BYTES {
            return refuse("gateway");
        }
        held.bytes += bytes;
        *held.by_payer.entry(payer).or_default() += bytes;
        Ok(Charge { drawn: vec![Drawn { budget: self.clone(), payer, bytes }], own: Vec::new() })
    }
}

impl Drop for Drawn {
    fn drop(&mut self) {
        let mut held = self.budget.held.lock();
        held.bytes -= self.bytes;
        let left = held.by_payer.remove(&self.payer).unwrap_or(0) - self.bytes;
        held.by_payer.extend((left > 0).then_some((self.payer, left)));
    }
}

impl Default for Allowance {
    fn default() -> Self {
        Self { free: Semaphore::new(SMALL_BYTES).into(), answers: Semaphore::new(ALLOWANCE_BYTES).into() }
    }
}

impl Charge {
    fn from_own(room: &Arc<Semaphore>, bytes: usize) -> Option<Self> {
        let permit = room.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        Some(Self { drawn: Vec::new(), own: vec![permit] })
    }

    pub fn merge(&mut self, more: Self) {
        self.own.extend(more.own);
        for mut more in more.drawn {
            let is_alike =
                |held: &&mut Drawn| held.payer == more.payer && Arc::ptr_eq(&held.budget, &more.budget);
            match self.drawn.iter_mut().find(is_alike) {
                Some(held) => held.bytes += std::mem::take(&mut more.bytes),
                None => self.drawn.push(more),
            }
        }
    }

    /// For a parsed request of which only an outline is left. That takes under a fifth as much.
    pub fn shrink_to_outline(&mut self) {
        for drawn in &mut self.drawn {
            let bytes = drawn.bytes.saturating_sub(SMALL_BYTES.max(drawn.bytes / 5));
            drawn.bytes -= bytes;
            drop(Drawn { budget: drawn.budget.clone(), payer: drawn.payer, bytes });
        }
    }

    /// Lasts until the last reference to the bytes has gone.
    pub fn attach(self, bytes: impl Into<Bytes>) -> Bytes {
        let is_nothing = self.drawn.is_empty() && self.own.is_empty();
        if is_nothing { bytes.into() } else { Bytes::from_owner(Charged(bytes.into(), self)) }
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Bodies {
    /// The token's team pays. A database that has none, or that the admin asks for, has a share of its own.
    pub fn payer(&self, to: Destination) -> Payer {
        Payer(Some(self.budgets.hasher.hash_one(to.grant.owner().ok_or(to.name))))
    }

    /// Pays for something large.
    pub fn charge(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        self.budgets.large.draw(payer, bytes)
    }

    /// Pays for a copy of a request, unless that is small enough for its connection or its own charge to cover.
    pub fn charge_if_large(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        self.charge(payer, if bytes > SMALL_BYTES { bytes } else { 0 })
    }

    /// Pays for one of the many things that a connection may keep.
    pub fn charge_kept(&self, allowance: &Allowance, payer: Payer, bytes: usize) -> Result<Charge> {
        Charge::from_own(&allowance.free, bytes).map_or_else(|| self.budgets.small.draw(payer, bytes), Ok)
    }

    /// Pays for a part of an answer: as something small while its connection has few, and then as something large.
    pub fn charge_answer(&self, allowance: &Allowance, payer: Payer, bytes: usize) -> Result<Charge> {
        if bytes <= SLIGHT_BYTES {
            return Ok(Charge::default());
        }
        let small = Charge::from_own(&allowance.answers, bytes).and_then(|mut charge| {
            charge.merge(self.charge_kept(allowance, payer, bytes).ok()?);
            Some(charge)
        });
        small.map_or_else(|| self.charge(payer, bytes), Ok)
    }
}

#[test]
fn a_teams_databases_draw_on_one_share() {
    use crate::auth::Grant;

    let bodies = Bodies::new(std::time::Duration::ZERO);
    let payer = |team: &str, name| {
        let grant = &Grant::Team { name: team.into(), id: 1, epoch: 0 };
        bodies.payer(Destination { grant, name, meant: crate::routing::Meant::now(), replica: false })
    };
    let mut all = bodies.charge(payer("red", "a"), SHARE_BYTES - 1).unwrap();
    all.merge(bodies.charge(payer("red", "a"), 1).unwrap());
    assert!(bodies.charge(payer("red", "b"), 1).is_err() && bodies.charge(Payer::default(), 1).is_err());
    assert!((0..50_000).all(|team| bodies.charge(payer(&team.to_string(), "a"), 1).is_ok()));
    drop(all);
    assert!(bodies.budgets.large.held.lock().by_payer.is_empty());
}
