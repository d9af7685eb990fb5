//! Reading request bodies within limits on their size, their pace, and the memory that all of them hold.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::failure::{Failure, Result};
use crate::routing::Destination;

pub const SQL_BYTES_MAX: usize = 32 << 20;
/// A body up to this size is covered by the limit on connections. The rest of a larger one draws on the budget.
pub const SMALL_BYTES: usize = 64 << 10;
const BUDGET_BYTES: usize = 512 << 20;
/// What one team's clients may hold of that.
const SHARE_BYTES: usize = BUDGET_BYTES / 2;
/// What the answers on one connection may hold before they draw on the budget. It has room for any two parts.
const ALLOWANCE_BYTES: usize = 2 << 20;
/// A part up to this size is covered by the limit on streams, so a write's answer is never lost for want of room.
const SLIGHT_BYTES: usize = 4 << 10;
/// Teams are hashed to shares, so that none needs a record here.
const SHARES: usize = 4096;
/// Each stretch of this many bytes must arrive within the stall time, so a trickle can't hold the budget.
pub const PACE_BYTES: usize = 256 << 10;
const LINGER_TIME: Duration = Duration::from_secs(10);

/// Parses or encodes `bytes`. If they are many, the thread's other tasks first move to another.
pub fn chew<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    if bytes > 4 * PACE_BYTES { tidewell_executor::block_in_place(work) } else { work() }
}

pub struct Bodies {
    budget: Arc<Semaphore>,
    shares: Vec<Arc<Semaphore>>,
    hasher: RandomState,
    pub stall_time: Duration,
}

/// The share that a request draws on. The default is for one that names no database.
#[derive(Clone, Copy, Default)]
pub struct Payer(usize);

/// One connection's own room for translated answers. A socket's streams and cursors share it.
#[derive(Clone)]
pub struct Allowance(Arc<Semaphore>);

impl Default for Allowance {
    fn default() -> Self {
        Self(Semaphore::new(ALLOWANCE_BYTES).into())
    }
}

/// Bytes taken from a share and from the budget, until it is dropped.
#[derive(Default)]
pub struct Charge(Vec<OwnedSemaphorePermit>);

impl Charge {
    pub fn merge(&mut self, more: Self) {
        for more in more.0 {
            match self.0.iter_mut().find(|held| Arc::ptr_eq(held.semaphore(), more.semaphore())) {
                Some(held) => held.merge(more),
                None => self.0.push(more),
            }
        }
    }

    /// Lasts until the last reference to the bytes has gone.
    pub fn attach(self, bytes: impl Into<Bytes>) -> Bytes {
        if self.0.is_empty() { bytes.into() } else { Bytes::from_owner(Charged(bytes.into(), self)) }
    }
}

/// A body that wasn't read to its end.
pub struct Unread {
    pub failure: Failure,
    /// What arrived of it.
    pub start: Bytes,
}

