//! Teams' terms, what they have spent, and their rows' allowances.

use std::array::from_fn;

use tidewell_core::{DatabaseId, Format};
use tidewell_wire::budget::{Figures, Tab, Terms, Used};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Usage;
use tidewell_wire::team::Scope;

use crate::budgets::{Renewal, StoredTab, halt_of, in_month, is_capped, stored_tab};
use crate::machine::Machine;
use crate::table::{collect_from, load};
use crate::verdict::{Verdict, require};
use crate::version::{is_0_4, is_0_5};
use crate::{Entry, TableMut, hours, keys, ledger, read};

/// A few milliseconds of work, which every other command waits behind.
const RENEWED_BY_AN_OP: usize = 128;
/// A gateway repeats a report only until it has an answer.
const REPORTS_KEPT_MS: u64 = 30 * 24 * 60 * 60 * 1000;
const RUNS_LOOKED_AT: usize = 32;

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

    /// Ends an op, by editing the rows whose allowances it has put out of date, or as many as one op may.
    pub(crate) fn renew_allowances(&mut self) {
        while let Some(team) = self.stale_teams.pop_first() {
            match load(self.table, &keys::renewal(&team)) {
                // Starting again would never reach the last rows, while the share keeps changing.
                Some(Renewal { next, .. }) => {
                    self.table.put(&keys::renewal(&team), &Renewal { next, repeats: true }.encode())
                }
                None => self.renew(&team, Renewal::FIRST),
            }
        }
    }

    pub(crate) fn go_on_renewing(&mut self, team: &str) -> Verdict {
        let renewal = load(self.table, &keys::renewal(team)).ok_or(Refusal::NotFound)?;
        self.table.delete(&keys::renewal(team));
        self.renew(team, renewal);
        Ok(())
    }

    fn renew(&mut self, team: &str, Renewal { next, repeats }: Renewal) {
        let most = if is_0_5(self.table) { RENEWED_BY_AN_OP - self.renewed } else { usize::MAX - 1 };
        let (all, mut answer) = (keys::allowed(team), self.row.take());
        let mut ids =
            collect_from(self.table, &all, &keys::with_id(&all, next), most + 1, |key, _| keys::last_id(key));
        let rest = ids.split_off(most.min(ids.len())).pop().map(|next| Renewal { next, repeats });
        if let Some(rest) = rest.or(repeats.then_some(Renewal::FIRST)) {
            self.table.put(&keys::renewal(team), &rest.encode());
        }
        self.renewed += ids.len();
        for id in ids {
            self.edit(id, |_, _| Ok(())).ok();
            if answer.as_ref().is_some_and(|row| row.id == id) {
                answer = self.row.take();
            }
        }
        self.row = answer;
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

    /// Refuses a report that has been counted.
    fn note_report(&mut self, run: u64, number: u64) -> Verdict {
        let (key, number, now) = (keys::last_report(run), number.to_be_bytes(), self.now.0.to_be_bytes());
        let last = self.table.get(&key);
        require(last.as_ref().is_none_or(|last| last[..number.len()] < number[..]))?;
        if !is_0_5(self.table) {
            self.table.put(&key, &number);
            return Ok(());
        }
        if last.is_none() {
            self.forget_ended_runs(&key);
        }
        self.table.put(&key, &[number, now].concat());
        Ok(())
    }

    /// Runs are random, so each new one looks at another few. One that has no time yet gets the present.
    fn forget_ended_runs(&mut self, from: &[u8]) {
        let oldest = self.now.0.saturating_sub(REPORTS_KEPT_MS).to_be_bytes();
        for from in [from, keys::LAST_REPORTS] {
            let owned = |key: &[u8], value: &[u8]| (key.to_vec(), value.to_vec());
            for (key, value) in collect_from(self.table, keys::LAST_REPORTS, from, RUNS_LOOKED_AT, owned) {
                match value.split_at(size_of::<u64>()) {
                    (number, []) => self.table.put(&key, &[number, &self.now.0.to_be_bytes()].concat()),
                    (_, time) if time < &oldest[..] => self.table.delete(&key),
                    _ => {}
                }
            }
        }
    }

    pub(crate) fn count_used(&mut self, run: u64, number: u64, all: Vec<Used>) -> Verdict {
        self.note_report(run, number)?;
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
