//! Makes and maintains layers: imports, uploads of records, checkpoints, copies, branches, surveys and deletion.
//!
//! A page server drives a [`Timeline`]. Everything that changes a snapshot is a *checkpoint*, and ends in a new head.

mod audit;
mod checkpoint;
mod discover;
mod draft;
mod expiry;
mod fork;
mod large;
#[cfg(test)]
mod large_head_tests;
mod layout;
mod lesson;
mod loans;
mod merge;
mod multipart;
mod pack;
mod returning;
mod room;
mod scan;
mod scratch;
mod signposts;
mod spool;
mod survey;
mod sweep;
mod timeline;
mod waits;
mod wake_set;

pub use audit::Audit;
pub use discover::{Candidate, Packs, borrowed_by, discover, is_undercut};
pub use draft::Forecast;
pub use fork::{Import, branch, confirm_pieces, copy_to};
pub use large::{LargeWriter, makes_every_page};
pub use lesson::Lesson;
pub use loans::loans;
pub use multipart::put_back;
pub use scan::to_spool;
pub use signposts::SignpostWriter;
pub use spool::Spool;
pub use survey::{Trees, trees, wants_survey, with_signposts};
pub use sweep::{Listing, delete_all_but, delete_database};
pub use timeline::{Backlog, CHUNKS_MAX, Depth, Timeline, Upload};
