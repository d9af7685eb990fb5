//! Which of a schema's indexes find single rows, and how their entries name those rows.

use rusqlite::Connection;
use tidewell_lookahead::KEY_COLUMNS_MAX;

use crate::file::SchemaRow;

pub struct Table {
    pub root: u32,
    /// How many of a row's first fields are its primary key. Zero if it goes by rowid.
    pub key_fields: usize,
    pub indexes: Vec<Index>,
}

pub struct Index {
    pub root: u32,
    /// How many of an entry's first fields are what it is searched by.
    pub key_fields: usize,
    /// The fields of an entry that hold its row's rowid or primary key.
    pub row_fields: Vec<usize>,
}

struct Column {
    /// Its number in the table: -1 for the rowid, and -2 for an expression.
    number: i64,
    is_key: bool,
    sorts_plainly: bool,
}

fn columns(schema: &Connection, index: &str) -> rusqlite::Result<Vec<Column>> {
    let sql = "SELECT cid, key, NOT desc AND coll = 'BINARY' COLLATE NOCASE FROM temp.pragma_index_xinfo(?)";
    let column = |row: &rusqlite::Row| {
        Ok(Column { number: row.get(0)?, is_key: row.get(1)?, sorts_plainly: row.get(2)? })
    };
    schema.prepare(sql)?.query_map([index], column)?.collect()
}

/// `schema` has `rows` loaded. Gives `None` for a table with no such index.
pub fn of_table(
    schema: &Connection,
    rows: &[SchemaRow],
    table: &SchemaRow,
) -> rusqlite::Result<Option<Table>> {
    // Only a table without rowids has columns as an index has.
    let mut primary = columns(schema, &table.name)?;
    primary.retain(|column| column.is_key);
    if !primary.iter().all(|column| column.sorts_plainly) {
        return Ok(None);
    }
    let mut listed = schema.prepare(r#"SELECT name, "unique" FROM temp.pragma_index_list(?)"#)?;
    let mut indexes = Vec::new();
    for listed in
        listed.query_map([&table.name], |row| Ok((row.get::<_, String>(0)?, row.get::<_, bool>(1)?)))?
    {
        let (name, is_unique) = listed?;
        let Some(row) = rows.iter().find(|row| row.kind == "index" && row.name == name) else { continue };
        let columns = columns(schema, &name)?;
        let key_fields = columns.iter().filter(|column| column.is_key).count();
        let field_of = |number| columns.iter().position(|column| column.number == number);
        let row_fields = match &primary[..] {
            [] => field_of(-1).map(|field| vec![field]),
            primary => primary.iter().map(|column| field_of(column.number)).collect(),
        };
        // An index of one column often finds single rows without promising to.
        if key_fields <= if is_unique { KEY_COLUMNS_MAX } else { 1 } {
            indexes.extend(row_fields.map(|row_fields| Index { root: row.root, key_fields, row_fields }));
        }
    }
    Ok((!indexes.is_empty()).then_some(Table { root: table.root, key_fields: primary.len(), indexes }))
}
