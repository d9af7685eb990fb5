//! Finds out how many digits a dump's source gave a real that it turned into text, and keeps its values exact.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode};
use tidewell_sql_text::{quoted, tokens};

use super::rows;

/// So many texts that only one of the two ways could have made settle it.
const LEAD_MAX: i64 = 1000;

/// Whether it is a real that is too long, or too large, to come out the same with 15 digits as with 17 for certain.
fn may_tell(text: &str) -> bool {
    (text.len() >= 16 || text.contains("e+1"))
        && text.len() <= 24
        && text.contains('.')
        && text.parse::<f64>().is_ok()
}

/// Whether more of its texts are reals as only 15 digits write them than as only 17 do.
pub fn has_fifteen_digits(database: &Connection) -> Result<bool> {
    let mut vote = database.prepare(
        "SELECT (printf('%!.15g', CAST(?1 AS REAL)) = ?1) - (printf('%!.17g', CAST(?1 AS REAL)) = ?1)",
    )?;
    // Generated columns were computed just now.
    let tables = r#"SELECT t.name, group_concat(printf('"%w"', c.name)) FROM sqlite_schema AS t, temp.pragma_table_info(t.name) AS c
        WHERE t.type = 'table' AND t.rootpage > 0 GROUP BY 1"#;
    let mut lead = 0i64;
    for (table, columns) in rows::<(String, String)>(database, tables)? {
        let mut query = database.prepare(&format!("SELECT {columns} FROM {}", quoted(&table)))?;
        let (count, mut rows) = (query.column_count(), query.raw_query());
        while let Some(row) = rows.next()?.filter(|_| lead.abs() < LEAD_MAX) {
            for at in 0..count {
                if let ValueRef::Text(text) = row.get_ref(at)?
                    && let Some(text) = str::from_utf8(text).ok().filter(|text| may_tell(text))
                {
                    lead += vote.query_row([text], |row| row.get::<_, i64>(0))?;
                }
            }
        }
    }
    Ok(lead > 0)
}

/// How a dump wrote its reals. That matters for a literal that an older SQLite's arithmetic reads inexactly.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Printer {
    /// So that an exact reading gives each back, as Tidewell, libSQL's server and the sqlite3 shell do
    Exact,
    /// By the source's `quote()`, as Python's `iterdump` does
    Quote,
}

/// Reads the reals in a dump whose source had 15 digits.
pub struct Literals {
    printer: Option<Printer>,
    /// The first whose value depends on the printer.
    doubtful: Option<String>,
}

impl Literals {
    pub fn new(printer: Option<Printer>) -> Self {
        Self { printer, doubtful: None }
    }

    /// Puts a parameter in place of each literal that the source's arithmetic would misread, and gives their values.
    pub fn bind_misread(&mut self, database: &Connection, sql: &str) -> Result<(String, Vec<f64>)> {
        let mut misreads = database.prepare("SELECT 1 WHERE CAST(?1 AS REAL) != ?2")?;
        let (mut text, mut copied, mut values) = (String::new(), 0, Vec::new());
        for token in tokens(sql).filter(|token| token.text.parse::<i64>().is_err()) {
            let Some(exact) = token.text.parse::<f64>().ok().filter(|it| it.is_finite()) else { continue };
            let (mantissa, exponent) = token.text.split_once(['e', 'E']).unwrap_or((token.text, ""));
            let is_short = mantissa.replace('.', "").trim_matches('0').len() <= 15;
            // `quote()` writes more digits only with an exponent.
            if !is_short && exponent.is_empty() {
                self.printer.get_or_insert(Printer::Exact);
            }
            if !(is_short && self.printer == Some(Printer::Quote)) && misreads.exists((token.text, exact))? {
                if is_short {
                    self.doubtful.get_or_insert_with(|| token.text.to_owned());
                }
                text.extend([&sql[copied..token.start], "?"]);
                copied = token.end();
                values.push(exact);
            }
        }
        Ok((text + &sql[copied..], values))
    }

    /// Due at the dump's end. Fails if a value was a guess.
    pub fn check(self) -> Result<()> {
        if let (None, Some(literal)) = (self.printer, self.doubtful) {
            bail!(
                "the last bit of {literal:.40} depends on the program that wrote this dump. Import the database's file, or \
                 give `--real-literals quote` if the dump was made with quote(), as by Python's iterdump, and \
                 `--real-literals exact` otherwise"
            );
        }
        Ok(())
    }
}

/// A dump carries a full-text index as it was stored, and its source may have indexed other digits of a real number.
pub fn reindex_long_reals(database: &Connection) -> Result<()> {
    let columns = "SELECT text.name, content.name, field.name FROM sqlite_schema AS text
        JOIN sqlite_schema AS content ON content.name = text.name || '_content' AND content.rootpage > 0
        JOIN temp.pragma_table_info(content.name) AS field WHERE text.sql LIKE 'CREATE VIRTUAL TABLE %USING%fts%'";
    let columns: Vec<(String, String, String)> =
        database.prepare(columns)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let mut stale = BTreeSet::new();
    for (table, content, column) in columns {
        let (content, it) = (quoted(&content), quoted(&column));
        let differs = format!("typeof({it}) = 'real' AND printf('%!.17g', {it}) != printf('%!.15g', {it})");
        if database.prepare(&format!("SELECT 1 FROM {content} WHERE {differs}"))?.exists([])? {
            stale.insert(table);
        }
    }
    for table in stale {
        // One that is sound stays as it is, and so does one that needs a tokenizer which we lack.
        let command = |word| {
            database.execute_batch(&format!("INSERT INTO {0} ({0}) VALUES ('{word}')", quoted(&table)))
        };
        if command("integrity-check")
            .is_err_and(|error| error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt))
        {
            command("rebuild").with_context(|| format!("can't rebuild the full-text table {table:?}"))?;
            eprintln!(
                "note: the full-text table {table:?} was indexed again, as it held other digits of a real"
            );
        }
    }
    Ok(())
}
