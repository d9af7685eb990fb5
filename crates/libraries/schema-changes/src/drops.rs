//! Keeps `DROP TABLE` from deleting, changing or orphaning the rows of other tables.
//!
//! With foreign keys on, SQLite's drop first deletes every row, and `ON DELETE` actions follow. Here a drop runs no
//! action. One whose action would reach a row is refused, unless it is part of a tool's [rebuild](super::rebuild).
//!
//! Each key has one judge. From the drop of a table with children until its [heir](super::heirs) has them all, SQLite
//! leaves the keys to that name alone, and a join at the commit judges them. SQLite judges all others. Whatever must be
//! read for a statement is read before it runs, so that none fails after it has taken effect. See
//! journal/decisions/sql/table-rebuilds.md.

use std::cell::RefMut;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_engine::{Access, Connection};
use tidewell_hrana::Error;
use tidewell_sql_text::{Kind, Table, TableChange};
use tidewell_sqlite::{Held, SqliteError, sys};

use super::heirs::{Heir, Parents, keys_in_use};
use super::rebuild::{self, LoneCopy, Rebuilds};
use super::references::{Action, OldOrphans, referring_to};
use super::savepoints::Savepoints;
use super::schema::{self, text};
use crate::rebuild::Guarded;

/// With its maps' first nodes.
const STATE_BYTES: usize = 1536;
/// What a name takes beside its letters.
const NAME_BYTES: usize = 64;

/// What the open transaction must make good before it commits.
#[derive(Default)]
pub struct Drops {
    now: Option<Arc<State>>,
    savepoints: Savepoints<Option<Arc<State>>>,
}

#[derive(Clone, Default)]
struct State {
    /// The dropped tables that rows referred to, with the orphans that each had already.
    tables: BTreeMap<Table, Arc<OldOrphans>>,
    /// Those of them whose parents aren't known to be back.
    heirs: BTreeMap<Table, Heir>,
    last_write_inserted: bool,
    /// SQLite's count may have violations from before a drop, which it will never take off.
    is_overcounted: bool,
    rebuilds: Rebuilds,
    /// Each savepoint may keep a copy of its own.
    memory: Held,
}

/// What a statement will have done, if it succeeds.
#[derive(Default)]
pub struct Effect {
    next: Option<State>,
    lone_copy: Option<LoneCopy>,
    /// It must run with foreign keys off, which are on.
    pub ignores_keys: bool,
}

impl Drops {
    pub fn of(connection: &Connection) -> RefMut<'_, Self> {
        connection.attached()
    }

    pub fn savepoints(&self) -> Savepoints<()> {
        self.savepoints.without_states()
    }
}

/// Due before a statement is prepared.
pub fn begin(connection: &Connection) {
    let mut drops = Drops::of(connection);
    if connection.handle().is_autocommit() {
        *drops = Drops::default();
    }
    connection.handle().leave_keys_to(drops.now.iter().flat_map(|now| now.tables.keys()));
}

