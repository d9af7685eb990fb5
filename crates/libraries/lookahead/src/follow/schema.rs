//! Where a query's keys lead by the schema's foreign keys, for a query of which nothing has been learned yet.

use tidewell_engine::Connection;
use tidewell_hrana::Value;
use tidewell_sql_text::quoted;
use tidewell_sqlite::Statement;

use super::playbook::{Port, Rule, Side, Source};
use super::shape::ShapeId;

const REFERENCES: &str = r#"
    SELECT m.name, f."from", f."table", coalesce(f."to", (SELECT name FROM pragma_table_info(f."table") WHERE pk = 1)),
        EXISTS (SELECT 1 FROM pragma_index_list(m.name) l, pragma_index_info(l.name) i
                WHERE i.seqno = 0 AND i.name = f."from" AND NOT l.partial)
    FROM sqlite_schema m, pragma_foreign_key_list(m.name) f WHERE m.type = 'table' AND m.rootpage > 0 AND f.seq = 0"#;

/// Of those that name one key. More cost bytes, and fewer left a first page a round longer.
const ROWS: usize = 2;
/// The same where a row costs a leaf and not a group.
const ROWS_BY_LEAVES: usize = 6;
/// For one query.
const RULES_MAX: usize = 24;

/// A table and one of its columns, in lower case.
type Column = [String; 2];

pub struct Reference {
    from: Column,
    to: Column,
    is_indexed: bool,
}

pub fn references(connection: &Connection) -> Option<Vec<Reference>> {
    let column =
        |names: &[Value]| [0, 1].map(|at| names[at].as_text().unwrap_or_default().to_ascii_lowercase());
    let reference = |row: Vec<Value>| Reference {
        from: column(&row),
        to: column(&row[2..]),
        is_indexed: row[4] == Value::Integer(1),
    };
    Some(connection.run_own(REFERENCES, &[]).ok()?.into_iter().map(reference).collect())
}

/// Rules that have never come true, and so are followed once: to the row that a key names, and to those that name it.
pub fn assumed(
    connection: &Connection,
    references: &[Reference],
    sql: &str,
    reads_leaves: bool,
) -> Option<Vec<(Rule, String)>> {
    let rows = if reads_leaves { ROWS_BY_LEAVES } else { ROWS };
    let (shape, mut rules) = (ShapeId::of(sql), Vec::new());
    for (at, origin) in (0..=u8::MAX).zip(Statement::prepare(connection.handle(), sql).ok()?.origins()) {
        let Some(origin) = origin.map(|names| names.map(|name| name.to_ascii_lowercase())) else { continue };
        let parent = references.iter().find(|it| it.from == origin).map(|it| &it.to);
        let mut assume = |[table, column]: &Column, takes_all| {
            let sql = format!("SELECT * FROM {} WHERE {} = ? LIMIT {rows}", quoted(table), quoted(column));
            let (from, to) = (Port { shape, side: Side::Column(at) }, ShapeId::of(&sql));
            rules.push((Rule { from, to, sources: vec![Source::Key], takes_all, hits: 0, chances: 0 }, sql));
        };
        parent.inspect(|parent| assume(parent, true));
        let names_it =
            |it: &&Reference| it.is_indexed && it.from != origin && it.to == *parent.unwrap_or(&origin);
        for child in references.iter().filter(names_it) {
            // A list's rows are often shown with their children, and seldom with all their siblings.
            assume(&child.from, parent.is_none());
        }
    }
    rules.truncate(RULES_MAX);
    Some(rules)
}
