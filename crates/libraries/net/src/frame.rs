//! The bytes on a connection, after its handshake.
//!
//! ```text
//! | length: u32 | CRC-32C of the rest: u32 | kind: u8 | piece: u8 | method: u16 | call: u64 | payload: length |
//! ```
//!
//! Integers are little-endian. The pieces of one large message are never mixed with those of another, though
//! whole messages may come between them.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tidewell_core::{checksum, checksum_of_parts};

use crate::rope::Rope;

const HEADER_BYTES: usize = 20;
/// The largest payload of one frame. It bounds how long a small message waits behind a large one.
pub const PIECE_BYTES: usize = 128 << 10;
/// Most large messages have no more, and are then gathered without growing their buffer.
const PIECES_EXPECTED: usize = 4;
/// Room for the largest answer that the engine gives, and what goes with it.
pub const MESSAGE_BYTES_MAX: usize = 192 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Notice,
    Call,
    Reply,
    /// Answers a call for which the receiver has no handler, or which it can't read.
    Unserved,
    /// Answers a call that has run, but whose reply there was no room for.
    Withheld,
    /// Answers a call that its sender's role may not make. Only a peer that has named a role gets it.
    Forbidden,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece {
    Whole,
    More,
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub method: u16,
    pub call: u64,
}

/// With no checksum yet.
fn put_header(out: &mut Vec<u8>, header: Header, piece: Piece, payload_bytes: usize) {
    out.put_u32_le(payload_bytes as u32);
    out.put_u32_le(0);
    out.put_u8(header.kind as u8);
    out.put_u8(piece as u8);
    out.put_u16_le(header.method);
    out.put_u64_le(header.call);
}

pub fn encode(out: &mut Vec<u8>, header: Header, piece: Piece, payload: &[u8]) {
    let start = out.len();
    put_header(out, header, piece, payload.len());
    out.put_slice(payload);
    let sum = checksum(&out[start + 8..]);
    out[start + 4..start + 8].copy_from_slice(&sum.to_le_bytes());
}

/// The same, without copying a long payload.
pub fn encode_shared(out: &mut Rope, header: Header, piece: Piece, payload: Bytes) {
    let end = out.end();
    let start = end.len();
    put_header(end, header, piece, payload.len());
    let sum = checksum_of_parts([&end[start + 8..], &payload]);
    end[start + 4..start + 8].copy_from_slice(&sum.to_le_bytes());
    out.push(payload);
}

/// Turns received bytes back into messages.
#[derive(Default)]
pub struct Decoder {
    pub received: BytesMut,
    pieces: Vec<u8>,
}

impl Decoder {
    /// The next whole message, or `None` if more bytes are needed.
    pub fn next(&mut self) -> io::Result<Option<(Header, Bytes)>> {
        let invalid = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        while self.received.len() >= HEADER_BYTES {
            let length = (&self.received[..]).get_u32_le() as usize;
            if length > PIECE_BYTES || self.pieces.len() > MESSAGE_BYTES_MAX {
                return Err(invalid("a message is too long"));
            }
            if self.received.len() < HEADER_BYTES + length {
                break;
            }
            let mut frame = self.received.split_to(HEADER_BYTES + length);
            frame.advance(4);
            if frame.get_u32_le() != checksum(&frame) {
                return Err(invalid("a frame fails its checksum"));
            }
            let kinds =
                [Kind::Notice, Kind::Call, Kind::Reply, Kind::Unserved, Kind::Withheld, Kind::Forbidden];
            let kind =
                *kinds.get(usize::from(frame.get_u8())).ok_or_else(|| invalid("unknown frame kind"))?;
            let piece = [Piece::Whole, Piece::More, Piece::Last].get(usize::from(frame.get_u8())).copied();
            let header = Header { kind, method: frame.get_u16_le(), call: frame.get_u64_le() };
            match piece.ok_or_else(|| invalid("unknown piece marker"))? {
                Piece::Whole => return Ok(Some((header, frame.freeze()))),
                Piece::More => {
                    if self.pieces.is_empty() {
                        self.pieces.reserve(PIECES_EXPECTED * PIECE_BYTES);
                    }
                    self.pieces.extend_from_slice(&frame);
                }
                Piece::Last => {
                    self.pieces.extend_from_slice(&frame);
                    return Ok(Some((header, std::mem::take(&mut self.pieces).into())));
                }
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Two releases share a connection during an upgrade.
    #[test]
    fn a_frames_bytes_never_change() {
        let mut bytes = Vec::new();
        encode(&mut bytes, Header { kind: Kind::Call, method: 0x0304, call: 5 }, Piece::Last, b"x");
        let rest = b"\x01\x02\x04\x03\x05\0\0\0\0\0\0\0x";
        assert_eq!(bytes, [&[1, 0, 0, 0], &checksum(rest).to_le_bytes(), &rest[..]].concat());
        let kinds = [Kind::Notice, Kind::Call, Kind::Reply, Kind::Unserved, Kind::Withheld, Kind::Forbidden];
        assert_eq!(kinds.map(|kind| kind as u8), [0, 1, 2, 3, 4, 5]);
        assert_eq!([Piece::Whole, Piece::More, Piece::Last].map(|piece| piece as u8), [0, 1, 2]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_frame_round_trips_and_a_flipped_bit_never_passes(payload: Vec<u8>, call: u64, flip: usize) {
            let header = Header { kind: Kind::Call, method: 7, call };
            let mut bytes = Vec::new();
            encode(&mut bytes, header, Piece::Whole, &payload);
            let mut shared = Rope::default();
            encode_shared(&mut shared, header, Piece::Whole, payload.clone().into());
            prop_assert_eq!(&Vec::from_iter(shared.slices(0)).concat(), &bytes);
            let decode = |bytes: &[u8]| Decoder { received: bytes.into(), ..Default::default() }.next();
            prop_assert_eq!(decode(&bytes).unwrap(), Some((header, payload.into())));
            prop_assert_eq!(decode(&bytes[..bytes.len() - 1]).unwrap(), None);
            let bit = flip % (bytes.len() * 8);
            bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(!matches!(decode(&bytes), Ok(Some(_))));
        }
    }
}
