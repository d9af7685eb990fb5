//! The pulls that Turso's sync is refused, since its copy would fail or its unpushed writes would go wrong.

use tidewell_transfer::LocalCopy;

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
}

impl Hazards {
    /// `held` is absent if the copy's position can't be read any more.
    pub fn between(held: Option<&LocalCopy>, new: &LocalCopy) -> Self {
        Self {
            speciality: new.speciality.clone(),
            may_rely_on_triggers: new.has_been_pushed_to() && held.unwrap_or(new).has_writing_triggers(),
            rearranged: held.and_then(|held| new.rearranged_since(held)).map(Into::into),
        }
    }

    /// `was_muted` is about the copy before this pull, and `may_write` about its token.
    pub fn check(&self, was_muted: bool, may_write: bool) -> Result<()> {
        if let Some(what) = &self.speciality {
            let why = format_args!(
                "Turso's sync can't follow a database with {what}, which its engine can't load. Drop that, or use an \
                 embedded replica"
            );
            Err(Failure::conflict("CONFLICT", why))
        } else if self.may_rely_on_triggers && !was_muted {
            Err(start_afresh(
                "this copy runs its own triggers, which now fire only on the server, so that their effects reach a copy \
                 after a push and a pull. Save what only this copy has",
            ))
        } else if let Some(table) = self.rearranged.as_ref().filter(|_| may_write) {
            Err(start_afresh(&format!(
                "a migration has moved the columns of {table:.100}, so a pull would put this copy's unpushed values in the \
                 wrong ones. A copy with a read-only token can go on. Push this one, and then start afresh"
            )))
        } else {
            Ok(())
        }
    }
}
