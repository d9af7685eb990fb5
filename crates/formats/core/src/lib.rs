//! Ids, checksummed envelopes and the commit record: the vocabulary that every other crate shares.
//!
//! Nothing here does I/O or knows SQLite.

pub mod activity;
pub mod compression;
pub mod diff;
pub mod format;
mod hot_set;
mod ids;
mod loans;
mod object;
mod origin;
mod past;
mod read_class;
mod record;
mod shape;
mod team;

pub use format::{Format, FormatError, checksum, checksum_of_parts, fingerprint, mix};
pub use hot_set::{Habit, HotObject, HotSet, PLAYBOOK_BYTES_MAX, Reads, Stretch};
pub use ids::*;
pub use loans::{Lent, Loans};
pub use object::{Clue, HeadRef, ObjectRef, Signposts, Suspect};
pub use origin::{Origin, Trace};
pub use past::{PastCommit, Touched};
pub use read_class::ReadClass;
pub use record::{Body, Content, PageChange, Record, UndatedRecord};
pub use shape::{CellShape, Chain, OverflowShape, PageShare, TreeShape};
pub use team::{NAME_BYTES_MAX, TeamId};

/// Takes a reader's route past a page, and gives the pages that the reader will need next.
pub type Guide = fn(route: &mut bytes::Bytes, page: PageNo, image: &bytes::Bytes) -> Vec<PageNo>;
