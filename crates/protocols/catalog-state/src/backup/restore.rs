//! The edits that bring a table from a backup up to date, and make it safe to use.

use tidewell_core::{
    DatabaseId, Generation, HeadRef, Incarnation, NodeName, PinId, Position, Term, Timestamp,
};
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::rebuild::{LEAP, lineage, next_lineage};
use tidewell_wire::row::{Owner, Pin, PinPurpose, Process, Row};

use super::Chain;
use super::chain::first_open_term;
use crate::entry::Grave;
use crate::machine::Machine;
use crate::records::{StoredTeam, ids};
use crate::table::{collect, decode};
use crate::verdict::{Verdict, require};
use crate::{Entry, Table, TableMut, apply, keys, ledger, loans, names, read, siblings};

/// How far a rebuild can vouch that a database has all its commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Doubt {
    #[default]
    None,
    /// Nothing shows a loss, but log disks are unread, or the backup has lost what they relied on.
    Unseen,
    /// There are signs of commits that it lacks.
    Shortfall,
}

/// What tells one rebuild from every other, even of the very same backup.
#[derive(Clone, Copy, Debug)]
pub struct Occasion {
    pub era: u64,
    pub at: Timestamp,
    pub drawn: u16,
    /// Zero while the release before may run, which doesn't count it in a history.
    pub salt: u32,
}

/// What the store and the log nodes have of a database.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// Replaces the row's.
    pub head: Option<HeadRef>,
    pub chain: Option<Chain>,
    /// The highest that any segment or object has.
    pub term: Term,
    pub generation: Generation,
    /// The pins that its large transactions' objects were uploaded under.
    pub uploads: Vec<PinId>,
    /// Some log nodes may have commits that the chain lacks, and a take-over finds.
    pub may_go_on: bool,
    pub doubt: Doubt,
}

/// Whether these were created is for their objects to show, which must not be deleted meanwhile.
pub fn drop_intentions(table: &mut impl TableMut, now: Timestamp) {
    for id in crate::records::ids_where(table, Entry::is_intended) {
        let entry = read::entry(table, id);
        let mut machine = Machine::new(table, now);
        machine.unpin_ancestors(id);
        machine.save(entry, None);
    }
}

/// Makes a restored table one that no catalog has founded yet.
pub fn unfound(table: &mut impl TableMut) {
    table.delete(keys::BACKUP);
}

/// The name of a database whose own is lost or taken.
pub fn recovered_name(id: DatabaseId) -> String {
    format!("recovered-{id}")
}

fn name_or_recovered(table: &impl Table, row: &Row, wanted: &str) -> String {
    names::available(table, row, wanted).unwrap_or_else(|_| recovered_name(row.id))
}

/// The name that a row had, as far as that is free. One that ended in its team's still does, so that the admin's URL for
/// another team's database doesn't come to mean this one.
pub(super) fn regained_name(table: &impl Table, row: &Row) -> String {
    match names::available(table, row, &row.name) {
        Ok(_) if row.team.is_some() || row.name == row.own_name() => row.name.clone(),
        Ok(_) => recovered_name(row.id),
        Err(_) => name_or_recovered(table, row, &row.full_name()),
    }
}

/// Takes a name from its holder in a backup of `now`, since a database that the backup lacks was created under it. Gives
/// the holder's row as it was, unless it is in the trash. Its deletion was never acknowledged, so it lives on.
pub fn free_name(table: &mut impl TableMut, now: Timestamp, name: &str, new: &Row) -> Option<Row> {
    let created = new.id.time();
    // A creation that an earlier rebuild missed may be the older. A time past the backup's is that of a random id.
    let is_later = |holder: &Entry| (created..=now).contains(&read::named_at(table, holder.row.id));
    let holder = read::lookup(table, name).filter(|holder| !is_later(holder))?;
    take_name(table, now, holder, new)
}

/// A holder in another team than the `taker`'s keeps the name within its own.
fn take_name(table: &mut impl TableMut, now: Timestamp, holder: Entry, taker: &Row) -> Option<Row> {
    let mut freed = holder.clone();
    match &mut freed.grave {
        Some(Grave::Trashed { has_name, .. }) => *has_name = false,
        _ if holder.row.team.is_some() && holder.row.team != taker.team => {
            freed.row.name = holder.row.full_name()
        }
        _ => freed.row.name = recovered_name(holder.row.id),
    }
    let renamed = (!holder.is_trashed()).then(|| holder.row.clone());
    Machine::new(table, now).save(Some(holder), Some(freed));
    renamed
}

