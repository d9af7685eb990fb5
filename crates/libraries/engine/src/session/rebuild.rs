//! Keeps `DROP TABLE` from deleting or orphaning the rows of other tables.
//!
//! With foreign keys on, SQLite's drop first deletes every row, and `ON DELETE` actions follow. But a rebuild also
//! drops a table, and nothing tells it from a real drop until the name comes back. So a drop runs no action here. It
//! is a deferred constraint instead: the transaction can't commit until the rows that referred to the table have their
//! parents again, or are gone.
//!
//! SQLite checks foreign keys by counting violations, and it never counted the orphans of such a drop. Mending one
//! still takes from the count, which can hide a real violation. So the keys of any statement that could mend one are
//! checked again at the commit. See journal/table-rebuilds.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_hrana::{Error, Value};

use super::Access;
use super::references::{self, Reference};
use super::schema::{self, text, value_of};
use crate::connection::Connection;
use crate::ffi::{SqliteError, sys};
use crate::sql::{Kind, SavepointStep, Table, TableChange, sets_foreign_keys};

/// What the open transaction must make good before it commits.
#[derive(Default)]
pub(crate) struct Drops {
    /// The dropped tables that rows referred to, by schema and name, with how many orphans each had already.
    tables: BTreeMap<Table, i64>,
    /// The same for the parents of keys whose violations SQLite may have missed.
    doubted: BTreeMap<Table, i64>,
    /// The sets of written tables that [`doubt_keys`] has seen since the schema last could change.
    examined: BTreeSet<BTreeSet<Table>>,
    /// The open savepoints, if the first began the transaction. Releasing that one commits.
    savepoints: Vec<String>,
    /// SQLite has had a deferred violation on its count since a drop. The drop added nothing to that count, but filling
    /// the table again takes from it, so it can no longer be trusted.
    is_miscounted: bool,
}

