//! The messages that wait to be written to one connection.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::frame::{self, Header, Kind, MESSAGE_BYTES_MAX, PIECE_BYTES, Piece};
use crate::rope::{Rope, SHARED_FROM_BYTES};

/// A large call or reply is refused rather than pass this, which leaves the rest of the queue for others.
const SLOW_BYTES_MAX: usize = 512 << 20;
/// A peer that leaves this much unread is stuck, and its connection is closed.
const QUEUED_BYTES_MAX: usize = 768 << 20;
/// A larger message's pieces are copied. A link keeps the last ones until it next writes, and they would hold all of it.
const SHARED_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Outbox {
    /// Whole frames, which go first.
    ready: Rope,
    /// Large messages, and the small ones that must stay behind them.
    slow: VecDeque<Slow>,
    slow_bytes: usize,
}

struct Slow {
    header: Header,
    flow: Option<u64>,
    rest: Bytes,
    is_shared: bool,
}

impl Outbox {
    /// A notice is never refused for the queue's sake, since nobody would try it again while the link is up.
    pub fn has_room(&self, kind: Kind, bytes: usize) -> bool {
        let may_wait = kind == Kind::Notice || self.slow_bytes + bytes <= SLOW_BYTES_MAX;
        bytes <= PIECE_BYTES || (bytes <= MESSAGE_BYTES_MAX && may_wait)
    }

    pub fn push(&mut self, header: Header, flow: Option<u64>, payload: &mut Vec<u8>) {
        let is_long = payload.len() >= SHARED_FROM_BYTES;
        if payload.len() > PIECE_BYTES || (flow.is_some() && self.slow.iter().any(|slow| slow.flow == flow)) {
            self.slow_bytes += payload.len();
            let rest = Bytes::from(if is_long { std::mem::take(payload) } else { payload.clone() });
            self.slow.push_back(Slow { header, flow, is_shared: rest.len() <= SHARED_BYTES_MAX, rest });
        } else if is_long {
            frame::encode_shared(&mut self.ready, header, Piece::Whole, std::mem::take(payload).into());
        } else {
            frame::encode(self.ready.end(), header, Piece::Whole, payload);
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

    /// Fills an empty `batch` with every ready frame and one piece of the oldest slow message, or two if a short one ends it.
    pub fn take(&mut self, batch: &mut Rope) {
        std::mem::swap(batch, &mut self.ready);
        if self.take_piece(batch).is_some_and(|left| (1..=PIECE_BYTES / 2).contains(&left)) {
            self.take_piece(batch);
        }
    }

    /// Gives how much is left of its message.
    fn take_piece(&mut self, batch: &mut Rope) -> Option<usize> {
        let slow = self.slow.front_mut()?;
        let length = slow.rest.len().min(PIECE_BYTES);
        let piece = if length == slow.rest.len() { Piece::Last } else { Piece::More };
        let bytes = slow.rest.split_to(length);
        let bytes = if slow.is_shared { bytes } else { Bytes::copy_from_slice(&bytes) };
        frame::encode_shared(batch, slow.header, piece, bytes);
        self.slow_bytes -= length;
        let left = slow.rest.len();
        if piece == Piece::Last {
            self.slow.pop_front();
        }
        Some(left)
    }
}

#[test]
fn only_a_message_of_modest_size_is_held_by_its_written_pieces() {
    for (bytes, is_held) in
        [(SHARED_FROM_BYTES, true), (SHARED_BYTES_MAX, true), (2 * SHARED_BYTES_MAX, false)]
    {
        let (mut outbox, mut batch, mut payload) = (Outbox::default(), Rope::default(), vec![7; bytes]);
        let memory = payload.as_ptr_range();
        outbox.push(Header { kind: Kind::Call, method: 1, call: 1 }, None, &mut payload);
        outbox.take(&mut batch);
        assert_eq!(batch.slices(0).any(|slice| memory.contains(&slice.as_ptr())), is_held, "{bytes}");
    }
}