/// Gives a database a name that another holds, unless it is deleted for good or has the name. Gives whether it did.
pub fn rename(table: &mut impl TableMut, now: Timestamp, id: DatabaseId, name: &str) -> bool {
    let entry = read::entry(table, id).filter(|entry| entry.require_live().is_ok());
    let holder = read::lookup(table, name).filter(|holder| holder.row.id != id);
    let Some((entry, holder)) = entry.zip(holder) else { return false };
    take_name(table, now, holder, &entry.row);
    let name = name_or_recovered(table, &entry.row, name);
    let named = Entry { row: Row { name, ..entry.row.clone() }, ..entry.clone() };
    Machine::new(table, now).save(Some(entry), Some(named));
    true
}

/// Takes in a copy of a row from outside the backup, and gives whether it was news. A known database keeps its name and
/// team. A new one keeps its own if it can.
pub fn adopt(table: &mut impl TableMut, now: Timestamp, mut row: Row) -> bool {
    let before = read::entry(table, row.id);
    let entry = match before.clone() {
        Some(entry) if entry.row.version >= row.version || entry.row.deleted => return false,
        // No object goes until the backup has the erasure.
        Some(entry) if row.deleted && entry.is_trashed() && !entry.deleting => return false,
        Some(entry) => {
            let Row { name, team, .. } = entry.row.clone();
            let (deleting, grave) = if row.deleted { (false, None) } else { (entry.deleting, entry.grave) };
            Entry { row: Row { name, team, ..row }, deleting, grave, ..entry }
        }
        None if row.deleted || read::is_spent(table, row.id) => return false,
        None => {
            row.team.take_if(|team| read::team(table, team).is_none());
            row.name = regained_name(table, &row);
            Entry::new(row)
        }
    };
    Machine::new(table, now).save(before, Some(entry));
    true
}

impl<T: TableMut> Machine<'_, T> {
    /// Only if the database is just what `row` was to create.
    pub(crate) fn christen_untouched(&mut self, row: Row) -> Verdict {
        let found = read::entry(self.table, row.id).ok_or(Refusal::NotFound)?;
        if found.row.name == row.name {
            self.row = Some(found.row);
            return Ok(());
        }
        require(!found.is_awake() && found.row.position == row.uploaded())?;
        self.christen(found, row)
    }

    pub(super) fn christen(
        &mut self,
        found: Entry,
        Row { name, team, settings, extras, .. }: Row,
    ) -> Verdict {
        found.require_live()?;
        require(found.row.name == recovered_name(found.row.id) && found.grave.is_none())?;
        let mut row = Row { team, settings, version: found.row.version + 1, ..found.row.clone() };
        row.name = names::available(self.table, &row, &name)?;
        row.extras.group = extras.group;
        (row.extras.parent, row.extras.expires_at) = (extras.parent, extras.expires_at);
        let named = Entry { row, ..found.clone() };
        if named.row.team != found.row.team {
            ledger::admit_database(self.table, &named)?;
        }
        // In two steps, since the ledger knows of no row that changes its team.
        self.save(Some(found), None);
        self.save(None, Some(named));
        Ok(())
    }
}

/// Ends one database's tokens, even if they are suspended and then kept.
pub fn revoke(table: &mut impl TableMut, now: Timestamp, era: u64, database: DatabaseId) {
    let first = super::hold::first_epoch(table, era);
    let epoch = read::row(table, database).map_or(first, |row| row.token_epoch.max(first));
    apply(table, now, Command::RevokeTokens { database, epoch }.into());
}

/// Ends every database's and team's token, for a table that may lack an acknowledged revocation.
pub fn revoke_all(table: &mut impl TableMut, now: Timestamp, era: u64) {
    super::hold::forget_suspensions(table);
    let first = super::hold::first_epoch(table, era);
    ids(table).into_iter().for_each(|database| revoke(table, now, era, database));
    for StoredTeam(team) in collect(table, keys::TEAMS, |_, team| decode(team)) {
        let revocation = Command::RevokeTeamTokens { epoch: team.token_epoch.max(first), name: team.name };
        apply(table, now, revocation.into());
    }
}

/// Where and in which term an earlier rebuild ended a database that it couldn't vouch for, if it has a pin of that under this id.
pub fn doubt(table: &impl Table, database: DatabaseId, id: PinId) -> Option<(Position, Term)> {
    read::pins(table, database).into_iter().find_map(|pin| match pin.purpose {
        PinPurpose::Doubt { position, term } if pin.id == id => Some((position, term)),
        _ => None,
    })
}

