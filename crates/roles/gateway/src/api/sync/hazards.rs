//! The pulls that Turso's sync is refused, since its copy would fail or its unpushed writes would go wrong.

use tidewell_transfer::{LocalCopy, Places};

use super::revision::Revision;
use super::start_afresh;
use crate::failure::{Failure, Result};

/// What an update would bring about in a copy that is there already.
#[derive(Default)]
pub struct Hazards {
    speciality: Option<String>,
    /// The copy has triggers that write, unless they are muted, and some copy has pushed.
    may_rely_on_triggers: bool,
    /// A table whose columns move.
    rearranged: Option<String>,
    /// Otherwise only its revision says where the copy has its columns.
    is_held_known: bool,
    pub places: Places,
}

impl Hazards {
    /// `held` is absent if the copy's position can't be read any more.
    pub fn between(held: Option<&LocalCopy>, new: &LocalCopy) -> Self {
        Self {
            speciality: new.speciality.clone(),
            may_rely_on_triggers: new.has_been_pushed_to() && held.unwrap_or(new).has_writing_triggers(),
            rearranged: held.and_then(|held| new.rearranged_since(held)).map(Into::into),
            is_held_known: held.is_some(),
            places: new.places(),
        }
    }

    /// `may_write` is about the copy's token.
    pub fn check(&self, held: Revision<'_>, may_write: bool) -> Result<()> {
        let rearranged = match self.is_held_known {
            true => self.rearranged.as_deref(),
            false => held.muted.and_then(|summary| self.places.changed_since(summary)),
        };
        if let Some(what) = &self.speciality {
            let why = format_args!(
                "Turso's sync can't follow a database with {what}, which its engine can't load. Drop that, or use an \
                 embedded replica"
            );
            Err(Failure::conflict("CONFLICT", why))
        } else if self.may_rely_on_triggers && held.muted.is_none() {
            Err(start_afresh(
                "this copy runs its own triggers, which now fire only on the server, so that their effects reach a copy \
                 after a push and a pull. Save what only this copy has",
            ))
        } else if let Some(table) = rearranged.filter(|_| may_write) {
            Err(start_afresh(&format!(
                "a migration has moved the columns of {table:.100}, so a pull would put this copy's unpushed values in the \
                 wrong ones. A copy with a read-only token can go on. Push this one, and then start afresh"
            )))
        } else {
            Ok(())
        }
    }
}
