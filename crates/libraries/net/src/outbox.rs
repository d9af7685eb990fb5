//! The messages that wait to be written to one connection.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

use crate::frame::{self, Header, Kind, MESSAGE_BYTES_MAX, PIECE_BYTES, Piece};

/// A large call or reply is refused rather than pass this, which leaves the rest of the queue for others.
const SLOW_BYTES_MAX: usize = 512 << 20;
/// A peer that leaves this much unread is stuck, and its connection is closed.
const QUEUED_BYTES_MAX: usize = 768 << 20;

#[derive(Default)]
pub struct Outbox {
    /// Whole frames, which go first.
    ready: Vec<u8>,
    /// Large messages, and the small ones that must stay behind them.
    slow: VecDeque<Slow>,
    slow_bytes: usize,
}

struct Slow {
    header: Header,
    flow: Option<u64>,
    rest: Bytes,
}

impl Outbox {
    /// A notice is never refused for the queue's sake, since nobody would try it again while the link is up.
    pub fn has_room(&self, kind: Kind, bytes: usize) -> bool {
        let may_wait = kind == Kind::Notice || self.slow_bytes + bytes <= SLOW_BYTES_MAX;
        bytes <= PIECE_BYTES || (bytes <= MESSAGE_BYTES_MAX && may_wait)
    }

    pub fn push(&mut self, header: Header, flow: Option<u64>, payload: &mut Vec<u8>) {
        if payload.len() > PIECE_BYTES || (flow.is_some() && self.slow.iter().any(|slow| slow.flow == flow)) {
            self.slow_bytes += payload.len();
            let is_large = payload.len() > PIECE_BYTES;
            let rest = if is_large { std::mem::take(payload) } else { payload.clone() };
            self.slow.push_back(Slow { header, flow, rest: rest.into() });
        } else {
            frame::encode(&mut self.ready, header, Piece::Whole, payload);
        }
    }

    pub fn bytes(&self) -> usize {
        self.ready.len() + self.slow_bytes
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes() > QUEUED_BYTES_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.slow.is_empty()
    }

    /// Replaces `batch` with every ready frame and one piece of the oldest slow message, or two if a short one ends it.
    pub fn take(&mut self, batch: &mut Vec<u8>) {
        batch.clear();
        batch.shrink_to(4 * PIECE_BYTES);
        std::mem::swap(batch, &mut self.ready);
        if self.take_piece(batch).is_some_and(|left| (1..=PIECE_BYTES / 2).contains(&left)) {
            self.take_piece(batch);
        }
    }

    /// Gives how much is left of its message.
    fn take_piece(&mut self, batch: &mut Vec<u8>) -> Option<usize> {
        let slow = self.slow.front_mut()?;
        let length = slow.rest.len().min(PIECE_BYTES);
        let piece = if length == slow.rest.len() { Piece::Last } else { Piece::More };
        frame::encode(batch, slow.header, piece, &slow.rest[..length]);
        slow.rest.advance(length);
        self.slow_bytes -= length;
        let left = slow.rest.len();
        if piece == Piece::Last {
            self.slow.pop_front();
        }
        Some(left)
    }
}
