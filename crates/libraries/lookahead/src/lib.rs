//! Finds the pages that a cold database's statements will need, by running them ahead on connections of its own.
//!
//! Nothing here can change an answer: all that comes of it is pages in the cache. The engine
//! says when a statement is stuck through its [`tidewell_engine::Lookout`], and knows nothing else of this crate.
//!
//! Each module imports only from the rows below its own, and a test checks that by this table.
//!
//! | modules | job |
//! | --- | --- |
//! | `follow` | learns which queries follow which, and tries the next before the client sends it |
//! | `leaves` | gathers the pages of a request's writes before it queues for the lock |
//! | `scout` | runs the rest of a request while its real run waits for a page |
//! | `rig` | a connection for such trials |
//! | `pretend` | a snapshot that makes up the pages that aren't at hand, and lists them |
//! | `clues`, `hints`, `trail` | what a statement's text, its program and its path through a tree say |

mod clues;
mod follow;
mod hints;
mod leaves;
mod pretend;
mod rig;
mod scout;
mod trail;

pub use clues::{KEY_COLUMNS_MAX, clue, clues, is_preamble};
pub use follow::Follower;
pub use hints::{QueryHints, WINDOW_MIN};
pub use leaves::Leaves;
pub use rig::{Rig, STATEMENT_TIME};
pub use scout::{scout, scout_in_line};
