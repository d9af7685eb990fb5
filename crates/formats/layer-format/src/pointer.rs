//! A large transaction or a restore in an epoch's log. It is read so only while damage keeps it from its checkpoint.
//! A restore that has its checkpoint still ends the epoch before it with a pointer, by which its undo is known.
//!
//! It is two or more entries at one point: its blocks, or else one empty piece, and then a [`Pointer`]. So ledgers,
//! copies and checks treat its objects like any other records.

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, ObjectRef, PageNo, Position};

use crate::{Epoch, Extent, Point, SEAL_BYTES};

#[derive(Serialize, Deserialize)]
pub enum Pointer {
    /// Each block's first and last page.
    Blocks(Vec<(PageNo, PageNo)>),
    Restore(Position),
    /// The manifest of a large transaction whose blocks could not be copied. Sweeps spare its upload, which may be put back.
    Upload(ObjectRef),
}

impl Format for Pointer {
    const NAME: &'static str = "pointer in a log";
    const MAGIC: [u8; 4] = *b"TWpt";
    const VERSION: u16 = 1;
}

impl Pointer {
    /// Tells that with no read, which damage could fail. Blocks aren't empty, and an upload's key is longer than a position.
    pub fn is_restore(pieces: &[Extent]) -> bool {
        let length_max = || Extent::sealed_length(&Self::Restore(Position(u64::MAX)).encode());
        matches!(pieces, [empty, last] if empty.length as usize == SEAL_BYTES && last.length <= length_max())
    }
}

/// A part of an epoch's log.
pub enum LogPart {
    Records(Epoch),
    /// The last piece is the [`Pointer`].
    Pointer(Point, Vec<Extent>),
}

impl Epoch {
    pub fn has_pointers(&self) -> bool {
        self.log.windows(2).any(|pair| pair[0].0 == pair[1].0)
    }

    /// The point that a restore has left, if the commit at this position is one.
    pub fn before_restore(&self, position: Position) -> Option<Point> {
        let (earlier, rest) = self.log.split_at(self.log.partition_point(|(end, _)| end.position < position));
        let pieces = Vec::from_iter(rest.iter().take_while(|it| it.0.position == position).map(|it| it.1));
        Pointer::is_restore(&pieces).then(|| earlier.last().map_or(self.start, |&(end, _)| end))
    }

    /// Records come first, last, and between any two pointers, even where there are none.
    pub fn parts(&self) -> Vec<LogPart> {
        let after = |start| Self { start, ..Self::default() };
        let (mut parts, mut records) = (Vec::new(), after(self.start));
        for entries in self.log.chunk_by(|one, other| one.0 == other.0) {
            if let [chunk] = entries {
                records.log.push(*chunk);
            } else {
                let point = entries[0].0;
                parts.push(LogPart::Records(std::mem::replace(&mut records, after(point))));
                parts.push(LogPart::Pointer(point, entries.iter().map(|&(_, piece)| piece).collect()));
            }
        }
        parts.push(LogPart::Records(records));
        parts
    }
}
