//! What teams and databases have used this month, and the [allowances](tidewell_wire::budget) that follow.
//!
//! Each awake row under a budget or a block has an allowance, which every edit of the row brings up to date. Such rows are listed
//! by team, and are renewed when the team's halt or share changes. A share halves or grows fourfold at the least, so that is rare.
//! One op renews only so many rows, and the leader proposes further ops for the rest.
//! A tally names its month, and counts as zero in a later one, so a new month needs no op.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::budget::{Allowance, Figures, Halt, Month, Tab, Terms};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Row;

use crate::table::{collect_from, load};
use crate::verdict::Verdict;
use crate::version::is_0_4;
use crate::{Entry, Table, keys};

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredTab(pub Tab);

impl Format for StoredTab {
    const NAME: &'static str = "team's tab";
    const MAGIC: [u8; 4] = *b"TWtb";
    const VERSION: u16 = 1;
}

/// A pass over a team's rows that have allowances.
#[derive(Serialize, Deserialize)]
pub(crate) struct Renewal {
    pub next: DatabaseId,
    /// The rows before that one are out of date again, so another pass follows.
    pub repeats: bool,
}

impl Renewal {
    pub const FIRST: Self = Self { next: DatabaseId(0), repeats: false };
}

impl Format for Renewal {
    const NAME: &'static str = "renewal of allowances";
    const MAGIC: [u8; 4] = *b"TWrn";
    const VERSION: u16 = 1;
}

/// The next team that waits for an [`Op::RenewAllowances`](crate::Op::RenewAllowances).
pub fn renewing_after(table: &impl Table, team: &str) -> Option<String> {
    let name = |key: &[u8], _: &[u8]| String::from_utf8_lossy(&key[keys::RENEWALS.len()..]).into();
    collect_from(table, keys::RENEWALS, &keys::after(keys::renewal(team)), 1, name).pop()
}

pub(crate) fn stored_tab(table: &impl Table, team: &str) -> Tab {
    load(table, &keys::tab(team)).map_or_else(Tab::default, |StoredTab(tab)| tab)
}

pub(crate) fn in_month(tab: Tab, now: Timestamp) -> Tab {
    let month = Month::of(now);
    if month > tab.month { Tab { month, spent: Figures::default(), ..tab } } else { tab }
}

pub fn tab(table: &impl Table, now: Timestamp, team: &str) -> Tab {
    in_month(stored_tab(table, team), now)
}

pub(crate) fn is_capped(terms: &Terms) -> bool {
    terms.is_blocked || terms.monthly.is_set()
}

pub fn halt_of(Tab { terms, spent, .. }: &Tab) -> Option<Halt> {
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
