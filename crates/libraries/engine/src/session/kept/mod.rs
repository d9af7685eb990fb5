//! Holds a transaction whose `DROP TABLE` kept other tables' rows to being a rebuild.
//!
//! SQLite would have deleted or changed those rows, and a migration may count on that. It can then go wrong in two
//! ways:
//!
//! - It gives their keys to other parents. So each parent that comes back must be the one that went: the transaction
//!   [copied](copies) it with its key, or it has the [same values](likeness). A seed has those too, so where SQLite
//!   would have run an action, the parent must come from a table.
//! - It puts back rows that it had saved. So no `INSERT` may add to a table that still holds kept rows, unless the
//!   actions can still be [run first](put_back). A later transaction may not [double them all](doubles).
//!
//! See journal/table-rebuilds.md.

mod copies;
mod doubles;
mod likeness;
mod put_back;

use std::collections::BTreeMap;
use std::sync::Arc;

use copies::{Fill, Origins};
pub(super) use doubles::refuse_doubles;
use likeness::Likeness;
use put_back::PutBack;
use tidewell_hrana::{Error, code};

use super::rebuild::violation;
use super::references::{self, Action, OldOrphans, Reference, referring_to};
use crate::connection::Connection;
use crate::ffi::sys;
use crate::sql::{self, Copying, Kind, SavepointStep, Table, TableChange, Write, quoted};

/// Copies beyond these are known by their values alone.
const FILLS_MAX: usize = 64;
const FILL_BYTES_MAX: usize = 64 << 10;

/// What is known of the open transaction, and what was at each of its savepoints.
#[derive(Default)]
pub(crate) struct Kept {
    now: Option<Arc<State>>,
    saved: Vec<(String, Option<Arc<State>>)>,
}

#[derive(Clone, Default)]
struct State {
    /// By the table that was filled.
    fills: BTreeMap<String, Fill>,
    dropped: BTreeMap<Table, Dropped>,
}

#[derive(Clone)]
struct Dropped {
    /// The columns that children referred to.
    keys: Vec<Vec<String>>,
    orphans: Arc<OldOrphans>,
    /// The tables whose every row came from it.
    copies: BTreeMap<String, Origins>,
    /// Absent if it had a full copy.
    likeness: Option<Arc<Likeness>>,
    /// The tables that hold kept rows, and whether SQLite's drop would have deleted or changed those.
    holders: BTreeMap<String, bool>,
    /// Absent once anything has happened to one of those.
    put_back: Option<Arc<PutBack>>,
    parents: Parents,
    /// The first parents may have come by an `INSERT` that spelled them out.
    is_seeded: bool,
    /// They have come from a table, so no later `INSERT` is a seed.
    is_refilled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Parents {
    Away,
    /// Some may have come since the last look.
    Arriving,
    /// All have, so the transaction may change them like any rows.
    Back,
}

impl Kept {
    fn state(&mut self) -> &mut State {
        Arc::make_mut(self.now.get_or_insert_default())
    }

