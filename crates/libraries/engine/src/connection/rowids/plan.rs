//! Works out how a statement's new rows get their rowids, and remembers it for each connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_claims::Table as Name;
use tidewell_hrana::{Error, Value};
use tidewell_sql_text::{self as sql, Columns, Insert, Kind, quoted};
use tidewell_sqlite::{SqliteError, sys};

use crate::connection::Connection;
use crate::policy::{Write, digest_of_name};

/// SQLite holds all of a longer statement's rows at once if they call a function.
const REWRITTEN_BYTES_MAX: usize = 1 << 20;
/// For each connection.
const KEPT_BYTES_MAX: usize = 64 << 10;
const ROWID_NAMES: [&str; 3] = ["rowid", "_rowid_", "oid"];

pub struct Plan {
    pub numbering: Numbering,
    /// SQLite gives the user's own text a statement journal, or the rewritten one needs it.
    pub(super) has_journal: bool,
    /// The tables to which it may add rows without a reservation.
    pub(in crate::connection) strays: Vec<Name>,
}

pub enum Numbering {
    /// Its answer names no new rowid.
    Unseen,
    /// It runs as `rewritten`, which asks for its rowids.
    Reserved { table: Arc<Table>, rewritten: String },
    /// SQLite must choose, so its answer is good only under the write lock.
    Natural,
}

pub struct Table {
    pub(in crate::connection) name: Name,
    /// Its root, unless it has `AUTOINCREMENT`.
    pub(super) reusing_root: Option<u32>,
    columns: Columns,
    look_sql: String,
}

#[derive(Clone)]
enum Target {
    /// A view, or a table `WITHOUT ROWID`.
    Unnumbered,
    /// A virtual table, or one whose rowid has no name.
    Opaque,
    Table(Arc<Table>),
}

/// One connection's.
#[derive(Default)]
pub struct Plans {
    by_text: BTreeMap<Box<str>, Arc<Plan>>,
    kept_bytes: usize,
    targets: BTreeMap<String, Target>,
}

impl Plans {
    /// Due when the schema or a setting has changed.
    pub fn clear(&mut self) {
        (self.by_text, self.kept_bytes, self.targets) = Default::default();
    }

    fn keep(&mut self, text: &str, plan: &Arc<Plan>) {
        let rewritten = if let Numbering::Reserved { rewritten, .. } = &plan.numbering {
            rewritten.capacity()
        } else {
            0
        };
        let bytes = size_of::<Plan>() + text.len() + rewritten + size_of_val(&plan.strays[..]);
        if bytes <= KEPT_BYTES_MAX / 8 {
            if self.kept_bytes + bytes > KEPT_BYTES_MAX {
                (self.by_text, self.kept_bytes) = Default::default();
            }
            self.kept_bytes += bytes;
            self.by_text.insert(text.into(), plan.clone());
        }
    }
}

impl Plan {
    /// `text` holds one `INSERT`, `UPDATE` or `DELETE`. It fails as preparing that would.
    pub fn of(connection: &mut Connection, text: &str, kind: Kind) -> Result<Arc<Self>, Error> {
        if let Some(plan) = connection.plans.by_text.get(text) {
            return Ok(plan.clone());
        }
        let (mut writes, mut has_journal) =
            connection.examine(text).map(|(writes, it)| (writes, it.has_journal()))?;
        let numbering = match Insert::parse(text).filter(|_| kind == Kind::Insert) {
            Some(insert) => numbering(connection, insert, text.len(), &mut has_journal, &mut writes)?,
            None => Numbering::Unseen,
        };
        writes.retain(|write| write.action == sys::SQLITE_INSERT && write.table.0 == "main");
        let strays = BTreeSet::from_iter(writes.into_iter().map(|write| write.table.1));
        let strays = strays.into_iter().map(|name| Name(digest_of_name(name))).collect();
        let plan = Arc::new(Self { numbering, has_journal, strays });
        connection.plans.keep(text, &plan);
        Ok(plan)
    }
}

