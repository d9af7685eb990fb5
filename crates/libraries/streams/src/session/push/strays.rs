//! Refuses a write that may be an effect which a trigger had only in the copy.
//!
//! A trigger fires there by rows that another client may since have changed. Its effect then belongs to no cause here, and
//! looks like a direct write. Such a *stray* lies beside its cause, with only other effects between them.

use std::collections::BTreeSet;
use std::ffi::c_int;

use tidewell_hrana::Error;

use super::change::{Found, Writes};
use super::refusal;

#[derive(Default)]
pub struct Strays {
    /// The tables into which the server's triggers may have inserted so far.
    pub filled: BTreeSet<String>,
    /// Whether `direct` has writes of an earlier span, whose rows are forgotten.
    pub is_inherited: bool,
    /// This and the next have what has run since the last change that no trigger could have made.
    ///
    /// What each cause could have written and didn't, and whether the server's row shows that it may be stale.
    unmade: BTreeSet<(Writes, bool)>,
    /// Each write that belongs to no cause, and whether it overwrites a value.
    direct: BTreeSet<(Writes, bool)>,
}

type Write = (c_int, String, Option<String>);

/// An update that notes a time where there was none, as an action of its own. A later time is never stale, but the first
/// says that something has happened, which may be so only in the copy.
pub fn first_time((_, table, column): &Write) -> Write {
    (0, table.clone(), column.clone())
}

impl Strays {
    pub fn begin_span(&mut self) {
        self.is_inherited = !self.direct.is_empty();
    }

    pub fn note_direct(&mut self, writes: &Writes, found: &Found) -> Result<(), Error> {
        self.direct.insert((writes.clone(), matches!(found, Found::Differs(_))));
        self.check()
    }

    /// A cause that `is_sure` is no effect itself, so it parts what came before it from what follows.
    pub fn note_cause(&mut self, unmade: Writes, is_stale: bool, is_sure: bool) -> Result<(), Error> {
        let cause = (unmade, is_stale);
        self.unmade.insert(cause.clone());
        self.check()?;
        if is_sure {
            (self.unmade, self.direct, self.is_inherited) = ([cause].into(), BTreeSet::new(), false);
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Error> {
        let stray = self.direct.iter().find(|(writes, overwrites)| {
            self.unmade
                .iter()
                .any(|(unmade, is_stale)| (*is_stale || *overwrites) && writes.is_subset(unmade))
        });
        let Some((_, table, _)) = stray.and_then(|it| it.0.first()) else { return Ok(()) };
        Err(refusal(format_args!(
            "its write to {table} may be the effect of a trigger that has no such effect on the server. Don't pull: save \
             what only this copy has, delete its files, and write that again in a new copy. Push any direct write to \
             {table} by itself"
        )))
    }
}
