//! What teams and databases have used this month, and the [allowances](tidewell_wire::budget) that follow.
//!
//! After every op, each awake row under a budget or a block has the allowance that the table implies. Such rows are listed
//! by team, and all are edited when the team's halt or share changes. A share halves or grows fourfold at the least, so that
//! is rare. A tally names its month, and counts as zero in a later one, so a new month needs no op.

use std::array::from_fn;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::budget::{Allowance, Figures, Halt, Month, Sent, Tab, Terms};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::{Row, Usage};
use tidewell_wire::team::Scope;

use crate::op::{Machine, Verdict, require};
use crate::table::{collect, load};
use crate::version::is_0_4;
use crate::{Entry, Table, TableMut, hours, keys, ledger, read};

#[derive(Serialize, Deserialize)]
struct StoredTab(Tab);

impl Format for StoredTab {
    const NAME: &'static str = "team's tab";
    const MAGIC: [u8; 4] = *b"TWtb";
    const VERSION: u16 = 1;
}

fn stored_tab(table: &impl Table, team: &str) -> Tab {
    load(table, &keys::tab(team)).map_or_else(Tab::default, |StoredTab(tab)| tab)
}

fn in_month(tab: Tab, now: Timestamp) -> Tab {
    let month = Month::of(now);
    if month > tab.month { Tab { month, spent: Figures::default(), ..tab } } else { tab }
}

pub fn tab(table: &impl Table, now: Timestamp, team: &str) -> Tab {
    in_month(stored_tab(table, team), now)
}

fn is_capped(terms: &Terms) -> bool {
    terms.is_blocked || terms.monthly.is_set()
}

fn halt_of(Tab { terms, spent, .. }: &Tab) -> Option<Halt> {
    terms.is_blocked.then_some(Halt::Blocked).or_else(|| terms.monthly.reached(*spent).map(Halt::TeamSpent))
}

/// Absent if the database is under no budget or block.
pub fn allowance(table: &impl Table, now: Timestamp, row: &Row) -> Option<Allowance> {
    let tab = row.team.as_ref().map(|team| stored_tab(table, team)).filter(|tab| is_capped(&tab.terms));
    if tab.is_none() && row.settings.monthly.is_none() {
        return None;
    }
    let (tab, month) = (tab.map(|tab| in_month(tab, now)), Month::of(now));
    let (budget, spent) = (row.budget(), row.spent_in(month));
    let halt = tab.as_ref().and_then(halt_of).or_else(|| budget.reached(spent).map(Halt::Spent));
    let computes = (u64::from(row.owner.is_some()) + row.replicas.len() as u64).max(1);
    // A power of two, so that few reports change it.
    let share = |own: u64, teams: u64| own.checked_ilog2().map_or(0, |bits| 1 << bits).min(teams) / computes;
    Some(Allowance {
        month,
        halt,
        share: budget.room(spent).with(tab.map_or(Figures::UNLIMITED, |it| it.share), share),
    })
}

/// Brings an edited row's month and allowance up to date.
pub(crate) fn stamp(table: &impl Table, now: Timestamp, before: &Row, entry: &mut Entry) {
    let is_awake = entry.is_awake();
    let row = &mut entry.row;
    if row.usage != before.usage && is_0_4(table) {
        let counted = row.extras.month_start.as_ref().map(|it| it.0).or(row.extras.made_at.map(Month::of));
        if counted < Some(Month::of(now)) {
            row.extras.month_start = Some((Month::of(now), before.usage.into()).into());
        }
    }
    row.extras.allowance = is_awake.then(|| allowance(table, now, row)).flatten().map(Box::new);
}

/// Has a row that takes another's place start the month where that one stood.
pub(crate) fn carry(now: Timestamp, old: &Row, new: &mut Row) {
    let month = Month::of(now);
    let start = Figures::from(new.usage).with(old.spent_in(month), u64::wrapping_sub);
    new.extras.month_start = Some((month, start).into());
}

/// Refuses a blocked team's branch, and keeps a new database's settings within its team's bounds.
pub(crate) fn admit(table: &impl Table, row: &mut Row, is_branch: bool) -> Verdict {
    let Some(Tab { terms, .. }) = row.team.as_ref().map(|team| stored_tab(table, team)) else {
        return Ok(());
    };
    let settings = &mut row.settings;
    settings.history_ms = settings.history_ms.min(terms.history_ms.unwrap_or(u64::MAX));
    settings.idle_timeout_ms = settings.idle_timeout_ms.map(|ms| ms.min(terms.idle_timeout_ms.unwrap_or(ms)));
    if terms.is_blocked && is_branch { Err(Refusal::Halted(Halt::Blocked)) } else { Ok(()) }
}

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

    pub(crate) fn count_sent(&mut self, run: u64, number: u64, sent: Vec<Sent>) -> Verdict {
        let (key, number) = (keys::last_report(run), number.to_be_bytes());
        require(self.table.get(&key).is_none_or(|last| last[..] < number[..]))?;
        self.table.put(&key, &number);
        for Sent { database, team, bytes } in sent {
            let used = Usage { bytes_sent: bytes, ..Usage::default() };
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
