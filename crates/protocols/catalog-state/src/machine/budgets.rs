//! Teams' terms, what they have spent, and their rows' allowances.

use std::array::from_fn;

use tidewell_core::{DatabaseId, Format};
use tidewell_wire::budget::{Figures, Tab, Terms, Used};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Usage;
use tidewell_wire::team::Scope;

use crate::budgets::{StoredTab, halt_of, in_month, is_capped, stored_tab};
use crate::machine::Machine;
use crate::table::collect;
use crate::verdict::{Verdict, require};
use crate::version::is_0_4;
use crate::{Entry, TableMut, hours, keys, ledger, read};

impl<T: TableMut> Machine<'_, T> {
    /// Follows a row's change, once the team's totals have.
    pub(crate) fn keep_tab(&mut self, before: Option<&Entry>, after: Option<&Entry>) {
        let [before, after] = [before, after].map(|entry| entry.map(|entry| &entry.row));
        let Some((row, team)) = after.or(before).and_then(|row| Some((row, row.team.as_ref()?))) else {
            return;
        };
        let [had, has] = [before, after].map(|row| row.and_then(|row| row.extras.allowance.as_deref()));
        match (had, has) {
            (None, Some(_)) => self.table.put(&keys::with_id(&keys::allowed(team), row.id), &[]),
            (Some(_), None) => self.table.delete(&keys::with_id(&keys::allowed(team), row.id)),
            _ => {}
        }
        let used = Figures::from(row.usage)
            .with(before.map(|it| it.usage).unwrap_or_default().into(), u64::saturating_sub);
        if (used != Figures::default() || had != has) && is_0_4(self.table) {
            self.edit_tab(team, |tab| tab.spent = tab.spent.with(used, u64::saturating_add));
        }
    }

    fn edit_tab(&mut self, team: &str, edit: impl FnOnce(&mut Tab)) {
        let before = stored_tab(self.table, team);
        let mut tab = in_month(before, self.now);
        edit(&mut tab);
        if is_capped(&tab.terms) {
            let awake = read::team(self.table, team).map_or(0, |team| team.totals.awake).max(1);
            let room = tab.terms.monthly.room(tab.spent);
            tab.share = Figures(from_fn(|at| match (tab.share.0[at], room.0[at] / awake) {
                _ if tab.terms.monthly.0[at].is_none() => u64::MAX,
                (share, fair) if (fair / 8..=fair).contains(&share) => share,
                (_, fair) => fair / 2,
            }));
        }
        let told = |tab: &Tab| is_capped(&tab.terms).then(|| (tab.month, halt_of(tab), tab.share));
        if told(&tab) != told(&before) {
            self.stale_teams.insert(team.to_owned());
        }
        if tab != before {
            self.table.put(&keys::tab(team), &StoredTab(tab).encode());
        }
    }

    /// Ends an op, by editing each row whose allowance it has put out of date.
    pub(crate) fn renew_allowances(&mut self) {
        while let Some(team) = self.stale_teams.pop_first() {
            let mut answer = self.row.take();
            for id in collect(self.table, &keys::allowed(&team), |key, _| keys::last_id(key)) {
                self.edit(id, |_, _| Ok(())).ok();
                if answer.as_ref().is_some_and(|row| row.id == id) {
                    answer = self.row.take();
                }
            }
            self.row = answer;
        }
    }

    pub(crate) fn set_terms(&mut self, team: &str, version: u32, terms: Terms) -> Verdict {
        read::team(self.table, team).ok_or(Refusal::NotFound)?;
        let present = stored_tab(self.table, team);
        if present.version != version {
            return require(present.terms == terms);
        }
        self.edit_tab(team, |tab| (tab.terms, tab.version) = (terms, version + 1));
        Ok(())
    }

    pub(crate) fn count_used(&mut self, run: u64, number: u64, all: Vec<Used>) -> Verdict {
        let (key, number) = (keys::last_report(run), number.to_be_bytes());
        require(self.table.get(&key).is_none_or(|last| last[..] < number[..]))?;
        self.table.put(&key, &number);
        for Used { database, team, usage: used } in all {
            if self.add_usage(database, used).is_ok() {
                continue;
            }
            for (name, scope) in
                team.iter().map(|it| (&it[..], Scope::Team(it.clone()))).chain([("", Scope::All)])
            {
                let stored_bytes = ledger::edit_totals(self.table, name, |_| {}).stored_bytes;
                hours::add(self.table, &scope, self.now, used, stored_bytes);
            }
            if let Some(team) = team {
                self.edit_tab(&team, |tab| tab.spent = tab.spent.with(used.into(), u64::saturating_add));
            }
        }
        self.row = None;
        Ok(())
    }

    fn add_usage(&mut self, database: DatabaseId, used: Usage) -> Verdict {
        self.edit(database, |_, entry| {
            // A tombstone that has been brought back for a last look has no team.
            require(!entry.row.name.is_empty())?;
            entry.row.usage = entry.row.usage.with(used, u64::saturating_add);
            Ok(())
        })
    }
}
