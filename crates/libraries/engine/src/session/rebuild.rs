//! Keeps `DROP TABLE` from deleting or orphaning the rows of other tables.
//!
//! With foreign keys on, SQLite's drop first deletes every row, and `ON DELETE` actions follow. But a rebuild also
//! drops a table, and nothing tells it from a real drop until the name comes back. So a drop runs no action here. It
//! is a deferred constraint instead: the transaction can't commit until the rows that referred to the table have their
//! parents again, or are gone. [`Kept`] refuses a transaction that counts on the actions.
//!
//! SQLite checks foreign keys by counting violations, and it never counted the orphans of such a drop. Mending one
//! still takes from the count, which can hide a real violation. So the keys of any statement that could mend one are
//! checked again at the commit. See journal/table-rebuilds.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_hrana::Error;

use super::Access;
use super::kept::{Kept, refuse_doubles};
use super::references::{self, OldOrphans, Reference, referring_to};
use super::savepoints::Savepoints;
use super::schema::{self, text, value_of};
use crate::connection::Connection;
use crate::ffi::{SqliteError, sys};
use crate::sql::{Kind, Table, TableChange, Write, sets_foreign_keys};

/// What the open transaction must make good before it commits.
#[derive(Default)]
pub(crate) struct Drops {
    /// The dropped tables that rows referred to, by schema and name, with the orphans that each had already.
    tables: BTreeMap<Table, Arc<OldOrphans>>,
    /// The same for the parents of keys whose violations SQLite may have missed.
    doubted: BTreeMap<Table, Arc<OldOrphans>>,
    /// The sets of written tables that [`doubt_keys`] has seen since the schema last could change.
    examined: BTreeSet<BTreeSet<Table>>,
    pub(super) savepoints: Savepoints,
    kept: Kept,
    /// SQLite has had a deferred violation on its count since a drop. The drop added nothing to that count, but filling
    /// the table again takes from it, so it can no longer be trusted.
    is_miscounted: bool,
    /// That count may include rows of a table that has been dropped since.
    is_overcounted: bool,
}

/// The schema when a stream last turned foreign keys off, unless one has turned them on since.
///
/// A client that gives each statement a stream of its own, as `drizzle-kit push` can, has no other way to say that a
/// rebuild follows.
#[derive(Default)]
pub(crate) struct KeysOff(Mutex<Option<(Outline, Instant)>>);

/// Enough of a schema to tell that its only change has been a new table.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Outline {
    epoch: u64,
    version: i32,
    tables: i64,
}

impl Outline {
    fn of(connection: &Connection) -> Result<Self, Error> {
        let count =
            "SELECT count(*) FROM main.sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'";
        let tables = value_of(connection, count, &[])?.as_integer().unwrap_or_default();
        let version = schema::version(connection)?;
        Ok(Self { epoch: connection.file().snapshot().epoch(), version, tables })
    }
}

/// After this long, a drop is no longer taken for part of that rebuild.
const KEYS_OFF_TIME: Duration = Duration::from_secs(300);

/// Due before each try at a statement. True if it must run with foreign keys off, which are on.
pub(super) fn before(
    connection: &Connection,
    keys_off: &KeysOff,
    kind: Kind,
    sql: &str,
) -> Result<bool, Error> {
    let drops = &connection.hooks().drops;
    if connection.handle().is_autocommit() {
        drops.take();
    } else if !drops.borrow().tables.is_empty() && connection.handle().has_deferred_violations() {
        drops.borrow_mut().is_miscounted = true;
    }
    let writes_rows = matches!(kind, Kind::Insert | Kind::UpdateOrDelete);
    if !writes_rows {
        drops.borrow_mut().examined.clear();
    }
    let follows_drop = writes_rows && !drops.borrow().tables.is_empty();
    let writes = if follows_drop { connection.writes_of(sql)? } else { Vec::new() };
    drops.borrow_mut().kept.before(connection, kind, sql, &writes)?;
    if kind == Kind::Insert && may_write(connection) {
        refuse_doubles(connection, sql)?;
    }
    match kind {
        _ if follows_drop => doubt_keys(connection, writes)?,
        Kind::Commit => check_commit(connection)?,
        Kind::Savepoint if drops.borrow().savepoints.commit_at(sql) => check_commit(connection)?,
        Kind::Other => {
            if let Some(TableChange::Drop(table)) = TableChange::parse(sql)
                && schema::checks_keys(connection)?
            {
                let name = table.name.to_ascii_lowercase();
                // SQLite knows which table that is, if any.
                let mut written = connection.writes_of(sql)?.into_iter().map(|write| write.table);
                if let Some((schema, _)) = written.find(|(_, written)| *written == name)
                    && (schema == "temp" || may_write(connection))
                {
                    if !connection.handle().is_autocommit() && schema == "main" {
                        schema::lock(connection)?;
                    }
                    let mut ignores_keys = false;
                    for table in with_shadow_tables(connection, schema, name)? {
                        ignores_keys |= before_drop(connection, keys_off, schema, &table)?;
                    }
                    drops.borrow_mut().is_overcounted |=
                        ignores_keys && connection.handle().has_deferred_violations();
                    return Ok(ignores_keys);
                }
            }
        }
        _ => {}
    }
    Ok(false)
}