/// Records what a row knows of its closed segments, before a rebuild that doubts it raises its term. A later rebuild looks
/// for commits that this one missed, and must not take a record for one that a take-over had left out.
pub fn pin_settled(table: &mut impl TableMut, now: Timestamp, database: DatabaseId) {
    // After an earlier doubt, the row's own term proves nothing.
    if doubt(table, database, Pin::STRAYS).is_none() {
        let pinned = Machine::new(table, now).edit(database, |machine, entry| {
            let purpose =
                PinPurpose::Doubt { position: entry.row.position, term: first_open_term(&entry.row) };
            machine.put_pin(entry, Pin { id: Pin::SETTLED, database, purpose });
            Ok(())
        });
        pinned.expect("the row exists");
    }
}

/// Makes or moves a branch's pin on one ancestor. The branch keeps its loan.
pub fn pin_ancestor(
    table: &mut impl TableMut,
    now: Timestamp,
    child: DatabaseId,
    ancestor: DatabaseId,
    at: Position,
) {
    if table.get(&keys::pin(ancestor, PinId(child.0))).is_some() {
        return Machine::new(table, now).pin_ancestor(child, ancestor, at);
    }
    let lent = loans::loan(table, ancestor, siblings::pin_id(table, child, ancestor));
    Machine::new(table, now).share_pin(child, ancestor, at, lent);
}

/// Gives a restored row what was recovered, and puts it beyond every term, generation and version that the lost catalog
/// may have given out. If a segment is open its owner counts as dead, so it is taken over. `compute` stands in for an
/// owner that isn't known.
pub fn revive(
    table: &mut impl TableMut,
    now: Timestamp,
    Occasion { era, at, drawn, salt }: Occasion,
    id: DatabaseId,
    found: Recovered,
    compute: &NodeName,
) {
    // The backup may be of an earlier era than the lost catalog. Twice the step leaves a whole one above all that that gave out.
    let leap = |highest: u64, step: u64| (highest + step).max(2 * era * step);
    let earlier_doubt = doubt(table, id, Pin::STRAYS);
    let revived = Machine::new(table, now).edit(id, |machine, entry| {
        let row = &mut entry.row;
        let last_term = row.term.max(found.term);
        row.version = leap(row.version, LEAP << 8);
        let highest = lineage(last_term.0.max(row.generation.max(found.generation).0));
        let first = next_lineage(highest.max(2 * era), at, drawn) * LEAP;
        (row.term.0, row.generation.0, row.extras.salt) = (first + u64::from(salt), first, salt);
        (row.extras.unsettled, row.extras.skipped_terms) = (None, 0);
        row.replicas.clear();
        // Its process may be of the lost era.
        row.page_server = None;
        row.head = found.head.or(row.head.take());
        let mut end = row.position;
        if let Some(chain) = found.chain {
            (row.segments, end) = (chain.segments, chain.end);
            row.position = row.open_segment().map_or(end, |open| open.first.previous());
            let stored = row.head.as_ref().map_or(0, |head| head.page_count);
            let exact = chain.page_count.or((end == row.uploaded()).then_some(stored));
            row.page_count = exact.unwrap_or(row.page_count);
        }
        let node = row.owner.as_ref().map_or(compute, |owner| &owner.process.node).clone();
        let process = Process { node, incarnation: Incarnation(0) };
        let is_open = row.open_segment().is_some();
        row.owner = is_open.then_some(Owner { process, claim: 0, taking_over: false });

        // Any commit in the log may be a large transaction or a restore whose pin is lost.
        let (term, uploaded) = (row.term, row.uploaded());
        let may_go_on = is_open && found.may_go_on;
        let since =
            earlier_doubt.filter(|(position, _)| *position == end).map_or(last_term, |(_, term)| term);
        let until_written = PinPurpose::Doubt { position: end, term: since };
        // A restore's pin lasts until the database is idle and uploaded, and an upload's until its position is.
        let until_idle = PinPurpose::Restore { position: uploaded, term };
        let has_uploads = !found.uploads.is_empty();
        let held = match found.doubt {
            _ if may_go_on => Some((until_idle.clone(), until_idle)),
            Doubt::Shortfall => Some((until_written.clone(), until_written.clone())),
            Doubt::Unseen if has_uploads => Some((until_written.clone(), until_written.clone())),
            _ => (end > uploaded).then_some((until_idle, PinPurpose::Upload { position: end, term })),
        };
        let mut pins = Vec::from_iter((found.doubt != Doubt::None).then_some((Pin::STRAYS, until_written)));
        if let Some((uploads, history)) = held {
            pins.extend(found.uploads.into_iter().map(|pin| (pin, uploads.clone())));
            pins.push((Pin::ALL_HISTORY, history));
        }
        for (pin, purpose) in pins {
            machine.put_pin(entry, Pin { id: pin, database: id, purpose });
        }
        machine.drop_spent_pins(entry);
        Ok(())
    });
    revived.expect("the row exists");
}
