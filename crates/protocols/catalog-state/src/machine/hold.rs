//! Accepting a rebuild, which ends its hold.

use tidewell_wire::catalog::Refusal;
use tidewell_wire::rebuild::{Acceptance, OldTokens, RebuildReport};

use crate::hold::{FREED_AT_ONCE, HOLDER, Suspension, first_keys, hold, record_report, report, set_orphan};
use crate::machine::Machine;
use crate::table::load;
use crate::verdict::{Verdict, require};
use crate::{TableMut, keys, ledger};

impl<T: TableMut> Machine<'_, T> {
    /// Frees some of what is held. Its sender repeats it until all is.
    pub(crate) fn accept_rebuild(
        &mut self,
        Acceptance { number, tokens, allows_deletion }: Acceptance,
    ) -> Verdict {
        let report = report(self.table).ok_or(Refusal::NotFound)?;
        require(
            report.number == number && tokens.zip(report.tokens).is_none_or(|(now, before)| now == before),
        )?;
        require(!allows_deletion || hold(self.table).orphans.is_empty())?;
        if let Some(tokens) = tokens {
            record_report(self.table, RebuildReport { tokens: Some(tokens), ..report });
            for key in first_keys(self.table, keys::SUSPENSIONS, FREED_AT_ONCE) {
                if tokens == OldTokens::Keep {
                    self.move_epoch(
                        &key,
                        |(epoch, Suspension { was, is, .. })| if epoch == *is { *was } else { epoch },
                    );
                }
                self.table.delete(&key);
            }
        }
        if allows_deletion {
            for key in first_keys(self.table, &keys::ancestors_of(HOLDER), FREED_AT_ONCE) {
                set_orphan(self.table, keys::last_id(&key), false);
                self.unpin_ancestor(HOLDER, keys::last_id(&key));
            }
        }
        self.row = None;
        Ok(())
    }

    /// Changes the epoch of the database or team whose suspension has this key, if that is still there.
    pub(crate) fn move_epoch(&mut self, key: &[u8], next: impl FnOnce((u32, &Suspension)) -> u32) {
        let suspension: Suspension = load(self.table, key).expect("the key was listed");
        let change = |epoch: &mut u32| {
            *epoch = next((*epoch, &suspension));
            Ok(())
        };
        let moved = match &suspension.team {
            Some(name) => ledger::edit_team(self.table, name, |team| change(&mut team.token_epoch)),
            None => self.edit(keys::last_id(key), |_, entry| change(&mut entry.row.token_epoch)),
        };
        moved.ok();
    }
}