/// Due after a statement has succeeded.
pub(super) fn after(
    connection: &Connection,
    keys_off: &KeysOff,
    kind: Kind,
    sql: &str,
    was_autocommit: bool,
) -> Result<(), Error> {
    let mut drops = connection.hooks().drops.borrow_mut();
    if !connection.handle().is_autocommit() {
        drops.kept.after(connection, kind, sql)?;
    }
    match kind {
        Kind::Savepoint => drops.savepoints.follow(sql, was_autocommit),
        // References follow a table to its new name, and so do those to a virtual table's shadow tables.
        Kind::Other if !drops.tables.is_empty() => {
            if let Some(TableChange::Rename(table, new_name)) = TableChange::parse(sql) {
                let Drops { tables, doubted, .. } = &mut *drops;
                for parents in [tables, doubted] {
                    for ((schema, name), orphans) in parents.clone() {
                        let Some(rest) = name.strip_prefix(&table.name.to_ascii_lowercase()) else {
                            continue;
                        };
                        let new_name = new_name.to_ascii_lowercase();
                        let follower = format!("{new_name}{rest}");
                        if with_shadow_tables(connection, schema, new_name)?.contains(&follower) {
                            parents.entry((schema, follower)).or_insert(orphans);
                        }
                    }
                }
            }
        }
        Kind::Pragma { .. } if was_autocommit && sets_foreign_keys(sql) && may_write(connection) => {
            let outline = (!schema::checks_keys(connection)?).then(|| Outline::of(connection));
            *keys_off.0.lock() = outline.transpose()?.map(|outline| (outline, Instant::now()));
        }
        _ => {}
    }
    Ok(())
}

