//! `GET /dump`: a database as SQL text, read through a cursor under the caller's own token.
//!
//! The schema is read first, to know what to select. The cursor's transaction checks that it hasn't changed since. A dump
//! keeps rowids, and writes a virtual table as sqlite3 does: its definition, and the tables behind it.

use std::collections::VecDeque;

use axum::response::Response;
use bytes::Bytes;
use tidewell_hrana::{Batch, CursorEntry, CursorRequest, Stmt, Value};
use tidewell_sql_text::{quoted, tokens};
use tidewell_sqlite_file::Digits;

use super::dump_text::DumpText;
use super::http::{respond, streamed};
use super::translate::{Cursor, Translator};
use crate::body::Charge;
use crate::failure::{Failure, Result};

/// The most that SQLite lets a query have.
const COLUMNS_MAX: usize = 2000;
/// About how often a plan holds each of the schema's texts.
const PLAN_COPIES: usize = 2;
const VERSION: &str = "PRAGMA schema_version";
/// The PRAGMAs for the header's fields, with their defaults. The first two work only before a database is begun.
const FIELDS: [(&str, i64); 4] =
    [("page_size", 4096), ("auto_vacuum", 0), ("user_version", 0), ("application_id", 0)];
/// SQLite's own tables come after the others, whose rows change them. With `temp.`, no table hides a PRAGMA's function.
const SCHEMA: &str = r#"
    SELECT s.name, s.sql, CASE WHEN s.type = 'table' AND s.rootpage = 0 THEN 'virtual' ELSE s.type END,
        CASE WHEN s.type = 'table' AND s.rootpage > 0 THEN (
            SELECT concat_ws(',',
                CASE WHEN NOT EXISTS (SELECT 1 FROM temp.pragma_index_info(s.name)) AND (
                    NOT EXISTS (SELECT 1 FROM temp.pragma_table_xinfo(s.name) WHERE pk)
                    OR EXISTS (SELECT 1 FROM temp.pragma_index_list(s.name) WHERE origin = 'pk')
                ) THEN (
                    SELECT max(column1) FROM (VALUES ('rowid'), ('oid'), ('_rowid_'))
                    WHERE column1 NOT IN (SELECT lower(name) FROM temp.pragma_table_xinfo(s.name))
                ) END,
                group_concat(format('"%w"', c.name), ',')
            ) FROM temp.pragma_table_xinfo(s.name) AS c WHERE c.hidden = 0
        ) END
    FROM sqlite_schema AS s
    WHERE s.sql NOT NULL AND (s.name NOT GLOB 'sqlite_*' OR s.name IN ('sqlite_sequence', 'sqlite_stat1'))
    ORDER BY s.name GLOB 'sqlite_*', s.rowid"#;

/// A definition may end in a comment that is still open, and would take in the semicolon.
fn terminated(sql: &str) -> String {
    let closed = |closer| format!("{sql}{closer};\n");
    let is_ended = |text: &String| tokens(text).last().is_some_and(|last| last.start >= sql.len());
    ["", "\n"].into_iter().map(closed).find(is_ended).unwrap_or_else(|| closed("*/"))
}

/// The text for one of the cursor's steps.
#[derive(Default)]
struct Section {
    heading: String,
    /// What comes before each row's values.
    insert: Bytes,
    /// If there is no room for a rowid beside the columns, every second row holds one, which goes between these.
    renumber: Option<[Bytes; 2]>,
    is_rowid_next: bool,
}

/// The query for a table's rows, and how to write them. `columns` begins with the rowid, if that needs keeping.
fn read_table(table: &str, columns: &str) -> (String, Section) {
    let insert = |columns: &str| format!("INSERT INTO {table}({columns}) VALUES(").into();
    let names = Vec::from_iter(tokens(columns).step_by(2).map(|name| name.text));
    let Some((rowid, names)) = names.split_first().filter(|_| names.len() > COLUMNS_MAX) else {
        return (
            format!("SELECT {columns} FROM {table}"),
            Section { insert: insert(columns), ..Section::default() },
        );
    };
    let values =
        Vec::from_iter(names.iter().map(|name| format!("iif(half.column1, t.{rowid}, t.{name})"))).join(",");
    let renumber = Some(
        [format!("UPDATE {table} SET {rowid}="), format!(" WHERE {rowid}=last_insert_rowid();\n")]
            .map(Bytes::from),
    );
    let query = format!("SELECT {values} FROM {table} AS t NOT INDEXED CROSS JOIN (VALUES (0), (1)) AS half");
    (query, Section { insert: insert(&names.join(",")), renumber, ..Section::default() })
}

