//! The gateway's memory for what clients send and are sent, and each team's share of it.
//!
//! Whatever a client makes the gateway hold is first charged to its team, for as long as it is held. There are two
//! budgets, so that a team's large requests leave its sockets the room for their small ones.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::TeamId;
use tidewell_shares::{Full, Permit, Shares};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Bodies, SMALL_BYTES, chew};
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::memory::{Memory, Part};
use crate::routing::Destination;

/// What the answers on one connection may hold before they count as large. It has room for any two parts.
const ALLOWANCE_BYTES: usize = 2 << 20;
/// A part up to this size is covered by its request's charge, so a write's answer is never lost for want of room.
pub const SLIGHT_BYTES: usize = 4 << 10;

/// A parsed row of one value takes twice this.
const PARSED_BYTES_A_BRACKET: usize = 80;

pub(super) struct Budgets {
    parsed: Shares,
    large: Budget,
    small: Budget,
}

struct Budget {
    /// What a refusal says there is too much of.
    excess: &'static str,
    shares: Shares,
}

/// The share that a request draws on. The default is for one with no valid token, and has no room at all.
#[derive(Clone, Copy, Default)]
pub struct Payer(Option<TeamId>);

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
    drawn: Vec<Permit>,
    own: Vec<OwnedSemaphorePermit>,
    parsed: Option<Permit>,
}

struct Charged(Bytes, #[expect(dead_code, reason = "held for its drop")] Charge);

impl Budgets {
    pub fn new(memory: &Memory) -> Self {
        let budget = |part, excess| Budget { excess, shares: memory.halved(part) };
        Self {
            parsed: memory.halved(Part::ParsedAnswers),
            large: budget(Part::LargeBodies, "too many large requests"),
            small: budget(
                Part::Sockets,
                "too much stored SQL, or too many streams and requests, on its sockets",
            ),
        }
    }
}

impl Budget {
    fn draw(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        let refuse = |who| Err(Failure::overloaded(format_args!("the {who} has {}", self.excess), 1000));
        if bytes == 0 {
            return Ok(Charge::default());
        }
        let Payer(Some(payer)) = payer else { return refuse("gateway") };
        if bytes > self.shares.team_max() {
            let mib = self.shares.team_max() >> 20;
            return Err(Failure::too_large(format_args!(
                "it takes over the {mib} MiB that a team has on this gateway"
            )));
        }
        match self.shares.of(payer).try_take(bytes) {
            Ok(permit) => Ok(Charge { drawn: vec![permit], ..Charge::default() }),
            Err(Full::Team) => refuse("team"),
            Err(Full::All) => refuse("gateway"),
        }
    }
}

impl Payer {
    /// For a management call. The admin's have one share.
    pub fn of(grant: &Grant) -> Self {
        Self(Some(grant.tenant()))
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
        Some(Self { own: vec![permit], ..Self::default() })
    }

    pub fn merge(&mut self, more: Self) {
        self.own.extend(more.own);
        for mut more in more.drawn {
            if !self.drawn.iter_mut().any(|held| held.absorb(&mut more)) {
                self.drawn.push(more);
            }
        }
    }

    /// For a parsed request of which only an outline is left. That takes under a fifth as much.
    pub fn shrink_to_outline(&mut self) {
        for drawn in &mut self.drawn {
            drawn.shrink_to(SMALL_BYTES.max(drawn.amount() / 5));
        }
    }

    /// Due before its holder waits for anything, since others wait for [this room](Bodies::await_room_to_parse).
    pub fn end_parsing(&mut self) {
        self.parsed = None;
    }

    /// Lasts until the last reference to the bytes has gone.
    pub fn attach(mut self, bytes: impl Into<Bytes>) -> Bytes {
        self.end_parsing();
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
        let by_name = || TeamId::alone_named(tidewell_wire::names::without_host_mark(to.name));
        Payer(Some(if *to.grant == Grant::Admin { by_name() } else { to.grant.tenant() }))
    }

    /// Pays for something large.
    pub fn charge(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        self.budgets.large.draw(payer, bytes)
    }

    /// Pays for a copy of a request, unless that is small enough for its connection or its own charge to cover.
    pub fn charge_if_large(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        self.charge(payer, if bytes > SMALL_BYTES { bytes } else { 0 })
    }

    /// Pays for a part of an answer that goes to its client as it is. Its request has run, so a team that holds little is never
    /// refused for what others hold.
    pub fn charge_passing(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        self.charge_if_large(payer, bytes).or_else(|failure| {
            let share = payer.0.map(|team| self.budgets.large.shares.of(team));
            let share = share.filter(|share| share.held() < ALLOWANCE_BYTES).ok_or(failure)?;
            Ok(Charge { drawn: vec![share.count(bytes)], ..Charge::default() })
        })
    }

    /// Pays for parsing an answer and writing it out again, which can take ten times its size. Its request may have
    /// committed, and the others need only CPU to finish, so it waits for them and is never refused.
    pub async fn await_room_to_parse(&self, payer: Payer, json: &[u8], charge: &mut Charge) {
        charge.end_parsing();
        if let Some(team) = payer.0.filter(|_| json.len() > SMALL_BYTES) {
            let brackets = chew(json.len(), || memchr::memchr2_iter(b'[', b'{', json).count());
            let bytes =
                self.budgets.parsed.team_max().min(2 * json.len() + brackets * PARSED_BYTES_A_BRACKET);
            charge.parsed = Some(Box::pin(self.budgets.parsed.of(team).take(bytes)).await);
        }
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
    let bodies = Bodies::new(&Memory::new(0), std::time::Duration::ZERO);
    let payer = |team: &str, name| {
        let grant = &Grant::for_team(team, 1, 0);
        bodies.payer(Destination { grant, name, meant: crate::routing::Meant::now(), replica: false })
    };
    let mut all = bodies.charge(payer("red", "a"), bodies.budgets.large.shares.team_max() - 1).unwrap();
    all.merge(bodies.charge(payer("red", "a"), 1).unwrap());
    assert!(bodies.charge(payer("red", "b"), 1).is_err() && bodies.charge(Payer::default(), 1).is_err());
    assert!((0..50_000).all(|team| bodies.charge(payer(&team.to_string(), "a"), 1).is_ok()));
    drop(all);
    assert_eq!(bodies.budgets.large.shares.held(), 0);
}

#[tokio::test]
async fn a_teams_answers_of_many_rows_are_parsed_in_turn_but_not_sent_in_turn() {
    use futures::FutureExt;

    let (bodies, rows) =
        (Bodies::new(&Memory::new(0), std::time::Duration::ZERO), br#"[{"type":"null"}],"#.repeat(400_000));
    let parse = |team| {
        let (payer, mut charge) = (Payer::of(&Grant::for_team(team, 1, 0)), Charge::default());
        bodies.await_room_to_parse(payer, &rows, &mut charge).now_or_never().map(|()| charge)
    };
    let first = parse("red").unwrap();
    assert!(parse("red").is_none() && parse("blue").is_some());
    let _unread = first.attach("rows");
    assert!(parse("red").is_some());
}
