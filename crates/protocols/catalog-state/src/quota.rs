//! What a database counts for against its team's quota of bytes.
//!
//! It counts for its size or for what it stores, whichever is more, and for the room set aside for it to grow into.
//! What it stores is no bound by itself: pages that compress well, or that a branch shares, can be filled with noise
//! later, and no commit asks the catalog before it rewrites a page.
//!
//! A table from a release that counted only stored bytes goes on doing so until [`crate::Op::CountSizes`], so that the
//! commands in its log have the same verdicts when they are applied again.

use tidewell_core::{Lent, Term};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::{Pin, PinPurpose, Row};
use tidewell_wire::team::{REMOVAL_TIMES, Team};

use crate::loans::loan;
use crate::verdict::{Verdict, require};
use crate::{Entry, Table, keys, records, siblings};

pub fn counts_sizes(table: &impl Table) -> bool {
    table.get(keys::COUNTS_SIZES).is_some()
}

fn uploaded_page_count(row: &Row) -> u32 {
    row.head.as_ref().map_or(0, |head| head.page_count)
}

fn bytes_of(row: &Row, page_count: u32) -> u64 {
    u64::from(page_count) * row.page_size.bytes() as u64
}

/// By how much its uploaded size exceeds what it stores.
pub(crate) fn unstored_bytes(row: &Row) -> u64 {
    if row.deleted { 0 } else { bytes_of(row, uploaded_page_count(row)).saturating_sub(stored_bytes(row)) }
}

/// What it counts for beyond its stored bytes.
pub(crate) fn reserved_bytes(table: &impl Table, entry: &Entry) -> u64 {
    if entry.is_trashed() {
        return 0;
    }
    let row = &entry.row;
    let unstored = Some(unstored_bytes(row)).filter(|bytes| *bytes > 0 && counts_sizes(table));
    bytes_of(row, entry.reserved_page_count.saturating_sub(uploaded_page_count(row))) + unstored.unwrap_or(0)
}

pub(crate) fn admit(table: &impl Table, team: &Team, entry: &Entry) -> Verdict {
    let wanted = team.totals.charged_bytes() + stored_bytes(&entry.row) + reserved_bytes(table, entry);
    within(team, team.quota.stored_bytes, wanted, "stored bytes")
}

pub(crate) fn reserve(table: &impl Table, entry: &mut Entry, term: Term, page_count: u32) -> Verdict {
    require(entry.row.term == term && entry.row.owner.is_some())?;
    let held = reserved_bytes(table, entry);
    entry.reserved_page_count = page_count;
    match entry.row.team.as_ref().and_then(|name| records::team(table, name)) {
        Some(team) => {
            let wanted = team.totals.charged_bytes() - held + reserved_bytes(table, entry);
            within(&team, team.quota.stored_bytes, wanted, "stored bytes")
        }
        None => Ok(()),
    }
}

pub(crate) fn overdraw(entry: &mut Entry, term: Term, from: u32, page_count: u32) -> Verdict {
    require(entry.row.term == term && entry.row.owner.is_some())?;
    // One that is larger than its overdraft let it be has had room since.
    let earlier = entry.row.extras.overdraft.filter(|&(_, most)| from <= most);
    let (least, most) =
        earlier.map_or((from, page_count), |(least, most)| (least.min(from), most.max(page_count)));
    if u64::from(page_count) > REMOVAL_TIMES * u64::from(least) {
        return Err(Refusal::Quota("deletions have used up their room".into()));
    }
    entry.row.extras.overdraft = Some((least, most));
    entry.reserved_page_count = entry.reserved_page_count.max(page_count);
    Ok(())
}

pub(crate) fn give_back(entry: &mut Entry, term: Term, version: u64, page_count: u32) -> Verdict {
    require(entry.row.term == term && entry.row.version == version)?;
    // Even one that changes nothing counts, or a late copy could take what is reserved after it.
    entry.row.version += 1;
    entry.reserved_page_count = entry.reserved_page_count.min(page_count);
    Ok(())
}

/// Frees the room that a database won't grow into, since it has stopped. An owner may use all that it was granted.
pub(crate) fn release(table: &impl Table, before: &Entry, entry: &mut Entry) {
    waive_precaution(table, entry);
    if entry.row.extras.overdraft.is_some() && storage_room(table, &entry.row).is_none() {
        entry.row.extras.overdraft = None;
    }
    let has_shrunk = uploaded_page_count(&entry.row) < uploaded_page_count(&before.row);
    if entry.row.segments.is_empty() || has_shrunk && !counts_sizes(table) {
        entry.reserved_page_count = 0;
    } else if entry.row.owner.is_none() {
        entry.reserved_page_count = entry.reserved_page_count.min(entry.row.page_count);
    }
}

/// A rebuild may keep all of an erased database's objects, for want of knowing which a branch uses, if any. Its team pays
/// only for those that are known to be lent.
fn waive_precaution(table: &impl Table, entry: &mut Entry) {
    if !entry.pinned || !is_erased(entry) || stored_bytes(&entry.row) == 0 {
        return;
    }
    let (mut has_precaution, mut lent) = (false, Lent::new());
    for pin in records::pins(table, entry.row.id) {
        match loan(table, pin.database, pin.id) {
            None if pin.held() == Some(Pin::UNPLACED) => has_precaution = true,
            None => return,
            Some(loan) => lent.extend(loan),
        }
    }
    if let Some(head) = entry.row.head.as_mut().filter(|_| has_precaution) {
        head.stored_bytes = head.stored_bytes.min(lent.values().sum());
    }
}

pub(crate) fn is_erased(entry: &Entry) -> bool {
    entry.row.deleted && !entry.is_intended()
}

/// Such a pin lasts until the branch's objects have gone. The branch's own branches pin for themselves what they use.
pub(crate) fn is_an_erased_branchs(table: &impl Table, pin: &Pin) -> bool {
    let is_gone = |branch| records::entry(table, branch).is_some_and(|it| is_erased(&it));
    match pin.purpose {
        PinPurpose::Branch { child, .. } => is_gone(child),
        PinPurpose::Siblings { .. } => !siblings::any(table, (pin.database, pin.id), |it| !is_gone(it)),
        _ => false,
    }
}

/// What the row's team has left, if it has a quota.
pub fn storage_room(table: &impl Table, row: &Row) -> Option<u64> {
    records::team(table, row.team.as_ref()?)?.storage_room()
}

pub(crate) fn within(team: &Team, quota: Option<u64>, wanted: u64, what: &str) -> Verdict {
    match quota {
        Some(quota) if wanted > quota => {
            Err(Refusal::Quota(format!("team {} has reached its quota of {quota} {what}", team.name)))
        }
        _ => Ok(()),
    }
}

pub(crate) fn stored_bytes(row: &Row) -> u64 {
    row.head.as_ref().map_or(0, |head| head.stored_bytes)
}
