//! The read path: a database's pages at a position, from its layers in the store.
//!
//! A [`Head`] gives a [`View`], which finds each page's group. Its blocks come from the caches, or else by a transfer
//! that waits its turn in the process's one scheduler. Nothing here writes layers.
//!
//! The modules form layers. Each imports only from the rows below its own, and `checks/layers` checks that by this table.
//!
//! | modules | job |
//! | --- | --- |
//! | `changes`, `fill`, `holdings`, `pointers`, `signposts` | what else a head or a view can tell |
//! | `head` | finds the snapshot and the records of any position |
//! | `view` | lays commits over a snapshot |
//! | `reader`, `large` | find a page in a snapshot, or in a large transaction |
//! | `head_bytes` | fetches as much of a head as a wake needs |
//! | `store` | gets pieces of objects from memory, a warm-up, the tier or the store, and knows nothing of snapshots |
//! | `scheduler` | gives reads their turns |
//! | `budget` | shares out the memory |
//! | `cache`, `plan`, `tasks`, `usage` | types that need little else here |
//! | `rounds` | counts the rounds of the store that a first page takes |

mod budget;
mod cache;
mod changes;
mod fill;
mod head;
mod head_bytes;
mod holdings;
pub mod large;
mod plan;
mod pointers;
mod reader;
mod rounds;
mod scheduler;
mod signposts;
mod store;
mod tasks;
pub mod usage;
mod view;

pub use budget::Share;
pub use cache::{Cache, Cached, Key, StoredChunk};
pub use changes::{changed_pages, past_commits, trace_stream};
pub use fill::{Opened, Siblings};
pub use head::{Head, Shelf};
pub use holdings::{Holdings, Lack};
pub use reader::{Changed, Reader, Recalled, Snapshot, WholeSnapshot};
pub use scheduler::Load;
pub use store::group_room::{GroupRoom, TakenRoom};
pub use store::pieces::{CacheKey, fetch_many};
pub use store::reliance::{Object, Reliance};
pub use store::remnants::remnant_of;
pub use store::{Store, StoreOptions, Written};
pub use tasks::{blocking, joined};
pub use tidewell_tier::{Options as TierOptions, Tier};

pub use plan::{Forest, Plan};
pub use view::{Span, StoredCommits, Target, Unread, View};
