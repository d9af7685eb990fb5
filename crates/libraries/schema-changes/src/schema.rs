//! What the engine's own statements need in order to read and change the schema.

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value, code};
use tidewell_sql_text::{TableChange, quoted};
use tidewell_sqlite::sys;

pub type Rows = Vec<Vec<Value>>;

/// The first value of the first row, or NULL.
pub fn value_of(connection: &Connection, sql: &str, args: &[Value]) -> Result<Value, Error> {
    Ok(connection.run_own(sql, args)?.into_iter().flatten().next().unwrap_or_default())
}

pub fn text(value: &Value) -> String {
    value.as_text().unwrap_or_default().to_owned()
}

/// The rows of a PRAGMA that describes the table or index `name`.
pub fn inspect(connection: &Connection, schema: &str, pragma: &str, name: &str) -> Result<Rows, Error> {
    connection.run_own(&format!("PRAGMA {schema}.{pragma}({})", quoted(name)), &[])
}

/// Whether there is an ordinary table of this name, which is in lower case.
pub fn has_table(connection: &Connection, schema: &str, table: &str) -> Result<bool, Error> {
    let find = format!(
        "SELECT 1 FROM {schema}.sqlite_schema WHERE type = 'table' AND rootpage > 0 AND lower(name) = ?"
    );
    Ok(!connection.run_own(&find, &[table.into()])?.is_empty())
}

/// Whether there is such a table, and it has a row.
pub fn has_rows(connection: &Connection, schema: &str, table: &str) -> Result<bool, Error> {
    let first = format!("SELECT 1 FROM {schema}.{} LIMIT 1", quoted(table));
    Ok(has_table(connection, schema, table)? && !connection.run_own(&first, &[])?.is_empty())
}

/// Whether no row can be in it twice: it has a primary key, or a whole unique index on `NOT NULL` columns.
pub fn has_own_key(connection: &Connection, schema: &str, table: &str) -> Result<bool, Error> {
    let columns = inspect(connection, schema, "table_xinfo", table)?;
    let is_required =
        |id: &Value| columns.iter().any(|column| column[0] == *id && column[3] == Value::Integer(1));
    for index in inspect(connection, schema, "index_list", table)? {
        let [is_unique, is_partial] = [2, 4].map(|at| index[at] == Value::Integer(1));
        let fields = inspect(connection, schema, "index_info", &text(&index[1]))?;
        if is_unique && !is_partial && fields.iter().all(|field| is_required(&field[1])) {
            return Ok(true);
        }
    }
    Ok(!primary_key(connection, schema, table)?.is_empty())
}

/// From rows of `table_xinfo`, in lower case.
pub fn column_names(columns: &Rows) -> Vec<String> {
    columns.iter().map(|column| text(&column[1]).to_ascii_lowercase()).collect()
}

/// In lower case.
pub fn columns(connection: &Connection, schema: &str, table: &str) -> Result<Vec<String>, Error> {
    let columns = inspect(connection, schema, "table_xinfo", table)?;
    Ok(column_names(&columns))
}

/// Its columns in order, and in lower case.
pub fn primary_key(connection: &Connection, schema: &str, table: &str) -> Result<Vec<String>, Error> {
    let mut columns = inspect(connection, schema, "table_xinfo", table)?;
    columns.retain(|column| column[5].as_integer() > Some(0));
    columns.sort_by_key(|column| column[5].as_integer());
    Ok(column_names(&columns))
}

pub fn checks_keys(connection: &Connection) -> Result<bool, Error> {
    Ok(value_of(connection, "PRAGMA foreign_keys", &[])? == Value::Integer(1))
}

/// It rises by one with each change of schema.
pub fn version(connection: &Connection) -> Result<i32, Error> {
    Ok(value_of(connection, "PRAGMA main.schema_version", &[])?.as_integer().unwrap_or_default() as i32)
}

/// Takes the write lock for the open transaction. If it read first, it would fail whenever another writer was ahead.
pub fn lock(connection: &Connection) -> Result<(), Error> {
    edit(connection, "UPDATE main.sqlite_schema SET sql = sql WHERE 0", &[])
}

/// Whether the statement would create a tree in the main schema. If so, reading first won't make it fail as busy.
pub fn may_read_for_new_tree(connection: &Connection, sql: &str) -> Result<bool, Error> {
    let creates =
        connection.has_instruction(sql, |name, [schema, _]| name == "CreateBtree" && schema == 0)?;
    if creates && !connection.handle().is_autocommit() {
        lock(connection)?;
    }
    Ok(creates)
}

/// Runs the engine's own writes under the lock and within a savepoint, so that they happen whole or not at all.
pub fn as_one_statement(
    connection: &mut Connection,
    work: impl FnOnce(&Connection) -> Result<(), Error>,
) -> Result<(), Error> {
    let was_autocommit = connection.handle().is_autocommit();
    connection.command("SAVEPOINT own_writes")?;
    let outcome = lock(connection)
        .and_then(|()| work(connection))
        .and_then(|()| connection.file().check())
        .and_then(|()| connection.command("RELEASE own_writes"));
    if let Err(error) = &outcome {
        let undo = |sql| connection.command(sql).is_ok();
        // One that got the lock too late keeps it for its next try, or a busy writer could starve it.
        let gives_up = was_autocommit && error.code != code::SQLITE_BUSY;
        if gives_up || !(undo("ROLLBACK TO own_writes") && undo("RELEASE own_writes")) {
            connection.roll_back();
        }
    }
    outcome
}

/// The virtual table that SQLite has failed to drop, if that was for lack of its extension.
pub fn undroppable(sql: &str, error: &Error) -> Option<String> {
    let TableChange::Drop(table) = TableChange::parse(sql)? else { return None };
    let is_lacking = ["no such module", "no such tokenizer", "unknown tokenizer"]
        .iter()
        .any(|it| error.message.starts_with(it));
    is_lacking.then_some(table.name)
}

/// The tables that hold its rows stay, as ordinary ones.
pub fn remove_virtual_table(connection: &Connection, name: &str) -> Result<(), Error> {
    let delete =
        "DELETE FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND name = ? COLLATE NOCASE";
    change_rows(connection, delete, &[name.into()])
}

/// Replaces the `CREATE` statement in one row of `sqlite_schema`, and nothing else.
pub fn replace(connection: &Connection, rowid: &Value, sql: &str) -> Result<(), Error> {
    change_rows(
        connection,
        "UPDATE main.sqlite_schema SET sql = ? WHERE rowid = ?",
        &[sql.into(), rowid.clone()],
    )
}

fn change_rows(connection: &Connection, sql: &str, args: &[Value]) -> Result<(), Error> {
    let next = version(connection)?.wrapping_add(1);
    edit(connection, sql, args)?;
    // Setting the version makes this connection, like all the others, read the schema again.
    edit(connection, &format!("PRAGMA main.schema_version = {next}"), &[])
}

/// Runs a statement that defensive mode forbids.
fn edit(connection: &Connection, sql: &str, args: &[Value]) -> Result<(), Error> {
    let is_defensive = connection.is_defensive();
    let set = |is_editing: bool| {
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_DEFENSIVE, is_defensive && !is_editing);
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_editing);
    };
    set(true);
    let rows = connection.run_own(sql, args);
    set(false);
    rows.map(drop)
}