/// The schema's version when a stream last turned foreign keys off, unless one has turned them on since.
///
/// A client that gives each statement a stream of its own, as `drizzle-kit push` can, has no other way to say that a
/// rebuild follows.
#[derive(Default)]
pub(crate) struct KeysOff(Mutex<Option<(i32, Instant)>>);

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
    match kind {
        _ if writes_rows && !drops.borrow().tables.is_empty() => doubt_keys(connection, sql)?,
        Kind::Commit => check_commit(connection)?,
        Kind::Savepoint if drops.borrow().left_open_by(sql) == Some(0) => check_commit(connection)?,
        Kind::Other => {
            if let Some(TableChange::Drop(table)) = TableChange::parse(sql)
                && schema::checks_keys(connection)?
            {
                let name = table.name.to_ascii_lowercase();
                let is_temp = match table.schema {
                    Some(schema) => schema.eq_ignore_ascii_case("temp"),
                    None => {
                        connection.hooks().policy.touched_temp.get() && exists(connection, "temp", &name)?
                    }
                };
                if is_temp || may_write(connection) {
                    return before_drop(connection, keys_off, if is_temp { "temp" } else { "main" }, &name);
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
    match kind {
        Kind::Savepoint if was_autocommit || !drops.savepoints.is_empty() => {
            match SavepointStep::parse(sql) {
                Some(SavepointStep::Begin(name)) => drops.savepoints.push(name),
                _ => {
                    let open = drops.left_open_by(sql).unwrap_or(usize::MAX);
                    drops.savepoints.truncate(open);
                }
            }
        }
        // References follow a table to its new name.
        Kind::Other if !drops.tables.is_empty() => {
            if let Some(TableChange::Rename(table, new_name)) = TableChange::parse(sql) {
                let Drops { tables, doubted, .. } = &mut *drops;
                for parents in [tables, doubted] {
                    for schema in ["main", "temp"] {
                        if let Some(&orphans) = parents.get(&(schema, table.name.to_ascii_lowercase())) {
                            parents.entry((schema, new_name.to_ascii_lowercase())).or_insert(orphans);
                        }
                    }
                }
            }
        }
        Kind::Pragma { .. } if was_autocommit && sets_foreign_keys(sql) && may_write(connection) => {
            let version = (!schema::checks_keys(connection)?).then(|| schema::version(connection));
            *keys_off.0.lock() = version.transpose()?.map(|version| (version, Instant::now()));
        }
        _ => {}
    }
    Ok(())
}

impl Drops {
    /// How many of `savepoints` a `RELEASE` or `ROLLBACK TO` of one of them leaves.
    fn left_open_by(&self, sql: &str) -> Option<usize> {
        let find = |name: &str| self.savepoints.iter().rposition(|open| open.eq_ignore_ascii_case(name));
        match SavepointStep::parse(sql)? {
            SavepointStep::Begin(_) => None,
            SavepointStep::Release(name) => find(&name),
            SavepointStep::RollBackTo(name) => find(&name).map(|at| at + 1),
        }
    }
}

fn may_write(connection: &Connection) -> bool {
    connection.file().access != Access::ReadOnly
}

fn exists(connection: &Connection, schema: &str, table: &str) -> Result<bool, Error> {
    let find = format!("SELECT 1 FROM {schema}.sqlite_schema WHERE type = 'table' AND lower(name) = ?");
    Ok(!connection.run_own(&find, &[table.into()])?.is_empty())
}

fn before_drop(
    connection: &Connection,
    keys_off: &KeysOff,
    schema: &'static str,
    table: &str,
) -> Result<bool, Error> {
    let is_autocommit = connection.handle().is_autocommit();
    if !is_autocommit && schema == "main" {
        schema::lock(connection)?;
    }
    let references = referring_to(connection, schema, table)?;
    let (mut orphans, mut dependant, mut is_referred_to) = (0, None, false);
    for reference in &references {
        let census = reference.census(connection, table)?;
        orphans += census.orphans;
        // A row's own table counts too: the action would run there, and fire its triggers.
        is_referred_to |= census.with_parent + census.orphans > 0;
        if reference.child != table {
            dependant = dependant.or((census.with_parent > 0).then_some(&reference.child));
        }
    }
    let drops = &connection.hooks().drops;
    match dependant {
        // SQLite's own drop fails on a table whose parent is missing.
        None => return Ok(is_referred_to || !drops.borrow().tables.is_empty()),
        Some(_) if !is_autocommit => {
            _ = drops.borrow_mut().tables.entry((schema, table.into())).or_insert(orphans)
        }
        Some(child) => {
            let copy = if schema == "main" { announced_copy(connection, keys_off, table)? } else { None };
            let Some(copy) = copy else { return Err(refusal(child, table, "which can't be dropped")) };
            if let Some(child) = orphaned(connection, &references, &copy, orphans)? {
                return Err(refusal(child, table, &format!("and {copy} lacks their parents")));
            }
        }
    }
    Ok(true)
}

/// The one table that has been made since foreign keys were turned off, if that is the schema's only change.
fn announced_copy(connection: &Connection, keys_off: &KeysOff, table: &str) -> Result<Option<String>, Error> {
    let announced_at = keys_off.0.lock().filter(|(_, at)| at.elapsed() < KEYS_OFF_TIME).map(|it| it.0);
    if announced_at != Some(schema::version(connection)?.wrapping_sub(1)) {
        return Ok(None);
    }
    let newest = "SELECT iif(type = 'table', lower(name), NULL) FROM main.sqlite_schema
        WHERE name NOT GLOB 'sqlite_*' ORDER BY rowid DESC LIMIT 1";
    let newest = value_of(connection, newest, &[])?;
    Ok((newest != Value::Null).then(|| text(&newest)).filter(|newest| newest != table))
}

/// If `sql` writes to either end of a key that a drop broke, notes the orphans of every key that it could break.
fn doubt_keys(connection: &Connection, sql: &str) -> Result<(), Error> {
    let drops = &connection.hooks().drops;
    let written: BTreeSet<_> = connection.writes_of(sql)?.into_iter().map(|write| write.table).collect();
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
                let orphans = references.iter().map(|it| Ok(it.census(connection, &parent.1)?.orphans));
                let orphans = orphans.sum::<Result<_, Error>>()?;
                drops.borrow_mut().doubted.insert(parent, orphans);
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
        let (allowed, what) = match exists(connection, schema, &table)? {
            true => (orphans, "which this transaction replaced with a table that lacks their parents"),
            false => (0, "which this transaction dropped"),
        };
        if let Some(child) = orphaned(connection, &references, &table, allowed)? {
            return Err(refusal(child, &table, what));
        }
    }
    let doubted = connection.hooks().drops.borrow().doubted.clone();
    for ((schema, parent), orphans) in doubted {
        if let Some(child) =
            orphaned(connection, &referring_to(connection, schema, &parent)?, &parent, orphans)?
        {
            return Err(violation(format!("a row of {child} has no parent in {parent}")));
        }
    }
    if connection.hooks().drops.borrow().is_miscounted {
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
    }
    Ok(())
}

fn referring_to(connection: &Connection, schema: &'static str, table: &str) -> Result<Vec<Reference>, Error> {
    let mut references = references::involving(connection, schema, table)?;
    references.retain(|reference| reference.parent == table);
    Ok(references)
}

/// A child that has orphans, if `parent` leaves more than `allowed` in all.
fn orphaned<'a>(
    connection: &Connection,
    references: &'a [Reference],
    parent: &str,
    mut allowed: i64,
) -> Result<Option<&'a str>, Error> {
    for reference in references {
        allowed -= reference.census(connection, parent)?.orphans;
        if allowed < 0 {
            return Ok(Some(&reference.child));
        }
    }
    Ok(None)
}

fn refusal(child: &str, table: &str, what: &str) -> Error {
    violation(format!(
        "rows of {child} refer to {table}, {what}. To rebuild {table}, drop it and \
         rename a full copy to {table} within one transaction. To remove it for good, first drop {child} or run \
         DELETE FROM {table}"
    ))
}

fn violation(cause: String) -> Error {
    let message = format!("FOREIGN KEY constraint failed: {cause}");
    SqliteError { extended_code: sys::SQLITE_CONSTRAINT_FOREIGNKEY, message, has_offset: false }.into()
}
