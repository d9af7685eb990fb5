//! What a search must know of an index, from the schema that its statement sees.

use rusqlite::{Connection, OptionalExtension};
use tidewell_vector::Layout;

use super::{VectorIndex, damage, refusal};
use crate::ffi::SqliteError;
use crate::prefetch::Order;
use crate::sql::quoted;

pub struct Index {
    pub layout: Layout,
    /// Each entry's code and key, in the index's order.
    pub entries_sql: String,
    /// A row's vector and key, by its key.
    pub vector_sql: String,
    pub has_rowids: bool,
    pub key_order: Order,
    /// Absent in the temporary schema, whose pages are in another file.
    pub roots: Option<Roots>,
}

#[derive(Clone, Copy)]
pub struct Roots {
    pub index: u32,
    pub table: u32,
}

impl Index {
    /// The name may start with its schema's.
    pub fn find(db: &Connection, name: &str) -> Result<Self, SqliteError> {
        let (schema, name) = match name.split_once('.') {
            Some((schema, name)) if schema.eq_ignore_ascii_case("temp") => ("temp", name),
            Some((schema, name)) if schema.eq_ignore_ascii_case("main") => ("main", name),
            _ => ("main", name),
        };
        let object = |kind: &str, name: &str| {
            let find = format!(
                "SELECT rootpage, sql FROM {schema}.sqlite_schema WHERE name = ? COLLATE NOCASE AND type = ?"
            );
            db.query_row(&find, [name, kind], |row| <(u32, Option<String>)>::try_from(row)).optional()
        };
        let unknown = |cause| {
            refusal(format!(
                "vector index(search): failed to parse vector index parameters: {name:.200} {cause}"
            ))
        };
        let (root, sql) = object("index", name)?.ok_or_else(|| unknown("is not an index"))?;
        let sql = sql.unwrap_or_default();
        let definition =
            VectorIndex::parse(&sql).and_then(Result::ok).ok_or_else(|| unknown("is not a vector index"))?;
        let option =
            definition.own_option().ok_or_else(|| unknown("is libSQL's, so drop it and create it again"))?;
        let (table_root, _) = object("table", &definition.table)?.ok_or_else(damage)?;
        let table = format!("{schema}.{}", quoted(&definition.table));

        let mut fields = db.prepare(&format!("PRAGMA {schema}.index_xinfo({})", quoted(name)))?;
        let describe = |row: &rusqlite::Row<'_>| Ok((row.get("name")?, row.get("desc")?, row.get("coll")?));
        let last: Option<rusqlite::Result<(Option<String>, bool, String)>> =
            fields.query_map([], describe)?.last();
        let (column, is_descending, collation) = last.ok_or_else(damage)??;
        let key = match &column {
            Some(column) => quoted(column),
            None => rowid_name(db, &table)?.into(),
        };
        let (vector, code, condition) =
            (definition.column.text, definition.expression(), definition.condition());
        let (collate, direction) =
            (format!("COLLATE {}", quoted(&collation)), if is_descending { "DESC" } else { "" });
        // Without rowids, SQLite looks up the row of each entry that it passes. Coding the rows again, in their own
        // order, is slower but doesn't wait for each page.
        let through =
            if column.is_none() { name.to_owned() } else { primary_index(db, schema, &definition.table)? };
        Ok(Self {
            layout: Layout::from_option(&option)?,
            entries_sql: format!(
                "SELECT {code}, {key} FROM {table} INDEXED BY {} {condition}\nORDER BY 1, 2 {collate} {direction}",
                quoted(&through)
            ),
            vector_sql: format!("SELECT {vector}, {key} FROM {table} WHERE {key} = ? {collate}"),
            has_rowids: column.is_none(),
            key_order: Order { is_descending, folds_case: collation.eq_ignore_ascii_case("nocase") },
            roots: (schema == "main").then_some(Roots { index: root, table: table_root }),
        })
    }
}

fn primary_index(db: &Connection, schema: &str, table: &str) -> Result<String, SqliteError> {
    let mut found = None;
    db.pragma(Some(schema), "index_list", table, |row| {
        if row.get::<_, String>("origin")? == "pk" {
            found = Some(row.get("name")?);
        }
        Ok(())
    })?;
    found.ok_or_else(damage)
}

fn rowid_name(db: &Connection, table: &str) -> Result<&'static str, SqliteError> {
    let all = db.prepare(&format!("SELECT * FROM {table}"))?;
    let free = ["_rowid_", "rowid", "oid"].into_iter().find(|name| all.column_index(name).is_err());
    free.ok_or_else(|| refusal("vector index(search): the table's columns hide every name of its rowid"))
}
