//! libSQL's `ALTER COLUMN`, which SQLite lacks and drizzle-kit's migrations need.
//!
//! The column's definition is swapped in the stored `CREATE TABLE`, as libSQL does. Unlike there, the rows are then
//! brought into line and checked, and if any doesn't fit, nothing changes. It all happens within a savepoint.

use tidewell_hrana::{Error, Value, code};

use crate::connection::Connection;
use crate::ffi::sys;
use crate::sql::{AlterColumn, quoted};

type Rows = Vec<Vec<Value>>;

pub(super) fn alter_column(connection: &mut Connection, statement: &str) -> Result<(), Error> {
    let alter = AlterColumn::parse(statement).expect("its kind was told by parsing it");
    let counters = connection.hooks().counters(connection.handle());
    let checks_keys = connection.run_own("PRAGMA foreign_keys", &[])? == [[Value::Integer(1)]];
    let was_autocommit = connection.handle().is_autocommit();
    connection.run_own("SAVEPOINT alter_column", &[])?;
    // Rewriting rows with the values that they have is no UPDATE of the user's, and must set off nothing.
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, false);
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, false);
    let altered = change(connection, &alter, checks_keys)
        .and_then(|()| connection.run_own("RELEASE alter_column", &[]).map(drop));
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, true);
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, checks_keys);
    connection.hooks().inherit_counters(connection.handle(), counters);
    if altered.is_err() {
        let undo = |sql| connection.run_own(sql, &[]).is_ok();
        if was_autocommit || !(undo("ROLLBACK TO alter_column") && undo("RELEASE alter_column")) {
            connection.roll_back();
        }
    }
    altered
}