/// Due before each try at a statement, once SQLite has accepted it.
pub fn before(
    connection: &Connection,
    database: &dyn Guarded,
    kind: Kind,
    sql: &str,
) -> Result<Effect, Error> {
    let now = Drops::of(connection).now.clone();
    let commits =
        kind == Kind::Commit || kind == Kind::Savepoint && Drops::of(connection).savepoints.commit_at(sql);
    if commits && let Some(now) = &now {
        now.check_commit(connection)?;
    }
    let mut effect = Effect::default();
    if !kind.may_write() {
        return Ok(effect);
    }
    let mut next = now.as_deref().cloned().unwrap_or_default();
    let change = (kind == Kind::Other).then(|| TableChange::parse(sql)).flatten();
    let copy = next.rebuilds.admit(change.as_ref())?;
    // Once is enough for a run of inserts.
    if !(kind == Kind::Insert && next.last_write_inserted) {
        next.settle_heirs(connection, change.as_ref())?;
    }
    next.last_write_inserted = kind == Kind::Insert;
    if let Some(change) = &change {
        rebuild::keep_place(connection, change)?;
    }
    match change {
        Some(TableChange::Drop(table)) => {
            if let Some((schema, name)) = checked_drop(connection, sql, &table.name)? {
                let mut parents = Vec::new();
                for name in with_shadow_tables(connection, schema, name)? {
                    let table = (schema, name);
                    if next.before_drop(connection, database, &table, copy.as_ref())? {
                        parents.push(table);
                    }
                }
                if !parents.is_empty() {
                    connection.handle().leave_keys_to(next.tables.keys().chain(&parents));
                    // With keys on it deletes row by row, to take the table's own violations off the count.
                    effect.ignores_keys = !connection.handle().has_deferred_violations();
                    next.is_overcounted = true;
                }
            }
        }
        Some(TableChange::Rename(table, new_name)) => {
            next.follow_rename(connection, &table.name.to_ascii_lowercase(), &new_name.to_ascii_lowercase())?
        }
        None if matches!(kind, Kind::Insert | Kind::UpdateOrDelete) => {
            // Even one that fails may leave changes in the copy.
            if copy.is_some() || !next.heirs.is_empty() {
                Drops::of(connection).now = next.clone().shared();
            }
            if kind == Kind::UpdateOrDelete {
                next.hand_back_keys(connection, sql)?;
            }
            effect.lone_copy = next.rebuilds.before_rows(connection, database, sql)?;
        }
        _ => {}
    }
    next.pay(connection)?;
    Ok(Effect { next: Some(next), ..effect })
}

impl Effect {
    /// Due after the statement has succeeded.
    pub fn take(
        self,
        connection: &Connection,
        database: &dyn Guarded,
        kind: Kind,
        sql: &str,
        was_autocommit: bool,
    ) {
        let Drops { now, savepoints } = &mut *Drops::of(connection);
        if let Some(mut next) = self.next {
            next.rebuilds.after(database, self.lone_copy, connection.handle().counters().changes);
            *now = next.shared();
        } else if kind == Kind::Savepoint {
            savepoints.follow(sql, was_autocommit, now);
        }
    }
}

/// The table that a `DROP TABLE` will drop with foreign keys on, if any. Reading can't make it fail as busy afterwards.
fn checked_drop(connection: &Connection, sql: &str, name: &str) -> Result<Option<Table>, Error> {
    if !schema::checks_keys(connection)? {
        return Ok(None);
    }
    let may_write = connection.file().access != Access::ReadOnly;
    let mut written = connection.writes_of(sql)?.into_iter().map(|write| write.table);
    let table =
        written.find(|(schema, it)| it.eq_ignore_ascii_case(name) && (may_write || *schema == "temp"));
    if matches!(table, Some(("main", _))) && !connection.handle().is_autocommit() {
        schema::lock(connection)?;
    }
    Ok(table)
}

/// A virtual table drops the tables that hold its rows, and a key can refer to those.
fn with_shadow_tables(connection: &Connection, schema: &str, table: String) -> Result<Vec<String>, Error> {
    let mut tables = Vec::new();
    if !schema::has_table(connection, schema, &table)? {
        let all = connection.run_own(&format!("PRAGMA {schema}.table_list"), &[])?;
        let shadows = all.iter().filter(|row| row[2].as_text() == Some("shadow"));
        tables.extend(shadows.map(|row| text(&row[1]).to_ascii_lowercase()));
        tables.retain(|name| name.rsplit_once('_').is_some_and(|(owner, _)| owner == table));
    }
    tables.push(table);
    Ok(tables)
}

impl State {
    fn shared(self) -> Option<Arc<Self>> {
        self.is_kept().then(|| self.into())
    }

    fn is_kept(&self) -> bool {
        self.is_overcounted || !self.tables.is_empty() || !self.rebuilds.is_idle()
    }

    fn pay(&mut self, connection: &Connection) -> Result<(), Error> {
        if self.is_kept() {
            let names = self
                .tables
                .keys()
                .chain(self.heirs.keys())
                .map(|(_, name)| name.as_str())
                .chain(self.rebuilds.names());
            let name_bytes: usize = names.map(|name| NAME_BYTES + name.len()).sum();
            self.memory = connection.hold(STATE_BYTES + name_bytes)?;
        }
        Ok(())
    }

