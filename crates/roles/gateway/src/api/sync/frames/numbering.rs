//! Reads a copy's position from the only two numbers that a libSQL client keeps: its generation and its count of frames.
//!
//! ```text
//! generation = the history's first generation + position / 64
//! frames     ≡ 6 × (the commits since the generation's start)    modulo 195
//! ```
//!
//! An answer has each changed page once, however many commits it covers, and is padded until the count is right. So
//! nothing is stored for the numbering, and no fault can make a node forget it. Clients hold these numbers, so the
//! constants never change. Two counts in three name no position.
//! journal/decisions/clients/local-copies.md has the alternatives.

use tidewell_core::{Position, checksum};
use tidewell_wire::row::Row;

pub const COMMITS_A_GENERATION: u64 = 64;
const COUNTS_A_POSITION: u64 = 3;
/// A copy can stand at either end of a generation.
const MODULUS: u64 = COUNTS_A_POSITION * (COMMITS_A_GENERATION + 1);
/// Most commits change no more pages than this, and so need little padding.
const FRAMES_A_COMMIT: u64 = 6;
/// Undoes a multiplication by a third of that.
const INVERSE: u64 = 33;
/// Leaves room for 68 billion commits.
const FIRST_GENERATION_MAX: u32 = 3 << 30;

#[derive(Clone, Copy)]
pub struct Numbering {
    /// It differs between databases and histories, and nothing else tells their copies apart.
    first_generation: u32,
}

impl Numbering {
    pub fn of(row: &Row) -> Self {
        let numbers = [row.history().number(), MODULUS].map(u64::to_le_bytes);
        let identity = [&row.id.0.to_le_bytes()[..], numbers.as_flattened()].concat();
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
    let (whole, rest) = (u64::from(frames) / COUNTS_A_POSITION, u64::from(frames) % COUNTS_A_POSITION);
    (rest == 0).then_some(whole * INVERSE % (COMMITS_A_GENERATION + 1))
}

/// How many frames must be added to these, for them to stand for so many of a generation's commits.
pub fn padding(commits: u64, frames: u64) -> u64 {
    (commits * FRAMES_A_COMMIT + MODULUS - frames % MODULUS) % MODULUS
}

#[cfg(test)]
mod tests {
    use tidewell_core::{DatabaseId, Term};
    use tidewell_wire::rebuild::LEAP;

    use super::*;

    #[test]
    fn a_padded_count_names_its_position_and_the_next_two_name_none() {
        for commits in 0..=COMMITS_A_GENERATION {
            for frames in 1..3 * MODULUS {
                let frames = (frames + padding(commits, frames)) as u32;
                assert_eq!([0, 1, 2].map(|more| commits_in(frames + more)), [Some(commits), None, None]);
            }
        }
    }

    /// A client keeps only 32 bits.
    #[test]
    #[should_panic(expected = "two databases have one generation")]
    fn no_replica_passes_for_another_databases() {
        let mut seen = std::collections::BTreeSet::new();
        for id in (0..1_000_000).map(|id| DatabaseId(tidewell_core::mix(id).into())) {
            let generation = Numbering::of(&Row::new(id, String::new())).generation_at(Position(0));
            assert!(seen.insert(generation), "two databases have one generation");
        }
    }

    #[test]
    fn the_numbers_that_clients_hold_never_change() {
        let row = Row::new(DatabaseId(1), "shop".into());
        let rebuilt = Row { term: Term(LEAP), ..row.clone() };
        let generations = [row, rebuilt].map(|row| Numbering::of(&row).generation_at(Position(128)));
        assert_eq!(
            (generations, padding(1, 3), commits_in(201)),
            ([1_114_782_817, 1_923_089_470], 3, Some(1))
        );
    }
}