/// Gives the queries, and a section for each.
fn plan(schema: &[Vec<Value>]) -> (Vec<Stmt>, VecDeque<Section>) {
    let (mut queries, mut sections) = (Vec::new(), VecDeque::new());
    let (mut virtual_tables, mut rest) = (String::new(), String::new());
    let mut has_checks = false;
    for row in schema {
        let [name, sql, kind, columns] = [0, 1, 2, 3].map(|at| row[at].as_text().unwrap_or_default());
        let (table, definition) = (quoted(name), terminated(sql));
        match kind {
            "table" => {
                let heading = match name {
                    "sqlite_sequence" => "DELETE FROM sqlite_sequence;\n".into(),
                    "sqlite_stat1" => "ANALYZE sqlite_schema;\n".into(),
                    _ => definition,
                };
                let (query, section) = read_table(&table, columns);
                queries.push(Stmt::new(query));
                sections.push_back(Section { heading, ..section });
                has_checks |= tokens(sql).any(|word| word.is("CHECK"));
            }
            "virtual" => {
                let [name, sql] = [name, sql].map(|text| text.replace('\'', "''"));
                virtual_tables += &format!(
                    "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','{name}','{name}',0,'{sql}');\n"
                );
            }
            _ => rest += &definition,
        }
    }
    if !virtual_tables.is_empty() {
        rest = format!("PRAGMA writable_schema=ON;\n{virtual_tables}{rest}PRAGMA writable_schema=OFF;\n");
    }
    // A table may hold rows that its checks would refuse.
    if has_checks {
        sections[0].heading.insert_str(0, "PRAGMA ignore_check_constraints=ON;\n");
        rest += "PRAGMA ignore_check_constraints=OFF;\n";
    }
    queries.push(Stmt::new("SELECT 1 WHERE 0"));
    sections.push_back(Section { heading: rest, ..Section::default() });
    (queries, sections)
}

/// What comes before the tables. `values` has those of the [`FIELDS`], and then the database's digits.
fn opening(values: &[Value], is_empty: bool) -> String {
    let [page_size, auto_vacuum, user_version, application_id] = std::array::from_fn(|at| {
        let (name, default) = FIELDS[at];
        let value = values[at].as_integer().filter(|value| *value != default);
        value.map(|value| format!("PRAGMA {name}={value};\n")).unwrap_or_default()
    });
    let digits = values[FIELDS.len()].as_text().filter(|name| !is_empty || *name != Digits::default().name());
    let digits = digits.map(|name| format!("{}{name}\n", Digits::DUMP_COMMENT)).unwrap_or_default();
    format!(
        "PRAGMA foreign_keys=OFF;\n{page_size}{auto_vacuum}BEGIN TRANSACTION;\n{digits}{user_version}{application_id}"
    )
}

/// Ends the cursor's transaction, however the dump ends.
struct Closer(Option<Box<dyn FnOnce() + Send>>);

impl Drop for Closer {
    fn drop(&mut self) {
        if let Some(close) = self.0.take() {
            close();
        }
    }
}

struct Dump {
    cursor: Cursor,
    sections: VecDeque<Section>,
    /// Its heading is written with its first row, or at its end.
    present: Section,
    text: DumpText,
    /// For the rows in `text`.
    rows: Charge,
    _plan: Charge,
    _closer: Closer,
}

impl Dump {
    async fn next_part(&mut self) -> Result<Option<Bytes>> {
        while self.text.is_empty() {
            if self.cursor.is_done() {
                return Ok(None);
            }
            self.rows = Charge::default();
            for entry in self.cursor.fetch(usize::MAX, &mut self.rows).await? {
                self.write(entry)?;
            }
        }
        let part = self.text.take_part();
        Ok(Some(self.cursor.charge_part(part.len())?.attach(part)))
    }

