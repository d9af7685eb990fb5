//! A queue of bytes that copies short stretches together, and holds long ones by reference.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

/// A shorter stretch costs less to copy than to allocate and count.
pub const SHARED_FROM_BYTES: usize = 16 << 10;
/// The copied end is set aside once it is this long, so that a burst leaves no large buffer behind.
const END_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Rope {
    parts: VecDeque<Bytes>,
    parts_bytes: usize,
    /// Follows the parts.
    end: Vec<u8>,
}

impl Rope {
    pub fn len(&self) -> usize {
        self.parts_bytes + self.end.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// For appending a short stretch.
    pub fn end(&mut self) -> &mut Vec<u8> {
        if self.end.len() >= END_BYTES_MAX {
            self.seal_end();
        }
        &mut self.end
    }

    pub fn push(&mut self, bytes: Bytes) {
        if bytes.len() < SHARED_FROM_BYTES {
            return self.end().extend_from_slice(&bytes);
        }
        self.seal_end();
        self.parts_bytes += bytes.len();
        self.parts.push_back(bytes);
    }

    fn seal_end(&mut self) {
        if !self.end.is_empty() {
            self.parts_bytes += self.end.len();
            self.parts.push_back(Bytes::copy_from_slice(&self.end));
            self.end.clear();
        }
    }

    /// All that follows the first `skipped` bytes. No slice is empty.
    pub fn slices(&self, mut skipped: usize) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| &part[..]).chain([&self.end[..]]).filter_map(move |slice| {
            let (passed, rest) = slice.split_at(skipped.min(slice.len()));
            skipped -= passed.len();
            (!rest.is_empty()).then_some(rest)
        })
    }

    /// Drops the first bytes.
    pub fn advance(&mut self, bytes: usize) {
        let left = self.take_parts(bytes, drop);
        self.end.drain(..left);
    }

    /// Moves the first bytes to the end of another.
    pub fn move_to(&mut self, other: &mut Self, bytes: usize) {
        let left = self.take_parts(bytes, |part| other.push(part));
        other.end().extend_from_slice(self.end.drain(..left).as_slice());
    }

    /// Gives how many of the bytes lie beyond the parts.
    fn take_parts(&mut self, mut bytes: usize, mut take: impl FnMut(Bytes)) -> usize {
        while bytes > 0
            && let Some(part) = self.parts.front_mut()
        {
            let length = bytes.min(part.len());
            take(part.split_to(length));
            self.parts.pop_front_if(|part| !part.has_remaining());
            (bytes, self.parts_bytes) = (bytes - length, self.parts_bytes - length);
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 100, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn two_ropes_hold_what_two_vectors_would(steps in prop::collection::vec((0..5u8, 0..4 * SHARED_FROM_BYTES, 0..3usize), 0..40)) {
            let ([mut first, mut second], [mut first_model, mut second_model]) = <([Rope; 2], [Vec<u8>; 2])>::default();
            for (step, size, scale) in steps {
                let size = size >> (6 * scale);
                let bytes: Vec<_> = (size..2 * size).map(|n| (n % 251) as u8).collect();
                match step {
                    0..3 => {
                        first_model.extend(&bytes);
                        if step == 0 { first.end().extend(bytes) } else { first.push(bytes.into()) }
                    }
                    3 => {
                        first.move_to(&mut second, size.min(first_model.len()));
                        second_model.extend(first_model.drain(..size.min(first_model.len())));
                    }
                    _ => second.advance(second_model.drain(..size.min(second_model.len())).len()),
                }
                for (rope, model) in [(&first, &first_model), (&second, &second_model)] {
                    prop_assert_eq!(rope.len(), model.len());
                    for skipped in [0, size.min(model.len())] {
                        prop_assert!(rope.slices(skipped).all(|slice| !slice.is_empty()));
                        prop_assert!(Vec::from_iter(rope.slices(skipped)).concat() == model[skipped..]);
                    }
                }
            }
        }
    }

    #[test]
    fn a_long_stretch_is_never_copied() {
        let (long, [mut first, mut second]) =
            (Bytes::from(vec![7; SHARED_FROM_BYTES]), <[Rope; 2]>::default());
        first.end().push(1);
        first.push(long.clone());
        first.move_to(&mut second, 1 + long.len());
        assert_eq!(second.slices(1).next().unwrap().as_ptr_range(), long.as_ptr_range());
    }
}
