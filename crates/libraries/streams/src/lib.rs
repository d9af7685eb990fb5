//! Runs the protocol's requests on the engine: pipelines, batches and cursors, with the habits of each client.
//!
//! A host implements [`StreamStorage`], makes a [`Database`] of it, and opens a [`Session`] for each stream. A session borrows
//! the engine's connections, and replays concurrent transactions. It calls the guards of `tidewell_schema_changes`, the
//! scouts of `tidewell_lookahead`, and `tidewell_push` for a local copy's changes.
//!
//! Each module imports only from the rows below its own, and a test checks that by this table.
//!
//! | modules | job |
//! | --- | --- |
//! | `session` | one stream's requests, and what a database's streams share |
//! | `cursor`, `transcript` | an answer that leaves in chunks, and the record by which a transaction is replayed |
//! | `room`, `storage` | an answer's memory, and what streams ask of their host |

mod cursor;
mod room;
mod session;
mod storage;
mod transcript;

pub use cursor::{CursorChunk, Outcome};
pub use session::{CommitMark, Database, Session, ends_in_forgettable};
pub use storage::{Leeway, StreamStorage};
