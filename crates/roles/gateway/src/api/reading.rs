//! The one check for whatever takes a database's rows past its compute: pulls, feeds, exports, branches and copies.

use tidewell_hrana::code;
use tidewell_wire::budget::Halt;
use tidewell_wire::catalog::Refusal;
use tidewell_wire::keyring::Access;
use tidewell_wire::row::Row;

use crate::auth::Grant;
use crate::failure::{Failure, Result};

#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// A pull or a feed, which is refused whenever SQL would be.
    Live,
    Export,
    /// Or a copy, or a reset. It sends nothing, so no budget stops it.
    Branch,
}

impl Reading {
    /// Does no I/O, so the caller says what it knows of the database's `halt`.
    pub fn require(self, grant: &Grant, row: &Row, halt: Option<Halt>) -> Result<()> {
        grant.check(&row.name, &row.into())?;
        let could_lift = self != Self::Live && grant.access() == Access::Manage;
        if let Some(halt) = halt.filter(|halt| self != Self::Branch || *halt == Halt::Blocked) {
            Err(Refusal::Halted(halt).into())
        } else if row.settings.limits.block_reads && !could_lift {
            Err(Failure::conflict(code::BLOCKED, "the database has block_reads set"))
        } else if row.extras.awaits_upload && self == Self::Live {
            Err(Failure::conflict("CONFLICT", "the database awaits its file, at POST /v1/upload"))
        } else {
            Ok(())
        }
    }
}