fn change(connection: &Connection, alter: &AlterColumn<'_>, checks_keys: bool) -> Result<(), Error> {
    let refuse = |why: String| Error::new(code::SQLITE_UNKNOWN, why);
    let table = quoted(&alter.table);
    let name = [Value::from(alter.table.as_str())];
    // A write comes first, so that the lock is waited for before anything is read.
    edit_schema(connection, "UPDATE main.sqlite_schema SET sql = sql WHERE 0", &[])?;
    // Such a name would stand in for one of the functions below, and a temporary trigger can't be switched off.
    let obstacles = "SELECT name FROM main.sqlite_schema WHERE lower(name) GLOB 'pragma_*' UNION ALL
        SELECT name FROM temp.sqlite_schema WHERE lower(name) GLOB 'pragma_*' OR type = 'trigger' AND tbl_name = ? COLLATE NOCASE";
    if let Value::Text(obstacle) = only_value(connection.run_own(obstacles, &name)?) {
        return Err(refuse(format!("ALTER COLUMN can't run while {obstacle} exists")));
    }
    let shadows = connection.run_own("SELECT 1 FROM pragma_table_list(?) WHERE schema = 'temp'", &name)?;
    if !alter.schema.as_ref().map_or(shadows.is_empty(), |schema| schema.eq_ignore_ascii_case("main")) {
        return Err(refuse("ALTER COLUMN works only on tables of the main database".to_owned()));
    }
    let find =
        "SELECT s.sql, s.rowid FROM pragma_table_list(?) AS l JOIN main.sqlite_schema AS s USING (name, type)
        WHERE l.schema = 'main' AND type = 'table' AND name NOT LIKE 'sqlite\\_%' ESCAPE '\\'";
    let Some([Value::Text(old_sql), rowid]) =
        connection.run_own(find, &name)?.pop().and_then(|row| <[_; 2]>::try_from(row).ok())
    else {
        return Err(refuse(format!("no such table: {}", alter.table)));
    };
    let new_sql = alter.apply(&old_sql).map_err(refuse)?;
    let layout = layout_of(connection, &name, &old_sql)?;
    let count_orphans = || {
        let count = "SELECT count(*) FROM pragma_foreign_key_check(?, 'main')";
        if checks_keys {
            connection.run_own(count, &name).map(|rows| only_value(rows).as_integer())
        } else {
            Ok(None)
        }
    };
    let orphans = count_orphans()?;
    // A generated column can't be set, but setting any other computes it again.
    let settable = "SELECT name FROM pragma_table_xinfo(?, 'main') WHERE hidden = 0
        ORDER BY name = ? COLLATE NOCASE DESC LIMIT 1";
    let column = only_value(connection.run_own(settable, &[name[0].clone(), alter.column.as_str().into()])?);
    let column = quoted(column.as_text().unwrap_or_default());
    let rewrite = |value: &str| {
        connection.run_own(&format!("UPDATE OR ABORT main.{table} SET {column} = {value}"), &[])
    };
    // Rows older than an ADD COLUMN hold no value for it, and would take on the new default.
    rewrite(&column)?;
    // A REAL column stores 5.0 as 5, and only its definition says otherwise.
    let is_integer = format!("typeof({column}) = 'integer'");
    let integer =
        connection.run_own(&format!("SELECT 1 FROM main.{table} WHERE {is_integer} LIMIT 1"), &[])?;
    let old_value = match integer.is_empty() {
        true => format!("CASE WHEN {is_integer} THEN CAST({column} AS REAL) ELSE {column} END"),
        false => column.clone(),
    };

    // Setting the version makes this connection, like all the others, read the schema again.
    let version =
        only_value(connection.run_own("PRAGMA main.schema_version", &[])?).as_integer().unwrap_or_default();
    edit_schema(
        connection,
        "UPDATE main.sqlite_schema SET sql = ? WHERE rowid = ?",
        &[new_sql.as_str().into(), rowid],
    )?;
    edit_schema(
        connection,
        &format!("PRAGMA main.schema_version = {}", (version as i32).wrapping_add(1)),
        &[],
    )?;

    let unusable = |error: Error| match error.code.as_str() {
        "SQLITE_CORRUPT" => {
            refuse(format!("the new definition of {} can't be used: {}", alter.column, error.message))
        }
        _ => error,
    };
    if layout_of(connection, &name, &new_sql).map_err(unusable)? != layout {
        let why = "ALTER COLUMN can't add, remove or change PRIMARY KEY, UNIQUE, AUTOINCREMENT or GENERATED";
        return Err(refuse(why.to_owned()));
    }

    // A new collation orders the indexes differently, and a new affinity converts the values.
    let reindex = format!("REINDEX main.{table}");
    connection.run_own(&reindex, &[])?;
    rewrite(&old_value)?;
    connection.run_own(&reindex, &[])?;
    let verdict = connection.run_own("SELECT * FROM pragma_integrity_check(?, 'main') LIMIT 1", &name)?;
    let misfit = |why: &str| Error::new(code::SQLITE_CONSTRAINT, why);
    match only_value(verdict).as_text().unwrap_or_default() {
        "ok" if count_orphans()? > orphans => Err(misfit("FOREIGN KEY constraint failed")),
        "ok" => Ok(()),
        problem => Err(misfit(problem)),
    }
}

fn only_value(rows: Rows) -> Value {
    rows.into_iter().flatten().next().unwrap_or_default()
}

/// Runs a statement that defensive mode forbids.
fn edit_schema(connection: &Connection, sql: &str, args: &[Value]) -> Result<Rows, Error> {
    let set = |is_editing: bool| {
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_DEFENSIVE, !is_editing);
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_editing);
    };
    set(true);
    let rows = connection.run_own(sql, args);
    set(false);
    rows
}

/// All that decides which trees a table has and how their records are laid out.
fn layout_of(
    connection: &Connection,
    name: &[Value],
    create_table: &str,
) -> Result<(Rows, Rows, bool), Error> {
    let columns = connection.run_own("SELECT name, pk, hidden FROM pragma_table_xinfo(?, 'main')", name)?;
    // The order and collation of a WITHOUT ROWID table's key can't be mended by REINDEX.
    let indexes = "SELECT l.name, x.cid, x.key, iif(l.origin = 'pk', x.desc || lower(x.coll), '')
        FROM pragma_index_list(?, 'main') AS l, pragma_index_xinfo(l.name, 'main') AS x ORDER BY l.name, x.seqno";
    Ok((
        columns,
        connection.run_own(indexes, name)?,
        create_table.to_ascii_uppercase().contains("AUTOINCREMENT"),
    ))
}
