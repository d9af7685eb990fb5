//! Rewrites an `INSERT` so that each row asks a function for its rowid. SQLite has accepted its syntax already.

use std::fmt::Write;

use super::ddl::TableName;
use super::tokens::{Token, Tokens, tokens};
use crate::alter_column::quoted;

/// Takes a row's number within its statement and the rowid that it was given, and gives the one that it is to have.
pub const ROWID_FUNCTION: &std::ffi::CStr = c"tidewell_rowid";

pub struct Insert<'a> {
    text: &'a str,
    pub table: TableName,
    /// The list of columns, and its closing parenthesis.
    columns: Option<(Vec<String>, Token<'a>)>,
    /// From just after that list's place.
    rest: Tokens<'a>,
}

/// How statements name one table's columns.
pub struct Columns {
    /// Those that take a value where there is no list.
    pub stored: Vec<String>,
    /// Every name that means the rowid. There is at least one.
    pub rowid_names: Vec<String>,
}

impl Columns {
    pub fn is_rowid(&self, name: &str) -> bool {
        self.rowid_names.iter().any(|it| it.eq_ignore_ascii_case(name))
    }
}

impl<'a> Insert<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let mut rest = tokens(text);
        rest.find(|token| token.is("INTO"))?;
        let table = TableName::parse(&mut rest)?;
        if rest.accept("AS") {
            rest.next()?;
        }
        let mut columns = None;
        if rest.accept("(") {
            let mut names = Vec::new();
            while columns.is_none() {
                names.push(rest.next()?.name());
                columns = Some(rest.next()?).filter(|it| it.is(")")).map(|end| (names.split_off(0), end));
            }
        }
        Some(Self { text, table, columns, rest })
    }

    /// `None` if its rows come from a query.
    pub fn with_rowid_function(self, table: &Columns) -> Option<String> {
        let Self { text, columns, mut rest, .. } = self;
        let (function, rowid) = (ROWID_FUNCTION.to_str().ok()?, quoted(&table.rowid_names[0]));
        let verb = rest.next()?;
        let mut edit = Edit { text, copied: 0, result: String::new() };
        if verb.is("DEFAULT") && columns.is_none() {
            let (before, after) = (&text[..verb.start], &text[rest.next()?.end()..]);
            return Some(format!("{before}({rowid}) VALUES ({function}(0, NULL)){after}"));
        }
        verb.is("VALUES").then_some(())?;
        let names = columns.as_ref().map_or(&table.stored, |(names, _)| names);
        let mut given = (0..names.len()).filter(|&at| table.is_rowid(&names[at]));
        let (place, None) = (given.next(), given.next()) else { return None };
        match (place, &columns) {
            (Some(_), _) => {}
            (None, Some((_, end))) => edit.insert(end.start, format_args!(", {rowid}")),
            (None, None) => {
                let names: Vec<_> = names.iter().map(|name| quoted(name)).collect();
                edit.insert(verb.start, format_args!("({}, {rowid}) ", names.join(", ")));
            }
        }
        for row in 0.. {
            let mut start = rest.next().filter(|token| token.is("("))?.end();
            for column in 0.. {
                let end = end_of_value(&mut rest)?;
                if place == Some(column) {
                    edit.insert(start, format_args!("{function}({row}, "));
                    edit.insert(end.start, format_args!(")"));
                }
                if end.is(")") {
                    if place.is_none() {
                        edit.insert(end.start, format_args!(", {function}({row}, NULL)"));
                    }
                    break;
                }
                start = end.end();
            }
            if !rest.accept(",") {
                break;
            }
        }
        let is_whole = rest.next().is_none_or(|token| token.is_any(&[";", "ON", "RETURNING"]));
        is_whole.then(|| edit.result + &text[edit.copied..])
    }
}

/// The comma or parenthesis after the next expression.
fn end_of_value<'a>(tokens: &mut Tokens<'a>) -> Option<Token<'a>> {
    let mut depth = 0;
    tokens.find(|token| {
        let is_end = depth == 0 && token.is_any(&[",", ")"]);
        depth += token.nesting();
        is_end
    })
}

struct Edit<'a> {
    text: &'a str,
    copied: usize,
    result: String,
}

impl Edit<'_> {
    fn insert(&mut self, at: usize, addition: std::fmt::Arguments<'_>) {
        _ = write!(self.result, "{}{addition}", &self.text[self.copied..at]);
        self.copied = at;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewritten(sql: &str, stored: &[&str], rowid_names: &[&str]) -> Option<String> {
        let owned = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
        let table = Columns { stored: owned(stored), rowid_names: owned(rowid_names) };
        Some(Insert::parse(sql)?.with_rowid_function(&table)?.replace("tidewell_rowid", "f"))
    }

    #[test]
    fn gives_each_row_a_call() {
        let cases = [
            ("INSERT INTO t (a) VALUES (?)", r#"INSERT INTO t (a, "id") VALUES (?, f(0, NULL))"#),
            ("INSERT INTO t DEFAULT VALUES;", r#"INSERT INTO t ("id") VALUES (f(0, NULL));"#),
            (
                "REPLACE INTO t VALUES (NULL, ','), (g(1, 2), 3)",
                "REPLACE INTO t VALUES (f(0, NULL), ','), (f(1, g(1, 2)), 3)",
            ),
            (
                "INSERT INTO main.`t` AS x ([a],\"ROWID\") VALUES (1,? -- )\n) ON CONFLICT DO NOTHING",
                "INSERT INTO main.`t` AS x ([a],\"ROWID\") VALUES (1,f(0, ? -- )\n)) ON CONFLICT DO NOTHING",
            ),
        ];
        for (sql, expected) in cases {
            assert_eq!(rewritten(sql, &["id", "a"], &["id", "rowid"]).as_deref(), Some(expected));
        }
        assert_eq!(
            rewritten("INSERT INTO t VALUES (1) RETURNING *", &["rowid"], &["oid"]).as_deref(),
            Some(r#"INSERT INTO t ("rowid", "oid") VALUES (1, f(0, NULL)) RETURNING *"#)
        );
    }

    #[test]
    fn leaves_alone_what_it_cannot_number() {
        for rest in ["(a) SELECT 1", "(a) VALUES (1) UNION VALUES (2)", "(id, rowid) VALUES (1, 2)"] {
            assert_eq!(rewritten(&format!("INSERT INTO t {rest}"), &["id", "a"], &["id", "rowid"]), None);
        }
    }
}
