//! The rows in which a copy has fallen behind by its own push, since only the server runs triggers and keys' actions.
//!
//! A later change was made from the copy's view of such a row. A deletion means the same either way. An upsert's stale values
//! are left out, and so is an update that only repeats an action, as a copy with its keys on sends one. A write to a row that
//! is gone is refused. So is a new row under a deleted one's key while the copy still has the children that went with it,
//! since a pull turns an upsert into that.
//!
//! Rows, columns and values are kept as hashes. The latest values that triggers have set outlast the push, until the next pull.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_budget::{Budget, Reservation};
use tidewell_hrana::{Error, Value};
use tidewell_sqlite::{Cause, Effect, SqliteError};

use crate::change::{Change, hash};
use crate::refusal::{START_AFRESH, refusal};

const KEPT_VALUES_MAX: usize = 128;
/// With its share of a half-empty node, and of a count.
const NOTE_BYTES: usize = 2 * size_of::<((u64, Part), Note)>();

/// A table, and the hashes of a row's key, a column and the copy's value.
pub type Stale = (String, u64, u64, u64);

pub struct Lag {
    tables: BTreeMap<String, BTreeMap<(u64, Part), Note>>,
    /// Counts the changes.
    now: u32,
    /// By change, how many of its actions' writes the copy has yet to make too.
    unrepeated: BTreeMap<u32, usize>,
    /// A table in which an `ON UPDATE` action has reached a row.
    followers: Option<String>,
    pub deleted_by_triggers: BTreeSet<String>,
    notes: usize,
    reservation: Reservation,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// An effect has removed it or skipped its insert, and the copy still has it.
    Removed,
    /// The copy has deleted it, and actions have reached other rows for that. This one goes by the row's *slot*.
    Deleted,
    /// The copy has deleted its parent, which a trigger has kept.
    Spared,
    Column(u64),
}

#[derive(Clone, Copy)]
struct Note {
    /// The change that first had this effect, and the last.
    first: u32,
    last: u32,
    is_action: bool,
    /// What the copy has in a column.
    value: u64,
}

fn column(name: &str) -> Part {
    Part::Column(hash(&name))
}

impl Lag {
    pub fn new(budget: &Arc<Budget>, kept: &[Stale]) -> Self {
        let mut lag = Self {
            tables: BTreeMap::new(),
            now: 0,
            unrepeated: BTreeMap::new(),
            followers: None,
            deleted_by_triggers: BTreeSet::new(),
            notes: 0,
            reservation: Reservation::new(budget.clone()),
        };
        for (table, row, column, value) in kept {
            lag.advance();
            lag.note(table, (*row, Part::Column(*column)), false, *value);
        }
        lag
    }

    /// What the next push needs, if no pull comes first. The latest is last.
    pub fn kept(&self) -> Vec<Stale> {
        let mut latest = BTreeSet::new();
        for (table, notes) in &self.tables {
            for (&(row, part), note) in notes {
                if let (Part::Column(column), false) = (part, note.is_action) {
                    latest.insert((note.last, table, row, column, note.value));
                }
                if latest.len() > KEPT_VALUES_MAX {
                    latest.pop_first();
                }
            }
        }
        latest.into_iter().map(|(_, table, row, column, value)| (table.clone(), row, column, value)).collect()
    }

    /// Due before each change.
    pub fn advance(&mut self) {
        self.now += 1;
    }

    /// False if there is no memory for it.
    pub fn add(&mut self, Effect { cause, table, key, column: set }: Effect) -> bool {
        match (cause, &set) {
            (Cause::NewKey, _) => self.followers = Some(table.clone()),
            (Cause::Trigger, None) => _ = self.deleted_by_triggers.insert(table.clone()),
            _ => {}
        }
        let (part, value) = set.map_or((Part::Removed, 0), |(name, old)| (column(&name), hash(&old)));
        self.note(&table, (hash(&key), part), cause != Cause::Trigger, value)
    }

    fn note(&mut self, table: &str, place: (u64, Part), is_action: bool, value: u64) -> bool {
        let now = self.now;
        let fresh = || {
            self.notes += 1;
            Note { first: now, last: 0, is_action, value }
        };
        let note = self.tables.entry(table.to_owned()).or_default().entry(place).or_insert_with(fresh);
        // A place that an earlier change has noted counts too. The copy can never repeat that write, so the count stays.
        if is_action && note.last != now {
            *self.unrepeated.entry(now).or_default() += 1;
        }
        note.last = now;
        self.reservation.resize(self.notes * NOTE_BYTES)
    }

    fn get(&self, table: &str, place: (u64, Part)) -> Option<Note> {
        self.tables.get(table)?.get(&place).copied()
    }

    /// The copy has caught up there.
    fn settle(&mut self, table: &str, place: (u64, Part)) -> Option<Note> {
        let note = self.tables.get_mut(table)?.remove(&place)?;
        self.notes -= 1;
        self.unrepeated.entry(note.first).and_modify(|count| *count -= usize::from(note.is_action));
        Some(note)
    }

