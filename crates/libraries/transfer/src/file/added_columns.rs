//! Stores the values that depend on which SQLite reads a file.
//!
//! A row that is older than an `ADD COLUMN` holds no value for the column, and [versions differ](Implied) in what they make
//! of a few defaults. So an import writes its source's value into such rows. It then writes ours into the rest, for
//! replicas, and so does an export. Where rows still lack such a value, no replica may sync.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::PageNo;
use tidewell_engine::Access;
use tidewell_layer_writer::Spool;
use tidewell_schema_changes::alter::Implied;
use tidewell_sql_text::{quoted, tokens};

use super::remnants::SHORTAGES;
use super::{Pages, ReadPages, SchemaRow, Tables, schema_rows, spooled, with_schema};
use crate::Error;

/// An update stores every default that a row lacks. They may add this many times the file's size, and some bytes more.
const GROWTH_FACTOR_MAX: u64 = 10;
const GROWTH_SLACK_BYTES: u64 = 16 << 20;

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

/// A table and its column that an embedded replica would read otherwise in some rows, since they hold no value for it.
pub async fn misread_column<R: ReadPages>(
    pages: R,
    page_count: u32,
) -> Result<Option<[String; 2]>, R::Error> {
    misread_column_in(&Tables::open(pages, page_count).await?).await
}

pub async fn misread_column_in<R: ReadPages>(pages: &Tables<R>) -> Result<Option<[String; 2]>, R::Error> {
    let mut doubtful = Vec::new();
    let note = |row: SchemaRow| {
        if row.kind == "table"
            && row.root != 0
            && let Some(column) = Implied::last_in_doubt(&row.sql)
        {
            doubtful.push((row.name, row.root, column));
        }
    };
    pages.schema(note).await?;
    for (table, root, (column, place)) in doubtful {
        let mut is_lacking = false;
        pages.records(vec![root], |record| is_lacking |= fields_in(record) <= place).await?;
        if is_lacking {
            return Ok(Some([table, column]));
        }
    }
    Ok(None)
}

/// The same for a whole database in a spool.
pub async fn misread_column_in_spool(spool: Arc<Spool>) -> Result<Option<[String; 2]>, Error> {
    crate::threads::run_sql(async move { misread_column(&*spool, spool.page_count()).await }).await
}

fn fields_in(record: &[u8]) -> usize {
    tidewell_sqlite_file::fields(record).map_or(usize::MAX, |(_, fields)| fields.count())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OwnValues {
    NoneLacking,
    Stored,
    /// Some table's can't be stored. Others may have been.
    Left,
}

/// Stores this engine's values, as far as the file's tables can be written.
pub async fn store_own_values(spool: Arc<Spool>, temp_dir: &Path) -> Result<OwnValues, Error> {
    match store_added_columns(spool, Reader::Engine, temp_dir).await {
        Err(Error::Invalid(cause)) => {
            tracing::warn!(cause, "a file's rows are left without the values of an added column");
            Ok(OwnValues::Left)
        }
        outcome => Ok(if outcome? { OwnValues::Stored } else { OwnValues::NoneLacking }),
    }
}

/// Gives whether it has changed the file. It blocks its thread whenever it reads or writes a page.
pub async fn store_added_columns(spool: Arc<Spool>, reader: Reader, temp_dir: &Path) -> Result<bool, Error> {
    let mut tables = schema_rows(&*spool, spool.page_count())?;
    tables.retain(|row| row.kind == "table" && row.root != 0 && tokens(&row.sql).any(|it| it.is("DEFAULT")));
    if tables.is_empty() {
        return Ok(false);
    }
    let columns: Vec<_> =
        with_schema(&tables, |blank| tables.iter().map(|table| in_doubt(blank, table, reader)).collect())?;
    let (pages, mut lacking) = (Tables::open(&*spool, spool.page_count()).await?, Vec::new());
    let mut growth_bytes = 0u64;
    for (table, (columns, defaults_bytes)) in tables.iter().zip(columns).filter(|(_, it)| !it.0.is_empty()) {
        let (mut fewest, mut lacking_bytes) = (usize::MAX, 0u64);
        let count = |record: &[u8]| {
            let held = fields_in(record);
            fewest = fewest.min(held);
            lacking_bytes = lacking_bytes.saturating_add(defaults_bytes.get(held).copied().unwrap_or(0));
        };
        pages.records(vec![table.root], count).await?;
        if columns.iter().any(|it| it.place >= fewest) {
            growth_bytes = growth_bytes.saturating_add(lacking_bytes);
        }
        lacking
            .extend(columns.into_iter().filter(|it| it.place >= fewest).map(|it| (quoted(&table.name), it)));
    }
    if lacking.is_empty() {
        return Ok(false);
    }
    let file_bytes = u64::from(spool.page_count()) * spool.page_size().bytes() as u64;
    let (database, time_max) = spooled::open(spool.clone(), temp_dir);
    let all = async {
        for columns in lacking.chunk_by(|a, b| a.0 == b.0) {
            let (table, Column { name, .. }) = &columns[0];
            let refusal = |cause: &str| {
                Error::Invalid(format!(
                    "older rows of {table:.100} hold no value for an added column, and the one that this file's SQLite \
                     gave them can't be kept ({cause:.200}). Run UPDATE {table:.100} SET {name:.100} = {name:.100} \
                     there first, or import a dump. Either also converts any value that doesn't fit its column's type"
                ))
            };
            if growth_bytes > GROWTH_FACTOR_MAX * file_bytes + GROWTH_SLACK_BYTES {
                return Err(refusal("their other defaults would make the file far larger"));
            }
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

/// Their names are quoted. Also gives the bytes of the table's defaults from each place on. `blank` has the schema loaded.
fn in_doubt(
    blank: &rusqlite::Connection,
    table: &SchemaRow,
    reader: Reader,
) -> rusqlite::Result<(Vec<Column>, Vec<u64>)> {
    let is_strict = Implied::is_strict(&table.sql);
    let (mut columns, mut defaults_bytes) = (Vec::new(), Vec::new());
    blank.pragma(None, "table_xinfo", &table.name, |row| {
        let text = |at| row.get_ref(at).map(|it| String::from_utf8_lossy(it.as_bytes().unwrap_or_default()));
        let (name, declared_type, default) = (text("name")?, text("type")?, text("dflt_value")?);
        let by = |version| Implied::by(version, &declared_type, is_strict, &default);
        let implied = match reader {
            Reader::Version(version) => by(version),
            Reader::Engine if by(0) == Implied::AsHere => Implied::AsHere,
            Reader::Engine => Implied::Literal(default.to_string()),
        };
        let mut add =
            |default| columns.push(Column { name: quoted(&name), place: defaults_bytes.len(), default });
        match implied {
            Implied::AsHere => {}
            Implied::Literal(literal) => add(Some(literal)),
            Implied::Unknown => add(None),
        }
        if row.get::<_, i64>("hidden")? != 2 {
            defaults_bytes.push(default.len() as u64);
        }
        Ok(())
    })?;
    for place in (1..defaults_bytes.len()).rev() {
        defaults_bytes[place - 1] += defaults_bytes[place];
    }
    Ok((columns, defaults_bytes))
}