/// Takes the statement's own insert out of `writes`, if that has a reservation.
fn numbering(
    connection: &mut Connection,
    insert: Insert<'_>,
    bytes: usize,
    has_journal: &mut bool,
    writes: &mut Vec<Write>,
) -> Result<Numbering, Error> {
    let name = insert.table.name.to_ascii_lowercase();
    let own = writes.iter().position(|write| write.action == sys::SQLITE_INSERT && write.table.1 == name);
    let Some(own) = own.filter(|&own| writes[own].table.0 == "main") else { return Ok(Numbering::Unseen) };
    let target = match connection.plans.targets.get(&name) {
        Some(target) => target.clone(),
        None => Target::read(connection, &name)?,
    };
    connection.plans.targets.insert(name, target.clone());
    let table = match target {
        Target::Unnumbered => return Ok(Numbering::Unseen),
        Target::Opaque => return Ok(Numbering::Natural),
        Target::Table(table) => table,
    };
    // A trigger or an upsert could give some row the rowid that the next is about to get.
    let takes_rowids = |write: &&Write| {
        let moves_rows = write.column.as_ref().is_some_and(|it| it == "ROWID" || table.columns.is_rowid(it));
        write.table == writes[own].table && (write.action == sys::SQLITE_INSERT || moves_rows)
    };
    let is_plain = bytes <= REWRITTEN_BYTES_MAX && writes.iter().filter(takes_rowids).count() == 1;
    let Some(rewritten) = is_plain.then(|| insert.with_rowid_function(&table.columns)).flatten() else {
        return Ok(Numbering::Natural);
    };
    // One more column or call can pass a limit of SQLite's.
    let prepared = match connection.prepared(&rewritten, Kind::Insert) {
        Ok(prepared) => prepared,
        Err(error) if error.extended_code.as_deref() == Some("SQLITE_ERROR") => {
            return Ok(Numbering::Natural);
        }
        Err(error) => return Err(error),
    };
    let loses_journal = prepared.statement.has_journal() && !*has_journal;
    connection.put_back(prepared);
    // Once it could replace or update a row, SQLite counts broken keys and fails at the end, which takes a journal.
    let counts_broken_key =
        |name: &str, [is_deferred, more]: [i64; 2]| name == "FkCounter" && is_deferred == 0 && more > 0;
    if loses_journal && connection.has_instruction(sql::only_statement(&rewritten)?, counts_broken_key)? {
        // Only a full-text index's counters would show the journal.
        let indexes = "SELECT 1 FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 LIMIT 1";
        if connection.hooks().policy.touched_temp.get() || !connection.run_own(indexes, &[])?.is_empty() {
            return Ok(Numbering::Natural);
        }
        *has_journal = true;
    }
    writes.remove(own);
    Ok(Numbering::Reserved { table, rewritten })
}

impl Target {
    fn read(connection: &Connection, name: &str) -> Result<Self, Error> {
        let find =
            "SELECT rootpage, sql, name FROM main.sqlite_schema WHERE type = 'table' AND lower(name) = ?";
        let found = connection.run_own(find, &[name.into()])?;
        let Some([root, Value::Text(definition), Value::Text(spelling)]) = found.first().map(Vec::as_slice)
        else {
            return Ok(Self::Unnumbered);
        };
        if root.as_integer().unwrap_or(0) == 0 {
            return Ok(Self::Opaque);
        }
        let last = sql::tokens(definition).filter(|token| token.is_any(&[")", "WITHOUT"])).last();
        if last.is_some_and(|token| token.is("WITHOUT")) {
            return Ok(Self::Unnumbered);
        }
        let table = quoted(name);
        let all = connection.run_own(&format!("PRAGMA main.table_xinfo({table})"), &[])?;
        let names_where = |field: usize, is_zero: bool| {
            let chosen = all.iter().filter(move |column| (column[field] == Value::Integer(0)) == is_zero);
            chosen.map(|column| column[1].as_text().unwrap_or_default().to_owned())
        };
        // A primary key that isn't the rowid has an index.
        let indexes = connection.run_own(&format!("PRAGMA main.index_list({table})"), &[])?;
        let key_is_rowid = !indexes.iter().any(|index| index[3].as_text() == Some("pk"));
        let is_unused = |name: &&str| {
            !all.iter().any(|column| column[1].as_text().is_some_and(|it| it.eq_ignore_ascii_case(name)))
        };
        let key = names_where(5, false).filter(|_| key_is_rowid);
        let rowid_names: Vec<_> =
            key.chain(ROWID_NAMES.into_iter().filter(is_unused).map(Into::into)).collect();
        let Some(rowid) = rowid_names.first().map(|name| quoted(name)) else { return Ok(Self::Opaque) };

        let never_reuses = sql::tokens(definition).any(|token| token.is("AUTOINCREMENT"));
        let sequence = match never_reuses {
            true => format!(
                "coalesce((SELECT CAST(seq AS INTEGER) FROM main.sqlite_sequence WHERE name = '{}'), 0)",
                spelling.replace('\'', "''")
            ),
            false => "NULL".to_owned(),
        };
        let look_sql = format!("SELECT (SELECT max({rowid}) FROM main.{table}), {sequence}");
        let columns = Columns { stored: names_where(6, true).collect(), rowid_names };
        let reusing_root = root.as_integer().filter(|_| !never_reuses).and_then(|root| root.try_into().ok());
        Ok(Self::Table(Arc::new(Table { name: Name(digest_of_name(name)), reusing_root, columns, look_sql })))
    }
}

impl Table {
    /// What SQLite's next rowid would follow.
    pub(super) fn highest(&self, connection: &mut Connection) -> Result<Option<i64>, Error> {
        let mut prepared = connection.prepared(&self.look_sql, Kind::Query)?;
        let statement = &mut prepared.statement;
        let row = connection.aside(|| {
            let stepped = statement.step();
            let row = stepped.and_then(|_| statement.row(usize::MAX).ok_or_else(SqliteError::out_of_memory));
            statement.reset();
            row
        });
        connection.put_back(prepared);
        let (row, _) = row.map_err(|error| connection.explain(error))?;
        connection.file().check()?;
        Ok(row[0].as_integer().max(row[1].as_integer()))
    }
}
