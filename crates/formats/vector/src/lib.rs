//! libSQL's vectors, and the codes that index them. It knows no SQLite and does no I/O.
//!
//! [`Vector`] has libSQL's six encodings, its text and its distances. An index keeps one short code for each row
//! ([`Format::entry`]), and a [`Search`] ranks the codes and then asks for the true distances of a few rows. A large index
//! sorts them into clusters, which a [`Sample`] chooses, and a search then reads only some.
//!
//! Every result is the same on every machine. Floats are added in one fixed order, with only the operations that
//! IEEE 754 rounds exactly, and the routines that are chosen by the processor use only integers.

mod clusters;
mod code;
mod corners;
mod distance;
mod encoding;
mod estimate;
mod format;
mod layout;
mod passes;
mod rotation;
mod sample;
mod search;
mod text;

pub use distance::Metric;
pub use encoding::{DIMENSIONS_MAX, Kind, Vector};
pub use format::Format;
pub use layout::Layout;
pub use sample::Sample;
pub use search::{Entries, Rows, Search, Shortlist};

/// A message for the user, in libSQL's words where it has any.
#[derive(Debug, PartialEq, Eq)]
pub struct Error(pub String);

macro_rules! refuse {
    ($($format:tt)*) => { return Err($crate::Error(format!($($format)*))) };
}
use refuse;
