//! What a push carries from one piece to the next.

use tidewell_hrana::Stmt;
use tidewell_sqlite::Held;

use crate::actions::Actions;
use crate::displaced::Displaced;
use crate::garbled::Garbled;
use crate::repeats::Run;
use crate::rowids::Rowids;
use crate::unmuted::Deletions;

/// A push whose transaction is open.
pub struct Pushing {
    pub(crate) run: Run,
    pub(crate) actions: Actions,
    pub(crate) rowids: Rowids,
    pub(crate) displaced: Displaced,
    pub(crate) garbled: Garbled,
    /// Otherwise the copy may still run its own triggers.
    pub(crate) is_muted: bool,
    /// Present unless the copy is certain to be muted.
    pub(crate) deletions: Option<Deletions>,
    /// The copy has pulled since its last push, which turns an unpushed upsert into a deletion and an insert.
    pub(crate) may_be_replayed: bool,
    /// A deletion that waits for the next piece, which may insert its key again.
    pub(crate) waiting: Option<(Stmt, Held)>,
}