    fn write(&mut self, entry: CursorEntry) -> Result<()> {
        let Self { text, present, sections, .. } = self;
        match entry {
            CursorEntry::StepBegin { .. } => *present = sections.pop_front().unwrap_or_default(),
            CursorEntry::Row { mut row }
                if present.is_rowid_next
                    && let Some([before, after]) = present.renumber.clone() =>
            {
                text.push(before);
                text.push_literal(row.swap_remove(0));
                text.push(after);
                present.is_rowid_next = false;
            }
            CursorEntry::Row { row } => {
                present.is_rowid_next = true;
                text.push(std::mem::take(&mut present.heading));
                text.push(present.insert.clone());
                for (at, value) in row.into_iter().enumerate() {
                    text.push(if at == 0 { "" } else { "," });
                    text.push_literal(value);
                }
                text.push(");\n");
            }
            // An empty `sqlite_sequence` may have outlived every table that would create it.
            CursorEntry::StepEnd { .. } if present.heading.starts_with("DELETE") => {}
            CursorEntry::StepEnd { .. } => {
                text.push(std::mem::take(&mut present.heading));
                text.push(if sections.is_empty() { "COMMIT;\n" } else { "" });
            }
            CursorEntry::StepError { error, .. } | CursorEntry::Error { error } => {
                return Err(Failure::of_statement(error));
            }
        }
        Ok(())
    }
}

pub async fn dump(translator: Translator<'_>) -> Result<Response> {
    let mut charge = Charge::default();
    let (_, read) = translator
        .whole_batch(Batch::transaction("BEGIN", [VERSION, SCHEMA].map(Stmt::new)), &mut charge)
        .await?;
    charge.end_parsing();
    let bodies = &translator.gateway.bodies;
    let schema_bytes: usize = read[2].rows.iter().flatten().filter_map(Value::as_text).map(str::len).sum();
    let planned = bodies.charge_if_large(bodies.payer(translator.to), PLAN_COPIES * schema_bytes)?;
    let (queries, sections) = plan(&read[2].rows);
    let fields = FIELDS.iter().map(|(name, _)| format!("PRAGMA {name}"));
    let header =
        [VERSION.to_owned()].into_iter().chain(fields).chain([format!("SELECT {}", Digits::QUESTION)]);
    let header = Vec::from_iter(header.map(Stmt::new));
    let header_steps = header.len();
    let mut batch = Batch::transaction("BEGIN", header.into_iter().chain(queries));
    // A cursor streams only once it has nothing but queries left, so this has no `COMMIT` and no `ROLLBACK`.
    batch.steps.truncate(batch.steps.len() - 2);
    let (opened, mut cursor) =
        translator.cursor(CursorRequest { baton: None, batch }, &mut Charge::default()).await?;
    let Translator { gateway, to, .. } = translator;
    let closer = Closer(opened.baton.and_then(|baton| gateway.closer(to, gateway.batons.read(&baton)?)));
    let (mut steps_ended, mut values) = (0, Vec::new());
    while steps_ended <= header_steps {
        match cursor.fetch(1, &mut charge).await?.pop() {
            Some(CursorEntry::StepEnd { .. }) => steps_ended += 1,
            Some(CursorEntry::StepBegin { .. }) => {}
            Some(CursorEntry::Row { row }) if steps_ended > 1 => values.extend(row),
            Some(CursorEntry::Row { row }) if row == read[1].rows[0] => {}
            Some(CursorEntry::StepError { error, .. } | CursorEntry::Error { error }) => {
                return Err(Failure::of_statement(error));
            }
            _ => return Err(Failure::unavailable("the schema changed as the dump began")),
        }
    }
    let position = cursor.position();
    let mut text = DumpText::default();
    text.push(opening(&values, read[2].rows.is_empty()));
    let (present, rows) = Default::default();
    let dump = Dump { cursor, sections, present, text, rows, _plan: planned, _closer: closer };
    let parts = futures::stream::try_unfold(dump, async |mut dump| {
        Ok(dump.next_part().await?.map(|part| (part, dump)))
    });
    Ok(respond(position, "application/sql", streamed(parts)))
}
