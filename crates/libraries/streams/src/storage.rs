//! What streams ask of their host, beside pages: who its clients are, and what it knows of the database's past.

use futures::future::BoxFuture;
use tidewell_engine::{MemoryStorage, Storage};
use tidewell_hrana::Error;

/// What a budget or a block leaves to a database.
pub struct Leeway {
    /// The answer to a new transaction, if none may begin.
    pub refusal: Option<Error>,
    /// How many rows its running requests may leave uncounted between them.
    pub rows_read: u64,
    pub rows_written: u64,
}

/// The defaults suit a host that has no clients.
pub trait StreamStorage: Storage {
    /// Absent unless the database is under a budget or a block.
    fn leeway(&self) -> Option<Leeway> {
        None
    }

    /// Tells the running request's client from others.
    fn client(&self) -> u64 {
        0
    }

    /// Whether the running request's client was last [noted](Self::note_keys_off) to believe foreign keys off.
    fn client_has_keys_off(&self) -> bool {
        false
    }

    /// The running request's client has turned foreign keys off on a stream that closes at once, or no longer relies on that.
    /// A host that has clients must remember that for as long as they might, whatever happens to the database.
    fn note_keys_off(&self, _is_off: bool) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Ends the notes of all clients, if the running request's may do that.
    fn end_all_notes(&self) -> BoxFuture<'_, Result<(), Error>> {
        self.note_keys_off(false)
    }

    /// Whether a plain `BEGIN`, deferred or immediate, means `BEGIN CONCURRENT`.
    fn has_concurrent_transactions(&self) -> bool {
        false
    }

    /// Whether the marks of local copies have been taken back, and are yet to be written again.
    fn owes_marks(&self) -> bool {
        false
    }

    /// Tells this database from its branches, and from imports of its file.
    fn identity(&self) -> String {
        String::new()
    }

    /// Whether copies may have pushed to an earlier database of its name.
    fn may_have_namesakes(&self) -> bool {
        true
    }
}

impl StreamStorage for MemoryStorage {}