    /// False if no row refers to the table, so that SQLite's own drop will do.
    fn before_drop(
        &mut self,
        connection: &Connection,
        database: &dyn Guarded,
        table @ (schema, name): &Table,
        copy: Option<&rebuild::Copy>,
    ) -> Result<bool, Error> {
        let is_autocommit = connection.handle().is_autocommit();
        let references = referring_to(connection, schema, name)?;
        let mut used = Vec::new();
        for reference in &references {
            if reference.has_rows(connection, name, true)? {
                used.push(reference);
            }
        }
        let mut children = used.iter().filter(|it| it.child != *name).peekable();
        if let Some(&first) = children.peek() {
            let orphans = OldOrphans::of(connection, &references, name)?;
            let parent =
                rebuild::Parent { table, child: &first.child, references: &references, orphans: &orphans };
            // A push runs none, since its copy has settled what became of the children.
            let has_action = |on_delete| on_delete != Action::None && connection.handle().runs_actions();
            // Only a transaction can bring the parents back.
            if let Some(reference) = children.find(|it| is_autocommit || has_action(it.on_delete)) {
                let parent = rebuild::Parent { child: &reference.child, ..parent };
                self.rebuilds.before_drop(connection, database, &parent, copy)?;
            } else if connection.handle().runs_actions() && !self.heirs.contains_key(table) {
                let heir = match copy {
                    Some(copy) if copy.is_whole(connection, &parent)? => Heir::Copy(copy.name().into()),
                    _ => Heir::Same(Parents::of(connection, &keys_in_use(connection, table)?, name)?),
                };
                self.heirs.insert(table.clone(), heir);
            }
            self.tables.entry(table.clone()).or_insert(orphans.into());
        }
        // A row's own table counts too: the action would run there, and fire its triggers.
        Ok(!used.is_empty())
    }

    /// Due before a write. Forgets the heirs of the tables whose parents are all back, or whose children are all gone.
    fn settle_heirs(&mut self, connection: &Connection, change: Option<&TableChange>) -> Result<(), Error> {
        for (table, heir) in std::mem::take(&mut self.heirs) {
            let keys = keys_in_use(connection, &table)?;
            let parents = match (heir, change) {
                (Heir::Copy(copy), Some(TableChange::Rename(old, new)))
                    if old.name.eq_ignore_ascii_case(&copy) && new.eq_ignore_ascii_case(&table.1) =>
                {
                    continue;
                }
                (Heir::Copy(copy), _) => Parents::of(connection, &keys, &copy)?,
                (Heir::Same(parents), _) => parents,
            };
            if !keys.is_empty() && !schema::has_rows(connection, table.0, &table.1)?
                || self.tables[&table].child_with_another(connection, &keys, &table.1)?.is_some()
                || parents.child_with_another(connection, &keys, &table)?.is_some()
            {
                self.heirs.insert(table, Heir::Same(parents));
            }
        }
        Ok(())
    }

    /// Has SQLite judge the keys to a table that is whole again, before a statement can take parents out of it. An
    /// orphan, even an old one, would upset SQLite's count. So beside one, the parents that go must return as after a drop.
    fn hand_back_keys(&mut self, connection: &Connection, sql: &str) -> Result<(), Error> {
        if self.tables.is_empty() || !connection.handle().runs_actions() {
            return Ok(());
        }
        let writes = connection.writes_of(sql)?;
        for table in BTreeSet::from_iter(writes.iter().map(|write| write.table.clone())) {
            if self.tables.contains_key(&table) && !self.heirs.contains_key(&table) {
                let mut keys = referring_to(connection, table.0, &table.1)?;
                if OldOrphans::default().child_with_another(connection, &keys, &table.1)?.is_none() {
                    self.tables.remove(&table);
                    continue;
                }
                keys.retain(|key| key.child != table.1 && key.on_delete == Action::None);
                let mut columns = vec!["rowid".to_owned()];
                for key in &keys {
                    columns.extend(key.key_in(connection, &table.1)?.unwrap_or_default());
                }
                let is_key = |name: &str| columns.iter().any(|column| column.eq_ignore_ascii_case(name));
                if writes.iter().any(|it| it.table == table && it.column.as_deref().is_none_or(is_key)) {
                    let parents = Parents::of(connection, &keys, &table.1)?;
                    self.heirs.insert(table, Heir::Same(parents));
                }
            }
        }
        connection.handle().leave_keys_to(self.tables.keys());
        Ok(())
    }

