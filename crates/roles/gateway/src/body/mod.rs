//! Reading request bodies within limits on their size, their pace, and the memory that all of them hold.

mod budget;
mod skeleton;

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;

use tokio::time::{Instant, timeout};

use self::budget::Budgets;
pub use self::budget::{Allowance, Charge, Payer, SLIGHT_BYTES};
use crate::failure::{Failure, Result};
use crate::memory::Memory;

pub const SQL_BYTES_MAX: usize = 32 << 20;
/// A body up to this size is covered by the limit on connections. The rest of a larger one draws on the budget.
pub const SMALL_BYTES: usize = 64 << 10;
/// Each stretch of this many bytes must arrive within the stall time, so a trickle can't hold the budget.
pub const PACE_BYTES: usize = 256 << 10;
const LINGER_TIME: Duration = Duration::from_secs(10);

/// Parses or encodes `bytes`. If they are many, the thread's other tasks first move to another.
pub fn chew<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    if bytes > 4 * PACE_BYTES { tidewell_executor::block_in_place(work) } else { work() }
}

pub struct Bodies {
    budgets: Budgets,
    pub stall_time: Duration,
}

/// A body that wasn't read to its end.
pub struct Unread {
    pub failure: Failure,
    /// What arrived of it.
    pub start: Bytes,
    pub rest: Lingering,
}

impl Bodies {
    pub fn new(memory: &Memory, stall_time: Duration) -> Self {
        Self { budgets: Budgets::new(memory), stall_time }
    }

    pub async fn read(&self, payer: Payer, mut body: Lingering, bytes_max: usize) -> Result<Bytes, Unread> {
        let mut gathered = BytesMut::new();
        let whole = self.gather(payer, &mut body, bytes_max, &mut gathered).await;
        whole.map_err(|failure| Unread { failure, start: gathered.freeze(), rest: body })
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
            // Room for the rest spares a copy, but an announced length is believed only as far as bytes have come.
            gathered.reserve(chunk.len() + body.bytes_left().min(chunk.len() as u64) as usize);
            gathered.extend_from_slice(&chunk);
            // Its start decides what becomes of one that is too large.
            let has_start = gathered.len() >= tidewell_hrana::push::OPENING_BYTES.min(bytes_max);
            if has_start && (gathered.len() as u64).saturating_add(body.bytes_left()) > bytes_max as u64 {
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