struct Charged(Bytes, #[expect(dead_code, reason = "held for its drop")] Charge);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Bodies {
    pub fn new(stall_time: Duration) -> Self {
        let shares = (0..SHARES).map(|_| Semaphore::new(SHARE_BYTES).into()).collect();
        Self { budget: Semaphore::new(BUDGET_BYTES).into(), shares, hasher: RandomState::new(), stall_time }
    }

    /// The token's team pays. A database that has none, or that the admin asks for, has a share of its own.
    pub fn payer(&self, to: Destination) -> Payer {
        Payer(self.hasher.hash_one(to.grant.owner().ok_or(to.name)) as usize % SHARES)
    }

    pub async fn read(&self, payer: Payer, mut body: Lingering, bytes_max: usize) -> Result<Bytes, Unread> {
        let mut gathered = BytesMut::new();
        let whole = self.gather(payer, &mut body, bytes_max, &mut gathered).await;
        whole.map_err(|failure| Unread { failure, start: gathered.freeze() })
    }

    async fn gather(
        &self,
        payer: Payer,
        body: &mut Lingering,
        bytes_max: usize,
        gathered: &mut BytesMut,
    ) -> Result<Bytes> {
        let mut pace = self.pace();
        let mut charge = Charge::default();
        while let Some(chunk) = pace.next(body).await? {
            if gathered.is_empty() && body.0.is_end_stream() && chunk.len() <= SMALL_BYTES.min(bytes_max) {
                return Ok(chunk);
            }
            gathered.extend_from_slice(&chunk);
            if (gathered.len() as u64).saturating_add(body.bytes_left()) > bytes_max as u64 {
                return Err(Failure::too_large(format_args!(
                    "the request is too large: its body is over {bytes_max} bytes"
                )));
            }
            if gathered.len() > SMALL_BYTES {
                charge.merge(self.charge(payer, chunk.len())?);
            }
        }
        Ok(charge.attach(std::mem::take(gathered)))
    }

    pub fn charge(&self, payer: Payer, bytes: usize) -> Result<Charge> {
        let take = |from: &Arc<Semaphore>, holder| {
            let permit = from.clone().try_acquire_many_owned(bytes as u32);
            permit.map_err(|_| {
                Failure::overloaded(format_args!("the {holder} has too many large requests"), 1000)
            })
        };
        Ok(Charge(vec![take(&self.shares[payer.0], "team")?, take(&self.budget, "gateway")?]))
    }

    /// Pays for a part of an answer: from its connection's allowance while that lasts, and then from the budget.
    pub fn charge_answer(&self, allowance: &Allowance, payer: Payer, bytes: usize) -> Result<Charge> {
        if bytes <= SLIGHT_BYTES {
            return Ok(Charge::default());
        }
        let own = allowance.0.clone().try_acquire_many_owned(bytes as u32);
        own.map(|permit| Charge(vec![permit])).or_else(|_| self.charge(payer, bytes))
    }

    pub fn pace(&self) -> Pace {
        Pace { stall_time: self.stall_time, left: self.stall_time, bytes: 0 }
    }
}

/// Gives up on a client that sends too slowly. Only time spent waiting for the client counts.
pub struct Pace {
    stall_time: Duration,
    left: Duration,
    bytes: usize,
}

impl Pace {
    pub async fn next(&mut self, body: &mut Lingering) -> Result<Option<Bytes>> {
        let started = Instant::now();
        let frame = timeout(self.left, body.0.frame()).await.map_err(|_| {
            Failure::new(StatusCode::REQUEST_TIMEOUT, "TOO_SLOW", "the request's body arrives too slowly")
        })?;
        let frame = frame.transpose().map_err(|_| Failure::bad_request("the request's body is cut short"))?;
        let chunk = frame.and_then(|frame| frame.into_data().ok());
        self.bytes += chunk.as_ref().map_or(0, Bytes::len);
        self.left = self.left.saturating_sub(started.elapsed());
        if self.bytes >= PACE_BYTES {
            (self.bytes, self.left) = (0, self.stall_time);
        }
        Ok(chunk)
    }
}

/// A body that is read on for a while if it is dropped early. A client that is still sending would otherwise see a
/// reset connection instead of the reason for its refusal.
pub struct Lingering(Body);

impl Lingering {
    pub fn new(body: Body) -> Self {
        Self(body)
    }

    /// The length that the client has announced, or zero.
    pub fn bytes_left(&self) -> u64 {
        self.0.size_hint().lower()
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        if !self.0.is_end_stream() {
            let mut body = std::mem::take(&mut self.0);
            tokio::spawn(timeout(LINGER_TIME, async move {
                while body.frame().await.is_some_and(|frame| frame.is_ok()) {}
            }));
        }
    }
}

#[test]
fn a_teams_databases_draw_on_one_share() {
    use crate::auth::Grant;

    let bodies = Bodies::new(Duration::ZERO);
    let payer = |team: &str, name| {
        let grant = &Grant::Team { name: team.into(), id: 1, epoch: 0 };
        bodies.payer(Destination { grant, name, meant: crate::routing::Meant::now(), replica: false })
    };
    let _all = bodies.charge(payer("red", "a"), SHARE_BYTES).unwrap();
    assert!(bodies.charge(payer("red", "b"), 1).is_err());
    // Two teams may be hashed to one share, so this tries several.
    assert!(["blue", "green", "grey"].iter().any(|team| bodies.charge(payer(team, "a"), 1).is_ok()));
}