fn may_write(connection: &Connection) -> bool {
    connection.file().access != Access::ReadOnly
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

fn before_drop(
    connection: &Connection,
    keys_off: &KeysOff,
    schema: &'static str,
    table: &str,
) -> Result<bool, Error> {
    let is_autocommit = connection.handle().is_autocommit();
    let references = referring_to(connection, schema, table)?;
    let (mut dependant, mut is_referred_to) = (None, false);
    for reference in &references {
        let has_children = reference.has_rows(connection, table, true)?;
        // A row's own table counts too: the action would run there, and fire its triggers.
        is_referred_to = is_referred_to || has_children || reference.has_rows(connection, table, false)?;
        if reference.child != table {
            dependant = dependant.or(has_children.then_some(&reference.child));
        }
    }
    let drops = &connection.hooks().drops;
    match dependant {
        // SQLite's own drop fails on a table whose parent is missing.
        None => return Ok(is_referred_to || !drops.borrow().tables.is_empty()),
        Some(_) if !is_autocommit => {
            let orphans = Arc::new(OldOrphans::of(connection, &references, table)?);
            let (table, mut drops) = ((schema, table.to_owned()), drops.borrow_mut());
            drops.kept.before_drop(connection, &table, &references, orphans.clone())?;
            drops.tables.entry(table).or_insert(orphans);
        }
        Some(child) => {
            let copy = if schema == "main" {
                announced_copy(connection, keys_off, table, &references)?
            } else {
                None
            };
            let Some(copy) = copy else { return Err(refusal(child, table, "which can't be dropped")) };
            let orphans = OldOrphans::of(connection, &references, table)?;
            if let Some(child) = orphans.child_with_another(connection, &references, &copy)? {
                return Err(refusal(child, table, &format!("and {copy} lacks their parents")));
            }
        }
    }
    Ok(true)
}

/// The one table that has been made since foreign keys were turned off, if that is the schema's only change.
fn announced_copy(
    connection: &Connection,
    keys_off: &KeysOff,
    table: &str,
    references: &[Reference],
) -> Result<Option<String>, Error> {
    let announced = keys_off.0.lock().filter(|(_, at)| at.elapsed() < KEYS_OFF_TIME).map(|it| it.0);
    let now = Outline::of(connection)?;
    if announced != Some(Outline { version: now.version.wrapping_sub(1), tables: now.tables - 1, ..now }) {
        return Ok(None);
    }
    let newest = "SELECT iif(type = 'table', lower(name), NULL) FROM main.sqlite_schema
        WHERE name NOT GLOB 'sqlite_*' ORDER BY rowid DESC LIMIT 1";
    let newest = value_of(connection, newest, &[])?;
    let Some(copy) = newest.as_text().filter(|newest| *newest != table) else { return Ok(None) };
    // A new child's own keys can cover its parents' by chance. A copy refers to them only by columns that it copied.
    let columns = schema::columns(connection, "main", table)?;
    for reference in references.iter().filter(|it| it.child == copy) {
        if !reference.from.iter().all(|it| columns.contains(it))
            && reference.has_rows(connection, table, true)?
        {
            return Ok(None);
        }
    }
    Ok(Some(copy.to_owned()))
}

/// If a statement writes to either end of a key that a drop broke, notes the orphans of every key that it could break.
fn doubt_keys(connection: &Connection, writes: Vec<Write>) -> Result<(), Error> {
    let drops = &connection.hooks().drops;
    let written: BTreeSet<_> = writes.into_iter().map(|write| write.table).collect();
    if drops.borrow().examined.contains(&written) {
        return Ok(());
    }
    let mut parents = BTreeSet::new();
    for (schema, table) in &written {
        parents.extend(
            references::involving(connection, schema, table)?.into_iter().map(|it| (*schema, it.parent)),
        );
    }
    if parents.iter().any(|parent| drops.borrow().tables.contains_key(parent)) {
        for parent in parents {
            if !drops.borrow().tables.contains_key(&parent) && !drops.borrow().doubted.contains_key(&parent) {
                let references = referring_to(connection, parent.0, &parent.1)?;
                let orphans = OldOrphans::of(connection, &references, &parent.1)?;
                drops.borrow_mut().doubted.insert(parent, orphans.into());
            }
        }
    }
    drops.borrow_mut().examined.insert(written);
    Ok(())
}

fn check_commit(connection: &Connection) -> Result<(), Error> {
    let tables = connection.hooks().drops.borrow().tables.clone();
    for ((schema, table), orphans) in tables {
        let references = referring_to(connection, schema, &table)?;
        let (allowed, what) = match schema::has_table(connection, schema, &table)? {
            true => (orphans, "which this transaction replaced with a table that lacks their parents"),
            false => (Arc::default(), "which this transaction dropped"),
        };
        if let Some(child) = allowed.child_with_another(connection, &references, &table)? {
            return Err(refusal(child, &table, what));
        }
    }
    connection.hooks().drops.borrow().kept.check_commit(connection)?;
    let doubted = connection.hooks().drops.borrow().doubted.clone();
    for ((schema, parent), orphans) in doubted {
        if let Some(child) =
            orphans.child_with_another(connection, &referring_to(connection, schema, &parent)?, &parent)?
        {
            return Err(violation(format!("a row of {child} has no parent in {parent}")));
        }
    }
    let Drops { is_miscounted, is_overcounted, .. } = *connection.hooks().drops.borrow();
    if is_miscounted || is_overcounted && connection.handle().has_deferred_violations() {
        let has_temp = connection.hooks().policy.touched_temp.get();
        for schema in ["main", "temp"].into_iter().take(1 + usize::from(has_temp)) {
            let check = "SELECT * FROM pragma_foreign_key_check(NULL, ?) LIMIT 1";
            if let Some(row) = connection.run_own(check, &[schema.into()])?.first() {
                return Err(violation(format!(
                    "a row of {} has no parent in {}",
                    text(&row[0]),
                    text(&row[2])
                )));
            }
        }
        // No key is broken, whatever SQLite's count says. This clears it.
        connection.run_own("PRAGMA defer_foreign_keys = OFF", &[])?;
    }
    Ok(())
}

fn refusal(child: &str, table: &str, what: &str) -> Error {
    violation(format!(
        "rows of {child} refer to {table}, {what}. To rebuild {table}, drop it and \
         rename a full copy to {table} within one transaction. To remove it for good, first drop {child} or run \
         DELETE FROM {table}"
    ))
}

pub(super) fn violation(cause: String) -> Error {
    let message = format!("FOREIGN KEY constraint failed: {cause}");
    SqliteError { extended_code: sys::SQLITE_CONSTRAINT_FOREIGNKEY, message, has_offset: false }.into()
}