    /// References follow a table to its new name, and so do those to a virtual table's shadow tables.
    fn follow_rename(&mut self, connection: &Connection, old: &str, new: &str) -> Result<(), Error> {
        for ((schema, name), orphans) in self.tables.clone() {
            if let Some(rest) = name.strip_prefix(old)
                && with_shadow_tables(connection, schema, old.to_owned())?.contains(&name)
            {
                let renamed = (schema, format!("{new}{rest}"));
                if let Some(heir) = self.heirs.get(&(schema, name)).cloned() {
                    self.heirs.entry(renamed.clone()).or_insert(heir);
                }
                self.tables.entry(renamed).or_insert(orphans);
            }
        }
        self.rebuilds.follow_rows(old, new);
        Ok(())
    }

    fn check_commit(&self, connection: &Connection) -> Result<(), Error> {
        self.rebuilds.check_commit(connection)?;
        for ((schema, table), orphans) in &self.tables {
            let references = referring_to(connection, schema, table)?;
            let (allowed, what) = match schema::has_table(connection, schema, table)? {
                true => (&**orphans, "which this transaction replaced with a table that lacks their parents"),
                false => (&OldOrphans::default(), "which this transaction dropped"),
            };
            if let Some(child) = allowed.child_with_another(connection, &references, table)? {
                return Err(refusal(table, &format!("rows of {child} refer to {table}, {what}")));
            }
        }
        for (table @ (_, name), heir) in &self.heirs {
            if let Heir::Same(parents) = heir
                && let Some(child) =
                    parents.child_with_another(connection, &keys_in_use(connection, table)?, table)?
            {
                let cause = format!(
                    "rows of {child} would get other parents, since this transaction dropped {name} and gave their \
                     keys to rows with other values"
                );
                return Err(refusal(name, &cause));
            }
        }
        if self.is_overcounted && connection.handle().has_deferred_violations() {
            let has_temp = connection.hooks().policy.touched_temp.get();
            for schema in ["main", "temp"].into_iter().take(1 + usize::from(has_temp)) {
                let check = "SELECT * FROM pragma_foreign_key_check(NULL, ?) LIMIT 1";
                if let Some(row) = connection.run_own(check, &[schema.into()])?.first() {
                    let (child, parent) = (text(&row[0]), text(&row[2]));
                    return Err(violation(format!("a row of {child} has no parent in {parent}")));
                }
            }
            // No key is broken, whatever SQLite's count says. This clears it.
            connection.run_own("PRAGMA defer_foreign_keys = OFF", &[])?;
        }
        Ok(())
    }
}

/// Adds the cures to what is wrong with a drop of `table`.
pub fn refusal(table: &str, cause: &str) -> Error {
    violation(format!(
        "{cause}. To keep the rows that refer to {table}, send PRAGMA foreign_keys = OFF before BEGIN, on the same \
         stream. To have their ON DELETE actions, run DELETE FROM {table} before the drop. A rebuild needs neither if \
         it copies all of {table} with its keys by one INSERT ... SELECT, drops it and renames the copy, one after the \
         other within one transaction. If a tool leaves its copy behind, drop that before you run it again"
    ))
}

pub fn violation(cause: String) -> Error {
    let message = format!("FOREIGN KEY constraint failed: {cause}");
    SqliteError { extended_code: sys::SQLITE_CONSTRAINT_FOREIGNKEY, message, has_offset: false }.into()
}
