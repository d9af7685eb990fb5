//! Takes an `INSERT` apart into rows, for those that look ahead in it. Its syntax hasn't been checked.

use std::borrow::Cow;

use tidewell_hrana::{Stmt, Value};

use crate::tokens::{Token, Tokens, tokens};

/// The rows in a `VALUES` list. A value is `Null` unless it is a parameter, a string or an integer.
pub struct Rows<'a> {
    /// The text up to the first row.
    pub head: &'a str,
    /// Row after row, each of `width` values.
    pub values: Vec<Cow<'a, Value>>,
    pub width: usize,
    /// It changes the rows that are in its way.
    pub updates: bool,
}

impl<'a> Rows<'a> {
    /// `None` unless it inserts a list of rows.
    pub fn of(text: &'a str, stmt: &'a Stmt) -> Option<Self> {
        let mut rest = tokens(text);
        rest.next().filter(|verb| verb.is_any(&["INSERT", "REPLACE"]))?;
        let head = &text[..rest
            .find(|token| token.is_any(&["VALUES", "SELECT", ";"]))
            .filter(|it| it.is("VALUES"))?
            .end()];
        let (mut list, mut values, mut width) =
            (List { rest, stmt, last: 0, names: Vec::new() }, Vec::new(), None);
        loop {
            list.rest.next().filter(|token| token.is("("))?;
            let start = values.len();
            while list.take_value(&mut values)?.is(",") {}
            (*width.get_or_insert(values.len()) == values.len() - start).then_some(())?;
            if !list.rest.accept(",") {
                return Some(Self {
                    head,
                    values,
                    width: width?,
                    updates: list.rest.any(|token| token.is("UPDATE")),
                });
            }
        }
    }

    /// The statement that inserts one such row, which it takes as its parameters.
    pub fn statement_for_one(&self) -> String {
        format!("{} ({})", self.head, vec!["?"; self.width].join(", "))
    }
}

struct List<'a> {
    rest: Tokens<'a>,
    stmt: &'a Stmt,
    /// The highest number of a parameter so far.
    last: usize,
    /// Of a statement whose named parameters have values by number: those so far.
    names: Vec<(&'a str, usize)>,
}

impl<'a> List<'a> {
    /// Gives the comma or parenthesis that follows the value.
    fn take_value(&mut self, values: &mut Vec<Cow<'a, Value>>) -> Option<Token<'a>> {
        let (mut depth, mut terms, mut value) = (0, 0, None);
        loop {
            let token = self.rest.next()?;
            if depth == 0 && matches!(token.text, "," | ")") {
                values.push(value.filter(|_| terms == 1).unwrap_or_default());
                return Some(token);
            }
            (depth, terms, value) = (depth + token.nesting(), terms + 1, self.term(token));
        }
    }

    fn term(&mut self, token: Token<'a>) -> Option<Cow<'a, Value>> {
        let number = match token.text.as_bytes()[0] {
            b'\'' => return Some(Cow::Owned(Value::Text(token.name()))),
            b'0'..=b'9' => return Some(Cow::Owned(Value::Integer(token.text.parse().ok()?))),
            b'?' => self.adjoining(token).map_or(Some(self.last + 1), |digits| digits.text.parse().ok())?,
            b':' | b'@' | b'$' => {
                let name = self.adjoining(token).map_or(&token.text[1..], |name| name.text);
                let is_named = |given: &str| given.strip_prefix([':', '@', '$']).unwrap_or(given) == name;
                if !self.stmt.named_args.is_empty() {
                    // Values are given in order, as a rule.
                    let (given, next) = (&self.stmt.named_args, self.last);
                    let near = given
                        .iter()
                        .enumerate()
                        .skip(next)
                        .take(NAMES_MAX)
                        .chain(given.iter().enumerate().take(NAMES_MAX));
                    let (at, found) = near.into_iter().find(|(_, it)| is_named(&it.name))?;
                    self.last = self.last.max(at + 1);
                    return Some(Cow::Borrowed(&found.value));
                }
                let known = self.names.iter().find(|(it, _)| *it == name).map(|(_, number)| *number);
                if known.is_none() && self.names.len() < NAMES_MAX {
                    self.names.push((name, self.last + 1));
                }
                known.unwrap_or(self.last + 1)
            }
            _ => return None,
        };
        self.last = self.last.max(number.min(u32::MAX as usize));
        self.stmt.args.get(number.checked_sub(1)?).map(Cow::Borrowed)
    }

    /// Takes the word that follows with no space, which is the rest of a parameter.
    fn adjoining(&mut self, sign: Token<'a>) -> Option<Token<'a>> {
        let mut ahead = self.rest.clone();
        let is_word =
            |next: &Token| next.text.starts_with(|first: char| first.is_alphanumeric() || first == '_');
        let next = ahead.next().filter(|next| next.start == sign.end() && is_word(next))?;
        self.rest = ahead;
        Some(next)
    }
}

/// How far a parameter's name is looked for, so that a long statement takes no more than its share of time.
const NAMES_MAX: usize = 256;

#[cfg(test)]
mod tests {
    use tidewell_hrana::NamedArg;

    use super::*;

    fn rows(sql: &str, names: &[&str]) -> Option<String> {
        let named =
            |name: &&str| NamedArg { name: name.to_string(), value: Value::Text(name.to_uppercase()) };
        let (args, named_args) =
            (Vec::from_iter((1..=9).map(Value::Integer)), names.iter().map(named).collect());
        let stmt = Stmt { args, named_args, ..Stmt::new(sql) };
        let rows = Rows::of(sql, &stmt)?;
        let show = |value: &Cow<'_, Value>| match &**value {
            Value::Integer(number) => number.to_string(),
            other => other.as_text().unwrap_or("_").to_owned(),
        };
        Some(format!(
            "{}: {}",
            rows.statement_for_one(),
            Vec::from_iter(rows.values.iter().map(show)).join(" ")
        ))
    }

    #[test]
    fn values_are_found_however_they_are_given() {
        for (list, names, expected) in [
            ("(?, ?), (f(?, ')'), ?)", &[][..], "1 2 _ 4"),
            ("(?3, ?), (?1,?) RETURNING ?", &[], "3 4 1 5"),
            ("('it''s', 7), (-1, NULL), (1.5, ?99999999999999999999)", &[], "it's 7 _ _ _ _"),
            ("($1, $2), ($1, :x)", &[], "1 2 1 3"),
            ("(:b, @a), ($c, :d)", &["a", ":b", "c"], ":B A C _"),
        ] {
            let found = rows(&format!("insert into t (a, b) values {list}"), names);
            assert_eq!(found, Some(format!("insert into t (a, b) values (?, ?): {expected}")));
        }
        for rest in
            ["SELECT * FROM (VALUES (1))", "DEFAULT VALUES", "VALUES (1), (1, 2)", "VALUES (1", "VALUES ('"]
        {
            assert_eq!(rows(&format!("INSERT INTO t {rest}"), &[]), None);
        }
    }
}