    /// Due before each try at a statement in a transaction. `writes` is complete once a table has been dropped.
    pub fn before(
        &mut self,
        connection: &Connection,
        kind: Kind,
        sql: &str,
        writes: &[Write],
    ) -> Result<(), Error> {
        if self.now.is_none() || !kind.may_write() {
            return Ok(());
        }
        let State { fills, dropped } = self.state();
        let filled = (kind == Kind::Insert).then(|| sql::inserted_table(sql)).flatten();
        let updated = (kind == Kind::UpdateOrDelete).then(|| sql::updated_columns(sql)).flatten();
        for (table, dropped) in dropped {
            if let Some(put_back) =
                dropped.put_back.clone().filter(|it| filled.is_some() && it.is_begun_by(sql))
            {
                dropped.put_back(connection, table, &put_back)?;
            }
            if writes.iter().any(|write| dropped.holders.contains_key(&write.table.1)) {
                dropped.put_back = None;
            }
            // A dump may have an `INSERT` for each row, so those of one kind are judged together.
            let is_seed = filled.is_some() && !dropped.is_refilled && sql::is_seed(sql);
            if dropped.parents == Parents::Arriving
                && (filled.is_none() || is_seed != dropped.is_seeded || dropped.copies.contains_key(&table.1))
            {
                dropped.parents = dropped.look_for_parents(connection, table)?;
            }
            for Write { table: written, .. } in writes.iter().filter(|it| it.action == sys::SQLITE_INSERT) {
                dropped.admit_insert(connection, &table.1, written)?;
                if written == table && dropped.parents == Parents::Away {
                    dropped.parents = Parents::Arriving;
                    dropped.is_seeded |= is_seed && !dropped.is_refilled;
                }
            }
            dropped.copies.retain(|copy, _| Some(copy) != filled.as_ref());
            if let Some((table, columns)) = &updated
                && let Some(origins) = dropped.copies.get_mut(table)
            {
                origins.retain(|column, _| !columns.contains(column));
            }
        }
        fills.retain(|table, _| Some(table) != filled.as_ref());
        if let Some((table, columns)) = updated
            && let Some(Fill { updated, .. }) = fills.get_mut(&table)
        {
            updated.extend(columns);
            updated.sort_unstable();
            updated.dedup();
        }
        Ok(())
    }

    /// Due after a statement has succeeded, if it has left a transaction open.
    pub fn after(&mut self, connection: &Connection, kind: Kind, sql: &str) -> Result<(), Error> {
        match kind {
            Kind::Savepoint => self.follow_savepoint(sql),
            Kind::Insert | Kind::Other if let Some(copying) = Copying::parse(sql) => {
                let rows = (kind == Kind::Insert).then(|| connection.handle().counters().changes);
                let fill = Fill { copying: copying.into(), rows, updated: Vec::new() };
                self.state().follow_fill(connection, fill, sql.len())?;
            }
            Kind::Other if let (Some(_), Some(change)) = (&self.now, TableChange::parse(sql)) => {
                self.state().follow_change(change)
            }
            _ => {}
        }
        Ok(())
    }

    fn follow_savepoint(&mut self, sql: &str) {
        let find = |name: &str| self.saved.iter().rposition(|(open, _)| open.eq_ignore_ascii_case(name));
        match SavepointStep::parse(sql) {
            Some(SavepointStep::Begin(name)) => self.saved.push((name, self.now.clone())),
            Some(SavepointStep::Release(name)) if let Some(at) = find(&name) => self.saved.truncate(at),
            Some(SavepointStep::RollBackTo(name)) if let Some(at) = find(&name) => {
                self.saved.truncate(at + 1);
                self.now = self.saved[at].1.clone();
            }
            _ => {}
        }
    }

    /// Due before the drop of a table that has children.
    pub fn before_drop(
        &mut self,
        connection: &Connection,
        table: &Table,
        references: &[Reference],
        orphans: Arc<OldOrphans>,
    ) -> Result<(), Error> {
        let State { fills, dropped } = self.state();
        let name = &table.1;
        let mut holders = holders(connection, table)?;
        if let Some(earlier) = dropped.get_mut(table) {
            earlier.holders.append(&mut holders);
            if earlier.parents != Parents::Back {
                return Ok(());
            }
            holders = earlier.holders.clone();
        }
        // SQLite's actions would pass over rows that had no parent.
        let is_plain = orphans.is_empty() && !dropped.contains_key(table);
        let put_back = PutBack::plan(connection, table.0, fills, &holders, references)?;
        let put_back = put_back.filter(|_| is_plain).map(Arc::new);
        let mut keys = Vec::new();
        for reference in references {
            keys.extend(reference.key_in(connection, name)?);
        }
        let (mut copies, mut has_full_copy) = (BTreeMap::new(), false);
        for (copy, fill) in fills.iter().filter(|(_, fill)| fill.copying.from == *name) {
            let Some(origins) = fill.origins(connection, copy)? else { continue };
            has_full_copy |= keys.iter().flatten().all(|column| origins.values().any(|it| it == column))
                && copies::count(connection, copy)? == copies::count(connection, name)?;
            copies.insert(copy.clone(), origins);
        }
        let likeness = match (!has_full_copy).then(|| Likeness::of(connection, references, name)).transpose()
        {
            Err(error) if error.code == code::SQLITE_NOMEM => {
                let message = format!("{name} has too many rows to remember. {}", how_to_rebuild(name));
                return Err(Error::new(code::SQLITE_NOMEM, message));
            }
            likeness => likeness?.map(Arc::new),
        };
        dropped.insert(
            table.clone(),
            Dropped {
                keys,
                orphans,
                copies,
                likeness,
                holders,
                put_back,
                parents: Parents::Away,
                is_seeded: false,
                is_refilled: false,
            },
        );
        Ok(())
    }

