//! What SQLite makes of a table's present definition.

use tidewell_hrana::{Error, Value};
use tidewell_sql_text::tokens;

use super::Target;
use crate::schema::{Rows, text};

/// What a column does to a value that is stored in it. INTEGER does the same as NUMERIC.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Affinity {
    None,
    Text,
    Numeric,
    Real,
}

impl Affinity {
    /// SQLite's rules, for a type in upper case.
    pub fn of(declared_type: &str, is_strict: bool) -> Self {
        let has = |parts: &[&str]| parts.iter().any(|part| declared_type.contains(part));
        match () {
            () if has(&["INT"]) => Self::Numeric,
            () if has(&["CHAR", "CLOB", "TEXT"]) => Self::Text,
            () if has(&["BLOB"]) || declared_type.is_empty() || is_strict && has(&["ANY"]) => Self::None,
            () if has(&["REAL", "FLOA", "DOUB"]) => Self::Real,
            () => Self::Numeric,
        }
    }
}

pub(super) struct Shape {
    /// All that decides which trees the table has and how their records are laid out.
    pub layout: (Rows, Rows, bool),
    pub declared_type: String,
    pub affinity: Affinity,
    /// In lower case.
    pub collation: String,
    pub default: Value,
    pub is_not_null: bool,
    pub is_in_key: bool,
    pub is_generated: bool,
    /// The column, or if that is generated another. Setting any computes the generated ones again.
    pub settable: String,
    /// A name for the rowid, if there is one that no column has taken.
    pub rowid: Option<&'static str>,
}

impl Shape {
    pub fn of(target: &Target<'_>, create_table: &str) -> Result<Self, Error> {
        let ask = |sql| target.connection.run_own(sql, &[target.table.as_str().into()]);
        let columns = ask(
            "SELECT lower(name), pk, hidden, upper(type), dflt_value, \"notnull\" FROM pragma_table_xinfo(?, 'main')",
        )?;
        // The order and collation of a WITHOUT ROWID table's key can't be mended by REINDEX.
        let indexes = ask("SELECT l.name, x.cid, x.key, iif(l.origin = 'pk', x.desc || lower(x.coll), '')
            FROM pragma_index_list(?, 'main') AS l, pragma_index_xinfo(l.name, 'main') AS x ORDER BY l.name, x.seqno")?;
        let autoincrements = tokens(create_table).any(|token| token.is("AUTOINCREMENT"));
        let named = |name: &str| columns.iter().find(|column| column[0].as_text() == Some(name));
        let is_plain = |column: &&Vec<Value>| column[2] == Value::Integer(0);
        let column = named(&target.column)
            .ok_or_else(|| super::refuse(format!("no such column: {}", target.column)))?;
        let settable = [column].into_iter().chain(&columns).find(is_plain).unwrap_or(column);
        let collation = target.connection.handle().collation(&target.table, &target.column);
        Ok(Self {
            layout: (columns.iter().map(|column| column[..3].to_vec()).collect(), indexes, autoincrements),
            declared_type: text(&column[3]),
            affinity: Affinity::of(&text(&column[3]), target.is_strict),
            collation: collation.map_err(|error| target.connection.explain(error))?.to_ascii_lowercase(),
            default: column[4].clone(),
            is_not_null: column[5] != Value::Integer(0),
            is_in_key: column[1] != Value::Integer(0),
            is_generated: !is_plain(&column),
            settable: text(&settable[0]),
            rowid: ["rowid", "_rowid_", "oid"]
                .into_iter()
                .find(|name| target.has_rowid && named(name).is_none()),
        })
    }
}
