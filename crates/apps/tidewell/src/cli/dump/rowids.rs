//! Sees to what refers to rowids that a dump has left out.
//!
//! A table with no `INTEGER PRIMARY KEY` is numbered afresh as it loads, so each row after a deleted one moves up. But
//! a dump carries a virtual table as it was stored, with the old numbers.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use rusqlite::{Connection, ErrorCode};
use tidewell_sql_text::{Token, quoted, tokens};
use tidewell_transfer::index_option;

use super::{inserted_table, rows};

const ROWID_NAMES: [&str; 3] = ["rowid", "_rowid_", "oid"];

/// The tables that a dump has filled, by their names in lower case.
#[derive(Default)]
pub struct Filled {
    all: BTreeSet<String>,
    /// Some of their rows came without a rowid.
    renumbered: BTreeSet<String>,
}

impl Filled {
    pub fn note(&mut self, sql: &str) {
        let Some(table) = inserted_table(sql) else { return };
        let mut columns = tokens(sql).take_while(|token| !token.is_any(&["VALUES", "SELECT"]));
        if !self.renumbered.contains(&table) && !columns.any(|token| is_rowid(&token)) {
            self.renumbered.insert(table.clone());
        }
        self.all.insert(table);
    }

    /// Whether a virtual table came as it was stored, and wasn't filled by the dump's own statements.
    fn has_stored(&self, table: &str) -> bool {
        ["data", "segdir", "rowid"].iter().any(|part| self.all.contains(&format!("{table}_{part}")))
    }
}

fn is_rowid(token: &Token<'_>) -> bool {
    ROWID_NAMES.iter().any(|name| token.name().eq_ignore_ascii_case(name))
}

fn count(database: &Connection, table: &str) -> rusqlite::Result<i64> {
    database.query_row(&format!("SELECT count(*) FROM {}", quoted(table)), [], |row| row.get(0))
}

pub fn mend(database: &Connection, filled: &Filled) -> Result<()> {
    let unkeyed = "SELECT lower(name) FROM sqlite_schema AS t WHERE type = 'table' AND rootpage > 0
        AND (NOT EXISTS (SELECT 1 FROM temp.pragma_table_info(t.name) WHERE pk)
            OR EXISTS (SELECT 1 FROM temp.pragma_index_list(t.name) AS i, temp.pragma_index_xinfo(i.name) WHERE origin = 'pk' AND cid = -1))";
    let mut moved: BTreeSet<_> = rows::<(String,)>(database, unkeyed)?.into_iter().map(|row| row.0).collect();
    moved.retain(|table| filled.renumbered.contains(table));
    let definitions = "SELECT type, lower(name), lower(tbl_name), sql FROM sqlite_schema WHERE rootpage = 0";
    let definitions = rows::<(String, String, String, String)>(database, definitions)?;
    let names_one =
        |sql: &str, such: &dyn Fn(&str) -> bool| tokens(sql).any(|it| such(&it.name().to_ascii_lowercase()));
    let shows_moved_rowids = |view: &str| {
        definitions.iter().filter(|(kind, name, ..)| kind == "view" && name == view).any(|(.., sql)| {
            tokens(sql).any(|token| is_rowid(&token)) && names_one(sql, &|name| moved.contains(name))
        })
    };
    let stored = definitions.iter().filter(|(kind, name, ..)| kind == "table" && filled.has_stored(name));
    for (_, index, _, definition) in stored {
        if let Some(content) = index_option(definition, "content").filter(|content| !content.is_empty()) {
            let is_by_rowid =
                index_option(definition, "content_rowid").is_none_or(|key| ROWID_NAMES.contains(&&*key));
            if is_by_rowid && moved.contains(&content) || shows_moved_rowids(&content) {
                reindex(database, index, definition, &content)?;
            }
            continue;
        }
        for (_, _, table, trigger) in
            definitions.iter().filter(|(kind, _, on, _)| kind == "trigger" && moved.contains(on))
        {
            if passes_rowid(trigger, table)
                && names_one(trigger, &|name| name == index)
                && !is_in_step(database, index, table)?
            {
                bail!(lost(index, table));
            }
        }
    }
    Ok(())
}

/// Whether a trigger on `table` takes a rowid of that table: the new row's, or one from a query whose first table it is.
fn passes_rowid(trigger: &str, table: &str) -> bool {
    let words: Vec<_> = tokens(trigger).collect();
    let is_named = |token: &Token<'_>, name: &str| token.name().eq_ignore_ascii_case(name);
    let selects_rowid = |query: &[Token<'_>]| {
        let from = query.iter().position(|it| it.is("FROM") || it.is(";")).unwrap_or_default();
        query[..from].iter().any(is_rowid) && query.get(from + 1).is_some_and(|it| is_named(it, table))
    };
    (0..words.len()).any(|at| match &words[at..] {
        [row, dot, column, ..] if is_named(row, "new") && dot.is(".") => is_rowid(column),
        [verb, query @ ..] if verb.is("SELECT") => selects_rowid(query),
        rest => rest[0].is("last_insert_rowid"),
    })
}

fn lost(index: &str, table: &str) -> String {
    format!(
        "the virtual table {index:?} knows the rows of {table:?} by rowids that the dump has left out, and would find \
         other rows. Import the database's file, or a dump by `.dump --preserve-rowids`"
    )
}

/// Whether the index has no rows, or just those that the table has been given.
fn is_in_step(database: &Connection, index: &str, table: &str) -> Result<bool> {
    for part in ["docsize", "content", "rowid"] {
        let span =
            format!("SELECT count(*), coalesce(max(rowid), 0) FROM {}", quoted(&format!("{index}_{part}")));
        if let Ok((rows, last)) = database.query_row(&span, [], |row| <(i64, i64)>::try_from(row)) {
            return Ok(rows == 0 || rows == last && rows == count(database, table)?);
        }
    }
    Ok(false)
}

/// Indexes `content` again if the index disagrees with it, and was of all its rows.
fn reindex(database: &Connection, index: &str, definition: &str, content: &str) -> Result<()> {
    let name = quoted(index);
    let check = match tokens(definition).any(|token| token.name().eq_ignore_ascii_case("fts5")) {
        true => format!("INSERT INTO {name} ({name}, rank) VALUES ('integrity-check', 1)"),
        false => format!("INSERT INTO {name} ({name}) VALUES ('integrity-check')"),
    };
    // One that needs a tokenizer which we lack can't be searched either.
    if !database
        .execute_batch(&check)
        .is_err_and(|it| it.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt))
    {
        return Ok(());
    }
    match count(database, &format!("{index}_docsize")) {
        Ok(0) => return Ok(()),
        Ok(indexed) if indexed != count(database, content)? => bail!(lost(index, content)),
        _ => {}
    }
    let rebuild = format!("INSERT INTO {name} ({name}) VALUES ('rebuild')");
    database
        .execute_batch(&rebuild)
        .with_context(|| format!("can't rebuild the full-text table {index:?}"))?;
    eprintln!(
        "note: the full-text table {index:?} was indexed again, as the dump left out the rowids of {content:?}"
    );
    Ok(())
}