    pub fn check_commit(&self, connection: &Connection) -> Result<(), Error> {
        for (table, dropped) in self.now.iter().flat_map(|state| &state.dropped) {
            if dropped.parents != Parents::Back
                && let Some(child) = dropped.child_of_a_stranger(connection, table)?
            {
                let table = &table.1;
                return Err(violation(format!(
                    "the drop of {table} kept the rows of {child}, and the new {table} gives their keys to rows that \
                     may be others. To replace its rows, run DELETE FROM {table} before the drop. {}",
                    how_to_rebuild(table)
                )));
            }
        }
        Ok(())
    }
}

fn how_to_rebuild(table: &str) -> String {
    format!(
        "To rebuild {table}, copy it and its keys with one INSERT ... SELECT, in the transaction that drops it"
    )
}

impl State {
    fn follow_fill(&mut self, connection: &Connection, fill: Fill, bytes: usize) -> Result<(), Error> {
        let Copying { into, from, .. } = &*fill.copying;
        for ((schema, _), dropped) in &mut self.dropped {
            if let Some(&is_spared) = dropped.holders.get(from) {
                if fill.may_carry_keys(connection, schema)? {
                    *dropped.holders.entry(into.clone()).or_default() |= is_spared;
                }
                dropped.put_back = None;
            }
            if let Some(earlier) = dropped.copies.get(from)
                && let Some(origins) = fill.origins(connection, into)?
            {
                let follow =
                    |(column, source): (String, String)| Some((column, earlier.get(&source)?.clone()));
                dropped.copies.insert(into.clone(), origins.into_iter().filter_map(follow).collect());
            }
        }
        if self.fills.len() < FILLS_MAX && bytes <= FILL_BYTES_MAX {
            self.fills.insert(into.clone(), fill);
        }
        Ok(())
    }

    fn follow_change(&mut self, change: TableChange) {
        let (old, new) = match change {
            TableChange::Drop(table) => (table.name.to_ascii_lowercase(), None),
            TableChange::Rename(table, new) => {
                (table.name.to_ascii_lowercase(), Some(new.to_ascii_lowercase()))
            }
        };
        fn rename<T>(map: &mut BTreeMap<String, T>, old: &str, new: Option<&String>) {
            let moved = map.remove(old);
            map.extend(new.cloned().zip(moved));
        }
        self.fills.retain(|_, fill| fill.copying.from != old);
        rename(&mut self.fills, &old, new.as_ref());
        let mut followers = Vec::new();
        for ((schema, name), dropped) in &mut self.dropped {
            dropped.put_back.take_if(|_| dropped.holders.contains_key(&old));
            rename(&mut dropped.copies, &old, new.as_ref());
            // The copy of a table that refers to itself was one of its children.
            rename(&mut dropped.holders, &old, new.as_ref().filter(|new| *new != name));
            if Some(name) == new.as_ref() && dropped.parents == Parents::Away {
                dropped.parents = Parents::Arriving;
            }
            // References follow a table to its new name.
            let new_name = new.clone().filter(|_| *name == old && dropped.parents != Parents::Back);
            followers.extend(new_name.map(|name| ((*schema, name), dropped.clone())));
        }
        for (table, follower) in followers {
            self.dropped.entry(table).or_insert(follower);
        }
    }
}

impl Dropped {
    fn put_back(&mut self, connection: &Connection, table: &Table, plan: &PutBack) -> Result<(), Error> {
        if self.parents == Parents::Arriving {
            self.parents = self.look_for_parents(connection, table)?;
        }
        // Deleting an orphan would upset SQLite's count of violations.
        if self.parents == Parents::Back
            && plan.run_actions(connection, &referring_to(connection, table.0, &table.1)?)?
        {
            (self.holders, self.put_back) = Default::default();
        }
        Ok(())
    }

