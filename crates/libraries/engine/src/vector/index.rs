//! What a search must know of an index, from the schema that its statement sees.

use rusqlite::types::ValueRef;
use tidewell_sql_text::quoted;
use tidewell_sqlite::{Handle, Nested, SqliteError, refusal, sys};
use tidewell_vector::Format;

use super::{VectorIndex, damage};
use crate::prefetch::Order;

/// Takes the way through the table, and whether to start from a parameter.
type EntriesSql = dyn Fn(&str, bool) -> String;

pub struct Index {
    pub format: Format,
    /// Selects each entry and its key in the index's order.
    entries_sql: Box<EntriesSql>,
    /// An index that has the entries, or the rows.
    through: String,
    /// A row's vector and key, by its key.
    pub vector_sql: String,
    pub has_rowids: bool,
    pub key_order: Order,
    /// Absent in the temporary schema, whose pages are in another file.
    pub roots: Option<Roots>,
}

pub struct Entries<'a> {
    pub rows: Nested<'a>,
    /// Whether binding a value starts it again from there.
    pub can_seek: bool,
}

#[derive(Clone, Copy)]
pub struct Roots {
    pub index: u32,
    pub table: u32,
}

impl Index {
    /// The name may start with its schema's.
    pub fn find(handle: &Handle, name: &str) -> Result<Self, SqliteError> {
        let (schema, name) = match name.split_once('.') {
            Some((schema, name)) if schema.eq_ignore_ascii_case("temp") => ("temp", name),
            Some((schema, name)) if schema.eq_ignore_ascii_case("main") => ("main", name),
            _ => ("main", name),
        };
        let object = |kind: &str, name: &str| {
            let find = format!(
                "SELECT rootpage, sql FROM {schema}.sqlite_schema WHERE name = ? COLLATE NOCASE AND type = '{kind}'"
            );
            let mut found = Nested::prepare(handle, &find)?;
            found.bind(name.into())?;
            Ok::<_, SqliteError>(found.step()?.then_some(found))
        };
        let root = |object: &Nested<'_>| {
            object.value(0)?.as_i64().ok().and_then(|root| u32::try_from(root).ok()).ok_or_else(damage)
        };
        let unknown = |cause| {
            refusal(format!(
                "vector index(search): failed to parse vector index parameters: {name:.200} {cause}"
            ))
        };
        let index = object("index", name)?.ok_or_else(|| unknown("is not an index"))?;
        let sql = text(index.value(1)?)?.unwrap_or_default();
        let definition =
            VectorIndex::parse(&sql).and_then(Result::ok).ok_or_else(|| unknown("is not a vector index"))?;
        let option =
            definition.own_option().ok_or_else(|| unknown("is libSQL's, so drop it and create it again"))?;
        let roots = Roots {
            index: root(&index)?,
            table: root(&object("table", &definition.table)?.ok_or_else(damage)?)?,
        };
        let table = format!("{schema}.{}", quoted(&definition.table));

        let mut fields = Nested::prepare(handle, &format!("PRAGMA {schema}.index_xinfo({})", quoted(name)))?;
        let mut last = None;
        while fields.step()? {
            let [column, is_descending, collation] = [2, 3, 4].map(|at| fields.value(at));
            last = Some((
                text(column?)?,
                is_descending? == ValueRef::Integer(1),
                text(collation?)?.unwrap_or_default(),
            ));
        }
        let (column, is_descending, collation) = last.ok_or_else(damage)?;
        let key = match &column {
            Some(column) => quoted(column),
            None => rowid_name(handle, &table)?.into(),
        };
        let (vector, code, condition) =
            (definition.column.text, definition.expression().to_owned(), definition.condition());
        let (collate, direction) =
            (format!("COLLATE {}", quoted(&collation)), if is_descending { "DESC" } else { "" });
        // Without rowids, SQLite looks up the row of each entry that it passes. Coding the rows again, in their own
        // order, is slower but doesn't wait for each page.
        let through = if column.is_none() {
            name.to_owned()
        } else {
            primary_index(handle, schema, &definition.table)?
        };
        let (from, order) = (format!("{key} FROM {table}"), format!("ORDER BY 1, 2 {collate} {direction}"));
        let entries_sql = Box::new(move |way: &str, can_seek: bool| {
            let start = if can_seek { format!("AND {code} >= ?1") } else { String::new() };
            format!("SELECT {code}, {from} {way} WHERE {condition} {start} {order}")
        });
        Ok(Self {
            entries_sql,
            format: Format::from_option(&option)?,
            through,
            vector_sql: format!("SELECT {vector}, {key} FROM {table} WHERE {key} = ? {collate}"),
            has_rowids: column.is_none(),
            key_order: Order { is_descending, folds_case: collation.eq_ignore_ascii_case("nocase") },
            roots: (schema == "main").then_some(roots),
        })
    }

    /// SQLite can't be made to use a partial index if it simplifies the condition in a query, as it does `id IS NOT NULL`.
    pub fn entries<'a>(&self, handle: &'a Handle) -> Result<Entries<'a>, SqliteError> {
        let prepare = |way: &str, can_seek| {
            let mut rows = Nested::prepare(handle, &(self.entries_sql)(way, can_seek))?;
            can_seek.then(|| rows.bind(ValueRef::Blob(&[]))).transpose()?;
            Ok(Entries { rows, can_seek })
        };
        let ordered = prepare(&format!("INDEXED BY {}", quoted(&self.through)), self.has_rowids);
        ordered.or_else(|error: SqliteError| match error.extended_code {
            sys::SQLITE_ERROR => prepare("NOT INDEXED", false),
            _ => Err(error),
        })
    }
}

fn text(value: ValueRef<'_>) -> Result<Option<String>, SqliteError> {
    let unfit = |_| refusal("vector index(search): the index's definition, or its key's name, isn't UTF-8");
    Ok(value.as_str_or_null().map_err(unfit)?.map(str::to_owned))
}

fn primary_index(handle: &Handle, schema: &str, table: &str) -> Result<String, SqliteError> {
    let mut indexes = Nested::prepare(handle, &format!("PRAGMA {schema}.index_list({})", quoted(table)))?;
    while indexes.step()? {
        let [name, origin] = [1, 3].map(|at| indexes.value(at));
        if origin? == "pk".into() {
            return text(name?)?.ok_or_else(damage);
        }
    }
    Err(damage())
}

fn rowid_name(handle: &Handle, table: &str) -> Result<&'static str, SqliteError> {
    let free =
        Nested::prepare(handle, &format!("SELECT * FROM {table}"))?.free_rowid_names()?.first().copied();
    free.ok_or_else(|| refusal("vector index(search): the table's columns hide every name of its rowid"))
}
