//! Stores the values that depend on which SQLite reads a file.
//!
//! A row that is older than an `ADD COLUMN` holds no value for the column, and [versions differ](Implied) in what they make
//! of a few defaults. So an import writes its source's value into such rows. It then writes ours into the rest, for
//! replicas, and so does an export.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::PageNo;
use tidewell_engine::{Access, Implied, quoted, tokens};
use tidewell_layer_writer::Spool;

use super::remnants::SHORTAGES;
use super::{Pages, ReadPages, SchemaRow, Tables, schema_rows, spooled, with_schema};
use crate::Error;

/// Whose reading the rows are to keep.
#[derive(Clone, Copy)]
pub enum Reader {
    Version(u32),
    Engine,
}

struct Column {
    name: String,
    /// The number of a record's fields that come before it.
    place: usize,
    default: Option<String>,
}

impl ReadPages for &Spool {
    type Error = Error;

    async fn read(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>, Error> {
        pages.into_iter().map(|page| Pages::read(*self, page)).collect()
    }
}

fn has_stored_column(table: &SchemaRow) -> bool {
    tokens(&table.sql).zip(tokens(&table.sql).skip(1)).any(|(end, word)| end.is(")") && word.is("STORED"))
}

/// Stores this engine's values, as far as the file's tables can be written. Gives whether it may have changed the file.
pub async fn store_own_values(spool: Arc<Spool>, temp_dir: &Path) -> Result<bool, Error> {
    match store_added_columns(spool, Reader::Engine, temp_dir).await {
        Err(Error::Invalid(cause)) => {
            tracing::warn!(cause, "a file's rows are left without the values of an added column");
            Ok(true)
        }
        outcome => outcome,
    }
}

/// Gives whether it has changed the file. It blocks its thread whenever it reads or writes a page.
pub async fn store_added_columns(spool: Arc<Spool>, reader: Reader, temp_dir: &Path) -> Result<bool, Error> {
    let mut tables = schema_rows(&*spool, spool.page_count())?;
    tables.retain(|row| row.kind == "table" && row.root != 0 && tokens(&row.sql).any(|it| it.is("DEFAULT")));
    // An update would compute such columns again. An export keeps them as they are, and an import is refused.
    tables.retain(|row| !matches!(reader, Reader::Engine) || !has_stored_column(row));
    if tables.is_empty() {
        return Ok(false);
    }
    let columns: Vec<_> =
        with_schema(&tables, |blank| tables.iter().map(|table| in_doubt(blank, table, reader)).collect())?;
    let (pages, mut lacking) = (Tables::open(&*spool, spool.page_count()).await?, Vec::new());
    for (table, mut columns) in tables.iter().zip(columns).filter(|(_, columns)| !columns.is_empty()) {
        if has_stored_column(table) {
            columns.iter_mut().for_each(|it| it.default = None);
        }
        let mut fewest = usize::MAX;
        let count = |record: &[u8]| {
            fewest = tidewell_engine::fields(record).map_or(fewest, |(_, fields)| fields.count().min(fewest));
        };
        pages.records(vec![table.root], count).await?;
        lacking
            .extend(columns.into_iter().filter(|it| it.place >= fewest).map(|it| (quoted(&table.name), it)));
    }
    if lacking.is_empty() {
        return Ok(false);
    }
    let (database, time_max) = spooled::open(spool.clone(), temp_dir);
    let all = async {
        for columns in lacking.chunk_by(|a, b| a.0 == b.0) {
            let (table, Column { name, .. }) = &columns[0];
            let refusal = |cause: &str| {
                Error::Invalid(format!(
                    "older rows of {table:.100} hold no value for an added column, and the one that this file's SQLite \
                     gave them can't be kept ({cause:.200}). Run UPDATE {table:.100} SET {name:.100} = {name:.100} \
                     there first, or import a dump"
                ))
            };
            let define =
                |(_, it): &(_, Column)| Some(format!("{} DEFAULT ({}\n)", it.name, it.default.as_ref()?));
            let definitions: Option<Vec<_>> = columns.iter().map(define).collect();
            let definitions =
                definitions.ok_or_else(|| refusal("versions differ on its default"))?.join(", ");
            let store = format!("ALTER TABLE {table} ALTER COLUMN {name} TO {definitions}");
            let statements = ["PRAGMA ignore_check_constraints = 1", &store];
            spooled::run(&database, &statements, Access::ReadWrite, drop).await.map_err(|error| {
                match SHORTAGES.contains(&&*error.code) {
                    true => shortage(&error.message),
                    false => refusal(&error.message),
                }
            })?;
        }
        Ok(true)
    };
    tokio::time::timeout(time_max, all).await.unwrap_or_else(|_| Err(shortage("that takes too long")))
}

fn shortage(cause: &str) -> Error {
    let message = format!("the gateway can't store the values of an added column now: {cause:.200}");
    tidewell_layer_format::Error::Unavailable(message).into()
}

/// Their names are quoted. `blank` has the schema loaded.
fn in_doubt(
    blank: &rusqlite::Connection,
    table: &SchemaRow,
    reader: Reader,
) -> rusqlite::Result<Vec<Column>> {
    let words = Vec::from_iter(tokens(&table.sql));
    let is_strict = words.iter().rev().take_while(|it| !it.is(")")).any(|it| it.is("STRICT"));
    let (mut columns, mut place) = (Vec::new(), 0);
    blank.pragma(None, "table_xinfo", &table.name, |row| {
        let text = |at| row.get_ref(at).map(|it| String::from_utf8_lossy(it.as_bytes().unwrap_or_default()));
        let (name, declared_type, default) = (text("name")?, text("type")?, text("dflt_value")?);
        let by = |version| Implied::by(version, &declared_type, is_strict, &default);
        let implied = match reader {
            Reader::Version(version) => by(version),
            Reader::Engine if by(0) == Implied::AsHere => Implied::AsHere,
            Reader::Engine => Implied::Literal(default.to_string()),
        };
        let mut add = |default| columns.push(Column { name: quoted(&name), place, default });
        match implied {
            Implied::AsHere => {}
            Implied::Literal(literal) => add(Some(literal)),
            Implied::Unknown => add(None),
        }
        place += usize::from(row.get::<_, i64>("hidden")? != 2);
        Ok(())
    })?;
    Ok(columns)
}