    fn parts(&self, table: &str, row: u64) -> impl Iterator<Item = Part> {
        let all = (row, Part::Removed)..=(row, Part::Column(u64::MAX));
        self.tables.get(table).into_iter().flat_map(move |it| it.range(all.clone())).map(|it| it.0.1)
    }

    pub fn knows(&self, table: &str, row: u64) -> bool {
        self.parts(table, row).next().is_some()
    }

    /// Due after a deletion has run.
    pub fn note_deletion(&mut self, table: &str, row: u64, slot: u64) -> Result<(), Error> {
        let cause = self.get(table, (row, Part::Removed)).map_or(self.now, |it| it.first);
        for part in Vec::from_iter(self.parts(table, row)) {
            self.settle(table, (row, part));
        }
        self.settle(table, (slot, Part::Removed));
        let fits = self.unrepeated.get(&cause) <= Some(&0)
            || self.note(table, (slot, Part::Deleted), false, cause.into());
        fits.then_some(()).ok_or_else(|| SqliteError::out_of_memory().into())
    }

    pub fn note_spared(&mut self, table: &str, key: &[Value]) -> Result<(), SqliteError> {
        self.note(table, (hash(&key), Part::Spared), false, 0)
            .then_some(())
            .ok_or_else(SqliteError::out_of_memory)
    }

    pub fn note_skipped(&mut self, table: &str, row: u64, slot: u64) -> Result<(), SqliteError> {
        let fits = [row, slot].into_iter().all(|key| self.note(table, (key, Part::Removed), false, 0));
        fits.then_some(()).ok_or_else(SqliteError::out_of_memory)
    }

    /// Due before a deletion, and before an update of a reference.
    pub fn require_not_spared(&self, table: &str, row: u64) -> Result<(), Error> {
        self.get(table, (row, Part::Spared)).map_or(Ok(()), |_| {
            Err(refusal(format_args!(
                "it deletes a parent that a trigger keeps, and then changes that one's child in {table}, which may be the \
                 copy's own ON DELETE action. {START_AFRESH}. Leave foreign keys off in the copy, and push after such a deletion"
            )))
        })
    }

    /// Due if the server lacks the row that a change writes.
    pub fn require_not_removed(&self, table: &str, row: u64) -> Result<(), Error> {
        self.get(table, (row, Part::Removed)).map_or(Ok(()), |_| {
            Err(refusal(format_args!(
                "it writes a row of {table} that an earlier change has removed, by a cascade or a trigger, or whose insert a \
                 trigger has skipped. {START_AFRESH}. Give a child its new parent before you delete the old one"
            )))
        })
    }

    /// Due before a change gives a row this key.
    pub fn take_key(&mut self, table: &str, row: u64, slot: u64) -> Result<(), Error> {
        [row, slot].into_iter().try_for_each(|key| self.require_not_removed(table, key))?;
        let deleted = self.settle(table, (slot, Part::Deleted));
        if deleted.is_some_and(|it| self.unrepeated.get(&(it.value as u32)) > Some(&0)) {
            return Err(refusal(format_args!(
                "a key of {table} goes and comes back, as in a REPLACE or an upsert that a pull has replayed, and has \
                 children that may be the old row's or the new one's. {START_AFRESH}. Save a parent by UPDATE, and push and \
                 pull before you use its key again"
            )));
        }
        Ok(())
    }

    /// Due after any statement. The copy would go on naming such children by their old reference.
    pub fn require_no_followers(&self) -> Result<(), Error> {
        self.followers.as_ref().map_or(Ok(()), |table| {
            Err(refusal(format_args!(
                "it changes a key that rows of {table} would follow, by ON UPDATE. {START_AFRESH}. Change such a key \
                 through an ordinary client"
            )))
        })
    }

    /// Whether an effect has replaced this value, which the copy still has.
    pub fn is_stale(&self, table: &str, row: u64, name: &str, value: &Value) -> bool {
        self.get(table, (row, column(name))).is_some_and(|it| it.value == hash(value))
    }

    /// Whether an action has set every column that an update does.
    pub fn may_repeat_an_action(&self, update: &Change<'_>, row: u64) -> bool {
        update.set.iter().all(|(name, value)| {
            self.get(&update.table, (row, column(name)))
                .is_some_and(|it| it.is_action && it.value != hash(value))
        })
    }

    /// Due before a change sets a column to what the copy has.
    pub fn catch_up(&mut self, table: &str, row: u64, name: &str) {
        self.settle(table, (row, column(name)));
    }

    /// Whether the latest change's triggers have set a column. If so, notes the `value` that the copy has there.
    pub fn has_overwritten(&mut self, table: &str, row: u64, name: &str, value: &Value) -> bool {
        let note = self.tables.get_mut(table).and_then(|it| it.get_mut(&(row, column(name))));
        note.filter(|it| it.last == self.now).map(|it| it.value = hash(value)).is_some()
    }

    pub fn rename(&mut self, old: &str, new: &str) {
        crate::apply::rename(&mut self.tables, old, new);
    }

    pub fn forget(&mut self, table: &str) {
        self.tables.remove(table);
    }
}
