//! A database's pages as objects in a store, laid out so that a cold read takes two requests in series.
//!
//! - A *head* names a *snapshot*, which is every page at one position, and the log records since. For an idle
//!   database one object holds the head, those records, the snapshot's manifest and its *wake set* of pages.
//! - A snapshot keeps pages in *groups*: an interior page with all that is below it, a section of a long chain of
//!   overflow pages, or else a bucket of page numbers. A group is a short stack of *blocks*, an image layer under delta layers, all fetched in one round.
//! - A pack's *outline* has its blocks' slots and interior pages. With that on its disk, a page server reads single leaves.
//! - *Signposts* lead from a value that is sought to its group, and are read beside the head.
//! - A *hot set* has copies of the pages that sessions read, and is read beside the head too.
//! - A *checkpoint* folds records into a new snapshot. It places pages, and merges the stacks that need it.
//! - A head's *ledger* lists earlier snapshots and their records, which are the history, and every object that the
//!   database owns. No wake reads it.
//!
//! Nothing here does I/O. `docs/storage.md` draws the formats.

mod block;
#[cfg(test)]
mod decoder_tests;
mod directory;
mod entry;
mod error;
mod fold;
mod head;
mod heat;
mod hot;
mod large;
mod ledger;
mod manifest;
mod names;
mod object;
mod outline;
mod pointer;
mod records;
pub mod signposts;
mod table;

pub use block::{Block, SLOT_BYTES, Slots};
pub use directory::{Directory, Role, Sheet};
pub use entry::{Byte, Entry, Kind};
pub use error::{Error, ObjectName, Result};
pub use fold::{find_in, flatten, fold};
pub use head::{Epoch, Point, Root};
pub use heat::{BANDS, Heat, Tree};
pub use hot::{BlockId, Clipping, HotPage, HotPart, Playbook};
pub use large::LargeManifest;
pub use ledger::{Ledger, Retention, Volume};
pub use manifest::{Crown, Manifest, Outline, Pack, WakeSet, Whole};
pub use names::{ObjectId, ROOT, database_of, prefix, upload_pin, upload_prefix, uploaded_under, written_by};
pub use object::{Extent, SEAL_BYTES, in_object, word};
pub use outline::{BlockMap, PackOutline};
pub use pointer::{LogPart, Pointer};
pub use records::{Chunk, Records};
pub use table::{GroupKey, Layer, Row, Table};
