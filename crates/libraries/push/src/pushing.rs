//! What a push carries from one piece to the next.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::displaced::Displaced;
use crate::garbled::Garbled;
use crate::lag::Lag;
use crate::repeats::Run;
use crate::rowids::Rowids;
use crate::unmuted::Deletions;

/// A push whose transaction is open.
pub struct Pushing {
    pub(crate) run: Run,
    /// SQLite adds to it from inside a statement, so its lock is never held across one.
    pub(crate) lag: Arc<Mutex<Lag>>,
    pub(crate) rowids: Rowids,
    pub(crate) displaced: Displaced,
    pub(crate) garbled: Garbled,
    pub(crate) deletions: Deletions,
    /// A version of the schema that the copy has pulled, if one is known.
    pub(crate) pulled_schema: Option<i32>,
}
