//! The text of libSQL's `ALTER TABLE t ALTER COLUMN c TO c definition`, and of the definitions in a `CREATE TABLE`.

use std::iter;
use std::ops::Range;

use super::ddl::TableName;
use super::tokens::{Token, tokens};

pub struct AlterColumn<'a> {
    pub table: TableName,
    pub column: String,
    pub definition: Definition<'a>,
}

impl<'a> AlterColumn<'a> {
    pub fn parse(statement: &'a str) -> Option<Self> {
        let mut tokens = tokens(statement);
        (tokens.accept("ALTER") && tokens.accept("TABLE")).then_some(())?;
        let table = TableName::parse(&mut tokens)?;
        tokens.accept("ALTER").then_some(())?;
        tokens.accept("COLUMN");
        let column = tokens.next()?.name();
        tokens.accept("TO").then_some(())?;
        let name = tokens.next()?;
        let definition = Definition::at(statement, name.start..tokens.last().unwrap_or(name).end());
        Some(Self { table, column, definition })
    }

    /// The same parts of an `ALTER TABLE t ADD COLUMN definition`.
    pub fn parse_added(statement: &'a str) -> Option<Self> {
        let mut tokens = tokens(statement);
        (tokens.accept("ALTER") && tokens.accept("TABLE")).then_some(())?;
        let table = TableName::parse(&mut tokens)?;
        tokens.accept("ADD").then_some(())?;
        tokens.accept("COLUMN");
        let name = tokens.next()?;
        let definition = Definition::at(statement, name.start..tokens.last().unwrap_or(name).end());
        Some(Self { table, column: name.name(), definition })
    }
}

/// A column's definition, from its name on.
pub struct Definition<'a> {
    pub text: &'a str,
    start: usize,
}

impl<'a> Definition<'a> {
    fn at(sql: &'a str, span: Range<usize>) -> Self {
        Self { start: span.start, text: &sql[span] }
    }

    /// Those within the first parentheses.
    pub fn all_in(sql: &'a str) -> impl Iterator<Item = Self> {
        let mut rest = Some(tokens(sql).skip_while(|token| !token.is("(")).skip(1));
        iter::from_fn(move || {
            let (mut span, mut depth, mut ahead) = (None::<Range<usize>>, 0, rest.take()?);
            while let Some(token) = ahead.next() {
                let begins_constraints =
                    span.is_none() && token.is_any(&["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"]);
                if depth == 0 && (token.is(")") || begins_constraints) {
                    break;
                }
                depth += token.nesting();
                if depth != 0 || !token.is(",") {
                    span = Some(span.map_or(token.start, |span| span.start)..token.end());
                } else if span.is_some() {
                    rest = Some(ahead);
                    break;
                }
            }
            Some(Self::at(sql, span?))
        })
    }

    /// Whether it defines `column`, and holds nothing more.
    pub fn is_one_of(&self, column: &str) -> bool {
        let wrapped = format!("({})", self.text);
        let is_whole = Definition::all_in(&wrapped).next().is_some_and(|first| first.text == self.text);
        is_whole && self.name() == column
    }

    /// `sql`, in which it was found, with `new` in its place.
    pub fn replaced_in(&self, sql: &str, new: &str) -> String {
        [&sql[..self.start], new, &sql[self.start + self.text.len()..]].concat()
    }

    /// In lower case.
    pub fn name(&self) -> String {
        tokens(self.text).next().map(|token| token.name().to_ascii_lowercase()).unwrap_or_default()
    }

    /// Its words, up to the first constraint.
    pub fn declared_type(&self) -> &'a str {
        const CONSTRAINTS: [&str; 12] = [
            "AS",
            "CHECK",
            "COLLATE",
            "CONSTRAINT",
            "DEFAULT",
            "DEFERRABLE",
            "GENERATED",
            "NOT",
            "NULL",
            "PRIMARY",
            "REFERENCES",
            "UNIQUE",
        ];
        let mut words = self.terms().take_while(|term| !term.is_any(&CONSTRAINTS));
        words.next().map_or("", |first| &self.text[first.start..words.last().unwrap_or(first).end()])
    }

    /// Whether a row holds its value, which is so unless it is generated on each read.
    pub fn is_stored(&self) -> bool {
        !self.terms().any(|term| term.is("AS")) || self.terms().any(|term| term.is("STORED"))
    }

    /// What follows each `keyword` outside parentheses: one term, with its sign or its parentheses.
    pub fn expressions(&self, keyword: &str) -> impl Iterator<Item = &'a str> {
        self.terms().zip(self.terms().skip(1)).filter(|(word, _)| word.is(keyword)).map(|(_, term)| term.text)
    }

    fn terms(&self) -> impl Iterator<Item = Token<'a>> {
        let (mut rest, mut depth) = (tokens(self.text).skip(1), 0);
        iter::from_fn(move || {
            let mut term = rest.next()?;
            depth += term.nesting();
            while (depth > 0 || term.is_any(&["-", "+"]))
                && let Some(token) = rest.next()
            {
                term.text = &self.text[term.start..token.end()];
                depth += token.nesting();
            }
            Some(term)
        })
    }
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
