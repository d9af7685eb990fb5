//! The text of libSQL's `ALTER TABLE t ALTER COLUMN c TO c definition`, and of the definitions in a `CREATE TABLE`.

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
        let mut spans: Vec<Range<usize>> = Vec::new();
        let (mut depth, mut is_next) = (0, true);
        for token in tokens(sql).skip_while(|token| !token.is("(")).skip(1) {
            let begins_constraints =
                is_next && token.is_any(&["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"]);
            if depth == 0 && (token.is(")") || begins_constraints) {
                break;
            }
            depth += token.nesting();
            match spans.last_mut() {
                _ if depth == 0 && token.is(",") => is_next = true,
                Some(span) if !is_next => span.end = token.end(),
                _ => {
                    spans.push(token.start..token.end());
                    is_next = false;
                }
            }
        }
        spans.into_iter().map(|span| Self::at(sql, span))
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

    /// What follows each `keyword` outside parentheses: one term, with its sign or its parentheses.
    pub fn expressions(&self, keyword: &str) -> Vec<&'a str> {
        let mut terms: Vec<Token<'a>> = Vec::new();
        let mut depth = 0;
        for token in tokens(self.text).skip(1) {
            match terms.last_mut() {
                Some(term) if depth > 0 || term.is_any(&["-", "+"]) => {
                    term.text = &self.text[term.start..token.end()];
                }
                _ => terms.push(token),
            }
            depth += token.nesting();
        }
        terms.windows(2).filter(|pair| pair[0].is(keyword)).map(|pair| pair[1].text).collect()
    }
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