    fn admit_insert(&mut self, connection: &Connection, parent: &str, table: &Table) -> Result<(), Error> {
        let Some(&is_spared) = self.holders.get(&table.1) else { return Ok(()) };
        let (schema, child) = table;
        let mut references = references::involving(connection, schema, child)?;
        references.retain(|it| {
            it.child == *child && (it.parent == parent || self.holders.contains_key(&it.parent))
        });
        let any_row = format!("SELECT 1 FROM {schema}.{} LIMIT 1", quoted(child));
        let mut holds = references.is_empty() && !connection.run_own(&any_row, &[])?.is_empty();
        for reference in references {
            holds = holds || reference.is_used(connection)?;
        }
        if !holds {
            self.holders.remove(child);
        } else if is_spared {
            return Err(violation(format!(
                "the drop of {parent} kept the rows of {child}, where SQLite runs their ON DELETE action, so this \
                 INSERT could double them. To put saved rows back, run DELETE FROM {child} first. To add others, \
                 commit the rebuild first"
            )));
        }
        Ok(())
    }

    fn look_for_parents(&mut self, connection: &Connection, table: &Table) -> Result<Parents, Error> {
        let (schema, name) = table;
        let references = referring_to(connection, schema, name)?;
        // The kept rows may be waiting in a table that has no key.
        let (mut is_back, mut has_parent) = (false, false);
        for reference in references.iter().filter(|it| self.holders.contains_key(&it.child)) {
            is_back = is_back || reference.is_used(connection)?;
            has_parent = has_parent || reference.has_rows(connection, name, true)?;
        }
        // So far the seed may have added only rows that have no kept children.
        self.is_seeded &= has_parent;
        self.is_refilled |= has_parent && !self.is_seeded;
        is_back = is_back
            && self.orphans.child_with_another(connection, &references, name)?.is_none()
            && self.child_of_a_stranger(connection, table)?.is_none();
        Ok(if is_back { Parents::Back } else { Parents::Away })
    }

    fn child_of_a_stranger(&self, connection: &Connection, table: &Table) -> Result<Option<String>, Error> {
        let (schema, name) = table;
        for reference in referring_to(connection, schema, name)? {
            let key = reference.key_in(connection, name)?;
            let Some(key) = key.filter(|_| self.holders.contains_key(&reference.child)) else { continue };
            let old_key =
                self.copies.get(name).and_then(|it| key.iter().map(|at| it.get(at).cloned()).collect());
            let has_stranger = match &self.likeness {
                _ if old_key.is_some_and(|key| self.keys.contains(&key)) => false,
                Some(likeness) if !(self.is_seeded && self.holders[&reference.child]) => {
                    likeness.has_stranger(connection, &reference, name)?
                }
                _ => reference.has_rows(connection, name, true)?,
            };
            if has_stranger {
                return Ok(Some(reference.child));
            }
        }
        Ok(None)
    }
}

/// The tables whose rows refer to `table`, and those that a cascade would reach through them.
fn holders(connection: &Connection, (schema, table): &Table) -> Result<BTreeMap<String, bool>, Error> {
    let (mut holders, mut emptied, mut next) = (BTreeMap::new(), vec![table.clone()], 0);
    while let Some(parent) = emptied.get(next).cloned() {
        for reference in referring_to(connection, schema, &parent)? {
            let is_spared = reference.on_delete != Action::None;
            if reference.child == *table || !is_spared && next > 0 || !reference.is_used(connection)? {
                continue;
            }
            if reference.on_delete == Action::Cascade && !emptied.contains(&reference.child) {
                emptied.push(reference.child.clone());
            }
            *holders.entry(reference.child).or_default() |= is_spared;
        }
        next += 1;
    }
    Ok(holders)
}
