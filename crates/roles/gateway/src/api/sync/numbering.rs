//! Reads a copy's position from the only two numbers that a libSQL client keeps: its generation and its count of frames.
//!
//! ```text
//! generation = the history's first generation + position / 63
//! frames     ≡ 6 × (the commits since the generation's start)    modulo 128
//! ```
//!
//! An answer has each changed page once, however many commits it covers, and is padded until the count is right. So
//! nothing is stored for the numbering, and no fault can make a node forget it. Clients hold these numbers, so the
//! constants never change. An odd count names no position, and marks the end of a pull.
//! journal/local-copies.md has the alternatives.

use tidewell_core::{Position, checksum};
use tidewell_wire::row::Row;

const COMMITS_A_GENERATION: u64 = 63;
/// A copy can stand at either end of a generation, and only at an even count.
const MODULUS: u64 = 2 * (COMMITS_A_GENERATION + 1);
/// Most commits change no more pages than this, and so need little padding.
const FRAMES_A_COMMIT: u64 = 6;
/// Undoes a multiplication by half of that.
const INVERSE: u64 = 43;
/// Leaves room for 67 billion commits.
const FIRST_GENERATION_MAX: u32 = 3 << 30;

#[derive(Clone, Copy)]
pub struct Numbering {
    /// It differs between databases and histories, and nothing else tells their copies apart.
    first_generation: u32,
}

impl Numbering {
    pub fn of(row: &Row) -> Self {
        let identity = [&row.id.0.to_le_bytes()[..], &row.history().number().to_le_bytes()].concat();
        Self { first_generation: 1 + checksum(&identity) % FIRST_GENERATION_MAX }
    }

    pub fn generation_at(self, position: Position) -> u64 {
        u64::from(self.first_generation) + position.0 / COMMITS_A_GENERATION
    }

    /// A generation's first and last positions. The last is also the next one's first.
    pub fn bounds(self, generation: u32) -> Option<(Position, Position)> {
        let start = u64::from(generation.checked_sub(self.first_generation)?) * COMMITS_A_GENERATION;
        Some((Position(start), Position(start + COMMITS_A_GENERATION)))
    }
}

/// How many of its generation's commits a copy with so many frames has. Absent if the last frame ends no commit.
pub fn commits_in(frames: u32) -> Option<u64> {
    frames.is_multiple_of(2).then(|| u64::from(frames) * INVERSE % MODULUS / 2)
}

/// How many frames must go with these pages, for them to stand for so many commits.
pub fn padding(commits: u64, pages: u64) -> u64 {
    (commits * FRAMES_A_COMMIT + MODULUS - pages % MODULUS) % MODULUS
}

#[cfg(test)]
mod tests {
    use tidewell_core::{DatabaseId, Term};
    use tidewell_wire::rebuild::LEAP;

    use super::*;

    #[test]
    fn any_two_answers_leave_a_count_that_names_the_position() {
        for (first, second) in (0..=63).flat_map(|first| (0..=63 - first).map(move |second| (first, second)))
        {
            for pages in 1..200 {
                let frames = pages + padding(first, pages) + 3 + padding(second, 3);
                assert_eq!([0, 1].map(|more| commits_in(frames as u32 + more)), [Some(first + second), None]);
            }
        }
    }

    #[test]
    fn the_numbers_that_clients_hold_never_change() {
        let row = Row::new(DatabaseId(1), "shop".into());
        let rebuilt = Row { term: Term(LEAP), ..row.clone() };
        let generations = [row, rebuilt].map(|row| Numbering::of(&row).generation_at(Position(126)));
        assert_eq!((generations, padding(1, 3), commits_in(134)), ([1_051_995_747, 111_493_583], 3, Some(1)));
    }
}
